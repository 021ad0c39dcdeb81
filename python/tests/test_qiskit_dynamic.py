"""Each kind of classical instruction keeps its meaning, also in an opened definition."""

from collections.abc import Callable
from typing import Literal

import pytest
import qiskit
from command_line import known_issue, promise
from devices import reloaded
from interpreter import outcome
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Annotation, BreakLoopOp, ContinueLoopOp, Instruction, Parameter
from qiskit.circuit.classical import expr, types
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit_aer import AerError, AerSimulator

from regraft.qiskit import RegraftPass

Fill = Callable[[QuantumCircuit], None]

TARGET = GenericBackendV2(
    3, ["rz", "sx", "x", "cz"], coupling_map=[[0, 2], [2, 1]], control_flow=True, seed=1
).target
for _name, _kind in (("break_loop", BreakLoopOp), ("continue_loop", ContinueLoopOp)):
    if _name not in TARGET:
        TARGET.add_instruction(_kind, name=_name)


def store_in_register(body: QuantumCircuit) -> None:
    body.store(body.cregs[0], 2)


def store_that_reads_its_register(body: QuantumCircuit) -> None:
    body.store(body.clbits[0], expr.lift(True))
    is_one = expr.cast(expr.equal(body.cregs[0], 1), types.Uint(2))
    body.store(body.cregs[0], expr.bit_not(is_one))


def store_after_a_comparison(body: QuantumCircuit) -> None:
    body.store(body.cregs[0], 1)
    for seen, stored in (1, 2), (0, 3), (3, 0):
        with body.if_test(expr.equal(body.cregs[0], seen)):
            body.store(body.cregs[0], stored)


def store_at_index(body: QuantumCircuit) -> None:
    body.store(body.cregs[0], 3)
    body.store(expr.index(body.cregs[0], body.add_var("v", 0)), expr.lift(False))


def variable(body: QuantumCircuit) -> None:
    flag = body.add_var("v", expr.lift(False))
    with body.for_loop(range(1)):
        body.store(flag, body.add_var("v_1", expr.logic_not(flag)))
    body.store(body.clbits[1], flag)


def loop_with_break(body: QuantumCircuit) -> None:
    with body.for_loop(range(2)):
        body.y(1)
        body.measure(1, 1)
        with body.if_test((1, True)):
            body.break_loop()


def loop_with_continue(body: QuantumCircuit) -> None:
    with body.while_loop((body.cregs[0], 0)):
        body.y(1)
        body.measure(1, 1)
        body.continue_loop()
        body.measure(1, 0)


def switch(body: QuantumCircuit) -> None:
    with body.switch(body.add_var("v", 2)) as case:
        with case(1, 2):
            body.y(0)
            body.cx(0, 1)
        with case(case.DEFAULT):
            body.h(1)
    body.measure(1, 1)


# Each leaves 2 in the register.
COMPUTING = [
    store_in_register,
    store_that_reads_its_register,
    store_after_a_comparison,
    store_at_index,
    variable,
    loop_with_break,
    loop_with_continue,
    switch,
]


def stretch(body: QuantumCircuit) -> None:
    length = body.add_stretch("s")
    body.delay(length, 0)
    with body.box(duration=expr.mul(length, 2)):
        body.delay(length, 1)


def loop_variable(body: QuantumCircuit) -> None:
    with body.for_loop(range(3), expr.Var.new("v", types.Uint(2))) as turn:
        body.store(body.cregs[0], turn)


def defined(fill: Fill) -> Instruction:
    instruction = Instruction("sub", 2, 2, [])
    instruction.definition = QuantumCircuit(2, 2)
    fill(instruction.definition)
    return instruction


def used_twice(fill: Fill, *, is_shared: bool = True) -> QuantumCircuit:
    """Its own `v` has another type than those of the definitions, and is read after them."""
    circuit, shared = QuantumCircuit(2, 5), defined(fill)
    own = circuit.add_var("v", 77)
    for qubits, bits in (([0, 1], [0, 1]), ([1, 0], [3, 2])):
        circuit.append(shared if is_shared else defined(fill), qubits, bits)
        circuit.reset(qubits)
    with circuit.if_test(expr.equal(own, 77)):
        circuit.x(0)
    circuit.measure(0, 4)
    return circuit


def optimized(circuit: QuantumCircuit, layout: Literal["keep", "free"] = "free") -> QuantumCircuit:
    return RegraftPass(TARGET, layout=layout, tries=300, threads=1)(circuit)


@pytest.mark.parametrize("fill", COMPUTING)
def test_a_definition_computes_the_same_at_each_use(fill: Fill) -> None:
    result = optimized(used_twice(fill))
    assert outcome(reloaded(result)) == "10110"
    assert "sub" not in qasm3.dumps(result)


def gates_after_a_store(body: QuantumCircuit) -> None:
    body.store(body.cregs[0], 1)
    for seen in range(4):
        with body.if_test(expr.equal(body.cregs[0], seen)):
            body.x(int(seen == 1))
    body.measure([0, 1], [0, 1])


def in_aer(fill: Fill) -> str:
    """The outcome of one use of a definition on reversed bits, or Aer's complaint."""
    circuit = QuantumCircuit(2, 3)
    circuit.append(defined(fill), [0, 1], [1, 0])
    circuit.measure(0, 2)
    try:
        (bits,) = AerSimulator().run(optimized(circuit), shots=1).result().get_counts()
    except AerError as error:
        return str(error)
    return str(bits)


@pytest.mark.parametrize("fill", [store_in_register, gates_after_a_store])
def test_aer_runs_a_definitions_store(fill: Fill) -> None:
    assert in_aer(fill) == "001"


@known_issue
def test_known_issue_aer_refuses_a_definition_that_computes_with_its_register() -> None:
    bits = in_aer(lambda body: body.store(body.cregs[0], expr.bit_xor(body.cregs[0], 2)))
    promise(bits == "001", bits)


@pytest.mark.parametrize("fill", [loop_with_break, loop_with_continue])
def test_a_loop_may_have_a_jump(fill: Fill) -> None:
    fill(circuit := QuantumCircuit(2, 2))
    assert outcome(optimized(circuit)) == "10"


def test_each_use_of_a_definition_has_its_own_stretch() -> None:
    result = reloaded(optimized(used_twice(stretch), "keep"))
    delays, boxes = ([it.operation for it in result.get_instructions(n)] for n in ("delay", "box"))
    lengths = [delay.duration for delay in delays]
    assert lengths == [*result.iter_declared_stretches()]
    assert [box.duration for box in boxes] == [expr.mul(it, 2) for it in lengths]
    assert [box.blocks[0][0].operation.duration for box in boxes] == lengths


@pytest.mark.skipif(qiskit.__version__.startswith("2.3."), reason="its loops take no variable")
def test_a_loop_in_a_definition_keeps_its_variable() -> None:
    assert outcome(optimized(used_twice(loop_variable))) == "10110"


def test_loops_in_definitions_may_have_counters_of_one_name() -> None:
    def fill(body: QuantumCircuit) -> None:
        with body.for_loop(range(2), Parameter("i")) as turn:
            body.rx(turn, 0)

    loops = optimized(used_twice(fill, is_shared=False)).get_instructions("for_loop")
    assert len(loops) == 2
    for _, turn, block in (loop.operation.params for loop in loops):
        assert set(block.parameters) == {turn}


class Twirl(Annotation):  # type: ignore[misc]
    namespace = "twirl"


def test_a_box_in_a_definition_keeps_its_annotations() -> None:
    def fill(body: QuantumCircuit) -> None:
        with body.box([Twirl()], duration=80, unit="ns", label="layer"):
            body.cx(0, 1)

    boxes = (it.operation for it in optimized(used_twice(fill)).get_instructions("box"))
    kept = [(*map(type, it.annotations), it.duration, it.unit, it.label) for it in boxes]
    assert kept == [(Twirl, 80, "ns", "layer")] * 2
