"""What it costs that some calls stay as they were written."""

import re
from pathlib import Path

import pytest

import regraft

QUANTINUUM = 'OPENQASM 2.0;\ninclude "hqslib1.inc";\nqreg q[3];\n'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a kept cp counts as no gate")
def test_known_issue_a_kept_cp_is_not_counted(tmp_path: Path) -> None:
    (file := tmp_path / "a.qasm").write_text(QUANTINUUM + "cp(0.1) q[0],q[1];\nt q[0];\n" * 10)
    (done,) = regraft.optimize(file, tmp_path / "out", tries=2000).circuits
    assert done.after.two_qubit >= len(re.findall(r"q\[\d\],q\[\d\]", done.output.read_text()))


@pytest.mark.xfail(strict=True, raises=regraft.CircuitsFailedError, reason="it is a wide fence")
def test_known_issue_a_kept_rccx_cannot_be_routed(tmp_path: Path) -> None:
    (file := tmp_path / "a.qasm").write_text(QUANTINUUM + "rccx q[0],q[1],q[2];\n")
    line = [(0, 1), (1, 0), (1, 2), (2, 1)]
    report = regraft.optimize(file, tmp_path / "out", tries=500, coupling=line, layout="free")
    assert report.circuits


def test_an_own_rz_in_a_condition_gets_a_result(tmp_path: Path) -> None:
    (file := tmp_path / "a.qasm").write_text(
        "OPENQASM 2.0; gate rz(t) a { U(0,0,pi*t) a; } qreg q[2]; creg c[1];"
        "CX q[0],q[1]; CX q[0],q[1]; U(0.1,0.5,0.2) q[0]; CX q[0],q[1]; if(c==1) rz(0.3) q[1];"
    )
    assert regraft.optimize(file, tmp_path / "out", tries=500).circuits
