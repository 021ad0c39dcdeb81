"""Known issues of an upload and a job that wait for nodes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from checks.cluster import STORES
from clusters import ask, circuit, running, submit, within, write_pairs
from command_line import in_time, promise, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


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
        in_time(leader := cluster.client.status().get("control", {}).get("leader"), "a leader")
        cluster.kill(leader)
        time.sleep(max(0, due + 5 - time.monotonic()))
        in_time((jobs := ask(cluster, "jobs")).code == 0, "a new leader")
    promise(job not in jobs.stdout, jobs.stdout)
