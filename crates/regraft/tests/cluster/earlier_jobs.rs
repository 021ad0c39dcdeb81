//! Jobs that earlier releases stored. Each folder in `earlier_jobs` is a cluster of one node, without
//! its keys, in which that release ran `optimize inputs --rules small.rules --coupling map`.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};

const B029919: [&str; 2] = ["b029919", "2027-01-08T081248-ba34"];
const E74ECE1: [&str; 2] = ["e74ece1", "2027-01-08T081255-1011"];
const D82D189: [&str; 2] = ["d82d189", "2027-01-08T081255-4e49f668cbb5467c195d08b6"];
const FILES: &str = "--inputs inputs --coupling map";

struct Stored {
    cluster: Cluster,
    job: &'static str,
}

impl Stored {
    fn by([release, job]: [&'static str; 2]) -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/earlier_jobs");
        let cluster = Cluster::new(1);
        cluster.destroy("node0");
        fs::remove_file(cluster.path("home")).unwrap();
        let mut copy = Command::new("cp");
        copy.args([
            "-r",
            &format!("{release}/."),
            "inputs",
            "map",
            "small.rules",
        ]);
        succeed(copy.arg(cluster.path("")).current_dir(folder));
        cluster.up(1);
        Self { cluster, job }
    }

    fn run(&self, line: &str) -> Output {
        let mut command = self
            .cluster
            .command(&Vec::from_iter(line.split_whitespace()));
        command.current_dir(self.cluster.path("")).output().unwrap()
    }

    /// What `fetch` says on standard error. It must exit with this `code`.
    fn fetch(&self, options: &str, code: i32) -> String {
        let output = self.run(&format!("fetch {} --out out {options}", self.job));
        assert_eq!(output.status.code(), Some(code), "{options}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Each result with its two-qubit gates. All must be fresh, and verify on the map.
    fn results(&self) -> Vec<String> {
        let report = fs::read(self.cluster.path("out/report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        let verified = |circuit: &Value| {
            let name = circuit["name"].as_str().unwrap().trim_end_matches(".qasm");
            let files = format!("inputs/{name}.qasm out/{name}.qasm out/{name}.proof");
            let line = format!("verify {files} --rules small.rules --coupling map");
            succeed(
                regraft()
                    .args(line.split(' '))
                    .current_dir(self.cluster.path("")),
            );
            assert_eq!(circuit["stale"], false);
            format!("{name} {}", circuit["after"]["two_qubit"])
        };
        Vec::from_iter(report["circuits"].as_array().unwrap().iter().map(verified))
    }

    fn result(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.cluster.path("out").join(name)).ok()
    }
}

#[test]
fn a_job_from_before_0_2_0_says_which_files_it_needs() {
    for release in [B029919, E74ECE1] {
        let stored = Stored::by(release);
        for options in ["", "--force"] {
            let said = stored.fetch(options, 2);
            assert!(said.contains("--inputs") && said.contains("--coupling"));
        }
        assert!(!stored.cluster.path("out").exists());
        for (options, need) in [
            ("--inputs inputs", "give --coupling"),
            (
                "--inputs inputs/delay.qasm --coupling map",
                "swap.qasm: its file is not among",
            ),
        ] {
            assert!(stored.fetch(options, 1).contains(need), "{options}");
            assert!(stored.results().is_empty());
        }
    }
}

#[test]
fn with_its_files_it_keeps_to_the_map_and_returns_nothing_that_was_misread() {
    for (release, results, misread) in [
        (B029919, &["dcx 2", "swap 5"][..], &["delay.qasm"][..]),
        (
            E74ECE1,
            &["dcx 2", "kept 0", "swap 5"],
            &["delay.qasm", "integer.qasm"],
        ),
    ] {
        let stored = Stored::by(release);
        for force in ["", "", "--force"] {
            let said = stored.fetch(&format!("{FILES} {force}"), 1);
            assert_eq!(stored.results(), results);
            for name in misread {
                assert!(said.contains(&format!("{name}: the job does not hold")));
                assert_eq!(stored.result(name), None);
            }
        }
        assert!(!stored.result("swap.qasm").unwrap().contains("cx q[2],q[1]"));
        assert_eq!(stored.result("swap.qasm.unproved-1"), None);
    }
}

/// Braket divides integers, so the file's `rx(t/2*2)` is not the `rx(t)` that is stored.
#[test]
fn kept_statements_come_from_the_file() {
    let stored = Stored::by(E74ECE1);
    stored.fetch(FILES, 1);
    assert!(stored.result("kept.qasm").unwrap().contains("/2*2"));

    let status = stored.cluster.status();
    let mut circuits = status["circuits"].as_array().unwrap().iter();
    let group = circuits.find(|it| it["name"] == "kept.qasm").unwrap()["group"].as_str();
    let files = "inputs/kept.qasm out/export.qasm out/export.proof";
    let exported = stored.run(&format!("store export {} {files}", group.unwrap()));
    assert!(exported.status.success(), "{exported:?}");
    assert_eq!(stored.result("export.qasm"), stored.result("kept.qasm"));
}

#[test]
fn another_file_or_another_map_is_refused() {
    for release in [E74ECE1, D82D189] {
        let stored = Stored::by(release);
        let path = |name| stored.cluster.path(name);
        fs::copy(path("inputs/swap.qasm"), path("inputs/dcx.qasm")).unwrap();
        fs::write(path("map"), "0 1\n1 2\n2 0\n").unwrap();
        let said = stored.fetch(FILES, 1);
        assert!(said.contains("dcx.qasm: the job does not hold"), "{said}");
        assert!(
            said.contains("swap.qasm: the job did not keep it"),
            "{said}"
        );
        assert!(stored.results().is_empty());
    }
}

#[test]
fn fetch_says_for_which_input_it_drops_the_directions_of_the_map() {
    let stored = Stored::by(D82D189);
    fs::write(stored.cluster.path("map"), "0 1\n1 2\n").unwrap();
    let said = stored.fetch(FILES, 0);
    assert!(said.contains("no directions for swap.qasm"), "{said}");
    assert!(!said.contains("no directions for delay.qasm"), "{said}");
}

#[test]
fn a_job_of_0_2_0_needs_no_files() {
    let stored = Stored::by(D82D189);
    for options in ["", "--inputs inputs", FILES] {
        stored.fetch(&format!("{options} --force"), 0);
        assert_eq!(
            stored.results(),
            ["dcx 2", "delay 1", "integer 1", "kept 0", "swap 5"]
        );
    }
}

/// The job had no `--coupling`, and its input is `cx q[0],q[1]; swap q[0],q[1]; cx q[1],q[2];`.
#[test]
fn a_swap_in_a_job_of_0_2_0_with_no_map_does_not_make_its_pair_two_way() {
    let job = "2027-01-09T005406-7d8c792827dafc5c8fb999ec";
    let stored = Stored::by(["d82d189-no-map", job]);
    stored.fetch("", 0);
    let result = stored.result("one-way.qasm").unwrap();
    assert!(
        !result.contains("cx q[1],q[0]"),
        "a gate goes against its pair"
    );
}

/// The job ran on `values.qasm`, with no map.
#[test]
#[should_panic(expected = "a wrong result is fetched")]
fn known_issue_fetch_writes_a_result_whose_values_0_3_0_has_moved() {
    let job = "2027-01-10T192152-befdd4185201ea64b8ef496e";
    let stored = Stored::by(["bfebd4b7-values", job]);
    if stored
        .run(&format!("fetch {job} --out out"))
        .status
        .success()
    {
        let line = "verify values.qasm out/values.qasm out/values.proof --rules small.rules";
        let mut verify = regraft();
        verify.args(line.split(' '));
        let verdict = verify
            .current_dir(stored.cluster.path(""))
            .output()
            .unwrap();
        let said = String::from_utf8(verdict.stderr).unwrap();
        assert!(!said.contains("QDK"), "a wrong result is fetched");
    }
}
