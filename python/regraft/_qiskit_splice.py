"""Puts one circuit on some wires of another.

Qiskit's `compose` adds a register for each that a condition reads, which changes the keys of the
counts, and leaves nested blocks on their old bits.
"""

from collections.abc import Mapping
from functools import reduce

from qiskit.circuit import (
    CircuitInstruction,
    ClassicalRegister,
    Clbit,
    Operation,
    QuantumCircuit,
    Store,
    SwitchCaseOp,
)
from qiskit.circuit.classical import expr
from qiskit.circuit.library import GlobalPhaseGate

Bits = Mapping[Clbit, Clbit]


def splice(circuit: QuantumCircuit, body: QuantumCircuit, step: CircuitInstruction) -> None:
    """Appends `body` on the wires of `step`. Its phase becomes a gate, so that no sum is made."""
    if body.global_phase != 0:
        circuit._append(CircuitInstruction(GlobalPhaseGate(body.global_phase)))
    for variable in body.iter_declared_vars():
        if not circuit.has_var(variable):
            circuit.add_uninitialized_var(variable)
    for stretch in body.iter_declared_stretches():
        circuit.add_stretch(stretch)
    qubits = dict(zip(body.qubits, step.qubits, strict=True))
    bits = dict(zip(body.clbits, step.clbits, strict=False))
    for inner in body.data:
        placed = inner.replace(
            qubits=[qubits[it] for it in inner.qubits], clbits=[bits[it] for it in inner.clbits]
        )
        if inner.is_control_flow():
            placed = placed.replace(operation=_moved_flow(placed, bits))
        elif inner.name == "store" and isinstance(store := inner.operation, Store):
            sides = (_moved(it, bits) for it in (store.lvalue, store.rvalue))
            placed = placed.replace(operation=Store(*sides))
        circuit._append(placed)


def _moved_flow(step: CircuitInstruction, bits: Bits) -> Operation:
    blocks = []
    for block in step.operation.blocks:
        blocks.append(QuantumCircuit([*step.qubits, *step.clbits], captures=block.iter_captures()))
        splice(blocks[-1], block, step)
    operation = step.operation.replace_blocks(blocks)
    if isinstance(operation, SwitchCaseOp):
        target = _moved(expr.lift(operation.target), bits)
        return SwitchCaseOp(target, operation.cases_specifier(), label=operation.label)
    match getattr(operation, "condition", None):
        case (Clbit() as bit, value):
            operation.condition = (bits[bit], value)
        case (register, value):
            tests = [expr.equal(bits[it], bool(value >> n & 1)) for n, it in enumerate(register)]
            fits = value < 2 ** len(register)
            operation.condition = reduce(expr.logic_and, tests) if fits else expr.lift(False)
        case expr.Expr() as condition:
            operation.condition = _moved(condition, bits)
    return operation


def _moved(node: expr.Expr, bits: Bits) -> expr.Expr:
    match node:
        case expr.Var(var=Clbit() as bit):
            return expr.lift(bits[bit])
        case expr.Index(target=expr.Var(var=ClassicalRegister() as register), index=expr.Value()):
            return expr.lift(bits[register[node.index.value]])
        case expr.Var(var=ClassicalRegister() as register):
            digits = enumerate(expr.cast(bits[it], node.type) for it in register)
            return reduce(expr.bit_or, (expr.shift_left(it, n) if n else it for n, it in digits))
        case expr.Index():
            return expr.Index(_moved(node.target, bits), _moved(node.index, bits), node.type)
        case expr.Unary():
            return expr.Unary(node.op, _moved(node.operand, bits), node.type)
        case expr.Binary():
            left, right = _moved(node.left, bits), _moved(node.right, bits)
            return expr.Binary(node.op, left, right, node.type)
        case expr.Cast():
            return expr.Cast(_moved(node.operand, bits), node.type, implicit=node.implicit)
    return node
