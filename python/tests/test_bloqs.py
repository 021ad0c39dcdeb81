"""The lowering of bloqs, judged by Qualtran's own tensors and classical values."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import product
from typing import Any

import cirq
import numpy as np
import pytest
import sympy
from qualtran import Bloq, BloqBuilder, CtrlSpec, QBit, QUInt, Register, Side, Signature
from qualtran.bloqs import arithmetic, basic_gates, mcmt, mod_arithmetic
from qualtran.bloqs.data_loading.qrom import QROM
from qualtran.bloqs.mcmt import And
from qualtran.bloqs.qft import QFTTextBook
from qualtran.bloqs.rotations import HammingWeightPhasing
from qualtran.bloqs.state_preparation import PrepareUniformSuperposition
from test_cirq import QUICK, basis_state

from regraft import RegraftError
from regraft._qualtran import lower
from regraft.cirq import optimize_bloq


@dataclass(frozen=True)
class Pair(Bloq):  # type: ignore[misc]
    """Two entangled qubits, which are made through a scratch qubit."""

    signature = Signature([Register(it, QBit(), side=Side.RIGHT) for it in "ab"])

    def build_composite_bloq(self, bb: BloqBuilder) -> dict[str, object]:
        pair = [bb.add(basic_gates.Hadamard(), q=bb.allocate(1)) for _ in range(2)]
        pair, scratch = bb.add(And(), ctrl=pair)
        a, b = bb.add(And().adjoint(), ctrl=pair, target=bb.add(basic_gates.SGate(), q=scratch))
        return {"a": a, "b": b}


@dataclass(frozen=True)
class PairEffect(Bloq):  # type: ignore[misc]
    signature = Pair.signature.adjoint()

    def adjoint(self) -> Bloq:
        return Pair()


def test_an_effect_takes_its_scratch_from_qubits_that_are_0() -> None:
    @dataclass(frozen=True)
    class Undo(Bloq):  # type: ignore[misc]
        signature = Signature([*PairEffect.signature, Register("x", QUInt(3))])

        def build_composite_bloq(self, bb: BloqBuilder, **soqs: object) -> dict[str, object]:
            bb.add(PairEffect(), a=soqs["a"], b=soqs["b"])
            return {"x": soqs["x"]}

    @dataclass(frozen=True)
    class Five(Bloq):  # type: ignore[misc]
        signature = Signature(
            [*Signature.build(a=1, b=1), Register("x", QUInt(3), side=Side.RIGHT)]
        )

        def build_composite_bloq(self, bb: BloqBuilder, **soqs: object) -> dict[str, object]:
            return {
                **soqs,
                "x": bb.add(arithmetic.XorK(QUInt(3), 5), x=bb.allocate(dtype=QUInt(3))),
            }

    builder = BloqBuilder()
    made = builder.add_d(Five(), **builder.add_d(Pair()))
    bloq = builder.finalize(x=builder.add(Undo(), **made))
    assert_is(bloq, np.eye(8)[:, [5]])


def assert_is(bloq: Bloq, matrix: Any, valid: Any = 1) -> None:  # noqa: ANN401
    """On a random state of the `valid` inputs, with its phase, and with all ancillas 0 again."""
    lowered, rng = lower(bloq), np.random.default_rng(1)
    circuit = cirq.Circuit(lowered.operations)
    ends = [
        [q for it in side.values() for q in it.flat] for side in (lowered.inputs, lowered.outputs)
    ]
    qubits = sorted({*circuit.all_qubits(), *ends[0], *ends[1]})

    def spread(state: Any, on: list[cirq.Qid]) -> Any:  # noqa: ANN401
        order = [*on, *(it for it in qubits if it not in on)]
        wide = np.kron(state, np.eye(1, 2 ** (len(order) - len(on)))[0])
        return wide.reshape([2] * len(order)).transpose([*map(order.index, qubits)]).ravel()

    state = valid * (rng.normal(size=(matrix.shape[1], 2)) @ [1, 1j])
    state /= np.linalg.norm(state)
    for seed in range(3 if circuit.has_measurements() else 1):
        simulator = cirq.Simulator(seed=seed, dtype=np.complex128, split_untangled_states=False)
        run = simulator.simulate(circuit, initial_state=spread(state, ends[0]), qubit_order=qubits)
        assert np.allclose(run.final_state_vector, spread(matrix @ state, ends[1]), atol=1e-7)


FORMS: dict[str, Callable[[Bloq], Bloq]] = {
    "plain": lambda it: it,
    "adjoint": lambda it: it.adjoint(),
    "controlled": lambda it: it.controlled(),
    "controlled by 0": lambda it: it.controlled(CtrlSpec(cvs=0)),
    "adjoint under 1 and 0": lambda it: it.adjoint().controlled(CtrlSpec(cvs=[1, 0])),
    "adjoint of controlled": lambda it: it.controlled().adjoint(),
}
UNITARY = [
    basic_gates.TGate(),
    basic_gates.YGate(),
    basic_gates.Hadamard(),
    basic_gates.Rz(0.3),
    basic_gates.Ry(0.4),
    basic_gates.ZPowGate(exponent=0.3),
    basic_gates.CZPowGate(exponent=0.25),
    basic_gates.GlobalPhase(exponent=0.3),
    basic_gates.SU2RotationGate(0.1, 0.2, 0.3, 0.4),
    basic_gates.Toffoli(),
    basic_gates.CSwap(2),
    mcmt.MultiControlZ((1, 0, 1)),
    QFTTextBook(3),
    HammingWeightPhasing(3, 0.3),
    PrepareUniformSuperposition(3),
]
CLASSICAL = [
    (arithmetic.Add(QUInt(2)), {"a": 4, "b": 4}),
    (arithmetic.AddK(QUInt(3), 3), {"x": 8}),
    (arithmetic.Subtract(QUInt(2)), {"a": 4, "b": 4}),
    (arithmetic.LessThanConstant(2, 3), {"x": 4, "target": 2}),
    (mod_arithmetic.ModAdd(2, 3), {"x": 3, "y": 3}),
    (QROM.build_from_data([3, 1, 0, 2]), {"selection": 4, "target0_": 4}),
]


def in_form(form: str, matrix: Any) -> Any:  # noqa: ANN401
    """What a bloq's matrix becomes."""
    matrix = matrix.conj().T if "adjoint" in form else matrix
    if form in ("plain", "adjoint"):
        return matrix
    active = np.diag(
        {"controlled by 0": [1, 0], "adjoint under 1 and 0": [0, 0, 1, 0]}.get(form, [0, 1])
    )
    return np.kron(active, matrix) + np.kron(np.eye(len(active)) - active, np.eye(len(matrix)))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("bloq", UNITARY, ids=str)
def test_a_bloq_is_its_tensor(bloq: Bloq, form: str) -> None:
    assert_is(FORMS[form](bloq), in_form(form, np.atleast_2d(bloq.tensor_contract())))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(("bloq", "sizes"), CLASSICAL, ids=lambda it: type(it).__name__)
def test_a_bloq_gives_its_classical_values(bloq: Bloq, sizes: dict[str, int], form: str) -> None:
    shape = [2**it.bitsize for it in bloq.signature]
    matrix = np.zeros((np.prod(shape),) * 2)
    for values in product(*map(range, sizes.values())):
        results = bloq.call_classically(**dict(zip(sizes, values, strict=True)))
        matrix[np.ravel_multi_index(results, shape), np.ravel_multi_index(values, shape)] = 1
    whole = in_form(form, matrix)
    assert_is(FORMS[form](bloq), whole, np.resize(matrix.sum(axis=0), len(whole)))


@pytest.mark.parametrize("bloq", [*(And(a, b) for a, b in np.ndindex(2, 2)), Pair()], ids=str)
def test_a_bloq_that_allocates_is_its_tensor(bloq: Bloq) -> None:
    assert_is(bloq, bloq.tensor_contract().reshape(-1, 4 if isinstance(bloq, And) else 1))


def test_a_result_can_be_counted_though_it_uses_an_ancilla_twice() -> None:
    result = optimize_bloq(QROM.build_from_data([5, 3, 6, 1, 7, 2, 4, 0]), **QUICK)
    qubits = sorted(result.circuit.all_qubits())
    ones = cirq.big_endian_int_to_bits(
        basis_state(result.inputs, {"selection": 1, "target0_": 0}, qubits), bit_count=len(qubits)
    )
    start = cirq.Circuit(cirq.X(it) for it, one in zip(qubits, ones, strict=True) if one)
    read = cirq.Circuit(cirq.measure(*result.outputs["target0_"], key="word"))
    shots = cirq.Simulator(seed=1).run(start + result.circuit + read, repetitions=2)
    assert shots.histogram(key="word") == {3: 2}


@pytest.mark.parametrize(
    ("state", "measurement"),
    [
        (basic_gates.OneState(), basic_gates.MeasureZ()),
        (basic_gates.MinusState(), basic_gates.MeasureX()),
    ],
)
def test_a_measured_qubit_goes_on_as_its_bit(state: Bloq, measurement: Bloq) -> None:
    builder = BloqBuilder()
    bloq = builder.finalize(c=builder.add(measurement, q=builder.add(state)))
    assert_is(bloq, np.array([[0], [1]]))
    assert optimize_bloq(bloq, **QUICK).circuit.has_measurements()


SYMBOL = sympy.Symbol("v")


@pytest.mark.parametrize(
    "bloq", [And(SYMBOL, 1), And(1, SYMBOL).adjoint(), mcmt.MultiAnd((1, SYMBOL, 0))], ids=str
)
def test_a_control_value_that_is_a_symbol_is_refused(bloq: Bloq) -> None:
    with pytest.raises(RegraftError, match=r"symbol|no circuit"):
        optimize_bloq(bloq, **QUICK)
