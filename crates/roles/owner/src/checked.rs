//! One circuit with its checked best, and the writing of that as a result.

mod appraisal;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use regraft_check::Draft;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_control::Best;
use regraft_files::Staged;
use regraft_job::{CheckedPage, Follower};
use regraft_report::{CircuitReport, Counts, DiffCounts, StopReason, Unchanged};
use regraft_runtime::sync::Mutex;
use regraft_runtime::thread::Pool;
use regraft_store::{Batch, Follow, GroupId, Input};

use crate::baseline::stage_baseline;
use crate::line::{Buffers, Line, Region};
use crate::original::Original;
use crate::pair::{Figures, Pair};
use crate::proof_writer::ProofWriter;
use crate::readback::stage_checked;
use crate::target::Target;

/// For fewer gates, waking another thread takes longer than the work.
const PARALLEL_GATES: usize = 10_000;

/// Does both, side by side if they are on enough `gates`.
fn join<A: Send, B: Send>(
    gates: usize,
    a: impl FnOnce() -> A + Send,
    b: impl FnOnce() -> B + Send,
) -> (A, B) {
    match gates < PARALLEL_GATES {
        true => (a(), b()),
        false => rayon::join(a, b),
    }
}

/// See the module.
pub struct CheckedCircuit {
    /// The file name of its result.
    pub name: String,
    target: Arc<dyn Target>,
    /// The cost of the lowered input.
    pub input_cost: Cost,
    input_pairs: OnceLock<Coupling>,
    /// Its proof so far.
    pub proof_writer: ProofWriter,
    /// Where its checked records wait.
    pub buffers: Buffers,
    lines: Mutex<Lines>,
    /// Whether the input has been staged in place of a cheaper graph.
    has_forgone_a_gain: AtomicBool,
}

struct Lines {
    followed: Arc<Line>,
    /// An earlier one, for as long as wins that came too late for the next round make it cheaper.
    cheaper: Option<Arc<Line>>,
    /// The two-qubit cost that has been shown.
    shown: i64,
    /// The graph that is known to be [written cheapest](appraisal), and its line.
    cheapest: Option<(Arc<Line>, Best)>,
}

impl Lines {
    fn best(&mut self) -> Arc<Line> {
        self.cheaper
            .take_if(|line| self.followed.cost() <= line.cost());
        self.cheaper.as_ref().unwrap_or(&self.followed).clone()
    }
}

impl CheckedCircuit {
    /// At the bare input.
    pub fn new(name: String, target: Arc<dyn Target>, buffers: &Buffers) -> Self {
        let followed = Arc::new(Line::whole(None, target.original(), buffers));
        let input_cost = followed.cost();
        let lines = Lines {
            followed,
            cheaper: None,
            shown: input_cost.two_qubit,
            cheapest: None,
        };
        Self {
            name,
            proof_writer: ProofWriter::new(target.clone(), buffers.waiting_bytes),
            target,
            buffers: buffers.clone(),
            input_cost,
            input_pairs: OnceLock::new(),
            lines: Mutex::new(lines),
            has_forgone_a_gain: AtomicBool::new(false),
        }
    }

    /// The pairs of qubits that the input uses.
    fn input_pairs(&self) -> &Coupling {
        (self.input_pairs).get_or_init(|| Coupling::of_circuit(&self.original().given().circuit()))
    }

    /// Goes over the input for what its result will need. The search need not wait for that.
    pub fn prepare(&self) {
        self.proof_writer.begin();
        self.input_pairs();
        let _staging_tells = self.original().counts();
    }

    /// The input.
    pub fn original(&self) -> &Original {
        self.target.original()
    }

    /// The gates of the lowered input.
    pub fn size(&self) -> usize {
        self.original().size
    }

    /// The line that is being followed.
    pub fn line(&self) -> Arc<Line> {
        self.lines.lock().followed.clone()
    }

    /// The line whose graph is the result.
    pub fn best_line(&self) -> Arc<Line> {
        self.lines.lock().best()
    }

    /// The only region of a circuit that has had no round.
    pub fn whole(&self) -> Arc<Region> {
        self.line().regions[0].clone()
    }

    /// Follows `line` from now on.
    pub fn adopt(&self, line: Arc<Line>) {
        let mut lines = self.lines.lock();
        lines.cheaper = Some(lines.best()).filter(|best| best.cost() < line.cost());
        lines.followed = line;
    }

    /// Makes an ended `line` the best, if it has become cheaper than any other.
    pub(crate) fn offer(&self, line: &Arc<Line>) {
        let mut lines = self.lines.lock();
        if line.cost() < lines.best().cost() {
            lines.cheaper = Some(line.clone());
        }
    }

    /// The cost of the best checked graph. It never rises.
    pub fn cost(&self) -> Cost {
        self.lines.lock().best().cost()
    }

    /// The two-qubit gates that have gone since the last call.
    pub fn newly_removed(&self) -> i64 {
        let mut lines = self.lines.lock();
        let (best, input) = (lines.best().cost().two_qubit, self.input_cost.two_qubit);
        // None has gone while the input would be written instead.
        let cost = if best < input - self.original().surplus() {
            best
        } else {
            input
        };
        std::mem::replace(&mut lines.shown, cost) - cost
    }

    /// Checks the rest of a page of `region`, moves its rewrites on towards the proof file, and
    /// returns the request for the next page.
    pub fn take(&self, region: &Region, page: CheckedPage) -> anyhow::Result<Option<Follow>> {
        self.proof_writer.add(page.rewrites())?;
        region.update(|follower| follower.take_checked(page))
    }

    /// The circuit's group, and the records that begin it.
    pub fn pack(&self, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        let original = self.original();
        Input {
            library: original.checker.library(),
            circuit: &original.searched(),
            frame: &[],
            coupling: original.coupling.as_deref(),
        }
        .pack_within(original.depth.as_ref(), salt)
    }

    /// The graphs of `followers`, one after another.
    fn joined(followers: &[&Follower]) -> Circuit {
        let graph = |follower: &&Follower| follower.chosen().circuit(follower.ledger());
        if let [whole] = followers {
            return graph(whole);
        }
        let mut gates = Circuit::room_for(followers.iter().map(|it| it.size()).sum());
        // A few at a time, or every gate would be in memory once more.
        for followers in followers.chunks(Pool::shared().threads()) {
            for mut part in followers.par_iter().map(graph).collect::<Vec<_>>() {
                gates.append(&mut part.gates);
            }
        }
        let wires = followers[0].ledger().root().wires;
        Circuit { wires, gates }
    }

    /// Why the spelt `circuit` must give way to the input, if it must.
    fn objection_to(&self, circuit: &Circuit) -> anyhow::Result<Option<Unchanged>> {
        let input = self.original();
        let objection = input.objection_to(circuit)?;
        if objection.is_some() || input.directions().first_against(circuit).is_none() {
            return Ok(objection);
        }
        let gains = input.checker.library().gate_set().cost_of(circuit) < input.counts()?.cost();
        self.has_forgone_a_gain.fetch_or(gains, Ordering::Relaxed);
        Ok(Some(Unchanged::AgainstADirection))
    }

    /// Stages a result, and reads it back. Also returns the counts and the new pairs of qubits.
    fn stage_circuit(&self, circuit: Circuit) -> anyhow::Result<(Staged, Counts, u64)> {
        let (input, mut file) = (self.original(), Staged::new(self.target.circuit_path()));
        let gates = input.checker.library().gate_set();
        let size = circuit.gates.len();
        let (written, (after, pairs)) = join(
            size,
            || stage_checked(&mut file, input, &circuit),
            || {
                join(
                    size,
                    || Counts::of(&circuit, gates, &input.frame),
                    || Coupling::of_circuit(&circuit),
                )
            },
        );
        written.map(|()| (file, after, pairs.pairs_beyond(self.input_pairs()) as u64))
    }

    /// `proof` is asked for once the followers stand still, so that it holds all their rewrites.
    fn stage_with(
        &self,
        proof: impl FnOnce() -> anyhow::Result<(Draft, Staged)>,
    ) -> anyhow::Result<Pair> {
        self.prepare();
        let line = self.best_line();
        let guards: Vec<_> = line.regions.iter().map(|it| it.follower.read()).collect();
        let followers: Vec<&Follower> = guards.iter().map(|guard| &**guard).collect();
        let (mut draft, mut file) = proof()?;
        draft.shallow_enough = self.original().shallow_enough();
        // Built here, since a thread that waits in `join` may take up the other half.
        followers
            .par_iter()
            .for_each(|follower| _ = follower.chosen());
        let joined = || self.original().released(Self::joined(&followers));
        let spelt = file.append(|out| Ok(self.original().spell(&mut draft, joined, out)?))?;
        let write = || {
            let circuit = spelt.unwrap_or_else(joined);
            match self.objection_to(&circuit)? {
                Some(objection) => Ok(Err(objection)),
                None => {
                    let success = self.original().success_of(&circuit, &self.original().frame);
                    self.stage_circuit(circuit).map(|it| Ok((it, success)))
                }
            }
        };
        let end = |mut out: &mut dyn std::io::Write| {
            let mut spliced = line.spliced(self.original());
            for (region, follower) in line.regions.iter().zip(&followers) {
                let region = (&region.root, follower.ledger(), follower.chosen());
                draft.place(region, &mut spliced, &mut out)?;
            }
            Ok(draft.end(spliced, out)?)
        };
        let (circuit, proof) = join(self.size(), write, || file.append(end));
        let ((circuit, after, new_qubit_pairs), success) = match circuit? {
            Ok(staged) => staged,
            Err(objection) => return stage_baseline(&*self.target, objection),
        };
        let proof = proof?;
        let length = file.part().map(std::fs::metadata).transpose()?;
        anyhow::ensure!(
            length.is_some_and(|it| it.len() == proof.bytes),
            "its proof was changed while it was written"
        );
        Ok(Pair {
            circuit,
            proof: file,
            figures: Figures {
                success,
                layout: self.original().layout(),
                zeros: self.original().zeros(),
                gain: self.input_cost - followers.iter().map(|it| it.cost()).sum(),
                ..Figures::new(after, new_qubit_pairs, proof)
            },
        })
    }

    /// Whether what has been staged is the input, though a cheaper graph is checked.
    pub fn has_forgone_a_gain(&self) -> bool {
        self.has_forgone_a_gain.load(Ordering::Relaxed)
    }

    /// What the user must be told of the result that has been staged.
    pub fn warning(&self) -> Option<String> {
        self.has_forgone_a_gain().then(|| {
            format!(
                "{}: its best result is not written, since the library cannot turn one of its gates to \
                 the input's direction; add a rule that does, or optimise it with --coupling all",
                self.name
            )
})
    }

    /// Stages the best checked graph so far, with a copy of the proof.
    pub fn stage_copy(&self) -> anyhow::Result<Pair> {
        self.stage_with(|| self.proof_writer.fork())
    }

    /// Stages the best checked graph and ends its proof. No page can be taken after this.
    pub fn stage_last(&self) -> anyhow::Result<Pair> {
        self.stage_with(|| self.proof_writer.take())
    }

    /// What to say of a result with these figures of its `own`, unless an `earlier` one has stayed.
    pub fn report(
        &self,
        own: Figures,
        earlier: Option<Figures>,
        stopped: StopReason,
        is_stale: bool,
    ) -> CircuitReport {
        tracing::debug!(name = self.name, "written");
        let (kept, chosen) = (
            earlier.as_ref().is_some_and(|it| !it.is_checkpoint),
            own.proof.diffs,
        );
        self.warning().inspect(|it| tracing::warn!("{it}"));
        let (line, figures) = (self.line(), earlier.unwrap_or(own));
        let report = (self.original()).report(&self.name, figures, self.input_pairs());
        CircuitReport {
            diffs: DiffCounts {
                chosen,
                ..DiffCounts::default()
            },
            rounds: if line.is_uncut() { 0 } else { line.rounds },
            regions: line.regions.len() as u32,
            stopped,
            stale: is_stale || self.has_forgone_a_gain(),
            kept,
            ..report.expect("staging has counted its input")
        }
    }
}
