//! What unit tests need to place wins in a circuit.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_circuit::{Circuit, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{Snapshot, root_id};
use regraft_rules::Library;

use crate::budget::{Budget, Meter};
use crate::draft::Draft;
use crate::instances::Instances;
use crate::reuse::Placer;

static NEVER: AtomicBool = AtomicBool::new(false);

/// A tile under the built-in library, and a budget without limits.
pub struct Fixture {
    pub draft: Draft,
    cache: Instances,
    meter: Meter<'static>,
}

impl Fixture {
    /// With each gate at the node that `nodes` gives for it.
    pub fn new(circuit: &Circuit, nodes: &[Node], coupling: Option<Arc<Coupling>>) -> Self {
        let library = Library::builtin();
        let gates = Snapshot::of_root(circuit.clone(), root_id(circuit, library.id()));
        Self {
            draft: Draft::new(library, gates, nodes, coupling),
            cache: Instances::default(),
            meter: Meter::new(Budget {
                until: None,
                tries: None,
                credits: u32::MAX,
                stop: &NEVER,
            }),
        }
    }

    pub fn placer(&mut self) -> Placer<'_, 'static> {
        Placer {
            draft: &mut self.draft,
            cache: &mut self.cache,
            meter: &mut self.meter,
        }
    }
}
