"""Known issues of clusters that are short of memory or cores."""

import random
import time

import pytest
from checks.cluster import BOTH, Cluster
from clusters import ask, listed, running, submit, within
from command_line import in_time, promise, run, unsteady_issue, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


def aborted(cluster: Cluster) -> list[str]:
    return [node for node in cluster.nodes if "memory allocation of" in cluster.log(node)]


@unsteady_issue
def test_known_issue_many_regions_abort_the_owners_node() -> None:
    draw = random.Random(1)
    for name in range(3):
        pairs = (draw.sample(range(40), 2) for _ in range(3000))
        gates = [f"cx q[{a}],q[{b}]; t q[{a}]; cx q[{a}],q[{b}]; h q[{b}];" for a, b in pairs]
        write_circuit(f"in/{name}.qasm", 40, gates)
    with running([BOTH] * 5, mib=1024) as cluster:
        submit(cluster, "in --time 40s --regions 1000")
        dead = within(20, lambda: aborted(cluster))
    promise(not dead, dead)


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
