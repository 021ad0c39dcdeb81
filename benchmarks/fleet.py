"""What faults cost a cluster of real processes that searches, and what it does without them.

leader     Control's leader is killed or paused, six times.
no_control Five of nine voters are paused for a minute.
blackout   All of eight nodes are killed, and control's leader never returns.
worker     Five nodes join a running job, one after another.
count      The two-qubit gates that one batch loses. Earlier releases can run this.
zones      The same in three zones, beside a stream of saves.
zone_lost  The same, but one zone is destroyed at a random moment.
store      The store's throughput, and its slowest 1% of saves at 50,000 diffs a second.

Run it as `python3 -m benchmarks.fleet`. `store` needs the example `scale` of regraft-node.
"""

import argparse
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from benchmarks.healing import Cluster, at_work, groups, run_trials, seconds_until, started

NODES = 24
PAIRS = 3_000
SAVE_GAP_S = 0.1


def send(cluster: Cluster, nodes: Iterable[str], number: signal.Signals) -> None:
    for node in nodes:
        os.kill(cluster.pid(node), number)


def reading(cluster: Cluster, name: str) -> float:
    nodes = cluster.status()["nodes"]
    return float(sum((node.get("readings") or {}).get(name, 0) for node in nodes))


def slowest_save_s(cluster: Cluster, created: dict[str, str], is_over: threading.Event) -> float:
    words = "store", "save", created["group"], "--timeout=1m", cluster.option
    slowest, pipe = 0.0, subprocess.PIPE
    with subprocess.Popen([cluster.args.program, *words], stdin=pipe, stdout=pipe) as saver:
        assert saver.stdin
        assert saver.stdout
        for pair in itertools.takewhile(lambda _: not is_over.wait(SAVE_GAP_S), range(PAIRS)):
            gates = [f"{created['root']}:{2 * pair + gate}" for gate in (0, 1)]
            line = json.dumps({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": gates})
            began = time.monotonic()
            saver.stdin.write(f"{line}\n".encode())
            saver.stdin.flush()
            answer = json.loads(saver.stdout.readline())
            assert answer["status"] == "saved", answer
            slowest = max(slowest, time.monotonic() - began)
    return slowest


@contextmanager
def saving(cluster: Cluster, count: int) -> Iterator[None]:
    """Saves diffs in `count` new groups meanwhile."""
    created, is_over, file = [], threading.Event(), cluster.folder / "pairs.qasm"
    for number in range(count):
        body = "cx q[0],q[1];\n" * 2 * (PAIRS + number)
        file.write_text(f'OPENQASM 2.0; include "qelib1.inc"; qreg q[2];\n{body}')
        created.append(json.loads(cluster.ask("store", "create", file)))
    with ThreadPoolExecutor(count) as pool:
        savers = [pool.submit(slowest_save_s, cluster, group, is_over) for group in created]
        try:
            yield
        finally:
            is_over.set()
    print(f"  the slowest save of {count} groups took {max(it.result() for it in savers):.2f} s")


@contextmanager
def node(cluster: Cluster, name: str, *options: str) -> Iterator[None]:
    words = "node", "--threads=1", f"--name={name}", f"--data={cluster.folder / name}/data"
    command = [cluster.args.program, *words, cluster.option, *options]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def leader(args: argparse.Namespace) -> None:
    with at_work(args, f"--nodes={args.nodes}") as (cluster, _), saving(cluster, 8):
        for fault in [signal.SIGKILL, signal.SIGSTOP] * 3:
            old = cluster.status()["control"]["leader"]
            send(cluster, [old], fault)
            took = seconds_until(lambda: bool(cluster.ask("jobs")))
            busy = reading(cluster, "busy_workers")
            print(f"  {fault.name}: a new leader after {took:.2f} s; {busy:.0f} workers search")
            if fault == signal.SIGSTOP:
                send(cluster, [old], signal.SIGCONT)
            cluster.up()
            seconds_until(cluster.is_whole)


def no_control(args: argparse.Namespace) -> None:
    with at_work(args, f"--nodes={args.nodes}") as (cluster, job), saving(cluster, 1):
        status = cluster.status()
        stewards = {row["replicas"][0] for row in status["circuits"] if row["job"] == job}
        sets = [set(group["replicas"]) for group in groups(status)]
        choices = map(set, itertools.combinations(status["control"]["voters"], 5))
        bearable = [away for away in choices if all(len(away & nodes) <= 2 for nodes in sets)]
        away = max(bearable, key=lambda away: len(away & stewards))
        send(cluster, away, signal.SIGSTOP)
        try:
            time.sleep(60)
            rates = [reading(cluster, name) for name in ("busy_workers", "takeovers")]
            out = cluster.folder / "meanwhile"
            took = seconds_until(lambda: bool(cluster.ask("fetch", job, f"--out={out}")))
            cluster.run("verify", cluster.inputs, out)
        finally:
            send(cluster, away, signal.SIGCONT)
        print(f"  {rates[0]:.0f} workers search; {rates[1]:.0f} takeovers; fetched in {took:.1f} s")
        seconds_until(cluster.is_whole)


def blackout(args: argparse.Namespace) -> None:
    with ExitStack() as nodes, at_work(args, "--nodes=8") as (cluster, _):
        names, lost = [f"node{it}" for it in range(8)], cluster.status()["control"]["leader"]
        send(cluster, names, signal.SIGKILL)
        time.sleep(3)
        for name in set(names) - {lost}:
            nodes.enter_context(node(cluster, name))
        took = seconds_until(lambda: bool(cluster.ask("jobs", "--timeout=1m")))
        assert not any(circuit["stale"] for circuit in cluster.fetch(cluster.submit("15s"))[0])
        print(f"  a leader after {took:.1f} s; a new job ran")


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def searches(port: int) -> bool:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://127.0.0.1:{port}/metrics") as page:
            lines = page.read().decode().splitlines()
    except OSError:
        return False
    return any(it.startswith("regraft_busy_workers") and float(it.split()[-1]) for it in lines)


def worker(args: argparse.Namespace) -> None:
    with at_work(args, f"--nodes={args.nodes}") as (cluster, _), ExitStack() as nodes:
        for number in range(5):
            port, address = free_port(), f"--address=127.0.0.1:{free_port()}"
            options = "--no-store", address, f"--metrics-port={port}"
            nodes.enter_context(node(cluster, f"new{number}", *options))
            print(f"  it searches after {seconds_until(partial(searches, port)):.1f} s")


def optimize(cluster: Cluster) -> int:
    """The two-qubit gates that are removed. Every result must be final, and verify."""
    out = cluster.folder / "out"
    cluster.ask("optimize", cluster.inputs, f"--time={cluster.args.seconds}s", f"--out={out}")
    circuits = json.loads((out / "report.json").read_text())["circuits"]
    assert not any(circuit["stale"] for circuit in circuits)

    def verify(name: str) -> str:
        result = out / name
        return cluster.run("verify", cluster.inputs / name, result, result.with_suffix(".proof"))

    with ThreadPoolExecutor() as pool:
        list(pool.map(verify, [file.name for file in cluster.inputs.glob("*.qasm")]))
    return int(sum(it["before"]["two_qubit"] - it["after"]["two_qubit"] for it in circuits))


def count(args: argparse.Namespace) -> None:
    with started(args, f"--nodes={args.nodes}") as cluster:
        print(f"  {optimize(cluster)} removed")


def zones(args: argparse.Namespace, loses_one: bool = False) -> None:
    options = f"--nodes={args.nodes}", "--zones=3", f"--repair-after={args.repair_after}"
    with started(args, *options) as cluster, ThreadPoolExecutor() as pool, saving(cluster, 8):
        removed = pool.submit(optimize, cluster)
        if loses_one:
            time.sleep(moment := random.uniform(0, args.seconds))
            first = int(cluster.status()["control"]["leader"].removeprefix("node")) % 3
            cluster.destroy(f"node{number}" for number in range(first, args.nodes, 3))
            took = seconds_until(cluster.is_whole)
            assert len(cluster.status()["lacking_zones"]) == 1
            print(f"  the leader's zone is lost at {moment + 1:.0f} s; whole after {took:.1f} s")
        print(f"  {removed.result()} removed")


def zone_lost(args: argparse.Namespace) -> None:
    zones(args, loses_one=True)


def store(args: argparse.Namespace) -> None:
    for rate in 0, 50_000:
        with started(args, "--nodes=5") as cluster:
            words = "blow-up", f"--rate={rate}", "--time=10s", cluster.option
            said = subprocess.check_output([args.program.parent / "examples/scale", *words])
            print(" ", next(line for line in said.decode().splitlines() if "diffs/s;" in line))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=NODES)
    parser.add_argument("--seconds", type=int, default=60, help="of a job whose gain is counted")
    run_trials(parser, leader, no_control, blackout, worker, count, zones, zone_lost, store)


if __name__ == "__main__":
    main()
