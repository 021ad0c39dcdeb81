"""Runs the program in the current folder, for tests of what it promises."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from regraft._program import program


class BrokenPromiseError(Exception):
    """Unlike a failed set-up, this is the failure that a known issue expects."""


known_issue = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)


def promise(is_kept: object, seen: object) -> None:
    if not is_kept:
        raise BrokenPromiseError(seen)


def run(
    line: str, *, mib: int | None = None, check: bool = True
) -> subprocess.CompletedProcess[str]:
    """With `mib`, that is all the address space that it gets."""
    cap = ["prlimit", "--core=0", f"--as={mib << 20}"] if mib else []
    command = [*cap, str(program()), *line.split()]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert not (check and done.returncode), done.stderr
    return done


def write(name: str, lines: list[str]) -> None:
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text("".join(f"{line}\n" for line in lines))


def write_circuit(name: str, qubits: int, gates: list[str]) -> None:
    write(name, ["OPENQASM 2.0;", 'include "qelib1.inc";', f"qreg q[{qubits}];", *gates])


def write_line_map(name: str, qubits: int) -> None:
    write(name, [f"{at} {at + 1}\n{at + 1} {at}" for at in range(qubits - 1)])


def reported(out: str) -> list[dict[str, Any]]:
    """The circuits in the report of the folder `out`. There are none if it has no report."""
    report = Path(out, "report.json")
    return json.loads(report.read_text())["circuits"] if report.exists() else []
