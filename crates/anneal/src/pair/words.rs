//! Clears the letters out from between two gates, so that a lemma can see them side by side.

use super::lemmas::Lemma;
use super::sketch::Letter::{Flip, Mirror, Quarters};
use super::sketch::{Id, Letter, Sketch};

/// The most letters that a lemma takes.
const LONGEST: usize = 3;

/// The lemma that makes the start of a word simpler, and how many letters it takes.
fn simpler(word: &[Letter]) -> Option<(Lemma, usize)> {
    Some(match word {
        [Quarters(0), ..] => (Lemma::DropZero, 1),
        [Mirror, Mirror, ..] => (Lemma::CancelMirrors, 2),
        [Flip, Flip, ..] => (Lemma::CancelFlips, 2),
        [Quarters(_), Quarters(_), ..] => (Lemma::MergeRotations, 2),
        [Flip, Quarters(_), ..] => (Lemma::FlipPastRotation, 2),
        [Flip, Mirror, ..] => (Lemma::FlipPastMirror, 2),
        [Quarters(2), Mirror, ..] => (Lemma::HalfPastMirror, 2),
        [Mirror, Quarters(1), Mirror] => (Lemma::QuarterBetweenMirrors, 3),
        [Mirror, Quarters(3), Mirror] => (Lemma::ThreeQuartersBetweenMirrors, 3),
        _ => return None,
    })
}

impl Sketch<'_> {
    /// Brings the word after a gate to its normal form, and returns it: a rotation, a mirror, a
    /// rotation and a flip, any of which may be missing.
    pub fn simplify(&mut self, wire: usize, id: Id) -> Option<Vec<(Id, Letter)>> {
        loop {
            let word = self.word(wire, id);
            let (ids, letters): (Vec<Id>, Vec<Letter>) = word.iter().copied().unzip();
            let at = |start: usize| {
                let (lemma, len) = simpler(&letters[start..letters.len().min(start + LONGEST)])?;
                Some((lemma, start..start + len))
            };
            // Mirrors that cancel go first, which spares the others a detour.
            let ways = (0..word.len()).filter_map(at);
            let Some((lemma, taken)) = ways.min_by_key(|&(lemma, _)| lemma as usize) else {
                return Some(word);
            };
            self.apply(lemma, &ids[taken])?;
        }
    }

    /// Whether the word after a gate simplifies to one mirror, or to nothing; `None` for any other.
    pub fn is_mirrored(&mut self, wire: usize, id: Id) -> Option<bool> {
        match self.simplify(wire, id)?[..] {
            [] => Some(false),
            [(_, Mirror)] => Some(true),
            _ => None,
        }
    }

    /// Exchanges the ports of a link, with a mirror on each of its four sides.
    pub fn reverse(&mut self, link: &mut Id) -> Option<()> {
        *link = self.apply(Lemma::Reverse, &[*link])?.nth(2)?;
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

    /// Leaves at most a mirror between the first ports of two gates. Rotations commute with them,
    /// and a flip goes on past the later gate.
    pub fn clear(&mut self, wire: usize, earlier: Id, later: &mut Id) -> Option<()> {
        let mut word = self.simplify(wire, earlier)?;
        while let Some((id, letter)) = word.pop_if(|(_, letter)| *letter != Mirror) {
            match letter {
                Flip if self.gates[*later].kind == self.lemmas.cast.link => {
                    *later = self.apply(Lemma::FlipPastLink, &[id, *later])?.start;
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
