"""What a job's exit code and faults must be, as rules over a record."""

from collections.abc import Iterator

from checks.evidence import Evidence, Finding, Violation
from checks.judge_client import INTERRUPTED
from checks.record import Json

MIDDLE = (0.4, 0.5)
"""The middle of the search lies between these shares of a job's time."""
NO_WORKER = "no node that answers has a search thread"
NOT_ARRIVED = "its result did not arrive in time; the job goes on, and `regraft fetch "
FETCHING_SECONDS = 2
"""A client needs the cluster for so long before its end."""


def _lacked_majority(record: Evidence, result: Json, circuit: Json, since: float) -> bool:
    """Whether `optimize` reached no majority of its replicas, from this share of its time on."""
    name = f"{result['job']}/{circuit['name']}"
    if result["command"] != "optimize" or name not in record.replicas:
        return False
    return any(
        window["start"] <= result["start"] + since * result["allowed_seconds"]
        and result["end"] <= window["end"]
        and not record.has_majority(name, window)
        for window in record("window")
    )


def _ended_in_an_outage(record: Evidence, result: Json, circuit: Json) -> bool:
    """Whether a blackout, or the loss of its majority, met the last moments of `optimize`."""
    name = f"{result['job']}/{circuit['name']}"
    if result["command"] != "optimize" or name not in record.replicas:
        return False
    losses = (each for each in record("window") if not record.has_majority(name, each))
    return any(
        outage["start"] < result["end"] < outage["end"] + FETCHING_SECONDS
        for outage in (*record("blackout"), *losses)
    )


def only_a_lasting_loss_is_a_fault(record: Evidence) -> Iterator[Finding]:
    """A circuit that has moved to another group, or whose search was over, needs none."""
    for result in record("result"):
        for circuit in result["report"]["circuits"]:
            name, fault = circuit["name"], circuit.get("fault")
            if fault and NO_WORKER in fault and record("workers cut off", job=result["job"]):
                yield f"{result['job']}/{name} had no worker within reach"
            elif fault and NOT_ARRIVED in fault and _ended_in_an_outage(record, result, circuit):
                yield f"{result['job']}/{name} was out of reach as its client ended"
            elif fault and not _lacked_majority(record, result, circuit, max(MIDDLE)):
                yield Violation("results", f"{name} has a fault with no cause: {fault}", result)
            if not fault and _lacked_majority(record, result, circuit, min(MIDDLE)):
                if circuit["rounds"] or circuit["stopped"] in ("exhausted", "interrupted"):
                    yield f"{result['job']}/{name} lost its majority, and had moved or ended"
                else:
                    yield Violation("results", f"{name} could not save, and has no fault", result)


def every_circuit_comes_back(record: Evidence) -> Iterator[Finding]:
    """A bad input, or one that a killed client had no time to send, is a failure instead.

    A client that is cut off must say so, and name the `fetch` to run.
    """
    for result in record("result"):
        job, is_optimize = result["job"], result["command"] == "optimize"
        circuits = result["report"]["circuits"]
        names = {circuit["name"] for circuit in circuits}
        failed = (failure["name"] for failure in result["report"].get("failures", []))
        excused = {
            name
            for name in failed
            if record("cut short", job=job) or record("bad input", job=job, name=name)
        }
        code = int(bool(excused) or any(circuit.get("fault") for circuit in circuits))
        if is_optimize and record("fault", action="SIGINT to the client", job=job):
            code = INTERRUPTED
        for cut in record("client cut off", job=job) if is_optimize else ():
            code = 1
            if f"fetch {cut['id']}" not in result["said"]:
                yield Violation("results", f"it names no fetch: {result['said']}", result)
        if result["code"] != code or names | excused != set(result["inputs"]):
            what = f"{result['command']} exited with {result['code']} and {sorted(names)}"
            yield Violation("results", f"{what}: {result['said']}", result)


RULES = (only_a_lasting_loss_is_a_fault, every_circuit_comes_back)
