//! The moves of all partial routings, as a tree in which they share their common past.

use crate::Move;

/// The trail of a routing that has made no move.
pub(super) const START: u32 = u32::MAX;
/// The moves that may gather before the first sweep for those that lead nowhere.
const SLACK: usize = 1 << 16;

#[derive(Default)]
pub(super) struct History {
    /// Each with the place of the move before it.
    moves: Vec<(u32, Move)>,
    kept: usize,
}

impl History {
    pub fn push(&mut self, trail: u32, next: Move) -> u32 {
        self.moves.push((trail, next));
        self.moves.len() as u32 - 1
    }

    pub fn moves(&self, trail: u32) -> Vec<Move> {
        let entry = |at: u32| self.moves.get(at as usize);
        let backwards = std::iter::successors(entry(trail), |(earlier, _)| entry(*earlier));
        let mut moves: Vec<Move> = backwards.map(|&(_, it)| it).collect();
        moves.reverse();
        moves
    }

    /// Once enough have gathered, drops the moves that are on none of `trails`.
    pub fn prune<'a>(&mut self, trails: impl Iterator<Item = &'a mut u32>) {
        if self.moves.len() < 4 * self.kept + SLACK {
            return;
        }
        let trails: Vec<&mut u32> = trails.collect();
        let mut places = vec![START; self.moves.len()];
        for mut at in trails.iter().map(|trail| **trail as usize) {
            while places.get(at) == Some(&START) {
                places[at] = 0;
                at = self.moves[at].0 as usize;
            }
        }
        self.kept = 0;
        for at in 0..places.len() {
            if places[at] != START {
                let (earlier, it) = self.moves[at];
                self.moves[self.kept] = (places.get(earlier as usize).map_or(START, |&at| at), it);
                places[at] = self.kept as u32;
                self.kept += 1;
            }
        }
        self.moves.truncate(self.kept);
        trails
            .into_iter()
            .for_each(|trail| *trail = places[*trail as usize]);
    }
}
