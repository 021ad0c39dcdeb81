"""Optimises sets of circuits side by side, each on a core of its own, and verifies every result.

A circuit NAME.qasm with a NAME.map beside it is kept on that map. Prints each count and each set's
total, and leaves the same in OUT/runs.json. If a result fails, its set has no total.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path


@dataclass
class Run:
    """One circuit of one set. It has counts once `verify` has accepted its result."""

    label: str
    circuit: Path
    budget_s: int
    coupling: str | None
    seconds: float = 0.0
    exit_code: int | None = None
    stale: bool = False
    on_own_pairs: bool = False
    two_qubit: int | None = None
    gates: int | None = None

    def folder(self, out: Path) -> Path:
        return out / self.label / self.circuit.stem


def optimize(run: Run, regraft: str, out: Path, cores: queue.Queue[int]) -> None:
    command = [regraft, "optimize", str(run.circuit), "--out", str(run.folder(out))]
    command += ["--threads", "1", "--time", f"{run.budget_s}s"]
    command += ["--coupling", run.coupling] if run.coupling else []
    core = cores.get()
    began = time.monotonic()
    pinned = ["taskset", "--cpu-list", str(core), *command]
    run.exit_code = subprocess.run(pinned, stdout=subprocess.DEVNULL, check=False).returncode
    run.seconds = time.monotonic() - began
    cores.put(core)


def verify(run: Run, regraft: str, out: Path) -> None:
    folder = run.folder(out)
    result, proof = folder / run.circuit.name, folder / f"{run.circuit.stem}.proof"
    if not result.exists():
        return
    (report,) = json.loads((folder / "report.json").read_text())["circuits"]
    run.stale = report["stale"]
    run.on_own_pairs = run.coupling is None and report.get("coupling", "all") != "all"
    command = [regraft, "verify", str(run.circuit), str(result), str(proof), "--json"]
    if coupling := "input" if run.on_own_pairs else run.coupling:
        command += ["--coupling", coupling]
    done = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if done.returncode == 0:
        after = json.loads(done.stdout)["after"]
        run.two_qubit, run.gates = after["two_qubit"], after["gates"]


def planned(sets: list[list[str]], coupling: str | None) -> list[Run]:
    runs = []
    for label, seconds, *files in sets:
        for circuit in sorted(map(Path, files)):
            device = circuit.with_suffix(".map")
            pairs = coupling or (str(device) if device.exists() else None)
            runs.append(Run(label, circuit, int(seconds), pairs))
    return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regraft", default="regraft", help="the program")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the results")
    parser.add_argument("--jobs", type=int, default=1, help="circuits at once")
    for flag, text in (("--set", "LABEL SECONDS FILE..."), ("--free", "likewise, on any pairs")):
        parser.add_argument(flag, nargs="+", action="append", default=[], help=text)
    args = parser.parse_args()
    runs = planned(args.set, None) + planned(args.free, "all")
    args.out.mkdir(parents=True)
    cores: queue.Queue[int] = queue.Queue()
    for core in sorted(os.sched_getaffinity(0))[: args.jobs]:
        cores.put(core)
    with ThreadPoolExecutor(cores.qsize()) as pool:
        longest_first = sorted(runs, key=lambda run: -run.budget_s)
        list(pool.map(lambda run: optimize(run, args.regraft, args.out, cores), longest_first))
        list(pool.map(lambda run: verify(run, args.regraft, args.out), runs))
    (args.out / "runs.json").write_text(json.dumps([asdict(run) for run in runs], default=str))
    for run in runs:
        count = "failed" if run.two_qubit is None else run.two_qubit
        print(run.label, run.circuit.stem, count, f"{run.seconds:.1f} s", "stale" * run.stale)
    for label in dict.fromkeys(run.label for run in runs):
        counts = [run.two_qubit for run in runs if run.label == label]
        print(label, "total", "incomplete" if None in counts else sum(filter(None, counts)))
    sys.exit(any(run.exit_code != 0 or run.two_qubit is None for run in runs))


if __name__ == "__main__":
    main()
