"""A transpiler pass for Qiskit."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import chain
from typing import Literal, Unpack

from qiskit.circuit import (
    AnnotatedOperation,
    BreakLoopOp,
    CircuitInstruction,
    ContinueLoopOp,
    ControlFlowOp,
    Gate,
    InverseModifier,
    Operation,
    ParameterExpression,
    PowerModifier,
    QuantumCircuit,
    Qubit,
)
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.converters import circuit_to_dag
from qiskit.dagcircuit import DAGCircuit, DAGOpNode
from qiskit.exceptions import QiskitError
from qiskit.transpiler import (
    PassManager,
    PassManagerConfig,
    PropertySet,
    Target,
    TransformationPass,
    TranspileLayout,
)
from qiskit.transpiler.passes import Optimize1qGatesDecomposition
from qiskit.transpiler.preset_passmanagers.plugin import (
    PassManagerStagePlugin,
    PassManagerStagePluginManager,
)

from regraft._exchange import Angle, Builder, Exchange, PassOptions, names_a_library, pass_options
from regraft._program import RegraftError
from regraft._qiskit_layout import blank_like, moved, record
from regraft._qiskit_phase import add_phase, as_linear, total
from regraft._qiskit_target import (
    check_fit,
    entangler,
    has_rx_as_r,
    off_dead_qubits,
    onto_better_qubits,
    options_for,
    turn_blocks,
    with_native_blocks,
)

__all__ = ["RegraftPass", "RegraftPlugin"]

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
_STANDARD = get_standard_gate_name_mapping()


class RegraftPass(TransformationPass):  # type: ignore[misc]
    """Cuts the two-qubit gates of a circuit, and checks the proof that it is still the same.

    Standard gates come back in the gates of the rule library, which by default are the device's if
    the circuit is in those. A circuit that would get worse comes back as it is. Every other
    operation stays. Registers, layout, unbound parameters and the global phase are kept.

    The options are those of `regraft.optimize`, but `time` is 10 seconds unless given, and a
    circuit that has a layout counts as routed, so by default it stays on the pairs that it uses.
    With `layout="free"` it may come back on other physical qubits, and its `layout` says which.
    A `target` gives the `rules` and the `coupling`, without its dead pairs and qubits. A circuit
    that cannot stay off those is refused. A free layout ends on the qubits of lowest error that are
    found to run the same gates.
    The pass leaves its `regraft.CircuitReport` in the property set, under `"regraft"`.
    """

    def __init__(self, target: Target | None = None, **options: Unpack[PassOptions]) -> None:
        super().__init__()
        self._target = target
        self._options = pass_options(options if target is None else options_for(target, options))

    def __call__(
        self, circuit: QuantumCircuit, property_set: PropertySet | None = None
    ) -> QuantumCircuit:
        """Runs the pass alone. Unlike a pass manager, this keeps a layout that `circuit` has, and
        the order of its measurements."""
        properties = PropertySet() if property_set is None else property_set
        if circuit.layout is not None:
            circuit.layout.write_into_property_set(properties)
        self.property_set = properties
        # A new graph lists its nodes as the circuit did. Turning it back would sort them by qubit.
        dag = circuit_to_dag(circuit)
        earlier = properties["layout"]
        result = self._optimize(dag, dag.op_nodes)
        if result is None:
            return circuit.copy()
        # Qiskit has no other way to give a circuit its layout.
        result._layout = circuit.layout
        if properties["layout"] is not earlier:
            blank = circuit_to_dag(result.copy_empty_like())
            result._layout = TranspileLayout.from_property_set(blank, properties)
        return result

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        result = self._optimize(dag, dag.topological_op_nodes)
        return dag if result is None else circuit_to_dag(result, copy_operations=False)

    def _optimize(
        self, dag: DAGCircuit, nodes: Callable[[], Iterable[DAGOpNode]]
    ) -> QuantumCircuit | None:
        """The result for `dag`, whose `nodes` are in a causal order. There is none if `dag` is best
        left as it is."""
        options = self._options.copy()
        if self.property_set["layout"] is not None and options.get("coupling") in (None, "auto"):
            options["coupling"] = "input"
        is_free = options.get("layout") == "free"
        if self._target is not None:
            check_fit(self._target, dag.qubits, _instructions(nodes), is_free=is_free)
        exchange: Exchange[CircuitInstruction] = Exchange(dag.qubits, options)
        parameters: set[ParameterExpression] = set()
        builder = Builder(
            total,
            _make_with_r if self._target and has_rx_as_r(self._target) else _make_gate,
            CircuitInstruction,
            lambda kept, sites: kept.replace(qubits=[sites[qubit] for qubit in kept.qubits]),
            lambda layout: blank_like(dag, layout).qubits,
            lambda instructions, layout: _rebuild(blank_like(dag, layout), instructions),
        )
        lines = _lines(dag, nodes(), exchange, parameters, self._target)
        result, phase, report = exchange.run(lines, builder)
        self.property_set["regraft"] = report
        if result is not None:
            may_use_p = not names_a_library(options) and report.library == "h-x-rz-cx"
            add_phase(result, phase, parameters, may_use_p=may_use_p)
        layout = report.layout
        if self._target is not None:
            if result is None:
                result = _rebuild(blank_like(dag, None), _instructions(nodes))
            for find_places in (off_dead_qubits, onto_better_qubits) if is_free else ():
                turn_blocks(result, self._target)
                if not (places := find_places(self._target, result)):
                    continue
                layout = moved(layout, places)
                blank = blank_like(dag, layout)
                blank.global_phase = result.global_phase
                sites = {old: blank.qubits[places[n]] for n, old in enumerate(result.qubits)}
                result = _rebuild(blank, (builder.move(step, sites) for step in result.data))
            turn_blocks(result, self._target)
        if result is not None and layout is not None:
            record(layout, dag.qubits, result.qubits, self.property_set)
        return result


class RegraftPlugin(PassManagerStagePlugin):  # type: ignore[misc]
    """The stage for `optimization_method="regraft"`. Its layout is free, unless one was given."""

    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        config = pass_manager_config
        is_free = config.initial_layout is None and config.coupling_map is not None
        layout: Literal["keep", "free"] = "free" if is_free else "keep"
        options = PassOptions(layout=layout, seed=config.seed_transpiler)
        # Without a basis, the transpiler's target is empty, and so has no pairs either.
        if not config.target:
            pairs = "all" if config.coupling_map is None else config.coupling_map.get_edges()
            options["coupling"] = pairs
            return PassManager([RegraftPass(**options)])
        if entangler(config.target):
            return PassManager([RegraftPass(config.target, **options)])
        options["rules"] = "auto"
        translation = PassManagerStagePluginManager().get_passmanager_stage(
            "translation", config.translation_method or "default", config, optimization_level
        )
        merge = Optimize1qGatesDecomposition(target=config.target)
        return PassManager(
            [RegraftPass(config.target, **options), translation.to_flow_controller(), merge]
        )


def _instructions(nodes: Callable[[], Iterable[DAGOpNode]]) -> Iterator[CircuitInstruction]:
    """Costs nothing unless it is read."""
    for node in nodes():
        yield CircuitInstruction(node.op, node.qargs, node.cargs)


def _lines(
    dag: DAGCircuit,
    nodes: Iterable[DAGOpNode],
    exchange: Exchange[CircuitInstruction],
    parameters: set[ParameterExpression],
    target: Target | None,
) -> Iterator[str]:
    """The circuit on its way out. The parameters of its gates are added to `parameters`. A gate
    that would stay, though the `target` lacks it, goes as its definition."""
    # Each node makes new objects for its qubits, and comparing them is slower than hashing them.
    names = {hash(qubit): exchange.name(qubit) for qubit in dag.qubits}
    if len(names) < dag.num_qubits():
        raise RegraftError("two qubits of the circuit have the same hash")

    def text(angle: Angle) -> str:
        if not isinstance(angle, ParameterExpression):
            return exchange.linear(float(angle), [])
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
        if node.is_standard_gate() and (gate := head(node.name, *map(noted, node.params))):
            match node.qargs:
                case (a,):
                    yield f"{gate} {names[hash(a)]};\n"
                case (a, b):
                    yield f"{gate} {names[hash(a)]},{names[hash(b)]};\n"
                case qubits:
                    yield gate + exchange.operands(qubits)
        elif target and node.name not in target and (gates := _unfolded(node.op, node.qargs)):
            for name, angles, qubits in gates:
                yield head(name, *map(noted, angles)) + exchange.operands(qubits)
        else:
            yield from _effects(exchange, node.op, node.qargs)
            # The edges include the bits and variables that a condition reads.
            wires = [wire for _, _, wire in dag.edges(node)]
            operation = with_native_blocks(node.op, target) if target else node.op
            kept = CircuitInstruction(operation, node.qargs, node.cargs)
            yield exchange.keep(kept, wires, _coupled(operation, node.qargs))


def _unfolded(
    operation: Operation, qubits: Sequence[Qubit]
) -> list[tuple[str, Sequence[Angle], Sequence[Qubit]]]:
    """The standard gates that a gate is made of, with its phase. There are none if any part of it
    cannot be opened."""
    if CircuitInstruction(operation).is_standard_gate() and operation.name in _NAMES:
        return [(operation.name, operation.params, qubits)]
    if not isinstance(operation, Gate) or not (parts := _parts(operation)):
        return []
    outer = dict(zip(parts[0].qubits, qubits, strict=True))
    inner = [_unfolded(it.operation, [*map(outer.get, it.qubits)]) for it in parts[0].data]
    return [("global_phase", [parts[0].global_phase], ()), *chain(*inner)] if all(inner) else []


def _effects(
    exchange: Exchange[CircuitInstruction], operation: Operation, qubits: Sequence[Qubit]
) -> Iterator[str]:
    """A line for each measurement and reset in `operation`. A device may have its own, such as
    `measure_2`."""
    if isinstance(operation, Gate | BreakLoopOp | ContinueLoopOp):
        return
    if operation.name.partition("_")[0] == "reset":
        yield from map(exchange.reset, qubits)
    elif operation.num_clbits or isinstance(operation, ControlFlowOp):
        if not (parts := _parts(operation)):
            yield from map(exchange.measure, qubits)
        for part in parts:
            outer = dict(zip(part.qubits, qubits, strict=True))
            for inner in part.data:
                yield from _effects(exchange, inner.operation, [outer[it] for it in inner.qubits])


def _coupled(operation: Operation, qubits: Sequence[Qubit]) -> Iterator[Sequence[Qubit]]:
    """The qubits of each gate in `operation` that has two, or has more and cannot be opened."""
    is_jump = isinstance(operation, BreakLoopOp | ContinueLoopOp)
    if len(qubits) < 2 or is_jump or getattr(operation, "_directive", False):
        return
    if isinstance(operation, AnnotatedOperation) and all(map(_repeats, operation.modifiers)):
        yield from _coupled(operation.base_op, qubits)
        return
    parts = _parts(operation)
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


def _parts(operation: Operation) -> Sequence[QuantumCircuit]:
    """The circuits that `operation` is made of. There are none if it cannot be opened."""
    if isinstance(operation, ControlFlowOp):
        return [*operation.blocks]
    # Some gates have no definition until their parameters are bound.
    with suppress(QiskitError, TypeError):
        if (definition := getattr(operation, "definition", None)) is not None:
            return [definition]
    return []


def _make_gate(name: str, angles: list[Angle]) -> Gate:
    gate = _STANDARD[name]
    return gate.base_class(*angles) if angles else gate


def _make_with_r(name: str, angles: list[Angle]) -> Gate:
    return _make_gate("r", [*angles, 0.0]) if name == "rx" else _make_gate(name, angles)


def _rebuild(
    circuit: QuantumCircuit,
    instructions: Iterable[CircuitInstruction],
) -> QuantumCircuit:
    """Fills the empty `circuit` with `instructions`."""
    # Despite its name, `_append` is Qiskit's documented way to skip the checks of `append`.
    append = circuit._append
    for instruction in instructions:
        append(instruction)
    return circuit
