"""Faults that must not look like success: limits on a process, missing nodes, and wrong clocks."""

import threading
import time
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from checks.client import Client
from checks.cluster import SEARCHES, STORES
from checks.job import Job
from checks.judge_outings import GAINS, GAINS_OR_SAYS, SUCCEEDS
from checks.outing import Outings, tiny_circuit
from checks.program import run
from checks.trial import Trial

GIB = 1 << 30
CLIENT_LIMITS = (f"--as={8 * GIB}", f"--as={4 * GIB}", "--nofile=128", "--nofile=24")
NODES_APART = {"n0": 1, "n1": -1, "n2": 2, "n3": -2, "n4": 3, "n5": 4, "n6": 5}
"""Hours that each node's clock is ahead."""


def _tiny_batch(client: Client, count: int) -> Outings:
    outings = Outings(client, client.folder / "in")
    for number in range(count):
        outings.write(f"t{number:03}.qasm", tiny_circuit(number))
    return outings


def client_limits(trial: Trial) -> None:
    """A hundred tiny circuits and no cluster, with too little memory, too few files or threads."""
    outings = _tiny_batch(trial.lone_client(), 100)
    wrappers = {limit: ["prlimit", limit] for limit in CLIENT_LIMITS}
    for allowed in (0, 3, 8, 30):
        refusal = f"inject=clone,clone3:error=EAGAIN:when={allowed + 1}+"
        tracer = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=clone,clone3"]
        wrappers[f"each thread can start {allowed} more"] = [*tracer, "-e", refusal]
    for number, (what, wrapper) in enumerate({"no limit": [], **wrappers}.items()):
        out = trial.folder / f"out{number}"
        command = [*wrapper, *outings.optimize(out, "--time", "15s", "--threads", 4)]
        demands = [GAINS_OR_SAYS] if wrapper else [SUCCEEDS, GAINS]
        outings.run(what, out, partial(run, command), demands)


def node_limits(trial: Trial) -> None:
    """A job has more circuits than the nodes may open files. Then they restart with no limit."""
    limits = {f"n{index}": ["prlimit", "--nofile=64"] for index in range(5)}
    cluster = trial.cluster([STORES] * 5 + [SEARCHES], wrappers=limits)
    outings, out = _tiny_batch(cluster.client, 100), trial.folder / "out"
    options = ("--time", "20s", "--cluster", cluster.client.program.cluster_file)
    command = outings.optimize(out, *options)
    outings.run("nodes with 64 files", out, partial(run, command), [GAINS_OR_SAYS])
    cluster.wrappers.clear()
    cluster.revive(*cluster.nodes)
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    outings.run("with the limit lifted", out, partial(run, command), [SUCCEEDS, GAINS])


def no_workers(trial: Trial) -> None:
    """The only worker is dead. In a second job every other node dies too."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client = cluster.client
    outings = _tiny_batch(client, 3)
    options = ("--time", "10s", "--cluster", client.program.cluster_file)
    cluster.kill(cluster.nodes[5])
    out = trial.folder / "out"
    outings.run("no worker", out, partial(run, outings.optimize(out, *options)), [GAINS_OR_SAYS])
    out = trial.folder / "out-of-none"
    killer = threading.Timer(4, cluster.stop)
    killer.start()
    outings.run("no node", out, partial(run, outings.optimize(out, *options)), [GAINS_OR_SAYS])
    killer.join()


def status_wait(trial: Trial) -> None:
    """`status --wait` with every node ready, one dead, one paused, and two that cannot catch up."""
    cluster = trial.cluster([STORES] * 5)
    client = cluster.client

    def wait(what: str, *options: str, possible: bool = False) -> None:
        words = ("status", "--cluster", str(client.program.cluster_file), *options)
        client.answer(what, *words, "--wait", "60s" if possible else "1s", possible=possible)

    wait("all ready", possible=True)
    cluster.pause("n0")
    wait("one paused")
    cluster.kill("n0")
    wait("one dead")
    wait("one dead, as JSON", "--json")
    cluster.stop()
    cluster.start("n0", "n1")
    wait("two recovering")
    cluster.start("n2", "n3", "n4")
    wait("all back", possible=True)


def skewed(hours: Mapping[str, int], trial: Trial) -> None:
    """Some hosts' calendar clocks are hours off. Jobs must gain, and end when they should."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    faked = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    wrappers = {host: [*faked, f"FAKETIME={ahead:+}h"] for host, ahead in hours.items()}
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2, wrappers=wrappers)
    client = cluster.client
    kept, orphan = (
        Job(client, name, trial.seed + index, [30_000], 20, small=False)
        for index, name in enumerate(("kept", "orphan"))
    )
    kept.start()
    kept.finish()
    trial.record.add("served", job=kept.name, command="optimize")
    orphan.start()
    time.sleep(3)
    orphan.kill_client()
    cluster.kill(extractor := orphan.groups[0].replicas[0])
    time.sleep(max(0, 12 - orphan.elapsed()))
    cluster.start(extractor)
    time.sleep(max(0, orphan.seconds + 5 - orphan.elapsed()))
    tries = [_tries(client), _tries(client)]
    trial.record.add("after the deadline", job=orphan.name, tries=tries)
    orphan.fetch()
    trial.record.add("served", job=orphan.name, command="fetch")


def _tries(client: Client) -> float:
    time.sleep(1)
    nodes = client.status()["nodes"]
    return float(sum(node.get("readings", {}).get("tries", 0) for node in nodes))
