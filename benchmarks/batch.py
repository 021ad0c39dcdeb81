"""Optimises a folder on a local cluster from a cold start, and verifies every result.

Prints what is left of each kind of circuit, which is the first word of a file's name, and the
milliseconds of search that each of its gates got.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any


def optimize(args: argparse.Namespace, seconds: float, folder: Path) -> dict[str, Any]:
    def run(*words: str | Path) -> str:
        done = subprocess.run([args.program, *words], capture_output=True, text=True)
        assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
        return done.stdout

    out, cluster = folder / "out", f"--cluster={folder}/cluster.toml"
    sizes = f"--nodes={args.nodes}", f"--threads={args.threads}"
    rules = [f"--rules={args.rules}"] if args.rules else []
    try:
        run("cluster", "up", *sizes, f"--dir={folder}")
        given = args.batch, f"--time={seconds}s", cluster, *rules
        if args.stop_after is None:
            run("optimize", *given, f"--out={out}")
        else:
            stop_at = time.monotonic() + args.stop_after
            job = run("submit", *given).strip()
            time.sleep(max(0, stop_at - time.monotonic()))
            run("stop", job, cluster)
            run("fetch", job, f"--out={out}", cluster)
    finally:
        run("cluster", "down", f"--dir={folder}")

    def verify(circuit: Path) -> None:
        """File by file, which earlier releases can do too."""
        result = out / circuit.name
        run("verify", circuit, result, result.with_suffix(".proof"), *rules, *pairs)

    pairs = [] if args.any_pairs else ["--coupling=auto"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(verify, args.batch.glob("*.qasm")))
    return dict(json.loads((out / "report.json").read_text()))


def summary(report: dict[str, Any]) -> str:
    kinds: dict[str, Counter[str]] = defaultdict(Counter)
    for circuit in report["circuits"]:
        for kind in circuit["name"].split("_")[0], "all":
            kinds[kind]["left"] += circuit["after"]["two_qubit"]
            kinds[kind]["gates"] += circuit["before"]["gates"]
            kinds[kind]["ms"] += round(1e3 * (circuit["search_seconds"] or 0))
    rows = sorted(kinds.items(), key=lambda it: -it[1]["gates"])
    stale = sum(circuit["stale"] for circuit in report["circuits"])
    counts = (f"{kind} {it['left']} ({it['ms'] / it['gates']:.2f})" for kind, it in rows)
    return f"{', '.join(counts)}; {stale} stale"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batch", type=Path)
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4, help="of each node")
    parser.add_argument("--seconds", type=float, nargs="+", default=[22], help="of each job")
    parser.add_argument("--stop-after", type=float, help="stop each job after so many seconds")
    parser.add_argument("--any-pairs", action="store_true", help="let routed results leave theirs")
    parser.add_argument("--rules", type=Path, help="a library in place of the built-in one")
    args = parser.parse_args()
    for seconds in args.seconds:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{seconds:g} s: {summary(optimize(args, seconds, Path(folder)))}", flush=True)


if __name__ == "__main__":
    main()
