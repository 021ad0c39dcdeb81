"""The same for what a cluster owes to its jobs, and must do for itself."""

from collections.abc import Callable

import pytest

from checks import judge_fleet, judge_service
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, NODES, Doctoring, event

BAD = "error: y:44: no such qubit"


def service_events() -> list[Json]:
    def progress(end: float, label: str, state: str, two_qubit: int) -> Json:
        details = [{"name": "x", "state": state, "two_qubit": two_qubit}]
        job = {"state": "finished" if state == "final" else state, "keep_seconds": 20, "share": 1}
        return event("progress", end, label, job="j", details=details) | job

    def graph(end: float, label: str, stale: bool = False) -> Json:
        fields = {"job": "j", "circuit": "j/x", "cost": AFTER, "verify": {"code": 0}}
        return event("graph", end, label, stale=stale, hash=str(stale)) | fields

    report = {"circuits": [{"name": "x", "before": BEFORE, "after": AFTER, "carried": 2}]}
    result = {"report": report, "said": BAD, "inputs": ["x", "y"]}
    return [
        event("result", 1, job="earlier") | result,
        event("launch", 1, job="j"),
        event("bad input", 1, job="j", name="y", line=44),
        event("submitted", 1, "submitted", job="j", id="7", allowed_seconds=10),
        event("urgent", 1, job="j"),
        event("carried", 1, job="j", earlier="earlier"),
        event("figure", 2, "no fault"),
        progress(2, "first", "running", 2),
        graph(3, "early", stale=True),
        progress(8, "second", "running", 1),
        progress(11, "last", "running", 1),
        progress(12, "final", "final", 0),
        graph(13, "fetched"),
        progress(14, "later", "final", 0),
        event("ended", 15, "wait", job="j", command="wait", code=1, said=BAD),
        graph(16, "again"),
        event("result", 16, "result", job="j", batch={"code": 1, "valid": ["x"]}) | result,
        event("jobs", 30, "listed", jobs=[{"id": "7", "name": "j"}]),
        event("deleted", 35, job="j", id="7"),
        event("jobs", 36, "expired", jobs=[]),
        event("undeleting", 37, "undeleting", job="j"),
        event("jobs", 38, "had back", jobs=[{"id": "7", "name": "j"}]),
    ]


def fleet_events() -> list[Json]:
    circuits = [{"groups": [{"group": "g", "replicas": NODES}]}]
    status = {"circuits": circuits, "lacking_zones": ["3"], "control": {"voters": NODES}}
    return [
        event("election", 40, "election", how="killed"),
        event("status", 41, "status") | status,
        event("zones", 42, "zones", start=40, zones=dict(zip(NODES, "11223", strict=True))),
        event("healed", 43, "healed", gone=["f"], lacking_zones=["3"], status=status),
        event("foreign", 44, "foreign", code=2, said="another history", changed=[]),
    ]


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    events = [event("run", 0, timed=True), *service_events(), *fleet_events()]
    doctor(events)
    rules = (*judge_service.RULES, *judge_fleet.RULES)
    found = (each for rule in rules for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


LISTED = {"id": "7", "name": "j"}
DOCTORINGS = [
    Doctoring("second", "details.state", "postponed", "postponed: it is postponed before"),
    Doctoring("again", "hash", "other", "final: its bytes are not those"),
    Doctoring("fetched", "stale", True, "final: it is stale, but was final at 12"),
    Doctoring("again", "stale", True, "final: it is stale after wait"),
    Doctoring("early", "stale", False, "final: j/x was final, and is running"),
    Doctoring("later", "details.state", "stale", "final: j/x was final, and is stale"),
    Doctoring("last", "details.two_qubit", 2, "4: j/x is reported at 2 after 1"),
    Doctoring("again", "cost", BEFORE, "4: it is final at 2, but was reported at 0"),
    Doctoring("submitted", "allowed_seconds", 9, "deadline: it runs 0.5 s late"),
    Doctoring("wait", "code", 2, "results: wait exited with 2"),
    Doctoring("wait", "code", 0, "results: wait exited with 0"),
    Doctoring("wait", "said", "y failed", "failure: y is not named with its line"),
    Doctoring("result", "said", "line 44", "failure: y is not named with its line"),
    Doctoring("listed", "jobs", [], "jobs: j is listed 0 times"),
    Doctoring("listed", "jobs", [LISTED, LISTED | {"id": "8"}], "jobs: j is listed 2 times"),
    Doctoring("last", "keep_seconds", None, "jobs: j is listed 0 times (jobs x at 36"),
    Doctoring("expired", "jobs", [LISTED], "deletion: j is listed again"),
    Doctoring("undeleting", "job", "another", "deletion: j is listed again"),
    Doctoring("first", "share", 0.5, "priority: the urgent job had most of the threads after 6.5"),
    Doctoring("result", "report.circuits.carried", 0, "carried: x has carried 0 of 2"),
    Doctoring("result", "batch.valid", [], "4: verify says"),
    Doctoring("result", "batch.code", 0, "4: verify says {'code': 0"),
    Doctoring("election", "start", 34, "control: a job was accepted 6.00 s after"),
    Doctoring("zones", "zones.e", "1", "zones: zone 1 has 3 of"),
    Doctoring("status", "control.voters", ["a", "b", "e"], "zones: zone 1 has 2 of"),
    Doctoring("healed", "gone", ["a"], "repair: a group is left with ['b', 'c', 'd', 'e']"),
    Doctoring("healed", "status.circuits", [], "repair: no group is listed"),
    Doctoring("healed", "status.lacking_zones", [], "repair: the zones lacking are []"),
    Doctoring("foreign", "code", 0, "history: exit 0"),
    Doctoring("foreign", "changed", ["log"], "history: it has changed ['log']"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))


@pytest.mark.parametrize(("seen", "is_late"), [(40, False), (42, True)])
def test_a_late_fault_may_cost_half_a_minute(seen: float, is_late: bool) -> None:
    def doctor(events: list[Json]) -> None:
        Doctoring("no fault", "kind", "fault", "").apply(events)
        Doctoring("last", "start", seen, "").apply(events)

    assert any("deadline" in text for text in violations(doctor)) == is_late
