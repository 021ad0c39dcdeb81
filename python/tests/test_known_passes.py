"""Known issues of the passes."""

from command_line import known_issue, promise
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.transpiler import CouplingMap, PassManager, Target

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


@known_issue
def test_known_issue_with_a_target_the_global_phase_gathers_every_parameter() -> None:
    circuit = QuantumCircuit(2)
    for angle in ParameterVector("a", 100):
        circuit.p(angle, 0)
        circuit.cx(1, 0)
    target = Target.from_configuration(["rz", "sx", "x", "cx"], 2, CouplingMap.from_line(2))
    phase = RegraftPass(target=target, tries=1000, threads=1)(circuit).global_phase
    gathered = len(getattr(phase, "parameters", ()))
    promise(gathered < 100, gathered)
