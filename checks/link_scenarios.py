"""Nodes behind links that work, but carry next to nothing."""

from checks.cluster import SEARCHES, STORES
from checks.job import Job
from checks.trial import Trial

SLOW_BYTES_A_SECOND = 50_000
"""The manual speaks of 100 kB/s or less."""


def slow_from_the_start(trial: Trial) -> None:
    """Two of eight storing nodes are slow, and one of them is a voter."""
    cluster = trial.cluster([STORES] * 8 + [SEARCHES] * 2, namespaces=True)
    voters = cluster.control()["voters"]
    slow = [voters[0], cluster.others(voters)[0]]
    cluster.throttle(SLOW_BYTES_A_SECOND, *slow)
    job = Job(cluster.client, "job", trial.seed, [10_000] * 6, 25)
    job.start()
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")
    trial.record.add("slow links", nodes=slow, circuits=[group.name for group in job.groups])


def slow_extractor(trial: Trial) -> None:
    """The extractor's link becomes slow in the first flood, and stays so."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 3, namespaces=True)
    job = Job(cluster.client, "job", trial.seed, [100_000], 30, small=False)
    job.start()
    group = job.groups[0]
    group.watch()
    group.wait_for_new_best()
    group.time_failover("slowed", lambda: cluster.throttle(SLOW_BYTES_A_SECOND, group.replicas[0]))
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")
