//! Imported jobs outlive every log of control.

use super::*;

/// What the manual lets an operator remove.
const OLD_FILES: [&str; 3] = ["catalogue.imported", "jobs", "inputs"];

impl Old {
    /// Its deleted job is purged, and must not come back from the old files.
    fn upgraded() -> Self {
        let mut old = Self::unpack("night-bfebd4b7");
        old.start();
        old.cluster.purge(&old.read("jobs/deleted"));
        eventually("its folders are gone", || old.holders("deleted") == 0);
        old.check_all();
        old
    }

    /// Stops all nodes, removes control's logs and these `files`, and recovers control without the `absent` nodes.
    fn recover_without(&mut self, files: &[&str], absent: &[String]) {
        self.nodes.clear();
        for node in self.names() {
            let mut remove = Command::new("rm");
            remove.args(["-rf", "control"]).args(files);
            succeed(remove.current_dir(self.cluster.path(&node).join("data")));
        }
        self.start_without(absent);
        eventually("all nodes answer", || {
            let status = self.status();
            let nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.filter(|it| it["state"] != "down").count() == self.nodes.len()
        });
        succeed(&mut self.command("cluster recover"));
    }

    fn await_jobs(&self) {
        eventually("control has all circuits", || {
            self.jobs.values().all(|id| {
                let output = self.command(&format!("jobs {id} --json")).output().unwrap();
                let job: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
                job["circuits"]["stale"] == 0 && job["circuits"]["all"].as_u64() > Some(0)
            })
        });
    }
}

#[test]
fn a_recovery_needs_none_of_the_earlier_releases_files_even_for_a_hidden_job() {
    let mut old = Old::upgraded();
    let hidden = old.jobs["finished"].clone();
    succeed(&mut old.command(&format!("cluster delete {hidden}")));
    // So the copies are made while it is hidden.
    old.nodes.clear();
    let copies =
        Vec::from_iter((old.names().iter()).map(|it| old.cluster.path(it).join("data/imported")));
    let count = || {
        Vec::from_iter(
            copies
                .iter()
                .map(|it| it.read_dir().map_or(0, Iterator::count)),
        )
    };
    let before = count();
    (copies.iter().filter(|it| it.exists())).for_each(|it| fs::remove_dir_all(it).unwrap());
    old.start();
    eventually("the copies are back", || count() == before);

    old.recover_without(&OLD_FILES, &[]);
    old.start();
    eventually("it is listed again", || {
        old.undelete("finished");
        old.listed_jobs().contains(&hidden)
    });
    old.await_jobs();
    old.start();
    old.check_all();
}

#[test]
fn a_recovery_does_not_ask_for_the_catalogues_machines() {
    let mut old = Old::upgraded();
    let absent = old.catalogue()[..3].to_vec();
    old.recover_without(&[], &absent);
    old.start();
    old.await_jobs();
    old.start();
    old.check_all();
}

#[test]
fn folders_without_copies_of_the_circuits_are_recovered_from_the_earlier_releases_files() {
    let mut old = Old::upgraded();
    old.recover_without(&["imported"], &[]);
    old.await_jobs();
    old.start();
    old.check_all();
}

#[test]
fn a_spare_still_stands_for_its_group_after_a_recovery() {
    let mut old = Old::unpack("spare-bfebd4b7");
    let group = old.read("spared.group");
    for node in old.names() {
        let _some_have_none =
            fs::remove_dir_all(old.cluster.path(&node).join("data/groups").join(&group));
    }
    old.start();
    old.recover_without(&[], &[]);
    eventually("the spare is named", || {
        (old.status()["advice"].to_string()).contains("only spares are left")
    });
    old.start();
}
