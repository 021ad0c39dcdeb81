"""Runs a command that writes results, and records its folder before and after."""

import hashlib
import json
import re
import stat
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from checks.client import Client
from checks.program import Reply, Word
from checks.record import Json

HEAD = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'


def tiny_circuit(number: int) -> str:
    """Any search at all cancels its pair."""
    return HEAD + f"qreg q[2];\nrz({number + 1}/1009) q[0];\ncx q[0],q[1];\ncx q[0],q[1];\n"


@dataclass(frozen=True)
class Outings:
    """Commands over one folder of inputs. judge_outings.py says what each demand means."""

    client: Client
    inputs: Path

    def write(self, name: str, text: str) -> None:
        self.inputs.mkdir(parents=True, exist_ok=True)
        (self.inputs / name).write_text(text)

    def generate(self, name: str, *options: Word) -> None:
        self.inputs.mkdir(parents=True, exist_ok=True)
        self.client.program.must("generate", "--force", "--out", self.inputs / name, *options)

    def optimize(self, out: Path, *options: Word) -> list[str]:
        return self.client.program.command("optimize", self.inputs, "--out", out, *options)

    def run(
        self,
        what: str,
        out: Path,
        action: Callable[[], Reply],
        demands: Sequence[str],
        foreign: Sequence[str] = (),
    ) -> Reply:
        """`foreign` names the files in `out` that are the user's own."""
        before, start = self.look(out), self.client.record.now()
        reply = action()
        self.note(what, out, before, reply, demands, start=start, foreign=foreign)
        return reply

    def note(
        self,
        what: str,
        out: Path,
        before: Json,
        reply: Reply,
        demands: Sequence[str],
        start: float | None = None,
        foreign: Sequence[str] = (),
    ) -> None:
        ending = {"code": reply.code, "said": reply.stderr, "demands": demands, "foreign": foreign}
        self.client.record.add(
            "outing", start, what=what, before=before, after=self.look(out), **ending
        )

    def look(self, out: Path) -> Json:
        """The files in a folder, the verdict on each input's result, and the report."""
        files = {file.name: _describe(file) for file in out.glob("[!.]*")}
        results = {file.name: self._result(file, out / file.name) for file in self.inputs.iterdir()}
        report: Json = {}
        with suppress(OSError, ValueError):
            report = json.loads((out / "report.json").read_text())
        failures = {each["name"]: each["error"] for each in report.get("failures", [])}
        failures |= {c["name"]: c["fault"] for c in report.get("circuits", []) if c.get("fault")}
        claims = {
            each["name"]: {"two_qubit": each["after"]["two_qubit"], "stale": each["stale"]}
            for each in report.get("circuits", [])
        }
        return {"files": files, "results": results, "failures": failures, "claims": claims}

    def _result(self, source: Path, output: Path) -> Json | None:
        if not output.exists():
            return None
        verdict = self.client.verify(source, output)
        if verdict["code"] != 0:
            return {"valid": False, "error": verdict["error"]}
        counts = {key: verdict[key]["two_qubit"] for key in ("before", "after")}
        return {"valid": True, "new_pairs": len(_pairs(output) - _pairs(source)), **counts}


def _describe(file: Path) -> Json:
    digest = hashlib.sha256(file.read_bytes()).hexdigest()[:16]
    return {"hash": digest, "mode": f"{stat.S_IMODE(file.stat().st_mode):o}"}


def _pairs(circuit: Path) -> set[frozenset[str]]:
    return set(map(frozenset, re.findall(r"^cx (\S+), ?(\S+);", circuit.read_text(), re.MULTILINE)))
