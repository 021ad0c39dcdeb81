"""The Qiskit pass. Operators are compared with `==`, which counts the global phase."""

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Gate, Parameter, ParameterVector
from qiskit.circuit.classical import expr
from qiskit.circuit.library import (
    C3XGate,
    CXGate,
    HamiltonianGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator, random_unitary
from qiskit.synthesis import synth_qft_full
from qiskit.transpiler import CouplingMap, PassManager, generate_preset_pass_manager

from regraft import RegraftError
from regraft.qiskit import RegraftPass

TRIES = 100_000


def optimized(circuit: QuantumCircuit, rules: str | None = None) -> QuantumCircuit:
    return PassManager([RegraftPass(tries=TRIES, rules=rules)]).run(circuit)


@pytest.mark.parametrize(
    ("rules", "basis"), [(None, "h x rz cx"), ("rz-sx-x-cz", "rz sx x cz")], ids=str
)
def test_every_standard_gate_keeps_its_matrix(rules: str | None, basis: str) -> None:
    circuit, rng = QuantumCircuit(4, global_phase=0.7), np.random.default_rng(1)
    for gate in [*get_standard_gate_name_mapping().values(), C3XGate()]:
        if isinstance(gate, Gate):
            bound = gate.base_class(*rng.uniform(-9, 9, len(gate.params)))
            circuit.append(bound, rng.permutation(4)[: gate.num_qubits].tolist())
    result = optimized(circuit, rules)
    assert Operator(result) == Operator(circuit)
    assert set(result.count_ops()) <= {*basis.split(), "xx_plus_yy", "xx_minus_yy"}


@pytest.mark.parametrize("seed", range(5))
def test_random_circuits_keep_their_matrix(seed: int) -> None:
    circuit = random_circuit(5, 12, seed=seed)
    assert Operator(optimized(circuit)) == Operator(circuit)


def test_gates_are_removed_and_reported() -> None:
    circuit = QuantumCircuit(3)
    circuit.ccx(0, 1, 2)
    circuit.rz(np.pi / 4, 0)
    circuit.ccx(0, 1, 2)
    manager = PassManager([RegraftPass(tries=1_000_000)])
    result = manager.run(circuit)
    report = manager.property_set["regraft"]
    assert report.after.two_qubit == result.count_ops().get("cx", 0) < report.before.two_qubit
    assert Operator(result) == Operator(circuit)


def test_unbound_parameters_merge_and_stay_bindable() -> None:
    a, gone, vector = Parameter("a; b"), Parameter("gone"), ParameterVector("θ", 2)
    circuit = QuantumCircuit(2, global_phase=a / 3)
    circuit.rzz(a, 0, 1)
    circuit.rzz(vector[0] / 2 - a + 1, 0, 1)
    circuit.rzz(0.2, 0, 1)
    circuit.rz(gone, 0)
    circuit.rz(-gone, 0)
    for angle in [a * vector[1], a.sin(), abs(a), 1 / a, a**2, a - a]:
        circuit.u(angle, 0.2, vector[1], 1)
    result = optimized(circuit)
    assert result.count_ops()["rzz"] == result.num_nonlocal_gates() == 1
    assert result.parameters == circuit.parameters
    for values in np.random.default_rng(2).uniform(-9, 9, (3, 4)):
        expected = Operator(circuit.assign_parameters(values))
        assert Operator(result.assign_parameters(values)) == expected


def test_registers_and_other_operations_come_back_as_they_were() -> None:
    data, spare, bits = QuantumRegister(2, "data"), QuantumRegister(1, "x"), ClassicalRegister(2)
    circuit = QuantumCircuit(data, spare, bits, name="mine", metadata={"night": 3})
    flag = circuit.add_input("flag", expr.lift(True).type)
    circuit.h(0)
    circuit.append(UnitaryGate(random_unitary(4, seed=1)), [0, 2])
    circuit.append(CXGate(ctrl_state=0), [1, 0])
    circuit.append(Gate("h", 1, []), [0])
    circuit.h(0)
    circuit.measure(2, 1)
    circuit.store(flag, expr.lift(bits[1]))
    with circuit.if_test(flag):
        circuit.x(1)
    with circuit.while_loop((bits, 1)):
        circuit.measure(0, 0)
    circuit.barrier(label="end")
    result = optimized(circuit)
    assert result == circuit
    assert (result.name, result.metadata, result.qregs) == ("mine", {"night": 3}, [data, spare])


def test_a_routed_circuit_keeps_its_layout_and_its_pairs() -> None:
    circuit, line = random_circuit(4, 8, max_operands=3, seed=4), CouplingMap.from_line(4)
    manager = generate_preset_pass_manager(
        optimization_level=1,
        coupling_map=line,
        basis_gates=["rz", "sx", "cx"],
        initial_layout=[2, 0, 3, 1],
        seed_transpiler=1,
    )
    routed = manager.run(circuit)
    manager.post_optimization = PassManager([RegraftPass(tries=TRIES)])
    for result in [manager.run(circuit), RegraftPass(tries=TRIES)(routed)]:
        assert result.layout.final_index_layout() == routed.layout.final_index_layout()
        assert Operator.from_circuit(result) == Operator(circuit)
        assert result.count_ops()["cx"] < routed.count_ops()["cx"]
        for gate in result.get_instructions("cx"):
            assert line.distance(*(result.find_bit(qubit).index for qubit in gate.qubits)) == 1


def test_empty_circuits_and_lists_of_circuits_work() -> None:
    circuits = [QuantumCircuit(), QuantumCircuit(2, 1, global_phase=1)]
    assert PassManager([RegraftPass(coupling=iter([(0, 1)]))]).run(circuits) == circuits


def test_a_circuit_that_may_be_routed_stays_on_its_pairs_without_a_layout() -> None:
    chain = QuantumCircuit(3)
    chain.cx([0, 1, 0], [1, 2, 1])
    assert optimized(chain).count_ops()["cx"] == 3
    assert RegraftPass(tries=TRIES, coupling="all")(chain).count_ops()["cx"] == 2


def test_a_manager_keeps_an_earlier_routing_on_one_way_triangles() -> None:
    edges = [(a, b) for a in range(6) for b in (a + 1, a + 2) if b < 6]
    manager = generate_preset_pass_manager(
        optimization_level=1,
        coupling_map=CouplingMap(edges),
        basis_gates=["rz", "sx", "x", "ecr"],
        seed_transpiler=1,
    )
    routed = manager.run(synth_qft_full(6))
    result = optimized(routed, "rz-sx-x-ecr")
    assert Operator(result) == Operator(routed)
    for gate in result.get_instructions("ecr"):
        assert tuple(result.find_bit(qubit).index for qubit in gate.qubits) in edges


def test_a_pair_that_only_the_coupling_map_has_keeps_its_direction() -> None:
    bridge = QuantumCircuit(3)
    bridge.cx([0, 1, 0, 1], [1, 2, 1, 2])
    result = RegraftPass(tries=100_000, coupling=CouplingMap([(0, 1), (1, 2), (2, 0)]))(bridge)
    assert Operator(result) == Operator(bridge)
    (gate,) = result.get_instructions("cx")
    assert [result.find_bit(qubit).index for qubit in gate.qubits] == [2, 0]


@pytest.mark.parametrize("constant", [-0.5, -2, 0, 0.5])
def test_an_angle_that_has_folded_to_a_constant_keeps_its_parameter(constant: float) -> None:
    x, v, w, y = map(Parameter, "xvwy")
    circuit = QuantumCircuit(1)
    for angle in [constant, x * w + constant, y, x * v + y]:
        circuit.ry(angle, 0)
    circuit.assign_parameters({x: 0}, inplace=True)
    values = {v: 0.1, w: 0.2, y: 0.3}
    result = optimized(circuit).assign_parameters(values)
    assert Operator(result) == Operator(circuit.assign_parameters(values))


def test_gates_in_control_flow_are_held_to_a_list_of_pairs() -> None:
    circuit = QuantumCircuit(3, 1)
    for _ in range(2):
        circuit.cx(0, 1)
        circuit.cx(1, 2)
    with circuit.if_test((0, 1)), circuit.for_loop(range(2)):
        circuit.cx(2, 0)
        circuit.barrier()
    with pytest.raises(RegraftError, match="qubits 0 and 2 share a gate"):
        RegraftPass(tries=TRIES, coupling=CouplingMap.from_line(3))(circuit)
    result = RegraftPass(tries=TRIES, coupling=CouplingMap.from_full(3))(circuit)
    assert [each.qubits for each in result if each.name == "cx"] == [tuple(result.qubits[::-2])]
    assert result[-1] == circuit[-1]


@pytest.mark.parametrize("jump", ["break_loop", "continue_loop"])
def test_a_jump_couples_no_qubits(jump: str) -> None:
    circuit = QuantumCircuit(3, 1)
    with circuit.for_loop(range(3)):
        circuit.cx(0, 1)
        circuit.cx(1, 2)
        with circuit.if_test((0, 1)):
            getattr(circuit, jump)()
    assert RegraftPass(tries=100, coupling=CouplingMap.from_line(3))(circuit) == circuit


@pytest.mark.parametrize("is_coupled", [False, True])
def test_an_operation_needs_a_pair_only_if_it_couples_it(is_coupled: bool) -> None:
    body = QuantumCircuit(2)
    body.pauli("XZ", [0, 1])
    if is_coupled:
        body.cx(0, 1)
    run = RegraftPass(tries=100, coupling=CouplingMap.from_line(3))
    for operation in [body.to_gate(), body.to_gate().inverse(annotated=True)]:
        circuit = QuantumCircuit(3)
        circuit.append(operation, [0, 2])
        if is_coupled:
            with pytest.raises(RegraftError, match="qubits 0 and 2 share a gate"):
                run(circuit)
        else:
            assert run(circuit) == circuit


def test_a_gate_that_cannot_be_opened_yet_needs_its_pairs() -> None:
    for qubits in [2, 3]:
        circuit = QuantumCircuit(qubits)
        circuit.append(
            HamiltonianGate(Operator.from_label("X" * qubits), Parameter("t")), circuit.qubits
        )
        result = RegraftPass(tries=100, coupling=CouplingMap.from_full(3))(circuit)
        assert result.count_ops() == circuit.count_ops()
