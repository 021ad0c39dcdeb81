"""The pass and the plugin optimise the blocks of control flow, and are no worse than Qiskit."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import pytest
from devices import assert_runs_alike, both, device, gates_of, reloaded
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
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
