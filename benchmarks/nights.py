"""Measures `--from`: how near a short run from last night comes to a full cold run of tonight.

    python -m benchmarks.nights BATCH --seconds 600 --out DIR [-- OPTIONS OF optimize]

BATCH has OpenQASM 2 files with one register `q` and one gate a line. Every result is verified.
A cold run does not depend on names, angles or numbering, so only the edited batch gets its own.
"""

import argparse
import json
import math
import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from random import Random

QUBIT = re.compile(r"q\[(\d+)\]")
DECLARATIONS = ("OPENQASM", "include", "qreg", "creg", "gate", "//")
EDITED_SHARE = 0.02
EDITED_BLOCKS = 3


def same(gates: list[str], _: Random) -> list[str]:
    return gates


def new_angles(gates: list[str], rng: Random) -> list[str]:
    """As with new parameters: equal or opposite angles stay so, and multiples of pi/4 stay."""
    drawn: dict[str, str] = {}

    def draw(old: re.Match[str]) -> str:
        if abs(math.remainder(float(old[2]), math.pi / 4)) < 1e-12:
            return old[0]
        return f"({old[1]}{drawn.setdefault(old[2], repr(rng.uniform(0.01, 1.5)))})"

    return [re.sub(r"\((-?)(\d*\.\d+(?:e-?\d+)?)\)", draw, gate) for gate in gates]


def edited(gates: list[str], rng: Random) -> list[str]:
    """Reverses a few blocks of lines."""
    gates, length = list(gates), int(EDITED_SHARE * len(gates) / EDITED_BLOCKS)
    for start in rng.sample(range(len(gates) - length), EDITED_BLOCKS):
        gates[start : start + length] = reversed(gates[start : start + length])
    return gates


def renumbered(gates: list[str], rng: Random) -> list[str]:
    """Also lists independent gates in another order."""
    qubits = sorted({qubit for gate in gates for qubit in QUBIT.findall(gate)})
    names = dict(zip(qubits, rng.sample(qubits, len(qubits)), strict=True))
    free_at, timed = dict.fromkeys(qubits, 0.0), []
    for gate in gates:
        own = QUBIT.findall(gate)
        moment = max(free_at[qubit] for qubit in own) + rng.uniform(0.1, 1)
        free_at.update(dict.fromkeys(own, moment))
        timed.append((moment, QUBIT.sub(lambda old: f"q[{names[old[1]]}]", gate)))
    return [gate for _, gate in sorted(timed)]


# Each change, and the part of the time that it gets.
CHANGES = [(same, 20), (new_angles, 20), (renumbered, 5), (edited, 5)]


def write_tonight(batch: Path, change: Callable[[list[str], Random], list[str]], to: Path) -> None:
    to.mkdir(parents=True, exist_ok=True)
    for file in sorted(batch.glob("*.qasm")):
        lines = [line for line in file.read_text().splitlines() if line]
        head = [line for line in lines if line.startswith(DECLARATIONS)]
        gates = [line for line in lines if not line.startswith(DECLARATIONS)]
        (to / f"new-{file.name}").write_text("\n".join(head + change(gates, Random(file.name))))


def left(regraft: str, batch: Path, out: Path, options: list[str]) -> tuple[int, int]:
    """The two-qubit gates that a run leaves, and the gain that it carried."""
    command = [regraft, "optimize", str(batch), "--out", str(out), "--force", "--json", *options]
    totals = json.loads(subprocess.check_output(command))["totals"]
    subprocess.check_output([regraft, "verify", str(batch), str(out), "--coupling", "auto"])
    return totals["two_qubit_after"], totals["carried"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batch", type=Path)
    parser.add_argument("options", nargs="*")
    parser.add_argument("--seconds", type=int, required=True, help="of a full run")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--regraft", default="regraft")
    args = parser.parse_intermixed_args()
    full, last = [f"--time={args.seconds}s", *args.options], args.out / "last"
    cold, _ = left(args.regraft, args.batch, last, full)
    for change, part in CHANGES:
        folder = args.out / change.__name__
        write_tonight(args.batch, change, folder / "in")
        short = [f"--time={args.seconds // part}s", f"--from={last}", *args.options]
        warm, carried = left(args.regraft, folder / "in", folder / "warm", short)
        if change is edited:
            cold, _ = left(args.regraft, folder / "in", folder / "cold", full)
        print(
            f"{change.__name__}: {warm} in 1/{part} of the time, {warm / cold - 1:+.2%} on {cold};"
            f" {carried} carried",
            flush=True,
        )


if __name__ == "__main__":
    main()
