//! Results that are searched in other gates than they are written in.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::process::Stdio;

use regraft_circuit::Cost;
use regraft_control::Ending;
use regraft_diff::{DiffId, root_id};
use regraft_job::stored::{FileGroup, Note, SavedResult};
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use serde_json::{Value, json};

use super::report;
use crate::harness::{Cluster, Node, eventually, exchange, strings, succeed};

const ECR: &str = "rz-sx-x-ecr";
const TEXT: &str = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; \
    cx q[2],q[3]; h q[3]; cx q[2],q[3]; x q[0]; cx q[0],q[1]; x q[0];";

fn cost(counts: &Value) -> [i64; 2] {
    ["two_qubit", "gates"].map(|it| counts[it].as_i64().unwrap())
}

/// A circuit on a cluster with no workers.
struct Stored {
    client: Node,
    cluster: Cluster,
    group: String,
    job: String,
    root: DiffId,
    rules: &'static str,
    is_running: bool,
}

impl Stored {
    /// By an `optimize` with these options that keeps running.
    fn new(text: &str, rules: &'static str, coupling: &str) -> Self {
        Self::on(Cluster::new(3), text, rules, coupling)
    }

    fn on(cluster: Cluster, text: &str, rules: &'static str, coupling: &str) -> Self {
        let input = cluster.path("a.qasm");
        std::fs::write(&input, text).unwrap();
        let mut optimize =
            cluster.command(&["optimize", "--rules", rules, "--time=10m", "--threads=2"]);
        optimize.args(["--coupling", coupling, "--out"]);
        let client = Node::spawn(optimize.arg(cluster.path("out")).arg(&input));
        let mut circuit = Value::Null;
        eventually("the circuit is sent", || {
            circuit = cluster.status()["circuits"][0].clone();
            !circuit["input_cost"].is_null()
        });
        let [group, job] = ["group", "job"].map(|it| circuit[it].as_str().unwrap().to_owned());
        let library = match rules {
            ECR => Library::named(ECR).unwrap().listed().with_lemmas().into(),
            _ => Library::builtin(),
        };
        let lowered = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let root = root_id(&lowered.circuit, library.id());
        Self {
            client,
            cluster,
            group,
            job,
            root,
            rules,
            is_running: true,
        }
    }

    fn gate(&self, index: u32) -> Value {
        json!(format!("{}:{index}", self.root))
    }

    fn save(&self, rule: &str, consumes: &[Value]) -> Value {
        let mut command = self.cluster.command(&[
            "store",
            "save",
            &self.group,
            "--rules",
            self.rules,
            "--timeout=1m",
        ]);
        let saved =
            exchange(&mut command, &[json!({"rule": rule, "consumes": consumes})]).remove(0);
        assert_eq!(saved["status"], "saved", "{saved}");
        saved
    }

    fn await_best(&self, gates: i64) {
        assert_eq!(self.await_fresh()["cost"]["gates"], gates);
    }

    fn await_fresh(&self) -> Value {
        let mut best = Value::Null;
        eventually("the owner has checked every diff", || {
            let mut read = self.cluster.command(&["store", "best", &self.group]);
            best = exchange(&mut read, &[]).remove(0);
            best["stale"] == false
        });
        best
    }

    fn save_first_gain(&self) {
        let merge = "cx 0 1; h 1; cx 0 1 -> rz(-pi/2) 1; cx 0 1; rz(pi/2) 0; rz(pi/2) 1; h 1";
        self.save(merge, &[0, 1, 2].map(|at| self.gate(at)));
        self.await_best(8);
    }

    fn save_gain_that_is_spelt_dearer(&self) {
        let moved = self.save(
            "x 0; cx 0 1 -> cx 0 1; x 0; x 1",
            &[self.gate(3), self.gate(4)],
        );
        self.save(
            "x 0; x 0 -> nothing",
            &[moved["made"][1].clone(), self.gate(5)],
        );
        // That leaves seven gates, which no result will have and no read shows.
        self.await_best(8);
    }

    fn fetch(&self, options: &[&str], folder: &str) -> [i64; 2] {
        let args = [&["fetch", &self.job, "--timeout=1m"], options].concat();
        let fetched = &report(&self.cluster, &args, folder)["circuits"][0];
        assert_eq!(fetched["stale"], self.is_running);
        cost(&fetched["after"])
    }

    fn export(&self, stem: &str) -> [i64; 2] {
        let files = ["a.qasm", &format!("{stem}.qasm"), &format!("{stem}.proof")];
        let mut command = self
            .cluster
            .command(&["store", "export", &self.group, "--timeout=1m"]);
        let line = exchange(command.args(files.map(|it| self.cluster.path(it))), &[]).remove(0);
        assert_eq!(line["stale"], self.is_running);
        cost(&line["cost"])
    }

    /// Interrupts the job, and returns the cost of its result.
    fn end(&mut self) -> [i64; 2] {
        let client = &mut self.client.0;
        kill(Pid::from_raw(client.id() as i32), Signal::SIGINT).unwrap();
        client.wait().unwrap();
        self.is_running = false;
        let report = std::fs::read(self.cluster.path("out/report.json")).unwrap();
        let circuit = &serde_json::from_slice::<Value>(&report).unwrap()["circuits"][0];
        assert_eq!(circuit["stale"], false, "a read has made the job stale");
        cost(&circuit["after"])
    }
}

/// Fetches into `early`, saves a gain that is spelt in more gates, and fetches the final result into `folder`.
/// Returns the cost of each result.
fn fetched_around_a_gain(folder: &str) -> [[i64; 2]; 2] {
    let mut stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    let earlier = stored.fetch(&[], "early");
    stored.save_gain_that_is_spelt_dearer();
    stored.end();
    [earlier, stored.fetch(&[], folder)]
}

#[test]
fn a_later_export_is_no_dearer_once_it_is_spelt() {
    let stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    let earlier = stored.export("early");
    stored.save_gain_that_is_spelt_dearer();
    assert_eq!(stored.export("late"), earlier);
    assert_eq!(stored.fetch(&[], "fetched"), earlier);
}

#[test]
fn a_job_ends_with_the_cheapest_result_that_was_fetched() {
    let mut stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    let earlier = stored.fetch(&[], "early");
    stored.save_gain_that_is_spelt_dearer();
    assert_eq!(stored.end(), earlier);
    assert_eq!(stored.export("late"), earlier);
}

#[test]
fn a_fetch_for_another_coupling_makes_no_other_result_stale() {
    let text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; \
        h q[0]; h q[1]; cx q[0],q[1]; h q[0]; h q[1];";
    let mut stored = Stored::new(text, "h-x-rz-cx", "input");
    let gates = [0, 1, 2, 3, 4].map(|at| stored.gate(at));
    let turned = stored.save("h 0; h 1; cx 0 1; h 0 -> cx 1 0; h 1", &gates[..4]);
    stored.save(
        "h 0; h 0 -> nothing",
        &[turned["made"][1].clone(), gates[4].clone()],
    );
    stored.await_fresh();
    let input = stored.cluster.path("a.qasm");
    let on_any_pairs = stored.fetch(
        &["--coupling=all", "--inputs", input.to_str().unwrap()],
        "all",
    );
    let turned = stored.fetch(&[], "plain");
    assert_eq!(on_any_pairs, turned);
    assert_eq!(stored.end(), turned);
}

#[test]
fn a_later_fresh_result_is_no_dearer_once_it_is_spelt() {
    let [earlier, later] = fetched_around_a_gain("late");
    assert!(later <= earlier, "the later result is dearer");
}

#[test]
fn a_folder_keeps_a_result_that_is_spelt_cheaper_than_a_later_best() {
    let [earlier, later] = fetched_around_a_gain("early");
    assert!(later <= earlier, "{earlier:?} became {later:?}");
}

#[test]
fn fetch_writes_a_mixed_batch_in_each_circuits_own_gates() {
    let cluster = Cluster::searching(3);
    let circuits = [
        ("cz", "sx q[0]; cz q[0],q[1]; cz q[0],q[1]; cz q[0],q[1];"),
        ("ecr", "sx q[0]; ecr q[0],q[1];"),
        ("rzz(0.3)", "rzz(0.3) q[0],q[1];"),
        ("cx", "h q[0]; cx q[0],q[1]; cx q[0],q[1]; cx q[0],q[1];"),
    ];
    std::fs::create_dir(cluster.path("in")).unwrap();
    for (number, (_, body)) in circuits.iter().enumerate() {
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; {body}");
        std::fs::write(cluster.path(&format!("in/{number}.qasm")), text).unwrap();
    }
    let [inputs, known] = ["in", "known"].map(|it| cluster.path(it));
    let [inputs, known] = [&inputs, &known].map(|it| it.to_str().unwrap());
    for out in ["first", "second"] {
        let run = report(
            &cluster,
            &["optimize", inputs, "--time=10m", "--rewrites", known],
            "out",
        );
        // The second fetch finds the results of the first.
        for _ in 0..2 {
            report(&cluster, &["fetch", run["job"].as_str().unwrap()], out);
        }
        for (number, (gate, _)) in circuits.iter().enumerate() {
            let text =
                std::fs::read_to_string(cluster.path(&format!("{out}/{number}.qasm"))).unwrap();
            let pairs = text.lines().filter_map(|it| it.strip_suffix(" q[0],q[1];"));
            assert_eq!(Vec::from_iter(pairs), [*gate], "{text}");
        }
    }
}

#[test]
fn a_note_that_comes_after_a_final_result_does_not_beat_it() {
    let mut stored = Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    let last = stored.end();
    let file = regraft_node::Cluster::load(&stored.cluster.path("cluster.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = regraft_node::Client::connect(&file).unwrap();
        let (_, job) = client.control().job(&stored.job).await.unwrap();
        assert!(matches!(job.circuits[0].ending, Some(Ending::Final(..))));
        // As an owner does that was deposed and wakes. Its files are no result, so a fetch that took them would fail.
        let late = SavedResult {
            cost: Cost::new(last[0], last[1] - 1),
            is_last: true,
            files: job.circuits[0].input.unwrap().files,
        };
        let group = FileGroup::locate(&client, late.files.group).await.unwrap();
        group.save_note(&Note::Result(0, late)).await.unwrap();
    });
    assert_eq!(stored.fetch(&[], "later"), last);
}

#[test]
fn an_export_that_begins_in_an_outage_is_no_dearer_or_else_stale() {
    let mut stored = Stored::on(Cluster::new(5), TEXT, ECR, "all");
    stored.save_first_gain();
    let earlier = stored.fetch(&[], "early");
    stored.save_gain_that_is_spelt_dearer();
    stored.end();
    let cluster = &stored.cluster;
    // A group that is named with its nodes is not looked up first.
    let nodes = strings(&cluster.status()["circuits"][0]["replicas"]).join(",");
    let group = format!("{}@{nodes}", stored.group);
    assert!(cluster.down().status.success());
    let mut export = cluster.command(&["store", "export", &group, "--timeout=1m"]);
    export.args(["a.qasm", "b.qasm", "b.proof"].map(|it| cluster.path(it)));
    let export = export.stdout(Stdio::piped()).spawn().unwrap();
    cluster.up(5);
    let line: Value = serde_json::from_slice(&export.wait_with_output().unwrap().stdout).unwrap();
    assert!(
        line["stale"] == true || cost(&line["cost"]) == earlier,
        "{line}"
    );
}

#[test]
fn fetches_that_race_a_jobs_end_never_beat_its_final_result() {
    let stored = &Stored::new(TEXT, ECR, "all");
    stored.save_first_gain();
    // Goes on until it has the final result, and returns that with the cost of each.
    let fetch_all = |reader: usize| {
        let (mut costs, mut folder) = (Vec::new(), String::new());
        eventually("a fetch is final", || {
            folder = format!("{reader}-{}", costs.len());
            let fetched = report(&stored.cluster, &["fetch", &stored.job], &folder);
            costs.push(cost(&fetched["circuits"][0]["after"]));
            fetched["circuits"][0]["stale"] == false
        });
        let files = ["a.qasm", "a.proof"].map(|it| stored.cluster.path(&folder).join(it));
        (files.map(|it| std::fs::read(it).unwrap()), costs)
    };
    let all = std::thread::scope(|scope| {
        let readers = [0, 1, 2].map(|reader| scope.spawn(move || fetch_all(reader)));
        stored.save_gain_that_is_spelt_dearer();
        succeed(&mut stored.cluster.command(&["stop", &stored.job]));
        readers.map(|it| it.join().unwrap())
    });
    for (files, costs) in &all {
        assert_eq!(*files, all[0].0);
        assert!(costs.iter().rev().is_sorted(), "{costs:?}");
    }
}
