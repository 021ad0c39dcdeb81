//! The catalogue: a group whose notes listed the jobs. These types are its stored format, so fields that
//! nothing reads any more stay in their places.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_control::Pick;
use regraft_store::{BlobId, GroupId, MAX_REPLICAS, Wire};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Note {
    Listing(Listing),
    /// A job's ID, and an encoded [`Announcement`].
    Announcement(String, Vec<u8>),
    /// The ID of a deleted job.
    Tombstone(String),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Spec {
    pub id: GroupId,
    /// The name of the node in each seat.
    pub replicas: Vec<String>,
}

/// One group of one job. It was saved before the group's root.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub job: String,
    /// `a.qasm` for a circuit's own group, `a.qasm/2.7` for a region, and `a.qasm/spare`.
    pub name: String,
    pub spec: Spec,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Announcement {
    /// These circuits are saved whole, and may be searched.
    Open(Part),
    Closed,
    /// Some of the names of the job's inputs. They were saved before all else.
    Inputs(Vec<String>),
    Elapsed(u64),
    Round(Box<Round>),
    Ended(Vec<GroupId>),
    Founded(GroupId, Vec<Spec>),
    Spare(Spare),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Part {
    pub submitted_ms: u64,
    pub until_ms: u64,
    pub seed: u64,
    /// How many inputs the whole job has.
    pub job_circuits: u32,
    pub job_gates: u64,
    pub circuits: Vec<Entry>,
}

/// A group whose root is saved.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub name: String,
    pub spec: Spec,
    /// That of its root.
    pub cost: Cost,
    pub has_rewrites: bool,
}

/// One cut of a circuit. It was saved after its regions' roots, and they after its picks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    /// The circuit's own group, which stands for the only region before the first round.
    pub home: Entry,
    /// The hash of the round that it was cut from. Rivals share one.
    pub parent: Option<BlobId>,
    /// From 1.
    pub number: u32,
    pub made_ms: u64,
    /// For each region of the parent. One that this round also lists goes on, and its pick means nothing.
    pub picks: Vec<Pick>,
    /// The regions in their order.
    pub part: Part,
    pub plan: Plan,
    pub experience: Vec<u8>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub share: f64,
    pub workers: u32,
    /// `Some(1)` if the circuit began whole and has only moved. Any other's own group has no gates.
    pub regions: Option<u32>,
    pub pause_ms: u64,
    pub ends_ms: Vec<u64>,
}

/// A group with the root of one that was out of reach, and the records that lead to its `best`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Spare {
    pub of: GroupId,
    pub best: Pick,
    pub spec: Spec,
}

impl Wire for Note {}
impl Wire for Listing {}
impl Wire for Announcement {}
impl Wire for Round {}

impl Listing {
    pub fn is_valid(&self) -> bool {
        let distinct = BTreeSet::from_iter(&self.spec.replicas).len();
        distinct == self.spec.replicas.len() && (1..=MAX_REPLICAS).contains(&distinct)
    }
}

/// Whether `store create` made the job. It then has one group, and no announcement.
pub(crate) fn is_bare(job: &str) -> bool {
    job.starts_with("store-")
}

/// What the notes say of one job, tombstones aside.
#[derive(Default)]
pub(crate) struct Job {
    pub groups: Vec<Listing>,
    /// Those of them that are regions, by their circuits' names.
    pub regions: BTreeMap<String, Vec<GroupId>>,
    pub is_announced: bool,
    pub inputs: BTreeSet<String>,
    pub circuits: u32,
    pub gates: u64,
    /// The own group of each circuit that has been sent, by its name.
    pub homes: BTreeMap<String, Entry>,
    /// By their circuits' own groups.
    pub rounds: BTreeMap<GroupId, Vec<Round>>,
    pub spares: Vec<Spare>,
}

impl Job {
    /// Every job of `notes`, by its ID. No group is in two.
    pub fn all_of(notes: &BTreeSet<Vec<u8>>) -> BTreeMap<String, Self> {
        let (mut jobs, mut listed) = (BTreeMap::<String, Self>::new(), BTreeSet::new());
        for note in notes {
            match Note::from_bytes(note) {
                Ok(Note::Listing(it)) if it.is_valid() && listed.insert(it.spec.id) => {
                    jobs.entry(it.job.clone()).or_default().list(it)
                }
                Ok(Note::Announcement(job, bytes)) => {
                    let job = jobs.entry(job).or_default();
                    Announcement::from_bytes(&bytes)
                        .into_iter()
                        .for_each(|it| job.hear(it));
                }
                Ok(_) => {}
                Err(cause) => {
                    tracing::warn!(%cause, "skipping an unreadable entry of the catalogue")
                }
            }
        }
        jobs
    }

    /// Those whose roots are known to have been saved.
    pub fn saved_groups(&self) -> BTreeSet<GroupId> {
        let regions = self
            .rounds
            .values()
            .flatten()
            .flat_map(|it| &it.part.circuits);
        let announced = self.homes.values().chain(regions).map(|it| it.spec.id);
        announced
            .chain(self.spares.iter().map(|it| it.spec.id))
            .collect()
    }

    fn list(&mut self, group: Listing) {
        if let Some((circuit, _)) = group
            .name
            .split_once('/')
            .filter(|(_, end)| *end != "spare")
        {
            self.regions
                .entry(circuit.into())
                .or_default()
                .push(group.spec.id);
        }
        self.groups.push(group);
    }

    fn hear(&mut self, announcement: Announcement) {
        self.is_announced = true;
        match announcement {
            Announcement::Open(part) => {
                (self.circuits, self.gates) = (part.job_circuits, part.job_gates);
                self.homes
                    .extend(part.circuits.into_iter().map(|it| (it.name.clone(), it)));
            }
            Announcement::Round(round) => {
                (self.circuits, self.gates) = (round.part.job_circuits, round.part.job_gates);
                self.homes
                    .insert(round.home.name.clone(), round.home.clone());
                self.rounds
                    .entry(round.home.spec.id)
                    .or_default()
                    .push(*round);
            }
            Announcement::Inputs(names) => self.inputs.extend(names),
            Announcement::Spare(spare) => self.spares.push(spare),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A round as it was first stored.
    const STORED: &str = "\
        0406612e7161736d0101010101010101010101010101010101026e3106080001020202020202020202020202\
        0202020202050101020407030303030303030303030303030303030009000104010a612e7161736d2f322e30\
        0404040404040404040404040404040401026e31060800000000000000f03f40000302040900";

    #[test]
    fn a_stored_round_is_read_and_keeps_its_hash() {
        let byte = |at| u8::from_str_radix(&STORED[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..STORED.len()).step_by(2).map(byte).collect();
        let Ok(Announcement::Round(round)) = Announcement::from_bytes(&bytes) else {
            panic!("it is no round");
        };
        assert_eq!((round.number, round.home.name.as_str()), (2, "a.qasm"));
        assert_eq!(round.picks[0].unwrap().cost, Cost::new(1, 2));
        assert_eq!(round.to_bytes(), bytes[1..]);
    }
}
