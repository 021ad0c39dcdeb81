"""Known issues of folders from another history, and of a recovery that loses an upload."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from checks.cluster import STORES, Cluster
from checks.record import Json
from clusters import ask, listed, remove_marks, running, within, write_pairs
from command_line import in_time, promise, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


def settle(cluster: Cluster, *nodes: str) -> None:
    cluster.start(*nodes)
    in_time(ask(cluster, "status --wait 30s").code == 0, "a start")


def create(cluster: Cluster) -> str:
    write_pairs()
    in_time(job := ask(cluster, "store create a.qasm").json().get("job"), "a group")
    return str(job)


def control(cluster: Cluster) -> Json:
    in_time((seen := cluster.client.status().get("control", {})).get("leader"), "a leader")
    return dict(seen)


def recover(cluster: Cluster) -> None:
    in_time(within(20, lambda: ask(cluster, "cluster recover").code == 0), "the recovery")


def test_a_restore_that_leaves_folders_unchanged_doubts_a_deletion() -> None:
    """Two nodes have not run since their copies, so `rsync` would write nothing there."""
    with running([STORES] * 5) as cluster:
        job, rest = create(cluster), cluster.others(["n0", "n1"])
        in_time(ask(cluster, f"cluster delete {job}").code == 0, "the deletion")
        settle(cluster)
        cluster.stop()
        cluster.back_up(*rest)
        cluster.start(*rest)
        in_time(ask(cluster, f"cluster undelete {job} --timeout 30s").code == 0, "the undeletion")
        cluster.stop()
        remove_marks(cluster.client.program.cluster_file)
        cluster.roll_back(*rest)
        settle(cluster, *cluster.nodes)
        is_named = within(30, lambda: job in str(cluster.client.status().get("advice")))
    promise(is_named, "the job is hidden, and waits for its purge")


@unsteady_issue
def test_known_issue_a_recovered_copy_that_starts_first_hides_a_job() -> None:
    with running([STORES] * 5) as cluster:
        job = create(cluster)
        settle(cluster)
        cluster.stop()
        cluster.back_up("n0")
        cluster.roll_back("n0")
        cluster.start("n0")
        recover(cluster)
        in_time(ask(cluster, f"cluster delete {job} --timeout 30s").code == 0, "the deletion")
        settle(cluster, *cluster.others(["n0"]))
        in_time((jobs := ask(cluster, "jobs")).code == 0, "the list")
    promise(job in jobs.stdout, "four folders never saw the deletion, and have lost the job")


@unsteady_issue
def test_known_issue_a_whole_restore_takes_a_later_history_with_no_log() -> None:
    with running([STORES] * 8) as cluster:
        in_time(within(20, lambda: len(control(cluster)["voters"]) == 7), "seven voters")
        in_time(spare := cluster.others(control(cluster)["voters"]), "a node with no vote")
        late = spare[0]
        cluster.stop()
        cluster.back_up(*cluster.nodes)
        settle(cluster, *cluster.nodes)
        jobs = [create(cluster) for _ in range(3)]
        in_time(ask(cluster, f"cluster delete {jobs[0]}").code == 0, "a deletion")
        time.sleep(1)
        cluster.stop()
        shutil.copytree(cluster.file(late), "later")
        has_log = any(it.is_file() and it.stat().st_size for it in Path("later/control").rglob("*"))
        in_time(not has_log, "a node that has never voted")
        cluster.roll_back(*cluster.nodes)
        settle(cluster, *cluster.nodes)
        create(cluster)
        cluster.kill(late)
        shutil.rmtree(cluster.file(late))
        shutil.copytree("later", cluster.file(late))
        cluster.start(late)
        is_refused = within(10, lambda: cluster.has_failed(late))
    promise(is_refused, "a folder that the restore has left behind is taken")


@unsteady_issue
def test_known_issue_a_circuit_whose_upload_a_recovery_has_lost_is_called_failed() -> None:
    """The only log that is left has the job, but not the upload of its second input."""
    write_pairs()
    os.mkfifo("b.qasm")
    with running([STORES] * 5) as cluster, Path("b.qasm").open("r+b", buffering=0) as pipe:
        laggard = cluster.others([control(cluster)["leader"]])[0]
        words = ["submit", "a.qasm", "b.qasm", "--time", "20s", "--id", "night"]
        client = subprocess.Popen(cluster.client.program.client_command(*words))
        cluster.client.cleanup.callback(client.wait)
        cluster.client.cleanup.callback(client.kill)

        def states() -> list[str]:
            return [it["state"] for it in listed(cluster, "night").get("details", [])]

        in_time(within(8, lambda: states() == ["running", "unsent"]), "the first upload")
        cluster.kill(laggard)
        pipe.write(Path("a.qasm").read_bytes())
        pipe.close()
        in_time(within(8, lambda: states() == ["running"] * 2), "the second upload")
        cluster.stop()
        for node in cluster.others([laggard]):
            shutil.rmtree(cluster.file(node, "control"), ignore_errors=True)
        cluster.start(*cluster.nodes)
        recover(cluster)
        has_failed = within(25, lambda: "failed" in states())
    promise(not has_failed, "an input that five nodes hold is called unsent")
