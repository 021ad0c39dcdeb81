//! Dropping the replicas of a deleted job, and taking that back if the catalogue loses the deletion.

use regraft_store::GroupId;

use super::Host;
use crate::{Error, Listing};

/// Whether the node has started on the very disk that it last ran on. Only a seat in the catalogue shows that.
#[derive(Default)]
pub(super) struct Lineage {
    is_original: Option<bool>,
    /// The groups that were deleted before that was known, and before they had caught up.
    doubted: Vec<GroupId>,
}

impl Lineage {
    fn vouches_for(&mut self, id: GroupId) -> bool {
        self.doubted
            .extend(self.is_original.is_none().then_some(id));
        self.is_original == Some(true)
    }
}

impl Host {
    /// Notes what the catalogue's replica has shown of the disk, when it first caught up.
    pub(super) fn note_lineage(&self, is_original: bool) {
        let trusted = {
            let lineage = &mut self.0.groups.lock().lineage;
            let doubted = std::mem::take(&mut lineage.doubted);
            lineage
                .is_original
                .get_or_insert(is_original)
                .then_some(doubted)
        };
        if let Some((data, groups)) = self.0.data.as_ref().zip(trusted) {
            groups.into_iter().for_each(|id| data.trust_deleted(id));
        }
    }

    /// Closes the replica of the group `id` and sets its folder aside.
    pub(super) fn delete(&self, id: GroupId) {
        if id == GroupId::CATALOGUE {
            return;
        }
        let may_be_behind = self.may_be_behind(id);
        let open = {
            let mut groups = self.0.groups.lock();
            if !groups.deleted.insert(id) {
                return;
            }
            groups.behind.extend(may_be_behind.then_some(id));
            groups.stopped.remove(&id);
            groups.held_back.remove(&id);
            groups.saved.remove(&id);
            self.0.room.claim(id, 0);
            groups.open.remove(&id)
        };
        match open {
            Some(group) => group.inbox().close(),
            None => self.remove_folder(id),
        }
        self.withdraw(id);
    }

    /// Whether the disk may lack something that this node has acknowledged of the group `id`.
    fn may_be_behind(&self, id: GroupId) -> bool {
        match self.group(id) {
            Ok(group) => !group.may_be_founded() && !group.watch().borrow().is_caught_up(),
            Err(Error::Stopped { .. }) => true,
            Err(_) => !self.has_joined(),
        }
    }

    pub(super) fn remove_folder(&self, id: GroupId) {
        if let Some(data) = &self.0.data {
            let may_be_behind = self.0.groups.lock().behind.remove(&id);
            data.note_deleted(id, may_be_behind);
            if may_be_behind && self.0.groups.lock().lineage.vouches_for(id) {
                data.trust_deleted(id);
            }
            data.remove(id);
        }
    }

    /// Whether the replicas of the deleted `job` have closed, and their folders are set aside.
    pub(super) fn has_dropped(&self, job: &str) -> bool {
        let has_log = |it: &Listing| self.0.data.iter().any(|data| data.has_log(it.spec.id));
        !self.circuits_of(job).iter().any(has_log)
    }

    /// Knows no more of a `job` that it [has dropped](Host::has_dropped) than a restart would. Its replicas
    /// come back if the catalogue lists them.
    pub(super) fn forget_deletion(&self, job: &str) {
        let circuits = self.circuits_of(job);
        if let Some(data) = &self.0.data {
            circuits
                .iter()
                .for_each(|it| data.trust_deleted(it.spec.id));
        }
        self.client().forget_job(job, || {
            let mut groups = self.0.groups.lock();
            groups.followed.remove(job);
            for id in circuits.iter().map(|it| it.spec.id) {
                if groups.deleted.remove(&id) {
                    groups.undeleted.insert(id);
                }
            }
        });
    }

    fn circuits_of(&self, job: &str) -> Vec<Listing> {
        let catalogue = self.client().catalogue();
        let circuits = catalogue
            .borrow()
            .jobs()
            .get(job)
            .map(|it| it.circuits.clone());
        circuits.unwrap_or_default()
    }
}
