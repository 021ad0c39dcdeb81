//! The best does not depend on when an extractor began.

mod partition;

use std::process::Command;

use nix::sys::signal::Signal;
use regraft_node::Host;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, Group, eventually, succeed};

/// The cost that one read gives, which must be fresh.
fn patient_best(group: &Group) -> Value {
    let mut best = group.store("best", &["--timeout=1m"], &[]).remove(0);
    assert_eq!(best["stale"], false);
    best["cost"].take()
}

#[test]
fn a_better_rival_of_a_chosen_diff_wins_after_a_restart() {
    let cluster = Cluster::new(5);
    let group =
        cluster.create("cx q[0],q[1]; rz(1) q[0]; rz(2) q[0]; x q[0]; x q[0]; cx q[0],q[1];");
    let cost = || group.best()["cost"].clone();
    let merge = json!({"rule": "rz(a) 0; rz(b) 0 -> rz(a+b) 0", "angles": ["1", "2"], "consumes": [group.gate(1), group.gate(2)]});
    group.save(&[merge]);
    eventually("the merge is chosen", || cost()["gates"] == 5);
    assert!(cluster.down().status.success());
    cluster.up(5);

    // Both rotations pass the first cx, which then meets the second once the x have gone.
    let pass = |cx: String, rz: usize| {
        let line = json!({"rule": "cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1", "angles": [rz.to_string()], "consumes": [cx, group.gate(rz)]});
        let saved = group.save(&[line]).remove(0);
        saved["made"][1].as_str().unwrap().to_owned()
    };
    let cx = pass(pass(group.gate(0), 1), 2);
    let gone = group.save(&[
        json!({"rule": "x 0; x 0 -> nothing", "consumes": [group.gate(3), group.gate(4)]}),
    ]);
    let placeholders = json!([{"id": gone[0]["placeholders"][0]["id"], "gate": 1, "port": 0}]);
    group.save(&[json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": [cx, group.gate(5)], "placeholders": placeholders})]);
    assert_eq!(patient_best(&group), json!({"two_qubit": 0, "gates": 2}));
}

#[test]
fn the_first_read_of_an_old_group_after_a_start_has_its_last_diffs() {
    let cluster = Cluster::new(1);
    cluster.kill("node0");
    // A node with no extractor stands for one that stops between a save and its selection.
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let (runtime, data) = (Runtime::new().unwrap(), cluster.path("node0/data"));
    let start = async { Host::start(&file, &"node0".parse().unwrap(), &data) };
    let host = runtime.block_on(start).unwrap();
    let group = cluster.create_pairs(1);
    let mut save = group.store("save", &[], &group.cancellations(0..1));
    assert_eq!(save.remove(0)["status"], "saved");
    (0..17).for_each(|_| _ = cluster.create_pairs(1));
    host.shut_down();
    drop((runtime, host));
    // This process may keep the folder's lock, so the next node gets a copy.
    let locked = cluster.path("locked");
    std::fs::rename(&data, &locked).unwrap();
    succeed(Command::new("cp").arg("-a").args([&locked, &data]));

    let _node = cluster.run("node0");
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    assert_eq!(patient_best(&group)["two_qubit"], 0);
}

#[test]
fn a_fresh_read_has_the_diffs_that_were_saved_while_the_extractor_was_paused() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    cluster.signal(group.replicas()[0], Signal::SIGSTOP);
    group.save(&group.cancellations(0..2));
    let cost = patient_best(&group);
    cluster.signal(group.replicas()[0], Signal::SIGCONT);
    assert_eq!(cost["two_qubit"], 0);
}
