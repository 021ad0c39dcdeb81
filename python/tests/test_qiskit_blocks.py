"""The pass and the plugin optimise the blocks of control flow, and are no worse than Qiskit."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from math import pi
from typing import Any

import pytest
import qiskit
from devices import assert_runs_alike, both, device, gates_of, reloaded
from qiskit import QuantumCircuit
from qiskit.circuit import Instruction, Parameter
from qiskit.quantum_info import Operator
from qiskit.transpiler import PassManager, PassManagerConfig

from regraft import _exchange
from regraft._qiskit_blocks import tally
from regraft._qiskit_stage import own_stage
from regraft.qiskit import RegraftPass, RegraftPlugin

Flow = Callable[[QuantumCircuit], AbstractContextManager[Any]]

FLOWS: dict[str, Flow] = {
    "if": lambda circuit: circuit.if_test((0, 1)),
    "for": lambda circuit: circuit.for_loop(range(3)),
    "while": lambda circuit: circuit.while_loop((circuit.clbits[0], 1)),
    "box": lambda circuit: circuit.box(),
}
LINE = device(3, cz=both((0, 1), (1, 2)))


def optimized(circuit: QuantumCircuit, **options: Any) -> QuantumCircuit:  # noqa: ANN401
    return RegraftPass(tries=5000, threads=1, **options)(circuit)


def add_four_that_are_two(circuit: QuantumCircuit) -> None:
    circuit.cx(0, 1)
    circuit.t(0)
    circuit.cx(0, 1)
    circuit.y(1)
    circuit.cz(1, 2)
    circuit.sx(2)
    circuit.cx(0, 1)


def blocks_of(circuit: QuantumCircuit) -> Iterator[QuantumCircuit]:
    for step in circuit.data:
        yield from step.operation.blocks if step.is_control_flow() else ()


@pytest.mark.parametrize("flow", FLOWS)
def test_each_block_loses_gates_and_keeps_its_matrix(flow: str) -> None:
    circuit = QuantumCircuit(3, 1)
    with FLOWS[flow](circuit):
        add_four_that_are_two(circuit)
        with FLOWS[flow](circuit):
            add_four_that_are_two(circuit)
    run = RegraftPass(tries=5000, threads=1)
    result = reloaded(run(circuit))
    assert tally(result).written == 4
    for old, new in zip(blocks_of(circuit), blocks_of(result), strict=True):
        assert Operator(gates_of(new)) == Operator(gates_of(old))
        assert Operator(*blocks_of(new)) == Operator(*blocks_of(old))
    report, executed = run.property_set["regraft"], 48 if flow == "for" else 8
    assert (report.before.two_qubit, report.after.two_qubit) == (8, 4)
    assert report.before.two_qubit_executed == executed == 2 * report.after.two_qubit_executed


@pytest.mark.parametrize("layout", ["keep", "free"])
def test_blocks_run_on_their_target(layout: str) -> None:
    circuit = QuantumCircuit(3, 1)
    with circuit.if_test((0, 1)):
        add_four_that_are_two(circuit)
    result = optimized(circuit, target=LINE, layout=layout)
    assert tally(result).written == 2
    assert_runs_alike(result, circuit, LINE)


def test_a_loop_keeps_its_counter_and_its_jumps() -> None:
    circuit = QuantumCircuit(2, 1)
    with circuit.for_loop(range(3), Parameter("i")) as turn:
        for angle in (turn, -turn):
            circuit.rzz(angle, 0, 1)
        circuit.cx(0, 1)
        with circuit.if_test((0, 1)):
            circuit.break_loop()
        circuit.cx(0, 1)
    ((_, counter, block),) = (it.operation.params for it in optimized(circuit).data)
    assert [it.name for it in block.data if len(it.qubits) == 2] == ["cx", "if_else", "cx"]
    assert set(block.parameters) == {counter}


def test_a_timed_box_and_a_round_of_syndrome_extraction_stay() -> None:
    circuit = QuantumCircuit(3, 1)
    with circuit.box(duration=100, unit="ns"):
        add_four_that_are_two(circuit)
    circuit.t(2)
    with circuit.for_loop(range(3)):
        with circuit.box():
            circuit.cx([0, 0, 1], 2)
        circuit.measure(2, 0)
    assert tally(optimized(circuit)).written == 7
    assert tally(optimized(circuit, syndromes="free")).written == 5


@pytest.mark.parametrize("way", ["wrapped", "turned", "initialize", "own"])
def test_a_round_in_a_block_stays_however_it_is_read_out(way: str) -> None:
    checks = ((3, 4, 5, 6), (1, 2, 5, 6), (0, 2, 4, 6))
    readout, circuit = QuantumCircuit(1, 1), QuantumCircuit(10, 3)
    if way == "turned":
        readout.h(0)
    readout.measure(0, 0)
    readout.reset(0)
    for _ in range(2):
        with circuit.box():
            for ancilla, check in enumerate(checks, 7):
                if way == "turned":
                    circuit.h(ancilla)
                    circuit.cx(ancilla, check)
                else:
                    circuit.cx(check, ancilla)
        for bit, ancilla in enumerate(range(7, 10)):
            if way == "own":
                circuit.append(Instruction("read", 1, 1, []), [ancilla], [bit])
            else:
                circuit.append(readout.to_instruction(), [ancilla], [bit])
            if way in ("initialize", "own"):
                circuit.initialize(0, ancilla)
    run = RegraftPass(coupling="all", tries=100_000, threads=1)
    assert tally(run(circuit)).written == run.property_set["regraft"].syndrome_gates == 24


@pytest.mark.parametrize("has_target", [False, True])
@pytest.mark.parametrize("has_gain", [False, True])
@pytest.mark.parametrize("jump", ["break_loop", "continue_loop"])
def test_a_store_stays_on_its_side_of_a_jump(jump: str, has_gain: bool, has_target: bool) -> None:
    circuit = QuantumCircuit(3, 1)
    early, late = (circuit.add_var(name, False) for name in ("early", "late"))
    with circuit.for_loop(range(3)):
        circuit.store(early, True)
        if has_gain:
            add_four_that_are_two(circuit)
        circuit.measure(0, 0)
        with circuit.if_test((0, 1)):
            getattr(circuit, jump)()
        circuit.store(late, True)
    (block,) = blocks_of(optimized(circuit, target=LINE if has_target else None, syndromes="free"))
    steps = [it.operation for it in block.data if it.name in ("store", "if_else")]
    assert [getattr(it, "lvalue", None) for it in steps] == [early, None, late]
    assert tally(block).written == 2 * has_gain


def stages(monkeypatch: pytest.MonkeyPatch) -> tuple[PassManager, PassManager]:
    """The plugin, and the stage that it replaces."""
    monkeypatch.setattr(_exchange, "PASS_SECONDS", 1.0)
    config = PassManagerConfig(target=LINE, coupling_map=LINE.build_coupling_map())
    return RegraftPlugin().pass_manager(config, 2), own_stage(config, 2)


def add_six_that_are_three(circuit: QuantumCircuit) -> None:
    """No exact rule shows that."""
    for turn in range(6):
        circuit.cz(0, 1)
        for qubit in (0, 1, 0, 1):
            circuit.rz(0.3 + 0.17 * turn + qubit, qubit)
            circuit.sx(qubit)


@pytest.mark.parametrize("flow", [None, "if", "for"])
def test_the_plugin_is_no_worse_than_the_stage_that_it_replaces(
    flow: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    circuit = QuantumCircuit(3, 1)
    with FLOWS[flow](circuit) if flow else nullcontext():
        add_six_that_are_three(circuit)
    ours, theirs = (it.run(circuit) for it in stages(monkeypatch))
    assert tally(ours).written <= tally(theirs).written < tally(optimized(circuit)).written
    assert_runs_alike(ours, circuit, LINE)


@pytest.mark.parametrize("rest", [8e-6, 1.2e-4])
@pytest.mark.parametrize("parts", [(0.3, -0.3), (0.3, 0.4, -0.7), (pi / 4, -pi / 4)])
def test_the_plugin_rounds_no_sum_of_angles_away(
    parts: tuple[float, ...], rest: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    circuit = QuantumCircuit(3)
    add_six_that_are_three(circuit)
    circuit.barrier()
    for part in parts[:-1]:
        circuit.rz(part, 1)
        circuit.cz(1, [0, 2])
        circuit.sx([0, 2])
    circuit.rz(parts[-1] + rest, 1)
    ours, theirs = stages(monkeypatch)
    with pytest.warns(RuntimeWarning, match="rounds its angles"):
        results = [ours.run(circuit), theirs.run(circuit)]
    errors = [abs((Operator.from_circuit(it) - Operator(circuit)).data).max() for it in results]
    assert errors[0] < 1e-9
    # That release's own stage keeps the larger rest.
    assert (errors[1] < 1e-9) == (qiskit.__version__.startswith("2.3.") and rest > 1e-4)


def test_the_plugin_rounds_no_angle_away_and_says_what_that_costs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    circuit = QuantumCircuit(3)
    circuit.cz(0, 1)
    circuit.sx(1)
    circuit.rz(1e-7, 1)
    circuit.sx(1)
    circuit.x(1)
    circuit.cz(0, 1)
    ours, theirs = stages(monkeypatch)
    with pytest.warns(RuntimeWarning, match="rounds its angles"):
        assert tally(ours.run(circuit)).written == 2
    assert tally(theirs.run(circuit)).written == 0
