"""Rules for what may be called fresh, and what must be."""

import bisect
import itertools
from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation, within
from checks.record import Json


def a_fresh_read_is_no_worse_than_any_before(record: Evidence) -> Iterator[Finding]:
    """Whichever client saw the earlier one, and even if that was stale."""
    for circuit in record.replicas:
        reads = record.reads(circuit)
        ends = [read["end"] for read in reads]
        best_by_then = list(itertools.accumulate(map(record.rank, reads), min))
        for read in (each for each in reads if not (each["stale"] or record.is_final(each))):
            earlier = bisect.bisect_left(ends, read["start"])
            if earlier and record.rank(read) > best_by_then[earlier - 1]:
                what = f"a fresh read gave {record.rank(read)} after {best_by_then[earlier - 1]}"
                yield Violation("4", what, read)


def nothing_beats_a_final_result(record: Evidence) -> Iterator[Finding]:
    """No result or read does, fresh or stale."""
    finals = {g["circuit"]: g for g in reversed(record("graph")) if record.is_final(g)}
    for circuit, final in finals.items():
        best = min(record.reads(circuit), key=record.rank)
        if record.rank(best) < record.rank(final):
            what = f"it was final at {record.rank(final)}, and a read at {best['end']:.2f} s"
            yield Violation("final", f"{what} gave {record.rank(best)}", final)


def an_upgrade_keeps_the_best(record: Evidence) -> Iterator[Finding]:
    """The first result after it, stale or not, is as good as every one before."""
    for upgrade, circuit in itertools.product(record("fault", action="upgrade"), record.replicas):
        graphs = record("graph", circuit=circuit)
        owed = [record.rank(each) for each in graphs if each["end"] < upgrade["start"]]
        first = next((each for each in graphs if each["start"] > upgrade["end"]), None)
        if owed and first and record.rank(first) > min(owed):
            yield Violation("4", f"an upgrade turned {min(owed)} into {record.rank(first)}", first)


def a_job_with_no_fault_is_fresh(record: Evidence) -> Iterator[Finding]:
    for calm in record("calm") if record.timed else ():
        for result in _written(record, job=calm["job"]):
            if result["stale"]:
                yield Violation("stale", "it is stale with no fault", result)


def no_best_is_fresh_without_control(record: Evidence) -> Iterator[Finding]:
    """A round or a successor may be known only to the voters that are away."""
    for stretch in record("no control"):
        reads = [read for read in record.reads(stretch["circuit"]) if within(read, stretch)]
        yield f"{len(reads)} answers without control"
        if not reads:
            yield Violation("results", "nothing was read without control", stretch)
        for read in (each for each in reads if not (each["stale"] or record.is_final(each))):
            yield Violation("stale", "it is fresh without control", read)
        for read in filter(record.is_final, reads) if stretch["running"] else ():
            yield Violation("stale", "it has become final without control", read)


def a_reported_best_is_fetched(record: Evidence) -> Iterator[Finding]:
    """Though it be stale, where all that the client checked was saved in groups that are up."""
    for event in record("within reach"):
        for result in _written(record, job=event["job"]):
            for graph in record("graph", circuit=result["circuit"]):
                if within(graph, event) and record.rank(graph) > record.rank(result):
                    what = f"it gave {record.rank(graph)} after a result of {record.rank(result)}"
                    yield Violation("4", what, graph)


def the_order_of_arrival_is_nothing(record: Evidence) -> Iterator[Finding]:
    for event in record("orders"):
        if any(cost != event["costs"][0] for cost in event["costs"]):
            yield Violation("2", f"the same diffs gave the fresh bests {event['costs']}", event)


def _written(record: Evidence, **fields: object) -> list[Json]:
    """The circuits that `optimize` wrote."""
    ends = {result["end"] for result in record("result", command="optimize", **fields)}
    return [graph for graph in record("graph") if graph["end"] in ends]


RULES = (
    a_fresh_read_is_no_worse_than_any_before,
    nothing_beats_a_final_result,
    an_upgrade_keeps_the_best,
    a_job_with_no_fault_is_fresh,
    no_best_is_fresh_without_control,
    a_reported_best_is_fetched,
    the_order_of_arrival_is_nothing,
)
