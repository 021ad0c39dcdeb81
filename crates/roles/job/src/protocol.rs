//! What workers, clients and other replicas ask of a circuit's steward, and what it answers.

mod counts;
mod term;

use regraft_circuit::Cost;
use regraft_diff::{DiffId, GateId, Tile};
use regraft_node::{Bytes, Holdings, NodeName};
use regraft_search::Effort;
use regraft_store::protocol::Vector;
use regraft_store::{Batch, Wire};
use serde::{Deserialize, Serialize};

pub use self::counts::{Experience, GainCounts, Quote, Rate, Tally, Work};
pub use self::term::Term;

/// The name under which a node's status counts its search threads.
pub const WORKERS_READING: &str = "workers";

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

/// A request to one of a circuit's replicas. All but the first are answered while a steward is busy.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    /// For the steward's own turn.
    Call(Call),
    /// Answered by [`Answer::Quote`].
    Quote,
    /// Answered by [`Answer::Tally`], by any replica.
    Tally,
    /// Answered by [`Answer::Done`]. A worker has failed on this circuit, for this reason.
    Fault(String),
    /// Answered by [`Answer::Elsewhere`], by any replica.
    Who {
        /// The term whose steward has left the asker waiting, if it needs one to go on.
        overdue: Option<Term>,
    },
    /// Answered by [`Answer::Vitals`], by any node.
    Vitals,
    /// Answered by [`Answer::Unreached`], by any node.
    Unreached,
    /// Answered by [`Answer::Weighing`], by any replica that has caught up.
    Weighing,
    /// Answered like a [`Call::Probe`] for the diffs of these saved entries.
    Probe(Vector),
    /// Answered by [`Answer::Done`], by any replica. The search is over and its steward is silent, so this one is
    /// to weigh the saved diffs as well, with no term of its own.
    Weigh,
    /// An encoded request for the replica in this seat, which the asker cannot reach. Any replica passes it on, or
    /// else answers [`Answer::Elsewhere`].
    Through(u8, Bytes),
    /// Answered like [`Ask::Weighing`]. A reader waits, so a steward is to review the saved diffs though others still come.
    Review,
}

/// How far extraction has come with a group's diffs, as one replica knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weighing {
    /// The replica's entries.
    pub holdings: Holdings,
    /// How many of the first, in its own order, a steward has weighed, with all that came of them saved.
    pub weighed: u64,
    /// Likewise, with no review of them to come.
    pub reviewed: u64,
    /// Whether the replica's steward is in office.
    pub leads: bool,
    /// Whether an earlier release has closed the group.
    pub is_closed: bool,
}

/// A request that a [`Steward`](crate::Steward) answers. One that names a lease of an earlier
/// steward may be answered by [`Answer::Unclaimed`] instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Answered by [`Answer::Offer`].
    Lease(Box<LeaseAsk>),
    /// Reports, before the diffs that they speak of are saved. Answered by [`Answer::Admission`].
    Publish(Vec<Progress>, Option<Shipment>),
    /// Answered by [`Answer::Done`] or [`Answer::Revoked`].
    Beat(Beat),
    /// Answered by [`Answer::Done`].
    Claim(Claim),
    /// Answered by [`Answer::Feed`].
    Feed(FeedCursor),
    /// Answered by [`Answer::Ballast`] in its turn among requests for tiles, once so many saved
    /// `diffs` have been weighed and what came of them is saved.
    Probe {
        /// How many of the first, in the order of the steward's replica.
        diffs: u64,
    },
    /// Answered by [`Answer::Sample`].
    Sample,
}

/// Asks for a tile.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseAsk {
    /// Tells this worker from the others.
    pub worker: u64,
    /// The lease that the worker holds on this circuit, and the cost of its tile by now.
    pub held: Option<(LeaseName, Cost)>,
    /// Whether it has nothing at all to search, and would take a [`Grant::Standby`].
    pub wants_standby: bool,
    /// Whether it would rather wait a turn for room than look elsewhere.
    pub would_wait: bool,
    /// Whether some of its harvests of this circuit are still on their way.
    pub has_unsaved: bool,
    /// The share of a core that its search has lately had, if that is known.
    pub core_share: Option<f32>,
    /// The largest tile that its node has the memory for, if that is less than the circuit.
    pub max_gates: Option<usize>,
    /// The steward that its process last heard from.
    pub last_steward: Option<u64>,
    /// How many workers are likely to come, for a steward that has not met them yet.
    pub expected_workers: u32,
    /// What search has learnt about these gates in another group.
    pub experience: Option<Experience>,
    /// The time until the circuit's search ends.
    pub left_ms: u64,
    /// The job's whole time for search, over all rounds.
    pub job_ms: u64,
    /// How much of the feed the worker's process has read. With no cluster it has no use for any.
    pub feed: Option<FeedCursor>,
}

/// A batch that waits to be saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipment {
    /// As in [`LeaseAsk`].
    pub worker: u64,
    /// The batch's last diff.
    pub last: DiffId,
    /// What it takes to check and weigh the batch, in steps of proof.
    pub load: u32,
    /// The two-qubit gates that its harvests remove for each thousand of their load.
    pub density: f32,
    /// How long it has waited already.
    pub waited_ms: u64,
}

/// What a worker has done under a lease since its last report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The lease.
    pub lease: LeaseName,
    /// The last diff that was found. The tile is not free until the extractor has it.
    pub last_diff: Option<DiffId>,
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

/// Says that the holder of a lease is still searching its tile, or saving.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    /// The lease.
    pub lease: LeaseName,
    /// During the tile's first pass, the share of a core that it has had.
    pub core_share: Option<f32>,
}

/// Tells a new steward of a lease that an earlier one granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// The lease.
    pub lease: LeaseName,
    /// As in [`LeaseAsk`].
    pub worker: u64,
    /// Its terms.
    pub terms: LeaseTerms,
    /// The gates of the tile, and all that have been made in it, as in [`Claim::pack`].
    pub gates: Vec<(DiffId, Vec<u32>)>,
}

impl Claim {
    /// Lists `gates` by the diff that made them.
    pub fn pack(mut gates: Vec<GateId>) -> Vec<(DiffId, Vec<u32>)> {
        gates.sort_unstable();
        let indexes = |made: &[GateId]| made.iter().map(|gate| gate.index).collect();
        let makers = gates.chunk_by(|a, b| a.diff == b.diff);
        makers.map(|made| (made[0].diff, indexes(made))).collect()
    }

    /// The gates, one by one.
    pub fn gates(&self) -> impl Iterator<Item = GateId> {
        let makers = self.gates.iter();
        makers.flat_map(|&(diff, ref made)| made.iter().map(move |&index| GateId { diff, index }))
    }
}

/// A reply.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// What to search.
    Offer(Box<Offer>),
    /// Whether the batch may be saved now. If not, ask again at once.
    Admission(bool, Option<Quote>),
    /// How the circuit is doing, unless this steward has never extracted it.
    Quote(Option<Quote>),
    /// What the replica's steward has counted.
    Tally(Box<Tally>),
    /// Saved rewrites.
    Feed(FeedPage),
    /// The request is carried out.
    Done,
    /// Another worker has been given the tile. Nothing more is to be published from it.
    Revoked,
    /// Send a [`Claim`] for this lease, and then ask again.
    Unclaimed(LeaseName),
    /// About as many bytes as a small tile, to try the link.
    Ballast(Bytes),
    /// Takes its place for a [probe](Call::Probe) whose diffs are yet to be reviewed.
    Unreviewed(Bytes),
    /// How the node is doing, and as much as [`Answer::Ballast`].
    Vitals(Vitals, Bytes),
    /// The nodes that were down when this one last tried them.
    Unreached(Vec<NodeName>),
    /// The latest term that the replica knows of.
    Elsewhere(Term),
    /// How far extraction has come.
    Weighing(Weighing),
    /// To a [probe](Call::Probe): the steward's node lacks the memory for its work.
    Crowded {
        /// What an extractor and that work would take.
        bytes: u64,
        /// Whether only the review is left to do.
        has_weighed: bool,
    },
    /// A small tile from anywhere, under no lease.
    Sample(Box<Tile>),
}

/// The reading of a node's lag, in seconds.
pub const LAG_READING: &str = "lag_seconds";

/// What a node has just measured of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vitals {
    /// The share of a core that it has spent on all but search.
    pub share: f32,
    /// For how long its work waits for a core, and then for its disk.
    pub lag_ms: u64,
}

const BALLAST: Bytes = Bytes::from_static(&[0; 48 << 10]);

impl Answer {
    /// Whether it shows a steward that [is cut off](Quote::is_cut_off).
    pub fn is_cut_off(&self) -> bool {
        match self {
            Self::Offer(offer) => offer.quote.is_cut_off,
            Self::Admission(_, quote) | Self::Quote(quote) => quote.is_some_and(|it| it.is_cut_off),
            _ => false,
        }
    }

    /// The answer with `vitals`, which measures the link too.
    pub fn with_vitals(vitals: Vitals) -> Self {
        Self::Vitals(vitals, BALLAST)
    }

    /// The answer to a probe.
    pub fn to_probe(is_reviewed: bool) -> Self {
        match is_reviewed {
            true => Self::Ballast(BALLAST),
            false => Self::Unreviewed(BALLAST),
        }
    }
}

/// The answer to a [`LeaseAsk`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// What the worker is to do.
    pub grant: Grant,
    /// Whether to leave out the methods with long proofs, which the store has no time for.
    pub is_frugal: bool,
    /// Saved rewrites that the worker's process has not been sent.
    pub feed: Option<FeedPage>,
    /// How the circuit is doing.
    pub quote: Quote,
}

/// A lease is a hint: safety never rests on it.
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a grant is made once and sent")]
pub enum Grant {
    /// Search this tile, and give back any other.
    New {
        /// The lease.
        lease: LeaseName,
        /// The tile.
        tile: Tile,
        /// Its terms.
        terms: LeaseTerms,
        /// How hard earlier leases had to try.
        effort: Effort,
    },
    /// Go on with the tile that is held.
    Extend {
        /// For how long.
        search_ms: u64,
    },
    /// Give the tile back now, and then ask as one that has none.
    Recall,
    /// There is no room, and this is a piece of someone else's tile. A worker searches it if its wait
    /// grows long, as in a partition. It publishes nothing, but places its wins in later tiles.
    Standby {
        /// The piece.
        tile: Tile,
    },
    /// There is no room.
    Wait,
}

/// The terms of a lease.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeaseTerms {
    /// How long to search before asking again.
    pub search_ms: u64,
    /// How long the worker may take instead to finish the tile's first pass.
    pub first_pass_ms: u64,
    /// The longest that it may stay silent.
    pub beat_ms: u64,
    /// Whether the tile is the whole circuit.
    pub is_whole: bool,
    /// Whether nobody has searched its gates.
    pub is_fresh: bool,
}

/// A part of a steward's feed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FeedPage {
    /// The rewrites.
    pub rewrites: Batch,
    /// Where the feed goes on.
    pub end: FeedCursor,
}

impl Wire for Experience {}
impl Wire for Ask {}
impl Wire for Answer {}
