"""What the program reports, as typed values."""

from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Literal, Self

from regraft._program import Json


@dataclass(frozen=True)
class Counts:
    """The size of a circuit in the gates of the rule library."""

    two_qubit: int
    gates: int
    two_qubit_depth: int | None = field(default=None, compare=False)
    """The most two-qubit gates on any path. Only a report has it."""
    two_qubit_executed: int | None = field(default=None, compare=False)
    """The two-qubit gates of one run, with loops and conditioned gates. Only a report has it."""

    @classmethod
    def from_json(cls, counts: Json) -> Self:
        others = map(counts.get, ("two_qubit_depth", "two_qubit_executed"))
        return cls(counts["two_qubit"], counts["gates"], *others)


@dataclass(frozen=True)
class Layout:
    """The qubits of a result on which those of its input start and end. Both lists go on with idle
    qubits, and so have each of the result's once."""

    initial: tuple[int, ...]
    final: tuple[int, ...]

    @classmethod
    def from_json(cls, layout: Json | None) -> Self | None:
        return None if layout is None else cls(tuple(layout["initial"]), tuple(layout["final"]))


def _assumed(result: Json) -> str | None:
    zeros = result.get("zeros")
    return None if zeros is None else str(zeros["assumed"])


@dataclass(frozen=True)
class CircuitReport:
    """The result for one input file."""

    name: str
    output: Path
    proof: Path
    before: Counts
    after: Counts
    carried: int
    """The two-qubit gain that came from an earlier result, and not from this search."""
    library: str
    """The name of the built-in rule library that it had, or the ID of another."""
    unchanged: str | None
    """Why the result is the input, if the best found was worse: `more_two_qubit_gates`,
    `larger_or_deeper`, `too_deep`, `more_rotations`, `rounded_angle` or `against_a_direction`. The
    Qiskit pass adds `off_target`, and its plugin `less_likely_to_succeed`."""
    coupling: str
    """The qubit pairs that the result was allowed: `all`, those of its `input`, or a `map`'s."""
    new_qubit_pairs: int
    max_two_qubit_depth: int | None
    """The two-qubit depth that the result was allowed, if there was a bound."""
    layout: Layout | None
    """Without one, each qubit starts and ends where it did."""
    syndrome_gates: int
    """The two-qubit gates that were left in their order because they extract syndromes."""
    stopped: str
    """Why the search ended, such as `deadline` or `exhausted`."""
    stale: bool
    """The result is checked, but the cluster may hold a better one."""
    fault: str | None
    """What kept the circuit from being searched, if anything did."""
    had_no_time: bool
    """The time ran out, with no fault, before any search of it was reported."""
    incomplete: bool = False
    """The result is final, but may lack saved gain that could not be weighed by the deadline."""
    estimated_success: float | None = None
    """The chance that no two-qubit gate or measurement fails, if the map has error rates."""
    zero: str | None = None
    """What the result assumes to be 0. With none, it equals the input on every state."""

    @classmethod
    def from_json(cls, circuit: Json, folder: Path) -> Self:
        output = folder / circuit["name"]
        return cls(
            name=circuit["name"],
            output=output,
            proof=output.with_suffix(".proof"),
            before=Counts.from_json(circuit["before"]),
            after=Counts.from_json(circuit["after"]),
            carried=circuit["carried"],
            library=circuit["library"],
            unchanged=circuit["unchanged"],
            coupling=circuit["coupling"],
            new_qubit_pairs=circuit["new_qubit_pairs"],
            max_two_qubit_depth=circuit.get("max_two_qubit_depth"),
            layout=Layout.from_json(circuit["layout"]),
            syndrome_gates=circuit["syndrome_gates"],
            stopped=circuit["stopped"],
            stale=circuit["stale"],
            incomplete=circuit.get("incomplete", False),
            zero=_assumed(circuit),
            fault=circuit.get("fault"),
            estimated_success=circuit.get("estimated_success"),
            had_no_time=circuit["stopped"] == "deadline"
            and circuit["search_seconds"] is None
            and circuit["diffs"]["saved"] + circuit["diffs"]["chosen"] == 0,
        )


@dataclass(frozen=True)
class Failure:
    """An input file that gave no result."""

    name: str
    error: str


@dataclass(frozen=True)
class Report:
    """The results of one batch."""

    circuits: tuple[CircuitReport, ...]
    failures: tuple[Failure, ...]
    job: str | None
    """The name to give `regraft fetch`, if the batch ran on a cluster."""
    json: Json = field(repr=False)
    """All of `report.json`."""

    @classmethod
    def from_json(cls, report: Json, folder: Path) -> Self:
        return cls(
            circuits=tuple(CircuitReport.from_json(each, folder) for each in report["circuits"]),
            failures=tuple(Failure(each["name"], each["error"]) for each in report["failures"]),
            job=report["job"],
            json=report,
        )


@dataclass(frozen=True)
class CircuitStatus:
    """How one circuit of a job stands."""

    name: str
    state: Literal[
        "unsent", "waiting", "running", "final", "stale", "postponed", "failed", "imported"
    ]
    owner: str | None
    """The node that sees it through."""
    two_qubit_before: int | None
    two_qubit: int | None
    error: str | None
    fault: str | None
    """What has cut its search short. Only `wait` looks that up."""

    @classmethod
    def from_json(cls, circuit: Json) -> Self:
        return cls(**{each.name: circuit[each.name] for each in fields(cls)})


@dataclass(frozen=True)
class JobStatus:
    """How a job stands."""

    id: str
    name: str | None
    state: Literal["uploading", "running", "stopping", "finished"]
    priority: int
    seconds_left: float
    two_qubit_before: int
    two_qubit: int
    """The count so far, of the circuits that have been read."""
    threads: int
    share: float
    """The part of the cluster's search threads that work for it now."""
    circuits: tuple[CircuitStatus, ...]
    """Empty in the list that `jobs` gives."""
    json: Json = field(repr=False)
    """All that `regraft jobs --json` says of it."""

    @classmethod
    def from_json(cls, job: Json) -> Self:
        circuits = tuple(CircuitStatus.from_json(each) for each in job.get("details", ()))
        values = {**job, "circuits": circuits, "json": job}
        return cls(**{each.name: values[each.name] for each in fields(cls)})


@dataclass(frozen=True)
class Verification:
    """What a valid proof shows."""

    before: Counts
    after: Counts
    steps: int
    new_qubit_pairs: int
    layout: Layout | None
    global_phase: str | None
    """The exact expression for p, where the input is exp(i * p) times the output. It is unknown
    for an earlier release's result that dropped a phase inside a loop or a condition."""
    zero: str | None = None
    """What the proof assumes to be 0. The phase then holds on such states."""

    @classmethod
    def from_json(cls, verdict: Json) -> Self:
        return cls(
            before=Counts.from_json(verdict["before"]),
            after=Counts.from_json(verdict["after"]),
            steps=verdict["steps"],
            new_qubit_pairs=verdict["new_qubit_pairs"],
            layout=Layout.from_json(verdict["layout"]),
            global_phase=verdict["global_phase"],
            zero=_assumed(verdict),
        )
