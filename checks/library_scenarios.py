"""Jobs with several rule libraries, which a node keeps once for all of its circuits."""

import re
import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from checks.cluster import SEARCHES, STORES
from checks.job import Job
from checks.program import Word
from checks.rounds import Rounds
from checks.trial import Trial
from checks.workload import LIBRARY

SMALL_CIRCUITS = 100


def routed(trial: Trial) -> None:
    """Routed circuits on `cz`, on `ecr` and under a user's few rules, all of which need lemmas.

    The first is cut into regions. Two disks and a worker are lost, a client is killed, and then
    every node restarts. The few rules need gain only once they are completed.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 5)
    own, whole = trial.folder / "own.rules", trial.folder / "whole.rules"
    own.write_text(LIBRARY)
    cluster.client.program.must("rules", "complete", own, "--out", whole)
    client, seed, cut = cluster.client, trial.seed, ("--regions", 3)
    jobs = [
        Job(client, "cz", seed, [50_000], 45, options=cut, rules="rz-sx-x-cz", routed=True),
        Job(client, "ecr", seed + 1, [15_000], 45, rules="rz-sx-x-ecr", routed=True),
        Job(client, "whole", seed + 3, [5_000], 45, rules=whole, routed=True),
        Job(client, "own", seed + 2, [5_000], 45, rules=own, routed=True),
    ]
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.start, jobs))
    rounds, orphan = Rounds(trial, cluster, jobs[0]), jobs[1]
    orphan.groups[0].watch()
    victims = [*orphan.groups[0].replicas[:2], cluster.nodes[-1]]
    cluster.kill(*victims)
    cluster.wipe(*victims)
    orphan.kill_client()
    time.sleep(5)
    cluster.start(*victims)
    client.wait_until_ready()
    orphan.fetch()
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    client.wait_until_ready()
    for job in (jobs[0], *jobs[2:]):
        job.finish()
    rounds.wait_for_deadline()
    rounds.conclude()
    for job in jobs:
        job.fetch()
    for job in jobs[:-1]:
        trial.record.add("served", job=job.name, command="fetch")


def mixed(trial: Trial, options: Sequence[Word] = (), rules: Word | None = None) -> None:
    """One batch has every kind of circuit, each cut into regions. Two nodes die for good."""
    cluster = trial.cluster([STORES] * 6 + [SEARCHES] * 4)
    options = ("--regions", 2, *options)
    job = Job(cluster.client, "job", trial.seed, [20_000], 45, options=options, rules=rules)
    job.generate("routed.qasm", "--family", "routed", "--gates", 5_000, "--seed", trial.seed)
    routed = (job.inputs / "routed.qasm").read_text()
    for gate in ("cz", "ecr", "cx"):
        job.add(f"device-{gate}.qasm", _on_a_device(routed, gate))
    job.add("syndromes.qasm", _syndrome_extraction(rounds=200))
    job.start()
    job.groups[0].watch()
    dead = trial.chance.sample(job.groups[0].replicas, 2)
    cluster.kill(*dead)
    job.finish()
    job.fetch()
    cluster.wipe(*dead)
    cluster.start(*dead)
    cluster.client.wait_until_ready()
    with trial.window("whole", cluster.nodes):
        job.fetch()
    trial.record.add("served", job=job.name, command="optimize")


def _on_a_device(text: str, gate: str) -> str:
    """A circuit in `rz`, `sx` and `gate`, with the qubits and the pairs of `text`."""
    lines = re.findall(r"^(?:OPENQASM|include|qreg).*", text, re.MULTILINE)
    for index, (a, b) in enumerate(re.findall(r"^cx (\S+), ?(\S+);", text, re.MULTILINE)):
        lines += [f"{gate} {a},{b};"] * (1 if index % 10 else 3)
        lines += [f"rz(pi/4) {a};", f"sx {b};"]
    return "\n".join(lines)


def _syndrome_extraction(rounds: int) -> str:
    """A repetition code, with two `cx` that cancel before each round."""
    head = 'OPENQASM 2.0; include "qelib1.inc"; qreg d[3]; qreg a[2]; creg c[2];\n'
    checks = "".join(f"cx d[{i + j}],a[{i}]; " for i in range(2) for j in range(2))
    return head + rounds * f"t d; cx d[0],d[1]; cx d[0],d[1]; {checks}measure a -> c; reset a;\n"


def lost(trial: Trial) -> None:
    """A hundred small circuits share a library with a job that is deleted.

    Then only one node has it whole, and in the end that node loses its disk.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    deleted = Job(cluster.client, "deleted", trial.seed + 1, [], 5)
    deleted.start()
    job = Job(cluster.client, "job", trial.seed, [1_000] * SMALL_CIRCUITS, 20)
    job.start()
    deleted.finish()
    deleted.delete()
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")
    groups = trial.chance.sample(job.groups, 5)
    for group in groups:
        group.contents(group.replicas[0])

    sound, *harmed = trial.chance.sample(cluster.nodes[:5], 5)
    cluster.kill(*cluster.nodes)
    for node in harmed[:2]:
        shutil.rmtree(cluster.file(node, "libraries"))
    for node in harmed[2:]:
        files = list(cluster.file(node, "libraries").iterdir())
        assert files, "a node keeps its libraries in this folder"
        for file in files:
            file.write_bytes(trial.chance.randbytes(file.stat().st_size))
    trial.record.add("fault", action="lose the libraries", nodes=harmed)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    cluster.kill(*cluster.nodes)
    cluster.wipe(sound)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    for group in groups:
        group.settle()
    with trial.window("long after the job", cluster.nodes):
        job.fetch()
