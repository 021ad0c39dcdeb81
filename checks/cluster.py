"""A cluster of real node processes on this machine, and the faults that it can suffer."""

import itertools
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from checks.client import Client
from checks.network import CLIENT, Loopback, Namespaces
from checks.program import Program
from checks.record import Json, Record

STORES = "search=no"
SEARCHES = "store=no threads=1"
BOTH = "threads=1"
DISK_FAILED = 2
FIRST_PORT = 7411


class Cluster:
    """One node for each role, a line's end in the hosts file. The `late` last ones wait to join.

    `hosts` numbers the loopback address of each node, if some share one. `wrappers` has the words
    that go before the program, for a node or the client. `options` go to `cluster init`.
    """

    def __init__(
        self,
        binary: Path,
        folder: Path,
        record: Record,
        cleanup: ExitStack,
        roles: Sequence[str],
        *,
        namespaces: bool = False,
        late: int = 0,
        hosts: Sequence[int] = (),
        wrappers: Mapping[str, Sequence[str]] | None = None,
        options: Sequence[str] = (),
    ) -> None:
        self._options = options
        self._unlisted: dict[str, tuple[str, ...]] = {}
        self._roles = {f"n{index}": role for index, role in enumerate(roles)}
        self.nodes = list(self._roles)[: len(roles) - late]
        every = list(self._roles)
        self._network = Namespaces(every, cleanup) if namespaces else Loopback(every)
        self._hosts = {node: f"n{host}" for node, host in zip(every, hosts, strict=False)}
        self.wrappers = dict(wrappers or {})
        self._binary, self._folder, self._record = binary, folder, record
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        folder.mkdir()
        cleanup.callback(self._close)
        self.client = Client(self._program(CLIENT), record, folder, cleanup)
        self._write_cluster_file()
        self.start(*self.nodes)
        self.client.wait_until_ready()

    def others(self, nodes: Iterable[str]) -> list[str]:
        return sorted(set(self.nodes).difference(nodes))

    def all_but(self, nodes: Iterable[str]) -> list[str]:
        """With the client, and the nodes that are yet to join."""
        return sorted(set(self._network.hosts).difference(nodes))

    def address(self, node: str) -> str:
        return self._network.address(self._hosts.get(node, node))

    def enter(self, node: str) -> list[str]:
        """The words that run a command on a node's host."""
        return self._network.enter(node)

    def control(self) -> Json:
        """Its `leader` and `voters`."""
        seen: Json = {}

        def is_led() -> bool:
            seen.update(self.client.status().get("control", {}))
            return bool(seen.get("leader"))

        self._record.wait("control has a leader", is_led)
        return seen

    def ready_nodes(self) -> list[str]:
        return [node["name"] for node in self.client.status()["nodes"] if node["state"] == "ready"]

    def most_voters(self) -> list[str]:
        """A bare majority of control, which takes as few replicas from any group as can be."""
        voters, groups = self.control()["voters"], self.client.seats().values()

        def harm(nodes: Sequence[str]) -> list[int]:
            return sorted((len(set(nodes) & set(group)) for group in groups), reverse=True)

        return list(min(itertools.combinations(voters, len(voters) // 2 + 1), key=harm))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self._record.add("fault", action="start", node=node)
            words = ("node", "--name", node, "--data", self._data(node))
            with (self._folder / f"{node}.log").open("ab") as log:
                command = self._program(node).client_command(*words, *self._unlisted.get(node, ()))
                self._running[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def join(self) -> str:
        """Adds the next late node to the cluster file, and starts it."""
        node = list(self._roles)[len(self.nodes)]
        self.nodes.append(node)
        self._write_cluster_file()
        self.start(node)
        return node

    def join_unlisted(self, *options: str) -> str:
        """Starts the next late node with no file edited. It has one search thread."""
        node = list(self._roles)[len(self.nodes)]
        self.nodes.append(node)
        address = f"{self.address(node)}:{FIRST_PORT}"
        self._unlisted[node] = ("--address", address, "--threads", "1", *options)
        self.start(node)
        return node

    def wait_for_exit(self, node: str) -> int:
        """For a node that has reason to stop by itself."""
        self._record.wait(f"{node} exits", lambda: self._running[node].poll() is not None)
        return self._running.pop(node).returncode

    def give_notice(self, *nodes: str) -> None:
        """Sends SIGTERM, and records how each then ends."""
        self._note_deaths(nodes)
        start = self._record.now()
        self._signal(nodes, signal.SIGTERM)
        for node in nodes:
            self._record.add("notice", start, node=node, code=self.wait_for_exit(node))

    def restart(self) -> None:
        """Kills every node that runs, and starts it again."""
        nodes = list(self._running)
        self.kill(*nodes)
        self.start(*nodes)

    def kill(self, *nodes: str) -> None:
        self._note_deaths(nodes)
        self._signal(nodes, signal.SIGKILL)
        for node in nodes:
            self._running.pop(node).wait()

    def cut_power(self, *nodes: str) -> None:
        """Also takes their marks from the machine's memory, so their disks could be old ones."""
        self.kill(*nodes)
        cluster = tomllib.loads(self.client.program.cluster_file.read_text())["id"]
        for node in nodes:
            Path(f"/dev/shm/regraft-{os.geteuid()}/{cluster}.{node}.mark").unlink(missing_ok=True)

    def stop(self) -> None:
        self.kill(*self._running)

    def pause(self, *nodes: str) -> None:
        """Returns once they stand still. On a busy machine threads run on for a moment."""
        self._signal(nodes, signal.SIGSTOP)
        for process in (self._running[node] for node in nodes):
            if process.poll() is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, *nodes: str) -> None:
        self._signal(nodes, signal.SIGCONT)

    def let_run(self, node: str, seconds: float) -> None:
        """For a paused node, which then stands still again."""
        self._running[node].send_signal(signal.SIGCONT)
        time.sleep(seconds)
        self._running[node].send_signal(signal.SIGSTOP)

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self._data(node))
            self._record.add("fault", action="wipe", node=node)

    def back_up(self, *nodes: str, part: str = "") -> None:
        """Copies the folders of stopped nodes, or that `part` of each, for `roll_back`."""
        for node in nodes:
            shutil.copytree(self.file(node, part), self._folder / f"{node}.old")

    def roll_back(self, *nodes: str, part: str = "") -> None:
        for node in nodes:
            shutil.rmtree(self.file(node, part))
            (self._folder / f"{node}.old").rename(self.file(node, part))
            self._record.add("fault", action="roll back", node=node)

    def damage(self, node: str) -> None:
        """Flips a bit in the middle of each log of a node that is not writing."""
        logs = list(self._data(node).rglob("log"))
        assert logs, "a replica's folder holds a file named log"
        for log in logs:
            content = bytearray(log.read_bytes())
            content[len(content) // 2] ^= 1
            log.write_bytes(content)
        self._record.add("fault", action="damage", node=node)

    def truncate(self, node: str) -> None:
        """Drops the later half of each log of a node that is not writing."""
        for log in self._data(node).rglob("log"):
            os.truncate(log, log.stat().st_size // 2)
        self._record.add("fault", action="truncate", node=node)

    def file(self, node: str, *path: str) -> Path:
        return self._data(node).joinpath(*path)

    def group_folders(self) -> set[str]:
        return {each.name for node in self.nodes for each in self.file(node, "groups").glob("*")}

    def wait_for_a_group(self, known: set[str]) -> None:
        """Returns the moment that a node has a folder for any other."""
        self._record.wait("a group is being made", lambda: self.group_folders() - known, 0.002)

    def log(self, node: str) -> str:
        return (self._folder / f"{node}.log").read_text(errors="replace")

    def move_data(self, node: str, folder: Path) -> None:
        """Moves a stopped node's data to another disk."""
        self._data(node).symlink_to(shutil.move(self._data(node), folder))

    def has_failed(self, node: str) -> bool:
        """Whether it has stopped as the manual says a node does if its disk fails."""
        return self._running[node].poll() == DISK_FAILED

    def revive(self, *nodes: str) -> None:
        self.start(*filter(self.has_failed, nodes))

    def processor_seconds(self, node: str) -> float:
        return sum(map(int, self._stat(node)[11:13])) / os.sysconf("SC_CLK_TCK")

    def threads(self, node: str) -> int:
        return int(self._stat(node)[17])

    def _stat(self, node: str) -> list[str]:
        """The fields of the kernel's line on a process, from its state on."""
        return Path(f"/proc/{self._running[node].pid}/stat").read_text().rpartition(")")[2].split()

    def partition(self, *sides: Sequence[str], one_way: bool = False) -> None:
        """Parts the sides; a host on no side reaches all. No sides heal the network.

        One way, only what a side sends to those after it is lost.
        """
        assert isinstance(self._network, Namespaces)
        start = self._record.now()
        parted = (itertools.combinations if one_way else itertools.permutations)(sides, 2)
        self._network.drop(pair for a, b in parted for pair in itertools.product(a, b))
        self._record.add("fault", start, action="partition", sides=sides, one_way=one_way)

    def throttle(self, bytes_a_second: int, *nodes: str) -> None:
        assert isinstance(self._network, Namespaces)
        for node in nodes:
            self._network.throttle(node, bytes_a_second)
            self._record.add("fault", action="throttle", node=node, bytes_a_second=bytes_a_second)

    def _signal(self, nodes: Sequence[str], number: signal.Signals) -> None:
        for node in nodes:
            self._running[node].send_signal(number)
            self._record.add("fault", action=number.name, node=node)

    def _note_deaths(self, nodes: Sequence[str]) -> None:
        for node in nodes:
            if (code := self._running[node].poll()) is not None:
                self._record.add("crash", node=node, what=f"it exited with {code}")

    def _close(self) -> None:
        self.stop()
        for log in self._folder.glob("*.log"):
            for line in log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self._record.add("crash", node=log.stem, what=line)

    def _write_cluster_file(self) -> None:
        hosts = self._folder / "hosts.txt"
        ports = {node: f":{FIRST_PORT + index}" for index, node in enumerate(self._hosts)}
        lines = (
            f"{self.address(n)}{ports.get(n, '')} name={n} {self._roles[n]}\n" for n in self.nodes
        )
        hosts.write_text("".join(lines))
        words = ("cluster", "init", "--hosts", hosts, "--dir", self._folder)
        self.client.program.must(*words, *self._options)

    def _program(self, host: str) -> Program:
        before = [*self._network.enter(host), *self.wrappers.get(host, ())]
        return Program([*before, self._binary], self._folder / "cluster.toml")

    def _data(self, node: str) -> Path:
        return self._folder / node
