"""Cases in which the lack of bad news could pass for good news, or sound work for a fault."""

import json
import shutil
import signal
import subprocess
import time

from checks.cluster import BOTH, SEARCHES, STORES
from checks.group import Group
from checks.job import Job
from checks.program import Program, Word
from checks.record import Json
from checks.trial import Trial

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'


def _wait(program: Program, seconds: int) -> tuple[Word, ...]:
    return ("status", "--cluster", program.cluster_file, "--wait", f"{seconds}s")


def carried_with_no_worker(trial: Trial) -> None:
    """A job goes on from an earlier one with its worker alive, and another with it dead."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client = cluster.client
    job = Job(client, "job", trial.seed, [3_000], 0, small=False)
    client.program.must("optimize", job.inputs, "--out", job.out, "--tries", "100k")
    words = ("optimize", job.inputs, "--cluster", client.program.cluster_file, "--from", job.out)
    client.answer("a worker", *words, "--time=10s", "--out", trial.folder / "a", possible=True)
    cluster.kill(cluster.nodes[-1])
    client.answer("none", *words, "--time=10s", "--out", trial.folder / "b", possible=False)


def regions_gone_back(trial: Trial) -> None:
    """After a cut circuit's job, all five copies of its groups go back to before its first diff.

    Its result is lost with them. Control's log stays, so the loss can be known.
    """
    cluster = trial.cluster([STORES] * 5 + [SEARCHES])
    client, holders, worker = cluster.client, cluster.nodes[:5], cluster.nodes[5]
    cluster.pause(worker)
    job = Job(client, "job", trial.seed, [10_000], 25, small=False, options=("--regions", 2))
    job.start()
    trial.record.wait("it is cut", lambda: all(c["regions"] for c in client.status()["circuits"]))
    cluster.pause(*holders)
    cluster.back_up(*holders, part="groups")
    cluster.resume(*holders, worker)
    job.finish()
    fetch = ("fetch", str(job.id()), "--cluster", client.program.cluster_file, "--out")
    client.answer("fetch before", *fetch, trial.folder / "before", possible=True)
    cluster.kill(*holders)
    cluster.roll_back(*holders, part="groups")
    cluster.start(*holders)
    client.answer("status", *_wait(client.program, 10), possible=False)
    client.answer("fetch", *fetch, trial.folder / "after", possible=False)


def wait_in_a_partition(trial: Trial) -> None:
    """Two nodes are parted from the others, and the client reaches all."""
    cluster = trial.cluster([STORES] * 5, namespaces=True)
    client = cluster.client
    cluster.partition(cluster.nodes[:3], cluster.nodes[3:])
    time.sleep(20)
    client.answer("parted", *_wait(client.program, 5), possible=False)
    cluster.partition()
    client.answer("healed", *_wait(client.program, 60), possible=True)


def unfinished_create(trial: Trial) -> None:
    """`store create` is ended before its input is saved. Three disks are then replaced in turn."""
    cluster = trial.cluster([STORES] * 5)
    client, known, file = cluster.client, cluster.group_folders(), trial.folder / "large.qasm"
    client.program.must("generate", "--gates", "1M", "--out", file)
    with subprocess.Popen(client.program.client_command("store", "create", file)) as create:
        cluster.wait_for_a_group(known)
        create.send_signal(signal.SIGTERM)
    for node in cluster.nodes[:3]:
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        client.answer(f"{node} is new", *_wait(client.program, 30), possible=True)


def fetch_for_another_map(trial: Trial) -> None:
    """A running job of circuits for a device is fetched as if it had no map."""
    cluster = trial.cluster([BOTH] * 2 + [STORES] * 3)
    job = Job(cluster.client, "job", trial.seed, [10_000], 25, small=False)
    gates = ["cx q[{0}],q[{1}];"] * 2 + ["sx q[{0}];", "sx q[{1}];", "rz(pi/2) q[{0}];"]
    for number in range(8):
        pairs = trial.chance.choices([(0, 1), (1, 2)], k=40)
        lines = (trial.chance.choice(gates).format(*pair) + "\n" for pair in pairs)
        job.add(f"device-{number}.qasm", f"{HEADER}qreg q[3];\n{''.join(lines)}")
    job.start()
    time.sleep(max(0, 18 - job.elapsed()))
    options = ("--inputs", job.inputs, "--coupling", "all", "--out", trial.folder / "other")
    cluster.client.program.ask("fetch", str(job.id()), *options)
    job.finish()
    trial.record.add("calm", job=job.name)


def job_after_a_blackout(trial: Trial) -> None:
    """All nodes restart but one of the voters. A new job needs none that is dead."""
    cluster = trial.cluster([STORES] * 7 + [BOTH])
    living = cluster.others(cluster.control()["voters"][:1])
    cluster.cut_power(*cluster.nodes)
    cluster.start(*living)
    time.sleep(30)
    job = Job(cluster.client, "job", trial.seed, [2_000], 15)
    job.start()
    job.finish()
    trial.record.add("calm", job=job.name)


def routed_hot_spot(trial: Trial) -> None:
    """Ctrl-C ends a job whose diffs conflict often."""
    cluster = trial.cluster([STORES] * 5 + ["store=no threads=2"])
    job = Job(cluster.client, "job", trial.seed, [], 110, small=False, routed=True)
    job.generate("hot.qasm", "--gates", 100_000, "--shape", "hot-spot", "--seed", trial.seed)
    job.start()
    time.sleep(max(0, 97 - job.elapsed()))
    job.interrupt()
    trial.record.add("calm", job=job.name)


def _best_after(trial: Trial, group: Group, root: str, is_reversed: bool) -> Json:
    """Saves a diff that adds a gate, and then its two children, which remove three."""
    program = group.client.program

    def save(rule: str, *consumes: str) -> list[str]:
        line = json.dumps({"rule": rule, "consumes": consumes}) + "\n"
        words = ("store", "save", group.address, "--cluster", program.cluster_file)
        made: list[str] = program.must(*words, stdin=line).json()["made"]
        trial.record.wait("a fresh read", lambda: group.best().get("stale") is False)
        return made

    gate = [f"{root}:{index}" for index in range(5)]
    made = save("cx 0 1; cx 1 2 -> cx 0 2; cx 1 2; cx 0 1", *gate[1:3])
    children = [
        ("cx 0 2; cx 2 1; cx 0 2 -> cx 0 1; cx 2 1", made[2], *gate[3:]),
        ("cx 0 1; cx 0 1 -> nothing", gate[0], made[0]),
    ]
    for child in reversed(children) if is_reversed else children:
        save(*child)
    return group.best()


def orders_of_arrival(trial: Trial) -> None:
    """Two groups get the same diffs in different orders."""
    client = trial.cluster([STORES] * 5).client
    file, pairs = trial.folder / "in.qasm", [(0, 2), (0, 1), (1, 2), (1, 3), (0, 1)]
    file.write_text(f"{HEADER}qreg q[4];\n" + "".join(f"cx q[{a}],q[{b}];\n" for a, b in pairs))
    costs = []
    for is_reversed in (False, True):
        made = client.program.ask("store", "create", file).json()
        group_id, replicas = made["group"].split("@")
        group = Group(client, f"order{is_reversed:d}", group_id, replicas.split(","))
        costs.append(_best_after(trial, group, made["root"], is_reversed)["cost"])
    trial.record.add("orders", costs=costs)


def failed_input_compared(trial: Trial) -> None:
    """A new input of the second night is no circuit."""
    client = trial.lone_client()
    job, later = Job(client, "job", trial.seed, [300], 0, small=False), trial.folder / "later"
    client.program.must("optimize", job.inputs, "--out", job.out, "--tries", "1k")
    shutil.copytree(job.out, later)
    client.answer("the same", "compare", job.out, later, possible=True)
    job.add("new.qasm", "no circuit")
    client.program.run("optimize", job.inputs, "--out", later, "--tries", "1k")
    reply = client.program.run("compare", job.out, later)
    trial.record.add("answer", what="a failure", possible=False, code=reply.code, said=reply.stdout)
