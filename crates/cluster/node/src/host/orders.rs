//! Turns the data folder, and then control's orders, into the goals of a node's logs.

use std::sync::Arc;

use regraft_control::{Duty, Kind, NewGroup, Purpose, Seated, Seating, Stage};
use regraft_controller::Orders;
use regraft_store::planted::Bug;

use super::Host;
use super::head_start::HeadStart;
use super::imported::is_imported;
use super::resting::Rest;
use super::slots::{Slot, Slots, Source};
use super::tenure::Tenure;

impl Host {
    /// Opens the replicas in its data folder. It is called once: when control has recognised the folder,
    /// or is away and the peers bear it out.
    pub(super) fn open_stored(&self) {
        self.spawn(self.clone().report());
        let Some(data) = &self.0.data else {
            return;
        };
        data.finish_removals();
        let ids = self.list_stored();
        let slots = &mut *self.0.slots.lock();
        slots.is_sealed = false;
        ids.iter().for_each(|&id| self.reconcile(slots, id));
        self.spawn(self.clone().inquire());
        self.spawn(self.clone().offer_unmentioned());
        self.spawn(self.clone().keep_imported());
        self.spawn(self.clone().scrub());
        self.spawn(self.clone().purge_for_room());
        self.spawn(self.clone().read_resting(ids));
    }

    /// Gives each stored group a closed slot, and returns them, the newest first.
    pub(super) fn list_stored(&self) -> Vec<regraft_store::GroupId> {
        let stored = self.0.data.as_ref().map(|it| it.stored_groups());
        let stored = stored.transpose().unwrap_or_else(|cause| {
            self.stop(format!("cannot read its data folder: {cause}"));
            None
        });
        let (slots, mut ids) = (&mut *self.0.slots.lock(), Vec::new());
        slots.hidden = self.hidden_at_start();
        for file in stored.into_iter().flatten() {
            let id = file.tenure.spec.id;
            let slot = Slot {
                rest: file
                    .summary
                    // A bare group is retired only while it is hidden, so it may have grown since.
                    .filter(|_| file.tenure.kind != Kind::Bare)
                    .filter(|it| self.libraries().keep_for(id, &it.library))
                    .map(|it| Rest::unseen(&it, &file.tenure)),
                ..Slot::new(
                    slots.sites.share(Arc::unwrap_or_clone(file.tenure)),
                    Source::Disk,
                )
            };
            slots.groups.insert(id, slot);
            ids.push(id);
        }
        ids
    }

    /// Takes the answer to a heartbeat. The first is whole, and has all that was decided before the start.
    pub(super) fn follow_orders(&self, orders: &Orders) {
        let (assignment, is_older) = (&orders.assignment, self.has_joined());
        for (&id, holding) in &assignment.groups {
            let Some(tenure) = Tenure::ordered(id, holding, &assignment.peers) else {
                tracing::error!(group = %id, "control has seated a group on an unknown node");
                continue;
            };
            let head_start = HeadStart::ordered(holding).filter(|_| is_older);
            let source = Source::Orders(holding.left);
            let slots = &mut *self.0.slots.lock();
            slots.unmentioned.remove(&id);
            // Another holder has had a purged job hidden again.
            if holding.duty != Duty::Discard && slots.deleted.remove(&id) {
                slots.groups.entry(id).and_modify(|it| it.is_purged = false);
            }
            if !is_older && !slots.groups.contains_key(&id) && holding.kind != Kind::Bare {
                slots.forfeits.push(id);
                self.0.has_reports.notify_one();
            }
            self.take_tenure(slots, tenure, source, head_start);
            if let (Duty::Serve(seat), Some(slot)) = (holding.duty, slots.groups.get_mut(&id)) {
                slot.owes_word = holding.seats[seat.index()].has_restarted();
                let seats = (0..).zip(&holding.seats);
                let whole = seats.filter(|it| it.1.behind_since_ms.is_none());
                slot.whole_seats = whole.map(|it| 1 << it.0).sum();
            }
        }
        if orders.is_whole {
            let slots = &mut *self.0.slots.lock();
            let held = slots.groups.keys().copied();
            slots.unmentioned = held
                .filter(|it| !assignment.groups.contains_key(it))
                .collect();
            self.0.has_unmentioned.notify_one();
        }
        if let Some(jobs) = &assignment.jobs
            && !Bug::KeepDeletedGroups.is_planted()
        {
            let slots = &mut *self.0.slots.lock();
            slots.hidden.clone_from(jobs.hidden());
            let mut deleted = Vec::new();
            for (&id, slot) in slots
                .groups
                .iter_mut()
                .filter(|it| jobs.is_purged(it.1.tenure.job))
            {
                slot.is_purged = true;
                deleted.push(id);
            }
            deleted.into_iter().for_each(|id| self.reconcile(slots, id));
        }
        let has_imported =
            || (assignment.groups.values()).any(|it| is_imported(it.job, &it.job_id));
        if assignment.jobs.is_some() || has_imported() {
            self.0.has_new_tenures.notify_one();
        }
        if !is_older {
            self.0.has_inquiries.notify_one();
            self.spawn(self.clone().undelete_listed());
        }
        if !is_older || !assignment.groups.is_empty() {
            self.0.joined.send_replace(true);
        }
    }

    pub(super) fn take_tenure(
        &self,
        slots: &mut Slots,
        tenure: Tenure,
        source: Source,
        head_start: Option<HeadStart>,
    ) {
        let (id, tenure) = (tenure.spec.id, slots.sites.share(tenure));
        self.0
            .connections
            .seats
            .learn(&tenure.spec, tenure.generations);
        let held = slots
            .groups
            .get(&id)
            .and_then(|it| it.tenure.post_of(self.name()));
        let slot = slots
            .groups
            .entry(id)
            .or_insert_with(|| Slot::new(tenure.clone(), source));
        if held != tenure.post_of(self.name()) {
            let post = tenure.post_of(self.name());
            let its_own = post.and_then(|it| slot.own_head_start(it, tenure.is_behind));
            (slot.head_start, slot.lacking_since) = (head_start.or(its_own).map(Box::new), None);
        } else if let Some(group) = slot.handle() {
            group.set_tenure(tenure.clone());
        }
        slot.rest.take_if(|_| !tenure.allows_rest(&slot.tenure));
        (slot.tenure, slot.source) = (tenure, source);
        self.reconcile(slots, id);
    }

    /// Opens a `group` that the control of this one process has just placed, ahead of its orders.
    pub(crate) fn hold_alone(&self, group: NewGroup) {
        let own = Seated {
            name: self.name().to_string(),
            address: String::new(),
            machine: String::new(),
            generation: 0,
            is_serving: true,
        };
        let seating = Seating {
            group: group.id,
            job: group.job,
            job_id: String::new(),
            name: group.name,
            kind: match group.purpose {
                Purpose::Files => Kind::Files,
                Purpose::Region(fence) => Kind::Region(fence.circuit.place),
                Purpose::Bare => Kind::Bare,
            },
            stage: Stage::Placed,
            seats: vec![own],
            may_lack_saved: false,
        };
        let slots = &mut *self.0.slots.lock();
        if !slots.groups.contains_key(&group.id) && !slots.deleted.contains(&group.id) {
            let tenure = Tenure::new(group.job, seating).expect("its own name is valid");
            self.take_tenure(slots, tenure, Source::Orders(0), None);
        }
    }
}
