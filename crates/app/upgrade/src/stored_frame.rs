//! What the root of an earlier release's group holds as its frame: the placement if the layout is free, the baseline unless it is
//! the lowered input, the frame of that, and, if that was cut at once, the region of each gate, as runs.

use std::sync::Arc;

use regraft_check::Checker;
use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Coupling};
use regraft_owner::{Baseline, Original};
use regraft_qasm::{Frame, Program};

/// Comes before a placement. No frame has this format.
const PLACEMENT_FORMAT: u8 = 131;
/// Comes before a baseline. No frame has this format.
const BASELINE_FORMAT: u8 = 129;
/// The same for one that is [routed](Baseline::is_routed).
const ROUTED_BASELINE_FORMAT: u8 = 132;
/// Comes before the frame and the circuit that releases up to 0.2.0 stored in its place.
const UNLOWERED_FORMAT: u8 = 128;

/// See the module.
pub(crate) struct StoredFrame<'a> {
    /// If the layout is free, what [`decode_placement`] reads. That is empty for one which has been kept.
    pub placement: Option<&'a [u8]>,
    /// What a result must be no worse than.
    pub baseline: Baseline,
    /// What releases up to 0.2.0 stored instead: see [`Baseline::of_declared`].
    pub unlowered: Option<Program>,
    /// The frame of the lowered input.
    pub frame: Frame,
    /// Empty unless the circuit was cut at once.
    pub regions: Reader<'a>,
}

impl<'a> StoredFrame<'a> {
    /// Reads any released format.
    pub fn decode(mut stored: &'a [u8]) -> Result<Self, DecodeError> {
        let mut placement = None;
        if let Some(mut rest) = stored.strip_prefix(&[PLACEMENT_FORMAT]).map(Reader::new) {
            (placement, stored) = (Some(rest.bytes()?), rest.rest());
        }
        let (mut baseline, mut unlowered) = (Baseline::default(), None);
        let mut rest = Reader::new(stored);
        match rest.byte()? {
            BASELINE_FORMAT => baseline = Baseline::decode(&mut rest, false)?,
            ROUTED_BASELINE_FORMAT => baseline = Baseline::decode(&mut rest, true)?,
            UNLOWERED_FORMAT => {
                let (frame, circuit) = (Frame::decode(&mut rest)?, Circuit::decode(&mut rest)?);
                unlowered = Some(Program { circuit, frame });
            }
            _ => rest = Reader::new(stored),
        }
        Ok(Self {
            placement,
            baseline,
            unlowered,
            frame: Frame::decode(&mut rest)?,
            regions: rest,
        })
    }
}

/// Reads [`StoredFrame::placement`]: what the user gave, and the block that places it.
pub(crate) fn decode_placement(
    bytes: &[u8],
    checker: Arc<Checker>,
) -> Result<(Original, Vec<u8>), DecodeError> {
    let mut reader = Reader::new(bytes);
    let block = reader.bytes()?.to_vec();
    let StoredFrame {
        baseline, frame, ..
    } = StoredFrame::decode(reader.bytes()?)?;
    let circuit = Circuit::decode(&mut reader)?;
    let coupling = (!reader.is_empty()).then(|| Coupling::decode(&mut reader).map(Arc::new));
    let mut input = Original::new(Program { circuit, frame }, checker, coupling.transpose()?);
    input.baseline = baseline;
    reader.finish()?;
    Ok((input, block))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_frame_is_not_taken_for_that_of_an_uncut_circuit() {
        let mut whole = Vec::new();
        Frame::plain(5).encode(&mut whole);
        assert!(StoredFrame::decode(&whole).unwrap().regions.is_empty());
        for length in 0..whole.len() {
            assert!(StoredFrame::decode(&whole[..length]).is_err(), "{length}");
        }
    }
}
