//! Gathers proved rules, each once and in its most general form.

use itertools::Itertools;
use regraft_circuit::Kind;
use rustc_hash::FxHashSet;

use crate::normal::{NoRule, Normaliser, Sides, normalise};
use crate::{MAX_RULES, Pattern, Rule};

/// Proved rules, each once, in the order of their arrival.
pub(crate) struct Collection<'a> {
    pub normaliser: &'a Normaliser,
    seen: FxHashSet<Sides>,
    pub rules: Vec<Rule>,
}

impl<'a> Collection<'a> {
    /// Starts from rules that stay as they are.
    pub fn new(normaliser: &'a Normaliser, rules: Vec<Rule>) -> Self {
        let normal =
            |rule: &Rule| normalise(&normaliser.order, &[rule.left.clone(), rule.right.clone()]);
        Self {
            normaliser,
            seen: rules.iter().filter_map(normal).collect(),
            rules,
        }
    }

    /// Fails once there are more rules than a library may have.
    pub fn check_size(&self) -> Result<(), String> {
        if self.rules.len() > MAX_RULES {
            return Err(format!(
                "the library grows past the limit of {MAX_RULES} rules"
            ));
        }
        Ok(())
    }

    /// Adds every rule by which two gates that share a wire pass each other.
    ///
    /// Other rules are kept in one order of their gates, and these lead to the other orders.
    pub fn add_swaps(&mut self) {
        let header = &self.normaliser.header;
        let kinds = || (0..).map(Kind).zip(&header.meanings);
        for ((first, one), (second, other)) in kinds().cartesian_product(kinds()) {
            let one = one.pattern(first, 0);
            let other = other.pattern(second, one.angle.as_variable().map_or(0, |_| 1));
            for other in other.placements(3).filter(|other| *other != one) {
                let listed = |rule: &Rule| rule.left == [one, other] && rule.right == [other, one];
                if !self.rules.iter().any(listed) {
                    self.rules
                        .extend(header.admit(vec![one, other], vec![other, one]));
                }
            }
        }
    }

    /// Adds `left -> right` in its normal form, and tells whether it was new.
    pub fn offer(&mut self, left: &[Pattern], right: &[Pattern]) -> Result<bool, NoRule> {
        let rule = self.normaliser.rule(left, right)?;
        let is_new = self.seen.insert([rule.left.clone(), rule.right.clone()]);
        self.rules.extend(is_new.then_some(rule));
        Ok(is_new)
    }
}
