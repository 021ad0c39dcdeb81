"""What a written result must have, and by when, as rules over a record."""

import math
from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation

FETCH_SECONDS = 5
"""Less than it takes to replace an owner and check its circuit again."""


def no_fetch_goes_back_in_silence(record: Evidence) -> Iterator[Finding]:
    """With exit code 0 it is as good as each earlier result, fresh read and count of `jobs`."""
    for result in record("result", command="fetch", code=0):
        for graph in record("graph", job=result["job"], end=result["end"]):
            circuit = graph["circuit"]
            reads = (r for r in record.reads(circuit) if r["kind"] == "graph" or not r["stale"])
            shown = [(seen, each["two_qubit"]) for seen, each in record.details[circuit]]
            shown += [(read, record.rank(read)[0]) for read in reads]
            earlier = (n for seen, n in shown if n is not None and seen["end"] < result["start"])
            if (count := graph["cost"]["two_qubit"]) > (least := min(earlier, default=math.inf)):
                yield Violation("4", f"fetch gave {count} with exit code 0, after {least}", graph)


def a_final_result_has_every_saved_diff(record: Evidence) -> Iterator[Finding]:
    """By the recorder's own count of what the diffs that it has saved leave."""
    for owed in record("owed"):
        finals = list(filter(record.is_final, record("graph", circuit=owed["circuit"])))
        if not finals:
            yield Violation("final", "it has not become final", owed)
        for final in finals:
            what = f"the saved diffs leave {owed['two_qubit']}, and it has {final['cost']}"
            is_short = final["cost"]["two_qubit"] > owed["two_qubit"]
            yield Violation("final", what, final) if is_short else f"{owed['circuit']}: {what}"


def a_late_job_has_results_by_its_deadline(record: Evidence) -> Iterator[Finding]:
    """A fault may delay finality, but not a checked result. The other rules judge that result."""
    for event in record("overdue") if record.timed else ():
        seconds = event["end"] - event["start"]
        what = f"{event['job']} ran past its deadline, and a fetch then took {seconds:.1f} s"
        yield Violation("deadline", what, event) if seconds > FETCH_SECONDS else what


RULES = (
    no_fetch_goes_back_in_silence,
    a_final_result_has_every_saved_diff,
    a_late_job_has_results_by_its_deadline,
)
