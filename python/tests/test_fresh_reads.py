"""A fresh best has the gain of all saved diffs, whenever and in whatever order they came."""

import json
import random
import subprocess

import pytest
from checks.cluster import STORES, Cluster
from checks.program import Stream
from checks.record import Json
from clusters import CANCEL, ask, cancel, must, running, within
from command_line import write_circuit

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


def test_a_fresh_read_has_all_gain_while_other_diffs_arrive() -> None:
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
        left = fresh_best(cluster, group, others + 4) - others
    assert left == 0


def test_the_best_of_a_long_run_of_rivals_is_the_same_in_any_order() -> None:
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
        bests = [fresh_best(cluster, group, 100) for group in groups]
    assert bests == [0] * len(orders)


def test_gain_after_a_line_of_over_4096_diffs_is_chosen() -> None:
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
        assert fresh_best(cluster, group, 2) == 0
