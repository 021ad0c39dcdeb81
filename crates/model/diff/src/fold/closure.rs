//! The maximum-weight closure of a graph of steps: the set that holds its ancestors and gains most.
//!
//! It is found as a flow. Each step that gains pays what its ancestors have lost, along augmenting
//! paths. A loss that stays unpaid is left out, with all that could have paid for it.
//!
//! ```text
//! −2 ◀── 0 ◀── +3      kept: the loss is paid
//! −2 ◀── +1            left out
//! ```

use smallvec::SmallVec;

use crate::canonical::NONE;

/// The searches together visit each step at most so often. What is unpaid by then is left out.
const VISITS_A_STEP: usize = 400;

/// Steps, numbered from zero, and what each needs.
pub(super) struct Network {
    /// What each has yet to give, or to be paid.
    balances: Vec<i32>,
    /// For each step, the edges at it.
    edges_at: Vec<SmallVec<[u32; 6]>>,
    edges: Vec<Edge>,
}

struct Edge {
    child: u32,
    parent: u32,
    /// What the child has passed on to the parent.
    flow: i32,
}

impl Edge {
    fn other(&self, step: u32) -> u32 {
        self.child ^ self.parent ^ step
    }

    /// Whether more can flow out of `step`.
    fn leaves(&self, step: u32) -> bool {
        step == self.child || self.flow > 0
    }
}

impl Network {
    pub fn new(gains: Vec<i32>) -> Self {
        Self {
            edges_at: vec![SmallVec::new(); gains.len()],
            balances: gains,
            edges: Vec::new(),
        }
    }

    /// Says that `child` needs `parent`.
    pub fn link(&mut self, child: u32, parent: u32) {
        for step in [child, parent] {
            self.edges_at[step as usize].push(self.edges.len() as u32);
        }
        let flow = 0;
        self.edges.push(Edge {
            child,
            parent,
            flow,
        });
    }

    /// Whether each step is in the largest of the best closures.
    pub fn best_closure(mut self) -> Vec<bool> {
        let steps = self.balances.len();
        let (mut ways, mut visits) = (vec![NONE; steps], VISITS_A_STEP * steps);
        for step in 0..steps {
            while self.balances[step] > 0 && ways[step] == NONE && visits > 0 {
                visits = visits.saturating_sub(self.pay_one(step as u32, &mut ways));
            }
        }
        let mut is_kept = Vec::from_iter(self.balances.iter().map(|&it| it >= 0));
        let mut front = Vec::from_iter((0..steps as u32).filter(|&it| !is_kept[it as usize]));
        while let Some(step) = front.pop() {
            for &edge in &self.edges_at[step as usize] {
                let edge = &self.edges[edge as usize];
                let other = edge.other(step);
                if edge.leaves(other) && std::mem::take(&mut is_kept[other as usize]) {
                    front.push(other);
                }
            }
        }
        is_kept
    }

    /// Pays one unit from `payer` to the nearest loss, and returns how many steps it has visited. `ways` has
    /// the edge by which each was reached. If no loss is in reach they stay marked, since none ever will be.
    fn pay_one(&mut self, payer: u32, ways: &mut [u32]) -> usize {
        let (mut seen, mut done) = (vec![payer], 0);
        ways[payer as usize] = 0;
        while let Some(&(mut step)) = seen.get(done) {
            if self.balances[step as usize] < 0 {
                self.balances[step as usize] += 1;
                self.balances[payer as usize] -= 1;
                while step != payer {
                    let edge = &mut self.edges[ways[step as usize] as usize];
                    edge.flow += if step == edge.parent { 1 } else { -1 };
                    step = edge.other(step);
                }
                seen.iter().for_each(|&it| ways[it as usize] = NONE);
                break;
            }
            for &number in &self.edges_at[step as usize] {
                let edge = &self.edges[number as usize];
                if edge.leaves(step) && ways[edge.other(step) as usize] == NONE {
                    ways[edge.other(step) as usize] = number;
                    seen.push(edge.other(step));
                }
            }
            done += 1;
        }
        seen.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_closure_is_the_largest_of_those_that_gain_most() {
        const STEPS: u32 = 9;
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let gains = Vec::from_iter((0..STEPS).map(|_| rng.random_range(-3..=3)));
            let pairs = (0..STEPS).flat_map(|child| (0..child).map(move |it| (child, it)));
            let links = Vec::from_iter(pairs.filter(|_| rng.random_bool(0.25)));
            let has = |set: u32, step: u32| set >> step & 1 == 1;
            let is_closed = |&set: &u32| links.iter().all(|it| !has(set, it.0) || has(set, it.1));
            let gain = |set| (0..STEPS).filter(move |&it| has(set, it));
            let gain = |set| gain(set).map(|it| gains[it as usize]).sum::<i32>();
            let sets = (0..1 << STEPS).filter(is_closed);
            let best = sets.max_by_key(|&it| (gain(it), it.count_ones())).unwrap();
            let mut network = Network::new(gains.clone());
            links.iter().for_each(|it| network.link(it.0, it.1));
            let wanted = Vec::from_iter((0..STEPS).map(|it| has(best, it)));
            assert_eq!(network.best_closure(), wanted, "{gains:?} {links:?}");
        }
    }
}
