"""Machines come, go and stall, under a load and jobs that use loops, zeros and kept gates."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from checks import programs
from checks.client import Client
from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.disk import Image
from checks.fleet_scenarios import REPAIR_SECONDS, ZONES, heal, load_with_status
from checks.job import Job
from checks.service_scenarios import CUT, away, conclude
from checks.trial import Trial

DISK_BYTES = 1 << 30
STEADY = [f"{STORES} zone={zone}" for _ in range(3) for zone in ZONES]
WORKERS, SPARE_WORKERS = 4, 28


def _jobs(trial: Trial, client: Client, seconds: int) -> list[Job]:
    """Submits programs and routed circuits, gates to keep, and a job that ends by itself."""
    seed = trial.seed
    mixed = Job(client, "mixed", seed, [30_000], seconds, options=CUT)
    mixed.add_program("loops.qasm", programs.program(seed, 20), packed=".gz")
    mixed.add_program("zeros.qasm", programs.program(seed + 1, 20), programs.ANCILLAS, ".xz")
    routed = Job(client, "routed", seed + 1, [20_000], seconds, small=False, routed=True)
    routed.generate("narrow.qasm", "--gates", 2_000, "--qubits", 9, "--seed", seed)
    routed.simulate("narrow.qasm")
    kept = Job(client, "kept", seed, [], seconds, small=False, options=("--keep-gates", "ccx"))
    kept.add_program("toffolis.qasm", programs.program(seed + 2, 20), programs.ANCILLAS)
    trial.record.add("kept gates", job=kept.name, gate="ccx")
    thrifty = Job(client, "thrifty", seed + 2, [10_000], 1_200, options=("--min-gain", 200_000))
    jobs = [mixed, routed, kept, thrifty]
    for job in jobs:
        job.submit()
    return jobs


def _conclude(trial: Trial, jobs: Sequence[Job]) -> None:
    *timed, thrifty = jobs
    conclude(trial, *timed)
    trial.record.wait(
        "--min-gain ends a job", lambda: thrifty.progress().get("state") == "finished"
    )
    conclude(trial, thrifty)
    trial.record.add("thrifty", job=thrifty.name)


def _with_own_disks(trial: Trial, cluster: Cluster) -> dict[str, Image]:
    disks = {n: Image(trial.folder / f"disk-{n}", DISK_BYTES, trial.cleanup) for n in cluster.nodes}
    with away(cluster, "killed", *cluster.nodes):
        for node, disk in disks.items():
            cluster.move_data(node, disk.folder)
    cluster.client.wait_until_whole()
    return disks


@contextmanager
def _stalled(trial: Trial, node: str, disk: Image) -> Iterator[None]:
    with disk.frozen():
        start = trial.record.now()
        trial.record.add("fault", action="stall the disk", node=node)
        yield
        trial.record.add("stall", start, node=node)


@contextmanager
def _starved(cluster: Cluster, node: str) -> Iterator[None]:
    """It runs for a hundredth of the time, often enough to send heartbeats."""
    stop = cluster.client.repeat(lambda: cluster.let_run(node, 0.005), 0.5)
    with away(cluster, "paused", node):
        yield
        stop()


@contextmanager
def _cut_from(cluster: Cluster, node: str, others: Sequence[str]) -> Iterator[None]:
    cluster.partition([node], [each for each in others if each != node])
    yield
    cluster.partition()


def owner_held_up(how: str, trial: Trial) -> None:
    """An owner lives on, but gets nothing done from its first gain until after the deadline."""
    cluster = trial.cluster([*STEADY, SEARCHES, SEARCHES], namespaces=True)
    disks, client = _with_own_disks(trial, cluster), cluster.client
    load, jobs = load_with_status(trial, cluster), _jobs(trial, client, 50)
    job = jobs[0]
    job.wait_until_gained()
    owner, holders = job.owner(), job.details()[job.names[0]]["stored_on"]
    harm = {
        "stalled": _stalled(trial, owner, disks[owner]),
        "starved": _starved(cluster, owner),
        "cut-from-replicas": _cut_from(cluster, owner, holders),
    }
    with harm[how], trial.window(how, cluster.others([owner])):
        start = trial.record.now()
        trial.record.wait("another owner", lambda: job.owner() != owner)
        trial.record.add("succession", start, how=how, node=owner)
        for each in jobs:
            each.fetch()
        _conclude(trial, jobs)
    client.wait_until_whole()
    load.finish()
    conclude(trial, *jobs)


def leader_stalled(trial: Trial) -> None:
    """The disks of control's leader and of a holder of the load stall, until after the deadline."""
    cluster = trial.cluster([*STEADY, SEARCHES, SEARCHES])
    disks, client = _with_own_disks(trial, cluster), cluster.client
    load, jobs = load_with_status(trial, cluster), _jobs(trial, client, 50)
    jobs[0].wait_until_gained()
    leader = cluster.control()["leader"]
    holder = next(node for node in load.wait_for_save() if node != leader)
    with (
        _stalled(trial, leader, disks[leader]),
        _stalled(trial, holder, disks[holder]),
        trial.window("two stalled disks", cluster.others([leader, holder])),
    ):
        trial.record.wait("another leader", lambda: cluster.control()["leader"] != leader)
        newcomer = Job(client, "newcomer", trial.seed, [5_000], 10)
        newcomer.submit()
        conclude(trial, newcomer)
        _conclude(trial, jobs)
    client.wait_until_whole()
    load.finish()
    conclude(trial, newcomer, *jobs)


def postponed(trial: Trial) -> None:
    """A job's files and an owner are out of reach until after the deadline, and then return."""
    cluster = trial.cluster([STORES] * 14 + [BOTH] * 2, repair_seconds=3_600)
    client = cluster.client
    job = Job(client, "job", trial.seed, [30_000], 60, options=CUT)
    job.add_program("zeros.qasm", programs.program(trial.seed, 20), programs.ANCILLAS, ".xz")
    job.submit()
    job.wait_until_gained()
    job.fetch()
    first = job.details()[job.names[0]]
    dead = list(dict.fromkeys([*first["stored_on"], first["owner"]]))
    # In two steps, so that control keeps its majority, and too fast for the files to be copied.
    cluster.kill(*dead[:3])
    trial.record.wait("they have no vote", lambda: not {*dead[:3]} & {*cluster.control()["voters"]})
    cluster.kill(*dead[3:])
    job.wait_in_vain()
    cluster.start(*dead)

    def is_final() -> bool:
        return {each["state"] for each in job.progress().get("details", ())} == {"final"}

    trial.record.wait("the cluster finishes it by itself", is_final)
    conclude(trial, job)


def night(trial: Trial) -> None:
    """Workers are replaced under new names: with notice, killed, or frozen. Once, all go together.

    One steady node's disk stalls, and its zone is lost in the last ten seconds.
    """
    roles = STEADY + [SEARCHES] * SPARE_WORKERS
    cluster = trial.cluster(
        roles, namespaces=True, late=SPARE_WORKERS, repair_seconds=REPAIR_SECONDS
    )
    disks, client, steady = _with_own_disks(trial, cluster), cluster.client, list(cluster.nodes)
    zones = dict(zip(steady, ZONES * 3, strict=True))
    workers = [cluster.join_unlisted("--no-store") for _ in range(WORKERS)]
    load, jobs = load_with_status(trial, cluster, 200), _jobs(trial, client, 100)

    def replace_until(second: float) -> None:
        while jobs[0].elapsed() < second:
            time.sleep(trial.chance.uniform(3, 5))
            leave = trial.chance.choice([cluster.give_notice] * 2 + [cluster.kill, cluster.pause])
            leave(workers.pop(0))
            workers.append(cluster.join_unlisted("--no-store"))

    replace_until(15)
    stalled = next((node for node in [jobs[0].owner()] if node in steady), steady[0])
    doomed = [node for node in steady if zones[node] == zones[stalled]]
    with _stalled(trial, stalled, disks[stalled]):
        with _cut_from(cluster, workers[-1], trial.chance.sample(steady, 4)):
            replace_until(35)
        cluster.give_notice(*workers)
        for job in jobs:
            job.fetch()
        time.sleep(15)
        workers[:] = [cluster.join_unlisted("--no-store") for _ in workers]
        replace_until(80)
        time.sleep(max(0, jobs[0].seconds - trial.chance.uniform(3, 10) - jobs[0].elapsed()))
    cluster.kill(*doomed)
    with trial.window("a zone lost", [node for node in steady if node not in doomed]):
        _conclude(trial, jobs)
    heal(trial, cluster, doomed, zones[stalled])
    cluster.start(*doomed)
    client.wait_until_whole()
    trial.record.add("gone", nodes=cluster.others(steady + workers), status=client.status())
    load.finish()
    conclude(trial, *jobs)
