"""The rules on outings and on hosts accept honest events, and catch each false one."""

import pytest

from checks import judge
from checks.evidence import Violation
from checks.judge_outings import (
    GAINS,
    GAINS_OR_SAYS,
    KEEPS,
    MAY_MOVE,
    NOT_BARE,
    REPLACES,
    ROUTED,
    SUCCEEDS,
)
from checks.record import Json

FILE = {"hash": "1", "mode": "600"}
HOSTS = {"kind": "hosts", "hosts": {"a": "1", "b": "1", "c": "2", "d": "3"}}


def folder(cost: int, new_pairs: int = 0, **fields: object) -> Json:
    """It holds a result for an input that costs 9."""
    result = {"valid": True, "before": 9, "after": cost, "new_pairs": new_pairs}
    claims = {"x.qasm": {"two_qubit": cost, "stale": False}}
    usual = {"files": {"x.qasm": FILE}, "results": {"x.qasm": result}, "claims": claims}
    return usual | {"failures": {}} | fields


def outing(*demands: str, **fields: object) -> Json:
    usual = {"kind": "outing", "what": "it", "code": 0, "said": "", "foreign": []}
    return usual | {"before": folder(5), "after": folder(4), "demands": demands} | fields


def answer(code: int, possible: bool, said: str = "why") -> Json:
    return {"kind": "answer", "what": "it", "code": code, "possible": possible, "said": said}


def group(*replicas: str) -> Json:
    return {"kind": "group", "circuit": "x", "replicas": replicas}


def save(*holders: str) -> list[Json]:
    line: Json = {"id": "01", "parents": [], "flaw": None}
    return [
        *(HOSTS, group("a", "b", "c", "d"), {"kind": "plan", "circuit": "x", "lines": [line]}),
        {"kind": "send", "id": "01"},
        {"kind": "save", "circuit": "x", "id": "01", "status": "saved", "holders": holders},
    ]


def violations(events: list[Json]) -> list[str]:
    whole = [{"kind": "run", "timed": True}, *events, {"kind": "done"}]
    found = judge.findings([{"start": 0, "end": 0, **event} for event in whole])
    return [str(each) for each in found if isinstance(each, Violation)]


SPOILT = folder(4, results={"x.qasm": {"valid": False, "error": "no"}})
NAMED = folder(9, failures={"x.qasm": "no thread"})
FALSE: dict[str, list[Json]] = {
    "it hung": [outing(code=None)],
    "exit 2": [outing(SUCCEEDS, code=2)],
    "exit 0, but x.qasm": [outing(after=SPOILT)],
    "the report gives": [outing(after=folder(4, claims={}))],
    "had 5, and is {'valid': True": [outing(KEEPS, after=folder(6))],
    "had 5, and is {'valid': False": [outing(KEEPS, code=-9, after=SPOILT)],
    "had 5, and is None": [outing(KEEPS, code=-9, after=folder(4, results={"x.qasm": None}))],
    "gained nothing": [outing(GAINS, after=folder(9))],
    "no better": [outing(REPLACES, after=folder(5))],
    "1 new pairs": [outing(ROUTED, after=folder(4, new_pairs=1))],
    "the bare": [outing(NOT_BARE, after=folder(9))],
    "exit 0 with 0 unsearched": [outing(GAINS_OR_SAYS, after=NAMED, said="x.qasm")],
    "exit 1 with 1 unsearched": [outing(GAINS_OR_SAYS, code=1, after=folder(9), said="x.qasm")],
    "destroyed": [outing(code=2, foreign=["x.qasm"], after=folder(4, files={}))],
    "x.qasm was destroyed": [outing(MAY_MOVE, foreign=["x.qasm"], after=folder(4, files={}))],
    "in silence": [outing(foreign=["x.qasm"])],
    "600 to 644": [outing(after=folder(4, files={"x.qasm": FILE | {"mode": "644"}}))],
    "exit 0: 'why'": [answer(0, possible=False)],
    "exit 1: ''": [answer(1, possible=False, said="")],
    "exit 1: 'why'": [answer(1, possible=True)],
    "7 tries after": [{"kind": "after the deadline", "tries": [1, 8]}],
    "saved on 2 hosts": save("a", "b", "c"),
    "on only 2 hosts": [HOSTS, group("a", "b", "c")],
}


def test_honest_events_pass() -> None:
    honest = [
        outing(SUCCEEDS, KEEPS, GAINS, GAINS_OR_SAYS, REPLACES, ROUTED, NOT_BARE),
        outing(GAINS_OR_SAYS, code=1, after=NAMED, said="x.qasm: no thread"),
        outing(code=2, foreign=["x.qasm"], said="x.qasm is not a result"),
        *(answer(0, possible=True), answer(1, possible=False), *save("a", "c", "d")),
        {"kind": "after the deadline", "tries": [8, 8]},
    ]
    assert violations(honest) == []


@pytest.mark.parametrize("caught_as", FALSE)
def test_a_false_event_is_caught(caught_as: str) -> None:
    assert any(caught_as in text for text in violations(FALSE[caught_as]))
