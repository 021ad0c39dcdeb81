"""Results that are fetched on both sides of a partition."""

import time
from dataclasses import dataclass

import pytest
from checks.cluster import STORES, Cluster
from checks.network import CLIENT
from checks.record import Json
from clusters import ask, circuit, listed, outcomes, root_in, running, submit, within, write_pairs
from command_line import gain, in_time, needs_root, promise, reported
from test_known_partitions import cut_off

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


def test_the_copy_of_a_deposed_owner_with_most_files_is_in_doubt() -> None:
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


def test_fetch_doubts_that_it_has_a_copy_that_was_fetched_on_the_other_side() -> None:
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
