"""Final results have the gain of all saved diffs."""

import time

import pytest
from checks.cluster import STORES, Cluster
from checks.program import Stream
from checks.record import Json
from clusters import cancel, finish, listed, must, root_in, running, submit, within
from command_line import in_time, promise, reported, write_circuit

pytestmark = pytest.mark.usefixtures("empty_folder")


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


def test_diffs_that_are_saved_as_a_round_ends_are_in_the_result() -> None:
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
    promise(missed <= 0 or result["stale"], missed)


def test_no_final_result_of_a_crowded_job_is_incomplete() -> None:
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
