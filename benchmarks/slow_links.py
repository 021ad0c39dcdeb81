"""What a short job removes when two of eight nodes are dead, or have links of 50 kB/s each way.

    python -m benchmarks.slow_links FILE...

Each node has a network namespace, which takes root, `ip` and `tc`. The two are harmed before the
job starts, or else (`late`) they are the first two replicas of its largest circuit. A dead node's
machine refuses connections at once, and a `silent` one says nothing, as after a power loss.
"""

import argparse
import json
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from checks.network import CLIENT, Namespaces

from benchmarks.slow_nodes import largest_replicas, verified_gain

NODES = [f"node{number}" for number in range(8)]
HARMS = ["none", "dead", "slow", "late-dead", "late-silent", "late-slow"]


def narrow(network: Namespaces, node: str, kilobytes: int) -> None:
    """Limits both ends of the node's cable."""
    shape = f"root tbf rate {8 * kilobytes}kbit burst 4kb latency 400ms".split()
    for host, device in (node, "eth0"), (CLIENT, node):
        subprocess.run(
            [*network.enter(host), "tc", "qdisc", "add", "dev", device, *shape], check=True
        )


def run(args: argparse.Namespace, harm: str, cleanup: ExitStack) -> str:
    """One job on a fresh cluster. Every result is verified."""
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    network = Namespaces(NODES, cleanup)
    nodes: dict[str, subprocess.Popen[bytes]] = {}
    cluster, out = f"--cluster={folder}/cluster.toml", folder / "out"

    def start(host: str, *arguments: str | Path) -> subprocess.Popen[bytes]:
        command = [*network.enter(host), args.program, *arguments]
        with args.log.open("ab") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        return process

    def regraft(*arguments: str | Path) -> bytes:
        command = [*network.enter(CLIENT), args.program, *arguments]
        return subprocess.run(command, capture_output=True, check=True).stdout

    def hurt(victims: list[str]) -> None:
        for node in victims:
            if harm.endswith("dead"):
                nodes[node].kill()
            elif harm.endswith("silent"):
                nodes[node].send_signal(signal.SIGSTOP)
            else:
                narrow(network, node, args.kilobytes)

    hosts = "".join(f"{network.address(node)} name={node} threads=1\n" for node in NODES)
    (folder / "hosts").write_text(hosts)
    regraft("cluster", "init", f"--hosts={folder}/hosts", f"--dir={folder}")
    for node in NODES:
        nodes[node] = start(node, "node", cluster, f"--name={node}", f"--data={folder}/{node}")
    regraft("status", cluster, "--wait=30s")
    if harm in ("dead", "slow"):
        hurt(NODES[:2])
    options = [cluster, f"--out={out}", f"--time={args.seconds}s", "--json"]
    client = start(CLIENT, "optimize", *args.files, *options)
    if harm.startswith("late"):
        hurt(largest_replicas(regraft, cluster)[:2])
    report = json.loads(client.communicate()[0])
    removed = verified_gain(regraft, args.files, out)
    stale = sum(circuit["stale"] for circuit in report["circuits"])
    return f"{harm} {removed} ({stale} stale, {report['seconds']:.1f} s)"


def main() -> None:
    """Prints the two-qubit gates removed under each harm."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="OpenQASM files")
    parser.add_argument("--program", type=Path, default=Path("target/release/regraft"))
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--kilobytes", type=int, default=50, help="what a slow link carries")
    parser.add_argument("--harms", nargs="+", choices=HARMS, default=HARMS)
    parser.add_argument("--log", type=Path, default=Path("/dev/null"), help="for the programs")
    args = parser.parse_args()
    for harm in args.harms:
        with ExitStack() as cleanup:
            print(run(args, harm, cleanup), flush=True)


if __name__ == "__main__":
    main()
