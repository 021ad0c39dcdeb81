"""What a job must outlast, as rules over a record. Time limits bind only a timed record."""

import itertools
from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation, cost, is_together, within
from checks.record import PATIENCE_SECONDS, Json

FAILOVER_SECONDS = 5
LEAST_SHARE = 0.95
WRITING_SECONDS = 0.5
"""A fault this close to a client's exit may have come after its last read."""
SUCCESSION_SECONDS = 10
"""Control may take 5 s to get a leader, which takes 4 s to count an owner as down."""
IDLE_SECONDS = 10
"""A worker that makes no try for this long has stopped searching."""


def nothing_hangs_or_crashes(record: Evidence) -> Iterator[Finding]:
    for wait in record("wait", happened=False):
        yield Violation("recovery", f"gave up waiting for: {wait['what']}", wait)
    for fetch in record("result", command="fetch"):
        if (seconds := fetch["end"] - fetch["start"]) > PATIENCE_SECONDS:
            yield Violation("recovery", f"fetch took {seconds:.0f} s", fetch)
    for crash in record("crash"):
        yield Violation("recovery", crash["what"], crash)
    if not record("done"):
        yield Violation("recovery", "the scenario did not reach its end", record("run")[0])


def only_unsent_inputs_are_excused(record: Evidence) -> Iterator[Finding]:
    """An input that has saved diffs was sent."""
    for cut, status in itertools.product(record("cut short"), record("status")):
        circuits = (each for each in status.get("circuits", []) if each["job"] == cut["id"])
        sent = {each["name"] for each in circuits if each["diffs_saved"]}
        for result in (r for r in record("result", job=cut["job"]) if r["start"] > status["end"]):
            for name in sent & {f["name"] for f in result["report"].get("failures", [])}:
                yield Violation("results", f"{name} was sent, but is named as a failure", result)


def jobs_end_on_time(record: Evidence) -> Iterator[Finding]:
    for result in record("result", command="optimize") if record.timed else ():
        took = f"took {result['end'] - result['start']:.2f} s of {result['allowed_seconds']}"
        yield f"{result['job']}: {took}"
        if result["end"] - result["start"] > result["allowed_seconds"]:
            yield Violation("deadline", took, result)


def extraction_fails_over(record: Evidence) -> Iterator[Finding]:
    for event in record("failover") if record.timed else ():
        seconds = event["end"] - event["start"]
        what = f"a new best came {seconds:.2f} s after the extractor was {event['how']}"
        yield what
        if seconds > FAILOVER_SECONDS:
            yield Violation("failover", what, event)


def two_dead_cost_little(record: Evidence) -> Iterator[Finding]:
    for event in record("comparison"):
        harmed, whole = (_report(record, event[key]) for key in ("job", "undisturbed"))
        share = _removed(harmed) / _removed(whole)
        what = (
            f"removed {_removed(harmed)} of {_removed(whole)} ({share:.1%});"
            f" its living nodes had {event['search_share']:.0%} of the search time"
        )
        yield f"{event['job']}: {what}"
        if share < LEAST_SHARE:
            yield Violation("two dead", what, event)


def a_lost_first_pass_is_made_up(record: Evidence) -> Iterator[Finding]:
    for event in record("first pass") if record.timed else ():
        for circuit in _report(record, event["job"])["circuits"]:
            left = circuit["after"]["two_qubit"]
            what = f"left {left}, and one core's first pass {event['two_qubit']}"
            yield f"{event['job']}: {what}"
            if left > event["two_qubit"]:
                yield Violation("first pass", what, event)
            if circuit["stale"]:
                yield Violation("first pass", "the result is stale", event)


def only_lost_circuits_are_stale(record: Evidence) -> Iterator[Finding]:
    """For the results of a job that ended while some nodes were out of reach."""
    for window, result in itertools.product(record("window"), record("result")):
        if window["name"] != "three unreachable":
            continue
        if not window["start"] + WRITING_SECONDS < result["end"] <= window["end"]:
            continue
        for graph in record("graph", end=result["end"]):
            circuit = graph["circuit"]
            custody = record("custody", circuit=circuit)[-1]
            can_finish = all(is_together(custody[key], window) for key in ("stored_on", "voters"))
            can_finish = can_finish and record.keeps_majority(circuit, window)
            if not can_finish:
                yield f"{circuit} lost a majority, and came back with stale={graph['stale']}"
            if graph["stale"]:
                yield from _fetch_makes_up_for(record, graph, window)
            elif _was_still_running(record, graph, window):
                during = (each for seen, each in record.details[circuit] if within(seen, window))
                has_files = any(is_together(it["stored_on"], window) for it in (custody, *during))
                if not (has_files and is_together(custody["voters"], window)):
                    yield Violation("stale", "it is not marked stale", graph)
                elif not record.has_majority(circuit, window):
                    yield Violation("stale", "it is final without most of its replicas", graph)
            if not record.timed:
                continue
            if graph["stale"] and can_finish and not _had_no_time(custody, window, result):
                yield Violation("stale", "a circuit that could finish did not", graph)
            reads = [r for r in record("best", circuit=circuit) if r["end"] < result["end"]]
            if any(cost(graph) > cost(read) for read in reads if within(read, window)):
                yield Violation("stale", "it is worse than a read during the fault", graph)
            has_gained = any(r["cost"] and r["end"] < window["start"] - 1 for r in reads)
            is_bare = graph["verify"].get("after") == graph["verify"].get("before")
            if has_gained and is_bare and any(window["sides"]):
                yield Violation("stale", "it is the bare input, not the last best", graph)


def _was_still_running(record: Evidence, graph: Json, window: Json) -> bool:
    """Whether it was seen to run so far into a window that it had saved no result before that.

    A client that reaches no node can have learnt only what had happened by the window's start.
    """
    since = window["start"] + (SUCCESSION_SECONDS if any(window["sides"]) else -1)
    answers = record.details[graph["circuit"]]
    return any(each["state"] == "running" for seen, each in answers if seen["start"] > since)


def _had_no_time(custody: Json, window: Json, result: Json) -> bool:
    """Whether `optimize` had to end before a silent owner or leader could be replaced."""
    in_reach = {node for side in window["sides"] for node in side}
    is_silent = not in_reach.issuperset(filter(None, (custody["owner"], custody["leader"])))
    is_late = result["end"] - window["start"] < SUCCESSION_SECONDS
    return is_silent and is_late and result["command"] == "optimize"


def _fetch_makes_up_for(record: Evidence, stale: Json, window: Json) -> Iterator[Finding]:
    circuit = stale["circuit"]
    fetches = [each for each in record("graph", circuit=circuit) if each["start"] > window["end"]]
    if not fetches:
        yield Violation("stale", "it is stale, and was never fetched", stale)
    for fetched in fetches:
        what = f"was stale at {cost(stale)}, then fetched at {cost(fetched)}"
        yield f"{circuit} {what}"
        if fetched["stale"]:
            yield Violation("stale", "it is still stale with every node back", fetched)
        if cost(fetched) > cost(stale):
            yield Violation("stale", f"it {what}", fetched)


def cut_off_workers_keep_searching(record: Evidence) -> Iterator[Finding]:
    for cut in record("cut off"):
        for node in cut["nodes"]:
            if (idle := _longest_idle(record, node, cut)) > IDLE_SECONDS:
                yield Violation("5", f"{node} made no try for {idle:.0f} s", cut)
            if during := [r for s, r in _readings(record, node) if within(s, cut)]:
                yield from _work_is_weighed(record, cut, node, during[0], during[-1])


def a_crowd_keeps_searching(record: Evidence) -> Iterator[Finding]:
    for crowd in record("crowd"):
        idle = {node: _longest_idle(record, node, crowd) for node in crowd["nodes"]}
        yield f"no node of the crowd went more than {max(idle.values()):.1f} s without a try"
        for node, seconds in idle.items():
            if seconds > IDLE_SECONDS:
                yield Violation("5", f"{node} of the crowd made no try for {seconds:.0f} s", crowd)


def _longest_idle(record: Evidence, node: str, stretch: Json) -> float:
    during = [(s["end"], r["tries"]) for s, r in _readings(record, node) if within(s, stretch)]
    rises = [b[0] for a, b in itertools.pairwise(during) if b[1] > a[1]]
    moments: list[float] = [stretch["start"], *rises, stretch["end"]]
    return max(b - a for a, b in itertools.pairwise(moments))


def _work_is_weighed(
    record: Evidence, cut: Json, node: str, first: Json, last: Json
) -> Iterator[Finding]:
    """The outbox empties, and the extractor counts all that the worker had found by the heal."""
    result = record("result", job=cut["job"], command="optimize")[0]
    after = [(s, r) for s, r in _readings(record, node) if cut["end"] < s["start"] < result["end"]]
    emptied = next((s["end"] - cut["end"] for s, r in after if r["outbox_bytes"] == 0), None)
    published = sum(worker["diffs"] for worker in _workers(result["report"], node))
    yield (
        f"{node}, cut off: {last['tries'] - first['tries']:.0f} tries,"
        f" {last['found_diffs'] - first['found_diffs']:.0f} diffs found,"
        f" {last['outbox_bytes']:.0f} bytes waiting, sent within {emptied or 0:.1f} s of the heal"
    )
    if emptied is None or published < last["found_diffs"]:
        what = f"{node} had found {last['found_diffs']:.0f} diffs, and {published} were counted"
        yield Violation("5", what if emptied else f"{node} never emptied its outbox", cut)


def a_new_node_works(record: Evidence) -> Iterator[Finding]:
    for join in record("join") if record.timed else ():
        reports = [result["report"] for result in record("result")]
        if not reports:
            yield Violation("join", "no report shows its work", join)
            continue
        diffs = max(sum(w["diffs"] for w in _workers(r, join["node"])) for r in reports)
        yield f"the node that joined published {diffs} diffs to one job"
        if not diffs:
            yield Violation("join", "it published nothing", join)


def every_batch_is_served(record: Evidence) -> Iterator[Finding]:
    for served in record("served") if record.timed else ():
        report = _report(record, served["job"], served["command"])
        yield f"{served['job']}: removed {_removed(report)}"
        for circuit in report["circuits"]:
            if circuit["after"]["two_qubit"] >= circuit["before"]["two_qubit"]:
                yield Violation("batches", f"{circuit['name']} gained nothing", served)


def some_circuit_is_served(record: Evidence) -> Iterator[Finding]:
    """Otherwise the rule above has judged nothing."""
    if served := record("served"):
        count = sum(len(_report(record, s["job"], s["command"])["circuits"]) for s in served)
        yield f"{count} circuits of {len(served)} batches came back"
        if not count:
            yield Violation("batches", "no circuit came back", served[-1])


def a_stranger_gets_nothing(record: Evidence) -> Iterator[Finding]:
    for secrets in record("secrets"):
        for attempt in record("stranger"):
            if attempt["served"] or any(word in attempt["got"] for word in secrets["words"]):
                what = f"{attempt['what']} with {attempt['keys']} keys got {attempt['got'][:200]!r}"
                yield Violation("keys", what, attempt)
        if secrets["before"] != secrets["after"]:
            yield Violation("keys", "strangers changed the list of circuits", secrets)
        yield f"{len(record('stranger', served=False))} attempts without the key refused"


def a_finished_job_is_fresh(record: Evidence) -> Iterator[Finding]:
    """For a `fetch` of a finished job, however long its replicas have lain unused."""
    for window in record("window", name="long after the job"):
        for graph in record("graph"):
            if within(graph, window) and graph["stale"]:
                yield Violation("stale", "a finished job with a majority is stale", graph)


def a_deleted_job_stays_deleted(record: Evidence) -> Iterator[Finding]:
    for deletion in record("deletion"):
        for status in (each for each in record("status") if each["start"] > deletion["end"]):
            if any(each["job"] == deletion["id"] for each in status.get("circuits", [])):
                yield Violation("deletion", "a deleted job is listed again", status)


def figures(record: Evidence) -> Iterator[Finding]:
    return (figure["what"] for figure in record("figure"))


def _report(record: Evidence, job: str, command: str = "optimize") -> Json:
    report: Json = record("result", job=job, command=command)[-1]["report"]
    return report


def _removed(report: Json) -> int:
    return sum(c["before"]["two_qubit"] - c["after"]["two_qubit"] for c in report["circuits"])


def _workers(report: Json, node: str) -> list[Json]:
    return [w for w in report.get("workers", []) if w["name"].startswith(f"{node}/")]


def _readings(record: Evidence, node: str) -> list[tuple[Json, Json]]:
    pairs = ((status, each) for status in record("status") for each in status["nodes"])
    return [(s, n["readings"]) for s, n in pairs if n["name"] == node and n.get("readings")]


RULES = (
    nothing_hangs_or_crashes,
    only_unsent_inputs_are_excused,
    jobs_end_on_time,
    extraction_fails_over,
    two_dead_cost_little,
    a_lost_first_pass_is_made_up,
    only_lost_circuits_are_stale,
    cut_off_workers_keep_searching,
    a_crowd_keeps_searching,
    a_new_node_works,
    every_batch_is_served,
    some_circuit_is_served,
    a_stranger_gets_nothing,
    a_finished_job_is_fresh,
    a_deleted_job_stays_deleted,
    figures,
)
