"""Faults of a client that writes into a folder which holds the results of an earlier run."""

import hashlib
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from checks.cluster import SEARCHES, STORES
from checks.disk import Disk
from checks.job import Job
from checks.program import Word
from checks.record import PATIENCE_SECONDS
from checks.trial import Trial

SECONDS = 15
HARM_SECONDS = 8
DISK_BYTES = 1 << 30

Harm = Callable[[subprocess.Popen[str]], object]


class Reruns:
    """Runs a finished job's batch again and again, each time over a copy of its results.

    The folder that holds `out` is removed after each run.
    """

    def __init__(self, trial: Trial, out: Path) -> None:
        self._record, self._out = trial.record, out
        self._client = trial.cluster([STORES] * 5 + [SEARCHES] * 2).client
        self._job = Job(self._client, "job", trial.seed, [200_000, 20_000], SECONDS)
        self._job.start()
        self._job.finish()
        cluster = ("--cluster", self._client.program.cluster_file)
        optimize = ("optimize", self._job.inputs, "--time", f"{SECONDS}s", "--threads", 2)
        self._commands: dict[str, tuple[Word, ...]] = {
            "optimize": optimize,
            "optimize --cluster": (*optimize, *cluster),
            "fetch": ("fetch", str(self._job.id()), *cluster),
        }

    def run(
        self,
        command: str,
        fault: str,
        harm: Harm = lambda _: None,
        prepare: Callable[[], object] = lambda: None,
    ) -> None:
        """`prepare` acts before the command starts, and `harm` after."""
        shutil.copytree(self._job.out, self._out)
        before = self._files()
        prepare()
        words = self._client.program.command(*self._commands[command], "--out", self._out)
        start = self._record.now()
        process = subprocess.Popen(
            words, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        with process:
            try:
                harm(process)
                said = process.communicate(timeout=SECONDS + PATIENCE_SECONDS)[1]
            except subprocess.TimeoutExpired:
                said = "it hung"
            finally:
                process.kill()
        end = self._record.now()
        verify = self._client.verify
        verdicts = {n: verify(self._job.inputs / n, self._out / n) for n in self._job.names}
        ending = {"command": command, "fault": fault, "code": process.returncode, "said": said}
        folder = {"before": before, "after": self._files(), "verify": verdicts}
        self._record.add("rerun", start, end=end, allowed_seconds=SECONDS, **ending, **folder)
        shutil.rmtree(self._out.parent)

    def _files(self) -> dict[str, str]:
        return {f.name: hashlib.sha256(f.read_bytes()).hexdigest() for f in self._out.iterdir()}


def stopped(trial: Trial) -> None:
    """Ctrl-C, SIGTERM and SIGKILL in the middle of a job, and SIGKILL as results are written."""
    out = trial.folder / "place" / "out"
    reruns = Reruns(trial, out)

    def send(number: signal.Signals, process: subprocess.Popen[str]) -> None:
        time.sleep(HARM_SECONDS)
        process.send_signal(number)

    def kill_once(happened: Callable[[], bool], process: subprocess.Popen[str]) -> None:
        give_up = time.monotonic() + PATIENCE_SECONDS
        while process.poll() is None and not happened() and time.monotonic() < give_up:
            time.sleep(0.001)
        process.kill()

    def kill_as_it_replaces(process: subprocess.Popen[str]) -> None:
        earlier = {file: file.stat().st_ino for file in out.glob("c0.*")}
        kill_once(lambda: any(f.stat().st_ino != inode for f, inode in earlier.items()), process)

    reruns.run("fetch", "SIGKILL", partial(kill_once, lambda: any(out.glob(".*"))))
    reruns.run("optimize", "SIGKILL", kill_as_it_replaces)
    for command, number in [
        ("optimize", signal.SIGINT),
        ("optimize", signal.SIGKILL),
        ("optimize --cluster", signal.SIGTERM),
        ("optimize --cluster", signal.SIGKILL),
    ]:
        reruns.run(command, number.name, partial(send, number))


def disk_full(trial: Trial) -> None:
    """The disk of `--out` is full from the start, has little room, or fills in mid-job."""
    disk = Disk(trial.folder / "disk", DISK_BYTES, trial.cleanup)
    reruns = Reruns(trial, disk.folder / "place" / "out")

    def fill_later(_: object) -> None:
        time.sleep(HARM_SECONDS)
        disk.fill()

    def nearly_fill() -> None:
        disk.fill(room_bytes=1 << 20)

    reruns.run("fetch", "a full disk", prepare=disk.fill)
    disk.free()
    reruns.run("optimize", "a full disk", prepare=disk.fill)
    disk.free()
    reruns.run("optimize --cluster", "a disk with 1 MiB free", prepare=nearly_fill)
    disk.free()
    reruns.run("optimize --cluster", "a disk that fills", fill_later)
