"""Known issues of local runs that search less than they could."""

import random

import pytest
from command_line import gain, known_issue, promise, reported, run, write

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
