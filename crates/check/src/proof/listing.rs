//! The chosen diffs in the numbers that a proof gives to rewrites and gates.

use regraft_circuit::{Gate, GateSet};
use regraft_diff::Rewrite;

use super::format::{MAX_NUMBERED_GATES, Placement};
use super::summary::Summary;
use crate::chosen::Chosen;
use crate::error::{CheckError, Invalid};
use crate::ledger::{DiffIx, GateIx, Ledger, RewriteIx};
use crate::shelf::Shelf;

/// A rewrite that the proof holds.
#[derive(Clone)]
pub(super) struct Listed {
    pub placements: u32,
    /// The number of gates of its `after`.
    made: u32,
    gain: i64,
}

/// The rewrites of a proof, in its order.
#[derive(Clone, Default)]
pub(super) struct Listing {
    pub rewrites: Vec<Listed>,
    /// The place in `rewrites` of each of the ledger's rewrites that has one.
    numbers: Vec<Option<u32>>,
}

impl Listing {
    /// Gives a rewrite the next number.
    pub fn push(&mut self, ix: RewriteIx, rewrite: &Rewrite, gate_set: &GateSet) -> u32 {
        let number = self.rewrites.len() as u32;
        self.rewrites.push(Listed {
            placements: 0,
            made: rewrite.after().gates.len() as u32,
            gain: rewrite.gain(gate_set).two_qubit,
        });
        let known = self.numbers.len().max(ix.0 as usize + 1);
        self.numbers.resize(known, None);
        self.numbers[ix.0 as usize] = Some(number);
        number
    }

    /// Lists the chosen diffs, with gates numbered in the order that the diffs make them. `number`
    /// must [push](Listing::push) a rewrite that has no number yet.
    pub fn diffs<S: Shelf>(
        &mut self,
        (ledger, chosen): (&Ledger<S>, &Chosen),
        summary: &mut Summary,
        mut number: impl FnMut(&mut Self, RewriteIx) -> Result<u32, CheckError>,
    ) -> Result<Vec<Placement>, CheckError> {
        // For every gate the run that it stems from, and the number of each diff's first gate.
        let mut runs = cut_into_runs(ledger, summary);
        let mut firsts = vec![0; ledger.diff_count() as usize];
        let (mut diffs, mut consumed) = (Vec::new(), Vec::new());
        for ix in chosen.diffs() {
            consumed.clear();
            let (mut parent, mut merged) = (None, false);
            let rewrite = ledger.for_each_spent(ix, |spent| {
                let GateIx { diff, mut index } = spent.gate;
                if diff != DiffIx::ROOT {
                    merged |= *parent.get_or_insert(diff) != diff;
                    index += firsts[diff.0 as usize];
                }
                if spent.placeholder_on.is_none() {
                    consumed.push(index);
                }
            })?;
            let rewrite = match self.numbers.get(rewrite.0 as usize) {
                Some(&Some(number)) => number,
                _ => number(self, rewrite)?,
            };
            let anchor = consumed[0];
            diffs.push(Placement { rewrite, anchor });
            if runs.len() > MAX_NUMBERED_GATES {
                return Err(Invalid::Full.into());
            }
            firsts[ix.0 as usize] = runs.len() as u32;
            let listed = &mut self.rewrites[rewrite as usize];
            listed.placements += 1;
            summary.attribute(&mut runs, &consumed, listed.made as usize, listed.gain);
            summary.merged += u64::from(merged);
        }
        Ok(diffs)
    }
}

/// Notes the cost of each run of the root's gates, and returns the run of each gate.
fn cut_into_runs<S: Shelf>(ledger: &Ledger<S>, summary: &mut Summary) -> Vec<u8> {
    let (root, gate_set) = (ledger.root(), ledger.library().gate_set());
    let mut runs = Vec::with_capacity(4 * root.gates.len());
    let length = root.gates.len().div_ceil(Summary::BINS).max(1);
    for (gates, run) in root.gates.chunks(length).zip(0..) {
        let cost = |gate: &Gate| gate_set.cost(gate.op.kind).two_qubit;
        summary.cost_by_position.push(gates.iter().map(cost).sum());
        summary.gain_by_position.push(0);
        runs.resize(runs.len() + gates.len(), run);
    }
    runs
}
