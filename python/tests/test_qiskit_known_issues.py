"""Promises of the Qiskit pass that do not hold yet."""

from command_line import known_issue, promise
from qiskit import QuantumCircuit

from regraft.qiskit import RegraftPass

LINE = [(0, 1), (1, 2)]


@known_issue
def test_known_issue_a_free_layout_doubles_rzz_on_a_one_way_map() -> None:
    circuit = QuantumCircuit(3)
    circuit.rzz(0.3, 0, 2)
    circuit.rx(0.2, 2)
    circuit.rzz(0.3, 1, 2)
    result = RegraftPass(coupling=LINE, layout="free", tries=300)(circuit)
    promise(result.num_nonlocal_gates() == 2, result.count_ops())
