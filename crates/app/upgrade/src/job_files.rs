//! The files that a stored job was made from, and the check of the job against them.
//!
//! The releases before 0.2.0 misread some files, and stored no map's directions. The store shows
//! neither fault. So nothing is taken from such a job but its diffs: they are used only if they
//! start from the very gates that its file is lowered to, and the result gets its
//! declarations, its kept statements and its directions from the files.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use regraft_check::{ProofError, check_placed};
use regraft_circuit::Coupling;
use regraft_owner::{Baseline, CouplingChoice, Original, Placement};
use regraft_qasm::{
    Era, Program, Vocabulary, read_qasm_as_in, read_with_vocabulary, with_blocks_kept,
};

/// Whether `job` cannot be fetched without its input files.
///
/// Only the client that read the inputs makes an ID, and nothing changes it. Since 0.2.0 it ends in
/// 24 hex digits. Before that it ended in 4, or in 12 after `store create`.
pub fn needs_its_files(job: &str) -> bool {
    job.rsplit_once('-').is_some_and(|(_, end)| end.len() < 24)
}

/// The file of one circuit.
pub struct Source {
    path: PathBuf,
    pairs: Pairs,
}

/// Where the pairs that a result keeps to come from.
enum Pairs {
    Stored,
    Given(CouplingChoice),
    /// They must be given, if the job has any.
    Missing,
}

impl Source {
    /// For a circuit of `job`, with the `coupling` that the user says it was given.
    pub fn new(job: &str, path: PathBuf, coupling: Option<CouplingChoice>) -> Self {
        let pairs = match coupling {
            Some(choice) => Pairs::Given(choice),
            None if needs_its_files(job) => Pairs::Missing,
            None => Pairs::Stored,
        };
        Self { path, pairs }
    }

    /// For whoever asks for a group's best as it is stored, and so has no map to give.
    pub fn on_stored_pairs(path: PathBuf) -> Self {
        let pairs = Pairs::Stored;
        Self { path, pairs }
    }

    /// The map that the user has given, if any.
    pub fn map(&self) -> Option<Arc<Coupling>> {
        match &self.pairs {
            Pairs::Given(CouplingChoice::Fixed(map)) => Some(map.clone()),
            _ => None,
        }
    }

    /// The input as the file has it. Fails unless it has the gates and the pairs of the `stored` one.
    pub(crate) fn check(&self, stored: Original) -> anyhow::Result<Original> {
        let (text, program, vocabulary) = self.read_as(&stored)?;
        let pairs = self
            .pairs
            .of(&program, stored.coupling.as_deref().cloned())?;
        self.pairs.hold(&program, stored.is_layout_free)?;
        let direct = |pairs| stored.checker.library().direct(pairs, &text, &program);
        let kept = pairs.as_ref().map(direct).transpose()?;
        let kept = kept.map(|it| match self.pairs {
            Pairs::Given(CouplingChoice::Auto | CouplingChoice::Input) => it.kept_without_a_map,
            _ => it.kept,
        });
        let mut input = in_place_of(&stored, program, kept.map(Arc::new));
        input.baseline = baseline_like(&stored, &input, (&text, &vocabulary))?;
        let is_a_map = matches!(self.pairs, Pairs::Given(CouplingChoice::Fixed(_)));
        input.is_on_a_map = is_a_map.then_some(true);
        Ok(match pairs {
            Some(map)
                if input.is_layout_free
                    && (!input.suits(&map)
                        || is_a_map && input.is_written_against(map.directions())) =>
            {
                input.turned_to(&map.into())
            }
            _ => input,
        })
    }

    /// The same for a `stored` circuit that a `block` of layout has made of the job's `input`.
    pub(crate) fn check_placed(
        &self,
        stored: Original,
        input: Original,
        block: Vec<u8>,
    ) -> anyhow::Result<Original> {
        let (text, program, vocabulary) = self.read_as(&input)?;
        let pairs = self
            .pairs
            .of(&program, stored.coupling.as_deref().cloned())?;
        ensure!(pairs.is_some() == stored.coupling.is_some(), OTHER_PAIRS);
        let pairs = match &self.pairs {
            Pairs::Given(CouplingChoice::Fixed(map)) => Some(map.clone()),
            _ => stored.coupling.clone(),
        };
        let was_read_so = || {
            read_qasm_as_in(&text, input.checker.library().gate_set(), Era::Second)
                .is_ok_and(|(it, _)| it.frame.matches(&input.frame))
        };
        // The result then gets today's frame, which a baseline's stored text would not have.
        let has_an_earlier_frame =
            !program.frame.matches(&input.frame) && stored.baseline.is_lowered() && was_read_so();
        let mut given = in_place_of(&input, program, input.coupling.clone());
        given.baseline = baseline_like(&input, &given, (&text, &vocabulary))?;
        drop((input, text));
        let placed = match has_an_earlier_frame {
            true => Placement::new(given.into(), block),
            false => Placement::leading_to(&stored, given, block),
        };
        let (placement, program) = placed.with_context(|| self.is_not_held())?;
        ensure!(program.circuit == *stored.circuit(), self.is_not_held());
        self.pairs.hold(&program, true)?;
        let mut placed = in_place_of(&stored, program, pairs);
        placed.is_on_a_map =
            matches!(self.pairs, Pairs::Given(CouplingChoice::Fixed(_))).then_some(true);
        (placed.placement, placed.baseline) = (Some(placement), stored.baseline);
        Ok(placed)
    }

    /// The file's text, and what that holds. Fails unless it lowers to the gates of `stored`.
    fn read_as(&self, stored: &Original) -> anyhow::Result<(Vec<u8>, Program, Vocabulary)> {
        let path = self.path.display();
        let mut text =
            regraft_files::read(&self.path).with_context(|| format!("cannot read {path}"))?;
        let (gates, circuit) = (stored.checker.library().gate_set(), stored.circuit());
        let read =
            |text: &[u8]| read_with_vocabulary(text, gates).map_err(|it| anyhow!("{path}: {it}"));
        let (mut program, mut vocabulary) = read(&text)?;
        // No such job has any, and the baseline reads this text again.
        if program.frame.has_bodies() {
            text = with_blocks_kept(&text);
            (program, vocabulary) = read(&text)?;
        }
        if program.circuit != *circuit {
            let earlier = (read_qasm_as_in(&text, gates, Era::Second).ok())
                .filter(|(it, _)| it.circuit == *circuit);
            (program, _) = earlier.with_context(|| self.is_not_held())?;
        }
        Ok((text, program, vocabulary))
    }

    fn is_not_held(&self) -> String {
        format!(
            "{}: the job does not hold this circuit: either it is another file, or the release \
             that stored it read it otherwise; optimise it again",
            self.path.display()
        )
    }
}

/// A `program` on these `pairs`, under the terms of the job that has `stored` its gates.
fn in_place_of(stored: &Original, program: Program, pairs: Option<Arc<Coupling>>) -> Original {
    let mut original = Original::new(program, stored.checker.clone(), pairs);
    (original.held, original.is_layout_free) = (stored.held.clone(), stored.is_layout_free);
    original
}

/// The baseline of an `input` that is `written` so. It stands in its own gates only if the `stored` one does.
fn baseline_like(
    stored: &Original,
    input: &Original,
    written: (&[u8], &Vocabulary),
) -> anyhow::Result<Baseline> {
    Baseline::new(input, written, !stored.baseline.is_as_written())
}

const OTHER_PAIRS: &str =
    "the job did not keep it on the pairs of this --coupling: give what `optimize` was given";

impl Pairs {
    /// Holds all of `program` but its two-qubit gates to a map that is given.
    fn hold(&self, program: &Program, is_layout_free: bool) -> Result<(), ProofError> {
        let Self::Given(CouplingChoice::Fixed(map)) = self else {
            return Ok(());
        };
        match is_layout_free {
            true => check_placed(map, program),
            false => Ok(program.frame.check_fences(map)?),
        }
    }

    /// Those of an `input` whose job has `stored` these.
    fn of(&self, input: &Program, stored: Option<Coupling>) -> anyhow::Result<Option<Coupling>> {
        let given = match (self, &stored) {
            (Self::Stored, _) => return Ok(stored),
            // Whether an input looked routed was for its job to say.
            (Self::Missing | Self::Given(CouplingChoice::Auto), None)
            | (Self::Given(CouplingChoice::All), _) => return Ok(None),
            (Self::Missing, Some(_)) => bail!(
                "the job kept it on some pairs of qubits, but not their directions: give --coupling \
                 with the job's map, or `auto` if it had none"
            ),
            (Self::Given(CouplingChoice::Fixed(map)), _) => Coupling::clone(map),
            (Self::Given(_), _) => Coupling::of_circuit(&input.circuit),
        };
        ensure!(
            stored.is_some_and(|stored| stored.has_pairs_of(&given)),
            OTHER_PAIRS
        );
        Ok(Some(given))
    }
}

#[cfg(test)]
mod tests {
    use regraft_check::Checker;
    use regraft_rules::Library;

    use super::*;

    #[test]
    fn no_text_of_a_job_is_read_again_with_bodies() {
        let text = b"OPENQASM 3.0; include \"stdgates.inc\"; qubit[2] q; cp(0.3) q[0],q[1];
            def f(qubit a, qubit b) { cx a,b; h a; cx a,b; } f(q[0], q[1]);";
        let library = Library::named("h-x-rz-cx").unwrap();
        let gates = library.gate_set();
        let (program, _) = read_qasm_as_in(text, gates, Era::Third).unwrap();
        let checker = Arc::new(Checker::new(library.clone()));
        let mut stored = Original::new(program.clone(), checker, None);
        let (_, vocabulary) = read_with_vocabulary(text, gates).unwrap();
        let baseline = Baseline::new(&stored, (text, &vocabulary), false).unwrap();
        stored.baseline = baseline.without_bodies(gates).unwrap();
        let reread = |it: &Original| read_with_vocabulary(&it.text().unwrap().unwrap(), gates);
        assert_eq!(reread(&stored).unwrap().0.circuit, program.circuit);

        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let checked = Source::on_stored_pairs(file.path().into()).check(stored);
        assert_eq!(
            reread(&checked.unwrap()).unwrap().0.circuit,
            program.circuit
        );
    }

    #[test]
    fn a_job_that_lowered_quantinuums_cp_is_of_its_file() {
        let text = "OPENQASM 2.0; include \"hqslib1.inc\"; qreg q[2]; cp(0.7) q[0],q[1];";
        let library = Library::named("h-x-rz-cx").unwrap();
        let (program, _) =
            read_qasm_as_in(text.as_bytes(), library.gate_set(), Era::Second).unwrap();
        let checker = Arc::new(Checker::new(library));
        let file = tempfile::NamedTempFile::new().unwrap();
        for (angle, is_held) in [("0.7", true), ("0.8", false)] {
            std::fs::write(&file, text.replace("0.7", angle)).unwrap();
            let (path, pairs) = (file.path().into(), Pairs::Stored);
            let stored = Original::new(program.clone(), checker.clone(), None);
            assert_eq!(Source { path, pairs }.check(stored).is_ok(), is_held);
        }
    }
}
