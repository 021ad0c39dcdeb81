//! Clears the local Cliffords out from between two gates, so that a lemma can see them side by side.

use super::sketch::Local::{Flip, Hadamard, Quarters};
use super::sketch::{Id, Local, Sketch};
use crate::pair_lemmas::Lemma;

/// The most local Cliffords that a lemma takes.
const LONGEST: usize = 3;

/// The lemma that makes the start of a word simpler, and how many local Cliffords it takes.
fn simpler(word: &[Local]) -> Option<(Lemma, usize)> {
    Some(match word {
        [Quarters(0), ..] => (Lemma::DropZero, 1),
        [Hadamard, Hadamard, ..] => (Lemma::CancelHadamards, 2),
        [Flip, Flip, ..] => (Lemma::CancelFlips, 2),
        [Quarters(_), Quarters(_), ..] => (Lemma::MergeRotations, 2),
        [Flip, Quarters(_), ..] => (Lemma::FlipPastRotation, 2),
        [Flip, Hadamard, ..] => (Lemma::FlipPastHadamard, 2),
        [Quarters(2), Hadamard, ..] => (Lemma::HalfPastHadamard, 2),
        [Hadamard, Quarters(1), Hadamard] => (Lemma::QuarterBetweenHadamards, 3),
        [Hadamard, Quarters(3), Hadamard] => (Lemma::ThreeQuartersBetweenHadamards, 3),
        _ => return None,
    })
}

impl Sketch<'_> {
    /// Brings the word after a gate to its normal form, and returns it: a rotation, a Hadamard, a
    /// rotation and a flip, any of which may be missing.
    pub fn simplify(&mut self, wire: usize, id: Id) -> Option<Vec<(Id, Local)>> {
        loop {
            let word = self.word(wire, id);
            let (ids, locals): (Vec<Id>, Vec<Local>) = word.iter().copied().unzip();
            let at = |start: usize| {
                let (lemma, len) = simpler(&locals[start..locals.len().min(start + LONGEST)])?;
                Some((lemma, start..start + len))
            };
            // Hadamards that cancel go first, which spares the others a detour.
            let ways = (0..word.len()).filter_map(at);
            let Some((lemma, taken)) = ways.min_by_key(|&(lemma, _)| lemma as usize) else {
                return Some(word);
            };
            self.apply(lemma, &ids[taken])?;
        }
    }

    /// Whether the word after a gate simplifies to one Hadamard, or to nothing; `None` for any other.
    pub fn is_mirrored(&mut self, wire: usize, id: Id) -> Option<bool> {
        match self.simplify(wire, id)?[..] {
            [] => Some(false),
            [(_, Hadamard)] => Some(true),
            _ => None,
        }
    }

    /// Exchanges the ports of an entangler, with a Hadamard on each of its four sides.
    pub fn reverse(&mut self, entangler: &mut Id) -> Option<()> {
        *entangler = self.apply(Lemma::Reverse, &[*entangler])?.nth(2)?;
        Some(())
    }

    /// Makes the port that a gate has on `wire` its first.
    pub fn face(&mut self, wire: usize, id: &mut Id) -> Option<()> {
        if self.first_wire(*id) == wire {
            Some(())
        } else {
            self.reverse(id)
        }
    }

    /// Leaves at most a Hadamard between the first ports of two gates. Rotations commute with them,
    /// and a flip goes on past the later gate.
    pub fn clear(&mut self, wire: usize, earlier: Id, later: &mut Id) -> Option<()> {
        let mut word = self.simplify(wire, earlier)?;
        while let Some((id, local)) = word.pop_if(|(_, local)| *local != Hadamard) {
            match local {
                Flip if self.gates[*later].kind == self.lemmas.cast.entangler => {
                    *later = self.apply(Lemma::FlipPastEntangler, &[id, *later])?.start;
                }
                Flip => *later = self.apply(Lemma::FlipPastRotation, &[id, *later])?.start,
                _ => self.commute(wire, id)?,
            }
        }
        if word.len() > 1 {
            self.commute(wire, earlier)
        } else {
            Some(())
        }
    }
}
