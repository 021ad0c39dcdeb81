"""A result for a Qiskit target runs on that target, or there is a clear error."""

from typing import Literal

import pytest
from devices import assert_runs_alike
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import PermutationGate
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap, PassManager, PassManagerConfig, Target
from qiskit.transpiler.passes import GatesInBasis
from test_layouts import assert_equal_through_its_layout, outcomes, tangle

from regraft import RegraftError
from regraft._qiskit_stage import own_stage
from regraft._qiskit_target import actions
from regraft.qiskit import RegraftPass, RegraftPlugin

LINE = CouplingMap.from_line(5)


def device(gate: str = "cz") -> Target:
    """A line of five qubits, of which the first is dead."""
    line = CouplingMap.from_line(5, bidirectional=gate == "cz")
    gates = ["rz", "sx", "x", gate]
    target = GenericBackendV2(5, gates, coupling_map=line, seed=1, control_flow=True).target
    target["measure"][0,].error = 1.0
    return target


@pytest.mark.parametrize("gate", ["cz", "ecr"])
@pytest.mark.parametrize("best", [range(1, 5), range(8, 12)])
def test_a_free_layout_takes_the_live_qubits_of_lowest_error(gate: str, best: range) -> None:
    line = CouplingMap.from_line(17, bidirectional=gate == "cz")
    target = GenericBackendV2(17, ["rz", "sx", "x", gate], coupling_map=line, seed=1).target
    for on, properties in target[gate].items():
        properties.error = 1e-6 if min(on) > 12 else 0.01 if set(on) <= set(best) else 0.2
    target["measure"][15,].error = 1.0
    circuit = QuantumCircuit(4)
    circuit.h(range(4))
    circuit.ccx(0, 1, 2)
    circuit.cx(3, 0)
    result = RegraftPass(target, tries=20_000, layout="free", coupling=None)(circuit)
    steps = [(it, tuple(result.find_bit(bit).index for bit in it.qubits)) for it in result.data]
    assert all(target.instruction_supported(step.name, on) for step, on in steps)
    starts = result.layout.initial_index_layout(filter_ancillas=True)
    assert {site for _, on in steps for site in on} == set(starts) == set(best)
    narrow = QuantumCircuit(4, global_phase=result.global_phase)
    for step, on in steps:
        narrow.append(step.operation, [*map(starts.index, on)])
    ends = [*map(starts.index, result.layout.final_index_layout())]
    assert Operator(narrow.compose(PermutationGate(ends))) == Operator(circuit)


def test_a_qubit_that_is_only_measured_leaves_a_dead_one() -> None:
    circuit = QuantumCircuit(3, 3)
    circuit.sx(1)
    circuit.cz(1, 2)
    gates = circuit.copy()
    circuit.measure(range(3), range(3))
    free = RegraftPass(device(), tries=5000, layout="free")
    for result in (free(circuit), PassManager([free]).run(circuit)):
        assert all(result.qubits[0] not in step.qubits for step in result.data)
        assert outcomes(result) == pytest.approx(outcomes(circuit))
        result.data = [step for step in result.data if step.name != "measure"]
        assert_equal_through_its_layout(result, gates)


@pytest.mark.parametrize(
    ("width", "layout", "words"),
    [
        (8, "free", "has 8 qubits, and the target 5"),
        (8, "keep", "has 8 qubits, and the target 5"),
        (5, "free", "has 4 that are not dead"),
        (3, "keep", "qubit 0, which the target marks as dead"),
    ],
)
def test_a_circuit_that_cannot_fit_is_refused(
    width: int, layout: Literal["keep", "free"], words: str
) -> None:
    circuit = QuantumCircuit(width)
    circuit.x(range(width))
    circuit.cz(1, 2)
    with pytest.raises(RegraftError, match=words):
        RegraftPass(device(), tries=5000, layout=layout)(circuit)


@pytest.mark.parametrize("gate", ["cz", "ecr"])
@pytest.mark.parametrize("pair", [(1, 2), (2, 1)])
def test_conditional_gates_become_native(gate: str, pair: tuple[int, int]) -> None:
    circuit = QuantumCircuit(3, 3)
    circuit.h(1)
    circuit.measure(1, 0)
    with circuit.if_test((0, True)):
        circuit.h(2)
        circuit.cx(*pair)
    circuit.measure([1, 2], [1, 2])
    result = RegraftPass(device(gate), tries=5000, layout="free")(circuit)
    (check := GatesInBasis(target=device(gate)))(result)
    assert check.property_set["all_gates_in_basis"]
    assert outcomes(result) == pytest.approx(outcomes(circuit))


@pytest.mark.parametrize("basis", [None, ["u", "cz"]])
@pytest.mark.parametrize("line", [None, LINE])
def test_the_plugin_needs_no_device_library(
    monkeypatch: pytest.MonkeyPatch, basis: list[str] | None, line: CouplingMap | None
) -> None:
    monkeypatch.setattr("regraft._exchange.PASS_SECONDS", 0.3)
    result = transpile(
        tangle(4),
        basis_gates=basis,
        coupling_map=line,
        optimization_method="regraft",
        seed_transpiler=1,
    )
    assert Operator.from_circuit(result).equiv(Operator(tangle(4)))
    assert basis is None or set(result.count_ops()) <= set(basis)
    for step in result.data:
        on = tuple(result.find_bit(qubit).index for qubit in step.qubits)
        assert line is None or len(on) < 2 or on in set(line.get_edges())


@pytest.mark.parametrize("gate", ["ccx", "ccz"])
def test_the_plugin_routes_a_wide_gate_that_qiskit_leaves_whole(
    monkeypatch: pytest.MonkeyPatch, gate: str
) -> None:
    """On a line the gate needs more than the six that it counts as, however long the search."""
    monkeypatch.setattr("regraft._exchange.PASS_SECONDS", 0.3)
    circuit = QuantumCircuit(5)
    getattr(circuit, gate)(0, 2, 4)
    result = transpile(circuit, coupling_map=LINE, optimization_method="regraft", seed_transpiler=1)
    assert Operator.from_circuit(result).equiv(Operator(circuit))
    assert {on for _, on in actions(result) if len(on) > 1} <= set(LINE.get_edges())


@pytest.mark.parametrize("dead", [(0, 1), (3,)])
def test_the_plugin_stays_off_what_is_dead_though_qiskit_has_fewer_gates_there(
    monkeypatch: pytest.MonkeyPatch, dead: tuple[int, ...]
) -> None:
    """The circuit fits the ring of four as it is, and needs more gates on what is left."""
    monkeypatch.setattr("regraft._exchange.PASS_SECONDS", 0.3)
    ring = CouplingMap([(0, 1), (1, 2), (2, 3), (3, 0), (0, 4)])
    ring.make_symmetric()
    target = GenericBackendV2(5, ["rz", "sx", "x", "cz"], coupling_map=ring, seed=1).target
    target["cz" if len(dead) == 2 else "measure"][dead].error = 1.0
    circuit = QuantumCircuit(4)
    for step in range(8):
        circuit.ry(0.1 + step, range(4))
        circuit.cz(step % 4, (step + 1) % 4)
    result = transpile(circuit, target=target, optimization_method="regraft", seed_transpiler=1)
    assert not any(set(dead) <= set(on) for _, on in actions(result))
    assert_equal_through_its_layout(result, circuit)


@pytest.mark.parametrize("level", [2, 3])
def test_the_plugin_takes_qiskits_shorter_block_along_a_one_way_pair(
    monkeypatch: pytest.MonkeyPatch, level: int
) -> None:
    """No exact rule makes three of these six gates. Qiskit does, and must then turn them round."""
    monkeypatch.setattr("regraft._exchange.PASS_SECONDS", 0.3)
    ring, gates = CouplingMap.from_ring(3, bidirectional=False), ["rz", "sx", "x", "ecr"]
    target = GenericBackendV2(3, gates, coupling_map=ring, seed=1, control_flow=True).target
    circuit, block = QuantumCircuit(3, 1), QuantumCircuit(2, 1)
    for turn in range(6):
        block.ecr(1, 0)
        for qubit in (0, 1, 0, 1):
            block.rz(0.3 + 0.17 * turn + qubit, qubit)
            block.sx(qubit)
    circuit.if_test((0, 1), block, [0, 2], [0])
    config = PassManagerConfig(target=target, coupling_map=ring, initial_layout=[0, 1, 2])
    for stage in (own_stage(config, level), RegraftPlugin().pass_manager(config, level)):
        assert stage is not None
        result = stage.run(circuit)
        assert [on for _, on in actions(result) if len(on) == 2] == [(2, 0)] * 3
        assert_runs_alike(result, circuit, target)
