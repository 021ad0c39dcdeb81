"""A cluster's machines: their disks, addresses and users."""

import os
import re
import stat
import subprocess
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from checks.cluster import BOTH, FIRST_PORT, STORES, Cluster
from clusters import (
    ask,
    cancel,
    finish,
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
    run,
    unsteady_issue,
    write_circuit,
)

pytestmark = pytest.mark.usefixtures("empty_folder")


def has_a_leader(cluster: Cluster) -> bool:
    """Whether control gets one in far more time than an election takes."""
    return bool(within(60, lambda: cluster.client.status().get("control", {}).get("leader")))


def open_to_others(folder: Path) -> list[Path]:
    """The files with gates that any user of the machine can read, from this folder down."""
    found = []
    try:
        if folder.stat().st_mode & stat.S_IXOTH:
            for path in folder.iterdir():
                if path.is_dir():
                    found += open_to_others(path)
                elif path.stat().st_mode & stat.S_IROTH and b"\ncx " in path.read_bytes():
                    found.append(path)
    except FileNotFoundError:
        pass
    return found


def test_no_other_user_can_read_a_running_jobs_results() -> None:
    """The data folders are as the top of a new disk is."""
    run("generate --out in --circuits 4 --gates 30k")
    with running([BOTH] * 3) as cluster:
        cluster.stop()
        for node in cluster.nodes:
            cluster.file(node, "lost+found").mkdir()
            cluster.file(node).chmod(0o755)
            cluster.wrappers[node] = ["sh", "-c", 'umask 022; exec "$@"', "sh"]
        cluster.start(*cluster.nodes)
        must(cluster, "status --wait 100s")
        read: set[Path] = set()
        cluster.client.repeat(
            lambda: read.update(*(open_to_others(cluster.file(it)) for it in cluster.nodes)), 0.005
        )
        job = submit(cluster, "in --time 6s")
        time.sleep(3)
        ask(cluster, f"fetch {job} --out early")
        finish(cluster, job, "out")
    promise(not read, read)


@needs_root
def test_sectors_of_8_kib_are_no_damage() -> None:
    disk = Path("disk").absolute()
    disk.mkdir()
    subprocess.run(["truncate", "--size=300M", "image"], check=True)
    attach = ["losetup", "--find", "--show", "--sector-size=8192", "image"]
    device = subprocess.run(attach, capture_output=True, text=True, check=False).stdout.strip()
    if not device:
        pytest.skip("this kernel has no loop device with sectors of 8 KiB")
    try:
        subprocess.run(["mkfs.ext4", "-q", "-F", "-b", "8192", device], check=True)
        is_mounted = subprocess.run(["mount", device, disk], check=False).returncode == 0
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)
    if not is_mounted:
        pytest.skip("this kernel's ext4 takes no blocks of 8 KiB")
    try:
        with running([STORES] * 3) as cluster:
            cluster.kill("n0")
            cluster.move_data("n0", disk)
            cluster.start("n0")
            must(cluster, "status --wait 100s")
            write_circuit("a.qasm", 2, ["cx q[0],q[1];"] * 2)
            made = must(cluster, "store create a.qasm").json()
            must(cluster, f"store save {made['group']}", [cancel(made["root"], 0)])
            alarms = within(30, lambda: re.findall(".*damage.*", cluster.log("n0")))
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
    promise(not alarms, alarms)


def test_a_replacement_at_a_new_address_is_asked_after_a_blackout() -> None:
    with running([STORES] * 5) as cluster:
        cluster.cut_power(*cluster.nodes)
        cluster.wipe("n0")
        address = f"{cluster.address('n0')}:{FIRST_PORT + 1}"
        cluster.wrappers["n0"] = ["sh", "-c", f'exec "$@" --address {address}', "sh"]
        cluster.start(*cluster.nodes)
        is_led = has_a_leader(cluster)
        assert not any(map(cluster.has_failed, cluster.nodes))
    promise(is_led, "all five nodes run, and control has no leader")


def is_led_after_a_restart_of_four(cluster: Cluster, between: list[str]) -> bool:
    """The fifth has died. `between` is a command for each folder, while its node is stopped."""
    cluster.kill("n4")
    cluster.control()
    time.sleep(2)
    cluster.stop()
    four = cluster.others(["n4"])
    for node in four:
        subprocess.run([*between, cluster.file(node)], check=True)
    cluster.start(*four)
    is_led = has_a_leader(cluster)
    assert not any(map(cluster.has_failed, four))
    return is_led


def test_control_goes_on_after_a_restart_with_a_chown() -> None:
    with running([STORES] * 5) as cluster:
        is_led = is_led_after_a_restart_of_four(cluster, ["chown", "-R", str(os.getuid())])
    promise(is_led, "control has no leader")


def test_control_goes_on_after_a_restart_though_shm_was_emptied_before() -> None:
    with running([STORES] * 5) as cluster:
        remove_marks(cluster.client.program.cluster_file)
        is_led = is_led_after_a_restart_of_four(cluster, ["true"])
    promise(is_led, "control has no leader")


def test_a_cluster_file_with_exchanged_addresses_finds_the_leader() -> None:
    with running([STORES] * 3) as cluster:
        addresses = [cluster.address(node) for node in cluster.nodes]
        following = dict(zip(addresses, addresses[1:] + addresses[:1], strict=True))
        text = cluster.client.program.cluster_file.read_text()
        text, count = re.subn(r"127(\.\d+){3}", lambda it: following[it[0]], text)
        assert count == 3
        Path("cluster/old.toml").write_text(text)
        done = run("jobs --cluster cluster/old.toml --timeout 30s", check=False)
    promise(done.returncode == 0, done.stderr)


def test_a_node_whose_peers_are_all_dead_is_not_ready() -> None:
    with running([STORES] * 3) as cluster:
        port = FIRST_PORT + 2
        cluster.kill("n0")
        cluster.wrappers["n0"] = ["sh", "-c", f'exec "$@" --health-port {port}', "sh"]
        cluster.start("n0")

        def is_ready() -> bool:
            with closing(HTTPConnection(cluster.address("n0"), port, timeout=60)) as probe:
                probe.request("GET", "/readyz")
                return probe.getresponse().status == 200

        must(cluster, "status --wait 100s")
        assert within(60, is_ready)
        cluster.kill("n1", "n2")
        stays_ready = not within(60, lambda: not is_ready())
    promise(not stays_ready, "/readyz answers with 200")


def test_wiped_nodes_with_fresh_keys_found_no_cluster_on_machines_that_remember_one() -> None:
    with running([STORES] * 5) as cluster:
        cluster.kill(*cluster.nodes)
        four = cluster.others(["n4"])
        cluster.wipe(*four)
        for name in ("keys/founded", "keys/last-voters", "last-voters"):
            Path("cluster", name).unlink(missing_ok=True)
        Path("cluster/keys/founding-token").write_text(f"{int(time.time()) + 3600}\n")
        cluster.start(*four)

        def outcome() -> str | None:
            status = cluster.client.status()
            if status.get("control", {}).get("leader"):
                return "founded"
            return "waiting" if "only its wiped nodes run" in str(status) else None

        assert within(60, outcome) == "waiting"


@unsteady_issue
@needs_root
def test_known_issue_status_sees_no_leader_behind_slow_links() -> None:
    with running([STORES] * 5, namespaces=True) as cluster:
        slow_down(cluster, 0.35)
        in_time(ask(cluster, "jobs --timeout 30s").code == 0, "an election")
        for _ in range(4):
            said = ask(cluster, "status --json").json()
            in_time(said, "an answer")
            promise(said["control"]["leader"], said["control"])
