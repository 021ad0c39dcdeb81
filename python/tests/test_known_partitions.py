"""Known issues of partitions: results that go back, and answers from the wrong side."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import pytest
from checks.cluster import SEARCHES, STORES, Cluster
from checks.network import CLIENT
from checks.record import Json
from clusters import ask, circuit, listed, outcomes, root_in, running, submit, within, write_pairs
from command_line import gain, in_time, needs_root, promise, reported, run, unsteady_issue

pytestmark = [pytest.mark.usefixtures("empty_folder"), needs_root]


@dataclass(frozen=True)
class Pairs:
    """A job on pairs of `cx` that cancel. With no search thread it gains only what is saved."""

    job: str
    group: str
    root: str
    replicas: list[str]
    details: Json


def begin(cluster: Cluster, seconds: int) -> Pairs:
    write_pairs()
    job = submit(cluster, f"a.qasm --time {seconds}s --regions 1")
    in_time(rows := within(10, lambda: cluster.client.status()["circuits"]), "a group")
    ask(cluster, f"fetch {job} --out first")
    details = circuit(cluster, job)
    in_time(reported("first") and details.get("owner"), "an owner")
    return Pairs(job, rows[0]["group"], root_in("first/a.proof"), rows[0]["replicas"], details)


def cut_off(cluster: Cluster, side: Sequence[str]) -> None:
    cluster.partition(side, cluster.all_but(side))


@unsteady_issue
def test_known_issue_a_deposed_owner_with_most_files_gives_an_old_copy() -> None:
    with running([STORES] * 9, namespaces=True) as cluster:
        pairs = begin(cluster, 600)
        owner = pairs.details["owner"]
        files = sorted(
            pairs.details["stored_on"], key=lambda it: (it != owner, it in pairs.replicas)
        )
        small = sorted({owner, *files[:3]})

        def has_gained(gone: range) -> bool:
            outcomes(cluster, pairs.group, pairs.root, gone)
            return circuit(cluster, pairs.job).get("two_qubit") == 20 - 2 * gone.stop

        in_time(within(10, lambda: has_gained(range(2))), "the first gain")
        cut_off(cluster, small)
        in_time(within(30, lambda: has_gained(range(2, 8))), "a successor's gain")
        cut_off(cluster, [*small, CLIENT])
        done = ask(cluster, f"fetch {pairs.job} --out out --timeout 5s")
    counts = [it["after"]["two_qubit"] for it in reported("out")]
    promise(done.code != 0 or counts == [4], counts)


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


@unsteady_issue
def test_known_issue_fetch_misses_a_copy_that_was_fetched_on_the_other_side() -> None:
    """Three holders of the region and of the job's files are on the side without control."""
    with running([STORES] * 7, namespaces=True) as cluster:
        pairs = begin(cluster, 20)
        due = time.monotonic() + listed(cluster, pairs.job).get("seconds_left", 0)
        both = set(pairs.replicas) & set(pairs.details["stored_on"])
        small = sorted(both - {pairs.details["owner"]})[:3]
        in_time(len(small) == 3, "three such holders")
        cut_off(cluster, [*small, CLIENT])
        in_time(
            within(8, lambda: outcomes(cluster, pairs.group, pairs.root, range(1)) == {"saved"}),
            "a save",
        )
        time.sleep(5)
        ask(cluster, f"fetch {pairs.job} --out small --timeout 2s")
        in_time([gain(it) for it in reported("small")] == [2], "the small side's gain")
        cut_off(cluster, small)
        time.sleep(max(0, due + 3 - time.monotonic()))
        done = ask(cluster, f"fetch {pairs.job} --out large --timeout 2s")
    gains = [gain(it) for it in reported("large")]
    promise(done.code != 0 or gains == [2], gains)
