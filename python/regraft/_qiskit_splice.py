"""Puts one circuit on some wires of another.

Qiskit's `compose` adds a register for each that a condition reads, which changes the keys of the
counts, leaves nested blocks on their old bits, and refuses a variable whose name is taken.
"""

from collections.abc import Mapping
from functools import reduce
from itertools import chain, count
from typing import TypeAlias
from uuid import uuid5

from qiskit.circuit import (
    BoxOp,
    CircuitInstruction,
    ClassicalRegister,
    Clbit,
    Delay,
    ForLoopOp,
    Operation,
    Parameter,
    QuantumCircuit,
    Store,
    SwitchCaseOp,
)
from qiskit.circuit.classical import expr
from qiskit.circuit.library import GlobalPhaseGate

JUMPS = ("break_loop", "continue_loop")

_Variable: TypeAlias = expr.Var | expr.Stretch
_Moves = Mapping[Clbit | _Variable, Clbit | _Variable]
"""What stands for each bit and variable of a body in the circuit that takes it in."""


def has_blocks(step: CircuitInstruction) -> bool:
    """Whether `step` holds circuits. Qiskit 2.3 also counts a jump as control flow."""
    return step.is_control_flow() and step.name not in JUMPS


def splice(
    circuit: QuantumCircuit,
    body: QuantumCircuit,
    step: CircuitInstruction,
    outer: _Moves | None = None,
) -> None:
    """Appends `body` on the wires of `step`. Its phase becomes a gate, so that no sum is made.

    Each variable that it declares gets a new one. `outer` has those of the scopes around it.
    """
    if body.global_phase != 0:
        circuit._append(CircuitInstruction(GlobalPhaseGate(body.global_phase)))
    moves = dict(outer or {}) | dict(zip(body.clbits, step.clbits, strict=False))
    for variable in body.iter_declared_vars():
        moves[variable] = _new_variable(circuit, variable.name, variable)
        circuit.add_uninitialized_var(moves[variable])
    for stretch in body.iter_declared_stretches():
        moves[stretch] = circuit.add_stretch(_free_name(circuit, stretch.name))
    qubits = dict(zip(body.qubits, step.qubits, strict=True))
    for inner in body.data:
        placed = inner.replace(
            qubits=[qubits[it] for it in inner.qubits], clbits=[moves[it] for it in inner.clbits]
        )
        if has_blocks(inner):
            circuit._append(placed.replace(operation=_moved_flow(placed, moves)))
        elif inner.name == "store" and isinstance(inner.operation, Store):
            _store(circuit, inner.operation, moves)
        elif inner.name == "delay" and getattr(inner.operation, "unit", None) == "expr":
            circuit._append(placed.replace(operation=Delay(_moved(inner.params[0], moves))))
        else:
            circuit._append(placed)


def _free_name(circuit: QuantumCircuit, name: str) -> str:
    names = chain([name], (f"{name}_{n}" for n in count(1)))
    return next(it for it in names if not circuit.has_identifier(it))


def _new_variable(circuit: QuantumCircuit, name: str, like: expr.Expr) -> expr.Var:
    return expr.Var.new(_free_name(circuit, name), like.type)


def _store(circuit: QuantumCircuit, store: Store, moves: _Moves) -> None:
    """A register's bits may now be in no register, so it is written bit by bit. A value that reads
    the register would change on the way, and is copied first."""
    place, value = store.lvalue, _moved(store.rvalue, moves)
    if expr.is_lvalue(moved := _moved(place, moves)):
        circuit.store(moved, value)
        return
    is_part = isinstance(place, expr.Index)
    whole = place.target if is_part else place
    bits = [moves[it] for it in whole.var]
    if is_part or any(it.var in bits for it in expr.iter_vars(value)):
        circuit.add_uninitialized_var(copy := _new_variable(circuit, "stored", whole))
        circuit.store(copy, _moved(whole, moves) if is_part else value)
        if is_part:
            circuit.store(expr.index(copy, _moved(place.index, moves)), value)
        value = copy
    for n, bit in enumerate(bits):
        # Aer has masks, and no indices.
        circuit.store(bit, expr.not_equal(expr.bit_and(value, 1 << n), 0))


def _moved_flow(step: CircuitInstruction, moves: _Moves) -> Operation:
    blocks = [_moved_block(block, step, moves) for block in step.operation.blocks]
    if isinstance(step.operation, ForLoopOp):
        return _with_new_counter(step.operation, *blocks)
    operation = step.operation.replace_blocks(blocks)
    if isinstance(operation, SwitchCaseOp):
        target = _moved(expr.lift(operation.target), moves)
        return SwitchCaseOp(target, operation.cases_specifier(), label=step.label)
    if isinstance(operation, BoxOp) and operation.unit == "expr":
        operation.duration = _moved(operation.duration, moves)
    match getattr(operation, "condition", None):
        case (Clbit() as bit, value):
            operation.condition = (moves[bit], value)
        case (register, value):
            operation.condition = _holds(register, value, moves)
        case expr.Expr() as condition:
            operation.condition = _moved(condition, moves)
    return operation


def _holds(register: ClassicalRegister, value: int, moves: _Moves) -> expr.Expr:
    """Whether `register` has that value, without the shifts that Aer lacks."""
    tests = [expr.equal(moves[it], bool(value >> n & 1)) for n, it in enumerate(register)]
    return reduce(expr.logic_and, tests) if value < 2 ** len(register) else expr.lift(False)


def _with_new_counter(loop: ForLoopOp, block: QuantumCircuit) -> ForLoopOp:
    values, old, _ = loop.params
    new = next(iter(block.iter_input_vars()), None)
    if isinstance(old, Parameter):
        # In Qiskit 2.3 its name must differ from that of every parameter in the whole circuit.
        new = Parameter(f"{old.name}_{old.uuid.hex[:8]}", uuid=uuid5(old.uuid, old.name))
        block = block.assign_parameters({old: new}, strict=False)
    return ForLoopOp(values, new, block, label=loop.label)


def _moved_block(block: QuantumCircuit, step: CircuitInstruction, moves: _Moves) -> QuantumCircuit:
    outer = {it: moves.get(it, it) for it in block.iter_captures()}
    result = QuantumCircuit([*step.qubits, *step.clbits], captures=outer.values())
    for counter in block.iter_input_vars():
        outer[counter] = result.add_input(_new_variable(result, counter.name, counter))
    splice(result, block, step, {**moves, **outer})
    return result


def _moved(node: expr.Expr, moves: _Moves) -> expr.Expr:
    match node:
        case expr.Var(var=Clbit() as bit):
            return expr.lift(moves[bit])
        case expr.Index(target=expr.Var(var=ClassicalRegister() as register), index=expr.Value()):
            return expr.lift(moves[register[node.index.value]])
        case expr.Var(var=ClassicalRegister() as register):
            digits = enumerate(expr.cast(moves[it], node.type) for it in register)
            return reduce(expr.bit_or, (expr.shift_left(it, n) if n else it for n, it in digits))
        case expr.Var() | expr.Stretch():
            return moves.get(node, node)
        case expr.Index():
            return expr.Index(_moved(node.target, moves), _moved(node.index, moves), node.type)
        case expr.Unary():
            return expr.Unary(node.op, _moved(node.operand, moves), node.type)
        case expr.Binary(
            op=expr.Binary.Op.EQUAL,
            left=expr.Var(var=ClassicalRegister() as register),
            right=expr.Value(value=value),
        ):
            return _holds(register, value, moves)
        case expr.Binary():
            left, right = _moved(node.left, moves), _moved(node.right, moves)
            return expr.Binary(node.op, left, right, node.type)
        case expr.Cast():
            return expr.Cast(_moved(node.operand, moves), node.type, implicit=node.implicit)
    return node
