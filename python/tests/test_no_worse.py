"""By default a pass keeps a device's gates, and leaves a circuit that it would make worse."""

import pytest
from pytket.circuit import Circuit, OpType
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import Operator

from regraft import pytket, qiskit

TRIES = 30_000


@pytest.mark.parametrize("pair", ["cz", "ecr", "cx"])
def test_qiskit_gets_its_devices_gates_back(pair: str) -> None:
    circuit, basis = QuantumCircuit(4), ["rz", "sx", "x", pair]
    circuit.ccx(0, 1, 2)
    circuit.ccx(0, 1, 3)
    compiled = transpile(circuit, basis_gates=basis, optimization_level=0)
    result = qiskit.RegraftPass(tries=TRIES)(compiled)
    assert set(result.count_ops()) <= set(basis)
    assert result.count_ops()[pair] < compiled.count_ops()[pair]
    assert Operator(result) == Operator(compiled)


def test_qiskit_keeps_what_would_get_worse() -> None:
    ising, ansatz = QuantumCircuit(2, global_phase=0.5), QuantumCircuit(2)
    ising.rzz(0.3, 0, 1)
    ansatz.u(0.1, 0.2, 0.3, 0)
    ansatz.cx(0, 1)
    for circuit in (ising, ansatz):
        assert qiskit.RegraftPass(tries=TRIES)(circuit) == circuit
    named = qiskit.RegraftPass(tries=TRIES, rules="h-x-rz-cx")(ising)
    assert named.count_ops()["cx"] == 2


@pytest.mark.parametrize("width", [2, 300])
def test_pytket_keeps_its_devices_gates_and_what_would_get_worse(width: int) -> None:
    device = Circuit(width).SX(0).CZ(0, 1).SX(1).CZ(0, 1).CZ(0, 1)
    pytket.RegraftPass(tries=TRIES).apply(device)
    assert device.n_gates_of_type(OpType.CZ) == 1
    assert device.n_gates_of_type(OpType.H) == 0
    for circuit in (Circuit(width).ZZPhase(0.3, 0, 1), Circuit(width).U3(0.1, 0.2, 0.3, 0)):
        result = circuit.copy()
        pytket.RegraftPass(tries=TRIES).apply(result)
        assert result == circuit
