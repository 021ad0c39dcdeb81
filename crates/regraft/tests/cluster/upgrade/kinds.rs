//! What only 0.3.0 has stored: new frames, placed and carried circuits, final results, spares, and copies of the
//! catalogue's entries.

use super::*;
use crate::jobs::submitted::expect;

const FIXTURE: &str = "kinds-bfebd4b7";

impl Old {
    /// Fetches the job `placed` with these `options` into a new folder, and returns what it says.
    fn fetch_placed(&self, options: &str) -> String {
        let _mostly_there = fs::remove_dir_all(self.cluster.path("out"));
        let mut fetch = self.command(&format!(
            "fetch {} --out out {options}",
            self.jobs["placed"]
        ));
        String::from_utf8(fetch.output().unwrap().stderr).unwrap()
    }

    fn has_result(&self, name: &str) -> bool {
        self.cluster.path(&format!("out/{name}.qasm")).exists()
    }

    fn edit_input(&self, name: &str, from: &str, to: &str) {
        let file = format!("inputs/{name}.qasm");
        fs::write(
            self.cluster.path(&file),
            self.read(&file).replacen(from, to, 1),
        )
        .unwrap();
    }
}

#[test]
fn every_kind_of_circuit_keeps_its_result_and_its_carried_gain() {
    let mut old = Old::unpack(FIXTURE);
    assert_ne!(
        old.json("fetched/carried.json")["circuits"][0]["carried"],
        0
    );
    old.start();
    old.check_all();
}

#[test]
fn a_placed_job_is_held_to_its_files_and_its_map() {
    const NAMES: [&str; 4] = ["code", "native", "triangle", "versioned"];
    let mut old = Old::unpack(FIXTURE);
    old.start();
    let said = old.fetch_placed("--inputs inputs --coupling map");
    assert!(NAMES.iter().all(|it| old.has_result(it)), "{said}");
    assert!(
        said.contains("code.qasm: its job did not keep its syndrome"),
        "{said}"
    );

    fs::write(old.cluster.path("ring"), "0 1\n1 2\n2 3\n3 0\n").unwrap();
    let said = old.fetch_placed("--inputs inputs --coupling ring");
    assert!(!NAMES.iter().any(|it| old.has_result(it)), "{said}");

    old.edit_input("code", "reset", "x q[0]; reset");
    old.edit_input("native", "c==1", "c==0");
    // Up to `a729cc34` such a file was stored as it is now with a line that says version 2.
    old.edit_input("versioned", "OPENQASM 2.0;", "");
    let said = old.fetch_placed("--inputs inputs --coupling map");
    assert!(
        !old.has_result("code") && said.contains("does not hold"),
        "{said}"
    );
    assert!(old.read("out/native.qasm").contains("c==0"));
    let verify = "verify inputs/versioned.qasm out/versioned.qasm out/versioned.proof --layout free --coupling map";
    succeed(
        regraft()
            .args(verify.split(' '))
            .current_dir(old.cluster.path("")),
    );

    old.edit_input("versioned", "qreg", "creg c[1]; qreg");
    let said = old.fetch_placed("--inputs inputs");
    assert!(!old.has_result("versioned"), "{said}");
}

#[test]
fn the_nodes_copies_of_their_jobs_entries_stand_in_for_a_lost_catalogue() {
    let mut old = Old::unpack("night-bfebd4b7");
    for node in old.catalogue() {
        fs::remove_dir_all(old.cluster.path(&node).join(CATALOGUE)).unwrap();
    }
    old.start();
    old.check_all();
    old.expect_deleted("deleted");
}

#[test]
fn a_circuit_that_0_3_0_has_moved_keeps_its_result_with_or_without_its_old_group() {
    for is_wiped in [false, true] {
        let mut old = Old::unpack("move-bfebd4b7");
        for node in old.names().iter().filter(|_| is_wiped) {
            let folder = old
                .cluster
                .path(node)
                .join("data/groups")
                .join(old.read("moved.group"));
            let _most_have_none = fs::remove_dir_all(folder);
        }
        old.start_without(&[]);
        old.await_repair();
        old.check(
            "moved",
            if is_wiped {
                "moved-wiped"
            } else {
                "moved-back"
            },
        );
    }
}

#[test]
fn a_stored_group_is_read_from_its_spare_if_that_is_ahead_or_is_all_that_is_left() {
    for is_wiped in [false, true] {
        let mut old = Old::unpack("spare-bfebd4b7");
        let group = old.read("spared.group");
        for node in old.names().iter().filter(|_| is_wiped) {
            let _some_have_none =
                fs::remove_dir_all(old.cluster.path(node).join("data/groups").join(&group));
        }
        old.start_without(&[]);
        old.await_repair();
        for line in [
            format!("best {group}"),
            format!("export {group} inputs/pairs.qasm a.qasm a.proof"),
        ] {
            let best = exchange(&mut old.command(&format!("store {line}")), &[]).remove(0);
            assert_eq!(
                (&best["cost"]["gates"], &best["stale"]),
                (&json!(0), &json!(is_wiped)),
                "{best}"
            );
        }
        old.start();
        let advice = old.status()["advice"].to_string();
        assert_eq!(advice.contains("only spares are left"), is_wiped);
        if !is_wiped {
            old.check_all();
        }
    }
}

#[test]
fn a_result_is_no_dearer_than_its_input_and_keeps_to_its_releases_lowering() {
    let mut old = Old::unpack("lowerings-bfebd4b7");
    old.start();
    for files in ["", "--inputs inputs"] {
        old.jobs
            .keys()
            .for_each(|job| old.check_with(job, job, files));
        let mut fetch = old.command(&format!(
            "fetch {} --out dearer --force --json {files}",
            old.jobs["dearer"]
        ));
        let report: Value = serde_json::from_slice(&succeed(&mut fetch).stdout).unwrap();
        assert_eq!(report["circuits"][0]["after"]["two_qubit"], 10);
    }
}

#[test]
fn a_job_that_only_a_folder_has_which_comes_after_the_import_is_listed_and_repaired() {
    let mut old = Old::unpack("night-bfebd4b7").repairing_soon();
    let group = old.read("killed.group");
    let has_group = |node: &String| {
        old.cluster
            .path(node)
            .join("data/groups")
            .join(&group)
            .exists()
    };
    let late = old.names().into_iter().find(has_group).unwrap();
    for node in old.names().into_iter().filter(|it| *it != late) {
        fs::remove_dir_all(old.cluster.path(&node).join("data")).unwrap();
    }
    old.start_without(std::slice::from_ref(&late));
    succeed(&mut old.command("cluster recover --timeout 1m"));
    old.start_without(&[]);
    eventually("its node has brought all that it has", || {
        let status = old.status();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.any(|it| it["name"] == *late && it["state"] == "ready")
    });
    eventually("it is on five nodes", || old.holders("killed") == 5);
    // One disk of seven lacks groups of the others.
    for id in old
        .listed_jobs()
        .iter()
        .filter(|it| **it != old.jobs["killed"])
    {
        succeed(&mut old.command(&format!("cluster delete {id}")));
    }
    old.start();
    old.check("killed", "killed");
}

/// Gives the first announcement of `job` in the catalogue's `log` a kind of note that no release has.
fn make_an_entry_unknown(log: &Path, job: &str) {
    let (mut bytes, mut frame) = (fs::read(log).unwrap(), 0);
    let head = [&[1, job.len() as u8], job.as_bytes()].concat();
    let at = bytes.windows(head.len()).position(|it| it == head).unwrap();
    bytes[at] = 99;
    let end_of = |frame: usize| {
        frame + 8 + u32::from_le_bytes(*bytes[frame..].first_chunk().unwrap()) as usize
    };
    while end_of(frame) <= at {
        frame = end_of(frame);
    }
    let checked = [
        &(frame as u64).to_le_bytes(),
        &bytes[frame + 8..end_of(frame)],
    ]
    .concat();
    bytes[frame + 4..frame + 8].copy_from_slice(&crc32fast::hash(&checked).to_le_bytes());
    fs::write(log, bytes).unwrap();
}

#[test]
fn an_entry_that_the_import_does_not_know_stops_it_with_nothing_changed() {
    let old = Old::unpack(FIXTURE);
    for node in old.names() {
        let data = old.cluster.path(&node).join("data");
        make_an_entry_unknown(
            &old.cluster.path(&node).join(CATALOGUE).join("log"),
            &old.jobs["carried"],
        );
        let list = || {
            succeed(
                Command::new("find")
                    .arg(&data)
                    .args(["-printf", "%p %s %T@\n"]),
            )
            .stdout
        };
        let before = list();
        let output = old.cluster.node_command(&node).output().unwrap();
        expect(&output, 2, "an entry that this release does not know");
        assert!(list() == before);
    }
}

#[test]
fn a_node_that_lacks_the_unknown_entry_keeps_the_earlier_releases_files_as_they_are() {
    for (fixture, job) in [
        ("night-bfebd4b7", "finished"),
        ("night-e74ece1", "finished"),
    ] {
        let mut old = Old::unpack(fixture);
        let stopped = &old.catalogue()[..3];
        for node in stopped {
            let log = old.cluster.path(node).join(CATALOGUE).join("log");
            make_an_entry_unknown(&log, &old.jobs[job]);
        }
        let data = |node: &String| old.cluster.path(node).join("data");
        let folders = Vec::from_iter(old.names().iter().map(data));
        let list = || {
            let mut find = Command::new("find");
            find.args(&folders)
                .args(["-type", "f", "-size", "+0", "!", "-name", "reserve"]);
            succeed(find.args(["-printf", "%p %s %T@\n"])).stdout
        };
        let before = list();
        old.start_without(stopped);
        eventually("the import waits", || {
            old.status().to_string().contains("is not founded yet")
        });
        old.nodes.clear();
        assert_eq!(String::from_utf8(list()), String::from_utf8(before));
    }
}
