//! What the rounds of one circuit mean together.

use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_node::{Catalogue, GroupSpec};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_store::GroupId;

use crate::announcement::Announcement;
use crate::round::{Round, RoundId};

/// The rounds of one circuit that have been heard of. Their order of arrival does not matter.
#[derive(Clone, Default)]
pub struct Rounds(HashMap<RoundId, Arc<Round>>);

impl Rounds {
    /// Those of every circuit that has any, by its own group.
    pub fn of_all(catalogue: &Catalogue) -> HashMap<GroupId, Self> {
        let mut all: HashMap<GroupId, Self> = HashMap::default();
        for note in catalogue.jobs().values().flat_map(Announcement::of) {
            if let Announcement::Round(round) = note {
                all.entry(round.home.spec.id).or_default().learn(*round);
            }
        }
        all
    }

    /// Adds one.
    pub fn learn(&mut self, round: Round) {
        self.0.insert(round.id(), Arc::new(round));
    }

    /// Adds all of `more`.
    pub fn merge(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// The circuit's own group `home` and every region, each once.
    pub fn groups<'a>(&'a self, home: &'a GroupSpec) -> Vec<&'a GroupSpec> {
        let regions = self.iter().flat_map(|round| round.regions());
        let mut seen = HashSet::default();
        let all = regions.map(|(spec, _)| spec).chain([home]);
        all.filter(|spec| seen.insert(spec.id)).collect()
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Round>> {
        self.0.values()
    }

    /// The ID of [`Rounds::current`].
    pub fn current_id(&self) -> Option<RoundId> {
        let rank = |(&id, round): (&RoundId, &Arc<Round>)| (!round.number, !round.made_ms, id);
        self.0.iter().map(rank).min().map(|(.., id)| id)
    }

    /// The one that workers search: the latest. Of two with one number that is the later made, since a
    /// round that is long on its way was made before the one that has taken its place.
    pub fn current(&self) -> Option<&Arc<Round>> {
        self.0.get(&self.current_id()?)
    }

    /// The groups that the current round has left behind, some of them more than once.
    pub fn superseded(&self) -> impl Iterator<Item = GroupId> {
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
    pub fn before(&self, round: &Round) -> Option<Vec<GroupSpec>> {
        let old = match round.parent {
            Some(parent) => &self.0.get(&parent)?.part.circuits,
            None => std::slice::from_ref(&round.home),
        };
        Some(old.iter().map(|entry| entry.spec.clone()).collect())
    }

    /// The groups that the way to the current round leads through, each with the selection at which it
    /// was left.
    pub fn left_groups(&self) -> Vec<(GroupSpec, Option<Rank>)> {
        let path = self.current_path();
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
    pub fn needs(&self, home: &GroupSpec) -> Vec<(GroupSpec, Option<Rank>)> {
        let all = self.iter().flat_map(|round| self.needs_of(round));
        let (all, mut seen) = (all.chain([(home.clone(), None)]), HashSet::default());
        (all.filter(|(group, pick)| seen.insert((group.id, pick.map(|it| it.id))))).collect()
    }

    /// Those that a proof can be made for. `is_lost` tells whether a group is known to lack its root,
    /// or the selection that is given. A client that outlives a restore can save a round whose parent is gone.
    pub fn provable(&self, is_lost: impl Fn(GroupId, Option<Rank>) -> bool) -> Self {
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

    /// The [path](Rounds::path) to the current one.
    pub fn current_path(&self) -> Option<Vec<(RoundId, Arc<Round>)>> {
        self.path(self.current_id()?)
    }

    /// The rounds that lead to `last`, from the first, if all have been heard of.
    pub fn path(&self, last: RoundId) -> Option<Vec<(RoundId, Arc<Round>)>> {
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
