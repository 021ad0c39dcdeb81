"""Every instruction of a result is one that the target has at that place."""

from collections.abc import Callable
from contextlib import ExitStack
from math import pi
from pathlib import Path
from typing import Literal

import pytest
from devices import assert_runs_alike, both, device, first, gates_of
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit import (
    AnnotatedOperation,
    ControlModifier,
    Gate,
    Instruction,
    Operation,
    Parameter,
    ParameterVector,
    PowerModifier,
    library,
)
from qiskit.circuit.classical import expr
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator, random_clifford
from qiskit.transpiler import InstructionProperties, Target
from qiskit_aer import AerSimulator

from regraft import RegraftError
from regraft.qiskit import RegraftPass

LINE = both((0, 1), (1, 2))
KITE = both((0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (3, 5))


@pytest.fixture(autouse=True)
def _quick_plugin(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("regraft._exchange.PASS_SECONDS", 1.0)


def optimized(
    circuit: QuantumCircuit, target: Target, layout: Literal["keep", "free"] = "free"
) -> QuantumCircuit:
    result = RegraftPass(target, layout=layout, tries=20_000, threads=1)(circuit)
    assert_runs_alike(result, circuit, target)
    return result


def staged(circuit: QuantumCircuit, target: Target) -> QuantumCircuit:
    options = {"optimization_method": "regraft", "optimization_level": 0, "seed_transpiler": 1}
    result = transpile(circuit, target=target, **options)
    assert_runs_alike(result, circuit, target)
    return result


def triangle(width: int = 3) -> QuantumCircuit:
    circuit = QuantumCircuit(width)
    for turn in range(9):
        circuit.ry(0.3 + turn / 7, turn % 3)
        circuit.rx(0.2 + turn / 5, (turn + 1) % 3)
        circuit.cx(turn % 3, (turn + 1) % 3)
    return circuit


def own(name: str, *angles: float) -> Gate:
    """A gate on two qubits that has only its name in common with a standard one."""
    gate, body = Gate(name, 2, [*angles]), QuantumCircuit(2, global_phase=0.2)
    body.cry(0.9, 0, 1)
    gate.definition = body
    return gate


class OnlyMatrix(Gate):  # type: ignore[misc]
    def __array__(self, dtype: object = None, copy: object = None) -> object:
        return library.HGate().to_matrix()


LACKING = {
    "own x": OnlyMatrix("x", 1, []),
    "own rzz": own("rzz", 0.4),
    "own cz": own("cz"),
    "own inverse": own("swap").inverse(annotated=True),
    "own control": own("rzz", 0.4).control(ctrl_state=0, annotated=True),
    "power": library.CXGate().power(0.5, annotated=True),
    "diagonal": library.DiagonalGate([1, 1j, -1, 1]),
    "ucry": library.UCRYGate([0.1, 0.7]),
    "permutation": library.PermutationGate([1, 2, 0]),
    "subcircuit": triangle().to_instruction(),
    "xx_plus_yy": library.XXPlusYYGate(Parameter("a"), 0.2),
    "cp": library.CPhaseGate(2 / Parameter("a")),
    "ccx": library.CCXGate(),
}


@pytest.mark.parametrize("is_looped", [False, True])
@pytest.mark.parametrize("operation", LACKING.values(), ids=LACKING)
def test_an_operation_is_opened_by_what_it_is(operation: Operation, is_looped: bool) -> None:
    body, loop = QuantumCircuit(3), QuantumCircuit(3)
    body.append(operation, [2, 0, 1][: operation.num_qubits])
    loop.for_loop(range(2), None, body, range(3), [])
    result = optimized(loop if is_looped else body, device(3, cz=[(0, 1), (1, 2), (0, 2)]), "keep")
    assert all(step.is_standard_gate() for step in gates_of(result).data)


def test_a_clifford_is_opened() -> None:
    circuit = QuantumCircuit(3)
    circuit.append(random_clifford(3, seed=1), range(3))
    result = RegraftPass(device(3, cz=LINE), layout="free", tries=5000)(circuit)
    assert set(result.count_ops()) <= {"rz", "sx", "x", "cz"}
    assert Operator.from_circuit(result).equiv(Operator(circuit))


@pytest.mark.parametrize(
    "operation", [Gate("opaque", 1, []), library.Reset()], ids=["gate", "reset"]
)
def test_what_the_target_cannot_run_is_refused(operation: Operation) -> None:
    circuit = QuantumCircuit(3)
    circuit.append(operation, [1])
    with pytest.raises(RegraftError, match=rf"`{operation.name}` on qubits \[1\]"):
        RegraftPass(device(3, cz=LINE), tries=100)(circuit)


@pytest.mark.parametrize("layout", ["keep", "free"])
def test_gates_go_the_way_of_their_pairs(layout: Literal["keep", "free"]) -> None:
    circuit = QuantumCircuit(3, 1)
    circuit.cx([0, 1], [1, 2])
    for pair in both((0, 1)):
        with circuit.if_test((0, 1)):
            circuit.cx(*pair)
            circuit.swap(*pair)
    optimized(circuit, device(3, ecr=[(0, 1), (2, 1)]), layout)


UNEVEN = {
    "some measure": device(6, cz=KITE, measure=first(4)),
    "mixed pairs": device(3, cx=both((0, 1)), cz=both((1, 2))),
    "some x": device(3, ecr=LINE, x=first(1)),
}


@pytest.mark.parametrize("run", [optimized, staged])
@pytest.mark.parametrize("target", UNEVEN.values(), ids=UNEVEN)
def test_sites_may_differ(target: Target, run: Callable[..., QuantumCircuit]) -> None:
    run(triangle().measure_all(inplace=False), target)


@pytest.mark.parametrize("run", [optimized, staged])
def test_a_live_qubit_needs_no_pair(run: Callable[..., QuantumCircuit]) -> None:
    wide, single = QuantumCircuit(4), QuantumCircuit(1)
    wide.cx([0, 1], [1, 2])
    for circuit, target in ((wide, device(4, cz=LINE)), (single, device(1))):
        circuit.h(-1)
        run(circuit.measure_all(inplace=False), target)


@pytest.mark.parametrize("pairs", [LINE, both((1, 2), (2, 3)), both((0, 2), (2, 3))])
def test_an_unrouted_circuit_can_use_a_qubit_in_no_pair(pairs: list[tuple[int, int]]) -> None:
    circuit = triangle(4)
    circuit.h(3)
    circuit.ry(Parameter("a"), 3)
    optimized(circuit.measure_all(inplace=False), device(4, cz=pairs))


@pytest.mark.parametrize("name", ["cz", "rzz"])
def test_a_pair_is_dead_if_any_of_its_gates_is(name: str) -> None:
    target = device(3, cz=[*LINE, *both((0, 2))], rzz=LINE)
    target.update_instruction_properties(name, (0, 1), InstructionProperties(error=1.0))
    result = optimized(triangle(), target)
    assert all(set(step.qubits) != set(result.qubits[:2]) for step in result.data)


def test_a_long_phase_needs_no_gate() -> None:
    circuit = QuantumCircuit(3)
    for angle in ParameterVector("t", 480):
        circuit.p(angle, 0)
        circuit.sx(0)
    optimized(circuit, device(3, cz=LINE), "keep")


@pytest.mark.parametrize("run", [optimized, staged])
def test_native_gates_do_not_double(run: Callable[..., QuantumCircuit]) -> None:
    circuit = QuantumCircuit(3)
    for _ in range(3):
        circuit.rzz(0.3, [0, 1], [1, 2])
        circuit.ry(0.4, range(3))
    assert run(circuit, device(3, cz=LINE, rzz=LINE)).num_nonlocal_gates() == 6


def test_native_gates_that_need_only_placing_do_not_double() -> None:
    circuit, pairs = QuantumCircuit(3), both((2, 3), (3, 4))
    circuit.rzz(0.3, 0, 2)
    circuit.rx(0.2, 2)
    circuit.rzz(0.3, 1, 2)
    assert optimized(circuit, device(5, cz=pairs, rzz=pairs)).num_nonlocal_gates() == 2


@pytest.mark.parametrize("layout", ["keep", "free"])
def test_a_given_maps_directions_hold_on_a_two_way_target(layout: Literal["keep", "free"]) -> None:
    circuit, target = QuantumCircuit(2, 1), device(2, cx=both((0, 1)))
    circuit.swap(0, 1)
    with circuit.if_test((0, 1)):
        circuit.swap(0, 1)
    result = RegraftPass(target, coupling=[(0, 1)], layout=layout, tries=300)(circuit)
    assert_runs_alike(result, circuit, target)
    assert {it.qubits for it in gates_of(result).get_instructions("cx")} == {(*result.qubits,)}


@pytest.mark.parametrize("text", ["0 1\n", "\ufeff# 1 0\r0,1 # 7\r", "[[0,\n1]]"])
def test_a_map_files_directions_hold_on_a_two_way_target(tmp_path: Path, text: str) -> None:
    (pairs := tmp_path / "pairs.txt").write_bytes(text.encode())
    circuit, target = QuantumCircuit(2), device(2, cx=both((0, 1)))
    circuit.swap(0, 1)
    result = RegraftPass(target, coupling=pairs, tries=300)(circuit)
    assert_runs_alike(result, circuit, target)
    assert {it.qubits for it in result.get_instructions("cx")} == {(*result.qubits,)}


def test_an_angle_out_of_bounds_is_written_in_other_gates() -> None:
    target, circuit = device(3, cz=LINE), QuantumCircuit(3)
    gate = library.RZZGate(Parameter("a"))
    target.add_instruction(gate, dict.fromkeys(LINE), angle_bounds=[(0, 1.5)])
    circuit.rzz(-2, 0, 1)
    assert "rzz" not in optimized(circuit, target).count_ops()


def test_the_plugin_answers_in_clifford_and_t() -> None:
    circuit, basis = QuantumCircuit(4), ["h", "s", "sdg", "t", "tdg", "cx"]
    circuit.ccx([0, 0], [1, 1], [2, 3])
    result = transpile(circuit, basis_gates=basis, optimization_method="regraft")
    assert set(result.count_ops()) <= set(basis)
    assert Operator(result).equiv(Operator(circuit))
    target = Target.from_configuration(basis)
    result = RegraftPass(target, rules="auto", tries=200_000)(circuit)
    assert_runs_alike(result, circuit, target)
    assert result.count_ops()["cx"] < 12


@pytest.mark.parametrize("basis", [None, ["rz", "sx", "x", "cx"]])
def test_the_plugin_leaves_a_routed_circuit_on_its_pairs(basis: list[str] | None) -> None:
    circuit = QuantumCircuit(3)
    circuit.cx([0, 1, 0, 1], [1, 2, 1, 2])
    options = {"routing_method": "none", "optimization_method": "regraft"}
    result = transpile(circuit, basis_gates=basis, **options)
    assert all(set(step.qubits) != set(result.qubits[::2]) for step in result.data)


def test_a_kept_gate_leaves_a_qubit_that_is_in_no_pair() -> None:
    circuit = QuantumCircuit(3)
    circuit.unitary([[0, 1], [1, 0]], [0])
    circuit.cx(1, 2)
    result = RegraftPass(coupling=[(1, 2), (2, 3)], layout="free", tries=5000)(circuit)
    assert all(result.qubits[0] not in step.qubits for step in result.data)


def test_a_condition_shows_its_pairs_direction() -> None:
    circuit = QuantumCircuit(3, 1)
    with circuit.if_test((0, 1)):
        circuit.cx(0, 1)
    circuit.swap(0, 1)
    circuit.cx([1] * 3, [2] * 3)
    result = RegraftPass(tries=20_000)(circuit)
    assert all(step.qubits != tuple(result.qubits[1::-1]) for step in result.data)


def test_a_layout_keeps_its_registers() -> None:
    target = device(6, cz=KITE)
    routed = transpile(triangle(), target=target, optimization_level=0, seed_transpiler=1)
    for circuit in (routed, triangle()):
        result = RegraftPass(target, layout="free", tries=50_000)(circuit)
        assert {it.name for it in result.layout.initial_layout.get_registers()} == {"q", "ancilla"}


def test_a_property_set_may_be_a_dict_and_serve_twice() -> None:
    target, properties = device(3, cz=LINE), dict[str, object]()
    for _ in range(2):
        result = RegraftPass(target, layout="free", tries=5000)(triangle(), properties)
        assert_runs_alike(result, triangle(), target)
    assert "regraft" in properties


@pytest.mark.parametrize("power", [0.5, -1.5, 3])
@pytest.mark.parametrize("gate", [library.PhaseGate(4.0), library.RZZGate(7.0), own("rzz")])
def test_a_power_is_the_root_that_the_operation_has(gate: Gate, power: float) -> None:
    circuit = QuantumCircuit(3)
    modifiers = [PowerModifier(power), ControlModifier(1)]
    circuit.append(AnnotatedOperation(gate, modifiers), range(gate.num_qubits + 1))
    optimized(circuit, device(3, cz=LINE))


def test_a_root_that_depends_on_a_parameters_value_is_refused() -> None:
    circuit = QuantumCircuit(3)
    circuit.append(AnnotatedOperation(library.PhaseGate(Parameter("a")), PowerModifier(0.5)), [0])
    with pytest.raises(RegraftError, match="cannot be written"):
        optimized(circuit, device(3, cz=LINE))


@pytest.mark.parametrize("name", ["θ", "ϴ", "φ", "λ"])
def test_a_parameter_may_have_the_name_of_one_of_qiskits_own(name: str) -> None:
    circuit, angle = QuantumCircuit(3), Parameter(name)
    circuit.u(angle, 0.1, 0.2, 0)
    circuit.u(0.3, angle, 2 * angle, 1)
    optimized(circuit, device(3, cz=LINE))


def test_a_parameter_may_cancel() -> None:
    circuit, angle = QuantumCircuit(3), Parameter("a")
    circuit.rx(angle - angle, 0)
    circuit.p(angle - angle, 1)
    optimized(circuit, device(3, cz=LINE))


@pytest.mark.parametrize("layout", ["keep", "free"])
def test_a_dead_pair_is_not_used_though_it_is_the_last(layout: Literal["keep", "free"]) -> None:
    target, circuit = device(2, cx=both((0, 1))), QuantumCircuit(2)
    target.update_instruction_properties("cx", (0, 1), InstructionProperties(error=1.0))
    circuit.cx(0, 1)
    with pytest.raises(RegraftError, match="cannot be written"):
        optimized(circuit, target, layout)
    circuit.cx(0, 1)
    assert optimized(circuit, target, layout).num_nonlocal_gates() == 0


@pytest.mark.parametrize("bits", [(0, 1), (1, 0), (2, 1)])
@pytest.mark.parametrize("kind", ["bit", "register", "expression", "nested", "switch"])
def test_an_opened_condition_reads_the_bits_that_it_was_given(
    bits: tuple[int, int], kind: str
) -> None:
    body, circuit = QuantumCircuit(2, 2), QuantumCircuit(2, 4)
    body.x(0)
    body.measure(0, 0)
    conditions = {
        "bit": [(0, 1)],
        "register": [(body.cregs[0], 1)],
        "expression": [expr.logic_and(body.clbits[0], expr.logic_not(body.clbits[1]))],
        "nested": [(1, 0), (0, 1)],
    }
    with ExitStack() as scopes:
        for condition in conditions.get(kind, []):
            scopes.enter_context(body.if_test(condition))
        if kind == "switch":
            scopes.enter_context(scopes.enter_context(body.switch(0))(1))
        body.x(1)
    feed = Instruction("feed_forward", 2, 2, [])
    feed.definition = body
    circuit.append(feed, [0, 1], bits)
    circuit.measure(1, 3)
    result = RegraftPass(GenericBackendV2(2, control_flow=True, seed=1).target, tries=2000)(circuit)
    counts = AerSimulator().run(result, shots=3).result().get_counts()
    assert counts == {f"{8 + 2 ** bits[0]:b}": 3}
    assert f"c[{bits[0]}]" in qasm3.dumps(result).split("measure")[1]


def test_a_gate_that_the_target_has_at_one_angle_gets_no_other() -> None:
    target = Target(num_qubits=3)
    for gate in (library.RZGate(Parameter("a")), library.RXGate(pi / 2)):
        target.add_instruction(gate, dict.fromkeys(first(3)))
    target.add_instruction(library.CZGate(), dict.fromkeys(LINE))
    result = RegraftPass(target, rules="auto", layout="free", tries=5000)(triangle())
    assert_runs_alike(result, triangle(), target)
    assert {step.params[0] for step in result.data if step.name == "rx"} == {pi / 2}


@pytest.mark.parametrize("name", ["rzz", "rxx"])
@pytest.mark.parametrize("pair", [(0, 1), (1, 0)])
def test_a_block_is_written_in_a_rotation_whose_angles_are_bounded(
    name: str, pair: tuple[int, int]
) -> None:
    target = device(2, rx=first(2))
    rotation = library.get_standard_gate_name_mapping()[name]
    target.add_instruction(rotation, {(0, 1): None}, angle_bounds=[(0, pi / 2)])
    circuit = QuantumCircuit(2, 1)
    for gate in (
        library.CXGate(),
        library.ECRGate(),
        library.RZZGate(-2.0),
        library.CPhaseGate(Parameter("a")),
    ):
        with circuit.if_test((0, 1)):
            circuit.append(gate, pair)
    result = RegraftPass(target, rules=f"rz-rx-{name}", tries=1000, threads=1)(circuit)
    assert_runs_alike(result, circuit, target)
