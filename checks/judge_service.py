"""What a cluster owes to a job that it has accepted, as rules over a record."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation
from checks.record import Json

LATE_SECONDS = 30
"""A fault this near to the deadline may make a result final so much later."""
POSTPONED_SECONDS = 10 + 1
"""Circuits are postponed 10 s after the deadline, by a clock that control logs each second."""
MISSED_SECONDS = 5
"""Control takes so long to miss a node."""
URGENT_SECONDS = 5


def a_circuit_has_one_result(record: Evidence) -> Iterator[Finding]:
    """Once anyone is told that it is final, every `fetch` says so and gives the same bytes."""
    details, graphs, repeats = record.details, defaultdict(list), 0
    for graph in record("graph"):
        graphs[graph["circuit"]].append(graph)
    for circuit in sorted(graphs.keys() | details.keys()):
        finals = list(filter(record.is_final, graphs[circuit]))
        told = finals + [seen for seen, each in details[circuit] if each["state"] == "final"]
        since = min((event["end"] for event in told), default=math.inf)
        repeats += len(finals[1:])
        for graph in graphs[circuit]:
            if graph["stale"] and graph["start"] > since:
                yield Violation("final", f"it is stale, but was final at {since:.2f} s", graph)
        for graph in (each for each in finals if each["hash"] != finals[0]["hash"]):
            yield Violation("final", "its bytes are not those of the first final result", graph)
        for seen, each in details[circuit]:
            if each["state"] != "final" and seen["start"] > since:
                yield Violation("final", f"{circuit} was final, and is {each['state']}", seen)
    if repeats:
        yield f"{repeats} final results were fetched again and compared"


def a_reported_best_is_kept(record: Evidence) -> Iterator[Finding]:
    """No later count of `jobs` is higher, nor is the final result's."""
    finals = {graph["circuit"]: graph for graph in record("graph") if record.is_final(graph)}
    for circuit, answers in record.details.items():
        counts = [(s, each["two_qubit"]) for s, each in answers if each["two_qubit"] is not None]
        least, since = math.inf, 0
        for seen, count in counts:
            if count < least:
                least, since = count, seen["end"]
            elif count > least and seen["start"] > since:
                yield Violation("4", f"{circuit} is reported at {count} after {least}", seen)
        if (final := finals.get(circuit)) and (count := final["cost"]["two_qubit"]) > least:
            yield Violation("4", f"it is final at {count}, but was reported at {least}", final)


def postponed_by(record: Evidence, job: Json, seen: Json) -> float:
    """When a job that is held up must have been postponed, by the faults before `seen`."""
    missed = (f["end"] + MISSED_SECONDS for f in record("fault") if f["end"] < seen["end"])
    return float(max([job["end"] + job["allowed_seconds"], *missed]) + POSTPONED_SECONDS)


def a_submitted_job_is_final_on_time(record: Evidence) -> Iterator[Finding]:
    """Unless control is away then, in which case `jobs` does not answer."""
    for job in record("submitted") if record.timed else ():
        due = job["end"] + job["allowed_seconds"]
        for seen in record("progress", job=job["job"]):
            faults = (f["end"] for f in record("fault") if job["start"] < f["end"] < seen["end"])
            last = max(faults, default=-math.inf)
            limit = max(due, last) + LATE_SECONDS if last > due - LATE_SECONDS else due
            if record("held up", job=job["job"]):
                limit = max(limit, postponed_by(record, job, seen))
            is_early = seen["end"] < job["start"] + job["allowed_seconds"]
            if is_early and any(each["state"] == "postponed" for each in seen["details"]):
                yield Violation("postponed", "it is postponed before its deadline", seen)
            if seen["state"] != "finished" and seen["start"] > limit:
                yield Violation("deadline", f"it runs {seen['start'] - due:.1f} s late", seen)
        running = [s for s in record("progress", job=job["job"]) if s["state"] != "finished"]
        if running and running[-1]["start"] > due:
            yield f"{job['job']} still ran {running[-1]['start'] - due:.1f} s after its deadline"


def a_wait_ends_with_final_results(record: Evidence) -> Iterator[Finding]:
    """`wait` and `stop` are run only while the cluster is within the promises."""
    for ended in record("ended"):
        job, command = ended["job"], ended["command"]
        if ended["code"] != int(command == "wait" and bool(record("bad input", job=job))):
            what = f"{command} exited with {ended['code']}: {ended['said']}"
            yield Violation("results", what, ended)
        for graph in record("graph", job=job, stale=True):
            if graph["start"] > ended["end"]:
                yield Violation("final", f"it is stale after {command}", graph)


def a_bad_input_fails_with_its_line(record: Evidence) -> Iterator[Finding]:
    for bad in record("bad input"):
        for event in record("ended", job=bad["job"]) + record("result", job=bad["job"]):
            lines = event["said"].splitlines()
            if not any(bad["name"] in line and f"{bad['line']}" in line for line in lines):
                what = f"{bad['name']} is not named with its line: {event['said']}"
                yield Violation("failure", what, event)


def an_accepted_job_stays_listed(record: Evidence) -> Iterator[Finding]:
    """Exactly once, but not from its deletion or the end of its `--keep` until it is had back."""
    for job in record("submitted"):
        name = job["job"]
        until = min((each["start"] for each in record("deleting", job=name)), default=math.inf)
        running = [s for s in record("progress", job=name) if s["state"] != "finished"]
        if running and running[-1]["keep_seconds"] is not None:
            until = min(until, running[-1]["start"] + running[-1]["keep_seconds"])
        for listing in record("jobs"):
            ids = [each["id"] for each in listing["jobs"] if each["name"] == name]
            if job["end"] < listing["start"] and listing["end"] < until and ids != [job["id"]]:
                yield Violation("jobs", f"{name} is listed {len(ids)} times", listing)
    for deleted, listing in itertools.product(record("deleted"), record("jobs")):
        is_listed = any(each["id"] == deleted["id"] for each in listing["jobs"])
        if is_listed and record.is_hidden(deleted, listing):
            yield Violation("deletion", f"{deleted['job']} is listed again", listing)


def an_urgent_job_gets_the_cores(record: Evidence) -> Iterator[Finding]:
    for urgent in record("urgent") if record.timed else ():
        led = (
            seen["start"] for seen in record("progress", job=urgent["job"]) if seen["share"] > 0.5
        )
        seconds = min(led, default=math.inf) - urgent["end"]
        what = f"the urgent job had most of the threads after {seconds:.1f} s"
        yield Violation("priority", what, urgent) if seconds > URGENT_SECONDS else what


def earlier_gain_is_carried(record: Evidence) -> Iterator[Finding]:
    """All of it, since the inputs are the same, and whichever owner writes the report.

    Nothing is carried to a circuit in pieces.
    """
    for event in record("carried"):
        results = [record("result", job=event[key])[-1:] for key in ("earlier", "job")]
        huge = {name for each in record("pieces", job=event["job"]) for name in each["names"]}
        for earlier, later in zip(*results, strict=False):
            left = {c["name"]: c["after"]["two_qubit"] for c in earlier["report"]["circuits"]}
            for circuit in (c for c in later["report"]["circuits"] if c["name"] not in huge):
                name, carried = circuit["name"], circuit["carried"]
                gain = circuit["before"]["two_qubit"] - left[name]
                if carried != gain or circuit["after"]["two_qubit"] > left[name]:
                    yield Violation("carried", f"{name} has carried {carried} of {gain}", later)


def a_batch_is_verified_like_its_files(record: Evidence) -> Iterator[Finding]:
    for result in (each for each in record("result") if record.is_owned(each["job"])):
        graphs = record("graph", job=result["job"], end=result["end"])
        valid = {g["circuit"].partition("/")[2] for g in graphs if g["verify"]["code"] == 0}
        batch, is_whole = result["batch"], valid == set(result["inputs"])
        if set(batch["valid"]) != valid or (batch["code"] == 0) != is_whole:
            yield Violation("4", f"verify says {batch} of a folder with {sorted(valid)}", result)


RULES = (
    a_circuit_has_one_result,
    a_reported_best_is_kept,
    a_submitted_job_is_final_on_time,
    a_wait_ends_with_final_results,
    a_bad_input_fails_with_its_line,
    an_accepted_job_stays_listed,
    an_urgent_job_gets_the_cores,
    earlier_gain_is_carried,
    a_batch_is_verified_like_its_files,
)
