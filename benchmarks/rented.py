"""Nine steady nodes in three zones, and rented workers that come, go and stall."""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from checks.disk import Image
from checks.network import CLIENT, Loopback, Namespaces

from benchmarks.healing import Cluster

ZONES = 3
STEADY = [f"steady{number}" for number in range(9)]
POOLS = [f"pool{number}" for number in range(ZONES)]
FIRST_PORT, PORTS = 7411, 20_000
DISK_BYTES = 16 << 30
"""An image takes only the room of what is written to it."""


@dataclass
class Worker:
    name: str
    pool: str
    process: subprocess.Popen[bytes]
    began: float
    ended: float | None = None
    """When it was killed, frozen or given notice."""
    core_seconds: float = 0


class Fleet(Cluster):
    """The steady nodes only store. Unless `args.no_root`, disks can stall and links can be cut."""

    def __init__(self, args: argparse.Namespace, folder: Path, cleanup: ExitStack) -> None:
        super().__init__(args, folder, ())
        hosts = [*STEADY, *POOLS]
        self.network = Loopback(hosts) if args.no_root else Namespaces(hosts, cleanup)
        self.steady: dict[str, subprocess.Popen[bytes]] = {}
        self.workers: list[Worker] = []
        self.stalled: set[Path] = set()
        self.names, self._cleanup = 0, cleanup

    def run(self, *words: str | Path) -> str:
        done = self.attempt(*words)
        assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
        return done.stdout

    def attempt(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        command = [*self.network.enter(CLIENT), self.args.program, *words]
        return subprocess.run(command, capture_output=True, text=True)

    def add_disk(self, name: str) -> Path:
        """One that can stall."""
        return Image(self.folder / name, DISK_BYTES, self._cleanup).folder

    def set_stalled(self, disk: Path, is_stalled: bool) -> None:
        assert disk.is_mount(), "that would freeze the machine's own disk"
        if is_stalled != (disk in self.stalled):
            self.stalled ^= {disk}
            subprocess.run(["fsfreeze", "-f" if is_stalled else "-u", disk], check=True)

    def cut(self, host: str, others: Iterable[str]) -> None:
        """It heals any earlier cut."""
        assert isinstance(self.network, Namespaces)
        self.network.drop(pair for it in others for pair in ((host, it), (it, host)))

    def _start(self, name: str, host: str, data: Path, *options: str) -> subprocess.Popen[bytes]:
        words = "node", f"--name={name}", f"--data={data}", self.option, *options
        with ((self.args.logs or self.folder) / f"{name}.log").open("ab") as log:
            command = [*self.network.enter(host), self.args.program, *words]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def up(self) -> None:
        """Starts the steady nodes that do not run, and waits until the cluster is whole."""
        while self.gone:
            self.steady.pop(self.gone.pop()).wait()
        for node in set(STEADY) - set(self.steady):
            self.steady[node] = self._start(node, node, self.folder / node / "data")
        self.ask("status", "--wait=5m")

    def kill(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            self.steady[node].kill()
            self.gone.add(node)

    def rent(self, pool: str, disk: Path | None = None) -> Worker:
        """A worker with one search thread, under a new name."""
        name, port = f"worker{self.names}", FIRST_PORT + self.names % PORTS
        self.names += 1
        place = f"--address={self.network.address(pool)}:{port}", f"--machine={name}"
        data = (disk or self.folder / "workers") / name
        process = self._start(name, pool, data, "--no-store", "--threads=1", *place)
        self.workers.append(Worker(name, pool, process, time.monotonic()))
        return self.workers[-1]

    def at_work(self) -> list[Worker]:
        return [worker for worker in self.workers if worker.ended is None]

    def take(self, workers: Iterable[Worker], how: signal.Signals) -> None:
        for worker in workers:
            assert worker.process.poll() is None, f"{worker.name} has stopped by itself"
            fields = Path(f"/proc/{worker.process.pid}/stat").read_text().rpartition(")")[2]
            worker.core_seconds = sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
            worker.ended = time.monotonic()
            worker.process.send_signal(how)

    def end_night(self) -> None:
        """Ends all workers, and all faults of disks and links."""
        for disk in list(self.stalled):
            self.set_stalled(disk, False)
        if not self.args.no_root:
            self.cut(CLIENT, [])
        while self.workers:
            process = self.workers.pop().process
            process.kill()
            process.wait()
        shutil.rmtree(self.folder / "workers", ignore_errors=True)

    def close(self) -> None:
        self.end_night()
        for process in self.steady.values():
            process.kill()
            process.wait()

    def pid(self, node: str) -> int:
        return self.steady[node].pid


def zone(number: int) -> list[str]:
    return STEADY[number::ZONES]


@contextmanager
def rented(args: argparse.Namespace, *disks: str) -> Iterator[Fleet]:
    """Each of `disks` can stall. One with a steady node's name holds that node's data."""
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        fleet = Fleet(args, folder, cleanup)
        for disk in () if args.no_root else disks:
            fleet.add_disk(disk)
        cleanup.callback(fleet.close)
        (folder / "hosts").write_text(
            "".join(
                f"{fleet.network.address(node)} name={node} zone=zone{number} search=no\n"
                for number in range(ZONES)
                for node in zone(number)
            )
        )
        hosts = f"--hosts={folder / 'hosts'}", f"--repair-after={args.repair_after}"
        fleet.run("cluster", "init", f"--dir={folder}", *hosts)
        sizes = f"--gates={args.gates}", f"--circuits={args.circuits}"
        fleet.run("generate", *sizes, f"--out={fleet.inputs}")
        fleet.up()
        yield fleet
