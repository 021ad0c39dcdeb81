//! The example units and scripts, run with stand-ins for systemd and Slurm.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::items;
use crate::harness::{Cluster, Node, eventually, regraft, succeed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_regraft");

fn example(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../examples")
        .join(name)
}

#[test]
fn the_nightly_unit_deletes_the_job_of_a_killed_client_and_no_other() {
    let cluster = Cluster::new(3);
    let other = cluster.create_pairs(1);
    let unit = std::fs::read_to_string(example("systemd/regraft-nightly.service")).unwrap();
    let unit = (unit.replace("/usr/local/bin/regraft", PROGRAM))
        .replace("/etc/regraft/", "../")
        .replace("/srv/circuits", "../adder.qasm")
        .replace("--time 20m", "--time 10s")
        .replace("--keep 30h", "--keep 1s");
    std::fs::copy(example("adder.qasm"), cluster.path("adder.qasm")).unwrap();
    std::fs::create_dir(cluster.path("state")).unwrap();
    let command = |key| {
        let line = unit.lines().find_map(|line| line.strip_prefix(key));
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("exec {}", line.unwrap()));
        shell.current_dir(cluster.path("state"));
        shell
    };
    let circuits = || items(&cluster.status()["circuits"]).to_vec();

    let client = Node::spawn(&mut command("ExecStart="));
    eventually("the night's job is there", || circuits().len() == 2);
    drop(client);
    eventually("it goes", || circuits().len() < 2);
    let jobs = Vec::from_iter(circuits().iter().map(|it| it["job"].clone()));
    assert_eq!(jobs, [other.field("job")]);
}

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

/// Runs `SIGNALS` once the job has begun. There `$PPID` is the script.
const REGRAFT: &str = r#"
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
fn slurm_script(dir: &std::path::Path, count: usize, time: &str) -> Command {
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
        ("squeue", "echo 24:58"),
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

fn expect_only_a_result(dir: &std::path::Path) {
    let path = |name| dir.join(name);
    let mut verify = regraft();
    verify.arg("verify").arg(example("adder.qasm"));
    succeed(verify.args([path("out/adder.qasm"), path("out/adder.proof")]));
    assert_eq!(path("tmp").read_dir().unwrap().count(), 0);
    assert_eq!(dir.read_dir().unwrap().count(), 3);
}

#[test]
fn the_node_unit_runs_with_the_files_that_it_says_to_install_and_again_after_a_kill() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    cluster.destroy("node0");
    let unit = std::fs::read_to_string(example("systemd/regraft-node.service")).unwrap();
    let root = cluster.path("machine");
    let installs = unit.lines().filter(|line| line.contains("install -o"));
    for words in installs.map(|line| Vec::from_iter(line.split(' '))) {
        let folder = root.join(words[words.len() - 1].trim_start_matches('/'));
        std::fs::create_dir_all(&folder).unwrap();
        for file in words.iter().filter(|word| word.contains('.')) {
            super::copy(&cluster.path(file), &folder);
        }
    }
    let setting = |key| unit.lines().find_map(|it| it.strip_prefix(key)).unwrap();
    // The one folder that the unit may write to.
    let state = root.join("var/lib").join(setting("StateDirectory="));
    std::fs::create_dir_all(&state).unwrap();
    let line = setting("ExecStart=/usr/local/bin/regraft ").replace("%H", "node0");
    let line = line.replace(" /", " ./");
    for pair in 0..2 {
        let mut command = regraft();
        command.args(line.split(' ')).arg("--threads=0");
        let _node = Node::spawn(command.current_dir(&root));
        saved.splice(pair.., group.save(&group.cancellations(pair..pair + 1)));
        group.expect_contents(&["node0"], &saved);
    }
    assert!(state.join("groups").exists());
}
