"""Known issues of a cluster's machines: their disks, addresses and users."""

import threading
import time
from pathlib import Path

import pytest
from checks.cluster import BOTH, STORES
from checks.disk import Image
from clusters import (
    ask,
    listed,
    must,
    remove_marks,
    running,
    slow_down,
    submit,
    within,
)
from command_line import (
    in_time,
    needs_root,
    promise,
    reported,
    run,
    unsteady_issue,
    write_circuit,
)

pytestmark = pytest.mark.usefixtures("empty_folder")


@unsteady_issue
@needs_root
def test_known_issue_two_stalled_disks_make_optimize_late() -> None:
    for seed, gates in enumerate((5000, 2500, 900, 900)):
        run(f"generate --out in/{seed}.qasm --gates {gates} --seed {seed} --qubits 9")
    with running([BOTH] * 2 + [STORES] * 3) as cluster:
        cleanup, stalling = cluster.client.cleanup, ("n3", "n4")
        disks = [Image(Path(node).absolute(), 1 << 30, cleanup) for node in stalling]
        cleanup.callback(cluster.stop)
        cluster.kill(*stalling)
        for node, disk in zip(stalling, disks, strict=True):
            cluster.move_data(node, disk.folder)
        cluster.start(*stalling)
        for turn in range(3):
            must(cluster, "status --wait 100s")
            line = f"optimize in --out out-{turn} --time 6s --regions 3"
            client = threading.Thread(target=ask, args=(cluster, line))
            client.start()
            time.sleep(4.7 + 0.1 * turn)
            with disks[0].frozen(), disks[1].frozen():
                client.join(4.5)
                is_late = client.is_alive()
            client.join()
            promise(not is_late, "--time 6s took over 9 s")


@unsteady_issue
def test_known_issue_wiped_nodes_with_fresh_keys_found_an_empty_cluster() -> None:
    """Their keys are again as `cluster init` wrote them. The fifth node, which has all, is down.

    Their machines have rebooted, and so remember nothing.
    """
    with running([STORES] * 5) as cluster:
        cluster.cut_power(*cluster.nodes)
        remove_marks(cluster.client.program.cluster_file)
        four = cluster.others(["n4"])
        cluster.wipe(*four)
        for name in ("keys/founded", "keys/last-voters", "last-voters"):
            Path("cluster", name).unlink(missing_ok=True)
        Path("cluster/keys/founding-token").write_text(f"{int(time.time()) + 3600}\n")
        cluster.start(*four)
        is_led = within(25, lambda: cluster.client.status().get("control", {}).get("leader"))
    promise(not is_led, "the wiped nodes run a control of their own")


@unsteady_issue
def test_known_issue_a_job_is_late_if_its_owner_freezes_in_the_last_second() -> None:
    run("generate --out a.qasm --gates 20k")
    with running([BOTH] * 5) as cluster:
        job = submit(cluster, "a.qasm --time 8s")
        time.sleep(4)
        seen = listed(cluster, job)
        in_time(seen.get("seconds_left", 0) > 1 and seen["details"][0]["owner"], "an owner")
        due = time.monotonic() + seen["seconds_left"]
        time.sleep(seen["seconds_left"] - 1)
        cluster.pause(seen["details"][0]["owner"])
        assert ask(cluster, f"wait {job}").code in (0, 1)
        late = time.monotonic() - due
    promise(late < 1, late)


@unsteady_issue
@needs_root
def test_known_issue_a_short_job_on_far_machines_ends_stale() -> None:
    run("generate --out in --circuits 10 --gates 20k")
    with running([BOTH] * 5, namespaces=True) as cluster:
        slow_down(cluster, 0.1)
        in_time(ask(cluster, "status --wait 60s").code == 0, "the restart")
        done = ask(cluster, "optimize in --out out --time 10s")
    in_time(results := reported("out"), done.stderr)
    stale = sum(it["stale"] for it in results)
    promise(stale == 0, stale)


@unsteady_issue
def test_known_issue_a_short_job_fails_if_controls_leader_has_just_fallen_silent() -> None:
    write_circuit("a.qasm", 2, ["cx q[0],q[1];"] * 2)
    with running([BOTH] * 5) as cluster:
        in_time(ask(cluster, "optimize a.qasm --out sound --time 2s").code == 0, "a sound job")
        cluster.pause(cluster.control()["leader"])
        done = ask(cluster, "optimize a.qasm --out out --time 2s")
    promise(done.code == 0, done.stderr)
