"""The pytket pass leaves no gate off the map, and no circuit worse."""

import pytest
from pytket import Circuit, OpType
from pytket.unit_id import Node

from regraft.pytket import RegraftPass


def test_a_kept_gate_leaves_a_node_that_is_in_no_pair() -> None:
    circuit = Circuit(3).add_gate(OpType.GPI2, 0.3, [0]).CX(1, 2)
    RegraftPass(coupling=[(1, 2), (2, 3)], layout="free", tries=5000).apply(circuit)
    assert {it for command in circuit for it in command.qubits} == {Node(1), Node(2), Node(3)}


@pytest.mark.parametrize("part", [Circuit(2).CU1(0.3, 0, 1), Circuit(2).Ry(0.5, 0).CX(0, 1)])
def test_a_wide_circuit_with_no_gain_is_left(part: Circuit) -> None:
    circuit = Circuit(200).add_circuit(part, [0, 1])
    RegraftPass(tries=5000).apply(result := circuit.copy())
    assert result == circuit
