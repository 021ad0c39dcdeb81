//! Conflict components: the diffs around one diff whose choices bear on each other.
//!
//! A component holds the unchosen ancestors of its unchosen members, their chosen rivals, and the
//! chosen descendants of its chosen members. So any compatible subset of it can be chosen while
//! everything outside stays as it is.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use regraft_circuit::Cost;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::exchange::Exchange;
use crate::pool::{DiffIx, GateIx, Holder, Pool};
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
struct Gathering<'a> {
    pool: &'a Pool,
    members: Vec<DiffIx>,
    joined: FxHashSet<DiffIx>,
    invited: FxHashSet<DiffIx>,
    /// By how close they arrived to the seed, so that one worker's diffs stay together.
    neighbours: BinaryHeap<Reverse<(u64, DiffIx)>>,
    seed_arrival: u64,
    parents: VecDeque<DiffIx>,
    work: usize,
}

impl Gathering<'_> {
    /// Adds the diff and all that must come with it, or nothing.
    fn join(&mut self, diff: DiffIx) {
        let start = self.members.len();
        self.add(diff);
        let mut next = start;
        while let Some(&member) = self.members.get(next) {
            next += 1;
            if self.members.len() > Set::CAPACITY || !self.add_required(member) {
                for member in self.members.drain(start..) {
                    self.joined.remove(&member);
                }
            }
        }
        for place in start..self.members.len() {
            self.invite_around(self.members[place]);
        }
    }

    fn add(&mut self, diff: DiffIx) {
        if self.joined.insert(diff) {
            self.members.push(diff);
        }
    }

    /// Returns false for a diff that can never be chosen.
    fn add_required(&mut self, diff: DiffIx) -> bool {
        let (pool, entry) = (self.pool, self.pool.entry(diff));
        self.work += entry.size();
        if entry.is_chosen() {
            pool.made(diff)
                .filter_map(|gate| pool.spender(gate))
                .for_each(|child| self.add(child));
            return true;
        }
        for &gate in &entry.spent {
            match pool.holder(gate) {
                Holder::Live(_) => {}
                Holder::Spent(rival) => self.add(rival),
                Holder::Nobody if pool.is_open(gate.maker) => self.add(gate.maker),
                Holder::Nobody => return false,
            }
        }
        true
    }

    fn invite_around(&mut self, diff: DiffIx) {
        let (pool, entry) = (self.pool, self.pool.entry(diff));
        let near = entry.spent.iter().chain(&entry.watched).copied();
        // Neighbouring gates mostly have the same claims.
        let mut last_claims: &[DiffIx] = &[];
        for gate in near.chain(pool.made(diff)) {
            let claims = pool.claims.get(gate);
            if !claims.is_empty() && std::mem::replace(&mut last_claims, claims) != claims {
                claims.iter().for_each(|&other| self.invite(other));
            }
            pool.watchers
                .get(gate)
                .iter()
                .for_each(|&other| self.invite(other));
        }
        for &gate in &entry.watched {
            pool.spender(gate)
                .into_iter()
                .for_each(|spender| self.invite(spender));
            if pool.get(gate.maker).is_some() {
                self.invite(gate.maker);
            }
        }
        if self.members.len() < PARENTS_JOIN_BELOW {
            for parent in entry.spent.iter().map(|gate| gate.maker) {
                if self.parents.back() != Some(&parent) && pool.get(parent).is_some() {
                    self.parents.push_back(parent);
                }
            }
        }
    }

    fn invite(&mut self, diff: DiffIx) {
        self.work += 1;
        if self.invited.insert(diff) {
            let distance = self.pool.entry(diff).arrival.abs_diff(self.seed_arrival);
            self.neighbours.push(Reverse((distance, diff)));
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
    /// The component around `seed`, or as much of it as a [`Set`] holds, nearest first. Adds the
    /// gates looked at to `work`.
    pub fn around(pool: &Pool, seed: DiffIx, work: &mut usize) -> Component {
        let mut gathering = Gathering {
            pool,
            members: Vec::new(),
            joined: FxHashSet::default(),
            invited: FxHashSet::default(),
            neighbours: BinaryHeap::from([Reverse((0, seed))]),
            seed_arrival: pool.entry(seed).arrival,
            parents: VecDeque::new(),
            work: 0,
        };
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

    /// The choice among the members, with the gates left out.
    pub fn problem(&self, pool: &Pool) -> Problem {
        Problem::new(self.members.iter().enumerate().map(|(place, &diff)| {
            let entry = pool.entry(diff);
            let (parents, spenders) = self.makers_and_spenders(&entry.spent);
            (
                entry.effect.gain,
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
        let chosen = self.those(|diff| pool.entry(diff).is_chosen());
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
