use std::fs;

use super::waits::{end_of, stall, start};
use super::{desk, names};
use crate::harness::{Desk, HEADER, stderr};

/// Too few rules for inputs to be lowered for the search, as they are once it is completed.
const LIBRARY: &str = "regraft-rules 1
gate rz cost 0
gate sx cost 0
gate x cost 0
gate cz cost 1
define h = rz(pi/2) 0; sx 0; rz(pi/2) 0
define cx = rz(pi/2) 1; sx 1; rz(pi) 1; cz 0 1; sx 1; rz(pi/2) 1
rz(a) 0; rz(b) 0 -> rz(a+b) 0
rz(0) 0 -> nothing
cz 0 1; cz 0 1 -> nothing
";
const PLAIN: [&str; 4] = ["a.proof", "a.qasm", "report.html", "report.json"];

fn desk_with_a_result_by(rules: &str) -> Desk {
    let desk = desk();
    desk.write("first", LIBRARY);
    desk.succeed("rules complete first --out later");
    desk.succeed(&format!(
        "optimize in --out out --rules {rules} --tries 100k"
    ));
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 0);
    desk
}

#[test]
fn a_cheaper_result_of_an_earlier_edition_is_kept() {
    let desk = desk_with_a_result_by("first");
    desk.succeed("optimize in --out out --rules later --tries 1");
    assert_eq!(desk.report("out")["circuits"][0]["kept"], true);
    assert_eq!(names(&desk, "out"), PLAIN);
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof --rules later");
}

#[test]
fn a_result_that_cannot_be_judged_is_copied_with_its_proof_and_the_cause_is_shown() {
    let desk = desk_with_a_result_by("later");
    let said = stderr(&desk.run("optimize in --out out --rules first --tries 1"));
    assert!(said.contains("made with another rule library"), "{said}");
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof --rules first");
    desk.succeed("verify in/a.qasm out/a.qasm.unproved-1 out/a.proof.unproved-1 --rules later");
}

#[test]
fn the_untouched_result_of_another_gate_set_is_replaced_without_a_copy_by_a_cheaper_one() {
    let desk = desk();
    desk.succeed("optimize in --out out --rules rz-sx-x-cz --tries 0");
    desk.succeed("optimize in --out out --tries 100k");
    assert_eq!(names(&desk, "out"), PLAIN);
}

#[test]
fn a_cheaper_result_of_a_library_that_numbers_its_gates_otherwise_is_copied() {
    let desk = desk_with_a_result_by("first");
    let reordered = LIBRARY.replace("gate sx cost 0\ngate x", "gate x cost 0\ngate sx");
    desk.write("reordered", &reordered);
    for (other, copy) in [("--rules reordered", 1), ("", 2)] {
        desk.succeed("optimize in --out out --rules first --tries 100k --force");
        let said = stderr(&desk.run(&format!("optimize in --out out --tries 0 {other}")));
        assert!(said.contains("made with another rule library"), "{said}");
        let pair = format!("out/a.qasm.unproved-{copy} out/a.proof.unproved-{copy}");
        desk.succeed(&format!("verify in/a.qasm {pair} --rules first"));
    }
}

#[test]
fn a_report_of_the_users_own_stays_however_like_ours_it_is() {
    for (name, text) in [
        ("out/report.json", "{\n  \"library\": \"qiskit\"\n}"),
        ("out/report.html", "<title>regraft report, by me</title>"),
    ] {
        let desk = desk();
        desk.write(name, text);
        let code = desk.run("optimize in --out out --tries 1").status.code();
        assert_eq!((code, &*desk.read(name)), (Some(2), text));
    }
}

#[test]
fn a_report_with_the_users_notes_inside_stays() {
    for (name, place, note) in [
        ("out/report.json", "\"totals\": {", "\"fidelity\": 1,"),
        ("out/report.json", "\"kept\": false,", "\"fidelity\": 1,"),
        ("out/report.json", "\"after\": {", "\"fidelity\": 1,"),
        ("out/report.html", "</h1>", "<p>Mine</p>"),
    ] {
        let desk = desk();
        desk.succeed("optimize in --out out --tries 100k");
        desk.write(name, &(desk.read(name).replace('\n', "\r\n") + "\r\n"));
        desk.succeed("optimize in --out out --tries 100k");
        let text = desk.read(name).replace(place, &format!("{place}{note}"));
        desk.write(name, &text);
        let code = desk.run("optimize in --out out --tries 1").status.code();
        assert_eq!((code, desk.read(name)), (Some(2), text));
    }
}

#[test]
fn an_earlier_releases_page_is_copied_once() {
    let desk = desk();
    desk.succeed("optimize in --out out --tries 1");
    let page = desk.read("out/report.html");
    let (start, sealed) = page.split_once("<!--blake3:").unwrap();
    let rest = sealed.split_once("-->").unwrap().1;
    let page = format!("{start}{}", rest.replace("</h1>", "</h1><p>Mine</p>"));
    for _ in 0..2 {
        desk.write("out/report.html", &page);
        assert!(desk.run("optimize in --out out --tries 1").status.success());
        assert_eq!(desk.read("out/report.html.earlier-1"), page);
        assert_eq!(names(&desk, "out").len(), PLAIN.len() + 1);
    }
}

#[test]
fn a_cheaper_result_of_the_input_as_an_earlier_release_read_it_is_copied() {
    let cases = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/reading/equal");
    for case in ["teleported", "teleported-without-braces"] {
        let desk = Desk::new();
        desk.write("out/a.qasm", "");
        for (from, to) in [
            ("input.qasm", "a.qasm"),
            ("output.qasm", "out/a.qasm"),
            ("output.proof", "out/a.proof"),
        ] {
            fs::copy(cases.join(case).join(from), desk.path(to)).unwrap();
        }
        for _ in 0..2 {
            assert!(
                desk.run("optimize a.qasm --out out --tries 0")
                    .status
                    .success()
            );
            for ending in ["qasm", "proof"] {
                let earlier = fs::read(cases.join(case).join(format!("output.{ending}")));
                let copy = fs::read(desk.path(&format!("out/a.{ending}.unproved-1")));
                assert_eq!(copy.unwrap(), earlier.unwrap(), "{case}");
            }
            assert_eq!(names(&desk, "out").len(), PLAIN.len() + 2);
            desk.succeed("verify a.qasm out/a.qasm out/a.proof");
        }
    }
}

#[test]
fn a_bridge_of_too_many_proofs_is_refused() {
    let desk = desk();
    desk.succeed("optimize in --out out --tries 1");
    let mut file = fs::read(desk.path("out/a.proof")).unwrap();
    for count in 2..=33 {
        file = [regraft_check::bridge_header(file.len() as u64), file].concat();
        fs::write(desk.path("bridge"), &file).unwrap();
        if count >= 32 {
            let verdict = desk.run("verify in/a.qasm out/a.qasm bridge");
            assert_eq!(verdict.status.code(), Some(count - 32));
            assert_eq!(stderr(&verdict).contains("more than 32"), count > 32);
        }
    }
}

#[test]
fn a_cheaper_result_in_another_dialect_is_not_kept() {
    let (desk, body) = (
        desk(),
        "qubit[2] q;\nswap q[0],q[1];\nswap q[0],q[1];\ncz q[0],q[1];\n",
    );
    let standard = format!("OPENQASM 3.0;\ninclude \"stdgates.inc\";\n{body}");
    let braket = format!("OPENQASM 3.0;\n{body}cnot q[0],q[1];\n");
    let standard = standard + "cx q[0],q[1];\n";
    for (first, second, gate) in [(&braket, &standard, "cx "), (&standard, &braket, "cnot ")] {
        desk.write("in/a.qasm", first);
        desk.succeed("optimize in --out out --tries 100k --force");
        desk.write("in/a.qasm", second);
        desk.succeed("optimize in --out out --time 0s");
        assert!(desk.read("out/a.qasm").contains(gate));
    }
}

#[test]
fn verify_holds_a_conditioned_gate_to_the_map() {
    let desk = desk();
    desk.write("in/a.qasm", &format!("{HEADER}if(c==1) cx q[0],q[2];\n"));
    desk.succeed("optimize in --out out --tries 1");
    for (map, code) in [("0 2\n", 0), ("0 1\n1 2\n", 1)] {
        desk.write("map", map);
        let verdict = desk.run("verify in/a.qasm out/a.qasm out/a.proof --coupling map");
        assert_eq!(verdict.status.code(), Some(code));
    }
}

#[test]
fn a_cheaper_result_that_only_the_input_file_could_verify_stays() {
    let desk = desk_with_a_result_by("first");
    let (input, result) = (desk.read("in/a.qasm"), desk.read("out/a.qasm"));
    // A pipe can be read only once, which leaves as little as `fetch` has.
    stall(&desk, "a.qasm");
    let run = start(&desk, "optimize a.qasm --out out --rules later --tries 1");
    desk.write("a.qasm", &input);
    let said = stderr(&end_of(run));
    assert_eq!(desk.read("out/a.qasm"), result, "{said}");
    assert_eq!(names(&desk, "out"), PLAIN);
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof --rules later");
    assert!(said.contains("it is cheaper, so it stays"), "{said}");
}
