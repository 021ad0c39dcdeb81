"""Makes Qiskit's circuits of what comes back from an `Exchange`."""

from collections.abc import Iterable
from functools import partial

from qiskit.circuit import CircuitInstruction, Gate, QuantumCircuit, Qubit
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.dagcircuit import DAGCircuit

from regraft._exchange import Angle, Builder
from regraft._qiskit_angles import angles
from regraft._qiskit_check import FileCheck
from regraft._qiskit_layout import blank_like

_STANDARD = get_standard_gate_name_mapping()


def builder_for(
    circuit: QuantumCircuit, dag: DAGCircuit
) -> Builder[Gate, CircuitInstruction, QuantumCircuit]:
    """For the results of `circuit`, whose graph is `dag`."""
    return Builder(
        angles,
        _make_gate,
        CircuitInstruction,
        move,
        lambda layout: blank_like(dag, layout).qubits,
        lambda instructions, layout: rebuild(blank_like(dag, layout), instructions),
        lambda: circuit.data,
        partial(FileCheck, circuit),
    )


def move(step: CircuitInstruction, sites: dict[Qubit, Qubit]) -> CircuitInstruction:
    return step.replace(qubits=[sites[qubit] for qubit in step.qubits])


def _make_gate(name: str, angles: list[Angle]) -> Gate:
    gate = _STANDARD[name]
    return gate.base_class(*angles) if angles else gate


def rebuild(circuit: QuantumCircuit, instructions: Iterable[CircuitInstruction]) -> QuantumCircuit:
    """Fills the empty `circuit` with `instructions`."""
    # Despite its name, `_append` is Qiskit's documented way to skip the checks of `append`.
    append = circuit._append
    for instruction in instructions:
        append(instruction)
    return circuit
