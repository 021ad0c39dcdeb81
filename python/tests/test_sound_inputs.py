"""Sound inputs and set-ups that were once refused, and figures that were once false."""

import gzip
import random
from contextlib import ExitStack
from pathlib import Path

import pytest
from checks.disk import Disk
from command_line import (
    gain,
    known_issue,
    needs_root,
    promise,
    reported,
    run,
    write,
    write_circuit,
    write_line_map,
)

pytestmark = pytest.mark.usefixtures("empty_folder")

STANDARD = ["OPENQASM 3.0;", 'include "stdgates.inc";']
BRIEFLY = "--out out --threads 1 --tries 1000"
FREE = "--coupling line.map --layout free"
PAIR = ["cx q[0],q[1];"] * 2


def test_a_large_unchanged_result_is_not_taken_for_a_users_file() -> None:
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
    run(f"optimize a.qasm {BRIEFLY}")


@known_issue
def test_known_issue_a_kept_ccz_fails_in_a_braket_subroutine() -> None:
    add = "def add(qubit a, qubit b, qubit c) { ccnot a, b, c; cnot a, b; }"
    calls = ["add(q[0], q[1], q[2]);", "cz q[0], q[1];", "cz q[0], q[1];"]
    write("a.qasm", ["OPENQASM 3.0;", "qubit[3] q;", "x q[0];", "x q[1];", add, *calls])
    done = run(f"optimize a.qasm {BRIEFLY} --keep-gates ccz", check=False)
    assert done.returncode == 0 or "its result would not verify" in done.stderr, done.stderr
    promise(done.returncode == 0, done.stderr)
    run("verify a.qasm out/a.qasm out/a.proof")
    assert gain(reported("out")[0]) == 2


def test_a_free_layout_moves_conditions_with_and_without_braces() -> None:
    write_line_map("line.map", 3)
    gates = ["ry(0.3) q[0]; ry(0.4) q[1]; cx q[0], q[2]; ry(0.5) q[2];", "d[0] = measure q[2];"]
    conditions = ["if (d[0]) { x q[1]; }", "swap q[0], q[1];", "if (d[0]) x q[0];"]
    write("a.qasm", [*STANDARD, "qubit[3] q;", "bit[1] d;", *gates, *conditions])
    run(f"optimize a.qasm {BRIEFLY} {FREE}")
    run(f"verify a.qasm out/a.qasm out/a.proof {FREE}")


def test_a_gzip_file_with_zeros_after_its_end_is_read() -> None:
    write_circuit("a.qasm", 2, PAIR)
    text = Path("a.qasm").read_bytes()
    padded = b"".join(gzip.compress(it) + bytes(20_000) for it in (text[:-20], text[-20:]))
    for name, content in (("a", padded), ("bad", padded + b"junk"), ("cut", padded[:30])):
        Path(f"{name}.qasm.gz").write_bytes(content)
    for name in ("bad", "cut"):
        assert run(f"optimize {name}.qasm.gz {BRIEFLY}", check=False).returncode == 1
    run(f"optimize a.qasm.gz {BRIEFLY}")
    run("verify a.qasm out/a.qasm out/a.proof")


def test_the_estimated_success_counts_each_turn_of_a_loop() -> None:
    write("line.map", ["0 1 0.01", "1 2 0.01"])
    turn = "cx q[0],q[1]; ry(0.3) q[1]; cx q[1],q[2]; ry(0.2) q[1];"
    write("a.qasm", [*STANDARD, "qubit[3] q;", f"for int i in [0:49] {{ {turn} }}"])
    run(f"optimize a.qasm {BRIEFLY} --coupling line.map")
    said = reported("out")[0]["estimated_success"]
    promise(said == pytest.approx(0.99**100), said)


@needs_root
def test_results_go_to_a_subfolder_on_another_disk() -> None:
    for folder in ("in", "out"):
        Path(folder).mkdir()
    write_circuit("in/team/a.qasm", 2, PAIR)
    with ExitStack() as cleanup:
        Disk(Path("out/team"), 1 << 24, cleanup)
        for _ in range(2):
            run(f"optimize in {BRIEFLY}")
        run("verify in out")
        assert not list(Path("out").rglob("*.part"))


def test_verify_exits_with_2_when_it_is_short_of_memory() -> None:
    run("generate --out in/a.qasm --gates 400k")
    run(f"optimize in {BRIEFLY}")
    for mib in range(120, 300, 40):
        done = run("verify in out --threads 2", mib=mib, check=False)
        assert done.returncode in (0, 2), done.stderr


@pytest.mark.parametrize(
    ("coupling", "text"),
    [
        ("input", "cz q[2],q[1]; swap q[1],q[2]; ctrl(2) @ z q[3],q[1],q[0];"),
        ("map", "def f(qubit a, qubit b) { cz a,b; iswap b,a; } iswap q[0],q[1]; f(q[0],q[1]);"),
    ],
)
def test_an_unchanged_result_in_other_words_verifies(coupling: str, text: str) -> None:
    write("map", ["0 1"])
    write("a.qasm", ["OPENQASM 3.0;", "qubit[4] q;", text])
    run(f"optimize a.qasm {BRIEFLY} --coupling {coupling}")
    assert reported("out")[0]["unchanged"]
    run(f"verify a.qasm out/a.qasm out/a.proof --coupling {coupling}")


@pytest.mark.parametrize("rules", ["auto", "h-x-rz-cx", "rz-sx-x-cz"])
def test_an_rzz_that_the_file_turns_round_may_be_alone_in_a_block(rules: str) -> None:
    lines = ["gate rzz(t) a,b { cx b,a; rz(t) a; cx b,a; }", "qubit[3] q;", "bit[1] c;"]
    lines += ["if (c[0]) { rzz(0.1) q[0],q[1]; }"]
    lines += ["for int i in [0:1] { rzz(0.2) q[1],q[2]; cx q[0],q[2]; cx q[0],q[2]; }"]
    write("a.qasm", [*STANDARD, *lines])
    run(f"optimize a.qasm {BRIEFLY} --rules {rules}")
    run("verify a.qasm out/a.qasm out/a.proof")


def test_a_formula_need_have_no_value_at_small_arguments() -> None:
    lines = ["input float t0;", "qubit[2] q;", "rz(sqrt(t0-1)/3) q[0];", *PAIR]
    write("a.qasm", [*STANDARD, *lines])
    run(f"optimize a.qasm {BRIEFLY}")
    run("verify a.qasm out/a.qasm out/a.proof")
    assert gain(reported("out")[0]) == 2
