//! Conflict components: the diffs around one diff whose choices bear on each other.
//!
//! A component holds the unchosen ancestors of its unchosen members, their chosen rivals, and the
//! chosen descendants of its chosen members. So any compatible subset of it can be chosen while
//! everything outside stays as it is.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use regraft_circuit::Cost;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::allowance::by_kind;
use crate::exchange::Exchange;
use crate::pool::{DiffIx, Effect, Fate, GateIx, Holder, Pool, Reader};
use crate::set::Set;
use crate::solve::{Cyclic, Problem};

/// Chosen parents join only components smaller than this. They link almost every diff to every
/// other, and matter only when losing a child tips them out.
const PARENTS_JOIN_BELOW: usize = 16;

/// See the [module](self).
pub(crate) struct Component {
    /// In order of arrival.
    pub members: Vec<DiffIx>,
    places: FxHashMap<DiffIx, usize>,
    /// The members that consume each gate.
    spenders: FxHashMap<GateIx, Set>,
}

/// A component being gathered.
struct Gathering<'a, 'b> {
    pool: &'a mut Pool,
    reader: &'a mut Reader<'b>,
    members: Vec<DiffIx>,
    joined: FxHashSet<DiffIx>,
    invited: FxHashSet<DiffIx>,
    /// By how close they arrived to the seed, so that one worker's diffs stay together.
    neighbours: BinaryHeap<Reverse<(u64, DiffIx)>>,
    seed_arrival: u64,
    parents: VecDeque<DiffIx>,
    work: usize,
}

impl Gathering<'_, '_> {
    /// Adds the diff and all that must come with it, or nothing.
    fn join(&mut self, diff: DiffIx) {
        let start = self.members.len();
        self.add(diff);
        if self.complete(start).is_none() {
            for member in self.members.drain(start..) {
                self.joined.remove(&member);
            }
        }
        for place in start..self.members.len() {
            self.invite_around(self.members[place]);
        }
    }

    /// Adds what the members from `start` on require, and brings them all into the pool.
    fn complete(&mut self, start: usize) -> Option<()> {
        let mut next = start;
        while let Some(&member) = self.members.get(next) {
            next += 1;
            (self.members.len() <= Set::CAPACITY).then_some(())?;
            self.add_required(member)?;
        }
        (self.members[start..].iter()).try_for_each(|&diff| self.pool.recall(diff, self.reader))
    }

    fn add(&mut self, diff: DiffIx) {
        if self.joined.insert(diff) {
            self.members.push(diff);
        }
    }

    /// Returns `None` for a diff that can never be chosen.
    fn add_required(&mut self, diff: DiffIx) -> Option<()> {
        let summary = self.pool.summary(diff)?;
        self.work += summary.size as usize;
        if summary.fate == Fate::Chosen {
            for gate in self.pool.made(diff) {
                if let Some(child) = self.pool.spender(gate) {
                    self.add(child);
                }
            }
            return Some(());
        }
        self.pool.recall(diff, self.reader)?;
        for place in 0..self.pool.entry(diff).spent.len() {
            let gate = self.pool.entry(diff).spent[place];
            match self.pool.holder(gate) {
                Holder::Live(_) => {}
                Holder::Spent(rival) => self.add(rival),
                Holder::Nobody if self.pool.is_open(gate.maker) => self.add(gate.maker),
                Holder::Nobody => return None,
            }
        }
        Some(())
    }

    fn invite_around(&mut self, diff: DiffIx) {
        let (pool, entry) = (&*self.pool, self.pool.entry(diff));
        let mut invite = |diff| {
            let Some(summary) = pool.summary(diff) else {
                return;
            };
            self.work += 1;
            if self.invited.insert(diff) {
                let distance = summary.arrival.abs_diff(self.seed_arrival);
                self.neighbours.push(Reverse((distance, diff)));
            }
        };
        let near = entry.spent.iter().chain(&entry.watched).copied();
        // Neighbouring gates mostly have the same claims.
        let mut last_claims: &[DiffIx] = &[];
        for gate in near.chain(pool.made(diff)) {
            let claims = pool.claims.get(gate);
            if !claims.is_empty() && std::mem::replace(&mut last_claims, claims) != claims {
                claims.iter().copied().for_each(&mut invite);
            }
            pool.watchers
                .get(gate)
                .iter()
                .copied()
                .for_each(&mut invite);
        }
        for &gate in &entry.watched {
            pool.spender(gate).into_iter().for_each(&mut invite);
            invite(gate.maker);
        }
        if self.members.len() < PARENTS_JOIN_BELOW {
            for parent in entry.spent.iter().map(|gate| gate.maker) {
                if self.parents.back() != Some(&parent) && pool.summary(parent).is_some() {
                    self.parents.push_back(parent);
                }
            }
        }
    }

    fn next_invited(&mut self) -> Option<DiffIx> {
        let small = self.members.len() < PARENTS_JOIN_BELOW;
        self.neighbours
            .pop()
            .map(|Reverse((_, diff))| diff)
            .or_else(|| self.parents.pop_front().filter(|_| small))
    }
}

impl Component {
    /// The components around `seed` and any `others`, or as much of them as a [`Set`] holds, nearest
    /// first. Adds the gates looked at to `work`.
    pub fn around(
        pool: &mut Pool,
        (seed, others): (DiffIx, &[DiffIx]),
        work: &mut usize,
        reader: &mut Reader,
    ) -> Component {
        let mut gathering = Gathering {
            seed_arrival: pool.entry(seed).arrival,
            pool,
            reader,
            members: Vec::new(),
            joined: FxHashSet::default(),
            invited: FxHashSet::default(),
            neighbours: BinaryHeap::from([Reverse((0, seed))]),
            parents: VecDeque::new(),
            work: 0,
        };
        (gathering.neighbours).extend(others.iter().map(|&diff| Reverse((1, diff))));
        for _ in 0..2 * Set::CAPACITY {
            match gathering.next_invited() {
                Some(diff) if gathering.members.len() < Set::CAPACITY => gathering.join(diff),
                _ => break,
            }
        }
        *work += gathering.work;
        let mut members = gathering.members;
        members.sort_unstable_by_key(|&diff| pool.entry(diff).arrival);
        let mut spenders: FxHashMap<GateIx, Set> = FxHashMap::default();
        for (place, &diff) in members.iter().enumerate() {
            for &gate in &pool.entry(diff).spent {
                spenders.entry(gate).or_default().insert(place);
            }
        }
        let places = members.iter().copied().zip(0..).collect();
        Component {
            members,
            places,
            spenders,
        }
    }

    /// The members for which `test` holds.
    pub fn those(&self, test: impl Fn(DiffIx) -> bool) -> Set {
        (0..self.members.len())
            .filter(|&place| test(self.members[place]))
            .collect()
    }

    /// The members that are chosen.
    pub fn chosen(&self, pool: &Pool) -> Set {
        self.those(|diff| pool.entry(diff).is_chosen())
    }

    /// The choice of the members with most `gain`, with the gates left out.
    pub fn problem(&self, pool: &Pool, gain: impl Fn(&Effect) -> Cost) -> Problem {
        Problem::new(self.members.iter().enumerate().map(|(place, &diff)| {
            let entry = pool.entry(diff);
            let (parents, spenders) = self.makers_and_spenders(&entry.spent);
            (
                gain(&entry.effect),
                by_kind(entry.effect.rotations_saved),
                parents,
                spenders - Set::from_iter([place]),
            )
        }))
    }

    /// The choices among the members under which every gate of `cycle` is live.
    pub fn cyclic(&self, cycle: &[GateIx]) -> Cyclic {
        let (with, without) = self.makers_and_spenders(cycle);
        Cyclic { with, without }
    }

    fn makers_and_spenders(&self, gates: &[GateIx]) -> (Set, Set) {
        let makers = gates
            .iter()
            .filter_map(|gate| self.places.get(&gate.maker).copied());
        let spenders = gates.iter().filter_map(|gate| self.spenders.get(gate));
        (
            makers.collect(),
            spenders.fold(Set::EMPTY, |all, &some| all | some),
        )
    }

    /// The change that leaves exactly the members in `wanted` chosen.
    pub fn exchange(&self, pool: &Pool, wanted: Set) -> Exchange {
        let chosen = self.chosen(pool);
        let diffs = |set: Set| {
            set.iter()
                .map(|place| self.members[place])
                .collect::<Vec<_>>()
        };
        let gain = |diffs: &[DiffIx]| {
            diffs
                .iter()
                .map(|&diff| pool.entry(diff).effect.gain)
                .sum::<Cost>()
        };
        let (mut removed, added) = (diffs(chosen - wanted), diffs(wanted - chosen));
        removed.reverse();
        Exchange {
            gain: gain(&added) - gain(&removed),
            removed,
            added,
        }
    }
}
