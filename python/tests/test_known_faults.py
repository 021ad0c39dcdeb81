"""Known issues of what clients write and say when nodes fail."""

import gzip
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from checks.cluster import BOTH, STORES
from clusters import ask, circuit, listed, running, submit, within, write_pairs
from command_line import in_time, promise, reported, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


@unsteady_issue
def test_known_issue_a_gzip_input_that_is_half_rewritten_gets_no_result_without_control() -> None:
    run("generate --out a.qasm --gates 2k")
    packed = gzip.compress(Path("a.qasm").read_bytes())
    Path("a.qasm.gz").write_bytes(packed)
    with running([STORES] * 5) as cluster, ThreadPoolExecutor() as pool:
        client = pool.submit(ask, cluster, "optimize a.qasm.gz --out out --time 10s")
        in_time(within(6, lambda: cluster.client.status()["circuits"]), "the job's start")
        Path("a.qasm.gz").write_bytes(packed[: len(packed) // 2])
        cluster.kill("n2", "n3", "n4")
        in_time(not client.done(), "the deaths")
    promise(reported("out"), client.result().stderr)


@unsteady_issue
def test_known_issue_the_running_circuit_of_a_job_that_control_has_lost_ends_stale() -> None:
    with running([BOTH] * 5) as cluster:
        cluster.stop()
        cluster.back_up("n0", part="control")
        cluster.start(*cluster.nodes)
        in_time(ask(cluster, "status --wait 30s").code == 0, "the restart")
        run("generate --out a.qasm --gates 2k")
        job = submit(cluster, "a.qasm --time 10s")
        in_time(within(6, lambda: cluster.client.status()["circuits"]), "the job's start")
        cluster.stop()
        cluster.roll_back("n0", part="control")
        for node in cluster.others(["n0"]):
            shutil.rmtree(cluster.file(node, "control"))
        cluster.start(*cluster.nodes)
        in_time(within(20, lambda: ask(cluster, "cluster recover").code == 0), "the recovery")
        has_ended = within(25, lambda: listed(cluster, job).get("state") == "finished")
        in_time(has_ended and (state := circuit(cluster, job).get("state")), "the adoption")
    promise(state != "stale", state)


@unsteady_issue
def test_known_issue_a_partly_stale_region_is_never_final() -> None:
    """One replica is dead, and two others restart together."""
    write_pairs()
    with running([STORES] * 5) as cluster:
        job = submit(cluster, "a.qasm --time 14s --regions 1")
        in_time(within(5, lambda: cluster.client.status()["circuits"]), "the job's start")
        in_time(owner := circuit(cluster, job).get("owner"), "an owner")
        dead, *again = cluster.others([str(owner)])[:3]
        cluster.kill(dead)
        time.sleep(1)
        cluster.kill(*again)
        cluster.start(*again)
        in_time(within(8, lambda: listed(cluster, job).get("seconds_left")), "the restart")
        has_ended = within(35, lambda: listed(cluster, job).get("state") == "finished")
        seen = circuit(cluster, job)
    promise(has_ended, seen)
