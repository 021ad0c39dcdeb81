"""What a harmed client owes to the folder that it writes into, as rules over a record."""

from collections.abc import Iterator
from fnmatch import fnmatch

from checks.evidence import Evidence, Finding, Violation
from checks.record import Json

INTERRUPTED = 130
FAILED = (1, 2)
UNFINISHED = ".regraft-*.part"


def the_folder_stays_whole(record: Evidence) -> Iterator[Finding]:
    """Each circuit has its earlier result or a new one. Only a killed client leaves litter."""
    for rerun in record("rerun"):
        before, after = rerun["before"], rerun["after"]
        litter = sorted(set(after) - set(before))
        replaced = [name for name in before if after.get(name) != before[name]]
        yield (
            f"{_title(rerun)}: exit {rerun['code']} after {rerun['end'] - rerun['start']:.1f} s,"
            f" {len(replaced)} of {len(before)} files replaced, {len(litter)} left behind"
        )
        if lost := sorted(set(before) - set(after)):
            yield Violation("client", f"{_title(rerun)} removed {lost}", rerun)
        for name, verdict in rerun["verify"].items():
            if verdict["code"] != 0:
                what = f"{_title(rerun)} spoilt {name}: {verdict['error']}"
                yield Violation("client", what, rerun)
        for name in litter:
            if rerun["fault"] != "SIGKILL" or not fnmatch(name, UNFINISHED):
                yield Violation("client", f"{_title(rerun)} left {name} behind", rerun)


def an_interrupted_client_writes_its_best(record: Evidence) -> Iterator[Finding]:
    for rerun in record("rerun", fault="SIGINT") + record("rerun", fault="SIGTERM"):
        if rerun["code"] != INTERRUPTED:
            yield Violation("client", f"{_title(rerun)} exited with {rerun['code']}", rerun)
        if rerun["after"].get("report.json") == rerun["before"]["report.json"]:
            yield Violation("client", f"{_title(rerun)} wrote no report", rerun)


def a_full_disk_is_named(record: Evidence) -> Iterator[Finding]:
    for rerun in (each for each in record("rerun") if "disk" in each["fault"]):
        said = rerun["said"]
        if rerun["code"] not in FAILED or "No space left" not in said or "panicked" in said:
            what = f"{_title(rerun)} exited with {rerun['code']} and said {said!r}"
            yield Violation("client", what, rerun)


def a_harmed_client_ends_on_time(record: Evidence) -> Iterator[Finding]:
    for rerun in record("rerun") if record.timed else ():
        took = rerun["end"] - rerun["start"]
        if rerun["command"] != "fetch" and took > rerun["allowed_seconds"]:
            what = f"{_title(rerun)} took {took:.2f} s of {rerun['allowed_seconds']}"
            yield Violation("deadline", what, rerun)


def _title(rerun: Json) -> str:
    return f"{rerun['command']} with {rerun['fault']}"


RULES = (
    the_folder_stays_whole,
    an_interrupted_client_writes_its_best,
    a_full_disk_is_named,
    a_harmed_client_ends_on_time,
)
