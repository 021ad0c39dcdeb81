"""A real job on a cluster, by `optimize` or `submit`, and what it returns."""

import gzip
import hashlib
import itertools
import json
import lzma
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from checks.client import Client
from checks.evidence import seats_of
from checks.group import Group
from checks.program import Word
from checks.record import PATIENCE_SECONDS, GaveUpError, Json

SMALL = "small.qasm"
"""Few enough qubits for the judge to simulate, so its text goes into the record."""
_PACKERS: dict[str, Callable[[bytes], bytes]] = {
    "": bytes,
    ".gz": gzip.compress,
    ".xz": lzma.compress,
}
_PAIR = re.compile(r"q\[(\d+)\], ?q\[(\d+)\]")


def _pairs(file: Path) -> list[tuple[int, ...]]:
    """The pairs of qubits that share a gate."""
    found = set(_PAIR.findall(file.read_text()))
    return sorted({tuple(sorted(map(int, pair))) for pair in found})


def _two_qubit_depth(file: Path) -> int:
    depths: Counter[str] = Counter()
    for a, b in _PAIR.findall(file.read_text()):
        depths[a] = depths[b] = max(depths[a], depths[b]) + 1
    return max(depths.values(), default=0)


def _hash(circuit: Path) -> str:
    """Of a result with its proof."""
    content = circuit.read_bytes() + circuit.with_suffix(".proof").read_bytes()
    return hashlib.sha256(content).hexdigest()[:16]


class Job:
    """A batch of seeded circuits with these numbers of gates, and as a rule a small one.

    `options` go to the job, and `rules` to `verify` too. A `routed` batch must keep its pairs. With
    the map of a `device`, the layout is free. A file may have its own terms, by `enter`.
    """

    def __init__(
        self,
        client: Client,
        name: str,
        seed: int,
        sizes: Sequence[int],
        seconds: int,
        small: bool = True,
        *,
        options: Sequence[Word] = (),
        rules: Word | None = None,
        routed: bool = False,
        device: Path | None = None,
        max_depth: float | None = None,
    ) -> None:
        self._rules = ("--rules", rules) if rules else ()
        layout = ("--coupling", device, "--layout", "free") if device else ()
        self._terms: tuple[Word, ...] = (*self._rules, *layout)
        self._options, self._routed, self._device = (*options, *self._terms), routed, device
        self._options += ("--max-depth", str(max_depth)) if max_depth else ()
        self._max_depth = max_depth
        self._entries: dict[str, Json] = {}
        self._programs: dict[str, str] = {}
        """The file of each input that the judge simulates as a program."""
        self._id: str | None = None
        self._stop_following: Callable[[], None] = lambda: None
        self.name, self.seconds = name, seconds
        self.groups: list[Group] = []
        self._client, self._record = client, client.record
        self._folder = client.folder / name
        self.inputs, self.out = self._folder / "in", self._folder / "out"
        self.inputs.mkdir(parents=True)
        self.names: list[str] = []
        self._fetches = itertools.count(1)
        for index, gates in enumerate(sizes):
            self.generate(f"c{index}.qasm", "--gates", gates, "--seed", 100 * seed + index)
        if small:
            self._add_small(seed)

    def add(self, file: str, text: str) -> None:
        (self.inputs / file).write_text(text)
        self.names.append(file)

    def add_program(
        self, name: str, text: str, zeros: Sequence[int] = (), packed: str = ""
    ) -> None:
        """`packed` is the ending of a compressed file. `zeros` are declared, with all resets."""
        (self.inputs / (name + packed)).write_bytes(_PACKERS[packed](text.encode()))
        self.names.append(name)
        self._programs[name] = name + packed
        if zeros:
            self.enter(name + packed, zero=",".join([*map(str, zeros), "resets"]))
        self._record.add("program", circuit=f"{self.name}/{name}", text=text, zeros=list(zeros))

    def simulate(self, name: str) -> None:
        """Has the judge simulate the results of a generated input."""
        self.names.remove(name)
        self.add_program(name, (self.inputs / name).read_text())

    def add_bad(self, file: str, text: str, line: int) -> None:
        self.add(file, text)
        self._record.add("bad input", job=self.name, name=file, line=line)

    def enter(self, file: str, **keys: str | float) -> None:
        """Gives a file an entry in the batch's manifest."""
        self._entries[file] = keys
        lines = (f"{key} = {json.dumps(it)}\n" for key, it in {"path": file, **keys}.items())
        with (self.inputs / "regraft.toml").open("a") as manifest:
            manifest.writelines(["[[input]]\n", *lines])

    def _add_small(self, seed: int) -> None:
        self.generate(SMALL, "--gates", 1000, "--qubits", 8, "--seed", seed)
        text = (self.inputs / SMALL).read_text()
        self._record.add("input", circuit=f"{self.name}/{SMALL}", text=text)

    def generate(self, file: str, *options: str | int) -> None:
        family = ("--family", "routed") if self._routed else ()
        (self.inputs / file).parent.mkdir(parents=True, exist_ok=True)
        self._client.program.must("generate", "--out", self.inputs / file, *options, *family)
        self.names.append(file)

    def start(self) -> None:
        """Starts the client, and waits until `status` lists every circuit."""
        self.launch()
        self.wait_until_listed()

    def wait_until_listed(self) -> None:
        self._record.wait("the job is listed", self._find_groups)

    def submit(self, *options: Word, possible: bool = True) -> None:
        """Hands the job over, and follows it."""
        words = ("submit", self.inputs, "--time", f"{self.seconds}s", "--name", self.name)
        self._start = self._record.now()
        self._record.add("launch", job=self.name)
        reply = self._client.program.ask(*words, *self._options, *options)
        ending = {"code": reply.code, "said": reply.stderr, "possible": possible}
        self._record.add("answer", self._start, what=f"submit {self.name}", **ending)
        if reply.code == 0:
            self._id = reply.stdout.removesuffix("\n")
            fields = {"job": self.name, "id": self._id, "allowed_seconds": self.seconds}
            self._record.add("submitted", self._start, **fields)
            self.follow()
        elif possible:
            raise GaveUpError(reply.stderr)

    def follow(self) -> None:
        """Keeps recording what `jobs` says of it, until `wait`."""
        self._stop_following()
        self._stop_following = self._client.repeat(self.progress, 0.5)

    def progress(self) -> Json:
        """What `jobs` says of it, or nothing if control is silent."""
        start = self._record.now()
        reply = self._client.program.ask("jobs", str(self.id()), "--json", "--timeout", "2s")
        if reply.code != 0:
            return {}
        self._record.add("progress", start, job=self.name, **reply.json())
        return reply.json()

    def details(self) -> dict[str, Json]:
        """Each circuit's `owner`, `state` and the nodes that it is `stored_on`."""
        found: dict[str, Json] = {}

        def have_owners() -> bool:
            found.update((each["name"], each) for each in self.progress().get("details", ()))
            states = {each["state"] for each in found.values()}
            return bool(states) and not states & {"unsent", "waiting"}

        self._record.wait("every circuit has an owner", have_owners)
        return found

    def owner(self) -> str:
        """That of the first circuit."""
        return str(self.details()[self.names[0]]["owner"])

    def wait_until_gained(self) -> None:
        """Until the first circuit's owner has reported a gain."""

        def has_gained() -> bool:
            first = self.details()[self.names[0]]
            return bool(first["two_qubit"] != first["two_qubit_before"])

        self._record.wait("a gain is reported", has_gained)

    def wait(self) -> None:
        """Returns once every circuit has finished. Control must be there by the deadline."""
        while self.elapsed() < self.seconds and self.progress().get("state") != "finished":
            time.sleep(0.5)
        if self.progress().get("state") == "running":
            self.fetch(is_overdue=True)
        self._end_by("wait")

    def wait_in_vain(self) -> None:
        """For a job that cannot finish now."""
        start = self._record.now()
        reply = self._client.program.ask("wait", str(self.id()), "--json")
        ending = {"code": reply.code, "details": reply.json().get("details", [])}
        self._record.add("held up", start, job=self.name, said=reply.stderr, **ending)

    def stop(self) -> None:
        self._end_by("stop")

    def _end_by(self, command: str) -> None:
        start = self._record.now()
        reply = self._client.program.ask(command, str(self.id()))
        ending = {"command": command, "code": reply.code, "said": reply.stderr}
        self._record.add("ended", start, job=self.name, **ending)
        self._stop_following()

    def launch(self) -> None:
        words = ("optimize", self.inputs, "--out", self.out, "--threads", 2, *self._options)
        command = self._client.program.client_command(*words, "--time", f"{self.seconds}s")
        self._start = self._record.now()
        self._record.add("launch", job=self.name)
        with (self._folder / "log").open("wb") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log)
        self._waiter = threading.Thread(target=self._wait)
        self._waiter.start()
        self._client.cleanup.callback(self._stop)

    def _wait(self) -> None:
        self._process.wait()
        self._end = self._record.now()

    def _stop(self) -> None:
        self._process.kill()
        self._waiter.join()

    def id(self) -> str | None:
        if self._id:
            return self._id
        *lines, _unfinished = (self._folder / "log").read_text().split("\n")
        return next((line.split()[1] for line in lines if line.startswith("job ")), None)

    def _find_groups(self) -> bool:
        circuits = self._client.status()["circuits"]
        listed = {each["name"]: each for each in circuits if each["job"] == self.id()}
        if set(listed) != set(self.names):
            return False
        for name in self.names:
            row = listed[name]
            group = Group(self._client, f"{self.name}/{name}", row["group"], row["replicas"])
            if group.id not in seats_of({"circuits": [row]}):
                group.has_logs, group.best_address = False, group.id
            self.groups.append(group)
        return True

    def elapsed(self) -> float:
        return self._record.now() - self._start

    def kill_client(self) -> None:
        self._stop()
        self._record.add("fault", action="kill the client", job=self.name)

    def signal_client(self, number: signal.Signals) -> None:
        self._process.send_signal(number)
        self._record.add("fault", action=f"{number.name} to the client", job=self.name)

    def interrupt(self) -> None:
        """Presses Ctrl-C, and records what the client wrote."""
        self.signal_client(signal.SIGINT)
        self._finish_within(PATIENCE_SECONDS)

    def finish(self) -> None:
        """Waits for the client, and records what it wrote."""
        self._finish_within(max(0, self.seconds - self.elapsed()) + PATIENCE_SECONDS)

    def _finish_within(self, seconds: float) -> None:
        self._waiter.join(seconds)
        self._stop()
        self.collect()

    def collect(self) -> None:
        """Records what the client wrote, with the verdicts of the program as it is now."""
        ending = {"code": self._process.returncode, "said": (self._folder / "log").read_text()}
        ending |= {"command": "optimize", "allowed_seconds": self.seconds}
        self._note_results(self.out, self._start, self._end, ending)

    def fetch(self, is_overdue: bool = False) -> list[Path]:
        """Records what `fetch` writes, and returns the circuits among it."""
        out, start = self._folder / f"fetch{next(self._fetches)}", self._record.now()
        words = ("fetch", str(self.id()), "--out", out)
        reply = self._client.program.ask(*words)
        if "stored by a release before" in reply.stderr:
            reply = self._client.program.ask(*words, "--inputs", self.inputs, "--coupling", "auto")
        ending = {"command": "fetch", "code": reply.code, "said": reply.stderr}
        end = self._record.now()
        if is_overdue:
            self._record.add("overdue", start, job=self.name)
        self._note_results(out, start, end, ending)
        return list(out.glob("*.qasm"))

    def export(self, group: Group) -> None:
        """Records what `store export` writes for the first circuit."""
        source, output = self.inputs / self.names[0], self._folder / "export.qasm"
        files, start = (source, output, output.with_suffix(".proof")), self._record.now()
        reply = self._client.program.ask("store", "export", group.id, *files, *self._rules)
        ending = {"code": reply.code, "said": reply.stderr + reply.stdout, "possible": True}
        self._record.add("answer", start, what="store export", **ending)
        if reply.code != 0:
            return
        end, verdict = self._record.now(), self._client.verify(source, output, *self._rules)
        fields = {"circuit": group.name, "verify": verdict, "text": None, **reply.json()}
        fields |= {"job": self.name, "hash": _hash(output)}
        self._record.add("graph", start, end=end, own_gates=bool(self._rules), **fields)

    def delete(self) -> None:
        program = self._client.program
        self._record.add("deleting", job=self.name)
        program.must("cluster", "delete", str(self.id()), "--cluster", program.cluster_file)
        self._record.add("deleted", job=self.name, id=self.id())

    def wait_until_hidden(self) -> None:
        """Until neither `jobs` nor `status` lists it. Its folders stay for seven days."""

        def is_hidden() -> bool:
            jobs, circuits = self._client.jobs(), self._client.status()["circuits"]
            listed = [each["id"] for each in jobs or ()] + [each["job"] for each in circuits]
            return jobs is not None and self.id() not in listed

        self._record.wait("the job is hidden", is_hidden)

    def undelete(self) -> None:
        """Has it back, and fetches it. The judge then demands the bytes that it had."""
        self._record.add("undeleting", job=self.name)
        words = ("cluster", "undelete", str(self.id()))
        cluster = ("--cluster", self._client.program.cluster_file)
        self._client.answer(f"undelete {self.name}", *words, *cluster, possible=True)
        self.fetch()

    def try_to_delete(self) -> None:
        """Records the deletion only if it is confirmed."""
        reply = self._client.program.ask("cluster", "delete", str(self.id()), "--timeout", "3s")
        if reply.code == 0:
            self._record.add("deleted", job=self.name, id=self.id())

    def _note_results(self, out: Path, start: float, end: float, ending: Json) -> None:
        file = out / "report.json"
        report = json.loads(file.read_text()) if file.exists() else {"circuits": []}
        words = ("verify", self.inputs, out, "--json", "--threads", 1, *self._terms)
        batch = self._client.program.run(*words)
        valid = [c["name"] for c in batch.json().get("circuits", ()) if not c.get("failure")]
        ending |= {"batch": {"code": batch.code, "valid": valid}}
        for circuit in report["circuits"]:
            del circuit["proof"]
            name = circuit["name"]
            source = self._programs.get(name, name)
            entry = self._entries.get(source, {})
            terms = (*self._terms, *(f"--{k}={v}" for k, v in entry.items() if k != "max_depth"))
            graph = {
                "job": self.name,
                "circuit": f"{self.name}/{name}",
                "hash": _hash(out / name),
                "cost": {field: circuit["after"][field] for field in ("two_qubit", "gates")},
                "stale": circuit["stale"],
                "verify": self._client.verify(self.inputs / source, out / name, *terms),
                "text": (out / name).read_text() if name == SMALL else None,
                "own_gates": bool(self._rules) or "rules" in entry or name.startswith("device-"),
            }
            if name in self._programs:
                graph["program"] = (out / name).read_text()
            if factor := entry.get("max_depth", self._max_depth):
                bound = factor * _two_qubit_depth(self.inputs / name)
                graph |= {"depth": _two_qubit_depth(out / name), "max_depth": bound}
            if device := entry["coupling"] if "layout" in entry else self._device:
                lines = Path(device).read_text().splitlines()
                allowed = [sorted(map(int, line.split())) for line in lines]
                graph |= {"pairs": _pairs(out / name), "allowed": allowed, "placed": True}
                graph["layout"] = circuit["layout"]
            elif self._routed or entry.get("coupling") == "input":
                graph |= {"pairs": _pairs(out / name), "allowed": _pairs(self.inputs / name)}
            self._record.add("graph", start, end=end, **graph)
        fields = {"job": self.name, "inputs": self.names, "report": report, **ending}
        self._record.add("result", start, end=end, **fields)
