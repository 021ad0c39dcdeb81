"""What a Qiskit `Target` says of a device's gates, pairs and qubits.

An operation with an error of 1 marks its pair or qubit as dead.
"""

from collections.abc import Container, Iterator, Sequence
from itertools import combinations, permutations
from math import pi
from typing import NamedTuple

from qiskit.circuit import CircuitInstruction, ParameterExpression, QuantumCircuit, Qubit
from qiskit.transpiler import Target

from regraft._exchange import PassOptions
from regraft._program import RegraftError
from regraft._qiskit_fit import ROTATIONS, Fitter, OffTargetError, Sites, dead_sites
from regraft._qiskit_splice import JUMPS, has_blocks

_ENTANGLERS = ("cz", "ecr", "cx", *ROTATIONS)
_IDLE = ("barrier", "delay", *JUMPS)


def library(target: Target) -> str | None:
    """The rule library that is in the target's gates on most pairs, if any is."""

    def on_most_pairs(*names: str) -> str | None:
        gates = (name for name in names if _has_every_angle(target, name))
        return max(gates, key=lambda name: len(_pairs_of(target, name)), default=None)

    if all(name in target for name in ("rz", "sx", "x")):
        if not _two_qubit_gates(target):
            return "rz-sx-x-cz"
        if (gate := on_most_pairs("cz", "ecr", "cx")) == "cz" and _has_rzz_beside_cz(target):
            return "rz-sx-x-rx-cz-rzz" if _has_every_angle(target, "rx") else "rz-sx-x-cz-rzz"
        if gate is not None:
            return f"rz-sx-x-{gate}"
    if "rz" in target and any(_has_every_angle(target, name) for name in ("rx", "r")):
        gate = on_most_pairs(*ROTATIONS, "cz")
        return gate and f"rz-rx-{gate}"
    return None


def _has_every_angle(target: Target, name: str) -> bool:
    """Whether the target has that gate at each angle which a library gives it."""
    if name not in target:
        return False
    angles = target.operation_from_name(name).params
    ends = (0.0, pi / 2) if name in ROTATIONS else (-2 * pi, 2 * pi)
    return all(isinstance(it, ParameterExpression) for it in angles) and all(
        target.instruction_supported(name, parameters=[end] * len(angles)) for end in ends
    )


def _pairs_of(target: Target, name: str) -> set[frozenset[int]]:
    """The only one is empty if the gate is on all pairs."""
    return {frozenset(on or ()) for on in target[name]}


def _has_rzz_beside_cz(target: Target) -> bool:
    """Whether each live pair with `cz` also has `rzz`."""
    return _has_every_angle(target, "rzz") and (
        None in target["rzz"]
        or _pairs_of(target, "cz") - dead_sites(target) <= _pairs_of(target, "rzz")
    )


class Attempt(NamedTuple):
    """One way to put a circuit to the program."""

    options: PassOptions
    aside: Container[Qubit] = ()
    """The qubits that it should take for idle."""
    places: Sequence[int] = ()
    """The target's qubit for each of the map's, if they differ."""


def attempts(target: Target, circuit: QuantumCircuit, given: PassOptions) -> Iterator[Attempt]:
    """Each is for when those before give nothing that runs: the program knows a device only as
    pairs of qubits that are all alike."""
    plain = [*_options(target, circuit, given)]
    yield from map(Attempt, plain)
    if given.get("coupling") is not None or not (lone := _lone_qubits(circuit)):
        return
    for options in plain:
        if options.get("layout") == "free" and isinstance(pairs := options.get("coupling"), list):
            # A map ends at its highest pair, so that must have the target's last qubit.
            places, highest = [*range(target.num_qubits)], max(map(max, pairs))
            places[highest], places[-1] = places[-1], highest
            wide = [(places[a], places[b]) for a, b in pairs]
            yield Attempt({**options, "coupling": wide}, lone, places)


def _lone_qubits(circuit: QuantumCircuit) -> set[Qubit]:
    """Those that are used, and never with another. They can be on a qubit that is in no pair."""
    used = [step.qubits for step in circuit.data if step.name not in _IDLE]
    return {on[0] for on in used if len(on) == 1} - {it for on in used if len(on) > 1 for it in on}


def _options(target: Target, circuit: QuantumCircuit, given: PassOptions) -> Iterator[PassOptions]:
    """The `given` options with the target's as defaults."""
    options = PassOptions(rules=library(target)) | given
    pairs = _live_pairs(target)
    if given.get("coupling") is not None or pairs is None:
        yield options
        return
    if given.get("layout") == "free":
        able = _able_pairs(target, circuit, pairs)
        if able and able != pairs:
            yield {**options, "coupling": able}
        if pairs:
            yield {**options, "coupling": pairs}
        # The router may bring control flow onto a pair the wrong way, and then refuses it.
        if pairs != (two_way := sorted({*pairs, *((b, a) for a, b in pairs)})):
            yield {**options, "coupling": two_way}
    if given.get("layout") != "free" or not pairs or is_placed(target, circuit):
        yield {**options, "coupling": pairs or "input", "layout": "keep"}


def is_placed(target: Target, circuit: QuantumCircuit) -> bool:
    """Whether `circuit` acts only on the target's live qubits and pairs."""
    pairs, dead = _live_pairs(target), _dead_qubits(target)
    sites = {on for _, on in actions(circuit)}
    joined = {frozenset(pair) for on in sites for pair in combinations(on, 2)}
    return all(map(dead.isdisjoint, sites)) and (
        pairs is None or joined <= {*map(frozenset, pairs)}
    )


def check_fit(target: Target, circuit: QuantumCircuit, *, is_free: bool) -> None:
    """Refuses a circuit that is too wide, or that cannot be on live qubits alone."""
    if not target.num_qubits:
        return
    if (width := circuit.num_qubits) > target.num_qubits:
        raise RegraftError(f"the circuit has {width} qubits, and the target {target.num_qubits}")
    if not (dead := _dead_qubits(target)):
        return
    used = _used(circuit)
    if len(used) > (live := target.num_qubits - len(dead)):
        raise RegraftError(
            f"the circuit uses {len(used)} qubits, and the target has {live} that are not dead"
        )
    if not is_free and used & dead:
        raise RegraftError(
            f"the circuit uses qubit {min(used & dead)}, which the target marks as dead; lay it "
            "out on other qubits, or leave the layout free"
        )


def off_dead_qubits(target: Target, circuit: QuantumCircuit) -> list[int] | None:
    """A new place for each qubit, if `circuit` uses one that is dead. The map has no pair on such a
    qubit, so it can change places with any that is idle."""
    dead = _dead_qubits(target)
    used = _used(circuit) if dead else set()
    if not (stranded := sorted(used & dead)):
        return None
    places = [*range(target.num_qubits)]
    idle = sorted(set(places) - used - dead)
    if len(idle) < len(stranded):
        raise OffTargetError(f"no idle qubit is left to stand in for the dead qubit {stranded[-1]}")
    for old, new in zip(stranded, idle, strict=False):
        places[old], places[new] = new, old
    return places


def _used(circuit: QuantumCircuit) -> set[int]:
    return {site for _, on in actions(circuit) for site in on}


def actions(
    circuit: QuantumCircuit, sites: Sequence[int] = ()
) -> Iterator[tuple[CircuitInstruction, Sites]]:
    """Each instruction that does more than wait, in control flow too, and where it is."""
    places = dict(zip(circuit.qubits, sites or range(circuit.num_qubits), strict=True))
    for step in circuit.data:
        on = tuple(map(places.__getitem__, step.qubits))
        if has_blocks(step):
            for block in step.operation.blocks:
                yield from actions(block, on)
        elif on and step.name not in _IDLE:
            yield step, on


def _two_qubit_gates(target: Target) -> list[str]:
    return [name for name in target if target.operation_from_name(name).num_qubits == 2]


def _live_pairs(target: Target) -> list[tuple[int, int]] | None:
    """Each in the orders of its best gate. There is no list if the target allows any pair."""
    gates = _two_qubit_gates(target)
    dead = dead_sites(target)
    is_complete = any(None in target[gate] for gate in gates)
    if is_complete and all(len(on) == 1 for on in dead):
        return None
    best = next((name for name in (library(target) or "").split("-") if name in _ENTANGLERS), None)
    pairs: set[tuple[int, int]] = set()
    for gate in sorted(gates, key=lambda name: (name != best, name not in _ENTANGLERS, name)):
        listed = permutations(range(target.num_qubits), 2) if None in target[gate] else target[gate]
        pairs |= {(a, b) for a, b in listed if (b, a) not in pairs}
    live = (on for on in pairs if dead.isdisjoint(map(frozenset, (on, on[:1], on[1:]))))
    return sorted(filter(Fitter(target).couples, live))


def _able_pairs(
    target: Target, circuit: QuantumCircuit, pairs: list[tuple[int, int]]
) -> list[tuple[int, int]]:
    """Those of `pairs` that have every operation of `circuit` which no others can stand for."""
    needs = {(step.name, len(on)) for step, on in actions(circuit) if not step.is_standard_gate()}
    return [
        pair
        for pair in pairs
        if all(
            target.instruction_supported(name, on)
            for name, width in needs
            for on in combinations(pair, width)
        )
    ]


def _dead_qubits(target: Target) -> set[int]:
    return {site for on in dead_sites(target) if len(on) == 1 for site in on}
