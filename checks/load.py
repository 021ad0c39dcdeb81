"""Concurrent writers and readers on one circuit, through `regraft store`."""

import itertools
import json
import random
import threading
from collections import deque
from dataclasses import asdict

from checks.client import Client
from checks.group import Group
from checks.program import Stream
from checks.record import Json
from checks.workload import LIBRARY, Planned, Workload

NAME = "load"
LINES_PER_SECOND = 100
TICK_SECONDS = 0.05
ROAMING_WRITERS = 3
RETRY_SECONDS = 0.5
MOST_UNSAVED = 400
"""Writers hold new lines back at this many unsaved ones, below the 512 that one can have open."""


class Load:
    """Three writers move among the replicas, and one more is tied to each replica.

    A line goes to one writer, or now and then to two. A sound line is sent until it is saved.
    """

    def __init__(self, client: Client, seed: int, seconds: float, salt: int = 0) -> None:
        self._client, self._record = client, client.record
        self._chance = random.Random(seed)
        self._source = client.folder / "load.qasm"
        self._rules = ("--rules", client.folder / "load.rules")
        self._rules[1].write_text(LIBRARY)
        self._lock = threading.Lock()
        self._unsaved: set[str] = set()
        self._retries: deque[tuple[float, Planned]] = deque()
        self._first_sent: dict[str, float] = {}
        self._newest_saved: Json = {"first_sent": 0.0}
        self._exports = itertools.count()
        self.group, plan = self._create(Workload(seed, int(seconds * LINES_PER_SECOND), salt))
        self._waiting = deque(plan)
        self.resume()

    def resume(self) -> None:
        """Starts the writers and readers, as new processes."""
        entries = [None] * ROAMING_WRITERS + self.group.replicas
        self._writers = [self._writer(number, node) for number, node in enumerate(entries)]
        self._stops = [
            self._client.repeat(self._tick, TICK_SECONDS),
            self.group.keep_reading(0.5),
            self._client.repeat(self._export, 3),
        ]
        self._stop_watching = self.group.watch()

    def rest(self) -> None:
        """Once all that was sent is saved, ends every client until `resume`."""
        self._drain()
        self._stop_watching()
        for stream, _ in self._writers:
            stream.close()

    def wait_for_save(self) -> list[str]:
        """Waits until a diff that is not yet sent has been saved, and returns its holders."""
        start = self._record.now()
        self._record.wait("a new save", lambda: self._newest_saved["first_sent"] > start)
        return list(self._newest_saved["holders"])

    def finish(self) -> None:
        """Sends nothing new, and takes the final views once all that was sent is saved."""
        self._drain()
        self.group.settle()
        self._record.wait("an export", self._export)

    def _drain(self) -> None:
        with self._lock:
            later, self._waiting = self._waiting, deque(self._ancestors_of_unsaved())
        self._record.wait("every sound line is saved", lambda: not (self._unsaved or self._waiting))
        for stop in self._stops:
            stop()
        self._waiting = later

    def _ancestors_of_unsaved(self) -> list[Planned]:
        needed, found = list(self._unsaved), dict[str, Planned]()
        while needed:
            for parent in self._plan[needed.pop()].parents:
                if parent not in self._first_sent and parent not in found:
                    found[parent] = self._plan[parent]
                    needed.append(parent)
        return list(found.values())

    def _create(self, workload: Workload) -> tuple[Group, list[Planned]]:
        program = self._client.program

        def identify(lines: list[Json]) -> list[Json]:
            text = "".join(json.dumps(line) + "\n" for line in lines)
            return program.must("store", "id", *self._rules, stdin=text).lines()

        self._source.write_text(workload.qasm())
        cluster = ("--cluster", program.cluster_file, "--timeout", "60s")
        made = program.must("store", "create", self._source, *self._rules, *cluster).json()
        plan = workload.plan(made["root"], made["cost"], identify)
        self._plan = {entry.id: entry for entry in plan}
        self._record.add("input", circuit=NAME, text=workload.qasm())
        self._record.add("plan", circuit=NAME, lines=[asdict(e) for e in self._plan.values()])
        return Group(self._client, NAME, made["group"].partition("@")[0], made["replicas"]), plan

    def _writer(self, number: int, node: str | None) -> tuple[Stream, list[tuple[float, Planned]]]:
        sent: list[tuple[float, Planned]] = []

        def answered(outcome: Json) -> None:
            start, entry = sent[outcome["line"] - 1]
            fields = {key: outcome.get(key) for key in ("id", "status", "holders", "error")}
            self._record.add("save", start, circuit=NAME, writer=number, node=node, **fields)
            self._note_outcome(entry, outcome)

        words = ("store", "save", self.group.address, *self._rules)
        command = self._client.program.client_command(*words, *(("--node", node) if node else ()))
        stream = Stream(command, answered)
        self._client.cleanup.callback(stream.close)
        return stream, sent

    def _note_outcome(self, entry: Planned, outcome: Json) -> None:
        with self._lock:
            if outcome["status"] == "saved":
                self._unsaved.discard(entry.id)
                if (first_sent := self._first_sent[entry.id]) > self._newest_saved["first_sent"]:
                    self._newest_saved = outcome | {"first_sent": first_sent}
            elif entry.id in self._unsaved:
                self._retries.append((self._record.now() + RETRY_SECONDS, entry))

    def _tick(self) -> None:
        with self._lock:
            due = self._due()
        for number, entry in due:
            stream, sent = self._writers[number]
            sent.append((self._record.now(), entry))
            stream.send(entry.line)

    def _due(self) -> list[tuple[int, Planned]]:
        """What to send now, and through which writer."""
        now, due = self._record.now(), []
        while self._retries and self._retries[0][0] <= now:
            due.append((self._chance.randrange(ROAMING_WRITERS), self._retries.popleft()[1]))
        for _ in range(round(LINES_PER_SECOND * TICK_SECONDS)):
            if not self._waiting or len(self._unsaved) >= MOST_UNSAVED:
                break
            entry = self._waiting.popleft()
            if entry.id not in self._first_sent:
                self._first_sent[entry.id] = now
                self._record.add("send", circuit=NAME, id=entry.id)
                if entry.flaw is None:
                    self._unsaved.add(entry.id)
            copies = 2 if self._chance.random() < 0.1 else 1
            due += [(n, entry) for n in self._chance.sample(range(len(self._writers)), copies)]
        return due

    def _export(self) -> bool:
        output = self._client.folder / f"load-{next(self._exports)}.qasm"
        files = (self._source, output, output.with_suffix(".proof"))
        start = self._record.now()
        words = ("store", "export", self.group.address, *files, *self._rules, "--timeout", "5s")
        reply = self._client.program.ask(*words)
        end = self._record.now()
        if reply.code != 0:
            error = reply.stderr + reply.stdout
            self._record.add("refusal", start, circuit=NAME, view="export", error=error)
            return False
        verdict = self._client.verify(self._source, output, *self._rules)
        result = {"verify": verdict, "text": output.read_text(), **reply.json()}
        self._record.add("graph", start, end=end, circuit=NAME, **result)
        return True
