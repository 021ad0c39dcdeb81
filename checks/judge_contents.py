"""Rules for rotations, depth, long files, slow links, and results that are called fresh."""

from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation

LEAST_PIECES = 4


def rotations_never_grow(record: Evidence) -> Iterator[Finding]:
    for event in record("rotations"):
        for kind, before in event["before"].items():
            if (after := event["after"][kind]) > before:
                yield Violation("rotations", f"{kind} went from {before} to {after}", event)
    if events := record("rotations"):
        before, after = (sum(sum(e[s].values()) for e in events) for s in ("before", "after"))
        yield f"{len(events)} results have {after} of their inputs' {before} rotations"


def depth_keeps_its_bound(record: Evidence) -> Iterator[Finding]:
    for graph in (each for each in record("graph") if "max_depth" in each):
        if graph["depth"] > graph["max_depth"]:
            what = f"it is {graph['depth']} deep, and may be {graph['max_depth']}"
            yield Violation("depth", what, graph)


def a_huge_circuit_is_in_pieces(record: Evidence) -> Iterator[Finding]:
    """Otherwise its scenario has tested no pieces."""
    for event in record("pieces"):
        for result in record("result", job=event["job"])[-1:]:
            for circuit in result["report"]["circuits"]:
                if circuit["name"] in event["names"] and circuit["regions"] < LEAST_PIECES:
                    yield Violation("pieces", f"{circuit['name']} was held whole", result)


def threads_do_not_change_a_file(record: Evidence) -> Iterator[Finding]:
    for event in record("long file"):
        name, runs = event["name"], event["runs"]
        if len({run.get("hash") for run in runs}) > 1:
            yield Violation("files", f"the results of {name} differ", event)
        for run in runs:
            if event["bad_line"]:
                sound = run["code"] in (1, 2) and str(event["bad_line"]) in run["said"]
            else:
                sound = run.get("verify") == 0 and run["two_qubit"] == event["two_qubit"]
            if not sound:
                yield Violation("files", f"{name} gave {run}", event)


def no_group_is_behind_a_slow_link(record: Evidence) -> Iterator[Finding]:
    for event in record("slow links"):
        for circuit in event["circuits"]:
            if slow := sorted(set(record.replicas[circuit]) & set(event["nodes"])):
                yield Violation("slow links", f"{circuit} has replicas on {slow}", event)


def nothing_beats_a_fresh_result(record: Evidence) -> Iterator[Finding]:
    for event in record("last word"):
        written, fetched = (
            record("result", job=event["job"], command=command)[-1]["report"]["circuits"]
            for command in ("optimize", "fetch")
        )
        saved = {circuit["name"]: circuit["after"]["two_qubit"] for circuit in fetched}
        fresh = {c["name"]: c["after"]["two_qubit"] for c in written if not c["stale"]}
        yield f"{len(fresh)} of {len(written)} results were fresh"
        if not fresh:
            yield Violation("stale", "no result was fresh", event)
        for name in (name for name in fresh if fresh[name] != saved.get(name)):
            what = f"{name} was fresh at {fresh[name]}, and {saved.get(name)} is saved"
            yield Violation("stale", what, event)


RULES = (
    rotations_never_grow,
    depth_keeps_its_bound,
    a_huge_circuit_is_in_pieces,
    threads_do_not_change_a_file,
    no_group_is_behind_a_slow_link,
    nothing_beats_a_fresh_result,
)
