"""Known issues of uploads, jobs and commands that wait for nodes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from checks.cluster import STORES, Cluster
from checks.disk import Image
from clusters import ask, circuit, running, submit, within, write_pairs
from command_line import in_time, needs_root, promise, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


def leader(cluster: Cluster) -> str:
    in_time(name := cluster.client.status().get("control", {}).get("leader"), "a leader")
    return str(name)


@unsteady_issue
def test_known_issue_a_long_pipe_is_not_sent_again() -> None:
    write_pairs()
    os.mkfifo("b.qasm")
    mib = b"// " + b"x" * ((1 << 20) - 4) + b"\n"
    with running([STORES] * 3) as cluster, ThreadPoolExecutor() as pool:

        def feed() -> None:
            with suppress(BrokenPipeError), Path("b.qasm").open("wb") as pipe:
                pipe.writelines([Path("a.qasm").read_bytes(), *[mib] * 80])
                cluster.pause(*cluster.nodes)
            time.sleep(8)
            cluster.resume(*cluster.nodes)

        pool.submit(feed)
        sent = ask(cluster, "submit b.qasm --time 1m --timeout 2s")
        # That ends the writer's wait, if the pipe was never opened.
        os.close(os.open("b.qasm", os.O_RDONLY | os.O_NONBLOCK))
    in_time(sent.code == 0 or "a pipe cannot be read again" in sent.stderr, sent.stderr)
    promise(sent.code == 0, sent.stderr)


@unsteady_issue
def test_known_issue_a_new_leader_starts_the_keep_of_a_postponed_job_anew() -> None:
    run("generate --out a.qasm --gates 1M")
    with running([STORES] * 5, mib=400) as cluster:
        job = submit(cluster, "a.qasm --time 4s --keep 15s")
        in_time(within(30, lambda: circuit(cluster, job).get("state") == "postponed"), "the wait")
        due = time.monotonic() + 15
        time.sleep(10)
        cluster.kill(leader(cluster))
        time.sleep(max(0, due + 5 - time.monotonic()))
        in_time((jobs := ask(cluster, "jobs")).code == 0, "a new leader")
    promise(job not in jobs.stdout, jobs.stdout)


@unsteady_issue
@needs_root
def test_known_issue_a_new_leader_of_three_shows_a_deletion_that_two_disks_have() -> None:
    """The third voter answers, but its disk syncs nothing."""
    write_pairs()
    with running([STORES] * 3) as cluster:
        cleanup = cluster.client.cleanup
        disk = Image(Path("disk").absolute(), 1 << 30, cleanup)
        cleanup.callback(cluster.stop)
        in_time(job := ask(cluster, "store create a.qasm").json().get("job"), "a group")
        third = cluster.others([leader(cluster)])[0]
        cluster.kill(third)
        cluster.move_data(third, disk.folder)
        cluster.start(third)
        in_time(ask(cluster, "status --wait 30s").code == 0, "the restart")
        in_time((first := leader(cluster)) != third, "another leader")
        with disk.frozen():
            in_time(ask(cluster, f"cluster delete {job} --timeout 2s").code != 0, "the stall")
            cluster.kill(first)
            cluster.start(first)
            jobs = ask(cluster, "jobs --timeout 10s")
    promise(jobs.code != 0 or str(job) in jobs.stdout, "the job is shown as deleted")
