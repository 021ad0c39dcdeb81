"""Circuits that are searched in pieces, and mixed batches. `--max-whole` splits small circuits."""

import time
from collections import Counter

from checks.client import Client
from checks.cluster import BOTH, STORES
from checks.fleet_scenarios import REPAIR_SECONDS, ZONES, heal
from checks.job import SMALL, Job
from checks.service_scenarios import SILENCE_SECONDS, away, conclude, library_and_map
from checks.trial import Trial

GATES = 6_000
SPLIT = ("--max-whole", 5_500)
ROLES = [STORES] * 4 + [BOTH] * 3


def _every_kind(trial: Trial, client: Client, seconds: int) -> list[Job]:
    """Submits a plain job, one that can be simulated, and a routed one for a device."""
    seed, (imported, _) = trial.seed, library_and_map(trial, client)
    jobs = [
        Job(client, "plain", seed, [GATES], seconds, small=False, options=SPLIT),
        Job(client, "imported", seed, [], seconds, options=("--max-whole", 900), rules=imported),
        Job(
            *(client, "device", seed, [GATES], seconds),
            small=False,
            options=SPLIT,
            rules="rz-sx-x-cz",
            routed=True,
            max_depth=1,
        ),
    ]
    for job in jobs:
        job.submit()
        trial.record.add("pieces", job=job.name, names=job.names)
    return jobs


def owners_harmed(how: str, trial: Trial) -> None:
    """Two of the nodes that cut and join are away at a time, from the start until the deadline."""
    cluster = trial.cluster(ROLES, namespaces=True)
    jobs = _every_kind(trial, cluster.client, 45)
    while jobs[0].elapsed() < jobs[0].seconds - 3:
        owners = Counter(job.details()[job.names[0]]["owner"] for job in jobs)
        victims = [node for node, _ in owners.most_common() if node][:2]
        with away(cluster, how, *victims):
            time.sleep(SILENCE_SECONDS)
        cluster.client.wait_until_ready()
    conclude(trial, *jobs)
    cluster.restart()
    cluster.client.wait_until_whole()
    conclude(trial, *jobs)


def zone_lost(trial: Trial) -> None:
    """The zone of a node that cuts and joins is destroyed at a random moment."""
    roles = [f"{role} zone={zone}" for role in (BOTH, STORES, STORES) for zone in ZONES]
    cluster = trial.cluster(roles, repair_seconds=REPAIR_SECONDS)
    cluster.client.wait_until_whole()
    jobs = _every_kind(trial, cluster.client, 40)
    zone = cluster.nodes.index(jobs[0].owner()) % len(ZONES)
    time.sleep(trial.chance.uniform(0, 35))
    cluster.kill(*(gone := cluster.nodes[zone :: len(ZONES)]))
    conclude(trial, *jobs)
    heal(trial, cluster, gone, ZONES[zone])
    conclude(trial, *jobs)


def blackout(trial: Trial) -> None:
    """Every node dies before the seams move, and again after it. Two lose their disks each time."""
    cluster = trial.cluster(ROLES)
    jobs = _every_kind(trial, cluster.client, 50)
    jobs[0].wait_until_gained()
    for moment in (10, 38):
        time.sleep(max(0, moment - jobs[0].elapsed()))
        with away(cluster, "killed", *cluster.nodes):
            cluster.wipe(*trial.chance.sample(cluster.nodes, 2))
        cluster.client.wait_until_whole()
    conclude(trial, *jobs)


def control_away(trial: Trial) -> None:
    """Most voters are paused from mid-job until after the deadline."""
    cluster = trial.cluster([STORES] * 9 + [BOTH] * 3)
    cluster.client.wait_until_whole()
    jobs = _every_kind(trial, cluster.client, 30)
    for job in jobs:
        job.wait_until_gained()
    with away(cluster, "paused", *cluster.most_voters()):
        time.sleep(max(0, jobs[-1].seconds + 5 - jobs[-1].elapsed()))
    cluster.client.wait_until_whole()
    conclude(trial, *jobs)


def ended(trial: Trial) -> None:
    """No fault. Jobs end by the deadline of `optimize`, Ctrl-C, `stop` and deletion, at any age."""
    cluster = trial.cluster(ROLES)

    def job(name: str, seconds: int = 1_200) -> Job:
        return Job(cluster.client, name, trial.seed, [GATES], seconds, small=False, options=SPLIT)

    timed, interrupted = jobs = [job("timed", 20), job("interrupted")]
    timed.start()
    timed.finish()
    interrupted.start()
    interrupted.wait_until_gained()
    interrupted.interrupt()
    for each in jobs:
        trial.record.add("calm", job=each.name)
        trial.record.add("pieces", job=each.name, names=each.names)
    conclude(trial, *jobs)
    for age in (0, 0.2, 0.6, 3):
        stopped, deleted = job(f"stopped at {age}"), job(f"deleted at {age}")
        for each, end in ((stopped, stopped.stop), (deleted, deleted.delete)):
            each.submit()
            time.sleep(age)
            end()
        stopped.fetch()
        jobs.append(stopped)
    for each in jobs:
        each.delete()
        each.wait_until_hidden()
    timed.undelete()
    cluster.client.jobs()
    cluster.client.wait_until_whole()


def manifest_nights(trial: Trial) -> None:
    """Three nights of one mixed batch, each from the last, which is then deleted. Owners die."""
    cluster = trial.cluster(ROLES)
    imported, grid = library_and_map(trial, cluster.client)
    entries: dict[str, dict[str, str | float]] = {
        "ibm/a.qasm": {"rules": "rz-sx-x-cz", "coupling": "input", "max_depth": 1},
        "ibm/to place/a.qasm": {"coupling": str(grid), "layout": "free"},
        "ions/a.qasm": {"rules": "rz-rx-rxx", "max_depth": 1.05},
        "ours/a.qasm": {"rules": str(imported)},
    }
    earlier: Job | None = None
    for night in range(3):
        job = Job(cluster.client, f"night{night}", trial.seed, [], 25)
        for number, (file, keys) in enumerate(entries.items()):
            family = "routed" if keys.get("coupling") == "input" else "mixed"
            shape = ("--gates", 2_000, "--qubits", 18, "--family", family)
            job.generate(file, *shape, "--seed", trial.seed + number)
            job.enter(file, **keys)
        job.submit(*(("--from", str(earlier.id())) if earlier else ()))
        victim = job.details()[trial.chance.choice([*entries, SMALL])]["owner"]
        with away(cluster, "killed", victim):
            conclude(trial, job)
        cluster.client.wait_until_whole()
        if earlier:
            trial.record.add("carried", job=job.name, earlier=earlier.name)
            earlier.delete()
            job.fetch()
        earlier = job
