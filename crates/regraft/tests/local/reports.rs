//! Which pairs of qubits a result may use, and what the summary and the reports claim.

use serde_json::{Value, json};

use crate::harness::{Desk, HEADER};

/// Three `cx` on a line that are two, if one may join the line's ends.
const CHAIN: &str = "cx q[0],q[1]; cx q[1],q[2]; cx q[0],q[1];";

fn summary(desk: &Desk, line: &str) -> String {
    let output = desk.run(line);
    assert!(output.status.success(), "{line}");
    String::from_utf8(output.stdout).unwrap()
}

fn of_each(report: &Value, field: &str) -> Value {
    let circuits = report["circuits"].as_array().unwrap();
    circuits.iter().map(|each| each[field].clone()).collect()
}

#[test]
fn each_circuit_that_could_be_routed_stays_on_its_pairs() {
    let desk = Desk::new();
    let triangle = "cx q[3],q[4]; h q[4]; cx q[4],q[5]; h q[5]; cx q[5],q[3];";
    let star: String = (4..13)
        .map(|leaf| format!("cx q[3],q[{leaf}]; h q[3];"))
        .collect();
    let header = HEADER.replace("q[4]", "q[13]");
    let hardware = format!("{CHAIN} {triangle}")
        .replace("q[", "$")
        .replace(']', "");
    desk.write(
        "in/hardware.qasm",
        &format!("OPENQASM 3.0; include \"stdgates.inc\"; {hardware}"),
    );
    desk.write("in/line.qasm", &format!("{header}{CHAIN}"));
    desk.write("in/star.qasm", &format!("{header}{CHAIN}{star}"));
    let toffoli = format!("{header}{CHAIN} ccx q[3],q[4],q[5];");
    desk.write("in/toffoli.qasm", &toffoli);
    desk.write("in/triangle.qasm", &format!("{header}{CHAIN}{triangle}"));

    let said = summary(&desk, "optimize in --out auto --tries 200000");
    let report = desk.report("auto");
    assert_eq!(
        of_each(&report, "coupling"),
        json!(["input", "input", "all", "all", "input"])
    );
    let new_pairs = of_each(&report, "new_qubit_pairs");
    assert!(new_pairs[0] == 0 && new_pairs[1] == 0 && new_pairs[2] != 0 && new_pairs[3] != 0);
    assert_eq!(new_pairs[4], 0);
    assert!(
        said.contains("kept on their own qubit pairs: hardware.qasm, line.qasm, triangle.qasm"),
        "{said}"
    );
    assert_eq!(desk.read("auto/report.html").matches("its own").count(), 3);
    desk.succeed("verify in/line.qasm auto/line.qasm auto/line.proof --coupling auto");

    let said = summary(&desk, "optimize in --out all --tries 200000 --coupling all");
    let report = desk.report("all");
    assert_eq!(
        of_each(&report, "coupling"),
        json!(["all", "all", "all", "all", "all"])
    );
    assert!(!said.contains("kept") && report["circuits"][1]["after"]["two_qubit"] == 2);
    let verify = "verify in/line.qasm all/line.qasm all/line.proof";
    desk.succeed(verify);
    assert_eq!(
        desk.run(&format!("{verify} --coupling auto")).status.code(),
        Some(1)
    );

    desk.write("ring", "0 1\n1 2\n2 3\n3 0\n");
    summary(
        &desk,
        "optimize in/line.qasm --out map --tries 200000 --coupling ring",
    );
    assert_eq!(of_each(&desk.report("map"), "coupling"), json!(["map"]));
}

#[test]
fn the_summary_claims_no_cut_when_the_gates_of_the_file_rose() {
    let desk = Desk::new();
    let body = "rzz(0.1) q[0],q[1]; rzz(0.2) q[0],q[1]; rzz(0.3) q[2],q[3];";
    desk.write("in/a.qasm", &format!("{HEADER}{body}"));
    let said = summary(
        &desk,
        "optimize in --out out --tries 200000 --rules h-x-rz-cx",
    );
    let expected =
        "3 two-qubit gates were written, which lower to 6; 4 are left (1 more than written)";
    assert!(
        said.starts_with(expected) && !said.contains("fewer"),
        "{said}"
    );
    assert!(desk.read("out/report.html").contains(expected));

    // A cut of the whole batch does not hide the file that rose.
    desk.write(
        "in/b.qasm",
        &format!("{HEADER}{}", "ccx q[0],q[1],q[2];".repeat(2)),
    );
    let said = summary(
        &desk,
        "optimize in --out batch --tries 200000 --rules h-x-rz-cx",
    );
    assert!(
        said.starts_with("3 two-qubit and 2 wider gates were written, which lower to 18; 4 are")
    );
    assert!(
        said.contains("more two-qubit gates than were written: a.qasm\n"),
        "{said}"
    );
}

#[test]
fn rules_are_credited_with_no_more_than_was_removed() {
    let desk = Desk::new();
    desk.succeed("generate --family fourier --gates 2000 --out in/a.qasm");
    desk.succeed("optimize in --out out --tries 500000");
    let circuit = &desk.report("out")["circuits"][0];
    let two_qubit = |counts: &Value| counts["two_qubit"].as_i64().unwrap();
    let rules = circuit["proof"]["rules"].as_array().unwrap();
    let credited: i64 = rules.iter().map(|rule| two_qubit(&rule["gain"])).sum();
    let removed = two_qubit(&circuit["before"]) - two_qubit(&circuit["after"]);
    assert!(
        0 < credited && credited <= removed,
        "{credited} of {removed}"
    );
}

#[test]
fn non_clifford_rotations_are_counted() {
    let body =
        "t q[0]; t q[0]; rz(3*pi/4) q[1]; s q[2]; rz(0.3) q[3]; rz(pi/8) q[3]; rx(0.1) q[2];";
    let (_, circuit) = Desk::new().optimize(body);
    let counts = |when: &str| json!([circuit[when]["t"], circuit[when]["other_rotations"]]);
    assert_eq!(
        (counts("before"), counts("after")),
        (json!([3, 3]), json!([1, 2]))
    );
}

#[test]
fn neither_count_of_rotations_ends_above_the_inputs() {
    let desk = Desk::new();
    // Merging these would make a T gate, where the input has none.
    let halves =
        "rz(pi/8) q[0]; cx q[0],q[1]; rz(pi/8) q[0]; rzz(0.3) q[2],q[3]; rzz(pi/4-0.3) q[2],q[3];";
    desk.write("in/halves.qasm", &format!("{HEADER}{halves}"));
    for family in ["arithmetic", "fourier", "lookup", "mixed"] {
        desk.succeed(&format!(
            "generate --family {family} --gates 2000 --out in/{family}.qasm"
        ));
    }
    desk.succeed("optimize in --out out --tries 500000");
    for circuit in desk.report("out")["circuits"].as_array().unwrap() {
        for count in ["t", "other_rotations"] {
            let [before, after] =
                ["before", "after"].map(|when| circuit[when][count].as_i64().unwrap());
            assert!(
                after <= before,
                "{count} of {}: {before} -> {after}",
                circuit["name"]
            );
        }
    }
}

#[test]
fn compare_counts_a_failed_input_as_missing_though_it_never_had_a_result() {
    let desk = Desk::new();
    desk.optimize("cx q[0],q[1];");
    desk.write("in/b.qasm", "OPENQASM 2.0; nonsense");
    let failed = desk.run("optimize in --out failed --tries 1k");
    assert_eq!(failed.status.code(), Some(1));
    for old in ["out", "failed"] {
        let output = desk.run(&format!("compare {old} failed"));
        assert_eq!(output.status.code(), Some(1));
        assert!(output.stdout.starts_with(b"missing  b.qasm: it failed\n"));
    }
    desk.succeed("compare failed out");
}

#[test]
fn two_qubit_depth_counts_no_other_gate_and_follows_fences() {
    let (_, report) = Desk::new().optimize(
        "h q[0]; cx q[0],q[1]; cx q[1],q[2]; cx q[1],q[2]; barrier q[1],q[3]; h q[3]; cx q[3],q[2];",
    );
    let depths = |when: &str| ["depth", "two_qubit_depth"].map(|it| report[when][it].as_u64());
    assert_eq!(depths("before"), [Some(6), Some(4)]);
    assert_eq!(depths("after"), [Some(4), Some(2)]);
}

#[test]
fn compare_counts_gates_as_they_run_if_both_reports_do() {
    let desk = Desk::new();
    for (folder, counts) in [
        ("opened", json!({"two_qubit": 3, "two_qubit_executed": 21})),
        ("kept", json!({"two_qubit": 1, "two_qubit_executed": 181})),
        ("early", json!({"two_qubit": 3})),
    ] {
        let report =
            json!({"version": 1, "circuits": [{"name": "a", "before": counts, "after": counts}]});
        desk.write(&format!("{folder}/report.json"), &report.to_string());
    }
    let output = desk.run("compare opened kept");
    assert!(!output.status.success() && output.stdout.starts_with(b"worse    a: 21 -> 181"));
    desk.succeed("compare kept opened");
    desk.succeed("compare early opened");
}

#[test]
fn compare_lets_each_circuit_be_worse_by_its_tolerance_and_no_more() {
    let desk = Desk::new();
    for (folder, counts) in [
        ("old", [1_000, 0]),
        ("near", [1_007, 0]),
        ("far", [1_008, 0]),
        ("grown", [900, 1]),
    ] {
        let circuit = |(name, count)| json!({"name": name, "before": {"two_qubit": 2_000}, "after": {"two_qubit": count}});
        let circuits = Vec::from_iter(["a", "b"].into_iter().zip(counts).map(circuit));
        let report = json!({"version": 1, "circuits": circuits});
        desk.write(&format!("{folder}/report.json"), &report.to_string());
    }
    for (words, code) in [
        ("near", 1),
        ("near --tolerance 0.7%", 0),
        ("far --tolerance 0.7%", 1),
        ("grown --tolerance 100%", 1),
        ("near --tolerance 0.01", 2),
        ("near --tolerance NaN%", 2),
    ] {
        let output = desk.run(&format!("compare old {words}"));
        assert_eq!(output.status.code(), Some(code), "{words}");
    }
}

#[test]
fn a_search_that_gains_too_little_ends_and_its_report_has_the_core_hours() {
    let desk = Desk::new();
    desk.succeed("generate --gates 5000 --shape non-repeating --out a.qasm");
    desk.succeed("optimize a.qasm --out out --threads 2 --time 30d --min-gain 1M");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    let report = desk.report("out");
    let (circuit, timeline) = (
        &report["circuits"][0],
        report["timeline"].as_array().unwrap(),
    );
    assert_eq!(circuit["stopped"], "min_gain");
    assert!(circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64());
    let spent = Vec::from_iter(timeline.iter().map(|it| it["core_seconds"].as_f64()));
    assert!(spent.is_sorted() && spent[spent.len() - 1] >= circuit["search_seconds"].as_f64());
    assert!(desk.read("out/report.html").contains("against core-hours"));
    let with_tries = desk.run("optimize a.qasm --out out --tries 1k --min-gain 1");
    assert_eq!(with_tries.status.code(), Some(2));
}

#[test]
fn a_report_with_an_edited_value_is_copied_once_and_an_untouched_one_never() {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];"));
    let run = || desk.succeed("optimize a.qasm --out out --tries 1k");
    run();
    run();
    assert!(!desk.path("out/report.json.earlier-1").exists());
    let edited = (desk.read("out/report.json")).replace("\"job\": null", "\"job\": \"ticket 47\"");
    desk.write("out/report.json", &edited);
    run();
    run();
    assert_eq!(desk.read("out/report.json.earlier-1"), edited);
    assert!(!desk.path("out/report.json.earlier-2").exists());
}
