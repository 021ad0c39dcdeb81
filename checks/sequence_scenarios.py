"""Faults and an operator's steps in turn, none of which loses a disk that the promises need."""

import shutil
import threading
import time

from checks.cluster import SEARCHES, STORES, Cluster
from checks.job import Job
from checks.load import Load
from checks.outing import HEAD
from checks.service_scenarios import conclude, finished_job
from checks.trial import Trial

WHOLE = ("--regions", 1)
NO_REPAIR = 3_600
ASLEEP_SECONDS = 12
"""A finished job's replicas have closed by then."""
PAIRS = 20


def members_lost(trial: Trial) -> None:
    """Every node starts without its file `member`, as a node's advice on old keys has it."""
    cluster = trial.cluster([STORES] * 5, repair_seconds=5)
    load = Load(cluster.client, trial.seed, 30)
    load.wait_for_save()
    load.rest()
    cluster.stop()
    for node in cluster.nodes:
        cluster.file(node, "member").unlink()
        trial.record.add("fault", action="remove member", node=node)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_whole()
    load.resume()
    load.wait_for_save()
    load.finish()


def folders_removed_in_turn(trial: Trial) -> None:
    """After a restart, each node loses a finished job's folders as soon as `status` allows it."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    job = finished_job(trial, cluster.client, "job")
    time.sleep(ASLEEP_SECONDS)
    cluster.restart()
    cluster.client.wait_until_whole()
    for node in cluster.nodes[:5]:
        for folder in list(cluster.file(node, "groups").iterdir()):
            shutil.rmtree(folder)
        trial.record.add("fault", action="remove its groups", node=node)
        cluster.client.wait_until_whole()
    job.fetch()


def _isolate(cluster: Cluster, nodes: list[str], later: list[str]) -> None:
    """Parts them from the other nodes, and from those that join `later`. The client reaches all."""
    cluster.partition(nodes, sorted({*cluster.nodes, *later}.difference(nodes)))


def _heal_after_the_deadline(trial: Trial, cluster: Cluster, job: Job) -> None:
    job.wait_in_vain()
    cluster.partition()
    cluster.client.wait_until_whole()
    conclude(trial, job)


def partitions_in_turn(trial: Trial) -> None:
    """Two replicas miss a circuit's gain. Then only they are in reach, until after the deadline."""
    roles = [STORES] * 9 + [SEARCHES] * 2
    cluster = trial.cluster(roles, namespaces=True, late=2, repair_seconds=NO_REPAIR)
    job = Job(cluster.client, "job", trial.seed, [5_000], 45, small=False, options=WHOLE)
    job.submit()
    job.wait_until_listed()
    owner, replicas = job.owner(), job.groups[0].replicas
    behind, workers = [node for node in replicas if node != owner][-2:], ["n9", "n10"]
    _isolate(cluster, behind, workers)
    for _ in workers:
        cluster.join_unlisted("--no-store")
    job.wait_until_gained()
    _isolate(cluster, sorted({owner, *replicas, *workers}.difference(behind)), [])
    _heal_after_the_deadline(trial, cluster, job)


def majority_cut_off(trial: Trial) -> None:
    """Three replicas confirm diffs while cut off from the rest, until after the deadline."""
    cluster = trial.cluster([STORES] * 9, namespaces=True, repair_seconds=NO_REPAIR)
    job = Job(cluster.client, "job", trial.seed, [], 45, small=False, options=WHOLE)
    pairs = "".join(f"cx q[{2 * n}],q[{2 * n + 1}];\n" * 2 for n in range(PAIRS))
    job.add("pairs.qasm", f"{HEAD}qreg q[{2 * PAIRS}];\n{pairs}")
    job.submit()
    job.wait_until_listed()
    group, owner = job.groups[0], job.owner()
    # The input's ID, as docs/proof-format.md places it.
    root = job.fetch()[0].with_suffix(".proof").read_bytes()[31:47].hex()
    three = [node for node in group.replicas if node != owner][:3]
    _isolate(cluster, three, [])
    saved = group.cancel_pairs(root, PAIRS // 2, three[0])
    trial.record.add("owed", circuit=group.name, two_qubit=2 * (PAIRS - saved))
    _heal_after_the_deadline(trial, cluster, job)


def fetches_in_a_takeover(trial: Trial) -> None:
    """Clients fetch while the successor of a killed owner checks its way to the reported best."""
    cluster = trial.cluster([STORES] * 7 + [SEARCHES] * 3, repair_seconds=NO_REPAIR)
    job = Job(cluster.client, "job", trial.seed, [300_000], 600, small=False)
    job.submit()
    job.wait_until_gained()
    for _ in range(3):
        time.sleep(5)
        owner = job.owner()
        cluster.kill(owner)
        trial.record.wait("another owner", lambda: job.owner() != owner, 0.03)  # noqa: B023
        clients = [threading.Thread(target=job.fetch) for _ in range(4)]
        for client in clients:
            client.start()
            time.sleep(0.15)
        for client in clients:
            client.join()
        cluster.start(owner)
        cluster.client.wait_until_ready()
    job.stop()
    job.fetch()


def owner_lost_as_the_search_ends(trial: Trial) -> None:
    """`--min-gain` has ended a long search, and the owner dies as it writes the result."""
    cluster = trial.cluster([STORES] * 7 + [SEARCHES] * 2)
    options = (*WHOLE, "--min-gain", 10_000_000)
    job = Job(cluster.client, "job", trial.seed, [], 1_200, small=False, options=options)
    job.generate("c0.qasm", "--gates", 100_000, "--family", "arithmetic", "--seed", trial.seed)
    job.submit()
    owner = job.owner()

    def is_writing() -> bool:
        """An owner stages the proof from the start, and the circuit once the search has ended."""
        staged = cluster.file(owner, "staging").glob("*")
        return sum(".owner." not in each.name for each in staged) > 1

    trial.record.wait("the owner writes its result", is_writing, 0.001)
    cluster.kill(owner)
    cluster.start(owner)
    trial.record.wait("the job ends", lambda: job.progress().get("state") == "finished", 0.5)
    conclude(trial, job)
    trial.record.add("thrifty", job=job.name)
