"""Every circuit gets its turn: in a large batch, in a huge one, and in a job that comes late."""

import random
import time

from checks.cluster import BOTH, SEARCHES, STORES
from checks.job import Job
from checks.outing import HEAD, tiny_circuit
from checks.trial import Trial

HUGE = 700
"""Of more than 512 circuits, the smaller ones end early."""


def owners_lost(trial: Trial) -> None:
    """Two of four workers that store nothing are lost, and a large circuit could occupy the rest.

    Control has yet to notice, and gives them circuits to own.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 4)
    job = Job(cluster.client, "job", trial.seed, [100_000], 40)
    for number in range(150):
        job.add(f"t{number:03}.qasm", tiny_circuit(number))
    dead, frozen = trial.chance.sample(cluster.nodes[5:], 2)
    cluster.kill(dead)
    job.launch()
    trial.record.wait("the job has an ID", job.id, 0.01)
    cluster.pause(frozen)
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")


def late_job(trial: Trial) -> None:
    """Three short jobs come in turn while both workers have long stays in a job of 20 minutes."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    long = Job(cluster.client, "long", trial.seed, [5_000], 1_200, small=False)
    long.start()
    time.sleep(20)
    for number in range(1, 4):
        short = Job(cluster.client, f"short{number}", trial.seed + number, [2_000], 10)
        short.launch()
        short.finish()
        trial.record.add("served", job=short.name, command="optimize")
        time.sleep(5)
    long.kill_client()
    long.fetch()
    trial.record.add("served", job=long.name, command="fetch")


def small_circuit(chance: random.Random, length: int) -> str:
    """Any search cancels its first pair, and a longer one finds more."""
    gates = ["cx q[0],q[1];"] * 2
    for _ in range(length):
        a, b = chance.sample(range(5), 2)
        gates.append(chance.choice([f"cx q[{a}],q[{b}];"] * 4 + [f"t q[{a}];", f"h q[{a}];"]))
    return HEAD + "qreg q[5];\n" + "\n".join(gates) + "\n"


def huge_batch(trial: Trial) -> None:
    """A node dies in mid-job. No circuit may end before its turn, or as fresh while it gains."""
    cluster = trial.cluster([BOTH] * 6)
    job = Job(cluster.client, "job", trial.seed, [20_000], 45)
    for number in range(HUGE):
        job.add(f"s{number:03}.qasm", small_circuit(trial.chance, trial.chance.randrange(20, 200)))
    job.launch()
    time.sleep(job.seconds / 2)
    cluster.kill(victim := trial.chance.choice(cluster.nodes))
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")
    cluster.start(victim)
    cluster.client.wait_until_ready()
    job.wait()
    with trial.window("long after the job", cluster.nodes):
        job.fetch()
    trial.record.add("last word", job=job.name)
