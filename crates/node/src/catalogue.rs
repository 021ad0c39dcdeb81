//! The catalogue: which jobs there are, and where their circuits live.
//!
//! It is a group of notes like any other. Its entries commute, so whoever has read the same notes
//! has the same view, in whatever order they came.

use std::collections::BTreeMap;

use bytes::Bytes;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_store::{BlobId, GroupId, MAX_REPLICAS, Seat, StartId, Wire};
use serde::{Deserialize, Serialize};

use crate::NodeName;

/// A group and its replicas, which are fixed when it is founded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupSpec {
    /// The group.
    pub id: GroupId,
    /// The node in each seat.
    pub replicas: Vec<NodeName>,
}

impl GroupSpec {
    /// The seat of `node`, if it holds a replica.
    pub fn seat_of(&self, node: &NodeName) -> Option<Seat> {
        self.seats()
            .find(|(_, name)| *name == node)
            .map(|(seat, _)| seat)
    }

    /// Each seat with its node.
    pub fn seats(&self) -> impl Iterator<Item = (Seat, &NodeName)> {
        (0..=u8::MAX).map(Seat).zip(&self.replicas)
    }

    /// Whether it names one to five nodes, each once.
    pub fn is_valid(&self) -> bool {
        let distinct = self.replicas.iter().collect::<HashSet<_>>().len();
        distinct == self.replicas.len() && (1..=MAX_REPLICAS).contains(&distinct)
    }
}

/// One circuit of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The job's ID.
    pub job: String,
    /// The circuit's name, for people.
    pub name: String,
    /// Where it lives.
    pub spec: GroupSpec,
}

/// One note of the catalogue. A new format gets a new variant.
#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    Circuit(Listing),
    Announcement {
        job: String,
        bytes: Bytes,
    },
    Tombstone {
        job: String,
    },
    /// These starts of the catalogue's replicas are older than every other note of the job.
    Beginning {
        job: String,
        starts: Vec<StartId>,
    },
    /// Saved before the job's one group is listed, and again once its input is saved.
    Creation {
        job: String,
        is_done: bool,
    },
    /// An operator has had the job back for this `number`th time, so a tombstone that does not
    /// follow this in its log is out of date.
    Undeletion {
        job: String,
        number: u32,
    },
}

impl Wire for Entry {}

/// What the catalogue says of one job.
#[derive(Clone, Debug, Default)]
pub struct Job {
    /// Its circuits, in the order in which this process learnt of them.
    pub circuits: Vec<Listing>,
    /// What was [announced](crate::Client::announce) for it, likewise; nothing once it is deleted.
    pub announcements: Vec<Bytes>,
    /// Whether it has a tombstone.
    pub deleted: bool,
    /// Whether its [creation](crate::Client::create) has been confirmed. `None` for any other job, and
    /// for those of releases that did not tell.
    pub is_created: Option<bool>,
}

/// The saved entries of the catalogue that this process has read.
#[derive(Debug, Default)]
pub struct Catalogue {
    jobs: BTreeMap<String, Job>,
    /// What each [`Entry::Beginning`] says.
    beginnings: HashSet<(String, StartId)>,
    seen: HashSet<BlobId>,
    /// The notes from which each job was made.
    sources: HashMap<String, Vec<BlobId>>,
}

impl Catalogue {
    /// Every job by its ID, deleted ones included.
    pub fn jobs(&self) -> &BTreeMap<String, Job> {
        &self.jobs
    }

    /// The circuits of the jobs that are not deleted.
    pub fn circuits(&self) -> impl Iterator<Item = &Listing> {
        self.jobs
            .values()
            .filter(|job| !job.deleted)
            .flat_map(|job| &job.circuits)
    }

    /// Whether `job` has a tombstone.
    pub fn is_deleted(&self, job: &str) -> bool {
        self.jobs.get(job).is_some_and(|job| job.deleted)
    }

    /// Whether a replica's `start` is known to be older than `job`. It then holds all that its seat has
    /// acknowledged of the job, whatever its disk had lost before.
    pub(crate) fn began_after(&self, job: &str, start: StartId) -> bool {
        self.beginnings.contains(&(job.into(), start))
    }

    /// How many notes have been read.
    pub(crate) fn entries(&self) -> usize {
        self.seen.len()
    }

    /// Whether `note` has been read.
    pub(crate) fn has(&self, note: &[u8]) -> bool {
        self.seen.contains(&BlobId::of(note))
    }

    /// Takes a saved note, and tells whether it was new.
    pub(crate) fn learn(&mut self, note: &[u8]) -> bool {
        let source = BlobId::of(note);
        if !self.seen.insert(source) {
            return false;
        }
        match Entry::from_bytes(note) {
            Ok(Entry::Circuit(listing)) => {
                self.job(listing.job.clone(), source).circuits.push(listing)
            }
            Ok(Entry::Announcement { job, bytes }) => {
                let job = self.job(job, source);
                job.announcements.extend((!job.deleted).then_some(bytes));
            }
            Ok(Entry::Tombstone { job }) => {
                let job = self.job(job, source);
                job.deleted = true;
                job.announcements = Vec::new();
            }
            Ok(Entry::Beginning { job, starts }) => {
                (self.beginnings).extend(starts.into_iter().map(|start| (job.clone(), start)));
            }
            Ok(Entry::Creation { job, is_done }) => {
                *self.job(job, source).is_created.get_or_insert(false) |= is_done;
            }
            Ok(Entry::Undeletion { .. }) => {}
            Err(cause) => tracing::warn!(%cause, "skipping an unreadable entry of the catalogue"),
        }
        true
    }

    /// Drops `job`, so that its notes can be learnt anew.
    pub(crate) fn forget(&mut self, job: &str) {
        self.jobs.remove(job);
        for source in self.sources.remove(job).unwrap_or_default() {
            self.seen.remove(&source);
        }
    }

    fn job(&mut self, id: String, source: BlobId) -> &mut Job {
        self.sources.entry(id.clone()).or_default().push(source);
        self.jobs.entry(id).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tombstone_wins_whenever_it_arrives() {
        let job = || "night".to_owned();
        let spec = GroupSpec {
            id: GroupId([1; 16]),
            replicas: vec![NodeName::local()],
        };
        let mut notes = [
            Entry::Circuit(Listing {
                job: job(),
                name: "adder".into(),
                spec,
            }),
            Entry::Announcement {
                job: job(),
                bytes: "record".into(),
            },
            Entry::Tombstone { job: job() },
        ]
        .map(|entry| entry.to_bytes());
        for _ in 0..notes.len() {
            notes.rotate_left(1);
            let mut catalogue = Catalogue::default();
            assert!(notes.iter().all(|note| catalogue.learn(note)));
            assert!(!catalogue.learn(&notes[0]));
            assert_eq!(catalogue.circuits().count(), 0);
            assert!(catalogue.jobs()["night"].announcements.is_empty());
        }
    }
}
