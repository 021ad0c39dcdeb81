//! Which groups can hold gain for one circuit, and how they follow from each other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use regraft_circuit::{Circuit, Cost};
use regraft_control::{Pick, Region, Round};
use regraft_store::{BlobId, GroupId, Wire};
use serde::{Deserialize, Serialize};

use crate::catalogue::{Job, result_name};
use crate::record::Record;

/// Regions that, one after another, equal the input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cut {
    /// The place of the one that it was made from, which is an earlier one. With none, its roots are the input.
    pub parent: Option<usize>,
    /// One for each region of the parent.
    pub picks: Vec<Pick>,
    /// Each with the cost of its root.
    pub regions: Vec<(GroupId, Cost)>,
}

/// A group with the root of another, and the records that lead to its `best`. It may have got more since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Spare {
    pub of: GroupId,
    pub best: Pick,
    pub group: GroupId,
}

/// See the module. Cuts form a tree, since two could be made from one at the same moment:
///
/// ```text
///            ┌──▶ d e
/// a b c ─────┤
///            └──▶ a f c ──▶ g h       a and c went on as they were
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The group with its frame.
    pub home: GroupId,
    /// Those of its input, or 0 if that is not known.
    pub gates: u64,
    pub cuts: Vec<Cut>,
    pub spares: Vec<Spare>,
    /// Its regions that are in no cut. Gain in one shows that a cut has been lost.
    pub strays: Vec<GroupId>,
    /// Whether nothing else shows that.
    pub is_complete: bool,
    pub record: Record,
}

/// What control keeps. A new format gets a new variant.
#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Lineage),
}

impl Wire for Stored {}

pub(crate) fn is_possible(cost: Cost) -> bool {
    (0..=Circuit::MAX_GATES as i64).contains(&cost.gates)
        && (0..=i64::from(u32::MAX)).contains(&cost.two_qubit)
}

impl Lineage {
    /// That of the circuit `name` of `job`, whose own group is `home` and whose input has this `cost`.
    pub fn new(job: &Job, name: &str, (home, cost): (GroupId, Cost)) -> Self {
        let mut rounds = Vec::from_iter(job.rounds.get(&home).into_iter().flatten());
        rounds.sort_by_key(|round| round.number);
        let cost = if is_possible(cost) { cost } else { Cost::ZERO };
        let mut lineage = Self {
            home,
            gates: cost.gates as u64,
            cuts: Vec::new(),
            spares: Vec::new(),
            strays: Vec::new(),
            is_complete: true,
            record: Record::default(),
        };
        let began_whole = rounds.iter().all(|round| round.plan.regions == Some(1));
        if began_whole {
            lineage.cuts.push(Cut {
                parent: None,
                picks: Vec::new(),
                regions: vec![(home, cost)],
            });
        }
        let mut places = BTreeMap::from([(None, began_whole.then_some(0))]);
        for round in rounds {
            let cut = places.get(&round.parent).map(|&parent| Cut {
                parent,
                picks: parent.map_or_else(Vec::new, |_| round.picks.clone()),
                regions: Vec::from_iter(round.part.circuits.iter().map(|it| (it.spec.id, it.cost))),
            });
            match cut.filter(|cut| cut.can_follow(&lineage.cuts)) {
                Some(cut) => {
                    places.insert(
                        Some(BlobId::of(&round.to_bytes())),
                        Some(lineage.cuts.len()),
                    );
                    lineage.cuts.push(cut);
                }
                None => lineage.is_complete = false,
            }
        }
        let groups = lineage.groups();
        let spares = job.stand_ins().filter(|it| groups.contains(&it.0));
        let spares = spares.filter_map(|(of, spare)| {
            let (best, group) = (spare.best, spare.spec.id);
            best.is_none_or(|it| is_possible(it.cost))
                .then_some(Spare { of, best, group })
        });
        lineage.spares = spares.collect();
        let regions = job.regions.get(name).into_iter().flatten().copied();
        let is_stray = |it: &GroupId| !groups.contains(it) && !job.carried.contains_key(it);
        lineage.strays = regions.filter(is_stray).collect();
        let (record, is_whole) = Record::new(job, (&result_name(name), &lineage), &places);
        (lineage.record, lineage.is_complete) = (record, lineage.is_complete && is_whole);
        lineage
    }

    pub fn encode(self) -> Vec<u8> {
        Stored::V1(self).to_bytes()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        let Stored::V1(lineage) = Stored::from_bytes(bytes)?;
        let fits = |(place, cut): (usize, &Cut)| cut.can_follow(&lineage.cuts[..place]);
        ensure!(
            lineage.cuts.iter().enumerate().all(fits)
                && lineage.record.graphs().all(|it| it.fits(&lineage)),
            "its rounds do not fit together"
        );
        Ok(lineage)
    }

    /// Its own group, and the regions of all cuts.
    pub fn groups(&self) -> BTreeSet<GroupId> {
        self.cuts
            .iter()
            .flat_map(Cut::groups)
            .chain([self.home])
            .collect()
    }

    /// All cuts, the cheapest first, if each group has reached its `best`. Of two as cheap, the later.
    pub fn ranked(&self, best: impl Fn(GroupId) -> Pick) -> Vec<&Cut> {
        let mut cuts = Vec::from_iter(self.cuts.iter().enumerate());
        cuts.sort_by_cached_key(|&(place, cut)| (cut.cost(&best), Reverse(place)));
        cuts.into_iter().map(|(_, cut)| cut).collect()
    }

    /// The way from the input to `last`, in control's rounds. Each of those replaces one run of regions.
    pub fn rounds_to(&self, last: &Cut) -> Vec<Round> {
        let mut path = Vec::from_iter(std::iter::successors(Some(last), |it| {
            Some(&self.cuts[it.parent?])
        }));
        path.reverse();
        let (mut rounds, mut before) = (Vec::new(), Vec::new());
        for cut in path {
            let old = Vec::from_iter(before.into_iter().zip(cut.picks.iter().copied()));
            let (mut old, mut new) = (&old[..], Vec::new());
            for &(group, cost) in &cut.regions {
                let Some(place) = old.iter().position(|it| it.0 == group) else {
                    new.push(Region {
                        group,
                        cost,
                        has_rewrites: false,
                    });
                    continue;
                };
                rounds.push((old[..place].to_vec(), std::mem::take(&mut new)));
                old = &old[place + 1..];
            }
            rounds.push((old.to_vec(), new));
            before = cut.groups().collect();
        }
        rounds.retain(|(old, new)| !old.is_empty() || !new.is_empty());
        Vec::from_iter(rounds.into_iter().map(|(old, new)| Round {
            old,
            new,
            ..Round::default()
        }))
    }
}

impl Cut {
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.regions.iter().map(|&(group, _)| group)
    }

    /// If each group has reached its `best`.
    pub fn cost(&self, best: impl Fn(GroupId) -> Pick) -> Cost {
        self.regions
            .iter()
            .map(|&(group, root)| best(group).map_or(root, |it| it.cost))
            .sum()
    }

    fn can_follow(&self, earlier: &[Self]) -> bool {
        let old = self
            .parent
            .map_or(Some(0), |it| Some(earlier.get(it)?.regions.len()));
        old == Some(self.picks.len())
            && !self.regions.is_empty()
            && self.regions.iter().all(|it| is_possible(it.1))
    }
}

#[cfg(test)]
mod tests {
    use regraft_diff::{Rank, SelectionId};

    use super::*;

    /// The one in the drawing. Each root costs 10.
    fn lineage() -> Lineage {
        let cut = |(parent, picks, regions): (Option<usize>, usize, &str)| Cut {
            parent,
            picks: vec![None; picks],
            regions: Vec::from_iter(
                regions
                    .bytes()
                    .map(|it| (GroupId([it; 16]), Cost::new(10, 10))),
            ),
        };
        let cuts = [
            (None, 0, "abc"),
            (Some(0), 3, "de"),
            (Some(0), 3, "afc"),
            (Some(2), 3, "gh"),
        ];
        Lineage {
            home: GroupId([1; 16]),
            gates: 30,
            cuts: cuts.map(cut).into(),
            spares: Vec::new(),
            strays: Vec::new(),
            is_complete: true,
            record: Record::default(),
        }
    }

    fn letters(groups: impl Iterator<Item = GroupId>) -> String {
        groups.map(|it| char::from(it.0[0])).collect()
    }

    #[test]
    fn the_way_to_a_cut_leaves_out_its_rivals_and_the_regions_that_went_on() {
        let lineage = lineage();
        let rounds =
            lineage
                .rounds_to(&lineage.cuts[3])
                .into_iter()
                .map(|Round { old, new, .. }| {
                    letters(old.iter().map(|it| it.0))
                        + ">"
                        + &letters(new.iter().map(|it| it.group))
                });
        assert_eq!(Vec::from_iter(rounds), [">abc", "b>f", "afc>gh"]);
    }

    #[test]
    fn a_rival_that_has_gained_more_comes_before_the_last_cut() {
        let rank = Rank {
            cost: Cost::new(9, 10),
            number: Reverse(1),
            id: SelectionId([0; 16]),
        };
        let lineage = lineage();
        let first = |gaining| {
            letters(lineage.ranked(|it| (it.0[0] == gaining).then_some(rank))[0].groups())
        };
        assert_eq!([first(b'e'), first(b'a')], ["de", "gh"]);
    }

    #[test]
    fn a_cut_that_is_its_own_parent_is_refused() {
        let mut circular = lineage();
        circular.cuts[2].parent = Some(2);
        assert!(
            Lineage::decode(&lineage().encode()).is_ok()
                && Lineage::decode(&circular.encode()).is_err()
        );
    }
}
