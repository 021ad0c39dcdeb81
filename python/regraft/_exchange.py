"""Carries a compiler's circuit to the program and back, as OpenQASM 3.

Gates go by name. Any other operation stays here, and is sent as a `delay` on its wires whose length
is its number, so that nothing crosses it and the very same object comes back. The delay shares a
`box` with a `cx` on each pair that the operation couples, and so keeps those as they are. If qubits
are to be placed, it follows a boxed `x` on each that it has a gate on, since a delay alone only
waits. Classical wires are sent as spare qubits, or with a free layout as bits in a condition, since
they need no site. Parameters go as inputs called `s0`, `s1`, and so on. The delay for a measurement
or a reset follows a real one, by which the program orders measurements and finds syndrome
extraction. It takes what is in a `box` to have gates of its own, so each of these is boxed if its
operation has gates.

The program knows nothing of a qubit after a delay. So with `zero`, a reset's is followed by another
real one, and a conditioned diagonal gate goes as such, with its number in the condition. Classical
wires are then bits.

A long circuit repeats its lines, and their two halves even more. So each distinct gate, list of
wires and line is converted once, in both directions, and the rest are looked up.
"""

import gc
import math
import os
import re
import warnings
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass
from fractions import Fraction
from functools import cache, lru_cache
from itertools import chain, permutations
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import Any, Generic, NamedTuple, TypeVar

from regraft._api import (
    NO_DIRECTIONS,
    Options,
    check_names,
    kept_gates,
    listed_pairs,
    optimize_listed,
    verified,
    verify_batch,
)
from regraft._left_out import LeftOut, spare_sites
from regraft._program import RegraftError, StrPath, delete_job
from regraft._results import CircuitReport, Layout, Verification
from regraft._zeros import zero_list

Angle = Any
"""A float, or one of the compiler's own expressions."""

Linear = tuple[float, list[tuple[float, Angle]]]
"""A constant plus multiples of expressions."""

Gate = TypeVar("Gate")
Operation = TypeVar("Operation")
Result = TypeVar("Result")

PASS_SECONDS = 10.0

# The program adds angles exactly, but a float of this size holds a sum only to 2e-10.
_LARGE_ANGLE = 2.0**20

# Without the include, a file whose gates all have Braket's names is answered in Braket's dialect.
_HEADER = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
_MARK = "box { x"
_STAND_INS = ("m[", "reset ", "box { m[", "box { reset ", _MARK)
_DELAY = re.compile(r"delay\[(\d+)dt\] ?([^;]*;)")
_DIAGONAL = re.compile(r"(\d+) >= 0\) c?z ([^;]*;)")
_DECIMAL = re.compile(r"-?[\d.]+(?:e-?\d+)?")
_TERM = re.compile(r"[+-]?(?:e-|[^+-])+")
_FACTOR = re.compile(r"([*/]?)([^*/]+)")


class PassOptions(Options, total=False):
    """The options of a pass."""

    proofs: StrPath | None
    """A folder in which each run leaves a new one, with its input, its result and their proof."""


def _for_the_program(options: PassOptions) -> Options:
    options = options.copy()
    options.pop("proofs", None)
    return options


def _work_folder(proofs: StrPath | None) -> AbstractContextManager[str]:
    if proofs is None:
        return TemporaryDirectory(prefix="regraft-")
    Path(proofs).mkdir(parents=True, exist_ok=True)
    return nullcontext(mkdtemp(prefix="regraft-", dir=proofs))


def pass_options(options: PassOptions) -> PassOptions:
    """The options with the defaults of a pass, in a form that can be used more than once."""
    check_names(_for_the_program(options))
    options = options.copy()
    if options.get("time") is None and options.get("tries") is None:
        options["time"] = PASS_SECONDS
    coupling = options.get("coupling")
    if not (coupling is None or isinstance(coupling, str | os.PathLike)):
        options["coupling"] = list(coupling)
    options["zero"] = zero_list(options.get("zero"))
    options["keep_gates"] = kept_gates(options)
    return options


def has_map(options: PassOptions) -> bool:
    return options.get("coupling") not in (None, "auto", "input", "all")


def names_a_library(options: Options) -> bool:
    """Whether results must be in the gates of one library, even if that makes them larger."""
    return options.get("rules") not in (None, "auto")


def _optimize_once(
    source: Path, out: Path, options: Options, *, is_turned_later: bool = False
) -> tuple[CircuitReport, ...]:
    """Optimises a pass's input. Its job on a cluster is of no use afterwards, and is deleted."""
    cluster, listed = options.get("cluster"), source.with_name("job")
    try:
        job_list = None if cluster is None else listed
        report = optimize_listed(source, out, options, job_list, is_turned_later=is_turned_later)
    finally:
        if cluster is not None and listed.exists():
            for job in listed.read_text(encoding="utf-8").split():
                _delete_or_warn(job, cluster)
    return report.circuits


class Proved(NamedTuple):
    """The report of a result whose proof holds, and what to add to the result's global phase."""

    report: CircuitReport
    phase: str


@contextmanager
def proved_together(texts: Iterable[str], options: PassOptions) -> Iterator[dict[str, Proved]]:
    """Optimises the `Exchange.text` of some circuits as one batch, and gives the outcome by text.
    The files last as long as the context. No qubit may move."""
    own, names = _for_the_program(options), dict[str, str]()
    with _work_folder(options.get("proofs")) as folder:
        sources, out = Path(folder, "blocks"), Path(folder, "out")
        sources.mkdir()
        for number, text in enumerate(dict.fromkeys(texts)):
            names[text] = f"{number}.qasm"
            (sources / names[text]).write_text(text, encoding="utf-8")
        reports = {it.name: it for it in _optimize_once(sources, out, own)}
        verdicts = verify_batch(
            sources,
            out,
            rules=own.get("rules"),
            coupling=own.get("coupling"),
            threads=own.get("threads"),
        )
        yield {text: Proved(reports[it], _phase_of(verdicts[it])) for text, it in names.items()}


def _phase_of(verdict: Verification) -> str:
    if verdict.global_phase is None:
        raise RegraftError("the global phase of the result is not known")
    return verdict.global_phase


def _delete_or_warn(job: str, cluster: StrPath) -> None:
    try:
        delete_job(job, cluster)
    except RegraftError as error:
        warnings.warn(f"job {job} may still be on the cluster: {error}", stacklevel=1)


@contextmanager
def collector_paused() -> Iterator[None]:
    """Pauses the cycle collector, which would walk a circuit's objects again and again in vain."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@dataclass(frozen=True)
class Builder(Generic[Gate, Operation, Result]):
    """How a compiler writes a sum, makes a gate from its name and angles, places it, puts a kept
    operation on other qubits, and makes a circuit."""

    angles: Callable[[Linear], list[Angle]]
    """One or more that add up to the sum. Each gets a rotation of its own."""
    gate: Callable[[str, list[Angle]], Gate]
    place: Callable[[Gate, tuple[Any, ...]], Operation]
    move: Callable[[Operation, dict[Any, Any]], Operation]
    qubits: Callable[[Layout], Sequence[Hashable]]
    """Those of a result that has a layout."""
    circuit: Callable[[Iterator[Operation], Layout | None], Result]
    own: Callable[[], Iterable[Operation]]
    """The operations of the circuit that is optimised."""
    check: Callable[[str], Callable[[str, Result], None]] = lambda _: lambda *_: None
    """Checks the file that was sent, and gives the check of a result against the proved file."""


class Exchange(Generic[Operation]):
    """One circuit on its way out. Angles are in units of a half turn if `in_half_turns`."""

    def __init__(
        self,
        qubits: Sequence[Hashable],
        options: PassOptions,
        *,
        in_half_turns: bool = False,
        definitions: str = "",
    ) -> None:
        self._qubits = qubits
        self._options = options
        self.has_map = has_map(options)
        self._wires = {qubit: f"q[{index}]" for index, qubit in enumerate(qubits)}
        self._symbols: dict[Hashable, str] = {}
        self._expressions: list[Angle] = []
        self._kept: list[Operation] = []
        self._is_free = options.get("layout") == "free"
        self.has_zeros = bool(options.get("zero"))
        self.needs_all_gates = self.has_map or self._is_free
        # With a free layout or zeros: the qubits of each kept operation, and the classical wires.
        self._kept_on: list[list[Hashable]] = []
        self._bits: dict[Hashable, str] = {}
        self._in_half_turns = in_half_turns
        self._definitions, self._text = definitions, ""
        pairs = listed_pairs(options.get("coupling")) if self._is_free else ()
        is_wider = pairs and max(map(max, pairs)) + 1 < len(qubits)
        self._left_out = LeftOut() if is_wider else None
        self.needs_every_use = bool(is_wider)
        """Whether a line that `keep` gave must not be sent twice."""

    def linear(self, constant: float, terms: Iterable[tuple[float, Angle]]) -> str:
        """The text for a constant plus multiples of expressions, which are treated as unrelated."""
        if is_large(constant):
            constant = math.remainder(constant, 4) if self._in_half_turns else reduced(constant)
        parts = [f"{_factor(constant)}*pi" if self._in_half_turns else _number(constant)]
        for factor, expression in terms:
            if expression not in self._symbols:
                self._symbols[expression] = f"s{len(self._expressions)}"
                self._expressions.append(expression)
            parts.append(f"{_factor(factor)}*{self._symbols[expression]}")
        return "+".join(parts)

    def gate(self, name: str, angles: Sequence[str]) -> str:
        """The first half of the line for a gate that the program knows. Angles are `linear`."""
        return f"{name}({','.join(angles)})" if angles else name

    def name(self, qubit: Hashable) -> str:
        """What a qubit is called in the text."""
        return self._wires[qubit]

    def operands(self, qubits: Iterable[Hashable]) -> str:
        """The second half of a gate's line."""
        return f" {','.join(map(self._wires.__getitem__, qubits))};\n"

    def keep(
        self,
        operation: Operation,
        wires: Iterable[Hashable],
        gates: Iterable[Sequence[Hashable]] = (),
        acted_on: Iterable[Hashable] = (),
    ) -> str:
        """The line for an operation that must stay as it is, in its place on each of `wires`.

        `gates` has the qubits of the gates in it, and is read only if pairs matter. On a map, a
        gate on three qubits or more needs all their pairs, and the qubits in `acted_on` need sites.
        """
        # A statement needs a wire, so operations that have none share a spare one.
        wires, head = [*wires] or [()], ""
        if self._left_out:
            self._left_out.note(len(self._kept), wires)
        if self._is_free or self.has_zeros:
            bits = self._bits_among(wires)
            head = f"if ({' && '.join(bits)})" if bits else ""
            wires = [wire for wire in wires if wire in self._wires]
            self._kept_on.append(wires)
        names = [self._wires.setdefault(wire, f"q[{len(self._wires)}]") for wire in wires]
        self._kept.append(operation)
        line = f"delay[{len(self._kept) - 1}dt] {','.join(names)};"
        if not self.needs_all_gates:
            is_open = self._options.get("coupling") == "all"
            gates = () if is_open else (on for on in gates if len(on) == 2)
        pairs = (pair for on in gates for pair in ([on] if len(on) == 2 else permutations(on, 2)))
        inside = "".join(dict.fromkeys(f" cx{self.operands(pair).rstrip()}" for pair in pairs))
        acted_on = dict.fromkeys(acted_on)
        is_boxed = head or inside or acted_on
        line = f"box {{ {line}{inside} }}" if is_boxed else line
        line = f"{head} {line}\n" if head else f"{line}\n"
        marked = acted_on if self.has_map and self._is_free else ()
        line = "".join(f"{_MARK} {self._wires[qubit]}; }}\n" for qubit in marked) + line
        if not self._left_out:
            return line
        waiting = (it for it in wires if it not in acted_on)
        probes = (self._left_out.probe(len(self._kept) - 1, it, self._wires[it]) for it in waiting)
        return "".join(probes) + line

    def keep_diagonal(
        self, operation: Operation, wires: Iterable[Hashable], qubits: Sequence[Hashable]
    ) -> str:
        """As `keep`, if it `has_zeros`, for a conditioned `cz` on these `qubits`, or a conditioned
        diagonal gate on one. Their known values outlast that."""
        wires = [*wires]
        condition = " && ".join([*self._bits_among(wires), f"{len(self._kept)} >= 0"])
        if self._left_out:
            self._left_out.note(len(self._kept), wires)
        self._kept.append(operation)
        self._kept_on.append([*qubits])
        return f"if ({condition}) {'cz' if len(qubits) == 2 else 'z'}{self.operands(qubits)}"

    def _bits_among(self, wires: Iterable[Hashable]) -> list[str]:
        others = (wire for wire in wires if wire not in self._wires)
        return [self._bits.setdefault(wire, f"w[{len(self._bits)}]") for wire in others]

    def measure(self, qubit: Hashable, *, is_inside: bool) -> str:
        """The line that goes before that of a kept operation which measures `qubit`. One that
        `is_inside` a larger operation may be in any basis."""
        name = self._wires[qubit]
        return _line(f"m{name[1:]} = measure {name};", is_boxed=is_inside)

    def reset(self, qubit: Hashable, *, is_inside: bool) -> str:
        """The same for a reset."""
        return _line(f"reset {self._wires[qubit]};", is_boxed=is_inside)

    def known_zero(self, qubit: Hashable) -> str:
        """The line that goes after that of a plain reset."""
        return self.reset(qubit, is_inside=False) if self.has_zeros else ""

    def run(
        self,
        lines: Iterable[str],
        builder: Builder[Gate, Operation, Result],
        *,
        is_turned_later: bool = False,
    ) -> tuple[Result | None, Linear, CircuitReport]:
        """Optimises the circuit of `lines`, and builds the result while its proof is checked.

        Returns the result, what to add to its global phase, and the report. There is no
        result if the circuit is best left as it is. See `optimize_listed` for `is_turned_later`.
        """
        options = self._options
        with _work_folder(options.get("proofs")) as folder, ThreadPoolExecutor(1) as checker:
            source = Path(folder, "circuit.qasm")
            with collector_paused():
                source.write_text(self.text(lines), encoding="utf-8")
            check = checker.submit(builder.check, self._text)
            (report,) = _optimize_once(
                source,
                Path(folder, "out"),
                _for_the_program(options),
                is_turned_later=is_turned_later,
            )
            if report.unchanged and not names_a_library(options):
                check.result()
                return self._as_it_is(report.layout, builder), (0.0, []), report
            # The search has warned of the map's directions already, if need be.
            files: list[StrPath] = [source, report.output, report.proof]
            terms = _for_the_program(options)
            if terms.get("coupling") is None:
                terms["coupling"] = "auto"
            verdict = checker.submit(verified, files, terms, (NO_DIRECTIONS,))
            result = self._checked(report, builder, check.result())
            return result, self.read_sum(_phase_of(verdict.result())), report

    def _as_it_is(
        self, layout: Layout | None, builder: Builder[Gate, Operation, Result]
    ) -> Result | None:
        """The circuit's own operations on the qubits of a `layout` that needs no swap."""
        if layout is None:
            return None
        qubits = builder.qubits(layout)
        sites = {old: qubits[new] for old, new in zip(self._qubits, layout.initial, strict=False)}
        return builder.circuit((builder.move(it, sites) for it in builder.own()), layout)

    def revise(self, revised: Callable[[Operation], Operation]) -> None:
        """Shows `revised` the kept operations in their order. A result has what it returns."""
        self._kept = [*map(revised, self._kept)]

    def result(self, report: CircuitReport, builder: Builder[Gate, Operation, Result]) -> Result:
        """The circuit that the program has made of its `text`, but for the global phase."""
        return self._checked(report, builder, builder.check(self._text))

    def _checked(
        self,
        report: CircuitReport,
        builder: Builder[Gate, Operation, Result],
        check: Callable[[str, Result], None],
    ) -> Result:
        with collector_paused():
            proved = report.output.read_text(encoding="utf-8")
            result = builder.circuit(self._read(proved, report.layout, builder), report.layout)
            check(proved, result)
            return result

    def text(self, lines: Iterable[str]) -> str:
        """The file that has these `lines`."""
        # The lines come first, since making them names the symbols and the spare wires.
        body = "".join(lines)
        inputs = "".join(f"input float[64] {name};\n" for name in self._symbols.values())
        bits = f"bit[{len(self._qubits)}] m;\n" if "measure" in body else ""
        bits += f"bit[{len(self._bits)}] w;\n" if self._bits else ""
        head = f"{_HEADER}{self._definitions}{inputs}{bits}qubit[{len(self._wires)}] q;\n"
        self._text = head + body
        return self._text

    def _read(
        self, proved: str, layout: Layout | None, builder: Builder[Gate, Operation, Result]
    ) -> Iterator[Operation]:
        sites = self._qubits if layout is None else builder.qubits(layout)
        wires = {f"q[{index}]": qubit for index, qubit in enumerate(sites)}

        @cache
        def gates(text: str) -> list[Gate]:
            name, _, angle = text.partition("(")
            if not angle:
                return [builder.gate(name, [])]
            return [builder.gate(name, [it]) for it in builder.angles(self.read_sum(angle[:-1]))]

        @cache
        def qubits(text: str) -> tuple[Hashable, ...]:
            return tuple(map(wires.__getitem__, text[:-1].split(",")))

        def kept(number: int, operands: str) -> Operation:
            if layout is None or not (old := self._kept_on[number]):
                return self._kept[number]
            lost = left_out.lost(number, old) if left_out else []
            staying = [it for it in old if it not in lost] if lost else old
            moves = dict(zip(staying, qubits(operands) if staying else (), strict=True))
            starts = [layout.initial[places[it]] for it in lost]
            spare = spare_sites(starts, range(width, len(sites))) if lost else []
            moves |= {it: sites[site] for it, site in zip(lost, spare, strict=True)}
            return builder.move(self._kept[number], moves)

        @cache
        def operations(line: str) -> list[Operation]:
            if delay := _DELAY.search(line) or _DIAGONAL.search(line):
                due = left_out.due(int(delay[1]), dropped) if left_out and dropped else []
                return [*(kept(it, "") for it in due), kept(int(delay[1]), delay[2])]
            head, _, operands = line.rpartition(" ")
            return [builder.place(gate, qubits(operands)) for gate in gates(head)]

        def rest() -> Iterator[Operation]:
            yield from (kept(it, "") for it in sorted(dropped))

        header, _, statements = proved.partition("] q;\n")
        width, left_out, dropped = int(header.rpartition("[")[2]), self._left_out, set[int]()
        places = {qubit: place for place, qubit in enumerate(self._qubits)}
        if left_out:
            statements = left_out.without_probes(statements)
            found = (*_DELAY.findall(statements), *_DIAGONAL.findall(statements))
            dropped = set(range(len(self._kept))).difference(int(it[0]) for it in found)
        lines = (line for line in statements.splitlines() if not line.startswith(_STAND_INS))
        return chain(chain.from_iterable(map(operations, lines)), rest())

    def read_sum(self, text: str) -> Linear:
        """A sum that the program wrote, such as `3*pi/4-s0/2+0.1`."""
        if _DECIMAL.fullmatch(text):
            return float(text) / math.pi if self._in_half_turns else float(text), []
        constant, parts = 0.0, []
        for term in _TERM.findall(text):
            factor, name = _split_term(term)
            if name == "pi":
                constant += factor if self._in_half_turns else factor * math.pi
            elif name:
                parts.append((factor, self._expressions[int(name[1:])]))
            else:
                constant += factor / math.pi if self._in_half_turns else factor
        return constant, parts


def _line(statement: str, *, is_boxed: bool) -> str:
    return f"box {{ {statement} }}\n" if is_boxed else f"{statement}\n"


def is_large(angle: float) -> bool:
    """Whether a float would lose too much of a sum with it."""
    return _LARGE_ANGLE < abs(angle) < math.inf


def reduced(angle: float) -> float:
    """The same angle for every gate, from -2 pi to 2 pi. A remainder would round pi first."""
    return 2 * math.atan2(math.sin(angle / 2), math.cos(angle / 2))


def _number(value: float) -> str:
    if not math.isfinite(value):
        raise RegraftError(f"the angle {value} is not a finite number")
    return repr(value)


@lru_cache(maxsize=1024)
def _factor(value: float) -> str:
    """A number that multiplies pi or a symbol, as a fraction. The program would read the decimal
    3.141592653589793 as pi, and the product as a formula, which merges with nothing."""
    numerator, denominator = Fraction(_number(value)).as_integer_ratio()
    return f"{numerator}.0/{denominator}.0"


@lru_cache(maxsize=1024)
def _split_term(term: str) -> tuple[float, str]:
    """The numeric factor of a product such as `-3*pi/4`, and the name in it, if any."""
    if term[-1].isdigit() and not any(mark in term for mark in "*/s"):
        return float(term), ""
    factor, name = Fraction(-1 if term[0] == "-" else 1), ""
    for sign, text in _FACTOR.findall(term.lstrip("+-")):
        if text[0].isalpha():
            name = text
        else:
            factor = factor / Fraction(text) if sign == "/" else factor * Fraction(text)
    return float(factor), name
