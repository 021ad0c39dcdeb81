//! Gathers proved rules, each once and in its most general form.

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

    /// Adds every rule by which two gates that share a wire pass each other, or a gate turns round.
    ///
    /// Other rules are kept in one order of their gates, and these lead to the other orders.
    pub fn add_swaps(&mut self) {
        let header = &self.normaliser.header;
        let kinds = || (0..).map(Kind).zip(&header.meanings);
        for one in kinds().map(|(kind, meaning)| meaning.pattern(kind, 0)) {
            if self.normaliser.order.is_symmetric(one.kind) {
                self.add_verbatim(
                    vec![one],
                    vec![Pattern {
                        wires: [1, 0],
                        ..one
                    }],
                );
            }
            let variable = usize::from(one.angle.as_variable().is_some());
            let others =
                kinds().flat_map(|(kind, other)| other.pattern(kind, variable).placements(3));
            for other in others.filter(|other| *other != one) {
                self.add_verbatim(vec![one, other], vec![other, one]);
            }
        }
    }

    /// Adds `left -> right` as it is spelled, if it is a true rule and is not listed yet.
    fn add_verbatim(&mut self, left: Vec<Pattern>, right: Vec<Pattern>) {
        let rule = self.normaliser.header.admit(left, right).ok();
        let fresh = rule.filter(|rule| !self.rules.contains(rule));
        self.rules.extend(fresh);
    }

    /// Adds `left -> right` in its normal form, and tells whether it was new.
    pub fn offer(&mut self, left: &[Pattern], right: &[Pattern]) -> Result<bool, NoRule> {
        let rule = self.normaliser.rule(left, right)?;
        let is_new = self.seen.insert([rule.left.clone(), rule.right.clone()]);
        self.rules.extend(is_new.then_some(rule));
        Ok(is_new)
    }
}
