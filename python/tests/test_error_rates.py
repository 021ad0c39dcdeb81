"""A target's error rates decide where a free layout routes."""

from math import prod
from pathlib import Path

import pytest
from qiskit import QuantumCircuit
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.transpiler import CouplingMap, InstructionProperties, Target

from regraft._api import listed_pairs
from regraft.qiskit import RegraftPass

BAD = {(1, 2), (5, 6), (5, 9), (10, 14)}


def noisy_grid() -> Target:
    basis, grid = ["rz", "sx", "x", "cz"], CouplingMap.from_grid(4, 4)
    target = GenericBackendV2(16, basis, coupling_map=grid, seed=1).target
    for on in target["cz"]:
        error = 0.15 if tuple(sorted(on)) in BAD else 0.002
        target.update_instruction_properties("cz", on, InstructionProperties(error=error))
    return target


def test_the_pass_routes_round_bad_pairs_and_reports_the_chance_of_success() -> None:
    circuit, target = QuantumCircuit(14), noisy_grid()
    for step in range(42):
        a, b = step % 14, (step + 1 + step // 14 * 2) % 14
        circuit.cx(a, b)
        circuit.rx(0.1 + step, a)
        circuit.rz(0.2 + step, b)
    circuit.measure_all()
    optimizer = RegraftPass(target, layout="free", tries=1_000_000)
    result = optimizer(circuit)
    steps = [(it.name, tuple(result.find_bit(q).index for q in it.qubits)) for it in result.data]
    assert BAD.isdisjoint(tuple(sorted(on)) for name, on in steps if name == "cz")
    chance = prod(1 - target[name][on].error for name, on in steps if name != "barrier")
    assert optimizer.property_set["regraft"].estimated_success == pytest.approx(chance)


@pytest.mark.parametrize(
    "text", ["0 1 0.25\n2.0,1.0,1e-3 # 7 8\n\n2 2 0.1\n", "[[0, 1, 0.25],\n [2, 1], (2, 2, 0.1)]"]
)
def test_a_files_errors_are_not_taken_for_qubits(text: str, tmp_path: Path) -> None:
    (path := tmp_path / "map").write_text(text)
    assert listed_pairs(path) == {(0, 1), (2, 1)}
