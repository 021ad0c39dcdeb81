"""Known issues of what clients write and say when nodes fail."""

import shutil

import pytest
from checks.cluster import BOTH
from clusters import ask, circuit, listed, running, submit, within
from command_line import in_time, promise, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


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
