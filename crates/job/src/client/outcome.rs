//! Writes a circuit's checked best and its proof, and gathers the outcomes into the reports.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use regraft_check::{Checker, Draft, Ledger, MemoryShelf};
use regraft_circuit::{Coupling, Program, write_qasm};
use regraft_store::{Batch, Follow, GroupId, Input, Stats};

use super::desk::Desk;
use super::destination::{Destination, Figures, Original, Pair, head, in_the_way};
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
    pub destination: Arc<Destination>,
    pub follower: Follower,
    pub before: Counts,
    /// The pairs of qubits that the input uses.
    pairs: Coupling,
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
    let cause = format!("{error:#}");
    Failure {
        name: name.into(),
        error: match cause.contains(name) {
            true => cause,
            false => format!("{name}: {cause}"),
        },
    }
}

impl Subject {
    pub fn new(
        name: String,
        program: Program,
        checker: Arc<Checker>,
        coupling: Option<Arc<Coupling>>,
        desk: &Desk,
    ) -> anyhow::Result<Self> {
        let original = Original {
            checker,
            frame: program.frame,
            circuit: Arc::new(program.circuit),
            coupling,
        };
        let destination = Destination::new(desk.out.clone(), &name, original, desk.force)?;
        Ok(Self::at(name, Arc::new(destination), desk))
    }

    /// At the bare input.
    pub fn at(name: String, destination: Arc<Destination>, desk: &Desk) -> Self {
        let Original {
            checker,
            circuit: root,
            coupling,
            ..
        } = &destination.original;
        let shelf = MemoryShelf::spilling(desk.spill.clone());
        let gates = checker.library().gate_set();
        let (ledger, (before, pairs)) = rayon::join(
            || Ledger::new(checker.clone(), root.clone(), coupling.clone(), shelf),
            || (Counts::of(root, gates), Coupling::of_circuit(root)),
        );
        let draft = Draft::new(checker.library().clone(), ledger.root_id());
        Self {
            name,
            follower: Follower::of(ledger, desk.keeps_steps),
            before,
            pairs,
            proof: Ok((draft, Staged::new(&destination.proof))),
            destination,
            waiting_bytes: desk.waiting_bytes,
        }
    }

    /// Checks the rest of a page, moves its rewrites on towards the proof file, and returns the
    /// request for the next page.
    pub fn take(&mut self, page: CheckedPage) -> anyhow::Result<Option<Follow>> {
        let (draft, file) = self.proof.as_mut().map_err(|error| anyhow!("{error:#}"))?;
        let next = (self.follower).take_checked(page, |_, rewrite| draft.add(rewrite))?;
        if draft.waiting_bytes() >= self.waiting_bytes {
            match file.append(|out| Ok(draft.flush(out)?)) {
                Ok(()) => self.destination.keep_up(file),
                Err(error) => {
                    tracing::warn!("{error:#}");
                    self.proof = Err(error);
                }
            }
        }
        Ok(next)
    }

    /// The circuit's group, and the records that begin it.
    pub fn pack(&self, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        let (ledger, mut frame) = (self.follower.ledger(), Vec::new());
        self.destination.original.frame.encode(&mut frame);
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
        let (ledger, mut file) = (
            self.follower.ledger(),
            Staged::new(&self.destination.circuit),
        );
        let (circuit, gates) = (
            self.follower.chosen().circuit(ledger),
            ledger.library().gate_set(),
        );
        let frame = &self.destination.original.frame;
        let is_new = |&(a, b): &(u32, u32)| !self.pairs.allows(a, b);
        let (written, (after, pairs)) = rayon::join(
            || file.append(|mut out| Ok(write_qasm(frame, &circuit, gates, &mut out)?)),
            || {
                (
                    Counts::of(&circuit, gates),
                    Coupling::of_circuit(&circuit).pairs(),
                )
            },
        );
        written.map(|()| (file, after, pairs.into_iter().filter(is_new).count() as u64))
    }

    fn stage_with(&self, draft: Draft, mut file: Staged) -> anyhow::Result<Pair> {
        let (ledger, chosen) = (self.follower.ledger(), self.follower.chosen());
        let (circuit, proof) = rayon::join(
            || self.stage_circuit(),
            || file.append(|out| Ok(draft.finish(ledger, chosen, out)?)),
        );
        let ((circuit, after, new_qubit_pairs), proof) = (circuit?, proof?);
        Ok(Pair {
            circuit,
            proof: file,
            figures: Figures {
                after,
                new_qubit_pairs,
                proof,
            },
        })
    }

    /// Writes the best checked graph so far, with a copy of the proof.
    pub fn checkpoint(&self) -> anyhow::Result<()> {
        let (draft, file) = self.proof.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let pair = self.stage_with(draft.clone(), file.fork()?)?;
        // The bridge holds a prefix of the proof, which the copy shares.
        self.destination.publish(pair).map(drop)
    }

    /// Stages the best checked graph and ends its proof. No page can be taken after this.
    pub fn stage(&mut self) -> anyhow::Result<Pair> {
        let ended = Err(anyhow!("the proof has been written"));
        let (draft, file) = std::mem::replace(&mut self.proof, ended)?;
        self.stage_with(draft, file)
    }

    /// Stages the result and publishes it.
    pub fn write(&mut self, stopped: StopReason, stale: bool) -> anyhow::Result<Finished> {
        let pair = self.stage()?;
        self.publish(pair, stopped, stale)
    }

    /// Puts a staged result in its place, unless a cheaper one is there.
    pub fn publish(
        &self,
        pair: Pair,
        stopped: StopReason,
        stale: bool,
    ) -> anyhow::Result<Finished> {
        let own = pair.figures.clone();
        let earlier = self.destination.publish(pair)?;
        tracing::debug!(name = self.name, "written");
        let (kept, chosen) = (earlier.is_some(), own.proof.diffs);
        let Figures {
            after,
            new_qubit_pairs,
            proof,
        } = earlier.unwrap_or(own);
        let report = CircuitReport {
            name: self.name.clone(),
            written: self.destination.original.frame.written(),
            before: self.before,
            after,
            coupling: Pairs::of(self.follower.ledger().coupling(), &self.pairs),
            new_qubit_pairs,
            diffs: DiffCounts {
                chosen,
                ..DiffCounts::default()
            },
            gain: GainCounts::default(),
            proof,
            search_seconds: None,
            stages: Default::default(),
            stopped,
            stale,
            kept,
            fault: None,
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
                self.report.stages.add(&work.stages);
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

/// Fails if a report would replace a file that is none.
pub(super) fn refuse_foreign_reports(out: &Path) -> anyhow::Result<()> {
    for (name, mark) in [
        ("report.json", "\n  \"library\": \""),
        ("report.html", "<title>regraft report"),
    ] {
        let path = out.join(name);
        let head = head(&path)?;
        let is_ours = head.is_empty() || String::from_utf8_lossy(&head).contains(mark);
        ensure!(is_ours, in_the_way(&path));
    }
    Ok(())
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
