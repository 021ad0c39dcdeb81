"""Reads one circuit's replicas, and records the answers."""

import hashlib
import itertools
import json
import time
from collections import defaultdict
from collections.abc import Callable, Sequence

from checks.client import Client
from checks.evidence import cost
from checks.program import Stream
from checks.record import Json


class Group:
    """`name` stands for the circuit in the record.

    `best_address` is for reading the best. Only the bare ID covers a circuit's rounds. A circuit
    that was cut from the start has an ID, but no group of its own.
    """

    def __init__(self, client: Client, name: str, group_id: str, replicas: Sequence[str]) -> None:
        self.client, self.name, self.replicas = client, name, list(replicas)
        self.id = group_id
        self.address = f"{group_id}@{','.join(replicas)}"
        self.best_address = self.address
        self.has_logs = True
        self.watched: Json = {}
        self._record = client.record
        self._listed: dict[str, list[Json]] = defaultdict(list)
        self._record.add("group", circuit=name, id=group_id, replicas=replicas)

    def best(self) -> Json:
        start = self._record.now()
        words = ("store", "best", self.best_address, "--timeout", "2s")
        reply = self.client.program.ask(*words).json()
        if "stale" in reply:
            self._record.add("best", start, circuit=self.name, **reply)
        return reply

    def cancel_pairs(self, root: str, count: int, node: str) -> int:
        """Saves diffs through `node` that cancel the first pairs of `cx`. Returns how many were."""
        rule = "cx 0 1; cx 0 1 -> nothing"
        pairs = ([f"{root}:{2 * n}", f"{root}:{2 * n + 1}"] for n in range(count))
        lines = "".join(json.dumps({"rule": rule, "consumes": pair}) + "\n" for pair in pairs)
        program = self.client.program
        words = ("store", "save", self.address, "--node", node, "--cluster", program.cluster_file)
        return sum(line["status"] == "saved" for line in program.must(*words, stdin=lines).lines())

    def watch(self) -> Callable[[], None]:
        """Keeps one client reading the best. `watched` is its last line. Returns what stops it."""
        start = self._record.now()

        def note(line: Json) -> None:
            if "stale" in line and line != self.watched:
                self.watched = line
                self._record.add("best", start, circuit=self.name, watcher=start, **line)

        return self._watch("100ms", note)

    def watch_slowly(self, seconds: int) -> list[Json]:
        """Keeps one client reading the best, so far apart. Returns the list that its lines join."""
        start = self._record.now()
        lines: list[Json] = []

        def note(line: Json) -> None:
            if "stale" in line:
                earliest = start + seconds * len(lines)
                self._record.add("best", earliest, circuit=self.name, watcher=start, **line)
            lines.append(line)

        self._watch(f"{seconds}s", note)
        return lines

    def _watch(self, every: str, note: Callable[[Json], None]) -> Callable[[], None]:
        words = ("store", "best", self.best_address, "--every", every, "--timeout", "2s")
        stream = Stream(self.client.program.client_command(*words), note)
        self.client.cleanup.callback(stream.close)
        return stream.close

    def wait_for_new_best(self) -> None:
        """Waits until the watcher sees a cheaper graph than a fresh read now gives."""
        seen: Json = {}

        def fresh() -> bool:
            seen.update(self.best())
            return seen.get("stale") is False

        self._record.wait("a fresh read", fresh)
        self._record.wait("a new best", lambda: cost(self.watched) < cost(seen))

    def time_failover(self, how: str, harm: Callable[[], object]) -> None:
        """Harms the extractor, and records how long the next best takes."""
        start = self._record.now()
        harm()
        time.sleep(0.25)  # Lets what it had sent be saved, so that it is not taken as new.
        self.wait_for_new_best()
        self._record.add("failover", start, circuit=self.name, how=how)

    def keep_reading(self, pause_seconds: float) -> Callable[[], None]:
        """Starts a reader for each replica and one of the best. Returns what stops them."""

        def reader(node: str) -> Callable[[], object]:
            views = itertools.cycle((self.contents, self.merges, self.contents, self.digest))
            return lambda: next(views)(node)

        actions = [self.best, *map(reader, self.replicas)]
        stops = [self.client.repeat(action, pause_seconds) for action in actions]

        def stop() -> None:
            for each in stops:
                each()

        return stop

    def contents(self, node: str, *, final: bool = False) -> bool:
        """Records a listing as the part `kept` from this replica's last one, and the `rest`."""
        start, lines = self._ask("contents", node)
        if lines is None:
            return False
        marks = [line.pop("stale", False) for line in lines]
        stale = bool(marks) and all(marks)
        same = map(lambda old, new: old == new, self._listed[node], lines)
        kept = sum(itertools.takewhile(bool, same))
        self._listed[node] = lines
        listing = {"kept": kept, "rest": lines[kept:], "stale": stale}
        self._note("contents", start, node, final, listing)
        return True

    def digest(self, node: str, *, final: bool = False) -> Json | None:
        start, lines = self._ask("digest", node)
        if not lines:
            return None
        self._note("digest", start, node, final, {"digest": lines[0]})
        return lines[0]

    def merges(self, node: str, *, final: bool = False) -> bool:
        start, lines = self._ask("merges", node)
        if not lines:
            return False
        edges = lines[0].pop("edges")
        text = json.dumps(edges, sort_keys=True).encode()
        summary = {"edges": len(edges), "edges_hash": hashlib.sha256(text).hexdigest()}
        self._note("merges", start, node, final, lines[0] | summary)
        return True

    def agree(self, nodes: Sequence[str]) -> bool:
        first, *rest = (self.digest(node) for node in nodes)
        return first is not None and not first.get("stale") and all(it == first for it in rest)

    def settle(self) -> None:
        """Once writing is over and all is healed, takes every replica's final views."""
        if self.has_logs:
            self._record.wait("the replicas agree", self._agree_where_they_are)
            for node in self.replicas:
                self._final_views(node)
            self._record.add("settled", circuit=self.name, replicas=self.replicas)
        self._record.wait("a fresh read", lambda: self.best().get("stale") is False)

    def _agree_where_they_are(self) -> bool:
        if self.agree(self.replicas):
            return True
        self.replicas = self.client.seats().get(self.id, self.replicas)
        self.address = f"{self.id}@{','.join(self.replicas)}"
        return False

    def _final_views(self, node: str) -> None:
        views = (self.contents, self.digest, self.merges)
        self._record.wait("a final view", lambda: all(view(node, final=True) for view in views))

    def _ask(self, view: str, node: str) -> tuple[float, list[Json] | None]:
        start = self._record.now()
        words = ("store", view, self.address, "--node", node, "--timeout", "2s")
        reply = self.client.program.ask(*words)
        if reply.code == 0:
            return start, reply.lines()
        error = reply.stderr or reply.stdout[-300:]
        self._note("refusal", start, node, False, {"view": view, "error": error})
        return start, None

    def _note(self, kind: str, start: float, node: str, final: bool, fields: Json) -> None:
        self._record.add(kind, start, circuit=self.name, node=node, final=final, **fields)
