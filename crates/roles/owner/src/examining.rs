//! Checks a result that another process has made. Nothing of it is trusted.

use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use regraft_check::{LayoutTerms, Lowered, ProofError, Verified, judge, layout_block};
use regraft_circuit::{Angle, FileBytes, SlicedCircuit};
use regraft_qasm::{Era, Program, as_of_0_4_0, read_sliced_as_in};
use regraft_report::{CircuitReport, Counts};
use regraft_rules::Library;

use crate::huge::MAX_WHOLE_GATES;
use crate::{Figures, Form, Original};

impl Original {
    /// The figures of a circuit's `text` and its `proof`, if they are what an owner may write of this `input`: they verify
    /// under `library`, pass the last check, keep the held gates, and are either no worse than the baseline or that itself.
    pub fn examine(
        &self,
        (library, input): (&Arc<Library>, FileBytes),
        [text, proof]: [FileBytes; 2],
        claimed: &CircuitReport,
    ) -> anyhow::Result<Figures> {
        let (verified, result) = verify(self, (library, input), [&text, &proof])?;
        self.check_sealed(&text)?;
        drop(text);
        let after = Counts::of(
            &result.circuit,
            self.checker.library().result_gates(),
            &result.frame,
        );
        let objection = self.objection_to(&result.circuit)?;
        let stands_in = objection.is_some() || claimed.unchanged.is_some();
        if stands_in && !is_baseline(self, (&verified, &proof), (&result, after))? {
            return Err(match claimed.unchanged {
                Some(_) => refusal("is not the input that it is said to be"),
                None if !self.allows_depth(|| after.two_qubit_depth)
                    || !self.allows_run_of(&result.circuit) =>
                {
                    refusal("is deeper than --max-depth allows")
                }
                None => refusal("is worse than its input as that is written"),
            });
        }
        let form = match stands_in {
            true => self.baseline.form(),
            false => Form::Lowered,
        };
        (self.check_device(&result, form)).context("the cluster has made a mistake")?;
        ensure!(
            self.has_its_held_gates_in(&result.circuit),
            refusal("has changed the gates that extract syndromes")
        );
        let reason = claimed.unchanged.or(objection);
        let figures = Figures {
            success: self.success_of(&result.circuit, &result.frame),
            layout: verified.layout,
            zeros: verified.zeros,
            unchanged: reason.and_then(|it| self.as_unchanged(it)),
            ..Figures::new(after, verified.new_pairs, claimed.proof.clone())
        };
        match stands_in && self.baseline.is_routed() {
            true => self.in_own_gates(figures, &result.frame),
            false => Ok(figures),
        }
    }
}

fn refusal(reason: &str) -> anyhow::Error {
    anyhow!("the cluster's result {reason}, and is not written")
}

/// The verdict of `verify` on a `result` and its `proof`, and that result as it reads. Its directions are left to
/// the last check, which knows when an input's own gates run both ways.
fn verify(
    original: &Original,
    (library, input): (&Arc<Library>, FileBytes),
    [result, proof]: [&[u8]; 2],
) -> anyhow::Result<(Verified, Program<SlicedCircuit>)> {
    let pairs = (original.coupling.as_ref()).map(|it| Arc::new(it.undirected()));
    let read_input = |lowering: &Library| {
        anyhow::Ok(Lowered {
            program: lowered(original.given(), &input, lowering)?,
            phase: Angle::ZERO,
            coupling: pairs.clone(),
            is_on_a_map: original.is_on_a_map == Some(true),
            layout: match original.is_layout_free && !original.is_huge() {
                true => LayoutTerms::Free(pairs.clone()),
                false => LayoutTerms::Kept,
            },
            zeros: original.given().known_zeros.clone(),
        })
    };
    let marked = (original.given().frame.has_lowered_a_huge_call()).then(|| as_of_0_4_0(result));
    let result = marked.as_deref().unwrap_or(result);
    let mut read = None;
    let verdict = judge(library, proof, read_input, |gates| {
        let it = read_sliced_as_in(result, gates, MAX_WHOLE_GATES, original.frame.era())?;
        read = Some(it.program.clone());
        Ok((it.program, it.phase))
    });
    let verified = match verdict.context("the cluster's result cannot be verified")? {
        Ok(accepted) => accepted.read_alike.map(|()| accepted.verified),
        Err(refused) if refused.is_for_another_input => return Err(refusal("is of another input")),
        Err(refused) => Err(refused.error),
    };
    let verified = verified.map_err(|error| {
        let what = match error {
            ProofError::Coupling(..) | ProofError::UnlistedQubit(_) => {
                ", since it does not keep to the pairs that --coupling allows"
            }
            _ => "",
        };
        refusal(&format!("does not verify{what} ({error})"))
    })?;
    Ok((verified, read.expect("it was read")))
}

/// The `given` input, whose file has this `text`, in the gates of `lowering`.
fn lowered(
    given: &Original,
    text: &[u8],
    lowering: &Library,
) -> anyhow::Result<Program<SlicedCircuit>> {
    if given.checker.library().is_lowered_for_search() == lowering.is_lowered_for_search() {
        return Ok(given.sliced_program());
    }
    let marked = given.frame.kept_gates().imposed_on(text)?;
    let text = marked.as_deref().unwrap_or(text);
    let marked = (given.frame.has_lowered_a_huge_call()).then(|| as_of_0_4_0(text));
    let text = marked.as_deref().unwrap_or(text);
    let read = |era| read_sliced_as_in(text, lowering.gate_set(), MAX_WHOLE_GATES, era);
    let program = read(given.frame.era())?.program;
    // Its kept calls may have been lowered, so that it could be placed.
    match program.frame.has_misread_calls() == given.frame.has_misread_calls() {
        true => Ok(program),
        false => Ok(read(Era::Second)?.program),
    }
}

/// Whether a `verified` `result`, which has the counts `after`, is the baseline of `original`.
fn is_baseline(
    original: &Original,
    (verified, proof): (&Verified, &[u8]),
    (result, after): (&Program<SlicedCircuit>, Counts),
) -> anyhow::Result<bool> {
    let has_own_gates =
        original.surplus() == 0 || result.frame.written().gates < after.gates as u64;
    let is_it = match original.baseline.route() {
        Some(block) => {
            layout_block(proof)?.as_deref() == Some(block)
                && after.two_qubit == original.counts()?.two_qubit
        }
        None if original.baseline.is_as_written() => verified.steps == 0,
        None => after.two_qubit <= original.counts()?.two_qubit.max(verified.before.two_qubit),
    };
    Ok(verified.diffs == 0 && has_own_gates && is_it)
}
