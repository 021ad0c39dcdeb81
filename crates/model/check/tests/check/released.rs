//! A proof that the first release wrote, with the tests' own library. These files never change.

use regraft_check::verify;
use regraft_qasm::read_qasm;

use crate::setting::{CHECKER, gate_set};

#[test]
fn a_proof_of_format_2_still_verifies() {
    let input = read_qasm(include_bytes!("../released/input.qasm"), gate_set()).unwrap();
    let output = read_qasm(include_bytes!("../released/output.qasm"), gate_set()).unwrap();
    let proof = include_bytes!("../released/output.proof");
    let verified = verify(&CHECKER, &input, &output, proof, None).unwrap();
    assert!(verified.after.two_qubit < verified.before.two_qubit && verified.steps > 50);
    assert!(verify(&CHECKER, &input, &input, proof, None).is_err());
}
