//! An input in the gates that the library declares. If one-qubit gates have a cost, lowering it into
//! the search's gates and spelling it again may cost more than the search then gains.

use std::path::Path;
use std::sync::Arc;

use regraft_check::{Checker, Draft, Spliced, Summary};
use regraft_circuit::{Cost, GateSet, Program};
use regraft_files::Staged;
use regraft_rules::Library;

use crate::original::Original;
use crate::stored_frame::StoredFrame;

/// See the module.
pub struct Unlowered {
    /// The input in the declared gates.
    pub original: Original,
    /// Its cost in those.
    pub cost: Cost,
}

impl Unlowered {
    /// The input that has been `lowered` for the search, if it is cheaper as it was.
    pub fn read(
        library: &Arc<Library>,
        lowered: &Program,
        read: impl FnOnce(&GateSet) -> anyhow::Result<Program>,
    ) -> Option<Self> {
        library.may_lower_at_a_loss().then_some(())?;
        // It may pass a limit in those gates, and is then no cheaper.
        let unlowered = Self::new(library, read(library.result_gates()).ok()?);
        let spelt = library.gate_set().cost_of(&library.spelt(&lowered.circuit));
        (unlowered.cost < spelt).then_some(unlowered)
    }

    /// For a `program` that was read into the declared gates.
    pub fn new(library: &Arc<Library>, program: Program) -> Self {
        let listed = library.listed();
        let cost = listed.gate_set().cost_of(&program.circuit);
        let original = Original::new(program, Arc::new(Checker::new(listed)), None);
        original.put_away();
        Self { original, cost }
    }

    /// Appends it, for the frame of the lowered input to follow.
    pub fn encode(&self, out: &mut Vec<u8>) {
        StoredFrame::put_unlowered(&self.original.frame, &self.original.circuit(), out);
    }

    /// Stages a proof of no steps, which shows it equal to itself.
    pub fn stage_proof(&self, path: &Path) -> anyhow::Result<(Staged, Summary)> {
        let (library, mut file) = (self.original.checker.library(), Staged::new(path));
        let bare = Spliced::new(&self.original.circuit(), library.gate_set());
        let draft = Draft::new(library.clone(), self.original.root_id());
        let summary = file.append(|out| Ok(draft.end(bare, out)?))?;
        Ok((file, summary))
    }
}
