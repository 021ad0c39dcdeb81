"""Known issues of what clients write and say when nodes fail."""

import gzip
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from checks.cluster import BOTH, STORES
from clusters import ask, circuit, listed, running, submit, within
from command_line import gain, in_time, needs_root, promise, reported, run, unsteady_issue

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
@needs_root
def test_known_issue_declined_pieces_blame_the_time() -> None:
    """No node can stage a file until after the deadline."""
    run("generate --out a.qasm --gates 60k")
    with running([BOTH] * 3) as cluster:
        with ExitStack() as broken:
            for node in cluster.nodes:
                folder = cluster.file(node, "staging")
                folder.mkdir(exist_ok=True)
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=50m,nr_inodes=1,mode=700", "none", folder],
                    check=True,
                )
                broken.callback(subprocess.run, ["umount", "--lazy", str(folder)])
            job = submit(cluster, "a.qasm --time 6s --max-whole 20k")
            is_postponed = within(25, lambda: circuit(cluster, job).get("state") == "postponed")
            in_time(is_postponed, "the postponement")
        in_time(within(25, lambda: circuit(cluster, job).get("state") == "final"), "the end")
        done = ask(cluster, f"fetch {job} --out out")
    promise(done.code != 0 or gain(reported("out")[0]) > 0, done.stderr)
