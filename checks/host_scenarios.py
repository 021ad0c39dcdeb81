"""A save needs three machines, however few nodes there are and however many share a machine."""

from collections.abc import Sequence

from checks.cluster import STORES, Cluster
from checks.group import Group
from checks.load import Load
from checks.outing import tiny_circuit
from checks.trial import Trial

PLACEMENTS = 20


def two_hosts_lost(hosts: Sequence[int], trial: Trial) -> None:
    cluster = trial.cluster([STORES] * len(hosts), hosts=hosts)
    _place_circuits(cluster)
    _lose_two_hosts(trial, cluster, Load(cluster.client, trial.seed, seconds=60))


def old_hosts(trial: Trial) -> None:
    """An earlier release made the cluster file, and put a circuit's replicas on shared hosts."""
    installed = trial.install_old()
    cluster = installed.cluster([STORES] * 6, hosts=[0, 0, 1, 1, 2, 2])
    load = Load(cluster.client, trial.seed, seconds=60)
    load.wait_for_save()
    load.rest()
    load.group.best()
    trial.record.wait("the replicas agree", lambda: load.group.agree(load.group.replicas))
    trial.upgrade(cluster)
    _place_circuits(cluster)
    load.resume()
    _lose_two_hosts(trial, cluster, load)


def _place_circuits(cluster: Cluster) -> None:
    """From here on, the judge counts hosts."""
    client = cluster.client
    client.record.add("hosts", hosts={node: cluster.address(node) for node in cluster.nodes})
    for number in range(PLACEMENTS):
        source = client.folder / f"placed{number}.qasm"
        source.write_text(tiny_circuit(number))
        options = ("--cluster", client.program.cluster_file, "--timeout", "60s")
        made = client.program.must("store", "create", source, *options).json()
        Group(client, source.name, made["group"].partition("@")[0], made["replicas"])


def _lose_two_hosts(trial: Trial, cluster: Cluster, load: Load) -> None:
    """All but two hosts are paused, and those two then lose their disks. Then two holders do."""

    def on_two_hosts(nodes: Sequence[str]) -> list[str]:
        """Every node on the two hosts that have the most of these."""
        addresses = [cluster.address(node) for node in nodes]
        two = sorted(sorted(set(addresses)), key=addresses.count)[-2:]
        return [node for node in cluster.nodes if cluster.address(node) in two]

    def lose(nodes: list[str]) -> None:
        cluster.kill(*nodes)
        cluster.wipe(*nodes)
        cluster.resume(*cluster.others(nodes))
        cluster.start(*nodes)
        cluster.client.wait_until_ready()

    load.wait_for_save()
    awake = on_two_hosts(load.group.replicas)
    cluster.pause(*cluster.others(awake))
    with trial.window("two hosts awake", seconds=3):
        pass
    lose(awake)
    lose(on_two_hosts(load.wait_for_save()))
    load.wait_for_save()
    load.finish()


def too_few(trial: Trial) -> None:
    """`cluster init` needs three hosts that store. It starts nothing."""
    client = trial.lone_client()
    a, b, c = (f"127.0.0.{last}" for last in (2, 3, 4))
    layouts = {
        "three hosts": [a, b, c],
        "one host": [a],
        "two hosts": [a, b],
        "six nodes on two hosts": [f"{host}:{port}" for host in (a, b) for port in (1, 2, 3)],
        "two of three hosts store": [a, b, f"{c} store=no"],
        "one name in two cases": ["localhost:1", "LOCALHOST:2", a],
        "one address in two spellings": ["[::1]:1 name=a", "[0:0:0:0:0:0:0:1]:2 name=b", a],
    }
    for number, (what, lines) in enumerate(layouts.items()):
        file = trial.folder / f"hosts{number}.txt"
        file.write_text("\n".join(lines) + "\n")
        words = ("cluster", "init", "--hosts", file, "--dir", file.with_suffix(""))
        client.answer(what, *words, possible=what == "three hosts")
        client.answer(f"{what}, allowed", *words, "--allow-few-hosts", possible=True)
