//! How much of a worker's time one stage may take: a share of it on trust, and more as it gains.
//!
//! With time to spare no stage comes near either limit. In a hurry, the time of a stage that gains
//! slowly goes to the other stages and to the other tiles. See `journal/stage-budgets.md` and `journal/sprints.md`.

use regraft_circuit::Cost;

/// A stage has this part of the time on trust,
const TRUSTED_PART: u64 = 16;
/// and always enough to go through the tile and prepare it for later ones.
const LEAST_TRIES_A_GATE: u64 = 2;
/// Nor is a stage cut off for less than this, which is about a tenth of a second.
const LEAST_TRIES: u64 = 200_000;
/// A search that takes all the time removes its last CNOTs at about this many times the time for
/// each of the tile's. So that is what a CNOT is worth.
const LAST_CNOT_FACTOR: u64 = 12;
/// No other work is faster than this many tries for a CNOT, however short the time.
const LEAST_TRIES_A_CNOT: u64 = 300;
/// An early stage earns at most this part of the time so, since later stages might have removed the same CNOTs.
const EARNED_PART: u64 = 6;
/// But no later stage is quicker than this many tries for a CNOT.
const QUICK_TRIES_A_CNOT: u64 = 50;
/// So many other gates count as one CNOT. Stages that respell a circuit remove only those.
const GATES_A_CNOT: i64 = 4;
/// In a sprint, a stage that pays at once has one try on trust for so many gates.
const SPRINT_GATES_A_TRY: u64 = 8;
/// It earns so many for each CNOT, and for each gate of any kind, which later stages are then spared.
const SPRINT_EARNINGS: [i64; 2] = [30, 4];

/// The account of one stage in one tile.
pub(super) struct Allowance {
    trusted: u64,
    tries_a_cnot: u64,
    most_earned: u64,
    /// Whether it earns only at the rates of a sprint.
    is_strict: bool,
    /// The tile's cost when the stage began, and the least since.
    began: Cost,
    least: i64,
    spent: u64,
}

impl Allowance {
    /// For a tile of this `cost` that has so many `tries` in all, if that is known. A stage
    /// `is_late` if the quick ones have had their turn.
    pub fn new(cost: Cost, tries: Option<u64>, is_late: bool) -> Self {
        let tries = tries.unwrap_or(u64::MAX);
        let for_each_cnot = tries / cost.two_qubit.max(1) as u64;
        Self {
            trusted: (tries / TRUSTED_PART)
                .max(LEAST_TRIES_A_GATE * cost.gates as u64)
                .max(LEAST_TRIES),
            tries_a_cnot: (for_each_cnot.saturating_mul(LAST_CNOT_FACTOR)).max(LEAST_TRIES_A_CNOT),
            most_earned: if is_late { tries } else { tries / EARNED_PART },
            is_strict: false,
            began: cost,
            least: cost.two_qubit,
            spent: 0,
        }
    }

    /// For a stage that pays at once, in a tile that has no time for slow gains. Its first gates are a sample.
    pub fn in_sprint(cost: Cost) -> Self {
        Self {
            trusted: cost.gates as u64 / SPRINT_GATES_A_TRY,
            is_strict: true,
            ..Self::new(cost, None, false)
        }
    }

    /// Whether a stage should begin that needs so many tries for each gate before it gains.
    pub fn covers(&self, tries_a_gate: u64) -> bool {
        tries_a_gate * self.began.gates as u64 <= self.trusted
    }

    /// Notes some `tries` that have left the tile at this `cost`. Returns whether the stage may go
    /// on, which it always may while it has added CNOTs that it has yet to win back.
    pub fn spend(&mut self, tries: u64, cost: Cost) -> bool {
        self.spent += tries;
        self.least = self.least.min(cost.two_qubit);
        let gain = self.began - cost;
        let cnots = gain.two_qubit + (gain.gates - gain.two_qubit).max(0) / GATES_A_CNOT;
        let cnots = cnots.max(0) as u64;
        let earned = (self.tries_a_cnot.saturating_mul(cnots)).min(self.most_earned);
        let earned = match self.is_strict {
            true => (SPRINT_EARNINGS[0] * gain.two_qubit + SPRINT_EARNINGS[1] * gain.gates).max(0)
                as u64,
            false => earned.max(QUICK_TRIES_A_CNOT * cnots),
        };
        cost.two_qubit > self.least || self.spent <= self.trusted.saturating_add(earned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cost(two_qubit: i64) -> Cost {
        let gates = 2 * two_qubit;
        Cost { two_qubit, gates }
    }

    /// The CNOTs that a stage removes from 100,000 at so many tries for each, before it is stopped.
    fn gain(tries_a_cnot: u64, time: Option<u64>) -> i64 {
        let mut allowance = Allowance::new(cost(100_000), time, false);
        let gains =
            (1..=50_000).take_while(|gain| allowance.spend(tries_a_cnot, cost(100_000 - gain)));
        gains.count() as i64
    }

    #[test]
    fn a_slow_stage_is_stopped_only_in_a_hurry_and_a_quick_one_never() {
        let (hurry, leisure) = (Some(2_000_000), Some(2_000_000_000));
        assert!(gain(5_000, hurry) < 200);
        assert_eq!([leisure, None].map(|time| gain(5_000, time)), [50_000; 2]);
        assert!((5_000..15_000).contains(&gain(100, hurry)));
        assert_eq!(gain(40, Some(0)), 50_000);
        let covers = |time| Allowance::new(cost(100_000), time, false).covers(5);
        assert_eq!([hurry, leisure, None].map(covers), [false, true, true]);
    }

    #[test]
    fn a_stage_may_win_back_what_it_has_added() {
        let mut allowance = Allowance::new(cost(1_000), Some(0), false);
        assert!(allowance.spend(1_000_000, cost(1_010)));
        assert!(!allowance.spend(1, cost(999)));
    }
}
