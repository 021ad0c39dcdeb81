"""What a cluster must do for itself, as rules over a record."""

from collections import Counter
from collections.abc import Iterator

from checks.evidence import COPIES, Evidence, Finding, Violation, seats_of, within

REPLICAS = 5
ELECTION_SECONDS = 5
REFUSED = 2


def a_leader_is_replaced(record: Evidence) -> Iterator[Finding]:
    for event in record("election") if record.timed else ():
        seconds = event["end"] - event["start"]
        what = f"a job was accepted {seconds:.2f} s after the leader was {event['how']}"
        yield Violation("control", what, event) if seconds > ELECTION_SECONDS else what


def groups_become_whole(record: Evidence) -> Iterator[Finding]:
    """When `status` says that none is short, each has five replicas on nodes that live."""
    for event in record("healed"):
        status = event["status"]
        groups = {each["group"]: each for row in status["circuits"] for each in row["groups"]}
        yield f"{len(groups)} groups were whole after {event['end'] - event['start']:.0f} s more"
        if not groups:
            yield Violation("repair", "no group is listed", event)
        for group in groups.values():
            living = set(group["replicas"]) - set(event["gone"])
            if len(living) != REPLICAS:
                yield Violation("repair", f"a group is left with {sorted(living)}", event)
        if status["lacking_zones"] != event["lacking_zones"]:
            yield Violation("repair", f"the zones lacking are {status['lacking_zones']}", event)


def any_zone_can_be_lost(record: Evidence) -> Iterator[Finding]:
    for stretch in record("zones"):
        for status in (each for each in record("status") if within(each, stretch)):
            voters = status["control"]["voters"]
            limits = [(nodes, REPLICAS - COPIES) for nodes in seats_of(status).values()]
            for nodes, limit in [*limits, (voters, (len(voters) - 1) // 2)]:
                for zone, count in Counter(map(stretch["zones"].get, nodes)).items():
                    if count > limit:
                        yield Violation("zones", f"zone {zone} has {count} of {nodes}", status)


def a_foreign_folder_is_refused(record: Evidence) -> Iterator[Finding]:
    for event in record("foreign"):
        if event["code"] != REFUSED or "history" not in event["said"]:
            yield Violation("history", f"exit {event['code']}: {event['said']!r}", event)
        if event["changed"]:
            yield Violation("history", f"it has changed {event['changed']}", event)


RULES = (
    a_leader_is_replaced,
    groups_become_whole,
    any_zone_can_be_lost,
    a_foreign_folder_is_refused,
)
