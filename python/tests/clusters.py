"""Clusters of real nodes and diffs saved by hand, for the tests of known issues."""

import json
import os
import random
import re
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from checks.cluster import FIRST_PORT, Cluster
from checks.program import Reply
from checks.record import Json, Record
from command_line import in_time, write_circuit

from regraft._program import program

CANCEL = "cx 0 1; cx 0 1 -> nothing"


@contextmanager
def running(
    roles: Sequence[str],
    *,
    mib: int = 0,
    cores: int = 0,
    namespaces: bool = False,
    repair_after: str = "1m",
) -> Iterator[Cluster]:
    """A cluster in the folder `cluster`.

    If they are given, each node has `mib` of address space, and all share so many `cores`.
    """
    cap = ["prlimit", "--core=0", f"--as={mib << 20}"] if mib else []
    if cores:
        chosen = random.sample(sorted(os.sched_getaffinity(0)), cores)
        cap += ["taskset", "--cpu-list", ",".join(map(str, chosen))]
    with ExitStack() as cleanup:
        record = Record(Path("record.jsonl"))
        cleanup.callback(record.close)
        folder = Path("cluster").absolute()
        cleanup.callback(remove_marks, folder / "cluster.toml")
        cluster = Cluster(
            *(Path(program()), folder, record, cleanup, roles),
            namespaces=namespaces,
            options=["--repair-after", repair_after, *["--allow-few-hosts"] * (len(roles) < 3)],
            wrappers={f"n{index}": cap for index in range(len(roles))},
        )
        must(cluster, "status --wait 100s")
        yield cluster


def slow_down(cluster: Cluster, seconds: float) -> None:
    """Restarts nodes that have namespaces. All calls to them then take so much longer each way."""
    relay = [sys.executable, str(Path(__file__).with_name("relay.py"))]
    rules = (
        "add table ip slow; add chain ip slow calls { type nat hook prerouting priority -100; };"
        f"add rule ip slow calls tcp dport {FIRST_PORT} redirect to :{FIRST_PORT + 1}"
    )
    cleanup = cluster.client.cleanup
    for node in cluster.nodes:
        words = map(str, (cluster.address(node), FIRST_PORT + 1, FIRST_PORT, seconds))
        command = [*cluster.enter(node), *relay, *words]
        process = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        cleanup.callback(process.kill)
        assert process.stdout is not None
        assert process.stdout.readline()
        subprocess.run([*cluster.enter(node), "nft", rules], check=True)
    cluster.restart()


def remove_marks(cluster_file: Path) -> None:
    """Takes from the machine's memory what shows that the nodes' disks are no old copies."""
    if cluster_file.exists():
        cluster = tomllib.loads(cluster_file.read_text())["id"]
        for mark in Path(f"/dev/shm/regraft-{os.geteuid()}").glob(f"{cluster}.*"):
            mark.unlink(missing_ok=True)


def ask(cluster: Cluster, line: str) -> Reply:
    return cluster.client.program.ask(*line.split())


def must(cluster: Cluster, line: str, lines: Iterable[Json] = ()) -> Reply:
    """Runs a client's command of the set-up, with `lines` as its input."""
    client = cluster.client.program
    stdin = "".join(f"{json.dumps(it)}\n" for it in lines)
    return client.must(*line.split(), "--cluster", client.cluster_file, stdin=stdin)


def submit(cluster: Cluster, options: str) -> str:
    sent = ask(cluster, f"submit {options}")
    is_late = re.search("--time|in time|cannot reach|the circuit has finished", sent.stderr)
    in_time(sent.code == 0 or not is_late, "a job")
    assert sent.code == 0, sent.stderr
    return sent.stdout.strip()


def finish(cluster: Cluster, job: str, out: str) -> str:
    """Waits for a job, fetches it, and returns the warnings. Load can give it a fault."""
    waited = ask(cluster, f"wait {job}")
    assert waited.code in (0, 1), waited.stderr
    fetched = ask(cluster, f"fetch {job} --out {out}")
    assert fetched.code in (0, 1), fetched.stderr
    return fetched.stderr


def listed(cluster: Cluster, job: str) -> Json:
    """What `jobs` says of a job. It is empty if control does not answer."""
    return ask(cluster, f"jobs {job} --json").json()


def circuit(cluster: Cluster, job: str) -> Json:
    """What `jobs` says of a job's first circuit."""
    return dict((listed(cluster, job).get("details") or [{}])[0])


def within(seconds: float, look: Callable[[], Any]) -> Any:  # noqa: ANN401
    """The first true value that `look` gives, or its last."""
    end = time.monotonic() + seconds
    while not (seen := look()) and time.monotonic() < end:
        time.sleep(0.2)
    return seen


def cancel(root: str, first: int) -> Json:
    """The diff that removes the input's `cx` of that number, and the next."""
    return {"rule": CANCEL, "consumes": [f"{root}:{first}", f"{root}:{first + 1}"]}


def write_pairs() -> None:
    """`a.qasm`, with ten pairs of `cx` that cancel."""
    write_circuit("a.qasm", 20, [f"cx q[{q}],q[{q + 1}];" * 2 for q in range(0, 20, 2)])


def outcomes(cluster: Cluster, group: str, root: str, pairs: range) -> set[str | None]:
    """Saves the diffs that cancel those of the ten pairs, and returns each `status`."""
    client = cluster.client.program
    stdin = "".join(f"{json.dumps(cancel(root, 2 * it))}\n" for it in pairs)
    words = ("store", "save", group, "--timeout", "2s", "--cluster", client.cluster_file)
    return {it.get("status") for it in client.run(*words, stdin=stdin).lines()}


def root_in(proof: str) -> str:
    """The ID of a proof's input. See docs/proof-format.md."""
    return Path(proof).read_bytes()[31:47].hex()
