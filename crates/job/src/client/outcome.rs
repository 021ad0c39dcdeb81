//! Writes a circuit's checked best and its proof, and gathers the outcomes into the reports.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use regraft_check::{Checker, write_proof};
use regraft_circuit::{Circuit, Coupling, Frame, GateSet, Program, write_qasm};
use regraft_store::{Batch, GroupId, Input, Stats};

use crate::Follower;
use crate::files::{self, Staged};
use crate::learned::Earnings;
use crate::protocol::Tally;
use crate::report::{
    CircuitReport, Counts, DiffCounts, Failure, GainCounts, REPORT_VERSION, Report, StopReason,
    Totals, WorkerReport, render_html,
};

/// One circuit, from its reading to its writing.
pub(super) struct Subject {
    pub name: String,
    frame: Frame,
    pub follower: Follower,
    pub before: Counts,
    /// The pairs of qubits that the input uses.
    pairs: Coupling,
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

fn counts(circuit: &Circuit, gates: &GateSet) -> Counts {
    let cost = gates.cost_of(circuit);
    Counts {
        two_qubit: cost.two_qubit,
        gates: cost.gates,
        depth: circuit.depth(),
    }
}

impl Subject {
    pub fn new(
        name: String,
        program: Program,
        checker: Arc<Checker>,
        coupling: Option<Arc<Coupling>>,
    ) -> Self {
        let before = counts(&program.circuit, checker.library().gate_set());
        let pairs = Coupling::of_circuit(&program.circuit);
        let follower = Follower::new(checker, Arc::new(program.circuit), coupling);
        Self {
            name,
            frame: program.frame,
            follower,
            before,
            pairs,
        }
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

    /// Writes the best checked graph and its proof into `out`.
    pub fn write(&self, out: &Path, stopped: StopReason, stale: bool) -> anyhow::Result<Finished> {
        let (ledger, chosen) = (self.follower.ledger(), self.follower.chosen());
        let (gates, path) = (ledger.library().gate_set(), out.join(&self.name));
        let write_circuit = |mut file: &mut dyn std::io::Write| {
            let circuit = chosen.circuit(ledger);
            write_qasm(&self.frame, &circuit, gates, &mut file)?;
            let pairs = Coupling::of_circuit(&circuit).pairs();
            let new_pairs = pairs
                .iter()
                .filter(|&&(a, b)| !self.pairs.allows(a, b))
                .count();
            Ok((counts(&circuit, gates), new_pairs as u64))
        };
        let (circuit, proof) = rayon::join(
            || Staged::new(&path, write_circuit),
            || {
                Staged::new(&path.with_extension("proof"), |file| {
                    Ok(write_proof(ledger, chosen, file)?)
                })
            },
        );
        let ((circuit_file, (after, new_qubit_pairs)), (proof_file, proof)) = (circuit?, proof?);
        proof_file.commit()?;
        circuit_file.commit()?;
        let report = CircuitReport {
            name: self.name.clone(),
            written: self.frame.written(),
            before: self.before,
            after,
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
            earnings: Earnings::default(),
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
    report.totals = Totals::of(&report.circuits);
    files::replace(
        &out.join("report.json"),
        &serde_json::to_vec_pretty(report)?,
    )?;
    files::replace(&out.join("report.html"), render_html(report).as_bytes())?;
    Ok(earnings)
}
