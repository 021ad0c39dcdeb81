//! What a client says about its job in the catalogue.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_node::{GroupSpec, Job, Listing};
use regraft_store::{GroupId, Wire};
use serde::{Deserialize, Serialize};

pub use crate::part::{Entry, Part};
use crate::round::{Round, RoundId, is_region};

/// One note about a job. Notes are stored, so a new format gets a new variant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Announcement {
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
    /// The client has written stale results of these costs, as searched, for the circuits whose own groups these are.
    Reached(Vec<(GroupId, Cost)>),
    /// `fetch` has called this result fresh, and a better selection may be written dearer.
    Written(WrittenBest),
    /// An earlier form of [`Announcement::Carried`], which is only read.
    Carrying(GroupId),
    /// The client calls these results final once this is saved.
    Final(Vec<FinalResult>),
    /// A reader calls these costs fresh once this is saved, for the circuits whose own groups these are.
    Read(Vec<(GroupId, Cost)>),
    /// This group gets diffs of so much gain from an earlier result, before any note opens it.
    Carried(GroupId, Cost),
    /// `fetch` may go on to note this result as [written](Announcement::Written). Only the job's client heeds it.
    Staged(WrittenBest),
    /// Like [`Announcement::Reached`], for results with carried gain that the nodes have not taken.
    Unsaved(Vec<(GroupId, Cost)>),
}

/// What every later fresh read of a circuit gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalResult {
    /// The circuit's own group.
    pub home: GroupId,
    /// Its best, with the cost as searched.
    pub best: WrittenBest,
    /// The cheapest [`Announcement::Staged`] that came before its groups were closed. No later one counts.
    pub fetched: Option<WrittenBest>,
}

impl Wire for FinalResult {}

/// The selections that a result was written from, and what it came to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenBest {
    /// The file name of the result.
    pub name: String,
    /// The round that they are of, unless they are of the circuit's own group.
    pub round: Option<RoundId>,
    /// The selection of each group that has one.
    pub selections: Vec<(GroupId, Rank)>,
    /// The cost of the written circuit.
    pub cost: Cost,
}

/// A group with the root of another, and with the records that lead to one of its selections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spare {
    /// The group that it stands for.
    pub of: GroupId,
    /// The selection that it leads to.
    pub best: Option<Rank>,
    /// The spare itself.
    pub spec: GroupSpec,
}

impl Wire for Announcement {}

impl Announcement {
    /// Those of `job` that this release can read.
    pub fn of(job: &Job) -> impl Iterator<Item = Self> {
        job.announcements
            .iter()
            .filter_map(|bytes| Self::from_bytes(bytes).ok())
    }
}

/// The own group of each circuit of `job`. A client whose saving fails tries again in a new group of the same
/// name, so that is the one which it has opened, or until then any one.
pub fn homes(job: &Job) -> impl Iterator<Item = &Listing> {
    let own = || job.circuits.iter().filter(|it| !is_region(it));
    let (mut inputs, mut chosen) = (BTreeSet::new(), BTreeMap::new());
    for note in Announcement::of(job) {
        match note {
            Announcement::Inputs(names) => inputs.extend(names),
            Announcement::Open(part) => {
                chosen.extend(part.circuits.into_iter().map(|it| (it.name, it.spec.id)))
            }
            Announcement::Round(round) => _ = chosen.insert(round.home.name, round.home.spec.id),
            _ => {}
        }
    }
    for listing in own().rev().filter(|it| inputs.contains(&it.name)) {
        chosen
            .entry(listing.name.clone())
            .or_insert(listing.spec.id);
    }
    own().filter(move |it| chosen.get(&it.name).is_none_or(|&id| id == it.spec.id))
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Cost;
    use regraft_store::BlobId;

    use super::*;

    /// A round as it was first stored, which every later release must read.
    const STORED: &str = "\
        0406612e7161736d0101010101010101010101010101010101026e3106080001020202020202020202020202\
        0202020202050101020407030303030303030303030303030303030009000104010a612e7161736d2f322e30\
        0404040404040404040404040404040401026e31060800000000000000f03f40000302040900";

    #[test]
    fn a_stored_round_is_read_and_keeps_its_id() {
        let byte = |at| u8::from_str_radix(&STORED[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..STORED.len()).step_by(2).map(byte).collect();
        let Ok(Announcement::Round(round)) = Announcement::from_bytes(&bytes) else {
            panic!("it is no round");
        };
        assert_eq!((round.number, round.home.name.as_str()), (2, "a.qasm"));
        assert_eq!((round.part.end_ms(), round.is_last()), (9, true));
        assert_eq!(round.picks[0].unwrap().cost, Cost::new(1, 2));
        assert_eq!(round.id(), BlobId::of(&bytes[1..]));
    }
}
