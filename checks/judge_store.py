"""The five promises, as rules over a record."""

import itertools
import json
from collections.abc import Iterator

from checks import simulator
from checks.evidence import COPIES, Evidence, Finding, Violation, cost, within
from checks.record import Json

DISK_FAULTS = ("wipe", "roll back", "damage", "truncate")


def saved_means_three(record: Evidence) -> Iterator[Finding]:
    holders = {circuit: record.holders(circuit) for circuit in record.planned_circuits}
    for save in record("save", status="saved"):
        if len(holders[save["circuit"]].intersection(save["holders"])) < COPIES:
            yield Violation("1", f"{save['id']} was acknowledged by {save['holders']}", save)


def saved_means_three_hosts(record: Evidence) -> Iterator[Finding]:
    """Where nodes share hosts. A circuit's replicas are on as many hosts as they can be."""
    for layout in record("hosts"):
        hosts = layout["hosts"]
        for save in (s for s in record("save", status="saved") if s["start"] >= layout["end"]):
            if len(on := {hosts[node] for node in save["holders"]}) < COPIES:
                yield Violation("1", f"{save['id']} was saved on {len(on)} hosts", save)
        for group in (g for g in record("group") if g["start"] >= layout["end"]):
            on = {hosts[node] for node in group["replicas"]}
            if len(on) < min(len(group["replicas"]), len(set(hosts.values()))):
                yield Violation("1", f"{group['replicas']} are on only {len(on)} hosts", group)


def saved_diffs_survive(record: Evidence) -> Iterator[Finding]:
    """All that was acknowledged or shown is on every replica in the end."""
    for circuit, replicas in record.replicas.items():
        for settled in record("settled", circuit=circuit):
            owed = record.saved_diffs(circuit, settled["end"])
            acknowledged, finals = len(owed), {}
            for listing in record.listings(circuit=circuit):
                owed |= listing.ids
                if listing.event["final"]:
                    finals[listing.event["node"]] = listing
            if set(finals) != set(settled.get("replicas", replicas)) or len(finals) < len(replicas):
                yield Violation("1", "a replica gave no final listing", settled)
            for listing in finals.values():
                if lost := owed - listing.ids:
                    what = f"{len(lost)} saved diffs are lost, such as {min(lost)}"
                    yield Violation("1", what, listing.event)
            yield f"{circuit}: {len(owed)} diffs kept, {acknowledged} of them acknowledged to us"


def a_restarted_replica_never_says_absent(record: Evidence) -> Iterator[Finding]:
    """A stale one has copied from all peers but one, so may lack what only that one still has."""
    for event, _, ids in record.listings():
        starts = record("fault", action="start", node=event["node"])
        started = max((s["start"] for s in starts if s["start"] < event["start"]), default=0)
        lacking = record.saved_diffs(event["circuit"], started) - ids
        if event.get("stale"):
            lacking = {id_ for id_ in lacking if len(_intact_holders(record, id_, event)) > 1}
        if lacking:
            what = f"it answered without {len(lacking)} diffs saved before its start"
            yield Violation("1", f"{what} at {started:.2f} s, such as {min(lacking)}", event)


def _intact_holders(record: Evidence, id_: str, listing: Json) -> set[str]:
    """Those that acknowledged a diff, less any whose disk was harmed between then and a listing."""
    faults = (each for action in DISK_FAULTS for each in record("fault", action=action))
    harmed = {f["node"] for f in faults if record.first_sent[id_] < f["end"] < listing["end"]}
    return set(record.acknowledged[id_]["holders"]) - harmed


def a_listing_is_stale_only_after_a_fault(record: Evidence) -> Iterator[Finding]:
    """Never a final one, nor one since `status` showed every node as ready."""
    ready = [s for s in record("status") if {n.get("state") for n in s["nodes"]} == {"ready"}]
    for event in record("contents", stale=True):
        faults = (fault["end"] for fault in record("fault") if fault["start"] < event["end"])
        calm = {"start": max(faults, default=0), "end": event["start"]}
        if event["final"]:
            yield Violation("1", "its final listing is stale", event)
        elif record.timed and any(within(status, calm) for status in ready):
            yield Violation("1", "its listing is stale though all nodes were ready", event)


def digests_match_contents(record: Evidence) -> Iterator[Finding]:
    for event, diffs, ids in record.listings():
        if len(ids) != len(diffs):
            yield Violation("2", "a diff is listed twice", event)
        if event["final"]:
            place = {key: event[key] for key in ("circuit", "node", "final")}
            digest = record("digest", **place)[-1]["digest"]
            total = sum(int(each, 16) for each in ids) % 2**128
            if (digest["diffs"], int(digest["diff_sum"], 16)) != (len(ids), total):
                yield Violation("2", "the digest is not that of the contents", event)


def same_diffs_same_merges(record: Evidence) -> Iterator[Finding]:
    first: dict[str, Json] = {}
    compared = edges = 0
    for event in record("merges"):
        key = json.dumps([event["circuit"], event["digest"]["diff_sum"], event["selection"]])
        other = first.setdefault(key, event)
        if other["edges_hash"] != event["edges_hash"]:
            yield Violation("2", f"its merges differ from those of {other['node']}", event)
        if other["node"] != event["node"]:
            compared, edges = compared + 1, max(edges, event["edges"])
    if compared:
        yield f"{compared} pairs of merge results compared, of up to {edges} edges"


def ancestors_come_first(record: Evidence) -> Iterator[Finding]:
    """In listings, and in acknowledgements: no line is saved before its parents were sent."""
    parents: dict[str, list[str]] = {id_: line["parents"] for id_, line in record.plan.items()}
    for event, diffs, _ in record.listings():
        shown = {diff["id"] for diff in diffs[: event["kept"]]}
        for diff in event["rest"]:
            listed = sorted(diff["parents"])
            if parents.setdefault(diff["id"], listed) != listed:
                yield Violation("2", f"{diff['id']} is shown with other parents", event)
            if not shown.issuperset(parents[diff["id"]]):
                yield Violation("3", f"{diff['id']} is shown before a parent", event)
            shown.add(diff["id"])
    early = 0
    for id_, save in record.acknowledged.items():
        last = max((record.first_sent.get(p, float("inf")) for p in parents[id_]), default=0)
        early += last > record.first_sent[id_]
        if last > save["end"]:
            yield Violation("3", f"{id_} was saved before a parent was sent", save)
    if record.plan:
        yield f"{len(record('contents'))} listings; {early} diffs were sent before a parent"


def only_sound_lines_are_saved(record: Evidence) -> Iterator[Finding]:
    refused = 0
    for save in record("save"):
        flaw = record.plan[save["id"]]["flaw"] if save["id"] else None
        refused += bool(flaw) and save["status"] != "saved"
        if flaw and save["status"] == "saved":
            yield Violation("4", f"a line was saved although {flaw}", save)
        if not flaw and save["status"] in ("invalid", "malformed", "deleted"):
            yield Violation("4", f"a sound line was refused for good: {save['error']}", save)
    for event in record("contents"):
        for diff in event["rest"] if event["circuit"] in record.planned_circuits else ():
            sent = record.first_sent.get(diff["id"], float("inf"))
            if sent > event["end"] or record.plan[diff["id"]]["flaw"]:
                yield Violation("4", f"{diff['id']} is shown, but unsound or not yet sent", event)
    if record.plan:
        yield f"{refused} unsound lines refused"


def graphs_equal_their_inputs(record: Evidence) -> Iterator[Finding]:
    inputs = {event["circuit"]: simulator.parse(event["text"]) for event in record("input")}
    for graph in record("graph"):
        verdict = graph["verify"]
        if verdict["code"] != 0:
            yield Violation("4", f"verify refuses it: {verdict['error']}", graph)
            continue
        before, after = cost({"cost": verdict["before"]}), cost({"cost": verdict["after"]})
        is_worse = after > before and not graph.get("placed")
        if is_worse or after != (cost(graph) if graph["cost"] else before):
            yield Violation("4", f"it costs {after}, from {before}, not {graph['cost']}", graph)
        if graph["text"] is not None:
            gates = simulator.parse(graph["text"])
            if (sum(len(gate.qubits) == 2 for gate in gates), len(gates)) != after:
                yield Violation("4", "the file does not have the reported cost", graph)
            source = inputs[graph["circuit"]]
            if layout := graph.get("layout"):
                source = simulator.placed(source, layout["initial"], layout["final"])
            if not simulator.equal(source, gates):
                yield Violation("4", "simulation shows that it differs from the input", graph)
    simulated = sum(graph["text"] is not None for graph in record("graph"))
    if record("graph"):
        yield f"{len(record('graph'))} graphs verified, {simulated} of them also simulated"


def the_best_never_gets_worse(record: Evidence) -> Iterator[Finding]:
    """For one client, whether its reads are fresh or stale."""
    for circuit in record.replicas:
        last: dict[float, Json] = {}
        for read in record("best", circuit=circuit):
            if "watcher" in read:
                if cost(read) > cost(last.get(read["watcher"], read)):
                    yield Violation("4", "one client reported worse than it had before", read)
                last[read["watcher"]] = read
    for result in record("result"):
        counts = [point["two_qubit"] for point in result["report"].get("timeline", [])]
        if counts != sorted(counts, reverse=True):
            yield Violation("4", "the report's timeline rises", result)


def a_minority_waits(record: Evidence) -> Iterator[Finding]:
    """A final result stands alone, and needs no majority."""
    for window, circuit in itertools.product(record("window"), record.replicas):
        if record.has_majority(circuit, window):
            continue
        for save in _new_saves(record, circuit, window):
            yield Violation("1", f"{save['id']} was saved with {window['name']}", save)
        for read in itertools.filterfalse(record.is_final, record.reads(circuit)):
            if within(read, window) and not read["stale"] and len(window["sides"]) == 1:
                yield Violation("5", f"a read was fresh with {window['name']}", read)


def a_majority_goes_on(record: Evidence) -> Iterator[Finding]:
    for window, circuit in itertools.product(record("window"), record.planned_circuits):
        if record.has_majority(circuit, window):
            ends = [save["end"] for save in _new_saves(record, circuit, window)]
            if not ends:
                yield Violation("5", f"nothing was saved with {window['name']}", window)
            moments = [window["start"], *ends, window["end"]]
            gap = max(b - a for a, b in itertools.pairwise(moments))
            yield f"{window['name']}: {len(ends)} new saves, longest gap {gap:.2f} s"


def _new_saves(record: Evidence, circuit: str, window: Json) -> list[Json]:
    return [
        save
        for id_, save in record.acknowledged.items()
        if save["circuit"] == circuit
        if record.first_sent[id_] >= window["start"] and save["end"] <= window["end"]
    ]


RULES = (
    saved_means_three,
    saved_means_three_hosts,
    saved_diffs_survive,
    a_restarted_replica_never_says_absent,
    a_listing_is_stale_only_after_a_fault,
    digests_match_contents,
    same_diffs_same_merges,
    ancestors_come_first,
    only_sound_lines_are_saved,
    graphs_equal_their_inputs,
    the_best_never_gets_worse,
    a_minority_waits,
    a_majority_goes_on,
)
