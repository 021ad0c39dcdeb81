//! A node that has run through a restore calls a live job deleted until it notices, so the catalogue has
//! the last word.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use regraft_store::GroupId;

use super::Client;
use crate::{Error, NodeName};

/// How long the catalogue has to answer.
const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// What to make of the word of `node` that `group` has been deleted. It is boxed since it makes calls.
    pub(super) fn check_deletion<'a>(
        &'a self,
        node: &'a NodeName,
        group: GroupId,
    ) -> BoxFuture<'a, Error> {
        let check = async move {
            let client = self.with_patience(PATIENCE.min(self.patience / 2));
            let is_read = self.is_deleted(group) == Some(true)
                || client.read_catalogue_even_if_stale().await.is_ok();
            let cause = match (self.is_deleted(group), is_read) {
                (Some(true), _) | (None, true) => return Error::Deleted,
                (Some(false), true) => "it has missed a restore, and is yet to notice",
                (_, false) => "it takes the job for deleted, and the catalogue is out of reach",
            };
            let (node, cause) = (node.clone(), cause.into());
            Error::Stopped { node, cause }
        };
        check.boxed()
    }

    /// Whether the job of `group` is known to have a tombstone. `None` if no job is known to have it.
    fn is_deleted(&self, group: GroupId) -> Option<bool> {
        let catalogue = self.shared.catalogue.borrow();
        let mut jobs = catalogue.jobs().values();
        let job = jobs.find(|job| job.circuits.iter().any(|it| it.spec.id == group))?;
        Some(job.deleted)
    }
}
