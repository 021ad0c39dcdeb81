//! Gates on three qubits that a comment keeps whole.

use regraft_circuit::codec::Reader;
use regraft_qasm::{Basis, Frame, KeptGates, read_qasm, write_qasm};

const THREE: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[4] q;\n";

/// The result of `text` with the gates of this `list` kept. It reads back as its input does.
fn written(text: &str, list: &str) -> String {
    let (kept, gates) = (list.parse::<KeptGates>().unwrap(), Basis::nam());
    let marked = kept.imposed_on(text.as_bytes()).unwrap().unwrap();
    let (program, mut bytes, mut result) = (read_qasm(&marked, &gates).unwrap(), vec![], vec![]);
    program.frame.encode(&mut bytes);
    let frame = Frame::decode(&mut Reader::new(&bytes)).unwrap();
    write_qasm(&frame, &program.circuit, &gates, &mut result).unwrap();
    let result = String::from_utf8(result).unwrap();
    let back = read_qasm(result.as_bytes(), &gates).expect(&result);
    assert!(program.frame.matches(&back.frame), "{result}");
    assert_eq!(program.circuit, back.circuit, "{result}");
    assert!(kept.imposed_on(result.as_bytes()).unwrap().is_none());
    result
}

#[test]
fn a_toffoli_gate_is_kept_however_it_is_called() {
    for call in [
        "ccx q[0],q[1],q[2];",
        "inv @ ccx q[0],q[1],q[2];",
        "ctrl(2) @ x q[0],q[1],q[2];",
        "ctrl @ cx q[0],q[1],q[2];",
        "gate g a,b,c { h a; ccx a,b,c; } inv @ g q[0],q[1],q[2];",
        "for int i in [0:1] { cx q[0],q[3]; ccx q[0],q[1],q[2]; }",
    ] {
        let result = written(&format!("{THREE}{call}"), "ccx");
        assert_eq!(result.matches("ccx q[0],q[1],q[2];").count(), 1, "{result}");
        assert!(!result.contains("rz("), "{result}");
    }
}

#[test]
fn only_the_listed_gates_are_kept() {
    let text = format!("{THREE}ccx q[0],q[1],q[2]; cswap q[1],q[2],q[3];");
    let result = written(&text, "cswap");
    assert!(result.contains("cswap q[1]") && !result.contains("ccx"));
}

#[test]
fn a_gate_that_only_has_such_a_name_is_lowered() {
    let text = "OPENQASM 2.0; qreg q[3]; gate ccx a,b,c { CX a,c; } ccx q[0],q[1],q[2];";
    assert!(!written(text, "ccx").contains("q[0],q[1],q[2]"));
}

#[test]
fn a_result_has_the_names_and_definitions_that_its_reader_needs() {
    let calls = "ccnot q[0],q[1],q[2]; ctrl(2) @ z q[0],q[1],q[2]; cswap q[0],q[1],q[2];";
    let result = written(
        &format!("OPENQASM 3.0; qubit[3] q; {calls}"),
        "ccx,ccz,cswap",
    );
    for name in ["ccnot", "ctrl @ ctrl @ z", "cswap"] {
        assert!(result.contains(&format!("\n{name} q[0]")), "{result}");
    }
    let result = written(&format!("{THREE}ctrl(2) @ z q[0],q[1],q[2];"), "ccz");
    assert!(result.contains("gate ccz "), "{result}");
}

#[test]
fn an_option_adds_to_the_list_of_a_file_with_any_line_ends() {
    let own = "// regraft_keep_gates cswap";
    for end in ["\n", "\r\n", "\r"] {
        for text in [format!("\u{feff}{own}\n{THREE}"), format!("{THREE}{own}")] {
            let result = written(&text.replace('\n', end), "ccx");
            assert!(result.contains("keep_gates ccx,cswap\n"), "{result}");
        }
    }
}

#[test]
fn each_part_of_a_long_file_keeps_them() {
    let step = "h q[0];\n".repeat(100_000) + "ccx q[0],q[1],q[2];\n";
    let result = written(&format!("{THREE}{}", step.repeat(8)), "ccx");
    assert_eq!(result.matches("\nccx ").count(), 8);
}
