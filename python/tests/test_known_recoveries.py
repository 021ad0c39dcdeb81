"""Known issues of a `cluster recover` from a log that lacks what a job has done."""

import shutil

import pytest
from checks.cluster import SEARCHES, STORES, Cluster
from clusters import ask, circuit, running, submit, within
from command_line import in_time, promise, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")

ROLES = [STORES] * 6 + [SEARCHES]
WORKER = "n6"


def gain_and_recover(cluster: Cluster, options: str) -> tuple[str, int]:
    """Returns a job, and the count that it had shown. Control goes on from a voter that missed it.

    Every group's log stays, and the worker does not come back.
    """
    leader = cluster.client.status().get("control", {}).get("leader")
    in_time(leader, "a leader")
    laggard = cluster.others([leader, WORKER])[-1]
    job = submit(cluster, f"a.qasm {options}")
    cluster.kill(laggard)

    def best() -> int | None:
        seen = circuit(cluster, job)
        count = seen.get("two_qubit")
        return count if count and count < (seen["two_qubit_before"] or 0) else None

    in_time(shown := within(12, best), "the first gain")
    cluster.stop()
    for node in cluster.others([laggard, WORKER]):
        shutil.rmtree(cluster.file(node, "control"), ignore_errors=True)
    cluster.start(*cluster.others([WORKER]))
    in_time(within(20, lambda: ask(cluster, "cluster recover").code == 0), "the recovery")
    return job, shown


@unsteady_issue
def test_known_issue_jobs_goes_back_for_a_moment_after_a_recovery() -> None:
    run("generate --out a.qasm --gates 200k")
    with running(ROLES) as cluster:
        job, shown = gain_and_recover(cluster, "--time 5m")
        went_back = within(10, lambda: (circuit(cluster, job).get("two_qubit") or 0) > shown)
    promise(not went_back, shown)
