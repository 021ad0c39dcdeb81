"""Rules for which jobs a cluster has, and for what it may say of them."""

import itertools
from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation, within

LOSS = "has lost part of job"


def no_loss_is_claimed(record: Evidence) -> Iterator[Finding]:
    """No scenario wipes more disks than the promises allow."""
    for status in record("status"):
        for line in (each for each in status.get("advice", []) if LOSS in each):
            yield Violation("false alarm", line, status)


def a_deleted_job_stays_deleted(record: Evidence) -> Iterator[Finding]:
    """A list that is marked as incomplete may still have it."""
    for deletion, status in itertools.product(record("deleted"), record("status")):
        is_listed = any(each["job"] == deletion["id"] for each in status["circuits"])
        if is_listed and record.is_hidden(deletion, status) and not status["catalogue_error"]:
            yield Violation("deletion", f"{deletion['job']} is listed again", status)
    if deletions := record("deleted"):
        yield f"{len(deletions)} deletions were confirmed"


def a_whole_cluster_is_fresh(record: Evidence) -> Iterator[Finding]:
    for window, graph in itertools.product(record("window", name="whole"), record("graph")):
        if within(graph, window) and graph["stale"]:
            yield Violation("false alarm", "it is stale though every node is ready", graph)


RULES = (no_loss_is_claimed, a_deleted_job_stays_deleted, a_whole_cluster_is_fresh)
