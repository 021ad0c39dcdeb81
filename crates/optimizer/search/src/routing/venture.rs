//! A copy of the tile, in which regions are placed until they have paid together.
//!
//! A region that was routed well already may lose by its closing swaps. The next region takes them
//! out again, so only a chain of regions shows whether routing anew has gained.

use std::sync::Arc;

use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, Win};
use regraft_tile::backlog::Finder;
use regraft_tile::budget::Meter;
use regraft_tile::draft::Draft;
use regraft_tile::instances::Instance;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

use super::region::Front;

/// The most gates that regions may consume before they pay. An extractor must hold them all until then.
const MAX_UNPAID_GATES: usize = 100_000;

/// A rewrite that the copy has taken, with the gates that it consumed and made there.
type Placement = (Arc<Rewrite>, Vec<Node>, Vec<Node>);

pub(super) struct Venture {
    /// Its gates stand at the same nodes as the draft's, but for the unpaid placements.
    pub tile: Tokened,
    pub front: Front,
    /// The CNOTs that those have yet to remove.
    pub debt: i64,
    unpaid: Vec<Placement>,
    /// The front before the first of them, and the draft's gates that regions have held since.
    fallback: Option<(Front, FxHashSet<Node>)>,
    /// The nodes at which they have made gates.
    made: FxHashSet<Node>,
}

impl Venture {
    pub fn new(draft: &Draft, front: Front) -> Self {
        Self {
            tile: draft.tile.clone(),
            front,
            debt: 0,
            unpaid: Vec::new(),
            fallback: None,
            made: FxHashSet::default(),
        }
    }

    /// Whether a region of so many gates may be placed without paying.
    pub fn may_borrow(&self, gates: usize) -> bool {
        let consumed = self.unpaid.iter().map(|(_, consumed, _)| consumed.len());
        consumed.sum::<usize>() + gates <= MAX_UNPAID_GATES
    }

    /// Places the wins of the region at `nodes`, and returns the gates that then stand there, in time order.
    pub fn place(&mut self, draft: &Draft, nodes: &[Node], wins: Vec<Win>) -> Vec<Node> {
        self.fallback
            .get_or_insert_with(|| (self.front.clone(), FxHashSet::default()));
        self.hold(nodes);
        let mut wins: Vec<Instance> = wins.into_iter().map(Instance::from).collect();
        let mut standing: FxHashSet<Node> = nodes.iter().copied().collect();
        // Together they leave no cycle, but one may close a cycle until another has been placed.
        for _ in 0..2 {
            wins.retain(|win| {
                let consumed = win.consumed(nodes).unwrap_or_default();
                let Some((_, made)) = self.tile.replace(&win.rewrite, &consumed) else {
                    return true;
                };
                consumed.iter().for_each(|node| _ = standing.remove(node));
                standing.extend(&made);
                self.made.extend(&made);
                self.debt -= win.rewrite.gain(draft.library.gate_set()).two_qubit;
                self.unpaid.push((win.rewrite.clone(), consumed, made));
                false
            });
        }
        let mut standing = Vec::from_iter(standing);
        self.tile.graph.sort(&mut standing);
        self.front.follow(&self.tile.graph, &standing);
        standing
    }

    /// Notes that a region has held the gates at `nodes`.
    pub fn hold(&mut self, nodes: &[Node]) {
        if let Some((_, held)) = &mut self.fallback {
            held.extend(nodes.iter().filter(|node| !self.made.contains(node)));
        }
    }

    /// Brings the draft up to date if the placements have paid. `None` if the two have come apart.
    pub fn settle(&mut self, draft: &mut Draft, meter: &mut Meter<'_>) -> Option<()> {
        if self.debt < 0 {
            for (rewrite, consumed, made) in self.unpaid.drain(..) {
                (draft.place(&rewrite, &consumed, Finder::Pass, meter)? == made).then_some(())?;
            }
            (self.debt, self.fallback) = (0, None);
            self.made.clear();
        }
        Some(())
    }

    /// Takes back any unpaid placements, and moves on past their regions.
    pub fn give_up(&mut self, draft: &Draft, meter: &mut Meter<'_>) {
        if let Some((mut front, held)) = self.fallback.take() {
            let mut held = Vec::from_iter(held);
            draft.tile.graph.sort(&mut held);
            front.sweep(&draft.tile.graph, &held);
            meter.tries += draft.tile.graph.len() as u64 / 16;
            *self = Self::new(draft, front);
        }
    }
}
