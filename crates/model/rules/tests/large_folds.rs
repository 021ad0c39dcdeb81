//! Large angles of a gate that has a range.

use regraft_qasm::{Program, read_qasm, write_qasm};
use regraft_rules::Library;

const LIBRARIES: [(&str, &str); 2] = [("rz-rx-rzz", "rzz"), ("rz-rx-rxx", "rxx")];
const FOLDED: &str = "-31830988618379068.0*3.141592653589793+1e17";

fn read(library: &Library, call: &str) -> Program {
    let source = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; {call} q[0],q[1];");
    read_qasm(source.as_bytes(), library.gate_set()).unwrap()
}

/// The file that `call` comes back as.
fn written(library: &Library, call: &str) -> String {
    let (Program { frame, circuit, .. }, mut text) = (read(library, call), Vec::new());
    let spelt = library.spelt(&circuit);
    write_qasm(&frame, &*spelt, library.result_gates(), &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// The angle in the one call of `gate`.
fn angle_in<'a>(text: &'a str, gate: &str) -> &'a str {
    let call = text.lines().find_map(|it| it.strip_prefix(gate)).unwrap();
    &call[1..call.rfind(')').unwrap()]
}

#[test]
fn a_large_angle_is_not_folded_into_its_range() {
    for (name, gate) in LIBRARIES {
        let library = Library::named(name).unwrap().with_lemmas();
        for angle in ["1e17", "-1e17", "18014398509481984", "1e10", "-16777217"] {
            let text = written(&library, &format!("{gate}({angle})"));
            assert_eq!(
                angle_in(&text, gate).parse(),
                angle.parse::<f64>(),
                "{text}"
            );
            assert!(!text.contains("pi) q"), "{text}");
        }
    }
}

#[test]
fn any_other_angle_is_folded() {
    for (name, gate) in LIBRARIES {
        let library = Library::named(name).unwrap().with_lemmas();
        for angle in ["-0.3", "2", "100", "16777215", "16777216", "-16777216"] {
            let text = written(&library, &format!("{gate}({angle})"));
            let folded = regraft_qasm::read_angle(angle_in(&text, gate)).unwrap();
            let range = 0.0..=std::f64::consts::FRAC_PI_2;
            assert!(
                range.contains(&folded.to_principal_real().approximate()),
                "{text}"
            );
        }
    }
}

#[test]
fn a_sum_with_pi_that_is_just_below_0_is_folded() {
    for (name, gate) in LIBRARIES {
        let library = Library::named(name).unwrap().with_lemmas();
        for angle in [
            "pi/4-0.7853981633974494",
            "0.7853981633974494-pi/4",
            "1.570796326794892-pi/2",
            "pi/3-1.0471975511965990",
        ] {
            let text = written(&library, &format!("{gate}({angle})"));
            let folded = regraft_qasm::read_angle(angle_in(&text, gate)).unwrap();
            assert!(folded.to_principal_real().approximate() > 0.0, "{text}");
        }
    }
}

#[test]
#[should_panic(expected = "it is above the range")]
fn known_issue_a_sum_with_pi_that_is_just_above_the_range_stays_there() {
    let library = Library::named("rz-rx-rzz").unwrap().with_lemmas();
    let text = written(&library, "rzz(-pi/2+3.1415926535897993)");
    let angle = regraft_qasm::read_angle(angle_in(&text, "rzz")).unwrap();
    let is_within = angle.to_principal_real().approximate() <= std::f64::consts::FRAC_PI_2;
    assert!(is_within, "it is above the range");
}

/// No proof leads from a gate to a fence, so a result that was folded in this way is refused.
#[test]
fn a_huge_angle_less_its_turns_is_a_fence() {
    for (name, gate) in LIBRARIES {
        let library = Library::named(name).unwrap().with_lemmas();
        let call = format!("{gate}({FOLDED})");
        let text = written(&library, &call);
        let again = read_qasm(text.as_bytes(), library.result_gates()).unwrap();
        for Program { circuit, .. } in [read(&library, &call), again] {
            assert!(matches!(&circuit.gates[..], [_, ..]), "{text}");
            assert!(
                circuit.gates.iter().all(|it| !it.op.kind.is_gate()),
                "{text}"
            );
        }
        assert!(text.contains("31830988618379068"), "{text}");
    }
}
