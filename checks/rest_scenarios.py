"""What is saved must outlast a rest: an upgrade, or so long a quiet that replicas sleep."""

import time

from checks.cluster import SEARCHES, STORES
from checks.job import Job
from checks.load import Load
from checks.trial import Trial

QUIET_SECONDS = 330
"""An unused replica sleeps after five minutes."""
MANY = [3_000] * 24
"""More circuits than a node keeps awake when it starts."""


class Archive:
    """Five replicas with a finished job and a loaded circuit, and no client running."""

    def __init__(self, trial: Trial, sizes: list[int]) -> None:
        self.trial = trial
        self.cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
        self.load = Load(self.cluster.client, trial.seed, seconds=100)
        self.replicas = trial.chance.sample(sorted(self.load.group.replicas), 5)
        self.job = Job(self.cluster.client, "job", trial.seed, sizes, 15)
        self.job.start()
        self.job.finish()
        self.load.rest()
        for group in self.job.groups:
            group.contents(trial.chance.choice(self.replicas))
            group.best()

    def fall_asleep(self) -> None:
        awake = self.cluster.threads(self.replicas[0])
        time.sleep(QUIET_SECONDS)
        asleep = self.cluster.threads(self.replicas[0])
        self.trial.record.add("figure", what=f"a node went from {awake} threads to {asleep}")

    def replace_disks(self, *nodes: str) -> None:
        self.cluster.kill(*nodes)
        self.cluster.wipe(*nodes)
        self.cluster.start(*nodes)
        self.cluster.client.wait_until_ready()

    def use(self, *down: str) -> None:
        """Fetches the job, and saves new diffs on top of the old ones."""
        with self.trial.window("long after the job", self.cluster.others(down)):
            self.job.fetch()
            self.load.resume()
            self.load.wait_for_save()
        self.load.rest()

    def conclude(self) -> None:
        self.use()
        self.load.resume()
        self.load.finish()
        for group in self.job.groups:
            group.settle()


def asleep_two_dead(trial: Trial) -> None:
    """Three sleeping replicas must serve alone. Then the other two return, one of them empty."""
    archive = Archive(trial, MANY)
    cluster, dead = archive.cluster, archive.replicas[:2]
    archive.fall_asleep()
    cluster.kill(*dead)
    archive.use(*dead)
    cluster.wipe(dead[0])
    cluster.start(*dead)
    cluster.client.wait_until_ready()
    archive.conclude()


def asleep_wiped(trial: Trial) -> None:
    """Every disk is replaced, two at a time, with no client to wake the replicas."""
    archive = Archive(trial, MANY)
    archive.fall_asleep()
    for first in (0, 2, 4):
        archive.replace_disks(*archive.replicas[first : first + 2])
    archive.conclude()


def asleep_damaged(trial: Trial) -> None:
    """The logs of two running nodes go bad while their replicas sleep."""
    archive = Archive(trial, MANY)
    cluster, (damaged, cut_short) = archive.cluster, archive.replicas[:2]
    archive.fall_asleep()
    cluster.damage(damaged)
    cluster.truncate(cut_short)
    cluster.client.repeat(lambda: cluster.revive(damaged, cut_short), 1)
    for group in (archive.load.group, *archive.job.groups):
        group.contents(damaged)
        group.contents(cut_short)
    archive.conclude()


def asleep_running(trial: Trial) -> None:
    """Two running jobs, one without its client, have no worker for long. Then an extractor dies."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 4, late=2)
    kept, orphan = jobs = [
        Job(cluster.client, name, trial.seed + index, [100_000], QUIET_SECONDS + 50)
        for index, name in enumerate(("kept", "orphan"))
    ]
    for job in jobs:
        job.start()
    orphan.kill_client()
    time.sleep(5)
    cluster.kill(*cluster.nodes[5:])
    time.sleep(QUIET_SECONDS)
    extractor = kept.groups[0].replicas[0]
    cluster.kill(extractor)
    for _ in jobs:
        trial.record.add("join", node=cluster.join())
    for job in jobs:
        job.groups[0].watch()
        job.groups[0].wait_for_new_best()
    cluster.start(extractor)
    kept.finish()
    time.sleep(max(0, orphan.seconds + 2 - orphan.elapsed()))
    for job in jobs:
        job.groups[0].settle()
        with trial.window("long after the job", cluster.nodes):
            job.fetch()


def many_restarted(trial: Trial) -> None:
    """Nodes that start with more circuits than they keep awake, and must repair each other."""
    archive = Archive(trial, MANY)
    cluster, (wiped, damaged, *sound) = archive.cluster, archive.replicas
    cluster.kill(*cluster.nodes)
    cluster.wipe(wiped)
    cluster.damage(damaged)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    archive.replace_disks(*sound[:2])
    archive.replace_disks(sound[2])
    archive.conclude()


def upgrade(trial: Trial) -> None:
    """An earlier release leaves a finished, a running and a deleted job to this one.

    The running one is searched no further, but must keep every diff and its best.
    """
    archive = Archive(trial.install_old(), [40_000, 5_000])
    cluster, client = archive.cluster, archive.cluster.client
    deleted = Job(client, "deleted", trial.seed + 1, [], 5)
    deleted.start()
    deleted.finish()
    deleted.delete()
    running = Job(client, "running", trial.seed + 2, [100_000], 45)
    running.start()
    stop_watching = running.groups[0].watch()
    running.groups[0].wait_for_new_best()
    running.groups[0].contents(archive.replicas[0])
    stop_watching()
    running.kill_client()

    trial.upgrade(cluster)
    trial.record.add("deletion", id=deleted.id())
    with trial.window("whole", cluster.nodes):
        archive.load.resume()
        running.fetch()
        archive.load.wait_for_save()
    archive.load.rest()
    archive.job.collect()
    archive.use()
    archive.replace_disks(*archive.replicas[:2])
    again = Job(client, "again", trial.seed, [40_000, 5_000], 15)
    again.start()
    again.finish()
    running.groups[0].settle()
    running.fetch()
    archive.conclude()
