"""Workers on the minority's side of a partition, with a steward that answers but cannot save.

Each worker node has one thread, so that no busy thread hides one that rests.
"""

import time

from checks.cluster import SEARCHES, STORES, Cluster
from checks.first_pass_scenarios import ONE_TILE, FirstPass
from checks.job import Job
from checks.trial import Trial

PARTED_SECONDS = 30
SLOW_SECONDS = 8
WORKERS = 8
GATES = 12_000
"""So few that a tile's ration, the search that it gets while the store is behind, is soon spent."""


def _part(trial: Trial, cluster: Cluster, job: Job) -> None:
    """Parts the extractor, its successor and every worker from the other replicas, and heals."""
    group, workers = job.groups[0], cluster.nodes[5:]
    few = [*group.replicas[:2], *workers]
    cluster.partition(few, cluster.others(few))
    start = trial.record.now()
    stop_sampling = cluster.client.repeat(cluster.client.status, 0.1)
    time.sleep(PARTED_SECONDS)
    trial.record.add("crowd", start, nodes=workers)
    cluster.partition()
    stop_sampling()
    group.wait_for_new_best()


def behind(trial: Trial) -> None:
    """Until the partition, the store is slow: three replicas run for a tenth of each second."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * WORKERS, namespaces=True)
    job = Job(cluster.client, "job", trial.seed, [GATES], PARTED_SECONDS + 30, small=False)
    job.start()
    group = job.groups[0]
    group.watch()
    group.wait_for_new_best()
    for _ in range(SLOW_SECONDS):
        cluster.pause(*group.replicas[2:])
        time.sleep(0.9)
        cluster.resume(*group.replicas[2:])
        time.sleep(0.1)
    _part(trial, cluster, job)
    job.finish()
    group.settle()


def early(trial: Trial) -> None:
    """The partition comes during the first pass, when one worker holds the whole circuit."""
    first_pass = FirstPass(trial, ONE_TILE, PARTED_SECONDS + 30)
    first_pass.note_fault()
    _part(trial, first_pass.cluster, first_pass.job)
    first_pass.conclude()
