"""What Qiskit and pytket write, regraft reads, and the reverse."""

from pathlib import Path

import numpy as np
import pytest
from pytket.circuit import Circuit
from pytket.qasm.qasm import circuit_from_qasm_str, circuit_to_qasm_str
from qiskit import QuantumCircuit, qasm2, qasm3, transpile
from qiskit.circuit import Parameter, ParameterVector
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap

import regraft

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[5];\ncreg c[2];\n'
LIBRARIES = pytest.mark.parametrize("rules", [None, "rz-sx-x-cz"])
# The gates that Qiskit's OpenQASM 2 writer uses without defining them.
CALLS = [
    f"{gate.name}({','.join('1234'[: gate.num_params])}) ".replace("()", "")
    + ",".join(f"q[{index}]" for index in range(gate.num_qubits))
    + ";"
    for gate in qasm2.LEGACY_CUSTOM_INSTRUCTIONS
    if gate.name != "delay"
]


def optimized(source: str, folder: Path, rules: str | None = None) -> str:
    path = folder / "in.qasm"
    path.write_text(source, encoding="utf-8")
    (result,) = regraft.optimize(path, folder / "out", tries=50_000, rules=rules).circuits
    regraft.verify(path, result.output, result.proof, rules=rules)
    return result.output.read_text(encoding="utf-8")


def lenient(source: str) -> QuantumCircuit:
    return qasm2.loads(source, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)


@LIBRARIES
def test_every_gate_means_what_it_does_to_qiskit(tmp_path: Path, rules: str | None) -> None:
    angles = "rz(1e-13) q[2]; rz(pi/2^80) q[3]; rz(sqrt(2)) q[0]; rx(1/pi) q[1]; ry(2^0.5) q[4];"
    source = HEADER + "\n".join(CALLS) + angles
    text = optimized(source, tmp_path, rules)
    expected = Operator(lenient(source))
    assert Operator(qasm2.loads(text, strict=True)).equiv(expected)
    assert Operator(circuit_from_qasm_str(text).get_unitary()).reverse_qargs().equiv(expected)


@LIBRARIES
def test_conditioned_gates_are_defined_in_the_output(tmp_path: Path, rules: str | None) -> None:
    source = HEADER + "\n".join(f"if(c==1) {call}" for call in CALLS)
    text = optimized(source, tmp_path, rules)
    before, after = lenient(source), qasm2.loads(text, strict=True)
    for old, new in zip(before.data, after.data, strict=True):
        assert Operator(new.operation.blocks[0]).equiv(Operator(old.operation.blocks[0])), old
    assert circuit_from_qasm_str(text).n_gates >= len(CALLS) - 2


def test_fences_load_in_both(tmp_path: Path) -> None:
    body = """qreg r[2]; opaque o(t) a; gate g(t) a,b { cx a,b; sx b; rz(t/3+1e-9) b; }
              h q; barrier q,r[0]; o(1e-5) r[1]; measure r -> c; reset r;
              if(c==2) g(pi) q[0],r[1];"""
    text = optimized(HEADER + body, tmp_path)
    counts = qasm2.loads(text, strict=True).count_ops()
    assert counts == {"h": 5, "barrier": 1, "o": 1, "measure": 2, "reset": 2, "if_else": 1}
    assert circuit_from_qasm_str(text).n_gates == 12


@pytest.mark.parametrize("seed", range(3))
def test_qiskits_exports_are_read(tmp_path: Path, seed: int) -> None:
    circuit = random_circuit(5, 8, seed=seed)
    for dumps, loads in [(qasm2.dumps, qasm2.loads), (qasm3.dumps, qasm3.loads)]:
        assert Operator(loads(optimized(dumps(circuit), tmp_path))).equiv(circuit)


def test_pytkets_exports_are_read(tmp_path: Path) -> None:
    circuit = Circuit(3).TK1(0.1, 0.25, 1.3, 0).ZZPhase(0.3, 0, 1).ECR(1, 2).ISWAP(0.4, 0, 2)
    circuit.CCX(0, 1, 2).YYPhase(0.6, 2, 1).TK2(0.1, 0.2, 0.3, 0, 1)
    result = circuit_from_qasm_str(optimized(circuit_to_qasm_str(circuit), tmp_path))
    assert Operator(result.get_unitary()).equiv(Operator(circuit.get_unitary()))


def test_unbound_parameters_pass_through_openqasm_3(tmp_path: Path) -> None:
    theta, gamma = ParameterVector("θ", 2), Parameter("gamma")
    circuit = QuantumCircuit(2)
    circuit.rzz(theta[0] / 3, 0, 1)
    circuit.rzz(2 * gamma - 0.1, 0, 1)
    circuit.rzz(0.2, 0, 1)
    circuit.ry(theta[1] * gamma, 0)
    source = qasm3.dumps(circuit)
    result, values = qasm3.loads(optimized(source, tmp_path)), np.array([0.3, 7.1, -2.2])
    assert result.count_ops()["rzz"] == result.num_nonlocal_gates() == 1
    expected = qasm3.loads(source).assign_parameters(values)
    assert Operator(result.assign_parameters(values)).equiv(expected)


def test_a_routed_dynamic_circuit_passes_through_openqasm_3(tmp_path: Path) -> None:
    circuit = QuantumCircuit(3, 2)
    circuit.ccx(0, 1, 2)
    circuit.measure(0, 0)
    circuit.delay(160, 1)
    with circuit.if_test((circuit.clbits[0], 0)) as otherwise:
        circuit.x(1)
    with otherwise:
        circuit.reset(1)
    with circuit.if_test((circuit.cregs[0], 2)):
        circuit.cx(1, 2)
    circuit.measure_all()
    routed = transpile(circuit, coupling_map=CouplingMap.from_line(4), seed_transpiler=1)
    result = qasm3.loads(optimized(qasm3.dumps(routed), tmp_path))
    for name in ["measure", "delay", "if_else", "barrier"]:
        assert result.count_ops()[name] == routed.count_ops()[name]
    assert result.cregs == routed.cregs
