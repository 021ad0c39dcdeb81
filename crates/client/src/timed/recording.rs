//! Saves each result in the catalogue while it is written. It is final only once that has succeeded.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use regraft_job::announcement::{Announcement, FinalResult};
use regraft_node::{Client, Error};
use regraft_owner::regions::insist;
use regraft_store::{GroupId, Wire};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Job, MAX_END_GAP, NOTE_GAP_PER_CIRCUIT};
use crate::deadline::Task;
use crate::reported::{Reported, best_of};
use crate::subject::Subject;

/// A note of this size still has room for one more result with the most regions.
const FULL_NOTE_BYTES: usize = 512 << 10;
/// How long a result that is written waits for its record, if its job has that much time.
const PATIENCE: Duration = Duration::from_secs(15);

/// A result, and who waits to hear that it is saved.
pub(super) type Unsaved = (FinalResult, oneshot::Sender<()>);

/// Records these `results`, as many in one note as fit. Their groups must be closed.
async fn record(
    client: &Client,
    reported: &Reported,
    mut results: Vec<FinalResult>,
) -> Result<(), Error> {
    reported.end(&mut results).await?;
    let (mut notes, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for result in results {
        let size = result.to_bytes().len();
        match notes.last_mut() {
            Some(note) if bytes < FULL_NOTE_BYTES => note.push(result),
            _ => {
                notes.push(vec![result]);
                bytes = 0;
            }
        }
        bytes += size;
    }
    let mut saving = Vec::new();
    for note in notes {
        let note = Announcement::Final(note).to_bytes();
        let save = move || client.announce(&reported.job, note.clone().into());
        saving.push(insist("record the results", save));
    }
    try_join_all(saving).await.map(drop)
}

impl Job {
    /// Records as many `results` together as are waiting. No such set waits for another.
    pub(super) async fn save_records(
        self: Arc<Self>,
        mut results: mpsc::UnboundedReceiver<Unsaved>,
    ) {
        let (mut saving, mut waiting) = (JoinSet::new(), Vec::new());
        while results.recv_many(&mut waiting, usize::MAX).await > 0 {
            let (records, replies): (Vec<_>, Vec<_>) = waiting.drain(..).unzip();
            let job = self.clone();
            saving.spawn(async move {
                if record(&job.client, &job.reported, records).await.is_ok() {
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
            fetched: None,
        };
        let (reply, receipt) = oneshot::channel();
        let _job_is_over = self.records.send((result, reply));
        receipt
    }

    /// Whether a `receipt` comes in time.
    pub(super) async fn is_recorded(&self, receipt: oneshot::Receiver<()>) -> bool {
        let (standing, is_in_reach) = (&self.session.standing, || self.client.reaches_catalogue());
        tokio::select! {
            biased;
            saved = receipt => saved.is_ok(),
            _ = self.session.resources.deadline.passed(Task::Record) => false,
            () = self.timetable.interruption_and_grace(standing, 0, is_in_reach) => false,
            () = sleep(PATIENCE) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Cost;
    use regraft_diff::Selection;
    use regraft_job::announcement::WrittenBest;
    use regraft_node::testing::reserved_address;
    use regraft_node::{Cluster, Host, parse_hosts};

    use super::*;

    fn result_of(regions: usize) -> FinalResult {
        let rank = Selection::adding(None, Vec::new(), Cost::ZERO).rank();
        let (home, fetched) = (GroupId([1; 16]), None);
        let best = WrittenBest {
            name: "a.qasm".into(),
            round: None,
            selections: vec![(home, rank); regions],
            cost: Cost::ZERO,
        };
        FinalResult {
            home,
            best,
            fetched,
        }
    }

    /// Records `results` after `reader` has staged the first, and returns what is saved.
    async fn record_after_a_fetch(
        [client, reader]: [Client; 2],
        results: Vec<FinalResult>,
    ) -> Vec<FinalResult> {
        let note = Announcement::Staged(results[0].best.clone()).to_bytes();
        reader.announce("job", note.into()).await.unwrap();
        let reported = Reported::of_own(&client, "job");
        record(&client, &reported, results).await.unwrap();
        let catalogue = client.catalogue();
        let results = |note| match note {
            Announcement::Final(results) => results,
            _ => Vec::new(),
        };
        Vec::from_iter(Announcement::of(&catalogue.borrow().jobs()["job"]).flat_map(results))
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn results_of_many_regions_that_end_together_are_all_saved() {
        let (host, results) = (Host::in_process(), (985..=1024).map(result_of));
        let saved = record_after_a_fetch([(); 2].map(|()| host.client()), results.collect());
        assert_eq!(saved.await.len(), 40);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_record_names_a_fetch_of_which_its_client_had_not_heard() {
        let dir = tempfile::tempdir().unwrap();
        let line = |at| format!("{} name=n{at} machine=n{at}\n", reserved_address());
        let hosts = parse_hosts(&String::from_iter((0..3).map(line))).unwrap();
        let cluster = Cluster::init(dir.path(), hosts).unwrap();
        let _hosts = Vec::from_iter(cluster.members().iter().map(|it| {
            Host::start(&cluster, &it.name, &dir.path().join(it.name.as_str())).unwrap()
        }));
        let clients = [(); 2].map(|()| Client::connect(&cluster).unwrap());
        let saved = record_after_a_fetch(clients, vec![result_of(1)]).await;
        assert!(saved[0].fetched.is_some());
    }
}
