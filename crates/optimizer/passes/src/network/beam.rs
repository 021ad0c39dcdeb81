//! A beam search over sequences of entanglers.

use super::pauli::{Axis, Entangler};

/// Taking an entangler costs as much as looking at this many.
const LOOKS_A_POSITION: usize = 12;

/// Where a sequence of entanglers has led.
pub(super) trait Position: Clone {
    type Goal;

    /// How near the goal it is. Only positions after equally many entanglers are compared.
    fn score(&self) -> f32;
    fn is_final(&self, goal: &Self::Goal) -> bool;
    /// Names at least one entangler, with about what it adds to the score. Any choice of them must lead
    /// to the goal in the end. Returns how many it has looked at.
    fn offer(&self, goal: &Self::Goal, offer: impl FnMut(Entangler, f32)) -> usize;
    fn take(&mut self, goal: &Self::Goal, entangler: Entangler);
}

/// An entangler that was taken, and the place of the one before it.
struct Trail(Entangler, Option<u32>);

pub(super) struct Beam<P> {
    width: usize,
    /// The best first, each with the place of its last entangler.
    positions: Vec<(P, Option<u32>)>,
    trails: Vec<Trail>,
    offers: Vec<(f32, u32, Entangler)>,
    /// The entanglers that each position has taken.
    pub depth: usize,
}

impl<P: Position> Beam<P> {
    pub fn new(start: P, width: usize) -> Self {
        Self {
            width,
            positions: vec![(start, None)],
            trails: Vec::new(),
            offers: Vec::new(),
            depth: 0,
        }
    }

    pub fn best(&self) -> &P {
        &self.positions[0].0
    }

    /// The entanglers that lead to the best position.
    pub fn entanglers(&self) -> Vec<Entangler> {
        let trail = |place: Option<u32>| Some(&self.trails[place? as usize]);
        let trails = std::iter::successors(trail(self.positions[0].1), |last| trail(last.1));
        let mut entanglers: Vec<Entangler> = trails.map(|trail| trail.0).collect();
        entanglers.reverse();
        entanglers
    }

    /// Goes one entangler deeper, unless the best position is final. Returns the entanglers that it
    /// looked at.
    pub fn deepen(&mut self, goal: &P::Goal) -> Option<usize> {
        (!self.best().is_final(goal)).then_some(())?;
        let (offers, mut looks) = (&mut self.offers, 0);
        offers.clear();
        for (at, (position, _)) in (0..).zip(&self.positions) {
            let score = position.score();
            looks += position.offer(goal, |entangler, gain| {
                offers.push((score + gain, at, entangler))
            });
        }
        let best_first = |a: &(f32, u32, Entangler), b: &(f32, u32, Entangler)| b.0.total_cmp(&a.0);
        if offers.len() > 2 * self.width {
            offers.select_nth_unstable_by(2 * self.width, best_first);
            offers.truncate(2 * self.width);
        }
        looks += LOOKS_A_POSITION * offers.len();
        let mut next = Vec::with_capacity(offers.len());
        for &(_, at, entangler) in &*offers {
            let (mut position, last) = self.positions[at as usize].clone();
            position.take(goal, entangler);
            next.push((position, Trail(entangler, last)));
        }
        let rank = |position: &P| (position.is_final(goal), position.score());
        next.sort_by(|a, b| (rank(&b.0).partial_cmp(&rank(&a.0))).expect("scores are numbers"));
        // Equal scores mostly mean the same entanglers in another order.
        next.dedup_by(|a, b| a.0.score() == b.0.score());
        self.positions.clear();
        for (position, trail) in next.into_iter().take(self.width) {
            (self.positions).push((position, Some(self.trails.len() as u32)));
            self.trails.push(trail);
        }
        self.depth += 1;
        Some(looks)
    }
}

/// The nine entanglers between two wires.
pub(super) fn entanglers_between(a: usize, b: usize) -> impl Iterator<Item = Entangler> {
    (0..9).map(move |at| Entangler {
        wires: [a as u8, b as u8],
        axes: [Axis::ALL[at / 3], Axis::ALL[at % 3]],
    })
}
