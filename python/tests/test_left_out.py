"""Circuits that are wider than their map, whose idle qubits the program leaves out."""

from collections import Counter
from random import Random

import pytest
from devices import both
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator

from regraft import RegraftError
from regraft.qiskit import RegraftPass


def with_idle_qubits(rng: Random) -> QuantumCircuit:
    """It measures the same bits in each run."""
    circuit = QuantumCircuit(width := rng.randint(4, 6), 4)
    busy = rng.sample(range(width), 3)
    circuit.x(busy[0])
    for turn in range(14):
        (a, b), some = rng.sample(busy, 2), rng.sample(range(width), rng.randint(1, width))
        match rng.randrange(7):
            case 0:
                circuit.delay(turn + 1, rng.randrange(width))
            case 1:
                circuit.barrier(some, label=str(turn))
            case 2:
                circuit.measure(a, 3)
                with circuit.if_test((3, rng.randrange(2))):
                    circuit.barrier(some)
                    circuit.x(b)
            case 3:
                with circuit.if_test((3, 1)):
                    circuit.delay(turn + 1, sorted({a, *some}))
            case 4:
                circuit.swap(a, b)
            case _:
                circuit.cx(a, b)
    circuit.measure(busy, range(3))
    return circuit


def bits(circuit: QuantumCircuit) -> dict[str, int]:
    return dict(AerSimulator(max_parallel_threads=1).run(circuit, shots=2).result().get_counts())


def kept(circuit: QuantumCircuit) -> Counter[tuple[str, int]]:
    steps = (it for it in circuit.data if not it.is_standard_gate())
    return Counter((it.name, len(it.qubits)) for it in steps)


def placed(circuit: QuantumCircuit, width: int) -> QuantumCircuit:
    line = both(*((n, n + 1) for n in range(width - 1)))
    pairs = [(a, b) for a, b in line]
    return RegraftPass(coupling=pairs, layout="free", syndromes="free", tries=2000, threads=1)(
        circuit
    )


@pytest.mark.parametrize("seed", range(30))
def test_each_kept_operation_comes_back_on_its_qubits(seed: int) -> None:
    result = placed(circuit := with_idle_qubits(Random(seed)), 3)
    assert bits(result) == bits(circuit)
    assert kept(result) == kept(circuit)


def test_a_swap_may_change_which_qubit_is_left_out() -> None:
    circuit = QuantumCircuit(5, 4)
    circuit.x(1)
    circuit.cx(1, 2)
    with circuit.if_test((0, 0)):
        circuit.barrier(4, 0, 3, 1)
        circuit.x(4)
    circuit.swap(3, 4)
    circuit.cx([1, 3], [3, 2])
    with circuit.if_test((0, 0)):
        circuit.barrier(4, 0, 3, 1)
        circuit.x(3)
    circuit.measure([1, 2, 3], range(3))
    assert bits(placed(circuit, 4)) == bits(circuit)


@pytest.mark.xfail(raises=RegraftError, strict=True, reason="a known issue")
def test_known_issue_a_block_that_only_waits_on_a_left_out_qubit_is_refused() -> None:
    circuit = QuantumCircuit(3, 1)
    circuit.cx(1, 2)
    with circuit.if_test((0, 1)):
        circuit.delay(1, 0)
    assert kept(placed(circuit, 2)) == kept(circuit)


def test_delays_on_an_idle_qubit_keep_their_order() -> None:
    circuit = QuantumCircuit(3)
    circuit.delay(1, 0)
    circuit.cx(1, 2)
    circuit.barrier()
    circuit.delay(2, 0)
    circuit.delay(3, 0)
    result = placed(circuit, 2)
    idle = result.qubits[result.layout.initial_index_layout()[0]]
    assert [it.params for it in result.data if idle in it.qubits] == [[1], [], [2], [3]]
