"""Optimises Cirq circuits and Qualtran bloqs."""

import math
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Any, Unpack

import cirq
import sympy
from numpy.typing import NDArray

from regraft._api import listed_pairs
from regraft._check import Kept, check_order, check_pairs
from regraft._cirq_gates import DEFINITIONS, gate_named, spelling
from regraft._exchange import Angle, Builder, Exchange, PassOptions, pass_options
from regraft._program import RegraftError
from regraft._results import CircuitReport
from regraft._symbols import as_sum, terms_of
from regraft._zeros import zero_on_wires

__all__ = ["OptimizedBloq", "optimize", "optimize_bloq"]

_DIAGONAL = (cirq.CZ, cirq.Z, cirq.S, cirq.S**-1, cirq.T, cirq.T**-1)
# Every gate that a search may take or give is one of these.
_GATES = (
    cirq.EigenGate,
    cirq.ControlledGate,
    cirq.PhasedXPowGate,
    cirq.PhasedXZGate,
    cirq.CSwapGate,
    cirq.IdentityGate,
    cirq.MatrixGate,
)


def optimize(
    circuit: cirq.AbstractCircuit,
    *,
    context: cirq.TransformerContext | None = None,
    pairs: Iterable[Collection[cirq.Qid]] | None = None,
    clean: Iterable[cirq.Qid] = (),
    **options: Unpack[PassOptions],
) -> cirq.Circuit:
    """Cuts the two-qubit gates of `circuit`, and checks the proof of the result.

    Common gates come back in the gates of the rule library, without their tags. Every other
    operation stays, and so does one that `context` ignores. Qubits, symbols and the global phase
    are kept, but moments are not. The options are those of `regraft.optimize`, with `time` at 10
    seconds unless given. They number the qubits in their sorted order.

    Args:
        pairs: The qubits that may share a gate, such as a device's `metadata.qubit_pairs`.
        clean: Qubits that start in 0. The result equals `circuit` only on such states.
    """
    ignored = () if context is None else context.tags_to_ignore
    return _optimize(circuit, ignored, pairs, clean, options)[0]


@dataclass(frozen=True)
class OptimizedBloq:
    """A bloq as a circuit. Registers are arrays of qubits, with the bits on the last axis."""

    circuit: cirq.Circuit
    inputs: dict[str, NDArray[Any]]
    outputs: dict[str, NDArray[Any]]
    """Where each register ends, which need not be where it starts."""
    clean: tuple[cirq.Qid, ...]
    """The other qubits. They must start in 0, and those that are no output end so."""
    report: CircuitReport


def optimize_bloq(bloq: object, **options: Unpack[PassOptions]) -> OptimizedBloq:
    """Decomposes a Qualtran bloq, and optimises it for ancillas that start in 0.

    An `And` is undone by a measurement and a conditioned `CZ`, as Qualtran costs it.
    """
    from regraft._qualtran import lower

    lowered = lower(bloq)
    registers = (*lowered.inputs.values(), *lowered.outputs.values())
    circuit = _with_all_qubits(lowered.operations, {it for each in registers for it in each.flat})
    clean = tuple(sorted(circuit.all_qubits().intersection(lowered.ancillas)))
    options = {"coupling": "all", "zero": "resets", **options}
    result, report = _optimize(circuit, (), None, clean, options)
    return OptimizedBloq(result, lowered.inputs, lowered.outputs, clean, report)


def _optimize(
    circuit: cirq.AbstractCircuit,
    ignored: Collection[Hashable],
    pairs: Iterable[Collection[cirq.Qid]] | None,
    clean: Iterable[cirq.Qid],
    options: PassOptions,
) -> tuple[cirq.Circuit, CircuitReport]:
    qubits = sorted(circuit.all_qubits())
    options = _settled(options, circuit, qubits, pairs, clean)
    exchange: Exchange[cirq.Operation] = Exchange(
        qubits,
        options,
        in_half_turns=True,
        definitions=DEFINITIONS,
    )
    phases: list[Angle] = []
    builder: Builder[cirq.Gate, cirq.Operation, list[cirq.Operation]] = Builder(
        lambda linear: [as_sum(linear)],
        gate_named,
        lambda gate, on: gate.on(*on),
        lambda operation, sites: operation.transform_qubits(sites),
        lambda _: qubits,
        lambda operations, _: list(operations),
        circuit.all_operations,
    )
    lines = _lines(circuit.all_operations(), exchange, set(ignored), phases)
    try:
        result, phase, report = exchange.run(lines, builder)
    except RegraftError:
        _refuse_a_gate_off(listed_pairs(options.get("coupling")), circuit, qubits)
        raise
    if result is None:
        return circuit.unfreeze(copy=True), report
    total = sympy.Add(*phases, as_sum(phase))
    turns = total if total.free_symbols else math.remainder(float(total), 2)
    if turns != 0:
        result.append(cirq.global_phase_operation(1j ** (2 * turns)))
    whole = _with_all_qubits(result, set(qubits))
    check_order(_no_gates(circuit), _no_gates(whole))
    if allowed := listed_pairs(options.get("coupling")):
        places = {qubit: place for place, qubit in enumerate(qubits)}
        gates = (it for it in result if isinstance(it.gate, cirq.EigenGate))
        check_pairs(([places[q] for q in it.qubits] for it in gates), {*map(frozenset, allowed)})
    return whole, report


def _refuse_a_gate_off(
    pairs: Iterable[Collection[int]], circuit: cirq.AbstractCircuit, qubits: Sequence[cirq.Qid]
) -> None:
    """The program would name its qubits by their positions, and advise a free layout."""
    allowed, places = {*map(frozenset, pairs)}, {qubit: at for at, qubit in enumerate(qubits)}
    for on in chain.from_iterable(map(_coupled, circuit.all_operations())) if allowed else ():
        if len(on) == 2 and frozenset(places[it] for it in on) not in allowed:
            raise RegraftError(
                f"it is not routed: a gate joins {on[0]} and {on[1]}, which are not coupled"
            ) from None


def _no_gates(circuit: cirq.AbstractCircuit) -> Iterator[Kept]:
    """Cirq lets two operations that only read a key change places."""
    for it in circuit.all_operations():
        if not isinstance(it.gate, _GATES):
            yield it, [*it.qubits, *cirq.measurement_key_objs(it)]


def _settled(
    given: PassOptions,
    circuit: cirq.AbstractCircuit,
    qubits: Sequence[cirq.Qid],
    pairs: Iterable[Collection[cirq.Qid]] | None,
    clean: Iterable[cirq.Qid],
) -> PassOptions:
    """The options, with `pairs` and `clean` as the program numbers them."""
    options, places = pass_options(given), {qubit: place for place, qubit in enumerate(qubits)}
    if options.get("layout") == "free":
        raise RegraftError("a Cirq circuit has no layout to record, so its layout cannot be free")
    if pairs is not None:
        if options.get("coupling") is not None:
            raise RegraftError("give either `pairs` or `coupling`")
        own = ([places[it] for it in pair] for pair in pairs if all(it in places for it in pair))
        options["coupling"] = [way for a, b in own for way in ((a, b), (b, a))]
        if not options["coupling"]:
            # The program takes no empty map. A circuit that joins no qubits has that as its own.
            for on in chain.from_iterable(map(_coupled, circuit.all_operations())):
                names = ", ".join(map(str, on))
                raise RegraftError(
                    f"a gate joins {names}, and `pairs` joins none of the circuit's qubits"
                )
            options["coupling"] = "input"
    listed = zero_on_wires(options.get("zero"), range(len(qubits)), {})
    options["zero"] = [*filter(None, [listed]), *(places[it] for it in clean if it in places)]
    return pass_options(options)


def _with_all_qubits(operations: list[cirq.Operation], qubits: set[cirq.Qid]) -> cirq.Circuit:
    """Cirq knows a qubit only by its operations, so one that has none gets an identity."""
    idle = qubits.difference(qubit for it in operations for qubit in it.qubits)
    return cirq.Circuit([cirq.identity_each(it) for it in sorted(idle)], operations)


def _lines(
    operations: Iterable[cirq.Operation],
    exchange: Exchange[cirq.Operation],
    ignored: set[Hashable],
    phases: list[Angle],
) -> Iterator[str]:
    """Adds to `phases` what the lines lack of the global phase."""
    # By identity, which is quick, and needs no gate to be hashable. An entry keeps it alive.
    known: dict[int, tuple[object, list[str] | None, Angle]] = {}
    for operation in operations:
        gate = operation.gate
        if id(gate) not in known:
            spelt = spelling(gate)
            heads = spelt and [_head(exchange, *it) for it in spelt.gates]
            known[id(gate)] = (gate, heads, spelt and spelt.phase)
        _, heads, phase = known[id(gate)]
        if heads is None or not ignored.isdisjoint(operation.tags):
            yield _keep(exchange, operation)
            continue
        if phase != 0:
            phases.append(math.remainder(phase, 2) if isinstance(phase, float) else phase)
        operands = exchange.operands(operation.qubits)
        yield from (head + operands for head in heads)


def _head(exchange: Exchange[cirq.Operation], name: str, angles: list[Angle]) -> str:
    return exchange.gate(name, [exchange.linear(*terms_of(it)) for it in angles])


def _keep(exchange: Exchange[cirq.Operation], operation: cirq.Operation) -> str:
    qubits, bare = operation.qubits, operation.untagged
    keys = sorted({*cirq.measurement_key_objs(operation), *cirq.control_keys(operation)})
    is_conditioned = isinstance(bare, cirq.ClassicallyControlledOperation)
    if (
        exchange.has_zeros
        and is_conditioned
        and bare.without_classical_controls().gate in _DIAGONAL
    ):
        return exchange.keep_diagonal(operation, keys, qubits)
    is_reset = isinstance(bare.gate, cirq.ResetChannel)
    is_plain = is_reset or isinstance(bare.gate, cirq.MeasurementGate | cirq.WaitGate)
    before = "".join(_effects(exchange, bare, is_inside=not is_plain))
    line = exchange.keep(operation, [*qubits, *keys], _coupled(bare), () if is_plain else qubits)
    return before + line + (exchange.known_zero(qubits[0]) if is_reset else "")


def _parts(operation: cirq.Operation) -> Iterator[cirq.Operation]:
    """The operations in a subcircuit or under a condition, or else `operation` itself."""
    bare = operation.without_classical_controls().untagged
    if isinstance(bare, cirq.CircuitOperation):
        for inner in bare.circuit.all_operations():
            yield from _parts(inner.transform_qubits(lambda it: bare.qubit_map.get(it, it)))
    else:
        yield bare


def _effects(
    exchange: Exchange[cirq.Operation], operation: cirq.Operation, *, is_inside: bool
) -> Iterator[str]:
    for part in _parts(operation):
        if isinstance(part.gate, cirq.ResetChannel):
            yield exchange.reset(part.qubits[0], is_inside=is_inside)
        elif cirq.is_measurement(part):
            yield from (exchange.measure(it, is_inside=is_inside) for it in part.qubits)


def _coupled(operation: cirq.Operation) -> Iterator[Sequence[cirq.Qid]]:
    uncoupled = cirq.MeasurementGate | cirq.WaitGate | cirq.IdentityGate
    parts = (it for it in _parts(operation) if not isinstance(it.gate, uncoupled))
    return (it.qubits for it in parts if len(it.qubits) > 1)
