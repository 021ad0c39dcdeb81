"""The record: what clients sent and got back, and what was done to the cluster.

It is one JSON object a line. Each has a `kind`, and the seconds at which it was begun (`start`)
and known to be over (`end`), on one clock. README.md lists the kinds.
"""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

VERSION = 1
PATIENCE_SECONDS = 60.0
"""The bound on every wait. It is no speed target: it only turns a hang into a verdict."""


class GaveUpError(Exception):
    """Something that a scenario cannot go on without did not happen. It is in the record."""


class Record:
    """Writes a record, from any thread."""

    def __init__(self, path: Path, **run: object) -> None:
        self._file = path.open("w", encoding="utf-8")
        self._lock = threading.Lock()
        self._zero = time.monotonic()
        self.add("run", 0, version=VERSION, unix_time=time.time(), **run)

    def now(self) -> float:
        return time.monotonic() - self._zero

    def add(self, kind: str, start: float | None = None, **fields: object) -> None:
        """Adds an event that ends now, unless it has its own `end`."""
        end = self.now()
        event = {"kind": kind, "start": end if start is None else start, "end": end, **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
            self._file.flush()

    def wait(self, what: str, happened: Callable[[], object], poll_seconds: float = 0.1) -> None:
        """Polls until something happens, and records how long that took."""
        start = self.now()
        while not happened():
            if self.now() - start > PATIENCE_SECONDS:
                self.add("wait", start, what=what, happened=False)
                raise GaveUpError(what)
            time.sleep(poll_seconds)
        self.add("wait", start, what=what, happened=True)

    def close(self) -> None:
        self._file.close()


def read(path: Path) -> list[Json]:
    """The events of a record, in the order in which they ended."""
    with path.open(encoding="utf-8") as lines:
        events: list[Json] = [json.loads(line) for line in lines]
    if not events or events[0].get("version") != VERSION:
        raise ValueError(f"{path} is not a record of version {VERSION}")
    return sorted(events, key=lambda event: event["end"])
