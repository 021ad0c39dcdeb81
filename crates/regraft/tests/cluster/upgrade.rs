//! Whole clusters that earlier releases wrote, started on this one. `upgrade/make-fixture` says what is in them.

mod emptied;
mod in_turn;
mod kinds;
mod recovered;
mod set_aside;
mod stranded;
mod undone;
mod unmarked;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};

const CATALOGUE: &str = "data/groups/00000000000000000000000000000000";
/// The option for `tar` after which the files look as if the nodes had written them.
const AS_ORIGINALS: &str = "--touch";

/// The folder of a stopped cluster, with keys and ports of its own.
struct Old {
    nodes: BTreeMap<String, Node>,
    cluster: Cluster,
    file: regraft_node::Cluster,
    /// The jobs that it must have, by name.
    jobs: BTreeMap<String, String>,
}

fn names_in(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap();
    Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()))
}

impl Old {
    fn unpack(fixture: &str) -> Self {
        Self::unpack_with(fixture, AS_ORIGINALS)
    }

    fn unpack_with(fixture: &str, option: &str) -> Self {
        let (cluster, archive) = (
            Cluster::unstarted(),
            format!("tests/cluster/upgrade/{fixture}.tar.zst"),
        );
        let tar = zstd::decode_all(fs::File::open(archive).unwrap()).unwrap();
        fs::write(cluster.path("tar"), tar).unwrap();
        succeed(
            Command::new("tar")
                .args(["-xf", "tar", option])
                .current_dir(cluster.path("")),
        );
        let (path, mut text) = (cluster.path("cluster.toml"), String::new());
        for line in fs::read_to_string(&path).unwrap().lines() {
            text += &match line.starts_with("port = ") {
                true => format!(
                    "port = {}\n",
                    regraft_node::testing::reserved_address().port()
                ),
                false => format!("{line}\n"),
            };
        }
        fs::write(&path, text).unwrap();
        let file = regraft_node::Cluster::load(&path).unwrap();
        file.renew_keys().unwrap();
        let mut old = Self {
            nodes: BTreeMap::new(),
            cluster,
            file,
            jobs: BTreeMap::new(),
        };
        for name in names_in(&old.cluster.path("jobs")) {
            old.jobs
                .insert(name.clone(), old.read(&format!("jobs/{name}")));
        }
        old.jobs.remove("deleted");
        if option == AS_ORIGINALS {
            old.catalogue().iter().for_each(|it| old.renew_identity(it));
        }
        old
    }

    /// Has the catalogue's log of `node` pass for the very file that 0.3.0 has run on.
    fn renew_identity(&self, node: &str) {
        let folder = fs::canonicalize(self.cluster.path(node).join(CATALOGUE)).unwrap();
        let (log, file) = (folder.join("log"), folder.join("identity"));
        if let Ok(noted) = fs::read_to_string(&file) {
            let found = log.metadata().unwrap();
            let born = found
                .created()
                .ok()
                .and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
            let (inode, born_ns) = (found.ino(), born.unwrap_or_default().as_nanos());
            let mark = if noted.ends_with("stale\n") {
                "stale\n"
            } else {
                ""
            };
            fs::write(
                file,
                format!(
                    "regraft identity 1\n{}\n{inode} {born_ns}\n{mark}",
                    log.display()
                ),
            )
            .unwrap();
        }
    }

    fn repairing_soon(self) -> Self {
        let text = format!("repair_after = \"5s\"\n{}\n", self.read("cluster.toml"));
        fs::write(self.cluster.path("cluster.toml"), text).unwrap();
        self
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.cluster.path(file))
            .unwrap()
            .trim()
            .into()
    }

    fn json(&self, file: &str) -> Value {
        serde_json::from_str(&self.read(file)).unwrap()
    }

    fn names(&self) -> Vec<String> {
        Vec::from_iter(self.file.members().iter().map(|it| it.name.to_string()))
    }

    fn catalogue(&self) -> Vec<String> {
        Vec::from_iter(
            self.file
                .catalogue_replicas()
                .iter()
                .map(ToString::to_string),
        )
    }

    /// Puts each folder in `copies` in the place of its node's, and returns those nodes.
    fn restore(&self, copies: &str) -> Vec<String> {
        let nodes = names_in(&self.cluster.path(copies));
        for node in &nodes {
            let data = self.cluster.path(node).join("data");
            fs::remove_dir_all(&data).unwrap();
            fs::rename(self.cluster.path(copies).join(node), data).unwrap();
        }
        nodes
    }

    /// Starts the nodes that do not run, but for the `absent` ones.
    fn start_without(&mut self, absent: &[String]) {
        for name in self.names().into_iter().filter(|it| !absent.contains(it)) {
            self.nodes
                .entry(name)
                .or_insert_with_key(|name| self.cluster.run(name));
        }
    }

    fn start(&mut self) {
        self.start_without(&[]);
        succeed(&mut self.command("status --wait 60s"));
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self
            .cluster
            .command(&Vec::from_iter(line.split_whitespace()));
        command.current_dir(self.cluster.path(""));
        command
    }

    /// What `status` prints, or null if no node answers.
    fn status(&self) -> Value {
        serde_json::from_slice(&self.command("status --json").output().unwrap().stdout)
            .unwrap_or_default()
    }

    /// Waits until every group has five caught-up replicas.
    fn await_repair(&self) {
        eventually("all groups are whole", || {
            let status = self.status();
            status["control"]["leader"].is_string() && status["short_groups"] == 0
        });
    }

    fn listed_jobs(&self) -> BTreeSet<String> {
        let jobs: Value =
            serde_json::from_slice(&succeed(&mut self.command("jobs --json")).stdout).unwrap();
        BTreeSet::from_iter(
            jobs["jobs"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["id"].as_str().unwrap().into()),
        )
    }

    /// The results of `job` must verify against its inputs, be no worse than in the release's `record`, and be
    /// stale just if they were then.
    fn check(&self, job: &str, record: &str) {
        self.check_with(job, record, "");
    }

    /// The same, with more `options` for `fetch`.
    fn check_with(&self, job: &str, record: &str, options: &str) {
        self.check_as(job, record, options, false);
    }

    /// The same. The results of a job that `is_doubtful` must be stale.
    fn check_as(&self, job: &str, record: &str, options: &str, is_doubtful: bool) {
        let (id, before) = (
            &self.jobs[job],
            self.json(&format!("fetched/{record}.json")),
        );
        let coupling = if job == "map" { "--coupling map" } else { "" };
        let rules = if job == "library" {
            "--rules imported.rules"
        } else {
            ""
        };
        let files = match (regraft_client::needs_its_files(id), coupling) {
            (false, _) => String::new(),
            (true, "") => "--inputs inputs --coupling auto".into(),
            (true, _) => format!("--inputs inputs {coupling}"),
        };
        let terms =
            fs::read_to_string(self.cluster.path(&format!("terms/{job}"))).unwrap_or_default();
        let output = self
            .command(&format!(
                "fetch {id} --out out --force --json {files} {options}"
            ))
            .output()
            .unwrap();
        let failed = strings(&before["failures"]);
        assert_eq!(
            output.status.code(),
            Some(i32::from(!failed.is_empty())),
            "{job}: {output:?}"
        );
        let after: Value = serde_json::from_slice(&output.stdout).unwrap();
        let names = |list: &Value| {
            Vec::from_iter(list.as_array().unwrap().iter().map(|it| it["name"].clone()))
        };
        assert_eq!(names(&after["failures"]), failed, "{job}");
        assert_eq!(
            names(&after["circuits"]),
            names(&before["circuits"]),
            "{job}"
        );
        for (place, old) in before["circuits"].as_array().unwrap().iter().enumerate() {
            let new = &after["circuits"][place];
            assert!(
                new["after"]["two_qubit"].as_u64().unwrap() <= old["two_qubit"].as_u64().unwrap(),
                "{job}: {new}"
            );
            // 0.3.0 doubts a result if it cannot prove a rival round, even a dearer one.
            let is_stale = is_doubtful || old["stale"] == true && job != "rivals";
            assert_eq!(new["stale"], is_stale, "{job}: {output:?}");
            // The records of the later releases say more. A job that was cut short may be weighed further,
            // and a test saves more in the created one.
            if old["after"].is_object() && !["killed", "created"].contains(&job) {
                for field in ["/after/two_qubit", "/after/gates", "/carried"] {
                    assert_eq!(
                        new.pointer(field),
                        old.pointer(field),
                        "{job}: {field} of {new}"
                    );
                }
            }
            let name = old["name"].as_str().unwrap().trim_end_matches(".qasm");
            let verify = format!(
                "verify inputs/{name}.qasm out/{name}.qasm out/{name}.proof {rules} {coupling} {terms}"
            );
            let mut command = regraft();
            command.args(verify.split_whitespace());
            command.current_dir(self.cluster.path(""));
            if name == "declared" {
                // 0.3.0 moved a declaration, which is named only once the proof has held.
                let cause = "declares `n` in another place than the input";
                crate::jobs::submitted::expect(&command.output().unwrap(), 1, cause);
            } else {
                succeed(&mut command);
            }
        }
    }

    fn check_all(&self) {
        assert_eq!(self.listed_jobs(), self.jobs.values().cloned().collect());
        self.jobs.keys().for_each(|job| self.check(job, job));
    }

    fn expect_deleted(&self, job: &str) {
        let id = self.read(&format!("jobs/{job}"));
        let output = self.command(&format!("jobs {id}")).output().unwrap();
        crate::jobs::submitted::expect(&output, 2, &format!("job {id} was deleted"));
    }

    fn purge(&self, job: &str) {
        succeed(&mut self.command(&format!("cluster delete {}", self.jobs[job])));
        self.cluster.purge(&self.jobs[job]);
    }

    /// The nodes that have a folder for the group of `job`.
    fn holders(&self, job: &str) -> usize {
        let folder = Path::new("data/groups").join(self.read(&format!("{job}.group")));
        self.names()
            .iter()
            .filter(|it| self.cluster.path(it).join(&folder).exists())
            .count()
    }
}

fn upgrades_whole(fixture: &str) {
    let mut old = Old::unpack(fixture);
    old.cluster.up(7);
    old.check_all();

    let created = old.json("created.json");
    let (group, root) = (
        created["group"].as_str().unwrap(),
        created["root"].as_str().unwrap(),
    );
    let line = json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": [format!("{root}:2"), format!("{root}:3")]});
    assert_eq!(
        exchange(&mut old.command(&format!("store save {group}")), &[line])[0]["status"],
        "saved"
    );
    let best = exchange(&mut old.command(&format!("store best {group}")), &[]).remove(0);
    assert_eq!(
        (&best["cost"]["two_qubit"], &best["stale"]),
        (&json!(0), &json!(false))
    );

    old.purge("killed");
    old.jobs.remove("killed");
    eventually("its folders are gone", || old.holders("killed") == 0);
    assert!(old.cluster.down().status.success());
    old.cluster.up(7);
    old.check_all();
}

#[test]
fn a_cluster_of_0_3_0_keeps_all_of_its_jobs() {
    upgrades_whole("night-bfebd4b7");
}

#[test]
fn a_cluster_of_the_fourth_release_keeps_all_of_its_jobs() {
    upgrades_whole("night-a729cc34");
}

#[test]
fn a_cluster_of_0_2_0_keeps_all_of_its_jobs() {
    upgrades_whole("night-d82d189");
}

#[test]
fn a_cluster_of_the_second_release_keeps_all_of_its_jobs() {
    upgrades_whole("night-e74ece1");
}

#[test]
fn a_cluster_of_the_first_release_keeps_all_of_its_jobs() {
    upgrades_whole("night-b029919");
}

#[test]
fn the_own_group_of_a_circuit_with_rival_rounds_still_stands_for_its_best() {
    let mut old = Old::unpack("night-d82d189");
    old.start();
    let (group, before) = (old.read("rivals.group"), old.json("fetched/rivals.json"));
    for line in [
        format!("store best {group}"),
        format!("store export {group} inputs/large.qasm a.qasm a.proof"),
    ] {
        let best = exchange(&mut old.command(&line), &[]).remove(0);
        assert_eq!(
            best["cost"]["two_qubit"], before["circuits"][0]["two_qubit"],
            "{best}"
        );
        assert_eq!(best["stale"], false);
    }
    assert_eq!(old.status()["circuits"].as_array().unwrap().len(), 9);
}

#[test]
fn two_machines_miss_the_upgrade_and_come_back_after_the_repair() {
    let mut old = Old::unpack("night-d82d189").repairing_soon();
    // That one has not heard of the deletion.
    let mut absent = old.restore("older");
    absent.extend(old.catalogue().into_iter().find(|it| *it != absent[0]));
    old.start_without(&absent);
    old.await_repair();
    assert_eq!(old.listed_jobs(), old.jobs.values().cloned().collect());
    // Users save in that one's group, and all its other holders have restarted. So the two may alone have a diff.
    let is_doubtful = |job: &String| job == "created";
    (old.jobs.keys()).for_each(|job| old.check_as(job, job, "", is_doubtful(job)));

    assert_eq!(old.holders("deleted"), 1);
    old.start();
    eventually("what they no longer hold is gone", || {
        old.holders("killed") == 5
    });
    // Nothing shows it that the deletion was this history's, so it has its week.
    old.expect_deleted("deleted");
    eventually("it is repaired", || old.holders("deleted") == 5);
    assert!(
        old.status()["advice"]
            .to_string()
            .contains(&old.read("jobs/deleted"))
    );
    old.check_all();
}

#[test]
fn two_machines_are_replaced_at_the_upgrade() {
    let mut old = Old::unpack("night-d82d189");
    (old.catalogue()[..2].iter()).for_each(|it| fs::remove_dir_all(old.cluster.path(it)).unwrap());
    old.start();
    old.check_all();
}

#[test]
fn folders_from_another_history_delete_no_job_and_an_older_one_brings_none_back() {
    // The second keeps the files' times, as a whole restore does.
    let cases = [
        ("foreign", AS_ORIGINALS),
        ("foreign", "--no-same-owner"),
        ("older", AS_ORIGINALS),
    ];
    let fixtures = ["night-d82d189", "night-bfebd4b7"].into_iter();
    for (fixture, (copies, option)) in fixtures.flat_map(|it| cases.map(|case| (it, case))) {
        let mut old = Old::unpack_with(fixture, option);
        old.restore(copies);
        old.start();
        assert_eq!(old.listed_jobs(), old.jobs.values().cloned().collect());
        old.check("finished", "finished");
        old.expect_deleted("deleted");
    }
}

#[test]
fn it_waits_while_three_of_the_catalogues_disks_are_missing_and_says_for_which() {
    let mut old = Old::unpack("night-d82d189");
    let catalogue = old.catalogue();
    fs::remove_dir_all(old.cluster.path(&catalogue[2])).unwrap();
    old.start_without(&catalogue[..2]);
    let advice = format!("start {}", catalogue[..2].join(", "));
    eventually("it says why it waits", || {
        old.status().to_string().contains(&advice)
    });
    old.start();
    old.check_all();
}

#[test]
fn a_moved_circuit_is_stale_until_its_old_group_is_back() {
    let mut old = Old::unpack("move-d82d189").repairing_soon();
    old.start_without(&Vec::from_iter(old.read("dead").lines().map(String::from)));
    old.await_repair();
    old.check("moved", "moved");
    old.start();
    old.check("moved", "moved-back");
}

#[test]
fn a_spare_stands_in_for_a_group_of_which_nothing_is_left() {
    let mut old = Old::unpack("move-d82d189");
    for node in old.names() {
        let _most_have_none = fs::remove_dir_all(
            old.cluster
                .path(&node)
                .join("data/groups")
                .join(old.read("moved.group")),
        );
    }
    old.start_without(&[]);
    old.await_repair();
    old.check("moved", "moved-wiped");
}

/// Upgrades a cluster each of whose nodes dies at its `step`, unless the first takes the others with it in a
/// `blackout`. Tells whether any came so far before the upgrade was done.
fn dies_at(step: usize, blackout: bool, library: &Path) -> bool {
    let mut old = Old::unpack("night-d82d189");
    old.restore("older");
    for name in old.names() {
        let mut command = old.cluster.node_command(&name);
        command
            .env("LD_PRELOAD", library)
            .env("DIE_AT", step.to_string());
        old.nodes.insert(name, Node::spawn(&mut command));
    }
    let (mut ready, mut has_died) = (
        Node::spawn(old.command("status --wait 60s").stdout(Stdio::null())),
        false,
    );
    eventually("the upgrade is done", || {
        let is_done = ready.0.try_wait().unwrap().is_some();
        old.nodes
            .retain(|_, node| node.0.try_wait().unwrap().is_none());
        has_died |= old.nodes.len() < 7;
        if blackout && old.nodes.len() < 7 {
            old.nodes.clear();
        }
        old.start_without(&[]);
        is_done
    });
    assert!(ready.0.wait().unwrap().success());
    old.nodes.clear();
    old.start();
    old.check_all();
    old.expect_deleted("deleted");
    has_died
}

fn build_killer(folder: &Path) -> PathBuf {
    let library = folder.join("die.so");
    let mut rustc = Command::new("rustc");
    rustc.args([
        "--edition=2024",
        "--crate-type=cdylib",
        "tests/cluster/upgrade/die.rs",
        "-o",
    ]);
    succeed(rustc.arg(&library));
    library
}

#[test]
fn a_node_that_is_killed_while_it_removes_a_purged_group_removes_the_rest() {
    // A copy on a node without a seat is the import's to remove, and any other has been opened since.
    for has_seat in [false, true] {
        let mut old = Old::unpack("night-d82d189");
        let (library, group) = (
            build_killer(&old.cluster.path("")),
            old.read("killed.group"),
        );
        let groups = |old: &Old, node: &str| old.cluster.path(node).join("data/groups");
        let has_it = |old: &Old, node: &str| {
            names_in(&groups(old, node))
                .iter()
                .any(|it| it.starts_with(&group))
        };
        let [name, holder] = [has_seat, true].map(|has| {
            old.names()
                .into_iter()
                .find(|it| has_it(&old, it) == has)
                .unwrap()
        });
        if !has_seat {
            let from = groups(&old, &holder).join(&group);
            succeed(
                Command::new("cp")
                    .arg("-a")
                    .args([from, groups(&old, &name)]),
            );
        }
        old.start();
        old.nodes.remove(&name);
        succeed(&mut old.command(&format!("cluster delete {}", old.jobs["killed"])));
        let mut command = old.cluster.node_command(&name);
        let mut node = Node::spawn(
            command
                .env("LD_PRELOAD", library)
                .env("DIE_AT", "empty folder"),
        );
        succeed(&mut old.command("status --wait 60s"));
        old.cluster.purge(&old.jobs["killed"]);
        eventually("it dies", || node.0.try_wait().unwrap().is_some());
        assert!(has_it(&old, &name));
        old.start();
        eventually("the rest is gone", || !has_it(&old, &name));
    }
}

/// Tries the `steps` in their order, a few at a time, until no node comes so far.
fn survives_kills(steps: &[(usize, bool)]) {
    let (folder, next) = (tempfile::tempdir().unwrap(), AtomicUsize::new(0));
    let library = build_killer(folder.path());
    let work = || {
        while let Some(&(step, blackout)) = steps.get(next.fetch_add(1, Relaxed)) {
            eprintln!("step {step}, blackout: {blackout}");
            if !dies_at(step, blackout, &library) {
                return assert!(step > 20, "the steps are not counted");
            }
        }
    };
    std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(work)));
}

#[test]
fn an_upgrade_that_is_killed_can_be_run_again() {
    survives_kills(&Vec::from_iter(
        (1..)
            .zip([2, 5, 9, 12, 15, 18, 21, 24, 28, 34, 44, 60])
            .map(|(run, step)| (step, run % 2 == 0)),
    ));
}

#[test]
#[ignore = "it takes many minutes"]
fn an_upgrade_that_is_killed_at_any_step_can_be_run_again() {
    survives_kills(&Vec::from_iter(
        (1..1_000).flat_map(|step| [(step, false), (step, true)]),
    ));
}
