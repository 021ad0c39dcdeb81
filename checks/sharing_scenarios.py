"""A cluster is shared: by batches, by workers that come and go, but not with strangers."""

import http.client
import shutil
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from checks.cluster import SEARCHES, STORES
from checks.job import SMALL, Job
from checks.program import Word
from checks.trial import Trial

PORT = 7411
WORKERS = 3


def batches(trial: Trial) -> None:
    """Three batches at once, two of them of the same circuits. One of those is then deleted."""
    cluster = trial.cluster([STORES] * 7 + [SEARCHES] * WORKERS)
    client, sizes = cluster.client, [60_000, 10_000]
    first, twin = (Job(client, name, trial.seed, sizes, 20) for name in ("first", "twin"))
    other = Job(client, "other", trial.seed + 1, sizes, 20)
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.start, (first, twin, other)))
    for job in (first, twin, other):
        job.finish()
        trial.record.add("served", job=job.name, command="optimize")
    first.delete()
    time.sleep(5)  # Lets the nodes remove its folders.
    trial.record.add("deletion", id=first.id())
    client.status()
    with trial.window("long after the job", cluster.nodes):
        twin.fetch()
        other.fetch()
    for group in twin.groups:
        group.settle()


def churn(trial: Trial) -> None:
    """Every worker leaves in mid-job. New ones join, and two of those leave as well."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2 * WORKERS, late=WORKERS)
    job = Job(cluster.client, "job", trial.seed, [400_000], 50)
    job.start()
    group = job.groups[0]
    group.watch()
    group.wait_for_new_best()
    killed, frozen, last = trial.chance.sample(cluster.nodes[5:], WORKERS)
    cluster.kill(killed)
    cluster.pause(frozen)
    group.wait_for_new_best()
    cluster.kill(last)
    for turn in range(WORKERS):
        time.sleep(1)  # Lets what the last worker had sent be chosen.
        node = cluster.join()
        trial.record.add("join", node=node, job=job.name)
        group.wait_for_new_best()
        time.sleep(5)
        if turn < WORKERS - 1:
            cluster.kill(node)
    cluster.resume(frozen)
    job.finish()
    group.settle()
    job.fetch()


def strangers(trial: Trial) -> None:
    """Clients without the cluster's key try to read, write and delete, beside one that has it."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client = cluster.client
    job = Job(client, "job", trial.seed, [5_000], 8)
    job.start()
    job.finish()
    group, node = job.groups[0], job.groups[0].replicas[0]

    # A second `cluster init` makes keys that the first cluster has never seen.
    foreign, mixed = trial.folder / "foreign", trial.folder / "mixed"
    client.program.must("cluster", "init", "--hosts", client.folder / "hosts.txt", "--dir", foreign)
    shutil.copytree(foreign, mixed)
    shutil.copy(client.folder / "keys" / "ca.pem", mixed / "keys")
    for folder in (foreign, mixed):
        shutil.copy(client.program.cluster_file, folder)

    def attempt(folder: Path) -> None:
        program = replace(client.program, cluster_file=folder / "cluster.toml")
        brief = ("--timeout", "2s")
        commands: dict[str, tuple[Word, ...]] = {
            "status": ("--json", *brief),
            "fetch": (str(job.id()), "--out", folder / "fetched", *brief),
            "optimize": (job.inputs / SMALL, "--time", "5s", "--out", folder / "optimized"),
            "store contents": (group.address, "--node", node, *brief),
            "store best": (group.address, *brief),
            "store create": (job.inputs / SMALL, *brief),
            "cluster delete": (str(job.id()), *brief),
        }
        for command, words in commands.items():
            start, reply = trial.record.now(), program.ask(*command.split(), *words)
            answer = {"served": reply.code == 0, "got": reply.stdout + reply.stderr}
            trial.record.add("stranger", start, what=command, keys=folder.name, **answer)

    before = {each["group"] for each in client.status()["circuits"]}
    with ThreadPoolExecutor() as pool:
        list(pool.map(attempt, (foreign, mixed)))
    authority, host = client.folder / "keys" / "ca.pem", cluster.address(node)
    for keys, page in {
        "foreign": _metrics(host, _tls(authority, foreign / "keys" / "client.pem")),
        "no": _metrics(host, _tls(authority, None)),
        "no TLS and no": _metrics(host, None),
    }.items():
        trial.record.add("stranger", what="/metrics", keys=keys, served=bool(page), got=page)
    own = _tls(authority, client.folder / "keys" / "client.pem")
    trial.record.wait("metrics for the key's holder", lambda: "regraft_" in _metrics(host, own))

    after = {each["group"] for each in client.status()["circuits"]}
    secrets = ["regraft_ready", "c0.qasm", group.best()["selection"]]
    trial.record.add("secrets", words=secrets, before=sorted(before), after=sorted(after))
    group.settle()
    job.fetch()


def _tls(authority: Path, key: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=authority)
    context.check_hostname = False
    if key:
        context.load_cert_chain(key)
    return context


def _metrics(host: str, tls: ssl.SSLContext | None) -> str:
    """A node's page of metrics, or nothing if it hangs up."""
    connection = (
        http.client.HTTPSConnection(host, PORT, timeout=10, context=tls)
        if tls
        else http.client.HTTPConnection(host, PORT, timeout=10)
    )
    try:
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode(errors="replace")
    except (OSError, http.client.HTTPException):
        return ""
    finally:
        connection.close()
