//! What a client says about its job in the catalogue.

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_node::{GroupSpec, Job};
use regraft_store::{GroupId, Wire};
use serde::{Deserialize, Serialize};

use crate::regions::Round;

/// One note about a job. Notes are stored, so a new format gets a new variant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Announcement {
    /// These circuits are saved, and may be searched.
    Open(Part),
    /// The client wants no more search.
    Closed,
    /// Some of the names of the job's inputs. All are saved before the job's ID is shown.
    Inputs(Vec<String>),
    /// The [job's time](crate::clock) has reached this many milliseconds.
    Elapsed(u64),
    /// A circuit is cut into these regions, which may be searched.
    Round(Box<Round>),
    /// The client wants no more search in the circuits whose own groups these are, and no more rounds.
    Ended(Vec<GroupId>),
    /// A round of the circuit whose own group this is may be announced, with these regions.
    Founded(GroupId, Vec<GroupSpec>),
    /// A group was out of reach, and its client has saved a copy.
    Spare(Spare),
}

/// A group with the root of another, and with the records that lead to one of its selections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Spare {
    pub of: GroupId,
    pub best: Option<Rank>,
    pub spec: GroupSpec,
}

impl Wire for Announcement {}

/// Some of a job's circuits. They are announced as they are saved, so that work starts at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Part {
    /// When the job was submitted, in milliseconds on its client's clock.
    pub submitted_ms: u64,
    /// When search ends, likewise. Only the [difference](Part::end_ms) means anything elsewhere.
    pub until_ms: u64,
    pub seed: u64,
    /// How many inputs the whole job has, and roughly how many gates.
    pub job_circuits: u32,
    pub job_gates: u64,
    pub circuits: Vec<Entry>,
}

impl Part {
    /// When search ends, in the [job's time](crate::clock). It needs no client to be alive.
    pub fn end_ms(&self) -> u64 {
        self.until_ms.saturating_sub(self.submitted_ms)
    }
}

/// One saved circuit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub name: String,
    pub spec: GroupSpec,
    pub cost: Cost,
    /// Whether the group's notes hold the rewrites that the job starts from.
    pub has_rewrites: bool,
}

impl Entry {
    /// One whose group has yet to be filled in.
    pub fn unsaved(name: String, cost: Cost) -> Self {
        let (id, replicas) = (GroupId::CATALOGUE, Vec::new());
        Self {
            name,
            spec: GroupSpec { id, replicas },
            cost,
            has_rewrites: false,
        }
    }
}

impl Announcement {
    /// Those of `job` that this release can read.
    pub fn of(job: &Job) -> impl Iterator<Item = Self> {
        job.announcements
            .iter()
            .filter_map(|bytes| Self::from_bytes(bytes).ok())
    }
}
