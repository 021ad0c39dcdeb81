"""A client is killed, or its machine loses power, after each step of writing a result."""

import itertools
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from checks.cluster import SEARCHES, STORES
from checks.disk import Image
from checks.job import Job
from checks.judge_outings import GAINS, KEEPS, REPLACES, SUCCEEDS
from checks.outing import Outings
from checks.program import Reply, run
from checks.record import Json
from checks.trial import Trial

STEPS = "/^(rename|link|unlink|fsync|fdatasync|ftruncate)"
"""The system calls that change which bytes a name leads to, now or after a power loss."""
HOLD_MICROSECONDS = 100_000
PLAIN_FILE_SYSTEM = ("-e", "inject=renameat2:error=EINVAL", "-e", "inject=/^link:error=EPERM")
"""It can neither exchange two files nor give one a second name."""
IMAGE_BYTES = 32 << 20
SHORT, LONG = ("--tries", "1"), ("--tries", "100k")


def _kill_after(step: int, command: Sequence[str], faults: Sequence[str], folder: Path) -> Reply:
    """Holds each thread after each step, and kills the process at this one, counted over all."""
    reading, writing = os.pipe()
    tracer = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", f"/dev/fd/{writing}"]
    tracer += ["-e", f"trace={STEPS}", "-e", f"inject={STEPS}:delay_exit={HOLD_MICROSECONDS}"]
    log = folder / "said"
    with log.open("w") as said, os.fdopen(reading) as trace:
        process = subprocess.Popen(
            [*tracer, *faults, *command], stdout=subprocess.DEVNULL, stderr=said, pass_fds=[writing]
        )
        os.close(writing)
        steps = (line for line in trace if re.search(r"\) += 0", line))
        for number, line in enumerate(steps, 1):
            if number == step:
                with suppress(ProcessLookupError):
                    os.kill(int(line.split()[0]), signal.SIGKILL)
    return Reply(process.wait(), "", log.read_text())


class Replacement:
    """A circuit, a poor result for it, and commands that write a better one."""

    def __init__(self, trial: Trial, out: Path) -> None:
        self._trial, self._out, self._poor = trial, out, trial.folder / "poor"
        cluster = trial.cluster([STORES] * 5 + [SEARCHES])
        job = Job(cluster.client, "job", trial.seed, [3_000], 10, small=False)
        job.start()
        job.finish()
        self.outings = Outings(cluster.client, job.inputs)
        run(self.outings.optimize(self._poor, *SHORT))
        self.commands = {
            "optimize": self.outings.optimize(out, *LONG),
            "fetch": cluster.client.program.client_command("fetch", str(job.id()), "--out", out),
        }

    def at_every_step(
        self,
        name: str,
        where: str,
        faults: Sequence[str] = (),
        empty: bool = False,
        prepare: Callable[[], object] = lambda: None,
        inspect: Callable[[str, Json, Reply], object] = lambda *_: None,
    ) -> None:
        """After each kill the same command must succeed, whatever was left."""
        outings, out, command = self.outings, self._out, self.commands[name]
        for step in itertools.count(1):
            shutil.rmtree(out, ignore_errors=True)
            if not empty:
                shutil.copytree(self._poor, out)
            prepare()
            what, before = f"{name} {where}, killed after step {step}", outings.look(out)
            reply = _kill_after(step, command, faults, self._trial.folder)
            inspect(what, before, reply)
            if reply.code != -signal.SIGKILL:
                outings.note(what, out, before, reply, [SUCCEEDS, GAINS if empty else REPLACES])
                self._trial.record.add("figure", what=f"{name} {where}: {step - 1} kills")
                return
            outings.note(what, out, before, reply, [KEEPS])
            outings.run(f"{what}, then again", out, partial(run, command), [SUCCEEDS, KEEPS, GAINS])


def killed(trial: Trial) -> None:
    replacement = Replacement(trial, trial.folder / "out")
    for name in replacement.commands:
        replacement.at_every_step(name, "over a result")
    replacement.at_every_step("fetch", "on a plain file system", PLAIN_FILE_SYSTEM)
    replacement.at_every_step("fetch", "into an empty folder", empty=True)


def power_loss(trial: Trial) -> None:
    """The disk as it is at each kill, and as it is if names get there before their files' data."""
    image = Image(trial.folder / "disk", IMAGE_BYTES, trial.cleanup)
    replacement = Replacement(trial, image.folder / "out")

    def inspect(what: str, before: Json, reply: Reply) -> None:
        demands = [KEEPS, REPLACES] if reply.code == 0 else [KEEPS]
        for when in ("at once", "once names are on disk"):
            with image.after_power_loss() as disk:
                lost = Reply(-signal.SIGKILL, "", "")
                title = f"{what} (exit {reply.code}), power lost {when}"
                replacement.outings.note(title, disk / "out", before, lost, demands)
            image.sync_names()

    for name in replacement.commands:
        replacement.at_every_step(name, "over a result", prepare=image.sync, inspect=inspect)


def lone_crash(trial: Trial) -> None:
    """A long run without a cluster is killed once it has written something, and run again."""
    outings, out = Outings(trial.lone_client(), trial.folder / "in"), trial.folder / "out"
    outings.generate("c.qasm", "--gates", 50_000, "--seed", trial.seed)
    command = outings.optimize(out, "--time", "20m", "--threads", 1)

    def crash() -> Reply:
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                trial.record.wait("a result is written", (out / "c.qasm").exists)
            finally:
                process.kill()
        return Reply(process.returncode, "", "")

    outings.run("a killed run", out, crash, [GAINS])
    again = partial(run, outings.optimize(out, *SHORT))
    outings.run("a short run after it", out, again, [SUCCEEDS, KEEPS])
