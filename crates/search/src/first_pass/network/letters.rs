//! Clearing the letters out from between two gates, so that a lemma can see them side by side.

use super::fabric::{End, Fabric};
use super::lemmas::Lemma;
use super::pauli::Axis;
use super::program::Sort::{self, Flip, Mirror, Quarters};

/// The lemma that makes the start of a word simpler, and how many letters it takes.
#[inline]
fn simpler(word: [Sort; 4]) -> Option<(Lemma, usize)> {
    Some(match word {
        [Quarters(0), ..] => (Lemma::DropZero, 1),
        [Mirror, Mirror, ..] => (Lemma::CancelMirrors, 2),
        [Flip, Flip, ..] => (Lemma::CancelFlips, 2),
        [Quarters(_), Quarters(_), ..] => (Lemma::MergeTurns, 2),
        [Flip, Quarters(_), ..] => (Lemma::FlipPastTurn, 2),
        // Mirrors that cancel go first, which spares the others a detour.
        [_, Mirror, Mirror, _] | [_, _, Mirror, Mirror] => return None,
        [Flip, Mirror, ..] => (Lemma::FlipPastMirror, 2),
        [Quarters(2), Mirror, ..] => (Lemma::HalfPastMirror, 2),
        [Mirror, Quarters(1), Mirror, _] => (Lemma::QuarterBetweenMirrors, 3),
        [Mirror, Quarters(3), Mirror, _] => (Lemma::ThreeQuartersBetweenMirrors, 3),
        _ => return None,
    })
}

impl Fabric<'_> {
    /// Brings the word after `end` to its normal form: a turn, a mirror, a turn and a flip, any of
    /// which may be missing.
    pub fn shorten(&mut self, end: End) {
        let mut at = self.next(end, true);
        while self.sort(at).is_letter() {
            let mut ends = [at; 4];
            for place in 1..ends.len() {
                let last = ends[place - 1];
                ends[place] = if self.sort(last).is_letter() {
                    self.next(last, true)
                } else {
                    last
                };
            }
            at = match simpler(ends.map(|end| self.sort(end))) {
                Some((lemma, len)) => {
                    self.apply(lemma, &ends[..len]);
                    self.next(end, true)
                }
                None => ends[1],
            };
        }
    }

    /// Makes `end` the first port of its xor, or the second.
    #[inline]
    pub fn face(&mut self, end: End, axis: Axis) {
        if self.axis(end) != axis {
            self.apply(Lemma::Reverse, &[end]);
        }
    }

    /// Leaves at most a mirror between two neighbours on a wire. Other letters go past either.
    pub fn clear(&mut self, [early, late]: [End; 2]) {
        if self.next(early, true) == late {
            return;
        }
        let [is_early_target, is_late_target] = [early, late].map(|end| self.axis(end) == Axis::X);
        if is_early_target && self.carried(self.axis(late), [late, early], false) == Axis::Y {
            self.apply(Lemma::Twist, &[early]);
        }
        let is_twisted = |axis| self.carried(axis, [early, late], true) == Axis::Y;
        if is_late_target && (is_twisted(Axis::Z) || is_twisted(Axis::X) && is_early_target) {
            self.apply(Lemma::Twist, &[late]);
        }
        self.shorten(early);
        let is_turn = self.sort(late) == Sort::Rotation;
        loop {
            let last = self.next(late, false);
            let lemma = match self.sort(last) {
                Flip if is_turn => Lemma::FlipPastTurn,
                Flip if is_late_target => Lemma::FlipPastTarget,
                Flip => Lemma::FlipPastControl,
                Quarters(_)
                    if is_late_target && !is_early_target && self.next(last, false) == early =>
                {
                    break;
                }
                Quarters(2) if is_late_target => Lemma::HalfPastTarget,
                Quarters(_) if is_turn => Lemma::TurnPastTurn,
                Quarters(_) if !is_late_target => Lemma::TurnPastControl,
                _ => break,
            };
            self.apply(lemma, &[last, late]);
        }
        let first = self.next(early, true);
        if let Quarters(_) = self.sort(first) {
            debug_assert!(!is_early_target);
            let lemma = match self.sort(early) {
                Sort::Rotation => Lemma::TurnPastTurn,
                _ => Lemma::ControlPastTurn,
            };
            self.apply(lemma, &[early, first]);
        }
    }
}
