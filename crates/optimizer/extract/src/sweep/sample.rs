//! A piece of the graph that is cut without a lease, and without moving the front.

use rand::RngExt;
use rand::rngs::SmallRng;
use regraft_diff::graph::{Graph, Node};
use rustc_hash::FxHashSet;

use super::outline::{Item, outline};

/// So many places are tried for a live gate to start from, and again whenever a part ends early.
const MAX_STARTS: usize = 64;

/// About `size` gates around places drawn at random, in time order.
pub(super) fn sample(graph: &Graph, size: usize, rng: &mut SmallRng) -> Vec<Item> {
    let (mut nodes, mut inside, mut grown) = (Vec::new(), FxHashSet::default(), 0);
    let mut starts = (0..MAX_STARTS.min(graph.capacity()))
        .map(|_| Node(rng.random_range(0..graph.capacity() as u32)))
        .filter(|&node| graph.is_live(node));
    while nodes.len() < size {
        if let Some(&node) = nodes.get(grown) {
            let around = graph.predecessors(node).chain(graph.successors(node));
            nodes.extend(around.filter(|&next| inside.insert(next)));
            grown += 1;
        } else if let Some(start) = starts.next() {
            nodes.extend(inside.insert(start).then_some(start));
        } else {
            break;
        }
    }
    graph.sort(&mut nodes);
    outline(graph, &nodes, |node| inside.contains(&node), |_| true)
}
