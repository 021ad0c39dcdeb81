"""Known issues of partitions: results that go back, and answers from the wrong side."""

import time
from collections.abc import Sequence

import pytest
from checks.cluster import SEARCHES, STORES, Cluster
from checks.network import CLIENT
from clusters import ask, listed, outcomes, running, submit, within, write_pairs
from command_line import in_time, needs_root, promise, reported, run, unsteady_issue

pytestmark = [pytest.mark.usefixtures("empty_folder"), needs_root]


def cut_off(cluster: Cluster, side: Sequence[str]) -> None:
    cluster.partition(side, cluster.all_but(side))


@unsteady_issue
def test_known_issue_three_former_holders_confirm_a_save() -> None:
    with running([STORES] * 9, namespaces=True, repair_after="3s") as cluster:
        write_pairs()
        in_time("group" in (made := ask(cluster, "store create a.qasm").json()), "a group")
        group, root, former = made["group"], made["root"], made["replicas"][:3]
        in_time(outcomes(cluster, group, root, range(1)) == {"saved"}, "the first save")
        time.sleep(1)
        cut_off(cluster, former)
        has_moved = within(30, lambda: outcomes(cluster, group, root, range(1, 3)) == {"saved"})
        in_time(has_moved, "the move")
        cut_off(cluster, [*former, CLIENT])
        saves = within(8, lambda: "saved" in outcomes(cluster, group, root, range(3, 4)))
    promise(not saves, "replicas that have lost their seats confirm a diff")


@unsteady_issue
def test_known_issue_fetch_names_no_fault_if_workers_cannot_reach_the_replicas() -> None:
    """After the first gain, the only worker reaches nobody but control's leader."""
    run("generate --out in --circuits 8 --gates 40k")
    with running([STORES] * 9 + [SEARCHES], namespaces=True) as cluster:
        job = submit(cluster, "in --time 24s")

        def have_gained() -> bool:
            circuits = listed(cluster, job).get("details") or [{}]
            return all(
                (it.get("two_qubit") or 0) < (it.get("two_qubit_before") or 0) for it in circuits
            )

        in_time(within(7, have_gained), "the first gain")
        status = cluster.client.status()
        leader = status.get("control", {}).get("leader")
        apart = [
            it["name"] for it in status["circuits"] if leader not in it.get("replicas", [leader])
        ]
        in_time(leader and apart, "a circuit with no replica on the leader")
        cluster.partition(["n9"], cluster.others(["n9", leader]))
        ask(cluster, f"wait {job}")
        ask(cluster, f"fetch {job} --out out")
    silent = [it["name"] for it in reported("out") if it["name"] in apart and not it["fault"]]
    promise(not silent, silent)
