//! Jobs that 0.3.0 has deleted, or has had back.

use std::time::{Duration, SystemTime};

use super::*;

const FIXTURE: &str = "deletions-bfebd4b7";

impl Old {
    pub(super) fn undelete(&mut self, job: &str) -> Output {
        let id = self.read(&format!("jobs/{job}"));
        let output = self
            .command(&format!("cluster undelete {id}"))
            .output()
            .unwrap();
        self.jobs
            .extend(output.status.success().then_some((job.into(), id)));
        output
    }

    /// The cluster of [`FIXTURE`], which must have only the jobs that were had back.
    pub(super) fn with_deletions(option: &str) -> Self {
        let mut old = Self::unpack_with(FIXTURE, option);
        old.jobs.retain(|job, _| job == "back" || job == "waiting");
        old
    }

    /// Says that `job` was set aside so many `days` ago.
    fn age(&self, job: &str, days: u64) {
        for node in self.names() {
            let group = self.read(&format!("{job}.group"));
            let folder = fs::File::open(self.cluster.path(&format!("{node}/data/deleted/{group}")));
            let since = SystemTime::now() - Duration::from_secs(days * 86_400);
            folder.unwrap().set_modified(since).unwrap();
        }
    }
}

/// The second keeps the files' times and leaves the marks on the logs wrong, as a move of all folders does.
#[test]
fn an_undeleted_job_stays_and_a_deleted_one_can_be_had_back() {
    for option in [AS_ORIGINALS, "--no-same-owner"] {
        let mut old = Old::with_deletions(option);
        old.age("deleted", 6);
        old.start();
        old.check_all();
        old.expect_deleted("deleted");
        assert_eq!(old.holders("back"), 5);

        assert!(old.undelete("deleted").status.success());
        let said = String::from_utf8(old.undelete("purged").stderr).unwrap();
        assert!(said.contains("purged"), "{said}");
        old.nodes.clear();
        old.start();
        old.check_all();
        for name in ["deleted", "undelete"] {
            let has_it = |node: &String| old.cluster.path(node).join("data").join(name).exists();
            assert!(!old.names().iter().any(has_it), "{name}");
        }
    }
}

#[test]
fn a_job_that_three_disks_have_purged_comes_back_stale_for_good() {
    let mut old = Old::with_deletions(AS_ORIGINALS).repairing_soon();
    old.start();
    assert!(old.undelete("thinned").status.success());
    let best = format!("store best {}", old.read("thinned.group"));
    for _ in 0..2 {
        eventually("it is on five nodes", || old.holders("thinned") == 5);
        old.await_repair();
        let best = exchange(&mut old.command(&best), &[]).remove(0);
        assert_eq!(
            (&best["cost"]["two_qubit"], &best["stale"]),
            (&json!(2), &json!(true))
        );
        assert!(
            !old.command("status --wait 0s")
                .output()
                .unwrap()
                .status
                .success()
        );
        succeed(&mut old.command(&format!("cluster delete {}", old.jobs["thinned"])));
        succeed(&mut old.command("status --wait 60s"));
        assert!(old.undelete("thinned").status.success());
    }
}

#[test]
fn catalogue_logs_that_are_cut_to_nothing_undo_no_deletion() {
    for nodes in [[0, 1], [3, 4]] {
        let mut old = Old::with_deletions(AS_ORIGINALS);
        for node in nodes {
            let log = old
                .cluster
                .path(&format!("node{node}"))
                .join(CATALOGUE)
                .join("log");
            fs::write(log, "").unwrap();
        }
        old.start();
        old.check_all();
        old.expect_deleted("deleted");
    }
}
