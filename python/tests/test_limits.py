"""Clusters that are given more than fits their memory."""

import random
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from checks.cluster import BOTH, Cluster
from checks.record import Json
from clusters import listed, must, running, submit, within
from command_line import promise, run, unsteady_issue, write, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


def aborted(cluster: Cluster) -> list[str]:
    return [node for node in cluster.nodes if "memory allocation of" in cluster.log(node)]


def library(seed: int) -> list[str]:
    """Its 32,000 own rules each drop two `h` after some other gates."""
    draw, sides = random.Random(seed), set[str]()
    gates = [f"{it} {at}" for it in ("h", "x", "rz(pi/4)", "rz(pi/2)") for at in (0, 1)]
    while len(sides) < 32000:
        sides.add("; ".join(["cx 0 1", *draw.choices([*gates, "cx 0 1", "cx 1 0"], k=6)]))
    return [
        "regraft-rules 1",
        *(f"gate {it} cost {int(it == 'cx')}" for it in ("h", "x", "rz", "cx")),
        "cx 0 1; cx 0 1 -> nothing",
        "h 0; h 0 -> nothing",
        "rz(0) 0 -> nothing",
        "rz(a) 0; cx 0 1 <-> cx 0 1; rz(a) 0",
        "rz(a) 0; rz(b) 0 -> rz(a+b) 0",
        *(f"{side}; h 0; h 0 -> {side}" for side in sorted(sides)),
    ]


def details(cluster: Cluster, job: str) -> list[Json]:
    assert not aborted(cluster)
    return list(listed(cluster, job).get("details", []))


def gains(circuit: Json) -> bool:
    return bool((circuit["two_qubit"] or 0) < (circuit["two_qubit_before"] or 0))


def stop_and_expect_final(cluster: Cluster, job: str) -> None:
    must(cluster, f"stop {job}")
    assert within(120, lambda: {it["state"] for it in details(cluster, job)} == {"final"})


def test_many_regions_fit_a_small_node() -> None:
    draw = random.Random(1)
    pairs = (draw.sample(range(40), 2) for _ in range(3000))
    gates = [f"cx q[{a}],q[{b}]; t q[{a}]; cx q[{a}],q[{b}]; h q[{b}];" for a, b in pairs]
    write_circuit("a.qasm", 40, gates)
    with running([BOTH], mib=700) as cluster:
        job = submit(cluster, "a.qasm --time 10m --regions 600")
        assert within(120, lambda: any(map(gains, details(cluster, job))))
        stop_and_expect_final(cluster, job)


def test_many_libraries_take_turns(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("REGRAFT_CACHE", str(Path("cache").absolute()))
    run("generate --out a.qasm --gates 3000")
    with running([BOTH], mib=700) as cluster:
        jobs = []
        for seed in range(12):
            write("own.rules", library(seed))
            jobs.append(submit(cluster, "a.qasm --time 10m --rules own.rules"))
        assert within(60, lambda: "rule library" in str(details(cluster, jobs[-1])))
        for job in jobs[:-1]:
            must(cluster, f"cluster delete {job}")
        assert within(120, lambda: any(map(gains, details(cluster, jobs[-1]))))


@contextmanager
def after_an_urgent_job() -> Iterator[tuple[Cluster, str, list[Json]]]:
    """A job that fills the cluster, and its circuits as they were before an urgent job came."""
    run("generate --out night --circuits 12 --gates 240k --shape non-repeating")
    run("generate --out urgent.qasm --gates 40k --seed 7")
    with running([BOTH], mib=600) as cluster:
        night = submit(cluster, "night --time 10m")
        assert within(60, lambda: "to spare" in str(details(cluster, night)))
        assert within(60, lambda: any(map(gains, details(cluster, night))))
        before = details(cluster, night)
        urgent = submit(cluster, "urgent.qasm --time 10m --priority 9")
        assert within(60, lambda: any(map(gains, details(cluster, urgent))))
        pairs = zip(before, details(cluster, night), strict=True)
        assert any(old["owner"] and not new["owner"] for old, new in pairs)
        stop_and_expect_final(cluster, urgent)
        yield cluster, night, before


def test_an_urgent_job_gets_room_and_the_one_that_filled_it_keeps_its_gain() -> None:
    with after_an_urgent_job() as (cluster, night, before):
        stop_and_expect_final(cluster, night)
        must(cluster, f"fetch {night} --out out")
        for old, new in zip(before, details(cluster, night), strict=True):
            assert not gains(old) or new["two_qubit"] <= old["two_qubit"]


def test_a_suspended_circuit_goes_on_if_no_other_waits() -> None:
    """Either circuit fits the node, but not both."""
    for seed, name in enumerate(("night", "urgent")):
        run(f"generate --out {name}.qasm --gates 100k --seed {seed} --shape non-repeating")
    with running([BOTH], mib=600) as cluster:

        def is_searched(job: str) -> bool:
            return any(it["owner"] and gains(it) for it in details(cluster, job))

        night = submit(cluster, "night.qasm --time 10m")
        assert within(60, lambda: is_searched(night))
        urgent = submit(cluster, "urgent.qasm --time 10m --priority 9")
        assert within(60, lambda: is_searched(urgent))
        assert not is_searched(night)
        stop_and_expect_final(cluster, urgent)
        assert within(60, lambda: is_searched(night) and listed(cluster, night).get("threads"))


@unsteady_issue
def test_known_issue_a_suspended_circuit_loses_its_room_to_one_that_had_not_begun() -> None:
    with after_an_urgent_job() as (cluster, night, before):

        def ownerless() -> list[Json]:
            pairs = zip(before, details(cluster, night), strict=True)
            return [new for old, new in pairs if old["owner"] and not new["owner"]]

        promise(within(20, lambda: not ownerless()), ownerless())


def test_a_job_whose_names_take_over_a_request_is_listed_whole() -> None:
    folder = Path("in", *["a_sweep_over_interactions_and_steps_" * 6] * 8)
    folder.mkdir(parents=True)
    write_circuit("a.qasm", 2, ["cx q[0],q[1];"] * 2)
    files = [folder / f"{number:03}.qasm" for number in range(700)]
    for file in files:
        file.hardlink_to("a.qasm")
    with running([BOTH]) as cluster:
        job = submit(cluster, "in --time 10m --timeout 100s")
        names = within(60, lambda: [it["name"] for it in details(cluster, job)])
    assert names == [str(it.relative_to("in")) for it in files]
