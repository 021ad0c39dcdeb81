//! Clearing the local Cliffords out from between two gates, so that a lemma can see them side by side.

use super::fabric::{End, Fabric};
use super::lemmas::Lemma;
use super::shortcuts::LONGEST;
use super::sort::Axis;
use super::sort::Sort::{self, Flip, Hadamard, Quarters};

/// The lemma that makes the start of a word simpler.
#[inline]
fn simpler(word: [Sort; LONGEST]) -> Option<Lemma> {
    Some(match word {
        [Quarters(0), ..] => Lemma::DropZero,
        [Hadamard, Hadamard, ..] => Lemma::CancelHadamards,
        [Flip, Flip, ..] => Lemma::CancelFlips,
        [Quarters(_), Quarters(_), ..] => Lemma::MergeTurns,
        [Flip, Quarters(_), ..] => Lemma::FlipPastRz,
        // Hadamards that cancel go first, which spares the others a detour.
        [_, Hadamard, Hadamard, _] | [_, _, Hadamard, Hadamard] => return None,
        [Flip, Hadamard, ..] => Lemma::FlipPastHadamard,
        [Quarters(2), Hadamard, ..] => Lemma::HalfPastHadamard,
        [Hadamard, Quarters(1), Hadamard, _] => Lemma::QuarterBetweenHadamards,
        [Hadamard, Quarters(3), Hadamard, _] => Lemma::ThreeQuartersBetweenHadamards,
        _ => return None,
    })
}

impl Fabric<'_> {
    /// Brings the word after `end` to its normal form: a turn, a Hadamard, a turn and a flip, any of
    /// which may be missing.
    pub fn shorten(&mut self, end: End) {
        let mut at = self.next(end, true);
        while self.sort(at).is_local() {
            let mut ends = [at; LONGEST];
            for place in 1..ends.len() {
                let last = ends[place - 1];
                ends[place] = if self.sort(last).is_local() {
                    self.next(last, true)
                } else {
                    last
                };
            }
            let word = ends.map(|end| self.sort(end));
            let lemma = || simpler(word).map(|lemma| self.rules.script(lemma));
            at = match self.rules.shortcuts.shortening(&word).or_else(lemma) {
                Some(script) => {
                    self.run(script, &ends[..script.left.len()]);
                    self.next(end, true)
                }
                None => ends[1],
            };
        }
    }

    /// Shortens the words that the unwritten steps have had a part in.
    pub fn shorten_new(&mut self) {
        for wire in 0..self.wires() {
            let mut end = self.start(wire);
            while !self.is_ahead(end) {
                let next = self.beside(end, true);
                let after = |&at: &End| (at != next).then(|| self.next(at, true));
                if std::iter::successors(Some(end), after).any(|at| self.is_new(at)) {
                    self.shorten(end);
                }
                end = next;
            }
        }
    }

    /// Makes `end` the first port of its CNOT, or the second.
    #[inline]
    pub fn face(&mut self, end: End, axis: Axis) {
        if self.axis(end) == axis {
            return;
        }
        let (control, mut left, mut len, mut places) = (self.first(end), [end; 5], 0, 0);
        for place in 0..4 {
            let next = self.next([control, control.far()][place % 2], place >= 2);
            len += usize::from(place == 2);
            if self.sort(next) == Hadamard && places != 0b111 {
                (left[len], len, places) = (next, len + 1, places | 1 << place);
            }
        }
        match self.rules.shortcuts.reversal(places) {
            Some(script) => self.run(script, &left[..len]),
            None => self.apply(Lemma::Reverse, &[end]),
        };
    }

    /// The lemma that takes a local Clifford past the `end` just after it, if there is one.
    #[inline]
    pub fn passing(&self, local: End, end: End) -> Option<Lemma> {
        let (is_rz, is_target) = (self.sort(end) == Sort::Rotation, self.axis(end) == Axis::X);
        Some(match self.sort(local) {
            Flip if is_rz => Lemma::FlipPastRz,
            Flip if is_target => Lemma::FlipPastTarget,
            Flip => Lemma::FlipPastControl,
            Quarters(2) if is_target => Lemma::HalfPastTarget,
            Quarters(_) if is_rz => Lemma::RzPastRz,
            Quarters(_) if !is_target => Lemma::RzPastControl,
            _ => return None,
        })
    }

    /// Leaves at most a Hadamard between two neighbours on a wire. Other local Cliffords go past either.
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
        while let last = self.next(late, false)
            && let Some(lemma) = self.passing(last, late)
        {
            // Past a target it would leave a copy, so it goes past the earlier gate.
            let is_alone = self.next(last, false) == early;
            if matches!(lemma, Lemma::HalfPastTarget) && !is_early_target && is_alone {
                break;
            }
            self.apply(lemma, &[last, late]);
        }
        let first = self.next(early, true);
        if let Quarters(_) = self.sort(first) {
            debug_assert!(!is_early_target);
            let lemma = match self.sort(early) {
                Sort::Rotation => Lemma::RzPastRz,
                _ => Lemma::ControlPastRz,
            };
            self.apply(lemma, &[early, first]);
        }
    }
}
