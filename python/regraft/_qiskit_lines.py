"""Writes a Qiskit circuit as the lines of an `Exchange`."""

from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from qiskit.circuit import (
    AnnotatedOperation,
    BreakLoopOp,
    CircuitInstruction,
    ContinueLoopOp,
    ControlFlowOp,
    Delay,
    Gate,
    IfElseOp,
    InverseModifier,
    Measure,
    Operation,
    ParameterExpression,
    PowerModifier,
    QuantumCircuit,
    Qubit,
    Reset,
)
from qiskit.converters import circuit_to_dag
from qiskit.dagcircuit import DAGCircuit, DAGOpNode

from regraft._exchange import Angle, Exchange
from regraft._program import RegraftError
from regraft._qiskit_angles import as_linear
from regraft._qiskit_open import parts_of
from regraft._qiskit_splice import JUMPS, has_blocks

_SAME_NAME = (
    "id h x y z s sdg t tdg sx sxdg p r rx ry rz u u1 u2 u3 cx cy cz ch cs csdg csx cp crx cry crz "
    "cu cu1 cu3 dcx ecr iswap swap rxx ryy rzx rzz ccx ccz cswap rccx"
)
_NAMES = {name: name for name in _SAME_NAME.split()} | {
    "c3sx": "c3sqrtx",
    "global_phase": "gphase",
    "mcx": "c3x",
    "rcccx": "rc3x",
}
_DIAGONAL = ("cz", "z", "s", "sdg", "t", "tdg")


class Effect(NamedTuple):
    """A measurement or a reset. One that `is_inside` a larger operation may be in any basis."""

    is_reset: bool
    qubit: Qubit
    is_inside: bool


def graph_of(circuit: QuantumCircuit) -> tuple[DAGCircuit, list[DAGOpNode]]:
    """The graph of `circuit`, and its nodes in the circuit's order. They have the circuit's own
    blocks: a graph sorts those by wire, and no wire holds a `store` behind a `break`."""
    dag = circuit_to_dag(circuit, copy_operations=False)
    nodes = dag.op_nodes()
    if dag.control_flow_op_nodes():
        for node, step in zip(nodes, circuit.data, strict=True):
            if has_blocks(step):
                node.op = step.operation
    return dag, nodes


def lines_of(
    dag: DAGCircuit,
    nodes: Iterable[DAGOpNode],
    exchange: Exchange[CircuitInstruction],
    parameters: set[ParameterExpression],
    directions: Container[tuple[int, ...]] | None,
    aside: Container[Qubit],
) -> Iterator[str]:
    """The circuit on its way out. The parameters of its gates are added to `parameters`. Give a
    map's `directions` if the gates in control flow will be turned to fit it afterwards.
    Operations on one qubit that is `aside` are kept, and to the program that qubit only waits."""
    # Each node makes new objects for its qubits, and comparing them is slower than hashing them.
    names = {hash(qubit): exchange.name(qubit) for qubit in dag.qubits}
    if len(names) < dag.num_qubits():
        raise RegraftError("two qubits of the circuit have the same hash")

    def text(angle: Angle) -> str:
        return exchange.linear(*as_linear(angle))

    def noted(angle: Angle) -> Angle:
        """An expression that has folded to a number still has parameters, and may have no hash."""
        if isinstance(angle, ParameterExpression):
            parameters.update(angle.parameters)
            with suppress(TypeError):
                return float(angle)
        return angle

    @cache
    def head(name: str, *angles: Angle) -> str:
        return exchange.gate(_NAMES[name], [*map(text, angles)]) if name in _NAMES else ""

    for node in nodes:
        if aside and node.num_qubits == 1 and node.qargs[0] in aside:
            kept = CircuitInstruction(node.op, node.qargs, node.cargs)
            yield exchange.keep(kept, (wire for _, _, wire in dag.edges(node)))
        elif node.is_standard_gate() and (gate := head(node.name, *map(noted, node.params))):
            match node.qargs:
                case (a,):
                    yield f"{gate} {names[hash(a)]};\n"
                case (a, b):
                    yield f"{gate} {names[hash(a)]},{names[hash(b)]};\n"
                case qubits:
                    yield gate + exchange.operands(qubits)
        else:
            for is_reset, qubit, is_inside in effects(node.op, node.qargs):
                yield (exchange.reset if is_reset else exchange.measure)(qubit, is_inside=is_inside)
            # The edges include the bits and variables that a condition reads.
            wires = [wire for _, _, wire in dag.edges(node)]
            operation, qubits = node.op, node.qargs
            if may_jump(operation):
                wires += (it for it in dag.wires if not isinstance(it, Qubit) and it not in wires)
            # A wide gate can take long to open, and shows no direction of the circuit's own.
            is_read = exchange.needs_all_gates or node.is_control_flow() or len(qubits) == 2
            pairs = _coupled(operation, qubits if is_read else ())
            if directions is not None and node.is_control_flow():
                pairs = _turned(pairs, dag, directions)
            kept = CircuitInstruction(operation, qubits, node.cargs)
            if exchange.has_zeros and _is_diagonal(operation):
                yield exchange.keep_diagonal(kept, wires, next(pairs, qubits))
            else:
                yield exchange.keep(kept, wires, pairs, _acted_on(operation, qubits))
            if isinstance(operation, Reset):
                yield exchange.known_zero(qubits[0])


def may_jump(operation: Operation) -> bool:
    """Whether what follows `operation` in its block may be skipped."""
    if operation.name in JUMPS:
        return True
    is_open = operation.name not in ("for_loop", "while_loop")
    blocks = operation.blocks if is_open and isinstance(operation, ControlFlowOp) else ()
    steps = (it for block in blocks for it in block.data if not it.is_standard_gate())
    return any(may_jump(it.operation) for it in steps)


def _is_diagonal(operation: Operation) -> bool:
    """Whether it is a condition with just one diagonal gate, on all its qubits."""
    if not isinstance(operation, IfElseOp) or [len(it) for it in operation.blocks] != [1]:
        return False
    (step,) = operation.blocks[0].data
    is_whole = len(step.qubits) == operation.num_qubits
    return is_whole and step.is_standard_gate() and step.name in _DIAGONAL


def _turned(
    pairs: Iterable[Sequence[Qubit]], dag: DAGCircuit, listed: Container[tuple[int, ...]]
) -> Iterator[Sequence[Qubit]]:
    """Each pair in one order only: the `listed` one, if it has any."""
    for qubits in pairs:
        on = tuple(sorted(dag.find_bit(qubit).index for qubit in qubits))
        yield [dag.qubits[site] for site in (on[::-1] if on[::-1] in listed else on)]


def _acted_on(operation: Operation, qubits: Sequence[Qubit]) -> Iterator[Qubit]:
    """The qubits on which `operation` has a gate, or something unknown that may be one."""
    if isinstance(operation, ControlFlowOp):
        for block in operation.blocks:
            outer = dict(zip(block.qubits, qubits, strict=True))
            for inner in block.data:
                yield from _acted_on(inner.operation, [outer[it] for it in inner.qubits])
    elif parts_of(operation) or not (_only_waits(operation) or any(effects(operation, qubits))):
        yield from qubits


def _only_waits(operation: Operation) -> bool:
    is_directive = getattr(operation, "_directive", False)
    return is_directive or isinstance(operation, Delay | BreakLoopOp | ContinueLoopOp)


def effects(
    operation: Operation, qubits: Sequence[Qubit], *, is_inside: bool = False
) -> Iterator[Effect]:
    """Each measurement and reset in `operation`. A device may have its own, such as `measure_2`."""
    if isinstance(operation, Gate | BreakLoopOp | ContinueLoopOp):
        return
    if parts := parts_of(operation):
        for part in parts:
            outer = dict(zip(part.qubits, qubits, strict=True))
            for inner in part.data:
                on = [outer[it] for it in inner.qubits]
                yield from effects(inner.operation, on, is_inside=True)
    elif operation.name.partition("_")[0] == "reset":
        yield from (Effect(True, qubit, is_inside) for qubit in qubits)
    elif operation.num_clbits:
        # One with no definition may measure in any basis.
        is_own = not isinstance(operation, Measure)
        yield from (Effect(False, qubit, is_inside or is_own) for qubit in qubits)


def _coupled(operation: Operation, qubits: Sequence[Qubit]) -> Iterator[Sequence[Qubit]]:
    """The qubits of each gate in `operation` that has two, or has more and cannot be opened."""
    is_jump = isinstance(operation, BreakLoopOp | ContinueLoopOp)
    if len(qubits) < 2 or is_jump or getattr(operation, "_directive", False):
        return
    if isinstance(operation, AnnotatedOperation) and all(map(_repeats, operation.modifiers)):
        yield from _coupled(operation.base_op, qubits)
        return
    parts = parts_of(operation)
    gates = (gate for part in parts for gate in _coupled_in(part, qubits))
    if not parts:
        yield qubits
    elif len(qubits) > 2 or not isinstance(operation, Gate):
        yield from gates
    elif any(gates):
        # A device may run the gate itself, whichever way its definition goes.
        yield qubits


def _coupled_in(part: QuantumCircuit, qubits: Sequence[Qubit]) -> Iterator[Sequence[Qubit]]:
    outer = dict(zip(part.qubits, qubits, strict=True))
    for inner in part.data:
        yield from _coupled(inner.operation, [outer[qubit] for qubit in inner.qubits])


def _repeats(modifier: object) -> bool:
    """Whether `modifier` only runs a gate or its inverse a whole number of times."""
    if isinstance(modifier, PowerModifier):
        return isinstance(modifier.power, int | float) and modifier.power % 1 == 0
    return isinstance(modifier, InverseModifier)
