"""Known issues of jobs that end marked, bare or without earlier gain, or are not cut anew."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.record import Json
from clusters import ask, circuit, running, submit, within, write_pairs
from command_line import (
    gain,
    in_time,
    promise,
    reported,
    run,
    toffolis,
    unsteady_issue,
    write_circuit,
    write_line_map,
)

pytestmark = pytest.mark.usefixtures("empty_folder")


def first_row(cluster: Cluster) -> Json:
    return dict((cluster.client.status().get("circuits") or [{}])[0])


def go_on_stale(cluster: Cluster, job: str) -> str:
    """Of the five storing nodes one dies, and is returned. Two restart. None is the owner."""
    in_time(within(8, lambda: first_row(cluster).get("ready_replicas") == 5), "the replicas")
    in_time(owner := circuit(cluster, job).get("owner"), "an owner")
    dead, *restarted = cluster.others([str(owner)])[:3]
    cluster.kill(dead)
    time.sleep(1)
    cluster.kill(*restarted)
    cluster.start(*restarted)
    return dead


def test_stale_replicas_wait_for_a_dead_holder_and_the_result_is_then_complete() -> None:
    write_pairs()
    with running([STORES] * 5) as cluster:
        job = submit(cluster, "a.qasm --time 20s --regions 1")
        dead = go_on_stale(cluster, job)
        ends = ("postponed", "final")
        in_time(within(90, lambda: circuit(cluster, job).get("state") in ends), "the deadline")
        cluster.start(dead)
        promise(within(90, lambda: circuit(cluster, job).get("state") == "final"), "it never ends")
        ask(cluster, f"fetch {job} --out out")
    in_time(reported("out"), "the result")
    promise(not reported("out")[0]["incomplete"], "four intact replicas have every diff")


@unsteady_issue
def test_known_issue_a_circuit_with_stale_regions_is_not_cut_anew() -> None:
    run("generate --out a.qasm --gates 6k --shape non-repeating")
    with running([STORES] * 5 + [SEARCHES]) as cluster:
        job = submit(cluster, "a.qasm --time 80s --regions 8")
        go_on_stale(cluster, job)
        time.sleep(3)
        in_time(first := first_row(cluster).get("round") or 0, "the first round")
        is_cut = within(30, lambda: (first_row(cluster).get("round") or 0) > first)
    promise(is_cut, f"it is still in round {first}")


@unsteady_issue
def test_known_issue_optimize_writes_the_input_if_the_cluster_is_down_at_the_deadline() -> None:
    """From the middle of the job on, the best that `jobs` shows is stored as a copy."""
    run("generate --out a.qasm --gates 20k")
    with running([BOTH] * 3) as cluster, ThreadPoolExecutor() as pool:
        client = pool.submit(ask, cluster, "optimize a.qasm --out out --time 20s")
        time.sleep(14)
        job = (ask(cluster, "jobs --json").json().get("jobs") or [{}])[0]
        in_time((job.get("two_qubit") or 0) < (job.get("two_qubit_before") or 0), "some gain")
        cluster.stop()
        in_time(not client.done(), "the blackout")
    in_time(reported("out"), "a result")
    promise(gain(reported("out")[0]), client.result().stderr)


@unsteady_issue
def test_known_issue_a_fetched_folder_forgets_an_earlier_one_on_another_path() -> None:
    for name, seed in (("all/a.qasm", 2), ("all/b.qasm", 1), ("few/a.qasm", 2)):
        write_circuit(name, 8, toffolis(8, 8, seed) * 3)
    run("optimize all --out monday --threads 1 --tries 100k")
    assert all(map(gain, reported("monday")))
    with running([BOTH] * 3) as cluster:
        job = submit(cluster, "few --from monday --time 5s")
        ask(cluster, f"wait {job}")
        Path("monday").rename("away")
        ask(cluster, f"fetch {job} --out tuesday")
    in_time(reported("tuesday"), "the second night")
    Path("away").rename("monday")
    run("optimize all --out wednesday --threads 1 --tries 1 --from tuesday")
    carried = {it["name"]: it["carried"] for it in reported("wednesday")}
    promise(carried["b.qasm"], carried)


@unsteady_issue
def test_known_issue_a_client_that_is_cut_off_carries_no_layout() -> None:
    write_line_map("line.map", 10)
    write_circuit("a.qasm", 10, toffolis(10, 12, 1))
    free = "--coupling line.map --layout free"
    run(f"optimize a.qasm {free} --out monday --threads 1 --tries 300k")
    with running([STORES] * 3) as cluster, ThreadPoolExecutor() as pool:
        client = pool.submit(
            ask, cluster, f"optimize a.qasm {free} --from monday --out out --time 8s"
        )
        in_time(within(4, lambda: first_row(cluster)), "the job's start")
        cluster.stop()
    in_time(reported("out"), client.result().stderr)
    monday, tuesday = (reported(it)[0]["after"]["two_qubit"] for it in ("monday", "out"))
    promise(tuesday <= monday, (monday, tuesday))
