//! Writes what a row has become, or the input if that is better, and reads it back.

use std::path::Path;

use anyhow::{Context, ensure};
use regraft_check::{
    Assembly, Draft, MeasurementOrder, ProofError, Spliced, Summary, compare_regions,
};
use regraft_circuit::{
    Circuit, Coupling, FileBytes, Gates, SlicedCircuit, sliced_in_written_order,
};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_qasm::{read_sliced, write_qasm};
use regraft_report::{Counts, Part, Unchanged};

use super::Row;
use crate::baseline::{refuse_direction, stage_copy};
use crate::readback::WOULD_NOT_VERIFY;
use crate::{Figures, Form, Original};

/// So many gates are listed at once.
const RUN_GATES: usize = 1 << 20;

/// A huge circuit's result.
pub struct Written {
    /// The OpenQASM file.
    pub circuit: Staged,
    /// The end of its proof.
    pub proof: Vec<u8>,
    /// Whether that is all of the proof, and what was [taken](Row::take_proof) before is none of it.
    pub is_whole_proof: bool,
    /// What the two hold.
    pub figures: Figures,
}

impl Row {
    /// Stages the result `name` for `path`. Also returns its part of the report.
    pub fn write(mut self, name: &str, path: &Path) -> anyhow::Result<(Written, Part)> {
        let (original, pairs) = (self.original.clone(), self.input_pairs.clone());
        self.prepare()?;
        let (result, summary) = self.spell()?;
        let (sums, count) = (std::mem::take(&mut self.sums), self.regions.len());
        let is_against = || original.directions().first_against(&result);
        let objection = original.objection_to(&result)?;
        let written = match objection.or_else(|| is_against().map(|_| Unchanged::AgainstADirection))
        {
            None => self.stage((result, summary), path)?,
            Some(reason) => {
                drop((result, self));
                let mut written = match stage_source(&original, path)? {
                    Some(written) => written,
                    None => {
                        let mut row = Self::new(original.clone(), count, 0)?;
                        row.spell().and_then(|spelt| row.stage(spelt, path))?
                    }
                };
                written.figures.unchanged = original.as_unchanged(reason);
                written
            }
        };
        let input = (&*original, pairs.get().expect("it is prepared"));
        let part = sums.part((name, written.figures.clone(), count), input)?;
        Ok((written, part))
    }

    /// Releases the held gates of each region, and spells it in the declared gates. Returns them all in one.
    fn spell(&mut self) -> anyhow::Result<(SlicedCircuit, Summary)> {
        let (original, mut summary) = (self.original.clone(), self.sums.summary());
        let (library, directions) = (original.checker.library(), original.directions());
        let may_change = library.is_lowered_for_search() || !directions.is_empty();
        for place in (0..self.regions.len()).filter(|_| may_change || !original.held.is_empty()) {
            let (region, mut proof) = (
                original.released(self.regions[place].whole().into_owned()),
                Vec::new(),
            );
            let mut draft = Draft::new(library.clone(), root_id(&region, library.id()));
            let copy = || Circuit::clone(&region);
            let spelt = original.spell(&mut draft, copy, &mut proof)?;
            summary.steps += draft
                .end(Spliced::new(&region, library.gate_set()), &mut proof)?
                .steps;
            self.prove(place, &spelt.unwrap_or(region), &proof)?;
        }
        Ok((SlicedCircuit::joined(self.regions.clone()), summary))
    }

    /// Stages its [spelt](Row::spell) `result`, and ends the proof.
    fn stage(
        mut self,
        (result, summary): (SlicedCircuit, Summary),
        path: &Path,
    ) -> anyhow::Result<Written> {
        let (original, pairs) = (self.original.clone(), Coupling::of_circuit(&result));
        refuse_direction(&original, &result)?;
        let after = Counts::of(
            &result,
            original.checker.library().gate_set(),
            &original.frame,
        );
        let new_pairs = pairs.pairs_beyond(self.prepare()?) as u64;
        drop((pairs, self.regions));
        let circuit = stage_checked(result, &original, path)?;
        self.assembly.end(&mut self.proof)?;
        let bytes = self.taken_bytes + self.proof.len() as u64;
        Ok(Written {
            circuit,
            proof: self.proof,
            is_whole_proof: self.taken_bytes == 0,
            figures: Figures {
                zeros: original.zeros(),
                ..Figures::new(after, new_pairs, Summary { bytes, ..summary })
            },
        })
    }
}

/// As [`crate::stage_checked`], in slices.
fn stage_checked(
    mut result: SlicedCircuit,
    original: &Original,
    path: &Path,
) -> anyhow::Result<Staged> {
    let (frame, library, mut file) = (
        &original.frame,
        original.checker.library(),
        Staged::new(path),
    );
    let (effects, input) = (frame.effects(), original.sliced());
    if effects.has_measurements() {
        result = sliced_in_written_order(result, &input, &effects, RUN_GATES);
    }
    file.append(|mut out| Ok(write_qasm(frame, &result, library.gate_set(), &mut out)?))?;
    let text = FileBytes::of(std::fs::File::open(file.part().expect("it was written"))?)?;
    let check = || {
        let read = read_sliced(&text, library.result_gates(), RUN_GATES)?.program;
        ensure!(frame.matches(&read.frame), ProofError::Frame);
        if root_id(&result, library.id()) != root_id(&read.circuit, library.id()) {
            compare_regions([result], read.circuit.clone()).map_err(ProofError::Output)?;
        }
        if effects.has_measurements() {
            MeasurementOrder::of(&input, &effects).check(&read.circuit)?;
        }
        Ok(read)
    };
    let read = check().context(WOULD_NOT_VERIFY)?;
    original.check_device(&read, Form::Lowered)?;
    Ok(file)
}

/// Stages the very text of `original`, if that is its baseline.
fn stage_source(original: &Original, path: &Path) -> anyhow::Result<Option<Written>> {
    let Some(text) = original
        .text()
        .filter(|_| !original.is_folded())
        .transpose()?
    else {
        return Ok(None);
    };
    let library = original.checker.library().listed();
    let read = read_sliced(&text, library.gate_set(), RUN_GATES)?.program;
    let (input, form) = (&read.circuit, original.baseline.form());
    if form == Form::Lowered && original.directions().first_against(input).is_some() {
        return Ok(None);
    }
    drop(text);
    let (circuit, mut proof) = (stage_copy(original, &read, path)?, Vec::new());
    Assembly::new(library.clone(), input).end(&mut proof)?;
    let summary = Summary {
        bytes: proof.len() as u64,
        ..Summary::default()
    };
    Ok(Some(Written {
        circuit,
        proof,
        is_whole_proof: true,
        figures: Figures::new(
            Counts::of(input, library.gate_set(), &read.frame),
            0,
            summary,
        ),
    }))
}
