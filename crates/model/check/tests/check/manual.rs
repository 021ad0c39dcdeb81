//! The worked examples of `docs/proof-format.md`, against what the program writes and reads.

use regraft_circuit::Angle;
use regraft_circuit::codec::Reader;
use regraft_qasm::{Basis, read_angle, read_qasm};

/// The two quoted cells of each row of the table whose head starts with `head`.
fn examples(head: &str) -> Vec<(&'static str, Vec<u8>)> {
    let page = include_str!("../../../../../docs/proof-format.md").lines();
    let rows = page.skip_while(|line| !line.starts_with(head)).skip(2);
    let example = |row: &'static str| {
        let cells = Vec::from_iter(row.split('`'));
        let byte = |hex| u8::from_str_radix(hex, 16).unwrap();
        (cells[1], cells[3].split(' ').map(byte).collect())
    };
    Vec::from_iter(rows.take_while(|row| !row.is_empty()).map(example))
}

#[test]
fn angles_have_the_bytes_that_the_manual_gives() {
    let examples = examples("| Angle | Bytes |");
    assert!(examples.len() >= 6);
    for (text, bytes) in examples {
        let (angle, mut written) = (read_angle(text).unwrap(), Vec::new());
        angle.encode(&mut written);
        assert_eq!(written, bytes, "{text}");
        assert_eq!(Angle::decode(&mut Reader::new(&bytes)), Ok(angle));
    }
}

#[test]
fn circuits_and_fences_have_the_bytes_that_the_manual_gives() {
    let examples = examples("| Statements, on `qreg q[4]` | Bytes |");
    assert!(examples.len() >= 2);
    for (body, bytes) in examples {
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {body}");
        let mut written = Vec::new();
        let program = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
        program.circuit.encode(&mut written);
        assert_eq!(written, bytes, "{body}");
    }
}
