"""The passes keep the order of measurements, and that of the gates which extract syndromes."""

import pytest
from pytket import Circuit
from pytket.circuit import CircBox
from qiskit import QuantumCircuit
from qiskit.circuit import BoxOp, ForLoopOp, Instruction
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


def _read_out() -> QuantumCircuit:
    circuit = QuantumCircuit(1, 1)
    circuit.measure(0, 0)
    return circuit


@pytest.mark.parametrize(
    "measurement",
    [
        BoxOp(_read_out()),
        ForLoopOp(range(3), None, _read_out()),
        _read_out().to_instruction(),
        Instruction("measure_2", 1, 1, []),
    ],
    ids=["box", "loop", "composite", "a device's own"],
)
def test_the_qiskit_pass_keeps_a_flag_however_it_is_measured(measurement: Instruction) -> None:
    circuit = QuantumCircuit(2, 1)
    circuit.reset(1)
    circuit.cx([0, 0], [1, 1])
    circuit.append(measurement, [1], [0])
    assert regraft.qiskit.RegraftPass(tries=TRIES)(circuit) == circuit


def test_the_pytket_pass_keeps_a_flag_that_a_box_measures_and_resets() -> None:
    box = CircBox(Circuit(1, 1).Measure(0, 0).Reset(0))
    for width in (2, 300):
        circuit = Circuit(width, 1).CX(0, 1).CX(0, 1).add_circbox(box, [1, 0])
        regraft.pytket.RegraftPass(tries=TRIES).apply(circuit)
        assert (circuit.n_gates, circuit.n_2qb_gates()) == (3, 2)
