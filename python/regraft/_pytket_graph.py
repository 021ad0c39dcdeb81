"""Lists the commands of a wide pytket circuit from its graph.

pytket's own listing takes time in proportion to depth times width. Its graph comes quickly, but
describes each operation only in words, with angles cut to six digits. Where that leaves two gates
alike, a rebase first swaps every rotation for a numbered tag, and the exact angles are looked up by
the tag's description.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import cast

from pytket.circuit import BarrierOp, Circuit, Op, OpType, UnitID  # type: ignore[attr-defined]
from pytket.passes import RebaseCustom
from pytket.predicates import CompilationUnit, GateSetPredicate

from regraft._exchange import Angle

_FENCES = {OpType.Measure, OpType.Reset, OpType.Barrier}
_TAG_BASE = 1000


def is_listable(circuit: Circuit, gates: set[OpType]) -> bool:
    """Whether the graph tells all about a circuit, given the `gates` that may be rebased."""
    barriers = cast(list[BarrierOp], circuit.ops_of_type(OpType.Barrier))
    return (
        not circuit.opgroups
        and not circuit.n_gates_of_type(OpType.Conditional)
        and GateSetPredicate(gates | _FENCES).verify(circuit)
        and len({barrier.data for barrier in barriers}) <= 1
    )


def meanings_as_it_is(
    circuit: Circuit, gates: set[OpType], plain: set[OpType]
) -> dict[str, list[Op]] | None:
    """What each description stands for, unless one stands for two of the `gates`."""
    meanings = _meanings_without_angles(circuit, plain)
    for kind in gates - plain:
        for op in {tuple(it.params): it for it in circuit.ops_of_type(kind)}.values():
            # A phase is on no wire, so no walk meets it.
            if kind == OpType.Phase or op.get_name() in meanings:
                return None
            meanings[op.get_name()] = [op]
    return meanings


def _meanings_without_angles(circuit: Circuit, plain: set[OpType]) -> dict[str, list[Op]]:
    meanings = {it.name: [Op.create(it)] for it in plain | {OpType.Measure, OpType.Reset}}
    return meanings | {OpType.Barrier.name: circuit.ops_of_type(OpType.Barrier)[:1]}


def describe(circuit: Circuit, plain: set[OpType]) -> tuple[Circuit, dict[str, list[Op]]]:
    """`circuit` in tags and `plain` gates, with another phase, and what each description stands
    for."""
    meanings = _meanings_without_angles(circuit, plain)

    @cache
    def tag(last: Angle, middle: Angle, first: Angle) -> Circuit:
        digits = (len(meanings) // _TAG_BASE**place % _TAG_BASE for place in range(3))
        op = Op.create(OpType.U3, [(digit + 0.5) / _TAG_BASE for digit in digits])
        turns = [(OpType.Rz, first), (OpType.Rx, middle), (OpType.Rz, last)]
        meanings[op.get_name()] = [Op.create(kind, angle) for kind, angle in turns if angle != 0]
        return Circuit(1).add_gate(op, [0])

    unit = CompilationUnit(circuit)
    RebaseCustom(plain | _FENCES | {OpType.Phase}, Circuit(2).CX(0, 1), tag).apply(unit)
    tagged = unit.circuit
    # These are on no wire, so no walk meets them.
    for op in tagged.ops_of_type(OpType.Phase):
        tagged.add_phase(*op.params)
    return tagged, meanings


def walk(circuit: Circuit) -> Iterator[tuple[str, tuple[int, ...]]]:
    """Each operation's description and wires, in a causal order. Wires count qubits, then bits."""
    # This loads SciPy and more, which takes longer than all else that a small circuit needs.
    from pytket.utils.graph import Graph

    graph = Graph(circuit)
    # A port is numbered by its node, plus `count` for each port before it.
    count = max(graph.node_data) + 1
    following, widths = {}, [0] * count
    for (source, target), edges in graph.edge_data.items():
        widths[source] += len(edges)
        for start, end, _ in edges:
            following[source + count * start] = target + count * end
    inputs = {name: node for node, name in graph.input_names.items()}
    units: list[UnitID] = [*circuit.qubits, *circuit.bits]
    moving = [(wire, inputs[repr(unit)]) for wire, unit in enumerate(units)]
    waiting: defaultdict[int, dict[int, int]] = defaultdict(dict)
    while moving:
        wire, port = moving.pop()
        while (width := widths[node := (port := following[port]) % count]) == 1:
            yield graph.node_data[node], (wire,)
        arrived = waiting[node]
        arrived[port] = wire
        if len(arrived) == width:
            del waiting[node]
            yield graph.node_data[node], tuple(map(arrived.__getitem__, sorted(arrived)))
            moving += zip(arrived.values(), arrived, strict=True)
