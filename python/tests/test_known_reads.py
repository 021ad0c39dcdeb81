"""Known issues: bests and results that lack the gain of saved diffs."""

import json
import random
import subprocess
import time

import pytest
from checks.cluster import STORES, Cluster
from checks.program import Stream
from checks.record import Json
from clusters import CANCEL, ask, cancel, finish, listed, must, root_in, running, submit, within
from command_line import in_time, known_issue, promise, reported, unsteady_issue, write_circuit

from regraft._program import program

pytestmark = pytest.mark.usefixtures("empty_folder")

FORTH = "rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0"
BACK = "cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1"


def create(cluster: Cluster, qubits: int, gates: list[str]) -> tuple[str, str]:
    """A new group, and the ID of its input."""
    write_circuit("a.qasm", qubits, gates)
    made = must(cluster, "store create a.qasm").json()
    return made["group"], made["root"]


def fresh_best(cluster: Cluster, group: str, bare: int) -> int:
    """The two-qubit gates of a group whose input has `bare` of them."""

    def read() -> Json:
        best = ask(cluster, f"store best {group}").json()
        return best if best and not best["stale"] else {}

    best = within(60, read)
    assert best, "no read is fresh"
    return int(best["cost"]["two_qubit"]) if best["cost"] else bare


@unsteady_issue
def test_known_issue_a_fresh_read_lacks_gain_while_other_diffs_arrive() -> None:
    others = 3000
    with running([STORES] * 5) as cluster:
        gates = ["cx q[0],q[1];"] * 4
        gates += [f"rz(pi/4) q[{q}]; cx q[{q}],q[{q + 1}];" for q in range(2, 2 + 2 * others, 2)]
        group, root = create(cluster, 2 + 2 * others, gates)
        must(cluster, f"store save {group}", [cancel(root, 1)])
        assert fresh_best(cluster, group, others + 4) == others + 2
        cluster.restart()
        must(cluster, "status --wait 100s")

        answers: list[Json] = []
        saver = Stream(
            cluster.client.program.client_command("store", "save", group), answers.append
        )
        cluster.client.cleanup.callback(saver.close)
        moves = (
            {"rule": FORTH, "angles": ["pi/4"], "consumes": [f"{root}:{at}", f"{root}:{at + 1}"]}
            for at in range(4, 4 + 2 * others, 2)
        )

        def trickle() -> None:
            if move := next(moves, None):
                saver.send(move)

        cluster.client.repeat(trickle, 0.02)
        assert within(60, lambda: len(answers) > 50)
        must(cluster, f"store save {group}", [cancel(root, 0), cancel(root, 2)])
        time.sleep(3)
        left = fresh_best(cluster, group, others + 4) - others
    promise(left == 0, left)


@unsteady_issue
def test_known_issue_the_best_of_a_long_run_of_rivals_depends_on_their_order() -> None:
    places = list(range(99))
    orders = [[places[0::2], places[1::2]]]
    orders += [[random.Random(seed).sample(places, 99)] for seed in range(4)]
    with running([STORES] * 5) as cluster:
        groups = []
        for parts in orders:
            group, root = create(cluster, 2, ["cx q[0],q[1];"] * 100)
            for part in parts:
                must(cluster, f"store save {group}", [cancel(root, at) for at in part])
                fresh_best(cluster, group, 100)
            groups.append(group)
        time.sleep(3)
        bests = [fresh_best(cluster, group, 100) for group in groups]
    promise(len(set(bests)) == 1, bests)


@known_issue
def test_known_issue_gain_after_a_line_of_over_4096_diffs_is_never_chosen() -> None:
    pipe = subprocess.PIPE
    command = [str(program()), "store", "id"]
    with (
        running([STORES] * 5) as cluster,
        subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, bufsize=1) as namer,
    ):
        assert namer.stdin is not None
        assert namer.stdout is not None
        group, root = create(cluster, 2, ["cx q[0],q[1]; rz(pi/4) q[0]; cx q[0],q[1];"])
        diffs: list[Json] = []
        gates = [f"{root}:1", f"{root}:2"]
        for step in range(4199):
            diffs.append({"rule": (FORTH, BACK)[step % 2], "angles": ["pi/4"], "consumes": gates})
            print(json.dumps(diffs[-1]), file=namer.stdin)
            gates = json.loads(namer.stdout.readline())["made"]
        diffs.append({"rule": CANCEL, "consumes": [f"{root}:0", gates[0]]})
        must(cluster, f"store save {group} --timeout 100s", diffs)
        is_chosen = within(4, lambda: fresh_best(cluster, group, 2) == 0)
    promise(is_chosen, "the fresh best is the input")


def regions(cluster: Cluster, job: str, number: int) -> list[Json]:
    """Those of a job's only circuit, if it is in that round."""
    circuits = cluster.client.status()["circuits"]
    found = (it["regions"] for it in circuits if it["job"] == job and it["round"] == number)
    return next(found, [])


def save_in_time(cluster: Cluster, region: Json, diffs: list[Json]) -> None:
    """A busy machine can miss the region's round."""
    try:
        must(cluster, f"store save {region['group']}", diffs)
    except RuntimeError as error:
        in_time(False, str(error))


def root_of(cluster: Cluster, qubits: int, gates: list[str]) -> str:
    """The ID that these gates have as a job's input or region."""
    write_circuit("named/a.qasm", qubits, gates)
    options = ("--out", "named/out", "--tries", 1, "--threads", 1, "--coupling", "all")
    cluster.client.program.must("optimize", "named/a.qasm", *options)
    return root_in("named/out/a.proof")


@unsteady_issue
def test_known_issue_diffs_that_are_saved_during_a_cut_are_left_out_unmarked() -> None:
    """Blocks of four `cx` lose their middle pairs, and then, during the cut, their outer pairs."""
    blocks = 8000
    gates = [f"cx q[{q}],q[{q + 1}];" for q in range(blocks) for _ in range(4)]
    with running([STORES] * 5) as cluster:
        write_circuit("a.qasm", blocks + 1, gates)
        root = root_of(cluster, blocks + 1, gates[: 2 * blocks])
        job = submit(cluster, "a.qasm --time 30s --regions 2 --coupling all")
        began = time.monotonic()
        in_time(first := within(5, lambda: regions(cluster, job, 1)), "the first round")
        command = cluster.client.program.client_command("store", "save", first[0]["group"])
        answers: list[Json] = []
        saver = Stream(command, answers.append)
        cluster.client.cleanup.callback(saver.close)
        middles = [cancel(root, at + 1) for at in range(0, 2 * blocks, 4)]
        save_in_time(cluster, first[0], middles)
        time.sleep(max(0, began + 7 - time.monotonic()))
        for at in range(0, 2 * blocks, 2):
            if answers and answers[-1]["status"] != "saved":
                break
            saver.send(cancel(root, at))
            time.sleep(0.001)
        in_time(second := within(5, lambda: regions(cluster, job, 2)), "the second round")
        size = second[-1]["input_cost"]["gates"]
        root = root_of(cluster, blocks + 1, gates[-size:])
        in_time(listed(cluster, job).get("seconds_left", 0) > 8, "the last diffs")
        far = [cancel(root, at) for at in range(size - 2000, size, 2)]
        save_in_time(cluster, second[-1], far)
        finish(cluster, job, "out")
    saved = {it["line"] - 1 for it in answers if it["status"] == "saved"}
    emptied = sum({at, at + 1} <= saved for at in range(0, blocks, 2))
    in_time(results := reported("out"), "the result")
    (result,) = results
    missed = result["after"]["two_qubit"] - (3 * blocks - 2 * emptied - 2000)
    promise(missed <= 0 or result["stale"] or result["incomplete"], missed)


@unsteady_issue
def test_known_issue_final_results_of_a_crowded_job_are_incomplete() -> None:
    for number in range(600):
        gates = [
            f"cx q[0],q[1]; rz(0.{number + at}) q[0]; cx q[0],q[1]; h q[1];" for at in range(15)
        ]
        write_circuit(f"in/{number}.qasm", 2, gates)
    with running(["threads=1"] * 5, cores=1) as cluster:
        finish(cluster, submit(cluster, "in --time 12s"), "out")
    in_time(results := reported("out"), "the upload")
    lacking = sum(it["incomplete"] for it in results)
    promise(lacking == 0, lacking)
