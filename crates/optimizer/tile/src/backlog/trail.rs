//! The wins of a draft that publishes nothing, as one chain that can be folded elsewhere.

use std::ops::Range;
use std::sync::Arc;

use regraft_circuit::{Circuit, Cost, GateSet};
use regraft_diff::graph::Node;
use regraft_diff::{ReplayError, Rewrite, Win, fold};
use regraft_rules::Library;

use super::{Backlog, Serial};

/// A chain of rewrites from one circuit to another, with gates numbered as [`fold`] takes them.
#[derive(Clone)]
pub struct Trail {
    /// Each rewrite, and the gates that it consumes.
    links: Vec<(Arc<Rewrite>, Vec<u32>)>,
    /// The gates of the circuit that they leave.
    ends: Vec<u32>,
    numbered: u32,
}

impl Trail {
    /// Leaves a circuit of so many gates as it is.
    pub fn empty(gates: usize) -> Self {
        Self {
            links: Vec::new(),
            ends: (0..gates as u32).collect(),
            numbered: gates as u32,
        }
    }

    /// Goes on with a rewrite of all the gates.
    pub fn push(&mut self, rewrite: Rewrite) {
        let first = self.numbered;
        self.numbered += rewrite.after().gates.len() as u32;
        let consumed = std::mem::replace(&mut self.ends, (first..self.numbered).collect());
        self.links.push((Arc::new(rewrite), consumed));
    }

    /// Goes on with a trail that starts from the gates at `places`.
    pub fn append(&mut self, places: Range<usize>, other: &Trail) {
        let (inputs, first) = (&self.ends[places.clone()], self.numbered);
        let count = inputs.len() as u32;
        let number =
            |&it: &u32| (inputs.get(it as usize).copied()).unwrap_or_else(|| first + it - count);
        let renumber = |numbers: &[u32]| Vec::from_iter(numbers.iter().map(number));
        (self.links).extend(
            other
                .links
                .iter()
                .map(|(rewrite, consumed)| (rewrite.clone(), renumber(consumed))),
        );
        self.numbered += other.numbered - count;
        let ends = renumber(&other.ends);
        self.ends.splice(places, ends);
    }

    pub fn steps(&self) -> usize {
        self.links.iter().map(|link| link.0.steps().len()).sum()
    }

    pub fn gain(&self, gates: &GateSet) -> Cost {
        self.links.iter().map(|link| link.0.gain(gates)).sum()
    }

    /// Has `place` put each rewrite in a graph where the trail starts from `nodes`, until it refuses one.
    pub fn retrace(
        &self,
        nodes: &[Node],
        mut place: impl FnMut(&Arc<Rewrite>, &[Node]) -> Option<Vec<Node>>,
    ) {
        let mut nodes = nodes.to_vec();
        for (rewrite, consumed) in &self.links {
            let consumed = Vec::from_iter(consumed.iter().map(|&it| nodes[it as usize]));
            let Some(made) = place(rewrite, &consumed) else {
                return;
            };
            nodes.extend(&made[..rewrite.after().gates.len()]);
        }
    }

    /// The net effect on the circuit that the trail starts from.
    pub fn fold(&self, library: &Library, circuit: &Circuit) -> Result<Vec<Win>, ReplayError> {
        let links = self
            .links
            .iter()
            .map(|(rewrite, consumed)| (&**rewrite, &consumed[..]));
        fold(library, circuit, &Vec::from_iter(links))
    }
}

impl Backlog {
    /// The steps of the waiting wins from the `first` on, and how many wins there are.
    pub fn steps_since(&self, first: usize) -> (usize, usize) {
        let steps = self.links[first..]
            .iter()
            .map(|link| link.rewrite.steps().len());
        (steps.sum(), self.links.len())
    }

    /// The way from a draft whose gate `i` stood at node `i` to the gates at `nodes`. Nothing may
    /// have been published.
    pub fn trail(&self, nodes: &[Node]) -> Trail {
        let mut numbers: Vec<u32> = (0..self.homes.len() as u32).collect();
        let mut count = self
            .links
            .first()
            .map_or(numbers.len() as u32, |link| link.first.0);
        for link in &self.links {
            let made = &mut numbers[link.first.0 as usize..][..link.rewrite.after().gates.len()];
            for number in made {
                *number = count;
                count += 1;
            }
        }
        let number = |gate: &Serial| numbers[gate.0 as usize];
        let links = self.links.iter();
        Trail {
            numbered: count,
            links: (links.map(|link| {
                (
                    link.rewrite.clone(),
                    link.consumed.iter().map(number).collect(),
                )
            }))
            .collect(),
            ends: (nodes
                .iter()
                .map(|node| number(&self.origins[node.index()].gate)))
            .collect(),
        }
    }
}
