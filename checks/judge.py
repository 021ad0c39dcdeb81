"""Judges a record. It reads nothing else, and runs nothing."""

from collections import Counter
from pathlib import Path

from checks import (
    judge_client,
    judge_contents,
    judge_exits,
    judge_fleet,
    judge_freshness,
    judge_jobs,
    judge_ledger,
    judge_outings,
    judge_results,
    judge_rounds,
    judge_service,
    judge_spot,
    judge_store,
    record,
)
from checks.evidence import Evidence, Finding, Violation
from checks.record import Json

SHOWN_OF_EACH_PROMISE = 5
JUDGES = (
    judge_store,
    judge_freshness,
    judge_jobs,
    judge_exits,
    judge_client,
    judge_outings,
    judge_rounds,
    judge_contents,
    judge_ledger,
    judge_service,
    judge_results,
    judge_fleet,
    judge_spot,
)


def findings(events: list[Json]) -> list[Finding]:
    evidence = Evidence(events)
    rules = (rule for each in JUDGES for rule in each.RULES)
    return [found for rule in rules for found in rule(evidence)]


def judge(path: Path) -> bool:
    """Prints the figures and violations of a record, and returns whether every promise held."""
    events = record.read(path)
    counts: Counter[str] = Counter()
    lines = []
    for found in findings(events):
        if not isinstance(found, Violation):
            lines.append(f"  {found}")
            continue
        counts[found.promise] += 1
        if counts[found.promise] <= SHOWN_OF_EACH_PROMISE:
            lines.append(f"  VIOLATED {found}")
    verdict = f"{counts.total()} violations, see {path}" if counts else "held"
    head = f"{events[0]['scenario']} ({events[-1]['end']:.0f} s, {len(events)} events): {verdict}"
    print("\n".join([head, *lines]), flush=True)
    return not counts
