"""Faults of a circuit that is cut into regions, or that must go on with new replicas."""

import itertools
import signal
import time
from collections.abc import Sequence

from checks.cluster import SEARCHES, STORES, Cluster
from checks.group import Group
from checks.job import Job
from checks.program import Word
from checks.rounds import Rounds
from checks.trial import Trial
from checks.weather import Weather

GATES, SECONDS = 50_000, 45
CUT = ("--regions", 3)
"""With those, the manual promises two rounds."""
WORKERS = 3
FAULT_SECONDS = 12
ROOM_TO_MOVE = 12
"""Storing nodes."""


def _start(
    trial: Trial, stores: int = 5, options: Sequence[Word] = CUT, seconds: int = SECONDS
) -> tuple[Cluster, Rounds]:
    """Returns at the first best, with the flood of diffs under way."""
    cluster = trial.cluster([STORES] * stores + [SEARCHES] * WORKERS, namespaces=True)
    job = Job(cluster.client, "job", trial.seed, [GATES], seconds, options=options)
    workers = cluster.nodes[stores:]
    cluster.pause(*workers)  # `status` takes longer to list a job than its flood lasts.
    job.start()
    rounds = Rounds(trial, cluster, job)
    before = rounds.whole.best().get("cost")
    cluster.resume(*workers)
    trial.record.wait(
        "a best", lambda: rounds.whole.watched.get("cost") not in (None, before), 0.01
    )
    return cluster, rounds


def _replace(cluster: Cluster, *dead: str) -> None:
    cluster.wipe(*dead)
    cluster.start(*dead)
    cluster.client.wait_until_ready()


def flood(trial: Trial) -> None:
    """In the first flood, a region's extractor and the owner lose their disks.

    In the second round, so do two more.
    """
    cluster, rounds = _start(trial)
    region, first = rounds.first_regions()[0], list(rounds.current)
    region.watch()
    victims = list(dict.fromkeys([region.replicas[0], rounds.job.owner(), *region.replicas]))
    region.time_failover("killed", lambda: cluster.kill(*victims[:2]))
    _replace(cluster, *victims[:2])
    trial.record.wait("the second round", lambda: rounds.current != first)
    cluster.kill(*victims[2:4])
    rounds.whole.wait_for_new_best()
    _replace(cluster, *victims[2:4])
    rounds.job.finish()
    rounds.conclude(least_rounds=2)


def orphan(trial: Trial) -> None:
    """The client, the owner and a replica die in the first flood, until the job is over."""
    cluster, rounds = _start(trial)
    rounds.job.kill_client()
    _outlast(cluster, rounds, rounds.owner_and_replica())


def killed(trial: Trial) -> None:
    """The same die while the second round is being made."""
    cluster, rounds = _start(trial)
    dead = rounds.owner_and_replica()
    rounds.wait_for_cutting()
    rounds.job.kill_client()
    _outlast(cluster, rounds, dead)


def _outlast(cluster: Cluster, rounds: Rounds, dead: list[str]) -> None:
    first = {group.id for group in rounds.first_regions()}
    cluster.kill(*dead)
    rounds.job.fetch()
    cluster.client.record.wait("the second round", lambda: first.isdisjoint(rounds.current))
    rounds.whole.wait_for_new_best()
    rounds.wait_for_deadline()
    rounds.job.fetch()
    _replace(cluster, *dead)
    rounds.conclude(least_rounds=2)


def paused(trial: Trial) -> None:
    """The same freeze at that moment, and wake with an old view once others have done the work."""
    cluster, rounds = _start(trial)
    frozen = rounds.owner_and_replica()
    rounds.wait_for_cutting()
    rounds.job.signal_client(signal.SIGSTOP)
    cluster.pause(*frozen)
    time.sleep(FAULT_SECONDS)
    cluster.resume(*frozen)
    rounds.job.signal_client(signal.SIGCONT)
    rounds.whole.wait_for_new_best()
    rounds.job.finish()
    rounds.conclude(least_rounds=2)


def parted(trial: Trial) -> None:
    """At that moment, the owner, a replica and a worker are parted from the other nodes."""
    cluster, rounds = _start(trial)
    few = sorted({*rounds.owner_and_replica(), cluster.nodes[-1]})
    rounds.wait_for_cutting()
    cluster.partition(few, cluster.others(few))
    time.sleep(FAULT_SECONDS)
    cluster.partition()
    rounds.whole.wait_for_new_best()
    rounds.job.finish()
    rounds.conclude(least_rounds=2)


def blackout(trial: Trial) -> None:
    """At that moment, the client and every node die, and those two lose their disks."""
    cluster, rounds = _start(trial)
    lost = rounds.owner_and_replica()
    rounds.wait_for_cutting()
    cluster.kill(*cluster.nodes)
    rounds.job.kill_client()
    cluster.wipe(*lost)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    rounds.whole.wait_for_new_best()
    rounds.wait_for_deadline()
    time.sleep(5)  # The job's time stood still while all were down.
    rounds.conclude(least_rounds=2)


def storm(trial: Trial) -> None:
    """Random faults from the first flood until after the deadline."""
    cluster, rounds = _start(trial, stores=7)
    weather = Weather(cluster, trial.chance)
    while rounds.job.elapsed() < SECONDS:
        weather.lose_two_disks()
        for _ in range(14):
            weather.change()
            time.sleep(trial.chance.expovariate(2))
        weather.calm()
    rounds.job.finish()
    rounds.conclude()


def group_moved(trial: Trial) -> None:
    """Three replicas of a circuit that is not cut are dead from its first flood to the end."""
    cluster, rounds = _start(trial, stores=ROOM_TO_MOVE, options=(), seconds=60)
    _move(trial, cluster, rounds, [rounds.whole], least_rounds=0)


def region_moved(trial: Trial) -> None:
    """The same befalls one region."""
    cluster, rounds = _start(trial, stores=ROOM_TO_MOVE, seconds=60)
    _move(trial, cluster, rounds, rounds.first_regions(), least_rounds=2)


def orphan_moved(cut: bool, trial: Trial) -> None:
    """The same befalls a circuit or a region whose client has died."""
    cluster, rounds = _start(trial, stores=ROOM_TO_MOVE, options=CUT if cut else (), seconds=100)
    groups = rounds.first_regions() if cut else [rounds.whole]
    rounds.job.kill_client()
    _move(trial, cluster, rounds, groups, least_rounds=2 if cut else 0, orphan=True)


def moved_unseen(trial: Trial) -> None:
    """A group gets new replicas while its client and three old ones are frozen. Then all wake."""
    cluster, rounds = _start(trial, stores=ROOM_TO_MOVE, options=(), seconds=100)
    _, frozen = doomed(rounds.job, [rounds.whole])
    rounds.job.signal_client(signal.SIGSTOP)
    cluster.pause(*frozen)
    rounds.wait_for_successor(rounds.whole, frozen)
    cluster.resume(*frozen)
    rounds.job.signal_client(signal.SIGCONT)
    rounds.whole.wait_for_new_best()
    rounds.job.finish()
    rounds.conclude(least_rounds=0)
    trial.record.add("last word", job=rounds.job.name)


def whole_first_round(trial: Trial) -> None:
    """A circuit that is due to be cut has time for a first pass with no seam, in one region.

    During that pass, the busiest worker's node and the region's extractor die.
    """
    cluster = trial.cluster([STORES] * 7 + ["store=no threads=4"] * 4)
    job = Job(cluster.client, "job", trial.seed, [1_100_000], 120, small=False)
    workers = cluster.nodes[7:]
    job.start()
    rounds = Rounds(trial, cluster, job, pause_seconds=4)
    first = list(rounds.regions.values()) or [rounds.whole]
    if len(first) != 1:
        trial.record.add("crash", what=f"the first round has {len(first)} regions")

    def lead() -> float:
        second, most = sorted(map(cluster.processor_seconds, workers))[-2:]
        return most - second

    trial.record.wait("a worker holds the circuit", lambda: lead() > 1, 0.01)
    dead = (max(workers, key=cluster.processor_seconds), first[0].replicas[0])
    cluster.kill(*dead)
    best = rounds.whole.watched.get("cost")
    trial.record.add("figure", what=f"the fault came at {job.elapsed():.1f} s, at a best of {best}")
    job.finish()
    _replace(cluster, *dead)
    rounds.conclude(least_rounds=2)


def upgraded(trial: Trial) -> None:
    """An earlier release leaves a cut, routed circuit on `cz` in its first round to this one."""
    cluster = trial.install_old().cluster([STORES] * 5 + [SEARCHES] * WORKERS)
    client, rules = cluster.client, "rz-sx-x-cz"
    job = Job(client, "job", trial.seed, [GATES], 60, options=CUT, rules=rules, routed=True)
    job.start()
    rounds = Rounds(trial, cluster, job)
    rounds.whole.wait_for_new_best()
    job.kill_client()
    job.fetch()
    trial.upgrade(cluster)
    rounds.whole.watch()
    job.fetch()
    cluster.kill(*rounds.whole.replicas[:2])
    _replace(cluster, *rounds.whole.replicas[:2])
    rounds.conclude()


def doomed(job: Job, groups: list[Group]) -> tuple[Group, tuple[str, ...]]:
    """A group of the first circuit, and three of its replicas that its files can best spare."""
    stored_on = set(job.details()[job.names[0]]["stored_on"])
    trios = ((each, trio) for each in groups for trio in itertools.combinations(each.replicas, 3))
    return min(trios, key=lambda choice: len(stored_on.intersection(choice[1])))


def _move(
    trial: Trial,
    cluster: Cluster,
    rounds: Rounds,
    groups: list[Group],
    least_rounds: int,
    orphan: bool = False,
) -> None:
    victim, dead = doomed(rounds.job, groups)
    time.sleep(1)
    cluster.kill(*dead)
    start = trial.record.now()

    def is_left_behind() -> bool:
        is_cut_anew = bool(rounds.current) and victim.id not in rounds.current
        return is_cut_anew or set(dead).isdisjoint(cluster.client.seats().get(victim.id, dead))

    trial.record.wait("new replicas, or a new round", is_left_behind)
    moved = trial.record.now()
    if orphan:
        rounds.wait_for_deadline()
    else:
        rounds.job.finish()
    rounds.job.fetch()
    victim.best()
    trial.record.add("moved", start, circuit=victim.name, whole=rounds.whole.name, moved=moved)
    cluster.start(*dead)
    cluster.client.wait_until_ready()
    rounds.conclude(least_rounds)
