//! Tells each node that searches of a few of the open regions, so that no load grows as nodes times
//! circuits. A node hears of a region:
//!
//! - if it holds one of its replicas, or is one of its twelve *wardens*, which see to its first pass;
//! - and otherwise by a lot that never changes, whose chance is [`REACH`] times the region's share of its job's
//!   open gates.
//!
//! With 300 circuits on 400 nodes that is about 35 regions for each. Up to twelve nodes hear of all.

use std::collections::BTreeSet;

use regraft_store::GroupId;
use serde::{Deserialize, Serialize};

use crate::group::Kind;
use crate::ids::{CircuitId, NodeId, Version};
use crate::job::{Circuit, Job, Region, Round, Terms};
use crate::state::State;
use crate::views::Seating;

/// How many nodes are named to see to a region's first pass.
pub const WARDENS: usize = 12;
/// A region can draw this many times the workers that its size would give it.
const REACH: f64 = 32.0;
/// Every node hears of so many of a job's regions that hold rewrites.
const REWRITE_HOLDERS: usize = 8;

/// A region that a node's workers may search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posting {
    /// The group that its round names.
    pub region: GroupId,
    /// Rises whenever a seat in its [`Opening`] moves.
    pub changed: u64,
    /// As in [`Terms`], and up to date.
    pub until_ms: u64,
    /// Likewise.
    pub end_ms: u64,
    /// The node's place among its wardens, if it is one.
    pub warden: Option<u8>,
}

/// All that one node's workers may search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Postings {
    /// The regions. Any other has ended, or is left to other nodes.
    pub regions: Vec<Posting>,
    /// The priorities of the jobs that are being searched, from the lowest.
    pub priorities: Vec<i32>,
    /// The node's place among those that search, and their number.
    pub place: (u32, u32),
    /// Their search threads.
    pub threads: u64,
}

/// What a worker must know of a region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Its circuit.
    pub circuit: CircuitId,
    /// Whether that has other regions now.
    pub has_siblings: bool,
    /// As its round has it.
    pub region: Region,
    /// Likewise, but with its times up to date.
    pub terms: Terms,
    /// Where it is.
    pub seating: Seating,
    /// As in its job's [`Submission`](crate::Submission).
    pub priority: i32,
    /// Likewise.
    pub job_gates: u64,
    /// How many circuits its job has.
    pub job_circuits: u32,
    /// When its job was submitted.
    pub submitted_ms: u64,
}

struct Entry {
    posting: Posting,
    /// The place of its first warden among the searchers.
    first_warden: usize,
    holders: Vec<NodeId>,
    chance: f64,
}

/// See the module. It is derived from one state.
#[derive(Default)]
pub struct Board {
    changed: Option<u64>,
    searchers: Vec<NodeId>,
    threads: u64,
    priorities: BTreeSet<i32>,
    entries: Vec<Entry>,
}

/// The current regions of `circuit`, each with the round that began it.
fn open_regions(circuit: &Circuit) -> impl Iterator<Item = (&Round, &Region)> {
    let current = BTreeSet::from_iter(&circuit.regions);
    let all =
        (circuit.rounds.iter().rev()).flat_map(|round| round.new.iter().map(move |it| (round, it)));
    all.filter(move |(_, it)| current.contains(&it.group))
        .take(circuit.regions.len())
}

/// When the search of a region of `round` pauses, and when it ends.
fn times(job: &Job, circuit: &Circuit, Round { terms, .. }: &Round) -> (u64, u64) {
    let moved = circuit.timing.map(|(_, it)| (it.until_ms, it.end_ms));
    let (until_ms, end_ms) = moved.unwrap_or((terms.until_ms, terms.end_ms));
    (until_ms, end_ms.min(job.deadline_of(circuit)))
}

fn size(region: &Region) -> f64 {
    region.cost.gates.max(1) as f64
}

fn bits(group: GroupId) -> u64 {
    u128::from_le_bytes(group.0) as u64
}

/// From 0 to 1. A group's ID is a hash already.
fn lot(node: NodeId, region: GroupId) -> f64 {
    let mixed = (bits(region) ^ node.shuffled()).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let high = ((mixed ^ mixed >> 31).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32) as u32;
    f64::from(high) / (1u64 << 32) as f64
}

impl Board {
    fn of(state: &State) -> Self {
        let searchers = state.nodes().iter().filter(|(_, it)| it.searches());
        let mut board = Self {
            changed: Some(state.tables.search_changed),
            searchers: searchers.map(|(&id, _)| id).collect(),
            threads: state.threads(),
            ..Self::default()
        };
        for job in state.jobs().values().filter(|it| it.finished_ms.is_none()) {
            board.add(state, job);
        }
        board
    }

    fn add(&mut self, state: &State, job: &Job) {
        let (first, mut open_gates, mut rewrite_holders) = (self.entries.len(), 0.0, 0);
        for circuit in job.circuits.iter().filter(|it| it.ending.is_none()) {
            for (round, region) in open_regions(circuit) {
                let group = &state.groups()[&region.group];
                // That of a postponed circuit is retired.
                if !group.is_searched() {
                    continue;
                }
                let steward =
                    (group.nodes().next()).and_then(|it| self.searchers.binary_search(&it).ok());
                open_gates += size(region);
                rewrite_holders += usize::from(region.has_rewrites);
                let (until_ms, end_ms) = times(job, circuit, round);
                self.priorities.insert(job.submission.priority);
                self.entries.push(Entry {
                    posting: Posting {
                        region: region.group,
                        changed: group
                            .seats
                            .iter()
                            .map(|it| u64::from(it.generation) + 1)
                            .sum(),
                        until_ms,
                        end_ms,
                        warden: None,
                    },
                    first_warden: steward
                        .unwrap_or(bits(region.group) as usize % self.searchers.len().max(1)),
                    holders: group.nodes().collect(),
                    chance: match region.has_rewrites && rewrite_holders <= REWRITE_HOLDERS {
                        true => f64::INFINITY,
                        false => REACH * size(region),
                    },
                });
            }
        }
        // As circuits finish, the others reach further.
        self.entries[first..]
            .iter_mut()
            .for_each(|it| it.chance /= open_gates);
    }

    /// What the workers of `node` may search in `state`, unless that is as it was `since`.
    pub fn postings(
        &mut self,
        state: &State,
        node: NodeId,
        since: Option<Version>,
    ) -> Option<Postings> {
        let (changed, known) = (state.tables.search_changed, state.version().known(since));
        if known > 0 && changed <= known {
            return None;
        }
        if self.changed != Some(changed) {
            *self = Self::of(state);
        }
        let Ok(place) = self.searchers.binary_search(&node) else {
            return Some(Postings::default());
        };
        let count = self.searchers.len();
        let regions = self.entries.iter().filter_map(|it| {
            let rank = place
                .checked_sub(it.first_warden)
                .unwrap_or(place + count - it.first_warden);
            let warden = (rank < WARDENS).then_some(rank as u8);
            (warden.is_some()
                || lot(node, it.posting.region) <= it.chance
                || it.holders.contains(&node))
            .then_some(Posting {
                warden,
                ..it.posting
            })
        });
        Some(Postings {
            regions: regions.collect(),
            priorities: self.priorities.iter().copied().collect(),
            place: (place as u32, count as u32),
            threads: self.threads,
        })
    }
}

impl State {
    /// What a worker must know of a [posted](Posting) `region`, unless it has ended.
    pub fn opening(&self, region: GroupId) -> Option<Opening> {
        let group = self.groups().get(&region).filter(|it| it.is_searched())?;
        let Kind::Region(place) = group.kind else {
            return None;
        };
        let (id, job) = (
            CircuitId {
                job: group.job,
                place,
            },
            self.jobs().get(&group.job)?,
        );
        let circuit = self.circuit(id).ok().filter(|it| it.ending.is_none())?;
        let (round, region) = open_regions(circuit).find(|(_, it)| it.group == region)?;
        let (until_ms, end_ms) = times(job, circuit, round);
        Some(Opening {
            circuit: id,
            has_siblings: circuit.regions.len() > 1,
            region: *region,
            terms: Terms {
                until_ms,
                end_ms,
                ..round.terms.clone()
            },
            seating: self.seating(region.group)?,
            priority: job.submission.priority,
            job_gates: job.submission.gates,
            job_circuits: job.circuits.len() as u32,
            submitted_ms: job.submitted_ms,
        })
    }
}
