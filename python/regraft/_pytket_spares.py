"""Enters the spare qubits of a result in a `CompilationUnit`'s maps.

Of pytket's passes only the router adds to the maps. So for each spare it gets a stand-in circuit,
with a gate between the ends of a line of three nodes, and enters the node that it bridges. The ends
are two of the circuit's own qubits, since the router takes none that the maps lack.

See journal/pytket-maps.md.
"""

import threading
from collections.abc import Callable, Iterable
from typing import cast

from pytket.architecture import Architecture
from pytket.circuit import Circuit
from pytket.mapping import LexiRouteRoutingMethod
from pytket.passes import (
    AASRouting,
    BasePass,
    CustomPass,
    CustomRoutingPass,
    DecomposeMultiQubitsCX,
    FlattenRelabelRegistersPass,
    RemoveImplicitQubitPermutation,
    RenameQubitsPass,
    RepeatPass,
    RepeatUntilSatisfiedPass,
    SequencePass,
)
from pytket.unit_id import Node, Qubit

Names = dict[Qubit, Qubit]

_OFFERED, _SPARE, _BATCH = "regraft_offered", "regraft_spare", "regraft_spare_batch"
_ENDS = (Node("regraft_end", 0), Node("regraft_end", 1))
_MIDDLE = Node("regraft_spare_new", 0)
# Adding to a register takes a stand-in for all of it, so spares are added in batches.
_BATCH_QUBITS = 32


class SpareEntries(threading.local):
    """What is left to enter in this thread's run."""

    def __init__(self) -> None:
        self._offered: list[Qubit] = []
        self._wanted = self._entered = self._batched = self._repeats = 0

    def plan(self, result: Circuit, names: Names) -> Names:
        """Readies the pass for the qubits of `result` that `names` does not give. Returns the
        renaming that is left to do after it."""
        if len(names) < len(_ENDS):
            _remove_idle(result, but=names.values())
        spares = sorted(set(result.qubits).difference(names.values()))
        self._wanted, self._entered, self._batched, self._repeats = len(spares), 0, 0, 0
        if not spares:
            return names
        self._offered = sorted(names)[: len(_ENDS)]
        ends: Names = dict(zip(self._offered, _ENDS, strict=True))
        entered = {Qubit(_SPARE, n): spare for n, spare in enumerate(spares)}
        return {ends.get(old, old): new for old, new in names.items()} | entered

    def as_pass(self) -> BasePass:
        """The pass that does what was planned. It leaves a stand-in in place of the circuit."""
        gate = stand_in(_ENDS).CX(*_ENDS)
        to_batch = (CustomPass(self._longer_batch), FlattenRelabelRegistersPass(_BATCH))
        to_spares = (CustomPass(self._spares_and_batch), FlattenRelabelRegistersPass(_SPARE))
        enter_batch = _until(self._is_batch_full, CustomPass(lambda _: gate), _router(), *to_batch)
        enter_all = _until(self._is_done, enter_batch, *to_spares)
        return _until(self._is_done, self._take_ends(), enter_all)

    def _take_ends(self) -> BasePass:
        """Gives up if an earlier pass has left one of the two out of the maps. That shows in how
        often a renaming repeats: on an empty circuit it changes only the maps."""

        def count(circuit: Circuit) -> Circuit:
            self._repeats += 1
            return circuit

        def judge(circuit: Circuit) -> Circuit:
            if self._repeats < 2 * len(_ENDS):
                self._wanted = 0
            return circuit

        offer = CustomPass(lambda _: stand_in(self._offered))
        steps = [offer, FlattenRelabelRegistersPass(_OFFERED), CustomPass(lambda _: Circuit())]
        for n, end in enumerate(_ENDS):
            rename = RenameQubitsPass({Qubit(_OFFERED, n): end})
            steps.append(RepeatPass(SequencePass([rename, CustomPass(count)])))
        return SequencePass([*steps, CustomPass(judge)])

    def _longer_batch(self, _: Circuit) -> Circuit:
        qubits = [*_register(_BATCH, self._batched), _MIDDLE]
        self._batched = len(qubits)
        return stand_in(qubits)

    def _spares_and_batch(self, _: Circuit) -> Circuit:
        qubits = _register(_SPARE, self._entered) + _register(_BATCH, self._batched)
        self._entered, self._batched = len(qubits), 0
        return stand_in(qubits)

    def _is_batch_full(self) -> bool:
        return self._batched >= min(_BATCH_QUBITS, self._wanted - self._entered)

    def _is_done(self) -> bool:
        return self._entered >= self._wanted


def stand_in(qubits: Iterable[Qubit]) -> Circuit:
    """Each qubit has a gate, since pytket would drop a blank wire."""
    circuit = Circuit()
    for qubit in qubits:
        circuit.add_qubit(qubit)
        circuit.X(qubit)
    return circuit


def _register(name: str, size: int) -> list[Qubit]:
    return [Qubit(name, n) for n in range(size)]


def _until(is_done: Callable[[], bool], *steps: BasePass) -> BasePass:
    return RepeatUntilSatisfiedPass(SequencePass(steps), lambda _: is_done())


def _router() -> BasePass:
    """Its preconditions would become those of the whole pass, and so bind the user's circuit. So it
    follows passes that promise them, and never run."""
    line = Architecture([(end, _MIDDLE) for end in _ENDS])
    _, promises_width = _parts(_parts(AASRouting(line))[0])
    promises = [DecomposeMultiQubitsCX(), RemoveImplicitQubitPermutation(), promises_width]
    never = _until(lambda: True, *promises)
    return SequencePass([never, CustomRoutingPass(line, [LexiRouteRoutingMethod()])])


def _parts(sequence: BasePass) -> list[BasePass]:
    return cast(SequencePass, sequence).get_sequence()


def _remove_idle(circuit: Circuit, but: Iterable[Qubit]) -> None:
    circuit.remove_blank_wires(keep_blank_classical_wires=True)
    for qubit in but:
        circuit.add_qubit(qubit, reject_dups=False)
