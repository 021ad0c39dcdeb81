//! What a core-second on one circuit has lately been worth.

use regraft_circuit::Cost;
use regraft_job::protocol::Rate;

/// Other gates only break ties, but removing them is a sign of two-qubit gains to come.
const OTHER_GATE_WORTH: f64 = 0.02;
/// The share of its cost that a circuit is assumed to yield in any stretch of its history. It sends
/// workers to untouched circuits first, and keeps a stalled one from starving.
const ASSUMED_SHARE: f64 = 0.002;
/// The first leases may end inside a first pass with nothing to show, so a young circuit is assumed
/// to yield this much more. It has halved once each gate has had [`YOUTH_S_PER_GATE`].
const YOUNG_SHARE: f64 = 0.1;
const YOUTH_S_PER_GATE: f64 = 20e-6;

/// The rate of a circuit that nobody has searched.
pub fn untouched_rate(cost: Cost) -> Rate {
    Payoff::new(cost).rate(0.0)
}

/// A circuit's cost against the search time spent on it.
pub(crate) struct Payoff {
    /// (core-seconds spent, cost then), oldest first, at geometrically growing distances.
    history: Vec<(f64, f64)>,
    spent_s: f64,
    cost: f64,
    youth_s: f64,
    /// The time that its gates have had in another group.
    inherited_s: f64,
}

fn worth(cost: Cost) -> f64 {
    cost.two_qubit as f64 + OTHER_GATE_WORTH * cost.gates as f64
}

impl Payoff {
    pub fn new(cost: Cost) -> Self {
        Self {
            history: vec![(0.0, worth(cost))],
            spent_s: 0.0,
            inherited_s: 0.0,
            cost: worth(cost),
            youth_s: YOUTH_S_PER_GATE * (cost.gates as f64 + 1.0),
        }
    }

    pub fn spent_s(&self) -> f64 {
        self.spent_s
    }

    pub fn inherit(&mut self, search_s: f64) {
        self.inherited_s = search_s.max(0.0);
    }

    /// The time that its gates have had, here and before.
    pub fn age_s(&self) -> f64 {
        self.inherited_s + self.spent_s
    }

    /// Notes that the circuit now costs `cost`. Diffs may reach the extractor long after their report.
    pub fn reach(&mut self, cost: Cost) {
        self.cost = worth(cost);
    }

    /// Notes that `search_s` more have been spent.
    pub fn spend(&mut self, search_s: f64) {
        self.spent_s += search_s;
        if self
            .history
            .last()
            .is_some_and(|&(at, _)| self.spent_s > at * 1.05)
        {
            self.history.push((self.spent_s, self.cost));
        }
    }

    /// The rate over the later half of the time spent, with `leased_s` still under way.
    pub fn rate(&self, leased_s: f64) -> Rate {
        let later = self
            .history
            .partition_point(|&(at, _)| at <= self.spent_s / 2.0);
        let (since_s, cost_then) = self.history[later - 1];
        let assumed = ASSUMED_SHARE + YOUNG_SHARE / (1.0 + self.age_s() / self.youth_s);
        // A circuit with no gates needs its turn too, or its job would wait for it to the end.
        let gain = (cost_then - self.cost).max(0.0) + assumed * self.cost.max(OTHER_GATE_WORTH);
        Rate {
            gain,
            seconds: self.spent_s - since_s + leased_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cost(two_qubit: i64) -> Cost {
        Cost {
            two_qubit,
            gates: 0,
        }
    }

    #[test]
    fn a_first_lease_without_gain_does_not_write_a_circuit_off() {
        let start = Cost::new(40_000, 100_000);
        let (mut unlucky, mut mature) = (Payoff::new(start), Payoff::new(start));
        unlucky.spend(0.3);
        mature.spend(1.5);
        mature.reach(Cost::new(30_000, 80_000));
        mature.spend(1.5);
        assert!(unlucky.rate(0.0).per_second() > mature.rate(0.0).per_second());
    }

    #[test]
    fn an_untouched_circuit_with_no_gates_comes_before_second_turns() {
        let mut young = Payoff::new(cost(1_000));
        young.spend(0.01);
        young.reach(cost(500));
        assert!(untouched_rate(Cost::ZERO).per_second() > young.rate(0.1).per_second());
    }

    #[test]
    fn untouched_beats_paying_beats_stalled_and_none_is_worthless() {
        let untouched = Payoff::new(cost(10));
        let (mut paying, mut stalled) = (Payoff::new(cost(1000)), Payoff::new(cost(1000)));
        for second in 1..=20 {
            paying.reach(cost(1000 - 10 * second));
            paying.spend(1.0);
            stalled.reach(cost(500));
            stalled.spend(1.0);
        }
        assert!(untouched.rate(0.0).per_second() > paying.rate(0.0).per_second());
        assert!(paying.rate(0.0).per_second() > 10.0 * stalled.rate(0.0).per_second());
        assert!(stalled.rate(0.0).per_second() > 0.0);
        assert!(paying.rate(30.0).per_second() < paying.rate(0.0).per_second() / 3.0);
    }
}
