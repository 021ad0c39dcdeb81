"""Holders that die or leave."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from checks.cluster import STORES, Cluster
from clusters import ask, cancel, listed, must, running, within
from command_line import in_time, needs_root, promise
from test_known_holders import begin, circuit, write_pairs

pytestmark = pytest.mark.usefixtures("empty_folder")


def has_saved(cluster: Cluster, group: str, root: str, pairs: range) -> bool:
    with suppress(RuntimeError):
        must(cluster, f"store save {group}", [cancel(root, 2 * it) for it in pairs])
        return True
    return False


def test_a_restart_beside_two_dead_machines_hangs_no_job() -> None:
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
        has_ended = within(90, lambda: listed(cluster, job).get("state", "running") != "running")
        seen = circuit(cluster, job)
    promise(has_ended, seen)


def test_removed_nodes_are_not_awaited_after_a_restart() -> None:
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
        saves = within(90, lambda: has_saved(cluster, group, root, range(2, 3)))
    promise(saves, "the three that are left save nothing")


@needs_root
def test_a_refused_drain_is_taken_back() -> None:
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
