"""Known issues of local runs: refusals, lost edits and false figures."""

import gzip
import os
import random
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from checks.disk import Disk
from command_line import (
    gain,
    in_time,
    known_issue,
    needs_root,
    promise,
    reported,
    run,
    toffolis,
    unsteady_issue,
    write,
    write_circuit,
    write_line_map,
)

from regraft._program import program

pytestmark = pytest.mark.usefixtures("empty_folder")

STANDARD = ["OPENQASM 3.0;", 'include "stdgates.inc";']
BRIEFLY = "--out out --threads 1 --tries 1000"
FREE = "--coupling line.map --layout free"
PAIR = ["cx q[0],q[1];"] * 2


def succeeds(done: subprocess.CompletedProcess[str], refusal: str) -> None:
    """Any other refusal is not the known one."""
    assert done.returncode == 0 or refusal in done.stderr, done.stderr
    promise(done.returncode == 0, done.stderr)


@known_issue
def test_known_issue_a_night_in_pieces_forgets_earlier_gain() -> None:
    write_circuit("in/a.qasm", 8, toffolis(8, 8, 1) * 3)
    night = "optimize in --threads 1 --coupling all"
    run(f"{night} --out monday --tries 100k")
    run(f"{night} --out tuesday --tries 1 --from monday --max-whole 100")
    run(f"{night} --out wednesday --tries 1 --from tuesday")
    earlier, carried = gain(reported("monday")[0]), reported("wednesday")[0]["carried"]
    assert earlier > 0
    promise(carried >= earlier, (carried, earlier))


@known_issue
def test_known_issue_one_more_repeat_of_a_block_loses_the_carried_gain() -> None:
    for seed in range(6):
        write_circuit(f"three/{seed}.qasm", 8, toffolis(8, 8, seed) * 3)
        write_circuit(f"four/{seed}.qasm", 8, toffolis(8, 8, seed) * 4)
    run("optimize three --out monday --threads 1 --coupling all --tries 300k")
    run("optimize four --out tuesday --threads 1 --coupling all --tries 1 --from monday")
    earlier = sum(map(gain, reported("monday")))
    carried = sum(it["carried"] for it in reported("tuesday"))
    assert earlier > 0
    promise(carried >= 0.9 * earlier, (carried, earlier))


@known_issue
def test_known_issue_the_layout_of_a_file_with_a_large_block_is_not_carried() -> None:
    draw = random.Random(1)
    lines = [*STANDARD, "qubit[6] q;", "bit[1] c;"]
    for _ in range(8):
        a, b, c = (f"q[{it}]" for it in draw.sample(range(6), 3))
        lines += [f"ry({draw.random():.3f}) {a}; cx {a}, {b}; t {b}; cx {a}, {c}; cx {a}, {b};"]
    block = [f"cx q[0], q[1]; ry(0.{at}1) q[0]; rx(0.{at}3) q[1];" for at in range(40)]
    write("a.qasm", [*lines, "c[0] = measure q[5];", "if (c[0]) {", *block, "}"])
    write_line_map("line.map", 6)
    run(f"optimize a.qasm --out monday --threads 1 {FREE} --tries 200k")
    run(f"optimize a.qasm --out tuesday --threads 1 {FREE} --tries 1 --from monday")
    first, second = (reported(it)[0]["after"]["two_qubit"] for it in ("monday", "tuesday"))
    promise(second <= first, (first, second))


@known_issue
def test_known_issue_a_large_unchanged_result_is_taken_for_a_users_file() -> None:
    draw = random.Random(1)
    lines = ["// A first comment", "", "OPENQASM 2.0;", 'include "qelib1.inc";', "qreg q[40];"]
    for _ in range(440):
        for qubit in range(40):
            lines += [f"u3({','.join(f'{draw.random():.6f}' for _ in range(3))}) q[{qubit}];"]
        order = draw.sample(range(40), 40)
        lines += [f"cx q[{a}],q[{b}];" for a, b in zip(order[::2], order[1::2], strict=True)]
    write("a.qasm", lines)
    run(f"optimize a.qasm {BRIEFLY}")
    write("a.qasm", lines + PAIR * 20)
    succeeds(run(f"optimize a.qasm {BRIEFLY}", check=False), "is not a result of regraft")


@known_issue
def test_known_issue_a_kept_ccz_fails_in_a_braket_subroutine() -> None:
    add = "def add(qubit a, qubit b, qubit c) { ccnot a, b, c; cnot a, b; }"
    calls = ["add(q[0], q[1], q[2]);", "cz q[0], q[1];", "cz q[0], q[1];"]
    write("a.qasm", ["OPENQASM 3.0;", "qubit[3] q;", "x q[0];", "x q[1];", add, *calls])
    succeeds(
        run(f"optimize a.qasm {BRIEFLY} --keep-gates ccz", check=False),
        "its result would not verify",
    )


@known_issue
def test_known_issue_a_free_layout_fails_on_conditions_with_and_without_braces() -> None:
    write_line_map("line.map", 3)
    gates = ["ry(0.3) q[0]; ry(0.4) q[1]; cx q[0], q[2]; ry(0.5) q[2];", "d[0] = measure q[2];"]
    conditions = ["if (d[0]) { x q[1]; }", "swap q[0], q[1];", "if (d[0]) x q[0];"]
    write("a.qasm", [*STANDARD, "qubit[3] q;", "bit[1] d;", *gates, *conditions])
    succeeds(run(f"optimize a.qasm {BRIEFLY} {FREE}", check=False), "has not followed its qubits")


@known_issue
def test_known_issue_a_gzip_file_with_zeros_after_its_end_is_refused() -> None:
    write_circuit("a.qasm", 2, PAIR)
    Path("a.qasm.gz").write_bytes(gzip.compress(Path("a.qasm").read_bytes()) + bytes(512))
    assert gzip.decompress(Path("a.qasm.gz").read_bytes())
    succeeds(run(f"optimize a.qasm.gz {BRIEFLY}", check=False), "invalid gzip header")


@known_issue
def test_known_issue_the_estimated_success_counts_one_turn_of_a_loop() -> None:
    write("line.map", ["0 1 0.01", "1 2 0.01"])
    turn = "cx q[0],q[1]; ry(0.3) q[1]; cx q[1],q[2]; ry(0.2) q[1];"
    write("a.qasm", [*STANDARD, "qubit[3] q;", f"for int i in [0:49] {{ {turn} }}"])
    run(f"optimize a.qasm {BRIEFLY} --coupling line.map")
    said = reported("out")[0]["estimated_success"]
    promise(said in (None, pytest.approx(0.99**100)), said)


@known_issue
@needs_root
def test_known_issue_results_cannot_go_to_a_subfolder_on_another_disk() -> None:
    for folder in ("in", "out"):
        Path(folder).mkdir()
    write_circuit("in/team/a.qasm", 2, PAIR)
    with ExitStack() as cleanup:
        Disk(Path("out/team"), 1 << 24, cleanup)
        succeeds(run(f"optimize in {BRIEFLY}", check=False), "cross-device")


@unsteady_issue
def test_known_issue_verify_aborts_when_it_is_short_of_memory() -> None:
    run("generate --out in/a.qasm --gates 400k")
    run(f"optimize in {BRIEFLY}")
    for mib in range(120, 300, 40):
        done = run("verify in out --threads 2", mib=mib, check=False)
        assert done.returncode != 1, done.stderr
        promise("memory allocation of" not in done.stderr or done.returncode == 2, done.stderr)


@unsteady_issue
def test_known_issue_the_seconds_of_stages_are_not_processor_time() -> None:
    run("generate --out in --circuits 8 --gates 40k")
    core = random.choice(sorted(os.sched_getaffinity(0)))
    line = f"{core} {program()} optimize in --out out --threads 8 --time 4s"
    subprocess.run(["taskset", "--cpu-list", *line.split()], check=True, capture_output=True)
    stages = sum(stage["seconds"] or 0 for it in reported("out") for stage in it["stages"].values())
    search = sum(it["search_seconds"] or 0 for it in reported("out"))
    in_time(search, "the search")
    promise(stages < 1.5 * search, (stages, search))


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


@unsteady_issue
def test_known_issue_a_job_that_is_stopped_early_keeps_more_than_a_short_one() -> None:
    run("generate --out a.qasm --gates 20k --family routed")
    run("optimize a.qasm --out short --threads 1 --time 5s")
    line = f"5s {program()} optimize a.qasm --out stopped --threads 1 --time 50s"
    subprocess.run(["timeout", *line.split()], check=False, capture_output=True)
    in_time(reported("short") and reported("stopped"), "the results")
    short, stopped = (reported(it)[0]["after"]["two_qubit"] for it in ("short", "stopped"))
    promise(stopped <= 1.05 * short, (stopped, short))
