"""What a scenario is given: a seed, a folder, a record, and a way to start clusters."""

import random
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from checks.client import Client
from checks.cluster import Cluster
from checks.program import Program
from checks.record import Record


@dataclass(frozen=True)
class Trial:
    """`full` asks for long faults and large circuits, and has the judge apply time limits.

    `old_binary` is an earlier release, if the user gave one.
    """

    binary: Path
    folder: Path
    seed: int
    full: bool
    record: Record
    cleanup: ExitStack
    chance: random.Random
    old_binary: Path | None

    def cluster(
        self,
        roles: Sequence[str],
        name: str = "cluster",
        namespaces: bool = False,
        late: int = 0,
        hosts: Sequence[int] = (),
        wrappers: Mapping[str, Sequence[str]] | None = None,
        repair_seconds: int | None = None,
    ) -> Cluster:
        return Cluster(
            *(self.binary, self.folder / name, self.record, self.cleanup, roles),
            namespaces=namespaces,
            late=late,
            hosts=hosts,
            wrappers=wrappers,
            options=("--repair-after", f"{repair_seconds}s") if repair_seconds else (),
        )

    def install_old(self) -> "Trial":
        """This trial with a program that is the earlier release, until `upgrade`."""
        assert self.old_binary is not None
        (self.folder / "regraft").symlink_to(self.old_binary)
        return replace(self, binary=self.folder / "regraft")

    def upgrade(self, cluster: Cluster) -> None:
        cluster.kill(*cluster.nodes)
        (self.folder / "regraft").unlink()
        (self.folder / "regraft").symlink_to(self.binary)
        self.record.add("fault", action="upgrade")
        cluster.start(*cluster.nodes)
        cluster.client.wait_until_ready()

    def lone_client(self) -> Client:
        """A client that has no cluster."""
        program = Program([self.binary], self.folder / "no-cluster.toml")
        return Client(program, self.record, self.folder, self.cleanup)

    @contextmanager
    def window(self, name: str, *sides: Sequence[str], seconds: float = 0) -> Iterator[None]:
        """Records a stretch, of `seconds` at least, in which only nodes of one side can talk."""
        start = self.record.now()
        yield
        time.sleep(max(0, start + seconds - self.record.now()))
        self.record.add("window", start, name=name, sides=sides)
