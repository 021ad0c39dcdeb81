//! Which notes of fetched results count, around the end of a job.

use std::process::Stdio;

use regraft_circuit::Cost;
use regraft_job::announcement::{Announcement, WrittenBest};
use regraft_store::Wire;
use tokio::runtime::Runtime;

use super::*;
use crate::freshness::records::connect;
use crate::harness::strings;

fn announce(stored: &Stored, note: Announcement) {
    Runtime::new().unwrap().block_on(async {
        let (client, note) = (connect(&stored.cluster), note.to_bytes().into());
        client.announce(&stored.job, note).await.unwrap();
    });
}

#[test]
fn a_note_that_comes_after_a_final_result_does_not_beat_it() {
    let mut stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    let selection = Runtime::new().unwrap().block_on(async {
        let client = connect(&stored.cluster);
        client.read_catalogue().await.unwrap();
        let spec = client.catalogue().borrow().jobs()[&stored.job].circuits[0]
            .spec
            .clone();
        (
            spec.id,
            client.read_best(&spec, None).await.unwrap().rank.unwrap(),
        )
    });
    stored.save_gain_that_is_spelt_dearer();
    let last = stored.end();
    // As a fetch does that was held up after it had read the first gain.
    let late = WrittenBest {
        name: "a.qasm".into(),
        round: None,
        selections: vec![selection],
        cost: Cost::new(last[0], last[1] - 1),
    };
    announce(&stored, Announcement::Written(late));
    assert_eq!(stored.fetch(&[], "later"), last);
}

#[test]
fn a_closed_job_whose_group_is_open_gets_no_dearer() {
    let mut stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    stored.client.0.kill().unwrap();
    // As a client does that is interrupted while it is cut off from the group.
    announce(&stored, Announcement::Closed);
    let earlier = stored.fetch(&[], "early");
    stored.save_gain_that_is_spelt_dearer();
    assert_eq!(stored.fetch(&[], "late"), earlier);
}

#[test]
fn an_export_that_begins_in_an_outage_is_no_dearer_or_else_stale() {
    let mut stored = Stored::on(Cluster::new(5), TEXT, ECR, "all");
    stored.save_first_gain();
    let earlier = stored.fetch(&[], "early");
    stored.save_gain_that_is_spelt_dearer();
    stored.end();
    let cluster = &stored.cluster;
    // A group that is named with its nodes is not looked up first.
    let nodes = strings(&cluster.status()["circuits"][0]["replicas"]).join(",");
    let group = format!("{}@{nodes}", stored.group);
    assert!(cluster.down().status.success());
    let mut export = cluster.command(&["store", "export", &group, "--timeout=1m"]);
    export.args(["a.qasm", "b.qasm", "b.proof"].map(|it| cluster.path(it)));
    let export = export.stdout(Stdio::piped()).spawn().unwrap();
    cluster.up(5);
    let line: Value = serde_json::from_slice(&export.wait_with_output().unwrap().stdout).unwrap();
    assert!(
        line["stale"] == true || cost(&line["cost"]) == earlier,
        "{line}"
    );
}
