"""Angles so large that a reader would round any sum with them."""

from pathlib import Path

import pytest
from command_line import run, write, write_circuit
from qiskit import QuantumCircuit, qasm3
from qiskit.quantum_info import Operator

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
