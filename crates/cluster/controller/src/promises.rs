//! What control tells a user is on three disks first, as a diff is.
//!
//! A majority of four or more voters is three disks. Three voters commit on two, which keeps control going
//! while one is dead, so that it can be replaced. But no *promise* is confirmed or shown meanwhile.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use regraft_consensus::voter_count;
use regraft_control::{Command, Conclusion, State, wanted_voters};
use regraft_store::{SAVED_COPIES, quorum};

use crate::log::Log;
use crate::message::Error;

/// Whether a user relies on `command`. Nodes repeat the others, or make them good after a recovery.
pub(crate) fn is_promise(command: &Command) -> bool {
    use Command::*;
    matches!(
        command,
        Submit(..)
            | SubmitPart { .. }
            | Upload(..)
            | Stop(..)
            | Finish(..)
            | Conclude(.., Conclusion::Ending(_))
            | Delete(..)
            | Undelete(..)
    )
}

/// On how many machines there are storing members, running or not, up to as many as a promise needs.
pub(crate) fn machines(state: &State) -> usize {
    let mut machines = BTreeSet::new();
    let storing = state.nodes().values().filter(|it| it.profile.stores);
    let distinct = storing.filter(|it| machines.insert(&it.profile.machine));
    distinct.take(SAVED_COPIES).count()
}

/// Whether a cluster may go from so many voters to so many. Only an operator's recovery leaves fewer than
/// a promise needs.
pub(crate) fn may_shrink(state: &State, from: usize, to: usize) -> bool {
    to >= from.min(SAVED_COPIES) || state.settings().allows_few_hosts
}

/// How many voters there are, and how many must have a promise. That is three, unless fewer could vote.
fn voters_and_copies(log: &Log) -> Result<(usize, usize), Error> {
    let voters = log.status().borrow().voters.len();
    let candidates = match voters < SAVED_COPIES {
        true => log.glance(|state, _| wanted_voters(state, &[].into(), voter_count, 0).len())?,
        false => voters,
    };
    Ok((voters, candidates.max(voters).min(SAVED_COPIES)))
}

/// Returns once enough voters have answered for a promise. One that is made without them would hold up
/// every read of the jobs until they are back.
pub(crate) async fn await_disks(log: &Log) -> Result<(), Error> {
    let (voters, copies) = voters_and_copies(log)?;
    match log.consensus().filter(|_| quorum(voters) < copies) {
        Some(log) => log.hear_voters(copies).await.map_err(|_| Error::NoLeader),
        None => Ok(()),
    }
}

/// The index of the last entry that may hold a promise of one leader, or 0.
#[derive(Default)]
pub(crate) struct Promised(AtomicU64);

impl Promised {
    /// Runs a `proposal` that holds one. A reader may see it before this returns.
    pub async fn make<T>(&self, log: &Log, proposal: impl Future<Output = Option<T>>) -> Option<T> {
        self.0.store(u64::MAX, SeqCst);
        let outcome = proposal.await?;
        (self.0).store(log.glance(|_, stamp| stamp.index()).ok()?, SeqCst);
        Some(outcome)
    }

    /// Returns once all that the state shows are on enough disks.
    pub async fn await_copies(&self, log: &Log) -> Result<(), Error> {
        let applied = log.glance(|_, stamp| stamp.index())?;
        let index = self.0.load(SeqCst).min(applied);
        match log.consensus().filter(|_| index > 0) {
            Some(voters) => {
                let copies = voters.await_copies(index, voters_and_copies(log)?.1);
                copies.await.map_err(|_| Error::NoLeader)
            }
            None => Ok(()),
        }
    }
}
