"""What a result must keep of its input: no more rotations, and all of a very long file."""

import hashlib
import math
import random
import re
import time
from collections import Counter
from pathlib import Path

from checks.cluster import SEARCHES, STORES
from checks.job import Job
from checks.outing import HEAD
from checks.record import Json
from checks.trial import Trial

LIBRARIES = ("h-x-rz-cx", "rz-sx-x-cz", "rz-sx-x-ecr")
ANGLES = {
    "eighths": ("pi/8", "-pi/8", "3*pi/8", "pi/2"),
    "quarters": ("pi/4", "-pi/4", "pi/2"),
    "mixed": ("pi/4", "-pi/4", "pi/8", "pi/8", "pi/16", "0.3", "-0.3"),
}
"""Two eighths make a T gate, and the first circuit has none to spare."""
LONG_LINES = 500_000
"""About 9 MB. Files are read in pieces from 4 MiB on."""


def _turning_circuit(chance: random.Random, angles: tuple[str, ...]) -> str:
    lines = []
    for _ in range(8_000):
        a = chance.randrange(38)
        a, b = chance.sample(range(a, a + 3), 2)
        cx, rz = f"cx q[{a}],q[{b}];\n", f"rz({chance.choice(angles)}) q[{b}];\n"
        lines.append(chance.choice([cx, cx, rz, cx + rz + cx, f"h q[{a}];\n"]))
    return HEAD + "qreg q[40];\n" + "".join(lines)


def _radians(angle: str) -> float:
    total = 0.0
    for sign, term in re.findall(r"([+-]?)([^+-]+)", angle.replace(" ", "")):
        value = -1.0 if sign == "-" else 1.0
        for operator, factor in re.findall(r"([*/]?)([^*/]+)", term):
            number = math.pi if factor == "pi" else float(factor)
            value = value / number if operator == "/" else value * number
        total += value
    return total


def _rotations(file: Path) -> Json:
    """The T gates and the other rotations that are not Clifford gates, by our own reading."""
    text, counts = file.read_text(), Counter({"t": 0, "other_rotations": 0})
    counts["t"] = len(re.findall(r"^t(?:dg)? ", text, re.MULTILINE))
    for angle in re.findall(r"^\w+\((.*)\) ", text, re.MULTILINE):
        eighths = _radians(angle) / (math.pi / 4)
        if abs(eighths - round(eighths)) > 1e-9:
            counts["other_rotations"] += 1
        else:
            counts["t"] += round(eighths) % 2
    return dict(counts)


def rotations(trial: Trial) -> None:
    """Circuits full of rotations that could merge, in each library, while an extractor dies."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 4)
    jobs = []
    for library, regions in zip(LIBRARIES, (3, 1, 1), strict=True):
        options = ("--regions", regions, "--coupling", "all")
        job = Job(
            cluster.client, library, trial.seed, [], 45, False, options=options, rules=library
        )
        for name, angles in ANGLES.items():
            job.add(f"{name}.qasm", _turning_circuit(trial.chance, angles))
        jobs.append(job)
    for job in jobs:
        job.start()
    cluster.kill(extractor := jobs[-1].groups[0].replicas[0])
    time.sleep(10)
    cluster.start(extractor)
    for job in jobs:
        job.finish()
    for job in jobs:
        trial.record.add("served", job=job.name, command="optimize")
        for result in (*job.out.glob("*.qasm"), *job.fetch()):
            before, after = _rotations(job.inputs / result.name), _rotations(result)
            name = f"{job.name}/{result.name}"
            trial.record.add("rotations", circuit=name, before=before, after=after)


def _long_lines(chance: random.Random) -> list[str]:
    def line() -> str:
        a, b = chance.sample(range(200), 2)
        return chance.choice(
            [
                f"cx q[{a}],q[{b}];\n",
                f"cx q[{a}],q[{b}]; // not cx q[{b}],q[{a}];\r\n",
                f"rz({a}*pi/7) q[{b}];\n",
                f"h q[{a}];\n",
            ]
        )

    return [line() for _ in range(LONG_LINES)]


def long_files(trial: Trial) -> None:
    """Files that are read and written in pieces give the same on one thread as on six."""
    client, lines = trial.lone_client(), _long_lines(trial.chance)
    head, cut = HEAD + "qreg q[200];\ncreg c[1];\n", trial.chance.randrange(300_000, 400_000)
    middles = {
        "plain": "",
        "comment": "/*\n" + "".join(lines[:100_000]) + "*/\n",
        "fence": "measure q[0] -> c[0];\nqreg r[1];\nh r[0];\n",
        "wrong": "cx q[0],q[200];\n",
    }
    for name, middle in middles.items():
        source = trial.folder / f"{name}.qasm"
        source.write_bytes("".join([head, *lines[:cut], middle, *lines[cut:]]).encode())
        runs = []
        for threads in (1, 6):
            out = trial.folder / f"{name}-{threads}"
            options = ("--out", out, "--tries", 1_000, "--threads", threads, "--json")
            reply, result = client.program.run("optimize", source, *options), out / source.name
            run: Json = {"code": reply.code, "said": reply.stderr}
            if reply.code == 0:
                run["two_qubit"] = reply.json()["totals"]["two_qubit_before"]
                run["hash"] = hashlib.sha256(result.read_bytes()).hexdigest()
                run["verify"] = client.verify(source, result)["code"]
            runs.append(run)
        bad_line = head.count("\n") + cut + 1 if name == "wrong" else None
        two_qubit = sum(line.startswith("cx") for line in lines)
        trial.record.add("long file", name=name, runs=runs, two_qubit=two_qubit, bad_line=bad_line)
