//! Files that should hold records, and are empty or missing on two nodes, undo no deletion and lose no job.

use super::*;

/// Patterns for all files with records in a data folder of 0.3.0: the logs, and the rest.
const EARLIER_FILES: [&str; 2] = [
    ".*/log",
    r".*/data/\(.*/identity\|.*/listing\|inputs\|jobs/.*\|libraries/.*\)",
];
/// The same for what this release adds.
const LATER_FILES: [&str; 2] = [".*/data/control/.*", r".*/\(member\|seats\)"];

const EMPTY: &str = "-exec truncate -s 0 {} +";
const REMOVE: &str = "-delete";

impl Old {
    fn spoil(&self, nodes: [u8; 2], pattern: &str, action: &str) {
        let mut find = Command::new("find");
        find.args(nodes.map(|it| self.cluster.path(&format!("node{it}/data"))));
        find.args(["-type", "f", "-regex", pattern, "-print"]);
        let found = succeed(find.args(action.split(' '))).stdout;
        assert!(!found.is_empty(), "no file is {pattern}");
        eprintln!("{pattern}: {action}");
    }
}

fn before_the_import(action: &str) {
    for pattern in EARLIER_FILES {
        let mut old = Old::with_deletions(AS_ORIGINALS);
        old.spoil([0, 1], pattern, action);
        old.start();
        old.check_all();
        old.expect_deleted("deleted");
    }
}

#[test]
fn any_kind_of_file_may_be_empty_at_the_import() {
    before_the_import(EMPTY);
}

#[test]
fn any_kind_of_file_may_be_missing_at_the_import() {
    before_the_import(REMOVE);
}

/// Only three nodes have the deletion, and two of those are spoilt.
fn after_the_import(action: &str) {
    for pattern in LATER_FILES {
        let mut old = Old::with_deletions(AS_ORIGINALS);
        old.start();
        old.nodes.retain(|name, _| name.as_str() < "node3");
        let id = old.jobs.remove("waiting").unwrap();
        succeed(&mut old.command(&format!("cluster delete {id}")));
        old.nodes.clear();
        old.spoil([0, 1], pattern, action);
        old.start();
        old.check_all();
        old.expect_deleted("waiting");
    }
}

#[test]
fn any_kind_of_controls_files_may_be_empty() {
    after_the_import(EMPTY);
}

#[test]
fn any_kind_of_controls_files_may_be_missing() {
    after_the_import(REMOVE);
}
