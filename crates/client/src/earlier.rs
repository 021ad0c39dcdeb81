//! What to make of the pair of files that a result would replace.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, ensure};
use regraft_check::{LayoutTerms, Lowered, ProofError, Summary, Verified, judge, unlisted_qubits};
use regraft_circuit::{Angle, FileBytes, Gates, SlicedCircuit};
use regraft_diff::root_id;
use regraft_files::{self as files, Staged};
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_owner::{Figures, Original, stage_checked};
use regraft_qasm::{Basis, Program, QasmError, read_qasm_with_phase, read_sliced};
use regraft_report::Counts;
use regraft_rules::Library;

use crate::seal;

/// What the two names hold.
#[derive(Clone, Default)]
pub(crate) enum Earlier {
    /// Nothing that is worth keeping.
    #[default]
    Replaceable,
    /// A result for this input that verifies. If its file is a bridge, also the offset and the length
    /// of the proof that holds.
    Valid(Box<Figures>, Option<(u64, u64)>),
    /// A result that verifies, but that the tool which reads the input may not take.
    InOtherWords(Box<Figures>),
    /// A result that verifies, but may have its measurements in any order, and angles that PyZX misreads.
    OfAnEarlierRelease(Box<Figures>),
    /// A pair that does not verify or will not do, for this reason. Somebody may need it.
    Unproved(String),
    /// A pair on which there is no verdict, for this reason. It may well be valid.
    Unjudged(String),
    /// A pair that may be right for other pairs of qubits, by another library, or by an earlier reading.
    OfUseIfCheaper(String),
}

/// The bytes of the file at `path`, of which few are in memory if they are many.
pub(crate) fn bytes_of(path: &Path) -> anyhow::Result<FileBytes> {
    let bytes = std::fs::File::open(path).and_then(FileBytes::of);
    bytes.with_context(|| format!("cannot read {}", path.display()))
}

/// A `text` of any size in these `gates`, and its phase.
pub(crate) fn read_program(
    text: &[u8],
    gates: &Basis,
) -> Result<(Program<SlicedCircuit>, Angle), QasmError> {
    read_sliced(text, gates, MAX_WHOLE_GATES).map(|it| (it.program, it.phase))
}

/// The counts of an earlier `circuit`, if it can be read.
pub(crate) fn count(original: &Original, circuit: &Path) -> Option<Counts> {
    let library = original.checker.library();
    let gates = library.result_gates();
    let (program, _) = read_program(&bytes_of(circuit).ok()?, gates).ok()?;
    Some(Counts::of(&program.circuit, gates))
}

/// Gives the verdict of `verify` on a pair. `claimed` gets the circuit's counts as soon as it is read.
pub(crate) fn examine(
    original: &Original,
    [circuit, proof]: [&Path; 2],
    claimed: &OnceLock<Counts>,
) -> anyhow::Result<Earlier> {
    let (text, file) = (bytes_of(circuit)?, bytes_of(proof)?);
    let (mut is_against_the_input, mut is_off_the_device) = (false, false);
    let (mut keeps_syndromes, mut is_no_result) = (true, false);
    let read_output = |gates: &Basis| {
        let output = read_program(&text, gates)?;
        claimed.get_or_init(|| Counts::of(&output.0.circuit, gates));
        let against = original.directions().first_against(&output.0.circuit);
        is_against_the_input = against.is_some();
        is_off_the_device = original.is_layout_free && uses_other_qubits(&output.0, original);
        // An input that was returned in its own gates is written again if that is still best.
        let is_unlowered =
            output.0.frame.written().gates < gates.cost_of(&output.0.circuit).gates as u64;
        is_no_result = is_unlowered || original.objection_to(&output.0.circuit)?.is_some();
        let held = &original.held;
        keeps_syndromes =
            held.is_empty() || held.are_kept_in(&output.0.circuit, &original.sliced());
        Ok(output)
    };
    let read_input = |lowering: &Library| {
        anyhow::Ok(Lowered {
            program: lowered(original.given(), lowering)?,
            phase: Angle::ZERO,
            coupling: original.coupling.clone(),
            // Its kept statements are the input's, which has been held to the map.
            is_on_a_map: false,
            layout: match original.is_layout_free {
                true => LayoutTerms::Free(original.coupling.clone()),
                false => LayoutTerms::Kept,
            },
        })
    };
    let verdict = judge(&library_of(original), &file, read_input, read_output);
    Ok(match verdict {
        Ok(Ok(_))
            if !original.allows_depth(|| claimed.get().map_or(0, |it| it.two_qubit_depth)) =>
        {
            Earlier::OfUseIfCheaper("is deeper than --max-depth allows".into())
        }
        Ok(Ok(it)) if is_no_result && !is_baseline_in_pieces(original, &it.verified) => {
            Earlier::OfUseIfCheaper("is worse than its input as that is written".into())
        }
        Ok(Ok(_)) if is_against_the_input => {
            Earlier::Unproved("has a gate in a direction that the device may lack".into())
        }
        Ok(Ok(_)) if is_off_the_device => Earlier::OfUseIfCheaper(
            "is cheaper, but uses qubits that this job does not have".into(),
        ),
        Ok(Ok(_)) if !keeps_syndromes => Earlier::OfUseIfCheaper(
            "is cheaper, but has changed the gates that extract syndromes".into(),
        ),
        Ok(Ok(it))
            if (original.placement.is_some() || it.verified.layout.is_some())
                && (!it.is_written_alike || it.is_of_an_earlier_release) =>
        {
            Earlier::OfUseIfCheaper(
                "is cheaper, but is not written as a new result would be".into(),
            )
        }
        Ok(Ok(accepted)) => {
            let (verified, part) = (accepted.verified, accepted.proof);
            let figures = Figures {
                after: *claimed.get().expect("the circuit was read"),
                gain: Default::default(),
                new_qubit_pairs: verified.new_pairs,
                layout: verified.layout,
                unchanged: None,
                is_checkpoint: false,
                proof: Summary {
                    bytes: file.len() as u64,
                    diffs: verified.diffs,
                    rewrites: verified.rewrites,
                    steps: verified.steps,
                    ..Summary::default()
                },
            };
            let offset = (part.as_ptr().addr() - file.as_ptr().addr()) as u64;
            let part = (offset > 0).then_some((offset, part.len() as u64));
            match accepted.is_written_alike {
                true if accepted.is_of_an_earlier_release => {
                    Earlier::OfAnEarlierRelease(Box::new(figures))
                }
                true => Earlier::Valid(Box::new(figures), part),
                false => Earlier::InOtherWords(Box::new(figures)),
            }
        }
        Ok(Err(refused)) => match refused.error {
            error @ (ProofError::Coupling(..) | ProofError::Direction(..)) => {
                Earlier::OfUseIfCheaper(format!(
                    "is cheaper, but does not keep to the pairs that --coupling allows ({error})"
                ))
            }
            ProofError::FreeLayout => {
                Earlier::OfUseIfCheaper("is cheaper, but was made with --layout free".into())
            }
            _ if refused.is_for_another_input && seal::holds(proof, circuit) => {
                match refused.is_of_another_library {
                    true => Earlier::OfUseIfCheaper(
                        "is cheaper, but was made with another rule library".into(),
                    ),
                    false if seal::has_voucher(proof) => Earlier::Replaceable,
                    false => Earlier::OfUseIfCheaper(
                        "is cheaper, and may be of this input as an earlier release read it".into(),
                    ),
                }
            }
            error => Earlier::Unproved(format!("does not verify ({error})")),
        },
        Err(cause) => Earlier::Unjudged(format!("cannot be verified ({cause:#})")),
    })
}

/// Whether a `verified` result is just a huge `original` in the library's gates. That is spelt piece by piece, which
/// leaves a few more one-qubit gates at the seams than one pass would.
fn is_baseline_in_pieces(original: &Original, verified: &Verified) -> bool {
    let is_only_spelt = verified.diffs == 0 && verified.steps > 0;
    original.is_huge() && is_only_spelt && verified.after.two_qubit <= verified.before.two_qubit
}

/// Whether a `result` has qubits that neither `original` nor its pairs have, as one for another map may.
fn uses_other_qubits(result: &Program<impl Gates>, original: &Original) -> bool {
    let Some(map) = &original.coupling else {
        return result.frame.qubits() > original.frame.qubits();
    };
    let ends = map.pairs().into_iter().map(|(_, it)| it.saturating_add(1));
    result.frame.qubits() > ends.fold(original.frame.qubits(), u32::max)
        || !unlisted_qubits(result, map).is_subset(&unlisted_qubits(&sliced(original), map))
}

/// The gates of the result at `path`, written as a new result would be. Its proof serves both files.
pub(crate) fn reworded(original: &Original, path: &Path) -> anyhow::Result<Staged> {
    ensure!(!original.is_huge(), "it is too large");
    let library = original.checker.library();
    let text = files::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (result, _) = read_qasm_with_phase(&text, library.result_gates())?;
    let mut file = Staged::new(path);
    stage_checked(&mut file, original, &result.circuit)?;
    Ok(file)
}

/// The library that `verify` would be given. A fetched job may have had an earlier edition of a
/// built-in one.
pub(crate) fn library_of(original: &Original) -> Arc<Library> {
    let own = original.checker.library();
    let names = Library::builtin_names().filter(|_| original.source.is_none());
    let mut builtins = names.filter_map(Library::named);
    let later = builtins.find(|builtin| builtin.edition(own.listed_id()).is_some());
    later.unwrap_or_else(|| own.clone())
}

fn sliced(original: &Original) -> Program<SlicedCircuit> {
    let (circuit, frame) = (original.sliced(), original.frame.clone());
    Program { circuit, frame }
}

/// The input in the gates of `lowering`. Unless those are the job's, its file is read again.
fn lowered(original: &Original, lowering: &Library) -> anyhow::Result<Program<SlicedCircuit>> {
    let own = original.checker.library();
    let program = sliced(original);
    if own.is_lowered_for_search() == lowering.is_lowered_for_search() {
        return Ok(program);
    }
    if let Some(text) = original.text() {
        return Ok(read_program(&text?, lowering.gate_set())?.0);
    }
    let path = original.source.as_deref().filter(|path| path.is_file());
    let path = path.context("its proof starts from other gates, and the input is not at hand")?;
    let text = bytes_of(path)?;
    let read = |gates| read_program(&text, gates).map(|it| it.0);
    let is_same = read(own.gate_set()).is_ok_and(|it| {
        it.frame == program.frame && root_id(&it.circuit, own.id()) == original.root_id()
    });
    ensure!(is_same, "{} has changed", path.display());
    read(lowering.gate_set()).map_err(|error| anyhow!("{}: {error}", path.display()))
}
