//! Jobs whose inputs an earlier release has read.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use regraft_circuit::codec::Reader;
use regraft_circuit::{Coupling, Frame, Program, read_qasm, read_qasm_as_released};
use regraft_diff::{GateId, Placed, Selection, Step, fold_steps, root_id};
use regraft_node::{Client, GroupSpec, Host};
use regraft_owner::regions::BestReader;
use regraft_report::Report;
use regraft_rules::{Library, RuleIx, sample};
use regraft_store::{Batch, Input, Record};

use super::{fetch, stand_in};
use crate::fetch::{fetch_circuit, with_directions};

/// Saves a `job` whose one circuit has this `body`.
async fn save(host: &Host, job: &str, body: &str) -> (Client, GroupSpec) {
    let library = sample::library("");
    let text = format!("OPENQASM 3.0; include \"stdgates.inc\"; {body}");
    let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    save_program(host, job, (&library, &program), None).await
}

async fn save_program(
    host: &Host,
    job: &str,
    (library, program): (&Library, &Program),
    coupling: Option<&Coupling>,
) -> (Client, GroupSpec) {
    stand_in::serve(host);
    let (client, mut frame) = (host.client(), Vec::new());
    program.frame.encode(&mut frame);
    let input = Input {
        library,
        circuit: &program.circuit,
        frame: &frame,
        coupling,
    };
    let (id, batches) = input.pack([0; 16]);
    let spec = client.found(job, "a.qasm", id).await.unwrap();
    client.save_input(&spec, batches).await.unwrap();
    (client, spec)
}

/// The failures of a fetch of such a job.
async fn failures(job: &str, body: &str, force: bool) -> Vec<String> {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (client, _) = save(&host, job, body).await;
    let report = fetch(&client, job, folder.path(), force).await.unwrap();
    let is_written = folder.path().join("a.qasm").exists();
    assert_eq!(is_written, report.failures.is_empty());
    report.failures.into_iter().map(|it| it.error).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_an_earlier_release_may_have_misread_is_not_returned() {
    let (earlier, later) = (
        "2026-01-02T030405-ab12",
        "2026-01-02T030405-0123456789abcdef01234567",
    );
    for (body, part) in [
        (
            "def ln(float a) -> float { return 2*a; } qubit q; h q;",
            "`ln`",
        ),
        ("extern ms(float); qubit q; h q;", "`ms`"),
        ("h $1; barrier $0,$1; x $2;", "`barrier`"),
        ("h $1; delay[8dt] $0,$1; x $2;", "`delay`"),
        ("qubit a; qubit b; delay[8dt] a; x b;", "`delay`"),
        (
            "qubit[2] a; qubit[2] b; h a; barrier a[0],a[1]; x b;",
            "`barrier`",
        ),
        (
            "qubit a; qubit[2] b; qubit c; bit d; if (d) delay[8dt] a,b[0],b[1]; x c;",
            "`delay`",
        ),
        (
            "qubit[2] q; bit c; if (c) iswap q[0],q[1]; h q; if (c) iswap q[0],q[1];",
            "`iswap`",
        ),
        (
            "gate h_custom a { y a; } qubit q; bit c; if (c) h_custom q;",
            "`h_custom`",
        ),
    ] {
        let refused = failures(earlier, body, false).await;
        assert!(
            refused.len() == 1 && refused[0].contains(part),
            "{refused:?}"
        );
        assert_eq!(failures("store-0123456789ab", body, false).await, refused);
        assert_eq!(failures(earlier, body, true).await, [""; 0], "{body}");
        assert_eq!(failures(later, body, false).await, [""; 0], "{body}");
    }
    for body in [
        "def twice(float a) -> float { return 2*a; } qubit q; h q;",
        "h $2; barrier $0,$1,$2; barrier $1;",
        "qubit[2] q; barrier q[0];",
        "h $0; delay[8dt] $0; x $2;",
        "cx $2,$1; barrier $0,$1; x $2;",
        "qubit[2] a; qubit[2] b; h a; barrier a; x b;",
        "qubit[2] a; qubit[2] b; x b; barrier a[0],a[1]; barrier a[0],a[1],b[0],b[1];",
        "qubit[2] q; bit c; if (c) iswap q[0],q[1]; if (c) iswap q[1],q[0];",
        "qubit q; bit c; gate own a { y a; } if (c) { x q; own q; } if (c) { x q; own q; }",
        "qubit q_custom; bit c; c = measure q_custom;",
    ] {
        assert_eq!(failures(earlier, body, false).await, [""; 0], "{body}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_leaves_a_mark_for_its_input_to_judge() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let body = "h $1; barrier $0,$1; x $2;";
    let (client, spec) = save(&host, "2026-01-02T030405-ab12", body).await;
    let mut reader = BestReader::new(&client, &spec, Duration::from_secs(60));
    let fetched = fetch_circuit(&client, &mut reader, (folder.path(), "a.qasm")).await;
    fetched.map(drop).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it is returned")]
async fn known_issue_a_misreading_that_left_no_mark_is_returned() {
    // What an earlier release made of `delay[8dt]; qubit q; x q;`.
    let body = "qubit q; x q;";
    let refused = failures("2026-01-02T030405-ab12", body, false).await;
    assert!(!refused.is_empty(), "it is returned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it is returned")]
async fn known_issue_an_integer_argument_that_was_lowered_as_a_real_is_returned() {
    let (job, library) = ("2026-01-02T030405-ab12", sample::library(""));
    let mut refused = 0;
    for body in [
        // What an earlier release made of `gate g(t) a { rz(t/2) a; } g(3) q;`, which Braket runs as `rz(1)`.
        "rz(1.5) q;",
        // And of a kept gate with `rx(t/2*2)`.
        "gate g(angle_0) qubit_0 { rx(angle_0) qubit_0; } for int i in [1:3] { g(i) q; }",
    ] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let text = format!("OPENQASM 3.0; qubit q; {body}");
        let (program, _) = read_qasm_as_released(text.as_bytes(), library.gate_set()).unwrap();
        let (client, _) = save_program(&host, job, (&library, &program), None).await;
        let report = fetch(&client, job, folder.path(), false).await.unwrap();
        refused += report.failures.len();
    }
    assert!(refused > 0, "it is returned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_best_against_the_inputs_direction_is_turned_by_any_rule_or_else_is_stale() {
    let gain = "cx 0 1; rz(a) 1; cx 0 1; cx 0 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0\n";
    let turn = "cx 0 1 -> rz(pi/4) 0; rz(-pi/4) 0; h 0; h 1; cx 1 0; h 0; h 1\n";
    for (turn, expected) in [(turn, (2, false)), ("", (4, true))] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let library = sample::library(&format!("{gain}{turn}"));
        let cx = "cx q[0],q[1];";
        let text = format!("OPENQASM 2.0; qreg q[2]; {cx} rz(0.3) q[1]; {cx} {cx} {cx}");
        let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let pairs = Coupling::of_circuit(&program.circuit);
        let (client, spec) = save_program(&host, "job", (&library, &program), Some(&pairs)).await;

        let (rule, diff) = (RuleIx(0), root_id(&program.circuit, library.id()));
        let wins = fold_steps(&library, &program.circuit, &[Step { rule, anchor: 0 }]);
        let win = wins.unwrap().pop().unwrap();
        let cost = library.gate_set().cost_of(win.rewrite.after());
        let consumed = win.consumed.iter().map(|&index| GateId { diff, index });
        let placed = Placed::new(Arc::new(win.rewrite), consumed.collect(), Vec::new());
        let selection = Record::from(Selection::adding(None, vec![placed.id], cost));
        for batch in Batch::of_diffs(&[placed], |_| false) {
            client.save(&spec, batch).await.unwrap();
        }
        client.save(&spec, selection.into()).await.unwrap();

        let report = fetch(&client, "job", folder.path(), false).await.unwrap();
        let fetched = &report.circuits[0];
        assert_eq!((fetched.after.two_qubit, fetched.stale), expected);
        let mut reader = BestReader::new(&client, &spec, Duration::from_secs(60));
        let exported = fetch_circuit(&client, &mut reader, (folder.path(), "b.qasm")).await;
        assert_eq!(exported.unwrap().0.freshness().is_stale(), expected.1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_job_in_another_wording_is_fetched_again_and_again() {
    let (job, library) = ("2026-01-02T030405-ab12", sample::library(""));
    let include = "include \"stdgates.inc\"; qubit q;";
    // Each with a part of its frame, and the text of that length which an earlier release stored.
    let euler = ["exp(2.0)", "exp(1.0)"];
    for (head, body, [part, stored]) in [
        (include, "bit z; h q; z q; z = measure q;", euler),
        (include, "bit c; h q; if (c) rz(exp(2)) q;", euler),
        (include, "bit z; z q; if (z) rz(exp(2)) q;", euler),
        (
            "qubit q;",
            "qubit qubit_x; bit b; if (b) cnot q,qubit_x;",
            ["qubit_x", "qubit_1"],
        ),
    ] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let text = format!("OPENQASM 3.0; {head} {body}");
        let (mut program, _) = read_qasm_as_released(text.as_bytes(), library.gate_set()).unwrap();
        let mut bytes = Vec::new();
        program.frame.encode(&mut bytes);
        while let Some(at) = (bytes.windows(part.len())).position(|it| it == part.as_bytes()) {
            bytes[at..][..part.len()].copy_from_slice(stored.as_bytes());
        }
        program.frame = Frame::decode(&mut Reader::new(&bytes)).unwrap();
        let (client, _) = save_program(&host, job, (&library, &program), None).await;
        for _ in 0..2 {
            let report = fetch(&client, job, folder.path(), false).await.unwrap();
            assert!(report.failures.is_empty(), "{}", report.failures[0].error);
        }
        assert!(!folder.path().join("a.qasm.unproved-1").exists(), "{body}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_job_that_braket_may_compute_otherwise_is_not_returned() {
    let library = sample::library("");
    // What earlier releases made of `rx(0.5*t)`, of `g(3)`, and of a gate on `a`.
    let kept = "gate g(angle_0) qubit_0 { rx(angle_0/2) qubit_0; }";
    for (body, part) in [
        (format!("{kept} for int i in [1:3] {{ g(i) $0; }}"), "`g`"),
        ("gate g(n) a { rx(n%2) a; } g(3.0) $0;".into(), "`g`"),
        (
            format!("{kept} qubit qubit_0; box {{ g(pi) qubit_0; }}"),
            "register",
        ),
    ] {
        let text = format!("OPENQASM 3.0; {body}");
        let (earlier, _) = read_qasm_as_released(text.as_bytes(), library.gate_set()).unwrap();
        let own = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let long_id = "2026-01-02T030405-0123456789abcdef01234567";
        for (job, program, is_refused) in [
            ("2026-01-02T030405-ab12", &earlier, true),
            (long_id, &earlier, true),
            (long_id, &own, false),
        ] {
            let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
            let (client, _) = save_program(&host, job, (&library, program), None).await;
            let report = fetch(&client, job, folder.path(), false).await.unwrap();
            assert_eq!(folder.path().join("a.qasm").exists(), !is_refused, "{body}");
            assert_eq!(report.failures.len(), usize::from(is_refused), "{body}");
            assert!(report.failures.iter().all(|it| it.error.contains(part)));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_whose_own_gate_would_now_be_renamed_is_returned_unless_the_library_needs_the_name() {
    let (job, library) = (
        "2026-01-02T030405-0123456789abcdef01234567",
        sample::library(""),
    );
    let gates =
        "gate half(t) a { phaseshift(pi*(t/2)) a; } gate x a { h a; half(1) a; half(1) a; h a; }";
    for (rest, is_returned) in [("h $0;", true), ("y $0;", false)] {
        let text = format!("OPENQASM 3.0; {gates} box {{ x $0; }} {rest}");
        let (program, _) = read_qasm_as_released(text.as_bytes(), library.gate_set()).unwrap();
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let (client, _) = save_program(&host, job, (&library, &program), None).await;
        let report = fetch(&client, job, folder.path(), true).await.unwrap();
        assert_eq!(report.failures.is_empty(), is_returned, "{rest}");
    }
}

#[test]
fn an_earlier_jobs_pairs_get_the_directions_of_its_input() {
    let rules = "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\n\
                 define cz = h 0; cx 1 0; h 0\n";
    let library = Library::parse(rules).unwrap();
    let text = b"OPENQASM 2.0; qreg q[2]; cx q[0],q[1];";
    let program = read_qasm(text, library.gate_set()).unwrap();
    let stored = Coupling::of_circuit(&program.circuit);
    let coupling = with_directions(stored, &program, &library);
    assert!(coupling.directions().lacks([1, 0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_job_with_swaps_keeps_to_a_one_way_map_or_fails() {
    let (job, turn) = ("2026-01-02T030405-ab12", TURN);
    let map = Coupling::parse("0 1\n1 2").unwrap();
    let shown = "cx q[0],q[1]; h q[0]; swap q[0],q[1];";
    let unshown = "cx q[0],q[1]; swap q[1],q[2];";
    let two_way = "cx q[0],q[1]; cx q[1],q[0]; swap q[1],q[2];";
    let spelt = "cx q[0],q[1]; cx q[1],q[0]; cx q[0],q[1];";
    // With whether the result keeps to the map, if there is one.
    for (body, rules, force, expected) in [
        (shown, turn, false, Some(true)),
        (shown, "", false, None),
        (shown, "", true, Some(false)),
        (unshown, turn, false, None),
        (unshown, turn, true, Some(false)),
        ("cx q[1],q[0]; swap q[0],q[1];", turn, false, None),
        (two_way, turn, false, Some(false)),
        (spelt, turn, false, Some(false)),
        ("cx q[0],q[1];", "", false, Some(true)),
    ] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let library = sample::library(rules);
        let read = |text: &[u8]| read_qasm(text, library.gate_set()).unwrap();
        let program = read(format!("OPENQASM 2.0; qreg q[3]; {body}").as_bytes());
        let stored = Some(&map.undirected());
        let (client, _) = save_program(&host, job, (&library, &program), stored).await;
        let report = fetch(&client, job, folder.path(), force).await.unwrap();
        let result = std::fs::read(folder.path().join("a.qasm")).ok();
        let against = result.map(|it| map.directions().first_against(&read(&it).circuit));
        assert_eq!(against.map(|it| it.is_none()), expected, "{body}");
        assert_eq!(report.failures.is_empty(), expected.is_some(), "{body}");
    }
}

const TURN: &str = "cx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";
const WITH_A_SWAP: &str = "cx q[0],q[1]; h q[0]; swap q[0],q[1];";

/// Saves a `job` with this `body` on one pair with no direction, and fetches it.
async fn fetch_routed(job: &str, rules: &str, body: &str, (out, force): (&Path, bool)) -> Report {
    let (host, library) = (Host::in_process(), sample::library(rules));
    let text = format!("OPENQASM 2.0; qreg q[2]; creg c[1]; {body}");
    let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    let stored = Coupling::of_circuit(&program.circuit);
    let (client, _) = save_program(&host, job, (&library, &program), Some(&stored)).await;
    fetch(&client, job, out, force).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_job_whose_swap_cannot_be_turned_is_returned_by_force() {
    let (job, rules) = (
        "2026-01-02T030405-ab12",
        "gate cz cost 1\ncz 0 1 -> cz 1 0\n",
    );
    let folder = tempfile::tempdir().unwrap();
    let refused = fetch_routed(job, rules, WITH_A_SWAP, (folder.path(), false)).await;
    let forced = fetch_routed(job, rules, WITH_A_SWAP, (folder.path(), true)).await;
    assert!(forced.failures.is_empty(), "{}", forced.failures[0].error);
    assert!(!forced.circuits[0].stale);
    assert!(refused.failures[0].error.contains("--force"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cheaper_result_is_not_replaced_on_a_guess_at_the_directions() {
    let (job, folder) = ("2026-01-02T030405-ab12", tempfile::tempdir().unwrap());
    let result = || std::fs::read_to_string(folder.path().join("a.qasm")).unwrap();
    fetch_routed("two-way", TURN, WITH_A_SWAP, (folder.path(), false)).await;
    let cheaper = result();
    let report = fetch_routed(job, TURN, WITH_A_SWAP, (folder.path(), false)).await;
    assert_eq!(result(), cheaper);
    assert!(
        report.failures[0]
            .error
            .contains("it is cheaper, so it stays")
    );
}

/// Whether the result of an earlier job with this `body` has a `cx` from qubit 1 to 0.
async fn goes_backwards(body: &str) -> bool {
    let (job, folder) = ("2026-01-02T030405-ab12", tempfile::tempdir().unwrap());
    fetch_routed(job, TURN, body, (folder.path(), false)).await;
    let result = std::fs::read_to_string(folder.path().join("a.qasm")).unwrap();
    result.contains("cx q[1],q[0];")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kept_gates_do_not_hide_an_earlier_jobs_swap() {
    let spelt = "cx q[0],q[1]; cx q[1],q[0]; cx q[0],q[1];";
    for kept in [
        "opaque g a,b; g q[0],q[1]; g q[0],q[1];",
        "opaque g(s,t) a,b; g(1,2) q[0],q[1]; g(pi,3) q[0],q[1];",
        "opaque g(s,t) a; g(1,2) q[0]; barrier q[0],q[1]; measure q[0] -> c[0]; \
         if(c==1) cx q[0],q[1];",
    ] {
        assert!(!goes_backwards(&format!("{WITH_A_SWAP} {kept}")).await);
        assert!(goes_backwards(&format!("{spelt} {kept}")).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it goes against the map")]
async fn known_issue_gates_that_join_no_qubits_hide_an_earlier_jobs_swap() {
    // It is stored just as a file for a two-way device that spells its swap out.
    let body = format!("gate g a,b {{ }} {WITH_A_SWAP} g q[0],q[1]; g q[0],q[1];");
    assert!(!goes_backwards(&body).await, "it goes against the map");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "fetch gives a dearer result")]
async fn known_issue_an_earlier_jobs_result_is_dearer_than_its_input() {
    let rules = "regraft-rules 1\ngate rz cost 0\ngate sx cost 1\ngate x cost 1\ngate cx cost 10\n\
        gate cz cost 10\ndefine h = rz(pi/2) 0; sx 0; rz(pi/2) 0\ncx 0 1; cx 0 1 -> nothing\n";
    let (library, _) = Library::parse(rules).unwrap().completed().unwrap();
    let library = library.with_lemmas();
    let text = b"OPENQASM 2.0; qreg q[2]; cz q[0],q[1];";
    let program = read_qasm(text, library.gate_set()).unwrap();
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let job = "2026-01-02T030405-ab12";
    let (client, _) = save_program(&host, job, (&library, &program), None).await;
    let report = fetch(&client, job, folder.path(), false).await.unwrap();
    let cost = report.circuits[0].after.two_qubit;
    assert!(cost <= 10, "fetch gives a dearer result");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it goes against the map")]
async fn known_issue_an_earlier_job_goes_against_a_map_that_is_partly_one_way() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (job, library) = ("2026-01-02T030405-ab12", sample::library(""));
    let map = Coupling::parse("0 1\n1 0\n1 2").unwrap();
    let read = |text: &[u8]| read_qasm(text, library.gate_set()).unwrap();
    let program = read(b"OPENQASM 2.0; qreg q[3]; cx q[0],q[1]; cx q[1],q[0]; swap q[1],q[2];");
    let (client, _) = save_program(&host, job, (&library, &program), Some(&map.undirected())).await;
    fetch(&client, job, folder.path(), false).await.unwrap();
    let result = std::fs::read(folder.path().join("a.qasm")).ok();
    let against = result.and_then(|it| map.directions().first_against(&read(&it).circuit));
    assert!(against.is_none(), "it goes against the map");
}
