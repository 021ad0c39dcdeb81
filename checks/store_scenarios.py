"""Faults of the replicas, under a load of diffs and beside a real job."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from checks.client import Client
from checks.cluster import SEARCHES, STORES, Cluster
from checks.disk import Disk
from checks.job import Job
from checks.load import Load
from checks.network import CLIENT
from checks.trial import Trial
from checks.weather import Weather

PLANNED_SECONDS = 150
DISK_BYTES = 1 << 28


class Siege:
    """Five replicas and two workers. All circuits are on the same five, so all suffer alike."""

    def __init__(self, trial: Trial, namespaces: bool) -> None:
        self.trial = trial
        self.cluster: Cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2, namespaces=namespaces)
        self.load = Load(self.cluster.client, trial.seed, PLANNED_SECONDS)
        self.replicas = self.load.group.replicas
        sizes, seconds = ([40_000, 5_000], 60) if trial.full else ([8_000], 20)
        self.job = Job(self.cluster.client, "job", trial.seed, sizes, seconds)
        self.job.start()
        self.job.follow()
        self.job.groups[0].watch()
        self._seconds = 4 if trial.full else 1
        self.load.wait_for_save()

    def pick(self, count: int) -> list[str]:
        return self.trial.chance.sample(sorted(self.replicas), count)

    def go_on_without(self, name: str, nodes: list[str]) -> list[str]:
        """Holds a fault that three replicas outlast. Returns the holders of a diff saved in it."""
        with self.trial.window(name, self.cluster.others(nodes), seconds=self._seconds):
            self.load.wait_for_save()
            return self.load.wait_for_save()

    def stall(self, name: str, *sides: list[str]) -> None:
        """Holds a fault that leaves no three replicas together."""
        with self.trial.window(name, *sides, seconds=self._seconds):
            self.load.group.best()

    def recover(self, *stopped: str) -> None:
        self.cluster.start(*stopped)
        self.cluster.client.wait_until_ready()
        self.load.wait_for_save()

    @contextmanager
    def blackout(self) -> Iterator[None]:
        """Every node is dead meanwhile. The record has it last until they save again."""
        start = self.trial.record.now()
        self.cluster.kill(*self.cluster.nodes)
        yield
        self.recover(*self.cluster.nodes)
        self.trial.record.add("blackout", start)

    def destroy_two(self, holders: list[str]) -> list[str]:
        victims = self.trial.chance.sample(sorted(holders), 2)
        self.cluster.kill(*victims)
        self.cluster.wipe(*victims)
        return victims


def crashes(trial: Trial) -> None:
    """Kills, pauses, lost and old disks, and a restart of every node."""
    siege = Siege(trial, namespaces=False)
    cluster = siege.cluster

    old = [siege.replicas[0], trial.chance.choice(siege.replicas[1:])]
    cluster.kill(*old)
    cluster.back_up(*old)
    siege.go_on_without("two killed", old)
    siege.recover(*old)

    paused = siege.pick(3)
    cluster.pause(*paused)
    siege.stall("three paused", cluster.others(paused))
    cluster.resume(paused.pop())
    holders = siege.go_on_without("two paused", paused)
    victims = siege.destroy_two(holders)
    cluster.resume(*paused)
    siege.go_on_without("two of three holders destroyed", victims)
    siege.recover(*victims)

    cluster.kill(*old)
    cluster.roll_back(*old)
    siege.recover(*old)

    with siege.blackout():
        pass

    with siege.blackout():
        wiped, damaged = siege.pick(2)
        cluster.wipe(wiped)
        cluster.damage(damaged)
    if trial.full:
        siege.job.groups[0].wait_for_new_best()
    conclude(siege.load, siege.job)


def partitions(trial: Trial) -> None:
    """Two-way and one-way partitions, and the loss of the only holders but one."""
    siege = Siege(trial, namespaces=True)
    cluster = siege.cluster

    few = siege.replicas[:2]
    cluster.partition(few, cluster.others(few))
    siege.go_on_without("two parted, the client reaches all", few)
    cluster.partition()
    siege.recover()

    a, b, c, d, e = siege.pick(5)
    cluster.partition([a, b], [c, d], [e])
    siege.stall("no three together", [a, b], [c, d], [e])
    cluster.partition()
    siege.recover()

    mute = siege.pick(2)
    cluster.partition(mute, [CLIENT, *cluster.others(mute)], one_way=True)
    siege.go_on_without("two cannot send", mute)
    cluster.partition()
    siege.recover()

    deaf = siege.replicas[:2]
    cluster.partition(cluster.others(deaf), deaf, one_way=True)
    siege.go_on_without("two hear only the client", deaf)
    cluster.partition()
    siege.recover()

    away = siege.pick(2)
    cluster.partition(away, [CLIENT, *cluster.others(away)])
    victims = siege.destroy_two(siege.go_on_without("two cut off", away))
    cluster.start(*victims)
    siege.stall("one holder and two empty disks", away, cluster.others(away + victims))
    cluster.partition()
    siege.recover()
    conclude(siege.load, siege.job)


def four_of_five(trial: Trial) -> None:
    """Every node dies, and one stays away. The second time, it alone has some saved diffs.

    The third time, a new job must be refused until `cluster recover`, and then be served: five
    voters cannot do without one after a blackout. `blackout-of-eight` needs no operator.
    """
    siege = Siege(trial, namespaces=False)
    cluster, (absent,) = siege.cluster, siege.pick(1)
    cluster.cut_power(*cluster.nodes)
    _go_on_stale(siege, absent)
    cluster.wipe(absent)
    siege.recover(absent)
    trial.record.wait("a fresh read", lambda: siege.load.group.best().get("stale") is False)

    absent, *others = siege.pick(5)
    old, behind = others[:2], others[2:]
    cluster.kill(*old)
    cluster.back_up(*old)
    siege.recover(*old)
    cluster.kill(*behind)
    siege.go_on_without("two killed", behind)
    cluster.kill(*cluster.others(behind))
    cluster.roll_back(*old)
    _go_on_stale(siege, absent)
    siege.recover(absent)
    conclude(siege.load, siege.job)

    # A running job's workers may stay with their tiles for longer than this job lasts.
    cluster.cut_power(*cluster.nodes)
    cluster.start(*cluster.others([absent]))
    trial.record.wait("the four answer", lambda: all(map(siege.load.group.digest, others)))
    Job(cluster.client, "refused", trial.seed, [], 10).submit(possible=False)
    words = ("cluster", "recover", "--cluster", cluster.client.program.cluster_file)
    cluster.client.answer("a recovery", *words, possible=True)
    newcomer = Job(cluster.client, "newcomer", trial.seed + 1, [5_000], 10)
    newcomer.start()
    newcomer.finish()
    trial.record.add("served", job=newcomer.name, command="optimize")
    cluster.start(absent)
    cluster.client.wait_until_ready()
    newcomer.fetch()


def _go_on_stale(siege: Siege, absent: str) -> None:
    cluster, record = siege.cluster, siege.trial.record
    start, four = record.now(), sorted(set(siege.replicas) - {absent})
    cluster.start(*cluster.others([absent]))
    siege.go_on_without("four of five", [absent])
    record.wait("the four answer", lambda: all(map(siege.load.group.digest, four)))
    siege.job.fetch()
    advice = cluster.client.status().get("advice")
    circuits = [group.name for group in (siege.load.group, *siege.job.groups)]
    record.add("absence", start, node=absent, circuits=circuits, advice=advice)


def disks_full(trial: Trial) -> None:
    """The disks of two replicas fill, and then those of all five. Each node must stop."""
    siege = Siege(trial, namespaces=False)
    cluster = siege.cluster
    disks = {n: Disk(trial.folder / n, DISK_BYTES, trial.cleanup) for n in siege.replicas}
    cluster.kill(*disks)
    for node, disk in disks.items():
        cluster.move_data(node, disk.folder)
    siege.recover(*disks)
    for number, full in enumerate((siege.pick(2), siege.replicas)):
        # A new job must write to every disk, however much the logs have written ahead.
        newcomer = Job(cluster.client, f"newcomer{number}", trial.seed + 1 + number, [], 20)
        for node in full:
            disks[node].fill()
        newcomer.launch()
        trial.record.wait("the nodes stop", partial(_enough_failed, cluster, full))
        if len(full) == 2:
            siege.go_on_without("two disks full", full)
        for node in full:
            disks[node].free()
        stop_reviving = cluster.client.repeat(partial(cluster.revive, *full), 0.5)
        siege.recover()
        newcomer.finish()
        stop_reviving()
    conclude(siege.load, siege.job)


def _enough_failed(cluster: Cluster, full: list[str]) -> bool:
    """Once three have stopped, the others may have nothing more to write."""
    return sum(map(cluster.has_failed, full)) >= min(3, len(full))


def storm(trial: Trial) -> None:
    """Random faults that overlap each other, catching up, and the job's deadline."""
    cluster = trial.cluster([STORES] * 7 + [SEARCHES] * 2, namespaces=True)
    load = Load(cluster.client, trial.seed, PLANNED_SECONDS)
    job = Job(cluster.client, "job", trial.seed, [30_000, 5_000], 30)
    job.start()
    job.groups[0].watch()
    stop_reading = job.groups[0].keep_reading(2)
    weather = Weather(cluster, trial.chance)
    for _ in range(4):
        weather.lose_two_disks()
        for _ in range(14):
            weather.change()
            time.sleep(trial.chance.expovariate(2))
        weather.calm()
        load.wait_for_save()
    stop_reading()
    conclude(load, job)


def observe(client: Client, seed: int, seconds: int) -> None:
    """Loads a cluster that someone else harms, and must heal by the end."""
    load = Load(client, seed, seconds, salt=time.time_ns() // 10**6 % 10**9)
    job = Job(client, "job", seed, [100_000, 20_000, 5_000], seconds)
    job.start()
    job.groups[0].watch()
    time.sleep(max(0, seconds - job.elapsed()))
    client.wait_until_ready()
    conclude(load, job)


def conclude(load: Load, job: Job) -> None:
    load.finish()
    job.finish()
    job.wait()
    job.groups[0].settle()
    job.fetch()
