//! What a node logs. A standard error that cannot be written changes nothing else.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Stdio;

use nix::sys::signal::{SIGTERM, kill};
use nix::unistd::Pid;

use super::{expect_success, wait};
use crate::harness::{Cluster, Node, Probe, eventually, regraft, succeed};

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn a_command_keeps_its_exit_code() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("hosts"), "a\nb\nc\n").unwrap();
    std::fs::write(dir.path().join("rules"), "nonsense").unwrap();
    for (words, code) in [
        ("cluster init --hosts hosts --dir D", 0),
        ("rules check rules", 1),
        ("status --cluster nowhere", 2),
    ] {
        let mut command = regraft();
        let command = command.current_dir(&dir).args(words.split(' '));
        let output = command.stderr(closed_pipe()).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}");
    }
}

#[test]
fn a_node_goes_on_and_copies_a_replica_afresh() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let mut saved = group.save(&group.cancellations(0..5));
    cluster.kill("node0");
    let mut command = cluster.node_command("node0");
    let _node = Node::spawn(command.env("REGRAFT_LOG", "debug").stderr(closed_pipe()));
    expect_success(wait(&cluster, "1m"));

    std::fs::remove_dir_all(group.folder("node0")).unwrap();
    saved.extend(group.save(&group.cancellations(5..10)));
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn a_node_whose_log_is_not_read_saves_and_heeds_a_signal() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(10);
    cluster.kill("node0");
    let (_reader, log) = std::io::pipe().unwrap();
    let mut filler = log.try_clone().unwrap();
    std::thread::spawn(move || filler.write_all(&vec![0; 4 << 20]));
    let mut command = cluster.node_command("node0");
    let mut node = Node::spawn(command.env("REGRAFT_LOG", "debug").stderr(log));
    expect_success(wait(&cluster, "1m"));
    group.expect_contents(&["node0"], &group.save(&group.cancellations(0..10)));

    kill(Pid::from_raw(node.0.id() as i32), SIGTERM).unwrap();
    eventually("the node ends", || node.0.try_wait().unwrap().is_some());
    assert!(node.0.wait().unwrap().success());
}

#[test]
fn by_default_the_log_names_a_jobs_start_takeover_repair_and_end() {
    let cluster = Cluster::searching_with(7, &["--repair-after=1s"]);
    let input = cluster.path("a.qasm");
    let generate = "generate --gates 20000 --shape non-repeating --out".split(' ');
    succeed(regraft().args(generate).arg(&input));
    let mut submit = cluster.command(&["submit", "--time=1h", "--id=j1", "--name=two\nlines"]);
    succeed(submit.arg(&input));
    let await_line = |words: &str| {
        let log = |it| std::fs::read_to_string(cluster.path(&format!("node{it}/log"))).unwrap();
        let line = format!("job j1 \"two\\nlines\"{words}");
        eventually(&line, || (0..7).any(|it| log(it).contains(&line)));
    };
    await_line(" has started");
    let probe = Probe::new(&cluster);
    eventually("it is searched", || {
        probe.circuits("j1").iter().any(|it| probe.is_searched(it))
    });
    let (job, status) = (
        succeed(&mut cluster.command(&["jobs", "j1", "--json"])),
        cluster.status(),
    );
    let job: serde_json::Value = serde_json::from_slice(&job.stdout).unwrap();
    let victims = [
        &job["details"][0]["owner"],
        &status["circuits"][0]["replicas"][0],
    ];
    let victims = BTreeSet::from(victims.map(|it| it.as_str().unwrap()));
    cluster.kill_all(&Vec::from_iter(victims));
    await_line(": takeover of \"a.qasm\" by node");
    await_line(": repair of \"a.qasm");
    succeed(&mut cluster.command(&["stop", "j1"]));
    await_line(" has ended");
}
