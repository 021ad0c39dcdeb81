"""A pass keeps a code's flags, whatever operation of the user's own prepares or reads them out."""

from collections.abc import Callable

import pytest
from pytket.circuit import CircBox, Circuit, OpType
from qiskit import QuantumCircuit
from qiskit.circuit import Instruction

import regraft.pytket
from regraft.qiskit import RegraftPass

# Qubit 0 checks 2 and 3. Its two gates with the flag, qubit 1, cancel.
CHECK = [(0, 2), (0, 1), (0, 3), (0, 1)]


def own(*names: str) -> Instruction:
    body = QuantumCircuit(1, int("measure" in names), name="own")
    for name in names:
        getattr(body, name)(*[0] * (1 + (name == "measure")))
    return body.to_instruction()


def nested(inner: Instruction) -> Instruction:
    body = QuantumCircuit(1, inner.num_clbits)
    body.append(inner, body.qubits, body.clbits)
    return body.to_instruction()


def plain(*names: str) -> list[Instruction]:
    return [step.operation for step in own(*names).definition.data]


CASES = {
    "readout": (plain("h"), [own("h", "measure", "h")]),
    "nested readout": (plain("h"), [nested(own("h", "measure"))]),
    "opaque readout": (plain("h"), [Instruction("mx", 1, 1, [])]),
    "readout and reset": (plain("h"), [own("h", "measure", "reset")]),
    "basis change": (plain("h"), [own("h"), *plain("measure")]),
    "preparation": ([own("h")], plain("h", "measure")),
    "reset and preparation": ([own("reset", "h")], plain("h", "measure")),
}


@pytest.mark.parametrize("case", CASES)
def test_qiskits_pass_keeps_the_flags(case: str) -> None:
    circuit, (before, after) = QuantumCircuit(4, 2), CASES[case]

    def on_ancillas(operations: list[Instruction]) -> None:
        for operation in operations:
            for qubit in (0, 1):
                circuit.append(operation, [qubit], [qubit] * operation.num_clbits)

    on_ancillas(before)
    for pair in CHECK:
        circuit.cz(*pair)
    on_ancillas(after)
    assert RegraftPass(tries=3000)(circuit).num_nonlocal_gates() == 4
    assert RegraftPass(tries=3000, syndromes="free")(circuit).num_nonlocal_gates() == 2


@pytest.mark.parametrize("box", [lambda it: it.H(0).Measure(0, 0), lambda it: it.H(0)])
def test_pytkets_pass_keeps_the_flags(box: Callable[[Circuit], Circuit]) -> None:
    circuit, readout = Circuit(4, 2).H(0).H(1), box(Circuit(1, 1))
    for pair in CHECK:
        circuit.CZ(*pair)
    for qubit in (0, 1):
        circuit.add_circbox(CircBox(readout), [qubit, qubit])
        if not readout.n_gates_of_type(OpType.Measure):
            circuit.Measure(qubit, qubit)
    assert regraft.pytket.optimize(circuit, tries=3000).n_2qb_gates() == 4
    assert regraft.pytket.optimize(circuit, tries=3000, syndromes="free").n_2qb_gates() == 2
