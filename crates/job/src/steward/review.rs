//! A second extraction, from the bare root.
//!
//! An extractor can never evict what it began with, or what it has frozen to bound its memory. So
//! once it has turned a diff away for that, and the circuit is quiet, all saved diffs are weighed
//! afresh. The cheaper outcome stands, and the best does not depend on when an extractor began.
//!
//! A diff that gains nothing is of use to a child, which may come after any number of others. So it
//! is read again when that child comes. A better rival may likewise come once a diff is frozen. So if
//! any gain is turned away, another lap weighs each such diff right after its first rival, and its parents. Diffs that
//! come after that lap has begun may call for one more, once the circuit is quiet.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_diff::{DiffId, GateId, MAX_SELECTION_DIFFS, Placed, Rank, Selection};
use regraft_extract::Extractor;
use regraft_rules::Library;

use super::news::{Lender, old_diffs};
use crate::protocol::LeaseAsk;

/// How long a circuit has had no diff and no worker before a review begins.
pub(super) const QUIET_MS: u64 = 1_000;
/// The most diffs that are weighed in one turn.
const DIFFS_A_TURN: u32 = 4_096;
/// The most ancestors that are read again for one diff: an extractor takes no more at once.
const MAX_ANCESTORS: usize = 4_096;
/// The most diffs that are put off, at about 40 bytes each. Later ones are weighed as they come.
const MAX_PUT_OFF: usize = 3_500_000;
/// The most gates that are remembered for the diffs that were turned away.
const MAX_WANTED_GATES: usize = 1_000_000;

/// What one lap takes on a busy machine, for each diff and for each gate.
const LAP_NS: (u64, u64) = (20_000, 300);
/// A review begins so many laps before the search ends.
const HEAD_START_LAPS: u64 = 8;
/// A job's end has time for a lap of one part in so many of the job's, or of this long.
const ENDING: (u64, u64) = (100, 500);

/// How long a lap takes over so many diffs and gates.
fn lap_ms((diffs, gates): (u32, usize)) -> u64 {
    (LAP_NS.0 * u64::from(diffs) + LAP_NS.1 * gates as u64) / 1_000_000
}

/// The end of the search, as a worker has told it.
#[derive(Clone, Copy)]
pub(super) struct Finish {
    at_ms: u64,
    job_ms: u64,
}

impl Finish {
    pub fn of(ask: &LeaseAsk, now_ms: u64) -> Self {
        Self {
            at_ms: now_ms.saturating_add(ask.left_ms),
            job_ms: ask.job_ms,
        }
    }

    /// Whether a review of this `size` must begin, to be done by then.
    pub fn is_near(self, size: (u32, usize), now_ms: u64) -> bool {
        self.at_ms <= now_ms + HEAD_START_LAPS * lap_ms(size)
    }

    /// Whether there would be no time for it, if only the last diffs called for it.
    pub fn is_too_short(self, diffs: u32) -> bool {
        lap_ms((diffs, 0)) > (self.job_ms / ENDING.0).max(ENDING.1)
    }
}

/// How many diffs `extractor` has left unweighed, as out of its reach.
pub(super) fn turned_away(extractor: &Extractor) -> u64 {
    let stats = extractor.stats();
    stats.stale + stats.unreached
}

pub(super) struct Review {
    pub extractor: Extractor,
    library: Arc<Library>,
    /// Those of the diffs that have been read, by number.
    ids: Vec<DiffId>,
    /// The numbers of the diffs that gain nothing.
    put_off: HashMap<DiffId, u32>,
    /// The numbers of the diffs that were turned away or evicted others when first read, by the gates that they and their
    /// ancestors that were put off consume.
    wanted: HashMap<GateId, Vec<u32>>,
    wanted_gates: usize,
    /// Those of these gates that this lap has come to.
    met: HashSet<GateId>,
    /// How many diffs the earlier laps have read.
    known: u32,
    /// Whether this lap has added to `wanted` a diff that it turned away.
    has_missed: bool,
    seed: u64,
    read: u32,
}

impl Review {
    /// `None` if the replica does not hold its input at present.
    pub fn begin<L: Lender>(lender: &mut L, seed: u64) -> Result<Option<Self>, L::Error> {
        let origin = lender.lend(|replica| Ok(Some(replica.origin().cloned())))?;
        Ok(origin.map(|origin| Self {
            library: origin.library.clone(),
            ids: Vec::new(),
            put_off: HashMap::new(),
            extractor: Extractor::of_root(origin.library, &origin.circuit, origin.id, seed),
            wanted: HashMap::new(),
            wanted_gates: 0,
            met: HashSet::new(),
            known: 0,
            has_missed: false,
            seed,
            read: 0,
        }))
    }

    /// Weighs more of the first `saved` diffs, and tells whether that was the last of them.
    pub fn advance<L: Lender>(&mut self, lender: &mut L, saved: u32) -> Result<bool, L::Error> {
        let end = saved.min(self.read + DIFFS_A_TURN);
        let numbers = Vec::from_iter(self.read..end);
        for (placed, &number) in old_diffs(lender, &numbers)?.into_iter().zip(&numbers) {
            self.ids.extend((number >= self.known).then_some(placed.id));
            let gains = placed.rewrite.gain(self.library.gate_set()) > Cost::ZERO;
            if gains
                || (self.put_off.len() == MAX_PUT_OFF && !self.put_off.contains_key(&placed.id))
            {
                self.weigh(lender, placed, number)?;
            } else {
                self.put_off.insert(placed.id, number);
            }
        }
        self.extractor.solve();
        self.read = end;
        tracing::trace!(read = end, saved, self.known, "a review goes on");
        let owes_second_lap = |it: &Self| it.known == 0 && it.has_missed;
        if end == saved && owes_second_lap(self) {
            self.begin_lap(lender)?;
        }
        Ok(self.read == saved && !owes_second_lap(self))
    }

    /// Whether this lap has turned away a diff that was new to it.
    pub fn owes_lap(&self) -> bool {
        self.has_missed
    }

    /// Starts again from the bare root, unless the replica does not hold that at present.
    pub fn begin_lap<L: Lender>(&mut self, lender: &mut L) -> Result<(), L::Error> {
        if let Some(fresh) = Self::begin(lender, self.seed)? {
            (self.extractor, self.met) = (fresh.extractor, fresh.met);
            (self.known, self.read, self.has_missed) = (self.read, 0, false);
        }
        Ok(())
    }

    /// Has the outcome selected as one change to `head`, and tells whether that can be done. Selections
    /// from the bare root would have every replica and reader check all the chosen diffs again.
    pub fn join<L: Lender>(&mut self, lender: &mut L, head: Rank) -> Result<bool, L::Error> {
        let unchosen = lender.lend(|replica| {
            let is_best = replica.best() == Some(head);
            Ok(Some(
                is_best.then(|| replica.unchosen(usize::MAX)).transpose()?,
            ))
        })?;
        let Some(unchosen) = unchosen else {
            return Ok(false);
        };
        let (chosen, parent) = (self.extractor.chosen(), (head.id, head.number.0));
        let mut change = Selection::adding(Some(parent), Vec::new(), self.extractor.cost());
        for (number, &id) in (0..).zip(&self.ids) {
            match (
                unchosen.binary_search(&number).is_err(),
                chosen.contains(&id),
            ) {
                (true, false) => change.removed.push(id),
                (false, true) => change.added.push(id),
                _ => {}
            }
        }
        change.removed.reverse();
        let fits = change.removed.len() + change.added.len() <= MAX_SELECTION_DIFFS;
        if fits {
            self.extractor.restate(change);
        }
        Ok(fits)
    }

    fn weigh<L: Lender>(
        &mut self,
        lender: &mut L,
        placed: Placed,
        number: u32,
    ) -> Result<(), L::Error> {
        let (before, made) = (turned_away(&self.extractor), placed.made());
        let evicted = self.extractor.stats().evicted;
        let made = Vec::from_iter(made.filter(|_| number < self.known));
        let gates = self.offer(lender, placed)?;
        if number < self.known {
            let mut due = BTreeSet::from_iter(self.meet(gates.into_iter().chain(made), number));
            while let Some(next) = due.pop_first() {
                for early in old_diffs(lender, &[next])? {
                    due.extend(self.meet(early.made(), next));
                    self.offer(lender, early)?;
                }
            }
            return Ok(());
        }
        let is_missed = turned_away(&self.extractor) > before;
        // The next lap has another order, in which a rival that has won here may come too late.
        let has_won = self.extractor.stats().evicted > evicted;
        if (is_missed && self.wanted_gates < MAX_WANTED_GATES)
            || (has_won && self.wanted_gates < MAX_WANTED_GATES / 2)
        {
            self.has_missed |= is_missed;
            self.wanted_gates += gates.len();
            for gate in gates {
                self.wanted.entry(gate).or_default().push(number);
            }
        }
        Ok(())
    }

    /// The diffs after `number` that want any of those `gates` which this lap has not come to before.
    fn meet(&mut self, gates: impl Iterator<Item = GateId>, number: u32) -> Vec<u32> {
        let first_met = |gate| self.wanted.get(&gate).filter(|_| self.met.insert(gate));
        let wanting = gates.filter_map(first_met).flatten().copied();
        Vec::from_iter(wanting.filter(|&later| later > number))
    }

    /// Offers `placed` after its missing ancestors, and returns the gates that they all consume.
    fn offer<L: Lender>(
        &mut self,
        lender: &mut L,
        placed: Placed,
    ) -> Result<Vec<GateId>, L::Error> {
        let mut diffs = self.missing_ancestors(lender, &placed)?;
        diffs.push(placed);
        let gates = diffs
            .iter()
            .flat_map(|it| it.diff.spent().copied())
            .collect();
        self.extractor.offer_all(diffs);
        Ok(gates)
    }

    /// The ancestors of `child` that were put off and that the extractor lacks, parents first.
    fn missing_ancestors<L: Lender>(
        &self,
        lender: &mut L,
        child: &Placed,
    ) -> Result<Vec<Placed>, L::Error> {
        let missing_parents = |placed: &Placed| {
            let parents = placed.diff.spent().map(|gate| gate.diff);
            let missing = parents.filter(|&parent| !self.extractor.knows(parent));
            Vec::from_iter(missing.filter_map(|parent| self.put_off.get(&parent).copied()))
        };
        let (mut found, mut wanted) = (BTreeMap::new(), missing_parents(child));
        while !wanted.is_empty() && found.len() < MAX_ANCESTORS {
            wanted.sort_unstable();
            wanted.dedup();
            let read = old_diffs(lender, &wanted)?;
            let next = read.iter().flat_map(missing_parents).collect();
            found.extend(std::mem::replace(&mut wanted, next).into_iter().zip(read));
            wanted.retain(|number| !found.contains_key(number));
        }
        Ok(found.into_values().collect())
    }
}

#[cfg(test)]
mod tests;
