# /// script
# requires-python = ">=3.10"
# dependencies = ["tzap"]
# ///
"""Gives regraft multiples of the wall time that `tzap -O3` takes, on one core for each circuit.

Prints the two-qubit gates that each leaves.
A `!` marks a late run, and a `?` one with no verified result.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import Queue


@dataclass
class Run:
    seconds: float
    two_qubit: int | None


def timed(core: int, *command: object) -> tuple[float, str]:
    began = time.perf_counter()
    pinned = ["taskset", "-c", str(core), *map(str, command)]
    output = subprocess.run(pinned, capture_output=True, text=True, check=False).stdout
    return time.perf_counter() - began, output


def tzap(program: str, circuit: Path, core: int) -> Run:
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, circuit.name)
        times = [timed(core, program, "-O3", circuit, "-o", out)[0] for _ in range(3)]
        return Run(statistics.median(times), len(re.findall(r"(?m)^c[xz] ", out.read_text())))


def regraft(program: str, circuit: Path, core: int, seconds: float) -> Run:
    with tempfile.TemporaryDirectory() as out:
        # tzap keeps to no pairs either.
        options = ["--coupling", "all", "--time", f"{seconds * 1000:.0f}ms", "--json"]
        took, report = timed(core, program, "optimize", circuit, "--out", out, *options)
        files = [circuit, Path(out, circuit.name), *Path(out).glob("*.proof")]
        verify = [program, "verify", *map(str, files)]
        if subprocess.run(verify, capture_output=True, check=False).returncode:
            return Run(took, None)
        return Run(took, json.loads(report)["circuits"][0]["after"]["two_qubit"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("circuits", nargs="+", type=Path)
    parser.add_argument("--regraft", default="target/release/regraft")
    parser.add_argument("--tzap", default=str(Path(sys.executable).with_name("tzap")))
    parser.add_argument("--times", default="0.5,1,2", help="the multiples")
    args = parser.parse_args()
    multiples = [float(it) for it in args.times.split(",")]
    cores: Queue[int] = Queue()
    for core in os.sched_getaffinity(0):
        cores.put(core)

    def compare(circuit: Path) -> list[bool]:
        core = cores.get()
        theirs = tzap(args.tzap, circuit, core)
        line, wins = f"{circuit.stem} {theirs.seconds:.2f}s {theirs.two_qubit}:", []
        for multiple in multiples:
            ours = regraft(args.regraft, circuit, core, multiple * theirs.seconds)
            is_late = ours.seconds > multiple * theirs.seconds
            line += f" {'?' if ours.two_qubit is None else ours.two_qubit}{'!' * is_late}"
            is_fewer = ours.two_qubit is not None and ours.two_qubit < (theirs.two_qubit or 0)
            wins.append(is_fewer and not is_late)
        cores.put(core)
        print(line + "\n", end="", flush=True)
        return wins

    with ThreadPoolExecutor(cores.qsize()) as pool:
        wins = [sum(column) for column in zip(*pool.map(compare, args.circuits), strict=True)]
    print(f"fewer and on time, of {len(args.circuits)}:", *wins)


if __name__ == "__main__":
    main()
