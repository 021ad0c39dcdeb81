"""A save needs three machines, however few nodes there are and however many share a machine."""

from collections.abc import Sequence

from checks.cluster import STORES
from checks.group import Group
from checks.load import Load
from checks.outing import tiny_circuit
from checks.trial import Trial

PLACEMENTS = 20


def two_hosts_lost(hosts: Sequence[int], trial: Trial) -> None:
    """All but two hosts are paused, and those two then lose their disks. Later, two others do."""
    cluster = trial.cluster([STORES] * len(hosts), hosts=hosts)
    client = cluster.client
    for number in range(PLACEMENTS):
        source = client.folder / f"placed{number}.qasm"
        source.write_text(tiny_circuit(number))
        options = ("--cluster", client.program.cluster_file, "--timeout", "60s")
        made = client.program.must("store", "create", source, *options).json()
        Group(client, source.name, made["group"].partition("@")[0], made["replicas"])
    load = Load(client, trial.seed, seconds=60)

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
        client.wait_until_ready()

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
