"""A target's error rates decide where a free layout routes."""

import random
from math import prod
from pathlib import Path

import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Statevector
from qiskit.transpiler import CouplingMap, InstructionProperties, Target

from regraft._api import listed_pairs
from regraft._exchange import PassOptions, pass_options
from regraft._qiskit_target import actions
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


def noisy_case(seed: int) -> tuple[QuantumCircuit, Target]:
    dice, basis = random.Random(seed), ["rz", "sx", "x", "cz"]
    target = GenericBackendV2(12, basis, coupling_map=CouplingMap.from_grid(3, 4), seed=1).target
    for a, b in sorted(on for on in target["cz"] if on[0] < on[1]):
        error = dice.choice([0.002, 0.003, 0.005, 0.01, 0.1])
        target["cz"][a, b].error = target["cz"][b, a].error = error
    circuit = QuantumCircuit(dice.choice([6, 9, 11]))
    for step in range(dice.choice([12, 24])):
        a, b = dice.sample(range(circuit.num_qubits), 2)
        circuit.ry(0.3 + step, a)
        circuit.rx(0.2 + step, b)
        circuit.cx(a, b)
    return circuit, target


def at_level_3(
    circuit: QuantumCircuit, target: Target, monkeypatch: pytest.MonkeyPatch
) -> list[tuple[int, float]]:
    """The `cz` and the chance of success that the plugin leaves, and that Qiskit does."""
    budget = PassOptions(tries=50_000, threads=1)
    monkeypatch.setattr("regraft.qiskit.pass_options", lambda it: pass_options(it | budget))
    start, figures = Statevector.from_int(0, 2**target.num_qubits), []
    for method in ("regraft", None):
        result = transpile(
            circuit,
            target=target,
            optimization_level=3,
            optimization_method=method,
            seed_transpiler=1,
        )
        ends = result.layout.final_index_layout()
        expected = Statevector(circuit).probabilities()
        assert start.evolve(result).probabilities(ends) == pytest.approx(expected, abs=1e-9)
        errors = (target[step.name][on].error for step, on in actions(result))
        figures.append((result.count_ops()["cz"], prod(1 - it for it in errors)))
    return figures


@pytest.mark.parametrize(("seed", "sx_error"), [(16, 1e-4), (18, 1e-4), (6, 0.02), (17, 0.02)])
def test_the_plugin_has_neither_more_gates_nor_a_lower_chance_than_level_3(
    seed: int, sx_error: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Qiskit merges one-qubit gates numerically, and so gains where those fail most."""
    circuit, target = noisy_case(seed)
    for properties in target["sx"].values():
        properties.error = sx_error
    (gates, chance), (their_gates, their_chance) = at_level_3(circuit, target, monkeypatch)
    assert gates <= their_gates
    assert chance >= their_chance * (1 - 1e-9)
