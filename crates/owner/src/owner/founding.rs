//! Saves a region in a new group.

use std::sync::Arc;
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_control::{Command, Fence, NewGroup, Purpose};
use regraft_diff::DepthBound;
use regraft_node::{Error, GroupSpec, replica_bytes};
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_store::{Batch, GroupId, Input, Libraries};
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY, Searched, commit};
use crate::blocking::work_on;
use crate::following::Following;

/// A new group that takes longer has a slow replica, and another is tried.
const FOUNDING: Duration = Duration::from_secs(10);
/// The pause between two attempts doubles up to this, since each packs the root anew.
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// A group that no round lists yet. Dropping it gives its room back.
pub(super) struct Unlisted {
    founder: Founder,
    group: Option<GroupId>,
}

impl Unlisted {
    /// Leaves it to a round.
    pub fn keep(mut self) {
        self.group = None;
    }
}

impl Drop for Unlisted {
    fn drop(&mut self) {
        if let Some((group, runtime)) = self.group.zip(Handle::try_current()) {
            let (client, command) = (
                self.founder.following.client.clone(),
                Command::Abandon(self.founder.fence, group),
            );
            // The room comes back when the circuit finishes, at the latest.
            runtime.spawn(async move { timeout(FOUNDING, commit(&client, command)).await });
        }
    }
}

/// What the groups of one circuit have in common.
#[derive(Clone)]
pub(super) struct Founder {
    following: Following,
    fence: Fence,
    local: Option<Arc<Libraries>>,
    searched: Arc<Mutex<Searched>>,
}

impl Owner {
    pub(super) fn founder(&self) -> Founder {
        Founder {
            following: self.following.clone(),
            fence: self.mandate.fence,
            local: self.mandate.local.clone(),
            searched: self.searched.clone(),
        }
    }
}

impl Founder {
    /// Saves `root`, and `more` after it, for as long as trying again may help.
    pub async fn found(
        self,
        name: String,
        root: (Arc<Circuit>, Option<DepthBound>),
        more: Vec<Batch>,
    ) -> Result<(GroupSpec, Unlisted), Error> {
        let mut pause = RETRY;
        loop {
            let cause = match self.attempt(&name, &root, &more).await {
                Err(cause) if !cause.is_permanent() => cause,
                outcome => return outcome,
            };
            if pause == RETRY {
                tracing::warn!(%cause, "cannot save {name} yet");
            }
            self.searched.lock().symptom = Some(format!("it could not be saved: {cause}"));
            sleep(pause).await;
            pause = LONGEST_RETRY.min(2 * pause);
        }
    }

    async fn attempt(
        &self,
        name: &str,
        (root, depth): &(Arc<Circuit>, Option<DepthBound>),
        more: &[Batch],
    ) -> Result<(GroupSpec, Unlisted), Error> {
        let Following {
            capacity, checked, ..
        } = &self.following;
        let (original, _turn) = (checked.original(), capacity.uploads.acquire().await);
        let input = Input {
            library: original.checker.library(),
            circuit: root,
            frame: &[],
            coupling: original.coupling.as_deref(),
        };
        let ((id, batches), bytes) = work_on(root.gates.len(), || {
            (
                input.pack_within(depth.as_ref(), random()),
                replica_bytes(root),
            )
        });
        if let Some(local) = &self.local {
            local.lend(root, &batches);
        }
        let unlisted = Unlisted {
            founder: self.clone(),
            group: Some(id),
        };
        let group = NewGroup {
            id,
            job: self.fence.circuit.job,
            name: name.into(),
            purpose: Purpose::Region(self.fence),
            bytes,
        };
        let client = self.following.client_with(FOUNDING);
        let spec = client.found(group).await?;
        client.save_input(&spec, batches).await?;
        for batch in more {
            self.following.client.save(&spec, batch.clone()).await?;
        }
        Ok((spec, unlisted))
    }
}
