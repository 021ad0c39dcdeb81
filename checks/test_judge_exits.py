"""The same for the exit code of a job whose circuit loses its majority."""

import pytest

from checks.evidence import Evidence, Violation
from checks.judge_exits import NO_WORKER, NOT_ARRIVED, RULES
from checks.test_judge import NODES, Doctoring, event

NO_CAUSE = "x has a fault with no cause"
NO_FAULT = "x could not save, and has no fault"
HIDDEN = [
    Doctoring("result", "report.circuits.fault", None, ""),
    Doctoring("result", "code", 0, ""),
]


def violations(*doctorings: Doctoring) -> list[str]:
    circuit = {"name": "x", "fault": "cannot reach a", "stopped": "fault", "rounds": 0}
    ending = {"command": "optimize", "allowed_seconds": 20, "code": 1, "said": ""}
    job = {"job": "job", "inputs": ["x"], "report": {"circuits": [circuit]}}
    events = [
        event("run", 0, timed=False),
        event("group", 1, circuit="job/x", replicas=NODES),
        event("result", 21, "result", start=2, **job, **ending),
        event("window", 22, "window", start=6, name="three unreachable", sides=[NODES[3:]]),
        event("workers cut off", 23, "workers", job="another"),
        event("blackout", 5, "blackout", start=4),
    ]
    for doctoring in doctorings:
        doctoring.apply(events)
    found = (finding for rule in RULES for finding in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = {
    "a fault with exit 0": Doctoring("result", "code", 0, "optimize exited with 0"),
    "exit 1 with no fault": Doctoring("result", "report.circuits.fault", None, "exited with 1"),
    "it kept its majority": Doctoring("window", "sides", [NODES[2:]], NO_CAUSE),
    "the majority came back": Doctoring("window", "end", 20, NO_CAUSE),
    "it was lost late": Doctoring("window", "start", 12.1, NO_CAUSE),
    "a fetch searches nothing": Doctoring("result", "command", "fetch", NO_CAUSE),
}

EXCUSES = {
    "it has moved": Doctoring("result", "report.circuits.rounds", 1, ""),
    "it was exhausted": Doctoring("result", "report.circuits.stopped", "exhausted", ""),
    "it was lost at about the middle": Doctoring("window", "start", 10.1, ""),
}


def test_an_honest_record_passes() -> None:
    assert violations() == []
    assert violations(Doctoring("window", "start", 12, "")) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS.values(), ids=list(DOCTORINGS))
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring))


@pytest.mark.parametrize("lost_at", [6, 10])
def test_a_hidden_fault_is_caught(lost_at: float) -> None:
    (found,) = violations(*HIDDEN, Doctoring("window", "start", lost_at, ""))
    assert NO_FAULT in found


@pytest.mark.parametrize("excuse", EXCUSES.values(), ids=list(EXCUSES))
def test_some_losses_need_no_fault(excuse: Doctoring) -> None:
    assert violations(*HIDDEN, excuse) == []


def test_a_lack_of_workers_is_a_cause_only_where_they_were_cut_off() -> None:
    cut_off = Doctoring("workers", "job", "job", "")
    says_so = Doctoring("result", "report.circuits.fault", NO_WORKER, "")
    has_majority = DOCTORINGS["it kept its majority"]
    assert violations(has_majority, cut_off, says_so) == []
    for half in (cut_off, says_so):
        (found,) = violations(has_majority, half)
        assert NO_CAUSE in found


@pytest.mark.parametrize("end", [18.9, 19.1])
def test_a_blackout_is_a_cause_only_of_a_result_that_it_kept_from_its_client(end: float) -> None:
    has_majority = DOCTORINGS["it kept its majority"]
    blackout = Doctoring("blackout", "end", end, "")
    says_so = Doctoring("result", "report.circuits.fault", NOT_ARRIVED, "")
    assert bool(violations(has_majority, blackout, says_so)) == (end < 19)
    assert violations(has_majority, blackout)
