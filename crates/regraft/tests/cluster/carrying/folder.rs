//! The rule for what a result may replace holds whoever has made that result.

use std::fs;
use std::io::Write;
use std::process::{Command, Output};

use super::faults::{circuit, last_night, result, tonight};
use crate::harness::{AMPLE_TIME, Cluster, regraft, succeed};
use crate::jobs::submitted::{Submitted, contents};

const PLAIN: [&str; 4] = ["a.proof", "a.qasm", "report.html", "report.json"];

fn run(cluster: &Cluster, mut command: Command) -> Output {
    succeed(command.current_dir(cluster.path("")))
}

fn names(cluster: &Cluster) -> Vec<String> {
    contents(&cluster.path("out")).into_keys().collect()
}

/// What a local night that hardly searches carries from `out`.
fn carried_locally(cluster: &Cluster) -> i64 {
    let mut command = regraft();
    command.args(["optimize", "a.qasm", "--out=out", "--from=out", "--tries=0"]);
    run(cluster, command);
    result(cluster, "out")["carried"].as_i64().unwrap()
}

/// Has `a.qasm` finished with these `options`, and fetches it into `out`.
fn submit_and_fetch(cluster: &Cluster, options: &[&str]) {
    fetch_after(cluster, options, |job| drop(job.run("wait")));
}

/// The same for a job that is left to `end`.
fn fetch_after(cluster: &Cluster, options: &[&str], end: impl FnOnce(&Submitted)) {
    let printed = run(
        cluster,
        cluster.command(&[&["submit", "a.qasm"], options].concat()),
    )
    .stdout;
    let job = Submitted::named(cluster, str::from_utf8(&printed).unwrap().trim_end());
    end(&job);
    let mut fetch = cluster.command(&["fetch", &job.id, "--out=out"]);
    let fetched = fetch.current_dir(cluster.path("")).output().unwrap();
    assert!(matches!(fetched.status.code(), Some(0 | 1)), "{fetched:?}");
}

#[test]
fn good_nights_on_a_cluster_leave_no_copies_and_remove_those_of_a_bad_one() {
    let cluster = Cluster::searching(3);
    let edited = last_night(&cluster, 20);
    fs::write(cluster.path("a.qasm"), edited).unwrap();
    let mut bad = regraft();
    bad.args(["optimize", "a.qasm", "--out=out", "--tries=0"]);
    run(&cluster, bad);
    assert!(cluster.path("out/a.proof.uncarried-1").exists());
    for (blocks, from) in [
        (21, "--from=out"),
        (22, "--from=out"),
        (23, "--from=latest"),
        (24, "--seed=1"),
    ] {
        fs::write(cluster.path("a.qasm"), circuit(blocks)).unwrap();
        run(
            &cluster,
            cluster.command(&["optimize", "a.qasm", "--out=out", "--time=1m", from]),
        );
        let carried = if blocks < 24 { 2 * (blocks - 1) } else { 0 };
        assert_eq!(result(&cluster, "out")["carried"], carried);
        assert_eq!(names(&cluster), PLAIN, "{blocks}");
    }
}

#[test]
fn a_client_that_is_cut_off_and_cannot_carry_leaves_the_gain_to_the_next_night() {
    let cluster = Cluster::new(3);
    let (edited, input) = (last_night(&cluster, 20), cluster.path("a.qasm"));
    fs::remove_file(&input).unwrap();
    nix::unistd::mkfifo(&input, nix::sys::stat::Mode::S_IRWXU).unwrap();
    // No run in this library can read last night's proof.
    let (mut client, log, _) = tonight(&cluster, &["--time=8s", "--rules=rz-sx-x-cz"]);
    cluster.kill_all(&["node0", "node1", "node2"]);
    // Only a file can be read again in the gates of that proof, to judge it.
    let mut pipe = fs::File::options().write(true).open(&input).unwrap();
    fs::write(cluster.path("edited"), &edited).unwrap();
    fs::rename(cluster.path("edited"), &input).unwrap();
    pipe.write_all(edited.as_bytes()).unwrap();
    drop(pipe);
    let log = Vec::from_iter(log);
    assert_eq!(client.0.wait().unwrap().code(), Some(1), "{log:?}");
    assert_eq!(result(&cluster, "out")["after"]["two_qubit"], 40, "{log:?}");
    assert_eq!(carried_locally(&cluster), 40);
}

#[test]
fn a_fetch_keeps_the_gain_that_its_result_lacks_until_one_has_it() {
    // Nothing searches here.
    let cluster = Cluster::new(3);
    let edited = last_night(&cluster, 20);
    fs::write(cluster.path("a.qasm"), &edited).unwrap();
    fetch_after(&cluster, &["--time=10m"], |job| drop(job.run("stop")));
    assert_eq!(result(&cluster, "out")["after"]["two_qubit"], 40);
    assert!(cluster.path("out/a.proof.uncarried-1").exists());

    fs::write(cluster.path("a.qasm"), edited + "x q[1];\n").unwrap();
    fetch_after(&cluster, &[AMPLE_TIME, "--from=out"], |job| {
        job.improves_on(1);
        job.run("stop");
    });
    assert_eq!(result(&cluster, "out")["carried"], 40);
    assert_eq!(names(&cluster), PLAIN);
}

#[test]
fn a_clusters_result_takes_the_place_of_an_edited_one_only_once_that_is_copied() {
    let cluster = Cluster::searching(3);
    last_night(&cluster, 20);
    for copy in 1..=2 {
        let edited =
            fs::read_to_string(cluster.path("out/a.qasm")).unwrap() + "// checked on the device\n";
        fs::write(cluster.path("out/a.qasm"), &edited).unwrap();
        match copy {
            1 => drop(run(
                &cluster,
                cluster.command(&["optimize", "a.qasm", "--out=out", "--time=1m"]),
            )),
            _ => submit_and_fetch(&cluster, &["--time=1m"]),
        }
        let kept = fs::read_to_string(cluster.path(&format!("out/a.qasm.unproved-{copy}")));
        assert_eq!(kept.unwrap(), edited);
    }
}

/// A file stands for the kernel's count of kills for memory.
#[test]
#[cfg(target_os = "linux")]
fn a_clusters_client_that_is_killed_for_memory_reports_its_job_and_what_it_has_written() {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;

    let cluster = Cluster::searching(3);
    fs::write(cluster.path("a.qasm"), circuit(20)).unwrap();
    nix::unistd::mkfifo(&cluster.path("b.qasm"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    fs::write(cluster.path("vmstat"), "oom_kill 0\n").unwrap();
    let script = "mount --bind vmstat /proc/vmstat; exec \"$0\" optimize a.qasm b.qasm --out out --cluster cluster.toml";
    let mut command = Command::new("unshare");
    command.args(["-Urm", "sh", "-ec", script, env!("CARGO_BIN_EXE_regraft")]);
    command
        .env("REGRAFT_LOG", "regraft_client::journal=debug")
        .current_dir(cluster.path(""));
    let mut client =
        crate::harness::Node::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
    let mut log = BufReader::new(client.0.stderr.as_mut().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("it has finished")));
    fs::write(cluster.path("vmstat"), "oom_kill 1\n").unwrap();
    client.0.kill().unwrap();
    client.output();
    assert_eq!(result(&cluster, "out")["after"]["two_qubit"], 0);
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(cluster.path("out/report.json")).unwrap()).unwrap();
    assert!(
        report["job"].is_string() && report["failures"][0]["name"] == "b.qasm",
        "{report}"
    );
}
