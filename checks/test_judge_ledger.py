"""The same for the rules of which jobs a cluster has."""

from collections.abc import Callable

import pytest

from checks import judge_ledger
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import Doctoring, event


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    listed = [{"job": "1", "groups": []}]
    events = [
        event("run", 0, timed=True),
        event("deleted", 2, job="j", id="1"),
        event("status", 3, start=1, circuits=listed, catalogue_error=None),
        event("status", 4, "blind", circuits=listed, catalogue_error="no answer"),
        event("status", 5, "late", circuits=[], catalogue_error=None, advice=["start n1"]),
        event("graph", 6, stale=True, verify={}),
        event("graph", 8, "fetched", stale=False, verify={}),
        event("window", 9, start=7, name="whole"),
    ]
    doctor(events)
    found = (each for rule in judge_ledger.RULES for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = [
    Doctoring("late", "advice", ["it has lost part of job 2"], "false alarm: it has lost"),
    Doctoring("late", "circuits", [{"job": "1", "groups": []}], "deletion: j is listed again"),
    Doctoring("blind", "catalogue_error", None, "deletion: j is listed again"),
    Doctoring("fetched", "stale", True, "false alarm: it is stale"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
