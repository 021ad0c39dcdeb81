"""Whether nights finish on time on machines that come, go and stall.

night   A spot night, and a calm one with the same core time, `--runs` times.
nights  `--nights` spot nights on one cluster, and then the loss of its leader.
repair  One of six nodes dies for good, with `--kept` small jobs.

A spot night stands for 20 minutes, so its "minute" is a twentieth of `--seconds`:

- A quarter of the workers arrive in the first five minutes.
- A tenth are replaced each minute under new names, after SIGTERM, SIGKILL or SIGSTOP.
- All go in the tenth minute, and none comes for three minutes.
- From the fourth minute on, a steady node's disk stalls, another steady node reaches only
  control's leader, and a worker's disk works for a tenth of the time.
- In the last ten seconds, a pool of workers goes, or in every other night their whole zone.

Run it as `python3 -m benchmarks.spot`. Disks and links need root, nftables and mkfs.ext4.
"""

import argparse
import json
import random
import sched
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM

from benchmarks.healing import resident_mb, run_trials, seconds_until, started
from benchmarks.rented import POOLS, STEADY, ZONES, Fleet, Worker, rented, zone

MINUTES = 20
LOOK_GAP_S = 0.25
SLACK_S = 1
"""A result that is seen so soon after the deadline is on time."""
PATIENCE_S = 60
"""How long past its deadline a job is waited for."""
STALLING, CUT_OFF = zone(0)[:2]
"""They are of the zone that goes. With another one, a group could lose more than two of five."""
SLOW_DISK = "slow"


@dataclass
class Outcome:
    """Times are in seconds from the submission."""

    finals: dict[str, float] = field(default_factory=dict)
    """When each circuit was first seen to be final."""
    sound: int = 0
    """The results that are final, valid and on time."""
    left: float = 0
    """The two-qubit gates of the results. It is infinite if one is missing."""
    stalls: list[float] = field(default_factory=list)
    """For each owner that stalled, froze or was cut off, how long its circuits stood still."""
    leavings: list[float] = field(default_factory=list)
    """How long each worker took to exit after SIGTERM."""
    worker_seconds: float = 0
    core_seconds: float = 0


class Night:
    """One job, and all that happens to the fleet meanwhile."""

    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.random, self.outcome = fleet, random.Random(seed), Outcome()
        self.seconds: int = fleet.args.seconds
        self.timetable = sched.scheduler(time.monotonic)
        self.began, self.job, self.leader = 0.0, "", ""
        self.struck: dict[str, float] = {}
        """When each node stalled, until it owns nothing."""
        self.leaving: list[Worker] = []

    def start(self, workers: int) -> None:
        for number in range(workers):
            self.fleet.rent(POOLS[number % ZONES])
        members = len(STEADY) + len(self.fleet.workers)
        seconds_until(lambda: len(self.fleet.status()["nodes"]) >= members)
        self.leader = self.fleet.status()["control"]["leader"]
        self.began = time.monotonic()
        self.job = self.fleet.submit(f"{self.seconds}s")

    def at(self, minute: float, action: Callable[..., object], *words: object) -> None:
        self.timetable.enterabs(self.began + minute * self.seconds / MINUTES, 0, action, words)

    def calm(self, worker_seconds: float) -> Outcome:
        whole, rest = divmod(worker_seconds / self.seconds, 1)
        self.start(int(whole))
        # In the middle, since neither the first gains nor the wait for the results are typical.
        extra: list[Worker] = []
        self.at(MINUTES * (1 - rest) / 2, lambda: extra.append(self.fleet.rent(POOLS[0])))
        self.at(MINUTES * (1 + rest) / 2, self.take, extra, SIGTERM)
        return self.finish()

    def spot(self, loses_zone: bool) -> Outcome:
        workers, fleet, uniform = self.fleet.args.workers, self.fleet, self.random.uniform
        late, has_faults = workers // 4, not fleet.args.no_root
        slow = [fleet.rent(POOLS[1], fleet.folder / SLOW_DISK)] if has_faults else []
        self.start(workers - late - len(slow))
        for number in range(late):
            self.at(uniform(0, 5), fleet.rent, POOLS[number % ZONES])
        for _ in range(workers * MINUTES // 10):
            self.at(uniform(0, MINUTES), self.replace_one, slow)
        if has_faults:
            self.at(uniform(3, 4), self.stall_disk)
            self.at(uniform(4, 5), self.cut_off)
            self.at(uniform(5, 6), self.slow_disk, slow[0])
        exodus = uniform(9, 10)
        self.at(exodus, self.take_all)
        for number in range(workers):
            self.at(exodus + 3 + uniform(0, 0.5), fleet.rent, POOLS[number % ZONES])
        last_s = uniform(0, min(10, self.seconds / 4))
        self.at(MINUTES * (1 - last_s / self.seconds), self.lose_pool, loses_zone)
        return self.finish()

    def take(self, workers: list[Worker], how: signal.Signals) -> None:
        self.fleet.take(workers, how)
        if how == SIGSTOP:
            self.struck |= {worker.name: time.monotonic() for worker in workers}
        elif how == SIGTERM:
            self.leaving += workers

    def replace_one(self, spared: list[Worker]) -> None:
        if workers := [it for it in self.fleet.at_work() if it not in spared]:
            worker = self.random.choice(workers)
            self.take([worker], self.random.choice([SIGTERM, SIGTERM, SIGKILL, SIGKILL, SIGSTOP]))
            self.fleet.rent(worker.pool)

    def take_all(self) -> None:
        self.take(self.fleet.at_work(), self.random.choice([SIGTERM, SIGKILL]))

    def stall_disk(self) -> None:
        self.fleet.set_stalled(self.fleet.folder / STALLING, True)
        self.struck[STALLING] = time.monotonic()

    def cut_off(self) -> None:
        self.fleet.cut(CUT_OFF, {*STEADY, *POOLS} - {CUT_OFF, self.leader})
        self.struck[CUT_OFF] = time.monotonic()

    def slow_disk(self, worker: Worker) -> None:
        disk = self.fleet.folder / SLOW_DISK
        stalls = disk not in self.fleet.stalled and worker.ended is None
        self.fleet.set_stalled(disk, stalls)
        if worker.ended is None:
            self.timetable.enter(2.7 if stalls else 0.3, 0, self.slow_disk, (worker,))

    def lose_pool(self, with_zone: bool) -> None:
        self.take([it for it in self.fleet.at_work() if it.pool == POOLS[0]], SIGKILL)
        self.fleet.kill(zone(0) if with_zone else [])

    def watch(self) -> None:
        """Returns once every circuit has ended, or the job is given up."""
        outcome, owning = self.outcome, set[str]()
        while time.monotonic() < self.began + self.seconds + PATIENCE_S:
            time.sleep(LOOK_GAP_S)
            asked = self.fleet.attempt("jobs", self.job, "--json", self.fleet.option)
            if not asked.stdout:
                continue
            now, details = time.monotonic(), json.loads(asked.stdout)["details"]
            for circuit in (it for it in details if it["state"] == "final"):
                outcome.finals.setdefault(circuit["name"], now - self.began)
            owners = {it["owner"] for it in details}
            for node in set(self.struck) - owners:
                since = self.struck.pop(node)
                outcome.stalls += [now - since] if node in owning else []
            owning = owners
            if all(it["state"] in ("final", "stale", "failed") for it in details):
                return
        outcome.stalls += [inf] * len(self.struck)

    def note_exits(self) -> None:
        for worker in [it for it in self.leaving if it.process.poll() is not None]:
            assert worker.process.returncode == 0, worker.name
            self.outcome.leavings.append(time.monotonic() - (worker.ended or 0))
            self.leaving.remove(worker)

    def finish(self) -> Outcome:
        fleet, outcome, deadline = self.fleet, self.outcome, self.began + self.seconds
        with ThreadPoolExecutor() as pool:
            watching = pool.submit(self.watch)
            while not watching.done():
                self.timetable.run(blocking=False)
                self.note_exits()
                time.sleep(0.02)
            watching.result()
        for worker in fleet.workers:
            end = min(worker.ended or deadline, deadline)
            outcome.worker_seconds += max(0, end - max(worker.began, self.began))
        fleet.take(fleet.at_work(), SIGKILL)
        outcome.core_seconds = sum(worker.core_seconds for worker in fleet.workers)
        self.check_results()
        fleet.end_night()
        fleet.up()
        return outcome

    def check_results(self) -> None:
        """The faults last meanwhile. A result that does not verify ends the benchmark."""
        fleet, outcome = self.fleet, self.outcome
        with tempfile.TemporaryDirectory(dir=fleet.folder) as folder:
            out = Path(folder)
            fetched = fleet.attempt("fetch", self.job, f"--out={out}", fleet.option)
            print(fetched.stderr if fetched.returncode else "", end="", file=sys.stderr)
            report = out / "report.json"
            results = json.loads(report.read_text())["circuits"] if report.exists() else []
            for result in results:
                file = out / result["name"]
                fleet.run("verify", fleet.inputs / file.name, file, file.with_suffix(".proof"))
                is_timely = outcome.finals.get(file.name, inf) <= self.seconds + SLACK_S
                outcome.sound += is_timely and not result["stale"] and not result["fault"]
                outcome.left += result["after"]["two_qubit"]
        if len(results) < fleet.args.circuits:
            outcome.left = inf


def describe(name: str, outcome: Outcome, args: argparse.Namespace) -> None:
    last = max(outcome.finals.values(), default=inf)
    print(
        f"  {name}: {outcome.sound} of {args.circuits} sound, the last at {last:.1f} s;"
        f" {outcome.left} two-qubit gates left; workers had {outcome.worker_seconds:.0f} s,"
        f" and used {outcome.core_seconds:.0f} s of a core",
        flush=True,
    )


def night(args: argparse.Namespace) -> None:
    spots, excesses = [], []
    for run in range(args.runs):
        with rented(args, STALLING, SLOW_DISK) as fleet:
            spots.append(spot := Night(fleet, args.seed + run).spot((args.seed + run) % 2 == 1))
        describe("spot", spot, args)
        with rented(args) as fleet:
            calm = Night(fleet, args.seed + run).calm(spot.worker_seconds)
        describe("calm", calm, args)
        excesses.append(100 * (spot.left / calm.left - 1))

    def longest(times: list[float]) -> str:
        return f"{max(times):.1f} s, the longest of {len(times)}" if times else "none"

    sound = f"{sum(it.sound for it in spots)} of {args.runs * args.circuits}"
    excess = f"{statistics.median(excesses):+.2f}% ({min(excesses):+.2f} to {max(excesses):+.2f})"
    stalls = longest([took for it in spots for took in it.stalls])
    leavings = longest([took for it in spots for took in it.leavings])
    args.rows += [
        ("Results that are final, valid and on time", sound, "All"),
        ("Gates left, over a calm night with the same core time", excess, "+0.5%"),
        ("From a stall or a cut until its circuits go on", stalls, "15 s"),
        ("From SIGTERM until a worker has left", leavings, "20 s"),
    ]


def nights(args: argparse.Namespace) -> None:
    figures = []
    with rented(args, STALLING, SLOW_DISK) as fleet:
        for number in range(args.seed, args.seed + args.nights):
            outcome = Night(fleet, number).spot(number % 2 == 1)
            describe("spot", outcome, args)
            last = max(outcome.finals.values(), default=inf)
            # The last zone has no fault, and so no restart.
            most_mb = max(resident_mb(fleet, node) for node in zone(ZONES - 1))
            figures.append(f"{outcome.sound} sound by {last:.1f} s, in {most_mb} MB")
        fleet.kill([fleet.status()["control"]["leader"]])
        took = seconds_until(lambda: bool(fleet.ask("jobs")))
    args.rows += [
        (f"A new leader, after {fleet.names} names", f"{took:.1f} s", "1.5 s"),
        (f"Night {args.nights}", figures[-1], f"As the first: {figures[0]}"),
    ]


def repair(args: argparse.Namespace) -> None:
    with started(args, "--nodes=6", f"--repair-after={args.repair_after}") as cluster:
        small = cluster.folder / "small.qasm"
        cluster.run("generate", "--gates=300", f"--out={small}")

        def run_job(_: int) -> None:
            cluster.ask("wait", cluster.ask("submit", small, "--time=2s").strip())

        with ThreadPoolExecutor(50) as pool:
            list(pool.map(run_job, range(args.kept)))
        status = json.loads(cluster.ask("status", "--json", "--wait=5m"))
        cluster.destroy(["node1" if status["control"]["leader"] == "node0" else "node0"])
        took = seconds_until(lambda: cluster.status()["short_groups"] == 0)
    what = f"A node's repair, with {args.kept} kept jobs, and {args.repair_after} of waiting"
    args.rows.append((what, f"{took:.1f} s", "20 s"))


def main() -> None:
    signal.signal(SIGTERM, signal.default_int_handler)
    rows: list[tuple[str, str, str]] = []
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=24, help="each has one search thread")
    parser.add_argument("--seconds", type=int, default=240, help="of a night")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--kept", type=int, default=2_500)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-root", action="store_true", help="stall no disk, and cut no link")
    parser.set_defaults(rows=rows)
    run_trials(parser, night, nights, repair)
    print("\n| | Measured | Aim |\n|---|---|---|")
    for row in rows:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
