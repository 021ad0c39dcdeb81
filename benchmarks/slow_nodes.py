"""What a short job removes with two of eight local nodes healthy, dead or slow.

A slow node runs for 10 ms in every 500. The two are harmed before the job starts, or else (`late`)
they are the first two replicas of its largest circuit, and are harmed once that is known.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

NODES = 8
RUNNING_S, STOPPED_S = 0.01, 0.49
HARMS = ["none", "dead", "slow", "late-dead", "late-slow"]


def throttle(pids: list[int], done: threading.Event) -> None:
    """Stops and continues the processes until `done`."""
    while not done.is_set():
        for sent, pause_s in (signal.SIGSTOP, STOPPED_S), (signal.SIGCONT, RUNNING_S):
            for pid in pids:
                os.kill(pid, sent)
            time.sleep(pause_s)


def largest_replicas(regraft: Callable[..., bytes], cluster: str) -> list[str]:
    """The replicas of the job's largest circuit, as soon as it has any circuit."""
    while not (circuits := json.loads(regraft("status", "--json", cluster))["circuits"]):
        pass
    largest = max(circuits, key=lambda each: (each["input_cost"] or {}).get("gates", 0))
    return list(largest["replicas"])


def verified_gain(regraft: Callable[..., bytes], files: list[Path], out: Path) -> int:
    """The two-qubit gates that a finished job has removed. Every result must verify."""
    for file in files:
        regraft("verify", file, out / file.name, (out / file.name).with_suffix(".proof"))
    totals = json.loads((out / "report.json").read_text())["totals"]
    return int(totals["two_qubit_before"] - totals["two_qubit_after"])


def run(args: argparse.Namespace, harm: str, cleanup: ExitStack) -> str:
    """One job on a fresh cluster. Every result is verified."""
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    cluster, out = f"--cluster={folder}/cluster.toml", folder / "out"

    def regraft(*arguments: str | Path) -> bytes:
        return subprocess.run([args.program, *arguments], capture_output=True, check=True).stdout

    def hurt(nodes: list[str]) -> None:
        pids = [int((folder / node / "pid").read_text()) for node in nodes]
        if harm.endswith("dead"):
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        else:
            done = threading.Event()
            thread = threading.Thread(target=throttle, args=(pids, done))
            thread.start()
            cleanup.callback(thread.join)
            cleanup.callback(done.set)

    regraft("cluster", "up", f"--nodes={NODES}", "--threads=1", f"--dir={folder}")
    cleanup.callback(regraft, "cluster", "down", f"--dir={folder}")
    if harm in ("dead", "slow"):
        hurt(["node0", "node1"])
    job = ["optimize", *args.files, cluster, f"--out={out}", f"--time={args.seconds}s", "--json"]
    client = subprocess.Popen([args.program, *job], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    if harm.startswith("late"):
        hurt(largest_replicas(regraft, cluster)[:2])
    report = json.loads(client.communicate()[0])
    removed = verified_gain(regraft, args.files, out)
    gains = [circuit["gain"] for circuit in report["circuits"]]
    wasted = sum(gain["redone"] + gain["undone"] for gain in gains)
    return f"{harm} {removed} ({100 * wasted / max(1, sum(g['saved'] for g in gains)):.0f}% redone)"


def main() -> None:
    """Prints the two-qubit gates removed under each harm."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="OpenQASM files")
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--harms", nargs="+", choices=HARMS, default=HARMS)
    args = parser.parse_args()
    results = []
    for harm in args.harms:
        with ExitStack() as cleanup:
            results.append(run(args, harm, cleanup))
    print(", ".join(results))


if __name__ == "__main__":
    main()
