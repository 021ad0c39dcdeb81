"""Known issues of jobs on a sound cluster: gain that is not carried, refusals and false words."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from checks.cluster import BOTH, Cluster
from clusters import ask, finish, listed, must, running, submit, within
from command_line import (
    gain,
    in_time,
    known_issue,
    promise,
    reported,
    run,
    toffolis,
    unsteady_issue,
    write_circuit,
    write_line_map,
)

FREE = "--coupling line.map --layout free"


@pytest.fixture
def cluster(empty_folder: None) -> Iterator[Cluster]:
    with running([BOTH] * 3) as cluster:
        yield cluster


def night(cluster: Cluster, options: str, out: str, circuits: int) -> str:
    """Runs a job whose results are final, and returns the warnings of `fetch`."""
    warnings = finish(cluster, submit(cluster, f"{options} --time 5s"), out)
    sound = [it for it in reported(out) if not (it["stale"] or it["fault"])]
    in_time(len(sound) == circuits, f"the results of {out}")
    return warnings


def total(out: str, figure: str) -> int:
    return sum(gain(it) if figure == "gain" else it[figure] for it in reported(out))


@unsteady_issue
def test_known_issue_deleting_last_nights_job_loses_its_gain(cluster: Cluster) -> None:
    write_line_map("line.map", 10)
    for seed in range(12):
        write_circuit(f"in/{seed}.qasm", 10, toffolis(10, 12, seed))
    first = submit(cluster, f"in --name nightly {FREE} --time 10s")
    finish(cluster, first, "monday")
    second = submit(cluster, f"in --name nightly {FREE} --time 10s --from latest")
    assert within(60, lambda: listed(cluster, second).get("state", "uploading") != "uploading")
    must(cluster, f"cluster delete {first}")
    finish(cluster, second, "tuesday")
    monday, tuesday = (
        {it["name"]: it["after"]["two_qubit"] for it in reported(out)}
        for out in ("monday", "tuesday")
    )
    in_time(len(monday) == len(tuesday) == 12, "both nights' results")
    worse = [name for name in monday if tuesday[name] > monday[name]]
    promise(not worse, worse)


@known_issue
def test_known_issue_a_fetched_folder_forgets_what_it_did_not_carry(cluster: Cluster) -> None:
    for name, seed in (("all/a.qasm", 2), ("all/b.qasm", 1), ("few/a.qasm", 2)):
        write_circuit(name, 8, toffolis(8, 8, seed) * 3)
    run("optimize all --out monday --threads 1 --tries 100k")
    night(cluster, "few --from monday", "tuesday", 1)
    run("optimize all --out wednesday --threads 1 --tries 1 --from tuesday")
    (earlier,) = (gain(it) for it in reported("monday") if it["name"] == "b.qasm")
    (carried,) = (it["carried"] for it in reported("wednesday") if it["name"] == "b.qasm")
    assert earlier > 0
    promise(carried >= earlier, (carried, earlier))


@known_issue
def test_known_issue_a_folder_named_latest_hides_the_latest_job(cluster: Cluster) -> None:
    write_circuit("latest/a.qasm", 8, toffolis(8, 8, 1) * 3)
    night(cluster, "latest --name nightly", "monday", 1)
    in_time(total("monday", "gain"), "the first night's gain")
    night(cluster, "latest --name nightly --from latest", "tuesday", 1)
    promise(total("tuesday", "carried"), "nothing is carried")


@unsteady_issue
def test_known_issue_a_circuit_that_cannot_gain_warns_every_night(cluster: Cluster) -> None:
    write_circuit("in/gains.qasm", 8, toffolis(8, 8, 1) * 3)
    write_circuit("in/ghz.qasm", 3, ["h q[0];", "cx q[0],q[1];", "cx q[1],q[2];"])
    night(cluster, "in --name nightly", "monday", 2)
    warnings = night(cluster, "in --name nightly --from latest", "tuesday", 2)
    in_time(total("tuesday", "carried") == total("monday", "gain") > 0, "carrying")
    promise("ghz.qasm" not in warnings, warnings)


@known_issue
def test_known_issue_jobs_counts_a_placed_input_after_routing(cluster: Cluster) -> None:
    write_line_map("line.map", 10)
    write_circuit("a.qasm", 10, toffolis(10, 12, 1))
    job = submit(cluster, f"a.qasm {FREE} --time 5s")
    finish(cluster, job, "out")
    in_time(said := listed(cluster, job).get("two_qubit_before"), "the circuit's start")
    in_time(results := [it for it in reported("out") if not it["fault"]], "the result")
    promise(said == results[0]["before"]["two_qubit"], (said, results[0]["before"]))


@unsteady_issue
def test_known_issue_a_cluster_refuses_its_result_for_an_rzz_of_zero(cluster: Cluster) -> None:
    check = ["reset q[0]; rx(pi/2) q[0]; rzz(pi/2) q[0],q[1]; rzz(0) q[0],q[2]; rx(pi/2) q[0];"]
    rest = ["measure q[0] -> c[0];", "rzz(0.3) q[1],q[2];", "rzz(0.3) q[1],q[2];"]
    write_circuit("a.qasm", 3, ["creg c[1];", *check, *rest])
    run("optimize a.qasm --out local --threads 1 --tries 1000")
    job = submit(cluster, "a.qasm --time 10s")
    said = finish(cluster, job, "out")
    promise("has changed the gates that extract syndromes" not in said, said)


@unsteady_issue
def test_known_issue_fetch_short_of_memory_leaves_the_old_report(cluster: Cluster) -> None:
    run("generate --out in/a.qasm --gates 400k")
    write_circuit("in/b.qasm", 8, toffolis(8, 8, 1))
    run("optimize in --out old --threads 1 --tries 1")
    job = submit(cluster, "in --time 8s")
    assert ask(cluster, f"wait {job}").code in (0, 1)
    for mib in range(190, 350, 30):
        shutil.copytree("old", out := f"out-{mib}")
        done = run(f"fetch {job} --cluster cluster/cluster.toml --out {out}", mib=mib, check=False)
        has_parts = any(Path(out).glob("*.part"))
        promise(not (has_parts and reported(out) == reported("old")), done.stderr)
