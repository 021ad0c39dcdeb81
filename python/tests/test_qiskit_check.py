"""A mistake in any part of the Qiskit pass's translation is an error, and never a result."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest
from devices import both, device
from qiskit import QuantumCircuit
from qiskit.converters import circuit_to_dag, dag_to_circuit

from regraft import Layout, RegraftError, _qiskit_blocks, _qiskit_builder, qiskit
from regraft._exchange import Exchange
from regraft._left_out import LeftOut
from regraft._qiskit_fit import Fitter
from regraft.qiskit import RegraftPass

LINE = [(0, 1), (1, 0), (1, 2), (2, 1)]
ROUTED = {"coupling": LINE, "layout": "free"}
TARGET = {"target": device(4, cz=both((0, 1), (1, 2), (2, 3))), "layout": "free"}


def sample() -> QuantumCircuit:
    circuit = QuantumCircuit(4, 3)
    failed = circuit.add_var("failed", False)
    circuit.cx([1, 1, 1, 1, 2], [2, 2, 2, 3, 3])
    circuit.measure(1, 0)
    with circuit.if_test((0, 1)):
        circuit.barrier()
        circuit.x(2)
    circuit.measure([2, 3], [1, 1])
    circuit.store(failed, True)
    return circuit


def with_a_loop() -> QuantumCircuit:
    circuit = QuantumCircuit(2, 1)
    failed = circuit.add_var("failed", False)
    with circuit.for_loop(range(3)):
        circuit.cx([0, 0], [1, 1])
        circuit.measure(0, 0)
        with circuit.if_test((0, 1)):
            circuit.break_loop()
        circuit.store(failed, True)
    return circuit


def without(name: str) -> Callable[[QuantumCircuit], QuantumCircuit]:
    def spoil(circuit: QuantumCircuit) -> QuantumCircuit:
        del circuit.data[[it.name for it in circuit.data].index(name)]
        return circuit

    return spoil


def backwards(circuit: QuantumCircuit) -> QuantumCircuit:
    """With the last two measurements, which write one bit, in the other order."""
    *_, a, b = (n for n, it in enumerate(circuit.data) if it.name == "measure")
    circuit.data[a], circuit.data[b] = circuit.data[b], circuit.data[a]
    return circuit


def with_a_far_gate(circuit: QuantumCircuit) -> QuantumCircuit:
    circuit.cz(0, 3)
    return circuit


def sorted_by_wire(graph: tuple[Any, list[Any]]) -> tuple[Any, list[Any]]:
    return graph[0], graph[0].op_nodes()


def reversed_qubits(step: Any) -> Any:  # noqa: ANN401
    return step.replace(qubits=step.qubits[::-1])


# Where the mistake is, what it does to what is returned there, and the circuit and options.
MISTAKES: dict[str, tuple[object, str, Callable[[Any], Any], QuantumCircuit, dict[str, Any]]] = {
    "a wrong wire": (Exchange, "name", lambda it: it.replace("3", "0"), sample(), {}),
    "a block on other qubits": (_qiskit_builder, "move", reversed_qubits, sample(), ROUTED),
    "the last are lost": (
        LeftOut,
        "lost",
        lambda it: sample().qubits[3:4] * len(it),
        sample(),
        ROUTED,
    ),
    "a lost gate": (_qiskit_builder, "rebuild", without("cx"), sample(), ROUTED),
    "a lost measurement": (
        Fitter,
        "fitted",
        lambda it: without("measure")(it) if it.num_vars else it,
        sample(),
        TARGET,
    ),
    "bits out of order": (
        Fitter,
        "fitted",
        lambda it: backwards(it) if it.num_vars else it,
        sample(),
        TARGET,
    ),
    "a gate off the device": (
        Fitter,
        "fitted",
        lambda it: with_a_far_gate(it) if it.num_vars else it,
        sample(),
        TARGET,
    ),
    "a store before a break": (qiskit, "graph_of", sorted_by_wire, with_a_loop(), {}),
    "a store that crosses": (
        _qiskit_blocks,
        "rebuild",
        lambda it: dag_to_circuit(circuit_to_dag(it)),
        with_a_loop(),
        {},
    ),
}


def run(circuit: QuantumCircuit, options: dict[str, Any]) -> QuantumCircuit:
    return RegraftPass(syndromes="free", tries=2000, threads=1, **options)(circuit)


@pytest.mark.parametrize("name", MISTAKES)
def test_a_mistake_is_an_error(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    owner, attribute, spoil, circuit, options = MISTAKES[name]
    run(circuit, options)
    right = getattr(owner, attribute)
    monkeypatch.setattr(owner, attribute, lambda *given: spoil(right(*given)))
    with pytest.raises(RegraftError, match="the pass has a bug"):
        run(circuit, options)


@pytest.mark.parametrize("place", ["record", "moved"])
def test_a_wrong_layout_is_an_error(place: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def wrong(layout: Layout) -> Layout:
        return replace(layout, final=layout.final[::-1])

    right = getattr(qiskit, place)
    if place == "record":
        monkeypatch.setattr(qiskit, place, lambda layout, *rest: right(wrong(layout), *rest))
    else:
        monkeypatch.setattr(qiskit, place, lambda *given: wrong(right(*given)))
        monkeypatch.setattr(qiskit, "onto_better_qubits", lambda *_: [3, 2, 1, 0])
    with pytest.raises(RegraftError, match="layout"):
        run(sample(), TARGET)
