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
from typing import Any

StrPath = str | os.PathLike[str]
Json = dict[str, Any]

# With these exit codes the program has printed its JSON; 1 means that the JSON holds bad news.
_ANSWERED = (0, 1)

NOTHING_CARRIED = "nothing is carried"
WARNED = (NOTHING_CARRIED, "the map is taken")
"""How the messages begin which say that a job is not what was asked for."""


class RegraftError(Exception):
    """The program refused its input or could not finish."""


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
    warned: Sequence[str] = (),
) -> Json:
    """Runs a command with `--json` and returns what it prints. Flags that are None are left out.
    Its messages that begin with one of `warned` become warnings."""
    answer: Json = json.loads(_call([command, "--json"], paths, flags, codes, timeout, warned))
    return answer


def submit_job(paths: Sequence[StrPath], flags: Mapping[str, object]) -> str:
    """Submits a job, and returns its ID."""
    return _call(["submit"], paths, flags, _ANSWERED, warned=WARNED).strip()


def delete_job(job: str, cluster: StrPath) -> None:
    """Deletes a job and its circuits from every node."""
    _call(["cluster", "delete"], [job], {"cluster": cluster}, (0,))


def _option(name: str, value: object) -> str:
    text = os.fspath(value) if isinstance(value, os.PathLike) else value
    return f"--{name.rstrip('_').replace('_', '-')}" + ("" if value is True else f"={text}")


def _call(
    command: list[str],
    paths: Sequence[StrPath],
    flags: Mapping[str, object],
    codes: Sequence[int],
    timeout: float | None = None,
    warned: Sequence[str] = (),
) -> str:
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
    if process.returncode not in codes or (process.returncode and not printed):
        cause = complaint.strip().removeprefix("error: ")
        raise RegraftError(cause or f"the program ended with status {process.returncode}")
    for beginning in warned:
        for message in re.findall(f"{beginning} .*", complaint):
            warnings.warn(message, RuntimeWarning, stacklevel=_levels_to_the_caller())
    return printed


def _levels_to_the_caller() -> int:
    """The `stacklevel` of the first frame outside this package."""
    package = Path(__file__).parent
    frames = traceback.walk_stack(inspect.currentframe())
    return len([*takewhile(lambda it: Path(it[0].f_code.co_filename).parent == package, frames)])
