"""What a team gets from a cluster that owns its jobs. Every result is verified.

The nodes run on the cores that this script may use. To compare trials, run them side by side, each
under its own `taskset`.

optimize  The count and the time, with a client on `--client-cores` and in `--client-mib`.
submit    The same with a client that leaves, and when the cores searched.
owners    The same while owners are killed at random, until the last 30 s.
zone      The same with a zone that is lost for good, 35 s before the end.
urgent    How soon a job of higher priority has most of the cores.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from benchmarks.healing import Cluster, seconds_until, started

BUSY_SHARE = 0.9
CALM_S = 30
"""A later fault may make a result late."""


def status(cluster: Cluster, job: str) -> dict[str, Any]:
    return dict(json.loads(cluster.ask("jobs", job, "--json", "--timeout=30s")))


def summary(circuits: list[Any]) -> str:
    before, after = (sum(c[key]["two_qubit"] for c in circuits) for key in ("before", "after"))
    return f"{before} -> {after}, {sum(c['stale'] for c in circuits)} of {len(circuits)} stale"


def optimize(cluster: Cluster) -> str:
    args, out = cluster.args, cluster.folder / "out"
    limits = ["taskset", "-c", args.client_cores] if args.client_cores else []
    limits += ["prlimit", f"--data={args.client_mib << 20}"] if args.client_mib else []
    words = "optimize", cluster.inputs, f"--out={out}", f"--time={args.seconds}s"
    command = [*limits, args.program, *words, f"--cluster={cluster.folder}/cluster.toml"]
    began = time.time()
    client = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, code, usage = os.wait4(client.pid, 0)
    took_s = time.time() - began
    cluster.run("verify", cluster.inputs, out)
    written = sorted(file.stat().st_mtime - began for file in out.glob("*.qasm"))
    first_s, third_s = written[0], written[len(written) // 3]
    return (
        f"{summary(json.loads((out / 'report.json').read_text())['circuits'])},"
        f" exit {os.waitstatus_to_exitcode(code)} at {took_s:.1f} s, {usage.ru_maxrss >> 10} MiB,"
        f" {usage.ru_utime + usage.ru_stime:.0f} core-s; first result {first_s:.0f} s,"
        f" a third {third_s:.0f} s"
    )


def submit(cluster: Cluster, harm: Callable[[Any], None] = lambda _: None) -> str:
    began, busy = time.monotonic(), []
    reported: dict[str, int] = {}
    job = cluster.submit(f"{cluster.args.seconds}s")
    while (seen := status(cluster, job))["state"] != "finished":
        if seen["share"] >= BUSY_SHARE:
            busy.append(time.monotonic() - began)
        reported |= {c["name"]: c["two_qubit"] for c in seen["details"] if c["two_qubit"]}
        harm(seen)
        time.sleep(0.2)
    took_s, circuits = time.monotonic() - began, cluster.fetch(job)[0]
    assert all(c["after"]["two_qubit"] <= reported.get(c["name"], 1e18) for c in circuits)
    searched = f"from {busy[0]:.1f} to {busy[-1]:.1f} s" if busy else "never"
    return f"{summary(circuits)}, final at {took_s:.1f} s; cores busy {searched}"


def owners(cluster: Cluster) -> str:
    chance, kills = random.Random(1), []

    def kill_one(seen: dict[str, Any]) -> None:
        nodes = [c["owner"] for c in seen["details"] if c["owner"]]
        if nodes and seen["seconds_left"] > CALM_S:
            kills.append(chance.choice(nodes))
            os.kill(cluster.pid(kills[-1]), signal.SIGKILL)
            time.sleep(chance.uniform(0.5, 6))
            cluster.up()

    return f"{submit(cluster, kill_one)}; {len(kills)} kills"


def zone(cluster: Cluster) -> str:
    def lose(seen: dict[str, Any]) -> None:
        if seen["seconds_left"] < CALM_S + 5 and not cluster.gone:
            cluster.destroy(f"node{number}" for number in range(0, cluster.args.nodes, 3))

    return submit(cluster, lose)


def urgent(cluster: Cluster) -> str:
    cluster.submit("1h")

    def wait_s(priority: int) -> str:
        time.sleep(4)
        job = cluster.ask("submit", cluster.inputs, f"--priority={priority}").strip()
        took_s = seconds_until(lambda: bool(status(cluster, job)["share"] > 0.5))
        cluster.ask("stop", job)
        return f"{took_s:.1f}"

    return f"most cores after {', '.join(map(wait_s, (1, 2, 3)))} s"


def main() -> None:
    trials: dict[str, Callable[[Cluster], str]] = {
        "optimize": optimize,
        "submit": submit,
        "owners": owners,
        "zone": zone,
        "urgent": urgent,
    }
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=layout)
    parser.add_argument("trial", choices=trials)
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--gates", default="3M")
    parser.add_argument("--circuits", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--client-cores", help="as for taskset")
    parser.add_argument("--client-mib", type=int)
    parser.add_argument("--logs", type=Path, help="a folder for the nodes' logs")
    args = parser.parse_args()
    with started(args, f"--nodes={args.nodes}", "--zones=3") as cluster:
        outcome = trials[args.trial](cluster)
    print(f"{args.trial}, {args.nodes} nodes, client {args.client_cores}: {outcome}")


if __name__ == "__main__":
    main()
