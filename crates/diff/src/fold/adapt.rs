//! The steps of a rewrite, replayed on gates that are only like its own.

use regraft_circuit::Circuit;
use regraft_rules::Library;

use super::{Win, effects, groups, replayed, standing};
use crate::canonical::NONE;
use crate::replay::{Replay, ReplayError};
use crate::rewrite::Rewrite;

/// What [`adapt`] makes of a rewrite.
pub struct Adapted {
    /// In each, `made` gives a gate's place in the old rewrite's `after`, or `u32::MAX` if it has none.
    /// Some may change nothing.
    pub wins: Vec<Win>,
    /// The gates that no step has consumed: the place of each in the circuit, and in that `after`.
    pub untouched: Vec<(u32, u32)>,
    /// Whether every step held.
    pub is_whole: bool,
}

/// Folds those steps of `rewrite` that hold on `circuit`, whose angles and wiring may differ from its
/// `before`. `places` gives, for each gate of `before`, its like in `circuit`.
///
/// A step that fails is left out, and so is any that needs its gates. The wins may therefore cost more
/// than they gain, and together close a cycle.
pub fn adapt(
    library: &Library,
    rewrite: &Rewrite,
    circuit: &Circuit,
    places: &[Option<u32>],
) -> Result<Adapted, ReplayError> {
    let _loan = super::borrow(library, [rewrite.steps()])?;
    let ends = places_in_after(library, rewrite)?;
    let mut replay = Replay::new(library, circuit, rewrite.steps().len());
    let mut numbers = Vec::from_iter(places.iter().map(|place| place.unwrap_or(NONE)));
    for &step in rewrite.steps() {
        let outcome = match numbers[step.anchor as usize] {
            NONE => Err(ReplayError::Mismatch),
            _ => replay.run(&[step], &mut numbers),
        };
        match outcome {
            Err(ReplayError::Mismatch) => {
                let unmade = library.rules()[step.rule.0 as usize].right.len();
                numbers.resize(numbers.len() + unmade, NONE);
            }
            other => other?,
        }
    }
    let mut end_of = vec![NONE; replay.nodes.len()];
    for (&node, end) in numbers.iter().zip(ends).filter(|(node, _)| **node != NONE) {
        end_of[node as usize] = end;
    }
    let groups = groups(&mut replay, circuit);
    let is_untouched =
        |&(at, end): &(u32, u32)| replay.nodes[at as usize].step == NONE && end != NONE;
    let ends = (0..circuit.gates.len() as u32).zip(end_of.iter().copied());
    Ok(Adapted {
        untouched: ends.filter(is_untouched).collect(),
        // Steps that stop halfway may leave a group that is no circuit.
        wins: effects(&replay, groups, end_of).flatten().collect(),
        is_whole: replay.applied.len() == rewrite.steps().len(),
    })
}

/// For each gate that the steps of `rewrite` number, its place in `after`, or `NONE`.
fn places_in_after(library: &Library, rewrite: &Rewrite) -> Result<Vec<u32>, ReplayError> {
    let (replay, nodes) = replayed(library, rewrite.before(), rewrite.steps())?;
    let edges = replay.first_edges(rewrite.before(), &nodes[..rewrite.before().gates.len()]);
    let after = standing(&replay, rewrite.after(), edges).ok_or(ReplayError::Mismatch)?;
    let mut places = vec![NONE; replay.nodes.len()];
    for (node, place) in after.into_iter().zip(0..) {
        places[node as usize] = place;
    }
    Ok(nodes.iter().map(|&node| places[node as usize]).collect())
}
