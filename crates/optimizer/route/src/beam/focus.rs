//! The qubits by which partial routings are told apart.
//!
//! Routings that differ only in qubits which will not interact for a long time have the same
//! choices ahead. Kept side by side they would fill the beam, so only the best of them stays.

use crate::{Qubit, Task};

/// A qubit is in focus while it has one of the next so many interactions, or they reach the end.
const WINDOW: usize = 16;

pub(super) struct Focus {
    /// For each qubit, how many interactions of the window it has.
    counts: Vec<u32>,
    /// The first interaction after it.
    end: usize,
}

impl Focus {
    /// With no qubit, until it first [advances](Self::advance).
    pub fn new(task: &Task) -> Self {
        Self {
            counts: vec![0; task.goals.len()],
            end: 0,
        }
    }

    #[inline]
    pub fn has(&self, qubit: Qubit) -> bool {
        self.counts[usize::from(qubit)] > 0
    }

    /// Moves on to the layer that has `done` so many interactions, one more than before. Reports each
    /// qubit that comes or goes.
    pub fn advance(&mut self, task: &Task, done: usize, mut changed: impl FnMut(Qubit)) {
        let mut count = |qubit: Qubit, is_added: bool| {
            let count = &mut self.counts[usize::from(qubit)];
            *count = if is_added { *count + 1 } else { *count - 1 };
            if *count == u32::from(is_added) {
                changed(qubit);
            }
        };
        while self.end < (done + WINDOW).min(task.interactions.len() + 1) {
            match task.interactions.get(self.end) {
                Some(it) => it.qubits.into_iter().for_each(|qubit| count(qubit, true)),
                None => (0..task.goals.len()).for_each(|qubit| count(qubit as Qubit, true)),
            }
            self.end += 1;
        }
        if let Some(last) = done.checked_sub(2) {
            task.interactions[last]
                .qubits
                .into_iter()
                .for_each(|qubit| count(qubit, false));
        }
    }
}
