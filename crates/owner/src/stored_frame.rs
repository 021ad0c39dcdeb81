//! What a group's root holds as its frame: the placement if the layout is free, the baseline unless it is
//! the lowered input, the frame of that, and, if that was cut at once, the region of each gate.

use regraft_circuit::codec::{DecodeError, Reader, put_bytes};
use regraft_circuit::{Circuit, Frame, Program};

use crate::baseline::Baseline;
use crate::original::Original;
use crate::placement::Placement;

/// Comes before a placement. No frame has this format.
const PLACEMENT_FORMAT: u8 = 131;
/// Comes before a baseline. No frame has this format.
const BASELINE_FORMAT: u8 = 129;
/// The same for one that is [routed](Baseline::is_routed).
const ROUTED_BASELINE_FORMAT: u8 = 132;
/// Comes before the frame and the circuit that releases up to 0.2.0 stored in its place.
const UNLOWERED_FORMAT: u8 = 128;

/// See the module.
pub struct StoredFrame<'a> {
    /// If the layout is free, what [`Placement::decode`] reads. That is empty for one which has been kept.
    pub placement: Option<&'a [u8]>,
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
    pub fn encode(original: &Original) -> Vec<u8> {
        let (
            mut out,
            Original {
                baseline, frame, ..
            },
        ) = (Vec::new(), original);
        if original.is_layout_free {
            out.push(PLACEMENT_FORMAT);
            let placement = original.placement.as_ref().map(Placement::encoded);
            put_bytes(&mut out, &placement.unwrap_or_default());
        }
        if let Some(encoded) = baseline.encoded() {
            out.push(match baseline.is_routed() {
                true => ROUTED_BASELINE_FORMAT,
                false => BASELINE_FORMAT,
            });
            out.extend(encoded);
        }
        frame.encode(&mut out);
        out
    }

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
