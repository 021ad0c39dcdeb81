"""Opens the operations that a target lacks, down to standard gates.

Qiskit's translator knows a gate by its name, so a circuit's own `rzz` must never reach it. Here an
operation is only ever replaced by what it says it is made of.
"""

from collections.abc import Sequence
from contextlib import suppress

from qiskit.circuit import (
    AnnotatedOperation,
    CircuitInstruction,
    ControlFlowOp,
    ControlModifier,
    Gate,
    Operation,
    PowerModifier,
    QuantumCircuit,
)
from qiskit.circuit.library import PermutationGate, UnitaryGate
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Clifford, Operator
from qiskit.synthesis import synth_permutation_basic
from qiskit.transpiler import Target

from regraft._qiskit_splice import has_blocks, splice


def parts_of(operation: Operation) -> Sequence[QuantumCircuit]:
    """The circuits that `operation` is made of. There are none if it cannot be opened."""
    if isinstance(operation, ControlFlowOp):
        return [*operation.blocks]
    # Some gates have no definition until their parameters are bound.
    with suppress(QiskitError, TypeError):
        if (definition := getattr(operation, "definition", None)) is not None:
            return [definition]
    return []


def opened(circuit: QuantumCircuit, target: Target) -> QuantumCircuit:
    """`circuit` in standard gates, the target's own operations, and what cannot be opened."""
    result = circuit.copy_empty_like()
    for step in circuit.data:
        if has_blocks(step):
            blocks = [opened(block, target) for block in step.operation.blocks]
            result._append(step.replace(operation=step.operation.replace_blocks(blocks)))
        elif _stays(step, target) or (body := _body(step.operation)) is None:
            result._append(step)
        else:
            splice(result, opened(body, target), step)
    return result


def is_named_rightly(step: CircuitInstruction, target: Target) -> bool:
    """Whether `step` is the operation that the target has by that name."""
    if step.name not in target:
        return False
    if step.is_standard_gate() or has_blocks(step):
        return True
    own, theirs = step.operation, target.operation_from_name(step.name)
    kinds = {getattr(it, "base_class", type(it)) for it in (own, theirs)}
    return isinstance(theirs, type) or len(kinds) == 1 or _body(own) is None


def _stays(step: CircuitInstruction, target: Target) -> bool:
    is_known = step.is_standard_gate() and step.name not in ("xx_plus_yy", "xx_minus_yy")
    return is_known or is_named_rightly(step, target)


def _body(operation: Operation) -> QuantumCircuit | None:
    if isinstance(operation, Clifford):
        return operation.to_circuit()
    if isinstance(operation, PermutationGate):
        return synth_permutation_basic(operation.pattern)
    if isinstance(operation, AnnotatedOperation):
        with suppress(QiskitError, TypeError):
            return _modified(operation)
    if parts := parts_of(operation):
        return parts[0]
    with suppress(QiskitError, TypeError):
        if isinstance(operation, Gate):
            return UnitaryGate(operation.to_matrix()).definition
    return None


def _modified(operation: AnnotatedOperation) -> QuantumCircuit:
    gate = operation.base_op
    for modifier in operation.modifiers:
        if not CircuitInstruction(gate).is_standard_gate():
            gate = opened(alone(gate), Target()).to_gate()
        if isinstance(modifier, ControlModifier):
            state = modifier.ctrl_state
            gate = gate.control(modifier.num_ctrl_qubits, ctrl_state=state, annotated=False)
        elif isinstance(modifier, PowerModifier) and modifier.power % 1:
            # A gate's own `power` scales its angle, which can give another root than the matrix's.
            gate = UnitaryGate(Operator(AnnotatedOperation(gate, modifier)))
        elif isinstance(modifier, PowerModifier):
            gate = gate.power(modifier.power)
        else:
            gate = gate.inverse()
    return alone(gate)


def alone(gate: Operation) -> QuantumCircuit:
    """A circuit of just that gate."""
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return circuit
