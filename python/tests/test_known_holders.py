"""Known issues of holders and owners that die or leave, and of their clocks."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from checks.cluster import STORES, Cluster
from checks.record import Json
from clusters import ask, cancel, listed, must, running, submit, within
from command_line import in_time, needs_root, promise, unsteady_issue, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


def write_pairs() -> None:
    """`a.qasm`, with ten pairs of `cx` that cancel."""
    write_circuit("a.qasm", 20, [f"cx q[{q}],q[{q + 1}];" * 2 for q in range(0, 20, 2)])


def has_saved(cluster: Cluster, group: str, root: str, pairs: range) -> bool:
    with suppress(RuntimeError):
        must(cluster, f"store save {group}", [cancel(root, 2 * it) for it in pairs])
        return True
    return False


def circuit(cluster: Cluster, job: str) -> Json:
    return dict((listed(cluster, job).get("details") or [{}])[0])


def begin(cluster: Cluster, seconds: int) -> tuple[str, str, str]:
    """A job on the pairs, with its group and its owner."""
    write_pairs()
    job = submit(cluster, f"a.qasm --time {seconds}s --regions 1")
    rows = within(20, lambda: cluster.client.status().get("circuits"))
    owner = circuit(cluster, job).get("owner")
    in_time(rows and owner, "an owner")
    return job, rows[0]["group"], str(owner)


@unsteady_issue
def test_known_issue_a_restart_beside_two_dead_machines_hangs_a_job() -> None:
    with running([STORES] * 5) as cluster:
        due = time.monotonic() + 12
        job, _, owner = begin(cluster, 12)
        time.sleep(2)
        *dead, third = cluster.others([owner])[:3]
        cluster.kill(*dead)
        time.sleep(2)
        cluster.kill(third)
        cluster.start(third)
        in_time(time.monotonic() < due - 3, "the restart")
        time.sleep(max(0, due - time.monotonic()))
        has_ended = within(30, lambda: listed(cluster, job).get("state", "running") != "running")
        seen = circuit(cluster, job)
    promise(has_ended, seen)


@unsteady_issue
def test_known_issue_removed_nodes_are_awaited_after_a_restart() -> None:
    with running([STORES] * 5) as cluster:
        write_pairs()
        made = must(cluster, "store create a.qasm").json()
        group, root = made["group"], made["root"]
        in_time(has_saved(cluster, group, root, range(1)), "a save")
        cluster.kill("n3", "n4")
        in_time(within(40, lambda: ask(cluster, "cluster remove n3").code == 0), "a removal")
        in_time(within(40, lambda: ask(cluster, "cluster remove n4").code == 0), "a removal")
        in_time(within(20, lambda: has_saved(cluster, group, root, range(1, 2))), "a save on three")
        cluster.restart()
        saves = within(25, lambda: has_saved(cluster, group, root, range(2, 3)))
    promise(saves, "the three that are left save nothing")


@unsteady_issue
def test_known_issue_a_jump_of_the_owners_clock_ends_a_job() -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        pytest.skip("it needs libfaketime")
    with running([STORES] * 5) as cluster:
        for node in cluster.nodes:
            clock = Path(f"{node}.clock").absolute()
            clock.write_text("+0\n")
            cluster.wrappers[node] = [
                *("env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={clock}"),
                *("FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=0", "NO_FAKE_STAT=1"),
            ]
        cluster.restart()
        in_time(ask(cluster, "status --wait 100s").code == 0, "the restart")
        job, _, owner = begin(cluster, 3600)
        time.sleep(2)
        Path("ahead").write_text("+7200\n")
        Path("ahead").replace(f"{owner}.clock")
        has_ended = within(20, lambda: listed(cluster, job).get("state", "running") != "running")
    promise(not has_ended, "a job of an hour has ended within half a minute")


@unsteady_issue
@needs_root
def test_known_issue_a_refused_drain_goes_on() -> None:
    with running([STORES] * 6, namespaces=True) as cluster, ThreadPoolExecutor() as pool:

        def state() -> str | None:
            nodes = cluster.client.status()["nodes"]
            return next((it["state"] for it in nodes if it["name"] == "n0"), None)

        write_pairs()
        for _ in range(30):
            ask(cluster, "store create a.qasm")
        victim = cluster.others(["n0", cluster.control()["leader"]])[0]
        cluster.throttle(200_000, *cluster.nodes)
        drain = pool.submit(ask, cluster, "cluster drain n0")
        time.sleep(0.5)
        cluster.kill(victim)
        in_time(drain.result().code == 2, "a death during the drain")
        is_back = within(10, lambda: state() == "ready")
        seen = state()
    promise(is_back, seen)
