"""Compares rule libraries, by their share of the default library's gain, and counts proof steps.

    python benchmarks/libraries.py --rules rz-sx-x-cz --ecc nam_325_ecc.json CIRCUIT...

Each circuit is optimised on one core with each library, and each result is verified. With `--old`,
that program is run too, with its defaults. The others may join any two qubits, as the first release
did by default. `--slice 2000 --time 30s` is 15 ms of search a gate.
"""

import argparse
import csv
import json
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass
from pathlib import Path

DEFAULT = "h-x-rz-cx"


@dataclass(frozen=True)
class Entrant:
    name: str
    program: str
    rules: str
    options: tuple[str, ...] = ("--coupling", "all")


@dataclass(frozen=True)
class Outcome:
    before: int
    removed: int
    steps: int


def run(*words: object) -> str:
    command = [str(word) for word in words]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def commute(one: str, other: str) -> bool:
    """Whether two gates of a rule can change places, by the axes of their ports."""
    axes = {"rz": "z", "x": "x", "cx": "zx"}

    def ports(gate: str) -> dict[str, str]:
        name, *wires = gate.split()
        return dict(zip(wires, axes.get(name.split("(")[0], "-"), strict=True))

    first, second = ports(one), ports(other)
    return all(first[wire] == second[wire] != "-" for wire in first.keys() & second.keys())


def disturbed(text: str, seed: int) -> str:
    """The library shuffled, less a tenth of its rules, with commuting gates exchanged."""
    rng = random.Random(seed)

    def exchanged(side: str) -> str:
        gates = side.split("; ")
        for at in range(len(gates) - 1):
            if len(gates) > 2 and commute(*gates[at : at + 2]) and rng.random() < 0.5:
                gates[at], gates[at + 1] = gates[at + 1], gates[at]
        return "; ".join(gates)

    header = [line for line in text.splitlines() if "->" not in line]
    rules = [line.split(" -> ") for line in text.splitlines() if "->" in line]
    kept = rng.sample(rules, len(rules) * 9 // 10)
    return "\n".join(header + [" -> ".join(map(exchanged, sides)) for sides in kept]) + "\n"


def sliced(circuit: Path, gates: int, folder: Path) -> Path:
    """So many gates from the middle of a file that has one statement on each line."""
    lines = circuit.read_text().splitlines(keepends=True)
    declarations = ("OPENQASM", "include", "qreg", "creg")
    header = [line for line in lines if line.startswith(declarations)]
    body = [line for line in lines if not line.startswith(declarations)]
    path = folder / circuit.name
    path.write_text("".join(header + body[max(0, len(body) - gates) // 2 :][:gates]))
    return path


def measure(entrant: Entrant, circuit: Path, time: str) -> Outcome:
    with tempfile.TemporaryDirectory() as out:
        common = ("--rules", entrant.rules, "--threads", 1)
        options = ("--out", out, "--time", time, *common, *entrant.options)
        run(entrant.program, "optimize", circuit, *options)
        result = Path(out) / circuit.name
        files = (circuit, result, result.with_suffix(".proof"))
        verdict = json.loads(run(entrant.program, "verify", *files, "--json", *common))
    before, after = verdict["before"]["two_qubit"], verdict["after"]["two_qubit"]
    return Outcome(before, before - after, verdict["steps"])


def entrants(args: argparse.Namespace, folder: Path) -> list[Entrant]:
    libraries = {name: name for name in [DEFAULT, *args.rules]}
    for path in args.ecc:
        libraries[path.stem] = str(folder / path.stem)
        run(args.regraft, "rules", "import", path, "--out", libraries[path.stem])
    for seed in range(args.disturbed):
        path = folder / f"disturbed-{seed}"
        path.write_text(disturbed(run(args.regraft, "rules", "generate"), seed))
        libraries[path.name] = str(path)
        print(path.name, run(args.regraft, "rules", "check", path).count("\noff: "), "stages off")
    old = [Entrant("old", args.old, DEFAULT, ())] if args.old else []
    return [Entrant(name, args.regraft, rules) for name, rules in libraries.items()] + old


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("circuits", type=Path, nargs="+")
    parser.add_argument("--regraft", default="regraft")
    parser.add_argument("--old", help="an earlier program")
    parser.add_argument("--rules", action="append", default=[], help="another library")
    parser.add_argument("--ecc", action="append", type=Path, default=[], help="one to import")
    parser.add_argument("--disturbed", type=int, default=0, help="how many of the default")
    parser.add_argument("--time", default="30s")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--slice", type=int, help="take only so many gates of each circuit")
    parser.add_argument("--each", type=Path, help="a CSV file for the figures of each run")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(args.jobs) as pool:
        paths = [sliced(p, args.slice, Path(folder)) if args.slice else p for p in args.circuits]
        runs = {
            entrant.name: [pool.submit(measure, entrant, path, args.time) for path in paths]
            for entrant in entrants(args, Path(folder))
        }
        outcomes = {name: [each.result() for each in row] for name, row in runs.items()}
    if args.each:
        with args.each.open("w") as file:
            table = csv.writer(file)
            table.writerow(["library", "circuit", "before", "removed", "steps"])
            for name, row in outcomes.items():
                for path, each in zip(paths, row, strict=True):
                    table.writerow([name, path.stem, *astuple(each)])
    usual = outcomes[DEFAULT]
    print("library                     removed  share  mean cut  steps a cx: all, median  worst")
    for name, row in outcomes.items():
        removed = sum(each.removed for each in row)
        share = removed / sum(each.removed for each in usual)
        cut = statistics.mean(each.removed / max(each.before, 1) for each in row)
        steps = sum(each.steps for each in row) / removed
        median = statistics.median(each.steps / each.removed for each in row if each.removed)
        pairs = zip(row, usual, args.circuits, strict=True)
        lost, worst = max(
            ((b.removed - a.removed) / max(a.before, 1), path.stem) for a, b, path in pairs
        )
        figures = f"{removed:10} {share:6.1%} {cut:9.2%} {steps:16.1f} {median:7.1f}"
        print(f"{name[:24]:24} {figures}  {worst} by {lost:.1%}")


if __name__ == "__main__":
    main()
