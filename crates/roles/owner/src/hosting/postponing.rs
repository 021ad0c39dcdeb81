//! Gives a circuit back to control while it needs holders that are away, so that it takes no memory meanwhile.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::bail;
use regraft_control::{Absence, CircuitId, Refusal};
use regraft_controller::Error;
use regraft_store::GroupId;
use tokio::time::{sleep, timeout};

use super::tenure::{NodeFault, Tenure};
use crate::owner::RETRY;

/// Ends a tenure. The circuit gets its next owner once these groups are awaited no longer.
#[derive(Debug, thiserror::Error)]
#[error("it needs nodes that are away")]
pub(super) struct Postponed(pub Vec<GroupId>);

/// Control's word on those of a circuit's groups that have had absent holders.
pub(super) struct Absences(pub BTreeMap<GroupId, Absence>);

impl Absences {
    /// Those of `groups` that wait for a holder.
    pub fn awaited(&self, groups: impl IntoIterator<Item = GroupId>) -> Vec<GroupId> {
        let is_awaited = |it: &GroupId| matches!(self.0.get(it), Some(Absence::Awaited(_)));
        groups.into_iter().filter(is_awaited).collect()
    }

    /// All that do.
    pub fn all_awaited(&self) -> Vec<GroupId> {
        self.awaited(self.0.keys().copied())
    }

    /// Those that have no replica left.
    pub fn gone(&self) -> impl Iterator<Item = GroupId> {
        let gone = self.0.iter().filter(|it| matches!(it.1, Absence::Gone(_)));
        gone.map(|it| *it.0)
    }

    /// What to say if one of `groups` may have lost saved records.
    pub fn loss(&self, groups: impl IntoIterator<Item = GroupId>) -> Option<String> {
        groups.into_iter().find_map(|it| match self.0.get(&it)? {
            Absence::Lost(names) | Absence::Gone(names) => Some(format!(
                "what only {} had saved of it is lost",
                names.join(", ")
            )),
            Absence::Awaited(_) | Absence::Over => None,
        })
    }
}

impl Tenure {
    /// Asks control, however long that is away.
    pub async fn absences(&self) -> Result<Absences, Refusal> {
        self.absences_of(self.fence.circuit).await
    }

    /// The same for any `circuit`.
    pub async fn absences_of(&self, circuit: CircuitId) -> Result<Absences, Refusal> {
        loop {
            match self.node.client.control().circuit(circuit).await {
                Ok(brief) => return Ok(Absences(brief.absences)),
                Err(Error::Refused(refusal)) => return Err(refusal),
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Until its deadline a circuit keeps its owner, so that it can be final as soon as the `awaited` are whole.
    pub fn postpone_if_due(&self, awaited: Vec<GroupId>) -> Result<(), Postponed> {
        match awaited.is_empty() || !self.time_left().is_zero() {
            true => Ok(()),
            false => Err(Postponed(awaited)),
        }
    }

    /// Fails after the deadline if the group of its input and its result has no replica left.
    pub async fn require_files(&self) -> anyhow::Result<()> {
        if let Some(files) = self.files().filter(|_| self.time_left().is_zero())
            && let Ok(Ok(absences)) = timeout(4 * RETRY, self.absences()).await
            && absences.gone().any(|it| it == files.id())
            && let Some(loss) = absences.loss([files.id()])
        {
            bail!("its input is gone: {loss}");
        }
        Ok(())
    }

    /// Does `work`, which reads `files`, unless that still waits for the store after the deadline. Only their loss
    /// fails the circuit.
    pub async fn unless_postponed<T>(
        &self,
        files: GroupId,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let postponement = async {
            loop {
                sleep(2 * RETRY).await;
                if self.time_left().is_zero() && self.waits_for_store.load(Relaxed) {
                    let absences = self.absences().await?;
                    self.postpone_if_due(absences.awaited([files]))?;
                    match absences.loss([files]) {
                        Some(loss) => bail!("its stored files cannot be read: {loss}"),
                        None => bail!(NodeFault::Store),
                    }
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            postponed = postponement => postponed,
        }
    }
}
