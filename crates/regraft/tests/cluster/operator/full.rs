//! Disks that are really full. Each test mounts a small one, and fails where `unshare -Urm`
//! may not. A limit on file size is no substitute: nodes go by the room that their file system reports.

use std::process::Command;

use super::expect_success;

/// The steps that the scripts share. The cluster is in `$D`.
const STEPS: &str = r#"
    mount_small() { mkdir -p $1 && mount -t tmpfs -o size=24m,nr_inodes=1000 small $1; }
    mount_small small
    D=D
    trap 'kill $alone 2> /dev/null || true; "$0" cluster down --dir $D' EXIT
    up() { "$0" cluster up --nodes "$1" --threads 0 --dir $D; }
    ask() { "$0" "$@" --cluster $D/cluster.toml; }
    create() { ask store create "$@" | grep -o 'store-[0-9a-f]*'; }
    # The node $1 keeps its data in the folder $2.
    place() { mkdir -p "D/$1" "$2" && ln -s "../../$2" "D/$1/data"; }
    crash() { kill -9 "$(cat "D/$1/pid")" && flock "D/$1/pid" true; }
    start_alone() { "$0" node --name node0 --threads 0 --cluster D/cluster.toml --data small & alone=$!; }
    newest_group() { ls -d small/groups/* | tail -n 1; }
    fill() { cat /dev/zero > "$1" || true; }
    fill_but() { fill small/filler && truncate -s "-$1" small/filler; }
    # $1 nodes are ready but for their room, and nothing else is wrong.
    await_full() {
        for attempt in $(seq 60); do
            ask status --wait 0s 2> said || true
            if test "$(grep -c 'is full' said) $(wc -l < said)" = "$1 $1"; then return; fi
        done
        false
    }
    # Each circuit of the job $1 has gained.
    await_gain() {
        gained='/"two_qubit_before"/ { before = $2 + 0 } /"two_qubit":/ && $2 + 0 >= before { exit 1 }'
        for attempt in $(seq 600); do
            ask jobs "$1" --json > shown
            if awk "$gained" shown; then return; fi
            sleep 0.1
        done
        false
    }
    soon() {
        for attempt in $(seq 600); do
            if eval "$1"; then return; fi
            sleep 0.1
        done
        false
    }
    await_no_space() { until ask status --json | grep -q 'no space'; do kill -0 $alone; done; }
"#;

/// Runs a shell `script` of those, in which `$0` is the program and `small` is a file system of its own.
fn run(script: &str) {
    let dir = tempfile::tempdir().unwrap();
    let circuit = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";
    std::fs::write(dir.path().join("in.qasm"), circuit).unwrap();
    let script = format!("{STEPS}\n{script}");
    let mut command = Command::new("unshare");
    command.args(["-Urm", "sh", "-ec", &script, env!("CARGO_BIN_EXE_regraft")]);
    expect_success(command.current_dir(&dir).output().unwrap());
}

#[test]
fn up_starts_the_nodes_of_a_full_disk_so_that_a_job_can_be_deleted() {
    run(r#"
        D=small
        up 3
        job=$(create in.qasm)
        "$0" cluster down --dir small
        fill small/filler
        up 3 || true
        ask cluster delete "$job" --timeout 1m
        # As if there had been no room for it at any time of the start.
        : > small/node1/pid
        up 3
        test -s small/node0/pid
        test -s small/node1/pid
    "#);
}

#[test]
fn up_writes_the_pid_file_that_a_full_disk_has_left_empty() {
    run(r#"
        up 3
        process=$(cat D/node0/pid)
        : > D/node0/pid
        up 3
        test "$(cat D/node0/pid)" = "$process"
    "#);
}

#[test]
fn a_node_that_has_used_up_its_reserve_removes_deleted_jobs_and_comes_back() {
    run(r#"
        place node0 small
        up 5
        job=$(create in.qasm)
        ask status --wait 1m
        crash node0

        # The job takes all the room, and control's log has to be written anew at the start.
        rm small/reserve
        fill "$(newest_group)/filler"
        ask cluster delete "$job"

        start_alone
        ask status --wait 2m
    "#);
}

#[test]
fn a_disk_that_runs_short_drops_only_its_own_copy_until_it_has_room() {
    run(r#"
        place node0 small
        up 5
        older=$(create in.qasm)
        group=$(newest_group)
        newer=$(create in.qasm)
        ask cluster delete "$older"
        ask cluster delete "$newer"
        ask status --wait 1m
        test -d "$group"

        head -c 19M /dev/zero > "$group/filler"
        soon 'ask status | grep "node0 lacks the room.*$older" && ! test -d "$group"'
        ask status --wait 1m
        test "$(ls small/groups | wc -l) $(ls D/node1/data/groups | wc -l)" = "1 2"
        ask cluster undelete "$older"
        ask status --wait 1m
        test -s "$group/log"

        head -c 19M /dev/zero > small/filler
        soon 'test "$(ls small/groups | wc -l)" = 1'
        rm small/filler
        soon 'test "$(ls small/groups | wc -l)" = 2'
        ask cluster undelete "$newer"
        ask status --wait 1m
    "#);
}

#[test]
fn a_deleted_job_is_purged_early_once_most_disks_run_short_and_status_says_so() {
    run(r#"
        mount_small second
        place node0 small
        place node1 second
        up 3
        job=$(create in.qasm)
        group=$(newest_group)
        ask cluster delete "$job"
        ask status --wait 1m

        head -c 19M /dev/zero > small/filler
        sleep 2
        test -d "$group"
        head -c 19M /dev/zero > second/filler
        soon 'ask status | grep -E "node[01], node[01] ran short of room.*$job" && ! test -d "$group"'
        ask cluster undelete "$job" 2>&1 | grep 'purged early, since node'
        ask status --wait 1m
    "#);
}

#[test]
fn disks_that_are_full_in_turn_purge_nothing() {
    run(r#"
        mount_small second
        place node0 small
        place node1 second
        up 3
        job=$(create in.qasm)
        ask cluster delete "$job"
        for pair in node0:small node1:second; do
            ask status --wait 1m
            crash "${pair%:*}"
            rm "${pair#*:}/reserve"
            fill "${pair#*:}/filler"
            "$0" node --threads 0 --name "${pair%:*}" --data "${pair#*:}" --cluster D/cluster.toml &
            alone="$alone $!"
            # Its replica has stopped by then, and is tried only now and then.
            sleep 8
            rm "${pair#*:}/filler"
        done
        ask status --wait 1m
        ask cluster undelete "$job"
    "#);
}

#[test]
fn nodes_that_restart_are_ready_though_a_short_disk_has_dropped_a_deleted_job() {
    run(r#"
        place node0 small
        up 5
        job=$(create in.qasm)
        group=$(newest_group)
        ask cluster delete "$job"
        ask status --wait 1m
        head -c 19M /dev/zero > small/filler
        soon '! test -d "$group"'
        ask status --wait 1m
        for node in 1 2 3 4; do crash "node$node"; done
        up 5
        ask status --wait 1m
    "#);
}

#[test]
fn a_node_with_no_inode_left_stays_up_and_comes_back_when_a_job_is_deleted() {
    run(r#"
        place node0 small
        up 5
        job=$(create in.qasm)
        ask status --wait 1m
        crash node0

        (cd "$(newest_group)" && touch $(seq 1000) 2> /dev/null) || true
        ask store create in.qasm
        start_alone
        await_no_space
        ask cluster delete "$job"
        ask status --wait 2m
    "#);
}

#[test]
fn a_wait_fails_while_a_disk_is_full_though_no_replica_has_stopped() {
    run(r#"
        place node0 small
        up 5
        fill small/filler
        for start in running restarted; do
            code=0
            ask status --wait 2s 2> said || code=$?
            test $code -eq 1
            grep 'node0 is full.*no space' said
            ask store create in.qasm
            crash node0
            up 5 || true
        done
        rm small/filler
        ask status --wait 1m
    "#);
}

#[test]
fn a_full_disk_of_an_earlier_release_is_upgraded() {
    run(r#"
        place node0 small
        up 5
        crash node0
        sed -i 's/format 6/format 2/' small/owner
        rm -f small/reserve
        fill small/filler

        start_alone
        await_full 1
        grep 'format 6' small/owner
    "#);
}

#[test]
fn a_node_catches_up_though_two_of_its_peers_are_nearly_full() {
    run(r#"
        for node in node0 node1; do
            place $node small/$node
        done
        up 5
        for node in node0 node1; do
            crash $node
            rm -f small/$node/reserve
        done
        fill_but 200K
        up 5 || true

        crash node2
        up 5 || true
        await_full 2
    "#);
}

#[test]
fn a_job_is_deleted_though_one_of_three_machines_is_nearly_full() {
    run(r#"
        place node0 small
        up 3
        job=$(create in.qasm)
        crash node0
        rm small/reserve
        fill_but 100K
        up 3 || true
        ask cluster delete "$job" --timeout 1m
    "#);
}

#[test]
fn jobs_begin_on_added_machines_and_are_deleted_though_all_voters_are_nearly_full() {
    run(r#"
        for node in 0 1 2 3 4; do
            place node$node small/node$node
        done
        up 5
        job=$(create in.qasm)
        "$0" cluster down --dir D
        rm small/node*/reserve
        fill_but 200K
        up 10 || true
        for more in $(seq 50); do
            if ask store create in.qasm --timeout 1m | grep 'node[0-4]'; then exit 1; fi
        done
        fill small/rest
        ask cluster delete "$job" --timeout 1m
    "#);
}

#[test]
fn jobs_begin_and_are_deleted_though_most_voters_are_nearly_full() {
    run(r#"
        for node in 0 1 2; do
            place node$node small/node$node
        done
        up 5
        job=$(create in.qasm)
        "$0" cluster down --dir D
        rm small/node*/reserve
        fill_but 200K
        up 10 || true
        for more in $(seq 50); do
            ask store create in.qasm --timeout 1m
        done
        fill small/rest
        ask cluster delete "$job" --timeout 1m

        rm small/filler
        ask store create in.qasm --timeout 1m
    "#);
}

#[test]
fn a_batch_that_full_disks_keep_out_of_the_store_names_them() {
    run(r#"
        for node in 0 1 2; do
            # On a shared disk, two that gave up their reserves would leave room for the third.
            mount_small small$node
            place node$node small$node/data
        done
        up 5
        "$0" cluster down --dir D
        for node in 0 1 2; do
            fill small$node/filler
        done
        "$0" cluster up --nodes 5 --threads 1 --dir D || true

        "$0" generate --gates 9000 --circuits 30 --out batch
        code=0
        ask optimize batch --time 6s --out out || code=$?
        test $code -eq 1
        test "$(grep -c '"fault": ".*no space' out/report.json)" -eq 30
    "#);
}

#[test]
fn repair_puts_no_seat_on_a_disk_that_is_nearly_full() {
    run(r#"
        "$0" cluster up --nodes 5 --threads 0 --repair-after 1s --dir D
        create in.qasm
        place node5 small
        up 7
        fill_but 600K
        await_full 1
        crash node3
        crash node4
        timeout 120 sh -c 'until test -n "$(ls D/node6/data/groups)"; do sleep 0.2; done'
        test -z "$(ls small/groups)"
        kill -0 "$(cat D/node5/pid)"
    "#);
}

/// Has five nodes finish a job, does `spoil` to the disk `$disk` of each while all are down, and starts so many `nodes`.
/// The result must be the same at once, and after all else that the nodes do.
fn expect_result_after(spoil: &str, nodes: usize) {
    run(&format!(
        r#"
        for node in 0 1 2 3 4; do
            mount_small small$node
            place node$node small$node/data
        done
        "$0" cluster up --nodes 5 --threads 1 --repair-after 1s --dir D
        "$0" generate --gates 2000 --circuits 2 --out batch
        job=$(ask submit batch --time 2m)
        await_gain "$job"
        ask stop "$job"
        ask wait "$job"
        ask fetch "$job" --out first
        ask status --wait 1m
        "$0" cluster down --dir D
        for disk in small?; do
            {spoil}
        done
        up {nodes} &
        until ask status > /dev/null; do kill -0 $!; done
        ask fetch "$job" --out early
        diff -r first early
        wait $! || true
        ask fetch "$job" --out late
        diff -r first late
    "#
    ));
}

#[test]
fn a_result_is_fetched_from_nodes_that_start_on_full_disks() {
    expect_result_after("fill $disk/filler", 5);
}

#[test]
fn a_result_is_fetched_from_nodes_that_start_on_full_disks_with_no_reserve() {
    expect_result_after("rm $disk/data/reserve; fill $disk/filler", 5);
}

#[test]
fn a_result_is_fetched_from_nodes_that_start_with_no_inode_left() {
    let use_up =
        "(mkdir $disk/filler && cd $disk/filler && touch $(seq 1000) 2> /dev/null) || true";
    expect_result_after(use_up, 5);
}

#[test]
fn a_result_is_fetched_from_full_disks_while_added_machines_take_their_seats() {
    expect_result_after("fill $disk/filler", 10);
}

/// Five nodes that have gained on a running job, and have started again on full disks.
const FULL_IN_A_JOB: &str = r#"
    for node in 0 1 2 3 4; do
        mount_small small$node
        place node$node small$node/data
    done
    "$0" cluster up --nodes 5 --threads 0 --dir D
    "$0" cluster up --nodes 6 --threads 1 --dir D
    "$0" generate --gates 20000 --shape non-repeating --out a.qasm
    job=$(ask submit a.qasm --time 1h --regions 1)
    counts() { ask jobs "$job" --json | grep -m 2 -E '"two_qubit(_before)?"' | grep -oE '[0-9]+' | uniq | wc -l; }
    until test "$(counts)" -eq 2; do sleep 0.1; done
    "$0" cluster down --dir D
    for disk in small?; do
        rm $disk/data/reserve
        fill $disk/filler
    done
    for node in 0 1 2 3 4; do
        "$0" node --name node$node --threads 0 --cluster D/cluster.toml --data small$node/data &
        alone="$alone $!"
    done
    until test "$(ask status --json | grep -c '"error": ".*no space')" -ge 5; do sleep 0.1; done
    code=0
    ask fetch "$job" --out out --timeout 3s || code=$?
"#;

#[test]
fn a_fetch_of_a_running_job_names_the_full_disks_that_keep_its_best() {
    run(&format!(
        r#"{FULL_IN_A_JOB}
        test $code -eq 1
        grep '"fault": ".*no space' out/report.json
    "#
    ));
}

#[test]
#[should_panic(expected = "its gain waits for room")]
fn known_issue_a_running_jobs_best_cannot_be_read_from_full_disks() {
    run(&format!(
        r#"{FULL_IN_A_JOB}
        test $code -eq 0 || {{ echo its gain waits for room >&2; false; }}
    "#
    ));
}

/// The node has room to open its replica, and then copies more than fits.
#[test]
fn a_start_that_fills_the_disk_stays_up_and_its_job_can_be_deleted() {
    run(r#"
        place node0 small
        "$0" generate --gates 2M --shape non-repeating --out large.qasm
        up 4
        job=$(create large.qasm --timeout 2m)
        crash node0
        rm "$(newest_group)/log"
        fill_but 1200K

        start_alone 2> said
        await_no_space
        ask cluster delete "$job" --timeout 1m
        ask status --wait 2m
        if grep damaged said; then exit 1; fi
    "#);
}

/// Three nodes, one of which takes no new group, and a circuit for which 6 s are not ample.
const ONE_FULL_OF_THREE: &str = r#"
    place node0 small
    "$0" cluster up --nodes 3 --threads 1 --dir D
    # Its log of control can still grow, but a new group gets no inode.
    (mkdir small/filler && cd small/filler && touch $(seq 1000) 2> /dev/null) || true
    rm small/filler/1
    fill small/more && truncate -s -512K small/more
    "$0" generate --gates 100k --out large.qasm
"#;

/// It has too few gates for a late result to be given up.
#[test]
fn a_circuit_that_one_full_disk_of_three_keeps_out_is_written_with_that_fault() {
    run(&format!(
        r#"{ONE_FULL_OF_THREE}
        "$0" generate --gates 90k --out smaller.qasm
        code=0
        ask optimize smaller.qasm --time 6s --out out || code=$?
        test $code -eq 1
        grep '"fault": ".*no space' out/report.json
    "#
    ));
}

/// On a busy machine the bare result is given up, and the fault is that of a failure.
#[test]
fn a_short_batch_that_one_full_disk_of_three_keeps_out_names_it() {
    run(&format!(
        r#"{ONE_FULL_OF_THREE}
        code=0
        ask optimize large.qasm --time 6s --out out || code=$?
        test $code -eq 1
        grep -E '("fault": "|before it was written; its fault: ).*no space' out/report.json
    "#
    ));
}

#[test]
fn an_input_whose_result_is_not_written_names_its_fault_too() {
    run(&format!(
        r#"{ONE_FULL_OF_THREE}
        mkdir out && mount -t tmpfs -o size=512k out out
        code=0
        ask optimize large.qasm --time 6s --out out || code=$?
        test $code -eq 1
        grep '"error": ".*; its fault: .*node0.*no space' out/report.json
    "#
    ));
}
