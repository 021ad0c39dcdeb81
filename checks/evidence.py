"""A record arranged for judging, and the form of a verdict."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from checks.record import Json

COPIES = 3


@dataclass(frozen=True)
class Violation:
    promise: str
    what: str
    event: Json

    def __str__(self) -> str:
        where = " ".join(
            str(self.event[k]) for k in ("job", "circuit", "node") if self.event.get(k)
        )
        when = f"at {self.event['end']:.2f} s"
        return f"{self.promise}: {self.what} ({self.event['kind']} {where} {when})"


Finding = Violation | str
"""A violation, or a figure that shows what was tested and how it went."""


class Listing(NamedTuple):
    event: Json
    diffs: list[Json]
    ids: set[str]


def cost(event: Json) -> tuple[float, float]:
    """Orders reads of the best. The bare input has no cost, and is the worst."""
    value = event.get("cost")
    return (value["two_qubit"], value["gates"]) if value else (math.inf, math.inf)


def within(event: Json, stretch: Json) -> bool:
    return bool(stretch["start"] <= event["start"] and event["end"] <= stretch["end"])


def seats_of(status: Json) -> dict[str, list[str]]:
    """The replicas of each group that `status` lists. The earliest release has one a circuit."""
    rows = status.get("circuits", [])
    return {each["group"]: each["replicas"] for row in rows for each in row.get("groups", [row])}


def is_together(nodes: list[str], window: Json) -> bool:
    """Whether most of these nodes could talk to each other."""
    majority = max(COPIES, len(nodes) // 2 + 1)
    return any(len(set(side) & set(nodes)) >= majority for side in window["sides"])


class Evidence:
    def __init__(self, events: list[Json]) -> None:
        self.timed = bool(events[0]["timed"])
        self._by_kind: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self._by_kind[event["kind"]].append(event)
        self.replicas: dict[str, list[str]] = {e["circuit"]: e["replicas"] for e in self("group")}
        self.plan: dict[str, Json] = {x["id"]: x for e in self("plan") for x in e["lines"]}
        self.planned_circuits: set[str] = {event["circuit"] for event in self("plan")}
        self.first_sent: dict[str, float] = {e["id"]: e["start"] for e in self("send")}
        self._verified = {e["circuit"]: e for e in self("graph") if "before" in e["verify"]}
        self._seats = [(status, seats_of(status)) for status in self("status")]
        self._ids = {event["circuit"]: event.get("id", "") for event in self("group")}
        upgraded = max((fault["end"] for fault in self("fault", action="upgrade")), default=0)
        self._owned = {event["job"] for event in self("launch") if event["start"] >= upgraded}
        self.details: dict[str, list[tuple[Json, Json]]] = defaultdict(list)
        """Each answer of `jobs` on each circuit, after the event that it is part of."""
        for seen in self("progress"):
            for detail in seen["details"]:
                self.details[f"{seen['job']}/{detail['name']}"].append((seen, detail))
        self.acknowledged: dict[str, Json] = {}
        """The first acknowledgement of each line."""
        for event in self("save", status="saved"):
            self.acknowledged.setdefault(event["id"], event)

    def __call__(self, kind: str, **fields: object) -> list[Json]:
        """The events of a kind that have these fields, in the order in which they ended."""
        events = self._by_kind[kind]
        return [e for e in events if all(e.get(key) == value for key, value in fields.items())]

    def listings(self, **fields: object) -> Iterator[Listing]:
        """Every answer to `store contents`, in full."""
        last: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for event in self("contents", **fields):
            key = event["circuit"], event["node"]
            diffs = last[key] = last[key][: event["kept"]] + event["rest"]
            yield Listing(event, diffs, {diff["id"] for diff in diffs})

    def saved_diffs(self, circuit: str, before: float) -> set[str]:
        return {
            id_
            for id_, event in self.acknowledged.items()
            if event["circuit"] == circuit and event["end"] < before
            if "rule" in self.plan[id_]["line"]
        }

    def reads(self, circuit: str) -> list[Json]:
        """Everything that reported a circuit's best."""
        reads = self("best", circuit=circuit) + self("graph", circuit=circuit)
        return sorted(reads, key=lambda event: event["end"])

    def rank(self, read: Json) -> tuple[float, ...]:
        """Orders one circuit's reads, in which the bare input costs what `verify` says it does.

        A result in a library's own gates has another number of one-qubit gates than the store's.
        """
        graph = self._verified.get(read["circuit"])
        if graph is None:
            return cost(read)
        rank = cost({"cost": read.get("cost") or graph["verify"]["before"]})
        return rank[:1] if graph.get("own_gates") else rank

    def is_owned(self, job: str) -> bool:
        """Whether the cluster owes it one result for each circuit. An earlier release did not."""
        return job in self._owned

    def is_final(self, read: Json) -> bool:
        return read["kind"] == "graph" and not read["stale"] and self.is_owned(read.get("job", ""))

    def is_hidden(self, deletion: Json, event: Json) -> bool:
        """Whether an event came after a deletion, and before anyone asked for that job back."""
        asked = (each["start"] for each in self("undeleting", job=deletion["job"]))
        until = min((start for start in asked if start > deletion["end"]), default=math.inf)
        return bool(deletion["end"] < event["start"] and event["end"] < until)

    def holders(self, circuit: str) -> set[str]:
        """Every node that was ever seen to have one of its seats."""
        later = (seats.get(self._ids[circuit], ()) for _, seats in self._seats)
        return set(self.replicas[circuit]).union(*later)

    def has_majority(self, circuit: str, window: Json) -> bool:
        """In the seats that it was last seen with before a window, or any that it got in it."""
        return any(is_together(nodes, window) for nodes in self._seatings(circuit, window))

    def keeps_majority(self, circuit: str, window: Json) -> bool:
        """In the first of those seats. New ones lack what only the absent have saved."""
        return is_together(self._seatings(circuit, window)[0], window)

    def _seatings(self, circuit: str, window: Json) -> list[list[str]]:
        seatings = [self.replicas[circuit]]
        for status, seats in self._seats:
            if (nodes := seats.get(self._ids[circuit])) and status["start"] <= window["end"]:
                seatings = [nodes] if status["end"] < window["start"] else [*seatings, nodes]
        return seatings
