"""Rules for machines that come, go and stall, and for programs with loops, zeros and kept gates."""

from collections.abc import Iterator

from checks import programs, simulator
from checks.evidence import Evidence, Finding, Violation, within
from checks.judge_service import postponed_by

SUCCESSION_SECONDS = 15
NOTICE_SECONDS = 18
STALLED_SECONDS = 7
"""A node tries a small write each second, and is stalled once those have failed for 5 s."""
READING_SECONDS = 2
"""`wait` reads each circuit's report before it exits."""


def an_owner_that_is_held_up_is_replaced(record: Evidence) -> Iterator[Finding]:
    for event in record("succession"):
        seconds = event["end"] - event["start"]
        what = f"an owner that was {event['how']} was replaced after {seconds:.1f} s"
        is_late = record.timed and seconds > SUCCESSION_SECONDS
        yield Violation("owners", what, event) if is_late else what


def a_stalled_node_is_not_ready(record: Evidence) -> Iterator[Finding]:
    for stall in record("stall") if record.timed else ():
        stretch = stall | {"start": stall["start"] + STALLED_SECONDS}
        for status in (each for each in record("status") if within(each, stretch)):
            if any(n["name"] == stall["node"] and n["state"] == "ready" for n in status["nodes"]):
                what = f"{stall['node']} is ready {status['start'] - stall['start']:.1f} s into it"
                yield Violation("stall", what, status)


def a_worker_leaves_on_notice(record: Evidence) -> Iterator[Finding]:
    seconds = [event["end"] - event["start"] for event in record("notice")]
    for event, took in zip(record("notice"), seconds, strict=True):
        if event["code"] != 0 or (record.timed and took > NOTICE_SECONDS):
            yield Violation("notice", f"it exited with {event['code']} after {took:.1f} s", event)
    if seconds:
        yield f"{len(seconds)} workers left on SIGTERM, within {max(seconds):.1f} s"


def a_worker_that_has_gone_is_forgotten(record: Evidence) -> Iterator[Finding]:
    for event in record("gone"):
        if shown := sorted({node["name"] for node in event["status"]["nodes"]} & {*event["nodes"]}):
            yield Violation("workers", f"status still shows {shown}", event)


def a_job_that_is_held_up_ends(record: Evidence) -> Iterator[Finding]:
    """`wait` says so, and gives each postponed circuit's cause."""
    for event in record("held up"):
        job = record("submitted", job=event["job"])[0]
        since = max(job["end"] + job["allowed_seconds"], event["start"])
        causes = [each["error"] for each in event["details"] if each["state"] == "postponed"]
        what = f"wait exited with {event['code']}, {event['end'] - since:.1f} s late: {causes}"
        is_late = (
            record.timed
            and event["end"] > max(postponed_by(record, job, event), since) + READING_SECONDS
        )
        is_sound = event["code"] == 1 and causes and all(causes) and not is_late
        yield what if is_sound else Violation("postponed", what, event)


def min_gain_ends_the_search(record: Evidence) -> Iterator[Finding]:
    for event in record("thrifty"):
        for circuit in record("result", job=event["job"])[-1]["report"]["circuits"]:
            if circuit["stopped"] not in ("min_gain", "exhausted"):
                what = f"{circuit['name']} was stopped by {circuit['stopped']}"
                yield Violation("min-gain", what, event)


def programs_equal_their_inputs(record: Evidence) -> Iterator[Finding]:
    """With their loops unrolled, on a random state that has the declared zeros."""
    simulated = 0
    for source in record("program"):
        before = simulator.parse(programs.unrolled(source["text"]))
        for graph in record("graph", circuit=source["circuit"]):
            simulated += 1
            after = simulator.parse(programs.unrolled(graph["program"]))
            if not simulator.equal(before, after, frozenset(source["zeros"])):
                yield Violation("4", "simulation shows that it differs from the program", graph)
            for kept in record("kept gates", job=graph["job"]):
                old, new = ([g for g in it if g.name == kept["gate"]] for it in (before, after))
                if sorted(old) != sorted(new):
                    yield Violation("kept gates", f"{len(new)} of {len(old)} are whole", graph)
    if simulated:
        yield f"{simulated} results of programs were simulated"


RULES = (
    an_owner_that_is_held_up_is_replaced,
    a_stalled_node_is_not_ready,
    a_worker_leaves_on_notice,
    a_worker_that_has_gone_is_forgotten,
    a_job_that_is_held_up_ends,
    min_gain_ends_the_search,
    programs_equal_their_inputs,
)
