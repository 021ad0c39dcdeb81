"""Both passes over what the frameworks' own libraries build, with unbound parameters."""

import io
import math
import time
from collections.abc import Callable

import numpy as np
import pytest
from pytket.circuit import Circuit, PauliExpBox, QControlBox
from pytket.passes import DecomposeBoxes
from pytket.pauli import Pauli
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter, ParameterVector, library
from qiskit.quantum_info import Operator, SparsePauliOp
from sympy import Symbol, pi, sqrt

from regraft import RegraftError, pytket, qiskit

LIBRARIES = [None, "rz-sx-x-cz", "rz-sx-x-ecr"]
RING = [[0, 1, 0, 1], [1, 0, 1, 0], [0, 1, 0, 1], [1, 0, 1, 0]]
COST = SparsePauliOp(["ZZI", "IZZ", "XIY"], [math.pi, -0.5, math.pi / 4])
BUILT: dict[str, Callable[[], QuantumCircuit]] = {
    "graph state": lambda: library.GraphStateGate(RING).definition,
    "ry and cz": lambda: library.n_local(3, "ry", "cz", reps=2),
    "rx and iswap": lambda: library.n_local(3, "rx", "iswap", reps=1),
    "two-design": lambda: library.pauli_two_design(3, reps=2, seed=1),
    "hidden linear function": lambda: library.hidden_linear_function(RING),
    "efficient su2": lambda: library.efficient_su2(3, reps=1),
    "excitation preserving": lambda: library.excitation_preserving(3, reps=1, mode="fsim"),
    "zz features": lambda: library.zz_feature_map(3),
    "pauli features": lambda: library.pauli_feature_map(3, paulis=["Y", "XZ"], alpha=math.pi),
    "qaoa": lambda: library.qaoa_ansatz(COST, reps=2),
    "fourier": lambda: library.QFTGate(4).definition,
}


def assert_same_for_any_values(result: QuantumCircuit, circuit: QuantumCircuit) -> None:
    assert result.parameters == circuit.parameters
    values = np.random.default_rng(1).uniform(-4, 4, circuit.num_parameters)
    assert Operator(result.assign_parameters(values)) == Operator(circuit.assign_parameters(values))


@pytest.mark.parametrize("rules", LIBRARIES, ids=str)
@pytest.mark.parametrize("name", BUILT)
def test_qiskits_library_keeps_its_matrices(name: str, rules: str | None) -> None:
    circuit = BUILT[name]()
    assert_same_for_any_values(qiskit.RegraftPass(tries=5_000, rules=rules)(circuit), circuit)


@pytest.mark.parametrize("factor", [math.pi, -math.pi / 4, 2 * math.pi, 1e-9, 1e30 / 3])
def test_multiples_of_a_qiskit_parameter_merge(factor: float) -> None:
    t, circuit = Parameter("t"), QuantumCircuit(2)
    circuit.rzz(factor * t, 0, 1)
    circuit.rzz(math.pi - factor * t, 0, 1)
    circuit.p(min(factor, 7) * t, 0)
    result = qiskit.RegraftPass(tries=100_000)(circuit)
    assert result.num_nonlocal_gates() == 0
    if abs(factor) < 7:
        assert_same_for_any_values(result, circuit)


@pytest.mark.parametrize("rules", LIBRARIES, ids=str)
def test_pytket_angles_may_be_multiples_of_pi(rules: str | None) -> None:
    t = Symbol("t")
    box = PauliExpBox([Pauli.X, Pauli.Y], math.pi * t)
    circuit = Circuit(3).Rz(math.pi, 0).Rx(pi * t + sqrt(2), 1).CRz(-math.pi / 2 * t, 0, 2)
    circuit.add_gate(QControlBox(box), [2, 0, 1])
    DecomposeBoxes().apply(circuit)
    result = circuit.copy()
    pytket.RegraftPass(tries=5_000, rules=rules).apply(result)
    for each in [circuit, result]:
        each.symbol_substitution({t: 0.37})
    np.testing.assert_allclose(result.get_unitary(), circuit.get_unitary(), atol=1e-10)


def test_a_pytket_circuit_in_gates_that_braket_has_too() -> None:
    circuit = Circuit(2).H(0).H(1).CZ(0, 1).Ry(0.3, 1)
    result = circuit.copy()
    pytket.RegraftPass(tries=5_000).apply(result)
    np.testing.assert_allclose(result.get_unitary(), circuit.get_unitary(), atol=1e-10)


@pytest.mark.parametrize(
    "build",
    [
        lambda: library.z_feature_map(300),
        lambda: library.zz_feature_map(100, reps=1, entanglement="linear"),
    ],
    ids=["z", "zz"],
)
def test_a_phase_of_hundreds_of_parameters_is_quickly_made(
    build: Callable[[], QuantumCircuit],
) -> None:
    """The second run starts from a long phase. Summing in halves takes minutes on these."""
    circuit = build()
    start = time.process_time()
    once = qiskit.RegraftPass(tries=100)(circuit)
    for qubit, parameter in enumerate(circuit.parameters):
        once.p(parameter / 3, qubit)
    twice = qiskit.RegraftPass(tries=100)(once)
    assert time.process_time() - start < 60
    assert twice.parameters == circuit.parameters


def test_a_phase_of_thousands_of_parameters_is_quickly_bound() -> None:
    """With a term for each parameter, this takes minutes."""
    circuit = library.n_local(100, "u", "cx", "linear", reps=8)
    result = qiskit.RegraftPass(tries=100)(circuit)
    start = time.process_time()
    bound = result.assign_parameters(np.ones(circuit.num_parameters))
    assert time.process_time() - start < 40
    assert not bound.parameters


def test_a_phase_of_many_kinds_of_term_keeps_its_value() -> None:
    circuit, rng = QuantumCircuit(2), np.random.default_rng(1)
    for index in range(140):
        a = Parameter(f"a{index}")
        angle = [a, -a, 2 * a, -2 * a, a / 3 + 0.1, a.sin(), a * a][index % 7]
        circuit.h(0)
        circuit.p(angle, 0)
        if index % 2:
            circuit.cp(angle, 0, 1)
    result = qiskit.RegraftPass(tries=100)(circuit)
    values = rng.uniform(-4, 4, circuit.num_parameters)
    assert Operator(result.assign_parameters(values)) == Operator(circuit.assign_parameters(values))


def _with_gates_to_remove(circuit: QuantumCircuit) -> QuantumCircuit:
    circuit.cx([0, 0], [1, 1])
    return circuit


@pytest.mark.parametrize(
    "circuit",
    [
        library.z_feature_map(300),
        library.n_local(20, "u", "cx", "linear"),
        library.n_local(40, "h", "cp", "linear"),
        library.zz_feature_map(100, entanglement="linear"),
    ],
    ids=["p", "u", "cp", "products"],
)
def test_rotations_hold_the_phase_of_their_own_parameters(circuit: QuantumCircuit) -> None:
    """Qiskit is slow to compose a phase of many parameters."""
    result = qiskit.RegraftPass(tries=100)(_with_gates_to_remove(circuit))
    assert len(getattr(result.global_phase, "parameters", ())) < 25
    assert set(result.count_ops()) <= {"h", "x", "rz", "p", "cx"}


@pytest.mark.parametrize("rules", [None, "rz-sx-x-cz"])
@pytest.mark.parametrize("cancels", [False, True])
def test_a_result_with_many_parameters_survives_qpy(rules: str | None, cancels: bool) -> None:
    circuit, file = QuantumCircuit(2), io.BytesIO()
    for angle in ParameterVector("x", 1500):
        circuit.h(0)
        circuit.p(2 * angle + 0.1, 0)
        if cancels:
            circuit.p(-2 * angle, 0)
    qpy.dump(qiskit.RegraftPass(tries=100, rules=rules)(_with_gates_to_remove(circuit)), file)
    (result,) = qpy.load(io.BytesIO(file.getvalue()))
    values = np.random.default_rng(1).uniform(-4, 4, circuit.num_parameters)
    assert Operator(result.assign_parameters(values)) == Operator(circuit.assign_parameters(values))


@pytest.mark.parametrize("angle", [math.nan, math.inf])
def test_an_angle_that_is_no_number_is_named(angle: float) -> None:
    circuit = QuantumCircuit(1)
    circuit.rz(angle, 0)
    with pytest.raises(RegraftError, match=f"the angle {angle}"):
        qiskit.RegraftPass(tries=100)(circuit)


def test_a_pytket_circuit_cancels_against_its_inverse() -> None:
    """pytket holds the angle -a as the rounded 4 - a."""
    circuit, rng = Circuit(2), np.random.default_rng(1)
    for first, second in [*rng.uniform(-4, 4, (20, 2)), (0.3, 2**-30)]:
        circuit.CX(0, 1).Rz(first, 1).Rx(second, 0)
    circuit.append(circuit.dagger())
    pytket.RegraftPass(tries=10_000).apply(circuit)
    assert circuit.n_gates == 0
