//! Finding Toffolis, Margolus gates and gadgets among single gates, and making atoms of them.
//!
//! Only their CNOTs and the rotations between those are looked for. A lemma then makes the whole
//! gate, and leaves beside it the inverse of whatever was missing, to cancel with what is there. So it
//! does not matter how the one-qubit gates around were spelt, or what they were merged with.

use super::atom::{End, Name, Part, Shape};
use super::net::Net;
use crate::rules::EIGHTH;

/// The most rotations in a row that are looked past.
const MAX_ROTATIONS: usize = 8;

/// A CNOT, a rotation on its target and the same CNOT, in time order.
type Gadget = [Name; 3];

impl Net {
    pub(super) fn is_single(&self, name: Name, shape: Shape) -> bool {
        self.atom(name).shape == shape
    }

    pub(super) fn is_rotation_by(&self, name: Name, turns: u64) -> bool {
        self.is_single(name, Shape::Rz) && self.angle(name).as_turns() == Some(turns)
    }

    fn past_rotations(&self, end: End, forwards: bool) -> Option<End> {
        let next = |&end: &End| self.beside(end, forwards);
        let mut near = std::iter::successors(next(&end), next).take(MAX_ROTATIONS + 1);
        near.find(|&(name, _)| !self.is_single(name, Shape::Rz))
    }

    /// The rotation that is next on a CNOT's target, and the CNOT onto that wire after it.
    pub(super) fn hop(&self, cnot: Name, forwards: bool) -> Option<[Name; 2]> {
        let rz = self.beside((cnot, 1), forwards)?;
        let (next, side) = self
            .is_single(rz.0, Shape::Rz)
            .then(|| self.beside(rz, forwards))??;
        (side == 1 && self.is_single(next, Shape::Cx)).then_some([rz.0, next])
    }

    pub(super) fn share_control(&self, early: Name, late: Name) -> bool {
        self.past_rotations((early, 0), true) == Some((late, 0))
    }

    fn gadget(&self, cnot: Name, forwards: bool) -> Option<Gadget> {
        let [rz, other] = self
            .is_single(cnot, Shape::Cx)
            .then(|| self.hop(cnot, forwards))??;
        let [early, late] = if forwards {
            [cnot, other]
        } else {
            [other, cnot]
        };
        self.share_control(early, late).then_some([early, rz, late])
    }

    /// Three CNOTs onto one wire from `first` on, the outer two alike, with opposite eighths between.
    fn zigzag(&self, first: Name) -> Option<([Name; 5], u64)> {
        let [one, second] = self
            .is_single(first, Shape::Cx)
            .then(|| self.hop(first, true))??;
        let turns = self.angle(one).as_turns()?;
        (turns == EIGHTH || turns == EIGHTH.wrapping_neg()).then_some(())?;
        let [two, third] = self.hop(second, true)?;
        (self.is_rotation_by(two, turns.wrapping_neg()) && self.share_control(first, third))
            .then_some(([first, one, second, two, third], turns))
    }

    /// Lifts the Toffoli whose square of four CNOTs starts with `first`, if there is one.
    pub fn lift_toffoli(&mut self, first: Name) -> Option<()> {
        self.lift_square(first, None)
    }

    /// The same, if it is known on which side of the square its target's own rotation is.
    pub(super) fn lift_square(&mut self, first: Name, is_single_last: Option<bool>) -> Option<()> {
        let ([_, one, second, two, third], turns) = self.zigzag(first)?;
        let [three, fourth] = self.hop(third, true)?;
        (self.is_rotation_by(three, turns) && self.share_control(second, fourth)).then_some(())?;
        let controls = [[second, fourth], [first, third]];
        // A free pair before the square is its own, but one after it may be the next Toffoli's.
        let (pair, is_after, host) = [false, true].into_iter().find_map(|forwards| {
            let near = controls
                .map(|ends| self.past_rotations((ends[usize::from(forwards)], 0), forwards));
            let (cnot, side) = near[0].filter(|&(cnot, side)| near[1] == Some((cnot, 1 - side)))?;
            let pair = self.gadget(cnot, forwards)?;
            self.is_rotation_by(pair[1], turns)
                .then_some((pair, forwards, 1 - side))
        })?;

        let gadget = self.group(Shape::Gadget, &pair, 0);
        let single = turns.wrapping_neg();
        // The gadget can move on its host only once its control is clear.
        for index in [1 - host, host] {
            let square = controls[index];
            let leg = gadget.leg(usize::from(index == host));
            let ends = match is_after {
                true => [(square[0], 0), leg.end(true)],
                false => [leg.end(false), (square[1], 0)],
            };
            let rank = |name| 1 + u8::from(gadget.names().contains(&name));
            self.sort_parts(self.with_single(ends, single), rank)?;
        }
        if host == 0 {
            self.rewrite("reverse_gadget", &[gadget], &[gadget])?;
        }

        let is_single_last = is_single_last.unwrap_or_else(|| {
            self.is_single_beside((fourth, 1), true) > self.is_single_beside((first, 1), false)
        });
        let lemma = match (turns == EIGHTH, is_single_last) {
            (true, false) => "lift_plus_before",
            (true, true) => "lift_plus_after",
            (false, false) => "lift_minus_before",
            (false, true) => "lift_minus_after",
        };
        let [on_first, on_second, on_target, open, close] =
            [(); 5].map(|()| self.fresh(Shape::Rz, 0).first);
        let toffoli = self.fresh(Shape::Toffoli, self.time(second));
        let square = [first, one, second, two, third, three, fourth];
        let left: Vec<Name> = square.into_iter().chain(gadget.names()).collect();
        let mut right = vec![on_first, on_second, open];
        right.extend(toffoli.names().chain([close]));
        right.insert(if is_single_last { right.len() } else { 2 }, on_target);
        self.together(|net| {
            net.apply(lemma, &left, &right)?;
            let spares = [
                (on_first, false),
                (on_second, false),
                (on_target, is_single_last),
            ];
            (spares.into_iter()).try_for_each(|(spare, forwards)| net.merge_beside(spare, forwards))
        })
    }

    /// Merges a rotation with all those that stand beside it on one side.
    pub(super) fn merge_beside(&mut self, rz: Name, forwards: bool) -> Option<()> {
        while let Some((other, _)) = self.beside((rz, 0), forwards)
            && self.is_single(other, Shape::Rz)
        {
            let left = if forwards { [rz, other] } else { [other, rz] };
            self.apply("merge_rz", &left, &[rz])?;
        }
        Some(())
    }

    /// How likely the target's own rotation is to stand beside `end`.
    fn is_single_beside(&self, end: End, forwards: bool) -> u8 {
        let Some(rz) = self
            .beside(end, forwards)
            .filter(|end| self.is_single(end.0, Shape::Rz))
        else {
            return 0;
        };
        let is_odd =
            (self.angle(rz.0).as_turns()).is_some_and(|turns| turns % (2 * EIGHTH) == EIGHTH);
        let beyond = self.past_rotations(end, forwards);
        let is_outermost = beyond.is_some_and(|end| self.is_single(end.0, Shape::H));
        1 + 2 * u8::from(is_odd) + u8::from(is_outermost)
    }

    /// The stretch of a control, with the rotation after it if that seems to be the Toffoli's own.
    fn with_single(&self, [first, last]: [End; 2], turns: u64) -> [End; 2] {
        let before = self.beside(first, false);
        let inner = std::iter::successors(Some(first), |&end| self.beside(end, true));
        let mut earlier = before
            .into_iter()
            .chain(inner.take_while(|&end| end != last));
        let is_own = |&(name, _): &End| self.is_rotation_by(name, turns);
        let after = self.beside(last, true).filter(is_own);
        [
            first,
            after
                .filter(|_| !earlier.any(|end| is_own(&end)))
                .unwrap_or(last),
        ]
    }

    /// Sorts a stretch of controls and gadgets by `rank`, after the single rotations among them.
    pub(super) fn sort_parts(
        &mut self,
        [first, last]: [End; 2],
        rank: impl Fn(Name) -> u8,
    ) -> Option<()> {
        let (mut parts, mut end) = (Vec::new(), first);
        loop {
            let (name, side) = end;
            parts.push(match side {
                0 if self.is_single(name, Shape::Rz) => (0, (Part::Rz, name)),
                0 => (rank(name), (Part::Control, name)),
                _ => (rank(name), (Part::Gadget, name)),
            });
            end = (name + 2 * side as Name, side);
            if end == last {
                break;
            }
            end = self.beside(end, true)?;
        }
        for mut at in 1..parts.len() {
            while at > 0 && parts[at - 1].0 > parts[at].0 {
                self.exchange_parts(parts[at - 1].1, parts[at].1)?;
                parts.swap(at - 1, at);
                at -= 1;
            }
        }
        Some(())
    }

    /// Lifts the Margolus gate whose first CNOT is `first`, if there is one.
    pub fn lift_margolus(&mut self, first: Name) -> Option<()> {
        let (inner, turns) = self.zigzag(first)?;
        let outer = |end, forwards, turns| {
            let rz = self
                .beside(end, forwards)
                .filter(|end| self.is_rotation_by(end.0, turns))?;
            let h = self
                .beside(rz, forwards)
                .filter(|end| self.is_single(end.0, Shape::H))?;
            Some([rz.0, h.0])
        };
        let [before, open] = outer((first, 1), false, turns.wrapping_neg())?;
        let after = outer((inner[4], 1), true, turns)?;
        self.sort_parts([(first, 0), (inner[4], 0)], |_| 1)?;
        let gates = [&[open, before], &inner[..], &after].concat();
        let margolus = self.group(Shape::Margolus, &gates, self.time(inner[2]));
        if turns == EIGHTH {
            let [before, after] = [(); 2].map(|()| self.fresh(Shape::Rz, 0));
            self.rewrite("negate_margolus", &[margolus], &[before, margolus, after])?;
        }
        Some(())
    }

    /// Lifts the triad that starts with `first`, if there is one.
    pub fn lift_triad(&mut self, first: Name) -> Option<()> {
        let [one, second] = self
            .is_single(first, Shape::Cx)
            .then(|| self.hop(first, true))??;
        let [two, third] = self.hop(second, true)?;
        let [three, fourth] = self.hop(third, true)?;
        (self.share_control(first, third) && self.share_control(second, fourth)).then_some(())?;
        (self.angle(one) == self.angle(three) && *self.angle(two) == -self.angle(one))
            .then_some(())?;
        self.sort_parts([(first, 0), (third, 0)], |_| 1)?;
        self.sort_parts([(second, 0), (fourth, 0)], |_| 1)?;
        let gates = [first, one, second, two, third, three, fourth];
        self.group(Shape::Triad, &gates, self.time(second));
        Some(())
    }

    /// Lifts the gadget that starts with `first`, if there is one.
    pub fn lift_gadget(&mut self, first: Name) -> Option<()> {
        let gadget = self.gadget(first, true)?;
        self.sort_parts([(first, 0), (gadget[2], 0)], |_| 1)?;
        self.group(Shape::Gadget, &gadget, self.time(first));
        Some(())
    }
}
