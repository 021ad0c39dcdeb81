"""Whether time and memory grow faster than a batch does. Each trial runs at all `--factors`.

tries    A local run with the same tries for each circuit.
timed    A local run with the same time for each gate.
cluster  The same on local nodes, by `submit` from two cores. Then `fetch` and `verify`.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def run(args: argparse.Namespace, *words: str | Path, cores: set[int] | None = None) -> str:
    """Runs the program, and prints what that took if it is one of the commands to measure."""
    began, allowed = time.monotonic(), cores or os.sched_getaffinity(0)
    pinned = ["taskset", "-c", ",".join(map(str, allowed)), args.program, *words]
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(pinned, stdout=out, stderr=errors)
        _, status, usage = os.wait4(process.pid, 0)
        out.seek(0)
        errors.seek(0)
        assert status == 0, f"{words}: {errors.read()[-500:]}"
        if words[0] in ("optimize", "submit", "fetch", "verify"):
            print(
                f"  {words[0]} {time.monotonic() - began:.1f} s,"
                f" {usage.ru_utime + usage.ru_stime:.1f} core-s, {usage.ru_maxrss >> 10} MiB",
                end=";",
            )
        return out.read()


def show_gain(out: Path) -> None:
    report = json.loads((out / "report.json").read_text())
    before, after = (report["totals"][f"two_qubit_{side}"] for side in ("before", "after"))
    gains = [it["seconds"] for it in report["timeline"] if it["two_qubit"] < before]
    print(f"  {1 - after / before:.1%} removed" + (f", from {gains[0]:.1f} s" if gains else ""))


def tries(args: argparse.Namespace, folder: Path, _: int) -> None:
    run(args, "optimize", folder / "in", "--tries=300k", f"--out={folder}/tries")
    show_gain(folder / "tries")


def timed(args: argparse.Namespace, folder: Path, seconds: int) -> None:
    run(args, "optimize", folder / "in", f"--time={seconds}s", f"--out={folder}/timed")
    show_gain(folder / "timed")


def cluster(args: argparse.Namespace, folder: Path, seconds: int) -> None:
    cores, option = sorted(os.sched_getaffinity(0)), f"--cluster={folder}/nodes/cluster.toml"
    threads = max(1, (len(cores) - 2) // args.nodes)
    nodes = [f"--dir={folder}/nodes", f"--nodes={args.nodes}", f"--threads={threads}"]
    run(args, "cluster", "up", *nodes, cores=set(cores[2:]))
    try:
        words = ["submit", f"{folder}/in", f"--time={seconds}s", option]
        job = run(args, *words, cores=set(cores[:2])).strip()
        run(args, "wait", job, option)
        status = json.loads(run(args, "status", "--json", option))
        peaks = sum(node["peak_memory_bytes"] for node in status["nodes"])
        print(f"  nodes {peaks >> 20} MiB", end=";")
        run(args, "fetch", job, f"--out={folder}/fetched", option)
    finally:
        run(args, "cluster", "down", nodes[0])
    run(args, "verify", folder / "in", folder / "fetched")
    show_gain(folder / "fetched")


def main() -> None:
    trials = {trial.__name__: trial for trial in (tries, timed, cluster)}
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=layout)
    parser.add_argument("--trials", nargs="+", choices=trials, default=list(trials))
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--factors", nargs="+", type=int, default=[1, 3, 10])
    parser.add_argument("--circuits", type=int, default=30, help="at a factor of 1")
    parser.add_argument("--gates", type=int, default=3_000_000, help="likewise")
    parser.add_argument("--seconds", type=int, default=6, help="likewise")
    parser.add_argument("--nodes", type=int, default=10)
    args = parser.parse_args()
    for factor in args.factors:
        with tempfile.TemporaryDirectory() as folder:
            size = [f"--circuits={factor * args.circuits}", f"--gates={factor * args.gates}"]
            run(args, "generate", *size, f"--out={folder}/in")
            for name in args.trials:
                print(f"{factor}x {name}:", end="")
                trials[name](args, Path(folder), factor * args.seconds)


if __name__ == "__main__":
    main()
