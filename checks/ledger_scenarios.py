"""Jobs come and go under faults within the promises. None may be lost, seem lost, or come back."""

import time
import tomllib

from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.job import Job
from checks.region_scenarios import CUT, ROOM_TO_MOVE
from checks.rounds import Rounds
from checks.trial import Trial
from checks.weather import Weather

TURNS = 6


def _restart(cluster: Cluster) -> None:
    cluster.restart()
    cluster.client.wait_until_whole()


def turnover(trial: Trial) -> None:
    """No node fails. Jobs end in every way and at any moment, while `status` runs without a gap."""
    cluster = trial.cluster([STORES] * 6 + [SEARCHES] * 2)
    client, kept = cluster.client, []
    stops = [client.repeat(client.status, pause) for pause in (0.05, 0.2, 0.35)]
    for turn in range(3 * TURNS):
        options = trial.chance.choice([CUT, ()])
        job = Job(client, f"job{turn}", trial.seed + turn, [8_000, 500], 8, options=options)
        known = cluster.group_folders()
        job.launch()
        trial.record.wait("the job has an ID", job.id, 0.005)
        cluster.wait_for_a_group(known)
        time.sleep(trial.chance.choice([0.02, 0.2, 3]) * trial.chance.random())
        trial.record.add("cut short", job=job.name, id=job.id())
        match turn % 3:
            case 0:
                job.kill_client()
                kept.append(job)
            case 1:
                job.interrupt()
                kept.append(job)
            case 2:
                job.delete()
        client.wait_until_whole()
    for stop in stops:
        stop()
    _restart(cluster)
    client.status()
    for job in kept:
        job.fetch()


def deletions(trial: Trial) -> None:
    """Jobs are deleted, and others submitted, amid the faults of a storm."""
    cluster = trial.cluster([STORES] * 5 + [BOTH] * 2, namespaces=True)
    client, weather = cluster.client, Weather(cluster, trial.chance)
    kept, *jobs = (Job(client, f"job{n}", trial.seed + n, [], 10) for n in range(1 + 2 * TURNS))
    for step in (Job.launch, Job.finish):
        for job in (kept, *jobs):
            step(job)
    client.repeat(client.status, 0.2)
    for turn in range(TURNS):
        options = trial.chance.choice([CUT, ()])
        Job(client, f"new{turn}", trial.seed + turn, [8_000], 12, options=options).launch()
        weather.lose_two_disks()
        for _ in range(2):
            jobs.pop().try_to_delete()
            for _ in range(4):
                weather.change()
                time.sleep(trial.chance.expovariate(2))
        weather.calm()
        client.wait_until_whole()
    _restart(cluster)
    client.status()
    kept.fetch()


def inherited(trial: Trial) -> None:
    """An earlier release leaves a cut circuit, a moved one and a deleted job to this one.

    Then every node loses its disk, two at a time.
    """
    cluster = trial.install_old().cluster([STORES] * ROOM_TO_MOVE + [SEARCHES] * 2)
    client, seed = cluster.client, trial.seed
    moved = Job(client, "moved", seed, [30_000], 60)
    cut = Job(client, "cut", seed + 1, [30_000], 55, options=CUT)
    deleted = Job(client, "deleted", seed + 2, [], 10)
    for job in (moved, cut, deleted):
        job.start()
    rounds = Rounds(trial, cluster, moved)
    catalogue = tomllib.loads(client.program.cluster_file.read_text())["catalogue"]
    dead = sorted(rounds.whole.replicas, key=catalogue.count)[:3]
    deleted.finish()
    cluster.kill(*dead)
    deleted.delete()
    trial.record.wait("a new group", lambda: rounds.current)
    cluster.start(*dead)
    for job in (cut, moved):
        job.finish()
        job.fetch()
    trial.upgrade(cluster)
    _demand_fresh(trial, cluster, cut, moved)
    for pair in zip(cluster.nodes[::2], cluster.nodes[1::2], strict=True):
        cluster.kill(*pair)
        cluster.wipe(*pair)
        cluster.start(*pair)
        client.wait_until_whole()
    _demand_fresh(trial, cluster, cut, moved)


def _demand_fresh(trial: Trial, cluster: Cluster, *jobs: Job) -> None:
    cluster.client.wait_until_whole()
    cluster.client.status()
    with trial.window("whole", cluster.nodes):
        for job in jobs:
            job.fetch()
