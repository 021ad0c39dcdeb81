"""Seeded programs with loops, Toffoli gates and clean ancillas, and their unrolled form."""

import random
import re
from collections.abc import Iterator

DATA, ANCILLAS = range(6), range(6, 8)
TURNS = 3

_LOOP = re.compile(r"for int (\w+) in \[0:(\d+)\] \{")


def _gates(chance: random.Random, count: int) -> Iterator[str]:
    """On few qubits at a time, so that any search finds a gain."""
    for _ in range(count // 10):
        near = [f"q[{qubit}]" for qubit in chance.sample(DATA, 3)]
        for _ in range(10):
            a, b = chance.sample(near, 2)
            turn = f"rz({chance.randrange(1, 8)}*pi/4) {a};"
            yield chance.choices([f"cx {a},{b};", turn, f"h {a};"], (6, 3, 1))[0]


def _and(chance: random.Random) -> Iterator[str]:
    """Computes onto an ancilla, uses it, and leaves it 0 again."""
    a, b, c = (f"q[{qubit}]" for qubit in chance.sample(DATA, 3))
    ancilla = f"q[{chance.choice(ANCILLAS)}]"
    toffoli = f"ccx {a},{b},{ancilla};"
    yield from (f"cx {ancilla},{a};", toffoli, f"cx {ancilla},{c};", f"h {c};")
    yield from (f"cx {c},{a};", f"rz(pi/4) {a};", f"cx {ancilla},{c};", f"cx {c},{a};")
    yield from (f"reset {ancilla};",) if chance.random() < 0.5 else (toffoli, f"reset {ancilla};")


def program(seed: int, parts: int) -> str:
    chance = random.Random(seed)
    lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', f"qubit[{len(DATA) + len(ANCILLAS)}] q;"]
    for _ in range(parts):
        lines += [*_and(chance), *_gates(chance, 40), f"for int i in [0:{TURNS - 1}] {{"]
        lines += [*_gates(chance, 30), f"rz(i) q[{chance.choice(DATA)}];", *_gates(chance, 20), "}"]
    return "\n".join(lines) + "\n"


def unrolled(text: str) -> str:
    """For a program as above, or its result. Loops are not nested."""
    lines, plain = (line.strip() for line in text.splitlines()), list[str]()
    for line in lines:
        if loop := _LOOP.fullmatch(line):
            body = "\n".join(iter(lines.__next__, "}"))
            plain += (body.replace(f"({loop[1]})", f"({i})") for i in range(int(loop[2]) + 1))
        elif not line.startswith("qubit["):
            plain.append(line)
    return "\n".join(plain)
