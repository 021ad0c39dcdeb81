//! Moves a circuit whose group is out of reach to a new one, when its job has no client to do so.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use regraft_node::{Client, Error, GroupSpec, NodeName};
use regraft_store::{GroupId, quorum};
use tokio::task::block_in_place;

use super::{Base, Plan, Recut, Rounds, Site};
use crate::announcement::{Announcement, Entry, Part};
use crate::clock::JobClock;

/// The time between two roll calls of a group, and for each.
pub(crate) const ROLL_CALL_GAP: Duration = Duration::from_secs(3);

/// Whether most replicas of `group` are away, though most of the catalogue's are not. A deleted
/// group is not.
pub(crate) async fn is_out_of_reach(client: &Client, group: &GroupSpec) -> bool {
    let client = &client.with_patience(ROLL_CALL_GAP);
    let is_present = async |nodes: &[NodeName], group| {
        let statuses = join_all(nodes.iter().map(|node| client.group_status(node, group))).await;
        let is_deleted = statuses.contains(&Err(Error::Deleted));
        is_deleted || statuses.iter().flatten().filter(|it| it.ready).count() >= quorum(nodes.len())
    };
    match client.cluster() {
        Some(cluster) if !is_present(&group.replicas, group.id).await => {
            is_present(cluster.catalogue_replicas(), GroupId::CATALOGUE).await
        }
        _ => false,
    }
}

impl Site {
    /// Saves a spare of `lost`, and then a round in which its gates go on from the best that any of its
    /// replicas has. It does nothing if a round has left that group already.
    pub async fn rescue(&self, lost: &GroupSpec, clock: &JobClock) -> anyhow::Result<()> {
        let outcome = self.outcome(lost).await.context("no replica answers")?;
        self.client.read_catalogue_even_if_stale().await?;
        if let Some((base, _)) = self.base_of(lost.id)
            && !self.has_spare(lost.id, outcome.pick)
        {
            let saved = self.copy_to_spare(base.name(), lost, outcome.pick).await;
            saved.context("cannot save a spare")?;
            self.client.read_catalogue_even_if_stale().await?;
        }
        let Some((base, regions)) = self.base_of(lost.id) else {
            return Ok(());
        };
        let now_ms = clock.now_ms();
        let of = |region: &Entry| (region.spec.id == lost.id).then(|| outcome.clone());
        let (outcomes, times) = (regions.iter().map(of), (now_ms, base.end_ms(now_ms)));
        let cut = || Recut::new(base, outcomes.collect(), self.library.gate_set(), times);
        let Recut {
            mut round, roots, ..
        } = block_in_place(cut);
        for (place, root) in roots {
            let entry = &mut round.part.circuits[place];
            entry.spec = self.clone().found_region(entry.name.clone(), root).await?;
        }
        let name = &round.home.name;
        tracing::warn!("a group of {name} is out of reach; it goes on from a replica's best");
        Ok(self.propose(round).await?)
    }

    /// What a round that replaces `group` would follow, and the regions of that.
    fn base_of(&self, group: GroupId) -> Option<(Base, Vec<Entry>)> {
        let catalogue = self.client.catalogue();
        let (catalogue, is_it) = (catalogue.borrow(), |entry: &Entry| entry.spec.id == group);
        let rounds = Rounds::of_all(&catalogue);
        let mut current = rounds.values().filter_map(Rounds::current);
        if let Some(round) = current.find(|round| round.part.circuits.iter().any(is_it)) {
            return Some((Base::Round(round.clone()), round.part.circuits.clone()));
        }
        let mut notes = Announcement::of(catalogue.jobs().get(&*self.job)?);
        let home = notes.find_map(|note| {
            let Announcement::Open(part) = note else {
                return None;
            };
            let entry = part.circuits.iter().find(|it| is_it(it))?.clone();
            let share = (entry.cost.gates as f64 + 1.0) / part.job_gates.max(1) as f64;
            let (plan, circuits) = (Plan::whole(share.min(1.0), part.end_ms()), Vec::new());
            let part = Part { circuits, ..part };
            Some((Base::Home(entry.clone(), part, plan), vec![entry]))
        });
        home.filter(|_| !rounds.contains_key(&group))
    }
}
