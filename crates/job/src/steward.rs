//! A circuit's steward: it extracts, hands out tiles and says what search is worth.
//!
//! There is one beside each replica, and the first live one works. Two at once waste a little time
//! and break nothing. It has no clock and no socket, and nothing that it holds needs saving.

mod extraction;
mod feed;
mod payoff;
mod terms;

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_diff::{Selection, SelectionId};
use regraft_extract::LeaseId;
use regraft_search::Effort;
use regraft_store::{Batch, Record};

use self::extraction::Extraction;
pub use self::extraction::{News, Reading};
use self::feed::Feed;
use self::payoff::Payoff;
pub use self::payoff::Rate;
use self::terms::Terms;
use crate::protocol::{FeedCursor, Grant, LeaseAsk, LeaseName, Progress, Quote, Tally, Work};

/// A lease lapses when it is overdue by its own length and this much.
const LEASE_GRACE_MS: u64 = 4_000;
/// An extractor that nobody has needed for this long gives its memory back.
const IDLE_MS: u64 = 20_000;

struct Lease {
    tile: LeaseId,
    gates: usize,
    whole: bool,
    length_ms: u64,
    lapses_ms: u64,
    /// Whether its worker has gone on to another tile here.
    superseded: bool,
}

/// See the module. Feed it [`News`], save what it proposes, and pass it workers' requests.
pub struct Steward {
    name: u64,
    extraction: Option<Extraction>,
    read_diffs: u32,
    last_needed_ms: u64,
    leases: BTreeMap<LeaseName, Lease>,
    granted: u64,
    feed: Feed,
    effort: Effort,
    payoff: Option<Payoff>,
    cost: Cost,
    /// The gates of the tiles that have been exhausted since the cost last fell, and how many it takes.
    exhausted_gates: (usize, usize),
    tally: Tally,
}

impl Steward {
    /// `name` must differ from that of every other steward of the circuit. It also seeds the cuts.
    pub fn new(name: u64) -> Self {
        Self {
            name,
            extraction: None,
            read_diffs: 0,
            last_needed_ms: 0,
            leases: BTreeMap::new(),
            granted: 0,
            feed: Feed::default(),
            effort: Effort::default(),
            payoff: None,
            cost: Cost::default(),
            exhausted_gates: (0, 0),
            tally: Tally::default(),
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
        for placed in news.diffs {
            self.feed.count(&placed.rewrite);
            extractor.offer(placed);
        }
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
            // Cuts move, so it takes two rounds of tiles to have tried the seams as well.
            self.exhausted_gates.1 = 2 * extractor.gate_count();
        }
    }

    /// Lets leases lapse, and returns a selection if it is time for one. Save it, then call
    /// [`Steward::settle`]; no other is proposed until then.
    pub fn propose(&mut self, now_ms: u64) -> Option<Selection> {
        let lapsed = self
            .leases
            .iter()
            .filter(|(_, lease)| lease.lapses_ms < now_ms);
        for name in lapsed.map(|(&name, _)| name).collect::<Vec<_>>() {
            self.release(name);
        }
        let extraction = self.extraction.as_mut()?;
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
        self.tally = self.tally();
        self.extraction = None;
        self.leases.clear();
        self.feed.clear();
    }

    /// Grants a lease, unless there is no extractor.
    pub fn lease(&mut self, ask: &LeaseAsk, now_ms: u64) -> Option<Grant> {
        let held = ask.held.and_then(|(name, cost)| {
            let lease = self.leases.get_mut(&name)?;
            lease.superseded = true;
            Some((name, cost, lease.whole))
        });
        let spent_s = self.payoff.as_ref()?.spent_s();
        let expected = if spent_s == 0.0 {
            ask.expected_workers as usize
        } else {
            0
        };
        let gates = self.extraction.as_ref()?.extractor.gate_count();
        let terms = Terms::new(gates, expected.max(self.workers() + 1), spent_s);
        let whole = terms.tile_gates >= gates;
        let kept = match held {
            // A worker that is level with the best keeps its own line, and the walk that it is on.
            Some((name, cost, true)) if whole && cost.two_qubit == self.cost.two_qubit => {
                self.leases.remove(&name)
            }
            Some((name, _, true)) => {
                self.release(name);
                None
            }
            _ => None,
        };
        let (id, tile) = match kept {
            Some(lease) => (lease.tile, None),
            None => {
                let (id, tile) = self.extraction.as_mut()?.extractor.lease(terms.tile_gates);
                (id, Some(tile))
            }
        };
        let name = LeaseName {
            steward: self.name,
            number: self.granted,
        };
        let lease = Lease {
            tile: id,
            gates: tile.as_ref().map_or(gates, |tile| tile.gates.ids.len()),
            whole,
            length_ms: terms.lease_ms,
            lapses_ms: now_ms + 2 * terms.lease_ms + LEASE_GRACE_MS,
            superseded: false,
        };
        self.leases.insert(name, lease);
        self.granted += 1;
        self.last_needed_ms = now_ms;
        let read = if ask.feed.steward == self.name {
            ask.feed.position
        } else {
            0
        };
        let feed = self.feed.since(read, terms.feed_bytes);
        Some(Grant {
            lease: name,
            tile,
            whole,
            lease_ms: terms.lease_ms,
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

    /// Takes a worker's report.
    pub fn progress(&mut self, progress: &Progress) {
        let began_ms = progress.work.began_ms;
        let work = self.tally.workers.entry(progress.worker.clone());
        work.or_insert_with(|| Work {
            began_ms,
            ..Default::default()
        })
        .add(&progress.work);
        if let Some(effort) = &progress.effort {
            self.effort.merge(effort);
        }
        if let Some(payoff) = &mut self.payoff {
            payoff.record(progress.work.search_s, self.cost);
        }
        if let Some(lease) = self.leases.get_mut(&progress.lease) {
            lease.length_ms = 0;
            if progress.exhausted && progress.work.diffs == 0 {
                self.exhausted_gates.0 += if lease.whole {
                    self.exhausted_gates.1
                } else {
                    lease.gates
                };
            }
        }
        if progress.released {
            self.release(progress.lease);
        }
    }

    fn release(&mut self, name: LeaseName) {
        if let Some((lease, extraction)) = self.leases.remove(&name).zip(self.extraction.as_mut()) {
            extraction.extractor.release(lease.tile);
        }
    }

    fn workers(&self) -> usize {
        self.leases
            .values()
            .filter(|lease| !lease.superseded)
            .count()
    }

    /// How the circuit is doing, once an extractor has seen it.
    pub fn quote(&self) -> Option<Quote> {
        let leased_ms: u64 = self.leases.values().map(|lease| lease.length_ms).sum();
        Some(Quote {
            rate: self.payoff.as_ref()?.rate(leased_ms as f64 / 1e3),
            cost: self.cost,
            workers: self.workers() as u32,
            exhausted: self.exhausted_gates.0 >= self.exhausted_gates.1,
        })
    }

    /// What the steward has counted.
    pub fn tally(&self) -> Tally {
        let mut tally = self.tally.clone();
        if let Some(extraction) = &self.extraction {
            tally.gain += extraction.gain();
        }
        tally
    }
}
