"""Two nights of a batch that has every feature at once, on three zones that repair themselves."""

import time
from collections.abc import Callable

from checks.cluster import BOTH, STORES, Cluster
from checks.fleet_scenarios import REPAIR_SECONDS, ZONES, heal
from checks.job import SMALL, Job
from checks.piece_scenarios import GATES, SPLIT
from checks.service_scenarios import CUT, away, conclude, library_and_map
from checks.trial import Trial
from checks.weather import Weather

SECONDS = 45
HUGE = "c0.qasm"

Harm = Callable[[Trial, Cluster, Job], None]
"""Returns with every node running again."""


def _batch(trial: Trial, cluster: Cluster, name: str, imported: str, grid: str) -> Job:
    """All in regions: one circuit in pieces, one placed that the judge simulates, one routed."""
    job = Job(cluster.client, name, trial.seed, [GATES], SECONDS, options=(*CUT, *SPLIT))
    job.generate("routed.qasm", "--gates", 2_000, "--family", "routed", "--seed", trial.seed)
    job.enter(HUGE, rules=imported)
    job.enter(SMALL, rules=imported, coupling=grid, layout="free")
    job.enter("routed.qasm", rules="rz-sx-x-cz", coupling="input", max_depth=1)
    trial.record.add("pieces", job=name, names=[HUGE])
    return job


def nights(harm: Harm, trial: Trial) -> None:
    """The first night is harmed late. The second goes on from it, and is harmed as it begins."""
    roles = [f"{role} zone={zone}" for role in (BOTH, STORES, STORES) for zone in ZONES]
    cluster = trial.cluster(roles, namespaces=True, repair_seconds=REPAIR_SECONDS)
    client = cluster.client
    client.wait_until_whole()
    client.repeat(client.jobs, 1)
    client.repeat(client.status, 1)
    files = [str(each) for each in library_and_map(trial, client, side=3)]
    first, second = (_batch(trial, cluster, name, *files) for name in ("first", "second"))
    first.submit()
    time.sleep(trial.chance.uniform(SECONDS / 2, SECONDS - 3))
    harm(trial, cluster, first)
    client.wait_until_whole()
    conclude(trial, first)
    second.submit("--from", str(first.id()))
    trial.record.add("carried", job=second.name, earlier=first.name)
    harm(trial, cluster, second)
    client.wait_until_whole()
    conclude(trial, first, second)
    first.delete()
    second.fetch()


def storm(trial: Trial, cluster: Cluster, _: Job) -> None:
    weather = Weather(cluster, trial.chance)
    weather.lose_two_disks()
    for _turn in range(10):
        weather.change()
        time.sleep(trial.chance.expovariate(1))
    weather.calm()
    cluster.client.wait_until_whole()
    weather.lose_two_disks()
    weather.calm()


def zone_replaced(trial: Trial, cluster: Cluster, job: Job) -> None:
    """An owner's zone is destroyed. After the repair, it comes back with empty disks."""
    start, zones = trial.record.now(), dict(zip(cluster.nodes, ZONES * 3, strict=True))
    cluster.client.status()
    trial.record.add("zones", start, zones=zones)
    zone = zones[_an_owner(trial, cluster, job)]
    gone = [node for node in cluster.nodes if zones[node] == zone]
    with away(cluster, "killed", *gone):
        cluster.wipe(*gone)
        heal(trial, cluster, gone, zone)


def blackout(trial: Trial, cluster: Cluster, _: Job) -> None:
    time.sleep(trial.chance.uniform(0, 1))
    with away(cluster, "killed", *cluster.nodes):
        cluster.wipe(*trial.chance.sample(cluster.nodes, 2))


def owners_removed(trial: Trial, cluster: Cluster, job: Job) -> None:
    """Two owners in turn are drained and removed, and then join anew."""
    for _ in range(2):
        node = _an_owner(trial, cluster, job)
        words = ("cluster", "remove", node, "--cluster", cluster.client.program.cluster_file)
        cluster.client.answer(f"remove {node}", *words, possible=True)
        cluster.wait_for_exit(node)
        cluster.wipe(node)
        cluster.start(node)


def _an_owner(trial: Trial, cluster: Cluster, job: Job) -> str:
    """Or any node, if all circuits have finished."""
    owners = [each["owner"] for each in job.details().values() if each["owner"]]
    return str(trial.chance.choice(owners or cluster.nodes))
