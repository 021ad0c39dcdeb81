"""The same for machines that come, go and stall, and for programs."""

from collections.abc import Callable

import pytest

from checks import judge_spot
from checks.evidence import Evidence, Violation
from checks.record import Json
from checks.test_judge import Doctoring, event

TOFFOLI = "ccx q[0],q[1],q[2];\n"
LOOP = "for int i in [0:2] {\n  rz(i) q[0];\n  h q[0];\n}\n"
PROGRAM = f"qubit[3] q;\ncx q[2],q[0];\n{TOFFOLI}{LOOP}reset q[2];\ncx q[2],q[1];\n"
RESULT = f"qubit[3] q;\n{TOFFOLI}{LOOP}reset q[2];\n"


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    nodes = [{"name": "a", "state": "ready"}]
    details = [{"state": "postponed", "error": "its replicas are down"}]
    events = [
        event("run", 0, timed=True),
        event("submitted", 1, job="j", allowed_seconds=30),
        event("program", 1, "program", text=PROGRAM, zeros=[2]),
        event("kept gates", 1, job="j", gate="ccx"),
        event("status", 8, nodes=nodes),
        event("status", 10, "status", nodes=[{"name": "a", "state": "stalled"}]),
        event("stall", 20, start=2, node="a"),
        event("succession", 20, "succession", start=6, how="stalled"),
        event("notice", 25, "notice", start=8, code=0),
        event("gone", 26, "gone", nodes=["w"], status={"nodes": nodes}),
        event("held up", 41, "held up", start=10, job="j", code=1, details=details),
        event("graph", 50, "graph", job="j", program=RESULT, verify={}),
        event("result", 50, "result", job="j")
        | {"report": {"circuits": [{"name": "x", "stopped": "min_gain"}]}},
        event("thrifty", 51, job="j"),
    ]
    doctor(events)
    found = (each for rule in judge_spot.RULES for each in rule(Evidence(events)))
    return [str(each) for each in found if isinstance(each, Violation)]


DIFFERS = "4: simulation shows that it differs"
DOCTORINGS = [
    Doctoring("succession", "start", 4, "owners: an owner that was stalled was replaced after 16"),
    Doctoring("status", "nodes.state", "ready", "stall: a is ready 7.5 s into it"),
    Doctoring("notice", "code", -15, "notice: it exited with -15"),
    Doctoring("notice", "start", 6, "notice: it exited with 0 after 19"),
    Doctoring("gone", "nodes", ["a"], "workers: status still shows ['a']"),
    Doctoring("held up", "code", 0, "postponed: wait exited with 0"),
    Doctoring("held up", "end", 45, "postponed: wait exited with 1, 14.0 s late"),
    Doctoring("held up", "details.error", None, "late: [None]"),
    Doctoring("held up", "details.state", "failed", "late: []"),
    Doctoring("result", "report.circuits.stopped", "deadline", "min-gain: x was stopped by"),
    Doctoring("program", "zeros", [], DIFFERS),
    Doctoring("graph", "program", RESULT.replace("[0:2]", "[0:1]"), DIFFERS),
    Doctoring("graph", "program", RESULT.replace("rz(i)", "rz(0)"), DIFFERS),
    Doctoring("graph", "program", RESULT.replace("reset q[2];\n", ""), DIFFERS),
    Doctoring("graph", "program", RESULT.replace(TOFFOLI, TOFFOLI * 3), "kept gates: 3 of 1"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))
