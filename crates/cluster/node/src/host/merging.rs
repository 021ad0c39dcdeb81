//! A former holder offers its log to the group, since that may have the last copy of a record.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use regraft_runtime::random::rng;
use regraft_store::planted::Bug;
use regraft_store::{FormerLog, GroupId, Request, Response};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::Host;
use super::plan::Goal;
use super::tenure::Tenure;
use crate::NodeName;

/// How many logs are read or offered at once.
pub(super) const AT_ONCE: usize = 8;
const PAGE_BYTES: usize = 1 << 20;
/// The pause after an offer that is not saved. It doubles, up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
const PATIENCE: Duration = Duration::from_secs(30);

impl Host {
    /// Returns `true` once the group has saved all of this node's log, or `false` if that is no longer wanted.
    pub(super) async fn merge(&self, id: GroupId) -> bool {
        let (mut log, mut pause, mut is_merged) = (None, PAUSES.0, false);
        while let Some(tenure) = self.merging(id) {
            let turn = self.0.merging_turns.acquire().await;
            match self.offer(&mut log, &tenure).await {
                Ok(true) => {
                    is_merged = true;
                    break;
                }
                Ok(false) => _ = self.0.slots.lock().unmerged.remove(&id),
                Err(cause) => {
                    if (self.0.slots.lock().unmerged.insert(id, cause.to_string())).is_none() {
                        tracing::warn!(group = %id, %cause, "cannot merge the log of a seat that has moved");
                    }
                }
            }
            drop(turn);
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
        self.0.slots.lock().unmerged.remove(&id);
        is_merged
    }

    fn merging(&self, id: GroupId) -> Option<Arc<Tenure>> {
        let slots = self.0.slots.lock();
        let slot = slots.groups.get(&id)?;
        (slot.goal(self.name()) == Goal::Merge).then(|| slot.tenure.clone())
    }

    /// Sends one holder all that it takes, and tells whether the whole log is saved.
    async fn offer(&self, kept: &mut Option<FormerLog>, tenure: &Tenure) -> io::Result<bool> {
        let (id, generations) = (tenure.spec.id, tenure.generations);
        let read = move |host: &Host| {
            host.0
                .data
                .as_ref()
                .map_or(Ok(None), |it| it.former_log(id, generations))
        };
        let log = match kept.take() {
            None => self.in_background(read).await?,
            log => log,
        };
        let Some(mut log) = log.filter(|_| !Bug::DiscardFormerLog.is_planted()) else {
            return Ok(true);
        };
        let (client, node, mut held_there) = (
            self.client().with_patience(PATIENCE),
            self.any_holder(tenure),
            None,
        );
        loop {
            let page = move |host: &Host| Ok((log.request(PAGE_BYTES, host.libraries())?, log));
            let request: Request;
            (request, log) = self.in_background(page).await?;
            let Ok(response) = client.ask(&node, id, request).await else {
                break;
            };
            let has_grown = matches!(&response, Response::Adopted { held, .. }
                if held_there.replace(held.clone()).as_ref() != Some(held) && !log.is_within(held));
            if log.take(response) {
                return Ok(true);
            }
            if !has_grown {
                break;
            }
        }
        *kept = Some(log);
        Ok(false)
    }

    fn any_holder(&self, tenure: &Tenure) -> NodeName {
        let absent = self.client().absent(&tenure.spec);
        // A link that is down stays so until it is tried.
        let weight = |node: &NodeName| match absent.contains(node) || node == self.name() {
            true => 1,
            false => 20,
        };
        let node = tenure.spec.replicas.choose_weighted(&mut rng(), weight);
        node.expect("only an abandoned group has no seat").clone()
    }

    async fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Host) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (host, (done, outcome)) = (self.clone(), oneshot::channel());
        self.pool()
            .run_in_background(move || _ = done.send(work(&host)));
        outcome
            .await
            .unwrap_or(Err(io::ErrorKind::Interrupted.into()))
    }
}
