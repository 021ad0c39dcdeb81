//! Disks that do not show what they have lost while a job was deleted, as after a backup of 0.2.0 is put back.

use super::*;

#[test]
fn a_deleted_job_that_three_disks_lack_comes_back_stale_without_their_marks() {
    let mut old = Old::unpack_with("deletions-bfebd4b7", AS_ORIGINALS).repairing_soon();
    for node in old.names() {
        fs::remove_file(old.cluster.path(&node).join("data/inputs")).unwrap();
    }
    old.start();
    let id = old.read("jobs/thinned");
    succeed(&mut old.command(&format!("cluster undelete {id}")));
    old.jobs.insert("thinned".into(), id);
    eventually("it is on five nodes", || old.holders("thinned") == 5);
    old.await_repair();
    let best = format!("store best {}", old.read("thinned.group"));
    let best = exchange(&mut old.command(&best), &[]).remove(0);
    assert_eq!(
        (&best["cost"]["two_qubit"], &best["stale"]),
        (&json!(2), &json!(true))
    );
}
