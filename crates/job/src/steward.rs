//! A circuit's steward: it extracts, hands out tiles and says what search is worth.
//!
//! There is one beside each replica, and the first live one works. Two at once waste a little time
//! and break nothing. It has no clock and no socket, and nothing that it holds needs saving.

mod arrivals;
mod extraction;
mod feed;
mod leases;
mod news;
mod payoff;
mod terms;
mod turnstile;

use regraft_circuit::Cost;
use regraft_diff::{Selection, SelectionId};
use regraft_search::Effort;
use regraft_store::{Batch, Record};

use self::arrivals::Arrivals;
use self::extraction::Extraction;
use self::feed::Feed;
pub(crate) use self::leases::GRACE_MS;
use self::leases::Leases;
pub use self::news::{Lender, News, Reading};
use self::payoff::Payoff;
pub use self::payoff::Rate;
use self::terms::{MIN_TILE_GATES, Terms};
pub(crate) use self::terms::{MS_PER_WORKER, TRIES_PER_MS, race_tries};
pub(crate) use self::turnstile::LEAST_WINDOW;
use self::turnstile::Turnstile;
use crate::protocol::{FeedCursor, Grant, LeaseAsk, LeaseName, Passage, Progress, Quote, Verdict};
use crate::report::GainCounts;

/// An extractor that nobody has needed for this long gives its memory back.
const IDLE_MS: u64 = 60_000;
/// How many times [`MS_PER_WORKER`] room is kept for each worker that is expected.
const GATHERING_TURNS: u64 = 2;

/// See the module. Feed it [`News`], save what it proposes, and pass it workers' requests.
pub struct Steward {
    name: u64,
    extraction: Option<Extraction>,
    read_diffs: u32,
    last_needed_ms: u64,
    arrivals: Arrivals,
    leases: Leases,
    turnstile: Turnstile,
    granted: u64,
    first_asked_ms: Option<u64>,
    /// How many workers the latest lease was cut for.
    crowd: usize,
    feed: Feed,
    effort: Effort,
    payoff: Option<Payoff>,
    cost: Cost,
    /// The gates of the tiles that have been exhausted since the cost last fell, and how many it takes.
    exhausted_gates: (usize, usize),
    /// What the extractors before the present one have counted.
    earlier_gain: GainCounts,
}

impl Steward {
    /// `name` must differ from that of every other steward of the circuit. It also seeds the cuts.
    pub fn new(name: u64) -> Self {
        Self {
            name,
            extraction: None,
            read_diffs: 0,
            last_needed_ms: 0,
            arrivals: Arrivals::default(),
            leases: Leases::default(),
            turnstile: Turnstile::default(),
            granted: 0,
            first_asked_ms: None,
            crowd: 0,
            feed: Feed::default(),
            effort: Effort::default(),
            payoff: None,
            cost: Cost::default(),
            exhausted_gates: (0, 0),
            earlier_gain: GainCounts::default(),
        }
    }

    /// What to ask the replica for. With `wanted`, an extractor starts even if no diff is new.
    pub fn reading(&self, wanted: bool) -> Reading {
        let record = self.extraction.as_ref().map(|extraction| extraction.record);
        Reading {
            diffs: self.read_diffs,
            record,
            wanted,
        }
    }

    /// Weighs newly saved diffs.
    pub fn absorb(&mut self, news: News, now_ms: u64) {
        if let Some(start) = news.start {
            self.rest();
            self.extraction = Some(Extraction::new(start, self.name.wrapping_add(self.granted)));
        }
        let Some(Extraction { extractor, .. }) = &mut self.extraction else {
            return;
        };
        self.payoff
            .get_or_insert_with(|| Payoff::new(extractor.cost()));
        for placed in &news.diffs {
            self.feed.count(&placed.rewrite);
            self.arrivals.note(placed.id, now_ms);
        }
        extractor.offer_all(news.diffs);
        self.read_diffs = news.read;
        self.last_needed_ms = now_ms;
        self.note_cost();
    }

    fn note_cost(&mut self) {
        if let Some(Extraction { extractor, .. }) = &self.extraction {
            if extractor.cost() != self.cost {
                self.exhausted_gates.0 = 0;
            }
            self.cost = extractor.cost();
            if let Some(payoff) = &mut self.payoff {
                payoff.reach(self.cost);
            }
            // Cuts move, so it takes two rounds of tiles to have tried the seams as well.
            self.exhausted_gates.1 = 2 * extractor.gate_count();
        }
    }

    /// Lets leases lapse, and returns a selection if it is time for one. Save it, then call
    /// [`Steward::settle`]; no other is proposed until then.
    pub fn propose(&mut self, now_ms: u64) -> Option<Selection> {
        let extraction = self.extraction.as_mut()?;
        self.leases
            .settle(&self.arrivals, now_ms, &mut extraction.extractor);
        let selection = extraction.propose(now_ms);
        let busy = extraction.saving || !self.leases.is_empty();
        self.note_cost();
        if !busy && now_ms > self.last_needed_ms + IDLE_MS {
            self.rest();
        }
        selection
    }

    /// Like [`Steward::propose`], but at once.
    pub fn select(&mut self) -> Option<Selection> {
        let selection = self.extraction.as_mut()?.select();
        self.note_cost();
        selection
    }

    /// When [`Steward::propose`] will next have a selection, if the extractor is ahead of the last.
    pub fn next_selection_ms(&self) -> Option<u64> {
        self.extraction.as_ref()?.next_selection_ms()
    }

    /// Says whether a proposed selection was saved. If not, extraction starts again from the best.
    pub fn settle(&mut self, selection: SelectionId, saved: bool) {
        let current =
            |extraction: &&mut Extraction| extraction.head.is_some_and(|head| head.id == selection);
        if let Some(extraction) = self.extraction.as_mut().filter(current) {
            extraction.saving = false;
            if !saved {
                self.rest();
                self.read_diffs = 0;
            }
        }
    }

    /// Whether the steward holds an extractor.
    pub fn is_working(&self) -> bool {
        self.extraction.is_some()
    }

    /// Drops the extractor, and with it every lease.
    pub fn rest(&mut self) {
        self.earlier_gain = self.gain();
        self.extraction = None;
        (self.arrivals, self.leases, self.turnstile) = Default::default();
        self.feed.clear();
    }

    /// Grants a lease or a standby, unless there is no extractor, or no room yet.
    pub fn lease(&mut self, ask: &LeaseAsk, now_ms: u64) -> Option<Grant> {
        let spent_s = self.payoff.as_ref()?.spent_s();
        // A crowd takes a while to arrive.
        let gathered_ms = *self.first_asked_ms.get_or_insert(now_ms)
            + GATHERING_TURNS * MS_PER_WORKER * u64::from(ask.expected_workers);
        let expected = if spent_s == 0.0 || now_ms < gathered_ms {
            ask.expected_workers as usize
        } else {
            0
        };
        let is_flooded = self.turnstile.has_queue(now_ms);
        let demand = self.leases.demand(ask, expected, is_flooded, now_ms);
        self.crowd = demand.workers;
        let extraction = self.extraction.as_mut()?;
        (self.leases).settle(&self.arrivals, now_ms, &mut extraction.extractor);
        let (wants, extractor) = (extraction.wants(), &mut extraction.extractor);
        let terms = Terms::new(
            extractor.gate_count(),
            self.crowd,
            spent_s,
            ask.left_ms,
            wants,
        );
        let fresh = LeaseName {
            steward: self.name,
            number: self.granted,
        };
        let (leases, offer) = (&mut self.leases, (terms, demand));
        let (name, tile, whole, lease_ms) = if !leases.turn_away(ask, offer, extractor, now_ms) {
            let (name, lease, tile) = leases.grant(fresh, ask, offer, extractor, now_ms);
            (name, tile, lease.whole, lease.owed_ms)
        } else if ask.wants_standby {
            (fresh, Some(extractor.sample(MIN_TILE_GATES)), false, 0)
        } else {
            return None;
        };
        self.granted += 1;
        self.last_needed_ms = now_ms;
        let feed = ask.feed.map_or_else(Vec::new, |cursor| {
            let read = if cursor.steward == self.name {
                cursor.position
            } else {
                0
            };
            self.feed.since(read, terms.feed_bytes)
        });
        Some(Grant {
            is_behind: tile.is_none() && !whole && self.arrivals.are_flowing(now_ms),
            lease: name,
            tile,
            whole,
            lease_ms,
            credits: terms.credits,
            effort: self.effort.clone(),
            feed: Batch {
                records: feed.into_iter().map(Record::Rewrite).collect(),
            },
            feed_end: FeedCursor {
                steward: self.name,
                position: self.feed.end(),
            },
            quote: self.quote()?,
        })
    }

    /// Whether a large batch may be saved now. While a worker waits for that, it keeps its tiles.
    pub fn pass(&mut self, passage: Passage, now_ms: u64) -> Verdict {
        self.leases.hold(passage.worker, now_ms);
        self.turnstile.settle(&self.arrivals, now_ms);
        if !self.is_working() || self.turnstile.admit(passage, now_ms) {
            return Verdict::Go;
        }
        let is_behind = self.arrivals.are_flowing(now_ms);
        Verdict::Wait { is_behind }
    }

    /// Notes that the holder of `lease` is still at work.
    pub fn keep(&mut self, lease: LeaseName, now_ms: u64) {
        self.leases.keep(lease, now_ms);
    }

    /// Takes a worker's report.
    pub fn progress(&mut self, progress: &Progress, now_ms: u64) {
        if let Some(effort) = &progress.effort {
            self.effort.merge(effort);
        }
        if let Some(payoff) = &mut self.payoff {
            payoff.spend(progress.work.search_s);
        }
        let lease = self.leases.report(progress, now_ms);
        if let Some(lease) = lease.filter(|_| progress.exhausted && progress.work.diffs == 0) {
            self.exhausted_gates.0 += if lease.whole {
                self.exhausted_gates.1
            } else {
                lease.gates
            };
        }
        if let Some(extraction) = &mut self.extraction {
            self.leases
                .settle(&self.arrivals, now_ms, &mut extraction.extractor);
        }
    }

    /// How the circuit is doing, once an extractor has seen it.
    pub fn quote(&self) -> Option<Quote> {
        Some(Quote {
            rate: self
                .payoff
                .as_ref()?
                .rate(self.leases.owed_ms() as f64 / 1e3),
            is_searched: self.payoff.as_ref()?.spent_s() > 0.0,
            cost: self.cost,
            crowd: self.crowd as u32,
            handovers: self.leases.handovers() as u32,
            workers: self.leases.workers(None) as u32,
            exhausted: self.exhausted_gates.0 >= self.exhausted_gates.1,
        })
    }

    /// Where the gain of the saved diffs has gone.
    pub fn gain(&self) -> GainCounts {
        let mut gain = self.earlier_gain;
        if let Some(extraction) = &self.extraction {
            gain += extraction.gain();
        }
        gain
    }
}
