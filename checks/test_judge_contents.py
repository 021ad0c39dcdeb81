"""The same for the rules of rotations, depth, long files, slow links and fresh results."""

from collections.abc import Callable

import pytest

from checks import judge_contents
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import NODES, Doctoring, event

READ = {"code": 0, "said": "", "two_qubit": 7, "hash": "a", "verify": 0}
REFUSED = {"code": 1, "said": "line 345: no such qubit"}


def report(two_qubit: int, stale: bool = False, regions: int = 5) -> Json:
    circuit = {"name": "x", "after": {"two_qubit": two_qubit}, "stale": stale, "regions": regions}
    return {"circuits": [circuit]}


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    events = [
        event("run", 0, timed=True),
        event("group", 1, replicas=NODES),
        event("rotations", 2, "turns", before={"t": 2}, after={"t": 2}),
        event("long file", 3, "sound", name="a", runs=[READ] * 2, two_qubit=7, bad_line=None),
        event("long file", 3, "wrong", name="b", runs=[REFUSED] * 2, two_qubit=7, bad_line=345),
        event("slow links", 4, "slow", nodes=["z"], circuits=["x"]),
        event("result", 5, "written", job="j", command="optimize", report=report(3)),
        event("result", 6, "fetched", job="j", command="fetch", report=report(3)),
        event("last word", 7, job="j"),
        event("graph", 8, "bounded", verify={}, depth=11, max_depth=11.0),
        event("pieces", 8, job="j", names=["x"]),
    ]
    doctor(events)
    found = (each for rule in judge_contents.RULES for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


DOCTORINGS = [
    Doctoring("turns", "after", {"t": 3}, "rotations: t went from 2 to 3"),
    Doctoring("sound", "runs", [READ, READ | {"hash": "b"}], "files: the results of a differ"),
    Doctoring("sound", "runs", [READ | {"verify": 1}], "files: a gave"),
    Doctoring("sound", "two_qubit", 8, "files: a gave"),
    Doctoring("wrong", "bad_line", 346, "files: b gave"),
    Doctoring("wrong", "runs", [REFUSED | {"code": 0}], "files: b gave"),
    Doctoring("bounded", "depth", 12, "depth: it is 12 deep"),
    Doctoring("fetched", "report", report(3, regions=1), "pieces: x was held whole"),
    Doctoring("slow", "nodes", ["a"], "slow links: x has replicas on"),
    Doctoring("fetched", "report", report(2), "stale: x was fresh at 3"),
    Doctoring("written", "report", report(3, stale=True), "stale: no result was fresh"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
