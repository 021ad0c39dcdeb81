"""The cluster owns each job: its client leaves, and its circuits' owners fail."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from checks.client import Client
from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.job import Job
from checks.outing import HEAD
from checks.trial import Trial

CUT = ("--regions", 2)
QUARTZ = Path(__file__).parents[1] / "crates/testing/fuzzing/seeds/quartz.json"
SILENCE_SECONDS = 7
"""Longer than control waits before it counts a node as down."""


@contextmanager
def away(cluster: Cluster, how: str, *nodes: str) -> Iterator[None]:
    """These nodes are killed, paused or cut off, and then come back."""
    match how:
        case "killed":
            cluster.kill(*nodes)
            yield
            cluster.start(*nodes)
        case "paused":
            cluster.pause(*nodes)
            yield
            cluster.resume(*nodes)
        case _:
            cluster.partition(nodes, cluster.others(nodes))
            yield
            cluster.partition()


def finished_job(trial: Trial, client: Client, name: str, *options: str) -> Job:
    job = Job(client, name, trial.seed, [6_000], 6, options=CUT)
    job.submit(*options)
    job.wait()
    job.fetch()
    return job


def library_and_map(trial: Trial, client: Client, side: int = 5) -> tuple[Path, Path]:
    """Writes an imported library, and the map of a grid."""
    imported, grid = trial.folder / "imported.rules", trial.folder / "grid.map"
    client.program.must("rules", "import", QUARTZ, "--out", imported)
    qubits = range(side**2)
    pairs = [(a, a - 1) for a in qubits if a % side]
    pairs += [(a, a - side) for a in qubits[side:]]
    grid.write_text("".join(f"{a} {b}\n{b} {a}\n" for a, b in pairs))
    return imported, grid


def every_kind_of_job(trial: Trial, client: Client, seconds: int) -> list[Job]:
    """Submits a job for each option that gives an owner more to do, or to hand on."""
    seed, (imported, grid) = trial.seed, library_and_map(trial, client)
    earlier = finished_job(trial, client, "earlier")
    placed = Job(client, "placed", seed, [], seconds, small=False, options=CUT, device=grid)
    placed.generate("c0.qasm", "--gates", 3_000, "--qubits", 20, "--seed", seed)
    jobs = [
        Job(client, "cut", seed + 1, [30_000], seconds, options=("--regions", 3)),
        Job(client, "carried", seed, [6_000], seconds, options=(*CUT, "--from", str(earlier.id()))),
        Job(client, "rzz", seed + 2, [5_000], seconds, rules="rz-sx-x-rx-cz-rzz", routed=True),
        Job(client, "rxx", seed + 3, [5_000], seconds, options=CUT, rules="rz-rx-rxx"),
        Job(client, "imported", seed + 4, [5_000], seconds, options=CUT, rules=imported),
        placed,
    ]
    for job in jobs:
        job.submit()
    trial.record.add("carried", job="carried", earlier=earlier.name)
    return jobs


def conclude(trial: Trial, *jobs: Job) -> None:
    for job in jobs:
        job.wait()
    for job in jobs:
        job.fetch()
        trial.record.add("served", job=job.name, command="fetch")


def client_leaves(trial: Trial) -> None:
    """A long job with a bad input is submitted twice. An owner dies, and the job is stopped.

    Then every node restarts, two of them with empty disks.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    client = cluster.client
    job = Job(client, "job", trial.seed, [8_000], 1_200, options=CUT)
    job.add_bad("bad.qasm", HEAD + "qreg q[2];\n" + "h q[0];\n" * 40 + "cx q[0],q[2];\n", line=44)
    for _ in range(2):
        job.submit("--id", "tonight")
    job.wait_until_gained()
    job.fetch()
    owner = job.owner()
    with away(cluster, "killed", owner):
        job.fetch()
        trial.record.wait("another owner", lambda: job.owner() != owner)
        job.stop()
        job.fetch()
    client.wait_until_whole()
    cluster.stop()
    cluster.wipe(*trial.chance.sample(cluster.nodes[:5], 2))
    cluster.start(*cluster.nodes)
    client.wait_until_whole()
    client.jobs()
    conclude(trial, job)


def owners_harmed(how: str, trial: Trial) -> None:
    """Two owners at a time are away for so long that they are replaced, until the deadline."""
    cluster = trial.cluster([STORES] * 3 + [BOTH] * 4, namespaces=True)
    jobs = every_kind_of_job(trial, cluster.client, 60)
    while jobs[0].elapsed() < jobs[0].seconds - 3:
        owners = Counter(job.details()["c0.qasm"]["owner"] for job in jobs)
        victims = [node for node, _ in owners.most_common() if node][:2]
        silence = trial.window(how, cluster.others(victims), seconds=SILENCE_SECONDS)
        with away(cluster, how, *victims), silence:
            trial.chance.choice(jobs[:-1]).fetch()
        cluster.client.wait_until_ready()
    conclude(trial, *jobs)
    cluster.restart()
    cluster.client.wait_until_whole()
    conclude(trial, *jobs)


def owners_at_the_end(trial: Trial) -> None:
    """An owner is lost ever nearer to the deadline, and `fetch` asks before, during and after."""
    cluster = trial.cluster([STORES] * 5 + [BOTH] * 2, namespaces=True)
    harms = itertools.cycle(("killed", "cut-off", "paused"))
    for seconds_left, how in zip((3, 1.5, 1.4, 1.3, 1.2, 1.1, 1, 0.6), harms, strict=False):
        job = Job(cluster.client, f"{seconds_left} s left", trial.seed, [40_000], 8, options=CUT)
        job.submit()
        owner = job.owner()
        time.sleep(max(0, job.seconds - seconds_left - job.elapsed()))
        with away(cluster, how, owner):
            job.fetch()
            conclude(trial, job)
        cluster.client.wait_until_whole()
        job.fetch()


def priorities(trial: Trial) -> None:
    """An urgent job comes while a long one has every worker, and then control's leader dies."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 4)
    client = cluster.client
    long = Job(client, "long", trial.seed, [60_000] * 2, 1_200, small=False)
    urgent = Job(client, "urgent", trial.seed + 1, [30_000] * 4, 30, small=False)
    humble = Job(client, "humble", trial.seed + 2, [5_000], 15, small=False)
    long.submit()
    long.wait_until_gained()
    time.sleep(10)
    urgent.submit("--priority", 5)
    trial.record.add("urgent", job=urgent.name)
    time.sleep(6)
    humble.submit("--priority", -5)
    cluster.kill(cluster.control()["leader"])
    conclude(trial, humble, urgent)
    long.stop()
    conclude(trial, long)


def kept_for_a_time(trial: Trial) -> None:
    """Of three jobs, one has a short `--keep` and one a long one. Every node restarts meanwhile."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client = cluster.client
    kept = [finished_job(trial, client, "kept"), finished_job(trial, client, "day", "--keep", "1d")]
    brief = finished_job(trial, client, "brief", "--keep", "20s")
    client.repeat(client.jobs, 0.5)
    cluster.restart()
    client.wait_until_whole()
    brief.fetch()
    brief.wait_until_hidden()
    trial.record.add("deleted", job=brief.name, id=brief.id())
    client.status()
    brief.undelete()
    conclude(trial, *kept)


def last_copy(trial: Trial) -> None:
    """A finished job is fetched from each node that has its files, with all other nodes dead."""
    cluster = trial.cluster([STORES] * 8 + [SEARCHES])
    client = cluster.client
    job = finished_job(trial, client, "job")
    holders = job.details()[job.names[0]]["stored_on"]
    client.wait_until_whole()
    cluster.kill(*cluster.others(holders[:1]))
    job.fetch()
    cluster.stop()
    for node in holders[1:]:
        cluster.start(node)
        trial.record.wait("it answers", lambda: client.status()["nodes"])
        job.fetch()
        cluster.stop()
    cluster.start(*cluster.others(holders))
    words = ("fetch", str(job.id()), "--out", trial.folder / "nothing")
    client.answer("no copy", *words, "--cluster", client.program.cluster_file, possible=False)
    cluster.start(*holders)
    client.wait_until_whole()
    conclude(trial, job)
