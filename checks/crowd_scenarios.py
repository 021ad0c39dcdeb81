"""Faults of the replicas in the first flood of diffs from a crowd of workers on one circuit."""

import time

from checks.cluster import STORES
from checks.job import Job
from checks.record import Json
from checks.rounds import Rounds
from checks.trial import Trial

WORKER_NODES = 8
THREADS = 14
FAULT_SECONDS = 15


class Crowd:
    """It is ready as soon as half of the worker nodes have found diffs.

    The circuit is one group, unless it may be `cut`. Then `group` is its first region.
    """

    def __init__(self, trial: Trial, namespaces: bool = False, cut: bool = False) -> None:
        self._record = trial.record
        roles = [STORES] * 5 + [f"store=no threads={THREADS}"] * WORKER_NODES
        self.cluster = trial.cluster(roles, namespaces=namespaces)
        self.workers = self.cluster.nodes[5:]
        options = () if cut else ("--regions", 1)
        self._job = Job(self.cluster.client, "job", trial.seed, [1_000_000], 70, options=options)
        self._job.start()
        self._rounds = Rounds(trial, self.cluster, self._job, pause_seconds=5) if cut else None
        self.group = self._rounds.first_regions()[0] if self._rounds else self._job.groups[0]
        self.group.watch()
        self._record.wait("the flood", self._floods)
        self.group.contents(self.group.replicas[0])
        self._start = self._record.now()
        self._stop_sampling = self.cluster.client.repeat(self.cluster.client.status, 0.5)

    def _readings(self, name: str) -> list[float]:
        nodes: list[Json] = self.cluster.client.status()["nodes"]
        return [n["readings"][name] for n in nodes if name in n.get("readings", {})]

    def _floods(self) -> bool:
        return sum(found > 0 for found in self._readings("found_diffs")) >= WORKER_NODES / 2

    def hold(self) -> None:
        """Lets the faults last. The workers must search on."""
        time.sleep(max(0, self._start + FAULT_SECONDS - self._record.now()))
        self._record.add("crowd", self._start, nodes=self.workers)

    def conclude(self) -> None:
        self.cluster.client.wait_until_ready()
        self._job.groups[0].wait_for_new_best()
        self._job.finish()
        self._stop_sampling()
        self._record.wait("empty outboxes", lambda: not any(self._readings("outbox_bytes")))
        if self._rounds:
            self._rounds.conclude()
        else:
            self.group.settle()
            self._job.fetch()


def killed(trial: Trial, cut: bool = False) -> None:
    """The extractor and its successor are destroyed with their disks."""
    crowd = Crowd(trial, cut=cut)
    cluster, victims = crowd.cluster, crowd.group.replicas[:2]
    crowd.group.time_failover("killed", lambda: cluster.kill(*victims))
    cluster.wipe(*victims)
    crowd.hold()
    cluster.start(*victims)
    crowd.conclude()


def paused(trial: Trial) -> None:
    """The extractor freezes, and then two more replicas, so that nothing can be saved."""
    crowd = Crowd(trial)
    cluster, replicas = crowd.cluster, crowd.group.replicas
    crowd.group.time_failover("frozen", lambda: cluster.pause(replicas[0]))
    cluster.pause(*replicas[3:])
    with trial.window("three paused", replicas[1:3]):
        crowd.group.best()
        crowd.hold()
    cluster.resume(replicas[0], *replicas[3:])
    crowd.conclude()


def cut_off(trial: Trial, cut: bool = False) -> None:
    """The extractor, one more replica and some workers are parted from the rest."""
    crowd = Crowd(trial, namespaces=True, cut=cut)
    cluster, replicas = crowd.cluster, crowd.group.replicas
    few = [replicas[0], replicas[-1], *trial.chance.sample(crowd.workers, 3)]
    crowd.group.time_failover("cut off", lambda: cluster.partition(few, cluster.others(few)))
    crowd.hold()
    cluster.partition()
    crowd.conclude()
