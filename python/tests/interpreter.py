"""Runs a Qiskit circuit whose measurements are certain. Aer lacks much of the classical part."""

import operator
from collections.abc import Iterator, Sequence
from typing import Any

from qiskit.circuit import CASE_DEFAULT, ClassicalRegister, Clbit, ControlFlowOp, QuantumCircuit
from qiskit.circuit.classical import expr, types
from qiskit.quantum_info import Statevector

Scope = dict[Any, list[int]]
"""A cell for each bit and variable. A block shares those of its bits and captures."""

_BINARY = {
    "BIT_OR": "or_",
    "LOGIC_AND": "and_",
    "EQUAL": "eq",
    "SHIFT_LEFT": "lshift",
    "BIT_AND": "and_",
    "NOT_EQUAL": "ne",
}


def outcome(circuit: QuantumCircuit) -> str:
    """Its bits at the end, with the first on the right."""
    scope: Scope = {bit: [0] for bit in circuit.clbits}
    _Machine(circuit.num_qubits).run(circuit, range(circuit.num_qubits), scope)
    return "".join(str(scope[bit][0]) for bit in reversed(circuit.clbits))


class _Machine:
    def __init__(self, width: int) -> None:
        self._state = Statevector.from_label("0" * width)

    def run(self, circuit: QuantumCircuit, sites: Sequence[int], scope: Scope) -> str | None:
        """Returns the jump that ended it, if any did."""
        scope = scope | {variable: [0] for variable in circuit.iter_declared_vars()}
        for step in circuit.data:
            on = [sites[circuit.find_bit(qubit).index] for qubit in step.qubits]
            if step.name in ("break_loop", "continue_loop"):
                return str(step.name)
            if step.name == "measure":
                bit, self._state = self._state.measure(on)
                _write(step.clbits[0], int(bit), scope)
            elif step.name == "store":
                _write(step.operation.lvalue, _read(step.operation.rvalue, scope), scope)
            elif not isinstance(step.operation, ControlFlowOp):
                self._state = self._state.evolve(step.operation, on)
            elif jump := self._enter(step.operation, on, step.clbits, scope):
                return jump
        return None

    def _enter(
        self, flow: ControlFlowOp, on: Sequence[int], bits: Sequence[Clbit], scope: Scope
    ) -> str | None:
        for block, turn in _blocks(flow, scope):
            inner = {own: scope[bit] for own, bit in zip(block.clbits, bits, strict=True)}
            inner |= {it: scope[it] for it in block.iter_captured_vars()}
            jump = self.run(block, on, inner | {it: [turn] for it in block.iter_input_vars()})
            if not flow.name.endswith("loop"):
                return jump
            if jump == "break_loop":
                break
        return None


def _blocks(flow: ControlFlowOp, scope: Scope) -> Iterator[tuple[QuantumCircuit, int]]:
    """Each that is due, with the value of its loop's counter."""
    if flow.name == "for_loop":
        yield from ((flow.blocks[0], turn) for turn in flow.params[0])
    elif flow.name == "while_loop":
        while _read(flow.condition, scope):
            yield flow.blocks[0], 0
    elif flow.name == "switch_case":
        keys = {_read(flow.target, scope), CASE_DEFAULT}
        yield from ((block, 0) for case, block in flow.cases_specifier() if keys & {*case})
    else:
        yield from ((block, 0) for block in flow.blocks[not _read(flow.condition, scope) :])


def _read(node: expr.Expr, scope: Scope) -> int:
    match node:
        case ClassicalRegister():
            value = sum(scope[bit][0] << n for n, bit in enumerate(node))
        case tuple():
            value = _read(node[0], scope) == node[1]
        case expr.Value():
            value = node.value
        case expr.Var(standalone=False):
            value = _read(node.var, scope)
        case expr.Cast():
            value = _read(node.operand, scope)
            value = bool(value) if node.type == types.Bool() else value
        case expr.Index():
            value = _read(node.target, scope) >> _read(node.index, scope) & 1
        case expr.Unary():
            value = ~_read(node.operand, scope)
        case expr.Binary():
            sides = _read(node.left, scope), _read(node.right, scope)
            value = getattr(operator, _BINARY[node.op.name])(*sides)
        case _:
            value = scope[node][0]
    if isinstance(node, expr.Expr):
        value %= 2 ** getattr(node.type, "width", 1)
    return int(value)


def _write(place: expr.Expr, value: int, scope: Scope) -> None:
    match place:
        case ClassicalRegister():
            for n, bit in enumerate(place):
                scope[bit][0] = value >> n & 1
        case expr.Var(standalone=False):
            _write(place.var, value, scope)
        case expr.Index():
            n = _read(place.index, scope)
            _write(place.target, _read(place.target, scope) & ~(1 << n) | value << n, scope)
        case _:
            scope[place][0] = value
