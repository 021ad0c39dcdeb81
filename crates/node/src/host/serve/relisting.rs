//! A node gives back to the catalogue what that has lost of the node's jobs, as with all five of its disks
//! or in a restore from copies of different ages.
//!
//! Until a group is listed again, its peers never start and it cannot be deleted. Without its job's
//! announcements, nobody finds the way from an input to its result.

use std::io;
use std::time::Duration;

use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::task::spawn_blocking;
use regraft_store::{GroupId, Wire};
use tokio::time::{sleep, timeout};

use crate::catalogue::Entry;
use crate::host::{DataFolder, Host};
use crate::{Error, Job, Listing};

const RETRY: Duration = Duration::from_secs(1);

/// What the catalogue holds, against what a node has read in it.
pub(super) struct Comparison {
    pub saved: HashSet<Vec<u8>>,
    /// It has lost at least so many notes.
    pub lost: usize,
    /// The jobs whose tombstones are among those.
    pub undeleted: Vec<String>,
}

/// How far the catalogue has got with one job.
#[derive(Clone, Copy, Default, PartialEq)]
struct Length {
    circuits: usize,
    announcements: usize,
}

impl Length {
    /// A deleted job has none.
    fn of(job: &Job) -> Option<Self> {
        (!job.deleted).then_some(Self {
            circuits: job.circuits.len(),
            announcements: job.announcements.len(),
        })
    }

    /// The later entries of the `job` with this `id`.
    fn rest(self, id: &str, job: &Job) -> Vec<Vec<u8>> {
        let circuits = job.circuits.iter().skip(self.circuits).cloned();
        let announcements = job.announcements.iter().skip(self.announcements).cloned();
        let announced = |bytes| Entry::Announcement {
            job: id.into(),
            bytes,
        };
        let entries = (circuits.map(Entry::Circuit)).chain(announcements.map(announced));
        entries.map(|entry| entry.to_bytes()).collect()
    }
}

impl Host {
    /// Keeps the data folder's copy of its jobs' entries up to date.
    pub(super) async fn copy_jobs(self) {
        let mut catalogue = self.client().catalogue();
        let mut copied = HashMap::<String, Option<Length>>::default();
        let mut others = HashMap::<String, usize>::default();
        loop {
            let mut news = Vec::new();
            for (id, job) in catalogue.borrow_and_update().jobs() {
                let (before, now) = (copied.get(id).copied(), Length::of(job));
                if before == Some(now) || others.get(id) == Some(&job.circuits.len()) {
                    continue;
                }
                if !(job.circuits.iter()).any(|it| it.spec.replicas.contains(self.name())) {
                    others.insert(id.clone(), job.circuits.len());
                } else if job.deleted || !job.announcements.is_empty() {
                    let entries = now.map(|_| before.flatten().unwrap_or_default().rest(id, job));
                    news.push((id.clone(), now, entries));
                }
            }
            let mut patience = Duration::MAX;
            for (id, length, entries) in news {
                let (job, are_all) = (id.clone(), copied.remove(&id).is_none());
                let copy = move |data: &DataFolder| match entries {
                    Some(entries) => data.keep_job(&job, entries, are_all),
                    None => data.forget_job(&job),
                };
                match self.in_data_folder(copy).await {
                    Ok(()) => _ = copied.insert(id, length),
                    Err(cause) => {
                        tracing::debug!(%cause, "cannot keep a copy of job {id}");
                        patience = RETRY;
                    }
                }
            }
            let _either_will_do = timeout(patience, catalogue.changed()).await;
        }
    }

    /// Reads a majority of a catalogue that may have lost what this node has read in it.
    pub(super) async fn compare_with_catalogue(&self) -> Comparison {
        let (client, catalogue) = (self.client(), self.client().catalogue());
        // Only what was saved before the read must be in it.
        let known = catalogue.borrow().entries();
        let name = |(id, job): (&String, &Job)| job.deleted.then(|| id.clone());
        let mut undeleted = Vec::from_iter(catalogue.borrow().jobs().iter().filter_map(name));
        loop {
            if let Ok(notes) = client.notes(&client.catalogue_spec()).await {
                let saved = HashSet::from_iter(notes);
                undeleted.retain(|job| {
                    !saved.contains(&Entry::Tombstone { job: job.clone() }.to_bytes())
                });
                return Comparison {
                    lost: known.saturating_sub(saved.len()),
                    saved,
                    undeleted,
                };
            }
            sleep(RETRY).await;
        }
    }

    /// Saves each entry that the data folder has a copy of, unless it `is_saved` or its job is deleted.
    pub(super) async fn relist(&self, is_saved: impl Fn(&[u8]) -> bool) {
        while let Err(cause) = self.try_relist(&is_saved).await {
            tracing::debug!(%cause, "cannot give the catalogue its lost entries yet");
            sleep(RETRY).await;
        }
    }

    async fn try_relist(&self, is_saved: impl Fn(&[u8]) -> bool) -> io::Result<()> {
        let read = |data: &DataFolder| Ok((data.listings()?, data.job_entries()));
        let (listings, copies) = self.in_data_folder(read).await?;
        // One that has stopped is opened again later, and nothing looks at it then.
        let is_here = |Listing { spec, .. }: &Listing| {
            spec.id != GroupId::CATALOGUE
                && matches!(self.group(spec.id), Ok(_) | Err(Error::Stopped { .. }))
        };
        let (client, catalogue) = (self.client(), self.client().catalogue());
        let is_kept = |entry: &Vec<u8>| match Entry::from_bytes(entry) {
            Ok(Entry::Circuit(Listing { job, .. }) | Entry::Announcement { job, .. }) => {
                !catalogue.borrow().is_deleted(&job)
            }
            _ => false,
        };
        // The newest first, so that a job looks neither whole nor running until all are back.
        let copies = copies.into_iter().rev().filter(is_kept);
        let listings =
            (listings.into_iter().filter(is_here)).map(|it| Entry::Circuit(it).to_bytes());
        let lost = Vec::from_iter(listings.chain(copies).filter(|entry| !is_saved(entry)));
        if !lost.is_empty() {
            tracing::warn!("the catalogue has lost entries, so this node saves its copies of them");
        }
        client.save_entries(lost).await.map_err(io::Error::other)
    }

    async fn in_data_folder<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DataFolder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let host = self.clone();
        let work = move || work(host.0.data.as_ref().expect("a node that serves has one"));
        spawn_blocking(work).await.map_err(io::Error::other)?
    }
}
