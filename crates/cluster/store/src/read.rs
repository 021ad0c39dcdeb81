//! The client's side of reading the best selection, without I/O.

use regraft_diff::Rank;
use serde::{Deserialize, Serialize};

use crate::planted::Bug;
use crate::{BestAnswer, Generations, Response, Seat};

/// What a client reports as a circuit's best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Best {
    /// A saved selection, or `None` for the bare root.
    pub rank: Option<Rank>,
    /// Whether a better one may have been saved before the read began.
    pub stale: bool,
}

/// The better of two selections, where `None` is the bare root.
pub fn better(a: Option<Rank>, b: Option<Rank>) -> Option<Rank> {
    a.into_iter().chain(b).min()
}

/// One read of the best: send [`Request::Best`](crate::Request::Best) to every replica, and feed in
/// their answers until the read is fresh or no more will come.
///
/// Each replica gets the best selection that it holds saved before it answers. Any saved selection
/// is held by one of any majority, so the best of a majority's answers is the best of all.
#[derive(Debug, Clone)]
pub struct BestRead {
    size: usize,
    settled: Vec<(Seat, Generations)>,
    /// The highest that any answer has told of.
    generations: Generations,
    rank: Option<Rank>,
}

impl BestRead {
    /// Begins a read of a group of `size` replicas. The result is never worse than `seen`, which is
    /// the result of this client's last read.
    pub fn new(size: usize, seen: Option<Rank>) -> Self {
        Self {
            size,
            settled: Vec::new(),
            generations: Generations::default(),
            rank: seen,
        }
    }

    /// Takes an answer to a request that was sent after the read began.
    pub fn answer(&mut self, seat: Seat, answer: BestAnswer) {
        self.rank = better(self.rank, answer.best);
        self.generations.join(&answer.generations);
        let is_current = |seat, told: &Generations| !self.generations.replaces(seat, told);
        self.settled.retain(|(seat, told)| is_current(*seat, told));
        if answer.settled
            && is_current(seat, &answer.generations)
            && self.settled.iter().all(|&(other, _)| other != seat)
        {
            self.settled.push((seat, answer.generations));
        }
    }

    /// Likewise for a response. Any other kind is ignored.
    pub fn take(&mut self, seat: Seat, response: &Response) {
        if let Response::Best(answer) = *response {
            self.answer(seat, answer);
        }
    }

    fn needed(&self) -> usize {
        match Bug::TrustOneReplica.is_planted() {
            true => 1,
            false => self.generations.quorum(self.size),
        }
    }

    /// The highest generations that any answer has told of.
    pub fn generations(&self) -> Generations {
        self.generations
    }

    /// The result so far. Once it is not stale, there is no need to wait for more answers.
    pub fn best(&self) -> Best {
        Best {
            rank: self.rank,
            stale: self.settled.len() < self.needed(),
        }
    }
}
