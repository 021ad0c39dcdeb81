"""Optimises and verifies OpenQASM files."""

import os
import re
from collections.abc import Iterable, Iterator, Set
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Literal, TypedDict, Unpack

from regraft._program import Answer, RegraftError, StrPath, failed, run, warn
from regraft._results import Report, Verification
from regraft._zeros import Zero, zero_list

Coupling = StrPath | Iterable[tuple[int, int] | tuple[int, int, float]] | None

NO_DIRECTIONS = "the map is taken to have no directions"
"""How the warning begins that a result may go against its map."""


class JobOptions(TypedDict, total=False):
    """How to search. Each option means what the flag of that name means to `regraft submit`."""

    time: float | None
    """Seconds for the whole batch."""
    rules: StrPath | None
    """A rule library: a file, or the name of a built-in one. With none or `"auto"`, a circuit in a
    device's gates comes back in them, and none comes back worse than it was written."""
    coupling: Coupling
    """The allowed qubit pairs: the pairs, a file, `"input"` for those that each input uses, or
    `"all"`. With none or `"auto"`, an input that may be routed stays on its own pairs. A pair
    that is listed in one order only is one-way, unless the input goes against that order. A third
    number is the pair's error, or after one qubit twice its readout's. Free layouts use those."""
    layout: Literal["keep", "free"] | None
    """Whether each qubit starts and ends where it did, as it does by default. With `"free"` a
    circuit is placed and routed on the map, and may end in a permutation."""
    syndromes: Literal["keep", "free"] | None
    """Whether syndrome extraction keeps its two-qubit gates in their order, as it does by default.
    With `"free"` a code may lose its distance."""
    zero: Zero
    """The qubits that start in 0: numbers, ranges such as `"17-83"`, registers' names, `"all"`, and
    `"resets"` to use the 0 after each reset. The result equals the input only on such states."""
    keep_gates: str | Iterable[str] | None
    """Which of `"ccx"`, `"ccz"` and `"cswap"` stay whole. No such gate fits a map."""
    max_depth: float | Literal["none", "auto"] | None
    """The most two-qubit depth of a result, as a multiple of its input's. By default that is 1.1
    for a routed circuit that has a `coupling`, hardware qubits or a device's gates."""
    from_: StrPath | None
    """The output folder of an earlier job, whose results are the start as far as they hold. On a
    cluster also a job's ID, or `"latest"` for the last finished job of the same `name`."""
    min_gain: int | None
    """Ends a circuit's search once a core-hour removes fewer two-qubit gates than this."""
    seed: int | None
    name: str | None
    """What a cluster lists the job as."""
    priority: int | None
    """A higher one gets more of a cluster's cores."""
    keep: float | None
    """Seconds after its end at which a cluster deletes the job. By default it never does."""


class Options(JobOptions, total=False):
    """The same, and what only `regraft optimize` has."""

    tries: int | None
    """Instead of a time: tries for each circuit, with results that repeat."""
    cluster: StrPath | None
    """The `cluster.toml` of the cluster to run on."""
    rewrites: StrPath | None
    """A file that carries the best rewrites from one run to the next."""
    threads: int | None


class CircuitsFailedError(RegraftError):
    """Some inputs gave no result, or a fault kept them from being searched: see `report`."""

    def __init__(self, report: Report) -> None:
        super().__init__(report)
        self.report, self.job = report, report.job

    def __str__(self) -> str:
        unsearched = (each for each in self.report.circuits if each.fault)
        lines = [f"{each.name} was not searched: {each.fault}" for each in unsearched]
        return "\n".join([*(failure.error for failure in self.report.failures), *lines])


class InvalidProofError(RegraftError):
    """The proof does not show that the output equals the input."""


def check_names(options: JobOptions, known: Set[str] = Options.__optional_keys__) -> None:
    """Fails on a misspelt option, as a call with plain keyword parameters would."""
    if unknown := options.keys() - known:
        raise TypeError(f"unknown option {min(unknown)!r}")


def optimize(
    inputs: StrPath | Iterable[StrPath], out: StrPath, **options: Unpack[Options]
) -> Report:
    """Optimises files, folders or manifests, and writes each result and its proof into `out`.

    Raises:
        CircuitsFailedError: some inputs could not be read or searched. The others are done.
        RegraftError: nothing could be done.

    Warns:
        RuntimeWarning: for each warning of the program, as when the time ran out before some input
            was searched, some result is stale, or nothing could be carried from `from_`.
    """
    return optimize_listed(inputs, out, options, None)


def optimize_listed(
    inputs: StrPath | Iterable[StrPath],
    out: StrPath,
    options: Options,
    job_list: Path | None,
    *,
    is_turned_later: bool = False,
) -> Report:
    """As `optimize`. A cluster job's ID is added to `job_list` before the job begins. A result that
    `is_turned_later` to the map's directions may go against them with no warning."""
    check_names(options)
    with as_flags(options) as flags:
        flags |= {"out": out, "job-list": job_list}
        muted = (NO_DIRECTIONS,) if is_turned_later else ()
        answer = run("optimize", as_paths(inputs), flags, muted=muted)
    return judged(answer, Path(out))


def as_paths(inputs: StrPath | Iterable[StrPath]) -> list[StrPath]:
    """One path or many, as a list."""
    return [inputs] if isinstance(inputs, str | os.PathLike) else list(inputs)


@contextmanager
def as_flags(options: JobOptions) -> Iterator[dict[str, object]]:
    """The flags for `options`. They may name a file that goes with the context."""
    times = {"time": options.get("time"), "keep": options.get("keep")}
    spelt = {name: f"{round(each * 1000)}ms" for name, each in times.items() if each is not None}
    with _as_flag(options.get("coupling")) as coupling:
        lists = {"zero": zero_list(options.get("zero")), "keep_gates": kept_gates(options)}
        yield {**options, **spelt, **lists, "coupling": coupling}


def kept_gates(options: JobOptions) -> str | None:
    """The value for `--keep-gates`. There is none if no gate is listed."""
    gates = options.get("keep_gates") or ()
    return (gates if isinstance(gates, str) else ",".join(gates)) or None


def judged(answer: Answer, out: Path) -> Report:
    """The report on the results in `out`. Raises or warns if there is bad news."""
    report = Report.from_json(answer.json, out)
    if report.failures or any(circuit.fault for circuit in report.circuits):
        raise CircuitsFailedError(report)
    if answer.errors:
        raise failed("\n".join(answer.errors), report.job)
    for count, what in (
        (sum(each.had_no_time for each in report.circuits), "had no search before time ran out"),
        (sum(each.stale for each in report.circuits), "are stale, and may lack saved gain"),
    ):
        if count:
            warn(f"{count} of {len(report.circuits)} circuits {what}")
    return report


def verify(
    original: StrPath,
    output: StrPath,
    proof: StrPath,
    *,
    rules: StrPath | None = None,
    coupling: Coupling = None,
    layout: Literal["keep", "free"] | None = None,
    zero: Zero = None,
    threads: int | None = None,
) -> Verification:
    """Checks that `proof` leads from `original` to `output`.

    Raises:
        InvalidProofError: it does not.
        RegraftError: a file could not be read.
    """
    terms = Options(rules=rules, coupling=coupling, layout=layout, zero=zero, threads=threads)
    return verified([original, output, proof], terms)


def verified(files: list[StrPath], options: Options, muted: tuple[str, ...] = ()) -> Verification:
    """As `verify`, with those of `options` that it has. See `run` for `muted`."""
    with _as_flag(options.get("coupling")) as pairs:
        flags = {name: options.get(name) for name in ("rules", "layout", "threads")}
        flags |= {"coupling": pairs, "zero": zero_list(options.get("zero"))}
        verdict = run("verify", files, flags, muted=muted).json
    if not verdict["valid"]:
        raise InvalidProofError(verdict["error"])
    return Verification.from_json(verdict)


def listed_pairs(coupling: Coupling) -> set[tuple[int, int]]:
    """Each control that a map lists, with its target. A bad file is for the program to refuse."""
    if coupling is None or coupling in ("auto", "input", "all"):
        return set()
    if not isinstance(coupling, str | os.PathLike):
        return {(a, b) for a, b, *_ in coupling if a != b}
    with suppress(OSError, ValueError):
        text = re.sub("#.*", "", Path(coupling).read_text(encoding="utf-8-sig"))
        entries = re.split(r"[][()]" if re.search(r"[\[(]", text) else "\n", text)
        rows = (re.findall(r"[^\s,;]+", entry)[:2] for entry in entries)
        pairs = ((int(float(a)), int(float(b))) for a, b in filter(None, rows))
        return {(a, b) for a, b in pairs if a != b}
    return set()


def verify_batch(
    inputs: StrPath,
    out: StrPath,
    *,
    rules: StrPath | None = None,
    coupling: Coupling = None,
    layout: Literal["keep", "free"] | None = None,
    zero: Zero = None,
    threads: int | None = None,
) -> dict[str, Verification]:
    """Checks the result in `out` of each input of a folder or a manifest, and gives them by name.

    Raises:
        InvalidProofError: some result is invalid, missing or unreadable.
        RegraftError: the inputs could not be listed.
    """
    with _as_flag(coupling) as pairs:
        flags = {"rules": rules, "coupling": pairs, "layout": layout, "threads": threads}
        flags["zero"] = zero_list(zero)
        verdicts = run("verify", [inputs, out], flags, codes=(0, 1, 2)).json["circuits"]
    if failures := [f"{each['name']}: {each['error']}" for each in verdicts if not each["valid"]]:
        raise InvalidProofError("\n".join(failures))
    return {each["name"]: Verification.from_json(each) for each in verdicts}


@contextmanager
def _as_flag(coupling: Coupling) -> Iterator[StrPath | None]:
    """The value for `--coupling`, which takes pairs only in a file."""
    if coupling is None or isinstance(coupling, str | os.PathLike):
        yield coupling
        return
    with NamedTemporaryFile("w", prefix="regraft-", suffix=".pairs") as file:
        file.writelines(" ".join(map(str, entry)) + "\n" for entry in coupling)
        file.flush()
        yield file.name
