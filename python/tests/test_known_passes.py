"""Known issues of the passes."""

from command_line import known_issue, promise
from qiskit import QuantumCircuit
from qiskit.transpiler import PassManager

from regraft.qiskit import RegraftPass


@known_issue
def test_known_issue_under_a_pass_manager_a_store_moves_before_a_break() -> None:
    circuit = QuantumCircuit(3, 1)
    failed = circuit.add_var("failed", False)
    with circuit.for_loop(range(3)):
        circuit.x(0)
        circuit.ccx(0, 1, 2)
        circuit.ccx(0, 1, 2)
        circuit.measure(0, 0)
        with circuit.if_test((circuit.clbits[0], 1)):
            circuit.break_loop()
        circuit.store(failed, True)
    result = PassManager([RegraftPass(tries=1000, threads=1)]).run(circuit)
    (loop,) = (it.operation for it in result.data if it.name == "for_loop")
    steps = [it.name for it in loop.blocks[0].data]
    promise(steps.index("if_else") < steps.index("store"), steps)
