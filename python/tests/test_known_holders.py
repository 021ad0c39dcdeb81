"""Known issues of holders and owners that die or leave, and of their clocks."""

import time
from pathlib import Path

import pytest
from checks.cluster import STORES, Cluster
from checks.record import Json
from clusters import ask, listed, running, submit, within
from command_line import in_time, promise, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


def write_pairs() -> None:
    """`a.qasm`, with ten pairs of `cx` that cancel."""
    write_circuit("a.qasm", 20, [f"cx q[{q}],q[{q + 1}];" * 2 for q in range(0, 20, 2)])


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


def test_a_jump_of_the_owners_clock_ends_no_job() -> None:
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
