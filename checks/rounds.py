"""Follows a circuit through its rounds: its one best, and every region that `status` shows."""

import random
import time
from collections.abc import Sequence

from checks.cluster import Cluster
from checks.group import Group
from checks.job import Job
from checks.record import Json
from checks.trial import Trial


class Rounds:
    """For the first circuit of a job that has started."""

    def __init__(self, trial: Trial, cluster: Cluster, job: Job, pause_seconds: float = 1) -> None:
        self._trial, self._cluster, self.job = trial, cluster, job
        self._chance = random.Random(trial.seed)
        for group in job.groups:
            group.best_address = group.id
        self.whole = job.groups[0]
        self.whole.watch()
        job.follow()
        self.regions: dict[str, Group] = {}
        self.current: list[str] = []
        """The IDs of the regions that were last seen being searched."""
        self._look()
        self._stops = [
            cluster.client.repeat(self._read_regions, pause_seconds),
            cluster.client.repeat(self.whole.best, pause_seconds / 4),
        ]

    def first_regions(self) -> list[Group]:
        self._trial.record.wait("the circuit is cut", lambda: self.regions)
        return list(self.regions.values())

    def wait_for_cutting(self) -> None:
        """Returns the moment that a node has a folder for another group: a round is being made."""
        self._cluster.wait_for_a_group(self._cluster.group_folders() | set(self.regions))
        self._trial.record.add("figure", what=f"the fault came at {self.job.elapsed():.1f} s")

    def wait_for_successor(self, group: Group, lost: Sequence[str]) -> None:
        def has_moved() -> bool:
            return set(lost).isdisjoint(self._cluster.client.seats().get(group.id, lost))

        self._trial.record.wait("the group has new replicas", has_moved)

    def owner_and_replica(self) -> list[str]:
        """The circuit's owner, and the first other replica of its first region."""
        return list(dict.fromkeys([self.job.owner(), *self.whole.replicas]))[:2]

    def wait_for_deadline(self) -> None:
        time.sleep(max(0, self.job.seconds + 2 - self.job.elapsed()))

    def conclude(self, least_rounds: int = 1) -> None:
        """Once all is healed and the job is over."""
        for stop in self._stops:
            stop()
        self.job.wait()
        self._look()
        for group in (*self.regions.values(), *self.job.groups):
            group.settle()
        with self._trial.window("long after the job", self._cluster.nodes):
            self.job.fetch()
            self.job.export(self.whole)
            self.whole.best()
        name = self.job.names[0]
        self._trial.record.add("rounds", job=self.job.name, name=name, least=least_rounds)

    def _look(self) -> None:
        circuits: list[Json] = self._cluster.client.status()["circuits"]
        for regions in (each["regions"] for each in circuits if each["group"] == self.whole.id):
            for region in (each for each in regions if each["group"] not in self.regions):
                id_, name = region["group"], f"{region['name']} {region['group'][:6]}"
                self.regions[id_] = Group(self._cluster.client, name, id_, region["replicas"])
            self.current = [region["group"] for region in regions] or self.current

    def _read_regions(self) -> None:
        self._look()
        for group in map(self.regions.__getitem__, self.current):
            group.contents(self._chance.choice(group.replicas))
            group.best()
