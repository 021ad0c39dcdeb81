"""Targets that run `rzz` or `rxx` by any angle, judged by Qiskit's own simulator."""

import math
from pathlib import Path
from types import ModuleType

import pytest
from qiskit import QuantumCircuit, qasm2, qasm3, transpile
from qiskit.circuit import Gate, IfElseOp, Parameter
from qiskit.circuit.library import CZGate, RXGate, RXXGate, RZGate, RZZGate, SXGate, XGate
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap, Target

import regraft
from regraft.qiskit import RegraftPass

ANY = Parameter("any")
BASES = pytest.mark.parametrize(
    ("basis", "library"),
    [
        ("rz sx x cz rzz", "rz-sx-x-cz-rzz"),
        ("rz sx x rx cz rzz", "rz-sx-x-rx-cz-rzz"),
        ("rz rx ry rzz", "rz-rx-rzz"),
        ("rz r rxx", "rz-rx-rxx"),
        ("rz rx cz", "rz-rx-cz"),
    ],
)


def assert_runs_on(target: Target, circuit: QuantumCircuit) -> None:
    for step in circuit.data:
        on = tuple(circuit.find_bit(qubit).index for qubit in step.qubits)
        assert target.instruction_supported(step.name, on), step
        if step.name in ("rzz", "rxx") and not step.is_parameterized():
            assert 0 < step.params[0] <= math.pi / 2 + 1e-12


@BASES
def test_a_target_gets_its_own_gates_in_range_and_with_the_same_phase(
    basis: str, library: str
) -> None:
    target = Target.from_configuration(basis.split(), 5, CouplingMap.from_line(5))
    routed = transpile(random_circuit(5, 10, seed=4), target=target, seed_transpiler=1)
    optimizer = RegraftPass(target, tries=300_000)
    result = optimizer(routed)
    assert optimizer.property_set["regraft"].library == library
    assert_runs_on(target, result)
    assert result.num_nonlocal_gates() < routed.num_nonlocal_gates()
    assert Operator(result) == Operator(routed)


def test_a_target_that_lacks_rzz_on_a_pair_gets_only_cz() -> None:
    target = Target.from_configuration(["rz", "sx", "x", "cz"], 3, CouplingMap.from_line(3))
    circuit = QuantumCircuit(3)
    circuit.rzz(Parameter("a"), 0, 1)
    target.add_instruction(circuit.data[0].operation, {(0, 1): None, (1, 0): None})
    circuit.cp(0.3, 1, 2)
    optimizer = RegraftPass(target, tries=10_000)
    assert_runs_on(target, optimizer(circuit))
    assert optimizer.property_set["regraft"].library == "rz-sx-x-cz"


def pair_target(*gates: Gate, bounded: str = "") -> Target:
    """The gate that is `bounded` takes angles from 0 to pi/2."""
    target = Target(num_qubits=2)
    for gate in gates:
        sites = [(0,), (1,)] if gate.num_qubits == 1 else [(0, 1)]
        bounds = [(0, math.pi / 2)] if gate.name == bounded else None
        target.add_instruction(gate, dict.fromkeys(sites), angle_bounds=bounds)
    return target


def test_a_rotation_at_one_angle_calls_for_no_library() -> None:
    target = pair_target(RZGate(ANY), RXGate(ANY), RXXGate(math.pi / 2))
    with pytest.raises(regraft.RegraftError, match="the target needs"):
        RegraftPass(target)


def test_a_target_with_only_a_bounded_rotation_gets_it_in_range() -> None:
    target, circuit = (
        pair_target(RZGate(ANY), RXGate(ANY), RZZGate(ANY), bounded="rzz"),
        QuantumCircuit(2),
    )
    circuit.rzz(-0.4, 1, 0)
    circuit.h(0)
    circuit.cx(0, 1)
    result = RegraftPass(target, tries=10_000)(circuit)
    assert_runs_on(target, result)
    assert Operator(result) == Operator(circuit)


def test_an_rzz_in_a_branch_is_held_to_its_range_too() -> None:
    target = pair_target(RZGate(ANY), SXGate(), XGate(), CZGate(), RZZGate(ANY), bounded="rzz")
    target.add_instruction(IfElseOp, name="if_else")
    circuit, branch = QuantumCircuit(2, 1), QuantumCircuit(2)
    branch.rzz(-0.4, 0, 1)
    circuit.if_test((0, 1), branch, [0, 1], [])
    circuit.rzz(-0.4, 0, 1)
    result = RegraftPass(target, tries=10_000)(circuit)
    (block,) = result.get_instructions("if_else")[0].operation.blocks
    assert result.count_ops()["rzz"] == 1
    assert Operator(block) == Operator(branch)
    for each in result, block:
        assert_runs_on(target, each)


def test_unbound_angles_merge() -> None:
    target = Target.from_configuration(["rz", "r", "rxx"], 2)
    circuit, a, b = QuantumCircuit(2), Parameter("a"), Parameter("b")
    circuit.rxx(a, 0, 1)
    circuit.rx(a, 0)
    circuit.rxx(b, 1, 0)
    result = RegraftPass(target, tries=30_000)(circuit)
    assert result.num_nonlocal_gates() == 1
    values = {a: 0.3, b: 0.5}
    assert Operator(result.assign_parameters(values)) == Operator(circuit.assign_parameters(values))


@pytest.mark.parametrize("rules", ["rz-sx-x-rx-cz-rzz", "rz-rx-rzz", "rz-rx-rxx"])
@pytest.mark.parametrize("version", [qasm2, qasm3])
def test_qiskit_reads_a_result_whose_input_had_no_such_gate(
    rules: str, version: ModuleType, tmp_path: Path
) -> None:
    circuit = QuantumCircuit(3)
    circuit.ccx(0, 1, 2)
    circuit.crz(4.1, 0, 2)
    (source := tmp_path / "a.qasm").write_text(version.dumps(circuit))
    (report,) = regraft.optimize(source, tmp_path / "out", rules=rules, tries=30_000).circuits
    result = version.loads(report.output.read_text())
    assert result.num_nonlocal_gates() <= 6
    assert Operator(result).equiv(Operator(circuit))
