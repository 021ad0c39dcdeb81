"""Known issues of setting a cluster up, restoring it and watching it."""

import time
from pathlib import Path

import pytest
from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.disk import Disk, Image
from clusters import ask, running, submit, within, write_pairs
from command_line import in_time, known_issue, needs_root, promise, run, unsteady_issue, write

pytestmark = pytest.mark.usefixtures("empty_folder")


def settle(cluster: Cluster, *nodes: str) -> None:
    """Starts these nodes, and waits for the cluster."""
    cluster.start(*nodes)
    in_time(ask(cluster, "status --wait 30s").code == 0, "a start")


def advice(cluster: Cluster) -> str:
    return str(cluster.client.status().get("advice", ""))


@known_issue
def test_known_issue_nodes_on_one_host_with_different_machine_names_count_as_several() -> None:
    def is_accepted(names: str) -> bool:
        write(
            "hosts",
            [f"127.0.0.2:{7411 + at} name=n{at} machine={it}" for at, it in enumerate(names)],
        )
        return run(f"cluster init --hosts hosts --dir {names}", check=False).returncode == 0

    assert not is_accepted("aaa")
    promise(not is_accepted("abc"), "one host passes for three storing machines")


@unsteady_issue
@needs_root
def test_known_issue_a_restore_from_snapshots_trusts_a_deletion_that_was_undone() -> None:
    """After a restore from copies of the folders, `status` names the job, which is never purged."""
    write_pairs()
    with running([BOTH] * 3) as cluster:
        cleanup = cluster.client.cleanup
        disk = Image(Path("disk").absolute(), 4 << 30, cleanup)
        cleanup.callback(cluster.stop)
        cluster.stop()
        for node in cluster.nodes:
            cluster.move_data(node, disk.folder)
        settle(cluster, *cluster.nodes)
        job = submit(cluster, "a.qasm --time 3s")
        ask(cluster, f"wait {job}")
        cluster.stop()
        settle(cluster, *cluster.nodes)
        in_time(ask(cluster, f"cluster delete {job}").code == 0, "the deletion")
        settle(cluster)
        cluster.stop()
        disk.sync()
        snapshot = cleanup.enter_context(disk.after_power_loss())
        cleanup.callback(cluster.stop)
        settle(cluster, *cluster.nodes)
        in_time(ask(cluster, f"cluster undelete {job}").code == 0, "the undeletion")
        cluster.cut_power(*cluster.nodes)
        for node in cluster.nodes:
            cluster.file(node).unlink()
            cluster.file(node).symlink_to(snapshot / node)
        settle(cluster, *cluster.nodes)
        is_named = within(5, lambda: job in advice(cluster))
        is_listed = job in ask(cluster, "jobs").stdout
    promise(is_named or is_listed, "the job is hidden, and waits for its purge")


@unsteady_issue
def test_known_issue_a_worker_that_runs_through_a_whole_restore_exits() -> None:
    write_pairs()
    with running([STORES] * 3 + [SEARCHES]) as cluster:
        storing = cluster.others(["n3"])
        cluster.kill(*storing)
        cluster.back_up(*storing)
        settle(cluster, *storing)
        ask(cluster, f"wait {submit(cluster, 'a.qasm --time 3s')}")
        cluster.kill(*storing)
        cluster.roll_back(*storing)
        cluster.start(*storing)
        has_exited = within(15, lambda: cluster.has_failed("n3"))
    promise(not has_exited, cluster.log("n3"))


@unsteady_issue
@needs_root
def test_known_issue_status_advises_a_deletion_for_one_full_disk_of_three() -> None:
    write_pairs()
    with running([BOTH] * 3) as cluster:
        disk = Disk(Path("disk").absolute(), 64 << 20, cluster.client.cleanup)
        cluster.kill("n0")
        cluster.move_data("n0", disk.folder)
        settle(cluster, "n0")
        disk.fill()

        def complaint() -> str | None:
            ask(cluster, "store create a.qasm --timeout 2s")
            cluster.revive("n0")
            said = ask(cluster, "status --timeout 2s").stdout
            return said if "no space is left" in said else None

        in_time(said := within(20, complaint), "a full disk")
    promise("delete a job" not in said, said)


def voters(cluster: Cluster) -> list[str]:
    in_time(names := cluster.client.status().get("control", {}).get("voters"), "the voters")
    return list(names or [])


def back_up_in_turn(cluster: Cluster, last: str) -> None:
    """Copies every folder, and that one only after control has decided more."""
    write_pairs()
    cluster.stop()
    cluster.back_up(*cluster.others([last]))
    settle(cluster, *cluster.nodes)
    change_the_jobs(cluster)
    cluster.kill(last)
    cluster.back_up(last)


def change_the_jobs(cluster: Cluster) -> None:
    for _ in range(3):
        in_time(job := ask(cluster, "store create a.qasm").json().get("job"), "a group")
    in_time(ask(cluster, f"cluster delete {job}").code == 0, "a deletion")
    time.sleep(1)


@unsteady_issue
def test_known_issue_a_whole_restore_refuses_the_last_copy_of_a_former_voter() -> None:
    with running([STORES] * 8) as cluster:
        former = voters(cluster)[-1]
        cluster.kill(former)
        in_time(ask(cluster, "jobs --timeout 20s").code == 0, "a leader")
        in_time(within(25, lambda: former not in voters(cluster)), "a move of its vote")
        settle(cluster, former)
        back_up_in_turn(cluster, former)
        cluster.stop()
        cluster.roll_back(*cluster.nodes)
        cluster.start(*cluster.others([former]))
        time.sleep(2)
        cluster.start(former)
        is_refused = within(10, lambda: cluster.has_failed(former))
    promise(not is_refused, cluster.log(former)[-500:])
