//! Choosing the control of each entangler, so that a region is as nearly as may be `cx`, `rz` and `rx`.
//!
//! Neighbours on a wire should both be controls or both targets if they keep the same axis, and else differ.
//! Most rotations should be `rz`, since those jump. That is an Ising model, solved by cooling its mean field.

use crate::frames::Axis;
use crate::region::{Part, Region};

/// How hard an entangler leans to making a rotation beside it an `rz`, and to having its first wire as its control.
const ROTATION_FIELD: f32 = 0.06;
const OWN_FIELD: f32 = 0.15;
/// How hard a neighbour pulls in the first pass, and how much harder in each of the others.
const PULLS: (f32, f32) = (0.25, 0.04);
const PASSES: usize = 16;

/// For each part that is an entangler, whether its first wire is its control.
pub(super) fn leads_first(region: &Region) -> Vec<bool> {
    let sign = |is_alike: bool| if is_alike { 1.0 } else { -1.0 };
    // For each part, its neighbours and whether each should be alike.
    let mut bonds = vec![[(0, 0.0); 4]; region.parts.len()];
    let mut fields = vec![OWN_FIELD; region.parts.len()];
    // For each wire, its latest entangler with the side and axis there, and the latest rotation since.
    let mut fronts = vec![None::<(usize, usize, Axis)>; region.wires.len()];
    let mut rotations = vec![None; region.wires.len()];
    for (at, (_, part)) in region.parts.iter().enumerate() {
        for (side, (wire, axis)) in part.ports().enumerate() {
            let (front, rotation) = (&mut fronts[wire as usize], &mut rotations[wire as usize]);
            if let Part::Rotation(..) = part {
                if let (None, Some((other, side, own))) = (rotation.replace(axis), *front) {
                    fields[other] += ROTATION_FIELD * sign((axis == own) == (side == 0));
                }
                continue;
            }
            if let Some(other) = rotation.take() {
                fields[at] += ROTATION_FIELD * sign((axis == other) == (side == 0));
            }
            if let Some((other, its_side, its_axis)) = front.replace((at, side, axis)) {
                let sign = sign((axis == its_axis) == (side == its_side));
                (bonds[at][side], bonds[other][2 + its_side]) = ((other, sign), (at, sign));
            }
        }
    }
    let mut spins = vec![0.0_f32; bonds.len()];
    for pass in 0..PASSES {
        let pull = PULLS.0 + PULLS.1 * pass as f32;
        for at in 0..spins.len() {
            let at = [at, spins.len() - 1 - at][pass % 2];
            let others = bonds[at].iter().map(|&(other, sign)| sign * spins[other]);
            spins[at] = (fields[at] + pull * others.sum::<f32>()).clamp(-1.0, 1.0);
        }
    }
    spins.into_iter().map(|spin| spin >= 0.0).collect()
}
