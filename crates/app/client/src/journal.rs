//! What a run has finished, told as it goes to another process. That one writes the report if the run dies.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
use regraft_owner::JobLibraries;
use regraft_report::{CircuitReport, Failure, Report, WorkerReport};
use regraft_runtime::collections::HashMap;

use crate::outcome::{Finished, Outcome, conclude, failure};
use crate::session::Session;
use crate::stamp::Stamp;
use crate::standing::Standing;
use crate::{inputs, own_reports};

/// One line of JSON: an input's name, the job's and the library's part of the report, and the outcome.
type Entry = (
    String,
    Report,
    Result<(CircuitReport, Vec<WorkerReport>), Failure>,
);

impl Session {
    /// Tells the journal what has become of the input `name`.
    pub fn record(&self, name: &str, finished: anyhow::Result<Finished>) -> Outcome {
        let outcome = finished.map_err(|error| failure(name, &error));
        let entry = outcome.as_ref().map(|it| (&it.report, &it.workers[..]));
        self.standing.record(name, &self.libraries, entry);
        outcome
    }
}

impl Standing {
    /// Tells the journal of a circuit of a fetched job, which no list of inputs would show.
    pub(crate) fn announce(&self, name: &str) {
        if let Some(sink) = &self.journal {
            let _the_run_does_not_need_it = writeln!(sink.lock(), "{}", serde_json::json!(name));
        }
    }

    /// Tells the journal the `outcome` of the input `name`, in a job with these `libraries`.
    pub(crate) fn record(
        &self,
        name: &str,
        libraries: &JobLibraries,
        outcome: Result<(&CircuitReport, &[WorkerReport]), &Failure>,
    ) {
        if let Some(sink) = &self.journal {
            let mut head = Report {
                job: self.job().map(str::to_owned),
                ..Report::default()
            };
            libraries.commonest().inspect(|it| head.name_library(it));
            let mut line =
                serde_json::to_vec(&(name, head, outcome)).expect("all its keys are strings");
            line.push(b'\n');
            let _the_run_does_not_need_it = sink.lock().write_all(&line);
        }
        tracing::debug!(name, "it has finished");
    }
}

/// All that it takes to write a run's report from its journal.
pub struct Salvage {
    inputs: Vec<PathBuf>,
    out: PathBuf,
    force: bool,
    earlier_report: Option<Stamp>,
}

fn report_stamp(out: &Path) -> Option<Stamp> {
    Some(Stamp::from(&out.join("report.json").metadata().ok()?))
}

impl Salvage {
    /// For a run with these [options](crate::Options), before it begins.
    pub fn new(inputs: &[PathBuf], out: &Path, force: bool) -> Self {
        Self {
            earlier_report: report_stamp(out),
            inputs: inputs.into(),
            out: out.into(),
            force,
        }
    }

    /// Whether the folder had a report before the run began.
    pub fn has_earlier_report(&self) -> bool {
        self.earlier_report.is_some()
    }

    /// Writes a report of what `journal` holds, in which every other input has failed for `cause`. One that has
    /// been written since the run began stays.
    pub fn write_report(&self, journal: &[u8], cause: &str) -> anyhow::Result<Report> {
        let (mut report, mut outcomes) = (Report::default(), HashMap::default());
        let mut names = BTreeSet::new();
        for line in journal.split(|&it| it == b'\n') {
            if let Ok((name, head, outcome)) = serde_json::from_slice::<Entry>(line) {
                report = head;
                outcomes.insert(name, outcome);
            } else if let Ok(name) = serde_json::from_slice::<String>(line) {
                names.insert(name);
            }
        }
        names.extend(
            inputs::list(&self.inputs, &self.out)?
                .into_iter()
                .map(|it| it.name),
        );
        ensure!(!names.is_empty(), "{cause}");
        let outcomes = names.into_iter().map(|name| {
            let lost = || Err(failure(&name, &anyhow!("{cause}")));
            let (report, workers) = outcomes.remove(&name).unwrap_or_else(lost)?;
            Ok(Finished {
                report,
                workers,
                earnings: Default::default(),
            })
        });
        ensure!(report_stamp(&self.out) == self.earlier_report, "{cause}");
        if !self.force {
            own_reports::refuse_others(&self.out)?;
        }
        conclude(&mut report, outcomes.collect(), &self.out).map(|_| report)
    }

    /// Removes the unfinished files of the run, once its process has ended.
    pub fn sweep(&self) {
        regraft_files::Folder::new(&self.out);
    }
}
