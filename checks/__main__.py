"""Records real processes under faults, and judges the records. See docs/testing.md."""

import argparse
import multiprocessing
import random
import shutil
import signal
import sys
import tempfile
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from multiprocessing.process import BaseProcess
from pathlib import Path

from checks import (
    answer_scenarios,
    batch_scenarios,
    client_scenarios,
    content_scenarios,
    crossed_scenarios,
    crowd_scenarios,
    damage_scenarios,
    edition_scenarios,
    first_pass_scenarios,
    fleet_scenarios,
    folder_scenarios,
    freshness_scenarios,
    host_scenarios,
    instant_scenarios,
    job_scenarios,
    ledger_scenarios,
    library_scenarios,
    limit_scenarios,
    link_scenarios,
    minority_scenarios,
    piece_scenarios,
    region_scenarios,
    rest_scenarios,
    sequence_scenarios,
    service_scenarios,
    sharing_scenarios,
    spot_scenarios,
    store_scenarios,
)
from checks.client import Client
from checks.cluster import Cluster
from checks.judge import judge
from checks.network import CLIENT
from checks.program import Program
from checks.record import GaveUpError, Record
from checks.trial import Trial

HARMS: dict[str, first_pass_scenarios.Harm] = {
    "killed": Cluster.kill,
    "paused": Cluster.pause,
    "cut-off": first_pass_scenarios.cut_off,
}
FIRST_PASS: dict[str, Callable[[Trial], None]] = {
    f"{victim}-{how}": partial(scenario, harm)
    for victim, scenario in (
        ("holder", first_pass_scenarios.holder_lost),
        ("extractor", first_pass_scenarios.extractor_lost),
    )
    for how, harm in HARMS.items()
}
DAMAGE: dict[str, Callable[[Trial], None]] = {
    name: partial(damage_scenarios.three_holders, harm)
    for name, harm in (
        ("bits-flipped", damage_scenarios.flip_a_bit),
        ("lengths-flipped", damage_scenarios.flip_a_length),
        ("frames-garbled", damage_scenarios.garble),
    )
}
REGIONS: dict[str, Callable[[Trial], None]] = {
    "regions-flood": region_scenarios.flood,
    "regions-orphan": region_scenarios.orphan,
    "regions-storm": region_scenarios.storm,
    "rounds-killed": region_scenarios.killed,
    "rounds-paused": region_scenarios.paused,
    "rounds-parted": region_scenarios.parted,
    "rounds-blackout": region_scenarios.blackout,
    "group-moved": region_scenarios.group_moved,
    "region-moved": region_scenarios.region_moved,
}
MOVES: dict[str, Callable[[Trial], None]] = {
    "orphan-moved": partial(region_scenarios.orphan_moved, False),
    "orphan-region-moved": partial(region_scenarios.orphan_moved, True),
    "moved-unseen": region_scenarios.moved_unseen,
}
FRESHNESS: dict[str, Callable[[Trial], None]] = {
    "no-fault": freshness_scenarios.no_fault,
    "exhausted-rounds": freshness_scenarios.exhausted_rounds,
    "at-the-deadline": freshness_scenarios.at_the_deadline,
    "at-ctrl-c": freshness_scenarios.at_ctrl_c,
    "control-lost": freshness_scenarios.control_lost,
    "control-behind": freshness_scenarios.control_behind,
    "round-left-behind": freshness_scenarios.round_left_behind,
    "watch-through-move": freshness_scenarios.watch_through_move,
    "fetch-after-move": freshness_scenarios.fetch_after_move,
}
ANSWERS: dict[str, Callable[[Trial], None]] = {
    "carried-no-worker": answer_scenarios.carried_with_no_worker,
    "regions-gone-back": answer_scenarios.regions_gone_back,
    "wait-parted": answer_scenarios.wait_in_a_partition,
    "unfinished-create": answer_scenarios.unfinished_create,
    "fetch-another-map": answer_scenarios.fetch_for_another_map,
    "after-a-blackout": answer_scenarios.job_after_a_blackout,
    "routed-hot-spot": answer_scenarios.routed_hot_spot,
    "orders": answer_scenarios.orders_of_arrival,
    "compare": answer_scenarios.failed_input_compared,
}
RECENT: dict[str, Callable[[Trial], None]] = {
    "recent-upgrade": rest_scenarios.upgrade,
    "recent-rounds": region_scenarios.upgraded,
    "recent-jobs": ledger_scenarios.inherited,
    "recent-files": partial(edition_scenarios.old_files, libraries=content_scenarios.LIBRARIES),
}
SERVICE: dict[str, Callable[[Trial], None]] = {
    "client-leaves": service_scenarios.client_leaves,
    "priorities": service_scenarios.priorities,
    "kept-for-a-time": service_scenarios.kept_for_a_time,
    "last-copy": service_scenarios.last_copy,
    "owners-at-the-end": service_scenarios.owners_at_the_end,
    **{f"owners-{how}": partial(service_scenarios.owners_harmed, how) for how in HARMS},
}
FLEET: dict[str, Callable[[Trial], None]] = {
    "leader-lost": fleet_scenarios.leader_lost,
    "control-away": fleet_scenarios.control_away,
    "zone-lost": fleet_scenarios.zone_lost,
    "attrition": fleet_scenarios.attrition,
    "drains-and-joins": fleet_scenarios.drains_and_joins,
    "blackout-of-eight": fleet_scenarios.blackout_of_eight,
    "blackout-past-the-deadline": fleet_scenarios.blackout_past_the_deadline,
    "founding": fleet_scenarios.founding,
    "old-voters": fleet_scenarios.old_voters,
    "another-history": fleet_scenarios.another_history,
    "repair-storm": fleet_scenarios.repair_storm,
}
PIECES: dict[str, Callable[[Trial], None]] = {
    **{f"pieces-{how}": partial(piece_scenarios.owners_harmed, how) for how in HARMS},
    "pieces-zone-lost": piece_scenarios.zone_lost,
    "pieces-blackout": piece_scenarios.blackout,
    "pieces-control-away": piece_scenarios.control_away,
    "pieces-ended": piece_scenarios.ended,
    "manifest-nights": piece_scenarios.manifest_nights,
}
CROSSED: dict[str, Callable[[Trial], None]] = {
    f"crossed-{name}": partial(crossed_scenarios.nights, harm)
    for name, harm in (
        ("storm", crossed_scenarios.storm),
        ("zones", crossed_scenarios.zone_replaced),
        ("blackout", crossed_scenarios.blackout),
        ("removals", crossed_scenarios.owners_removed),
    )
}
SPOT: dict[str, Callable[[Trial], None]] = {
    **{
        f"owner-{how}": partial(spot_scenarios.owner_held_up, how)
        for how in ("stalled", "starved", "cut-from-replicas")
    },
    "leader-stalled": spot_scenarios.leader_stalled,
    "postponed": spot_scenarios.postponed,
    "spot-night": spot_scenarios.night,
}
SEQUENCES: dict[str, Callable[[Trial], None]] = {
    "members-lost": sequence_scenarios.members_lost,
    "folders-removed-in-turn": sequence_scenarios.folders_removed_in_turn,
    "partitions-in-turn": sequence_scenarios.partitions_in_turn,
    "majority-cut-off": sequence_scenarios.majority_cut_off,
    "fetches-in-a-takeover": sequence_scenarios.fetches_in_a_takeover,
    "owner-lost-as-the-search-ends": sequence_scenarios.owner_lost_as_the_search_ends,
}
SCENARIOS: dict[str, Callable[[Trial], None]] = {
    "crashes": store_scenarios.crashes,
    "partitions": store_scenarios.partitions,
    "disks-full": store_scenarios.disks_full,
    "four-of-five": store_scenarios.four_of_five,
    "storm": store_scenarios.storm,
    "failover": job_scenarios.failover,
    "three-unreachable": job_scenarios.three_unreachable,
    "files-unreachable": job_scenarios.files_unreachable,
    "unreachable-late": partial(job_scenarios.unreachable_late, seconds_left=1.5),
    "unreachable-in-search": partial(job_scenarios.unreachable_late, seconds_left=1.7),
    "orphan-early": job_scenarios.orphan_early,
    "orphan-midway": job_scenarios.orphan_midway,
    "orphan-unreachable": job_scenarios.orphan_unreachable,
    "three-dead": job_scenarios.three_dead,
    "client-cut-off": job_scenarios.client_cut_off,
    "two-dead": job_scenarios.two_dead,
    "workers-cut-off": job_scenarios.workers_cut_off,
    "opener-lost": job_scenarios.opener_lost,
    **FIRST_PASS,
    "minority-behind": minority_scenarios.behind,
    "minority-early": minority_scenarios.early,
    "batches": sharing_scenarios.batches,
    "churn": sharing_scenarios.churn,
    "strangers": sharing_scenarios.strangers,
    "crowd-killed": crowd_scenarios.killed,
    "crowd-paused": crowd_scenarios.paused,
    "crowd-cut-off": crowd_scenarios.cut_off,
    "crowd-regions-killed": partial(crowd_scenarios.killed, cut=True),
    "crowd-regions-cut-off": partial(crowd_scenarios.cut_off, cut=True),
    **REGIONS,
    **MOVES,
    **FRESHNESS,
    **ANSWERS,
    **SERVICE,
    **FLEET,
    **PIECES,
    **CROSSED,
    **SPOT,
    **SEQUENCES,
    "whole-first-round": region_scenarios.whole_first_round,
    "owners-lost": batch_scenarios.owners_lost,
    "late-job": batch_scenarios.late_job,
    "huge-batch": batch_scenarios.huge_batch,
    "slow-links": link_scenarios.slow_from_the_start,
    "slow-extractor": link_scenarios.slow_extractor,
    "rotations": content_scenarios.rotations,
    "long-files": content_scenarios.long_files,
    **RECENT,
    "turnover": ledger_scenarios.turnover,
    "deletions-storm": ledger_scenarios.deletions,
    "routed-libraries": library_scenarios.routed,
    "mixed-batch": library_scenarios.mixed,
    "libraries-lost": library_scenarios.lost,
    "upgrade": rest_scenarios.upgrade,
    "old-files": edition_scenarios.old_files,
    "many-restarted": rest_scenarios.many_restarted,
    "asleep-two-dead": rest_scenarios.asleep_two_dead,
    "asleep-wiped": rest_scenarios.asleep_wiped,
    "asleep-damaged": rest_scenarios.asleep_damaged,
    "asleep-running": rest_scenarios.asleep_running,
    "client-stopped": client_scenarios.stopped,
    "client-disk-full": client_scenarios.disk_full,
    "client-limits": limit_scenarios.client_limits,
    "node-limits": limit_scenarios.node_limits,
    "no-workers": limit_scenarios.no_workers,
    "status-wait": limit_scenarios.status_wait,
    "client-behind": partial(limit_scenarios.skewed, {CLIENT: -1}),
    "client-ahead": partial(limit_scenarios.skewed, {CLIENT: 1}),
    "nodes-skewed": partial(limit_scenarios.skewed, limit_scenarios.NODES_APART),
    "poison": damage_scenarios.poison,
    "old-poison": damage_scenarios.old_poison,
    "bad-group": damage_scenarios.bad_group,
    **DAMAGE,
    "scrubbed": damage_scenarios.scrubbed,
    "owner-damaged": damage_scenarios.owner_damaged,
    "three-nodes": partial(host_scenarios.two_hosts_lost, [0, 1, 2]),
    "seven-on-three": partial(host_scenarios.two_hosts_lost, [0, 0, 0, 1, 1, 1, 2]),
    "ten-on-five": partial(host_scenarios.two_hosts_lost, [0, 0, 1, 1, 2, 2, 3, 3, 4, 4]),
    "old-hosts": host_scenarios.old_hosts,
    "too-few-hosts": host_scenarios.too_few,
    "every-instant": instant_scenarios.killed,
    "power-loss": instant_scenarios.power_loss,
    "lone-crash": instant_scenarios.lone_crash,
    "reruns": folder_scenarios.reruns,
    "foreign-files": folder_scenarios.foreign_files,
    "fetch-deleted": folder_scenarios.fetch_deleted,
}
# Other names that `--only` takes. The record then has the name that was given.
SYNONYMS = {
    "catalogue-lost": "control-lost",
    "catalogue-behind": "control-behind",
    "wardens-lost": "owners-lost",
}
SCENARIOS |= {synonym: SCENARIOS[name] for synonym, name in SYNONYMS.items()}
# The option that names the earlier release, for each scenario that needs one.
RELEASES = dict.fromkeys(("upgrade", "old-files", "old-poison", "old-hosts"), "old")
RELEASES |= dict.fromkeys(RECENT, "recent")
# The scenarios of one wave run side by side. This one mostly waits, so it runs beside the others.
IDLE_WAVE = ["asleep-two-dead", "asleep-wiped", "asleep-damaged", "asleep-running"]
WAVES = {
    "quick": [
        ["crashes", "partitions", "control-lost", "client-leaves"],
        ["failover", "three-unreachable", "status-wait", "too-few-hosts", "foreign-files"],
    ],
    "full": [
        ["crashes", "partitions", "workers-cut-off"],
        ["storm", "failover", "three-unreachable", "files-unreachable", "unreachable-late"],
        list(SERVICE)[:5],
        list(SERVICE)[5:],
        list(FLEET)[:4],
        list(FLEET)[4:],
        list(PIECES)[:4],
        list(PIECES)[4:],
        list(CROSSED),
        list(SPOT)[:3],
        list(SPOT)[3:],
        list(SEQUENCES),
        ["orphan-unreachable", "three-dead", "client-cut-off", "strangers", "orphan-midway"],
        ["batches", "churn", "orphan-early", "disks-full", "unreachable-in-search"],
        ["two-dead"],
        ["opener-lost"],
        list(FIRST_PASS),
        ["minority-behind", "minority-early"],
        ["crowd-killed"],
        ["crowd-paused"],
        ["crowd-cut-off"],
        ["crowd-regions-killed"],
        ["crowd-regions-cut-off"],
        list(REGIONS)[:5],
        list(REGIONS)[5:],
        [*MOVES, "late-job"],
        list(FRESHNESS)[:4],
        list(FRESHNESS)[4:],
        list(ANSWERS)[:4],
        list(ANSWERS)[4:],
        ["whole-first-round"],
        ["owners-lost", "huge-batch", "slow-links", "slow-extractor"],
        [*RECENT, "rotations", "long-files"],
        ["turnover", "deletions-storm", "mixed-batch"],
        ["four-of-five", "routed-libraries", "libraries-lost"],
        ["upgrade", "old-files", "many-restarted", "client-stopped", "client-disk-full"],
        ["client-limits", "node-limits", "no-workers", "status-wait", "poison", "old-poison"],
        ["client-behind", "client-ahead", "nodes-skewed", "bad-group", "scrubbed", "lone-crash"],
        [*DAMAGE, "owner-damaged", "three-nodes", "seven-on-three", "ten-on-five", "old-hosts"],
        [
            "too-few-hosts",
            "every-instant",
            "power-loss",
            "reruns",
            "foreign-files",
            "fetch-deleted",
        ],
        IDLE_WAVE,
    ],
    # The most telling scenarios of `full`, in waves for 32 cores.
    "first": [
        [*CROSSED, "zone-lost", "control-away", "repair-storm"],
        list(SPOT),
        [*list(SERVICE)[4:], "manifest-nights", "attrition", "drains-and-joins"],
        [
            "orphan-region-moved",
            "at-the-deadline",
            "at-ctrl-c",
            "huge-batch",
            "deletions-storm",
            "old-voters",
            "recent-jobs",
        ],
        [
            "pieces-killed",
            "pieces-ended",
            "pieces-control-away",
            "regions-flood",
            "regions-storm",
            "rounds-blackout",
            "priorities",
        ],
        [
            "crashes",
            "partitions",
            "storm",
            "leader-lost",
            "fetch-deleted",
            "founding",
            "another-history",
            "recent-upgrade",
            "recent-rounds",
            "old-hosts",
        ],
        ["crowd-regions-cut-off"],
    ],
}
WIDE_WAVE = 8


def left_by_first() -> list[list[str]]:
    """The other scenarios of `full`, in waves for 32 cores. One that runs alone still does."""
    done = {name for wave in WAVES["first"] for name in wave}
    alone = [wave for wave in WAVES["full"] if len(wave) == 1 and wave[0] not in done]
    others = [n for wave in WAVES["full"] if len(wave) > 1 for n in wave if n not in done]
    return [others[start : start + WIDE_WAVE] for start in range(0, len(others), WIDE_WAVE)] + alone


WAVES["rest"] = left_by_first()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m checks", description=__doc__)
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--regraft", type=Path, default=Path("target/release/regraft"))
    shared.add_argument("--old", type=Path, help="an earlier release, for upgrade and old-*")
    shared.add_argument("--recent", type=Path, help="one that has regions, for recent-*")
    shared.add_argument("--seed", type=int, default=1)
    shared.add_argument("--out", type=Path, help="a new folder in which to keep records and logs")
    modes = parser.add_subparsers(dest="mode", required=True)
    for name, waves in WAVES.items():
        names = [scenario for wave in waves for scenario in wave]
        profile = modes.add_parser(name, parents=[shared], help=", ".join(names))
        synonyms = [synonym for synonym, scenario in SYNONYMS.items() if scenario in names]
        profile.add_argument("--only", nargs="+", choices=names + synonyms, default=names)
        profile.add_argument("--together", action="store_true", help="run all side by side")
    observe = modes.add_parser("observe", parents=[shared], help="load a cluster that others harm")
    observe.add_argument("--cluster", type=Path, required=True)
    observe.add_argument("--seconds", type=int, default=120)
    again = modes.add_parser("judge", help="judge records again")
    again.add_argument("records", type=Path, nargs="+")
    return parser.parse_args()


def exit_and_clean_up(*_: object) -> None:
    signal.signal(signal.SIGTERM, lambda *_: None)
    sys.exit(1)


def run_scenario(name: str, arguments: argparse.Namespace, folder: Path) -> None:
    """Records and judges one scenario, as a process of its own. Exits with 0 if all held."""
    signal.signal(signal.SIGINT, lambda *_: None)  # The parent sends SIGTERM as it exits.
    folder.mkdir()
    path, seed = folder / "record.jsonl", arguments.seed
    full = arguments.mode not in ("quick", "observe")
    record = Record(path, scenario=name, seed=seed, timed=full)
    threading.excepthook = lambda e: record.add("crash", what=f"the checker: {e.exc_value!r}")
    binary = arguments.regraft.resolve()
    with ExitStack() as cleanup, suppress(GaveUpError):
        if name == "observe":
            client = Client(Program([binary], arguments.cluster), record, folder, cleanup)
            store_scenarios.observe(client, seed, arguments.seconds)
        else:
            release = getattr(arguments, RELEASES.get(name, "recent"))
            chance, old = random.Random(seed), release and release.resolve()
            SCENARIOS[name](Trial(binary, folder, seed, full, record, cleanup, chance, old))
        record.add("done")
    record.close()
    sys.exit(0 if judge(path) else 1)


def start_wave(names: list[str], arguments: argparse.Namespace, out: Path) -> list[BaseProcess]:
    processes: list[BaseProcess] = [
        multiprocessing.get_context("fork").Process(
            target=run_scenario, args=(name, arguments, out / name), daemon=True
        )
        for name in names
    ]
    for process in processes:
        process.start()
    return processes


def finish_wave(processes: list[BaseProcess]) -> list[bool]:
    for process in processes:
        process.join()
    return [process.exitcode == 0 for process in processes]


def run_all(arguments: argparse.Namespace) -> list[bool]:
    waves = [["observe"]]
    if arguments.mode in WAVES:
        names = set(arguments.only)
        for name, option in RELEASES.items():
            if name in names and getattr(arguments, option) is None:
                print(f"{name}: skipped, since --{option} names no earlier release", flush=True)
                names.remove(name)
        given = {SYNONYMS.get(name, name): name for name in names}
        waves = [[given[n] for n in wave if n in given] for wave in WAVES[arguments.mode]]
        if arguments.together:
            waves = [[name for wave in waves for name in wave]]
    out: Path = arguments.out or Path(tempfile.mkdtemp(prefix="regraft-check-"))
    out = out.resolve()
    out.mkdir(parents=True, exist_ok=True)
    idle = start_wave([n for wave in waves for n in wave if n in IDLE_WAVE], arguments, out)
    busy = [[n for n in wave if n not in IDLE_WAVE] for wave in waves]
    held = [each for wave in busy for each in finish_wave(start_wave(wave, arguments, out))]
    held += finish_wave(idle)
    if all(held) and arguments.out is None:
        shutil.rmtree(out)
    return held


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, exit_and_clean_up)
    if arguments.mode == "judge":
        held = [judge(path) for path in arguments.records]
    elif not arguments.regraft.is_file():
        print(f"{arguments.regraft} is missing: build it, or give --regraft", file=sys.stderr)
        return 2
    elif lost := [it for it in (arguments.old, arguments.recent) if it and not it.is_file()]:
        print(f"{lost[0]}, given as an earlier release, is missing", file=sys.stderr)
        return 2
    else:
        held = run_all(arguments)
    print(f"promises: {held.count(True)} passed, {held.count(False)} failed")
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
