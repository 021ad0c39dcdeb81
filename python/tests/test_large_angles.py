"""An angle that has not been reduced, as in phase estimation, must not swallow its neighbour."""

import cirq
import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator

import regraft.cirq
from regraft.qiskit import RegraftPass


@pytest.mark.parametrize("angle", [2.0**54, 0.3 * 2**40, -0.3 * 2**50])
@pytest.mark.parametrize("name", ["rz", "cp", "crz"])
def test_qiskit_keeps_the_matrix(name: str, angle: float) -> None:
    circuit = QuantumCircuit(2)
    getattr(circuit, name)(angle, *([1] if name == "rz" else [0, 1]))
    circuit.t([0, 1])
    circuit.cx([0, 0], [1, 1])
    result = RegraftPass(tries=5000, threads=1)(circuit)
    assert result != circuit
    assert np.abs((Operator(result) - Operator(circuit)).data).max() < 1e-12


def test_cirq_keeps_the_matrix() -> None:
    a, b = cirq.LineQubit.range(2)
    rest = cirq.Circuit(cirq.Z(a) ** 0.3, cirq.CX(a, b), cirq.CX(a, b))
    result = regraft.cirq.optimize(cirq.Z(a) ** (2.0**50 + 0.5) + rest, tries=5000, threads=1)
    assert np.allclose(cirq.unitary(result), cirq.unitary(cirq.S(a) + rest), atol=1e-12)
