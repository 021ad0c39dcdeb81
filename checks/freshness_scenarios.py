"""Faults at the moments when an answer could wrongly be called fresh."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from checks.batch_scenarios import small_circuit
from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.group import Group
from checks.job import Job
from checks.program import Word
from checks.region_scenarios import doomed
from checks.rounds import Rounds
from checks.trial import Trial

GATES = 60_000
"""So many gain for longer than these jobs last."""
CUT = ("--regions", 3)
LATE_DIFFS_SECONDS = 4
"""The time after a job in which workers and extractors may hand in what they hold."""
SLOW_WATCH_SECONDS = 35
"""Long enough for a group to be lost, left and back between two reads."""

Victims = Callable[[Cluster, Job], Sequence[str]]
VICTIMS: dict[str, Victims] = {
    "extractor": lambda _, job: job.groups[0].replicas[:1],
    "workers": lambda cluster, _: cluster.nodes[-2:],
    "replicas": lambda _, job: job.groups[0].replicas[:3],
    "control": lambda cluster, _: cluster.most_voters(),
    "owner": lambda _, job: [job.owner()],
}
ROOMY = [STORES] * 10
"""Enough for most voters to be other nodes than most of a group's replicas."""


def _start(
    trial: Trial,
    cluster: Cluster,
    name: str,
    seconds: int,
    options: Sequence[Word] = (),
    gates: int = GATES,
) -> Job:
    """A job of one circuit, whose best is read as users do, by its bare ID."""
    job = Job(cluster.client, name, trial.seed, [gates], seconds, small=False, options=options)
    job.start()
    job.groups[0].best_address = job.groups[0].id
    return job


def _wait_for_gain(trial: Trial, group: Group) -> None:
    first = group.best().get("cost")
    trial.record.wait("a gain", lambda: group.best().get("cost") not in (None, first))


def _read_every_way(job: Job) -> None:
    job.fetch()
    job.groups[0].best()
    job.export(job.groups[0])


def _conclude(trial: Trial, cluster: Cluster, *jobs: Job) -> None:
    """Once all is healed and the jobs are over."""
    cluster.client.wait_until_ready()
    for job in jobs:
        job.stop()  # Control may not have heard of a Ctrl-C.
    time.sleep(LATE_DIFFS_SECONDS)
    for group in (job.groups[0] for job in jobs):
        trial.record.wait("a fresh read", partial(_is_fresh, group))
    with trial.window("long after the job", cluster.nodes):
        for job in jobs:
            job.fetch()


def _is_fresh(group: Group) -> bool:
    return group.best().get("stale") is False


@contextmanager
def without_control(trial: Trial, job: Job, running: bool = False) -> Iterator[None]:
    start = trial.record.now()
    yield
    trial.record.add("no control", start, circuit=job.groups[0].name, running=running)


def no_fault(trial: Trial) -> None:
    """A whole circuit and a cut one run to the deadline. Two more are ended by Ctrl-C."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    jobs = []
    for kind, options in (("whole", ()), ("cut", CUT)):
        timed = _start(trial, cluster, kind, 15, options)
        timed.finish()
        stopped = _start(trial, cluster, f"{kind}-stopped", 1_200, options)
        _wait_for_gain(trial, stopped.groups[0])
        time.sleep(3)
        stopped.interrupt()
        jobs += [timed, stopped]
    for job in jobs:
        trial.record.add("calm", job=job.name)
    _conclude(trial, cluster, *jobs)


def exhausted_rounds(trial: Trial) -> None:
    """No fault, and time for three rounds. Tiny regions run out of things to try in each."""
    cluster = trial.cluster([BOTH] * 2 + [STORES] * 3)
    job = Job(cluster.client, "job", trial.seed, [3_000], 126, options=("--regions", 4))
    for number in range(24):
        job.add(f"s{number:02}.qasm", small_circuit(trial.chance, 30 + number))
    job.start()
    job.finish()
    trial.record.add("calm", job=job.name)
    _conclude(trial, cluster, job)


def at_the_deadline(trial: Trial) -> None:
    """Each kind of node freezes shortly before a job's deadline, and wakes after it."""
    cluster = trial.cluster(ROOMY + [SEARCHES] * 2)
    turns = [(kind, 1.8) for kind in VICTIMS] + [("extractor", 1.1), ("extractor", 1.4)]
    for number, (kind, seconds_left) in enumerate(turns):
        job = _start(trial, cluster, f"{kind}{number}", 10)
        group = job.groups[0]
        stop_watching = group.watch()
        victims = VICTIMS[kind](cluster, job)
        job.follow()
        time.sleep(max(0, job.seconds - seconds_left - job.elapsed()))
        cluster.pause(*victims)
        job.finish()
        group.best()
        cluster.resume(*victims)
        _conclude(trial, cluster, job)
        stop_watching()


def at_ctrl_c(trial: Trial) -> None:
    """Each kind of node freezes just before Ctrl-C, and wakes once the client has gone."""
    cluster = trial.cluster(ROOMY + [SEARCHES] * 2)
    for kind, choose in VICTIMS.items():
        for name, options in ((kind, ()), (f"{kind}-cut", CUT)):
            job = _start(trial, cluster, name, 1_200, options)
            group = job.groups[0]
            stop_watching = group.watch()
            _wait_for_gain(trial, group)
            job.follow()
            cluster.pause(*(victims := choose(cluster, job)))
            time.sleep(trial.chance.uniform(0, 1))
            job.interrupt()
            group.best()
            cluster.resume(*victims)
            _conclude(trial, cluster, job)
            stop_watching()
            job.delete()


def control_lost(trial: Trial) -> None:
    """A watched, cut job gets Ctrl-C, is read without most voters, deleted, and had back."""
    cluster = trial.cluster(ROOMY + [SEARCHES] * 2)
    job = _start(trial, cluster, "job", 1_200, CUT, gates=8_000)
    group = job.groups[0]
    group.watch()
    _wait_for_gain(trial, group)
    job.interrupt()
    cluster.client.wait_until_whole()
    cluster.kill(*(dead := cluster.most_voters()))
    with without_control(trial, job):
        job.fetch()
        group.best()
    cluster.start(*dead)
    _conclude(trial, cluster, job)
    job.delete()
    job.wait_until_hidden()
    time.sleep(3)
    job.undelete()


def control_behind(trial: Trial) -> None:
    """Two voters sleep through the second round, and wake as a majority of the others dies."""
    cluster = trial.cluster(ROOMY + [SEARCHES] * 3)
    job = _start(trial, cluster, "job", 30, CUT, gates=30_000)
    others = cluster.most_voters()
    behind = sorted(set(cluster.control()["voters"]) - set(others))[:2]
    cluster.pause(*behind)
    job.finish()
    cluster.kill(*others)
    cluster.resume(*behind)
    with without_control(trial, job):
        _read_every_way(job)
    cluster.start(*others)
    _conclude(trial, cluster, job)
    trial.record.add("rounds", job=job.name, name=job.names[0], least=2)


def round_left_behind(trial: Trial) -> None:
    """Most replicas of the first round are cut off with all workers, from before its end on.

    They go on saving. Control is on the other side, where three more nodes join.
    """
    cluster = trial.cluster(ROOMY + [SEARCHES] * 3 + [STORES] * 3, namespaces=True, late=3)
    job = _start(trial, cluster, "job", 30, ("--regions", 2))
    rounds = Rounds(trial, cluster, job)
    island = [*doomed(job, rounds.first_regions())[1], *cluster.nodes[-3:]]
    _wait_for_gain(trial, rounds.whole)
    cluster.partition(island, cluster.all_but(island))
    trial.record.add("workers cut off", job=job.name)
    for _ in range(3):
        cluster.join()
    job.finish()
    job.fetch()
    cluster.partition()
    _conclude(trial, cluster, job)
    rounds.conclude()


def watch_through_move(trial: Trial) -> None:
    """A group gets new replicas, and its old ones come back, between two reads of a slow watch."""
    cluster = trial.cluster(ROOMY + [SEARCHES] * 2)
    job = _start(trial, cluster, "job", 60)
    rounds = Rounds(trial, cluster, job)
    _, frozen = doomed(job, [rounds.whole])
    _wait_for_gain(trial, rounds.whole)
    lines = rounds.whole.watch_slowly(SLOW_WATCH_SECONDS)
    trial.record.wait("the watch's first line", lambda: lines)
    cluster.pause(*frozen)
    rounds.wait_for_successor(rounds.whole, frozen)
    cluster.resume(*frozen)
    job.finish()
    seen = len(lines)
    trial.record.wait("another line of the watch", lambda: lines[seen:])
    _conclude(trial, cluster, job)
    rounds.conclude(least_rounds=0)


def fetch_after_move(trial: Trial) -> None:
    """All five replicas of a circuit die. Its result, and `fetch`, must do without them."""
    cluster = trial.cluster([STORES] * 15 + [SEARCHES] * 2)
    job = Job(cluster.client, "job", trial.seed, [30_000] * 3, 45, small=False)
    job.start()
    details, voters = job.details(), cluster.control()["voters"]

    def harm(group: Group) -> tuple[bool, int, bool]:
        lost, detail = set(group.replicas), details[group.name.partition("/")[2]]
        return lost <= set(voters), len(lost & set(detail["stored_on"])), detail["owner"] in lost

    group = min(job.groups, key=harm)
    group.watch()
    _wait_for_gain(trial, group)
    time.sleep(2)
    cluster.kill(*group.replicas)
    job.finish()
    start = trial.record.now()
    job.fetch()
    trial.record.add("within reach", start, job=job.name)
    cluster.start(*group.replicas)
    _conclude(trial, cluster, job)
