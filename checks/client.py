"""What every client of one cluster shares: the program, the record, a folder, `status`."""

import threading
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from checks.evidence import seats_of
from checks.program import Program, Word
from checks.record import Json, Record


@dataclass(frozen=True)
class Client:
    program: Program
    record: Record
    folder: Path
    cleanup: ExitStack

    def status(self) -> Json:
        start = self.record.now()
        reply = self.program.ask("status", "--json", "--timeout", "2s")
        status = {"nodes": [], "circuits": [], **reply.json()}
        self.record.add("status", start, **status)
        return status

    def wait_until_ready(self) -> None:
        def ready() -> bool:
            return {node["state"] for node in self.status()["nodes"]} == {"ready"}

        self.record.wait("every node is ready", ready)

    def wait_until_whole(self) -> None:
        """Also for control to have its voters, and each group its replicas."""
        words = ("status", "--wait", "55s", "--cluster", self.program.cluster_file)
        self.answer("a wait for a healthy cluster", *words, possible=True)

    def seats(self) -> dict[str, list[str]]:
        """The replicas of every group, as they are now."""
        return seats_of(self.status())

    def jobs(self) -> list[Json] | None:
        """None if control does not answer."""
        start = self.record.now()
        reply = self.program.ask("jobs", "--json", "--timeout", "2s")
        if reply.code != 0:
            return None
        self.record.add("jobs", start, **reply.json())
        return list(reply.json()["jobs"])

    def answer(self, what: str, *words: Word, possible: bool) -> None:
        """Records how a command ends, and whether what it asks for can be done."""
        start = self.record.now()
        reply = self.program.run(*words)
        ending = {"code": reply.code, "said": reply.stderr}
        self.record.add("answer", start, what=what, possible=possible, **ending)

    def verify(self, source: Path, output: Path, *options: Word) -> Json:
        """What `regraft verify` says of a result."""
        proof = output.with_suffix(".proof")
        words = ("verify", source, output, proof, "--json", "--threads", 1, *options)
        reply = self.program.run(*words)
        return {"code": reply.code, "error": reply.stderr, **reply.json()}

    def repeat(self, action: Callable[[], object], seconds: float) -> Callable[[], None]:
        """Repeats an action in the background, with pauses. Returns what stops it."""
        stopped = threading.Event()

        def loop() -> None:
            while not stopped.wait(seconds):
                action()

        def stop() -> None:
            stopped.set()
            thread.join()

        thread = threading.Thread(target=loop)
        thread.start()
        self.cleanup.callback(stop)
        return stop
