"""Does sharing pay? Optimises each circuit whole, and as one fixed piece for each core.

Both ways get the same cores and the same wall time; cutting the pieces is not charged. Build first:

    cargo build --release -p regraft -p regraft-extract --bin regraft --example pieces
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def optimize(
    regraft: Path, file: Path, out: Path, cores: list[int], seconds: float
) -> tuple[int, int]:
    """The two-qubit gates of `file` before and after a run on `cores`."""
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    limits = ["--threads", str(len(cores)), "--time", f"{seconds:g}s"]
    command = [*pinned, str(regraft), "optimize", str(file), "--out", str(out), "--json", *limits]
    totals = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["totals"]
    return totals["two_qubit_before"], totals["two_qubit_after"]


def in_pieces(
    build: Path, file: Path, scratch: Path, cores: list[int], seconds: float
) -> tuple[int, int]:
    """The sums of those counts over the pieces, which are optimised side by side."""
    cut = [str(build / "examples/pieces"), str(file), "--pieces", str(len(cores))]
    subprocess.run([*cut, "--out", str(scratch)], check=True)

    def alone(number: int) -> tuple[int, int]:
        piece, out = scratch / f"{number}.qasm", scratch / f"out{number}"
        return optimize(build / "regraft", piece, out, [cores[number]], seconds)

    with ThreadPoolExecutor(len(cores)) as pool:
        before, after = zip(*pool.map(alone, range(len(cores))), strict=True)
    return sum(before), sum(after)


def main() -> None:
    """Prints a row for each circuit."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="OpenQASM files without fences")
    parser.add_argument("--seconds", type=float, default=30, help="the wall time of each run")
    parser.add_argument("--build", type=Path, default=Path("target/release"))
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    print(f"| Circuit | input | {len(cores)} pieces | shared | more removed |")
    print("|---|---:|---:|---:|---:|")
    for file in args.files:
        with tempfile.TemporaryDirectory() as name:
            scratch = Path(name)
            cut, alone = in_pieces(args.build, file, scratch, cores, args.seconds)
            before, shared = optimize(
                args.build / "regraft", file, scratch / "whole", cores, args.seconds
            )
        if cut != before:
            raise SystemExit(f"the pieces of {file} have {cut} two-qubit gates, not {before}")
        more = (alone - shared) / max(before - alone, 1)
        print(f"| {file.stem} | {before:,} | {alone:,} | {shared:,} | {more:+.1%} |", flush=True)


if __name__ == "__main__":
    main()
