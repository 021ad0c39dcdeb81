"""Seeded programs that cross bodies with maps, layouts, libraries, regions, pieces and `--from`.

Another interpreter runs each input and its result. Set `REGRAFT_CROSSED_SEEDS` for more seeds.
"""

import os
import random
import re
from collections.abc import Iterator, Sequence
from itertools import count
from pathlib import Path

import numpy as np
import pytest
from command_line import reported, run, write
from programs import Run
from qiskit.quantum_info import Statevector, random_statevector

QUBITS = 4
SEEDS = range(int(os.environ.get("REGRAFT_CROSSED_SEEDS", "6")))
LIBRARIES = ["auto", "auto", "h-x-rz-cx", "rz-sx-x-cz", "rz-sx-x-ecr", "rz-rx-cz", "rz-rx-rzz"]
LINE = [(at, at + 1) for at in range(QUBITS - 1)]
MAPS = [[], LINE + [(b, a) for a, b in LINE], LINE]
HEAD = [
    'OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float w;\nconst int k = 1;',
    f"qubit[{QUBITS}] q;\nbit[2] c;",
    "gate own(t) a,b { cx a,b; rz(t) b; cx a,b; }",
]


class Author:
    """Writes one program. One that `is_movable` has nothing that a free layout refuses."""

    def __init__(self, dice: random.Random, *, is_routed: bool, is_movable: bool) -> None:
        self._dice, self._is_routed, self._is_movable = dice, is_routed, is_movable
        self._numbers, self._has_subroutine = count(), False

    def program(self) -> Iterator[str]:
        yield from HEAD
        if not self._is_movable and self._dice.random() < 0.6:
            # The loops' `k` and this parameter hide a constant and an input.
            yield "def f(qubit a, qubit b, qubit d, float w) {"
            yield from self._block(["a", "b", "d"], ["w"], 1, ["return"])
            yield "}"
            self._has_subroutine = True
        yield from self._block([f"q[{at}]" for at in range(QUBITS)], ["w", "k"], 2, [])

    def _block(
        self, qubits: Sequence[str], angles: list[str], depth: int, jumps: list[str]
    ) -> Iterator[str]:
        dice, is_global = self._dice, qubits[0].startswith("q")
        for _ in range(dice.randrange(3, 7)):
            at = dice.randrange(len(qubits) - 1)
            a, b = qubits[at : at + 2] if self._is_routed else dice.sample(qubits, 2)
            angle, bit = dice.choice([*angles, "pi/4", "0.3"]), f"c[{dice.randrange(2)}]"
            two = dice.choice(["cx", "cx", "cx", "cz", "cy", f"own({angle})", f"crz({angle})"])
            between = [f"{one} {dice.choice([a, b])};" for one in ("h", "t", "x", f"rz({angle})")]
            between += [f"if ({bit}) {jump};" for jump in jumps]
            between += ["", f"barrier {a};", f"if ({bit}) cz {a},{b};"]
            if is_global:
                between += [f"{bit} = measure {b};", f"reset {a};"]
                between += [] if self._is_movable else ["y q[k];"]
            if is_global and self._has_subroutine and len(qubits) == QUBITS:
                between += [f"f(q[{at % 2}], q[{at % 2 + 1}], q[{at % 2 + 2}], {angle});"]
            yield f"{two} {a},{b}; {dice.choice(between)} {two} {a},{b};"
            if depth and dice.random() < 0.35:
                inner = [a, b] if self._is_movable or dice.random() < 0.3 else qubits
                yield from self._statement(inner, angles, depth - 1, jumps)

    def _statement(
        self, qubits: Sequence[str], angles: list[str], depth: int, jumps: list[str]
    ) -> Iterator[str]:
        dice, n = self._dice, f"n{next(self._numbers)}"
        kinds = {
            "if": ["if (c[0]) {", "} else {", "}"],
            "box": ["box {", "}"],
            "timed": ["box[100ns] {", "}"],
            "while": [f"int {n} = 0; while ({n} < 2) {{ {n} = {n} + 1;", "}"],
            "switch": [f"int {n} = c[1]; switch ({n}) {{ case 1 {{", "} default {", "} }"],
            "for": [f"for int {n if 'break' in jumps else 'k'} in [0:2] {{", "}"],
        }
        kind = dice.choice([*kinds, "for"][: 5 if self._is_movable else None])
        if kind in ("for", "while"):
            jumps = [*jumps, "break", "continue"]
        for edge in kinds[kind][:-1]:
            yield edge
            yield from self._block(qubits, [*angles, "k"], depth, jumps)
        yield kinds[kind][-1]


def judge(
    source: str,
    result: str,
    layout: dict[str, list[int]] | None,
    pairs: list[tuple[int, int]],
    zeros: Sequence[int] | None = None,
) -> None:
    """With `zeros`, those qubits start in 0, and each reset leaves a 0."""
    start, end = (layout["initial"], layout["final"]) if layout else [[*range(QUBITS)]] * 2
    state, resets = random_statevector(2**QUBITS, seed=1), zeros is not None
    for qubit in zeros or ():
        state = state.evolve(np.diag([1, 0]), [qubit])
        state /= np.linalg.norm(state.data)

    def on(sites: list[int], state: Statevector) -> Statevector:
        axes = [QUBITS - 1 - sites.index(site) for site in reversed(range(QUBITS))]
        return Statevector(state.data.reshape([2] * QUBITS).transpose(axes).reshape(-1))

    for branch in range(3):
        before = Run(source, state, branch, resets=resets)
        after = Run(result, on(start, state), branch, resets=resets)
        assert after.state.equiv(on(end, before.state))
        for name, a, b in after.pairs if pairs else ():
            assert (a, b) in pairs or (name in ("cz", "rzz") and (b, a) in pairs)


@pytest.mark.parametrize("seed", SEEDS)
def test_results_run_as_their_inputs_do(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice = random.Random(seed)
    pairs, library, is_free = MAPS[seed % 3], dice.choice(LIBRARIES), seed // 3 % 2 == 1
    cut = dice.choice(["none", "regions"] + ["pieces"] * (not is_free))
    for number in range(4):
        is_movable = is_free and number % 2 == 1
        is_routed = bool(pairs) and not (is_movable and pairs != LINE)
        author = Author(dice, is_routed=is_routed, is_movable=is_movable)
        write(f"in/{number}.qasm", [*author.program()])
    write("map", [f"{a} {b}" for a, b in pairs])
    terms = f"--coupling {'map' if pairs else 'auto'} --layout {'free' if is_free else 'keep'}"
    syndromes = "free" if is_free and pairs else dice.choice(["keep", "free"])
    search = f"--rules {library} --syndromes {syndromes} {terms}"
    search += " --max-whole 400" * (cut == "pieces")
    earlier = dice.choice(["out", "night"])
    run(f"optimize in --out {earlier} --tries 5k {search}")
    # Regions take no budget of tries.
    search += " --time 5s --regions 3" if cut == "regions" else " --tries 20k"
    run(f"optimize in --out out {search} {'--from night' * (earlier == 'night')}")
    run(f"verify in out {terms}")

    results = []
    for circuit in reported("out"):
        source, result = (Path(it, circuit["name"]).read_text() for it in ("in", "out"))
        print(source, result, sep="\n")
        judge(source, result, circuit["layout"], pairs)
        assert result.count("box[100ns]") == source.count("box[100ns]")
        results.append(result)
        counts = [circuit[it]["two_qubit_executed"] for it in ("before", "after")]
        assert circuit["layout"] or counts[1] <= counts[0]
    assert len(results) == 4
    assert any(re.search("^// regraft_body", it, re.MULTILINE) for it in results)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_no_known_value_enters_or_leaves_a_body(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice = random.Random(seed)
    for number in range(3):
        write(f"in/{number}.qasm", [*Author(dice, is_routed=False, is_movable=False).program()])
    start = [*HEAD, "cx q[0],q[1]; c[0] = measure q[3]; c[1] = measure q[3];"]
    traps = [
        "for int i in [0:2] { cx q[0],q[3]; h q[0]; }",
        "if (c[0]) { reset q[2]; cx q[2],q[3]; } else { cx q[2],q[3]; } cx q[2],q[3];",
        "if (c[1]) { cx q[2],q[3]; h q[1]; barrier q[1]; } cx q[1],q[3];",
        "reset q[2]; for int i in [0:1] { cx q[2],q[3]; reset q[2]; if (c[0]) break; h q[2]; }",
        "def g(qubit a, qubit b) { cx a,b; h a; } g(q[3], q[0]); cx q[0],q[2];",
    ]
    for number, trap in enumerate(traps):
        write(f"in/trap{number}.qasm", [*start, trap])
    run("optimize in --out out --tries 5k --syndromes free --zero 0-1,resets")
    run("verify in out --zero 0-1,resets")

    state = random_statevector(4, seed=1).tensor(Statevector.from_label("00"))
    for circuit in reported("out"):
        source, result = (Path(it, circuit["name"]).read_text() for it in ("in", "out"))
        print(source, result, sep="\n")
        for branch in range(4):
            before, after = (Run(it, state, branch, resets=True) for it in (source, result))
            assert after.state.equiv(before.state)
        assert "trap" not in circuit["name"] or "cx q[0],q[1];" not in result
