"""Known issues of the passes."""

from command_line import known_issue, promise
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.transpiler import CouplingMap, Target

from regraft.qiskit import RegraftPass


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
