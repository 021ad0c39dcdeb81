"""The same for a circuit that keeps its majority, but loses its steward as the job ends."""

from collections.abc import Callable

import pytest

from checks.evidence import Evidence, Violation
from checks.judge_jobs import only_lost_circuits_are_stale
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, NODES, Doctoring, event

BETTER = {"two_qubit": 0, "gates": 1}
AFFECTED = "stale: a circuit with a majority was affected"


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    verdict = {"before": BEFORE, "after": AFTER}
    events = [
        event("run", 0, timed=True),
        event("group", 1, "group", replicas=NODES),
        event("best", 14.5, "read", start=14.1, cost=AFTER, stale=True),
        event("graph", 15, "written", start=1, cost=AFTER, stale=True, verify=verdict),
        event("result", 15, "result", start=1, command="optimize"),
        event("window", 16, "window", start=14, name="three unreachable", sides=[NODES[2:]]),
        event("graph", 18, "fetched", cost=BETTER, stale=False, verify=verdict),
    ]
    doctor(events)
    found = only_lost_circuits_are_stale(Evidence(events))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = {
    "only others are silent": Doctoring("window", "sides", [NODES[:3]], AFFECTED),
    "only its successor is silent": Doctoring("group", "replicas", list("cbdea"), AFFECTED),
    "there was time for a takeover": Doctoring("window", "start", 13.5, AFFECTED),
    "a fetch can wait for a takeover": Doctoring("result", "command", "fetch", AFFECTED),
    "a read was better": Doctoring("read", "cost", BETTER, AFFECTED),
    "it has no gain": Doctoring("written", "verify.after", BEFORE, "is the bare input"),
    "no fetch follows": Doctoring("fetched", "circuit", "y", "was never fetched"),
    "the fetch is stale": Doctoring("fetched", "stale", True, "it is still stale"),
    "the fetch is worse": Doctoring("fetched", "cost", BEFORE, "then fetched at (2, 4)"),
}


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS.values(), ids=list(DOCTORINGS))
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
