//! One circuit of a client: its checked copy, its place in the output folder and its memory.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use regraft_node::GroupSpec;
use regraft_owner::regions::Freshness;
use regraft_owner::{CheckedCircuit, Original, Pair, Region};
use regraft_report::{CircuitReport, StopReason};
use regraft_store::GroupId;

use crate::account::Account;
use crate::destination::Destination;
use crate::headroom::Unwritten;
use crate::memory::Share;
use crate::resources::Resources;
use crate::retained::RetainedRegions;

/// See the module.
pub(crate) struct Subject {
    pub checked: CheckedCircuit,
    pub destination: Arc<Destination>,
    /// What has been counted of its regions.
    pub account: Mutex<Account>,
    pub retained: RetainedRegions,
    /// The group that holds what was carried from an earlier result, and the two-qubit gain of that.
    pub carried: OnceLock<(Option<GroupId>, i64)>,
    /// What has been set aside for it.
    pub memory: Option<Share>,
    unwritten: Mutex<Option<Unwritten>>,
}

impl Deref for Subject {
    type Target = CheckedCircuit;

    fn deref(&self) -> &CheckedCircuit {
        &self.checked
    }
}

impl Subject {
    #[cfg(test)]
    pub fn new(
        name: String,
        program: regraft_circuit::Program,
        checker: Arc<regraft_check::Checker>,
        coupling: Option<Arc<regraft_circuit::Coupling>>,
        resources: &Resources,
    ) -> anyhow::Result<Self> {
        Self::of(name, Original::new(program, checker, coupling), resources)
    }

    pub fn of(name: String, original: Original, resources: &Resources) -> anyhow::Result<Self> {
        let destination = Destination::new(resources, &name, original)?;
        Ok(Self::at(name, Arc::new(destination), resources))
    }

    /// At the bare input.
    pub fn at(name: String, destination: Arc<Destination>, resources: &Resources) -> Self {
        Self {
            checked: CheckedCircuit::new(name, destination.clone(), &resources.buffers),
            unwritten: Mutex::new(Some(resources.headroom.keep(destination.original.size))),
            destination,
            account: Mutex::default(),
            retained: RetainedRegions::default(),
            carried: OnceLock::new(),
            memory: None,
        }
    }

    /// The client's own copy of `group`, once it is checked, if that holds what was carried.
    pub async fn carried_copy(&self, group: &GroupSpec) -> Option<Arc<Region>> {
        self.carried.get().filter(|it| it.0 == Some(group.id))?;
        let region = self.retained.start.lock().await.upgrade()?;
        region.spec.get_or_init(|| group.clone());
        Some(region)
    }

    /// Writes the best checked graph so far, with a copy of the proof.
    pub fn checkpoint(&self) -> anyhow::Result<()> {
        self.destination.publish(self.stage_copy()?).map(drop)
    }

    /// Does [`CheckedCircuit::stage_last`], in the memory that was kept for it.
    pub fn stage(&self) -> anyhow::Result<Pair> {
        self.unwritten.lock().take();
        self.stage_last()
    }

    /// Puts a staged result in its place, unless a cheaper one is there.
    pub fn publish(
        &self,
        pair: Pair,
        stopped: StopReason,
        freshness: Freshness,
    ) -> anyhow::Result<CircuitReport> {
        let own = pair.figures.clone();
        Ok(self.report(own, self.destination.publish(pair)?, stopped, freshness))
    }
}
