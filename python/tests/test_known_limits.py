"""Known issues of clusters that are short of memory."""

import random
import time
from pathlib import Path

import pytest
from checks.cluster import BOTH, Cluster
from clusters import ask, listed, running, submit, within
from command_line import in_time, promise, run, unsteady_issue, write, write_circuit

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


@unsteady_issue
def test_known_issue_many_regions_abort_the_owners_node() -> None:
    draw = random.Random(1)
    for name in range(2):
        pairs = (draw.sample(range(40), 2) for _ in range(3000))
        gates = [f"cx q[{a}],q[{b}]; t q[{a}]; cx q[{a}],q[{b}]; h q[{b}];" for a, b in pairs]
        write_circuit(f"in/{name}.qasm", 40, gates)
    with running([BOTH], mib=700) as cluster:
        submit(cluster, "in --time 40s --regions 1000")
        dead = within(30, lambda: aborted(cluster))
    promise(not dead, dead)


@unsteady_issue
def test_known_issue_many_libraries_abort_a_node(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("REGRAFT_CACHE", str(Path("cache").absolute()))
    run("generate --out a.qasm --gates 3000")
    with running([BOTH], mib=700) as cluster:
        end = time.monotonic() + 35
        for seed in range(30):
            write("own.rules", library(seed))
            sent = ask(cluster, "submit a.qasm --time 10m --rules own.rules --timeout 5s")
            in_time(seed or sent.code == 0, sent.stderr)
            if aborted(cluster) or time.monotonic() > end:
                break
        dead = aborted(cluster)
    promise(not dead, seed)


@unsteady_issue
def test_known_issue_a_job_that_fills_the_memory_starves_an_urgent_one() -> None:
    run("generate --out night --circuits 40 --gates 1M")
    run("generate --out urgent.qasm --gates 20k --seed 7")
    with running([BOTH], mib=500) as cluster:
        submit(cluster, "night --time 10m")
        time.sleep(6)
        job = submit(cluster, "urgent.qasm --time 8s --priority 9")
        ask(cluster, f"wait {job}")
        in_time(details := listed(cluster, job).get("details", []), "control's answer")
        assert not aborted(cluster)
    (urgent,) = details
    promise(urgent["state"] == "final" and urgent["two_qubit"] < urgent["two_qubit_before"], urgent)
