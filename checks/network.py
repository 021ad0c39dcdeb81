"""Where nodes run: on loopback addresses, or in network namespaces that can be partitioned."""

import secrets
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import ExitStack

CLIENT = "client"
"""The host on which every client runs."""


class Loopback:
    """A random block of loopback addresses, so that clusters can run side by side."""

    def __init__(self, nodes: Sequence[str]) -> None:
        self.hosts = [CLIENT, *nodes]
        self._block = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"

    def address(self, host: str) -> str:
        return f"{self._block}.{self.hosts.index(host) + 1}"

    def enter(self, host: str) -> list[str]:
        """The words that run a command on a host."""
        return []


class Namespaces(Loopback):
    """A namespace for each host, on a bridge in the client's, with no route to anything else."""

    def __init__(self, nodes: Sequence[str], cleanup: ExitStack) -> None:
        super().__init__(nodes)
        self._block = "192.168.213"
        self._prefix = f"regraft-check-{secrets.token_hex(3)}-"
        for host in self.hosts:
            subprocess.run(["ip", "netns", "add", self._prefix + host], check=True)
            cleanup.callback(subprocess.run, ["ip", "netns", "delete", self._prefix + host])
        bridge = ["link add name eth0 type bridge", "link set eth0 address 02:00:00:00:00:01"]
        for node in nodes:
            bridge.append(f"link add name {node} type veth peer eth0 netns {self._prefix}{node}")
            bridge.append(f"link set dev {node} master eth0 up")
        self._feed(CLIENT, ["ip", "-batch", "-"], bridge)
        for host in self.hosts:
            address = f"address add {self.address(host)}/24 dev eth0"
            self._feed(host, ["ip", "-batch", "-"], [address, "link set eth0 up", "link set lo up"])

    def enter(self, host: str) -> list[str]:
        return ["ip", "netns", "exec", self._prefix + host]

    def drop(self, pairs: Iterable[tuple[str, str]]) -> None:
        """From now on, loses exactly the packets of these (sender, receiver) pairs."""
        lost = set(pairs)
        for host in self.hosts:
            senders = [self.address(sender) for sender, receiver in lost if receiver == host]
            rules = [
                "flush ruleset",
                "add table ip faults",
                "add chain ip faults input { type filter hook input priority 0; }",
                *(f"add rule ip faults input ip saddr {sender} drop" for sender in senders),
            ]
            self._feed(host, ["nft", "-f", "-"], rules)

    def throttle(self, node: str, bytes_a_second: int) -> None:
        """From now on, the node's link carries so much each way."""
        for host, device in ((CLIENT, node), (node, "eth0")):
            queue = f"tbf rate {bytes_a_second}bps burst 4kb latency 500ms"
            self._feed(host, ["tc", "-batch", "-"], [f"qdisc add dev {device} root {queue}"])

    def _feed(self, host: str, command: list[str], lines: list[str]) -> None:
        script = "\n".join(lines) + "\n"
        subprocess.run([*self.enter(host), *command], input=script, text=True, check=True)
