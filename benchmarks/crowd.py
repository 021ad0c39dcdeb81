"""Hundreds of one-core machines on one circuit, played in slow motion on this machine.

Each machine is a process that gets a fixed part of a core, and whose clocks run that much slower.
Disks and the network are quicker than real ones. It needs Linux, root and a `cpu` control group of
version 1. Build first:

    cargo build --release -p regraft -p regraft-sim --bin regraft --example slow_clock
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

REPLICAS = 5
FIRST_PORT = 20_000
# The kernel grants no less than this at a time.
LEAST_QUOTA_US = 1_000
LEAST_PERIOD_US = 10_000
# The client has several cores, but much of its work is serial.
CLIENT_PER_STORE = 3
# Of the cores, the part that machines are promised.
USABLE = 0.95


class Stage:
    """Starts processes on machines of their own."""

    def __init__(self, stack: ExitStack, build: Path, slowness: float) -> None:
        self.stack, self.build, self.slowness = stack, build, slowness
        self.loads = dict.fromkeys(sorted(os.sched_getaffinity(0)), 0.0)
        self.environment = os.environ | {
            "LD_PRELOAD": str((build / "examples/libslow_clock.so").resolve()),
            "SLOW_CLOCK": f"{slowness} {time.monotonic_ns()} {time.time_ns()}",
        }

    def start(self, name: str, speed: float, *arguments: str | Path) -> subprocess.Popen[bytes]:
        """Runs regraft on a machine that is `speed` times as fast as one of our cores."""
        share = speed / self.slowness
        group = Path(f"/sys/fs/cgroup/cpu/regraft-{os.getpid()}-{name}")
        group.mkdir()
        self.stack.callback(group.rmdir)
        period_us = max(LEAST_PERIOD_US, math.ceil(LEAST_QUOTA_US / share))
        (group / "cpu.cfs_period_us").write_text(str(period_us))
        (group / "cpu.cfs_quota_us").write_text(str(math.ceil(period_us * share)))
        core = min(self.loads, key=lambda core: self.loads[core])
        self.loads[core] += share

        def enter() -> None:
            (group / "cgroup.procs").write_text("0")
            os.sched_setaffinity(0, [core])

        process = subprocess.Popen(
            [self.build / "regraft", *arguments],
            env=self.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=enter,  # noqa: PLW1509
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process


def run(args: argparse.Namespace, scratch: Path) -> None:
    """Starts the machines, and optimises the file on them."""
    speeds = {f"store{number}": args.store_speed for number in range(REPLICAS)}
    speeds |= {f"worker{number}": 1.0 for number in range(args.workers)}
    lines = (
        f"127.0.0.1:{args.port + number} name={name} "
        + ("search=no" if name.startswith("store") else "store=no")
        for number, name in enumerate(speeds)
    )
    hosts, cluster = scratch / "hosts", scratch / "cluster.toml"
    hosts.write_text("\n".join(lines))
    regraft = args.build / "regraft"
    init = [regraft, "cluster", "init", "--hosts", hosts, "--dir", scratch]
    subprocess.run(init, capture_output=True, check=True)
    client_speed = min(CLIENT_PER_STORE * args.store_speed, 2.0)
    cores = len(os.sched_getaffinity(0))
    # Whole workers must fit on each core, beside a replica or the client.
    slowness = (math.ceil(args.workers / cores) + client_speed) / USABLE
    with ExitStack() as stack:
        stage = Stage(stack, args.build, slowness)
        for name, speed in speeds.items():
            data = scratch / name
            stage.start(name, speed, "node", "--cluster", cluster, "--name", name, "--data", data)
        time.sleep(args.settle * slowness)
        job = ["optimize", args.file, "--cluster", cluster, "--out", args.out]
        if stage.start("client", client_speed, *job, "--time", f"{args.seconds:g}s").wait():
            raise SystemExit("the job failed")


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
        "--store-speed", type=float, default=0.6, help="a replica's core, against one of ours"
    )
    parser.add_argument("--settle", type=float, default=5, help="seconds for the nodes to start")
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
