//! Writes a circuit's checked best and its proof, and gathers the outcomes into the reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::anyhow;
use regraft_check::{Checker, Draft, Ledger, MemoryShelf, Summary};
use regraft_circuit::{Coupling, Frame, Program, write_qasm};
use regraft_store::{Batch, Follow, GroupId, Input, Stats};

use super::desk::Desk;
use crate::Follower;
use crate::files::{self, Staged};
use crate::follower::CheckedPage;
use crate::learned::Earnings;
use crate::protocol::Tally;
use crate::report::{
    CircuitReport, Counts, DiffCounts, Failure, GainCounts, Pairs, REPORT_VERSION, Report,
    StopReason, Totals, WorkerReport, render_html,
};

/// One circuit, from its reading to its writing.
pub(super) struct Subject {
    pub name: String,
    frame: Frame,
    pub follower: Follower,
    pub before: Counts,
    /// The pairs of qubits that the input uses.
    pairs: Coupling,
    path: PathBuf,
    /// The proof so far, or why it cannot be written.
    proof: anyhow::Result<(Draft, Staged)>,
    waiting_bytes: usize,
}

/// What one circuit adds to the job's reports.
pub(super) struct Finished {
    pub report: CircuitReport,
    pub workers: Vec<WorkerReport>,
    pub earnings: Earnings,
}

pub(super) type Outcome = Result<Finished, Failure>;

pub(super) fn failure(name: &str, error: &anyhow::Error) -> Failure {
    Failure {
        name: name.into(),
        error: format!("{error:#}"),
    }
}

impl Subject {
    pub fn new(
        name: String,
        program: Program,
        checker: Arc<Checker>,
        coupling: Option<Arc<Coupling>>,
        desk: &Desk,
    ) -> Self {
        let (root, shelf) = (
            Arc::new(program.circuit),
            MemoryShelf::spilling(desk.spill.clone()),
        );
        let gates = checker.library().gate_set();
        let (ledger, (before, pairs)) = rayon::join(
            || Ledger::new(checker.clone(), root.clone(), coupling, shelf),
            || (Counts::of(&root, gates), Coupling::of_circuit(&root)),
        );
        let path = desk.out.join(&name);
        Self {
            name,
            frame: program.frame,
            follower: Follower::of(ledger, desk.keeps_steps),
            before,
            pairs,
            proof: Ok((Draft::default(), Staged::new(&path.with_extension("proof")))),
            path,
            waiting_bytes: desk.waiting_bytes,
        }
    }

    /// Checks the rest of a page, moves its rewrites on towards the proof file, and returns the
    /// request for the next page.
    pub fn take(&mut self, page: CheckedPage) -> anyhow::Result<Option<Follow>> {
        let (draft, file) = self.proof.as_mut().map_err(|error| anyhow!("{error:#}"))?;
        let next = (self.follower).take_checked(page, |ix, rewrite| draft.add(ix, rewrite))?;
        if draft.waiting_bytes() >= self.waiting_bytes
            && let Err(error) = file.append(|out| Ok(draft.flush(self.follower.ledger(), out)?))
        {
            tracing::warn!("{error:#}");
            self.proof = Err(error);
        }
        Ok(next)
    }

    /// The circuit's group, and the records that begin it.
    pub fn pack(&self, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        let (ledger, mut frame) = (self.follower.ledger(), Vec::new());
        self.frame.encode(&mut frame);
        let coupling = ledger.coupling().map(Arc::as_ref);
        Input {
            library: ledger.library(),
            circuit: ledger.root(),
            frame: &frame,
            coupling,
        }
        .pack(salt)
    }

    /// Stages the best checked graph. Also returns its counts and its new pairs of qubits.
    fn stage_circuit(&self) -> anyhow::Result<(Staged, Counts, u64)> {
        let (ledger, mut file) = (self.follower.ledger(), Staged::new(&self.path));
        let (circuit, gates) = (
            self.follower.chosen().circuit(ledger),
            ledger.library().gate_set(),
        );
        let is_new = |&(a, b): &(u32, u32)| !self.pairs.allows(a, b);
        let (written, (after, pairs)) = rayon::join(
            || file.append(|mut out| Ok(write_qasm(&self.frame, &circuit, gates, &mut out)?)),
            || {
                (
                    Counts::of(&circuit, gates),
                    Coupling::of_circuit(&circuit).pairs(),
                )
            },
        );
        written.map(|()| (file, after, pairs.into_iter().filter(is_new).count() as u64))
    }

    fn stage_proof(&self, draft: Draft, mut file: Staged) -> anyhow::Result<(Staged, Summary)> {
        let (ledger, chosen) = (self.follower.ledger(), self.follower.chosen());
        let summary = file.append(|out| Ok(draft.finish(ledger, chosen, out)?))?;
        Ok((file, summary))
    }

    /// Writes the best checked graph and ends its proof. No page can be taken after this.
    pub fn write(&mut self, stopped: StopReason, stale: bool) -> anyhow::Result<Finished> {
        let (began, ended) = (Instant::now(), Err(anyhow!("the proof has been written")));
        let (draft, file) = std::mem::replace(&mut self.proof, ended)?;
        let (circuit, proof) =
            rayon::join(|| self.stage_circuit(), || self.stage_proof(draft, file));
        let ((circuit_file, after, new_qubit_pairs), (proof_file, proof)) = (circuit?, proof?);
        files::commit_together([proof_file, circuit_file])?;
        tracing::debug!(name = self.name, took = ?began.elapsed(), "written");
        let report = CircuitReport {
            name: self.name.clone(),
            written: self.frame.written(),
            before: self.before,
            after,
            coupling: Pairs::of(self.follower.ledger().coupling(), &self.pairs),
            new_qubit_pairs,
            diffs: DiffCounts {
                chosen: proof.diffs,
                ..DiffCounts::default()
            },
            gain: GainCounts::default(),
            proof,
            search_seconds: None,
            stopped,
            stale,
        };
        Ok(Finished {
            report,
            workers: Vec::new(),
            earnings: match self.follower.keeps_steps() {
                true => Earnings::of(&self.follower, self.waiting_bytes)?,
                false => Earnings::default(),
            },
        })
    }
}

impl Finished {
    /// Adds what a replica and the stewards have counted.
    pub fn count(&mut self, follower: &Follower, stats: Stats, tallies: Vec<Tally>) {
        let diffs = &mut self.report.diffs;
        (diffs.proposed, diffs.duplicate) = (stats.proposed, stats.duplicate);
        (diffs.saved, diffs.merged) = (stats.saved, stats.merged);
        let is_chosen = |id| matches!(follower.ledger().find(id), Ok(Some(diff)) if follower.chosen().contains(diff));
        for tally in tallies {
            self.report.gain += tally.gain;
            for (name, work) in tally.workers {
                diffs.folded += work.folded;
                diffs.reused += work.reused;
                *self.report.search_seconds.get_or_insert(0.0) += work.search_s;
                self.workers.push(WorkerReport {
                    name,
                    first_tile_seconds: work.began_ms as f64 / 1e3,
                    search_seconds: work.search_s,
                    diffs: work.diffs,
                    in_result: work.samples.into_iter().any(is_chosen),
                });
            }
        }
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
    files::replace(
        &out.join("report.json"),
        &serde_json::to_vec_pretty(report)?,
    )?;
    files::replace(&out.join("report.html"), render_html(report).as_bytes())?;
    Ok(earnings)
}
