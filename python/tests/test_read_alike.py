"""A tool that reads an input should read its result, with the same meaning."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pennylane
import pytest
from command_line import known_issue, promise
from pytket.qasm.qasm import circuit_from_qasm_str
from pyzx.circuit import Circuit as ZXCircuit
from qiskit import qasm2, qasm3
from readers import verdicts

import regraft


def optimized(source: str, folder: Path) -> str:
    (file := folder / "a.qasm").write_text(source)
    (done,) = regraft.optimize(file, folder / "out", tries=50_000, threads=1).circuits
    return done.output.read_text()


def assert_read_alike(read: Callable[[str], object], source: str, folder: Path) -> None:
    """Only a failure on the result is an `AssertionError`."""
    expected, result = read(source), optimized(source, folder)
    try:
        got = read(result)
    except Exception as error:
        raise AssertionError(f"the result is refused:\n{result}") from error
    assert got == expected


def in_pennylane(text: str) -> list[object]:
    tape = pennylane.tape.make_qscript(pennylane.from_qasm3(text))()
    return [(operation.name, *operation.wires) for operation in tape.operations]


def test_pennylane_reads_a_whole_measurement(tmp_path: Path) -> None:
    source = "OPENQASM 3.0; qubit[2] q; bit[2] c; h q[0]; cx q[0],q[1]; c = measure q;"
    assert_read_alike(in_pennylane, source, tmp_path)


def test_pennylane_reads_a_whole_reset_whose_parts_have_changed_places(tmp_path: Path) -> None:
    source = "OPENQASM 3.0; qubit[2] q; h q[0]; reset q; h q[0];" + "cx q[0],q[1];" * 3
    assert in_pennylane(optimized(source, tmp_path)) == in_pennylane(source)[:-2]


def test_pyzx_reads_a_whole_measurement(tmp_path: Path) -> None:
    source = "OPENQASM 3.0;\nqubit[2] q;\nbit[2] c;\nh q[0];\ncx q[0],q[1];\nmeasure q -> c;\n"
    assert_read_alike(lambda text: str(ZXCircuit.from_qasm(text).gates), source, tmp_path)


def with_ecr(body: str, folder: Path) -> dict[str, str]:
    """What each reader makes of the result in `ecr` of a file with no include."""
    (file := folder / "a.qasm").write_text(source := f"OPENQASM 3.0;\n{body}")
    (done,) = regraft.optimize(file, folder / "out", tries=500, rules="rz-sx-x-ecr").circuits
    regraft.verify(file, done.output, done.proof)
    return verdicts(source, done.output.read_text())


def test_no_reader_runs_an_ecr_on_other_wires(tmp_path: Path) -> None:
    found = with_ecr("qubit[2] q; cx q[0],q[1];", tmp_path)
    assert "Include" in found.pop("pennylane")
    assert set(found.values()) == {"same"}


@pytest.mark.parametrize("body", ["qubit a; qubit b; cx a,b; cx b,a;", "qubit[2] q; sx q[1];"])
def test_pennylane_reads_a_result_with_no_ecr_on_a_register(tmp_path: Path, body: str) -> None:
    assert with_ecr(body, tmp_path)["pennylane"] == "same"


@known_issue
def test_known_issue_pennylane_refuses_a_librarys_ecr(tmp_path: Path) -> None:
    verdict = with_ecr("qubit[2] q; cx q[0],q[1];", tmp_path)["pennylane"]
    promise(verdict == "same", verdict)


def test_no_added_include_redeclares_a_name(tmp_path: Path) -> None:
    (file := tmp_path / "a.qasm").write_text("OPENQASM 3.0; qubit[2] q; bit[2] s; cx q[0],q[1];")
    (done,) = regraft.optimize(file, tmp_path / "out", tries=500, rules="rz-sx-x-ecr").circuits
    text = done.output.read_text()
    assert "stdgates.inc" not in text or "bit[2] s;" not in text, text


@pytest.mark.xfail(strict=True, raises=NotImplementedError, reason="it measures no indexed qubit")
def test_known_issue_pennylane_refuses_a_measurement_that_a_layout_has_split(
    tmp_path: Path,
) -> None:
    source = "OPENQASM 3.0; qubit[3] q; bit[3] c; h q[1]; cx q[0],q[2]; c = measure q;"
    (file := tmp_path / "a.qasm").write_text(source)
    line = [(0, 1), (1, 0), (1, 2), (2, 1)]
    (done,) = regraft.optimize(
        file, tmp_path / "out", tries=500, coupling=line, layout="free"
    ).circuits
    in_pennylane(done.output.read_text())


def test_pennylane_reads_an_initialiser(tmp_path: Path) -> None:
    source = (
        'OPENQASM 3.0; qubit a; qubit b; bit[3] secret = "101"; h a; cx a,b;'
        "for int i in [0:2] { if (secret[i] == 1) x b; }"
    )
    assert_read_alike(in_pennylane, source, tmp_path)


def test_a_file_with_stdgates_and_no_version_stays_of_version_3(tmp_path: Path) -> None:
    source = 'include "stdgates.inc"; qreg q[2]; creg c[2]; h q[0]; cx q[0],q[1]; measure q -> c;'
    assert_read_alike(lambda text: dict(qasm3.loads(text).count_ops()), source, tmp_path)


def test_no_added_include_clashes_with_a_register(tmp_path: Path) -> None:
    source = "OPENQASM 2.0; qreg c[1]; qreg t[1]; U(pi/2,0,pi) c[0]; CX c[0],t[0];"
    assert_read_alike(lambda text: qasm2.loads(text, strict=True).qregs, source, tmp_path)


@pytest.mark.parametrize(
    "call",
    [
        "cp(0.7) q[0],q[1]",
        "cu(0.7,0.2,0.3,0.4) q[0],q[1]",
        "rccx q[0],q[1],q[2]",
        "rc3x q[0],q[1],q[2],q[3]",
    ],
)
def test_pytket_reads_quantinuum_gates_alike(tmp_path: Path, call: str) -> None:
    source = f'OPENQASM 2.0; include "hqslib1.inc"; qreg q[4]; cx q[0],q[2]; cx q[0],q[2]; {call};'
    a, b = (circuit_from_qasm_str(it).get_unitary() for it in (source, optimized(source, tmp_path)))
    assert abs(np.vdot(a, b)) == pytest.approx(16)
