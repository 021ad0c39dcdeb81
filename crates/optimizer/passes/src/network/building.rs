//! Proving a plan and placing the steps, in instalments that each fit one rewrite.

use regraft_diff::{MAX_REWRITE_GATES, MAX_REWRITE_STEPS, USUAL_REWRITE_GATES};
use regraft_provers::clifford::{NetworkRules, Sort};
use regraft_rules::Library;
use regraft_tile::reuse::Placer;

use super::SLICE_TRIES;
use super::plan::{Plan, Style};
use super::proof::NetworkProof;
use super::region::Region;

/// The steps that are written in the time of one try.
const STEPS_A_TRY: usize = 8;
/// What to allow for each step that is foreseen: it is also replayed and checked, and later moves
/// take more than the first.
const TRIES_A_STEP: u64 = 2;
/// The most steps of proof that a CNOT is worth to a plan that removes a quarter of them. One that
/// removes a fortieth gets a tenth of this, since walks may yet do as much.
const STEPS_A_GAIN: usize = 32_000;
/// The most gates that instalments may consume before they pay. An extractor must hold them all until
/// then, and more outgrow its pool.
const MAX_UNPAID_GATES: usize = 100_000;
/// A plan that closes with more entanglers has a residual too dense for that, unless they are below this
/// share of the square of its wires. CNOTs alone need a quarter, and their proof is ten times shorter.
const MAX_CLOSING: usize = 900;
const LINEAR_CLOSING: f32 = 0.3;
/// The steps of a grid for each old CNOT and each two new ones, by the square of its wires and by those.
/// Without Hadamards it takes half.
const GRID_STEPS: [f32; 2] = [0.3, 10.0];
/// Its steps are so many times as large as others, and take as much more time and memory.
const GRID_WEIGHT: usize = 2;
/// Steps are placed once they gain and are this many, so a lease that ends early loses little,
const INSTALMENT_STEPS: usize = 100_000;
/// and this many for each gate that they consume: every instalment makes the whole residual anew.
const STEPS_A_CONSUMED: usize = 200;
/// So many moves and old gates add little to a rewrite, even if the residual alone is large.
const FEW_TAKEN: usize = 256;

/// The wins that pay for one slice of writing steps.
const WINS_A_SLICE: usize = 11;
/// The steps that an entangler of a landing may take, for each pair of wires, and the most that are
/// kept free for them all.
const LANDING_STEPS_A_PAIR: usize = 3;
const MAX_LANDING_STEPS: usize = MAX_REWRITE_STEPS * 3 / 8;

pub(super) struct Building {
    proof: NetworkProof,
    /// What the whole plan gains, until some of it is placed. After that it goes on regardless.
    promise: Option<usize>,
    /// The part of that gain which has not been counted as wins.
    uncounted: usize,
    /// The old CNOTs, and the moves and old gates that there were to take.
    cnots: usize,
    length: usize,
    /// How many of those were left after the last instalment.
    unplaced: usize,
    /// The CNOTs that instalments have added and not yet paid for, and the gates that those consumed.
    debt: i64,
    unpaid_gates: usize,
    /// Under a coupling, the steps that are kept free for a landing.
    landing_steps: Option<usize>,
    /// Whether the proof uses a grid. Its length is then known beforehand, and an extractor keeps room for it.
    is_dense: bool,
}

impl Building {
    /// Whether the instalments of such a plan can be expected to pay while an extractor holds them.
    pub fn can_pay(plan: &Plan) -> bool {
        let linear = LINEAR_CLOSING * plan.region.wires.pow(2) as f32;
        plan.style == Style::DENSE
            || plan.closing() <= MAX_CLOSING.max(linear as usize)
                && landing_steps(plan).is_none_or(|steps| steps <= 2 * MAX_LANDING_STEPS)
    }

    /// About the tries that a grid takes to make so many `new` entanglers of the CNOTs of `region`.
    pub fn dense_tries(region: &Region, new: usize) -> u64 {
        let steps = (GRID_STEPS[0] * region.wires as f32 + GRID_STEPS[1]) * region.wires as f32;
        let is_linear = region.gates.iter().all(|it| it.sort != Sort::Hadamard);
        let steps = (steps as usize * (region.cnots() + new / 2)) >> usize::from(is_linear);
        (steps * GRID_WEIGHT) as u64 * TRIES_A_STEP
    }

    pub fn new(plan: Plan, rules: &NetworkRules, library: &Library) -> Option<Self> {
        let (promise, cnots) = (Some(plan.lead(1.0) as usize), plan.region.cnots());
        let landing_steps = landing_steps(&plan).map(|steps| steps.min(MAX_LANDING_STEPS));
        let is_dense = plan.style == Style::DENSE;
        let proof = NetworkProof::new(plan, rules, library)?;
        Some(Self {
            is_dense,
            length: proof.left(),
            unplaced: proof.left(),
            debt: 0,
            unpaid_gates: 0,
            landing_steps,
            proof,
            uncounted: promise.unwrap_or(0),
            promise: promise.filter(|_| !is_dense),
            cnots,
        })
    }

    /// Writes some more steps, and places them if they are due. `None` once it is done or given up.
    pub fn advance(mut self, rules: &NetworkRules, placer: &mut Placer<'_, '_>) -> Option<Self> {
        let steps = self.proof.unwritten().steps;
        let end = steps + SLICE_TRIES as usize * STEPS_A_TRY;
        while self.proof.left() > 0 && !self.is_full() && self.proof.unwritten().steps < end {
            self.proof.advance(rules)?;
        }
        let (unwritten, rest) = (self.proof.unwritten(), self.proof.left());
        placer.meter.tries += ((unwritten.steps - steps) * self.weight() / STEPS_A_TRY) as u64;
        // Or tidying would take these tries for wasted, and stay away for ten times as long.
        self.count_wins(WINS_A_SLICE, placer);
        if let Some(promise) = self.promise {
            let expected = unwritten.steps * self.length / (self.length - rest);
            let loss = (-unwritten.gain).max(0) as usize;
            let until_paid = expected * loss / (promise + loss);
            // Steps that lose are placed only by a worker that will stay until they have paid.
            let is_rash = self.is_full() && TRIES_A_STEP * until_paid as u64 > placer.draft.stay;
            if is_rash
                || expected > STEPS_A_GAIN * promise * self.cnots.min(4 * promise) / self.cnots
            {
                return None;
            }
        }
        let is_long = self.landing_steps.is_none()
            && !self.is_dense
            && unwritten.steps > INSTALMENT_STEPS.max(STEPS_A_CONSUMED * unwritten.consumed);
        if rest == 0 || self.is_full() || unwritten.gain > self.debt && is_long {
            // If taking the last landing in again has filled this instalment, so it would the next.
            (rest == 0 || rest < self.unplaced).then_some(())?;
            self.proof.land(rules)?;
            let before = unwritten.steps;
            let unwritten = self.proof.unwritten();
            placer.meter.tries += ((unwritten.steps - before) / STEPS_A_TRY) as u64;
            self.promise = None;
            (self.unplaced, self.debt) = (rest, (self.debt - unwritten.gain).max(0));
            self.unpaid_gates =
                usize::from(self.debt > 0) * (self.unpaid_gates + unwritten.consumed);
            // Placing them takes about a try for each step.
            self.count_wins(
                1 + unwritten.steps * WINS_A_SLICE / SLICE_TRIES as usize,
                placer,
            );
            self.proof.place(rules, placer)?;
        }
        (rest > 0 && (self.is_dense || self.unpaid_gates <= MAX_UNPAID_GATES)).then_some(self)
    }

    fn weight(&self) -> usize {
        if self.is_dense { GRID_WEIGHT } else { 1 }
    }

    /// For walks each CNOT would have been a win of its own, so it pays for as many tries.
    fn count_wins(&mut self, most: usize, placer: &mut Placer<'_, '_>) {
        let wins = most.min(self.uncounted);
        self.uncounted -= wins;
        placer.meter.wins += wins as u32;
    }

    fn is_full(&self) -> bool {
        let unwritten = self.proof.unwritten();
        let is_wide = match self.is_dense {
            true => unwritten.consumed > MAX_REWRITE_GATES * 2 / 3,
            false => unwritten.consumed > USUAL_REWRITE_GATES / 3,
        };
        unwritten.steps * self.weight() + self.landing_steps.unwrap_or(0)
            > MAX_REWRITE_STEPS * 3 / 4
            || is_wide && self.unplaced - self.proof.left() > FEW_TAKEN
    }
}

/// Under a coupling, what a landing may take, going by the plan's own closing.
fn landing_steps(plan: &Plan) -> Option<usize> {
    let steps = LANDING_STEPS_A_PAIR * plan.region.wires.pow(2) * plan.closing();
    plan.region.device.is_some().then_some(steps)
}
