//! A tile as everyone else will see it.

use std::sync::Arc;

use regraft_diff::graph::Node;
use regraft_diff::{GateId, Placed, Rewrite};

use crate::shape::Tokened;

/// The graph that the published diffs leave, with the ID of each gate.
pub struct Public {
    pub tile: Tokened,
    ids: Vec<GateId>,
}

impl Public {
    /// `ids` are by node.
    pub fn new(tile: Tokened, ids: Vec<GateId>) -> Self {
        Self { tile, ids }
    }

    pub fn id(&self, node: Node) -> GateId {
        self.ids[node.index()]
    }

    /// The diff that puts `rewrite` on `consumed`, and the gates that it makes. `None` with nothing
    /// changed if it does not fit there or closes a cycle.
    pub fn place(
        &mut self,
        rewrite: &Arc<Rewrite>,
        consumed: &[Node],
    ) -> Option<(Placed, Vec<Node>)> {
        let (placeholders, made) = self.tile.replace(rewrite, consumed)?;
        let ids = |nodes: &[Node]| nodes.iter().map(|&node| self.id(node)).collect();
        let placed = Placed::new(rewrite.clone(), ids(consumed), ids(&placeholders));
        self.name(&made, placed.made());
        Some((placed, made))
    }

    /// Gives new gates their IDs.
    pub fn name(&mut self, made: &[Node], ids: impl Iterator<Item = GateId>) {
        self.ids
            .resize(self.tile.graph.capacity(), GateId::default());
        for (node, id) in made.iter().zip(ids) {
            self.ids[node.index()] = id;
        }
    }
}
