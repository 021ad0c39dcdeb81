"""What a Qiskit `Target` says of a device's gates, pairs and qubits.

An operation with an error of 1 marks its pair or qubit as dead.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache

from qiskit import transpile
from qiskit.circuit import (
    CircuitInstruction,
    ControlFlowOp,
    Gate,
    Instruction,
    Operation,
    QuantumCircuit,
    Qubit,
)
from qiskit.converters import circuit_to_dag
from qiskit.transpiler import CouplingMap, Target, TranspilerError
from qiskit.transpiler.passes import GateDirection, VF2PostLayout

from regraft._exchange import PassOptions
from regraft._program import RegraftError

# The built-in libraries for devices, the best first. Each is named by its gates.
_LIBRARIES = (
    "rz-sx-x-rx-cz-rzz",
    "rz-sx-x-cz-rzz",
    "rz-sx-x-cz",
    "rz-sx-x-ecr",
    "rz-sx-x-cx",
    "rz-rx-rzz",
    "rz-rx-rxx",
    "rz-rx-cz",
)
_ROTATIONS = ("rzz", "rxx")
_ENTANGLERS = ("cz", "ecr", "cx", *_ROTATIONS)
# The steps that the search for qubits of lower error may take, which is a fraction of a second.
_MATCHING_STEPS = 1_000_000


def has_rx_as_r(target: Target) -> bool:
    """Whether the target runs `rx` only as a case of `r`."""
    return "r" in target and "rx" not in target


def _library(target: Target) -> str | None:
    """The best one whose gates the target has, with all its two-qubit gates on the same pairs."""
    for library in _LIBRARIES:
        gates = library.split("-")
        if all(it in target or (it == "rx" and has_rx_as_r(target)) for it in gates):
            first, *others = (_coupling(target, [it]) for it in _ENTANGLERS if it in gates)
            if all(it == "all" or (first != "all" and set(first) <= set(it)) for it in others):
                return library
    return None


def entangler(target: Target) -> str | None:
    """The first two-qubit gate of the rule library that is in the target's gates, if one is."""
    gates = (_library(target) or "").split("-")
    return next((name for name in _ENTANGLERS if name in gates), None)


def options_for(target: Target, given: PassOptions) -> PassOptions:
    """The `given` options, with the target's library and map as defaults."""
    given = given.copy()
    if given.get("rules") is None:
        given.pop("rules", None)
    if given.get("coupling") in (None, "auto"):
        given.pop("coupling", None)
    if gate := entangler(target):
        return PassOptions(rules=_library(target), coupling=_coupling(target, [gate])) | given
    if given.get("rules") is None:
        raise RegraftError(
            "the target needs rz, sx, x and one of cz, ecr and cx, or else rz, rx or r, and one of "
            "cz, rzz and rxx; for any other, give `rules`"
        )
    gates = [name for name in target if target.operation_from_name(name).num_qubits == 2]
    return PassOptions(coupling=_coupling(target, gates)) | given


def check_fit(
    target: Target, qubits: Sequence[Qubit], steps: Iterable[CircuitInstruction], *, is_free: bool
) -> None:
    """Refuses a circuit that is too wide, or whose `steps` cannot all be on live qubits."""
    if not target.num_qubits:
        return
    if (width := len(qubits)) > target.num_qubits:
        raise RegraftError(f"the circuit has {width} qubits, and the target {target.num_qubits}")
    if not (dead := _dead_qubits(target)):
        return
    used = _used(qubits, steps)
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
    used = _used(circuit.qubits, circuit.data) if dead else set()
    if not (stranded := sorted(used & dead)):
        return None
    places = [*range(target.num_qubits)]
    idle = sorted(set(places) - used - dead)
    if len(idle) < len(stranded):
        raise RegraftError(f"no idle qubit is left to stand in for the dead qubit {stranded[-1]}")
    for old, new in zip(stranded, idle, strict=False):
        places[old], places[new] = new, old
    return places


def onto_better_qubits(target: Target, circuit: QuantumCircuit) -> list[int] | None:
    """A new place for each qubit, if the same operations have a lower error on other live ones."""
    if target.build_coupling_map() is None:
        return None
    live = _without_dead(target)
    pairs = {on for on in live.qargs or () if on and len(on) == 2}
    # Gates that have yet to be translated are judged by the mean errors of their qubits.
    is_strict = entangler(target) is not None or any(on[::-1] not in pairs for on in pairs)
    search = VF2PostLayout(live, seed=-1, call_limit=_MATCHING_STEPS, strict_direction=is_strict)
    search.run(circuit_to_dag(circuit, copy_operations=False))
    if (layout := search.property_set["post_layout"]) is None:
        return None
    found = {circuit.find_bit(it).index: site for it, site in layout.get_virtual_bits().items()}
    idle = iter(sorted(set(range(target.num_qubits)) - set(found.values())))
    return [found[it] if it in found else next(idle) for it in range(target.num_qubits)]


def _without_dead(target: Target) -> Target:
    live, qubits = Target(num_qubits=target.num_qubits), _dead_qubits(target)
    gate = entangler(target)
    for name in target:
        operation = target.operation_from_name(name)
        if isinstance(operation, type):
            live.add_instruction(operation, name=name)
            continue
        dead = _dead(target, name) | _dead(target, gate or name)
        sites = (on for on in target[name] if on not in dead and qubits.isdisjoint(on or ()))
        if properties := {on: target[name][on] for on in sites}:
            live.add_instruction(operation, properties, name=name)
    return live


def _used(qubits: Sequence[Qubit], steps: Iterable[CircuitInstruction]) -> set[int]:
    """The indices of the `qubits` on which `steps` do more than wait."""
    used = set(_acted_on(steps))
    return {index for index, qubit in enumerate(qubits) if qubit in used}


def with_native_blocks(
    operation: Operation, target: Target, sites: Sequence[int] = ()
) -> Operation:
    """`operation`, with the blocks of its control flow, if it has any, in the target's gates. Given
    the `sites` of its qubits, those gates also go the way their pairs do."""
    if not isinstance(operation, ControlFlowOp) or not (gate := entangler(target)):
        return operation
    return operation.replace_blocks([_native(it, target, gate, sites) for it in operation.blocks])


def turn_blocks(circuit: QuantumCircuit, target: Target) -> None:
    """Turns the gates in control flow, which the program cannot touch, the way their pairs go."""
    for index, step in enumerate(circuit.data if circuit.has_control_flow_op() else ()):
        if step.is_control_flow() and len(step.qubits) > 1:
            sites = [circuit.find_bit(qubit).index for qubit in step.qubits]
            turned = with_native_blocks(step.operation, target, sites)
            circuit.data[index] = step.replace(operation=turned)


def _native(
    block: QuantumCircuit, target: Target, gate: str, sites: Sequence[int]
) -> QuantumCircuit:
    result = block.copy_empty_like()
    basis = (*(name for name in ("rz", "sx", "x", "rx", "r") if name in target), gate)
    for step in block.data:
        operation = step.operation
        on = tuple(sites[block.find_bit(qubit).index] for qubit in step.qubits) if sites else ()
        is_gate = isinstance(operation, Gate) or not isinstance(operation, Instruction)
        pairs = target.get(step.name, ())
        is_against = on not in pairs and on[::-1] in pairs
        if is_against and step.name in _ROTATIONS:
            result._append(step.replace(qubits=step.qubits[::-1]))
        elif is_against and step.name == gate:
            result.compose(_turned(gate, basis), step.qubits, inplace=True)
        elif step.name not in target and (is_gate or operation.definition):
            result.compose(_translated(step, basis), step.qubits, step.clbits, inplace=True)
        else:
            result._append(step.replace(operation=with_native_blocks(operation, target, on)))
    return result


def _translated(step: CircuitInstruction, basis: Sequence[str]) -> QuantumCircuit:
    alone = QuantumCircuit([*step.qubits], [*step.clbits])
    alone._append(step)
    try:
        return transpile(
            alone, basis_gates=[*basis], optimization_level=0, qubits_initially_zero=False
        )
    except TranspilerError as error:
        raise RegraftError(f"`{step.name}` cannot be written in the target's gates") from error


@cache
def _turned(gate: str, basis: tuple[str, ...]) -> QuantumCircuit:
    """`gate` on qubits 0 and 1, made from the same on 1 and 0."""
    pair = QuantumCircuit(2)
    getattr(pair, gate)(0, 1)
    turned = GateDirection(CouplingMap([(1, 0)]))(pair)
    return _translated(CircuitInstruction(turned.to_gate(), pair.qubits), basis)


def _acted_on(steps: Iterable[CircuitInstruction]) -> Iterator[Qubit]:
    for step in steps:
        if step.is_control_flow():
            for block in step.operation.blocks:
                yield from (step.qubits[index] for index in _used(block.qubits, block.data))
        elif step.name not in ("barrier", "delay", "break_loop", "continue_loop"):
            yield from step.qubits


def _coupling(target: Target, gates: Sequence[str]) -> str | list[tuple[int, int]]:
    if any(None in target[gate] for gate in gates):
        return "all"
    dead = _dead_qubits(target)
    pairs = {on for gate in gates for on in target[gate].keys() - _dead(target, gate)}
    return sorted(filter(dead.isdisjoint, pairs))


def _dead_qubits(target: Target) -> set[int]:
    return {on[0] for name in target for on in _dead(target, name) if len(on) == 1}


def _dead(target: Target, name: str) -> set[tuple[int, ...]]:
    return {on for on, it in target[name].items() if on and it and (it.error or 0) >= 1}
