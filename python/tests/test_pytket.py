"""The pytket pass. Unitaries are compared entry by entry, which counts the global phase."""

from itertools import combinations
from unittest.mock import patch

import numpy as np
import pytest
from pytket.circuit import Bit, CircBox, Circuit, OpType, PauliExpBox, Qubit
from pytket.circuit.logic_exp import if_bit
from pytket.passes import DecomposeBoxes, SequencePass
from pytket.pauli import Pauli
from sympy import Symbol, sin

from regraft import RegraftError, _pytket_graph
from regraft.pytket import _GRAPH_STEPS, RegraftPass, optimize

# Gate names, by their numbers of angles and of qubits.
GATES = {
    (1, 0): "Phase",
    (0, 1): "noop H X Y Z S Sdg T Tdg V Vdg SX SXdg",
    (1, 1): "Rx Ry Rz U1",
    (2, 1): "U2 PhasedX",
    (3, 1): "U3 TK1",
    (0, 2): "CX CY CZ CH CS CSdg CSX ECR SWAP ZZMax ISWAPMax",
    (1, 2): "CRx CRy CRz CU1 XXPhase YYPhase ZZPhase",
    (3, 2): "CU3",
    (0, 3): "CCX CSWAP BRIDGE",
}


@pytest.fixture(autouse=True, params=[0, 10**9], ids=["wide", "narrow"])
def _either_listing(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs each test as if its circuit were wide, and as if it were narrow."""
    monkeypatch.setattr("regraft.pytket._GRAPH_STEPS", request.param)


def optimized(circuit: Circuit, rules: str | None = None) -> Circuit:
    result = circuit.copy()
    RegraftPass(tries=100_000, rules=rules).apply(result)
    return result


def assert_same_unitary(a: Circuit, b: Circuit) -> None:
    np.testing.assert_allclose(a.get_unitary(), b.get_unitary(), atol=1e-10)


@pytest.mark.parametrize(
    ("rules", "basis"), [(None, "H X Rz CX"), ("rz-sx-x-cz", "Rz SX X CZ")], ids=str
)
def test_every_known_gate_keeps_its_matrix(rules: str | None, basis: str) -> None:
    circuit, rng = Circuit(3).add_phase(0.3), np.random.default_rng(1)
    for (angles, qubits), names in GATES.items():
        for name in names.split():
            wires = rng.permutation(3)[:qubits].tolist()
            circuit.add_gate(OpType[name], rng.uniform(-5, 5, angles).tolist(), wires)
    result = optimized(circuit, rules)
    assert_same_unitary(result, circuit)
    assert {command.op.type.name for command in result} <= set(basis.split())


def test_no_gate_is_turned_against_its_pair() -> None:
    for (angles, qubits), names in GATES.items():
        for name in sorted(set(names.split()) - {"SWAP", "ISWAPMax"}) if qubits == 2 else []:
            circuit = Circuit(2).add_gate(OpType[name], [0.3] * angles, [0, 1])
            result = circuit.copy()
            RegraftPass(tries=0, coupling="input").apply(result)
            pairs = {tuple(it.qubits) for it in result if len(it.qubits) == 2}
            assert pairs == {tuple(circuit.qubits)}, name


def test_angles_that_pytket_describes_alike_stay_apart() -> None:
    circuit = Circuit(2).Rz(0.3, 0).Rz(0.3000001, 1).CX(0, 1).CX(0, 1)
    assert len({it.op.get_name() for it in circuit}) == 2
    assert_same_unitary(optimized(circuit), circuit)


@pytest.mark.parametrize(("width", "stride", "walks"), [(400, 2, 0), (100, 1, 1)])
def test_the_graph_is_read_for_a_deep_circuit_and_not_for_a_shallow_one(
    monkeypatch: pytest.MonkeyPatch, width: int, stride: int, walks: int
) -> None:
    monkeypatch.setattr("regraft.pytket._GRAPH_STEPS", _GRAPH_STEPS)
    circuit = Circuit(width)
    for step in range(0, 2000 * stride, stride):
        circuit.CX(step % width, (step + 1) % width)
    result = circuit.copy()
    with patch.object(_pytket_graph, "walk", wraps=_pytket_graph.walk) as walk:
        RegraftPass(tries=0, rules="h-x-rz-cx").apply(result)
    assert (walk.call_count, result) == (walks, circuit)


def test_the_function_gives_what_the_pass_does_and_leaves_its_circuit() -> None:
    circuit = Circuit(2).Rz(0.3, 0).Rz(0.3000001, 1).Phase(0.2).CX(0, 1).CX(0, 1)
    before = circuit.copy()
    assert optimize(circuit, tries=100_000) == optimized(before) != before
    assert circuit == before
    best = Circuit(2).ISWAPMax(0, 1)
    assert optimize(best, tries=0).H(0) != best


def test_symbols_merge() -> None:
    a, b = Symbol("a"), Symbol("gamma")
    circuit = Circuit(2).ZZPhase(a / 2 + 0.1, 0, 1).ZZPhase(b - a, 0, 1).Ry(2 * sin(a) * b, 0)
    result = optimized(circuit)
    assert result.n_2qb_gates() == 1
    for each in [circuit, result]:
        each.symbol_substitution({a: 2.7, b: -1.3})
    assert_same_unitary(result, circuit)


def test_an_implicit_permutation_is_kept() -> None:
    circuit = Circuit(3).H(0).SWAP(0, 1).CX(1, 2).SWAP(1, 2).T(2).CX(0, 2).CX(0, 2)
    circuit.replace_SWAPs()
    result = optimized(circuit)
    assert result.n_2qb_gates() == 1
    assert result.implicit_qubit_permutation() == circuit.implicit_qubit_permutation()
    assert_same_unitary(result, circuit)


def test_units_and_other_operations_come_back_as_they_were() -> None:
    circuit = Circuit("mine")
    a, b = Qubit("grid", 1, 2), Qubit("node", 7)
    circuit.add_qubit(a)
    circuit.add_qubit(b)
    bits = circuit.add_c_register("c", 3)
    circuit.qubit_create(a)
    circuit.H(a).add_barrier([a, b]).H(a).Rz(0.5, a, opgroup="tuned").Measure(a, bits[0])
    circuit.X(b, condition=if_bit(bits[0])).add_circbox(CircBox(Circuit(2).CX(0, 1)), [a, b])
    circuit.add_c_and(bits[0], bits[1], bits[2]).Reset(b).Measure(b, Bit("c", 1))
    circuit.add_conditional_barrier([a], [bits[2]], 1, "")
    circuit.qubit_discard(b)
    assert optimized(circuit) == circuit


def test_it_composes_with_other_passes() -> None:
    box = CircBox(Circuit(2).CX(0, 1).T(0))
    circuit = Circuit(2).add_circbox(box, [0, 1]).add_circbox(box, [0, 1])
    assert SequencePass([DecomposeBoxes(), RegraftPass(tries=10_000)]).apply(circuit)
    assert circuit == Circuit(2).Rz(0.5, 0).add_phase(0.25)


def test_angles_that_print_alike_stay_apart() -> None:
    angles = [0.3 + step * 1e-9 for step in range(1500)]
    circuit = Circuit(1)
    for angle in angles:
        circuit.Rz(angle, 0).add_barrier([0])
    result = [command.op.params for command in optimized(circuit) if command.op.is_gate()]
    np.testing.assert_allclose(np.ravel(result), angles, rtol=0, atol=1e-14)


def test_measurements_resets_and_barriers_stay_in_place() -> None:
    circuit = Circuit(3, 2).H(0).Measure(0, 1).H(0).Reset(1).Rz(0.1, 1).Measure(2, 1).CX(2, 0)
    circuit.add_barrier([2, 0], [0], "x").CX(2, 0).Measure(2, 1).add_barrier([1], [], "x")
    circuit.qubit_create(Qubit(0))
    circuit.qubit_discard(Qubit(1))
    assert optimized(circuit) == circuit


def test_a_failure_leaves_the_circuit_as_it_was() -> None:
    circuit = Circuit(2).ZZPhase(0.3, 0, 1)
    with pytest.raises(RegraftError, match="missing"):
        RegraftPass(rules="missing.rules").apply(circuit)
    assert circuit == Circuit(2).ZZPhase(0.3, 0, 1)


@pytest.mark.parametrize(
    ("register", "triangle", "left"), [("q", False, 3), ("q", True, 6), ("node", True, 6)]
)
def test_a_circuit_that_may_be_routed_stays_on_its_pairs(
    register: str, triangle: bool, left: int
) -> None:
    circuit = Circuit()
    q = circuit.add_q_register(register, 6)
    circuit.CX(q[0], q[1]).CX(q[1], q[2]).CX(q[0], q[1])
    for a, b in [(3, 4), (4, 5), (5, 3)] if triangle else []:
        circuit.CX(q[a], q[b]).Rz(0.1, q[b]).Rx(0.1, q[b]).Rx(0.1, q[a])
    free = circuit.copy()
    RegraftPass(tries=100_000).apply(circuit)
    RegraftPass(tries=100_000, coupling="all").apply(free)
    assert (circuit.n_2qb_gates(), free.n_2qb_gates()) == (left, 5 if triangle else 2)


@pytest.mark.parametrize(("register", "is_kept"), [("q", False), ("node", True)])
def test_a_placed_circuit_stays_on_pairs_that_no_chip_has(register: str, is_kept: bool) -> None:
    circuit = Circuit()
    q = circuit.add_q_register(register, 15)
    circuit.CX(q[0], q[1]).CX(q[1], q[2]).CX(q[0], q[1])
    for a, b in combinations(range(3, 15), 2):
        circuit.CX(q[a], q[b]).add_barrier([q[a], q[b]])
    RegraftPass(tries=100_000).apply(circuit)
    assert circuit.n_2qb_gates() == 66 + (3 if is_kept else 2)


@pytest.mark.parametrize("is_conditioned", [False, True])
def test_a_shot_number_keeps_the_wire_that_it_does_not_name(is_conditioned: bool) -> None:
    circuit = Circuit(2, 1).CX(0, 1)
    register = circuit.add_c_register("n", 32)
    circuit.get_job_shot_num(register, **({"condition": Bit(0)} if is_conditioned else {}))
    assert Circuit.from_dict(optimized(circuit).to_dict()) == circuit


@pytest.mark.parametrize("is_boxed", [False, True])
def test_conditioned_gates_are_held_to_a_list_of_pairs(is_boxed: bool) -> None:
    circuit = Circuit(3, 1).CX(0, 1)
    if is_boxed:
        box = CircBox(Circuit(3).CX(1, 0).add_barrier([0, 1, 2]))
        circuit.add_circbox(box, [0, 2, 1], condition_bits=[0], condition_value=1)
    else:
        circuit.CX(2, 0, condition_bits=[0], condition_value=1)
    with pytest.raises(RegraftError, match="qubits 0 and 2 share a gate"):
        RegraftPass(tries=100, coupling=[(0, 1), (1, 2)]).apply(circuit)
    result = circuit.copy()
    RegraftPass(tries=100, coupling=[(0, 1), (2, 0)]).apply(result)
    assert result == circuit


def test_rotations_of_several_qubits_need_no_pair() -> None:
    circuit = Circuit(3).add_gate(OpType.NPhasedX, [0.1, 0.2], [0, 1, 2])
    if hasattr(OpType, "TwinPhasedX"):
        circuit.add_gate(OpType.TwinPhasedX, [0.1, 0.2], [0, 2])
    circuit.add_pauliexpbox(PauliExpBox([Pauli.Z, Pauli.I], 0.3), [0, 2])
    run, result = RegraftPass(tries=100, coupling=[(0, 1), (1, 2)]), circuit.copy()
    run.apply(result)
    assert result == circuit
    with pytest.raises(RegraftError, match="qubits 0 and 2 share a gate"):
        run.apply(Circuit(3).add_pauliexpbox(PauliExpBox([Pauli.Z, Pauli.Z], 0.3), [0, 2]))
