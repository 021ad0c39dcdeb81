"""The same for what a written result must have, and by when."""

from collections.abc import Callable

import pytest

from checks import judge_results
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, Doctoring, event


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    def graph(end: float, label: str, cost: Json, stale: bool) -> Json:
        fields = {"job": "j", "circuit": "j/x", "verify": {"before": BEFORE}}
        return event("graph", end, label, cost=cost, stale=stale) | fields

    events = [
        event("run", 0, timed=True),
        event("launch", 1, job="j"),
        event("progress", 2, "count", job="j", details=[{"name": "x", "two_qubit": 2}]),
        event("best", 3, "read", cost=BEFORE, stale=False) | {"circuit": "j/x"},
        graph(4, "first", BEFORE, stale=True),
        graph(6, "second", BEFORE, stale=True),
        event("result", 6, job="j", command="fetch", code=0),
        event("overdue", 6, "overdue", start=5, job="j"),
        event("owed", 7, two_qubit=0) | {"circuit": "j/x"},
        graph(9, "final", AFTER, stale=False),
    ]
    doctor(events)
    found = (each for rule in judge_results.RULES for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


GOES_BACK = "4: fetch gave 2 with exit code 0, after 0"
DOCTORINGS = [
    Doctoring("count", "details.two_qubit", 0, GOES_BACK),
    Doctoring("read", "cost", AFTER, GOES_BACK),
    Doctoring("first", "cost", AFTER, GOES_BACK),
    Doctoring("final", "cost", BEFORE, "final: the saved diffs leave 0"),
    Doctoring("final", "stale", True, "final: it has not become final"),
    Doctoring("overdue", "start", 0.5, "deadline: j ran past its deadline"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
