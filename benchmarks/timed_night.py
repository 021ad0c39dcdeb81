"""Submits a batch to a running cluster, watches, fetches and verifies it, and notes the times.

It writes `course.json` and the results into `--out`, for `benchmarks.time_spent`.
It needs only the standard library.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Any

ENDED = "final", "stale", "failed"
LOOK_GAP_S, CLOSE_GAP_S, CLOSE_S = 2, 0.25, 20
"""The job is looked at more often in its first and last `CLOSE_S`."""


class Course:
    """Times are in seconds from the start of `submit`."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.began = args, time.time()
        self.commands: dict[str, dict[str, float]] = {}
        self.circuits: dict[str, dict[str, Any]] = {}
        self.looks: list[dict[str, Any]] = []

    def now(self) -> float:
        return round(time.time() - self.began, 2)

    def run(self, *words: str | Path) -> str:
        began = self.now()
        done = subprocess.run([self.args.program, *words], stdout=subprocess.PIPE, text=True)
        self.commands[str(words[0])] = {
            "began": began,
            "ended": self.now(),
            "code": done.returncode,
        }
        return done.stdout

    def look(self, job: str) -> bool:
        """Whether every circuit has ended."""
        if not (answer := self.run("jobs", job, "--json", f"--cluster={self.args.cluster}")):
            return False
        seen, now = json.loads(answer), self.now()
        details = seen.pop("details")
        self.looks.append({"t": now, **seen})
        for detail in details:
            circuit = self.circuits.setdefault(detail["name"], {"states": {}, "owners": []})
            circuit["states"].setdefault(detail["state"], now)
            circuit["last"] = detail
            if (detail["two_qubit"] or 0) < (detail["two_qubit_before"] or 0):
                circuit.setdefault("gained", now)
            if detail["owner"] not in (None, *(name for _, name in circuit["owners"][-1:])):
                circuit["owners"].append((now, detail["owner"]))
        return all(detail["state"] in ENDED for detail in details)

    def watch(self, job: str) -> None:
        seconds = self.args.seconds
        while not self.look(job) and self.now() < seconds + self.args.patience:
            is_close = min(self.now(), abs(seconds - self.now())) < CLOSE_S
            time.sleep(CLOSE_GAP_S if is_close else LOOK_GAP_S)

    def write(self) -> None:
        whole = vars(self) | {"args": None, "seconds": self.args.seconds}
        (self.args.out / "course.json").write_text(json.dumps(whole))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batch", type=Path)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--rules", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seconds", type=int, default=1200)
    parser.add_argument("--patience", type=int, default=120, help="seconds past the deadline")
    parser.add_argument("--program", default="regraft")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    cluster, rules = f"--cluster={args.cluster}", f"--rules={args.rules}"
    course, results = Course(args), args.out / "results"
    job = course.run("submit", args.batch, cluster, rules, f"--time={args.seconds}s").strip()
    course.watch(job)
    course.write()
    print(course.run("fetch", job, cluster, f"--out={results}"), flush=True)
    print(course.run("verify", args.batch, results, rules))
    course.write()


if __name__ == "__main__":
    main()
