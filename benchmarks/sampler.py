"""Samples one Linux machine each second until SIGTERM, and prints a line of JSON each time.

Run it on every machine of a cluster, and give the files to `benchmarks.time_spent`.
It needs only the standard library.

    t        The Unix time at the end of the sample. The next four have accrued in it.
    cpu      Milliseconds of all cores, by the kernel's states
    threads  Milliseconds of processor time of the program's threads, by name
    io       Bytes `sent`, `received` and `written`, and milliseconds in which a `disk` was busy
    stalls   Milliseconds in which some task waited for `cpu`, `io` or `memory`
    nodes    How many of the program's processes run, and are not stopped
    free_mb  The memory that is available
    metrics  In every fifth sample: the node's own, each added up over its groups
"""

import argparse
import json
import os
import signal
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

PROC = Path("/proc")
STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
METRICS_EVERY = 5
METRICS = {
    "outbox_bytes",
    "memory_bytes",
    "connections",
    "control_leader",
    "diffs_saved_total",
    "found_diffs_total",
    "batches_pushed_back_total",
    "takeovers_total",
    "lag_seconds",
    "disk_bytes",
    "replica_ready",
}


def cpu() -> Counter[str]:
    with (PROC / "stat").open() as lines:
        ticks = lines.readline().split()[1:]
    return Counter({state: TICK_MS * int(it) for state, it in zip(STATES, ticks, strict=False)})


def io(interface: str) -> Counter[str]:
    totals = Counter[str]()
    for line in (PROC / "net/dev").read_text().splitlines()[2:]:
        name, _, fields = line.partition(":")
        if name.strip().startswith(interface):
            totals.update(received=int(fields.split()[0]), sent=int(fields.split()[8]))
    for line in (PROC / "diskstats").read_text().splitlines():
        words = line.split()
        if words[9] != "0" and Path("/sys/block", words[2], "device").exists():
            totals.update(written=SECTOR_BYTES * int(words[9]), disk=int(words[12]))
    return totals


def stalls() -> Counter[str]:
    totals = Counter[str]()
    for resource in "cpu", "io", "memory":
        with suppress(OSError):
            some = (PROC / "pressure" / resource).read_text().splitlines()[0]
            totals[resource] = int(some.rpartition("=")[2]) // 1000
    return totals


def free_mb() -> int:
    return int((PROC / "meminfo").read_text().partition("MemAvailable:")[2].split()[0]) >> 10


def metrics(port: int) -> dict[str, float]:
    totals: dict[str, float] = {}
    with (
        suppress(OSError),
        urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.5) as page,
    ):
        for line in page.read().decode().splitlines():
            series, _, value = line.removeprefix("regraft_").rpartition(" ")
            if (name := series.partition("{")[0]) in METRICS:
                totals[name] = totals.get(name, 0) + float(value)
    return totals


def stat(folder: Path) -> tuple[str, str, int]:
    """The name of a process or thread, its state, and its milliseconds of processor time."""
    head, _, tail = (folder / "stat").read_bytes().decode(errors="replace").rpartition(") ")
    fields = tail.split()
    return head.partition("(")[2], fields[0], TICK_MS * (int(fields[11]) + int(fields[12]))


class Threads:
    """Follows the threads of every process with one name."""

    def __init__(self, program: str) -> None:
        self.program, self.running = program, 0
        self.others: set[Path] = set()
        self.used: dict[Path, int] = {}

    def accrued(self) -> Counter[str]:
        """What a thread used after its last sample is under `ended`."""
        before, self.used, self.running, totals = self.used, {}, 0, Counter[str]()
        processes = {it for it in PROC.iterdir() if it.name.isdigit()}
        self.others &= processes
        for process in processes - self.others:
            with suppress(OSError, IndexError):
                name, state, self.used[process] = stat(process)
                if name != self.program:
                    # A process that has just been forked may yet become the program.
                    if process in before:
                        self.others.add(process)
                    continue
                self.running += state not in "TZ"
                totals["ended"] += self.used[process] - before.get(process, 0)
                for thread in (process / "task").iterdir():
                    with suppress(OSError, IndexError):
                        name, _, self.used[thread] = stat(thread)
                        more = self.used[thread] - before.get(thread, 0)
                        totals[name] += more
                        totals["ended"] -= more
        return Counter({name: ms for name, ms in totals.items() if ms})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="regraft", help="the name of its processes")
    parser.add_argument("--interface", default="e", help="how the network devices' names begin")
    parser.add_argument("--metrics-port", type=int, help="as given to the node")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    threads, number = Threads(args.program), 0
    threads.accrued()
    before = {"cpu": cpu(), "io": io(args.interface), "stalls": stalls()}
    with suppress(KeyboardInterrupt):
        while True:
            time.sleep(1 - time.time() % 1)
            now = {"cpu": cpu(), "io": io(args.interface), "stalls": stalls()}
            sample: dict[str, object] = {"t": round(time.time(), 1), "threads": threads.accrued()}
            sample |= {kind: now[kind] - before[kind] for kind in now}
            sample |= {"nodes": threads.running, "free_mb": free_mb()}
            if args.metrics_port and (number := number + 1) % METRICS_EVERY == 0:
                sample["metrics"] = metrics(args.metrics_port)
            print(json.dumps(sample, separators=(",", ":")), flush=True)
            before = now


if __name__ == "__main__":
    main()
