//! What a group's root holds as its frame: the unlowered input if there is one, the frame of the lowered
//! input, and, if that was cut at once, the region of each gate.

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Frame, Program};

/// Comes before an unlowered input. No frame has this format.
const UNLOWERED_FORMAT: u8 = 128;

/// See the module.
pub struct StoredFrame<'a> {
    /// The input in the declared gates, if that is cheaper than once lowered.
    pub unlowered: Option<Program>,
    /// The frame of the lowered input.
    pub frame: Frame,
    /// Empty unless the circuit was cut at once.
    pub regions: Reader<'a>,
}

impl<'a> StoredFrame<'a> {
    /// Appends an unlowered input, for the frame of the lowered one to follow.
    pub fn put_unlowered(frame: &Frame, circuit: &Circuit, out: &mut Vec<u8>) {
        out.push(UNLOWERED_FORMAT);
        frame.encode(out);
        circuit.encode(out);
    }

    /// Reads any released format.
    pub fn decode(stored: &'a [u8]) -> Result<Self, DecodeError> {
        let after_mark = stored.strip_prefix(&[UNLOWERED_FORMAT]);
        let (mut rest, mut unlowered) = (Reader::new(after_mark.unwrap_or(stored)), None);
        if after_mark.is_some() {
            let (frame, circuit) = (Frame::decode(&mut rest)?, Circuit::decode(&mut rest)?);
            unlowered = Some(Program { circuit, frame });
        }
        Ok(Self {
            unlowered,
            frame: Frame::decode(&mut rest)?,
            regions: rest,
        })
    }
}
