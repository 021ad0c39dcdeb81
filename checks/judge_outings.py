"""What a command owes to its user and to the folder that it writes into, as rules over a record.

An outing lists the demands that it is under. The rules that name none bind every outing.
"""

from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation
from checks.record import Json

SUCCEEDS = "succeeds"
"""It exits with 0."""
KEEPS = "keeps"
"""A circuit that had a valid result has one that is no dearer."""
GAINS = "gains"
"""Each circuit has a valid result that is cheaper than its input."""
GAINS_OR_SAYS = "gains or says why not"
"""For circuits that any search improves: each gains, or is named with a cause and an exit code."""
REPLACES = "replaces"
"""Each circuit has a cheaper result than it had. This shows that a harmed run had work to do."""
ROUTED = "routed"
"""No result has a gate on a pair of qubits that its input lacks."""
NOT_BARE = "not bare"
"""For a job that gained: no bare input is passed off as its fresh result."""
MAY_MOVE = "may move"
"""The user's file could be a damaged result, so it may get a new name that the user is told."""

NOT_STARTED = 2


def exit_zero_means_checked_results(record: Evidence) -> Iterator[Finding]:
    for outing in record("outing"):
        if outing["code"] is None:
            yield _violation("recovery", "it hung", outing)
        if SUCCEEDS in outing["demands"] and outing["code"] != 0:
            yield _violation("results", f"exit {outing['code']}: {outing['said'][-300:]}", outing)
    for outing in record("outing", code=0):
        for name, result in outing["after"]["results"].items():
            claim = outing["after"]["claims"].get(name, {}).get("two_qubit")
            if not _valid(result):
                yield _violation("results", f"exit 0, but {name} is {result}", outing)
            elif claim != result["after"] and "report.json" not in outing["foreign"]:
                what = f"the report gives {name} {claim} gates, and it has {result['after']}"
                yield _violation("results", what, outing)


def good_results_stay(record: Evidence) -> Iterator[Finding]:
    for outing, name, result in _results(record, KEEPS):
        earlier = outing["before"]["results"][name]
        if _valid(earlier) and not (_valid(result) and result["after"] <= earlier["after"]):
            yield _violation("client", f"{name} had {earlier['after']}, and is {result}", outing)
    if outings := _under(record, KEEPS):
        yield f"{len(outings)} runs over earlier results"


def results_are_as_demanded(record: Evidence) -> Iterator[Finding]:
    for outing, name, result in _results(record, GAINS):
        if not _gained(result):
            yield _violation("results", f"{name} gained nothing: {result}", outing)
    for outing, name, result in _results(record, REPLACES):
        if not (_valid(result) and result["after"] < outing["before"]["results"][name]["after"]):
            yield _violation("results", f"{name} is no better than it was: {result}", outing)
    for outing, name, result in _results(record, ROUTED):
        if _valid(result) and result["new_pairs"]:
            yield _violation("4", f"{name} has {result['new_pairs']} new pairs", outing)
    for outing, name, result in _results(record, NOT_BARE):
        stale = outing["after"]["claims"].get(name, {}).get("stale")
        if outing["code"] == 0 and not stale and not _gained(result):
            yield _violation("4", f"exit 0 with the bare {name}", outing)


def failure_is_not_success(record: Evidence) -> Iterator[Finding]:
    for outing in _under(record, GAINS_OR_SAYS):
        code, said, after = outing["code"], outing["said"], outing["after"]
        idle = [name for name, result in after["results"].items() if not _gained(result)]
        yield f"{outing['what']}: exit {code}, {len(idle)} of {len(after['results'])} unsearched"
        unnamed = [name for name in idle if name not in said or not after["failures"].get(name)]
        refused = code == NOT_STARTED and said.strip() and "panicked" not in said
        if idle and not refused and (code != 1 or unnamed):
            what = f"exit {code} with {len(unnamed)} unsearched circuits unnamed: {said[-300:]!r}"
            yield _violation("failure", what, outing)


def users_files_and_modes_stay(record: Evidence) -> Iterator[Finding]:
    for outing in record("outing"):
        before, after = outing["before"]["files"], outing["after"]["files"]
        for name in outing["foreign"]:
            moved = any(
                after[new] == before[name]
                for new in after.keys() - before.keys()
                if new in outing["said"]
            )
            if moved and MAY_MOVE in outing["demands"]:
                continue
            if after.get(name) != before[name]:
                yield _violation("client", f"the user's {name} was destroyed", outing)
            elif outing["code"] == 0 or name not in outing["said"]:
                yield _violation("client", f"the user's {name} was passed over in silence", outing)
        for name in before.keys() & after.keys():
            if (old := before[name]["mode"]) != (new := after[name]["mode"]):
                yield _violation("client", f"{name} went from mode {old} to {new}", outing)


def exit_codes_tell_the_truth(record: Evidence) -> Iterator[Finding]:
    for answer in record("answer"):
        honest = answer["code"] == 0 if answer["possible"] else answer["code"] in (1, 2)
        if not honest or not (answer["possible"] or answer["said"].strip()):
            yield _violation("failure", f"exit {answer['code']}: {answer['said']!r}", answer)


def search_ends_with_the_job(record: Evidence) -> Iterator[Finding]:
    for event in record("after the deadline") if record.timed else ():
        if tries := event["tries"][1] - event["tries"][0]:
            yield Violation("deadline", f"workers made {tries:.0f} tries after it", event)


def _under(record: Evidence, demand: str) -> list[Json]:
    return [outing for outing in record("outing") if demand in outing["demands"]]


def _results(record: Evidence, demand: str) -> Iterator[tuple[Json, str, Json]]:
    for outing in _under(record, demand):
        for name, result in outing["after"]["results"].items():
            yield outing, name, result


def _valid(result: Json | None) -> bool:
    return bool(result and result["valid"])


def _gained(result: Json) -> bool:
    return _valid(result) and result["after"] < result["before"]


def _violation(promise: str, what: str, event: Json) -> Violation:
    return Violation(promise, f"{event['what']}: {what}", event)


RULES = (
    exit_zero_means_checked_results,
    good_results_stay,
    results_are_as_demanded,
    failure_is_not_success,
    users_files_and_modes_stay,
    exit_codes_tell_the_truth,
    search_ends_with_the_job,
)
