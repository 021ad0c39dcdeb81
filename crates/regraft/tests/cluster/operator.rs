//! The steps that the manual gives an operator, followed as they are written.

mod backup;
mod blackouts;
mod control;
mod creating;
mod damage;
mod examples;
mod forks;
mod founding;
mod full;
mod growing;
mod kubernetes;
mod local;
mod logging;
mod losses;
mod nightly;
mod readiness;
mod retiring;
mod slurm;
mod strangers;
mod undeleting;
mod vanishing;
mod workers;

use std::path::Path;
use std::process::{Command, Output};

use regraft_node::Member;
use serde_json::Value;

use crate::harness::{Cluster, Node, regraft, succeed};

fn file_of(cluster: &Cluster) -> regraft_node::Cluster {
    regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap()
}

/// Runs `cluster init` again, with the cluster's nodes as `edit` leaves them.
fn init(cluster: &Cluster, edit: impl FnOnce(&mut Vec<Member>)) -> Output {
    let mut members = file_of(cluster).members().to_vec();
    edit(&mut members);
    let word = |yes| if yes { "yes" } else { "no" };
    let line = |it: &Member| {
        let (machine, store, search) = (it.machine(), word(it.store), word(it.search));
        let (host, port, name) = (&it.host, it.port, &it.name);
        format!("{host}:{port} name={name} machine={machine} store={store} search={search}\n")
    };
    let hosts = cluster.path("hosts");
    std::fs::write(&hosts, String::from_iter(members.iter().map(line))).unwrap();
    let mut command = regraft();
    command.args(["cluster", "init", "--hosts"]).arg(hosts);
    command.arg("--dir").arg(cluster.path("")).output().unwrap()
}

/// Starts a node that only stores, at a new address and with no file edited.
fn join(cluster: &Cluster, name: &str, options: &[&str]) -> Node {
    let address = regraft_node::testing::reserved_address().to_string();
    Node::spawn(
        cluster
            .node_command(name)
            .args(["--address", &address])
            .args(options),
    )
}

/// One field of each row of a `table` of `status`.
fn column(cluster: &Cluster, table: &str, field: &str) -> Vec<String> {
    items(&cluster.status()[table])
        .iter()
        .map(|it| it[field].as_str().unwrap().into())
        .collect()
}

fn states(cluster: &Cluster) -> Vec<String> {
    column(cluster, "nodes", "state")
}

fn jobs(cluster: &Cluster) -> Vec<String> {
    column(cluster, "circuits", "job")
}

fn wait(cluster: &Cluster, time: &str) -> Output {
    let mut command = cluster.command(&["status", "--json", "--wait", time]);
    command.output().unwrap()
}

#[track_caller]
fn expect_success(output: Output) {
    assert!(output.status.success(), "{output:?}");
}

#[track_caller]
fn expect_failure(output: Output, code: i32, cause: &str) {
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(cause), "{said}");
}

fn items(array: &Value) -> &[Value] {
    array.as_array().unwrap()
}

fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").arg(from).arg(to));
}
