//! The files that a stored job was made from, and the check of the job against them.
//!
//! The releases before 0.2.0 misread some files, and stored no map's directions. The store shows
//! neither fault. So nothing is taken from such a job but its diffs: they are used only if they
//! start from the very gates that its file is lowered to today, and the result gets its
//! declarations, its kept statements and its directions from the files.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use regraft_circuit::Coupling;
use regraft_owner::CouplingChoice;
use regraft_qasm::{Program, Vocabulary, read_with_vocabulary};
use regraft_rules::Library;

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

/// All of an input that its result depends on.
pub(crate) struct JobInput {
    pub program: Program,
    pub coupling: Option<Coupling>,
    /// The text of its file and the gates in that, if the file was given.
    pub written: Option<(Vec<u8>, Vocabulary)>,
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

    /// The input as the file has it. Fails unless it has the gates and the pairs of the `stored` one.
    pub(crate) fn check(
        &self,
        stored: JobInput,
        library: &Arc<Library>,
    ) -> anyhow::Result<JobInput> {
        let path = self.path.display();
        let text =
            regraft_files::read(&self.path).with_context(|| format!("cannot read {path}"))?;
        let read = read_with_vocabulary(&text, library.gate_set());
        let (program, vocabulary) = read.map_err(|error| anyhow!("{path}: {error}"))?;
        ensure!(
            program.circuit == stored.program.circuit,
            "{path}: the job does not hold this circuit: either it is another file, or the release \
             that stored it read it otherwise; optimise it again"
        );
        drop(stored.program);
        let pairs = self.pairs.of(&program, stored.coupling)?;
        let direct = |pairs| library.direct(&pairs, &text, &program);
        Ok(JobInput {
            coupling: pairs.map(direct).transpose()?.map(|it| it.kept),
            written: Some((text, vocabulary)),
            program,
        })
    }
}

impl Pairs {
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
            (Self::Given(CouplingChoice::Fixed(map)), _) => {
                input.frame.check_fences(map)?;
                Coupling::clone(map)
            }
            (Self::Given(_), _) => Coupling::of_circuit(&input.circuit),
        };
        ensure!(
            stored.is_some_and(|stored| stored.has_pairs_of(&given)),
            "the job did not keep it on the pairs of this --coupling: give what `optimize` was given"
        );
        Ok(Some(given))
    }
}
