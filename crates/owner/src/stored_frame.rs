//! What a group's root holds as its frame: the baseline unless it is the lowered input, the frame of the
//! lowered input, and, if that was cut at once, the region of each gate.

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Frame, Program};

use crate::baseline::Baseline;

/// Comes before a baseline. No frame has this format.
const BASELINE_FORMAT: u8 = 129;
/// Comes before the frame and the circuit that releases up to 0.2.0 stored in its place.
const UNLOWERED_FORMAT: u8 = 128;

/// See the module.
pub struct StoredFrame<'a> {
    /// What a result must be no worse than.
    pub baseline: Baseline,
    /// What an earlier release has stored instead: see [`Baseline::of_declared`].
    pub unlowered: Option<Program>,
    /// The frame of the lowered input.
    pub frame: Frame,
    /// Empty unless the circuit was cut at once.
    pub regions: Reader<'a>,
}

impl<'a> StoredFrame<'a> {
    /// All but the regions.
    pub fn encode(baseline: &Baseline, frame: &Frame) -> Vec<u8> {
        let mut out = Vec::new();
        if let Some(baseline) = baseline.encoded() {
            out.push(BASELINE_FORMAT);
            out.extend(baseline);
        }
        frame.encode(&mut out);
        out
    }

    /// Reads any released format.
    pub fn decode(stored: &'a [u8]) -> Result<Self, DecodeError> {
        let (mut baseline, mut unlowered) = (Baseline::default(), None);
        let mut rest = Reader::new(stored);
        match rest.byte()? {
            BASELINE_FORMAT => baseline = Baseline::decode(&mut rest)?,
            UNLOWERED_FORMAT => {
                let (frame, circuit) = (Frame::decode(&mut rest)?, Circuit::decode(&mut rest)?);
                unlowered = Some(Program { circuit, frame });
            }
            _ => rest = Reader::new(stored),
        }
        Ok(Self {
            baseline,
            unlowered,
            frame: Frame::decode(&mut rest)?,
            regions: rest,
        })
    }
}
