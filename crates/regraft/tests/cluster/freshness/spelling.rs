//! Results that are searched in other gates than they are written in.

use regraft_diff::root_id;
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use serde_json::{Value, json};

use super::report;
use crate::harness::{Cluster, Node, eventually, exchange, succeed};

/// Fetches into `early`, saves a gain that is spelt in more gates, and fetches the final result into `folder`.
/// Returns the cost of each result.
fn fetched_around_a_gain(folder: &str) -> [[i64; 2]; 2] {
    let (cluster, rules) = (Cluster::new(3), "--rules=rz-sx-x-ecr");
    let text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; \
        cx q[2],q[3]; h q[3]; cx q[2],q[3]; x q[0]; cx q[0],q[1]; x q[0];";
    let input = cluster.path("a.qasm");
    std::fs::write(&input, text).unwrap();
    let mut optimize = cluster.command(&["optimize", rules, "--time=10m", "--threads=2"]);
    let _client = Node::spawn(
        optimize
            .args(["--coupling=all", "--out"])
            .args([cluster.path("out"), input]),
    );
    let mut circuit = Value::Null;
    eventually("the circuit is sent", || {
        circuit = cluster.status()["circuits"][0].clone();
        !circuit["input_cost"].is_null()
    });
    let [group, job] = ["group", "job"].map(|it| circuit[it].as_str().unwrap());
    let library = Library::named("rz-sx-x-ecr")
        .unwrap()
        .listed()
        .with_lemmas();
    let lowered = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    let root = root_id(&lowered.circuit, library.id());
    let gate = |index: u32| json!(format!("{root}:{index}"));
    let save = |rule: &str, consumes: &[Value]| {
        let mut command = cluster.command(&["store", "save", group, rules, "--timeout=1m"]);
        let saved =
            exchange(&mut command, &[json!({"rule": rule, "consumes": consumes})]).remove(0);
        assert_eq!(saved["status"], "saved", "{saved}");
        saved
    };
    let fetch_at = |folder, is_last: bool| {
        eventually("the owner has checked every diff", || {
            let best = exchange(&mut cluster.command(&["store", "best", group]), &[]);
            best[0]["stale"] == false && best[0]["cost"]["gates"] == 8
        });
        if is_last {
            succeed(&mut cluster.command(&["stop", job]));
            succeed(&mut cluster.command(&["wait", job]));
        }
        let fetched = &report(&cluster, &["fetch", job, "--timeout=1m"], folder)["circuits"][0];
        assert_eq!(fetched["stale"], !is_last);
        ["two_qubit", "gates"].map(|it| fetched["after"][it].as_i64().unwrap())
    };
    let merge = "cx 0 1; h 1; cx 0 1 -> rz(-pi/2) 1; cx 0 1; rz(pi/2) 0; rz(pi/2) 1; h 1";
    save(merge, &[0, 1, 2].map(gate));
    let earlier = fetch_at("early", false);
    let moved = save("x 0; cx 0 1 -> cx 0 1; x 0; x 1", &[3, 4].map(gate));
    save("x 0; x 0 -> nothing", &[moved["made"][1].clone(), gate(5)]);
    // That leaves seven gates, which no result will have and no read shows.
    [earlier, fetch_at(folder, true)]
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
