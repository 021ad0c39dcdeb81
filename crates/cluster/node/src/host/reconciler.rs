//! Takes the steps that the [plan](super::plan) calls for. Whatever changes a slot ends by coming here.

mod removal;

use regraft_store::GroupId;

use self::removal::Warrant;
use super::Host;
use super::plan::{Goal, Step, next_step};
use super::running::Urgency;
use super::slots::{Slot, Slots, Source, State};

impl Host {
    /// Begins the next step for the log of `id`, if there is one. No step blocks.
    pub(super) fn reconcile(&self, slots: &mut Slots, id: GroupId) {
        self.reconcile_with(slots, id, None);
    }

    fn reconcile_with(&self, slots: &mut Slots, id: GroupId, urgency: Option<Urgency>) {
        let may_write = !slots.is_sealed && !self.is_stopped();
        let Some(slot) = slots.groups.get_mut(&id).filter(|_| may_write) else {
            return;
        };
        let goal = slot.goal(self.name());
        if goal == Goal::Remove {
            slots.deleted.insert(id);
        }
        let Some(step) = next_step(goal, slot.phase()) else {
            return;
        };
        tracing::debug!(group = %id, ?step, "a log follows its orders");
        if let State::Open(group) = std::mem::replace(&mut slot.state, State::Busy) {
            group.inbox().close();
        }
        let host = self.clone();
        match step {
            Step::Close => {}
            Step::Open(post) => {
                slot.state = State::Open(self.launch(slot, post, urgency));
                let spec = slot.tenure.spec.clone();
                self.watch_peers(slots, &spec.replicas);
            }
            Step::Merge => self.spawn(async move {
                let state = if host.merge(id).await {
                    State::Merged
                } else {
                    State::Closed
                };
                host.edit_slot(id, |slot| slot.state = state);
            }),
            Step::Remove => {
                let warrant = Warrant::of(slot, goal);
                (self.pool()).run_in_background(move || host.remove_log(id, warrant))
            }
            Step::Forget => {
                if let (Source::Orders(left), false) = (slot.source, slot.is_purged) {
                    slots.releases.push((id, left));
                    self.0.has_reports.notify_one();
                }
                slots.groups.remove(&id);
            }
        }
    }

    pub(super) fn edit_slot(&self, id: GroupId, edit: impl FnOnce(&mut Slot)) {
        let slots = &mut *self.0.slots.lock();
        slots.groups.get_mut(&id).map(edit);
        self.reconcile(slots, id);
    }

    /// Opens the log of `id` if it rests, and tells whether it did.
    pub(super) fn end_rest(&self, id: GroupId, urgency: Urgency) -> bool {
        self.end_rest_in(&mut self.0.slots.lock(), id, urgency)
    }

    pub(super) fn end_rest_in(&self, slots: &mut Slots, id: GroupId, urgency: Urgency) -> bool {
        let rest = slots.groups.get_mut(&id).and_then(|it| it.rest.take());
        self.reconcile_with(slots, id, Some(urgency));
        rest.is_some()
    }
}
