//! The way on for a group of which no holder serves.
//!
//! Replicas that may be new disks do not catch up from each other, since a former holder may have what they all
//! lack. Control knows the former holders, but not what a replica's log holds. So a replica that has waited in vain
//! says that it has a log, and control takes one such for the survivor of a successor. Every other holder, current
//! or former, is then unheard until its log is merged.
//!
//! A replica that has only restarted counts as serving. It takes the same way if the peers that it lacks are down,
//! or have dropped their copies.

use regraft_store::{GroupId, SAVED_COPIES, Seat};

use super::Checked;
use crate::command::Refusal;
use crate::ids::NodeId;
use crate::state::State;

impl State {
    /// A stale replica waits for holders that may come back, since a successor would be stale too.
    pub(super) fn wait(
        &mut self,
        id: GroupId,
        post: (Seat, u32),
        order: (u64, u64),
        is_stale: bool,
    ) -> Checked {
        let group = self.group(id)?;
        let is_silent = |&it: &NodeId| !self.nodes()[&it].is_up() || self.has_dropped(it, id);
        let down = Vec::from_iter(group.nodes().filter(is_silent));
        let is_gone = |&it: &NodeId| self.is_written_off(it) || self.has_dropped(it, id);
        let is_in_vain = match is_stale {
            true => !down.is_empty() && down.iter().all(is_gone),
            false => down.len() > usize::from(group.seats.len() > SAVED_COPIES),
        };
        match is_in_vain {
            true => self.volunteer(id, post, order),
            false => Ok(()),
        }
    }

    pub(super) fn volunteer(
        &mut self,
        id: GroupId,
        (seat, generation): (Seat, u32),
        order: (u64, u64),
    ) -> Checked {
        let group = self.group(id)?;
        let holder = group.seats.get(seat.index()).ok_or(Refusal::Superseded)?;
        let is_needed = self.serving(group) == usize::from(self.is_serving(holder));
        if !is_needed && holder.behind_since_ms.is_some() {
            return Ok(());
        }
        self.report(id, (seat, generation), is_needed, order)?;
        if is_needed {
            self.edit_group(id, |group| {
                let former = group.former.keys().copied();
                let new = Vec::from_iter(former.filter(|it| !group.unheard.contains(it)));
                group.unheard.extend(new);
            });
        }
        Ok(())
    }
}
