"""Known issues of local runs: refusals, lost edits and false figures."""

import subprocess
from pathlib import Path

import pytest
from command_line import (
    in_time,
    known_issue,
    promise,
    reported,
    run,
    unsteady_issue,
    write_circuit,
    write_line_map,
)

from regraft._program import program

pytestmark = pytest.mark.usefixtures("empty_folder")

BRIEFLY = "--out out --threads 1 --tries 1000"
FREE = "--coupling line.map --layout free"


def succeeds(done: subprocess.CompletedProcess[str], refusal: str) -> None:
    """Any other refusal is not the known one."""
    assert done.returncode == 0 or refusal in done.stderr, done.stderr
    promise(done.returncode == 0, done.stderr)


@known_issue
def test_known_issue_a_free_layout_takes_a_random_circuit_for_syndrome_extraction() -> None:
    gates = [
        "creg c[4]; cx q[0],q[3]; cx q[0],q[2]; rx(0.5) q[1]; cx q[3],q[1]; rx(0.5) q[1];",
        "cx q[3],q[1]; cx q[3],q[1]; rx(0.3) q[3]; cx q[1],q[0]; rx(0.2) q[3]; rx(0.2) q[0];",
        "cx q[3],q[2]; measure q -> c;",
    ]
    write_circuit("a.qasm", 4, gates)
    write_line_map("line.map", 4)
    succeeds(run(f"optimize a.qasm {BRIEFLY} {FREE}", check=False), "it extracts syndromes")


@known_issue
def test_known_issue_a_link_to_a_new_output_folder_fails_the_run() -> None:
    write_circuit("in/a.qasm", 2, ["cx q[0],q[1];"] * 2)
    Path("in/results").symlink_to("../out")
    succeeds(run(f"optimize in {BRIEFLY}", check=False), "Is a directory")


@unsteady_issue
def test_known_issue_a_job_that_is_stopped_early_keeps_more_than_a_short_one() -> None:
    run("generate --out a.qasm --gates 20k --family routed")
    run("optimize a.qasm --out short --threads 1 --time 5s")
    line = f"5s {program()} optimize a.qasm --out stopped --threads 1 --time 50s"
    subprocess.run(["timeout", *line.split()], check=False, capture_output=True)
    in_time(reported("short") and reported("stopped"), "the results")
    short, stopped = (reported(it)[0]["after"]["two_qubit"] for it in ("short", "stopped"))
    promise(stopped <= 1.05 * short, (stopped, short))
