"""Files from other makers' exporters are read, and their results load where they came from."""

import inspect
from pathlib import Path
from typing import Any

import numpy as np
import openqasm3
import pennylane as qml
import pytest
from braket.circuits import Circuit as BraketCircuit
from braket.circuits import FreeParameter, Instruction, Observable, gates
from braket.circuits.serialization import IRType
from braket.devices import LocalSimulator
from braket.ir.openqasm import Program
from pytket.circuit import Circuit, OpType
from pytket.circuit.logic_exp import reg_geq
from pytket.qasm.qasm import circuit_from_qasm_str, circuit_to_qasm_str
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import Parameter, QuantumRegister, Qubit
from qiskit.circuit.classical import expr, types
from qiskit.circuit.library import GlobalPhaseGate
from qiskit.quantum_info import Operator
from test_files import LIBRARIES, optimized

import regraft


def braket_source(circuit: BraketCircuit) -> str:
    return str(circuit.to_ir(IRType.OPENQASM).source)


@LIBRARIES
def test_every_gate_of_braket_means_what_it_does_there(tmp_path: Path, rules: str | None) -> None:
    circuit = BraketCircuit().u(0, 1, 2, 3).u(1, 2, 3, 1).u(2, 0.7, 1, 2)
    circuit.x(2, control=[0, 1], control_state="01").z(1, power=0.5)
    circuit.ry(0, 0.4, control=[2], power=-2).phaseshift(2, 0.9, control=[0, 1])
    for name, kind in inspect.getmembers(gates, inspect.isclass):
        if kind.__module__ == gates.__name__ and name not in {"PulseGate", "Unitary"}:
            angles = sum("angle" in each for each in inspect.signature(kind).parameters)
            gate: Any = kind(*[0.3, 0.5, 0.7][:angles])
            circuit.add(Instruction(gate, range(gate.qubit_count)))
    source = braket_source(circuit.state_vector())
    before, after = (
        LocalSimulator().run(Program(source=each)).result().values[0]
        for each in [source, optimized(source, tmp_path, rules)]
    )
    assert np.isclose(abs(np.vdot(before, after)), 1, rtol=0, atol=1e-12)


def test_braket_still_sees_a_qubit_whose_gates_cancelled(tmp_path: Path) -> None:
    source = braket_source(BraketCircuit().h(0).h(0).x(1).state_vector())
    result = LocalSimulator().run(Program(source=optimized(source, tmp_path))).result()
    assert np.allclose(result.values[0], [0, 1, 0, 0])


def test_brakets_pragmas_keep_their_places(tmp_path: Path) -> None:
    circuit = BraketCircuit().h(0).cnot(0, 1).cnot(0, 1).rx(1, 2 * FreeParameter("a")).h(1)
    circuit.bit_flip(1, 0.2).h(1).unitary(matrix=np.array([[0, 1j], [1, 0]]), targets=[0])
    circuit.add_verbatim_box(BraketCircuit().cz(0, 1).cz(0, 1))
    source = braket_source(circuit.expectation(Observable.Z(), 1).density_matrix())
    text = optimized(source, tmp_path)
    assert (text.count("cnot"), text.count("cz")) == (0, 2)
    before, after = (
        LocalSimulator("braket_dm").run(Program(source=each), inputs={"a": 0.3}).result().values
        for each in [source, text]
    )
    assert all(np.allclose(old, new) for old, new in zip(before, after, strict=True))


@LIBRARIES
def test_quantinuums_gates_mean_what_they_do_to_pytket(tmp_path: Path, rules: str | None) -> None:
    circuit = Circuit(3).PhasedX(0.1, 0.2, 0).ZZMax(0, 1).ZZPhase(0.3, 2, 1).Rz(0.1, 0)
    circuit.TK2(0.11, 0.23, 0.37, 0, 1).CCX(0, 1, 2).CU3(0.1, 0.2, 0.3, 2, 0).SX(1)
    text = optimized(circuit_to_qasm_str(circuit, header="hqslib1"), tmp_path, rules)
    assert "hqslib1.inc" in text
    result = circuit_from_qasm_str(text)
    assert Operator(result.get_unitary()).equiv(Operator(circuit.get_unitary()))


@pytest.mark.parametrize("phases", ["gate cp cost 1\n", "gate cp cost 1\ngate cu1 cost 1\n"])
def test_a_librarys_cp_means_the_same_to_pytket(tmp_path: Path, phases: str) -> None:
    rules = tmp_path / "own.rules"
    free = "".join(f"gate {name} cost 0\n" for name in ["h", "x", "rz"])
    rules.write_text(f"regraft-rules 1\n{free}gate cx cost 1\n{phases}h 0; h 0 -> nothing\n")
    circuit = Circuit(2).H(0).CU1(0.25, 0, 1).H(1).CS(1, 0)
    text = optimized(circuit_to_qasm_str(circuit, header="hqslib1"), tmp_path, str(rules))
    result = circuit_from_qasm_str(text)
    assert Operator(result.get_unitary()).equiv(Operator(circuit.get_unitary()))


def test_quantinuums_classical_code_is_kept(tmp_path: Path) -> None:
    circuit = Circuit(2).CX(0, 1).CX(0, 1)
    r, s = circuit.add_c_register("r", 3), circuit.add_c_register("s", 3)
    circuit.Measure(circuit.qubits[0], r[0]).add_c_setreg(3, s).add_c_and(r[0], r[1], s[0])
    circuit.X(1, condition=reg_geq(r, 2)).ZZMax(0, 1, condition=r[0] ^ s[1])
    circuit.add_clexpr_from_logicexp(r + s, s.to_list())
    source = circuit_to_qasm_str(circuit, header="hqslib1")
    before, after = map(circuit_from_qasm_str, [source, optimized(source, tmp_path)])
    kept = [str(each) for each in before.get_commands() if each.op.type != OpType.CX]
    assert sorted(map(str, after.get_commands())) == sorted(kept)


def test_pennylanes_global_phases_are_read(tmp_path: Path) -> None:
    operations = [qml.GlobalPhase(0.25), qml.GlobalPhase(0.3, wires=[0, 1]), qml.SX(0)]
    tape = qml.tape.QuantumScript([*operations, qml.IsingXY(0.1, [0, 1])])
    result = qasm2.loads(optimized(qml.to_openqasm(tape, measure_all=False), tmp_path), strict=True)
    assert Operator(result).reverse_qargs().equiv(Operator(qml.matrix(tape, wire_order=[0, 1])))


def test_qiskits_loops_load_in_qiskit_again(tmp_path: Path) -> None:
    circuit = QuantumCircuit(3, 1)
    circuit.cx(0, 1)
    with circuit.for_loop(range(0, 6, 2)) as index:
        circuit.rx(0.1 * index, 2)
    circuit.cx(0, 1)
    with circuit.while_loop((circuit.clbits[0], 1)):
        circuit.ecr(0, 1)
        circuit.measure(0, 0)
    with circuit.box():
        circuit.cx(1, 2)
    result = qasm3.loads(optimized(qasm3.dumps(circuit), tmp_path))
    assert result.count_ops() == {"for_loop": 1, "while_loop": 1, "box": 1}


def test_all_else_that_qiskit_exports_is_kept(tmp_path: Path) -> None:
    circuit, theta = QuantumCircuit(3), Parameter("θ")
    circuit.ccx(0, 1, 2)
    circuit.ccx(0, 1, 2)
    circuit.measure_all()
    count = circuit.add_var("u", expr.lift(3, types.Uint(8)))
    limit, pause = circuit.add_input("w", types.Uint(4)), circuit.add_stretch("s")
    circuit.store(circuit.clbits[1], expr.index(count, 2))
    with circuit.for_loop([1, 4, 5]), circuit.if_test(expr.less(count, limit)):
        circuit.break_loop()
    with circuit.switch(circuit.cregs[0]) as case:
        with case(0, 1):
            circuit.x(0)
        with case(case.DEFAULT):
            circuit.rzz(theta, 1, 2)
    circuit.delay(expr.mul(pause, 2), 1)
    circuit.rz(abs(theta), 0)
    circuit.rz(theta.sign(), 1)
    # The reference parser refuses what Qiskit writes for a global phase.
    source = qasm3.dumps(circuit)
    circuit.append(GlobalPhaseGate(0.2), [])
    text = optimized(qasm3.dumps(circuit), tmp_path)
    before, after = (
        sorted(type(each).__name__ for each in openqasm3.parse(program).statements)
        for program in [source, text]
    )
    for _toffoli in range(2):
        before.remove("QuantumGate")
    assert after == before


def test_gates_on_overlapping_registers_cancel(tmp_path: Path) -> None:
    bits = [Qubit() for _ in range(3)]
    registers = QuantumRegister(bits=bits, name="a"), QuantumRegister(bits=bits[1:], name="b")
    circuit = QuantumCircuit(*registers)
    for pair in [(0, 1), (0, 2), (0, 1)]:
        circuit.cx(*pair)
    text = optimized(qasm3.dumps(circuit, allow_aliasing=True), tmp_path)
    assert [line for line in text.splitlines() if "cx" in line] == ["cx _qubit0,_qubit2;"]


def test_a_folder_stands_for_files_of_either_version(tmp_path: Path) -> None:
    circuit = QuantumCircuit(2)
    (tmp_path / "two.qasm").write_text(qasm2.dumps(circuit))
    (tmp_path / "three.QASM3").write_text(qasm3.dumps(circuit))
    results = regraft.optimize(tmp_path, tmp_path / "out", tries=1).circuits
    assert sorted(each.output.name for each in results) == ["three.qasm", "two.qasm"]


def test_a_rerun_gives_braket_the_idle_qubits_of_the_new_input(tmp_path: Path) -> None:
    source = tmp_path / "a.qasm"
    gates = "ccnot q[0],q[1],q[3]; ccnot q[0],q[1],q[4]; ccnot q[0],q[3],q[4];"
    # The later runs find nothing, so the first one's cheaper result stays.
    for idle, tries in [("", 200_000), ("i q[2];", 1), ("", 1)]:
        source.write_text(f"OPENQASM 3.0; qubit[5] q; {idle} {gates}")
        (circuit,) = regraft.optimize(source, tmp_path / "out", tries=tries).circuits
        assert ("q[2]" in circuit.output.read_text()) == bool(idle)
        regraft.verify(source, circuit.output, circuit.proof)
