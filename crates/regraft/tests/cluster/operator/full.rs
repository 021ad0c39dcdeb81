//! Disks that are really full. Each test mounts a small one, and says that it is skipped where a user
//! may not. A limit on file size is no substitute: nodes go by the room that their file system reports.

use std::io::Write;
use std::process::Command;

use super::expect_success;

const MOUNT: &str = "mkdir -p small && mount -t tmpfs -o size=24m,nr_inodes=1000 small small";

/// Runs a shell `script`, in which `$0` is the program and `small` is a file system of its own.
fn run(script: &str) {
    let dir = tempfile::tempdir().unwrap();
    let circuit = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";
    std::fs::write(dir.path().join("in.qasm"), circuit).unwrap();
    let shell = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["-Urm", "sh", "-ec", script, env!("CARGO_BIN_EXE_regraft")]);
        command.current_dir(&dir).output()
    };
    let cause = match shell(MOUNT) {
        Ok(output) if output.status.success() => {
            return expect_success(shell(&format!("{MOUNT}\n{script}")).unwrap());
        }
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        Err(cause) => cause.to_string(),
    };
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    // The harness hides what `eprintln!` says in a test that passes.
    let line = format!("SKIPPED {test}: `unshare -Urm` cannot mount a disk here: {cause}\n");
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

#[test]
fn up_starts_the_nodes_of_a_full_disk_so_that_a_job_can_be_deleted() {
    run(r#"
        up() { "$0" cluster up --nodes 3 --threads 0 --dir small; }
        trap '"$0" cluster down --dir small' EXIT
        up
        job=$("$0" store create in.qasm --cluster small/cluster.toml | grep -o 'store-[0-9a-f]*')
        "$0" cluster down --dir small
        cat /dev/zero > small/filler || true
        up || true
        "$0" cluster delete "$job" --cluster small/cluster.toml --timeout 1m
        up
        test -s small/node0/pid
    "#);
}

#[test]
fn a_node_that_has_used_up_its_reserve_removes_deleted_jobs_and_comes_back() {
    run(r#"
        up() { "$0" cluster up --nodes 5 --threads 0 --dir D; }
        trap '"$0" cluster down --dir D' EXIT
        mkdir -p D/node0 && ln -s ../../small D/node0/data
        up
        job=$("$0" store create in.qasm --cluster D/cluster.toml | grep -o 'store-[0-9a-f]*')
        "$0" status --wait 1m --cluster D/cluster.toml
        kill -9 "$(cat D/node0/pid)" && flock D/node0/pid true

        # The job takes all the room, and the catalogue has to grow at its first write.
        rm small/reserve small/groups/00000000000000000000000000000000/log
        cat /dev/zero > "$(ls -d small/groups/* | tail -n 1)/filler" || true
        "$0" cluster delete "$job" --cluster D/cluster.toml

        "$0" node --name node0 --threads 0 --cluster D/cluster.toml --data small &
        trap 'kill $! || true; "$0" cluster down --dir D' EXIT
        "$0" status --wait 2m --cluster D/cluster.toml
    "#);
}

#[test]
fn a_node_with_no_inode_left_stays_up_and_comes_back_when_a_job_is_deleted() {
    run(r#"
        trap '"$0" cluster down --dir D' EXIT
        mkdir -p D/node0 && ln -s ../../small D/node0/data
        "$0" cluster up --nodes 5 --threads 0 --dir D
        job=$("$0" store create in.qasm --cluster D/cluster.toml | grep -o 'store-[0-9a-f]*')
        "$0" status --wait 1m --cluster D/cluster.toml
        kill -9 "$(cat D/node0/pid)" && flock D/node0/pid true

        (cd "$(ls -d small/groups/* | tail -n 1)" && touch $(seq 1000) 2> /dev/null) || true
        "$0" store create in.qasm --cluster D/cluster.toml
        "$0" node --name node0 --threads 0 --cluster D/cluster.toml --data small &
        trap 'kill $! || true; "$0" cluster down --dir D' EXIT
        until "$0" status --json --cluster D/cluster.toml | grep -q 'no space'; do kill -0 $!; done
        "$0" cluster delete "$job" --cluster D/cluster.toml
        "$0" status --wait 2m --cluster D/cluster.toml
    "#);
}

#[test]
fn a_full_disk_of_an_earlier_release_is_upgraded() {
    run(r#"
        trap '"$0" cluster down --dir D' EXIT
        mkdir -p D/node0 && ln -s ../../small D/node0/data
        "$0" cluster up --nodes 5 --threads 0 --dir D
        kill -9 "$(cat D/node0/pid)" && flock D/node0/pid true
        sed -i 's/format 3/format 2/' small/owner
        rm -f small/reserve
        cat /dev/zero > small/filler || true

        "$0" node --name node0 --threads 0 --cluster D/cluster.toml --data small &
        trap 'kill $! || true; "$0" cluster down --dir D' EXIT
        "$0" status --wait 2m --cluster D/cluster.toml
        grep 'format 3' small/owner
    "#);
}

#[test]
fn a_node_catches_up_though_two_of_its_peers_are_nearly_full() {
    run(r#"
        trap '"$0" cluster down --dir D' EXIT
        for node in node0 node1; do
            mkdir -p D/$node small/$node && ln -s ../../small/$node D/$node/data
        done
        "$0" cluster up --nodes 5 --threads 0 --dir D
        for node in node0 node1; do
            kill -9 "$(cat D/$node/pid)" && flock D/$node/pid rm -f small/$node/reserve
        done
        cat /dev/zero > small/filler || true
        truncate -s -200K small/filler
        "$0" cluster up --nodes 5 --threads 0 --dir D || true

        kill -9 "$(cat D/node2/pid)" && flock D/node2/pid true
        "$0" cluster up --nodes 5 --threads 0 --dir D || true
        "$0" status --wait 1m --cluster D/cluster.toml
    "#);
}

#[test]
fn a_job_is_deleted_though_one_of_three_machines_is_nearly_full() {
    run(r#"
        trap '"$0" cluster down --dir D' EXIT
        mkdir -p D/node0 && ln -s ../../small D/node0/data
        "$0" cluster up --nodes 3 --threads 0 --dir D
        job=$("$0" store create in.qasm --cluster D/cluster.toml | grep -o 'store-[0-9a-f]*')
        kill -9 "$(cat D/node0/pid)" && flock D/node0/pid rm small/reserve
        cat /dev/zero > small/filler || true
        truncate -s -100K small/filler
        "$0" cluster up --nodes 3 --threads 0 --dir D || true
        "$0" cluster delete "$job" --cluster D/cluster.toml --timeout 1m
    "#);
}

/// The node has room to open its replica, and then copies more than fits.
#[test]
fn a_start_that_fills_the_disk_stays_up_and_its_job_can_be_deleted() {
    run(r#"
        trap '"$0" cluster down --dir D' EXIT
        mkdir -p D/node0 && ln -s ../../small D/node0/data
        "$0" generate --gates 2M --shape non-repeating --out large.qasm
        "$0" cluster up --nodes 3 --threads 0 --dir D
        job=$("$0" store create large.qasm --cluster D/cluster.toml --timeout 2m | grep -o 'store-[0-9a-f]*')
        kill -9 "$(cat D/node0/pid)" && flock D/node0/pid rm "$(ls -d small/groups/* | tail -n 1)/log"
        cat /dev/zero > small/filler || true
        truncate -s -1200K small/filler

        "$0" node --name node0 --threads 0 --cluster D/cluster.toml --data small 2> said &
        trap 'kill $! || true; "$0" cluster down --dir D' EXIT
        until "$0" status --json --cluster D/cluster.toml | grep -q 'no space'; do kill -0 $!; done
        "$0" cluster delete "$job" --cluster D/cluster.toml --timeout 1m
        "$0" status --wait 2m --cluster D/cluster.toml
        if grep damaged said; then exit 1; fi
    "#);
}
