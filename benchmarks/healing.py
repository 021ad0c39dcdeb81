"""How a cluster of real processes heals, and that nothing is lost meanwhile.

Each trial has a finished job, whose files must stay the same, and a running one, which must end
fresh and verified, and no worse than it was ever reported.

attrition  16 of 24 nodes lose their disks, two at a time. The two share the most groups.
           A new job begins before each loss.
zone       One of three zones of five nodes loses its disks at once.
majority   Three of a searched group's five lose their disks at once, of twelve nodes.
pause      One of three zones is silent for 25 s, which must start no copy.
nights     A node's start and memory, with one finished job kept and with seven.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PATIENCE_S = 300
REPLICAS = 5


def seconds_until(holds: Callable[[], bool]) -> float:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() < began + PATIENCE_S, "it never happened"
        time.sleep(0.1)
    return time.monotonic() - began


class Cluster:
    """Local nodes, driven through the command line."""

    def __init__(self, args: argparse.Namespace, folder: Path, options: tuple[str, ...]) -> None:
        self.args, self.folder, self.options = args, folder, options
        self.inputs = folder / "inputs"
        self.option = f"--cluster={folder}/cluster.toml"
        self.gone: set[str] = set()

    def run(self, *words: str | Path) -> str:
        done = subprocess.run([self.args.program, *words], capture_output=True, text=True)
        assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
        return done.stdout

    def ask(self, *words: str | Path) -> str:
        return self.run(*words, self.option)

    def up(self) -> None:
        self.run("cluster", "up", "--threads=1", f"--dir={self.folder}", *self.options)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.ask("status", "--json")))

    def pid(self, node: str) -> int:
        return int((self.folder / node / "pid").read_text())

    def destroy(self, nodes: Iterable[str]) -> None:
        doomed = set(nodes)
        for node in doomed:
            os.kill(self.pid(node), signal.SIGKILL)
        for node in doomed:
            shutil.rmtree(self.folder / node / "data", ignore_errors=True)
        self.gone |= doomed

    def seats(self) -> dict[str, list[str]]:
        return {group["group"]: group["replicas"] for group in groups(self.status())}

    def is_whole(self) -> bool:
        """Whether all voters live, and every group has five living nodes that have caught up."""
        status = self.status()
        voters = (status["control"] or {}).get("voters", [])
        return len(set(voters) - self.gone) == len(voters) >= REPLICAS and all(
            len(set(group["replicas"]) - self.gone) == group["ready_replicas"] == REPLICAS
            for group in groups(status)
        )

    def submit(self, length: str) -> str:
        return self.ask("submit", self.inputs, f"--time={length}").strip()

    def costs(self, job: str) -> dict[str, int]:
        rows = [row for row in self.status()["circuits"] if row["job"] == job and row["best_cost"]]
        return {row["name"]: row["best_cost"]["two_qubit"] for row in rows}

    def fetch(self, job: str) -> tuple[Any, dict[str, bytes]]:
        """The circuits' reports and the files of a job, once it has finished. All must verify."""
        out = Path(tempfile.mkdtemp(dir=self.folder))
        self.ask("wait", job)
        self.ask("fetch", job, f"--out={out}")
        self.run("verify", self.inputs, out)
        files = [*out.glob("*.qasm"), *out.glob("*.proof")]
        report = json.loads((out / "report.json").read_text())
        return report["circuits"], {file.name: file.read_bytes() for file in files}


def groups(status: dict[str, Any]) -> list[Any]:
    return [group for circuit in status["circuits"] for group in circuit["groups"]]


@contextmanager
def started(args: argparse.Namespace, *options: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(args, Path(folder), options)
        sizes = f"--gates={args.gates}", f"--circuits={args.circuits}"
        cluster.run("generate", *sizes, f"--out={cluster.inputs}")
        try:
            cluster.up()
            yield cluster
        finally:
            cluster.run("cluster", "down", f"--dir={folder}")
            for log in Path(folder).glob("node*/log") if args.logs else []:
                shutil.copy(log, args.logs / log.parent.name)


@contextmanager
def at_work(args: argparse.Namespace, *options: str) -> Iterator[tuple[Cluster, str]]:
    """A cluster with the two jobs, and the running one's ID."""
    with started(args, *options) as cluster:
        finished = cluster.submit("10s")
        files = cluster.fetch(finished)[1]
        running = cluster.submit("1h")
        seconds_until(lambda: len(cluster.costs(running)) == args.circuits and cluster.is_whole())
        before = cluster.costs(running)
        yield cluster, running
        after = cluster.costs(running)
        cluster.ask("stop", running)
        for circuit in cluster.fetch(running)[0]:
            name, cost = circuit["name"], circuit["after"]["two_qubit"]
            assert not circuit["stale"], circuit
            assert cost <= after[name] <= before[name], circuit
        assert cluster.fetch(finished)[1] == files
        removed = sum(before.values()) - sum(after.values())
        print(f"  nothing lost of {len(cluster.seats())} groups; {removed} cx removed meanwhile")


def attrition(args: argparse.Namespace) -> None:
    with at_work(args, "--nodes=24", f"--repair-after={args.repair_after}") as (cluster, _):
        jobs = []
        for _turn in range(8):
            jobs.append(cluster.submit("20s"))
            sets = map(sorted, cluster.seats().values())
            pairs = Counter(pair for nodes in sets for pair in itertools.combinations(nodes, 2))
            pair, shared = pairs.most_common(1)[0]
            cluster.destroy(pair)
            took = seconds_until(cluster.is_whole)
            print(f"  {' and '.join(pair)} shared {shared} groups: whole after {took:.1f} s")
        assert not any(circuit["stale"] for job in jobs for circuit in cluster.fetch(job)[0])


def zone_nodes() -> list[str]:
    return [f"node{number}" for number in range(0, 15, 3)]


def zone(args: argparse.Namespace) -> None:
    options = "--nodes=15", "--zones=3", f"--repair-after={args.repair_after}"
    with at_work(args, *options) as (cluster, _):
        most = max(len(set(nodes) & set(zone_nodes())) for nodes in cluster.seats().values())
        assert 2 * most < REPLICAS
        cluster.destroy(zone_nodes())
        print(f"  whole after {seconds_until(cluster.is_whole):.1f} s")


def majority(args: argparse.Namespace) -> None:
    with at_work(args, "--nodes=12", f"--repair-after={args.repair_after}") as (cluster, job):
        status = cluster.status()
        voters = status["control"]["voters"]
        rows = [row["replicas"] for row in status["circuits"] if row["job"] == job]
        nodes = max(rows, key=lambda nodes: len(set(nodes) - set(voters)))
        cluster.destroy(sorted(nodes, key=lambda node: node in voters)[:3])
        print(f"  whole after {seconds_until(cluster.is_whole):.1f} s")


def pause(args: argparse.Namespace) -> None:
    with at_work(args, "--nodes=15", "--zones=3") as (cluster, _):
        seats = cluster.seats()
        for sent, pause_s in (signal.SIGSTOP, 25), (signal.SIGCONT, 0):
            for node in zone_nodes():
                os.kill(cluster.pid(node), sent)
            time.sleep(pause_s)
        took = seconds_until(cluster.is_whole)
        logs = [log for log in cluster.folder.glob("node*/data/groups/*") if log.name in seats]
        assert seats.items() <= cluster.seats().items()
        assert len(logs) == REPLICAS * len(seats)
        print(f"  no copy; whole {took:.1f} s after their return")


def resident_mb(cluster: Cluster, node: str = "node0") -> int:
    pages = int(Path(f"/proc/{cluster.pid(node)}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") // 10**6


def nights(args: argparse.Namespace) -> None:
    with started(args, "--nodes=5") as cluster:
        for night in range(1, 8):
            cluster.ask("wait", cluster.submit("15s"))
            if night in (1, 7):
                time.sleep(15)
                running_mb = resident_mb(cluster)
                cluster.run("cluster", "down", f"--dir={cluster.folder}")
                began = time.monotonic()
                cluster.up()
                took = time.monotonic() - began
                time.sleep(5)
                logs = list(cluster.folder.glob("node0/data/groups/*/log"))
                print(
                    f"  {night} kept, in {len(logs)} logs of"
                    f" {sum(log.stat().st_size for log in logs) // 10**6} MB: {running_mb} MB"
                    f" resident; started in {took:.2f} s, and then {resident_mb(cluster)} MB"
                )


def run_trials(
    parser: argparse.ArgumentParser, *every: Callable[[argparse.Namespace], None]
) -> None:
    """Adds the options that all trials share, and runs those that the command line names."""
    trials = {trial.__name__: trial for trial in every}
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--trials", nargs="+", choices=trials, default=list(trials))
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--gates", default="400k", help="of each job")
    parser.add_argument("--circuits", type=int, default=12)
    parser.add_argument("--repair-after", default="5s")
    parser.add_argument("--logs", type=Path, help="a folder for the nodes' logs")
    args = parser.parse_args()
    for name in args.trials:
        print(name, flush=True)
        trials[name](args)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    run_trials(parser, attrition, zone, majority, pause, nights)


if __name__ == "__main__":
    main()
