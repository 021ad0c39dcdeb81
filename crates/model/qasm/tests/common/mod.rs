//! Helpers shared by the tests of the reader and the writer.

#![allow(dead_code, reason = "each test file uses some of them")]

use regraft_circuit::simulate::phase_between;
use regraft_qasm::{Basis, Program, QasmError, read_qasm, read_qasm_with_phase, write_qasm};

pub const HEADER_2: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[4];\ncreg c[2];\n";
pub const HEADER_3: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[4] q;\nbit[2] c;\n";

/// A library that has neither `h` nor `cx`.
pub fn device_gates() -> Basis {
    let definitions = "gate h a { rz(pi/2) a; sx a; rz(pi/2) a; }
                       gate cx a,b { h b; cz a,b; h b; }";
    Basis::new(&[("rz", 0), ("sx", 0), ("x", 0), ("cz", 1)], definitions).unwrap()
}

pub fn written(program: &Program, gate_set: &Basis) -> String {
    let mut text = Vec::new();
    write_qasm(&program.frame, &program.circuit, gate_set, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// Reads `source`, and checks that what is written for it reads back as the same program.
pub fn read_in(source: &str, gate_set: &Basis) -> Result<Program, QasmError> {
    let program = read_qasm(source.as_bytes(), gate_set)?;
    let text = written(&program, gate_set);
    let again =
        read_qasm(text.as_bytes(), gate_set).unwrap_or_else(|error| panic!("{error}\n{text}"));
    assert_eq!(again.circuit, program.circuit, "{source}\n{text}");
    assert!(
        again.frame.matches(&program.frame),
        "{:?}\n{:?}",
        again.frame,
        program.frame
    );
    Ok(program)
}

pub fn read(source: &str) -> Result<Program, QasmError> {
    read_in(source, &Basis::nam())
}

/// What is written for `source`, on one line, without the lines of `header`.
pub fn lowered_in(header: &str, body: &str, gate_set: &Basis) -> String {
    let text = written(
        &read_in(&format!("{header}{body}"), gate_set).unwrap(),
        gate_set,
    );
    text.lines()
        .filter(|&line| !header.lines().any(|own| own == line))
        .collect::<Vec<_>>()
        .join(" ")
}

/// Checks that two files have one matrix, global phase included, in `gate_set`.
pub fn assert_same_matrix(a: &str, b: &str, gate_set: &Basis) {
    let [first, second] =
        [a, b].map(|source| read_qasm_with_phase(source.as_bytes(), gate_set).unwrap());
    let phase = phase_between(gate_set, &first.0.circuit, &second.0.circuit);
    let phase = phase.unwrap_or_else(|| panic!("these differ:\n{a}\n{b}"));
    let error = phase + first.1.radians() - second.1.radians();
    assert!(
        (error / 2.0).sin().abs() < 1e-9,
        "the phases differ by {error}:\n{a}\n{b}"
    );
}
