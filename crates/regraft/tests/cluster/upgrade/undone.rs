//! An upgrade that was undone on some machines, and is then made again.

use std::fs;
use std::process::Command;

use super::Old;
use crate::harness::{eventually, succeed};

#[test]
fn one_folder_that_kept_the_upgrade_does_not_bring_its_deletion_to_the_others() {
    let mut old = Old::unpack("night-d82d189");
    let upgraded = old.catalogue().remove(0);
    let others = Vec::from_iter(old.names().into_iter().filter(|it| *it != upgraded));
    fs::create_dir(old.cluster.path("backup")).unwrap();
    for node in &others {
        let mut copy = Command::new("cp");
        copy.args(["-a", &format!("{node}/data"), &format!("backup/{node}")]);
        succeed(copy.current_dir(old.cluster.path("")));
    }
    old.start();
    succeed(&mut old.command(&format!("cluster delete {}", old.jobs["killed"])));
    old.nodes.clear();
    old.restore("backup");

    old.start_without(&others);
    eventually("the upgraded node answers", || !old.status().is_null());
    old.start_without(&[]);
    let advice = || old.status()["advice"].to_string();
    eventually("status names the trouble", || {
        advice().contains("an upgrade was undone")
    });
    assert!(!advice().contains("cluster recover"));
    let refusal = old.command("cluster recover").output().unwrap();
    let said = String::from_utf8_lossy(&refusal.stderr);
    assert!(
        !refusal.status.success() && said.contains(&format!("Stop {upgraded} to go on")),
        "{refusal:?}"
    );

    old.nodes.remove(&upgraded);
    succeed(&mut old.command("cluster recover"));
    let folder = |name| old.cluster.path(&upgraded).join(name);
    fs::rename(folder("data"), folder("given-up")).unwrap();
    old.start();
    old.check_all();
}

/// The cluster of the fixture, upgraded, in which `first` is then deleted. Its jobs are those of the other history.
fn upgraded_once() -> Old {
    let mut old = Old::unpack("back-bfebd4b7");
    old.start();
    succeed(&mut old.command(&format!("cluster delete {}", old.jobs["first"])));
    assert!(old.listed_jobs().is_empty());
    old.jobs
        .retain(|job, _| job != "dropped" && job != "regretted");
    old
}

#[test]
fn a_minority_that_has_gone_back_brings_its_new_jobs_and_those_that_it_went_back_for() {
    let mut old = upgraded_once();
    old.nodes.clear();
    old.restore("back");
    old.start();
    old.check_all();
    old.expect_deleted("dropped");
    old.expect_deleted("regretted");
    assert_eq!(old.holders("created"), 5);
    assert!(old.undelete("regretted").status.success());
    old.start();
    old.check_all();

    let id = old.jobs.remove("second").unwrap();
    succeed(&mut old.command(&format!("cluster delete {id}")));
    old.nodes.clear();
    old.start();
    old.check_all();
}

#[test]
fn folders_that_have_gone_back_may_come_in_turn_and_the_first_says_whom_it_waits_for() {
    let mut old = upgraded_once();
    let late = super::names_in(&old.cluster.path("back"));
    old.nodes.retain(|name, _| !late.contains(name));
    old.restore("back");
    old.start_without(&late[1..]);
    eventually("it waits", || {
        old.status()
            .to_string()
            .contains("may have the last entries")
    });
    assert!(old.listed_jobs().is_empty());
    assert!(
        old.status()["advice"]
            .to_string()
            .contains(&old.jobs["first"])
    );

    old.start_without(&late[2..]);
    eventually("the new job is listed", || {
        old.listed_jobs().contains(&old.jobs["second"])
    });
    old.expect_deleted("first");
    old.start();
    old.check_all();
}
