//! Finds the best saved result of an imported circuit.
//!
//! It is fresh on positive evidence alone: its client has called it final, or else its lineage lacks nothing, and a
//! majority of every group and spare in it has answered, with its diffs weighed. A timeout or an error is no evidence.
//! Nor is a result fresh that is dearer than one that was written or read before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::{OptionFuture, join_all, select_ok, try_join_all};
use regraft_circuit::Cost;
use regraft_control::{Pick, Round};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::Following;
use regraft_owner::weighing::weighed_best;
use regraft_store::{Best, Follow, GroupId, better};
use tokio::time::sleep;

use crate::lineage::{Cut, Lineage};
use crate::record::Graph;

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
    /// Each region that there is after those, and its selection.
    ends: Vec<(GroupId, Pick)>,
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

    /// The two-qubit gain that it began with, from an earlier result.
    pub fn carried(&self) -> i64 {
        self.lineage.record.carried
    }

    /// Whether any of its groups has a spare.
    pub fn has_spares(&self) -> bool {
        !self.lineage.spares.is_empty()
    }

    /// The way to its final result. Without that, the way to the cheapest whose records are all within reach.
    pub async fn best(&self) -> anyhow::Result<Way> {
        let record = &self.lineage.record;
        let last = OptionFuture::from(record.final_best.as_ref().map(|it| self.way_to(it)));
        let mut way = match last.await {
            Some(Ok(way)) => way,
            lost => {
                let mut way = self.cheapest().await?;
                way.is_stale |= lost.is_some();
                way
            }
        };
        way.is_stale |= record.least.is_some_and(|least| least < way.cost);
        Ok(way)
    }

    /// The way to a result that `fetch` has written for less than `cost`, if there is one.
    pub async fn fetched_for_less(&self, cost: Cost) -> Option<anyhow::Result<Way>> {
        let (graph, _) = (self.lineage.record.fetched.as_ref()).filter(|it| it.1 < cost)?;
        Some(self.way_to(graph).await.map_err(Into::into))
    }

    async fn way_to(&self, Graph { cut, picks }: &Graph) -> Result<Way, Error> {
        let way = Way::to(&self.lineage, &self.lineage.cuts[*cut], picks.clone());
        self.find(way).await.map_err(|it| it.1)
    }

    /// Has `way` lead through the groups that hold it, or says what none has shown.
    async fn find(&self, way: Way) -> Result<Way, ((GroupId, Pick), Error)> {
        let find = async |need @ (group, pick)| match self.holder(group, pick).await {
            Ok(holder) => Ok((group, holder.id)),
            Err(cause) => Err((need, cause)),
        };
        let holders = try_join_all(Vec::from_iter(way.needs().map(find))).await?;
        Ok(way.through(&holders.into_iter().collect()))
    }

    async fn cheapest(&self) -> anyhow::Result<Way> {
        let (groups, spares) = (self.lineage.groups(), &self.lineage.spares);
        let strays = self.lineage.strays.iter().map(|&it| self.has_gain(it));
        let (reads, spared, gains) = tokio::join!(
            join_all(groups.iter().map(|&it| self.read(it))),
            join_all(spares.iter().map(|it| self.read(it.group))),
            join_all(strays)
        );
        let is_stale = !self.lineage.is_complete
            || gains.contains(&true)
            || (reads.iter().chain(&spared)).any(|it| !it.as_ref().is_ok_and(|it| !it.stale));
        let mut bests = BTreeMap::from_iter(
            groups
                .iter()
                .zip(&reads)
                .map(|(&group, read)| (group, read.as_ref().ok().and_then(|it| it.rank))),
        );
        // A spare may be ahead of a sound group: it may have diffs that were never confirmed, or have made more of them.
        for (spare, read) in spares.iter().zip(spared) {
            let best = bests.entry(spare.of).or_default();
            *best = better(
                *best,
                read.map_or(spare.best, |it| better(it.rank, spare.best)),
            );
        }

        let (mut lost, mut trouble) = (BTreeSet::new(), None);
        for cut in self.lineage.ranked(|group| bests[&group]) {
            let mut way = Way::to(
                &self.lineage,
                cut,
                cut.groups().map(|it| bests[&it]).collect(),
            );
            way.is_stale = is_stale || trouble.is_some();
            if way.needs().any(|need| lost.contains(&need)) {
                continue;
            }
            // Without an answer, the bare input would pass for the best that is saved.
            if way.needs().all(|(_, pick)| pick.is_none()) {
                trouble = trouble.or(reads.iter().find_map(|it| it.clone().err()));
                if trouble.is_some() {
                    break;
                }
            }
            match self.find(way).await {
                Ok(way) => return Ok(way),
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
        let (client, usual) = (&self.client, self.client.locate(group).await?);
        let confirmed = client.confirmed_seats(group).await;
        let group = confirmed.as_ref().unwrap_or(&usual);
        let mut best = weighed_best(client, group, None, Some(client.patience())).await?;
        best.stale |= confirmed.is_none();
        Ok(best)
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
    /// That to these `picks` of `cut`.
    fn to(lineage: &Lineage, cut: &Cut, picks: Vec<Pick>) -> Self {
        let ends = Vec::from_iter(cut.groups().zip(picks));
        let picks = BTreeMap::from_iter(ends.iter().copied());
        Self {
            rounds: lineage.rounds_to(cut),
            cost: cut.cost(|group| picks[&group]),
            ends,
            is_stale: false,
        }
    }

    /// The group that holds its end and the selection there, if that is one region.
    pub fn only_end(&self) -> Option<(GroupId, Pick)> {
        let holder = self.rounds.last()?.new.first()?.group;
        let [(_, pick)] = self.ends[..] else {
            return None;
        };
        Some((holder, pick))
    }

    /// Has `following`, which is at the bare input, check all of it.
    pub async fn follow(&self, following: &Following) -> anyhow::Result<()> {
        following.replay(&self.rounds, None).await?;
        let picks = Vec::from_iter(self.ends.iter().map(|it| it.1));
        following.end_at(&picks).await
    }

    /// Each of its groups, with the selection that it needs of that.
    fn needs(&self) -> impl Iterator<Item = (GroupId, Pick)> {
        let left = self.rounds.iter().flat_map(|it| it.old.iter().copied());
        left.chain(self.ends.iter().copied())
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
