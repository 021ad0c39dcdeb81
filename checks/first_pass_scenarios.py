"""Faults in a job's first seconds, when a few workers hold all of its one circuit."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from checks.cluster import SEARCHES, STORES, Cluster
from checks.job import Job
from checks.network import CLIENT
from checks.trial import Trial

ONE_TILE, TWO_TILES = 250_000, 500_000
"""Gates. A first pass has tiles of up to 290,000."""
WORKERS = 3
HOLDER_SECONDS = 0.3
"""A lead in processor time that marks the holder of a tile, while some worker has none."""
TRIES_PER_GATE = 10
"""About what a first pass takes."""
ANY_PAIR = ("--coupling", "all")
"""On its own pairs the circuit would be routed anew, and ten tries a gate would be no yardstick."""

Harm = Callable[[Cluster, str], None]


class FirstPass:
    """A job on a routed circuit, whose first pass removes most of it. Ready once that has begun."""

    def __init__(self, trial: Trial, gates: int, seconds: int) -> None:
        self._record, self._gates, name = trial.record, gates, f"{gates}-gates"
        self.cluster = trial.cluster([STORES] * 5 + [SEARCHES] * WORKERS, name, namespaces=True)
        self._yardsticks = [each for each in (trial.binary, trial.old_binary) if each]
        self.workers = self.cluster.nodes[5:]
        client = self.cluster.client
        self.job = Job(client, name, trial.seed, [], seconds, small=False, options=ANY_PAIR)
        self.job.generate("c0.qasm", "--gates", gates, "--family", "routed", "--seed", trial.seed)
        self.cluster.pause(*self.workers)  # `status` takes longer to list a job than a first pass.
        self.job.start()
        self.group = self.job.groups[0]
        self.group.watch()
        self.holder = self._resume_until_one_leads()

    def _resume_until_one_leads(self) -> str:
        idle = {node: self.cluster.processor_seconds(node) for node in self.workers}
        self.cluster.resume(*self.workers)

        def used(node: str) -> float:
            return self.cluster.processor_seconds(node) - idle[node]

        def one_leads() -> bool:
            return max(map(used, self.workers)) - min(map(used, self.workers)) > HOLDER_SECONDS

        self._record.wait("a worker holds a tile", one_leads, poll_seconds=0.01)
        return max(self.workers, key=used)

    def note_fault(self) -> None:
        best = self.group.watched.get("cost") or "the bare input"
        when = f"{self.job.name}: the fault came at {self.job.elapsed():.1f} s"
        self._record.add("figure", what=f"{when}, when the best was {best}")

    def conclude(self) -> None:
        """The yardstick is what one undisturbed core leaves, in this build or a better release."""
        self.job.finish()
        left = min(self._left_by(*each) for each in enumerate(self._yardsticks))
        self._record.add("first pass", job=self.job.name, two_qubit=left)
        self.cluster.stop()

    def _left_by(self, number: int, binary: Path) -> int:
        out, tries = self.job.out.with_name(f"yardstick{number}"), TRIES_PER_GATE * self._gates
        words = ("optimize", self.job.inputs, "--out", out, "--tries", tries, "--json", *ANY_PAIR)
        program = replace(self.cluster.client.program, words=[binary])
        return int(program.must(*words).json()["totals"]["two_qubit_after"])


def cut_off(cluster: Cluster, node: str) -> None:
    cluster.partition([node], [*cluster.others([node]), CLIENT])


def holder_lost(harm: Harm, trial: Trial) -> None:
    """A worker is lost for good in the middle of its first pass."""
    _lose(trial, harm, lambda first_pass: first_pass.holder)


def extractor_lost(harm: Harm, trial: Trial) -> None:
    """The extractor is lost for good, with the leases of the first pass."""
    _lose(trial, harm, lambda first_pass: first_pass.group.replicas[0])


def _lose(trial: Trial, harm: Harm, victim: Callable[[FirstPass], str]) -> None:
    for gates in (ONE_TILE, TWO_TILES):
        first_pass = FirstPass(trial, gates, seconds=30)
        harm(first_pass.cluster, victim(first_pass))
        first_pass.note_fault()
        first_pass.conclude()
