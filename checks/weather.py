"""Seeded random faults, within the limit of two lost disks at a time."""

import random

from checks.cluster import Cluster
from checks.network import CLIENT


class Weather:
    """Needs a cluster in namespaces."""

    def __init__(self, cluster: Cluster, chance: random.Random) -> None:
        self._cluster, self._chance = cluster, chance
        self._dead: set[str] = set()
        self._paused: set[str] = set()
        self._backed_up: list[str] = []

    def lose_two_disks(self) -> None:
        """Only in a calm, when every earlier loss has been made good."""
        cluster = self._cluster
        stopped = self._chance.sample(cluster.others(self._backed_up), 2)
        self._dead = {*stopped, *self._backed_up}
        cluster.kill(*sorted(self._dead))
        if self._backed_up:
            cluster.roll_back(*self._backed_up)
            self._backed_up = []
        else:
            cluster.back_up(*stopped)
            cluster.wipe(*stopped)
            self._backed_up = stopped

    def change(self) -> None:
        cluster, chance = self._cluster, self._chance
        running = cluster.others(self._dead | self._paused)
        some = chance.sample(running, min(len(running), chance.randint(1, 3)))
        match chance.choice(["kill", "start", "start", "pause", "resume", "part", "heal"]):
            case "kill":
                cluster.kill(*some)
                self._dead.update(some)
            case "start":
                self._start()
            case "pause":
                cluster.pause(*some)
                self._paused.update(some)
            case "resume":
                self._resume()
            case "part":
                hosts = chance.sample([CLIENT, *cluster.nodes], len(cluster.nodes))
                cut = chance.randrange(1, len(hosts))
                cluster.partition(hosts[:cut], hosts[cut:], one_way=chance.random() < 0.5)
            case "heal":
                cluster.partition()

    def calm(self) -> None:
        self._cluster.partition()
        self._resume()
        self._start()
        self._cluster.client.wait_until_ready()

    def _start(self) -> None:
        self._cluster.start(*sorted(self._dead))
        self._dead.clear()

    def _resume(self) -> None:
        self._cluster.resume(*sorted(self._paused))
        self._paused.clear()
