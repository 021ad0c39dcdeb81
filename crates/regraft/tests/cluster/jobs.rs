//! Whole jobs on a cluster, while its nodes or their client die.

#[cfg(target_os = "linux")]
mod memory;
mod recovered;
mod sending;
pub mod shortage;
pub mod submitted;

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::sys::signal::Signal::{self, SIGINT, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use regraft_diff::root_id;
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, regraft, strings, succeed};

/// `optimize` on one generated circuit, too large to be exhausted before its deadline.
pub struct Job<'a> {
    cluster: &'a Cluster,
    pub client: Child,
}

impl<'a> Job<'a> {
    pub fn start(cluster: &'a Cluster) -> Self {
        Self::start_with(cluster, &["--time", "10m"])
    }

    pub fn start_with(cluster: &'a Cluster, options: &[&str]) -> Self {
        let input = cluster.path("a.qasm");
        succeed(
            regraft()
                .args([
                    "generate",
                    "--force",
                    "--gates",
                    "50000",
                    "--shape",
                    "non-repeating",
                    "--out",
                ])
                .arg(&input),
        );
        Self::of_input(cluster, options)
    }

    /// A job on two gates that cancel, its circuit's status once that is sent, and the diff that removes them.
    pub fn on_one_pair(cluster: &'a Cluster) -> (Self, Value, Value) {
        Self::on_a_pair_before(cluster, "")
    }

    /// The same, with the `rest` of a circuit after those two.
    pub fn on_a_pair_before(cluster: &'a Cluster, rest: &str) -> (Self, Value, Value) {
        let pair =
            "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\ncx q[0],q[1];\ncx q[0],q[1];\n";
        let text = pair.to_owned() + rest;
        std::fs::write(cluster.path("a.qasm"), &text).unwrap();
        let library = Library::builtin().listed().with_lemmas();
        let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let root = root_id(&input.circuit, library.id());
        let gates = [0, 1].map(|index| format!("{root}:{index}"));
        let diff = json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": gates});
        let job = Self::of_input(cluster, &["--time=10m"]);
        let mut circuit = Value::Null;
        eventually("the circuit is sent", || {
            circuit = cluster.status()["circuits"][0].clone();
            let mut fetch = cluster.command(&["fetch", circuit["job"].as_str().unwrap_or("none")]);
            let fetched = fetch.arg("--out").arg(cluster.path("early")).output();
            fetched.unwrap().status.success()
        });
        (job, circuit, diff)
    }

    /// A job on the file `a.qasm` in the cluster's folder.
    pub fn of_input(cluster: &'a Cluster, options: &[&str]) -> Self {
        let input = cluster.path("a.qasm");
        let mut command = cluster.command(&["optimize", "--threads", "2"]);
        command.args(options);
        command.arg(input).arg("--out").arg(cluster.path("out"));
        // A stopped process is hung up on if its group loses its last parent outside, as this test's
        // does when the shell that started it ends.
        command.process_group(0);
        Self {
            cluster,
            client: command.stdout(Stdio::null()).spawn().unwrap(),
        }
    }

    /// Waits until the best costs less than `limit` and the input, and returns the circuit's status.
    pub fn improves_on(&self, limit: i64) -> Value {
        let mut circuit = Value::Null;
        eventually("the best improves", || {
            circuit = self.cluster.status()["circuits"][0].clone();
            let input = circuit["input_cost"]["two_qubit"].as_i64();
            input.is_some_and(|input| best(&circuit) < limit.min(input))
        });
        circuit
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.client.id() as i32), signal).unwrap();
    }

    /// Stops the client as Ctrl-C does, unless it has just ended with no gate left to search.
    pub fn interrupt(&mut self) {
        self.signal(SIGINT);
        let code = self.client.wait().unwrap().code();
        let is_spent = |it: Value| it["stopped"] == "exhausted" && it["after"]["gates"] == 0;
        assert!(
            code == Some(130) || code == Some(0) && is_spent(self.verified()),
            "{code:?}"
        );
    }

    /// Verifies the result, and returns its report.
    pub fn verified(&self) -> Value {
        let files = ["a.qasm", "out/a.qasm", "out/a.proof"].map(|name| self.cluster.path(name));
        succeed(regraft().arg("verify").args(files));
        let report = std::fs::read(self.cluster.path("out/report.json")).unwrap();
        serde_json::from_slice::<Value>(&report).unwrap()["circuits"][0].take()
    }

    /// Fetches the result into an empty folder, and returns its report.
    pub fn fetch(&self, circuit: &Value, timeout: &str) -> Value {
        let (job, out) = (circuit["job"].as_str().unwrap(), self.cluster.path("out"));
        std::fs::remove_dir_all(&out).unwrap();
        let mut command = self.cluster.command(&["fetch", job, "--timeout", timeout]);
        succeed(command.arg("--out").arg(out));
        self.verified()
    }

    /// Fetches the result, which must cost at most what `circuit` showed, and be final unless the job `runs`.
    pub fn fetch_at_least(&self, circuit: &Value, runs: bool) {
        let report = self.fetch(circuit, "10s");
        assert!(
            report["after"]["two_qubit"].as_i64().unwrap() <= best(circuit),
            "{report}"
        );
        assert_eq!(report["stale"], runs);
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        let _ = self.client.kill();
        let _ = self.client.wait();
    }
}

pub fn best(circuit: &Value) -> i64 {
    circuit["best_cost"]["two_qubit"].as_i64().unwrap()
}

#[test]
fn a_job_goes_on_without_its_first_two_extractors() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    let replicas = strings(&circuit["replicas"]);
    cluster.kill(replicas[0]);
    cluster.signal(replicas[1], SIGSTOP);

    let after_the_faults = best(&job.improves_on(i64::MAX));
    let circuit = job.improves_on(after_the_faults);
    job.interrupt();
    job.verified();
    job.fetch_at_least(&circuit, false);
}

#[test]
fn a_job_outlives_its_client_and_a_restart_of_every_node() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start(&cluster);
    let reported = best(&job.improves_on(i64::MAX));
    job.client.kill().unwrap();
    assert!(cluster.down().status.success());
    cluster.up(5);

    let restarted = best(&job.improves_on(i64::MAX));
    assert!(restarted <= reported);
    job.fetch_at_least(&job.improves_on(restarted), true);
}

#[test]
fn a_circuit_that_loses_three_replicas_comes_back_checked_and_stale() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    strings(&circuit["replicas"])[..3]
        .iter()
        .for_each(|node| cluster.kill(node));
    job.interrupt();
    assert_eq!(job.verified()["stale"], true);
    // Control has lost the same three. For all that the client knows, they have gone on and reported a better one.
    let (id, out) = (circuit["job"].as_str().unwrap(), cluster.path("out"));
    std::fs::remove_dir_all(&out).unwrap();
    let mut fetch = cluster.command(&["fetch", id, "--timeout", "3s"]);
    let output = fetch.arg("--out").arg(out).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let fetched = job.verified();
    assert!(
        fetched["stale"] == true && fetched["fault"].is_string(),
        "{fetched}"
    );
}

#[test]
fn a_fetch_that_races_a_deletion_never_spoils_a_result() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start(&cluster);
    let id = job.improves_on(i64::MAX)["job"].take();
    job.interrupt();
    let id = id.as_str().unwrap();
    let left = job.verified()["after"]["two_qubit"].as_i64();
    let fetches = AtomicUsize::new(0);
    let fetch = || {
        let mut command = cluster.command(&["fetch", id, "--timeout", "1s", "--out"]);
        let output = command.arg(cluster.path("out")).output().unwrap();
        fetches.fetch_add(1, Relaxed);
        output.status
    };
    std::thread::scope(|scope| {
        // Several at once, which must not mix their pairs either.
        for _ in 0..3 {
            scope.spawn(|| eventually("fetch fails", || !fetch().success()));
        }
        eventually("the race is on", || fetches.load(Relaxed) >= 3);
        succeed(&mut cluster.command(&["cluster", "delete", id]));
    });
    let files = ["a.qasm", "out/a.qasm", "out/a.proof"].map(|name| cluster.path(name));
    let verdict = succeed(regraft().args(["verify", "--json"]).args(files)).stdout;
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    assert!(verdict["after"]["two_qubit"].as_i64() <= left);
}

#[test]
fn fetch_names_the_inputs_that_never_reached_the_store() {
    let cluster = Cluster::searching(5);
    // Reading a pipe that nobody writes to holds the client up for good.
    let (input, out) = (cluster.path("late.qasm"), cluster.path("out"));
    succeed(Command::new("mkfifo").arg(&input));
    let mut command = cluster.command(&["optimize", "--time", "10m"]);
    command.arg(input).arg("--out").arg(&out);
    let mut client = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(client.stderr.take().unwrap()).lines();
    let job = lines.find_map(|line| Some(line.unwrap().strip_prefix("job ")?.to_owned()));
    client.kill().unwrap();
    client.wait().unwrap();

    let mut command = cluster.command(&["fetch", &job.unwrap(), "--json"]);
    let fetched = command.arg("--out").arg(out).output().unwrap();
    assert_eq!(fetched.status.code(), Some(1), "{fetched:?}");
    let report: Value = serde_json::from_slice(&fetched.stdout).unwrap();
    assert_eq!(report["failures"][0]["name"], "late.qasm");
}

#[test]
fn a_job_that_ends_at_once_still_prints_its_id() {
    let cluster = Cluster::searching(1);
    let input = cluster.path("a.qasm");
    std::fs::write(&input, "not a circuit").unwrap();
    let mut command = cluster.command(&["optimize", "--time", "10m", "--json"]);
    command.arg(input).arg("--out").arg(cluster.path("out"));
    let output = command.output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let line = format!("job {}\n", report["job"].as_str().unwrap());
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(said.matches(&line).count(), 1, "{said}");
}

/// Of more than 512 circuits the smallest end early, and their workers must hear of that.
#[test]
fn nothing_better_is_saved_after_a_fresh_result_of_a_huge_batch() {
    let cluster = Cluster::searching(5);
    let [input, out, fetched] = ["in", "out", "fetched"].map(|name| cluster.path(name));
    std::fs::create_dir(&input).unwrap();
    for number in 0..700 {
        let gate = |at: usize| match (number * at + at / 3) % 5 {
            4 => format!("t q[{}]; h q[{}];", at % 4, (at + 1) % 4),
            wire => format!("cx q[{wire}],q[{}];", (wire + 1 + at % 3) % 4),
        };
        let gates: String = (0..30).map(gate).collect();
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {gates}");
        std::fs::write(input.join(format!("{number}.qasm")), text).unwrap();
    }
    let report = |command: &mut Command, out| -> Value {
        serde_json::from_slice(&succeed(command.arg("--json").arg("--out").arg(out)).stdout)
            .unwrap()
    };
    let written = report(cluster.command(&["optimize", "--time=15s"]).arg(input), out);
    let job = written["job"].as_str().unwrap();
    let mut fetch = cluster.command(&["fetch", job, "--json"]);
    fetch.arg("--out").arg(fetched);
    // Inputs that there was no time to send are its failures.
    let saved: Value = serde_json::from_slice(&fetch.output().unwrap().stdout).unwrap();
    let written = written["circuits"].as_array().unwrap();
    assert_eq!(written.len(), 700);
    let mut compared = 0;
    for saved in saved["circuits"].as_array().unwrap() {
        let own = written
            .iter()
            .find(|it| it["name"] == saved["name"])
            .unwrap();
        if own["stale"] == false {
            assert_eq!(
                own["after"]["two_qubit"], saved["after"]["two_qubit"],
                "{own}"
            );
            compared += 1;
        }
    }
    assert!(compared > 0);
    let total = |side: &str| {
        written
            .iter()
            .map(|it| it[side]["two_qubit"].as_i64())
            .sum::<Option<i64>>()
    };
    assert!(total("after") < total("before"));
}

#[test]
fn a_routed_circuit_gains_as_much_on_a_cluster_as_in_one_process() {
    let cluster = Cluster::searching(5);
    let (input, local) = (cluster.path("a.qasm"), cluster.path("local"));
    let generate = ["generate", "--family=routed", "--gates=3000", "--out"];
    succeed(regraft().args(generate).arg(&input));
    let optimize = ["optimize", "--tries=500k", "--out"];
    succeed(regraft().args(optimize).args([&local, &input]));
    let report = std::fs::read(local.join("report.json")).unwrap();
    let alone = &serde_json::from_slice::<Value>(&report).unwrap()["circuits"][0];

    let mut job = Job::of_input(&cluster, &["--time=10m"]);
    job.improves_on(alone["after"]["two_qubit"].as_i64().unwrap());
    job.interrupt();
    for circuit in [alone, &job.verified()] {
        let routing = &circuit["stages"]["routing"];
        assert!(routing["gain"].as_i64() > Some(0), "{routing}");
    }
}
