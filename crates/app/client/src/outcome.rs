//! Gathers what became of each circuit into the reports.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use regraft_files::Staged;
use regraft_job::learned::Earnings;
use regraft_report::{CircuitReport, Failure, REPORT_VERSION, Report, Totals, WorkerReport};

use crate::own_reports::{sealed_html, sealed_json};

/// What one circuit adds to the job's reports.
pub(crate) struct Finished {
    pub report: CircuitReport,
    pub workers: Vec<WorkerReport>,
    pub earnings: Earnings,
}

pub(crate) type Outcome = Result<Finished, Failure>;

pub(crate) fn failure(name: &str, error: &anyhow::Error) -> Failure {
    let cause = format!("{error:#}");
    Failure {
        name: name.into(),
        error: match cause.contains(name) {
            true => cause,
            false => format!("{name}: {cause}"),
        },
    }
}

/// Completes `report` and writes it into `out`. Returns what the rewrites have earned.
pub(crate) fn conclude(
    report: &mut Report,
    outcomes: Vec<Outcome>,
    out: &Path,
) -> anyhow::Result<Earnings> {
    let mut earnings = Earnings::default();
    let mut workers: BTreeMap<String, WorkerReport> = BTreeMap::new();
    for outcome in outcomes {
        let Ok(finished) = outcome.map_err(|failure| report.failures.push(failure)) else {
            continue;
        };
        report.circuits.push(finished.report);
        earnings.add(finished.earnings);
        for part in finished.workers {
            workers
                .entry(part.name.clone())
                .and_modify(|worker| worker.add(&part))
                .or_insert(part);
        }
    }
    report.version = REPORT_VERSION;
    report.circuits.sort_by(|a, b| a.name.cmp(&b.name));
    report.failures.sort_by(|a, b| a.name.cmp(&b.name));
    report.workers = workers.into_values().collect();
    report
        .circuits
        .iter_mut()
        .for_each(CircuitReport::share_gain_among_rules);
    report.totals = Totals::of(&report.circuits);
    let stage = |name, write: &dyn Fn(&mut dyn Write) -> anyhow::Result<()>| {
        let mut file = Staged::new(&out.join(name));
        file.append(write).map(|()| file)
    };
    let (json, html) = rayon::join(
        || {
            stage("report.json", &|out| {
                Ok(out.write_all(sealed_json(report)?.as_bytes())?)
            })
        },
        || {
            stage("report.html", &|out| {
                Ok(out.write_all(sealed_html(report).as_bytes())?)
            })
        },
    );
    Staged::commit_anyhow(vec![json?, html?])?;
    Ok(earnings)
}
