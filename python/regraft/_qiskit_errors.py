"""What a target's error rates say of pairs, of circuits, and of where those had best run."""

from collections.abc import Iterable, Iterator
from math import prod

from qiskit.circuit import QuantumCircuit
from qiskit.converters import circuit_to_dag
from qiskit.transpiler import Target
from qiskit.transpiler.passes import VF2PostLayout

from regraft._qiskit_fit import Sites, dead_sites
from regraft._qiskit_target import actions

# The steps that the search may take, which is a fraction of a second.
_MATCHING_STEPS = 1_000_000


def with_errors(
    target: Target, pairs: Iterable[tuple[int, int]]
) -> Iterator[tuple[int, int] | tuple[int, int, float]]:
    """A map of `pairs`, with the errors that `target` has for them and their qubits' readout."""
    gates, qubits = [name for name in target if name != "barrier"], set[int]()
    for a, b in pairs:
        qubits |= {a, b}
        known = (_error(target, name, on) for name in gates for on in ((a, b), (b, a)))
        error = min((it for it in known if it is not None), default=None)
        yield (a, b) if error is None else (a, b, error)
    for qubit in sorted(qubits):
        if error := _error(target, "measure", (qubit,)):
            yield qubit, qubit, error


def success(target: Target, circuit: QuantumCircuit) -> float | None:
    """The chance that no operation fails, with each block run once, if `target` has any errors."""
    errors = [_error(target, step.name, on) for step, on in actions(circuit)]
    return prod(1 - it for it in errors if it) if any(errors) else None


def _error(target: Target, name: str, on: Sites) -> float | None:
    properties = target[name].get(on) if name in target else None
    error = None if properties is None else properties.error
    return error if error is not None and 0 <= error <= 1 else None


def onto_better_qubits(target: Target, circuit: QuantumCircuit) -> list[int] | None:
    """A new place for each qubit, if other live ones run the same operations with a lower error.
    The target must run `circuit` where it is."""
    if not any(on and len(on) == 2 for on in target.qargs or ()):
        return None
    search = VF2PostLayout(_without_dead(target), seed=-1, call_limit=_MATCHING_STEPS)
    search.run(circuit_to_dag(circuit, copy_operations=False))
    if (layout := search.property_set["post_layout"]) is None:
        return None
    found = {circuit.find_bit(it).index: site for it, site in layout.get_virtual_bits().items()}
    idle = iter(sorted(set(range(target.num_qubits)) - set(found.values())))
    return [found[it] if it in found else next(idle) for it in range(target.num_qubits)]


def _without_dead(target: Target) -> Target:
    live, dead = Target(num_qubits=target.num_qubits), dead_sites(target)

    def is_live(on: tuple[int, ...] | None) -> bool:
        return on is None or dead.isdisjoint(map(frozenset, (on, *zip(on))))

    for name in target:
        operation = target.operation_from_name(name)
        if isinstance(operation, type):
            live.add_instruction(operation, name=name)
        elif properties := {on: it for on, it in target[name].items() if is_live(on)}:
            live.add_instruction(operation, properties, name=name)
    return live
