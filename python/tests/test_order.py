"""The passes keep the order of measurements, and that of the gates which extract syndromes."""

from pytket import Circuit
from qiskit import QuantumCircuit
from qiskit.transpiler import PassManager

import regraft.pytket
import regraft.qiskit

TRIES = 100_000


def test_the_qiskit_pass_ends_with_the_measurements_in_their_order() -> None:
    circuit = QuantumCircuit(4, 4)
    circuit.h(0)
    circuit.cx([0, 1, 1, 1, 2], [1, 2, 2, 2, 3])
    circuit.measure([2, 0, 3, 1], range(4))
    result = regraft.qiskit.RegraftPass(tries=TRIES)(circuit)
    assert result.count_ops()["cx"] == 3
    assert result.data[-4:] == circuit.data[-4:]


def test_the_qiskit_pass_keeps_a_flag() -> None:
    circuit = QuantumCircuit(2, 1)
    circuit.reset(1)
    circuit.cx([0, 0], [1, 1])
    circuit.measure(1, 0)
    manager = PassManager([regraft.qiskit.RegraftPass(tries=TRIES)])
    assert manager.run(circuit) == circuit
    assert manager.property_set["regraft"].syndrome_gates == 2
    freed = regraft.qiskit.RegraftPass(tries=TRIES, syndromes="free")(circuit)
    assert freed.count_ops() == {"reset": 1, "measure": 1}


def test_the_pytket_pass_keeps_a_flag() -> None:
    for width in (2, 300):
        circuit = Circuit(width, 1).Reset(1).CX(0, 1).CX(0, 1).Measure(1, 0)
        regraft.pytket.RegraftPass(tries=TRIES).apply(circuit)
        assert (circuit.n_gates, circuit.n_2qb_gates()) == (4, 2)
        regraft.pytket.RegraftPass(tries=TRIES, syndromes="free").apply(circuit)
        assert (circuit.n_gates, circuit.n_2qb_gates()) == (2, 0)
