//! An upgrade that was undone on all machines but one, and is then made again.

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
