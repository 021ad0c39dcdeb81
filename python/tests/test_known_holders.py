"""Known issues of holders and owners that die, leave or are cut off."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from checks.cluster import SEARCHES, STORES, Cluster
from checks.record import Json
from clusters import ask, cancel, listed, must, root_in, running, submit, within
from command_line import in_time, needs_root, promise, run, unsteady_issue, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


def write_pairs() -> None:
    """`a.qasm`, with ten pairs of `cx` that cancel."""
    write_circuit("a.qasm", 20, [f"cx q[{q}],q[{q + 1}];" * 2 for q in range(0, 20, 2)])


def has_saved(cluster: Cluster, group: str, root: str, pairs: range) -> bool:
    with suppress(RuntimeError):
        must(cluster, f"store save {group}", [cancel(root, 2 * it) for it in pairs])
        return True
    return False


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


def gates_in(file: str) -> int:
    return Path(file).read_text().count("cx ")


@unsteady_issue
def test_known_issue_a_restart_beside_two_dead_machines_hangs_a_job() -> None:
    with running([STORES] * 5) as cluster:
        due = time.monotonic() + 12
        job, _, owner = begin(cluster, 12)
        time.sleep(2)
        *dead, third = cluster.others([owner])[:3]
        cluster.kill(*dead)
        time.sleep(2)
        cluster.kill(third)
        cluster.start(third)
        in_time(time.monotonic() < due - 3, "the restart")
        time.sleep(max(0, due - time.monotonic()))
        has_ended = within(30, lambda: listed(cluster, job).get("state", "running") != "running")
        seen = circuit(cluster, job)
    promise(has_ended, seen)


@unsteady_issue
def test_known_issue_removed_nodes_are_awaited_after_a_restart() -> None:
    with running([STORES] * 5) as cluster:
        write_pairs()
        made = must(cluster, "store create a.qasm").json()
        group, root = made["group"], made["root"]
        in_time(has_saved(cluster, group, root, range(1)), "a save")
        cluster.kill("n3", "n4")
        in_time(within(40, lambda: ask(cluster, "cluster remove n3").code == 0), "a removal")
        in_time(within(40, lambda: ask(cluster, "cluster remove n4").code == 0), "a removal")
        in_time(within(20, lambda: has_saved(cluster, group, root, range(1, 2))), "a save on three")
        cluster.restart()
        saves = within(25, lambda: has_saved(cluster, group, root, range(2, 3)))
    promise(saves, "the three that are left save nothing")


@unsteady_issue
@needs_root
def test_known_issue_a_deposed_owner_gives_an_old_copy() -> None:
    with running([STORES] * 5, namespaces=True) as cluster:
        job, group, owner = begin(cluster, 600)

        def has_fetched(pairs: range, out: str) -> bool:
            left = 20 - 2 * pairs.stop
            return bool(
                within(30, lambda: has_saved(cluster, group, root, pairs))
                and within(30, lambda: circuit(cluster, job).get("two_qubit") == left)
                and ask(cluster, f"fetch {job} --out {out}").code == 0
                and gates_in(f"{out}/a.qasm") == left
            )

        in_time(ask(cluster, f"fetch {job} --out bare").code == 0, "a fetch")
        root = root_in("bare/a.proof")
        in_time(has_fetched(range(2), "first"), "the first gain")
        two = [owner, cluster.others([owner])[-1]]
        three = cluster.others(two)
        cluster.partition(two, cluster.all_but(two))
        in_time(within(40, lambda: circuit(cluster, job).get("owner") in three), "a successor")
        in_time(has_fetched(range(2, 8), "second"), "the second gain")
        cluster.partition(three, cluster.all_but(three))
        is_silent = ask(cluster, f"fetch {job} --out third").code == 0
    promise(not is_silent or gates_in("third/a.qasm") <= 4, "the fetch went back")


@unsteady_issue
@needs_root
def test_known_issue_an_export_of_a_stored_group_goes_back() -> None:
    with running([STORES] * 5, namespaces=True) as cluster:
        write_pairs()
        made = must(cluster, "store create a.qasm").json()
        group, root = made["group"], made["root"]

        def has_shown(pairs: range) -> bool:
            def is_fresh() -> bool:
                best = ask(cluster, f"store best {group}").json()
                left = (best.get("cost") or {}).get("two_qubit")
                return left == 20 - 2 * pairs.stop and not best["stale"]

            saved = within(30, lambda: has_saved(cluster, group, root, pairs))
            return bool(saved and within(30, is_fresh))

        in_time(has_shown(range(2)), "the first gain")
        time.sleep(1)
        three, two = cluster.nodes[:3], cluster.nodes[3:]
        cluster.partition(two, cluster.all_but(two))
        in_time(has_shown(range(2, 8)), "the second gain")
        cluster.partition(three, cluster.all_but(three))
        time.sleep(2)
        is_silent = ask(cluster, f"store export {group} a.qasm b.qasm b.proof").code == 0
    promise(not is_silent or gates_in("b.qasm") <= 4, "the export went back")


@unsteady_issue
def test_known_issue_a_jump_of_the_owners_clock_ends_a_job() -> None:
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


@unsteady_issue
@needs_root
def test_known_issue_a_refused_drain_goes_on() -> None:
    with running([STORES] * 6, namespaces=True) as cluster, ThreadPoolExecutor() as pool:

        def state() -> str | None:
            nodes = cluster.client.status()["nodes"]
            return next((it["state"] for it in nodes if it["name"] == "n0"), None)

        write_pairs()
        for _ in range(30):
            ask(cluster, "store create a.qasm")
        victim = cluster.others(["n0", cluster.control()["leader"]])[0]
        cluster.throttle(200_000, *cluster.nodes)
        drain = pool.submit(ask, cluster, "cluster drain n0")
        time.sleep(0.5)
        cluster.kill(victim)
        in_time(drain.result().code == 2, "a death during the drain")
        is_back = within(10, lambda: state() == "ready")
        seen = state()
    promise(is_back, seen)


@unsteady_issue
def test_known_issue_an_edited_input_spoils_the_final_result() -> None:
    run("generate --out a.qasm --gates 3k")
    short = Path("a.qasm").read_text()
    more = "cx q[0],q[1]; rz(0.{}1) q[1]; h q[1]; cx q[1],q[2]; h q[2]; cx q[2],q[3]; h q[0];\n"
    Path("a.qasm").write_text(short + "".join(map(more.format, range(1, 150))))
    run("optimize a.qasm --out last --time 3s --threads 1", check=False)
    with running([*[STORES] * 5, SEARCHES]) as cluster, ThreadPoolExecutor() as pool:
        due = time.monotonic() + 15
        line = "optimize a.qasm --from last --out out --time 15s --regions 1"
        client = pool.submit(ask, cluster, line)
        rows = within(10, lambda: cluster.client.status().get("circuits"))
        in_time(rows, "a job")
        job = rows[0]["job"]
        within(10, lambda: circuit(cluster, job).get("two_qubit"))
        owner = circuit(cluster, job).get("owner")
        in_time(owner and time.monotonic() < due - 4, "an owner")
        Path("a.qasm").write_text(short)
        time.sleep(max(0, due - 3 - time.monotonic()))
        cluster.pause(str(owner))
        client.result()
        cluster.resume(str(owner))
        in_time(within(60, lambda: ask(cluster, f"wait {job}").code in (0, 1)), "the job's end")
        fetched = ask(cluster, f"fetch {job} --out final")
    promise("another input" not in fetched.stderr, fetched.stderr)
