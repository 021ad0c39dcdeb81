"""Seeded programs, some transpiled by Qiskit, that cross the pass's options. Each measures the same
bits in every run, and none may be refused."""

from random import Random
from typing import Any

import pytest
from devices import both, device, first
from qiskit import QuantumCircuit, transpile
from test_left_out import bits

from regraft.qiskit import RegraftPass

LINE = both(*((n, n + 1) for n in range(4)))
TARGET = device(5, cz=LINE, reset=first(5), delay=first(5))


def add_steps(circuit: QuantumCircuit, rng: Random, on: list[int], count: int) -> None:
    """Blocks have two qubits, so that they can be routed."""
    for _ in range(count):
        (a, b), bit = rng.sample(on, 2), rng.randrange(3)
        match rng.randrange(12 if len(on) > 2 else 8):
            case 0:
                circuit.x(a)
            case 1:
                circuit.swap(a, b)
            case 2:
                circuit.rzz(rng.random(), a, b)
            case 3:
                circuit.measure(a, bit)
            case 4:
                rng.choice([circuit.reset, circuit.barrier, circuit.t])(a)
            case 5 | 6 | 7:
                circuit.cx(a, b)
            case 8:
                circuit.ccx(*rng.sample(on, 3))
            case 9:
                with circuit.for_loop(range(2)):
                    add_steps(circuit, rng, [a, b], 4)
            case _:
                with circuit.if_test((bit, rng.randrange(2))):
                    add_steps(circuit, rng, [a, b], rng.randint(1, 4))


@pytest.mark.filterwarnings("ignore:.*keeps its layout")
@pytest.mark.parametrize("seed", range(24))
def test_a_result_measures_the_same_bits(seed: int) -> None:
    rng, circuit = Random(seed), QuantumCircuit(5, 8)
    circuit.x(rng.sample(on := rng.sample(range(5), rng.randint(3, 5)), 2))
    add_steps(circuit, rng, on, 16)
    circuit.measure(on, range(3, 3 + len(on)))
    options: dict[str, Any] = {"layout": "free", "syndromes": "free"}
    if is_transpiled := seed % 2:
        level = rng.randrange(3)
        circuit = transpile(circuit, target=TARGET, optimization_level=level, seed_transpiler=seed)
        options = rng.choice([options, {}])
    options |= rng.choice([{"target": TARGET}, {"coupling": LINE}, {}, {"coupling": "all"}])
    options |= rng.choice([{}, {"zero": "resets"}, {"zero": "resets" if is_transpiled else "all"}])
    assert bits(RegraftPass(tries=3000, threads=1, **options)(circuit)) == bits(circuit)
