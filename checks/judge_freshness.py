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
        for read in (each for each in reads if not each["stale"]):
            earlier = bisect.bisect_left(ends, read["start"])
            if earlier and record.rank(read) > best_by_then[earlier - 1]:
                what = f"a fresh read gave {record.rank(read)} after {best_by_then[earlier - 1]}"
                yield Violation("4", what, read)


def a_fresh_result_is_final(record: Evidence) -> Iterator[Finding]:
    """No read at any time beats it. An earlier release may not have promised that."""
    upgraded = max((fault["end"] for fault in record("fault", action="upgrade")), default=0)
    results = [each for each in _written(record) if each["start"] >= upgraded]
    for result in (each for each in results if not each["stale"]):
        best = min(record.reads(result["circuit"]), key=record.rank)
        if record.rank(best) < record.rank(result):
            what = f"it was fresh at {record.rank(result)}, and a read at {best['end']:.2f} s"
            yield Violation("final", f"{what} gave {record.rank(best)}", result)
    if results:
        yield f"{sum(not each['stale'] for each in results)} of {len(results)} results were final"


def a_job_with_no_fault_is_fresh(record: Evidence) -> Iterator[Finding]:
    for calm in record("calm") if record.timed else ():
        for result in _written(record, job=calm["job"]):
            if result["stale"]:
                yield Violation("stale", "it is stale with no fault", result)


def nothing_is_fresh_without_the_catalogue(record: Evidence) -> Iterator[Finding]:
    """A round or a move may be known only to the majority that is away."""
    for stretch in record("no catalogue"):
        reads = [read for read in record.reads(stretch["circuit"]) if within(read, stretch)]
        yield f"{len(reads)} answers without the catalogue"
        if not reads:
            yield Violation("results", "nothing was read without the catalogue", stretch)
        for read in (each for each in reads if not each["stale"]):
            yield Violation("stale", "it is fresh without the catalogue", read)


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
    a_fresh_result_is_final,
    a_job_with_no_fault_is_fresh,
    nothing_is_fresh_without_the_catalogue,
    a_reported_best_is_fetched,
    the_order_of_arrival_is_nothing,
)
