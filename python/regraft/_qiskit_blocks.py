"""Optimises the blocks of a Qiskit circuit's control flow.

Each is a circuit of its own, so that its proof gives its phase, and all are one batch. A block
stays on its qubits, and is replaced only by one with fewer two-qubit gates.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple, cast

from qiskit.circuit import (
    BoxOp,
    CircuitInstruction,
    ForLoopOp,
    ParameterExpression,
    QuantumCircuit,
)
from qiskit.converters import circuit_to_dag

from regraft._exchange import Exchange, PassOptions, Proved, has_map, proved_together
from regraft._qiskit_builder import builder_for, rebuild
from regraft._qiskit_lines import effects, graph_of, lines_of, may_jump
from regraft._qiskit_phase import add_phase
from regraft._qiskit_splice import JUMPS, has_blocks
from regraft._results import CircuitReport, Counts

_LOOPS = ("for_loop", "while_loop")


class Tally(NamedTuple):
    """Two-qubit instructions, with a wider gate as six like `ccx`."""

    written: int
    executed: int
    """With the block of a `for` loop once for each turn."""


def tally(circuit: QuantumCircuit) -> Tally:
    """That of `circuit` and all its blocks."""
    written = executed = 0
    for step in circuit.data:
        if has_blocks(step):
            operation = step.operation
            turns = len(operation.params[0]) if isinstance(operation, ForLoopOp) else 1
            for inner in map(tally, operation.blocks):
                written, executed = written + inner.written, executed + turns * inner.executed
        elif len(step.qubits) > 1 and not step.is_directive() and step.name not in JUMPS:
            own = 6 if len(step.qubits) > 2 and step.is_standard_gate() else 1
            written, executed = written + own, executed + own
    return Tally(written, executed)


def every_step(circuit: QuantumCircuit) -> Iterator[CircuitInstruction]:
    """The instructions of `circuit` and of all its blocks."""
    for step in circuit.data:
        yield step
        for block in step.operation.blocks if has_blocks(step) else ():
            yield from every_step(block)


def is_sealed(step: CircuitInstruction) -> bool:
    """Whether it is a box whose gates must stay as they are: a timed, marked or verbatim one."""
    box = step.operation if step.name == "box" else None
    return isinstance(box, BoxOp) and bool(
        box.duration is not None
        or box.annotations
        or box.label
        or any(it.name == "delay" for it in every_step(box.body))
    )


def with_optimized_blocks(
    circuit: QuantumCircuit, options: PassOptions, report: CircuitReport, *, has_target: bool
) -> tuple[QuantumCircuit, CircuitReport] | None:
    """`circuit` with better blocks, unless it has none that can gain. It is what a search with
    these `options` has made, and the counts of the blocks are added to the `report` of that."""
    keeps_pairs = has_map(options) or report.coupling != "all"
    # What holds for the start of a circuit, or for an earlier one, says nothing of a block.
    shared = {key: it for key, it in options.items() if key not in ("layout", "zero", "from_")}
    own = cast(PassOptions, shared)
    own["coupling"] = "input" if keeps_pairs else options.get("coupling") or "auto"
    if options.get("rules") in (None, "auto") and report.library != "h-x-rz-cx":
        own["rules"] = report.library
    ancillas = _Ancillas(circuit)
    top = _Block(circuit, range(circuit.num_qubits))
    if not (texts := [it.send(own, ancillas) for it in top.inner() if it.may_gain()]):
        return None
    with proved_together(texts, own) as proved:
        result = top.rebuilt(proved, has_target=has_target)
    for block in top.inner():
        if block.report is not None:
            report = _joined(report, block.report)
    return result, report


def _joined(whole: CircuitReport, part: CircuitReport) -> CircuitReport:
    def both(a: Counts, b: Counts) -> Counts:
        return replace(a, two_qubit=a.two_qubit + b.two_qubit, gates=a.gates + b.gates)

    return replace(
        whole,
        before=both(whole.before, part.before),
        after=both(whole.after, part.after),
        syndrome_gates=whole.syndrome_gates + part.syndrome_gates,
        unchanged=whole.unchanged if part.after == part.before else None,
    )


class _Ancillas:
    """The qubits that a circuit measures, and those that it resets or uses again. A block by itself
    would not show that it extracts their syndromes."""

    def __init__(self, circuit: QuantumCircuit) -> None:
        self.measured, self.reused = set[int](), set[int]()
        self.turned = set[int]()
        """Those that may be read in another basis than Z."""
        self._walk(circuit, range(circuit.num_qubits), is_repeated=False)

    def _walk(self, circuit: QuantumCircuit, sites: Sequence[int], *, is_repeated: bool) -> None:
        places = dict(zip(circuit.qubits, sites, strict=True))
        for step in circuit.data:
            on = [places[it] for it in step.qubits]
            if has_blocks(step):
                for block in step.operation.blocks:
                    self._walk(block, on, is_repeated=is_repeated or step.name in _LOOPS)
                continue
            if not step.is_directive() and step.name not in ("delay", "measure", *JUMPS):
                self.reused.update(self.measured.intersection(on))
            for effect in () if step.is_standard_gate() else effects(step.operation, step.qubits):
                site = places[effect.qubit]
                if not effect.is_reset:
                    self.measured.add(site)
                if effect.is_reset or is_repeated:
                    self.reused.add(site)
                if effect.is_inside:
                    self.turned.add(site)


class _Block:
    """A circuit or one of its blocks, whose qubits are on these `sites` of the outermost."""

    def __init__(self, circuit: QuantumCircuit, sites: Sequence[int]) -> None:
        self._circuit, self._sites = circuit, sites
        places = dict(zip(circuit.qubits, sites, strict=True))
        # For each piece of control flow, its blocks. One that is sealed has none.
        self._flows = [
            [_Block(it, [places[qubit] for qubit in step.qubits]) for it in step.operation.blocks]
            if not is_sealed(step)
            else []
            for step in circuit.data
            if has_blocks(step)
        ]
        self._parameters: set[ParameterExpression] = set()
        self._sent: tuple[Exchange[CircuitInstruction], str] | None = None
        self.report: CircuitReport | None = None

    def inner(self) -> Iterator["_Block"]:
        for blocks in self._flows:
            for block in blocks:
                yield block
                yield from block.inner()

    def may_gain(self) -> bool:
        """Gates could cross a jump that does not hold all its qubits."""
        circuit = self._circuit
        others = (it for it in circuit.data if not it.is_standard_gate())
        narrow = (it.operation for it in others if len(it.qubits) < circuit.num_qubits)
        gates = (len(it.qubits) - 1 for it in circuit.data if it.is_standard_gate() and it.qubits)
        return sum(gates) > 1 and not any(map(may_jump, narrow))

    def send(self, options: PassOptions, ancillas: _Ancillas) -> str:
        """Its text."""
        dag, nodes = graph_of(self._circuit)
        exchange: Exchange[CircuitInstruction] = Exchange(dag.qubits, options)
        lines = [*lines_of(dag, nodes, exchange, self._parameters, None, ())]
        for qubit, site in zip(dag.qubits, self._sites, strict=True):
            is_inside = site in ancillas.turned
            lines += [exchange.measure(qubit, is_inside=is_inside)] * (site in ancillas.measured)
            lines += [exchange.reset(qubit, is_inside=is_inside)] * (site in ancillas.reused)
        self._sent = exchange, exchange.text(lines)
        return self._sent[1]

    def rebuilt(self, proved: dict[str, Proved], *, has_target: bool) -> QuantumCircuit:
        flows, circuit = iter(self._flows), self._circuit

        def revised(step: CircuitInstruction) -> CircuitInstruction:
            if not has_blocks(step) or not (blocks := next(flows)):
                return step
            new = [it.rebuilt(proved, has_target=has_target) for it in blocks]
            return step.replace(operation=step.operation.replace_blocks(new))

        own = rebuild(circuit.copy_empty_like(), map(revised, circuit.data))
        if self._sent is None:
            return own
        (exchange, text), new_flows = self._sent, filter(has_blocks, own.data)
        report, phase = proved[text]
        self.report = replace(report, after=report.before)
        if report.after.two_qubit >= report.before.two_qubit:
            return own
        exchange.revise(lambda step: next(new_flows) if has_blocks(step) else step)
        builder = builder_for(circuit, circuit_to_dag(circuit.copy_empty_like()))
        result = exchange.result(report, builder)
        if tally(result).written >= tally(own).written:
            return own
        add_phase(
            result, exchange.read_sum(phase), self._parameters, may_use_phase_gates=not has_target
        )
        self.report = report
        return result
