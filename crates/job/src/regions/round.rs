//! The record of one round, and what the rounds of one circuit mean together.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_node::{Catalogue, GroupSpec, Listing};
use regraft_store::{BlobId, GroupId, Wire};
use serde::{Deserialize, Serialize};

use super::Plan;
use crate::announcement::{Announcement, Entry, Part};

/// The hash of a round.
pub(crate) type RoundId = BlobId;

/// One cut of a circuit. It is saved after its regions' roots, and they after its picks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// The circuit's own group, which stands for the only region before the first round.
    pub(crate) home: Entry,
    pub(crate) parent: Option<RoundId>,
    /// From 1.
    pub(crate) number: u32,
    /// When it was made, in the job's time: after its maker's last look for another of its number.
    pub(crate) made_ms: u64,
    /// For each region of the parent, the selection that it ends at, or `None` for its bare root.
    /// A region that this round also lists is *carried*: it goes on, and its pick means nothing.
    pub(crate) picks: Vec<Option<Rank>>,
    /// The regions in their order, and when their search ends.
    pub(crate) part: Part,
    pub(crate) plan: Plan,
    /// What earlier stewards have learnt about searching the circuit. It is only a hint.
    pub(crate) experience: Vec<u8>,
}

impl Wire for Round {}

/// Consecutive regions of a parent, and those that were cut from them.
#[derive(Debug, PartialEq)]
pub(crate) struct Span {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// Whether a group is a region, and no circuit of its own. No file has a `/` in its name.
pub fn is_region(listing: &Listing) -> bool {
    listing.name.contains('/')
}

impl Round {
    /// Its hash.
    pub fn id(&self) -> RoundId {
        BlobId::of(&self.to_bytes())
    }

    /// Counted from 1.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// The cost of the circuit's input.
    pub fn input_cost(&self) -> Cost {
        self.home.cost
    }

    /// Each region's group, and the cost of its root.
    pub fn regions(&self) -> impl Iterator<Item = (&GroupSpec, Cost)> {
        (self.part.circuits.iter()).map(|entry| (&entry.spec, entry.cost))
    }

    /// Whether it follows groups that were searched, as the first round of a cut circuit does not.
    pub(crate) fn may_leave_gain(&self) -> bool {
        self.parent.is_some() || self.plan.is_whole()
    }

    pub(crate) fn is_last(&self) -> bool {
        self.part.end_ms() >= self.plan.end_ms()
    }

    /// What lies before, between and after the carried regions, given the groups of the `parent`.
    pub(crate) fn spans(&self, parent: &[GroupId]) -> Vec<Span> {
        let (regions, mut spans, mut from) = (&self.part.circuits, Vec::new(), (0, 0));
        let mut close = |from: (usize, usize), old, new| {
            spans.push(Span {
                old: from.0..old,
                new: from.1..new,
            });
            (old + 1, new + 1)
        };
        for (new, entry) in regions.iter().enumerate() {
            if let Some(skipped) = parent[from.0..].iter().position(|&id| id == entry.spec.id) {
                from = close(from, from.0 + skipped, new);
            }
        }
        close(from, parent.len(), regions.len());
        spans
    }
}

/// The rounds of one circuit that have been heard of. Their order of arrival does not matter.
#[derive(Clone, Default)]
pub struct Rounds(HashMap<RoundId, Arc<Round>>);

impl Rounds {
    /// Those of every circuit that has any, by its own group.
    pub fn of_all(catalogue: &Catalogue) -> HashMap<GroupId, Self> {
        let mut all: HashMap<GroupId, Self> = HashMap::new();
        for note in catalogue.jobs().values().flat_map(Announcement::of) {
            if let Announcement::Round(round) = note {
                all.entry(round.home.spec.id).or_default().learn(*round);
            }
        }
        all
    }

    pub(crate) fn learn(&mut self, round: Round) {
        self.0.insert(round.id(), Arc::new(round));
    }

    pub(crate) fn merge(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// The circuit's own group `home` and every region, each once.
    pub(crate) fn groups<'a>(&'a self, home: &'a GroupSpec) -> Vec<&'a GroupSpec> {
        let regions = self.iter().flat_map(|round| round.regions());
        let mut seen = HashSet::new();
        let all = regions.map(|(spec, _)| spec).chain([home]);
        all.filter(|spec| seen.insert(spec.id)).collect()
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Round>> {
        self.0.values()
    }

    pub(crate) fn current_id(&self) -> Option<RoundId> {
        let rank = |(&id, round): (&RoundId, &Arc<Round>)| (!round.number, !round.made_ms, id);
        self.0.iter().map(rank).min().map(|(.., id)| id)
    }

    /// The one that workers search: the latest. Of two with one number that is the later made, since a
    /// round that is long on its way was made before the one that has taken its place.
    pub fn current(&self) -> Option<&Arc<Round>> {
        self.0.get(&self.current_id()?)
    }

    /// The groups that the current round has left behind, some of them more than once.
    pub(crate) fn superseded(&self) -> impl Iterator<Item = GroupId> {
        let groups = |round: &Arc<Round>| Vec::from_iter(round.regions().map(|(spec, _)| spec.id));
        let current: HashSet<_> = self.current().into_iter().flat_map(groups).collect();
        let home = self.current().map(|round| round.home.spec.id);
        (self.iter().flat_map(groups).chain(home)).filter(move |group| !current.contains(group))
    }

    /// The round whose regions cost least together, and that cost. `best` gives what a region has
    /// reached, if that is known to be below its root's cost.
    pub fn best(&self, best: impl Fn(&GroupSpec) -> Option<Cost>) -> Option<(&Arc<Round>, Cost)> {
        let rank = |(id, round): (&RoundId, &Arc<Round>)| {
            let costs = round
                .regions()
                .map(|(spec, root)| best(spec).unwrap_or(root));
            (costs.sum::<Cost>(), !round.number, *id)
        };
        let (cost, _, id) = self.0.iter().map(rank).min()?;
        Some((&self.0[&id], cost))
    }

    /// The groups that `round` has a pick for, in their order, if its parent has been heard of.
    pub(crate) fn before(&self, round: &Round) -> Option<Vec<GroupSpec>> {
        let old = match round.parent {
            Some(parent) => &self.0.get(&parent)?.part.circuits,
            None => std::slice::from_ref(&round.home),
        };
        Some(old.iter().map(|entry| entry.spec.clone()).collect())
    }

    /// The groups that the way to the current round leads through, each with the selection at which it
    /// was left.
    pub(crate) fn left_groups(&self) -> Vec<(GroupSpec, Option<Rank>)> {
        let path = self.current_id().and_then(|current| self.path(current));
        let mut left = Vec::new();
        for (_, round) in path.into_iter().flatten() {
            let picked = self
                .before(&round)
                .into_iter()
                .flatten()
                .zip(round.picks.clone());
            left.extend(picked.filter(|(old, _)| round.regions().all(|(new, _)| new.id != old.id)));
        }
        left
    }

    /// The roots and picks that `round` adds to a proof. A root has no selection, and neither has a region
    /// that is carried.
    fn needs_of(&self, round: &Round) -> impl Iterator<Item = (GroupSpec, Option<Rank>)> {
        let picks = (self.before(round).into_iter().flatten()).zip(round.picks.iter().copied());
        picks.chain(round.regions().map(|(spec, _)| (spec.clone(), None)))
    }

    /// Those of all rounds, and the root of the circuit's own group `home`, each once.
    pub(crate) fn needs(&self, home: &GroupSpec) -> Vec<(GroupSpec, Option<Rank>)> {
        let all = self.iter().flat_map(|round| self.needs_of(round));
        let (all, mut seen) = (all.chain([(home.clone(), None)]), HashSet::new());
        (all.filter(|(group, pick)| seen.insert((group.id, pick.map(|it| it.id))))).collect()
    }

    /// Those that a proof can be made for. `is_lost` tells whether a group is known to lack its root,
    /// or the selection that is given. A client that outlives a restore can save a round whose parent is gone.
    pub(crate) fn provable(&self, is_lost: impl Fn(GroupId, Option<Rank>) -> bool) -> Self {
        let is_whole = |round| !(self.needs_of(round)).any(|(group, pick)| is_lost(group.id, pick));
        let broken = HashSet::<RoundId>::from_iter(
            (self.0.iter())
                .filter(|(_, it)| !is_whole(it))
                .map(|(&id, _)| id),
        );
        let mut all = self.clone();
        all.0.retain(|&id, _| {
            (self.path(id)).is_some_and(|path| path.iter().all(|(step, _)| !broken.contains(step)))
        });
        all
    }

    /// The rounds that lead to `last`, from the first, if all have been heard of.
    pub(crate) fn path(&self, last: RoundId) -> Option<Vec<(RoundId, Arc<Round>)>> {
        let (mut path, mut next) = (Vec::new(), Some(last));
        while let Some(id) = next {
            let round = self.0.get(&id)?;
            next = round.parent;
            path.push((id, round.clone()));
        }
        path.reverse();
        Some(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A round as it was first stored, which every later release must read.
    const STORED: &str = "\
        0406612e7161736d0101010101010101010101010101010101026e3106080001020202020202020202020202\
        0202020202050101020407030303030303030303030303030303030009000104010a612e7161736d2f322e30\
        0404040404040404040404040404040401026e31060800000000000000f03f40000302040900";

    #[test]
    fn a_stored_round_is_read_and_keeps_its_id() {
        let byte = |at| u8::from_str_radix(&STORED[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..STORED.len()).step_by(2).map(byte).collect();
        let Ok(Announcement::Round(round)) = Announcement::from_bytes(&bytes) else {
            panic!("it is no round");
        };
        assert_eq!((round.number, round.home.name.as_str()), (2, "a.qasm"));
        assert_eq!((round.part.end_ms(), round.is_last()), (9, true));
        assert_eq!(round.picks[0].unwrap().cost, Cost::new(1, 2));
        assert_eq!(round.id(), BlobId::of(&bytes[1..]));
    }
}
