//! Targets that read circuits and rewrites as bytes.

use std::sync::Arc;

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Gate};
use regraft_diff::Rewrite;
use regraft_qasm::{Frame, read_qasm, write_qasm};

use crate::sample::SAMPLE;
use crate::text::qasm_seeds;

const MAX_SIMULATED_WIRES: u32 = 8;

fn encoded(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&mut bytes);
    bytes
}

/// Decodes a value that has one encoding, and checks that it is the one that was read.
fn canonical<T>(
    reader: &mut Reader,
    decode: fn(&mut Reader) -> Result<T, DecodeError>,
    encode: fn(&T, &mut Vec<u8>),
) -> Option<T> {
    let start = reader.rest();
    let value = decode(reader).ok()?;
    assert_eq!(
        encoded(|out| encode(&value, out)),
        start[..start.len() - reader.rest().len()]
    );
    Some(value)
}

pub fn program_seeds() -> Vec<Vec<u8>> {
    let store = |source: Vec<u8>| {
        let program =
            read_qasm(&source, SAMPLE.checker.library().gate_set()).expect("a valid seed");
        [
            encoded(|out| program.circuit.encode(out)),
            encoded(|out| program.frame.encode(out)),
        ]
        .concat()
    };
    qasm_seeds().into_iter().map(store).collect()
}

/// A circuit and a frame, as a client gets them from a store and writes them out.
pub fn program(bytes: &[u8]) -> bool {
    let reader = &mut Reader::new(bytes);
    let Some(circuit) = canonical(reader, Circuit::decode, Circuit::encode) else {
        return false;
    };
    let Some(frame) = canonical(reader, Frame::decode, Frame::encode) else {
        return false;
    };
    write_qasm(
        &frame,
        &circuit,
        SAMPLE.checker.library().gate_set(),
        &mut std::io::sink(),
    )
    .is_ok()
}

pub fn rewrite_seeds() -> Vec<Vec<u8>> {
    SAMPLE
        .diffs
        .iter()
        .map(|placed| encoded(|out| placed.rewrite.encode(out)))
        .collect()
}

/// The sides of a rewrite that passes the checker are equal.
pub fn rewrite(bytes: &[u8]) -> bool {
    let Some(rewrite) = canonical(&mut Reader::new(bytes), Rewrite::decode, Rewrite::encode) else {
        return false;
    };
    let Ok(checked) = SAMPLE.checker.check(Arc::new(rewrite)) else {
        return false;
    };
    let (before, after) = (checked.rewrite().before(), checked.rewrite().after());
    // The simulator is exact only for angles that a float holds well.
    let is_modest = |gate: &Gate| gate.op.angle.radians().abs() < 1e3;
    if before.wires <= MAX_SIMULATED_WIRES && before.gates.iter().all(is_modest) {
        assert!(equal_up_to_phase(
            SAMPLE.checker.library().gate_set(),
            before,
            after
        ));
    }
    true
}
