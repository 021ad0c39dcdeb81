//! The notes of a group of files, and what any set of them says.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_control::{Circuit, Ending, Input, JobKey, NewPiece, Round, Split, Stored};
use regraft_node::NodeName;
use regraft_store::{BlobId, Wire};
use serde::{Deserialize, Serialize};

/// One note. All but the first and [`Note::Terms`] are of the circuit at a place in the job's list. Notes are stored, so a
/// new format gets a new variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// What the group is for.
    Serves(Serves),
    /// Its input is saved.
    Input(u32, Stored),
    /// It has this owner, which may be [asked](super::ResultRequest) for its best so far.
    Owner(u32, OwnerAddress),
    /// An owner, or a client in its place, has saved a checked result.
    Result(u32, SavedResult),
    /// Control has accepted this ending.
    Finish(u32, Ending),
    /// An owner begins or ends a step in which it might run its node out of memory.
    Working {
        /// That of its circuit.
        place: u32,
        /// Its epoch.
        epoch: u32,
        /// Counts its notes from 1, so an odd one begins a step.
        mark: u32,
        /// In the cluster's time.
        at_ms: u64,
    },
    /// By each of these milliseconds of its job, so many two-qubit gates had gone.
    Gains(u32, Vec<(u64, i64)>),
    /// Control has accepted this round, which has this number from 1. Its terms are left out.
    Round(u32, u32, Round),
    /// It is searched in pieces, and control has these so far.
    Split(u32, Split),
    /// An owner is about to commit a round.
    Draft(u32, Box<Draft>),
    /// The job has this name, and is kept for so many milliseconds once it has finished.
    Terms(Option<String>, Option<u64>),
    /// It is searched in pieces, and its owner is about to report so many two-qubit gates.
    Reported(u32, i64),
    /// Its owner is about to add a piece.
    Piece(u32, Box<PieceDraft>),
}

impl Wire for Note {}

/// All that it takes to [reinstate](regraft_control::Command::Reinstate) a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// The manifest of its circuit's input. A piece that is added again may get another place.
    pub input: BlobId,
    /// Its owner's [count of recoveries](regraft_control::Brief::recoveries), and epoch.
    pub author: (u32, u32),
    /// From 1.
    pub number: u32,
    /// Its terms have no experience.
    pub round: Round,
    /// One for each of its new regions.
    pub groups: Vec<DraftedGroup>,
}

/// All that it takes to [reinstate](regraft_control::Command::ReinstatePiece) a piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceDraft {
    /// As in a [`Draft`].
    pub author: (u32, u32),
    /// What its circuit costs once lowered, and into how many first pieces that is cut.
    pub split: (Cost, u32),
    /// As control gets it.
    pub piece: NewPiece,
    /// That of its input.
    pub group: DraftedGroup,
    /// The number and the ending of each piece from whose result it is cut.
    pub sources: Vec<(u32, Ending)>,
}

/// A group, as it was placed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftedGroup {
    /// For people.
    pub name: String,
    /// What one replica takes.
    pub bytes: u64,
    /// The node in each seat.
    pub replicas: Vec<NodeName>,
}

/// The job and the circuits of a group of files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serves {
    /// The job's ID.
    pub job: String,
    /// What control calls it.
    pub key: JobKey,
    /// How many circuits it has in all its groups.
    pub circuits: u32,
    /// The place and the name of each that is here.
    pub names: Vec<(u32, String)>,
}

/// Where an owner runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerAddress {
    /// Its epoch.
    pub epoch: u32,
    /// Its node.
    pub node: NodeName,
    /// `HOST:PORT`.
    pub address: String,
}

/// A result that may or may not be final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedResult {
    /// Its cost as written.
    pub cost: Cost,
    /// Whether its search has ended, so that it only waits for control to accept it.
    pub is_last: bool,
    /// Its manifest.
    pub files: Stored,
}

/// What notes say of one circuit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CircuitNotes {
    /// The file name of its result.
    pub name: Option<String>,
    /// Its input's manifest.
    pub input: Option<Stored>,
    /// Its latest owner.
    pub owner: Option<OwnerAddress>,
    /// The cheapest result.
    pub best: Option<SavedResult>,
    /// The cheapest of those whose search has ended.
    pub last: Option<SavedResult>,
    /// How it has finished.
    pub ending: Option<Ending>,
    /// Some of its rounds by their numbers, if it is cut.
    pub rounds: BTreeMap<u32, Round>,
    /// Its pieces, if it has those. Each has notes of its own, by its place.
    pub split: Option<Split>,
}

impl CircuitNotes {
    /// Its rounds, up to the first that has no note.
    pub fn first_rounds(&self) -> Vec<Round> {
        (1..)
            .map_while(|it| self.rounds.get(&it).cloned())
            .collect()
    }

    /// What control had of it, but for its owner and its reported best.
    pub fn to_circuit(&self) -> Circuit {
        let (mut circuit, owner_bytes) = (Circuit::default(), 0);
        circuit.name = self.name.clone().unwrap_or_default();
        circuit.input = self.input.map(|files| Input { files, owner_bytes });
        (circuit.rounds, circuit.ending) = (self.first_rounds(), self.ending.clone());
        circuit
    }
}

/// What the notes of any groups of one job say. It does not depend on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// What control calls the job, and how many circuits that has.
    pub job: Option<(JobKey, u32)>,
    /// The job's name and how long it is kept, if it was given either.
    pub terms: Option<(Option<String>, Option<u64>)>,
    /// By their places.
    pub circuits: BTreeMap<u32, CircuitNotes>,
}

/// Keeps the one with the least `key`.
fn keep_least<T, K: Ord>(slot: &mut Option<T>, new: T, key: impl Fn(&T) -> K) {
    if slot.as_ref().is_none_or(|old| key(&new) < key(old)) {
        *slot = Some(new);
    }
}

impl Notes {
    /// Takes one more note into account.
    pub fn add(&mut self, note: Note) {
        let order = |it: &Stored| (it.manifest, it.group);
        match note {
            Note::Serves(serves) => {
                keep_least(&mut self.job, (serves.key, serves.circuits), |&it| it);
                for (place, name) in serves.names {
                    keep_least(&mut self.at(place).name, name, String::clone);
                }
            }
            Note::Terms(name, keep_ms) => {
                keep_least(&mut self.terms, (name, keep_ms), Clone::clone)
            }
            Note::Working { .. }
            | Note::Gains(..)
            | Note::Draft(..)
            | Note::Reported(..)
            | Note::Piece(..) => {}
            // There are two of a number only if control has been restored.
            Note::Round(place, number, round) => {
                let rounds = &mut self.at(place).rounds;
                let mut kept = rounds.remove(&number);
                keep_least(&mut kept, round, |it| {
                    Note::Round(place, number, it.clone()).to_bytes()
                });
                rounds.extend(kept.map(|it| (number, it)));
            }
            Note::Split(place, split) => keep_least(&mut self.at(place).split, split, |it| {
                let bytes = Note::Split(place, it.clone()).to_bytes();
                (Reverse(it.places.len()), bytes)
            }),
            Note::Input(place, files) => keep_least(&mut self.at(place).input, files, order),
            Note::Owner(place, owner) => keep_least(&mut self.at(place).owner, owner, |it| {
                (Reverse(it.epoch), it.node.to_string(), it.address.clone())
            }),
            Note::Result(place, result) => {
                let key = |it: &SavedResult| (it.cost, !it.is_last, order(&it.files));
                keep_least(&mut self.at(place).best, result, key);
                if result.is_last {
                    keep_least(&mut self.at(place).last, result, key);
                }
            }
            // There are two only if control has been restored, and has decided again.
            Note::Finish(place, ending) => keep_least(&mut self.at(place).ending, ending, |it| {
                let rank = match it {
                    Ending::Final(cost, _) => (0, *cost),
                    Ending::Stale(cost, _) => (1, *cost),
                    Ending::Failed(_) | Ending::Imported(_) | Ending::Forgotten => (2, Cost::ZERO),
                };
                (rank, Note::Finish(place, it.clone()).to_bytes())
            }),
        }
    }

    /// All of the job's circuits, for a control that has lost them.
    pub fn into_circuits(mut self) -> Vec<Circuit> {
        let circuit = |place| {
            let mut circuit = (self.circuits.remove(&place).unwrap_or_default()).to_circuit();
            circuit.rounds.clear();
            circuit.ending.get_or_insert(Ending::Forgotten);
            circuit
        };
        (0..self.job.map_or(0, |it| it.1)).map(circuit).collect()
    }

    fn at(&mut self, place: u32) -> &mut CircuitNotes {
        self.circuits.entry(place).or_default()
    }
}

impl Extend<Note> for Notes {
    fn extend<I: IntoIterator<Item = Note>>(&mut self, notes: I) {
        notes.into_iter().for_each(|note| self.add(note));
    }
}

impl FromIterator<Note> for Notes {
    fn from_iter<I: IntoIterator<Item = Note>>(notes: I) -> Self {
        let mut all = Self::default();
        all.extend(notes);
        all
    }
}
