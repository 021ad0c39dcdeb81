"""Writes a batch of tiny random circuits, for measuring what a circuit costs however small it is.

python benchmarks/tiny_circuits.py FOLDER --count 3000
regraft optimize FOLDER --out OUT --time 30s --threads 4
"""

import argparse
import random
from pathlib import Path

QUBITS = 4
GATES = 20


def circuit(rng: random.Random) -> str:
    """Random gates with one pair of cx that cancels, so that a search always shows."""
    lines = []
    for _ in range(GATES - 2):
        a, b = rng.sample(range(QUBITS), 2)
        lines.append(rng.choice([f"cx q[{a}],q[{b}];", f"h q[{a}];", f"t q[{a}];"]))
    place = rng.randrange(len(lines))
    lines[place:place] = ["cx q[0],q[1];"] * 2
    return "\n".join(["OPENQASM 2.0;", 'include "qelib1.inc";', f"qreg q[{QUBITS}];", *lines, ""])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--count", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    rng = random.Random(args.seed)
    for number in range(args.count):
        (args.folder / f"tiny{number}.qasm").write_text(circuit(rng))


if __name__ == "__main__":
    main()
