"""Says where a job's time went, as tables.

FOLDER has a folder for each machine, with its `samples.jsonl` from `benchmarks.sampler`, and its
node's `log`. The client's has `course.json` from `benchmarks.timed_night`, and `report.json`.
Nodes log each save with `REGRAFT_LOG=warn,regraft_worker::outbox=trace`. The clocks must agree.
"""

import argparse
import json
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

SAVE = re.compile(r"^(\S+Z) .*outbox.* admitted=([\d.]+)(\S*s) saved=([\d.]+)(\S*s)", re.MULTILINE)
UNITS = {"ns": 1e-9, "µs": 1e-6, "ms": 1e-3, "s": 1}
THREADS = {
    "search": "Search",
    "replica": "Replicas: checking and storing diffs",
    "steward": "Stewards: extraction and tiles",
    "regraft": "Owners: reading, checking and writing",
    "roles": "Owners, and the calls of stewards and workers",
    "node": "Calls, TLS and libraries",
    "control": "Control",
}
BUSY = "user", "nice", "system", "irq", "softirq"
LEAST_SEARCH_MS = 100
"""A sample with less does not count as one in which the machine had a tile."""


@dataclass
class Save:
    at: float
    admitted: float
    saved: float
    """With the wait for admission."""


class Machine:
    """Its times are from `began`."""

    def __init__(self, folder: Path, began: float) -> None:
        lines = (folder / "samples.jsonl").read_text().splitlines()
        samples = [json.loads(line) for line in lines if line.endswith("}")]
        self.samples: list[dict[str, Any]] = [it | {"t": it["t"] - began} for it in samples]
        self.stores = any("disk_bytes" in it.get("metrics", ()) for it in samples)
        self.searching: list[float] = [
            it["t"] for it in self.samples if it["threads"].get("search", 0) >= LEAST_SEARCH_MS
        ]
        self.saves = [
            Save(
                datetime.fromisoformat(at).timestamp() - began,
                float(admitted) * UNITS[unit],
                float(saved) * UNITS[other_unit],
            )
            for at, admitted, unit, saved, other_unit in SAVE.findall((folder / "log").read_text())
        ]

    def between(self, start: float, end: float) -> list[dict[str, Any]]:
        return [it for it in self.samples if start < it["t"] <= end]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else float("nan")


def table(head: list[str], rows: Iterable[list[str]]) -> None:
    print("\n| " + " | ".join(head) + " |\n|---|" + "--:|" * (len(head) - 1))
    for row in rows:
        print("| " + " | ".join(row) + " |")


def spread(name: str, values: list[float], *shares: float, digits: int = 1) -> list[str]:
    return [name, f"{len(values):,}", *(f"{quantile(values, it):,.{digits}f}" for it in shares)]


def spent(sample: dict[str, Any], machine: Machine) -> Counter[str]:
    """Milliseconds of all cores."""
    cpu, parts = Counter[str](sample["cpu"]), Counter[str]()
    for name, ms in sample["threads"].items():
        parts[THREADS.get(name, "Other and short-lived threads")] += ms
    outside = sum(cpu[it] for it in BUSY) - parts.total()
    parts["Outside the node: network, kernel and sampler"] = outside
    parts["Taken by the host"] = cpu["steal"]
    parts["Waiting for the disk"] = cpu["iowait"]
    if not sample["nodes"]:
        cause = "no node runs"
    elif not machine.searching:
        cause = "no call to serve"
    elif sample["t"] <= machine.searching[0]:
        cause = "before the first tile"
    elif sample["t"] >= machine.searching[-1]:
        cause = "after the last tile"
    else:
        cause = "between tiles"
    parts[f"Idle: {cause}"] = cpu["idle"]
    return parts


def shares(kinds: dict[str, list[Machine]], end: float) -> None:
    totals = {kind: Counter[str]() for kind in kinds}
    for kind, machines in kinds.items():
        for machine in machines:
            for sample in machine.between(0, end):
                totals[kind].update(spent(sample, machine))

    def row(name: str) -> list[str]:
        cells = (f"{it[name] / 1e3:,.0f} ({it[name] / it.total():.1%})" for it in totals.values())
        return [name, *cells]

    head = [f"Core-seconds up to {end:.0f} s", *(f"{len(it)} {kind}" for kind, it in kinds.items())]
    table(head, (row(name) for name, _ in sum(totals.values(), Counter[str]()).most_common()))


def loads(kinds: dict[str, list[Machine]], end: float) -> None:
    def figures(machine: Machine) -> dict[str, float]:
        samples = machine.between(0, end)
        busy = [sum(it["cpu"].get(state, 0) for state in BUSY) / 1e3 for it in samples]

        def peak(metric: str) -> float:
            return float(max(it.get("metrics", {}).get(metric, 0) for it in samples))

        def total(name: str) -> float:
            return float(sum(it["io"].get(name, 0) for it in samples))

        return {
            "Busy cores, on average": sum(busy) / len(busy),
            "Busy cores, in the worst ten seconds": max(
                sum(busy[at : at + 10]) / 10 for at in range(len(busy))
            ),
            "Sent, MB a second": total("sent") / 1e6 / end,
            "Written, MB a second": total("written") / 1e6 / end,
            "The disk is busy, % of the time": total("disk") / 10 / end,
            "Peak memory, GiB": peak("memory_bytes") / 2**30,
            "Replicas on disk, GiB": peak("disk_bytes") / 2**30,
        }

    found = [[figures(machine) for machine in machines] for machines in kinds.values()]

    def cell(machines: list[dict[str, float]], name: str) -> str:
        values = [it[name] for it in machines]
        return f"{quantile(values, 0.5):.2f}; {max(values):.2f}"

    rows = ([name, *(cell(it, name) for it in found)] for name in found[0][0])
    table(["The median machine; the highest", *kinds], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder: Path = parser.parse_args().folder
    [client] = (it.parent for it in folder.glob("*/course.json"))
    course = json.loads((client / "course.json").read_text())
    report = json.loads((client / "report.json").read_text())
    machines = [Machine(it.parent, course["began"]) for it in sorted(folder.glob("*/log"))]
    circuits = course["circuits"].values()
    finals = [it["states"]["final"] for it in circuits if "final" in it["states"]]
    savers = [it.saves for it in machines if it.saves]
    phases = {
        "A circuit is open": [
            it["states"]["running"] for it in circuits if "running" in it["states"]
        ],
        "A machine searches": [it.searching[0] for it in machines if it.searching],
        "A machine's first save": [it[0].at for it in savers],
        "A circuit's first checked gain": [it["gained"] for it in circuits if "gained" in it],
        "A machine's last save": [it[-1].at for it in savers],
        "A circuit is final": finals,
    }
    table(
        ["Seconds from the start of `submit`", "Of", "Half", "90%", "The last"],
        (spread(name, times, 0.5, 0.9, 1) for name, times in phases.items()),
    )
    table(
        ["Command", "Began", "Ended", "Exit code"],
        (
            [name, *map(str, it.values())]
            for name, it in course["commands"].items()
            if name != "jobs"
        ),
    )
    saves = [save for it in savers for save in it]
    waits = {
        "The whole save": [1e3 * it.saved for it in saves],
        "Admission by the steward": [1e3 * it.admitted for it in saves],
        "The store": [1e3 * (it.saved - it.admitted) for it in saves],
    }
    table(
        ["Milliseconds", "Of", "Typical", "Slowest 1%", "The slowest"],
        (spread(name, times, 0.5, 0.99, 1, digits=0) for name, times in waits.items()),
    )
    kinds = {
        "that store": [it for it in machines if it.stores],
        "that only search": [it for it in machines if not it.stores],
    }
    kinds = {kind: it for kind, it in kinds.items() if it}
    shares(kinds, quantile(finals, 0.9))
    loads(kinds, quantile(finals, 0.9))
    gains = Counter[str]()
    for result in report["circuits"]:
        gains.update(result["gain"])
    print(f"\nLeft: {report['totals']['two_qubit_after']:,}. Gain: {dict(gains)}")


if __name__ == "__main__":
    main()
