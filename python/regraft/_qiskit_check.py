"""Checks what the Qiskit pass returns, since the proof covers only the files in between.

It reads the circuits and the files by itself, and so imports nothing of the translation.
`FileCheck` holds a circuit to each file of a proof. `check_result` compares the pass's result
with its input, after blocks, targets and layouts have had their turn. Angles and phases are not
checked.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from functools import cache
from itertools import combinations, starmap, zip_longest
from typing import Any, NamedTuple

from qiskit.circuit import CircuitInstruction, ClassicalRegister, Clbit, QuantumCircuit
from qiskit.circuit.classical import expr
from qiskit.transpiler import Target

from regraft._check import check_pairs, require
from regraft._results import Layout

Sites = tuple[int, ...]
_Call = tuple[str, Sites, tuple[Clbit, ...]]

_QUBIT = re.compile(r"q\[(\d+)\]")
_STAND_IN = re.compile(r"(?:delay\[(\d+)dt\]|(\d+) >= 0\))([^;]*)")
_PROBE = re.compile(r"delay\[(\d+)ns\] q\[(\d+)\]")
_HINT = re.compile(r"(?:box \{ )?(?:m\[|reset )|box \{ x |delay\[\d+ns\]")
_JUMPS = ("break_loop", "continue_loop")
_WAITS = ("barrier", "delay", *_JUMPS)
_ROTATIONS = {"rx", "ry", "rz", "p", "u1", "cp", "cu1", "rxx", "ryy", "rzz"}
_LEFT_OUT = -1


class _Statement(NamedTuple):
    """A gate, by its name, or the stand-in for a kept instruction, by its number."""

    what: str | int
    sites: Sites


def _read(text: str) -> tuple[int, list[_Statement]]:
    """The qubits of a file, and those of its statements that are an instruction."""

    @cache
    def statement(line: str) -> _Statement | None:
        if _HINT.match(line):
            return None
        if kept := _STAND_IN.search(line):
            return _Statement(int(kept[1] or kept[2]), tuple(map(int, _QUBIT.findall(kept[3]))))
        name = line.partition(" ")[0].partition("(")[0]
        return _Statement(name, tuple(map(int, _QUBIT.findall(line))))

    head, _, body = text.partition("] q;\n")
    return int(head.rpartition("[")[2]), [*filter(None, map(statement, body.splitlines()))]


def _placer(
    circuit: QuantumCircuit, width: int | None = None
) -> Callable[[CircuitInstruction], Sites]:
    """Gives the qubits of an instruction. Those from `width` on are left out."""
    # Hashing a qubit is quicker than comparing it.
    places = {hash(qubit): n for n, qubit in enumerate(circuit.qubits)}
    if width is not None:
        places |= dict.fromkeys(map(hash, circuit.qubits[width:]), _LEFT_OUT)
    place = places.__getitem__
    return lambda step: tuple(map(place, map(hash, step.qubits)))


class FileCheck:
    """Fails unless the file `source` has the instructions of `given` on their qubits, in order."""

    def __init__(self, given: QuantumCircuit, source: str) -> None:
        self._source, self._on_given = source, _placer(given)
        self._kept: dict[int, tuple[CircuitInstruction, Sites]] = {}
        _, sent = _read(source)
        require(len(sent) == len(given.data), "it has not sent each instruction once")
        for step, (what, sites) in zip(given.data, sent, strict=True):
            on = self._on_given(step)
            if isinstance(what, int):
                self._kept[what] = step, sites
                # Any others stand for bits.
                on, sites = (*sorted(on),), (*sorted(it for it in sites if it < given.num_qubits),)
            if on != sites:
                require(False, f"it has sent `{step.name}` on other qubits")

    def __call__(self, proved: str, result: QuantumCircuit) -> None:
        """The same for `result` and the file `proved`, which may have left qubits out."""
        (width, wanted), lost = _read(proved), _lost(self._source, proved)
        on_result = _placer(result, width)

        def due(what: str | int, sites: Sites) -> _Call:
            if isinstance(what, str):
                return what, sites, ()
            step, named = self._kept[what]
            moves = dict(zip((it for it in named if (what, it) not in lost), sites, strict=False))
            on = tuple(moves.get(it, _LEFT_OUT) for it in self._on_given(step))
            return step.name, on, step.clbits

        calls = ((step.name, on_result(step), step.clbits) for step in result.data)
        if lost:
            calls = (it for it in calls if it[0] not in _WAITS or {*it[1]} != {_LEFT_OUT})
        for ours, theirs in zip_longest(_summed(calls), _summed(starmap(due, wanted))):
            if ours != theirs:
                require(False, f"its result has {ours} where the proved one has {theirs}")


def _summed(calls: Iterable[_Call]) -> Iterator[_Call]:
    """A sum of angles may come back as several rotations in a row, which count as one."""
    last = None
    for call in calls:
        if call != last or call[0] not in _ROTATIONS:
            yield call
        last = call


def _lost(source: str, proved: str) -> set[tuple[int, int]]:
    """Each stand-in with each qubit that it has lost. Probes come just before their stand-in."""
    found, lost, missing = {it[0] for it in _PROBE.findall(proved)}, set(), list[int]()
    for line in source.splitlines() if "ns]" in source else ():
        if (probe := _PROBE.match(line)) and probe[1] not in found:
            missing.append(int(probe[2]))
        elif missing and (kept := _STAND_IN.search(line)):
            lost |= {(int(kept[1] or kept[2]), it) for it in missing}
            missing.clear()
    return lost


def check_record(
    given: QuantumCircuit,
    result: QuantumCircuit,
    layout: Layout,
    properties: tuple[Mapping[str, Any], Mapping[str, Any]],
) -> None:
    """Fails unless Qiskit's properties, before the pass and after it, differ by just `layout`."""
    (before, after), sites = properties, [*range(result.num_qubits)]
    require(sorted(layout.initial) == sorted(layout.final) == sites, "its layout is none")
    for place, qubit in enumerate(given.qubits):
        virtual = qubit if before["layout"] is None else before["layout"][place]
        end = place if before["final_layout"] is None else before["final_layout"][qubit]
        start = after["layout"][virtual]
        recorded = start, after["final_layout"][result.qubits[start]]
        require(recorded == (layout.initial[place], layout.final[end]), "it notes another layout")


class _Kept(NamedTuple):
    """An instruction that is no standard gate, without its qubits."""

    name: str
    width: int
    bits: tuple[Hashable, ...]
    terms: tuple[object, ...]
    blocks: tuple["list[_Stretch]", ...]


@dataclass
class _Use:
    kept: _Kept
    sites: Sites
    leading: set[int] = field(default_factory=set, compare=False)
    """Those of its sites that have had no gate with another."""
    trailing: set[int] = field(default_factory=set, compare=False)
    """Those that will have none."""


_Stretch = dict[Hashable, list[_Use]]
"""What is kept on each wire between two places from which a block may jump. Qubits are numbers."""


class _Outline:
    """What a pass must not change in a circuit, and, `with_gates`, where that has its gates."""

    def __init__(self, circuit: QuantumCircuit, with_gates: bool) -> None:
        self.stretches: list[_Stretch] = [defaultdict(list)]
        self.may_jump = False
        self.gates: set[tuple[str, Sites]] = set()
        self.wide: set[Sites] = set()
        """The qubits of each instruction that may join some."""
        placer, last_joined, uses = _placer(circuit), dict[int, int](), list[tuple[int, _Use]]()
        for number, step in enumerate(circuit.data):
            if not step.is_standard_gate():
                uses.append((number, use := self._add(step, on := placer(step), with_gates)))
                use.leading = {it for it in on if it not in last_joined}
            elif with_gates:
                self.gates.add((step.name, on := placer(step)))
                for site in on if len(on) > 1 else ():
                    last_joined[site] = number
        self.wide.update(on for _, on in self.gates)
        for number, use in uses:
            use.trailing = {it for it in use.sites if last_joined.get(it, 0) <= number}

    def _add(self, step: CircuitInstruction, on: Sites, with_gates: bool) -> _Use:
        operation, jumps = step.operation, step.name in _JUMPS
        circuits = getattr(operation, "blocks", ()) if step.is_control_flow() else ()
        blocks = [_Outline(it, with_gates) for it in circuits]
        for block in blocks:
            self.gates.update((name, tuple(on[it] for it in at)) for name, at in block.gates)
            jumps |= block.may_jump and step.name not in ("for_loop", "while_loop")
        self.wide.add(on)
        named = ("condition", "target", "lvalue", "rvalue")
        is_classical = blocks or step.name == "store"
        terms = [getattr(operation, it, None) for it in named] if is_classical else []
        terms += [it for it in getattr(operation, "params", ()) if isinstance(it, int | float)]
        kept = _Kept(
            step.name, len(on), step.clbits, (*terms,), (*(it.stretches for it in blocks),)
        )
        captured = (it for circuit in circuits for it in circuit.iter_captured_vars())
        wires = {*on, *step.clbits, *captured, *(it for term in terms for it in _read_by(term))}
        use = _Use(kept, on)
        self.stretches += [defaultdict(list)] * jumps
        for wire in wires:
            self.stretches[-1][wire].append(use)
        self.stretches += [defaultdict(list)] * jumps
        self.may_jump |= jumps
        return use


def _read_by(term: object) -> Iterator[Hashable]:
    """The bits and variables in an expression."""
    for variable in expr.iter_vars(term) if isinstance(term, expr.Expr) else ():
        if isinstance(variable.var, ClassicalRegister):
            yield from variable.var
        else:
            yield variable if variable.standalone else variable.var


def check_result(
    given: QuantumCircuit,
    result: QuantumCircuit,
    layout: Layout | None,
    pairs: Set[tuple[int, int]] | None,
    target: Target | None,
) -> None:
    """Fails unless `result` has all but the standard gates of `given`, on the same bits and in the
    same order, on qubits that agree with its `layout`, and gates only where they are allowed. Empty
    `pairs` allow those of `given`."""
    old = _Outline(given, with_gates=layout is not None or pairs == set())
    new = _Outline(result, with_gates=any(it is not None for it in (layout, pairs, target)))
    require(given.clbits == result.clbits, "its result has other bits")
    if layout is None:
        require(given.qubits == result.qubits, "its result has other qubits, and no layout")
        require(old.stretches == new.stretches, "what is no gate has moved, or has changed")
    else:
        _check_moved(old, new, layout)
    if pairs is not None:
        check_pairs((on for _, on in new.gates), {*map(frozenset, pairs or _pairs_among(old.wide))})
    if target is not None:
        for name, on in new.gates:
            require(
                not on or target.instruction_supported(name, on),
                f"the target has no `{name}` on {on}",
            )


def _pairs_among(groups: Iterable[Sites]) -> Iterator[tuple[int, int]]:
    return (pair for on in groups for pair in combinations(on, 2))


def _check_moved(old: _Outline, new: _Outline, layout: Layout) -> None:
    """Bits tell which instruction is which. Before its first gate with another a qubit is where it
    starts, and after its last where it ends."""
    (before,), (after,) = old.stretches, new.stretches
    require(_names(before) == _names(after), "an instruction is lost, or has another width")
    for wire in (it for it in {*before, *after} if not isinstance(it, int)):
        same = [it.kept for it in before[wire]] == [it.kept for it in after[wire]]
        require(same, "what is on a bit has moved, or has changed")
        for was, now in zip(before[wire], after[wire], strict=True):
            # A block may name qubits that only wait, and any of those can stand for another.
            for qubit, site in () if was.kept.blocks else zip(was.sites, now.sites, strict=True):
                is_first = qubit in was.leading and site in now.leading
                is_last = qubit in was.trailing and site in now.trailing
                require(
                    (not is_first or layout.initial[qubit] == site)
                    and (not is_last or layout.final[qubit] == site),
                    f"`{now.kept.name}` is not where the layout has its qubit",
                )


def _names(stretch: _Stretch) -> Counter[str]:
    """How many qubits all instructions of each name have."""
    on_qubits = (uses for wire, uses in stretch.items() if isinstance(wire, int))
    return Counter(use.kept.name for uses in on_qubits for use in uses)
