"""Promises of the Qiskit pass that do not hold yet."""

from pathlib import Path

from command_line import known_issue, promise
from devices import both, device
from qiskit import QuantumCircuit

from regraft.qiskit import RegraftPass

LINE = [(0, 1), (1, 2)]


@known_issue
def test_known_issue_a_target_overrides_a_map_files_directions(tmp_path: Path) -> None:
    (pairs := tmp_path / "pairs.txt").write_text("0 1\n")
    (circuit := QuantumCircuit(2)).swap(0, 1)
    result = RegraftPass(device(2, cx=both((0, 1))), coupling=pairs, tries=300)(circuit)
    used = {step.qubits for step in result.get_instructions("cx")}
    promise(used == {(*result.qubits,)}, used)


@known_issue
def test_known_issue_a_free_layout_doubles_rzz_on_a_one_way_map() -> None:
    circuit = QuantumCircuit(3)
    circuit.rzz(0.3, 0, 2)
    circuit.rx(0.2, 2)
    circuit.rzz(0.3, 1, 2)
    result = RegraftPass(coupling=LINE, layout="free", tries=300)(circuit)
    promise(result.num_nonlocal_gates() == 2, result.count_ops())
