//! The baseline of a placed circuit whose file has gates such as `iswap`, which the library lowers to several.
//!
//! If its layout only renames qubits, that is the user's file with the new names. If it needs swaps or turned
//! gates, it is the file with just those added. That has a layout of its own, since the search does better from
//! a route of the lowered gates. Its proof starts from the declared gates, as `verify` lowers the result into those.

use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_check::{Checker, Draft, Layout, Placed, Spliced, check_fences, compare, place};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_qasm::{
    Frame, Program, Relocation, read_as_written, read_qasm, read_with_vocabulary, write_qasm,
    written_extent,
};
use regraft_report::Counts;

use super::{Baseline, Compressed, Source, refuse_direction};
use crate::device::Form;
use crate::original::Original;
use crate::pair::{Figures, Pair};
use crate::readback::stage_unlowered;
use crate::target::Target;

const UNTURNED: &str = "the library has no rule that turns one of its gates round";

impl Original {
    /// Makes the user's file the baseline of this placed circuit, if its layout has only renamed the qubits,
    /// each gate runs just as it is written, and none has more than two.
    pub(crate) fn keep_own_gates(&mut self) {
        if let Some(renamed) = self.renamed_baseline() {
            let lowered = std::mem::replace(&mut self.baseline, renamed);
            if self.surplus() == 0 || self.is_written_against(self.directions()) {
                self.baseline = lowered;
            }
        }
    }

    fn renamed_baseline(&self) -> Option<Baseline> {
        let (library, placement) = (self.checker.library(), self.placement.as_ref()?);
        let (given, declared) = (&placement.input, library.result_gates());
        (placement.only_moves_qubits && given.surplus() > 0 && self.frame.written().wider == 0)
            .then_some(())?;
        let written = read_as_written(&given.text()?.ok()?, declared).ok()?;
        let file = (Relocation::new(&written.frame).ok()?).onto_one_register(self.frame.qubits());
        let text = (file.renamed(&written.circuit, &placement.layout.initial, declared)).ok()?;
        let (read, gates) = read_with_vocabulary(&text, library.gate_set()).ok()?;
        (read.circuit == *self.circuit() && read.frame.matches(&self.frame)).then_some(())?;
        Baseline::new(self, (&text, &gates), false).ok()
    }

    /// A baseline for this placed circuit, and its two-qubit gates: the `routed` file, turned to the
    /// directions. Fails unless it lowers to what `block` makes of the user's file in the declared gates, and
    /// keeps to the device and the bound on depth.
    pub(crate) fn routed_baseline(
        &self,
        routed: &[u8],
        block: Vec<u8>,
    ) -> anyhow::Result<(Baseline, i64)> {
        let (checker, placed) = self.placed_in_declared_gates(&block)?;
        let (library, gates) = (checker.library(), checker.library().gate_set());
        let turned = |it| library.turned(it, self.directions()).context(UNTURNED);
        let (written, mut text) = (read_as_written(routed, gates)?, Vec::new());
        write_qasm(
            &written.frame,
            &turned(&written.circuit)?.0,
            gates,
            &mut text,
        )?;
        let (read, vocabulary) = read_with_vocabulary(&text, gates)?;
        compare(&turned(&placed.program.circuit)?.0, &read.circuit)?;
        ensure!(
            placed.program.frame.matches(&read.frame),
            "it has other fences"
        );
        ensure!(vocabulary.surplus > 0, "none of its own gates is left");
        let pairs = self.coupling.as_ref().context("it has no pairs")?;
        check_fences(pairs, [&Frame::default(), &read.frame])?;
        self.check_device(&read, Form::AsWritten)?;
        refuse_direction(self, &read.circuit)?;
        let extent = written_extent(&text, gates)?;
        ensure!(
            self.allows_depth(|| extent.multi_qubit_depth),
            "it is deeper than --max-depth allows"
        );
        let mut baseline = Baseline::of(Source {
            text: Compressed::of(&text)?,
            is_as_written: true,
            is_counted_unspelt: true,
            has_no_t: false,
            surplus: vocabulary.surplus,
            route: Some(block.into()),
        });
        baseline.extent = extent.into();
        let lowered = gates.cost_of(&read.circuit).two_qubit;
        Ok((baseline, lowered - vocabulary.surplus as i64))
    }

    /// Also returns the checker of those gates.
    fn placed_in_declared_gates(&self, block: &[u8]) -> anyhow::Result<(Arc<Checker>, Placed)> {
        let library = self.checker.library();
        let checker = match library.is_lowered_for_search() {
            true => Arc::new(Checker::new(library.listed())),
            false => self.checker.clone(),
        };
        let text = self.unplaced().text().context("its file was not kept")??;
        let placed = place(&checker, &read_qasm(&text, library.result_gates())?, block)?;
        Ok((checker, placed))
    }

    /// The `figures` of its routed baseline in the gates of that file, which has this `frame`.
    pub fn in_own_gates(&self, figures: Figures, frame: &Frame) -> anyhow::Result<Figures> {
        let layout = figures.layout.map(|it| Layout {
            two_qubit: it.two_qubit - self.surplus(),
            ..it
        });
        Ok(Figures {
            after: self.baseline_counts(figures.after, frame.written())?,
            layout,
            ..figures
        })
    }
}

/// Stages the routed file in `source`, to which `block` and the turning of gates lead.
pub(super) fn stage_routed(
    target: &dyn Target,
    source: &Source,
    block: &[u8],
) -> anyhow::Result<Pair> {
    let original = target.original();
    let (checker, placed) = original.placed_in_declared_gates(block)?;
    let (library, gates) = (checker.library(), checker.library().gate_set());
    let (start, frame) = (placed.program.circuit, placed.program.frame);
    let (circuit, steps) = (library.turned(&start, original.directions())).context(UNTURNED)?;
    let mut draft = Draft::new(library.clone(), root_id(&start, library.id()));
    draft.set_layout(&block.into());
    let mut proof = Staged::new(target.proof_path());
    let summary = proof.append(|mut out| {
        draft.take_steps(&start, &steps, &mut out)?;
        Ok(draft.end(Spliced::new(&start, gates), out)?)
    })?;
    let lowered = Figures {
        layout: Some(placed.layout),
        success: original.success_of(&circuit, &frame),
        ..Figures::new(
            Counts::of(&circuit, gates, &frame),
            original.new_pairs_in(&start),
            summary,
        )
    };
    let written = read_as_written(&source.text()?, gates)?;
    let figures = original.in_own_gates(lowered, &written.frame)?;
    let (mut file, turned) = (
        Staged::new(target.circuit_path()),
        Program { circuit, frame },
    );
    stage_unlowered(&mut file, original, Some(written), &turned, gates)??;
    Ok(Pair {
        circuit: file,
        proof,
        figures,
    })
}
