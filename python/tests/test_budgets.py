"""A run keeps to its memory and its time, and what does not fit fails alone."""

import json
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from command_line import known_issue, promise, reported, run, write, write_circuit

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")

FREE = "--coupling grid.map --layout free"
CLUSTER = "--cluster cluster/cluster.toml"


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    if Path("cluster").exists():
        run("cluster down --dir cluster")


def random_pairs(qubits: int, count: int, seed: int = 0) -> list[list[int]]:
    dice = random.Random(seed)
    return [dice.sample(range(qubits), 2) for _ in range(count)]


def write_grid_map() -> None:
    pairs = [(at, at + 1) for at in range(1024) if at % 32 < 31]
    pairs += [(at, at + 32) for at in range(1024 - 32)]
    write("grid.map", [f"{a} {b}\n{b} {a}" for a, b in pairs])


def sound_results(out: str) -> set[str]:
    return {it["name"] for it in reported(out) if not it["fault"]}


def run_in_memory(line: str, mib: int) -> str:
    """Returns its complaint, which can only be about memory."""
    done = run(line, mib=mib, check=False)
    assert done.returncode == 0 or "memory" in done.stderr, done.stderr
    return done.stderr


@pytest.mark.parametrize("limit", ["--tries 20M", "--time 40s"])
def test_a_proof_that_outgrows_the_memory_is_dropped(limit: str) -> None:
    dice = random.Random(0)
    layer = [f"rzz({dice.random()}) q[{a}],q[{b}];" for a in range(600) for b in range(a)]
    write_circuit("in/large.qasm", 600, layer)
    write_circuit("in/small.qasm", 2, ["cx q[0],q[1];"] * 3)
    run(f"optimize in --out out {limit} --threads 1", mib=1024)
    assert sound_results("out") == {"large.qasm", "small.qasm"}


def test_gain_that_one_night_lacks_the_memory_to_carry_is_there_for_the_next() -> None:
    def night(angles: int, tries: str, mib: int) -> int:
        dice = random.Random(angles)
        gates = [f"rzz({dice.random()}) q[{a}],q[{b}];" for a, b in random_pairs(50, 5_000)]
        write_circuit("in/a.qasm", 50, gates)
        run_in_memory(f"optimize in --out out --from out --tries {tries} --threads 1", mib)
        return int(reported("out")[0]["after"]["two_qubit"])

    first = night(0, "20M", 4_000)
    night(1, "1", 330)
    assert night(1, "1", 4_000) <= first < 5_000


def test_a_node_outlives_a_search_that_makes_diffs_faster_than_it_can_hold_them() -> None:
    for seed in range(4):
        pairs = enumerate(random_pairs(50, 50_000, seed))
        gadget = "cx q[{1}],q[{2}]; rz(0.{0}1) q[{2}]; cx q[{1}],q[{2}]; rz(0.{0}1) q[0];"
        write_circuit(f"in/{seed}.qasm", 50, [gadget.format(at, *pair) for at, pair in pairs])
    run("cluster up --nodes 1 --threads 4 --dir cluster", mib=1200)
    run(f"optimize in --out out --time 30s {CLUSTER}", check=False)
    assert "memory allocation" not in Path("cluster/node0/log").read_text()
    assert len(sound_results("out")) == 4


def test_a_circuit_whose_route_outgrows_the_memory_fails_alone() -> None:
    gates = [f"cx q[{a}],q[{b}];" for a, b in random_pairs(1000, 150_000)]
    write_circuit("in/large.qasm", 1000, gates)
    write_circuit("in/small.qasm", 2, ["cx q[0],q[1];"] * 3)
    write_grid_map()
    said = run_in_memory(f"optimize in --out out --time 2m --threads 1 {FREE}", 700)
    promise("out of memory" not in said and "small.qasm" in sound_results("out"), said)


def test_fetch_counts_the_memory_of_barriers() -> None:
    for seed in range(16):
        write_circuit(f"in/{seed}.qasm", 127, ["cx q[0],q[1];", *["barrier q;"] * 2000])
    run("cluster up --nodes 1 --threads 1 --dir cluster")
    job = json.loads(run(f"optimize in --out out --time 2m --json {CLUSTER}").stdout)["job"]
    said = run_in_memory(f"fetch {job} --out fetched {CLUSTER}", 600)
    promise(len(sound_results("fetched")) == 16, said)


@known_issue
def test_known_issue_placing_many_circuits_overruns_the_time() -> None:
    for seed in range(4000):
        gates = [f"cx q[{a}],q[{b}]; h q[{a}];" for a, b in random_pairs(6, 30, seed)]
        write_circuit(f"in/{seed}.qasm", 6, gates)
    write_grid_map()
    start = time.monotonic()
    done = run(f"optimize in --out out --time 1s --threads 1 {FREE}", check=False)
    seconds = time.monotonic() - start
    assert done.returncode in (0, 1), done.stderr
    promise(seconds < 2 and len(reported("out")) == 4000, seconds)
