//! Tells a whole restore that has missed a voter from a restore of some nodes.
//!
//! Control goes on from the latest log, so the missed voter brings back the deletions that the restore was to undo.
//! Nodes that are restored one or two at a time lack those deletions too, and there they must stand. The difference is
//! that a whole restore starts most voters, and more than two, on old folders *at once*.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_control::{Command, JobKey, JobRegister};
use regraft_controller::{Error, Orders, split_contact};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{SAVED_COPIES, quorum};
use serde::{Deserialize, Serialize};

use super::record::Keeper;
use super::{Ask, Told};
use crate::Host;

const PATIENCE: Duration = Duration::from_secs(2);

type Jobs = BTreeSet<JobKey>;

/// What a node that has started on a restored folder says of that.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Restoration {
    /// The jobs that the folder had hidden.
    knew: Jobs,
    /// Those that its first orders had hidden, and how long ago they came.
    learnt: Option<(Jobs, Duration)>,
}

impl Restoration {
    /// Whether the node has lacked the deletion of `job` at some time in the last `span`.
    fn has_lacked(&self, job: JobKey, span: Duration) -> bool {
        let is_recent = |(hidden, age): &(Jobs, Duration)| hidden.contains(&job) && *age < span;
        !self.knew.contains(&job) && self.learnt.as_ref().is_none_or(is_recent)
    }
}

/// Whether the deletion of `job` has reached so many `voters` only through one that a whole restore has missed. Those
/// that have answered a node which started `span` ago have given these `words`.
fn is_undone(job: JobKey, voters: usize, words: &[Option<Restoration>], span: Duration) -> bool {
    let lacking = words.iter().flatten().filter(|it| it.has_lacked(job, span));
    lacking.count() >= quorum(voters).max(SAVED_COPIES) && words.iter().any(Option::is_none)
}

/// A node's own [`Restoration`], with the time of its first orders.
#[derive(Default)]
pub(super) struct Restored(Mutex<Option<(Restoration, Instant)>>);

impl Restored {
    pub fn note_start(&self, keeper: &Keeper, earlier_joins: u64) {
        if keeper.is_restored(earlier_joins) {
            let (knew, learnt) = (keeper.hidden().into_keys().collect(), None);
            (self.0.lock()).get_or_insert((Restoration { knew, learnt }, Instant::now()));
        }
    }

    pub fn note_orders(&self, orders: &Orders) {
        if let Some(((own, since), jobs)) =
            self.0.lock().as_mut().zip(orders.assignment.jobs.as_ref())
            && own.learnt.is_none()
        {
            own.learnt = Some((jobs.hidden().keys().copied().collect(), Duration::ZERO));
            *since = Instant::now();
        }
    }
}

impl Host {
    pub(super) fn restoration(&self) -> Option<Restoration> {
        let (mut own, since) = self.0.membership.restored.0.lock().clone()?;
        own.learnt.iter_mut().for_each(|it| it.1 = since.elapsed());
        Some(own)
    }

    /// Undeletes the jobs of this folder that a whole restore was to bring back, and tells whether there were any.
    pub(super) async fn undo_missed_restore(&self, jobs: &JobRegister) -> Result<bool, Error> {
        let mut unseen = Vec::from_iter(self.unseen_deletions(jobs).into_keys());
        unseen.retain(|it| jobs.hidden().contains_key(it));
        if unseen.is_empty() || self.restoration().is_none_or(|it| it.learnt.is_some()) {
            return Ok(false);
        }
        let client = self.client().with_patience(PATIENCE);
        let (voters, span) = (client.overview().await?.voters, self.0.started.elapsed());
        let ask = async |contact: &str| {
            let node = split_contact(contact).0.parse().ok()?;
            match client.ask_member(&node, Ask::Restored).await {
                Ok(Told::Restored(word)) => Some(word),
                _ => None,
            }
        };
        let calls = Vec::from_iter(voters.iter().map(|it| ask(&it.address)));
        let words = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        unseen.retain(|&job| is_undone(job, voters.len(), &words, span));
        let commands = unseen
            .into_iter()
            .map(|it| Command::Undelete(jobs.fence(it)));
        self.object(commands.collect()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_most_voters_that_lack_a_deletion_at_once_beside_one_that_was_missed_undo_it() {
        let (job, span) = (JobKey::imported("night"), Duration::from_secs(10));
        let word = |knew: &[JobKey], learnt: Option<(&[JobKey], u64)>| {
            Some(Restoration {
                knew: knew.iter().copied().collect(),
                learnt: learnt
                    .map(|it| (it.0.iter().copied().collect(), Duration::from_secs(it.1))),
            })
        };
        let undoes = |voters, third: Option<Restoration>, last| {
            let words = [word(&[], None), word(&[], Some((&[job], 1))), third, last];
            is_undone(job, voters, &words, span)
        };
        assert!(undoes(5, word(&[], None), None));
        assert!(!undoes(7, word(&[], None), None), "they are a minority");
        assert!(!undoes(3, None, None), "two may be restored together");
        assert!(!undoes(5, word(&[], Some((&[job], 11))), None), "in turn");
        assert!(!undoes(5, word(&[job], None), None), "its copy is later");
        assert!(!undoes(5, word(&[], Some((&[], 1))), None), "deleted anew");
        assert!(
            !undoes(5, word(&[], None), word(&[], None)),
            "none was missed"
        );
    }
}
