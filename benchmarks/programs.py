"""Writes a batch of programs that shares no code with `regraft generate`.

A program calls textbook kernels on registers. The largest mix all kinds, and most keep to one.
"""

import argparse
import itertools
import math
from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random

Qubits = Sequence[int]
Gate = tuple[str, tuple[int, ...]]


class Program:
    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        self.gates: list[Gate] = []

    def put(self, name: str, *qubits: int) -> None:
        self.gates.append((name, qubits))

    def angle(self) -> str:
        return f"{self.rng.uniform(0.01, 3.1):.12f}"

    def toffoli(self, a: int, b: int, target: int) -> None:
        self.put("h", target)
        for control, sign in zip((b, a, b, a), "-+-+", strict=True):
            self.put("cx", control, target)
            self.put(f"rz({sign.strip('+')}pi/4)", target)
        self.put("h", target)
        self.put("rz(pi/4)", b)
        self.put("cx", a, b)
        self.put("rz(pi/4)", a)
        self.put("rz(-pi/4)", b)
        self.put("cx", a, b)

    def phase(self, a: int, b: int, half: str) -> None:
        """A controlled phase of twice the angle `half`."""
        self.put(f"rz({half})", a)
        self.put(f"rz({half})", b)
        self.rotate([a, b], "ZZ", f"-({half})")

    def rotate(self, qubits: Qubits, axes: str, angle: str) -> None:
        turns = {"X": ["h"], "Y": ["rz(-pi/2)", "h"], "Z": []}
        into = [(name, (q,)) for q, axis in zip(qubits, axes, strict=True) for name in turns[axis]]
        ladder: list[Gate] = [*into, *(("cx", pair) for pair in itertools.pairwise(qubits))]
        self.gates += ladder
        self.put(f"rz({angle})", qubits[-1])
        self.gates += [(name.replace("-", ""), on) for name, on in reversed(ladder)]


def adder(p: Program, qubits: Qubits) -> None:
    bits = (len(qubits) - 1) // 2
    a, b = qubits[:bits], qubits[bits : 2 * bits]
    places = list(zip([qubits[-1], *a[:-1]], b, a, strict=True))
    for carry, sum_, bit in places:
        p.put("cx", bit, sum_)
        p.put("cx", bit, carry)
        p.toffoli(carry, sum_, bit)
    for carry, sum_, bit in reversed(places):
        p.toffoli(carry, sum_, bit)
        p.put("cx", bit, carry)
        p.put("cx", carry, sum_)


def field_product(p: Program, qubits: Qubits) -> None:
    bits = min(len(qubits) // 3, 12)
    for i, j in itertools.product(range(bits), repeat=2):
        p.toffoli(qubits[i], qubits[bits + j], qubits[2 * bits + (i + j) % bits])


def fourier(p: Program, qubits: Qubits) -> None:
    reach = p.rng.randint(5, 14)
    for at, qubit in enumerate(qubits):
        p.put("h", qubit)
        for gap, other in enumerate(qubits[at + 1 : at + 1 + reach]):
            p.phase(other, qubit, f"pi/{4 << gap}")


def lookup(p: Program, qubits: Qubits) -> None:
    bits = min(p.rng.randint(4, 6), (len(qubits) - 2) // 2)
    address, flags, data = qubits[:bits], qubits[bits : 2 * bits + 1], qubits[2 * bits + 1 :][:16]

    def descend(level: int) -> None:
        if level == bits:
            p.gates += [("cx", (flags[level], it)) for it in data if p.rng.random() < 0.5]
            return
        p.put("x", address[level])
        p.toffoli(flags[level], address[level], flags[level + 1])
        p.put("x", address[level])
        descend(level + 1)
        p.put("cx", flags[level], flags[level + 1])
        descend(level + 1)
        p.toffoli(flags[level], address[level], flags[level + 1])

    descend(0)


def search(p: Program, qubits: Qubits) -> None:
    bits = (len(qubits) + 1) // 2
    data, spare = qubits[:bits], qubits[bits : 2 * bits - 1]
    chain = list(zip([data[0], *spare[:-1]], data[1:], spare, strict=True))
    marked = [("x", (it,)) for it in data if p.rng.random() < 0.5]
    mixing = [(name, (it,)) for name in ("h", "x") for it in data]
    for frame in marked, mixing:
        p.gates += frame
        for link in chain:
            p.toffoli(*link)
        p.put("rz(pi)", spare[-1])
        for link in reversed(chain):
            p.toffoli(*link)
        p.gates += reversed(frame)


def qaoa(p: Program, qubits: Qubits) -> None:
    ends = [*qubits] * p.rng.randint(3, 6)
    p.rng.shuffle(ends)
    edges = sorted({(a, b) for a, b in zip(ends[::2], ends[1::2], strict=False) if a != b})
    for _ in range(p.rng.randint(2, 6)):
        cost, mixer = p.angle(), p.angle()
        for edge in edges:
            p.rotate(edge, "ZZ", cost)
        for qubit in qubits:
            p.rotate([qubit], "X", mixer)


def spins(p: Program, qubits: Qubits) -> None:
    kinds, pairs = p.rng.choice([["ZZ"], ["XX", "YY"], ["XX", "YY", "ZZ"]]), len(qubits) - 1
    for _ in range(p.rng.randint(2, 5)):
        for at, axes in itertools.product([*range(0, pairs, 2), *range(1, pairs, 2)], kinds):
            p.rotate(qubits[at : at + 2], axes, p.angle())
        for qubit in qubits:
            p.rotate([qubit], "X", p.angle())


def chemistry(p: Program, qubits: Qubits) -> None:
    orbitals = qubits[:16]
    for _ in range(p.rng.randint(4, 14)):
        i, j, k, m = sorted(p.rng.sample(range(len(orbitals)), 4))
        on, angle = [*orbitals[i : j + 1], *orbitals[k : m + 1]], p.angle()
        for a, b, c, d in itertools.product("XY", repeat=4):
            if (a + b + c + d).count("Y") % 2:
                p.rotate(on, a + "Z" * (j - i - 1) + b + c + "Z" * (m - k - 1) + d, angle)


Kernel = Callable[[Program, Qubits], None]
KINDS: dict[str, list[Kernel]] = {
    "mixed": [adder, field_product, fourier, lookup, search, qaoa, spins, chemistry],
    "qaoa": [qaoa],
    "routed": [adder, fourier, qaoa, spins],
    "arithmetic": [adder, field_product],
    "fourier": [fourier],
    "lookup": [lookup],
    "chemistry": [chemistry],
    "spins": [spins],
    "search": [search],
}


def routed(gates: list[Gate], width: int) -> list[Gate]:
    """On a square grid, with swaps that walk each pair together, and leave them there."""
    side = math.isqrt(width - 1) + 1
    out: list[Gate] = []
    sites = list(range(side * side))
    for name, qubits in gates:
        while len(qubits) == 2:
            here, there = (sites.index(it) for it in qubits)
            (row, column), (to_row, to_column) = divmod(here, side), divmod(there, side)
            if abs(row - to_row) + abs(column - to_column) == 1:
                break
            step = side if row != to_row else 1
            near = here + (step if there > here else -step)
            out += [("cx", on) for on in ((here, near), (near, here), (here, near))]
            sites[here], sites[near] = sites[near], sites[here]
        out.append((name, tuple(sites.index(it) for it in qubits)))
    return out


def program(kind: str, gates: int, width: int, seed: int) -> str:
    p = Program(seed)
    cuts = [0]
    while width - cuts[-1] >= 72:
        cuts.append(cuts[-1] + p.rng.randint(12, 60))
    registers = [range(*ends) for ends in itertools.pairwise([*cuts, width])]
    while len(p.gates) < gates:
        qubits = [*p.rng.choice(registers)]
        if p.rng.random() < 0.4:
            other = p.rng.choice(registers)
            qubits += [it for it in other[: len(other) // 2] if it not in qubits]
        p.rng.choice(KINDS[kind])(p, qubits)
    listed = (routed(p.gates, width) if kind == "routed" else p.gates)[:gates]
    width = max(width, 1 + max(max(on) for _, on in listed))
    lines = (f"{name} {','.join(f'q[{it}]' for it in on)};\n" for name, on in listed)
    return f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{width}];\n{"".join(lines)}'


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--circuits", type=int, default=30)
    parser.add_argument("--gates", type=int, default=470_000, help="in all of them")
    parser.add_argument("--gates-a-qubit", type=int, default=300)
    parser.add_argument("--kind", choices=KINDS, help="of every program")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    shares = [1 / (1 + rank) for rank in range(args.circuits)]
    kinds = itertools.chain(["mixed"], itertools.cycle(KINDS))
    for rank, (share, kind) in enumerate(zip(shares, kinds, strict=False)):
        gates, kind = int(args.gates * share / sum(shares)), args.kind or kind
        width = max(16, gates // args.gates_a_qubit)
        text = program(kind, gates, width, 1000 * args.seed + rank)
        (args.out / f"{kind}_{args.seed}_{rank}.qasm").write_text(text)


if __name__ == "__main__":
    main()
