"""What is stored must be readable: inputs at the limits, damaged frames, and one bad group."""

import random
import time
from collections.abc import Callable
from functools import partial

from checks.cluster import BOTH, SEARCHES, STORES, Cluster
from checks.job import Job
from checks.load import Load
from checks.outing import HEAD, tiny_circuit
from checks.replica_log import FRAME_HEAD_BYTES, frames_of
from checks.trial import Trial

SCRUB_SECONDS = 40
"""Several passes over logs as small as these."""
PAIR = "cx q[0],q[1];\ncx q[0],q[1];\n"

Harm = Callable[[bytearray, range, random.Random], None]
"""Damages the frame at these offsets of a log."""


def _poisoned_job(trial: Trial, cluster: Cluster, name: str) -> Job:
    """Each angle is within the limit of 32,768 bits, and the sum of a circuit's is not."""
    job = Job(cluster.client, name, trial.seed, [3_000], 20)
    head = HEAD + "qreg q[2];\n"
    job.add("two.qasm", head + "rz(pi/7^7000) q[0];\nrz(pi/11^5500) q[0];\n" + PAIR)
    job.add("apart.qasm", head + "rz(1/3^13000) q[0];\n" + PAIR + "rz(1/13^5000) q[0];\n")
    turns = "".join(f"crz(pi/{2**61 + odd}) q[0],q[1];\n" for odd in range(1, 2000, 2))
    job.add("many.qasm", head + turns + "h q[0];\nh q[1];\nrz(pi/4) q[1];\n" + PAIR)
    return job


def _restart(cluster: Cluster) -> None:
    cluster.kill(*cluster.nodes)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()


def _serve(job: Job, trial: Trial) -> None:
    job.launch()
    job.finish()
    trial.record.add("served", job=job.name, command="optimize")


def _fetch_fresh(job: Job, trial: Trial, cluster: Cluster) -> None:
    with trial.window("long after the job", cluster.nodes):
        job.fetch()
    trial.record.add("served", job=job.name, command="fetch")


def poison(trial: Trial) -> None:
    """Legal circuits whose rotations add up past a limit. Every node must read them back.

    The replicas search too, since a record that crosses no network is never decoded on its way.
    """
    cluster = trial.cluster([BOTH] * 5)
    job = _poisoned_job(trial, cluster, "job")
    _serve(job, trial)
    _restart(cluster)
    _fetch_fresh(job, trial, cluster)


def old_poison(trial: Trial) -> None:
    """An earlier release has stored those circuits. This one must serve the job beside them."""
    cluster = trial.install_old().cluster([BOTH] * 5)
    sound = Job(cluster.client, "sound", trial.seed + 1, [3_000], 10)
    _serve(sound, trial)
    poisoned = _poisoned_job(trial, cluster, "poisoned")
    poisoned.launch()
    time.sleep(10)
    poisoned.kill_client()
    trial.upgrade(cluster)
    _fetch_fresh(sound, trial, cluster)
    _serve(_poisoned_job(trial, cluster, "again"), trial)


def bad_group(trial: Trial) -> None:
    """One circuit's log cannot be read on any of its five nodes, each for its own reason."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    sound = Job(cluster.client, "sound", trial.seed, [3_000], 10)
    lost = Job(cluster.client, "lost", trial.seed + 1, [3_000], 10, small=False)
    for job in (sound, lost):
        job.start()
    for job in (sound, lost):
        job.finish()
    cluster.stop()
    bad, other = lost.groups[0], sound.groups[0]
    logs = [cluster.file(node, "groups", bad.id, "log") for node in bad.replicas]
    for log in logs[:3]:
        log.write_bytes(cluster.file(bad.replicas[0], "groups", other.id, "log").read_bytes())
    logs[3].write_bytes(trial.chance.randbytes(4096))
    logs[4].unlink()
    logs[4].mkdir()
    trial.record.add("fault", action="spoil a group", circuit=bad.name)
    cluster.start(*cluster.nodes)
    for group in sound.groups:
        group.settle()
    _fetch_fresh(sound, trial, cluster)
    later = Job(cluster.client, "later", trial.seed + 2, [3_000], 10)
    later.add("tiny.qasm", tiny_circuit(0))
    _serve(later, trial)


def flip_a_bit(log: bytearray, frame: range, chance: random.Random) -> None:
    log[chance.choice(frame[FRAME_HEAD_BYTES:])] ^= 1 << chance.randrange(8)


def flip_a_length(log: bytearray, frame: range, chance: random.Random) -> None:
    log[chance.choice(frame[:4])] ^= 1 << chance.randrange(8)


def garble(log: bytearray, frame: range, chance: random.Random) -> None:
    """The whole frame, so that neither its length nor its checksum is of any help."""
    log[frame.start : frame.stop] = chance.randbytes(len(frame))


def three_holders(harm: Harm, trial: Trial) -> None:
    """Only three replicas hold some diffs, and each has another frame damaged.

    Afterwards the other two lose their disks, and then two of the three, so repairs must be real.
    """
    cluster = trial.cluster([STORES] * 5)
    load = Load(cluster.client, trial.seed, seconds=60)
    load.wait_for_save()
    replicas = trial.chance.sample(sorted(load.group.replicas), 5)
    holders, absent = replicas[:3], replicas[3:]
    cluster.kill(*absent)
    with trial.window("two killed", holders, seconds=8):
        load.wait_for_save()
    load.rest()
    load.group.best()
    cluster.kill(*holders)
    for node, share in zip(holders, (0.4, 0.6, 0.8), strict=True):
        file = cluster.file(node, "groups", load.group.id, "log")
        log = bytearray(file.read_bytes())
        frames = frames_of(log)
        number = int(share * len(frames))
        harm(log, frames[number], trial.chance)
        file.write_bytes(log)
        trial.record.add("fault", action="damage", node=node, frame=number, frames=len(frames))
    cluster.start(*replicas)
    cluster.client.wait_until_ready()
    for node in replicas:
        trial.record.wait("a listing", partial(load.group.contents, node))
    load.group.best()
    for lost in (absent, holders[:2]):
        cluster.stop()
        cluster.wipe(*lost)
        cluster.start(*replicas)
        cluster.client.wait_until_ready()
    load.resume()
    load.wait_for_save()
    load.finish()


def scrubbed(trial: Trial) -> None:
    """Three running replicas lose the same stretch of history, and no client reads it.

    Some time later the other two lose their disks, so only a repair that nobody asked for helps.
    """
    cluster = trial.cluster([STORES] * 5)
    load = Load(cluster.client, trial.seed, seconds=30)
    with trial.window("no fault", cluster.nodes, seconds=5):
        load.wait_for_save()
    load.rest()
    load.group.best()
    replicas = trial.chance.sample(sorted(load.group.replicas), 5)
    time.sleep(2)
    for node in replicas[:3]:
        with cluster.file(node, "groups", load.group.id, "log").open("r+b") as log:
            frames = frames_of(bytearray(log.read()))
            start, stop = (frames[len(frames) * thirds // 3].start for thirds in (1, 2))
            log.seek(start)
            log.write(trial.chance.randbytes(stop - start))
        trial.record.add("fault", action="damage", node=node, bytes=stop - start)
    time.sleep(SCRUB_SECONDS)
    cluster.stop()
    cluster.wipe(*replicas[3:])
    cluster.start(*replicas)
    cluster.client.wait_until_ready()
    load.resume()
    load.wait_for_save()
    load.finish()


def owner_damaged(trial: Trial) -> None:
    """The `owner` file of every node is damaged, each in its own way."""
    cluster = trial.cluster([STORES] * 5)
    load = Load(cluster.client, trial.seed, seconds=30)
    load.wait_for_save()
    load.rest()
    cluster.stop()
    harms: list[Callable[[bytes], bytes]] = [
        lambda text: bytes([text[0] ^ 1]) + text[1:],
        lambda text: text[:-2] + bytes([text[-2] ^ 1]) + text[-1:],
        lambda text: text[: len(text) // 2],
        lambda text: bytes(len(text)),
        lambda text: trial.chance.randbytes(len(text)),
    ]
    for node, harm in zip(cluster.nodes, harms, strict=True):
        owner = cluster.file(node, "owner")
        owner.write_bytes(harm(owner.read_bytes()))
        trial.record.add("fault", action="damage the owner file", node=node)
    cluster.start(*cluster.nodes)
    cluster.client.wait_until_ready()
    load.resume()
    load.wait_for_save()
    load.finish()
