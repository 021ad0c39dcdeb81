"""Hundreds of machines on one circuit, played in slow motion on this machine.

Each machine is a process that gets a fixed part of a core, and whose clocks run that much slower.
Disks and the network are quicker than real ones. It needs Linux, root and a `cpu` control group of
version 1. Build first:

    cargo build --release -p regraft -p regraft-store-sim --bin regraft --example slow_clock
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
import time
import uuid
from contextlib import suppress
from pathlib import Path
from typing import Any

GROUPS = Path("/sys/fs/cgroup/cpu")
REPLICAS = 5
CLIENT_CORES = 8
FIRST_PORT = 20_000
# The kernel grants no less than this at a time.
LEAST_QUOTA_US = 1_000
LEAST_PERIOD_US = 10_000
LEAST_WEIGHT = 2
# Of the cores, the part that machines are promised.
USABLE = 0.95
# For the nodes to start, in slow motion.
SETTLE_S = 4
# How often new threads are looked for.
WATCH_S = 0.05


def make_group(path: Path, share: float) -> Path:
    """A control group whose threads get `share` of a core between them."""
    path.mkdir()
    period_us = max(LEAST_PERIOD_US, math.ceil(LEAST_QUOTA_US / share))
    (path / "cpu.cfs_period_us").write_text(str(period_us))
    (path / "cpu.cfs_quota_us").write_text(str(math.ceil(period_us * share)))
    return path


class Machine:
    """A process on some of our cores, of each of which it gets `share`."""

    def __init__(
        self, command: list[str | Path], clock: dict[str, str], cores: list[int], share: float
    ) -> None:
        self.cores, self.share = cores, share
        self.group = make_group(GROUPS / f"regraft-{uuid.uuid4()}", share * len(cores))
        # Left alone, the program would round its small share of them down to one.
        pools = dict.fromkeys(["RAYON_NUM_THREADS", "TOKIO_WORKER_THREADS"], str(len(cores)))
        enter = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', f"{self.group}/cgroup.procs"]
        pin = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        slow = ["env", *(f"{name}={value}" for name, value in (clock | pools).items())]
        self.process = subprocess.Popen(
            [*enter, *pin, *slow, *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def give_way(self) -> None:
        """Lets the other machines go first when our cores are too few for all."""
        (self.group / "cpu.shares").write_text(str(LEAST_WEIGHT))

    def limit_new_threads(self) -> None:
        """Keeps each thread to the speed of one of the machine's cores."""
        if len(self.cores) > 1:
            for thread in (self.group / "tasks").read_text().split():
                with suppress(ProcessLookupError):
                    (make_group(self.group / thread, self.share) / "tasks").write_text(thread)

    def stop(self) -> None:
        """Kills the process, and removes its groups."""
        self.process.kill()
        self.process.wait()
        for group in [*filter(Path.is_dir, self.group.iterdir()), self.group]:
            group.rmdir()


def make_cluster(args: argparse.Namespace, scratch: Path) -> list[str]:
    """Writes the cluster file, and returns the names of the nodes, the replicas first."""
    roles = {f"store{number}": "search=no" for number in range(REPLICAS)}
    roles |= {f"worker{number}": "store=no" for number in range(args.workers)}
    hosts = scratch / "hosts"
    hosts.write_text(
        "".join(
            f"127.0.0.1:{port} name={name} machine={name} {role}\n"
            for port, (name, role) in enumerate(roles.items(), args.port)
        )
    )
    init = [args.build / "regraft", "cluster", "init", "--hosts", hosts, "--dir", scratch]
    subprocess.run(init, capture_output=True, check=True)
    return list(roles)


def run(args: argparse.Namespace, scratch: Path) -> None:
    """Starts the machines, and optimises the file on them."""
    loads = dict.fromkeys(sorted(os.sched_getaffinity(0)), 0.0)
    # Whole workers must fit on each core, beside its part of the store and the client.
    others = math.ceil((REPLICAS * args.store_cores + CLIENT_CORES) / len(loads)) * args.store_speed
    slowness = args.slowness or (math.ceil(args.workers / len(loads)) + others) / USABLE
    clock = {
        "LD_PRELOAD": str((args.build / "examples/libslow_clock.so").resolve()),
        "SLOW_CLOCK": f"{slowness} {time.monotonic_ns()} {time.time_ns()}",
    }
    machines: list[Machine] = []

    def start(cores: int, speed: float, *arguments: str | Path) -> Machine:
        chosen = sorted(loads, key=loads.__getitem__)[:cores]
        loads.update({core: loads[core] + speed for core in chosen})
        command = [args.build / "regraft", *arguments, "--cluster", scratch / "cluster.toml"]
        machines.append(Machine(command, clock, chosen, speed / slowness))
        return machines[-1]

    try:
        for number, name in enumerate(make_cluster(args, scratch)):
            size = (args.store_cores, args.store_speed) if number < REPLICAS else (1, 1.0)
            node = start(*size, "node", "--name", name, "--data", scratch / name)
            if number >= REPLICAS:
                node.give_way()
        time.sleep(SETTLE_S * slowness)
        job = ["optimize", args.file, "--out", args.out, "--time", f"{args.seconds:g}s"]
        client = start(CLIENT_CORES, args.store_speed, *job, "--threads", str(CLIENT_CORES))
        while client.process.poll() is None:
            for machine in machines:
                machine.limit_new_threads()
            time.sleep(WATCH_S)
        if client.process.returncode:
            raise SystemExit("the job failed")
    finally:
        for machine in machines:
            machine.stop()


def summary(report: dict[str, Any]) -> str:
    """The count against time, and at the end."""
    samples = report["timeline"]
    moments = [report["seconds"] * ninth / 9 for ninth in range(1, 9)]
    counts = [min(s["two_qubit"] for s in samples if s["seconds"] <= at) for at in moments]
    course = ", ".join(f"{at:.0f} s {count}" for at, count in zip(moments, counts, strict=True))
    return f"{course}\nleft: {report['totals']['two_qubit_after']}"


def main() -> None:
    """Makes one run, verifies its result, and prints the counts."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="an OpenQASM file")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--seconds", type=float, default=90, help="the job's time, in slow motion")
    parser.add_argument(
        "--store-speed",
        type=float,
        default=0.6,
        help="a core of a replica or of the client, against one of ours",
    )
    parser.add_argument("--store-cores", type=int, default=1, help="of each replica's machine")
    parser.add_argument(
        "--slowness",
        type=float,
        help="real seconds for each of the job's; below the default, busy workers get less",
    )
    parser.add_argument("--port", type=int, default=FIRST_PORT, help="the first of the nodes'")
    parser.add_argument("--build", type=Path, default=Path("target/release"))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        run(args, Path(scratch))
    result = args.out / args.file.name
    check = [args.build / "regraft", "verify", args.file, result, result.with_suffix(".proof")]
    subprocess.run(check, capture_output=True, check=True)
    print(summary(json.loads((args.out / "report.json").read_text())))


if __name__ == "__main__":
    main()
