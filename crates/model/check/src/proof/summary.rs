//! What a proof holds and where its gains fell, for reports. No check rests on any of it.

use regraft_circuit::Cost;
use regraft_rules::Library;
use serde::{Deserialize, Serialize};

/// Figures of one written proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The size of the file.
    pub bytes: u64,
    /// The chosen diffs.
    pub diffs: u64,
    /// Those with two or more parents besides the root.
    pub merged: u64,
    /// The distinct rewrites that they place.
    pub rewrites: u64,
    /// The steps of those rewrites, each rewrite counted once.
    pub steps: u64,
    /// The two-qubit cost removed from each of up to [`Summary::BINS`] equal runs of the input's
    /// gates. A diff's gain is spread over the runs that the gates it consumes stem from.
    pub gain_by_position: Vec<i64>,
    /// The two-qubit cost that each of those runs had.
    pub cost_by_position: Vec<i64>,
    /// The rules whose steps removed the most, the best first.
    pub rules: Vec<RuleUse>,
}

/// What one rule earned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleUse {
    /// The rule as its library spells it.
    pub rule: String,
    /// Its steps, counted again for every placement of a rewrite.
    pub uses: u64,
    /// The cost that those steps removed. Uphill steps of other rules spend some of it.
    pub gain: Cost,
}

impl Summary {
    /// The most runs that the input is cut into.
    pub const BINS: usize = 64;
    /// The most rules listed.
    pub const RULES: usize = 20;

    /// Spreads a diff's gain evenly over the runs of the gates that it consumes, and appends to
    /// `runs` those of the gates that it makes.
    pub(super) fn attribute(
        &mut self,
        runs: &mut Vec<u8>,
        consumed: &[u32],
        made: usize,
        gain: i64,
    ) {
        let (count, mut given) = (consumed.len() as i64, 0);
        for (&gate, so_far) in consumed.iter().zip(1..).take_while(|_| gain != 0) {
            let due = (gain * so_far + gain.signum() * count / 2) / count;
            self.gain_by_position[usize::from(runs[gate as usize])] += due - given;
            given = due;
        }
        for gate in 0..made {
            runs.push(runs[consumed[(2 * gate + 1) * consumed.len() / (2 * made)] as usize]);
        }
    }
}

/// The rules that earned most, given the uses of each rule of `library`.
pub(super) fn best_rules(library: &Library, uses: &[u64]) -> Vec<RuleUse> {
    let gate_set = library.gate_set();
    let mut earners: Vec<_> = (library.rules().iter().zip(uses))
        .filter(|&(_, &uses)| uses > 0)
        .map(|(rule, &uses)| {
            let each = rule.gain(gate_set);
            (
                Cost::new(each.two_qubit * uses as i64, each.gates * uses as i64),
                uses,
                rule,
            )
        })
        .filter(|&(gain, ..)| gain > Cost::ZERO)
        .collect();
    earners.sort_by_key(|&(gain, ..)| -gain);
    (earners.into_iter().take(Summary::RULES))
        .map(|(gain, uses, rule)| RuleUse {
            rule: rule.display(gate_set).to_string(),
            uses,
            gain,
        })
        .collect()
}
