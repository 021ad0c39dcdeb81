"""Known issues of local runs that search or carry less than they could."""

import random

import pytest
from command_line import (
    gain,
    known_issue,
    promise,
    reported,
    run,
    toffolis,
    unsteady_issue,
    write,
    write_circuit,
    write_line_map,
)

pytestmark = pytest.mark.usefixtures("empty_folder")

STANDARD = ["OPENQASM 3.0;", 'include "stdgates.inc";']


@known_issue
def test_known_issue_a_subroutine_that_is_called_both_ways_keeps_all_blocks() -> None:
    def gain_with(call: str, out: str) -> int:
        lines = [
            "qubit[3] q; bit c;",
            "def f(qubit a, qubit b) { swap a, b; t a; cz a, b; cz a, b; }",
            f"cx q[0], q[1]; cx q[1], q[2]; f(q[0], q[1]); {call}",
            "c = measure q[0];",
            "if (c) { cx q[1], q[2]; cx q[1], q[2]; }",
        ]
        write("a.qasm", [*STANDARD, *lines])
        run(f"optimize a.qasm --out {out} --threads 1 --tries 1000")
        return gain(reported(out)[0])

    assert gain_with("f(q[1], q[2]);", "one-way") > 0
    promise(gain_with("f(q[2], q[1]);", "both-ways") > 0, "the pair in the condition stays")


@known_issue
def test_known_issue_a_subroutine_that_gets_deeper_takes_all_gain_back() -> None:
    """The subroutine is a dense QAOA layer. Beside it is a pair that cancels at no cost."""
    draw = random.Random(1)
    pairs = [((n + p) % 7, (n + 7 - p) % 7 if p else 7) for n in range(7) for p in range(4)]
    layer = [f"cx a{a},a{b}; rz({draw.random():.3f}) a{b}; cx a{a},a{b};" for a, b in pairs]
    chain = [
        f"cx q[{at % 8}],q[{(at + 1) % 8}]; ry(0.{at}1) q[{(at + 1) % 8}];" for at in range(20)
    ]
    own, called = (", ".join(it.format(q) for q in range(8)) for it in ("qubit a{}", "q[{}]"))
    lines = ["qubit[10] q;", f"def f({own}) {{", *layer, "}", *chain, f"f({called});"]
    write("a.qasm", [*STANDARD, *lines, *["cx q[8],q[9];"] * 2])
    run("optimize a.qasm --out out --threads 1 --tries 100k --max-depth 1.1 --coupling all")
    promise(gain(reported("out")[0]) > 0, reported("out")[0]["unchanged"])


def night(out: str, options: str) -> int:
    """The two-qubit gates that are left of the folder `in`."""
    run(f"optimize in --threads 1 --out {out} {options}")
    return sum(it["after"]["two_qubit"] for it in reported(out))


@unsteady_issue
@pytest.mark.parametrize("other", ["--zero all", "--keep-gates ccx"])
def test_known_issue_a_night_with_zeros_or_kept_gates_forgets_earlier_gain(other: str) -> None:
    for seed in range(4):
        write_circuit(f"in/{seed}.qasm", 6, toffolis(6, 6, seed) * 3)
    first = night("monday", "--coupling all --tries 30k")
    night("tuesday", f"--coupling all --tries 2k --from monday {other}")
    last = night("wednesday", "--coupling all --tries 1 --from tuesday")
    promise(last <= first, (first, last))


@unsteady_issue
def test_known_issue_a_searched_night_with_no_free_layout_forgets_the_layout() -> None:
    write_line_map("line.map", 6)
    draw = random.Random(1)
    shapes = ["h q[{}];", "x q[{}];", "t q[{}];", *["cx q[{}],q[{}];"] * 4]
    for name in "abcdef":
        gates = [draw.choice(shapes).format(*draw.sample(range(6), 2)) for _ in range(150)]
        write_circuit(f"in/{name}.qasm", 6, gates)
    free = "--coupling line.map --layout free"
    first = night("monday", f"{free} --tries 30k")
    night("tuesday", "--coupling all --tries 300k --from monday")
    last = night("wednesday", f"{free} --tries 1 --from tuesday")
    promise(last <= first, (first, last))
