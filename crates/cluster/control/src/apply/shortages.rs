//! Taking a holder's word on its [room for a deleted job](crate::shortage).

use std::collections::BTreeSet;

use regraft_store::SAVED_COPIES;

use super::{Checked, require, require_valid};
use crate::command::Refusal;
use crate::deletion::JobFence;
use crate::group::Holder;
use crate::ids::{JobKey, NodeId};
use crate::shortage::Shortage;
use crate::state::State;

impl State {
    pub(super) fn note_shortage(&mut self, fence: JobFence, node: NodeId, bytes: u64) -> Checked {
        let job = fence.job;
        self.require_current(fence)?;
        require(self.is_hidden(job), Refusal::Superseded)?;
        require_valid(self.is_unwanted(job), "no user has deleted the job")?;
        let groups = self.index.groups_of_job(job);
        let seated = groups.iter().flat_map(|it| self.groups()[it].nodes());
        let holders = BTreeSet::from_iter(seated.filter(|&it| self.node(it).is_ok()));
        require(holders.contains(&node), Refusal::Unfit)?;

        // One that is down may long have had room again.
        let others = self.tables.additions.shortages.get(&job);
        let is_short = |it: &&NodeId| {
            **it == node
                || others.is_some_and(|all| all.contains_key(it)) && self.nodes()[it].is_up()
        };
        let short = Vec::from_iter(holders.iter().filter(is_short).copied());
        if 2 * short.len() > holders.len() {
            self.purge_early(job, &short);
            return Ok(());
        }

        let (mut dropped, now_ms) = (Vec::new(), self.now_ms());
        for id in groups {
            let (own, others): (Vec<&Holder>, _) =
                (self.groups()[&id].seats.iter()).partition(|it| it.node == node);
            let whole = others.iter().filter(|it| self.is_serving(it)).count();
            if own.is_empty() || whole < SAVED_COPIES || self.has_dropped(node, id) {
                continue;
            }
            // Under a new generation, no peer counts what it has acknowledged.
            self.edit_group(id, |group| {
                for holder in group.seats.iter_mut().filter(|it| it.node == node) {
                    holder.generation = holder.generation.saturating_add(1);
                    (holder.behind_since_ms, holder.succeeds) = (Some(now_ms), false);
                }
            });
            dropped.push(id);
        }
        let nodes = self.tables.additions.shortages.entry(job).or_default();
        let shortage = nodes.entry(node).or_default();
        shortage.bytes = shortage.bytes.max(bytes);
        shortage.dropped.extend(dropped);
        self.touch(node);
        Ok(())
    }

    pub(super) fn note_room(&mut self, job: JobKey, node: NodeId) -> Checked {
        let all = &mut self.tables.additions.shortages;
        let shortage = all.get_mut(&job).and_then(|it| it.remove(&node));
        all.retain(|_, nodes| !nodes.is_empty());
        shortage.into_iter().for_each(|it| self.give_back(node, it));
        Ok(())
    }

    /// Has every holder of `job` take its copies back.
    pub(super) fn end_shortages(&mut self, job: JobKey) {
        let nodes = self.tables.additions.shortages.remove(&job);
        (nodes.into_iter().flatten()).for_each(|(node, it)| self.give_back(node, it));
    }

    fn give_back(&mut self, node: NodeId, shortage: Shortage) {
        let now_ms = self.now_ms();
        for id in shortage.dropped {
            // Its time for the copy begins now.
            self.edit_group(id, |group| {
                for holder in group.seats.iter_mut().filter(|it| it.node == node) {
                    (holder.behind_since_ms, holder.succeeds) = (Some(now_ms), false);
                }
            });
        }
        self.touch(node);
    }
}
