"""The same for the rules of what may be called fresh, and what must be."""

from collections.abc import Callable

import pytest

from checks import judge_freshness
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, NODES, Doctoring, event

BETTER = {"two_qubit": 0, "gates": 1}


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    verdict = {"before": BEFORE}
    events = [
        event("run", 0, timed=True),
        event("fault", 0.5, action="start"),
        event("launch", 1, job="j"),
        event("group", 1, replicas=NODES),
        event("best", 1.5, "early", cost=BEFORE, stale=True),
        event("fault", 2, "fault", action="kill"),
        event("best", 3, cost=BEFORE, stale=False),
        event("graph", 5, "written", start=1, cost=AFTER, stale=False, verify=verdict, job="j"),
        event("result", 5, start=1, job="j", command="optimize"),
        event("calm", 5, "calm", job="j"),
        event("best", 7, "blind", cost=None, stale=True),
        event("graph", 7.2, cost=AFTER, stale=False, verify=verdict, job="j"),
        event("no control", 8, "no control", start=6, running=False),
        event("graph", 10, "fetched", cost=AFTER, stale=True, verify=verdict),
        event("within reach", 11, start=9, job="j"),
        event("best", 12, "late", cost=AFTER, stale=False),
    ]
    doctor(events)
    found = (each for rule in judge_freshness.RULES for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = [
    Doctoring("early", "cost", AFTER, "4: a fresh read gave (2, 4) after (0, 2)"),
    Doctoring("late", "cost", None, "4: a fresh read gave (2, 4) after (0, 2)"),
    Doctoring("late", "cost", BETTER, "final: it was final at (0, 2), and a read at 12"),
    Doctoring("fetched", "cost", BETTER, "final: it was final at (0, 2), and a read at 10"),
    Doctoring("early", "cost", BETTER, "final: it was final at (0, 2), and a read at 1.5"),
    Doctoring("written", "stale", True, "stale: it is stale with no fault"),
    Doctoring("blind", "stale", False, "stale: it is fresh without control"),
    Doctoring("no control", "start", 7.5, "results: nothing was read without control"),
    Doctoring("no control", "running", True, "stale: it has become final without control"),
    Doctoring("fetched", "cost", BEFORE, "4: it gave (2, 4) after a result of (0, 2)"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("label", ["early", "fetched", "late"])
@pytest.mark.parametrize("stale", [False, True])
def test_no_read_may_beat_a_final_result(label: str, stale: bool) -> None:
    def doctor(events: list[Json]) -> None:
        Doctoring("late", "stale", stale, "").apply(events)
        Doctoring("calm", "kind", "figure", "").apply(events)
        Doctoring(label, "cost", BETTER, "").apply(events)

    assert any("final:" in text for text in violations(doctor))


@pytest.mark.parametrize("cost", [AFTER, BEFORE])
def test_a_stale_result_may_not_lose_gain_in_an_upgrade(cost: Json) -> None:
    def doctor(events: list[Json]) -> None:
        events.append(event("fault", 8.5, action="upgrade"))
        Doctoring("fetched", "cost", cost, "").apply(events)

    assert any("4: an upgrade" in text for text in violations(doctor)) == (cost == BEFORE)


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
