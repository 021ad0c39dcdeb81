"""Rules for regions and rounds, for four replicas without the fifth, and for routed circuits."""

from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation, cost, within


def the_best_is_the_sum_of_its_regions(record: Evidence) -> Iterator[Finding]:
    for read in record("best"):
        parts = [region["cost"] for region in read.get("regions", [])]
        if parts and all(parts):
            total = {field: sum(part[field] for part in parts) for field in parts[0]}
            if total != read["cost"]:
                yield Violation("rounds", f"its regions cost {total}, not {read['cost']}", read)


def rounds_go_on(record: Evidence) -> Iterator[Finding]:
    for event in record("rounds"):
        report = record("result", job=event["job"], command="fetch")[-1]["report"]
        for circuit in (each for each in report["circuits"] if each["name"] == event["name"]):
            before, after = (circuit[side]["two_qubit"] for side in ("before", "after"))
            what = f"{circuit['rounds']} rounds took it from {before} to {after}"
            yield what
            if circuit["rounds"] < event["least"] or after >= before:
                yield Violation("rounds", what, event)


def a_lost_group_is_left_behind(record: Evidence) -> Iterator[Finding]:
    """It gains on its new replicas. The old ones may hold better, so no best is fresh."""
    for event in record("moved"):
        yield f"new replicas were seen after {event['moved'] - event['start']:.0f} s"
        reads = record.reads(event["circuit"])
        by_then = min(cost(r) for r in record.reads(event["whole"]) if r["end"] <= event["moved"])
        for read in (each for each in reads if event["moved"] < each["end"] <= event["end"]):
            if not (read["stale"] or record.is_final(read)):
                yield Violation("stale", "it is fresh without its old replicas", read)
        for graph in record("graph", circuit=event["whole"]):
            if event["moved"] < graph["end"] <= event["end"] and cost(graph) >= by_then:
                yield Violation("rounds", f"it gained nothing on {by_then} after the move", graph)


def four_of_five_are_stale(record: Evidence) -> Iterator[Finding]:
    for absence in record("absence"):
        if not any(absence["node"] in line for line in absence["advice"] or ()):
            yield Violation("four of five", f"the advice is {absence['advice']}", absence)
        kinds = ("best", "graph", "contents", "digest", "merges")
        views = [v for kind in kinds for v in record(kind) if v["circuit"] in absence["circuits"]]
        views = [view for view in views if within(view, absence) and not record.is_final(view)]
        yield f"{len(views)} answers without {absence['node']}"
        for view in views:
            if not view.get("stale", view.get("digest", {}).get("stale")):
                yield Violation("four of five", "it is not marked stale", view)


def routed_circuits_stay_routed(record: Evidence) -> Iterator[Finding]:
    graphs = [graph for graph in record("graph") if "pairs" in graph]
    for graph in graphs:
        if new := set(map(tuple, graph["pairs"])) - set(map(tuple, graph["allowed"])):
            yield Violation("routing", f"it has {len(new)} new pairs, such as {min(new)}", graph)
    if graphs:
        yield f"{len(graphs)} routed results, on up to {max(len(g['pairs']) for g in graphs)} pairs"


RULES = (
    the_best_is_the_sum_of_its_regions,
    rounds_go_on,
    a_lost_group_is_left_behind,
    four_of_five_are_stale,
    routed_circuits_stay_routed,
)
