"""Decomposes a Qualtran bloq into Cirq's operations.

Qualtran promises that a qubit is 0 when it is allocated or freed. So a freed one is used again.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import count
from typing import Any

import cirq
import numpy as np
from numpy.typing import NDArray
from qualtran import (
    Adjoint,
    Bloq,
    CompositeBloq,
    Controlled,
    DecomposeNotImplementedError,
    DecomposeTypeError,
    LeftDangle,
    Register,
    RightDangle,
    Side,
)
from qualtran.bloqs.basic_gates import MeasureX, MeasureZ, TwoBitCSwap
from qualtran.bloqs.bookkeeping import Allocate, Free
from qualtran.bloqs.mcmt import And
from qualtran.symbolics import is_symbolic

from regraft._cirq_gates import spelling
from regraft._program import RegraftError

Registers = dict[str, NDArray[Any]]


@dataclass(frozen=True)
class Lowered:
    operations: list[cirq.Operation]
    inputs: Registers
    outputs: Registers
    ancillas: list[cirq.Qid]


def lower(bloq: object) -> Lowered:
    if not isinstance(bloq, Bloq):
        raise TypeError(f"expected a Qualtran bloq, not {type(bloq).__name__}")
    inputs = {it.name: _shaped(it, _named(it)) for it in bloq.signature.lefts()}
    lowering = _Lowering()
    outputs = lowering.add(bloq, inputs)
    return Lowered(lowering.operations, inputs, outputs, lowering.ancillas.all)


def _shaped(register: Register, qubits: Iterable[cirq.Qid]) -> NDArray[Any]:
    return np.array([*qubits], dtype=object).reshape(*register.shape, register.bitsize)


def _named(register: Register) -> list[cirq.NamedQubit]:
    try:
        bits = int(register.total_bits())
    except TypeError as error:
        raise RegraftError(f"the size of the register {register.name} is a symbol") from error
    return [cirq.NamedQubit(f"{register.name}[{it}]") for it in range(bits)]


class _Ancillas(cirq.QubitManager):
    """Hands out qubits that are 0, the latest freed first."""

    def __init__(self) -> None:
        self.all: list[cirq.Qid] = []
        self._free: list[cirq.Qid] = []

    def qalloc(self, n: int, dim: int = 2) -> list[cirq.Qid]:
        fresh = [cirq.ops.CleanQubit(len(self.all) + it) for it in range(n - len(self._free))]
        self.all += fresh
        return [*(self._free.pop() for _ in range(n - len(fresh))), *fresh]

    def qborrow(self, n: int, dim: int = 2) -> list[cirq.Qid]:
        return self.qalloc(n, dim)

    def qfree(self, qubits: Iterable[cirq.Qid]) -> None:
        self._free.extend(qubits)


class _Lowering:
    """One that `is_unitary` measures nothing, so that it can be undone or controlled."""

    def __init__(self, *, is_unitary: bool = False) -> None:
        self._is_unitary, self._measurements = is_unitary, count()
        self.operations: list[cirq.Operation] = []
        self.ancillas = _Ancillas()
        self._parts, self._common_gate = cache(_parts), cache(_common_gate)

    def add(self, bloq: Bloq, registers: Registers) -> Registers:
        """Appends the operations of `bloq` on `registers`, and returns where its outputs are."""
        try:
            return self._add(bloq, registers)
        except (ValueError, TypeError, LookupError, NotImplementedError) as error:
            # That is how Qualtran says that a bloq is symbolic, ill-formed or unknown to Cirq.
            raise RegraftError(f"{bloq} has no circuit: {error}") from error

    def _add(self, bloq: Bloq, registers: Registers) -> Registers:
        if isinstance(bloq, MeasureZ | MeasureX):
            return self._add_measurement(bloq, registers)
        if isinstance(bloq, And):
            return self._add_and(bloq, registers)
        if isinstance(bloq, Controlled) and not _is_on_fixed_qubits(bloq):
            return self._add_controlled(bloq, registers)
        if (gate := self._common_gate(bloq)) is not None:
            self.operations.append(
                gate.on(*(it for own in bloq.signature for it in registers[own.name].flat))
            )
            return registers
        if (parts := self._parts(bloq)) is None:
            return self._add_leaf(bloq, registers)
        made = {LeftDangle: registers}

        def gathered(wanted: Iterable[Register], connections: Iterable[Any]) -> Registers:
            found = {it.name: np.empty((*it.shape, it.bitsize), dtype=object) for it in wanted}
            for it in connections:
                source = made[it.left.binst][it.left.reg.name][it.left.idx]
                found[it.right.reg.name][it.right.idx] = source
            return found

        whole, steps, endings = parts
        for step, connections in steps:
            made[step] = self.add(step.bloq, gathered(step.bloq.signature.lefts(), connections))
        return gathered(whole.signature.rights(), endings)

    def _measured(self, qubit: cirq.Qid, verb: str) -> tuple[cirq.Operation, str]:
        """A measurement, and its key. Cirq's results cannot count a key that repeats."""
        key = f"{verb} {next(self._measurements)}"
        return cirq.measure(qubit, key=key), key

    def _add_measurement(self, bloq: MeasureZ | MeasureX, registers: Registers) -> Registers:
        """The qubit goes on as the classical bit."""
        (qubit,) = registers["q"]
        turn = [cirq.H(qubit)] if isinstance(bloq, MeasureX) else []
        self.operations += [*turn, self._measured(qubit, "measure")[0]]
        return {"c": registers["q"]}

    def _add_and(self, bloq: And, registers: Registers) -> Registers:
        if is_symbolic(bloq.cv1, bloq.cv2):
            raise RegraftError(f"a control value of {bloq} is a symbol")
        controls = registers["ctrl"]
        first, second = controls.flat
        flips = [cirq.X(it) for it, on in ((first, bloq.cv1), (second, bloq.cv2)) if not on]
        if bloq.uncompute:
            (target,) = registers["target"]
            if self._is_unitary:
                undoing = [cirq.inverse(it) for it in _and(first, second, target)][::-1]
            else:
                measurement, key = self._measured(target, "and")
                fix = cirq.CZ(first, second).with_classical_controls(key)
                undoing = [cirq.H(target), measurement, fix, cirq.reset(target)]
            self.operations += [*flips, *undoing, *flips]
            self.ancillas.qfree([target])
            return {"ctrl": controls}
        (target,) = self.ancillas.qalloc(1)
        self.operations += [*flips, *_and(first, second, target), *flips]
        return {"ctrl": controls, "target": np.array([target], dtype=object)}

    def _add_controlled(self, bloq: Controlled, registers: Registers) -> Registers:
        """Qualtran cannot decompose one that allocates or frees, as the `And` in any controlled
        arithmetic does. Those qubits are 0 if the controls are off."""
        outer = {name: registers[name] for name in bloq.ctrl_reg_names}
        own = {name: it for name, it in registers.items() if name not in outer}
        (values,) = bloq.ctrl_spec.to_cirq_cv().expand()
        controls = [*zip((q for it in outer.values() for q in it.flat), values, strict=True)]
        if isinstance(inner := bloq.subbloq, And):
            controls += zip(own["ctrl"].flat, (inner.cv1, inner.cv2), strict=True)
            target = self._add_wide_and(controls, own.get("target"))
            return outer | {"ctrl": own["ctrl"]} | target
        start, was_unitary, self._is_unitary = len(self.operations), self._is_unitary, True
        outputs, self._is_unitary = self.add(inner, own), was_unitary
        if any([*own[it].flat] != [*outputs[it].flat] for it in own.keys() & outputs.keys()):
            raise RegraftError(f"{bloq} has no circuit, since {inner} renames its qubits")
        qubits = [qubit for qubit, _ in controls]
        flips = [cirq.X(qubit) for qubit, on in controls if not on]
        controlled = [it.controlled_by(*qubits) for it in self.operations[start:]]
        self.operations[start:] = [*flips, *controlled, *flips]
        return outer | outputs

    def _add_wide_and(
        self, controls: list[tuple[cirq.Qid, int]], target: NDArray[Any] | None
    ) -> Registers:
        """Gives the `And` of qubits that must have these values, or undoes that in `target`."""
        (first, one), (second, other), *rest = controls
        bloq, pair = And(one, other), {"ctrl": np.array([[first], [second]], dtype=object)}
        if not rest and target is not None:
            self._add_and(bloq.adjoint(), pair | {"target": target})
            return {}
        made = {"target": self._add_and(bloq, pair)["target"]}
        if not rest:
            return made
        result = self._add_wide_and([(made["target"][0], 1), *rest], target)
        self._add_and(bloq.adjoint(), pair | made)
        return result

    def _add_leaf(self, bloq: Bloq, registers: Registers) -> Registers:
        if isinstance(bloq, Allocate):
            (register,) = bloq.signature
            return {register.name: _shaped(register, self.ancillas.qalloc(register.bitsize))}
        qubits = [qubit for register in registers.values() for qubit in register.flat]
        if isinstance(bloq, Free):
            if bloq.dirty and self._is_unitary:
                raise RegraftError("a bloq that frees a dirty qubit cannot be undone or controlled")
            self.ancillas.qfree(() if bloq.dirty else qubits)
            return {}
        if qubits and not [*bloq.signature.rights()]:
            self._add_effect(bloq, qubits)
            return {}
        if isinstance(bloq, Adjoint) and _is_on_fixed_qubits(bloq):
            operation, outputs = bloq.subbloq.as_cirq_op(self.ancillas, **registers)
            operation = operation and cirq.inverse(operation)
        else:
            operation, outputs = bloq.as_cirq_op(self.ancillas, **registers)
        self.operations += filter(None, [operation])
        return {it.name: _shaped(it, np.ravel(outputs[it.name])) for it in bloq.signature.rights()}

    def _add_effect(self, bloq: Bloq, qubits: list[cirq.Qid]) -> None:
        """Like `Free`, an effect says what state its qubits are in. That is undone."""
        try:
            state = bloq.adjoint()
        except NotImplementedError:
            state = None
        if state is None or isinstance(state, Adjoint):
            raise RegraftError(f"{bloq} has no circuit")
        making = _Lowering(is_unitary=True)
        outputs = making.add(state, {})
        made = (qubit for register in outputs.values() for qubit in register.flat)
        places: dict[cirq.Qid, cirq.Qid] = dict(zip(made, qubits, strict=True))
        # The state's own scratch qubits need some that are 0 here.
        scratch = [it for it in making.ancillas.all if it not in places]
        places.update(zip(scratch, self.ancillas.qalloc(len(scratch)), strict=True))
        undoing = (cirq.inverse(it) for it in reversed(making.operations))
        self.operations += (it.transform_qubits(places) for it in undoing)
        self.ancillas.qfree(places.values())


def _and(first: cirq.Qid, second: cirq.Qid, target: cirq.Qid) -> Iterator[cirq.Operation]:
    """Three CX and four T, for a `target` that is 0."""
    yield cirq.H(target)
    for turn, control in ((cirq.T, second), (_T_BACK, first), (cirq.T, second)):
        yield from (turn(target), cirq.CX(control, target))
    yield from (_T_BACK(target), cirq.H(target), _S_BACK(target))


_T_BACK, _S_BACK = cirq.T**-1, cirq.S**-1


def _is_on_fixed_qubits(bloq: Bloq) -> bool:
    return all(it.side == Side.THRU for it in bloq.signature)


def _common_gate(bloq: Bloq) -> cirq.Gate | None:
    """The gate that `bloq` is, if the program knows that. Its decomposition may be dearer."""
    if isinstance(bloq, CompositeBloq) or not (
        _is_on_fixed_qubits(bloq) and 0 < bloq.signature.n_qubits() <= 3
    ):
        return None
    if isinstance(bloq, TwoBitCSwap):
        return cirq.CSWAP
    registers = {it.name: _shaped(it, _named(it)) for it in bloq.signature}
    operation, _ = bloq.as_cirq_op(_Ancillas(), **registers)
    is_in_order = operation and [*operation.qubits] == [
        q for it in registers.values() for q in it.flat
    ]
    gate: cirq.Gate | None = operation.gate if is_in_order else None
    return gate if spelling(gate) else None


def _parts(bloq: Bloq) -> tuple[CompositeBloq, list[tuple[Any, list[Any]]], list[Any]] | None:
    """Its decomposition, the steps of that with their inputs, and its outputs. A leaf has none."""
    if isinstance(bloq, CompositeBloq):
        whole = bloq
    else:
        try:
            whole = bloq.decompose_bloq()
        except (DecomposeTypeError, DecomposeNotImplementedError):
            return None
    steps = [(step, inputs) for step, inputs, _ in whole.iter_bloqnections()]
    return whole, steps, [it for it in whole.connections if it.right.binst is RightDangle]
