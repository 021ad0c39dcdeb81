//! No selection has more non-Clifford rotations than the root, whatever is offered and evicted.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Angle, Circuit, Gate, NonClifford, Op};
use regraft_diff::{Placed, Rewrite, Snapshot, root_id};
use regraft_extract::Extractor;

use crate::world::library;

pub const T: u64 = 1 << 61;

/// Rotations on one wire, by so many turns out of 2^64.
pub fn rotations(turns: &[u64]) -> Circuit {
    let rz = library().gate_set().kind("rz").unwrap();
    let gate = |&turns| Gate::one(Op::new(rz, Angle::from_turns(turns)), 0);
    let gates = turns.iter().map(gate).collect();
    Circuit { wires: 1, gates }
}

struct Chain {
    turns: Vec<u64>,
    root: Snapshot,
    extractor: Extractor,
}

impl Chain {
    fn new(turns: &[u64]) -> Self {
        let circuit = rotations(turns);
        let id = root_id(&circuit, library().id());
        let root = Snapshot::of_root(circuit, id);
        Self {
            turns: turns.into(),
            extractor: Extractor::new(library().clone(), root.clone(), None, 0),
            root,
        }
    }

    /// Offers the merging of `count` of the root's gates from `first` on. An extractor reads no proof.
    fn merge(&mut self, first: usize, count: usize) {
        let turns = &self.turns[first..first + count];
        let sum = turns.iter().fold(0, |sum: u64, &it| sum.wrapping_add(it));
        let rewrite = Rewrite::new(rotations(turns), rotations(&[sum]), Vec::new()).unwrap();
        let consumed = self.root.ids[first..first + count].to_vec();
        (self.extractor).offer(Placed::new(Arc::new(rewrite), consumed, Vec::new()));
        while self.extractor.select().is_some() {}
    }

    /// The gates, and the T gates among them.
    fn counts(&self) -> (usize, i64) {
        let circuit = self.extractor.snapshot().circuit;
        let t = NonClifford::of(&circuit, library().gate_set()).t;
        (circuit.gates.len(), t)
    }
}

#[test]
fn a_diff_that_adds_a_t_gate_waits_for_one_that_removes_some() {
    let mut chain = Chain::new(&[T / 2, T / 2, T, T]);
    chain.merge(0, 2);
    assert_eq!(chain.counts(), (4, 2));
    chain.merge(2, 2);
    assert_eq!(chain.counts(), (2, 1));
}

#[test]
fn the_diff_that_saved_a_t_gate_is_not_evicted_while_that_is_spent() {
    let mut chain = Chain::new(&[T / 2, T / 2, T / 4, T, 2 * T, 2 * T]);
    chain.merge(2, 2);
    chain.merge(0, 2);
    assert_eq!(chain.counts(), (4, 1));
    // This gains more than the first, which it overlaps, and keeps the T gate.
    chain.merge(3, 3);
    assert_eq!(chain.counts().1, 1);
}

#[test]
fn random_rivals_never_raise_the_t_count() {
    let mut removed = 0;
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut turns = [vec![T / 2; 12], vec![2 * T; 10], vec![T; 2]].concat();
        turns.shuffle(rng);
        let mut chain = Chain::new(&turns);
        for _ in 0..30 {
            chain.merge(rng.random_range(0..20), rng.random_range(2..5));
            assert!(chain.counts().1 <= 2, "seed {seed}");
        }
        removed += turns.len() - chain.counts().0;
    }
    assert!(removed > 200 * 8, "{removed}");
}
