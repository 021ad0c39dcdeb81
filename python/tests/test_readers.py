"""Whatever reads an input reads its result, with the same meaning."""

from collections.abc import Callable
from pathlib import Path

import cirq
import pennylane as qml
import pytest
import pyzx
from braket.circuits import Circuit as BraketCircuit
from command_line import known_issue, promise
from pytket.circuit import Circuit
from pytket.qasm.qasm import circuit_to_qasm_str
from qiskit import qasm2, qasm3
from qiskit.circuit.random import random_circuit
from readers import verdicts
from test_exporters import braket_source
from test_files import HEADER, LIBRARIES, optimized

BARE = "OPENQASM 3.0;\nqubit[4] q;\n"
BARE_2 = "OPENQASM 2.0;\nqreg q[4];\n"
PAIR_2 = "OPENQASM 2.0;\nqreg q[2];\n"
DEVICE = "OPENQASM 3.0;\n"
INCLUDED = 'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[4] q;\n'
BRAKET = "braket-circuit braket-simulator"
MIXED = "s q[0]; rz(0.3) q[0]; cx q[0],q[1]; u3(0.1,0.2,0.3) q[1]; t q[1];"

# Each text, after the readers that must take it.
CASES = {
    "pi and radians": ("pyzx pytket cirq qiskit-2-strict", HEADER + MIXED),
    "pi and radians in version 3": ("pyzx qiskit-3 cirq", INCLUDED + MIXED),
    "standard names": ("pennylane pyzx", BARE + MIXED),
    "standard names that cancel": ("pennylane pyzx", BARE + "h q[0];" + "cx q[0],q[1];" * 2),
    "standard names that are lowered": ("pennylane pyzx", BARE + "h q[0]; sdg q[0];"),
    "shared names": (f"pennylane pyzx {BRAKET}", BARE + "h q[0]; cy q[0],q[1]; z q[3]; z q[3];"),
    "ecr in version 2": (f"pytket {BRAKET}", PAIR_2 + "x q[1];" + "ecr q[0],q[1];" * 3),
    "iswap in version 2": (BRAKET, PAIR_2 + "iswap q[0],q[1]; rx(0.1) q[0];"),
    "shared modifiers": (f"pennylane {BRAKET}", BARE + "ctrl @ x q[0],q[2]; inv @ t q[2];"),
    "two controls": (f"pennylane {BRAKET}", BARE + "ctrl @ ctrl @ h q[0],q[1],q[2];"),
    "e": (f"pennylane {BRAKET}", BARE + "rx(exp(1.0)) q[0];"),
    "e by name": ("qiskit-3", INCLUDED + "rx(euler) q[0];"),
    "only U": (f"qiskit-3 pyzx {BRAKET}", BARE + "U(0.1,0.2,0.3) q[0]; U(0,0,0) q[2];"),
    "gates from U": (
        f"qiskit-3 {BRAKET}",
        BARE + "gate f a { U(pi/2,0,pi) a; } gate g a,b { ctrl @ U(pi,0,pi) a,b; }"
        "f q[0]; g q[0],q[1]; f q[1];",
    ),
    "a bare barrier": (BRAKET, BARE + "x q[0]; cnot q[0],q[1]; barrier;"),
    "a bare barrier for Qiskit": ("qiskit-3", INCLUDED + "x q[0]; barrier; x q[0];"),
    "both barriers": (BRAKET, BARE + "x q[0]; barrier; barrier q[0],q[1],q[2],q[3];"),
    "both barriers on a device": (BRAKET, DEVICE + "x $0; barrier; barrier $0,$1;"),
    "a fence": (BRAKET, BARE + "gate g a,b { pow(0.5) @ x a; } g q[0],q[2];"),
    "a controlled phase": (BRAKET, BARE + "gate g a,b { v a; ctrl @ gphase(1) a; } g q[0],q[2];"),
    "a phase": (BRAKET, BARE + "gate g a,b { gphase(1); v a; } g q[0],q[2];"),
    "a control on nothing": (BRAKET, BARE + "gate g a { } v q[0]; ctrl @ g q[1],q[2];"),
    "a barrier in a gate": (BRAKET, BARE + "gate g a,b { x a; barrier a,b; } g q[0],q[2];"),
    "version 2": (f"pytket pyzx {BRAKET}", BARE_2 + "h q[0]; cy q[0],q[1]; z q[3]; z q[3];"),
    "only U in version 2": (
        f"qiskit-2-strict pytket pyzx cirq {BRAKET}",
        BARE_2 + "U(0.1,0.2,0.3) q[0]; U(0,0,0) q[2];",
    ),
    "a kept standard gate from U": (
        f"qiskit-3 pennylane {BRAKET}",
        BARE + "gate s a { U(0,0,pi/2) a; } s q[1]; for int i in [0:2] { s q[0]; }",
    ),
    "hardware qubits": (BRAKET, DEVICE + "gate g a,b,c { x b; } g $0,$1,$5;"),
}


def _pennylanes() -> str:
    gates = [qml.RX(0.1, 0), qml.T(0), qml.RZ(0.2, 0), qml.Toffoli([0, 1, 2]), qml.CRY(0.3, [2, 0])]
    return str(qml.to_openqasm(qml.tape.QuantumScript(gates)))


def _cirqs(version: str) -> str:
    circuit = cirq.testing.random_circuit(4, 8, 0.9, random_state=1)
    circuit.append(cirq.rz(0.3).on_each(sorted(circuit.all_qubits())))
    return str(circuit.to_qasm(version=version))


def _pytkets(header: str) -> str:
    circuit = Circuit(3).TK1(0.1, 0.2, 0.3, 0).CCX(0, 1, 2).ZZPhase(0.3, 0, 2).SX(1).measure_all()
    return circuit_to_qasm_str(circuit, header=header)


EXPORTS: dict[str, tuple[str, Callable[[], str]]] = {
    "qiskit 2": ("qiskit-2", lambda: qasm2.dumps(random_circuit(4, 5, measure=True, seed=1))),
    "qiskit 3": ("qiskit-3", lambda: qasm3.dumps(random_circuit(4, 5, measure=True, seed=2))),
    "pytket": ("pytket", lambda: _pytkets("qelib1")),
    "quantinuum": ("pytket", lambda: _pytkets("hqslib1")),
    "pennylane": ("qiskit-2", _pennylanes),
    "braket": (BRAKET, lambda: braket_source(BraketCircuit().v(0).ccnot(0, 1, 3).xy(0, 1, 0.3))),
    "pyzx": ("pyzx", lambda: pyzx.generate.CNOT_HAD_PHASE_circuit(4, 30, seed=1).to_qasm()),
    "cirq 2": ("cirq", lambda: _cirqs("2.0")),
    "cirq 3": ("cirq", lambda: _cirqs("3.0")),
}


def check(readers: str, source: str, folder: Path, rules: str | None) -> None:
    result = optimized(source, folder, rules)
    found = verdicts(source, result)
    assert found == dict.fromkeys([*readers.split(), *found], "same"), result


@LIBRARIES
@pytest.mark.parametrize("case", CASES)
def test_each_reader_of_a_file_reads_its_result(
    tmp_path: Path, case: str, rules: str | None
) -> None:
    check(*CASES[case], tmp_path, rules)


@LIBRARIES
@pytest.mark.parametrize("tool", EXPORTS)
def test_each_reader_of_an_export_reads_its_result(
    tmp_path: Path, tool: str, rules: str | None
) -> None:
    readers, export = EXPORTS[tool]
    check(readers, export(), tmp_path, rules)


CX_FROM_U = BARE + (
    "gate cx a,b { ctrl @ U(pi,0,pi) a,b; } gate h a { U(pi/2,0,pi) a; }"
    "gate cz a,b { h b; cx a,b; h b; } h q[0]; cx q[0],q[1]; cz q[1],q[2];"
)


@LIBRARIES
def test_each_reader_reads_the_result_of_a_cx_from_u(tmp_path: Path, rules: str | None) -> None:
    found = verdicts(CX_FROM_U, optimized(CX_FROM_U, tmp_path, rules))
    assert found == dict.fromkeys(["qiskit-3", "pennylane", *BRAKET.split(), *found], "same")


def controlled_own_gate(name: str) -> str:
    return BARE + f"gate {name}(t) a {{ U(0,0,t) a; }} ctrl @ {name}(0.7) q[0],q[1];"


def test_a_control_on_an_own_rz_goes_by_its_body(tmp_path: Path) -> None:
    """Qiskit goes by the name, and so is asked about an input with another."""
    result = optimized(controlled_own_gate("rz"), tmp_path, None)
    found = verdicts(controlled_own_gate("turn"), result)
    assert found == dict.fromkeys(["qiskit-3", *BRAKET.split(), *found], "same")


@known_issue
def test_known_issue_qiskit_refuses_the_result_of_bare_swaps(tmp_path: Path) -> None:
    source = PAIR_2 + "swap q[0],q[1];"
    verdict = verdicts(source, optimized(source, tmp_path, None))["qiskit-2"]
    promise(verdict == "same", verdict)
