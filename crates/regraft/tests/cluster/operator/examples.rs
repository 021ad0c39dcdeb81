//! The example units, run with a stand-in for systemd.

use std::path::{Path, PathBuf};

use crate::harness::{Cluster, Node, regraft};

pub(super) const PROGRAM: &str = env!("CARGO_BIN_EXE_regraft");

pub(super) fn example(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../examples")
        .join(name)
}

#[test]
fn the_node_unit_runs_with_the_files_that_it_says_to_install_and_again_after_a_kill() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    cluster.destroy("node0");
    let unit = std::fs::read_to_string(example("systemd/regraft-node.service")).unwrap();
    let root = cluster.path("machine");
    let installs = unit.lines().filter(|line| line.contains("install -o"));
    for words in installs.map(|line| Vec::from_iter(line.split(' '))) {
        let folder = root.join(words[words.len() - 1].trim_start_matches('/'));
        std::fs::create_dir_all(&folder).unwrap();
        for file in words.iter().filter(|word| word.contains('.')) {
            super::copy(&cluster.path(file), &folder);
        }
    }
    let setting = |key| unit.lines().find_map(|it| it.strip_prefix(key)).unwrap();
    // The one folder that the unit may write to.
    let state = root.join("var/lib").join(setting("StateDirectory="));
    std::fs::create_dir_all(&state).unwrap();
    let line = setting("ExecStart=/usr/local/bin/regraft ").replace("%H", "node0");
    let line = line.replace(" /", " ./");
    for pair in 0..2 {
        let mut command = regraft();
        command.args(line.split(' ')).arg("--threads=0");
        let _node = Node::spawn(command.current_dir(&root));
        saved.splice(pair.., group.save(&group.cancellations(pair..pair + 1)));
        group.expect_contents(&["node0"], &saved);
    }
    assert!(state.join("groups").exists());
}
