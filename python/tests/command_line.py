"""Runs the program in the current folder, for tests of what it promises."""

import json
import os
import random
import subprocess
from pathlib import Path
from typing import Any

import pytest

from regraft._program import program


class BrokenPromiseError(Exception):
    """Unlike a failed set-up, this is the failure that a known issue expects."""


known_issue = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)
unsteady_issue = pytest.mark.xfail(strict=False, raises=BrokenPromiseError)
"""For a bug that rests on a race or on load, and so does not show in every run."""
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a disk or makes a network")


def promise(is_kept: object, seen: object) -> None:
    if not is_kept:
        raise BrokenPromiseError(seen)


def in_time(has_happened: object, what: str) -> None:
    """Skips the test if the machine was too busy for a step of its set-up."""
    if not has_happened:
        pytest.skip(f"the set-up missed its moment: {what}")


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


def toffolis(qubits: int, count: int, seed: int) -> list[str]:
    draw = random.Random(seed)
    return ["ccx q[{}],q[{}],q[{}];".format(*draw.sample(range(qubits), 3)) for _ in range(count)]


def write_line_map(name: str, qubits: int) -> None:
    write(name, [f"{at} {at + 1}\n{at + 1} {at}" for at in range(qubits - 1)])


def reported(out: str) -> list[dict[str, Any]]:
    """The circuits in the report of the folder `out`. There are none if it has no report."""
    report = Path(out, "report.json")
    return json.loads(report.read_text())["circuits"] if report.exists() else []


def gain(circuit: dict[str, Any]) -> int:
    """The two-qubit gates that a circuit of a report has lost."""
    return int(circuit["before"]["two_qubit"] - circuit["after"]["two_qubit"])
