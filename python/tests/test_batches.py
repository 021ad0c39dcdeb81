"""A mixed batch and its bounds on depth, checked by Qiskit's simulator and Qiskit's count."""

from pathlib import Path

import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Operator
from test_layouts import GRID, assert_on_the_grid, outcomes, tangle

import regraft
from regraft.qiskit import RegraftPass

MANIFEST = """input = [
    { path = "ibm", rules = "rz-sx-x-cz-rzz", coupling = "grid", layout = "free" },
    { path = "ions", rules = "rz-rx-rxx", coupling = "all", layout = "free", max_depth = 1 },
]"""


def depth(circuit: QuantumCircuit) -> int:
    return int(circuit.depth(lambda it: len(it.qubits) == 2))


def test_a_manifests_results_give_the_same_bits_in_their_own_gates(tmp_path: Path) -> None:
    circuit = QuantumCircuit(5, 3).compose(tangle(7).decompose())
    circuit.measure([4, 0, 2], range(3))
    for folder in ("ibm", "ions"):
        (tmp_path / folder).mkdir()
        qasm2.dump(circuit, tmp_path / folder / "a.qasm")
    (tmp_path / "grid").write_text(str([*GRID.get_edges()]))
    (manifest := tmp_path / "batch.toml").write_text(MANIFEST)
    for out, earlier in ((tmp_path / "one", None), (tmp_path / "two", tmp_path / "one")):
        report = regraft.optimize(manifest, out, tries=100_000, from_=earlier)
        verdicts = regraft.verify_batch(manifest, out)
        for done, gates in zip(report.circuits, ("rz sx x cz rzz", "rz rx rxx"), strict=True):
            result = qasm2.load(done.output, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
            assert set(result.count_ops()) <= {"measure", *gates.split()}
            assert outcomes(result) == pytest.approx(outcomes(circuit))
            assert depth(result) == done.after.two_qubit_depth
            assert depth(result) <= (done.max_two_qubit_depth or 0)
            assert verdicts[done.name].layout == done.layout
            if done.name == "ibm/a.qasm":
                assert_on_the_grid(result)
    done.proof.unlink()
    with pytest.raises(regraft.InvalidProofError, match=r"ions/a\.qasm: there is no"):
        regraft.verify_batch(manifest, out)


def test_a_pass_keeps_to_a_bound_on_depth() -> None:
    circuit = QuantumCircuit(8)
    for turn in range(7):
        for seat in range(4):
            circuit.rzz(0.1 * turn + 0.3, (turn + seat) % 7, (turn - seat) % 7 if seat else 7)
    terms: regraft.Options = {"tries": 200_000, "rules": "h-x-rz-cx"}
    free = RegraftPass(**terms)(circuit)
    bounded = RegraftPass(**terms | {"max_depth": 1.3})(circuit)
    assert depth(bounded) <= 1.3 * 2 * depth(circuit) < depth(free)
    assert bounded.num_nonlocal_gates() < 2 * circuit.size()
    assert Operator(bounded) == Operator(circuit)
