"""Finds and runs the `regraft` program that the wheel carries."""

import inspect
import json
import os
import re
import subprocess
import traceback
import warnings
from collections.abc import Mapping, Sequence
from importlib import metadata
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

StrPath = str | os.PathLike[str]
Json = dict[str, Any]

# With these exit codes the program has printed its answer; 1 means that there is bad news.
_ANSWERED = (0, 1)

# A message begins with its level, which may follow a time or a file's name. Indented lines go on.
_MESSAGE = re.compile(
    r"^(?:\S+ +(?:WARN|ERROR) \S+: |(?P<error>error: )|(?P<file>.*?: )??warning: )"
    r"(?P<text>.*(?:\n[ \t].*)*)",
    re.MULTILINE,
)
_JOB = re.compile(r"^job (\S+)$", re.MULTILINE)


class RegraftError(Exception):
    """The program refused its input or could not finish."""

    job: str | None = None
    """The ID of the cluster's job that this is about, if there is one."""


class Answer(NamedTuple):
    """What a command has printed."""

    printed: str
    errors: list[str]
    """Its bad news. There is some just if its exit code was not 0."""

    @property
    def json(self) -> Json:
        answer: Json = json.loads(self.printed)
        return answer


def program() -> Path:
    """The program named by `REGRAFT_PROGRAM`, or else the one installed with this package."""
    if chosen := os.environ.get("REGRAFT_PROGRAM"):
        return Path(chosen)
    for distribution in metadata.distributions(name="regraft"):
        for file in distribution.files or ():
            if file.name == "regraft":
                return Path(file.locate()).resolve()
    raise RegraftError("the regraft program is missing: install the wheel, or set REGRAFT_PROGRAM")


def run(
    command: str,
    paths: Sequence[StrPath],
    flags: Mapping[str, object],
    timeout: float | None = None,
    codes: Sequence[int] = _ANSWERED,
    muted: tuple[str, ...] = (),
) -> Answer:
    """Runs a command with `--json`. Flags that are None are left out. Each of its warnings becomes
    a `RuntimeWarning`, unless it begins with one of `muted`."""
    return _call([command, "--json"], paths, flags, codes, timeout, muted)


def submit_job(paths: Sequence[StrPath], flags: Mapping[str, object]) -> str:
    """Submits a job, and returns its ID."""
    printed, errors = _call(["submit"], paths, flags, _ANSWERED)
    job = printed.strip()
    if errors:
        raise failed("\n".join([f"job {job} did not take every input:", *errors]), job)
    return job


def delete_job(job: str, cluster: StrPath) -> None:
    """Deletes a job and its circuits from every node."""
    _call(["cluster", "delete"], [job], {"cluster": cluster}, (0,))


def failed(cause: str, job: str | None) -> RegraftError:
    """An error about that `job`."""
    error = RegraftError(cause)
    error.job = job
    return error


def warn(message: str) -> None:
    """Warns at the line that called this package."""
    warnings.warn(message, RuntimeWarning, stacklevel=_levels_to_the_caller())


def _option(name: str, value: object) -> str:
    text = os.fspath(value) if isinstance(value, os.PathLike) else value
    return f"--{name.rstrip('_').replace('_', '-')}" + ("" if value is True else f"={text}")


def _call(
    command: list[str],
    paths: Sequence[StrPath],
    flags: Mapping[str, object],
    codes: Sequence[int],
    timeout: float | None = None,
    muted: tuple[str, ...] = (),
) -> Answer:
    """What a command prints, if it ends with one of `codes`."""
    given = {name: value for name, value in flags.items() if value is not None}
    options = [_option(name, value) for name, value in given.items() if value is not False]
    try:
        process = subprocess.Popen(
            [program(), *command, *options, "--", *paths],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="replace",
            # A level that was meant for nodes would hide warnings.
            env={name: value for name, value in os.environ.items() if name != "REGRAFT_LOG"},
        )
    except OSError as error:
        raise RegraftError(f"cannot start the regraft program: {error}") from error
    with process:
        try:
            printed, complaint = process.communicate(timeout=timeout)
        except BaseException as error:
            # Asked to terminate, the program writes its checked best so far.
            process.terminate()
            process.communicate()
            if isinstance(error, subprocess.TimeoutExpired):
                raise TimeoutError(f"{command[0]} did not end in {timeout} s") from None
            raise
    status = f"the program ended with status {process.returncode}"
    if process.returncode not in codes or (process.returncode and not printed):
        named = _JOB.search(complaint)
        cause = complaint.strip().removeprefix("error: ")
        raise failed(cause or status, named[1] if named else None)
    errors = []
    for message in _MESSAGE.finditer(complaint):
        if message["error"] and process.returncode:
            errors.append(message["text"])
        elif not message["text"].startswith(muted):
            warn((message["file"] or "") + message["text"])
    return Answer(printed, errors or ([status] if process.returncode else []))


def _levels_to_the_caller() -> int:
    """The `stacklevel` of the first frame outside this package."""
    package = Path(__file__).parent
    frames = traceback.walk_stack(inspect.currentframe())
    return len([*takewhile(lambda it: Path(it[0].f_code.co_filename).parent == package, frames)])
