//! Whether a circuit's first pass is over.
//!
//! A pass on small tiles spoils a circuit for good, and a saved best may hold only a part of one. So the steward
//! that sees the pass end saves a note, and one that takes over hands out large tiles until it has read that.

#[cfg(test)]
mod tests;

use regraft_job::protocol::Claim;

use super::Steward;
use super::sizing::MIN_TILE_GATES;

/// If open leases leave under one part in so many of the gates free, nothing is left for another large tile.
const SLIVER_PART: usize = 100;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum FirstPass {
    #[default]
    Owed,
    /// It is over, and the note has yet to be sent.
    Unnoted,
    Over,
}

impl Steward {
    /// The note, in a circuit's group, that its first pass is over.
    pub const FIRST_PASS_NOTE: &[u8] = b"first pass over";

    /// Takes the news that [`Self::FIRST_PASS_NOTE`] is saved.
    pub fn read_first_pass_note(&mut self) {
        self.first_pass = FirstPass::Over;
        self.inherit_first_pass();
    }

    /// Whether [`Self::FIRST_PASS_NOTE`] is to be saved now. If that fails, a successor only repeats the pass.
    pub fn take_first_pass_note(&mut self) -> bool {
        let is_due = self.first_pass == FirstPass::Unnoted;
        if is_due {
            self.first_pass = FirstPass::Over;
        }
        is_due
    }

    /// Tells a new extractor what is known. A circuit that is never cut needs no note.
    pub(super) fn inherit_first_pass(&mut self) {
        if let Some(extraction) = &mut self.extraction {
            let is_begun = extraction.record.is_some();
            if self.first_pass != FirstPass::Owed || is_begun && !may_be_cut(extraction.root_gates)
            {
                extraction.extractor.end_first_lap();
            }
        }
    }

    /// Looks whether the pass has ended.
    pub(super) fn watch_first_pass(&mut self) {
        let Some(extraction) = &mut self.extraction else {
            return;
        };
        let extractor = &mut extraction.extractor;
        // A successor's front has not been over the tiles that it has adopted.
        if SLIVER_PART * extractor.free_gates() < extractor.gate_count() {
            extractor.end_first_lap();
        }
        let is_over = || !extractor.is_on_first_lap() && !self.leases.are_on_first_pass();
        if self.first_pass == FirstPass::Owed && is_over() {
            self.first_pass = match may_be_cut(extraction.root_gates) {
                true => FirstPass::Unnoted,
                false => FirstPass::Over,
            };
        }
    }

    /// Takes on a lease of an earlier steward, unless there is no extractor.
    pub(super) fn adopt(&mut self, claim: &Claim, now_ms: u64) -> Option<()> {
        let extraction = self.extraction.as_mut()?;
        extraction.is_first = false;
        self.leases.adopt(claim, &mut extraction.extractor, now_ms);
        if claim.terms.is_whole {
            extraction.extractor.end_first_lap();
        }
        self.watch_first_pass();
        Some(())
    }
}

fn may_be_cut(gates: usize) -> bool {
    gates >= 2 * MIN_TILE_GATES
}
