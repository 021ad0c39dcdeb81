"""A compiler pass for pytket."""

import math
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from fractions import Fraction
from functools import cache, partial
from itertools import chain, pairwise, starmap
from typing import Any, Unpack

from pytket.circuit import (  # type: ignore[attr-defined]
    BarrierOp,
    Circuit,
    Conditional,
    Op,
    OpType,
    UnitID,
)
from pytket.passes import BasePass, CustomPass
from pytket.unit_id import Node, Qubit, UnitType

from regraft import _pytket_graph
from regraft._api import listed_pairs
from regraft._check import Kept, check_order, check_pairs
from regraft._exchange import (
    Angle,
    Builder,
    Exchange,
    Linear,
    PassOptions,
    collector_paused,
    has_map,
    names_a_library,
    pass_options,
)
from regraft._pytket_maps import can_rename, renaming_pass
from regraft._pytket_spares import Names
from regraft._results import Layout
from regraft._symbols import as_sum, terms_of
from regraft._zeros import zero_on_wires

__all__ = ["RegraftPass", "optimize"]

_Command = tuple[Op, Sequence[UnitID], str | None]

# For each gate, walking the graph takes as long as so many steps of pytket's own listing.
_GRAPH_STEPS = 20

# How many times as long it takes if the circuit must be rebased first.
_REBASE_FACTOR = 3

# pytket also searches all wires for those of each command, so many in the time of one step.
_WIRES_PER_STEP = 75

# The last so many commands foretell the pace of the rest.
_SAMPLE = 500

# A number with a numerator below this is meant as a binary fraction, and any other as a decimal.
_SHORT_NUMERATOR = 4096

# What pytket's architectures call their qubits.
_DEVICE_REGISTERS = {"node", "gridNode", "ringNode"}

# What spans qubits without coupling them. By name, since not every pytket has them all.
_UNCOUPLED = {"Barrier", "NPhasedX", "TwinPhasedX"}

_DIAGONAL = {OpType.CZ, OpType.Z, OpType.S, OpType.Sdg, OpType.T, OpType.Tdg}

_ENTANGLERS = {OpType.XXPhase, OpType.YYPhase, OpType.ZZPhase}

_PLAIN = "H X Y Z S Sdg T Tdg V Vdg SX SXdg CX CY CZ CH CS CSdg CSX ECR SWAP ZZMax CCX CSWAP BRIDGE"
_SAME_NAME = f"{_PLAIN} Rx Ry Rz U1 U2 U3 TK1 CRx CRy CRz CU1 CU3"
_WITHOUT_ANGLES = {OpType[name] for name in f"{_PLAIN} ISWAPMax noop".split()}
_NAMES: dict[OpType, str] = {OpType[name]: name.lower() for name in _SAME_NAME.split()} | {
    OpType.ISWAPMax: "iswap",
    OpType.noop: "id",
    OpType.Phase: "gphase",
    OpType.PhasedX: "r",
    OpType.XXPhase: "rxx",
    OpType.YYPhase: "ryy",
    OpType.ZZPhase: "rzz",
}
_TYPES = {name: kind for kind, name in _NAMES.items()} | {"p": OpType.U1, "cp": OpType.CU1}
_DEFINITIONS = """
gate v q { rx(pi/2) q; }
gate vdg q { rx(-pi/2) q; }
gate tk1(a,b,c) q { rz(c) q; rx(b) q; rz(a) q; }
gate zzmax a,b { rzz(pi/2) a,b; }
gate bridge a,b,c { cx a,b; cx b,c; cx a,b; cx b,c; }
"""


def RegraftPass(**options: Unpack[PassOptions]) -> BasePass:
    """A pass that cuts the two-qubit gates of a circuit, and checks the proof of the result.

    Common gates come back in the gates of the rule library. Every other operation, and any that is
    in a named group, stays as it is. Units, symbols, the implicit permutation and the global phase
    are kept. The options are those of `regraft.optimize`, but `time` is 10 seconds unless given.
    By default a circuit in a device's gates stays in them, and one that would get worse is left.
    A circuit that has been placed counts as routed, so by default it stays on its own pairs.

    With `layout="free"`, where each qubit ends goes into the implicit permutation. With a map, each
    is also renamed to the `Node` on which it starts, and a `CompilationUnit` has that in its maps.
    """
    settled = pass_options(options)
    if settled.get("layout") != "free":
        return CustomPass(lambda it: _named(it, settled, has_maps=False)[0], label="regraft")

    return renaming_pass(lambda circuit: _named(circuit.copy(), settled, has_maps=True))


def optimize(circuit: Circuit, **options: Unpack[PassOptions]) -> Circuit:
    """What `RegraftPass` makes of `circuit`, as a new circuit. That saves the copies and the
    comparison that pytket makes around any custom pass, but fills no `CompilationUnit`'s maps. So
    unless there is a map to place it on, each qubit starts where it did."""
    result, _ = _named(circuit, pass_options(options), has_maps=False)
    return circuit.copy() if result is circuit else result


def _named(circuit: Circuit, options: PassOptions, *, has_maps: bool) -> tuple[Circuit, Names]:
    """The result, and where each qubit starts in it. A new start is for a circuit that is to be
    placed on a map, or for one on nodes whose `CompilationUnit` can record it."""
    result, layout = _optimize(circuit, options)
    names = _new_names(circuit, result, layout)
    is_on_nodes = all(qubit.reg_name in _DEVICE_REGISTERS for qubit in names)
    may_move = has_map(options) or (has_maps and is_on_nodes and can_rename(names))
    if not may_move and any(old != new for old, new in names.items()):
        result, layout = _optimize(circuit, {**options, "layout": "keep"})
        names = _new_names(circuit, result, layout)
    if result is not circuit:
        _check(circuit, result, names if layout is None else None, options)
    return result, names


def _check(circuit: Circuit, result: Circuit, names: Names | None, options: PassOptions) -> None:
    """Compares what is no gate: on each bit, and on each qubit if those keep their new `names`
    throughout. It leaves out a circuit that pytket would take too long to list."""
    if (old := _commands(circuit, _GRAPH_STEPS)) is None:
        return
    if (new := _commands(result, _GRAPH_STEPS)) is None:
        return

    def no_gates(commands: list[_Command], renamed: Mapping[Any, UnitID]) -> Iterator[Kept]:
        for op, units, group in commands:
            if group is not None or not (op.type in _NAMES or op.type == OpType.CnZ):
                on = [
                    renamed.get(it, it)
                    for it in units
                    if names is not None or it.type != UnitType.qubit
                ]
                # Two operations that only read a bit may change places.
                is_writer = op.type == OpType.Measure
                yield (
                    (op.type, group, on),
                    [it for it in on if is_writer or it.type == UnitType.qubit],
                )

    check_order(no_gates(old, names or {}), no_gates(new, {}))
    if options.get("layout") == "free" and (pairs := listed_pairs(options.get("coupling"))):
        gates = ([it.index[0] for it in units] for op, units, _ in new if op.type in _NAMES)
        check_pairs(gates, {*map(frozenset, pairs)})


def _new_names(circuit: Circuit, result: Circuit, layout: Layout | None) -> Names:
    """For each qubit of `circuit`, that of its `result` on which it starts."""
    sites = result.qubits
    starts = sites if layout is None else [sites[site] for site in layout.initial]
    return dict(zip(circuit.qubits, starts, strict=False))


def _optimize(circuit: Circuit, options: PassOptions) -> tuple[Circuit, Layout | None]:
    """With a free layout on a map, each qubit is the node of its site, even if none has moved."""
    result, layout = _search(circuit, options)
    if layout is None and options.get("layout") == "free" and has_map(options):
        names = dict(zip(result.qubits, _nodes(circuit, result.n_qubits), strict=True))
        if any(old != new for old, new in names.items()):
            result = result.copy()
            result.rename_units(names)  # type: ignore[arg-type]
    return result, layout


def _nodes(circuit: Circuit, count: int) -> list[Qubit]:
    """The first sites of a map. They are those of a `RingArch` if `circuit` is on one."""
    is_on_a_ring = {qubit.reg_name for qubit in circuit.qubits} == {"ringNode"}
    return [Node("ringNode" if is_on_a_ring else "node", site) for site in range(count)]


def _wires(circuit: Circuit, options: PassOptions) -> list[Qubit]:
    """The qubits, each at the place by which a map knows it. Idle nodes fill the gaps."""
    qubits, pairs = circuit.qubits, options.get("coupling")
    nodes = [it for it in qubits if it.reg_name in _DEVICE_REGISTERS and len(it.index) == 1]
    if not (nodes and has_map(options)) or options.get("layout") == "free":
        return qubits
    register = nodes[0].reg_name
    numbers = [it.index[0] for it in nodes if it.reg_name == register]
    has_no_higher = isinstance(pairs, list) and all(max(it) < len(qubits) for it in pairs)
    if has_no_higher and max(numbers) >= len(qubits):
        warnings.warn(
            f"the map has no {register}[{max(numbers)}], so its numbers are taken for positions "
            "in `circuit.qubits`",
            stacklevel=1,
        )
        return qubits
    wires = [Qubit(register, number) for number in range(max(numbers) + 1)]
    return wires + sorted(set(qubits) - set(wires))


def _zero(circuit: Circuit, wires: list[Qubit], options: PassOptions) -> str | None:
    places = {qubit: place for place, qubit in enumerate(wires)}
    registers: dict[str, list[int]] = {}
    for qubit in circuit.qubits:
        registers.setdefault(qubit.reg_name, []).append(places[qubit])
    return zero_on_wires(options.get("zero"), [places[it] for it in circuit.qubits], registers)


def _search(circuit: Circuit, options: PassOptions) -> tuple[Circuit, Layout | None]:
    is_placed = any(qubit.reg_name in _DEVICE_REGISTERS for qubit in circuit.qubits)
    if is_placed and options.get("coupling") in (None, "auto"):
        options = {**options, "coupling": "input"}
    wires = _wires(circuit, options)
    if options.get("zero"):
        options = {**options, "zero": _zero(circuit, wires, options)}
    exchange: Exchange[_Command]
    exchange = Exchange(wires, options, in_half_turns=True, definitions=_DEFINITIONS)
    with collector_paused():
        lines, rebased = _lines(circuit, options, exchange)

    def sites(layout: Layout | None) -> list[Qubit]:
        if layout is None or not exchange.has_map:
            return circuit.qubits
        return _nodes(circuit, len(layout.initial))

    def rebuild(commands: Iterable[_Command], layout: Layout | None) -> Circuit:
        return _rebuild(circuit, commands, sites(layout), layout)

    builder = Builder(
        lambda linear: [as_sum(linear)],
        _make_gate,
        _place,
        _move,
        sites,
        rebuild,
        lambda: ((it.op, it.args, it.opgroup) for it in circuit.get_commands()),
    )
    result, phase, report = exchange.run(lines, builder)
    if result is None:
        return circuit, None
    # The program saw only the rebased circuit, and so could not compare with what was written.
    is_no_gain = report.layout is None and report.after.two_qubit >= report.before.two_qubit
    is_unjudged = rebased is not None and is_no_gain and not names_a_library(options)
    if is_unjudged and (result.n_gates > circuit.n_gates or result.depth() > circuit.depth()):
        return circuit, None
    own_phase = (circuit if rebased is None else rebased).phase
    return result.add_phase(own_phase + as_sum(phase)), report.layout


def _lines(
    circuit: Circuit, options: PassOptions, exchange: Exchange[_Command]
) -> tuple[Iterator[str], Circuit | None]:
    """The lines of `circuit` by the quickest way, and its rebased copy if they are of one."""
    gates, width = set(_NAMES), circuit.n_qubits + circuit.n_bits
    most_steps, meanings = math.inf, None
    if width >= _GRAPH_STEPS and _pytket_graph.is_listable(circuit, gates):
        # In a rebased circuit a YYPhase goes the other way.
        turned = set() if options.get("coupling") == "all" else {OpType.YYPhase}
        # Nor does it show the gates that a device may run as one.
        hidden = turned if names_a_library(options) else _ENTANGLERS
        if meanings := _pytket_graph.meanings_as_it_is(circuit, gates, _WITHOUT_ANGLES):
            most_steps = _GRAPH_STEPS
        elif not any(map(circuit.n_gates_of_type, hidden)):
            most_steps = _GRAPH_STEPS * _REBASE_FACTOR
    if (commands := _commands(circuit, most_steps)) is not None:
        return _lines_of_commands(commands, exchange), None
    if meanings is not None:
        return _lines_of_graph(circuit, meanings, exchange), None
    rebased, meanings = _pytket_graph.describe(circuit, _WITHOUT_ANGLES)
    return _lines_of_graph(rebased, meanings, exchange), rebased


def _commands(circuit: Circuit, most_steps: float) -> list[_Command] | None:
    """pytket's own listing, unless it is on course for `most_steps` for each gate.

    It takes a step for each wire in each layer. The depth cannot be asked for first: `depth` is as
    slow as the listing, and `get_resources` crashes on some circuits.
    """
    width, count = circuit.n_qubits + circuit.n_bits, circuit.n_gates
    commands: list[_Command] = []
    layer: set[UnitID] = set()
    layers = 0
    for done, command in enumerate(circuit):
        if done % _SAMPLE == 0:
            steps = width * (layers / _SAMPLE + 1 / _WIRES_PER_STEP)
            if steps * (count - done) > most_steps * count:
                return None
            layers = 0
        if not layer.isdisjoint(units := command.args):
            layer.clear()
            layers += 1
        layer.update(units)
        commands.append((command.op, units, command.opgroup))
    return commands


def _lines_of_commands(commands: Iterable[_Command], exchange: Exchange[_Command]) -> Iterator[str]:
    head = cache(partial(_head, exchange))
    for op, units, group in commands:
        if group is None and (kind := op.type) in _NAMES:
            yield head(kind, *op.params) + exchange.operands(units)
        else:
            yield _keep(exchange, op, units, group)


def _keep(exchange: Exchange[_Command], op: Op, units: Sequence[UnitID], group: str | None) -> str:
    if exchange.has_zeros and isinstance(op, Conditional) and op.op.type in _DIAGONAL:
        return exchange.keep_diagonal((op, units, group), units, units[op.width :])
    is_gate = op.type not in (OpType.Barrier, OpType.Measure, OpType.Reset)
    acted_on = (unit for unit in units if is_gate and unit.type == UnitType.qubit)
    line = exchange.keep((op, units, group), units, _coupled(op, units), acted_on)
    if op.type == OpType.Reset:
        line += exchange.known_zero(units[0])
    return "".join(_effects(exchange, op, units)) + line


def _effects(
    exchange: Exchange[_Command], op: Op, units: Sequence[UnitID], *, is_inside: bool = False
) -> Iterator[str]:
    """A line for each measurement and reset in `op`."""
    while isinstance(op, Conditional):
        op = op.op
    qubits = [unit for unit in units if unit.type == UnitType.qubit]
    if op.type == OpType.Measure:
        yield exchange.measure(qubits[0], is_inside=is_inside)
    elif op.type == OpType.Reset:
        yield exchange.reset(qubits[0], is_inside=is_inside)
    elif op.type == OpType.CircBox and (box := _opened(op)) is not None:
        for inner, on in _placed(box, qubits):
            yield from _effects(exchange, inner, on, is_inside=True)


def _placed(box: Circuit, qubits: Sequence[UnitID]) -> Iterator[tuple[Op, list[UnitID]]]:
    """Each operation of a `box` that is on these `qubits`, and its qubits."""
    outer = dict(zip(box.qubits, qubits, strict=True))
    return ((inner.op, [outer[it] for it in inner.qubits]) for inner in box.get_commands())


def _coupled(op: Op, units: Sequence[UnitID]) -> Iterator[Sequence[UnitID]]:
    """The qubits of each gate in `op` that has two, or has more and cannot be opened."""
    while isinstance(op, Conditional):
        op = op.op
    qubits = [unit for unit in units if unit.type == UnitType.qubit]
    if len(qubits) < 2 or op.type.name in _UNCOUPLED:
        return
    if op.type == OpType.BRIDGE:
        yield from pairwise(qubits)
    elif (box := _opened(op)) is None:
        yield qubits
    else:
        gates = chain.from_iterable(starmap(_coupled, _placed(box, qubits)))
        if len(qubits) > 2 or op.type == OpType.CircBox:
            yield from gates
        elif any(gates):
            # A device may run the gate itself, whichever way its definition goes.
            yield qubits


def _opened(op: Op) -> Circuit | None:
    """The circuit in `op`, if it is a box that has one."""
    with suppress(RuntimeError):
        if hasattr(op, "get_circuit"):
            box: Circuit = op.get_circuit()
            return box
    return None


def _lines_of_graph(
    circuit: Circuit, meanings: dict[str, list[Op]], exchange: Exchange[_Command]
) -> Iterator[str]:
    units: list[UnitID] = [*circuit.qubits, *circuit.bits]

    def lines(description: str, wires: tuple[int, ...]) -> str:
        on = [units[wire] for wire in wires]
        return "".join(
            _head(exchange, op.type, *op.params) + exchange.operands(on)
            if op.type in _NAMES
            else _keep(exchange, op, on, None)
            for op in meanings[description]
        )

    once = lines if exchange.needs_every_use else cache(lines)
    yield from starmap(once, _pytket_graph.walk(circuit))


def _head(exchange: Exchange[_Command], kind: OpType, *angles: Angle) -> str:
    return exchange.gate(_NAMES[kind], [exchange.linear(*_as_linear(each)) for each in angles])


def _as_linear(angle: Angle) -> Linear:
    constant, terms = terms_of(angle)
    return _signed(constant), terms


def _signed(half_turns: float) -> float:
    """The same angle from -2 to 2. pytket holds -a as the rounded 4 - a, so `a` is rounded alike,
    by under 5e-16, and the two cancel exactly."""
    if not math.isfinite(half_turns):
        return half_turns
    signed = math.remainder(half_turns, 4)
    opposite = 4 - abs(signed)
    is_dyadic = (4 - opposite).as_integer_ratio()[0] < _SHORT_NUMERATOR
    return math.copysign(4 - (opposite if is_dyadic else Fraction(repr(opposite))), signed)


def _make_gate(name: str, angles: list[Angle]) -> Op:
    if name == "ccz":
        # `Op.create` cannot say how many qubits it has.
        return Circuit(3).add_gate(OpType.CnZ, [0, 1, 2]).get_commands()[0].op
    return Op.create(_TYPES[name], angles)


def _place(op: Op, qubits: tuple[UnitID, ...]) -> _Command:
    return op, qubits, None


def _move(command: _Command, sites: dict[UnitID, UnitID]) -> _Command:
    op, units, group = command
    return op, [sites.get(unit, unit) for unit in units], group


def _rebuild(
    original: Circuit, commands: Iterable[_Command], qubits: list[Qubit], layout: Layout | None
) -> Circuit:
    """A circuit like `original` that holds `commands`, on these `qubits`."""
    result = _without_commands(original, qubits)
    for op, units, group in commands:
        if isinstance(op, BarrierOp):
            result.add_barrier(units, op.data)
        elif group is None:
            result.add_gate(op, units)
        else:
            result.add_gate(op, units, opgroup=group)
    _copy_boundary(original, result, layout)
    return result


def _without_commands(circuit: Circuit, qubits: list[Qubit]) -> Circuit:
    blank = Circuit() if circuit.name is None else Circuit(circuit.name)
    for qubit in qubits:
        blank.add_qubit(qubit)
    for bit in circuit.bits:
        blank.add_bit(bit)
    # It needs the random generator's wire, but does not name it, so nothing else would add that.
    if circuit.n_gates_of_type(OpType.JobShotNum, include_conditional=True):
        return Circuit.from_dict(blank.to_dict() | {"number_of_rs": 1})
    return blank


def _copy_boundary(circuit: Circuit, result: Circuit, layout: Layout | None) -> None:
    """Copies what pytket keeps outside the commands: how each wire starts, and where it ends."""
    names, sites = _new_names(circuit, result, layout), result.qubits
    moves = {
        names[start]: names[end] for start, end in circuit.implicit_qubit_permutation().items()
    }
    if layout is not None:
        homes = zip(layout.final, (sites[site] for site in layout.initial), strict=True)
        moves = {sites[end]: moves.get(home, home) for end, home in homes}
    if any(start != end for start, end in moves.items()):
        swaps = _without_commands(circuit, sites).to_dict()
        swaps["implicit_permutation"] = [[it.to_list() for it in move] for move in moves.items()]
        result.append(Circuit.from_dict(swaps))
    for qubit in circuit.created_qubits:
        result.qubit_create(names[qubit])
    for qubit in circuit.discarded_qubits:
        result.qubit_discard(names[qubit])
