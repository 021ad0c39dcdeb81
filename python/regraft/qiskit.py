"""A transpiler pass for Qiskit."""

import warnings
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import suppress
from copy import copy
from dataclasses import replace
from typing import Any, Literal, NamedTuple, Unpack

from qiskit.circuit import (
    CircuitInstruction,
    ParameterExpression,
    QuantumCircuit,
    Qubit,
)
from qiskit.converters import circuit_to_dag, dag_to_circuit
from qiskit.dagcircuit import DAGCircuit
from qiskit.passmanager import PassManagerState
from qiskit.transpiler import (
    Layout,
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
)

from regraft._api import CircuitsFailedError, listed_pairs
from regraft._exchange import (
    Exchange,
    PassOptions,
    collector_paused,
    has_map,
    names_a_library,
    pass_options,
)
from regraft._program import RegraftError
from regraft._qiskit_blocks import tally, with_optimized_blocks
from regraft._qiskit_builder import builder_for, move, rebuild
from regraft._qiskit_check import check_record, check_result
from regraft._qiskit_errors import onto_better_qubits, success, with_errors
from regraft._qiskit_fit import Fitter, OffTargetError
from regraft._qiskit_jumps import refuse_loose_jumps
from regraft._qiskit_layout import blank_like, is_applied, is_surely_applied, moved, record
from regraft._qiskit_lines import graph_of, lines_of
from regraft._qiskit_open import opened
from regraft._qiskit_phase import add_phase
from regraft._qiskit_stage import is_on_device, objection, own_stage
from regraft._qiskit_target import attempts, check_fit, is_placed, library, off_dead_qubits
from regraft._results import CircuitReport
from regraft._zeros import zero_on_wires

__all__ = ["RegraftPass", "RegraftPlugin"]

_LAYOUT_KEYS = ("layout", "final_layout", "original_qubit_indices", "num_input_qubits")


class RegraftPass(TransformationPass):  # type: ignore[misc]
    """Cuts the two-qubit gates of a circuit, and checks the proof that it is still the same.

    Standard gates come back in the gates of the rule library, which by default are the device's if
    the circuit is in those. A circuit that would get worse comes back as it is. The blocks
    of control flow get a second search, and every other operation stays. Registers, layout, unbound
    parameters and the global phase are kept.

    The options are those of `regraft.optimize`, but `time` is 10 seconds unless given, and a
    circuit that has a layout counts as routed, so by default it stays on the pairs that it uses.
    With `layout="free"` it may come back on other physical qubits, and its `layout` says which.
    A `target` gives the `rules` and the `coupling`, without its dead pairs and qubits. A circuit
    that cannot stay off those is refused. A free layout is routed by the target's error rates, and
    ends on the qubits of lowest error that are found to run the same gates.
    No qubit is taken to start in 0 unless `zero` lists it, since a circuit may be part of another.
    The pass leaves its `regraft.CircuitReport` in the property set, under `"regraft"`.
    """

    def __init__(self, target: Target | None = None, **options: Unpack[PassOptions]) -> None:
        super().__init__()
        self._target = target
        self._options = pass_options(options)
        if target is None:
            return
        # These leave the choice to the target.
        if options.get("coupling") in (None, "auto"):
            self._options.pop("coupling", None)
        if options.get("rules") is None:
            self._options.pop("rules", None)
            if library(target) is None:
                raise RegraftError(
                    "the target needs rz, sx, x and one of cz, ecr and cx, or else rz, rx or r, "
                    "and one of cz, rzz and rxx; for any other, give `rules`"
                )

    def __call__(
        self, circuit: QuantumCircuit, property_set: dict[str, Any] | None = None
    ) -> QuantumCircuit:
        """Runs the pass alone. Unlike a pass manager, this keeps a layout that `circuit` has, and
        the order of its measurements."""
        # The layout is the circuit's own: a given set may still hold that of another.
        properties = PropertySet()
        if circuit.layout is not None:
            circuit.layout.write_into_property_set(properties)
        self.property_set = properties
        earlier = properties["layout"]
        result = self._optimize(circuit.copy(), properties, is_alone=True)
        if property_set is not None:
            for key in _LAYOUT_KEYS:
                property_set.pop(key, None)
            property_set.update(properties)
        if result is None:
            return circuit.copy()
        # Qiskit has no other way to give a circuit its layout.
        result._layout = circuit.layout
        if properties["layout"] is not earlier:
            blank = circuit_to_dag(result.copy_empty_like())
            result._layout = TranspileLayout.from_property_set(blank, properties)
        return result

    def execute(
        self,
        passmanager_ir: DAGCircuit,
        state: PassManagerState,
        callback: Callable[..., None] | None = None,
    ) -> tuple[DAGCircuit, PassManagerState]:
        # Qiskit hands `run` its properties in an attribute, which other threads would overwrite.
        self.property_set = state.property_set
        dag, state = TransformationPass.execute(copy(self), passmanager_ir, state, callback)
        return dag, state

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        circuit = dag_to_circuit(dag, copy_operations=False)
        refuse_loose_jumps(circuit)
        result = self._optimize(circuit, self.property_set)
        return dag if result is None else circuit_to_dag(result, copy_operations=False)

    def _optimize(
        self,
        circuit: QuantumCircuit,
        properties: PropertySet,
        *,
        is_alone: bool = False,
    ) -> QuantumCircuit | None:
        """The result for `circuit`. There is none if that is best left as it is."""
        options, dag = self._options.copy(), circuit_to_dag(circuit.copy_empty_like())
        placed = properties["layout"]
        if placed is not None and not is_alone:
            if options.get("layout") == "free" and not is_surely_applied(properties, dag):
                raise RegraftError(
                    "an earlier pass has chosen a layout that is not applied yet; run a pass with "
                    "a free layout after `ApplyLayout`"
                )
            placed = placed if is_applied(placed, dag) else None
        if zero := options.get("zero"):
            options["zero"] = zero_on_wires(
                zero,
                range(dag.num_qubits()),
                _registers(dag, placed),
                takes_numbers=is_alone or placed is None,
            )
        given = circuit if self._target is None else opened(circuit, self._target)
        if self._target is None:
            is_routed = properties["layout"] is not None
            if is_routed and options.get("coupling") in (None, "auto"):
                options["coupling"] = "input"
            result, report = _optimized(circuit, options)
        else:
            result, report = _for_target(given, self._target, options)
            if options.get("layout") == "free" and "coupling" not in options:
                result, report = _with_lower_error(result, self._target, report)
        if circuit.has_control_flow_op():
            result, report = _in_blocks((circuit, result, report), self._target, options)
        if self._target is not None:
            report = replace(report, estimated_success=success(self._target, result))
        properties["regraft"] = report
        if result is None:
            return None
        with collector_paused():
            check_result(given, result, report.layout, _allowed(options), self._target)
        if report.layout is not None:
            earlier = PropertySet(properties)
            record(report.layout, dag, result.qubits, properties)
            check_record(given, result, report.layout, (earlier, properties))
        return result


class _Outcome(NamedTuple):
    """What a stage may return, and the properties that go with it."""

    circuit: QuantumCircuit
    properties: PropertySet


class _Stage(RegraftPass):
    """The pass in place of the stage `theirs`. If the device can run that stage's result, this one
    has no more two-qubit gates, and with a free layout no lower chance of success."""

    def __init__(
        self, theirs: PassManager | None, target: Target | None, **options: Unpack[PassOptions]
    ) -> None:
        super().__init__(target, **options)
        self._theirs = theirs

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        circuit = dag_to_circuit(dag)
        refuse_loose_jumps(circuit)
        ours = self._searched(circuit)
        if self._theirs is not None:
            theirs = self._theirs.run(circuit)
            if is_on_device(theirs, self._target, self._options):
                ours = self._no_worse(circuit, ours, theirs, self._theirs)
        self.property_set.update(ours.properties)
        return circuit_to_dag(ours.circuit, copy_operations=False)

    def _no_worse(
        self, circuit: QuantumCircuit, ours: _Outcome, theirs: QuantumCircuit, stage: PassManager
    ) -> _Outcome:
        """Takes two results for `circuit`. If `ours` is worse, it starts again from `theirs`,
        which is that of `stage`."""
        report = ours.properties["regraft"]
        bar = self._placed(theirs, report)
        if not self._is_worse(ours.circuit, bar.circuit):
            return ours
        if cause := objection(circuit, report, stage):
            if _has_more(ours.circuit, theirs):
                message = f"Qiskit's own stage leaves fewer two-qubit gates, but {cause}"
                warnings.warn(message, RuntimeWarning, stacklevel=1)
            return ours
        again = self._searched(theirs)
        report = again.properties["regraft"]
        # The likeliest route may be longer than Qiskit's, whose own can still lose gates.
        is_given_up = report.unchanged or self._is_worse(again.circuit, bar.circuit)
        if is_given_up and self._chance(theirs) is not None:
            options: PassOptions = {**self._options, "layout": "keep", "coupling": "input"}
            kept = self._searched(theirs, RegraftPass(self._target, **options))
            again = self._placed(kept.circuit, kept.properties["regraft"])
        if not self._is_worse(again.circuit, bar.circuit):
            return again
        has_more = _has_more(again.circuit, theirs)
        why = "more_two_qubit_gates" if has_more else "less_likely_to_succeed"
        return self._placed(theirs, replace(report, after=report.before, unchanged=why))

    def _searched(self, circuit: QuantumCircuit, search: RegraftPass | None = None) -> _Outcome:
        properties = PropertySet(self.property_set)
        result = (search or self)._optimize(circuit, properties)
        result = circuit if result is None else result
        if self._target is not None and library(self._target) is None:
            result = PassManager([Optimize1qGatesDecomposition(target=self._target)]).run(result)
            chance = success(self._target, result)
            properties["regraft"] = replace(properties["regraft"], estimated_success=chance)
        return _Outcome(result, properties)

    def _placed(self, circuit: QuantumCircuit, report: CircuitReport) -> _Outcome:
        """A `circuit` in the layout that the stage was given, on better qubits if it may move."""
        result, report = circuit, replace(report, layout=None)
        if self._target is not None:
            if self._chance(circuit) is not None:
                result, report = _with_lower_error(circuit, self._target, report)
            report = replace(report, estimated_success=success(self._target, result))
        properties = PropertySet(self.property_set, regraft=report)
        if report.layout is not None:
            blank = circuit_to_dag(circuit.copy_empty_like())
            record(report.layout, blank, result.qubits, properties)
        return _Outcome(result, properties)

    def _chance(self, circuit: QuantumCircuit) -> float | None:
        """That of success, if it decides the layout."""
        if self._target is None or self._options.get("layout") != "free":
            return None
        return success(self._target, circuit)

    def _is_worse(self, circuit: QuantumCircuit, other: QuantumCircuit) -> bool:
        own, its = self._chance(circuit), self._chance(other)
        return _has_more(circuit, other) or (own is not None and its is not None and own < its)


def _has_more(circuit: QuantumCircuit, other: QuantumCircuit) -> bool:
    return any(a > b for a, b in zip(tally(circuit), tally(other), strict=True))


class RegraftPlugin(PassManagerStagePlugin):  # type: ignore[misc]
    """The stage for `optimization_method="regraft"`. Its layout is free, unless one was given."""

    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        config = pass_manager_config
        is_free = config.initial_layout is None and config.coupling_map is not None
        layout: Literal["keep", "free"] = "free" if is_free else "keep"
        options = PassOptions(layout=layout, seed=config.seed_transpiler)
        theirs = own_stage(config, optimization_level)
        # Without a basis, the transpiler's target is empty, and so has no pairs either.
        if not config.target:
            pairs = "auto" if config.coupling_map is None else config.coupling_map.get_edges()
            options["coupling"] = pairs
            return PassManager([_Stage(theirs, None, **options)])
        if library(config.target) is None:
            options["rules"] = "auto"
        return PassManager([_Stage(theirs, config.target, **options)])


def _allowed(options: PassOptions) -> set[tuple[int, int]] | None:
    """The pairs of a map, none for the circuit's own, or `None` if any may be allowed."""
    if has_map(options):
        return listed_pairs(options["coupling"]) or None
    is_own = options.get("coupling") == "input" and options.get("layout") != "free"
    return set() if is_own else None


def _registers(dag: DAGCircuit, layout: Layout | None) -> dict[str, list[int]]:
    """Where the qubits of each register start. With a layout, those are the registers that were
    placed: the one of a device's qubits may have the name of one of them."""
    if layout is None:
        return {name: [dag.find_bit(it).index for it in bits] for name, bits in dag.qregs.items()}
    return {bits.name: [layout[it] for it in bits] for bits in layout.get_registers()}


def _optimized(
    circuit: QuantumCircuit,
    options: PassOptions,
    aside: Container[Qubit] = (),
    *,
    has_target: bool = False,
) -> tuple[QuantumCircuit | None, CircuitReport]:
    """What the program makes of `circuit`. There is no result if it is best left as it is."""
    dag, nodes = graph_of(circuit)
    exchange: Exchange[CircuitInstruction] = Exchange(dag.qubits, options)
    parameters: set[ParameterExpression] = set()
    builder = builder_for(circuit, dag)
    directions = listed_pairs(options.get("coupling")) if has_target else None
    lines = lines_of(dag, nodes, exchange, parameters, directions, aside)
    result, phase, report = exchange.run(lines, builder, is_turned_later=has_target)
    if result is not None:
        may_use_p = not has_target and not names_a_library(options)
        add_phase(
            result, phase, parameters, may_use_p=may_use_p, may_use_phase_gates=not has_target
        )
    return result, report


def _in_blocks(
    outcome: tuple[QuantumCircuit, QuantumCircuit | None, CircuitReport],
    target: Target | None,
    options: PassOptions,
) -> tuple[QuantumCircuit | None, CircuitReport]:
    """Takes a circuit, its result so far and the report, and optimises the blocks of that."""
    given, result, report = outcome
    start = given if result is None else result
    own = options if target is None else PassOptions(rules=library(target)) | options
    if found := with_optimized_blocks(start, own, report, has_target=target is not None):
        with suppress(OffTargetError):
            better = found[0]
            if target is not None:
                better = Fitter(target, listed_pairs(options.get("coupling"))).fitted(better)
            if not _has_more(better, start):
                result, report = better, found[1]
    before, after = (tally(it).executed for it in (given, given if result is None else result))
    return result, replace(
        report,
        before=replace(report.before, two_qubit_executed=before),
        after=replace(report.after, two_qubit_executed=after),
    )


def _for_target(
    circuit: QuantumCircuit, target: Target, given: PassOptions
) -> tuple[QuantumCircuit, CircuitReport]:
    """The better of what the program makes of an `opened` circuit and the circuit itself, as
    `target` runs them. The report's layout is the result's."""
    fitter = Fitter(target, listed_pairs(given.get("coupling")))
    check_fit(target, circuit, is_free=given.get("layout") == "free")
    best, report, errors = None, None, list[RegraftError]()
    for options, aside, places in attempts(target, circuit, given):
        try:
            weighed = options if places or "coupling" in given else _weighed(options, target)
            result, report = _optimized(circuit, weighed, aside, has_target=True)
            result, report = _moved_to(places, circuit if result is None else result, report)
            result, report = _moved_to(off_dead_qubits(target, result), result, report)
            best = fitter.fitted(result)
            break
        except OffTargetError as error:
            errors.append(error)
        except CircuitsFailedError as error:
            if not error.report.failures:
                raise
            errors.append(error)
    if report is None:
        raise errors[-1]
    for placed, plain in (
        () if names_a_library(given) else _unrouted(circuit, target, given, report)
    ):
        with suppress(OffTargetError):
            same = fitter.fitted(placed)
            if best is None or _cost(same) < _cost(best):
                has_more = best is not None and _cost(same)[0] < _cost(best)[0]
                why = "more_two_qubit_gates" if has_more else "larger_or_deeper"
                why = "off_target" if best is None else why
                return same, replace(plain, unchanged=why)
    if best is None:
        raise errors[-1]
    return best, report


def _weighed(options: PassOptions, target: Target) -> PassOptions:
    """`options` with the errors of `target` in their map, if that may decide a layout."""
    if options.get("layout") != "free" or not has_map(options):
        return options
    pairs = sorted(listed_pairs(options["coupling"]))
    return {**options, "coupling": [*with_errors(target, pairs)]}


def _with_lower_error(
    circuit: QuantumCircuit, target: Target, report: CircuitReport
) -> tuple[QuantumCircuit, CircuitReport]:
    """`circuit` on better qubits, if there are any on which `target` runs it at no more cost."""
    if places := onto_better_qubits(target, circuit):
        placed, its_report = _moved_to(places, circuit, report)
        with suppress(OffTargetError):
            placed = Fitter(target).fitted(placed)
            if is_placed(target, placed) and _cost(placed) <= _cost(circuit):
                return placed, its_report
    return circuit, report


def _unrouted(
    circuit: QuantumCircuit, target: Target, given: PassOptions, report: CircuitReport
) -> Iterator[tuple[QuantumCircuit, CircuitReport]]:
    """`circuit` where it is, and where the program's result starts, if it needs no swap there."""
    plain = replace(report, after=report.before, layout=None, zero=None)
    starts = [()] if report.layout is None else [(), report.layout.initial]
    for places in starts if given.get("coupling") is None or report.layout is None else ():
        placed, its_report = _moved_to(places, circuit, plain)
        if is_placed(target, placed):
            yield placed, its_report


def _cost(circuit: QuantumCircuit) -> tuple[int, int]:
    """Two-qubit instructions, with a wider gate as six like `ccx`, and then all instructions."""
    wider = (len(step.qubits) > 2 for step in circuit.data if step.is_standard_gate())
    return circuit.num_nonlocal_gates() + 5 * sum(wider), len(circuit.data)


def _moved_to(
    places: Sequence[int] | None, circuit: QuantumCircuit, report: CircuitReport
) -> tuple[QuantumCircuit, CircuitReport]:
    if not places:
        return circuit, report
    layout = moved(report.layout, places)
    blank = blank_like(circuit_to_dag(circuit.copy_empty_like()), layout)
    sites = {old: blank.qubits[places[n]] for n, old in enumerate(circuit.qubits)}
    steps = (move(step, sites) for step in circuit.data)
    return rebuild(blank, steps), replace(report, layout=layout)
