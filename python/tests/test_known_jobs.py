"""Known issues of jobs that wait for memory, or follow a bad night."""

import pytest
from checks.cluster import BOTH
from clusters import ask, listed, running, submit, within
from command_line import (
    gain,
    in_time,
    promise,
    reported,
    run,
    toffolis,
    unsteady_issue,
    write_circuit,
)

pytestmark = pytest.mark.usefixtures("empty_folder")


@unsteady_issue
def test_known_issue_circuits_of_one_priority_take_no_turns_at_the_memory() -> None:
    run("generate --out in --circuits 12 --gates 240k --shape non-repeating")
    with running([BOTH], mib=600) as cluster:
        job = submit(cluster, "in --time 15s")
        in_time(within(8, lambda: "to spare" in str(listed(cluster, job))), "a lack of memory")
        ask(cluster, f"wait {job}")
        ask(cluster, f"fetch {job} --out out")
    searched = [it["name"] for it in reported("out") if gain(it)]
    in_time(searched, "the search")
    promise(len(searched) == 12, searched)


@unsteady_issue
def test_known_issue_the_latest_job_hides_the_gain_of_the_one_before() -> None:
    for name, seed in (("all/a.qasm", 2), ("all/b.qasm", 1), ("few/a.qasm", 2)):
        write_circuit(name, 8, toffolis(8, 8, seed) * 3)
    nights = {"monday": "all", "tuesday": "few --from latest", "wednesday": "all --from latest"}
    with running([BOTH] * 3) as cluster:
        for out, options in nights.items():
            job = submit(cluster, f"{options} --name nightly --time 4s")
            ask(cluster, f"wait {job}")
            ask(cluster, f"fetch {job} --out {out}")
            in_time(reported(out) and all(map(gain, reported(out))), f"the gain of {out}")
    carried = {it["name"]: it["carried"] for it in reported("wednesday")}
    in_time(carried.get("a.qasm"), "carrying")
    promise(carried.get("b.qasm"), carried)
