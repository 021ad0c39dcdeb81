"""What other tools take an OpenQASM text to mean, and where a result and its input differ.

As a program, it compares each file of a folder of inputs with its result:

    python python/tests/readers.py INPUTS RESULTS
"""

import re
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import cirq
import numpy as np
import pennylane as qml
from braket.circuits import Circuit as BraketCircuit
from braket.circuits import Gate as BraketGate
from braket.default_simulator.openqasm.interpreter import Interpreter
from cirq.contrib.qasm_import.qasm import circuit_from_qasm
from numpy.typing import NDArray
from pytket.passes import DecomposeBoxes
from pytket.qasm.qasm import circuit_from_qasm_str
from pyzx.circuit import Circuit as ZXCircuit
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import Gate
from qiskit.quantum_info import Operator

MOST_SIMULATED_QUBITS = 12
# PyZX rounds each angle to a fraction.
TOLERANCE = 1e-9


@dataclass
class Meaning:
    """A circuit's qubits, and the matrix and the qubits of each gate that has no condition."""

    qubits: list[Any]
    gates: list[tuple[Any, list[Any]]]
    may_omit_idle_qubits: bool = False

    def image(self, qubits: list[Any]) -> NDArray[np.complex128]:
        """What the gates make of one random state of `qubits`."""
        real, imaginary = np.random.default_rng(1).normal(size=(2, *[2] * len(qubits)))
        state = real + 1j * imaginary
        for matrix, on in self.gates:
            axes, count = [qubits.index(qubit) for qubit in on], len(on)
            tensor = np.reshape(matrix, [2] * (2 * count))
            state = np.tensordot(tensor, state, ([*range(count, 2 * count)], axes))
            state = np.moveaxis(state, range(count), axes)
        return np.asarray(state / np.linalg.norm(state))


def qiskit(loads: Callable[[str], QuantumCircuit], text: str) -> Meaning:
    circuit = loads(text)
    circuit.assign_parameters(np.arange(circuit.num_parameters) + 0.4, inplace=True)
    gates = [
        (Operator(it.operation).data, [circuit.find_bit(q).index for q in reversed(it.qubits)])
        for it in circuit.data
        if isinstance(it.operation, Gate)
    ]
    return Meaning([*range(circuit.num_qubits)], gates)


def pytket(text: str) -> Meaning:
    circuit = circuit_from_qasm_str(text, maxwidth=1024)
    DecomposeBoxes().apply(circuit)
    gates = [
        (it.op.get_unitary(), it.qubits)
        for it in circuit.get_commands()
        if it.op.is_gate() and it.op.type.name not in ("Measure", "Reset")
    ]
    return Meaning(circuit.qubits, gates)


def pennylane(text: str) -> Meaning:
    tape = qml.tape.make_qscript(qml.from_qasm3(text))()
    if any(not re.search(rf"qubit\S* {wire.partition('[')[0]};", text) for wire in tape.wires):
        raise ValueError("PennyLane has taken a definition's qubit for one of the file's")
    gates = (it for it in tape.operations if it.wires and not isinstance(it, qml.ops.Conditional))
    return Meaning([*tape.wires], [(it.matrix(), [*it.wires]) for it in gates if it.has_matrix])


def braket_circuit(text: str) -> Meaning:
    circuit, gates = BraketCircuit.from_ir(text), []
    for it in circuit.instructions:
        if isinstance(it.operator, BraketGate) and (on := sorted([*it.control, *it.target])):
            gates.append((BraketCircuit().i(on).add(it).to_unitary(), on))
    return Meaning([*circuit.qubits], gates)


def braket_simulator(text: str) -> Meaning:
    circuit, gates = Interpreter().build_circuit(text), []
    for it in circuit.instructions:
        if it.targets and hasattr(it, "matrix"):
            matrix = np.eye(2 ** len(it.targets), dtype=complex)
            size = len(it.matrix)
            first = size * int("".join(map(str, (0, *it.control_state))), 2)
            matrix[first : first + size, first : first + size] = it.matrix
            gates.append((matrix, [*it.targets]))
    return Meaning([*circuit.qubit_set], gates)


def zx(text: str) -> Meaning:
    circuit, gates = ZXCircuit.from_qasm(text).to_basic_gates(), []
    for it in circuit.gates:
        if type(it).__name__ not in ("Measurement", "Reset", "ConditionalGate"):
            on = [getattr(it, role) for role in ("control", "target") if hasattr(it, role)]
            alone = ZXCircuit(len(on))
            alone.add_gate(it.reposition([int(qubit != on[0]) for qubit in range(circuit.qubits)]))
            gates.append((alone.to_matrix(), on))
    return Meaning([*range(circuit.qubits)], gates)


def google(text: str) -> Meaning:
    circuit = circuit_from_qasm(text)
    gates = filter(cirq.has_unitary, circuit.all_operations())
    return Meaning(
        [*circuit.all_qubits()], [(cirq.unitary(it), [*it.qubits]) for it in gates], True
    )


READERS: dict[str, Callable[[str], Meaning]] = {
    "qiskit-2-strict": partial(qiskit, partial(qasm2.loads, strict=True)),
    "qiskit-2": partial(qiskit, QuantumCircuit.from_qasm_str),
    "qiskit-3": partial(qiskit, qasm3.loads),
    "pytket": pytket,
    "pennylane": pennylane,
    "braket-circuit": braket_circuit,
    "braket-simulator": braket_simulator,
    "pyzx": zx,
    "cirq": google,
}


def verdicts(source: str, result: str) -> dict[str, str]:
    """For each reader that takes `source`: "same", or what is wrong with its `result`."""
    found = {}
    for name, read in READERS.items():
        try:
            before = read(source)
        except Exception:
            continue
        try:
            after = read(result)
        except Exception as error:
            found[name] = f"refused: {error!r:.200}"
        else:
            found[name] = _compare(before, after)
    return found


def _compare(before: Meaning, after: Meaning) -> str:
    old, new = set(before.qubits), set(after.qubits)
    if not (new <= old if before.may_omit_idle_qubits else new == old):
        return f"other qubits: {sorted(old ^ new)}"
    if len(old) > MOST_SIMULATED_QUBITS:
        return "read, and too wide to compare"
    overlap = abs(np.vdot(before.image(before.qubits), after.image(before.qubits)))
    return "same" if abs(overlap - 1) < TOLERANCE else f"other gates: overlap {overlap}"


if __name__ == "__main__":
    inputs, results = map(Path, sys.argv[1:])
    counts: Counter[tuple[str, str]] = Counter()
    for path in sorted(inputs.glob("*.qasm")):
        texts = (it.read_text(encoding="utf-8") for it in (path, results / path.name))
        for reader, verdict in verdicts(*texts).items():
            kind, _, fault = verdict.partition(":")
            counts[reader, kind] += 1
            if fault:
                print(path.name, reader, verdict, flush=True)
    for (reader, kind), count in sorted(counts.items()):
        print(f"{count:5} {reader}: {kind}")
