//! Folding the first pass's rewrites into fewer diffs.
//!
//! When two Toffoli gates meet, several rotations merge and several gates cancel, all among the same
//! few dozen gates. Those rewrites are tried out in an open edit of the graph, one on what the last
//! has made. When the chain ends the edit is taken back, and their fold is placed as one diff.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, fold};
use rustc_hash::{FxHashMap, FxHasher};

use crate::draft::Draft;
use crate::instances::Instance;
use crate::reuse::Placer;
use crate::window::cut_out;

/// Longer chains differ from each other more often, and each new one has a proof of its own.
const MAX_LINKS: usize = 24;
const MAX_GATES: usize = 2048;

/// A gate that a chain consumes.
#[derive(Clone, Copy, Hash)]
enum Source {
    /// One of the tile's, by the order of first use.
    Tile(usize),
    /// One that an earlier link made, counting through all their `after` sides.
    Made(usize),
}

/// Rewrites that stand in the graph's open edit.
#[derive(Default)]
pub(super) struct Chain {
    links: Vec<(Arc<Rewrite>, Vec<Source>)>,
    sources: FxHashMap<Node, Source>,
    /// The gates of the tile that the links consume.
    consumed: Vec<Node>,
    made: usize,
}

impl Chain {
    /// Puts `rewrite` in the place of `nodes`, as part of this chain if it builds on it, or else of
    /// a new one. Returns the gates made, which keep their nodes only until the chain is closed.
    pub fn add(
        &mut self,
        rewrite: Arc<Rewrite>,
        nodes: &[Node],
        placer: &mut Placer<'_, '_>,
    ) -> Vec<Node> {
        if !nodes.iter().any(|node| self.sources.contains_key(node)) {
            self.close(placer);
        }
        let tile = &mut placer.draft.tile;
        if tile
            .graph
            .inner_placeholders(rewrite.before(), nodes)
            .is_none()
        {
            return Vec::new();
        }
        let sources = nodes.iter().map(|&node| {
            *self.sources.entry(node).or_insert_with(|| {
                self.consumed.push(node);
                Source::Tile(self.consumed.len() - 1)
            })
        });
        let sources = sources.collect();
        let made = tile
            .graph
            .splice(rewrite.before(), nodes, rewrite.after())
            .to_vec();
        tile.note(&made);
        self.sources
            .extend(made.iter().copied().zip((self.made..).map(Source::Made)));
        self.made += made.len();
        self.links.push((rewrite, sources));
        placer.meter.tries += nodes.len() as u64 / 4;
        made
    }

    pub fn is_full(&self) -> bool {
        self.links.len() >= MAX_LINKS || self.consumed.len() >= MAX_GATES
    }

    /// Takes the edit back, and places the chain's net effect.
    pub fn close(&mut self, placer: &mut Placer<'_, '_>) {
        placer.draft.tile.graph.abort();
        if let [(rewrite, _)] = &self.links[..] {
            placer.draft.place(rewrite, &self.consumed, placer.meter);
        } else if !self.links.is_empty() {
            let folded = placer
                .cache
                .get_or_replay(self.hash(placer.draft), || self.fold(placer.draft));
            if let Some(folded) = folded
                && let Some(nodes) = folded.consumed(&self.consumed)
                && placer
                    .draft
                    .place(&folded.rewrite, &nodes, placer.meter)
                    .is_some()
            {
                placer.meter.folded += self.links.len() as u64 - 1;
            }
        }
        self.links.clear();
        self.sources.clear();
        self.consumed.clear();
        self.made = 0;
    }

    /// Covers all that the fold depends on: the links, and how the consumed gates are joined.
    fn hash(&self, draft: &Draft) -> u64 {
        let mut hasher = FxHasher::default();
        for (rewrite, sources) in &self.links {
            (rewrite.id(), sources).hash(&mut hasher);
        }
        for port in self
            .consumed
            .iter()
            .flat_map(|&node| draft.tile.ports(node))
        {
            let earlier = draft.tile.beside(port, false);
            earlier
                .and_then(|at| Some((self.sources.get(&at.node())?, at.side())))
                .hash(&mut hasher);
        }
        hasher.finish()
    }

    fn fold(&self, draft: &Draft) -> Option<Instance> {
        let count = self.consumed.len();
        let mut in_time: Vec<usize> = (0..count).collect();
        in_time.sort_by_key(|&at| draft.tile.graph.label(self.consumed[at]));
        let mut places = vec![0; count];
        in_time
            .iter()
            .enumerate()
            .for_each(|(place, &at)| places[at] = place);
        let number = |source: &Source| match *source {
            Source::Tile(at) => places[at] as u32,
            Source::Made(at) => (count + at) as u32,
        };
        let numbers: Vec<Vec<u32>> = self
            .links
            .iter()
            .map(|(_, sources)| sources.iter().map(number).collect())
            .collect();
        let chain: Vec<_> = self
            .links
            .iter()
            .zip(&numbers)
            .map(|((rewrite, _), numbers)| (&**rewrite, &numbers[..]))
            .collect();
        let nodes: Vec<Node> = in_time.iter().map(|&at| self.consumed[at]).collect();
        let mut win = fold(
            &draft.library,
            &cut_out(&draft.tile, &nodes).circuit,
            &chain,
        )
        .ok()?
        .pop()?;
        win.consumed
            .iter_mut()
            .for_each(|place| *place = in_time[*place as usize] as u32);
        Some(win.into())
    }
}
