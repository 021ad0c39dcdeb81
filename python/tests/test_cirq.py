"""`regraft.cirq`, judged by Cirq's simulator and by Qualtran's own meaning of a bloq."""

import random
from collections.abc import Callable
from typing import Any, TypedDict

import cirq
import numpy as np
import pytest
import sympy
from qualtran import BloqBuilder, QUInt
from qualtran.bloqs.arithmetic import Add, LessThanEqual
from qualtran.bloqs.basic_gates import CNOT, CSwap, OneEffect, OneState
from qualtran.bloqs.data_loading.qrom import QROM
from qualtran.bloqs.mcmt import And
from qualtran.bloqs.mod_arithmetic import CModMulK, ModAdd

from regraft import RegraftError
from regraft._exchange import Angle
from regraft.cirq import optimize, optimize_bloq

QUBITS = cirq.LineQubit.range(4)
A, B, C, D = QUBITS


class Quick(TypedDict):
    tries: int
    threads: int


QUICK = Quick(tries=20_000, threads=1)
X, Y = sympy.symbols("x y")


def wide(circuit: cirq.AbstractCircuit) -> int:
    return sum(len(it.qubits) > 1 for it in circuit.all_operations())


def gates(angle: Angle) -> list[cirq.Gate]:
    return [
        *(cirq.X, cirq.Y, cirq.Z, cirq.H, cirq.S, cirq.T**-1, cirq.I, cirq.H**0.3),
        *(kind**angle for kind in (cirq.X, cirq.Y, cirq.Z, cirq.XX, cirq.YY, cirq.ZZ)),
        *(cirq.rx(angle), cirq.rz(angle), cirq.ms(0.4), cirq.CZ**angle, cirq.CX**angle),
        cirq.CZPowGate(exponent=1, global_shift=0.3),
        cirq.PhasedXPowGate(phase_exponent=0.2, exponent=angle, global_shift=0.1),
        cirq.PhasedXZGate(x_exponent=angle, z_exponent=0.7, axis_phase_exponent=0.1),
        *(cirq.CX, cirq.CZ, cirq.SWAP, cirq.ISWAP, cirq.ISWAP**-1, cirq.CCX, cirq.CCZ, cirq.CSWAP),
        *(cirq.Y.controlled(), cirq.H.controlled(), cirq.H.controlled(control_values=[0])),
        *(cirq.FSimGate(0.1, 0.2), cirq.GlobalPhaseGate(1j), cirq.IdentityGate(2)),
    ]


@pytest.mark.parametrize("rules", ["auto", "rz-sx-x-ecr", "rz-rx-rzz", "rz-rx-rxx"])
@pytest.mark.parametrize("angle", [0.37, 2 * X + 0.5, X * Y])
def test_every_gate_keeps_its_matrix_with_its_phase(angle: Angle, rules: str) -> None:
    rng, kinds = random.Random(rules), gates(angle)
    rng.shuffle(kinds)
    circuit = cirq.Circuit(it.on(*rng.sample(QUBITS, cirq.num_qubits(it))) for it in kinds)
    circuit.append([cirq.CX(A, B), cirq.CX(A, B)] * 9)
    result = optimize(circuit, rules=rules, coupling="all", **QUICK)
    assert result != circuit
    bound = (cirq.resolve_parameters(it, {X: 0.3, Y: -1.1}) for it in (circuit, result))
    before, after = map(cirq.unitary, bound)
    np.testing.assert_allclose(after, before, atol=1e-9)


def test_a_qubit_whose_gates_all_cancel_stays() -> None:
    result = optimize(cirq.FrozenCircuit(cirq.CX(A, B), cirq.CX(A, B)), **QUICK)
    assert wide(result) == 0
    assert result.all_qubits() == {A, B}
    assert optimize(cirq.Circuit(), **QUICK) == cirq.Circuit()


def test_nothing_crosses_measurements_conditions_subcircuits_ignored_tags_or_qutrits() -> None:
    pair, qutrit = cirq.CX(A, B), cirq.LineQid(9, dimension=3)
    fences = [
        cirq.measure(A, B, key="m"),
        cirq.X(A).with_classical_controls("m"),
        cirq.CircuitOperation(cirq.FrozenCircuit(cirq.H(A), cirq.measure(A, key="n"))),
        cirq.Z(A).with_tags("keep"),
        cirq.Z(A).controlled_by(qutrit),
    ]
    circuit = cirq.Circuit([cirq.CX(C, D)] * 2, ([pair, it] for it in fences), pair)
    circuit.append([cirq.XPowGate(dimension=3).on(qutrit), cirq.X(D).with_classical_controls("m")])
    context = cirq.TransformerContext(tags_to_ignore=("keep",))
    result = optimize(circuit, context=context, **QUICK)
    on_a = [[it for it in each.all_operations() if A in it.qubits] for each in (circuit, result)]
    assert on_a[0] == on_a[1]
    assert wide(result) == wide(circuit) - 2
    assert cirq.Simulator(seed=1).run(result).records["m"].tolist() == [[[0, 0]]]


def test_pairs_are_kept_and_bad_options_refused() -> None:
    chain = cirq.Circuit(cirq.CX(A, B), cirq.CX(B, C), cirq.CX(A, B), cirq.CX(B, C))
    line = [frozenset(it) for it in ((A, B), (B, C), (C, D))]
    assert wide(optimize(chain, pairs=line, **QUICK)) == 4
    assert wide(optimize(chain, pairs=[*line, (A, C)], **QUICK)) == 1
    bad: list[dict[str, Any]] = [
        {"pairs": line[:1]},
        {"layout": "free"},
        {"pairs": line, "coupling": "all"},
    ]
    for options in bad:
        with pytest.raises(RegraftError):
            optimize(chain, **options, tries=1)


def test_only_clean_qubits_are_taken_for_0() -> None:
    circuit = cirq.Circuit(cirq.H(B), cirq.CX(A, B), cirq.T(B), cirq.CX(C, B))
    assert [wide(optimize(circuit, clean=it, **QUICK)) for it in ([], [A], [A, C, D])] == [2, 1, 0]


def borrowing_a_one() -> object:
    builder = BloqBuilder()
    one, target = builder.add(OneState()), builder.add_register("x", 1)
    one, target = builder.add(CNOT(), ctrl=one, target=target)
    builder.add(OneEffect(), q=one)
    return builder.finalize(x=target)


BLOQS: dict[str, tuple[Any, Callable[[int, int], dict[str, Any]], int]] = {
    "add": (Add(QUInt(3)), lambda a, b: {"a": a, "b": b}, 8),
    "compare": (LessThanEqual(2, 2), lambda a, b: {"x": a, "y": b, "target": 0}, 4),
    "modular add": (ModAdd(3, 7), lambda a, b: {"x": a, "y": b}, 7),
    "multiply": (CModMulK(QUInt(2), 2, 3), lambda a, b: {"ctrl": b % 2, "x": a}, 3),
    "table": (QROM.build_from_data([3, 1, 0, 2]), lambda a, b: {"selection": a, "target0_": b}, 4),
    "swap": (CSwap(2), lambda a, b: {"ctrl": a % 2, "x": a, "y": b}, 4),
    "and": (And(0, 1), lambda a, b: {"ctrl": np.array([a, b])}, 2),
    "effect": (borrowing_a_one(), lambda a, _: {"x": a}, 2),
}


def basis_state(registers: dict[str, Any], values: dict[str, Any], qubits: list[cirq.Qid]) -> int:
    bits: dict[cirq.Qid, int] = {}
    for name, register in registers.items():
        for row, value in zip(
            register.reshape(-1, register.shape[-1]), np.ravel(values[name]), strict=True
        ):
            bits |= {it: int(value) >> place & 1 for place, it in enumerate(reversed(row))}
    return cirq.big_endian_bits_to_int(bits.get(it, 0) for it in qubits)


@pytest.mark.parametrize("name", BLOQS)
def test_a_bloq_acts_on_a_superposition_as_it_does_classically(name: str) -> None:
    bloq, named, size = BLOQS[name]
    result = optimize_bloq(bloq, **QUICK)
    assert all(
        type(it).__module__.startswith("cirq")
        for it in (op.gate or op for op in result.circuit.all_operations())
    )
    qubits, rng = sorted(result.circuit.all_qubits()), np.random.default_rng(1)
    start, end = np.zeros((2, 2 ** len(qubits)), complex)
    names = [it.name for it in bloq.signature.rights()]
    for a, b in np.ndindex(size, size):
        inputs, amplitude = named(a, b), rng.normal() + 1j * rng.normal()
        outputs = dict(zip(names, bloq.call_classically(**inputs), strict=True))
        start[basis_state(result.inputs, inputs, qubits)] += amplitude
        end[basis_state(result.outputs, outputs, qubits)] += amplitude
    for seed in range(3):
        simulator = cirq.Simulator(seed=seed, dtype=np.complex128, split_untangled_states=False)
        run = simulator.simulate(result.circuit, initial_state=start / np.linalg.norm(start))
        assert abs(np.vdot(run.final_state_vector, end)) == pytest.approx(np.linalg.norm(end))


@pytest.mark.parametrize("pairs", [[], [(A, B), (B, C)]])
def test_pairs_that_all_miss_the_circuit_allow_no_gate(pairs: list[tuple[cirq.Qid, ...]]) -> None:
    inside = cirq.CircuitOperation(cirq.FrozenCircuit(cirq.CZ(A, C)))
    for gate in (cirq.CZ(A, C), inside):
        with pytest.raises(RegraftError, match=r"joins q\(0\), q\(2\)"):
            optimize(cirq.Circuit(gate), pairs=pairs, **QUICK)
    apart = cirq.Circuit(cirq.H(A), cirq.H(C), cirq.measure(A, C))
    assert optimize(apart, pairs=pairs, **QUICK) == apart


def test_a_bloqs_ancillas_are_known_to_be_0_and_used_again() -> None:
    bloq = CModMulK(QUInt(4), 7, 13)
    result = optimize_bloq(bloq, **QUICK)
    assert result.report.zero is not None
    assert len(result.clean) < 20
    assert result.report.after.two_qubit < result.report.before.two_qubit
    with pytest.raises(RegraftError, match="is a symbol"):
        optimize_bloq(Add(QUInt(X)))


@pytest.mark.parametrize(("gate", "left"), [(cirq.CZ, 0), (cirq.CNOT, 1)])
def test_a_clean_qubit_stays_known_across_a_conditioned_cz(gate: cirq.Gate, left: int) -> None:
    a, b, c = cirq.LineQubit.range(3)
    kept = gate(b, a).with_classical_controls("m")
    circuit = cirq.Circuit(cirq.measure(c, key="m"), kept, cirq.CNOT(a, b))
    operations = [*optimize(circuit, clean=[a], tries=20_000).all_operations()]
    assert kept in operations
    assert sum(it.gate == cirq.CNOT for it in operations) == left


def test_a_gate_off_the_pairs_is_named_by_its_qubits() -> None:
    a, b, c = cirq.GridQubit.rect(1, 3)
    circuit = cirq.Circuit(cirq.CZ(a, b), cirq.CZ(a, c))
    with pytest.raises(RegraftError, match=r"joins q\(0, 0\) and q\(0, 2\), [a-z ]*$"):
        optimize(circuit, pairs=[(a, b), (b, c)], tries=10)
