//! One circuit of a client: its checked copy, its place in the output folder and its memory.

use std::ops::Deref;
use std::sync::Arc;

use regraft_carry::Carried;
use regraft_owner::{CheckedCircuit, Original, Pair};
use regraft_report::{CircuitReport, StopReason};
use regraft_runtime::sync::Mutex;

use crate::destination::Destination;
use crate::headroom::Unwritten;
use crate::memory::Share;
use crate::resources::Resources;

/// See the module.
pub(crate) struct Subject {
    pub checked: Arc<CheckedCircuit>,
    pub destination: Arc<Destination>,
    /// The diffs to start from, until they are saved.
    pub start: Mutex<Option<Carried>>,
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
        program: regraft_qasm::Program,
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
            checked: CheckedCircuit::new(name, destination.clone(), &resources.buffers).into(),
            unwritten: Mutex::new(Some(resources.headroom.keep(destination.original.size))),
            destination,
            start: Mutex::default(),
            memory: None,
        }
    }

    pub fn take_start(&self) -> Option<Carried> {
        self.start.lock().take()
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
    pub fn publish(&self, pair: Pair, stopped: StopReason) -> anyhow::Result<CircuitReport> {
        let own = pair.figures.clone();
        Ok(self.report(own, self.destination.publish(pair)?, stopped, false))
    }
}
