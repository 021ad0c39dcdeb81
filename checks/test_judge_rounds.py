"""The same for the rules of rounds, of four replicas without the fifth, and of routed circuits."""

from collections.abc import Callable

import pytest

from checks import judge, simulator
from checks.evidence import Violation
from checks.record import Json
from checks.test_judge import AFTER, BEFORE, DIGEST, NODES, Doctoring, event, result, store_events

HALF = {"two_qubit": 1, "gates": 2}


def violations(doctor: Callable[[list[Json]], object]) -> list[str]:
    def graph(end: float, label: str, cost: Json, **fields: object) -> Json:
        verdict = {"code": 0, "error": "", "before": BEFORE, "after": cost}
        return event("graph", end, label, cost=cost, verify=verdict, text=None, **fields)

    fetched: Json = result("fetched", 50) | {"command": "fetch"}
    fetched["report"]["circuits"][0]["rounds"] = 2
    y, z = ({"circuit": name} for name in "yz")
    events = [
        event("run", 0, timed=True),
        *store_events(),
        event("fault", 17, action="roll back", node="a"),
        event("fault", 17, action="roll back", node="b"),
        event("fault", 17, "third disk", action="wipe", node="c"),
        event("fault", 17, action="wipe", node="d"),
        event("status", 18, "status", nodes=[{"name": "a", "state": "stale"}]),
        event("contents", 20, "listing", node="a", final=False, kept=0, rest=[], stale=True),
        event("digest", 20, "digest", node="a", final=False, digest=DIGEST | {"stale": True}),
        event("best", 20, "without", cost=AFTER, stale=True),
        event("absence", 21, "absence", start=19, node="e", circuits=["x"], advice=["start e"]),
        event("group", 1, replicas=NODES, **y),
        event("best", 30, "sum", cost=BEFORE, stale=False, regions=[{"cost": HALF}] * 2, **y),
        graph(40, "moved", AFTER, stale=True, pairs=[[0, 1]], allowed=[[0, 1], [1, 2]], **y),
        event("moved", 41, start=31, moved=35, whole="y", **y),
        fetched,
        event("rounds", 51, job="fetched", name="x", least=2),
        event("group", 1, replicas=NODES, **z),
        graph(30, "no gain", BEFORE, stale=False, **z),
        event("best", 31, "bare", cost=None, stale=False, **z),
        event("done", 52),
    ]
    doctor(events)
    events.sort(key=lambda each: each["end"])
    return [str(found) for found in judge.findings(events) if isinstance(found, Violation)]


DOCTORINGS = [
    Doctoring("listing", "stale", False, "1: it answered without 2 diffs"),
    Doctoring("listing", "stale", False, "four of five: it is not marked stale (contents"),
    Doctoring("third disk", "action", "SIGKILL", "1: it answered without 1 diffs"),
    Doctoring("status", "nodes.state", "ready", "1: its listing is stale though all nodes"),
    Doctoring("contents b", "stale", True, "1: its final listing is stale"),
    Doctoring("digest", "digest", DIGEST, "four of five: it is not marked stale (digest"),
    Doctoring("without", "stale", False, "four of five: it is not marked stale (best"),
    Doctoring("absence", "advice", [], "four of five: the advice is []"),
    Doctoring("sum", "regions.cost.gates", 1, "rounds: its regions cost"),
    Doctoring("moved", "stale", False, "stale: it is fresh without its old replicas"),
    Doctoring("moved", "cost", BEFORE, "rounds: it gained nothing"),
    Doctoring("moved", "pairs", [[0, 2]], "routing: it has 1 new pairs"),
    Doctoring("fetched", "report.circuits.rounds", 1, "rounds: 1 rounds took it"),
    Doctoring("fetched", "report.circuits.after", BEFORE, "rounds took it from 2 to 2"),
    Doctoring("fetched", "end", 61, "recovery: fetch took 61 s"),
    Doctoring("no gain", "cost", AFTER, "4: a fresh read gave (2, 4) after (0, 2)"),
]


def test_an_honest_record_passes() -> None:
    assert violations(lambda _: None) == []


@pytest.mark.parametrize("doctoring", DOCTORINGS, ids=lambda each: each.caught_as)
def test_a_doctored_record_is_caught(doctoring: Doctoring) -> None:
    assert any(doctoring.caught_as in text for text in violations(doctoring.apply))


@pytest.mark.parametrize(
    ("first", "second", "equal"),
    [
        ("sx q[0];\nsx q[0];", "x q[0];", True),
        ("rx(pi) q[0];", "x q[0];", True),
        ("rzz(pi/2) q[0],q[1];", "cz q[0],q[1];\nrz(pi/2) q[0];\nrz(pi/2) q[1];", True),
        ("rxx(pi) q[0],q[1];", "x q[0];\nx q[1];", True),
        ("rxx(0.3) q[0],q[1];", "rzz(0.3) q[0],q[1];", False),
        ("cz q[0],q[1];", "cz q[1],q[0];", True),
        ("cz q[0],q[1];", "cx q[0],q[1];", False),
        ("ecr q[0],q[1];", "rz(pi/2) q[0];\nsx q[1];\ncx q[0],q[1];\nx q[0];", True),
        ("ecr q[0],q[1];", "ecr q[1],q[0];", False),
    ],
)
def test_the_simulator_knows_hardware_gates(first: str, second: str, equal: bool) -> None:
    assert simulator.equal(simulator.parse(first), simulator.parse(second)) == equal
