//! What a replica shows of a group that is being [closed](crate::Closure).

use regraft_diff::Rank;

use super::{Replica, Stop};
use crate::history::{Fault, Mark, Outcome};
use crate::vector::Stream;
use crate::{BestAnswer, Closure, Record, Response, better};

#[derive(Default)]
pub(super) struct Closing {
    /// The starts of peers that have said that they hold a closure.
    closed_peers: Vec<Stream>,
    /// The ceiling, as far as it is saved.
    pub ceiling: Option<Rank>,
}

impl Replica {
    /// Whether this replica or a peer holds a closure. Acknowledgements may then be from after it.
    pub(super) fn is_closing(&self) -> bool {
        let is_running =
            |peer: &Stream| (self.roster.heard(peer.seat)).is_some_and(|heard| heard.from == *peer);
        self.history.mark.closure.is_some() || self.closing.closed_peers.iter().any(is_running)
    }

    /// Call it before the status that says so is taken in.
    pub(super) fn hear_of_closure(&mut self, peer: Stream) {
        if !self.closing.closed_peers.contains(&peer) {
            self.closing.closed_peers.push(peer);
        }
    }

    /// Shows what is within `mark`, which is saved.
    pub(super) fn show(&mut self, mut mark: Mark) {
        self.closing.ceiling = mark.best;
        if self.is_closing() {
            mark.best = better(self.saved.best, mark.closure.and_then(|it| it.best));
        }
        self.saved = mark;
    }

    /// Names the best that has been shown in a closure, if those that are held name a worse one.
    /// It would not be shown again after a restart.
    pub(super) fn keep_shown(&mut self) -> Result<(), Stop> {
        let best = self.saved.best;
        if (self.history.mark.closure).is_some_and(|held| better(held.best, best) != held.best) {
            self.rouse()?;
            let is_confirmed = false;
            let record = Record::from(Closure { best, is_confirmed });
            match self.history.add(&record, false) {
                Ok(Outcome::New(_)) => self.enter(&record),
                Err(Fault::Disk(error)) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn best_answer(&self, settled: bool) -> Response {
        let answer = BestAnswer {
            best: self.saved.best,
            settled,
        };
        match self.is_closing() {
            false => Response::Best(answer),
            true => Response::ClosingBest {
                answer,
                ceiling: self.closing.ceiling,
                is_closed: self.saved.closure.is_some(),
            },
        }
    }
}
