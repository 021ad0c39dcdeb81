//! A beam search over sequences of links.

use super::pauli::{Axis, Link};

/// Taking a link costs as much as looking at this many.
const LOOKS_A_POSITION: usize = 12;

/// Where a sequence of links has led.
pub(super) trait Position: Clone {
    type Goal;

    /// How near the goal it is. Only positions after equally many links are compared.
    fn score(&self) -> f32;
    fn is_final(&self, goal: &Self::Goal) -> bool;
    /// Names at least one link, with about what it adds to the score. Any choice of them must lead
    /// to the goal in the end. Returns how many it has looked at.
    fn offer(&self, goal: &Self::Goal, offer: impl FnMut(Link, f32)) -> usize;
    fn take(&mut self, goal: &Self::Goal, link: Link);
}

/// A link that was taken, and the place of the one before it.
struct Trail(Link, Option<u32>);

pub(super) struct Beam<P> {
    width: usize,
    /// The best first, each with the place of its last link.
    positions: Vec<(P, Option<u32>)>,
    trails: Vec<Trail>,
    offers: Vec<(f32, u32, Link)>,
    /// The links that each position has taken.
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

    /// The links that lead to the best position.
    pub fn links(&self) -> Vec<Link> {
        let trail = |place: Option<u32>| Some(&self.trails[place? as usize]);
        let trails = std::iter::successors(trail(self.positions[0].1), |last| trail(last.1));
        let mut links: Vec<Link> = trails.map(|trail| trail.0).collect();
        links.reverse();
        links
    }

    /// Goes one link deeper, unless the best position is final. Returns the links that it looked at.
    pub fn deepen(&mut self, goal: &P::Goal) -> Option<usize> {
        (!self.best().is_final(goal)).then_some(())?;
        let (offers, mut looks) = (&mut self.offers, 0);
        offers.clear();
        for (at, (position, _)) in (0..).zip(&self.positions) {
            let score = position.score();
            looks += position.offer(goal, |link, gain| offers.push((score + gain, at, link)));
        }
        let best_first = |a: &(f32, u32, Link), b: &(f32, u32, Link)| b.0.total_cmp(&a.0);
        if offers.len() > 2 * self.width {
            offers.select_nth_unstable_by(2 * self.width, best_first);
            offers.truncate(2 * self.width);
        }
        looks += LOOKS_A_POSITION * offers.len();
        let mut next = Vec::with_capacity(offers.len());
        for &(_, at, link) in &*offers {
            let (mut position, last) = self.positions[at as usize].clone();
            position.take(goal, link);
            next.push((position, Trail(link, last)));
        }
        let rank = |position: &P| (position.is_final(goal), position.score());
        next.sort_by(|a, b| (rank(&b.0).partial_cmp(&rank(&a.0))).expect("scores are numbers"));
        // Equal scores mostly mean the same links in another order.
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

/// The nine links between two wires.
pub(super) fn links_between(a: usize, b: usize) -> impl Iterator<Item = Link> {
    (0..9).map(move |at| Link {
        wires: [a as u8, b as u8],
        axes: [Axis::ALL[at / 3], Axis::ALL[at % 3]],
    })
}
