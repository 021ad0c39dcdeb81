//! The `store` commands on a healthy cluster.

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, exchange, regraft, succeed};

fn name(line: &Value) -> Value {
    exchange(regraft().args(["store", "id"]), std::slice::from_ref(line)).remove(0)
}

#[test]
fn a_child_is_neither_saved_nor_shown_before_its_parent() {
    let cluster = Cluster::new(5);
    let group = cluster.create("rz(pi/8) q[0]; rz(pi/4) q[0]; rz(0.5) q[0];");
    let merge = |angles, consumes| json!({"rule": "rz(a) 0; rz(b) 0 -> rz(a+b) 0", "angles": angles, "consumes": consumes});
    let parent = merge(["pi/8", "pi/4"], json!([group.gate(0), group.gate(1)]));
    let child = merge(
        ["3*pi/8", "0.5"],
        json!([name(&parent)["made"][0], group.gate(2)]),
    );
    assert_eq!(
        group.store("save", &[], std::slice::from_ref(&child))[0]["status"],
        "missing"
    );
    group.expect_contents(&group.replicas(), &[]);

    let saved = group.save(&[child, parent]);
    group.expect_contents(&group.replicas(), &saved);
    let listed = group.store("contents", &["--node", "node0"], &[]);
    assert_eq!(
        listed[1],
        json!({"id": saved[0]["id"], "parents": [saved[1]["id"]]})
    );
}

#[test]
fn a_diff_across_emptied_wires_consumes_their_placeholders() {
    let cluster = Cluster::new(5);
    let group = cluster.create("cx q[0],q[1]; h q[1]; h q[1]; x q[0]; x q[0]; cx q[0],q[1];");
    let inner = group.save(&[
        json!({"rule": "h 0; h 0 -> nothing", "consumes": [group.gate(1), group.gate(2)]}),
        json!({"rule": "x 0; x 0 -> nothing", "consumes": [group.gate(3), group.gate(4)]}),
    ]);
    let mut outer =
        json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": [group.gate(0), group.gate(5)]});
    assert_eq!(
        group.store("save", &[], std::slice::from_ref(&outer))[0]["status"],
        "invalid"
    );
    outer["placeholders"] = json!([
        {"id": inner[0]["placeholders"][0]["id"], "gate": 1, "port": 1},
        {"id": inner[1]["placeholders"][0]["id"], "gate": 1, "port": 0},
    ]);
    assert_eq!(
        group.save(&[outer])[0]["gain"],
        json!({"two_qubit": 2, "gates": 2})
    );
}

#[test]
fn replicas_agree_on_digests_merges_and_the_best() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(4);
    let saved = group.save(&group.cancellations(0..4));
    assert_eq!(group.save(&group.cancellations(0..1))[0]["duplicate"], true);
    let select = |two_qubit| json!({"parent": null, "number": 1, "added": [saved[0]["id"]], "cost": {"two_qubit": two_qubit, "gates": 6}});
    assert_eq!(
        group.store("save", &[], &[select(0)])[0]["status"],
        "invalid"
    );
    group.save(&[select(6)]);
    assert!(group.best()["cost"]["two_qubit"].as_i64().unwrap() <= 6);

    for action in ["digest", "merges"] {
        eventually("all replicas give one answer", || {
            let answers: Vec<_> = group
                .replicas()
                .iter()
                .map(|node| group.store(action, &["--node", node], &[]))
                .collect();
            answers
                .iter()
                .all(|answer| *answer == answers[0] && answer[0].get("error").is_none())
        });
    }
}

#[test]
fn a_bad_line_is_reported_and_the_rest_are_saved() {
    let cluster = Cluster::new(1);
    let group = cluster.create_pairs(1);
    let lines = [
        json!("text"),
        json!({"rule": "h 0 -> nothing", "consumes": [group.gate(0)]}),
        json!({"rule": "h 0; h 0 -> nothing", "consumes": ["root", "1"]}),
        json!({"rule": "h 0; h 0 -> nothing", "consumes": [group.gate(0), group.gate(1)]}),
        group.cancellations(0..1).remove(0),
    ];
    let answers = group.store("save", &[], &lines);
    let statuses: Vec<_> = answers.iter().map(|answer| &answer["status"]).collect();
    assert_eq!(
        statuses,
        ["malformed", "malformed", "malformed", "invalid", "saved"]
    );
}

#[test]
fn saved_diffs_are_selected_and_the_export_verifies() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    group.save(&group.cancellations(0..7));
    eventually("the best holds every diff", || {
        group.best()["cost"]["two_qubit"] == 6
    });

    let files = ["circuit.qasm", "best.qasm", "best.proof"].map(|name| cluster.path(name));
    let export = || {
        cluster
            .command(&["store", "export", group.field("group")])
            .args(&files)
            .output()
            .unwrap()
    };
    assert!(export().status.success());
    succeed(regraft().arg("verify").args(&files));
    assert_eq!(
        std::fs::read_to_string(&files[1])
            .unwrap()
            .matches("cx ")
            .count(),
        6
    );
    assert_eq!(export().status.code(), Some(2), "no file is written over");
}

#[test]
fn the_rules_that_the_manual_suggests_are_listed() {
    let manual = include_str!("../../../../docs/store-commands.md");
    let table = manual
        .split_once("| Rule | Use |")
        .unwrap()
        .1
        .split("\n\n")
        .next()
        .unwrap();
    let library = regraft_rules::Library::builtin();
    let listed: Vec<_> = library
        .rules()
        .iter()
        .map(|rule| rule.display(library.gate_set()).to_string())
        .collect();
    let suggested: Vec<_> = table.split('`').skip(1).step_by(2).collect();
    assert!(!suggested.is_empty());
    for rule in suggested {
        assert!(listed.iter().any(|text| text == rule), "{rule}");
    }
}

#[test]
fn each_line_has_an_outcome_though_its_group_cannot_be_looked_up() {
    let cluster = Cluster::new(3);
    let (group, gone) = (cluster.create_pairs(2), cluster.create_pairs(2));
    let statuses = |name: &str, timeout| {
        let mut command = cluster.command(&["store", "save", name, "--timeout", timeout]);
        let answers = exchange(&mut command, &group.cancellations(0..2));
        Vec::from_iter(answers.iter().map(|it| it["status"].clone()))
    };
    let [id, gone_id] = [&group, &gone].map(|it| it.field("group").split_once('@').unwrap().0);
    succeed(&mut cluster.command(&["cluster", "delete", gone.field("job")]));
    assert_eq!(statuses(gone_id, "30s"), ["deleted"; 2]);
    assert!(cluster.down().status.success());
    for name in [id, group.field("group")] {
        assert_eq!(statuses(name, "1s"), ["unknown"; 2]);
    }
}

#[test]
fn a_line_that_is_too_long_is_malformed_and_the_others_are_saved() {
    let cluster = Cluster::new(1);
    let group = cluster.create_pairs(2);
    let mut lines = group.cancellations(0..2);
    lines.insert(1, "x".repeat(17 << 20).into());
    let answers = group.store("save", &[], &lines);
    let outcomes = Vec::from_iter(answers.iter().map(|it| it["status"].clone()));
    assert_eq!(outcomes, ["saved", "malformed", "saved"]);
}
