//! Finds the best saved result of an imported circuit.
//!
//! It is fresh on positive evidence alone: a lineage that lacks nothing, and a majority of every group in
//! it, whose diffs are weighed. A timeout or an error is no evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::{join_all, select_ok, try_join_all};
use regraft_circuit::Cost;
use regraft_control::{Pick, Round};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::Following;
use regraft_owner::weighing::weighed_best;
use regraft_store::{Best, Follow, GroupId, better};
use tokio::time::sleep;

use crate::lineage::{Cut, Lineage};

/// Spares are asked so much later than their group, so that they can mostly stay asleep.
const HEAD_START: Duration = Duration::from_millis(200);

/// See the module.
pub struct ImportedCircuit {
    pub(crate) client: Client,
    pub(crate) lineage: Lineage,
}

/// The way from a circuit's input to its best. Each group in it has shown that it holds its part.
pub struct Way {
    /// The roots of the first are the input.
    pub(crate) rounds: Vec<Round>,
    /// One for each region that there is after those.
    picks: Vec<Pick>,
    /// What it comes to, as searched.
    pub cost: Cost,
    /// Whether a better result may have been saved.
    pub is_stale: bool,
}

impl ImportedCircuit {
    /// From the bytes of its [ending](regraft_control::Ending::Imported).
    pub fn new(client: &Client, ending: &[u8]) -> anyhow::Result<Self> {
        Ok(Self {
            client: client.clone(),
            lineage: Lineage::decode(ending)?,
        })
    }

    /// The gates of its lowered input, or 0 if that is not known.
    pub fn gates(&self) -> u64 {
        self.lineage.gates
    }

    /// The way to the cheapest result whose records are all within reach.
    pub async fn best(&self) -> anyhow::Result<Way> {
        let groups = self.lineage.groups();
        let strays = self.lineage.strays.iter().map(|&it| self.has_gain(it));
        let (reads, gains) = tokio::join!(
            join_all(groups.iter().map(|&it| self.read(it))),
            join_all(strays)
        );
        let mut is_stale = !self.lineage.is_complete
            || gains.contains(&true)
            || reads
                .iter()
                .any(|it| !it.as_ref().is_ok_and(|it| !it.stale));
        let mut bests = BTreeMap::from_iter(
            groups
                .iter()
                .zip(&reads)
                .map(|(&group, read)| (group, read.as_ref().ok().and_then(|it| it.rank))),
        );
        for spare in &self.lineage.spares {
            let best = bests.entry(spare.of).or_default();
            // A group that lacks what its spare has may have lost more.
            is_stale |= better(*best, spare.best) != *best;
            *best = better(*best, spare.best);
        }

        let (mut lost, mut trouble) = (BTreeSet::new(), None);
        for cut in self.lineage.ranked(|group| bests[&group]) {
            let way = Way {
                rounds: self.lineage.rounds_to(cut),
                picks: cut.groups().map(|group| bests[&group]).collect(),
                cost: cut.cost(|group| bests[&group]),
                is_stale: is_stale || trouble.is_some(),
            };
            if way.needs(cut).any(|need| lost.contains(&need)) {
                continue;
            }
            // Without an answer, the bare input would pass for the best that is saved.
            if way.needs(cut).all(|(_, pick)| pick.is_none()) {
                trouble = trouble.or(reads.iter().find_map(|it| it.clone().err()));
                if trouble.is_some() {
                    break;
                }
            }
            let find = async |need @ (group, pick)| match self.holder(group, pick).await {
                Ok(holder) => Ok((group, holder.id)),
                Err(cause) => Err((need, cause)),
            };
            match try_join_all(Vec::from_iter(way.needs(cut).map(find))).await {
                Ok(holders) => return Ok(way.through(&holders.into_iter().collect())),
                Err((need, cause)) => {
                    lost.insert(need);
                    trouble.get_or_insert(cause);
                }
            }
        }
        let cause = trouble.map_or_else(|| anyhow!("its first round is unknown"), Into::into);
        Err(cause).context("cannot read its best result")
    }

    async fn read(&self, group: GroupId) -> Result<Best, Error> {
        let (client, group) = (&self.client, self.client.locate(group).await?);
        weighed_best(client, &group, None, Some(client.patience())).await
    }

    async fn has_gain(&self, group: GroupId) -> bool {
        let read = async {
            self.client
                .read_best(&self.client.locate(group).await?, None)
                .await
        };
        read.await.is_ok_and(|it| it.rank.is_some())
    }

    /// Whichever of `group` and its spares first shows its root, and the way to `pick`. A better selection
    /// proves nothing, since it may have been reached another way.
    pub(crate) async fn holder(&self, group: GroupId, pick: Pick) -> Result<GroupSpec, Error> {
        let ask = async |holder: GroupId| {
            if holder != group {
                sleep(HEAD_START).await;
            }
            let holder = self.client.locate(holder).await?;
            self.client.root(&holder).await?;
            if let Some(to) = pick.map(|it| it.id) {
                self.client
                    .follow(
                        &holder,
                        Follow {
                            from: Some(to),
                            to,
                            skip: 0,
                        },
                    )
                    .await?;
            }
            Ok(holder)
        };
        let spares = self
            .lineage
            .spares
            .iter()
            .filter(|it| it.of == group)
            .map(|it| it.group);
        let calls = Vec::from_iter(spares.chain([group]).map(|it| Box::pin(ask(it))));
        select_ok(calls).await.map(|(holder, _)| holder)
    }
}

impl Way {
    /// Has `following`, which is at the bare input, check all of it.
    pub async fn follow(&self, following: &Following) -> anyhow::Result<()> {
        following.replay(&self.rounds, None).await?;
        following.end_at(&self.picks).await
    }

    /// Each of its groups, with the selection that it needs of that. It ends at `last`.
    fn needs(&self, last: &Cut) -> impl Iterator<Item = (GroupId, Pick)> {
        let left = self.rounds.iter().flat_map(|it| it.old.iter().copied());
        left.chain(last.groups().zip(self.picks.iter().copied()))
    }

    /// The same, with each group's holder in its place.
    fn through(mut self, holders: &BTreeMap<GroupId, GroupId>) -> Self {
        for Round { old, new, .. } in &mut self.rounds {
            let groups = old
                .iter_mut()
                .map(|it| &mut it.0)
                .chain(new.iter_mut().map(|it| &mut it.group));
            groups.for_each(|group| *group = holders[group]);
        }
        self
    }
}
