"""The judge accepts an honest record, and catches each way of doctoring it."""

import json
from collections.abc import Callable
from dataclasses import dataclass

import pytest

from checks import judge, simulator
from checks.evidence import Violation
from checks.record import Json

NODES = ["a", "b", "c", "d", "e"]
INPUT = "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nrz(pi/4) q[1];\n"
OUTPUT = "h q[0];\nrz(pi/4) q[1];\n"
BEFORE, AFTER = {"two_qubit": 2, "gates": 4}, {"two_qubit": 0, "gates": 2}
PARENT, CHILD = {"id": "01", "parents": []}, {"id": "02", "parents": ["01"]}
DIGEST = {"diffs": 2, "diff_sum": "03"}


def event(kind: str, end: float, label: str = "", **fields: object) -> Json:
    return {"kind": kind, "start": end - 0.5, "end": end, "label": label, "circuit": "x", **fields}


def store_events() -> list[Json]:
    lines = [diff | {"flaw": None} for diff in (PARENT, CHILD)]
    lines.append({"id": "03", "parents": [], "flaw": None})
    lines.append({"id": "0f", "parents": [], "flaw": "it is false"})
    verdict = {"code": 0, "error": "", "before": BEFORE, "after": AFTER}
    events = [
        event("group", 1, replicas=NODES),
        event("custody", 1, owner="a", leader="a", stored_on=NODES, voters=NODES),
        event("input", 1, text=INPUT),
        event(
            "plan", 1, lines=[x | {"line": {} if x["id"] == "03" else {"rule": ""}} for x in lines]
        ),
        event("send", 2, id="02"),
        event("send", 2, id="0f"),
        event("save", 3, "refusal", id="0f", status="invalid", holders=NODES, error=""),
        event("send", 3, "parent sent", id="01"),
        event("save", 4, id="01", status="saved", holders=NODES),
        event("contents", 4, "early", node="a", final=False, kept=0, rest=[PARENT]),
        event("save", 5, "save", id="02", status="saved", holders=NODES[:3], error=""),
        event("window", 6, "two down", start=1, name="two down", sides=[NODES[:3]]),
        event("fault", 7, action="start", node="a"),
        event("best", 7, cost=AFTER, stale=False, watcher=0),
        event("best", 9, "watched", cost=AFTER, stale=True, watcher=0),
        event("best", 9, "minority read", cost=BEFORE, stale=True),
        event("window", 10, start=8.2, name="three unreachable", sides=[NODES[:2]]),
        event("graph", 9.5, "lost", start=0, cost=AFTER, stale=True, verify=verdict, text=None),
        event("best", 11, "read", cost=AFTER, stale=False),
        event("graph", 11, "graph", cost=AFTER, stale=False, verify=verdict, text=OUTPUT),
        event("settled", 14),
    ]
    for node in NODES:
        final = {"node": node, "final": True}
        events += [
            event("contents", 12, f"contents {node}", kept=0, rest=[PARENT, CHILD], **final),
            event("digest", 13, f"digest {node}", digest=DIGEST, **final),
            event("merges", 13, f"merges {node}", digest=DIGEST, edges=1, edges_hash="h", **final)
            | {"selection": "s"},
        ]
    return events


def result(job: str, end: float) -> Json:
    circuit = {"name": "x", "before": BEFORE, "after": AFTER, "stale": False}
    report = {
        "circuits": [circuit],
        "failures": [{"name": "y"}] if job == "orphan" else [],
        "timeline": [BEFORE, AFTER],
        "workers": [{"name": "w/0", "diffs": 7}],
    }
    fields = {"job": job, "command": "optimize", "code": 0, "said": "", "inputs": ["x"]}
    return event("result", end, job, start=0, allowed_seconds=end, report=report, **fields)


def job_events() -> list[Json]:
    def status(end: int, outbox_bytes: int) -> Json:
        readings = {"tries": end, "found_diffs": 7, "outbox_bytes": outbox_bytes}
        return event("status", end, f"status {end}", nodes=[{"name": "w", "readings": readings}])

    unsent = {"job": "7", "name": "y", "diffs_saved": 0, "groups": []}
    return [
        *(result("short", 9.5), result("long", 50)),
        event("comparison", 50, job="short", undisturbed="long", search_share=1),
        *(status(21, 1), status(28, 2), status(35, 3), status(42, 0)),
        event("cut off", 40, start=20, nodes=["w"], job="long"),
        event("first pass", 50, job="long", two_qubit=0),
        event("failover", 20, "failover", how="killed"),
        event("join", 20, "join", node="w"),
        event("cut short", 1, job="orphan", id="7"),
        event("status", 2, "unsent", nodes=[], circuits=[unsent]),
        result("orphan", 5) | {"start": 3, "code": 1, "inputs": ["x", "y"]},
        result("served", 50),
        event("served", 50, job="served", command="optimize"),
        event("stranger", 20, "stranger", what="fetch", keys="no", served=False, got="refused"),
        event("secrets", 21, "secrets", words=["x.qasm"], before=["x"], after=["x"]),
        event("wait", 20, "wait", what="it", happened=True),
        event("done", 51, "done"),
    ]


def rest_events() -> list[Json]:
    def status(end: int) -> Json:
        nodes = [{"name": "v", "readings": {"tries": end}}]
        return event(
            "status", end, f"status {end}", nodes=nodes, circuits=[{"job": "kept", "groups": []}]
        )

    return [
        event("window", 11, start=10.4, name="long after the job", sides=[NODES]),
        event("save", 10.9, id="03", status="saved", holders=NODES),
        event("send", 10.9, start=10.5, id="03"),
        event("deletion", 60, id="deleted"),
        *map(status, (61, 68, 75)),
        event("crowd", 80, start=60, nodes=["v"]),
    ]


def client_events() -> list[Json]:
    def rerun(fault: str, code: int, after: Json, said: str = "") -> Json:
        ending = {"command": "optimize", "fault": fault, "code": code, "said": said}
        folder = {"before": earlier, "after": after, "verify": {"x": {"code": 0, "error": ""}}}
        return event("rerun", 90, fault, allowed_seconds=1, **ending, **folder)

    earlier = {"x": "old", "report.json": "old"}
    return [
        rerun("SIGKILL", -9, earlier | {".regraft-1.part": ""}),
        rerun("SIGINT", 130, dict.fromkeys(earlier, "new")),
        rerun("a full disk", 2, earlier, "No space left on device"),
    ]


@dataclass(frozen=True)
class Doctoring:
    """Sets the value at `path` in one event; `caught_as` is part of the violation's text."""

    label: str
    path: str
    value: object
    caught_as: str

    def apply(self, events: list[Json]) -> None:
        index = next(i for i, each in enumerate(events) if each["label"] == self.label)
        place = events[index] = json.loads(json.dumps(events[index]))
        *steps, last = self.path.split(".")
        for step in steps:
            place = place[step][0] if isinstance(place[step], list) else place[step]
        place[last] = self.value


def violations(doctor: Callable[[list[Json]], object], timed: bool = True) -> list[str]:
    events = [event("run", 0, timed=timed), *store_events(), *job_events()]
    events += [*rest_events(), *client_events()]
    doctor(events)
    events.sort(key=lambda each: each["end"])
    return [str(found) for found in judge.findings(events) if isinstance(found, Violation)]


DOCTORINGS = [
    Doctoring("save", "holders", ["a", "b"], "1: 02 was acknowledged by"),
    Doctoring("save", "holders", ["a", "a", "z"], "1: 02 was acknowledged by"),
    Doctoring("contents c", "rest", [PARENT], "1: 1 saved diffs are lost"),
    Doctoring("contents c", "final", False, "1: a replica gave no final listing"),
    Doctoring("contents a", "rest", [PARENT], "1: it answered without 1 diffs"),
    Doctoring("two down", "sides", [["a", "b"], ["c", "d"]], "1: 01 was saved with two down"),
    Doctoring("contents b", "rest", [PARENT, CHILD, CHILD], "2: a diff is listed twice"),
    Doctoring("digest b", "digest.diff_sum", "04", "2: the digest is not"),
    Doctoring("merges d", "edges_hash", "other", "2: its merges differ"),
    Doctoring("early", "rest", [CHILD | {"parents": []}], "2: 02 is shown with other parents"),
    Doctoring("early", "rest", [CHILD], "3: 02 is shown before a parent"),
    Doctoring("contents e", "rest", [CHILD, PARENT], "3: 02 is shown before a parent"),
    Doctoring("parent sent", "start", 5.5, "3: 02 was saved before a parent was sent"),
    Doctoring("refusal", "status", "saved", "4: a line was saved although it is false"),
    Doctoring("save", "status", "invalid", "4: a sound line was refused"),
    Doctoring("early", "rest", [{"id": "0f", "parents": []}], "4: 0f is shown, but unsound"),
    Doctoring("early", "rest", [{"id": "99", "parents": []}], "4: 99 is shown, but unsound"),
    Doctoring("graph", "verify.code", 1, "4: verify refuses it"),
    Doctoring("graph", "cost.gates", 1, "4: it costs"),
    Doctoring("graph", "text", INPUT, "4: the file does not have the reported cost"),
    Doctoring("graph", "text", OUTPUT.replace("pi/4", "pi/2"), "4: simulation shows"),
    Doctoring("read", "cost", BEFORE, "4: a fresh read gave"),
    Doctoring("read", "cost", None, "4: a fresh read gave"),
    Doctoring("watched", "cost", BEFORE, "4: one client reported worse"),
    Doctoring("long", "report.timeline", [AFTER, BEFORE], "4: the report's timeline rises"),
    Doctoring("minority read", "stale", False, "5: a read was fresh"),
    Doctoring("two down", "start", 4, "5: nothing was saved"),
    Doctoring("status 35", "nodes.readings.tries", 28, "5: w made no try"),
    Doctoring("status 42", "nodes.readings.outbox_bytes", 9, "5: w never emptied its outbox"),
    Doctoring("long", "report.workers.diffs", 6, "5: w had found 7 diffs, and 6"),
    Doctoring("lost", "verify.after", BEFORE, "stale: it is the bare input"),
    Doctoring("short", "report.circuits.after", {"two_qubit": 1}, "two dead: removed 1 of 2"),
    Doctoring("long", "report.circuits.after", {"two_qubit": 1}, "first pass: left 1, and"),
    Doctoring("long", "report.circuits.stale", True, "first pass: the result is stale"),
    Doctoring("long", "allowed_seconds", 49, "deadline: took 50.00 s of 49"),
    Doctoring("long", "code", 1, "results: optimize exited with 1"),
    Doctoring("long", "inputs", ["x", "y"], "results: optimize exited with 0 and ['x']"),
    Doctoring("orphan", "code", 0, "results: optimize exited with 0"),
    Doctoring("orphan", "report.failures", [], "results: optimize exited with 1"),
    Doctoring("orphan", "job", "not cut short", "results: optimize exited with 1"),
    Doctoring("unsent", "circuits.diffs_saved", 1, "results: y was sent, but"),
    Doctoring("served", "report.circuits", [], "batches: no circuit came back"),
    Doctoring("failover", "start", 14.9, "failover: a new best came 5.10 s"),
    Doctoring("join", "node", "idle", "join: it published nothing"),
    Doctoring("served", "report.circuits.after", {"two_qubit": 3}, "batches: x gained nothing"),
    Doctoring("stranger", "served", True, "keys: fetch with no keys got 'refused'"),
    Doctoring("stranger", "got", "no x.qasm", "keys: fetch with no keys got 'no x.qasm'"),
    Doctoring("secrets", "after", [], "keys: strangers changed the list"),
    Doctoring("wait", "happened", False, "recovery: gave up waiting"),
    Doctoring("wait", "kind", "crash", "recovery: it"),
    Doctoring("done", "kind", "fault", "recovery: the scenario did not reach its end"),
    Doctoring("graph", "stale", True, "stale: a finished job with a majority is stale"),
    Doctoring("status 75", "circuits.job", "deleted", "deletion: a deleted job is listed"),
    Doctoring("status 68", "nodes.readings.tries", 61, "5: v of the crowd made no try"),
    Doctoring("SIGKILL", "after", {"report.json": "old"}, "SIGKILL removed ['x']"),
    Doctoring("SIGKILL", "verify.x.code", 1, "SIGKILL spoilt x"),
    Doctoring("SIGKILL", "after.other", "", "SIGKILL left other behind"),
    Doctoring("SIGKILL", "fault", "a disk that fills", "left .regraft-1.part behind"),
    Doctoring("SIGINT", "code", 0, "SIGINT exited with 0"),
    Doctoring("SIGINT", "after", {"x": "old", "report.json": "old"}, "SIGINT wrote no report"),
    Doctoring("a full disk", "code", 0, "a full disk exited with 0"),
    Doctoring("a full disk", "said", "error 28", "said 'error 28'"),
    Doctoring("a full disk", "start", 88, "deadline: optimize with a full disk took 2.00 s"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))


def test_a_join_with_no_result_after_it_is_a_violation() -> None:
    def drop_results(events: list[Json]) -> None:
        events[:] = [each for each in events if each["kind"] in ("run", "join")]

    assert any("join: no report shows its work" in text for text in violations(drop_results))


def test_time_limits_bind_only_a_timed_record() -> None:
    assert violations(Doctoring("failover", "start", 0, "").apply, timed=False) == []


@pytest.mark.parametrize(
    ("first", "second", "equal"),
    [
        ("h q[0];\nh q[1];\ncx q[0],q[1];\nh q[0];\nh q[1];", "cx q[1],q[0];", True),
        ("x q[0];\nrz(pi/4) q[0];", "rz(-pi/4) q[0];\nx q[0];", True),
        ("cx q[0],q[1];", "cx q[1],q[0];", False),
        ("cx q[0],q[1];\ncx q[1],q[2];", "cx q[1],q[2];\ncx q[0],q[1];", False),
        ("h q[0];\nrz(0.0001) q[5];", "h q[0];", False),
    ],
)
def test_the_simulator_knows_equal_circuits(first: str, second: str, equal: bool) -> None:
    assert simulator.equal(simulator.parse(first), simulator.parse(second)) == equal


@pytest.mark.parametrize(
    ("initial", "final", "equal"),
    [([2, 0, 1], [2, 1, 0], True), ([2, 0, 1], [2, 0, 1], False), ([0, 2, 1], [2, 1, 0], False)],
)
def test_the_simulator_knows_layouts(initial: list[int], final: list[int], equal: bool) -> None:
    result = "h q[2];\ncx q[0],q[1];\ncx q[1],q[0];\ncx q[0],q[1];\nrz(pi/4) q[1];"
    source = simulator.placed(simulator.parse(INPUT), initial, final)
    assert simulator.equal(source, simulator.parse(result)) == equal
