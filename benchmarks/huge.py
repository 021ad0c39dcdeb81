"""One huge circuit on local nodes: its time, its gain, and the memory of nodes and clients.

Run it as `python3 -m benchmarks.huge --gates 60M --time 8m`. Options that it does not know go to
`submit`.
"""

import argparse
import json
import os
import re
import subprocess
import time
from pathlib import Path

from benchmarks.healing import started


def measure(program: str, *words: str | Path) -> None:
    began = time.monotonic()
    process = subprocess.Popen([program, *words], stdout=subprocess.DEVNULL)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    assert process.returncode == 0, words
    took, core_s = time.monotonic() - began, usage.ru_utime + usage.ru_stime
    print(f"{words[0]}: {took:.1f} s, {core_s:.1f} core-seconds, {usage.ru_maxrss >> 10} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/regraft")
    parser.add_argument("--gates", default="6M")
    parser.add_argument("--time", default="2m")
    parser.add_argument("--nodes", type=int, default=3)
    parser.set_defaults(circuits=1, logs=None)
    args, options = parser.parse_known_args()
    os.environ["REGRAFT_LOG"] = "warn,regraft_owner=info"
    with started(args, f"--nodes={args.nodes}") as cluster:
        file, out = next(cluster.inputs.iterdir()), cluster.folder / "out"
        began = time.monotonic()
        job = cluster.ask("submit", file, f"--time={args.time}", *options).strip()
        cluster.ask("wait", job)
        peak = max(node["peak_memory_bytes"] for node in cluster.status()["nodes"])
        print(f"final after {time.monotonic() - began:.0f} s; a node took {peak >> 20} MiB at most")
        for log in cluster.folder.glob("node*/log"):
            for line in re.findall("a huge circuit.*", log.read_text()):
                print(line)
        measure(args.program, "fetch", job, cluster.option, "--out", out)
        measure(args.program, "verify", cluster.inputs, out)
        circuit = json.loads((out / "report.json").read_text())["circuits"][0]
        counts = [circuit[when]["two_qubit"] for when in ("before", "after")]
        print(*(f"{key} {circuit[key]}" for key in ("gain", "search_seconds", "rounds", "stale")))
        print(f"a proof of {circuit['proof']['bytes'] >> 20} MiB; {counts[0]} -> {counts[1]} left")


if __name__ == "__main__":
    main()
