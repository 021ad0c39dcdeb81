//! Clusters that 06930d9e has left with whole logs and silent groups. `make-stranded` says how.

use super::*;

fn opens_whole(fixture: &str) {
    let mut old = Old::unpack(&format!("{fixture}-06930d9e"));
    old.start();
    old.check("finished", "finished");
    let group = crate::harness::Group::of(&old.cluster, old.json("created.json"));
    let (lines, status) = (old.read("saved.json"), old.status());
    let mut saved = Vec::from_iter(lines.lines().map(|it| serde_json::from_str(it).unwrap()));
    assert_eq!(saved.len(), 5);
    saved.extend(group.save(&group.cancellations(5..6)));
    let mut rows = status["circuits"].as_array().unwrap().iter();
    let row = rows.find(|it| it["job"] == group.created["job"]).unwrap();
    group.expect_contents(&strings(&row["replicas"]), &saved);
    eventually("the best is fresh, and has all six diffs", || {
        let best = group.best();
        best["stale"] == false && best["cost"]["gates"] == 8
    });
}

#[test]
fn folders_that_have_replaced_themselves_open_whole() {
    opens_whole("replaced");
}

#[test]
fn folders_that_were_recovered_while_full_open_whole() {
    opens_whole("recovered");
}

#[test]
fn a_group_that_only_its_former_holders_have_opens_whole() {
    opens_whole("moved");
}
