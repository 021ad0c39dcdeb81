//! What workers and clients ask of a circuit's steward, and what it answers.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_diff::{DiffId, Tile};
use regraft_search::{Effort, Harvest, Stages};
use regraft_store::{Batch, Wire};
use serde::{Deserialize, Serialize};

use crate::report::GainCounts;
use crate::steward::Rate;

/// The name under which a node's status counts its search threads.
pub(crate) const WORKERS_READING: &str = "workers";

/// Names a lease. No two stewards, and no two starts of one, use the same names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseName {
    /// The steward that granted it.
    pub steward: u64,
    /// How many it had granted before.
    pub number: u64,
}

/// A place in one steward's feed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FeedCursor {
    /// The steward.
    pub steward: u64,
    /// How much of its feed has been read.
    pub position: u64,
}

/// A request to a steward.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Answered by [`Answer::Grant`], or by [`Answer::Quote`] if there is no room yet.
    Lease(LeaseAsk),
    /// Answered by [`Answer::Pass`].
    Pass(Passage),
    /// Answered by [`Answer::Quote`]. Sent once the diffs that it speaks of are saved.
    Progress(Vec<Progress>),
    /// Answered by [`Answer::Quote`].
    Quote,
    /// Answered by [`Answer::Tally`], by any replica's steward.
    Tally,
    /// Answered by [`Answer::Quote`]. The lease's holder is still searching its tile, or saving.
    Keep(LeaseName),
    /// Answered by [`Answer::Quote`]. A worker has failed on this circuit, for this reason.
    Fault(String),
}

/// Asks for a tile.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseAsk {
    /// Tells this worker from the others.
    pub worker: u64,
    /// The lease that the worker holds on this circuit, and the cost of its tile by now.
    pub held: Option<(LeaseName, Cost)>,
    /// Whether it has nothing at all to search, and would take a [standby](Grant::is_standby).
    pub wants_standby: bool,
    /// How many workers are likely to come, for a steward that has not met them yet.
    pub expected_workers: u32,
    /// The time until the circuit's search ends.
    pub left_ms: u64,
    /// How much of the feed the worker's process has read. With no cluster it has no use for any.
    pub feed: Option<FeedCursor>,
}

/// Asks whether a large batch may be saved now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Passage {
    /// As in [`LeaseAsk`].
    pub worker: u64,
    /// The batch's last diff.
    pub last: DiffId,
    /// What it takes to check and weigh the batch, in small diffs.
    pub load: u32,
}

/// What a worker has done under a lease since its last report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The lease.
    pub lease: LeaseName,
    /// Whether the tile is given back.
    pub released: bool,
    /// Whether nothing is left to try in the tile.
    pub exhausted: bool,
    /// How hard the search now has to try, if there has been any search.
    pub effort: Option<Effort>,
    /// The worker's name.
    pub worker: String,
    /// Its counts.
    pub work: Work,
}

/// The work of one worker on one circuit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// When it began, in milliseconds after the job was submitted.
    pub began_ms: u64,
    /// The processor time spent searching.
    pub search_s: f64,
    /// Diffs published.
    pub diffs: u64,
    /// Diffs folded into their parents before that.
    pub folded: u64,
    /// Diffs that placed a known rewrite.
    pub reused: u64,
    /// What each stage has cost and gained.
    pub stages: Stages,
    /// A few of the diffs, by which a client tells whether the worker has a part in the result.
    pub samples: Vec<DiffId>,
}

impl Work {
    const MAX_SAMPLES: usize = 4;

    /// The work behind one harvest.
    pub fn of(harvest: &Harvest, search_s: f64) -> Self {
        Self {
            began_ms: 0,
            search_s,
            diffs: harvest.diffs.len() as u64,
            folded: harvest.folded,
            reused: harvest.reused,
            stages: harvest.stages.clone(),
            samples: harvest
                .diffs
                .last()
                .map(|placed| placed.id)
                .into_iter()
                .collect(),
        }
    }

    /// Adds later work.
    pub fn add(&mut self, later: &Self) {
        self.search_s += later.search_s;
        self.diffs += later.diffs;
        self.folded += later.folded;
        self.reused += later.reused;
        self.stages.add(&later.stages);
        self.samples.extend(&later.samples);
        self.samples
            .drain(..self.samples.len().saturating_sub(Self::MAX_SAMPLES));
    }
}

/// A steward's reply.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// A lease.
    Grant(Box<Grant>),
    /// Whether the batch may be saved now.
    Pass(Verdict),
    /// How the circuit is doing, unless this steward has never extracted it.
    Quote(Option<Quote>),
    /// What the steward has counted.
    Tally(Tally),
    /// This replica is not extracting: an earlier one is alive, or it does not hold the root yet.
    Elsewhere,
}

/// What a steward says of a [`Passage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// Save it now.
    Go,
    /// Ask again later.
    Wait {
        /// As in [`Grant::is_behind`].
        is_behind: bool,
    },
}

/// A lease on a tile. It is a hint: safety never rests on it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The lease.
    pub lease: LeaseName,
    /// The tile, or `None` if the worker should go on with the one that it holds.
    pub tile: Option<Tile>,
    /// Whether the tile is the whole circuit.
    pub whole: bool,
    /// Whether the worker must wait for a store that is working off a backlog. One that saves
    /// nothing at all may be in a partition, and is no reason to rest.
    pub is_behind: bool,
    /// How long to search before publishing.
    pub lease_ms: u64,
    /// The most diffs to publish.
    pub credits: u32,
    /// How hard earlier leases had to try.
    pub effort: Effort,
    /// Saved rewrites that the worker's process has not been sent.
    pub feed: Batch,
    /// Where the feed goes on.
    pub feed_end: FeedCursor,
    /// How the circuit is doing.
    pub quote: Quote,
}

impl Grant {
    /// Whether the worker should give its tile back now, and then ask as one that has none.
    pub fn is_recall(&self) -> bool {
        self.tile.is_none() && self.lease_ms == 0
    }

    /// Whether there was no room, and the tile is only a piece of someone else's. A worker searches
    /// that if its wait grows long, as in a partition. It publishes nothing, but remembers its wins
    /// and places them in later tiles.
    pub fn is_standby(&self) -> bool {
        self.tile.is_some() && self.lease_ms == 0
    }
}

/// How a circuit is doing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Quote {
    /// What search has lately been worth here.
    pub rate: Rate,
    /// The cost of the extractor's graph, which a saved selection will soon match.
    pub cost: Cost,
    /// How many workers hold a lease.
    pub workers: u32,
    /// How many workers the latest lease was cut for.
    pub crowd: u32,
    /// How many tiles are waiting for their last diffs.
    pub handovers: u32,
    /// Whether nothing is left to try.
    pub exhausted: bool,
    /// Whether any search has been reported.
    pub is_searched: bool,
}

/// What one steward has counted since its node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The work of each worker.
    pub workers: BTreeMap<String, Work>,
    /// Where the gain of the saved diffs went.
    pub gain: GainCounts,
    /// The last failure of the steward, or of a worker on its circuit.
    pub fault: Option<String>,
}

impl Tally {
    /// Adds a worker's report.
    pub fn count(&mut self, progress: &Progress) {
        let first = || Work {
            began_ms: progress.work.began_ms,
            ..Work::default()
        };
        let work = self.workers.entry(progress.worker.clone());
        work.or_insert_with(first).add(&progress.work);
    }
}

impl Wire for Ask {}
impl Wire for Answer {}
