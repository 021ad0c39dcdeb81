"""Unbound angles and phases keep their values, whatever Qiskit makes of their sums."""

import random

import pytest
from devices import device, reloaded
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter, ParameterVector
from qiskit.quantum_info import Operator

from regraft.qiskit import RegraftPass


def optimized(circuit: QuantumCircuit, rules: str | None = None) -> QuantumCircuit:
    circuit.cz([0, 0], [1, 1])
    return RegraftPass(tries=2000, threads=1, rules=rules)(circuit)


def assert_equal_when_bound(result: QuantumCircuit, circuit: QuantumCircuit) -> None:
    values = [0.7 + 0.37 * n for n in range(circuit.num_parameters)]
    assert Operator(result.assign_parameters(values)) == Operator(circuit.assign_parameters(values))


def test_angles_that_are_not_linear_are_not_added() -> None:
    """Qiskit 2.3 adds these wrongly, and 2.6 may never finish binding such a sum."""
    circuit, x, y = QuantumCircuit(2), Parameter("x"), Parameter("y")
    for angle in (angles := [x, 2 / x, y / x, y.sin()]):
        circuit.rz(angle, 0)
    result = optimized(circuit)
    assert {step.params[0] for step in result.data} == set(angles)
    assert_equal_when_bound(result, circuit)


@pytest.mark.parametrize("seed", range(12))
def test_angles_and_the_phase_keep_their_values(seed: int) -> None:
    rng, x, y = random.Random(seed), Parameter("x"), Parameter("y")
    angles = [x, 2 / x, y / x, x * y, -y + 1, x.cos(), (-x).cos(), x.sin() + y, x**2, 3 / (x + y)]
    circuit = QuantumCircuit(2, global_phase=rng.choice(angles))
    for _ in range(8):
        rng.choice([circuit.p, circuit.rz, circuit.ry])(rng.choice(angles), rng.randrange(2))
    circuit.cp(rng.choice(angles), 0, 1)
    assert_equal_when_bound(optimized(circuit, "rz-sx-x-cz"), circuit)


@pytest.mark.parametrize("sign", [0, -1], ids=["alone", "cancelled"])
def test_a_parameter_survives_qpy(sign: int) -> None:
    circuit, angle = QuantumCircuit(2), Parameter("a")
    circuit.p(angle, 0)
    circuit.p(sign and -angle, 0)
    assert_equal_when_bound(reloaded(optimized(circuit)), circuit)


def test_a_parameter_of_a_translated_gate_survives_qpy() -> None:
    circuit = QuantumCircuit(1)
    with circuit.for_loop(range(2)):
        circuit.p(Parameter("a"), 0)
    assert reloaded(RegraftPass(device(1), tries=100)(circuit)).parameters == circuit.parameters


def ansatz(parameters: int) -> QuantumCircuit:
    circuit = QuantumCircuit(2)
    for angle in ParameterVector("t", parameters):
        circuit.sx(0)
        circuit.p(2 * angle, 0)
    return circuit


def test_a_circuit_in_cz_gets_no_phase_that_stalls_compose() -> None:
    result = optimized(circuit := ansatz(120))
    assert len(getattr(result.global_phase, "parameters", ())) < 25
    assert_equal_when_bound(result, circuit)


def test_phase_gates_come_before_the_final_measurements() -> None:
    circuit = ansatz(500)
    circuit.global_phase = 0.3
    result = optimized(circuit.measure_all(inplace=False), "rz-sx-x-cz")
    assert "global_phase" in result.count_ops()
    assert [step.name for step in result.data[-2:]] == ["measure"] * 2
    result.remove_final_measurements()
    assert_equal_when_bound(result, circuit)
