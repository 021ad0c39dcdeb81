//! Runs of multi-controlled gates, read as one function and built anew.
//!
//! The stage looks for [regions] that only permute basis states and give them phases. Their path sums
//! are the same however the gates were built. It pools the phases into [terms], [plans](plan) a
//! circuit that shares what neighbouring terms have in common, and hands both to the path-sum prover.
//! While that gains it starts again, since the regions then reach further.

mod ladders;
mod plan;
mod regions;
mod spectrum;
mod terms;
mod toggles;

use regraft_circuit::Kind;
use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::Node;
use regraft_provers::Unproved;
use regraft_provers::path_sum::prove;
use regraft_provers::toffoli::net::{Net, Refusal};
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;

use self::plan::Plan;
use self::regions::{Region, Surveyor};
use super::{PassRules, Setting, Stage};

/// The gates of the first region, and the most of any. Each is as large as should take this much of
/// the steps that it may.
const FIRST_GATES: usize = 6_000;
const MAX_GATES: usize = 30_000;
const AIMED_PERCENT: usize = 66;
/// A step takes about five tries, and a proof may take half of the time that is left.
const STAY_A_STEP: u64 = 10;
/// With less time than for regions of this size, the stage does not run.
const LEAST_GATES: usize = 1_000;
/// Two gates with three controls have about so many CNOTs.
const LEAST_CNOTS: i64 = 24;
/// A proof takes about this many tries for each gate, and may take one part in so many of the time.
const PROOF_TRIES_A_GATE: u64 = 300;
const PROOF_PART: u64 = 4;
/// How much of a survey's or a plan's work is done in the time of one try.
const WORK_A_TRY: usize = 3;
/// The search for regions may work this much, or for this part of the time. It earns
/// one more for each so many gates, and so much for each CNOT removed. In debt, it passes over gates unseen.
const TRUSTED_WORK: usize = 60_000;
const TRUSTED_PART: u64 = 1000;
const GATES_A_WORK: usize = 2;
const WORK_A_CNOT: usize = 200;
/// The percentage of a region's CNOTs that a plan may keep: as the circuit was written, and after a
/// plan. Later stages take more of the first.
const MOST_KEPT: [usize; 2] = [60, 88];

struct MultiControls {
    /// Those of `h`, `x`, `rz` and `cx`.
    kinds: [Kind; 4],
    surveyor: Surveyor,
    waiting: Vec<Region>,
    most_gates: usize,
    most_kept: usize,
    work: usize,
    earned: usize,
    /// Whether a region has been rebuilt, or has turned out too large.
    is_stirred: bool,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let library = &at.draft.library;
    // Walks leave few wide gates whole, and a dearer pass is repeated less often.
    let is_due = at.is_free() && !at.notes.is_walked && at.draft.cost.two_qubit >= LEAST_CNOTS;
    (is_due && library.has_stage("path_sums")).then_some(())?;
    let kind = |lemma| Some(library.rule(library.need(lemma)?)?.left[0].kind);
    let [h, x, rz, cx] = ["cancel_h", "cancel_x", "merge_rz", "cancel_cx"].map(kind);
    let in_time = (at.notes.time).map_or(u64::MAX, |time| time / PROOF_PART / PROOF_TRIES_A_GATE);
    let most_gates = in_time.min(FIRST_GATES as u64) as usize;
    let time = at.notes.time.unwrap_or(0);
    let trusted = (time / TRUSTED_PART) as usize * WORK_A_TRY;
    MultiControls::round([h?, x?, rz?, cx?], most_gates, false, trusted)
}

impl Stage for MultiControls {
    fn is_unrivalled(&self) -> bool {
        true
    }

    fn take(&mut self, _: &PassRules, placer: &mut Placer<'_, '_>, node: Node, _: &mut Vec<Node>) {
        self.surveyor.push(&placer.draft.tile.graph, node);
    }

    fn advance(&mut self, _: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let mut work = 0;
        if let Some(region) = self.waiting.pop() {
            let cnots = toggles::cnots(&region.gates);
            let most = cnots * self.most_kept / 100;
            let plan = Plan::new(&region.gates, region.wires, most, &mut work);
            plan.map_or(Some(()), |plan| self.place(&region, &plan, placer))?;
        } else {
            (!self.surveyor.is_done()).then_some(())?;
            let allowed = self.earned + self.surveyor.passed() / GATES_A_WORK;
            match self.work.checked_sub(allowed) {
                Some(debt) => self.surveyor.skip(GATES_A_WORK * (debt + self.most_gates)),
                None => {
                    self.waiting =
                        (self.surveyor).advance(&placer.draft.tile.graph, self.most_gates)
                }
            }
            work = std::mem::take(&mut self.surveyor.work);
        }
        self.work += work;
        placer.meter.tries += (work / WORK_A_TRY) as u64;
        Some(())
    }

    fn finish(self: Box<Self>, _: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        (self.is_stirred).then(|| Self::round(self.kinds, self.most_gates, true, self.work))?
    }
}

impl MultiControls {
    fn round(
        kinds: [Kind; 4],
        most_gates: usize,
        is_worked: bool,
        trusted: usize,
    ) -> Option<Box<dyn Stage>> {
        (most_gates >= LEAST_GATES).then_some(())?;
        Some(Box::new(Self {
            kinds,
            surveyor: Surveyor::new(kinds),
            waiting: Vec::new(),
            most_gates,
            most_kept: MOST_KEPT[usize::from(is_worked)],
            work: 0,
            earned: TRUSTED_WORK.max(trusted),
            is_stirred: false,
        }))
    }

    fn place(&mut self, region: &Region, plan: &Plan, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Draft { library, tile, .. } = &*placer.draft;
        let mut net = Net::new(library.clone(), tile.graph.wire_count())?;
        region.nodes.iter().for_each(|&node| net.push(tile, node));
        let claim = plan.claim(&region.gates, region.wires);
        // No proof can be cut short and taken up again, so none may outlast the worker's stay.
        let most_steps = match placer.draft.stay {
            0 => MAX_REWRITE_STEPS,
            stay => MAX_REWRITE_STEPS.min((stay / STAY_A_STEP) as usize),
        };
        let mut steps = 1;
        let placed = net.attempt(placer, |net| {
            let proved = prove(net, &claim, most_steps);
            steps += net.step_count();
            proved
        });
        placer.meter.tries += net.work / 2;
        match placed {
            Ok(()) => {
                self.earned +=
                    WORK_A_CNOT * (toggles::cnots(claim.old) - toggles::cnots(claim.new));
                let in_time = placer.draft.stay / PROOF_PART / PROOF_TRIES_A_GATE;
                let fitting =
                    (most_steps * AIMED_PERCENT / 100 * region.gates.len() / steps).min(MAX_GATES);
                self.most_gates = fitting.min(self.most_gates.max(in_time as usize));
            }
            Err(Refusal::Underived) if steps <= most_steps => {
                placer.meter.proved(Err::<(), _>(Unproved::Differs));
                return Some(());
            }
            Err(Refusal::Failed) => return Some(()),
            Err(_) => self.most_gates = self.most_gates.min(region.gates.len()) / 2,
        }
        self.is_stirred = true;
        (self.most_gates >= LEAST_GATES).then_some(())
    }
}
