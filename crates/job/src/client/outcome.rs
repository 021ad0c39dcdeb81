//! Gathers what became of each circuit into the reports.

use std::collections::{BTreeMap, HashSet};
use std::io::Write;
use std::path::Path;

use regraft_diff::Rank;
use regraft_store::{GroupId, Stats};

use super::desk::Desk;
use super::line::Region;
use super::own_reports::sealed_html;
use super::subject::Subject;
use crate::files::Staged;
use crate::learned::Earnings;
use crate::protocol::Tally;
use crate::report::{
    CircuitReport, DiffCounts, Failure, GainCounts, REPORT_VERSION, Report, Totals, WorkerReport,
};

/// What the replicas and stewards of one group have counted.
#[derive(Clone, Default)]
pub(super) struct Counters {
    pub stats: Stats,
    pub tallies: Vec<Tally>,
}

/// The sums over a circuit's regions.
#[derive(Default)]
pub(super) struct Account {
    counted: HashSet<Option<GroupId>>,
    diffs: DiffCounts,
    gain: GainCounts,
    search_seconds: Option<f64>,
    stages: regraft_search::Stages,
    workers: Vec<WorkerReport>,
    earnings: Earnings,
}

/// What one circuit adds to the job's reports.
pub(super) struct Finished {
    pub report: CircuitReport,
    pub workers: Vec<WorkerReport>,
    pub earnings: Earnings,
}

pub(super) type Outcome = Result<Finished, Failure>;

pub(super) fn failure(name: &str, error: &anyhow::Error) -> Failure {
    let cause = format!("{error:#}");
    Failure {
        name: name.into(),
        error: match cause.contains(name) {
            true => cause,
            false => format!("{name}: {cause}"),
        },
    }
}

impl Account {
    /// Adds a region, unless it has been added. One that a round has ended comes with its `pick`.
    pub fn add(
        &mut self,
        region: &Region,
        Counters { stats, tallies }: Counters,
        pick: Option<Option<Rank>>,
        desk: &Desk,
    ) -> anyhow::Result<()> {
        if !self.counted.insert(region.spec.get().map(|spec| spec.id)) {
            return Ok(());
        }
        let (diffs, follower) = (&mut self.diffs, region.follower.read());
        diffs.proposed += stats.proposed;
        diffs.duplicate += stats.duplicate;
        diffs.saved += stats.saved;
        diffs.merged += stats.merged;
        let is_chosen = |id| matches!(follower.ledger().find(id), Ok(Some(diff)) if follower.chosen().contains(diff));
        let best = (follower.root_cost() - follower.cost()).two_qubit;
        let picked = |pick: Rank| (follower.root_cost() - pick.cost).two_qubit;
        let chosen = pick.map_or(best, |pick| pick.map_or(0, picked));
        self.gain += Tally::gain(&tallies, chosen, (best - chosen).max(0));
        for tally in tallies {
            for (name, work) in tally.workers {
                self.stages.add(&work.stages);
                diffs.folded += work.folded;
                diffs.reused += work.reused;
                *self.search_seconds.get_or_insert(0.0) += work.search_s;
                self.workers.push(WorkerReport {
                    name,
                    first_tile_seconds: work.began_ms as f64 / 1e3,
                    search_seconds: work.search_s,
                    diffs: work.diffs,
                    in_result: work.samples.into_iter().any(is_chosen),
                });
            }
        }
        if desk.keeps_steps {
            self.earnings
                .add(Earnings::of(&follower, desk.waiting_bytes)?);
        }
        Ok(())
    }
}

impl Finished {
    /// Completes `report` with the `counters` of each region that `subject` follows.
    pub fn new(
        mut report: CircuitReport,
        subject: &Subject,
        counters: Vec<Counters>,
        desk: &Desk,
    ) -> anyhow::Result<Self> {
        let mut account = std::mem::take(&mut *subject.account.lock());
        for (region, counters) in subject.line().regions.iter().zip(counters) {
            account.add(region, counters, None, desk)?;
        }
        report.diffs = DiffCounts {
            chosen: report.diffs.chosen,
            ..account.diffs
        };
        (report.gain, report.search_seconds) = (account.gain, account.search_seconds);
        report.stages = account.stages;
        Ok(Self {
            report,
            workers: account.workers,
            earnings: account.earnings,
        })
    }
}

/// Completes `report` and writes it into `out`. Returns what the rewrites have earned.
pub(super) fn conclude(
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
                Ok(out.write_all(&serde_json::to_vec_pretty(report)?)?)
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
