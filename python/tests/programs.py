"""Runs OpenQASM 3 from the syntax tree of the reference parser, with Qiskit's matrices.

Each measurement gives a result that is drawn for its bit, and each measurement or reset leaves a
fixed mark on its qubit. So two programs end in one state only if they are equal on that branch.
"""

import operator
import random
from collections import ChainMap, Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import lru_cache
from math import pi
from typing import Any

import numpy as np
import openqasm3
from openqasm3 import ast
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Statevector, random_unitary

Scope = ChainMap[str, Any]

_STANDARD = get_standard_gate_name_mapping()
_MARKS = [random_unitary(2, seed=seed) for seed in range(3)]
_parse = lru_cache(maxsize=2)(openqasm3.parse)
_OPERATORS = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": operator.truediv,
    "<": operator.lt,
    "==": operator.eq,
}


class _JumpError(Exception):
    pass


class _BreakError(_JumpError):
    pass


class _ContinueError(_JumpError):
    pass


class _ReturnError(_JumpError):
    pass


class Run:
    """One run of `text` from `state`, on the branch that `seed` draws."""

    def __init__(self, text: str, state: Statevector, seed: int, *, resets: bool = False) -> None:
        """If it `resets`, the mark of a reset leaves its qubit 0."""
        self.state, self._seed = state, seed
        self._reset = np.diag([1, not resets]) @ _MARKS[2].data
        self.pairs: list[tuple[str, int, int]] = []
        """Each two-qubit gate that has run, but for those that are defined by others."""
        self._gates: dict[str, Any] = {}
        self._writes = Counter[str]()
        self._globals: Scope = ChainMap({"pi": pi, "w": 0.37})
        self._each(_parse(text).statements, self._globals)

    def _each(self, statements: Iterable[Any], scope: Scope) -> None:
        for statement in statements:
            self._run(statement, scope)

    def _run(self, node: Any, scope: Scope) -> None:  # noqa: ANN401
        match type(node).__name__:
            case "QubitDeclaration":
                scope[node.qubit.name] = [*range(node.size.value)]
            case "ClassicalDeclaration" if type(node.type).__name__ == "BitType":
                scope[node.identifier.name] = [0] * node.type.size.value
            case "ClassicalDeclaration" | "ConstantDeclaration":
                scope[node.identifier.name] = self._value(node.init_expression, scope)
            case "ClassicalAssignment":
                home = next(it for it in scope.maps if node.lvalue.name in it)
                home[node.lvalue.name] = self._value(node.rvalue, scope)
            case "QuantumGateDefinition" | "SubroutineDefinition":
                self._gates[node.name.name] = node
            case "QuantumGate":
                angles = [self._value(it, scope) for it in node.arguments]
                self._gate(node.name.name, angles, [self._value(it, scope) for it in node.qubits])
            case "QuantumReset":
                self.state = self.state.evolve(self._reset, [self._value(node.qubits, scope)])
                self.state /= np.linalg.norm(self.state.data)
            case "QuantumMeasurementStatement":
                bits, at = node.target.name.name, self._value(node.target.indices[0][0], scope)
                self._writes[bit := f"{bits}{at}"] += 1
                result = random.Random(f"{self._seed} {bit} {self._writes[bit]}").randrange(2)
                scope[bits][at], qubit = result, self._value(node.measure.qubit, scope)
                self.state = self.state.evolve(_MARKS[result], [qubit])
            case "ExpressionStatement":
                call = node.expression
                called = self._gates[call.name.name]
                values = (self._value(it, scope) for it in call.arguments)
                own = dict(zip((it.name.name for it in called.arguments), values, strict=True))
                with suppress(_ReturnError):
                    self._each(called.body, self._globals.new_child(own))
            case "BranchingStatement":
                is_taken = self._value(node.condition, scope)
                self._each(node.if_block if is_taken else node.else_block, scope.new_child())
            case "SwitchStatement":
                value = self._value(node.target, scope)
                cases = (it for keys, it in node.cases if value in [key.value for key in keys])
                self._each(next(cases, node.default).statements, scope.new_child())
            case "Box":
                self._each(node.body, scope.new_child())
            case "ForInLoop":
                span = node.set_declaration
                turns = range(self._value(span.start, scope), self._value(span.end, scope) + 1)
                self._loop(node.block, ({node.identifier.name: it} for it in turns), scope)
            case "WhileLoop":
                tests = iter(lambda: self._value(node.while_condition, scope), False)
                self._loop(node.block, ({} for _ in tests), scope)
            case "BreakStatement":
                raise _BreakError
            case "ContinueStatement":
                raise _ContinueError
            case "ReturnStatement":
                raise _ReturnError
            case _:
                assert isinstance(
                    node, ast.Include | ast.IODeclaration | ast.QuantumBarrier | ast.QuantumPhase
                ), node

    def _loop(self, block: list[Any], turns: Iterable[dict[str, int]], scope: Scope) -> None:
        with suppress(_BreakError):
            for own in turns:
                with suppress(_ContinueError):
                    self._each(block, scope.new_child(own))

    def _gate(self, name: str, angles: Sequence[float], qubits: Sequence[int]) -> None:
        if name in self._gates and name not in _STANDARD:
            gate = self._gates[name]
            names = (it.name for it in [*gate.arguments, *gate.qubits])
            own = dict(zip(names, [*angles, *qubits], strict=True))
            self._each(gate.body, self._globals.new_child(own))
            return
        self.state = self.state.evolve(np.array(_STANDARD[name].base_class(*angles)), [*qubits])
        if len(qubits) == 2:
            self.pairs.append((name, qubits[0], qubits[1]))

    def _value(self, node: Any, scope: Scope) -> Any:  # noqa: ANN401
        match type(node).__name__:
            case "Identifier":
                return scope[node.name]
            case "IndexedIdentifier":
                return scope[node.name.name][self._value(node.indices[0][0], scope)]
            case "IndexExpression":
                return self._value(node.collection, scope)[self._value(node.index[0], scope)]
            case "UnaryExpression":
                assert node.op.name == "-"
                return -self._value(node.expression, scope)
            case "BinaryExpression":
                sides = (self._value(it, scope) for it in (node.lhs, node.rhs))
                return _OPERATORS[node.op.name](*sides)
        return node.value
