"""What the program warns of is not lost on its callers."""

import subprocess
from pathlib import Path

import pytest

import regraft
from regraft._program import program


def test_circuits_that_had_no_time_are_warned_of(tmp_path: Path) -> None:
    batch = tmp_path / "batch"
    words = ["generate", "--circuits=300", "--gates=300k", f"--out={batch}"]
    subprocess.run([program(), *words], check=True)
    with pytest.warns(RuntimeWarning, match="of 300 circuits had no search"):
        report = regraft.optimize(batch, tmp_path / "out", time=5, threads=1)
    assert any(circuit.had_no_time for circuit in report.circuits)
