//! A job and its circuits.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_store::{BlobId, GroupId};
use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// What a client asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The client draws it, so that a retry makes no second job.
    pub id: String,
    /// For people. Several jobs may share one.
    pub name: Option<String>,
    /// A higher one goes first.
    pub priority: i32,
    /// The time from its submission until every result is to be final.
    pub time_ms: u64,
    /// How long it is kept once it has finished, or `None` until it is deleted.
    pub keep_ms: Option<u64>,
    /// Roughly how many gates all of its circuits have.
    pub gates: u64,
}

/// A job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// What was asked for.
    pub submission: Submission,
    /// In the cluster's time.
    pub submitted_ms: u64,
    /// When it was told to finish early.
    pub stopped_ms: Option<u64>,
    /// When its last circuit finished.
    pub finished_ms: Option<u64>,
    /// How much of the time since then was [skipped](crate::Command::SkipTo), and so does not count for its `keep_ms`.
    pub skipped_ms: u64,
    /// In the order in which the client listed them, and then the pieces of those that are [split](Split).
    pub circuits: Vec<Circuit>,
    /// Each [bare](crate::Kind::Bare) group whose input was confirmed, and each region that was read by its own ID,
    /// with the least cost that a fresh read has shown, if any had a selection. A group that has less has gone back.
    pub attested: BTreeMap<GroupId, Option<Cost>>,
}

impl Job {
    /// The circuits that its client listed.
    pub fn listed(&self) -> &[Circuit] {
        &self.circuits[..self.circuits.partition_point(|it| it.parent.is_none())]
    }

    /// Whether it has a time in which to send the input of a bare group, and none has been attested.
    pub fn awaits_input(&self) -> bool {
        self.circuits.is_empty() && self.submission.time_ms > 0 && self.attested.is_empty()
    }

    /// What clients see of it.
    pub fn without_pieces(mut self) -> Self {
        self.circuits.truncate(self.listed().len());
        self
    }

    /// When every result is due, in the cluster's time.
    pub fn deadline_ms(&self) -> u64 {
        let planned_ms = self.submitted_ms.saturating_add(self.submission.time_ms);
        self.stopped_ms.map_or(planned_ms, |it| it.min(planned_ms))
    }

    /// When the result of one of its circuits is due.
    pub fn deadline_of(&self, circuit: &Circuit) -> u64 {
        self.deadline_ms().min(circuit.due_ms.unwrap_or(u64::MAX))
    }
}

/// Files in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The group that they were saved in.
    pub group: GroupId,
    /// The blob that lists them.
    pub manifest: BlobId,
}

/// A circuit's saved input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// Its text.
    pub files: Stored,
    /// The memory that its owner needs.
    pub owner_bytes: u64,
}

/// A selection of a region, or `None` for its bare root.
pub type Pick = Option<Rank>;

/// A region as a round begins it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// Its group, which holds its root.
    pub group: GroupId,
    /// The cost of that root.
    pub cost: Cost,
    /// Whether the group's notes hold the rewrites that the job starts from. Every worker hears of a few
    /// such regions.
    pub has_rewrites: bool,
}

/// How a round's regions are searched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// When their search pauses for the next round.
    pub until_ms: u64,
    /// How long that should take. If it is long overdue, they are searched again.
    pub pause_ms: u64,
    /// When their search ends for good.
    pub end_ms: u64,
    /// Seeds the search.
    pub seed: u64,
    /// What earlier stewards have learnt about the circuit. Control does not read it.
    pub experience: Vec<u8>,
}

/// New times for the search of a circuit's regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// How many rounds the circuit must have.
    pub rounds: u32,
    /// Rises with each that one owner sends.
    pub number: u64,
    /// As in [`Terms`].
    pub until_ms: u64,
    /// Likewise.
    pub end_ms: u64,
}

/// One cut: some consecutive regions end, and others take their place.
///
/// ```text
/// before   a   b   c   d
///             ╰──┬──╯        old: b and c, each at its pick
/// after    a  e  f  g  d     new: e, f and g
/// ```
///
/// The first round has no old region, and its new ones are the lowered input.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The number of the round whose regions it ends, unless that is the one before it. The input has 0.
    /// The rounds between the two then lead nowhere.
    pub parent: Option<u32>,
    /// The regions that end.
    pub old: Vec<(GroupId, Pick)>,
    /// Those that were cut from them.
    pub new: Vec<Region>,
    /// How those are searched.
    pub terms: Terms,
    /// For the owner's successor. Control does not read it.
    pub note: Vec<u8>,
}

impl Round {
    /// The numbers of those `rounds` that lead to the last, from 1 and in order.
    pub fn way_through(rounds: &[Self]) -> Vec<u32> {
        let (mut way, mut number) = (Vec::new(), rounds.len() as u32);
        while let Some(before) = number.checked_sub(1) {
            way.push(number);
            number = (rounds[before as usize].parent).map_or(before, |it| it.min(before));
        }
        way.reverse();
        way
    }

    /// The regions that there are after `rounds`, in order.
    pub fn regions_after(rounds: &[Self]) -> Vec<&Region> {
        let mut regions = Vec::<&Region>::new();
        for number in Self::way_through(rounds) {
            let Self { old, new, .. } = &rounds[number as usize - 1];
            let is_old = |it: &&Region| old.iter().any(|old| old.0 == it.group);
            let start = regions.iter().position(is_old).unwrap_or(0);
            regions.retain(|it| !is_old(it));
            regions.splice(start..start, new);
        }
        regions
    }
}

/// A checked result that can be written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Best {
    /// Its cost as written.
    pub cost: Cost,
    /// How many of the circuit's rounds lead to it.
    pub rounds: u32,
    /// One for each region that there was after those.
    pub picks: Vec<Pick>,
    /// The steps of its proof, from which a client foresees how long that takes to check.
    pub steps: u64,
}

/// How a huge circuit is searched: in pieces, each with an owner of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// That of its lowered input.
    pub cost: Cost,
    /// How many pieces that is cut into. Later ones are cut from their results.
    pub count: u32,
    /// The place in the job of each piece so far.
    pub places: Vec<u32>,
}

impl Split {
    /// The greatest `count`.
    pub const MAX_COUNT: usize = 1 << 10;
}

/// A piece whose input is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPiece {
    /// How many pieces of its circuit came before it.
    pub number: u32,
    /// Its gates.
    pub input: Input,
    /// When its result is due.
    pub due_ms: u64,
}

/// How a circuit has finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With a result that is no worse than any best that was reported.
    Final(Cost, Stored),
    /// With what survived, since every copy of its best was lost.
    Stale(Cost, Stored),
    /// With none, for this reason.
    Failed(String),
    /// Before there was control. The bytes say how its job's groups lead to a result, which may be stale.
    Imported(Vec<u8>),
    /// Control had lost its job, and no holder knew how it ended. What its groups still have is stale.
    Forgotten,
}

/// A circuit. What it has [promised](Circuit::promised) only falls and its `rounds` only grow, and nothing changes
/// once it has an `ending`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circuit {
    /// The file name of its result.
    pub name: String,
    /// `None` until it is uploaded.
    pub input: Option<Input>,
    /// The node that sees it through.
    pub owner: Option<NodeId>,
    /// Rises with its upload and with each change of its owner.
    pub epoch: u32,
    /// Every cut so far.
    pub rounds: Vec<Round>,
    /// The regions that those lead to, in order.
    pub regions: Vec<GroupId>,
    /// What has been reported.
    pub best: Option<Best>,
    /// The least cost that was reported and then [retracted](crate::Command::Retract).
    pub lost: Option<Cost>,
    /// `None` while it runs.
    pub ending: Option<Ending>,
    /// Its own deadline, if it has been given one.
    pub due_ms: Option<u64>,
    /// What has replaced the times of its regions' [`Terms`] since its last round, after the epoch that said so.
    pub timing: Option<(u32, Timing)>,
    /// Its pieces, if it has those in place of rounds.
    pub split: Option<Split>,
    /// The place of the circuit that it is a piece of.
    pub parent: Option<u32>,
    /// The count of proposals at its last change.
    pub(crate) changed: u64,
}

impl Circuit {
    /// The places of its pieces.
    pub fn pieces(&self) -> &[u32] {
        self.split.as_ref().map_or(&[], |it| &it.places)
    }

    /// The least cost that has ever been reported. No final result is worse.
    pub fn promised(&self) -> Option<Cost> {
        self.best.iter().map(|it| it.cost).chain(self.lost).min()
    }

    /// The cost of its lowered input, once it has a round or is split.
    pub fn first_cost(&self) -> Option<Cost> {
        if let Some(split) = &self.split {
            return Some(split.cost);
        }
        let add = |sum: Cost, it: &Region| {
            Cost::new(
                sum.two_qubit.saturating_add(it.cost.two_qubit),
                sum.gates.saturating_add(it.cost.gates),
            )
        };
        Some(self.rounds.first()?.new.iter().fold(Cost::ZERO, add))
    }

    /// The cost of its result, or else the least that is known.
    pub fn cost(&self) -> Option<Cost> {
        match &self.ending {
            Some(Ending::Final(cost, _) | Ending::Stale(cost, _)) => Some(*cost),
            Some(Ending::Failed(_) | Ending::Imported(_) | Ending::Forgotten) => None,
            None => self.best.as_ref().map(|it| it.cost).or(self.first_cost()),
        }
    }
}
