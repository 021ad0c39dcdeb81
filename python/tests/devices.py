"""Qiskit targets, and Qiskit's own judgement of a result for one."""

from collections.abc import Sequence
from io import BytesIO

from qiskit import QuantumCircuit, qpy
from qiskit.circuit import ForLoopOp, IfElseOp
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Operator
from qiskit.transpiler import Target
from qiskit.transpiler.passes import GatesInBasis

Sites = tuple[int, ...]


def both(*pairs: Sites) -> list[Sites]:
    return [*pairs, *(pair[::-1] for pair in pairs)]


def first(count: int) -> list[Sites]:
    return [(qubit,) for qubit in range(count)]


def device(width: int, **gates: Sequence[Sites]) -> Target:
    """It has rz, sx, x and measure on every qubit, unless `gates` says where."""
    target, known = Target(num_qubits=width), get_standard_gate_name_mapping()
    for name, places in (dict.fromkeys(["rz", "sx", "x", "measure"], first(width)) | gates).items():
        target.add_instruction(known[name], dict.fromkeys(places))
    target.add_instruction(IfElseOp, name="if_else")
    target.add_instruction(ForLoopOp, name="for_loop")
    return target


def gates_of(circuit: QuantumCircuit) -> QuantumCircuit:
    """The gates, as if the first block of each piece of control flow ran once."""
    result = QuantumCircuit(circuit.qubits, global_phase=circuit.global_phase)
    for step in circuit.data:
        if step.is_control_flow():
            result.compose(gates_of(step.operation.blocks[0]), step.qubits, inplace=True)
        elif step.name not in ("measure", "barrier"):
            result.append(step)
    return result


def assert_runs_alike(result: QuantumCircuit, circuit: QuantumCircuit, target: Target) -> None:
    (check := GatesInBasis(target=target))(result)
    assert check.property_set["all_gates_in_basis"]
    values = [0.7 + 0.37 * n for n in range(circuit.num_parameters)]
    got, given = (gates_of(it.assign_parameters(values)) for it in (result, circuit))
    wide = QuantumCircuit(result.num_qubits).compose(given)
    assert Operator(got) == moved(Operator(wide), result)


def reloaded(circuit: QuantumCircuit) -> QuantumCircuit:
    """What a device gets, since circuits are sent to it as QPY."""
    qpy.dump(circuit, file := BytesIO())
    return qpy.load(BytesIO(file.getvalue()))[0]


def moved(matrix: Operator, result: QuantumCircuit) -> Operator:
    """What `matrix` is on the qubits on which `result` starts and ends."""
    if result.layout is None:
        return matrix
    starts, ends = result.layout.initial_index_layout(), result.layout.final_index_layout(False)
    for sites, is_front in ((starts, True), (ends, False)):
        order = sites if is_front else [*map(sites.index, range(len(sites)))]
        matrix = matrix.apply_permutation(order, front=is_front)
    return matrix
