use crate::harness::{Desk, stderr};

#[test]
fn a_cheaper_result_on_other_pairs_is_copied_and_the_cause_is_shown() {
    let desk = Desk::new();
    let body = "cx q[0],q[1];\ncx q[1],q[2];\ncx q[0],q[1];\ncx q[1],q[2];\n";
    desk.write("a.qasm", &format!("OPENQASM 2.0;\nqreg q[3];\n{body}"));
    desk.succeed("optimize a.qasm --out out --tries 100k --coupling all");
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 1);
    let said = stderr(&desk.run("optimize a.qasm --out out --tries 1"));
    assert!(said.contains("is cheaper, but does not keep to"), "{said}");
    desk.succeed("verify a.qasm out/a.qasm.unproved-1 out/a.proof.unproved-1");
}
