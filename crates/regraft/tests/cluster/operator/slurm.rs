//! The example script for Slurm, run with stand-ins for Slurm's commands.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use super::examples::{PROGRAM, example};
use crate::harness::{regraft, succeed};

/// Starts a task for each machine of `--nodelist` or the allocation, but for `m0`, which is dead.
const SRUN: &str = r#"
names=$(seq -s, -f m%g 0 $((SLURM_JOB_NUM_NODES - 1)))
while [ "$1" != bash ]; do
    case $1 in --nodelist) names=$2 ;; --task-epilog) epilog=$2 ;; esac
    shift
done
for name in ${names//,/ }; do
    export SLURMD_NODENAME=$name
    [ "$name" = m0 ] || { env --default-signal=INT "$@" & echo $! >>tasks; wait; "$epilog"; } &
done
wait
"#;

#[test]
fn the_slurm_script_goes_on_without_a_machine_that_never_starts_and_cleans_up() {
    run_slurm_script(4);
}

#[test]
fn the_slurm_script_goes_on_without_a_machine_that_dies_in_its_second_start() {
    // Each start fails, unless two thirds of its machines live. One machine is left, or a cluster of three.
    for (count, first, later) in [(4, "m2", "m3"), (8, "m[23]", "m[45]")] {
        let dir = tempfile::tempdir().unwrap();
        let mut batch = slurm_script(dir.path(), count, "10s");
        let output = (batch.envs([("DIES_FIRST", first), ("DIES_LATER", later)]))
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(said.matches("starting again").count(), 2, "{said}");
        expect_only_a_result(dir.path());
    }
}

#[test]
fn the_slurm_scripts_first_machine_searches_if_it_is_left_alone() {
    run_slurm_script(2);
}

#[test]
fn the_slurm_script_refuses_a_time_that_its_allocation_lacks() {
    let dir = tempfile::tempdir().unwrap();
    let output = slurm_script(dir.path(), 2, "1h08m").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("give sbatch --time 73"), "{said}");
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn slurms_early_signal_has_the_client_write_while_the_nodes_run() {
    expect_a_final_result_after("kill -USR1 $PPID");
}

#[test]
fn a_cancelled_slurm_job_keeps_its_nodes_until_the_client_has_written() {
    expect_a_final_result_after("kill -TERM $(cat tasks) $PPID");
}

#[test]
fn slurms_early_signal_gives_a_result_before_the_nodes_have_started() {
    let dir = tempfile::tempdir().unwrap();
    let mut batch = slurm_script(dir.path(), 4, "20m");
    batch.envs([("WARN_AT_START", "yes"), ("REGRAFT_START_TIME", "10m")]);
    let output = batch.output().unwrap();
    assert_eq!(output.status.code(), Some(130), "{output:?}");
    expect_only_a_result(dir.path());
}

#[test]
fn slurms_early_signal_gives_a_result_during_squeue_and_as_the_client_starts() {
    for moment in ["WARN_IN_SQUEUE", "WARN_AT_CLIENT"] {
        let dir = tempfile::tempdir().unwrap();
        let mut batch = slurm_script(dir.path(), 2, "20m");
        let output = batch.env(moment, "yes").output().unwrap();
        assert_eq!(output.status.code(), Some(130), "{output:?}");
        expect_only_a_result(dir.path());
    }
}

fn expect_a_final_result_after(signals: &str) {
    let dir = tempfile::tempdir().unwrap();
    let mut batch = slurm_script(dir.path(), 4, "20m");
    let output = batch.env("SIGNALS", signals).output().unwrap();
    assert_eq!(output.status.code(), Some(130), "{output:?}");
    let report = std::fs::read(dir.path().join("out/report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let circuit = &report["circuits"][0];
    assert_eq!(circuit["stopped"], "interrupted");
    assert_eq!(circuit["stale"], false);
    expect_only_a_result(dir.path());
}

/// Runs `SIGNALS` once the job has begun. There `$PPID` is the script. With `WARN_AT_START`, that gets Slurm's
/// early signal once three nodes have been started. Machines that match `DIES_FIRST` are dead like `m0`,
/// and those that match `DIES_LATER` are from the second start on.
const REGRAFT: &str = r#"
if [ "$1" = status ] && [ -n "$WARN_AT_START" ]; then
    until [ "$(wc -l <tasks)" = 3 ]; do sleep 0.1; done; kill -USR1 $PPID
fi
if [ "$1 $3" = "optimize --cluster" ] && [ -n "$WARN_AT_CLIENT" ]; then
    kill -USR1 $PPID; exec sleep 600
fi
[ "$1 $3" != "optimize --time" ] || set -- "$@" --threads 1
case "$1 $SLURMD_NODENAME $REGRAFT_DATA" in "node "$DIES_FIRST" "* | "node "$DIES_LATER" "*again) exit 1 ;; esac
[ "$1" != node ] || set -- "$@" --threads 1
if [ "$1" = optimize ] && [ -n "$SIGNALS" ]; then
    { until "$PROGRAM" status --cluster "$4" | grep -q adder; do sleep 0.1; done; eval "$SIGNALS"; } &
fi
exec "$PROGRAM" "$@"
"#;

fn run_slurm_script(count: usize) {
    let dir = tempfile::tempdir().unwrap();
    succeed(&mut slurm_script(dir.path(), count, "10s"));
    expect_only_a_result(dir.path());
}

/// On so many machines, of which `m0` never starts and `m1` runs the script.
fn slurm_script(dir: &Path, count: usize, time: &str) -> Command {
    let path = |name| dir.join(name);
    let machines = (0..count).map(|number| {
        let address = regraft_node::testing::reserved_address();
        format!("echo NodeName=m{number} CPUTot=1 NodeAddr={address} State=ALLOCATED\n")
    });
    for folder in ["bin", "tmp"] {
        std::fs::create_dir(path(folder)).unwrap();
    }
    for (name, script) in [
        ("scontrol", &*String::from_iter(machines)),
        ("srun", SRUN),
        ("scancel", "xargs kill -s $2 <tasks; rm tasks"),
        (
            "squeue",
            r#"[ -z "$WARN_IN_SQUEUE" ] || kill -USR1 $PPID; echo 24:58"#,
        ),
        ("regraft", REGRAFT),
    ] {
        let file = path("bin").join(name);
        std::fs::write(&file, format!("#!/bin/bash\n{script}")).unwrap();
        std::fs::set_permissions(file, PermissionsExt::from_mode(0o755)).unwrap();
    }
    let search = format!(
        "{}:{}",
        path("bin").display(),
        std::env::var("PATH").unwrap()
    );
    let mut batch = Command::new("bash");
    batch.arg(example("slurm/optimize.sbatch"));
    batch.arg(example("adder.qasm")).args(["out", time]);
    batch.current_dir(dir).env("TMPDIR", path("tmp")).envs([
        ("PATH", &*search),
        ("PROGRAM", PROGRAM),
        ("REGRAFT_START_TIME", "10s"),
        ("SLURM_JOB_ID", "1"),
        ("SLURM_JOB_NODELIST", &format!("m[0-{}]", count - 1)),
        ("SLURM_JOB_NUM_NODES", &count.to_string()),
        ("SLURMD_NODENAME", "m1"),
    ]);
    batch
}

fn expect_only_a_result(dir: &Path) {
    let path = |name| dir.join(name);
    let mut verify = regraft();
    verify.arg("verify").arg(example("adder.qasm"));
    succeed(verify.args([path("out/adder.qasm"), path("out/adder.proof")]));
    assert_eq!(path("tmp").read_dir().unwrap().count(), 0);
    assert_eq!(dir.read_dir().unwrap().count(), 3);
}
