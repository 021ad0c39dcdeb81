"""Where the qubits of a pytket circuit start if its layout is free."""

import numpy as np
import pytest
from pytket import Circuit
from pytket.architecture import Architecture, RingArch
from pytket.predicates import CompilationUnit, ConnectivityPredicate
from pytket.unit_id import Node
from test_pytket_maps import assert_equal_through_maps, free

from regraft.pytket import optimize


@pytest.mark.parametrize("register", ["data", "q", "node"])
def test_no_qubit_moves_without_a_map_or_a_record(register: str) -> None:
    circuit = Circuit()
    a, b, c, d = circuit.add_q_register(register, 4).to_list()
    for number, qubit in enumerate((a, b, c, d)):
        circuit.Ry(0.1 + 0.2 * number, qubit)
    circuit.SWAP(a, b).CX(b, c).SWAP(c, d).CX(b, c).Rx(0.3, b).CX(a, b)
    results = [optimize(circuit, layout="free", tries=20_000, threads=1)]
    if register != "node":
        results.append(circuit.copy())
        free(None).apply(results[-1])
    assert all(np.allclose(it.get_unitary(), circuit.get_unitary()) for it in results)


@pytest.mark.parametrize("is_a_triangle", [False, True])
@pytest.mark.parametrize("register", ["ringNode", "q", "data"])
def test_a_circuit_comes_back_on_the_nodes_of_its_map(register: str, is_a_triangle: bool) -> None:
    circuit, nodes = Circuit(), [Node(register, it) for it in (0, 2, 4)]
    for node in nodes:
        circuit.add_qubit(node)
    circuit.H(nodes[0]).CX(nodes[0], nodes[1]).CX(nodes[1], nodes[2])
    if is_a_triangle:
        circuit.Ry(0.3, nodes[2]).CX(nodes[2], nodes[0])
    ring = [pair for a in range(6) for pair in ((a, (a + 1) % 6), ((a + 1) % 6, a))]
    fits = ConnectivityPredicate(RingArch(6) if register == "ringNode" else Architecture(ring))
    free(ring).apply(unit := CompilationUnit(circuit))
    assert fits.verify(unit.circuit)
    assert_equal_through_maps(unit, circuit)
    assert fits.verify(optimize(circuit, coupling=ring, layout="free", tries=2000))
