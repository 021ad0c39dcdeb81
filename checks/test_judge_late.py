"""The same for a circuit that loses its owner or a majority as the job ends."""

from collections.abc import Callable

import pytest

from checks.evidence import Evidence, Violation
from checks.judge_jobs import only_lost_circuits_are_stale
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, NODES, Doctoring, event

BETTER = {"two_qubit": 0, "gates": 1}
UNFINISHED = "stale: a circuit that could finish did not"
UNMARKED = "stale: it is not marked stale"
CUSTODY: Json = {"owner": "a", "leader": "e", "stored_on": NODES, "voters": NODES}
VERDICT = {"before": BEFORE, "after": AFTER}


def without_owner() -> list[Json]:
    return [
        event("run", 0, timed=True),
        event("group", 1, replicas=NODES),
        event("custody", 2, "custody", **CUSTODY),
        event("best", 3, cost=AFTER, stale=False),
        event("best", 14.5, "read", start=14.1, cost=AFTER, stale=True),
        event("graph", 15, "written", start=1, cost=AFTER, stale=True, verify=VERDICT),
        event("result", 15, "result", start=1, command="optimize"),
        event("window", 16, "window", start=14, name="three unreachable", sides=[NODES[2:]]),
        event("graph", 18, "fetched", cost=BETTER, stale=False, verify=VERDICT),
    ]


def finished_in_time(lost: str) -> list[Json]:
    """Two of the nodes in the field `lost` are in reach, and three of the others."""
    custody: Json = CUSTODY | {lost: list("abdez")}
    running = [{"name": "x", "state": "running", "stored_on": custody["stored_on"]}]
    events = [
        event("run", 0, timed=True),
        event("group", 1, replicas=NODES),
        event("custody", 2, **custody),
        event("progress", 5, "seen", job="j", details=running),
        event("graph", 25, start=1, cost=AFTER, stale=False, verify=VERDICT),
        event("result", 25, start=1, command="optimize"),
        event("window", 26, "window", start=4, name="three unreachable", sides=[NODES[2:]]),
    ]
    return [each | {"circuit": "j/x"} for each in events]


def violations(events: list[Json], doctor: Callable[[list[Json]], object]) -> list[str]:
    doctor(events)
    found = only_lost_circuits_are_stale(Evidence(events))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = {
    "only others are silent": Doctoring("custody", "owner", "c", UNFINISHED),
    "there was time for a successor": Doctoring("window", "start", 4.5, UNFINISHED),
    "a fetch can wait for a successor": Doctoring("result", "command", "fetch", UNFINISHED),
    "a read was better": Doctoring("read", "cost", BETTER, "worse than a read during the fault"),
    "it has no gain": Doctoring("written", "verify.after", BEFORE, "is the bare input"),
    "no fetch follows": Doctoring("fetched", "circuit", "y", "was never fetched"),
    "the fetch is stale": Doctoring("fetched", "stale", True, "it is still stale"),
    "the fetch is worse": Doctoring("fetched", "cost", BEFORE, "then fetched at (2, 4)"),
}


def test_an_honest_record_passes() -> None:
    assert violations(without_owner(), lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS.values(), ids=list(DOCTORINGS))
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    found = violations(without_owner(), doctoring.apply)
    assert any(doctoring.caught_as in text for text in found)


@pytest.mark.parametrize("lost", ["stored_on", "voters"])
@pytest.mark.parametrize(
    "doctoring",
    [Doctoring("seen", "start", 15, UNMARKED), Doctoring("window", "sides", [], UNMARKED)],
    ids=["it ran on", "the client was cut off"],
)
def test_a_final_result_with_no_majority_must_be_older(lost: str, doctoring: Doctoring) -> None:
    assert violations(finished_in_time(lost), lambda _: None) == []
    assert any(UNMARKED in text for text in violations(finished_in_time(lost), doctoring.apply))


@pytest.mark.parametrize(("lost", "is_final"), [("stored_on", True), ("voters", False)])
def test_files_that_have_got_new_replicas_can_take_a_result(lost: str, is_final: bool) -> None:
    def doctor(events: list[Json]) -> None:
        Doctoring("seen", "start", 15, "").apply(events)
        Doctoring("seen", "details.stored_on", NODES, "").apply(events)

    assert (violations(finished_in_time(lost), doctor) == []) == is_final


def test_a_circuit_whose_region_has_lost_its_majority_must_wait_and_may() -> None:
    def lose_majority(events: list[Json]) -> None:
        next(each for each in events if each["kind"] == "group")["replicas"] = list("abdez")

    def with_time(events: list[Json]) -> None:
        lose_majority(events)
        Doctoring("window", "start", 4.5, "").apply(events)

    def running_on(events: list[Json]) -> None:
        lose_majority(events)
        Doctoring("seen", "start", 15, "").apply(events)

    assert violations(without_owner(), with_time) == []
    found = violations(finished_in_time("nothing"), running_on)
    assert any("it is final without most of its replicas" in text for text in found)
