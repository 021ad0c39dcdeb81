//! What a local run has finished, told as it goes to another process. That one writes the report if the run dies.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use regraft_report::{CircuitReport, Failure, Report, WorkerReport};
use regraft_runtime::collections::HashMap;

use crate::outcome::{self, Finished, Outcome, failure};
use crate::session::Session;
use crate::{inputs, own_reports};

/// One line of JSON: an input's name, the ID of the commonest library so far, and the outcome.
type Entry = (
    String,
    Option<String>,
    Result<(CircuitReport, Vec<WorkerReport>), Failure>,
);

impl Session {
    /// Records what has become of the input `name`.
    pub fn record(&self, name: &str, finished: anyhow::Result<Finished>) -> Outcome {
        let outcome = finished.map_err(|error| failure(name, &error));
        if let Some(sink) = &self.standing.journal {
            let library = self
                .libraries
                .commonest()
                .map(|it| it.listed_id().to_string());
            let entry = (
                name,
                library,
                outcome.as_ref().map(|it| (&it.report, &it.workers)),
            );
            let mut line = serde_json::to_vec(&entry).expect("all its keys are strings");
            line.push(b'\n');
            let _the_run_does_not_need_it = sink.lock().write_all(&line);
        }
        tracing::debug!(name, "it has finished");
        outcome
    }
}

/// All that it takes to write a run's report from its journal.
pub struct Salvage {
    inputs: Vec<PathBuf>,
    out: PathBuf,
    force: bool,
    earlier_report: Option<(u64, i64, i64)>,
}

fn report_stamp(out: &Path) -> Option<(u64, i64, i64)> {
    let file = out.join("report.json").metadata().ok()?;
    Some((file.ino(), file.ctime(), file.ctime_nsec()))
}

impl Salvage {
    /// For a run with these [options](crate::Options), before it begins.
    pub fn new(inputs: Vec<PathBuf>, out: PathBuf, force: bool) -> Self {
        Self {
            earlier_report: report_stamp(&out),
            inputs,
            out,
            force,
        }
    }

    /// Whether the report of a run that has finished nothing would be the folder's first.
    pub fn lacks_report(&self) -> bool {
        self.earlier_report.is_none() && self.out.is_dir()
    }

    /// Writes a report of what `journal` holds, in which every other input has failed for `cause`. One that has
    /// been written since the run began stays.
    pub fn write_report(&self, journal: &[u8], cause: &str) -> anyhow::Result<Report> {
        let lines = journal.split(|&it| it == b'\n');
        let entries =
            Vec::from_iter(lines.map_while(|it| serde_json::from_slice::<Entry>(it).ok()));
        let library = entries.iter().rev().find_map(|it| it.1.clone());
        let mut entries = HashMap::from_iter(entries.into_iter().map(|it| (it.0, it.2)));
        let outcomes = inputs::list(&self.inputs, &self.out)?
            .into_iter()
            .map(|input| {
                let lost = || Err(failure(&input.name, &anyhow::anyhow!("{cause}")));
                let (report, workers) = entries.remove(&input.name).unwrap_or_else(lost)?;
                Ok(Finished {
                    report,
                    workers,
                    earnings: Default::default(),
                })
            });
        let outcomes: Vec<Outcome> = outcomes.collect();
        regraft_files::create_folder(&self.out)?;
        anyhow::ensure!(report_stamp(&self.out) == self.earlier_report, "{cause}");
        if !self.force {
            own_reports::refuse_others(&self.out)?;
        }
        let mut report = Report {
            library: library.unwrap_or_default(),
            ..Report::default()
        };
        outcome::conclude(&mut report, outcomes, &self.out).map(|_| report)
    }

    /// Removes the unfinished files of the run, once its process has ended.
    pub fn sweep(&self) {
        regraft_files::Folder::new(&self.out);
    }
}
