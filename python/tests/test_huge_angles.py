"""Angles so large that a reader would round any sum with them."""

import json
import os
import shutil
from pathlib import Path

import pytest
from command_line import run, write, write_circuit
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Gate
from qiskit.circuit.library import CRYGate, RXGate
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator

from regraft.qiskit import RegraftPass

pytestmark = pytest.mark.usefixtures("empty_folder")

OPTIMIZE = "optimize a.qasm --out out --threads 1 --tries 1000"
VERIFY = "verify a.qasm out/a.qasm out/a.proof"
FILES = ("a.qasm", "out/a.qasm")


def test_qiskit_reads_the_result_of_a_huge_rzz_as_the_same_circuit() -> None:
    gates = ["rx(0.3) q[0];", "rzz(1e17) q[0],q[1];", "rzz(0.2) q[1],q[2];", "rzz(0.3) q[1],q[2];"]
    write_circuit("a.qasm", 3, gates)
    run(OPTIMIZE)
    before, after = (QuantumCircuit.from_qasm_file(it) for it in FILES)
    assert after.count_ops()["rzz"] == 2
    assert Operator(before).equiv(Operator(after))


@pytest.mark.parametrize(
    "call", ["inv @ u3(0.5,1e17,0) q[0];", "inv @ cu(0.5,1e17,0.25,0) q[0],q[1];"]
)
def test_qiskit_reads_the_result_of_an_inverse_with_a_huge_angle_as_the_same_circuit(
    call: str,
) -> None:
    header = ["OPENQASM 3.0;", 'include "stdgates.inc";', "qubit[4] q;"]
    write("a.qasm", [*header, call, *["cx q[2],q[3];"] * 2])
    run(OPTIMIZE)
    run(VERIFY)
    before, after = (qasm3.load(it) for it in FILES)
    assert "q[2]" not in Path("out/a.qasm").read_text()
    assert Operator(before).equiv(Operator(after))


def test_the_result_of_a_huge_rzz_verifies_in_a_library_with_a_range() -> None:
    write_circuit("a.qasm", 3, ["h q[1];", f"rzz({1 << 54}) q[2],q[1];", *["cx q[0],q[1];"] * 2])
    run(f"{OPTIMIZE} --rules rz-rx-rzz")
    assert run(f"{VERIFY} --rules rz-rx-rzz", check=False).returncode == 0


@pytest.mark.parametrize(
    "gates",
    [
        "rz(1e23) q[0]; rz(3e23) q[0];",
        "rz(1.2345678901234567e18) q[0]; rz(-1.2345678901234565e18) q[0];",
        "rz(exp(40)) q[0]; t q[0]; rz(-235385266837020000) q[0];",
        "gate g(a) r { rz(a) r; t r; rz(-a) r; h r; rz(a) r; } g(1e17) q[0];",
        "rz(6e9) q[0]; rz(6e9) q[0];",
    ],
)
def test_qiskit_reads_the_result_of_several_as_the_same_circuit(gates: str) -> None:
    write_circuit("a.qasm", 3, [gates, *["cx q[1],q[2];"] * 2])
    run(OPTIMIZE)
    run(VERIFY)
    before, after = (QuantumCircuit.from_qasm_file(it) for it in FILES)
    assert "cx" not in after.count_ops()
    assert Operator(before).equiv(Operator(after))


def test_a_gate_of_brakets_with_one_keeps_its_name() -> None:
    write("a.qasm", ["OPENQASM 3.0;", "qubit[2] q;", "gpi2(1e10) q[0];", *["cnot q[0],q[1];"] * 2])
    run(OPTIMIZE)
    run(VERIFY)
    assert "gpi2(1" in Path("out/a.qasm").read_text()


@pytest.mark.parametrize("gate", [RXGate(1e17), CRYGate(1e17)])
def test_a_target_translates_a_condition_that_has_one_exactly(gate: Gate) -> None:
    device = GenericBackendV2(2, basis_gates=["rz", "sx", "x", "cz"], control_flow=True, seed=1)
    circuit = QuantumCircuit(2, 1)
    with circuit.if_test((0, 0)):
        circuit.append(gate, range(gate.num_qubits))
    result = RegraftPass(target=device.target, tries=1000, threads=1)(circuit)
    before, after = (Operator(it.data[-1].operation.blocks[0]) for it in (circuit, result))
    assert before.equiv(after)


def test_a_frequency_in_a_files_own_gate_is_no_huge_angle() -> None:
    gate = "gate ev(w,d) a,b { cx a,b; rz(w*d) b; cx a,b; }"
    write_circuit("a.qasm", 2, [gate, *["ev(2*pi*5e9,1e-11) q[0],q[1];"] * 20])
    run(OPTIMIZE)
    run(VERIFY)
    before, after = (QuantumCircuit.from_qasm_file(it) for it in FILES)
    assert "ev" not in after.count_ops()
    assert Operator(before).equiv(Operator(after))


def test_a_cheaper_result_of_0_4_0_is_not_lost() -> None:
    released = Path(__file__).parents[2] / "crates/regraft/tests/local/released/statements"
    name = "large_angle_in_a_long_search"
    Path("out").mkdir()
    shutil.copy(released / f"in/{name}.qasm", "a.qasm")
    for ending in ("qasm", "proof"):
        shutil.copy(released / f"out/{name}.{ending}", f"out/a.{ending}")
    # Git keeps no extended attributes.
    for key, value in json.loads((released / f"out/{name}.seals.json").read_text()).items():
        os.setxattr("out/a.proof", key, bytes.fromhex(value))
    earlier = Path("out/a.qasm").read_text()
    said = run("optimize a.qasm --out out --threads 1 --max-whole 100 --tries 1").stderr
    assert earlier in [it.read_text() for it in Path("out").glob("a.qasm*")]
    assert "is cheaper" in said
