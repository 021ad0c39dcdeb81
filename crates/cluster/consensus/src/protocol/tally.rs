//! Which answers a candidate or a leader may count.
//!
//! The gate may leave out the very leader that holds a voter's old acknowledgement:
//!
//! ```text
//! a acknowledges e ─▶ a is wiped ─▶ a catches up from b and c, which lack e ─▶ b acknowledges e
//! ```
//!
//! That is one acknowledgement more than there are copies. But b was told of a's new start, and says so
//! in its answer. Raft cannot take back what it has counted, so then the epoch ends.

use std::collections::BTreeMap;

use super::{NodeId, Start, Starts, Vote};
use crate::planted::Bug;

/// What to do with an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Give it to Raft.
    Count,
    /// Treat it as lost.
    Ignore,
    /// Treat it as lost, and stand again: nothing more will be counted under this vote.
    StandAgain,
}

/// The answers that have been counted under a node's latest vote for itself.
///
/// Invariant: among those that can still decide something, none is from a start that another knows to be
/// over.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tally {
    /// The vote.
    pub vote: Vote,
    /// The starts that any answer has told of.
    pub known: Starts,
    /// For each node, the start that answered, and the length of log that it vouched for.
    pub counted: BTreeMap<NodeId, (Start, u64)>,
    /// Whether the epoch must end.
    pub is_void: bool,
}

impl Tally {
    /// Judges an answer to a call that was made under `vote`. It comes from one start of a node, which
    /// knows of `starts` and vouches for `length` entries. The first `committed` are decided already.
    pub fn judge(
        &mut self,
        vote: Vote,
        (from, start): (NodeId, Start),
        starts: &Starts,
        length: u64,
        committed: u64,
    ) -> Verdict {
        if vote < self.vote {
            return Verdict::Ignore;
        } else if vote > self.vote {
            *self = Self {
                vote,
                ..Self::default()
            };
        }
        self.known.extend(starts.iter().chain([(from, start)]));
        let is_over = |node, start| self.known.of(node) > Some(start);
        let can_decide = |length| match vote.is_elected {
            true => length > committed && !Bug::KeepOldAcknowledgements.is_planted(),
            false => !Bug::KeepOldVotes.is_planted(),
        };
        self.is_void |= (self.counted.iter())
            .any(|(&node, &(start, length))| is_over(node, start) && can_decide(length));
        if self.is_void {
            return Verdict::StandAgain;
        } else if is_over(from, start) {
            return Verdict::Ignore;
        }
        let counted = self.counted.entry(from).or_default();
        *counted = (start, length).max(*counted);
        Verdict::Count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADING: Vote = Vote {
        epoch: crate::protocol::Epoch {
            term: crate::protocol::Term {
                number: 1,
                nonce: 0,
            },
            leader: NodeId(0),
        },
        is_elected: true,
    };

    fn start(node: u64, count: u64) -> (NodeId, Start) {
        (
            NodeId(node),
            Start {
                count,
                ..Start::default()
            },
        )
    }

    #[test]
    fn a_restart_ends_the_epoch_only_if_the_old_start_vouched_for_something_undecided() {
        for (committed, verdict) in [(4, Verdict::StandAgain), (5, Verdict::Count)] {
            let (mut tally, news) = (Tally::default(), Starts::from_iter([start(1, 2)]));
            tally.judge(LEADING, start(1, 1), &Starts::default(), 5, 4);
            assert_eq!(
                tally.judge(LEADING, start(2, 1), &news, 5, committed),
                verdict
            );
        }
    }

    #[test]
    fn a_late_answer_of_an_old_start_is_ignored() {
        let (mut tally, none) = (Tally::default(), Starts::default());
        tally.judge(
            LEADING,
            start(2, 1),
            &Starts::from_iter([start(1, 2)]),
            5,
            4,
        );
        assert_eq!(
            tally.judge(LEADING, start(1, 1), &none, 5, 4),
            Verdict::Ignore
        );
        assert_eq!(
            tally.judge(LEADING, start(1, 2), &none, 5, 4),
            Verdict::Count
        );
    }
}
