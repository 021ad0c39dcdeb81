"""Runs the `regraft` program."""

import json
import subprocess
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from checks.record import PATIENCE_SECONDS, Json

Word = str | Path | int


@dataclass(frozen=True)
class Reply:
    """How a command ended. `code` is None if it hung."""

    code: int | None
    stdout: str
    stderr: str

    def lines(self) -> list[Json]:
        return [json.loads(line) for line in self.stdout.splitlines()]

    def json(self) -> Json:
        """The one object printed, or an empty one."""
        value: Json = json.loads(self.stdout or "{}")
        return value


def run(command: Sequence[str], stdin: str = "") -> Reply:
    try:
        done = subprocess.run(
            command, input=stdin, capture_output=True, text=True, timeout=2 * PATIENCE_SECONDS
        )
    except subprocess.TimeoutExpired:
        return Reply(None, "", "it hung")
    return Reply(done.returncode, done.stdout, done.stderr)


@dataclass(frozen=True)
class Program:
    """The words that start the program, and the cluster that it is a client of."""

    words: Sequence[Word]
    cluster_file: Path

    def command(self, *words: Word) -> list[str]:
        return [str(word) for word in (*self.words, *words)]

    def client_command(self, *words: Word) -> list[str]:
        return self.command(*words, "--cluster", self.cluster_file)

    def run(self, *words: Word, stdin: str = "") -> Reply:
        return run(self.command(*words), stdin)

    def must(self, *words: Word, stdin: str = "") -> Reply:
        """Runs a command of the set-up, which has no reason to fail."""
        reply = self.run(*words, stdin=stdin)
        if reply.code != 0:
            raise RuntimeError(f"{self.command(*words)}: {reply.stderr}{reply.stdout[-500:]}")
        return reply

    def ask(self, *words: Word) -> Reply:
        """Runs a command as a client of the cluster."""
        return self.run(*words, "--cluster", self.cluster_file)


class Stream:
    """A command that keeps running, takes lines, and prints one JSON object a line."""

    def __init__(self, command: list[str], on_line: Callable[[Json], None]) -> None:
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
        self._reader = threading.Thread(target=self._read, args=(on_line,))
        self._reader.start()

    def _read(self, on_line: Callable[[Json], None]) -> None:
        for line in self._process.stdout or ():
            if line.endswith("\n"):
                on_line(json.loads(line))

    def send(self, line: Json) -> None:
        assert self._process.stdin is not None
        self._process.stdin.write(json.dumps(line) + "\n")

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()
