"""Jobs on a sound cluster keep earlier nights' gain, and refuse no result of their own."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from checks.cluster import BOTH, Cluster
from clusters import ask, finish, listed, must, running, submit, within
from command_line import (
    gain,
    in_time,
    needs_root,
    promise,
    reported,
    run,
    toffolis,
    write_circuit,
    write_line_map,
)

from regraft._program import program

FULL_DISK = "mount -t tmpfs -o nr_inodes=1,mode=700 none"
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
    in_time("ran out" not in warnings, "carrying")
    return warnings


def has_no_parts(out: str) -> bool:
    return not any(Path(out).glob("*.part"))


def total(out: str, figure: str) -> int:
    return sum(gain(it) if figure == "gain" else it[figure] for it in reported(out))


def test_deleting_last_nights_job_keeps_its_gain(cluster: Cluster) -> None:
    write_line_map("line.map", 10)
    for seed in range(12):
        write_circuit(f"in/{seed}.qasm", 10, toffolis(10, 12, seed))
    first = submit(cluster, f"in --name nightly {FREE} --time 10s")
    finish(cluster, first, "monday")
    second = submit(cluster, f"in --name nightly {FREE} --time 10s --from latest")
    assert within(60, lambda: listed(cluster, second).get("state", "uploading") != "uploading")
    must(cluster, f"cluster delete {first}")
    said = finish(cluster, second, "tuesday")
    in_time("ran out" not in said, "carrying")
    monday, tuesday = (
        {it["name"]: it["after"]["two_qubit"] for it in reported(out)}
        for out in ("monday", "tuesday")
    )
    sound = [it for it in reported("tuesday") if not (it["stale"] or it["fault"])]
    in_time(len(monday) == len(sound) == 12, "both nights' results")
    worse = [name for name in monday if tuesday[name] > monday[name]]
    promise(not worse, worse)


def test_a_fetched_folder_names_what_it_did_not_carry(cluster: Cluster) -> None:
    for name, seed in (("all/a.qasm", 2), ("all/b.qasm", 1), ("few/a.qasm", 2)):
        write_circuit(name, 8, toffolis(8, 8, seed) * 3)
    run("optimize all --out monday --threads 1 --tries 100k")
    night(cluster, "few --from monday", "tuesday", 1)
    named = Path("tuesday/.regraft-uncarried").read_text().split("\0")
    assert [Path(it).name for it in named if it] == ["b.proof"]
    run("optimize all --out wednesday --threads 1 --tries 1 --from tuesday")
    (earlier,) = (gain(it) for it in reported("monday") if it["name"] == "b.qasm")
    (carried,) = (it["carried"] for it in reported("wednesday") if it["name"] == "b.qasm")
    assert earlier > 0
    promise(carried >= earlier, (carried, earlier))


def test_a_folder_named_latest_hides_no_job(cluster: Cluster) -> None:
    write_circuit("latest/a.qasm", 8, toffolis(8, 8, 1) * 3)
    night(cluster, "latest --name nightly", "monday", 1)
    in_time(total("monday", "gain"), "the first night's gain")
    night(cluster, "latest --name nightly --from latest", "tuesday", 1)
    promise(total("tuesday", "carried"), "nothing is carried")


def test_a_circuit_that_cannot_gain_gets_no_warning(cluster: Cluster) -> None:
    write_circuit("in/gains.qasm", 8, toffolis(8, 8, 1) * 3)
    write_circuit("in/ghz.qasm", 3, ["h q[0];", "cx q[0],q[1];", "cx q[1],q[2];"])
    night(cluster, "in --name nightly", "monday", 2)
    warnings = night(cluster, "in --name nightly --from latest", "tuesday", 2)
    in_time(total("tuesday", "carried") == total("monday", "gain") > 0, "carrying")
    promise("ghz.qasm" not in warnings, warnings)


def test_a_cluster_gives_a_result_for_an_rzz_of_zero(cluster: Cluster) -> None:
    check = ["reset q[0]; rx(pi/2) q[0]; rzz(pi/2) q[0],q[1]; rzz(0) q[0],q[2]; rx(pi/2) q[0];"]
    rest = ["measure q[0] -> c[0];", "rzz(0.3) q[1],q[2];", "rzz(0.3) q[1],q[2];"]
    write_circuit("a.qasm", 3, ["creg c[1];", *check, *rest])
    run("optimize a.qasm --out local --threads 1 --tries 1000")
    job = submit(cluster, "a.qasm --time 10s")
    said = finish(cluster, job, "out")
    assert "has changed the gates that extract syndromes" not in said
    in_time(reported("out"), "the result")
    run("verify a.qasm out/a.qasm out/a.proof")


def test_a_job_that_reads_a_huge_angle_as_0_4_0_did_can_be_fetched(cluster: Cluster) -> None:
    write_circuit("plain.qasm", 2, ["rz(1e10) q[0];", *["cx q[0],q[1];"] * 2])
    # A job of 0.4.0 has its input read behind this mark.
    Path("a.qasm").write_text("/* regraft_as_of_0_4_0 */" + Path("plain.qasm").read_text())
    said = finish(cluster, submit(cluster, "a.qasm --time 5s"), "out")
    assert "not written" not in said
    in_time(reported("out"), "the result")
    run("verify plain.qasm out/a.qasm out/a.proof")


def test_fetch_short_of_memory_leaves_no_parts_and_no_old_report(
    cluster: Cluster,
) -> None:
    run("generate --out in/a.qasm --gates 400k")
    write_circuit("in/b.qasm", 8, toffolis(8, 8, 1))
    run("optimize in --out old --threads 1 --tries 1")
    job = submit(cluster, "in --time 8s")
    assert ask(cluster, f"wait {job}").code in (0, 1)
    for mib in range(190, 350, 30):
        shutil.copytree("old", out := f"out-{mib}")
        done = run(f"fetch {job} --cluster cluster/cluster.toml --out {out}", mib=mib, check=False)
        assert within(30, partial(has_no_parts, out)), done.stderr
        is_new = Path(out, "b.proof").read_bytes() != Path("old/b.proof").read_bytes()
        assert not (is_new and reported(out) == reported("old")), done.stderr


@needs_root
@pytest.mark.parametrize("options", ["", FREE])
def test_a_night_that_begins_after_its_deadline_has_the_gain_of_the_last(
    cluster: Cluster, options: str
) -> None:
    write_line_map("line.map", 8)
    write_circuit("in/a.qasm", 8, toffolis(8, 8, 1) * 3)
    run(f"optimize in --out monday --threads 1 --tries 200k {options}")
    with ExitStack() as cleanup:
        for node in cluster.nodes:
            (folder := Path("cluster", node, "staging")).mkdir(exist_ok=True)
            subprocess.run([*FULL_DISK.split(), folder], check=True)
            cleanup.callback(partial(subprocess.check_call, ["umount", "--lazy", str(folder)]))
        job = submit(cluster, f"in --from monday --time 10s {options}")
        assert ask(cluster, f"wait {job}").code == 1
    assert within(100, lambda: listed(cluster, job).get("circuits", {}).get("finished"))
    finish(cluster, job, "tuesday")
    first, second = (reported(it)[0]["after"]["two_qubit"] for it in ("monday", "tuesday"))
    assert second <= first


def test_jobs_counts_a_placed_input_before_routing(cluster: Cluster) -> None:
    write_line_map("line.map", 10)
    write_circuit("a.qasm", 10, toffolis(10, 12, 1))
    job = submit(cluster, f"a.qasm {FREE} --time 5s")
    finish(cluster, job, "out")
    in_time(said := listed(cluster, job).get("two_qubit_before"), "the circuit's start")
    in_time(results := [it for it in reported("out") if not it["fault"]], "the result")
    promise(said == results[0]["before"]["two_qubit"], (said, results[0]["before"]))


def test_force_replaces_no_cheaper_result_while_control_is_away(cluster: Cluster) -> None:
    run("generate --out in/a.qasm --gates 2000 --shape non-repeating")
    run("optimize in --out out --threads 1 --tries 300k")
    cheapest = reported("out")[0]["after"]["two_qubit"]
    line = "optimize in --out out --force --time 12s --cluster cluster/cluster.toml"
    with subprocess.Popen([program(), *line.split()], stderr=subprocess.PIPE, text=True) as client:
        assert client.stderr is not None
        in_time(any(it.startswith("job ") for it in client.stderr), "a job")
        for node in list(cluster.nodes)[1:]:
            cluster.kill(node)
        client.communicate()
    assert Path("out/a.qasm").read_text().count("\ncx ") <= cheapest
