"""Faults that a job must outlast."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.job import Job
from checks.network import CLIENT
from checks.trial import Trial

CUT_OFF_SECONDS = 60
OPENER_SECONDS = 0.5
"""A lead in processor time that marks the opener."""


def failover(trial: Trial) -> None:
    """Two batches at once. An extractor and a client are killed, and a node joins."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 3 + [BOTH], late=1)
    sizes, seconds = ([300_000, 10_000], 35) if trial.full else ([60_000], 25)
    kept = Job(cluster.client, "kept", trial.seed, sizes, seconds)
    orphan = Job(cluster.client, "orphan", trial.seed + 1, [sizes[0] // 2], seconds)
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.start, (kept, orphan)))
    orphan.kill_client()
    group = kept.groups[0]
    group.watch()
    orphan.groups[0].watch()
    group.wait_for_new_best()

    harms = {"killed": cluster.kill} | ({"frozen": cluster.pause} if trial.full else {})
    for extractor, (how, harm) in zip(group.replicas, harms.items(), strict=False):
        group.time_failover(how, partial(harm, extractor))

    trial.record.add("join", node=cluster.join(), job=kept.name)
    orphan.fetch()
    orphan.groups[0].wait_for_new_best()
    kept.finish()
    orphan.fetch()
    kept.fetch()


def _job_with_a_victim(trial: Trial, workers: int, seconds: int) -> tuple[Cluster, Job, list[str]]:
    """Starts a job, and picks three of its first circuit's replicas that the fewest others need."""
    cluster = trial.cluster([STORES] * 9 + [SEARCHES] * workers)
    sizes = [30_000] * 5 if trial.full else [5_000] * 3
    job = Job(cluster.client, "job", trial.seed, sizes, seconds)
    job.start()
    victim = job.groups[0]
    victim.watch()
    trial.record.wait("a first best", lambda: victim.watched.get("selection"))

    seats = cluster.client.seats().values()

    def harmed(nodes: tuple[str, ...]) -> int:
        return sum(set(nodes) <= set(replicas) for replicas in seats)

    _note_custody(trial, cluster, job)
    return cluster, job, list(min(itertools.combinations(victim.replicas, 3), key=harmed))


def _note_custody(trial: Trial, cluster: Cluster, job: Job) -> None:
    """Records the nodes that each circuit needs in order to finish."""
    job.follow()
    control = cluster.control()
    for name, detail in job.details().items():
        nodes = {key: detail[key] for key in ("owner", "stored_on")}
        nodes |= {key: control[key] for key in ("leader", "voters")}
        trial.record.add("custody", circuit=f"{job.name}/{name}", **nodes)


def _finish_without(trial: Trial, cluster: Cluster, job: Job, silent: list[str]) -> None:
    cluster.pause(*silent)
    with trial.window("three unreachable", cluster.others(silent)):
        if job.seconds - job.elapsed() > 5:
            for group in job.groups:
                group.best()
        job.finish()
        cluster.client.status()
    cluster.resume(*silent)
    _fetch_once_healed(trial, cluster, job)


def _fetch_once_healed(trial: Trial, cluster: Cluster, job: Job) -> None:
    cluster.client.wait_until_ready()
    job.wait()
    with trial.window("long after the job", cluster.nodes):
        job.fetch()


def three_unreachable(trial: Trial) -> None:
    """Three of one circuit's five replicas fall silent early, until after the deadline."""
    workers, seconds = (3, 30) if trial.full else (1, 15)
    cluster, job, silent = _job_with_a_victim(trial, workers, seconds)
    time.sleep(1)
    _finish_without(trial, cluster, job, silent)


def files_unreachable(trial: Trial) -> None:
    """The same befalls three of the five nodes on which the results are to be saved."""
    cluster, job, _ = _job_with_a_victim(trial, workers=2, seconds=30)
    _finish_without(trial, cluster, job, job.details()[job.names[0]]["stored_on"][:3])


def unreachable_late(trial: Trial, seconds_left: float) -> None:
    """Three replicas fall silent so late that control has no time to count the nodes as down."""
    cluster, job, silent = _job_with_a_victim(trial, workers=1, seconds=15)
    time.sleep(max(0, job.seconds - seconds_left - job.elapsed()))
    _finish_without(trial, cluster, job, silent)


def orphan_early(trial: Trial) -> None:
    """The client is killed as soon as it names the job, maybe before it has sent every input."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    job = Job(cluster.client, "job", trial.seed, [2_000_000, 5_000], 30)
    job.launch()
    trial.record.wait("the job has an ID", job.id)
    job.kill_client()
    trial.record.add("cut short", job=job.name, id=job.id())
    time.sleep(5)
    cluster.client.status()
    job.fetch()


def orphan_midway(trial: Trial) -> None:
    """Clients are killed while they send their inputs. What did arrive must be searched.

    Small inputs may all arrive at once or not at all. So further clients also have a large one to
    read, and are killed ever later until something has arrived.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 3)
    jobs = []

    def orphan(seconds: float, *large: int) -> Job:
        job = Job(cluster.client, f"after {seconds} s", trial.seed, [3_000] * 8 + [*large], 40)
        jobs.append(job)
        job.launch()
        trial.record.wait("the job has an ID", job.id, poll_seconds=0.001)
        time.sleep(seconds)
        job.kill_client()
        trial.record.add("cut short", job=job.name, id=job.id())
        return job

    for seconds in (0, 0.005, 0.01, 0.02, 0.04, 0.08):
        orphan(seconds)
    delays = (0.1 * 2**doublings for doublings in itertools.count())
    trial.record.wait("an input arrives", lambda: orphan(next(delays), 2_000_000).fetch())
    time.sleep(jobs[-1].seconds)
    cluster.client.status()
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.fetch, jobs))
    for job in jobs:
        trial.record.add("served", job=job.name, command="fetch")


def orphan_unreachable(trial: Trial) -> None:
    """The client is killed, and `fetch` finds three of a circuit's replicas silent, then dead.

    They are three of those that have the results.
    """
    cluster, job, _ = _job_with_a_victim(trial, workers=2, seconds=30)
    job.kill_client()
    lost = job.details()[job.names[0]]["stored_on"][:3]
    job.wait()
    for harm in (cluster.pause, cluster.kill):
        for group in job.groups:
            group.best()
        time.sleep(1)
        harm(*lost)
        with trial.window("three unreachable", cluster.others(lost)):
            time.sleep(1)
            job.fetch()


def _job_on_five(trial: Trial) -> tuple[Cluster, Job]:
    """Starts a job whose circuits have their replicas on the five voters, and lets it gain."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2, namespaces=True)
    job = Job(cluster.client, "job", trial.seed, [60_000, 10_000], 25)
    job.start()
    for group in job.groups:
        group.watch()
    trial.record.wait("a best", lambda: all(g.watched.get("selection") for g in job.groups))
    _note_custody(trial, cluster, job)
    time.sleep(2)
    return cluster, job


def three_dead(trial: Trial) -> None:
    """Three replicas of every group, and three voters, die. `fetch` has only the other two."""
    cluster, job = _job_on_five(trial)
    dead = trial.chance.sample(cluster.nodes[:5], 3)
    cluster.kill(*dead)
    with trial.window("three unreachable", cluster.others(dead)):
        job.finish()
        job.fetch()
    cluster.start(*dead)
    _fetch_once_healed(trial, cluster, job)


def client_cut_off(trial: Trial) -> None:
    """The client reaches no node from mid-job until after the deadline."""
    cluster, job = _job_on_five(trial)
    cluster.partition([CLIENT], cluster.nodes)
    trial.record.add("client cut off", job=job.name, id=job.id())
    with trial.window("three unreachable", []):
        job.finish()
    cluster.partition()
    _fetch_once_healed(trial, cluster, job)


def two_dead(trial: Trial) -> None:
    """One batch on three like clusters at once, so that all share the machine's noise."""
    names = ("undisturbed", "two dead from the start", "two killed")
    clusters = [trial.cluster([BOTH] * 8, name.replace(" ", "-")) for name in names]
    sizes = [60_000, 20_000, 10_000, 5_000]
    jobs = [Job(c.client, n, trial.seed, sizes, 45) for c, n in zip(clusters, names, strict=True)]
    clusters[1].kill(*trial.chance.sample(clusters[1].nodes, 2))
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.start, jobs))
    time.sleep(max(0, 5 - jobs[2].elapsed()))
    clusters[2].kill(*jobs[2].groups[0].replicas[:2])
    _compare(trial, clusters, jobs)


def opener_lost(trial: Trial) -> None:
    """The worker that opens a repeating circuit is killed or paused. Compared as in `two_dead`."""
    names = ("undisturbed", "opener killed", "opener paused")
    roles = [STORES] * 5 + [SEARCHES] * 4
    clusters = [trial.cluster(roles, name.replace(" ", "-")) for name in names]
    pairs = zip(clusters, names, strict=True)
    # With no library named, the input would stand in for a best that just halves its lowered gates.
    jobs = [
        Job(cluster.client, name, trial.seed, [], 45, small=False, rules="h-x-rz-cx")
        for cluster, name in pairs
    ]
    circuit = _trotter_steps(trial)
    for job in jobs:
        job.add("c0.qasm", circuit)
    time.sleep(5)  # Lets the nodes finish the work of starting.
    with ThreadPoolExecutor(2 * len(jobs)) as pool:
        harms = [
            pool.submit(_harm_opener, trial, clusters[1], jobs[1], clusters[1].kill),
            pool.submit(_harm_opener, trial, clusters[2], jobs[2], clusters[2].pause),
        ]
        list(pool.map(Job.start, jobs))
    for harm in harms:
        harm.result()
    _compare(trial, clusters, jobs)


def _trotter_steps(trial: Trial) -> str:
    """200,000 gates once lowered. Only a circuit that repeats has an opener."""
    zz, xx = (trial.chance.randint(100, 900) / 1000 for _ in range(2))
    pairs = (f"q[{a}],q[{a + 1}]" for a in range(50))
    step = "".join(f"rzz({zz}) {pair};\nrxx({xx}) {pair};\n" for pair in pairs)
    return 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[51];\n' + step * 400


def _harm_opener(trial: Trial, cluster: Cluster, job: Job, harm: Callable[[str], None]) -> None:
    """The opener is busy while the other workers wait. `status` is too slow to show that."""
    idle = {node: cluster.processor_seconds(node) for node in cluster.nodes[5:]}

    def used() -> dict[str, float]:
        return {node: cluster.processor_seconds(node) - before for node, before in idle.items()}

    def one_leads() -> bool:
        *_, second, first = sorted(used().values())
        return first - second > OPENER_SECONDS

    trial.record.wait("one worker opens the circuit", one_leads)
    seconds = used()
    harm(max(seconds, key=seconds.__getitem__))
    shown = ", ".join(f"{each:.2f}" for each in sorted(seconds.values(), reverse=True))
    trial.record.add("figure", what=f"{job.name} when the workers had used {shown} s")


def _compare(trial: Trial, clusters: list[Cluster], jobs: list[Job]) -> None:
    """Finishes like jobs, of which the first was undisturbed."""
    for job in jobs:
        job.finish()
    searched = [
        sum(node.get("readings", {}).get("search_seconds", 0) for node in status["nodes"])
        for status in (cluster.client.status() for cluster in clusters)
    ]
    for job, seconds in zip(jobs[1:], searched[1:], strict=True):
        share = seconds / searched[0]
        trial.record.add("comparison", job=job.name, undisturbed=jobs[0].name, search_share=share)


def workers_cut_off(trial: Trial) -> None:
    """Two of six workers reach no other node for a minute. The client still sees them."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 6, namespaces=True)
    job = Job(cluster.client, "job", trial.seed, [400_000], CUT_OFF_SECONDS + 30)
    job.start()
    job.groups[0].watch()
    time.sleep(max(0, 8 - job.elapsed()))
    workers = trial.chance.sample(cluster.nodes[5:], 2)
    stop_sampling = cluster.client.repeat(cluster.client.status, 1)
    cluster.partition(workers, cluster.others(workers))
    start = trial.record.now()
    time.sleep(CUT_OFF_SECONDS)
    trial.record.add("cut off", start, nodes=workers, job=job.name)
    cluster.partition()
    job.finish()
    stop_sampling()
    job.fetch()
