"""The cluster looks after itself: control's faults, repair, zones, drains, joins and old disks."""

import hashlib
import time

from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.freshness_scenarios import without_control
from checks.job import Job
from checks.load import Load
from checks.service_scenarios import CUT, away, conclude, every_kind_of_job, finished_job
from checks.trial import Trial
from checks.weather import Weather

REPAIR_SECONDS = 5
AWAY_SECONDS = 60
ZONES = "abc"


def load_with_status(trial: Trial, cluster: Cluster, seconds: int = 150) -> Load:
    """With `status` running beside it, so that the record shows where the seats go."""
    load = Load(cluster.client, trial.seed, seconds)
    cluster.client.repeat(cluster.client.status, 0.5)
    load.wait_for_save()
    return load


def heal(trial: Trial, cluster: Cluster, gone: list[str], lacking_zones: str = "") -> None:
    start, client = trial.record.now(), cluster.client
    trial.record.wait("no group is short", lambda: client.status().get("short_groups") == 0)
    status = client.status()
    trial.record.add("healed", start, gone=gone, lacking_zones=list(lacking_zones), status=status)


def leader_lost(trial: Trial) -> None:
    """Control's leader is killed, paused and cut off in turn."""
    cluster = trial.cluster([STORES] * 7 + [SEARCHES] * 2, namespaces=True)
    client, load = cluster.client, load_with_status(trial, cluster)
    job = Job(client, "job", trial.seed, [60_000], 50, options=CUT)
    job.submit()
    job.wait_until_gained()
    for how in ("killed", "paused", "cut-off"):
        leader = cluster.control()["leader"]
        newcomer = Job(client, how, trial.seed, [], 8)
        with away(cluster, how, leader):
            start = trial.record.now()
            with trial.window(f"the leader {how}", cluster.others([leader]), seconds=8):
                newcomer.submit()
                trial.record.add("election", start, how=how)
        client.wait_until_whole()
        conclude(trial, newcomer)
    load.finish()
    conclude(trial, job)


def control_away(trial: Trial) -> None:
    """Most voters are dead for a minute, which spans one job's deadline and lies within another."""
    cluster = trial.cluster([STORES] * 20 + [SEARCHES] * 2)
    client, load = cluster.client, load_with_status(trial, cluster)
    client.wait_until_whole()
    long = Job(client, "long", trial.seed, [400_000], AWAY_SECONDS + 40, small=False)
    short = Job(client, "short", trial.seed + 1, [10_000], 30, small=False)
    for job in (short, long):
        job.submit()
        job.wait_until_listed()
    short.wait_until_gained()
    long.groups[0].watch()
    dead = cluster.most_voters()

    def extracted() -> int:
        """From `status`, since `store best` shows only what control has accepted."""
        rows = client.status()["circuits"]
        return int(next(row["best_cost"]["two_qubit"] for row in rows if row["job"] == long.id()))

    with away(cluster, "killed", *dead):
        start = trial.record.now()
        long.groups[0].best()
        with without_control(trial, short, running=True):
            with trial.window("no control", cluster.others(dead), seconds=AWAY_SECONDS):
                Job(client, "refused", trial.seed, [], 10).submit(possible=False)
                first = extracted()
                trial.record.wait("a new best", lambda: extracted() < first)
                long.fetch()
            trial.record.add("crowd", start, nodes=cluster.nodes[-2:])
            short.fetch()
    client.wait_until_whole()
    load.finish()
    conclude(trial, short, long)


def zone_lost(trial: Trial) -> None:
    """One of three zones is destroyed at a random moment. After the repair, two more nodes are."""
    roles = [f"{role} zone={zone}" for role in (BOTH, BOTH, STORES, STORES) for zone in ZONES]
    cluster = trial.cluster(roles, repair_seconds=REPAIR_SECONDS)
    zones = {node: ZONES[index % len(ZONES)] for index, node in enumerate(cluster.nodes)}
    cluster.client.wait_until_whole()
    start, load = trial.record.now(), load_with_status(trial, cluster)
    jobs = every_kind_of_job(trial, cluster.client, 50)
    time.sleep(trial.chance.uniform(0, 45))
    zone = zones[cluster.control()["leader"]]
    trial.record.add("zones", start, zones=zones)
    gone = [node for node in cluster.nodes if zones[node] == zone]
    cluster.kill(*gone)
    with trial.window("a zone lost", cluster.others(gone), seconds=10):
        pass
    heal(trial, cluster, gone, zone)
    conclude(trial, *jobs)
    more = trial.chance.sample(load.wait_for_save(), 2)
    cluster.kill(*more)
    heal(trial, cluster, gone + more, zone)
    load.finish()
    conclude(trial, *jobs)


def attrition(trial: Trial) -> None:
    """Ten of fifteen storing nodes die for good, two of the load's holders at a time."""
    cluster = trial.cluster([STORES] * 15 + [SEARCHES] * 2, repair_seconds=REPAIR_SECONDS)
    client, load = cluster.client, load_with_status(trial, cluster, seconds=200)
    jobs = [finished_job(trial, client, "first")]
    gone: list[str] = []
    for turn in range(5):
        jobs.append(Job(client, f"job{turn}", trial.seed + turn, [10_000], 25, options=CUT))
        jobs[-1].submit()
        time.sleep(trial.chance.uniform(0, 3))
        gone += trial.chance.sample(load.wait_for_save(), 2)
        cluster.kill(*gone[-2:])
        with trial.window(f"{len(gone)} dead", cluster.others(gone)):
            heal(trial, cluster, gone)
    load.finish()
    client.jobs()
    conclude(trial, *jobs)


def drains_and_joins(trial: Trial) -> None:
    """Every node of the cluster file is replaced in mid-job, by one that is in no file."""
    cluster = trial.cluster([BOTH] * 10, late=5)
    client, load, first = cluster.client, load_with_status(trial, cluster), list(cluster.nodes)
    old = finished_job(trial, client, "old")
    job = Job(client, "job", trial.seed, [60_000], 60, options=CUT)
    job.submit()
    for number, node in enumerate(first):
        cluster.join_unlisted()
        trial.record.wait("it is a member", lambda: cluster.nodes[-1] in cluster.ready_nodes())
        for command in ("drain", "remove")[number % 2 :]:
            words = ("cluster", command, node, "--cluster", client.program.cluster_file)
            client.answer(f"{command} {node}", *words, possible=True)
        code = cluster.wait_for_exit(node)
        trial.record.add("answer", what="a removed node", possible=True, code=code, said="")
        cluster.wipe(node)
    heal(trial, cluster, first)
    load.finish()
    conclude(trial, old, job)


def blackout_of_eight(trial: Trial) -> None:
    """Every node dies in mid-job, and control's leader never returns. No operator comes."""
    cluster = trial.cluster([STORES] * 5 + [BOTH] * 3, repair_seconds=20)
    client, load = cluster.client, load_with_status(trial, cluster)
    old = finished_job(trial, client, "old")
    running = Job(client, "running", trial.seed + 1, [30_000], 25, options=CUT)
    running.submit()
    running.wait_until_gained()
    gone = [cluster.control()["leader"]]
    cluster.cut_power(*cluster.nodes)
    cluster.start(*cluster.others(gone))
    old.fetch()
    trial.record.wait("control answers", client.jobs)
    new = finished_job(trial, client, "new")
    heal(trial, cluster, gone)
    conclude(trial, old, running, new)
    load.wait_for_save()
    # It may have had the only copy of a diff, so reads of its groups are stale until it is removed.
    words = ("cluster", "remove", *gone, "--cluster", client.program.cluster_file)
    client.answer("the removal of a dead node", *words, possible=True)
    load.finish()


def blackout_past_the_deadline(trial: Trial) -> None:
    """Every node is dead from mid-job until after the deadline, and past another job's `--keep`."""
    cluster = trial.cluster([STORES] * 4 + [BOTH])
    client = cluster.client
    running = Job(client, "running", trial.seed + 1, [30_000], 60, options=CUT)
    running.submit()
    kept = finished_job(trial, client, "kept", "--keep", "40s")
    with away(cluster, "killed", *cluster.nodes):
        time.sleep(max(45, running.seconds - running.elapsed()))
    trial.record.wait("control answers", client.jobs)
    conclude(trial, kept, running)


def founding(trial: Trial) -> None:
    """Empty nodes start amid random faults, and a job is submitted as soon as it can be."""
    cluster = trial.cluster([STORES] * 6 + [BOTH], namespaces=True)
    client = cluster.client
    cluster.stop()
    cluster.wipe(*cluster.nodes)
    job, weather = Job(client, "job", trial.seed, [3_000], 1_200), Weather(cluster, trial.chance)
    client.repeat(client.jobs, 0.5)
    words = ("submit", job.inputs, "--id", "first", "--name", job.name, "--timeout", "1s")
    stop_trying = client.repeat(lambda: client.program.ask(*words), 0.1)
    cluster.start(*cluster.nodes)
    for turn in range(40):
        time.sleep(trial.chance.uniform(0, turn / 40))
        weather.change()
    weather.calm()
    client.wait_until_whole()
    stop_trying()
    job.submit("--id", "first")
    job.wait_until_gained()
    job.stop()
    conclude(trial, job)


def old_voters(trial: Trial) -> None:
    """Only three voters of five know of a new job and a deletion. Two of those then forget.

    They come back with old disks, or empty ones, and the third only later.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client = cluster.client
    client.repeat(client.jobs, 0.3)
    for turn, forget in enumerate((cluster.roll_back, cluster.wipe)):
        deleted = finished_job(trial, client, f"deleted{turn}")
        witness, *others = trial.chance.sample(cluster.nodes[:5], 5)
        forgetful, behind = others[:2], others[2:]
        if not turn:
            with away(cluster, "killed", *forgetful):
                cluster.back_up(*forgetful)
            client.wait_until_whole()
        cluster.pause(*behind)
        time.sleep(10)  # Lets control count them as down.
        job = finished_job(trial, client, f"job{turn}")
        deleted.delete()
        cluster.pause(witness)
        with away(cluster, "killed", *forgetful):
            forget(*forgetful)
        cluster.resume(*behind)
        time.sleep(15)
        cluster.resume(witness)
        client.wait_until_whole()
        client.status()
        conclude(trial, job)


def another_history(trial: Trial) -> None:
    """The whole cluster is restored. Then a folder returns from the history that was given up."""
    cluster = trial.cluster([STORES] * 4 + [BOTH])
    client, node = cluster.client, trial.chance.choice(cluster.nodes[:4])
    kept = finished_job(trial, client, "kept")
    with away(cluster, "killed", *cluster.nodes):
        cluster.back_up(*cluster.nodes)
    client.wait_until_whole()
    cluster_file = ("--cluster", client.program.cluster_file)
    client.program.must("submit", kept.inputs, "--time", "3s", *cluster_file)
    client.program.must("cluster", "delete", str(kept.id()), *cluster_file)
    time.sleep(5)
    with away(cluster, "killed", *cluster.nodes):
        foreign = cluster.file(node).rename(trial.folder / "foreign")
        cluster.file(node).mkdir()
        cluster.roll_back(*cluster.nodes)
    client.wait_until_whole()
    later = finished_job(trial, client, "later")

    def files() -> dict[str, str]:
        found = filter(lambda each: each.is_file(), cluster.file(node).rglob("*"))
        return {str(each): hashlib.sha256(each.read_bytes()).hexdigest() for each in found}

    with away(cluster, "killed", node):
        cluster.wipe(node)
        foreign.rename(cluster.file(node))
        before, logged = files(), len(cluster.log(node))
    code, after = cluster.wait_for_exit(node), files()
    changed = sorted(name for name in before | after if before.get(name) != after.get(name))
    trial.record.add(
        "foreign", node=node, code=code, said=cluster.log(node)[logged:], changed=changed
    )
    cluster.wipe(node)
    cluster.start(node)
    client.wait_until_whole()
    client.jobs()
    conclude(trial, kept, later)


def repair_storm(trial: Trial) -> None:
    """Random faults, long enough to start repairs, while jobs are submitted and stopped."""
    roles = [STORES] * 6 + [BOTH] * 3
    cluster = trial.cluster(roles, namespaces=True, repair_seconds=REPAIR_SECONDS)
    client, load = cluster.client, load_with_status(trial, cluster, seconds=250)
    weather, jobs = Weather(cluster, trial.chance), []
    client.repeat(client.jobs, 0.5)
    for turn in range(3):
        timed = Job(client, f"timed{turn}", trial.seed + turn, [10_000], 15, options=CUT)
        stopped = Job(client, f"stopped{turn}", trial.seed + turn, [10_000], 1_200)
        for job in (timed, stopped):
            job.submit()
            job.wait_until_gained()
        weather.lose_two_disks()
        for _ in range(12):
            weather.change()
            time.sleep(trial.chance.expovariate(0.5))
        weather.calm()
        client.wait_until_whole()
        stopped.stop()
        conclude(trial, timed, stopped)
        jobs += [timed, stopped]
        load.wait_for_save()
    load.finish()
    conclude(trial, *jobs)
