//! What a person sees of a job: a progress line while it runs, and a summary at the end.

use std::fmt::Write as _;
use std::io::{IsTerminal, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::{Arc, Once};
use std::time::Duration;

use comfy_table::{Table, presets};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use regraft_client::Standing;
use regraft_report::{CircuitReport, Report, StopReason};
use tokio::task::JoinHandle;

use crate::outlet;
pub use crate::outlet::note;

/// Some inputs gave no result, or a fault kept them from being searched.
pub const EXIT_SOME_FAILED: u8 = 1;
const REDRAW: Duration = Duration::from_millis(100);
/// The gap between progress lines in a log.
const LOG_GAP: Duration = Duration::from_secs(10);

/// A progress line on standard error.
pub struct Progress {
    line: Line,
    task: JoinHandle<()>,
}

#[derive(Clone)]
struct Line {
    bar: ProgressBar,
    standing: Arc<Standing>,
    named: Arc<Once>,
}

fn cut_percent(before: i64, after: i64) -> f64 {
    100.0 * (before - after) as f64 / before.max(1) as f64
}

fn change(before: i64, after: i64) -> String {
    let cut = cut_percent(before, after);
    format!(
        "{} -> {} two-qubit gates once lowered ({cut:.1}% fewer)",
        HumanCount(before as u64),
        HumanCount(after as u64)
    )
}

fn line(standing: &Standing, time: Option<Duration>) -> String {
    let ((before, now), (finished, circuits)) = (standing.two_qubit(), standing.circuits());
    let left =
        time.map(|time| Duration::from_secs(time.saturating_sub(standing.elapsed()).as_secs()));
    let left = left
        .map(|left| format!(", {} left", humantime::format_duration(left)))
        .unwrap_or_default();
    format!(
        "{}, workers: {}, done: {finished}/{circuits}{left}",
        change(before, now),
        standing.workers()
    )
}

impl Progress {
    /// Shows `standing` until [`Progress::finish`]. Must be called within a runtime.
    pub fn show(standing: Arc<Standing>, time: Option<Duration>) -> Self {
        let style =
            ProgressStyle::with_template("{spinner} {wide_msg}").expect("the template is valid");
        let bar = ProgressBar::new_spinner().with_style(style);
        let line = Line {
            bar,
            standing,
            named: Arc::new(Once::new()),
        };
        let task = tokio::spawn(line.clone().redraw(time));
        Self { line, task }
    }

    /// Takes the line away.
    pub fn finish(self) {
        self.task.abort();
        // A job can end between two redraws.
        self.line.name_job();
        if std::io::stderr().is_terminal() {
            outlet::draw(move || self.line.bar.finish_and_clear());
        }
    }
}

impl Line {
    /// Prints the job's ID, if it has one that has not been printed.
    fn name_job(&self) {
        if let Some(job) = self.standing.job() {
            self.named.call_once(|| {
                let (bar, line) = (self.bar.clone(), format!("job {job}\n"));
                let print = move || _ = std::io::stderr().write_all(line.as_bytes());
                outlet::draw(move || bar.suspend(print));
            });
        }
    }

    async fn redraw(self, time: Option<Duration>) {
        let mut next_log = LOG_GAP;
        loop {
            self.name_job();
            if std::io::stderr().is_terminal() {
                if outlet::is_idle() {
                    let (bar, message) = (self.bar.clone(), line(&self.standing, time));
                    outlet::draw(move || {
                        bar.set_message(message);
                        bar.tick();
                    });
                }
            } else if self.standing.elapsed() >= next_log {
                note(format_args!("{}", line(&self.standing, time)));
                next_log += LOG_GAP;
            }
            tokio::time::sleep(REDRAW).await;
        }
    }
}

/// Columns without rules between them.
pub fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table
        .column_iter_mut()
        .for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Prints how a job ended, and returns the exit code for that.
pub fn summary(report: &Report, out: &Path, json: bool) -> anyhow::Result<ExitCode> {
    let mut notes = Vec::new();
    for failure in &report.failures {
        notes.push(format!("error: {}", failure.error));
    }
    for circuit in &report.circuits {
        if let Some(fault) = &circuit.fault {
            let (name, has_gained) = (&circuit.name, circuit.diffs.chosen > 0);
            let what = match has_gained {
                true => "was not searched to the end",
                false if circuit.stale && report.job.is_some() => "is written as it came",
                false => "was not searched",
            };
            notes.push(format!("error: {name} {what}: {fault}"));
        }
    }
    let unsearched = report.circuits.iter().filter(|it| it.had_no_time());
    let (unsearched, all) = (unsearched.count(), report.circuits.len());
    if unsearched > 0 {
        notes.push(format!(
            "warning: time ran out before any search was reported for {unsearched} of {all} circuits"
        ));
    }
    let has_faults = report.circuits.iter().any(|it| it.fault.is_some());
    let deleted = Some(regraft_node::Error::Deleted.to_string());
    let is_unfinished = |it: &&CircuitReport| it.stale && it.stopped == StopReason::Fetched;
    let unfinished = report.circuits.iter().filter(is_unfinished).count();
    if let Some(job) = report.job.as_ref().filter(|_| report.is_unfinished) {
        notes.push(format!(
            "warning: job {job} is unfinished: {unfinished} of {all} results are its best so far, and so are \
             stale; `regraft wait {job}` waits for the final ones"
        ));
    }
    for circuit in (report.circuits.iter())
        .filter(|it| it.stale && !(report.is_unfinished && is_unfinished(it)))
    {
        let better = match report.job.as_ref().filter(|_| circuit.fault != deleted) {
            Some(job) => format!("`regraft fetch {job}` may get a better one"),
            None => "may not be the best that was found".to_owned(),
        };
        notes.push(format!(
            "warning: {} is stale: the result is checked, but {better}",
            circuit.name
        ));
    }
    for circuit in report.circuits.iter().filter(|circuit| circuit.kept) {
        notes.push(format!(
            "note: kept the earlier {}, which is cheaper and verifies; --force replaces it",
            circuit.name
        ));
    }
    if !notes.is_empty() {
        note(format_args!("{}", notes.join("\n")));
    }
    let (totals, mut stdout) = (&report.totals, String::new());
    if json {
        writeln!(stdout, "{}", serde_json::to_string_pretty(report)?)?;
    } else if !report.circuits.is_empty() {
        writeln!(stdout, "{}", report.change())?;
        for remark in report.remarks() {
            writeln!(stdout, "{remark}")?;
        }
        writeln!(
            stdout,
            "results, reports and {} of proofs are in {}",
            HumanBytes(totals.proof_bytes),
            out.display()
        )?;
    }
    outlet::print(stdout)?;
    Ok(if report.failures.is_empty() && !has_faults {
        ExitCode::SUCCESS
    } else {
        ExitCode::from(EXIT_SOME_FAILED)
    })
}
