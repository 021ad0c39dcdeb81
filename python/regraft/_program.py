"""Finds and runs the `regraft` program that the wheel carries."""

import json
import os
import re
import subprocess
import warnings
from collections.abc import Mapping, Sequence
from importlib import metadata
from pathlib import Path
from typing import Any

StrPath = str | os.PathLike[str]
Json = dict[str, Any]

# With these exit codes the program has printed its JSON; 1 means that the JSON holds bad news.
_ANSWERED = (0, 1)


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
    command: str, paths: Sequence[StrPath], flags: Mapping[str, object], warned: Sequence[str] = ()
) -> Json:
    """Runs a command with `--json` and returns what it prints. Flags that are None are left out.
    Its messages that begin with one of `warned` become warnings."""
    printed, log = _call([command, "--json"], paths, flags, _ANSWERED)
    for beginning in warned:
        for message in re.findall(f"{beginning} .*", log):
            warnings.warn(message, RuntimeWarning, stacklevel=4)
    answer: Json = json.loads(printed)
    return answer


def delete_job(job: str, cluster: StrPath) -> None:
    """Deletes a job and its circuits from every node."""
    _call(["cluster", "delete"], [job], {"cluster": cluster}, (0,))


def _call(
    command: list[str], paths: Sequence[StrPath], flags: Mapping[str, object], codes: Sequence[int]
) -> tuple[str, str]:
    """What a command prints and what it logs, if it ends with one of `codes`."""
    options = [
        f"--{name.rstrip('_')}={os.fspath(value) if isinstance(value, os.PathLike) else value}"
        for name, value in flags.items()
        if value is not None
    ]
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
            printed, complaint = process.communicate()
        except BaseException:
            # Asked to terminate, the program writes its checked best so far.
            process.terminate()
            process.communicate()
            raise
    if process.returncode not in codes or (process.returncode and not printed):
        cause = complaint.strip().removeprefix("error: ")
        raise RegraftError(cause or f"the program ended with status {process.returncode}")
    return printed, complaint
