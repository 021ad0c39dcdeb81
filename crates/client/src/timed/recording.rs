//! Saves each result in the catalogue while it is written. It is final only once that has succeeded.

use std::sync::Arc;
use std::time::Duration;

use regraft_job::announcement::{Announcement, FinalResult};
use regraft_owner::regions::insist;
use regraft_store::{GroupId, Wire};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Job, MAX_END_GAP, NOTE_GAP_PER_CIRCUIT};
use crate::deadline::Task;
use crate::reported::best_of;
use crate::subject::Subject;

/// A note of this size still has room for one more result with the most regions.
const FULL_NOTE_BYTES: usize = 512 << 10;
/// How long a result that is written waits for its record, if its job has that much time.
const PATIENCE: Duration = Duration::from_secs(15);

/// A result, and who waits to hear that it is saved.
pub(super) type Unsaved = (FinalResult, oneshot::Sender<()>);

/// As many of the waiting `results` as fit into one note.
async fn next_note(results: &mut mpsc::UnboundedReceiver<Unsaved>) -> Option<Vec<Unsaved>> {
    let mut note = vec![results.recv().await?];
    let mut bytes = note[0].0.to_bytes().len();
    while bytes < FULL_NOTE_BYTES
        && let Ok(next) = results.try_recv()
    {
        bytes += next.0.to_bytes().len();
        note.push(next);
    }
    Some(note)
}

impl Job {
    /// Saves as many `results` in one note as are waiting. No note waits for another.
    pub(super) async fn save_records(
        self: Arc<Self>,
        mut results: mpsc::UnboundedReceiver<Unsaved>,
    ) {
        let mut saving = JoinSet::new();
        while let Some(waiting) = next_note(&mut results).await {
            let (records, replies): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
            let (job, note) = (self.clone(), Announcement::Final(records).to_bytes());
            saving.spawn(async move {
                let save = || job.client.announce(&job.id, note.clone().into());
                if insist("record the results", save).await.is_ok() {
                    replies.into_iter().for_each(|reply| _ = reply.send(()));
                }
            });
            if results.is_empty() {
                let circuits = self.session.standing.circuits().1 as u32;
                sleep(MAX_END_GAP.min(NOTE_GAP_PER_CIRCUIT * circuits)).await;
            }
        }
    }

    /// Begins to record the best of `subject`, whose own group is `home`, as final.
    pub(super) fn begin_record(&self, subject: &Subject, home: GroupId) -> oneshot::Receiver<()> {
        let result = FinalResult {
            home,
            best: best_of(subject, subject.name.clone(), subject.cost()),
            fetched: self.reported.end(&subject.name),
        };
        let (reply, receipt) = oneshot::channel();
        let _job_is_over = self.records.send((result, reply));
        receipt
    }

    /// Whether a `receipt` comes in time.
    pub(super) async fn is_recorded(&self, receipt: oneshot::Receiver<()>) -> bool {
        let standing = self.session.standing.clone();
        tokio::select! {
            biased;
            saved = receipt => saved.is_ok(),
            _ = self.session.resources.deadline.passed(Task::Record) => false,
            () = self.timetable.interruption_and_grace(standing, 0) => false,
            () = sleep(PATIENCE) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Cost;
    use regraft_diff::Selection;
    use regraft_job::announcement::WrittenBest;
    use regraft_node::Host;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn results_of_many_regions_that_end_together_are_all_saved() {
        let rank = Selection::adding(None, Vec::new(), Cost::ZERO).rank();
        let home = GroupId([1; 16]);
        let best = WrittenBest {
            name: "a.qasm".into(),
            round: None,
            selections: vec![(home, rank); 1024],
            cost: Cost::ZERO,
        };
        let (sender, mut results) = mpsc::unbounded_channel();
        for _ in 0..40 {
            let (best, fetched) = (best.clone(), Some(best.clone()));
            let result = FinalResult {
                home,
                best,
                fetched,
            };
            sender.send((result, oneshot::channel().0)).unwrap();
        }
        drop(sender);
        let (host, mut saved) = (Host::in_process(), 0);
        while let Some(waiting) = next_note(&mut results).await {
            saved += waiting.len();
            let note = Announcement::Final(waiting.into_iter().map(|it| it.0).collect());
            host.client()
                .announce("job", note.to_bytes().into())
                .await
                .unwrap();
        }
        assert_eq!(saved, 40);
    }
}
