//! The chosen diffs in the numbers that a proof gives to rewrites and gates.

use hashbrown::HashMap;
use regraft_circuit::GateSet;
use regraft_diff::{Rewrite, RewriteId};

use super::format::{MAX_NUMBERED_GATES, Placement};
use super::splice::{Numbered, Numbering, Spliced};
use crate::chosen::Chosen;
use crate::error::{CheckError, Invalid};
use crate::ledger::{DiffIx, Ledger, RewriteIx};
use crate::shelf::Shelf;

/// A rewrite that the proof holds.
#[derive(Clone)]
pub(super) struct Listed {
    /// The number of gates of its `after`.
    made: u32,
    gain: i32,
}

/// The rewrites of a proof, in its order.
#[derive(Clone, Default)]
pub(super) struct Listing {
    pub rewrites: Vec<Listed>,
    pub numbers: HashMap<RewriteId, u32>,
}

impl Listing {
    /// Gives a rewrite the next number.
    pub fn push(&mut self, rewrite: &Rewrite, gate_set: &GateSet) -> u32 {
        let number = self.rewrites.len() as u32;
        self.rewrites.push(Listed {
            made: rewrite.after().gates.len() as u32,
            gain: rewrite.gain(gate_set).two_qubit as i32,
        });
        self.numbers.insert(rewrite.id(), number);
        number
    }

    /// Appends the chosen diffs of a ledger of `root`, with gates numbered in the order that the
    /// diffs make them. `list` must [push](Listing::push) a rewrite that has no number yet.
    pub fn diffs<'a, S: Shelf>(
        &mut self,
        (root, ledger, chosen): (&'a Numbered, &Ledger<S>, &Chosen),
        spliced: &mut Spliced,
        mut list: impl FnMut(&mut Self, RewriteIx, RewriteId) -> Result<u32, CheckError>,
    ) -> Result<Numbering<'a>, CheckError> {
        let Spliced {
            diffs,
            runs,
            summary,
            ..
        } = spliced;
        // By so much the whole proof's numbers for new gates are above the region's own.
        let (shift, mut own) = ((runs.len() - root.circuit().gates.len()) as u32, Vec::new());
        let firsts = vec![0; ledger.diff_count() as usize];
        let (mut gates, mut consumed) = (Numbering { root, firsts }, Vec::new());
        let mut numbers = vec![None; ledger.rewrite_count() as usize];
        for ix in chosen.diffs() {
            consumed.clear();
            let (mut parent, mut merged, mut first) = (None, false, None);
            let rewrite = ledger.for_each_spent(ix, |spent| {
                let diff = spent.gate.diff;
                merged |= diff != DiffIx::ROOT && *parent.get_or_insert(diff) != diff;
                if spent.placeholder_on.is_none() {
                    first.get_or_insert(spent.gate);
                    consumed.push(gates.number(spent.gate));
                }
            })?;
            let rewrite = match &mut numbers[rewrite.0 as usize] {
                Some(number) => *number,
                unknown => {
                    let id = ledger.rewrite_id(rewrite)?;
                    let number = self.numbers.get(&id).copied();
                    *unknown.insert(number.map_or_else(|| list(self, rewrite, id), Ok)?)
                }
            };
            let anchor = consumed[0];
            diffs.push(Placement { rewrite, anchor });
            let of_root = first.filter(|it| it.diff == DiffIx::ROOT);
            let anchor = of_root.map_or_else(|| anchor - shift, |it| it.index);
            own.push(Placement { rewrite, anchor });
            if runs.len() > MAX_NUMBERED_GATES {
                return Err(Invalid::Full.into());
            }
            gates.firsts[ix.0 as usize] = runs.len() as u32;
            let listed = &self.rewrites[rewrite as usize];
            summary.attribute(runs, &consumed, listed.made as usize, listed.gain.into());
            summary.merged += u64::from(merged);
        }
        spliced.add_part(root, own);
        Ok(gates)
    }
}
