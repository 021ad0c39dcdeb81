//! The baseline of a circuit in gates such as `rzz` that needs swaps or turned gates: the user's file, with
//! just those added.
//!
//! It has a layout of its own, since the search does better from a route of the lowered gates. Its proof
//! starts from the declared gates, as `verify` lowers the result into those.

use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_check::{Checker, Draft, Placed, Spliced, check_fences, compare, place};
use regraft_circuit::{
    Coupling, Frame, Program, read_as_written, read_with_vocabulary, write_qasm,
};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_report::Counts;

use super::{Baseline, COMPRESSION_LEVEL, Source};
use crate::original::Original;
use crate::pair::{Figures, Pair};
use crate::readback::{check_device, stage_unlowered};
use crate::target::Target;

const UNTURNED: &str = "the library has no rule that turns one of its gates round";

impl Original {
    /// A baseline for this placed circuit, and its two-qubit gates: the `routed` file, turned to the
    /// directions. Fails unless it lowers to what `block` makes of the user's file in the declared gates.
    pub fn routed_baseline(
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
        check_device(self, &read, self.directions())?;
        let baseline = Baseline::of(Source {
            compressed: zstd::bulk::compress(&text, COMPRESSION_LEVEL)?.into(),
            is_as_written: true,
            is_counted_unspelt: true,
            has_no_t: false,
            surplus: vocabulary.surplus,
            route: Some(block.into()),
        });
        let lowered = gates.cost_of(&read.circuit).two_qubit;
        Ok((baseline, lowered - vocabulary.surplus as i64))
    }

    /// Also returns the checker of those gates.
    fn placed_in_declared_gates(&self, block: &[u8]) -> anyhow::Result<(Arc<Checker>, Placed)> {
        let (library, given) = (self.checker.library(), self.given());
        let checker = match library.is_lowered_for_search() {
            true => Arc::new(Checker::new(library.listed())),
            false => self.checker.clone(),
        };
        let source = given
            .baseline
            .source
            .as_ref()
            .context("its file was not kept")?;
        let placed = place(&checker, &source.declared(given)?, block)?;
        Ok((checker, placed))
    }
}

/// Stages the routed file in `source`, to which `block` and the turning of gates lead.
pub(super) fn stage(target: &dyn Target, source: &Source, block: &[u8]) -> anyhow::Result<Pair> {
    let original = target.original();
    let (checker, placed) = original.placed_in_declared_gates(block)?;
    let (library, gates) = (checker.library(), checker.library().gate_set());
    let Program {
        circuit: start,
        frame,
    } = placed.program;
    let (circuit, steps) = library
        .turned(&start, original.directions())
        .context(UNTURNED)?;
    let after = original.baseline_counts(Counts::of(&circuit, gates));
    let written = read_as_written(&source.text()?, gates)?;
    let calls = written.frame.written().gates as i64;
    let mut file = Staged::new(target.circuit_path());
    stage_unlowered(
        &mut file,
        original,
        Some(written),
        &Program { circuit, frame },
        gates,
    )??;
    let mut draft = Draft::new(library.clone(), root_id(&start, library.id()));
    draft.set_layout(&block.into());
    let mut proof = Staged::new(target.proof_path());
    let summary = proof.append(|mut out| {
        draft.take_steps(&start, &steps, &mut out)?;
        Ok(draft.end(Spliced::new(&start, gates), out)?)
    })?;
    let mut figures = Figures::new(
        Counts {
            gates: calls,
            ..after
        },
        0,
        summary,
    );
    let [old, new] = [&*original.given().circuit(), &start].map(Coupling::of_circuit);
    let is_new = |it: &(u32, u32)| !old.allows(it.0, it.1);
    figures.new_qubit_pairs = new.pairs().into_iter().filter(is_new).count() as u64;
    figures.layout = Some(placed.layout);
    Ok(Pair {
        circuit: file,
        proof,
        figures,
    })
}
