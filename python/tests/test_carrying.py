"""`from_`: a job goes on from an earlier one."""

from pathlib import Path

import pytest

import regraft

CIRCUIT = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\n' + "cx q[0],q[1];\n" * 5


def test_the_gain_is_carried_to_a_renamed_circuit(tmp_path: Path) -> None:
    source = tmp_path / "a.qasm"
    source.write_text(CIRCUIT)
    with pytest.warns(RuntimeWarning, match="nothing is carried from"):
        first = regraft.optimize(source, tmp_path / "old", tries=10_000, from_=tmp_path / "none")
    source = source.rename(tmp_path / "b.qasm")
    second = regraft.optimize(source, tmp_path / "new", tries=1, from_=tmp_path / "old")
    assert [report.circuits[0].carried for report in (first, second)] == [0, 4]
