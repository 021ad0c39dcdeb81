//! The one place where steps are written down.
//!
//! A step calls a gate by its *number*: the old gates have the lowest, and each step gives the next
//! free ones to the gates that it makes. A prover may hold those itself, or let the recorder follow
//! each gate under a *name* that it keeps while steps move it about.

use std::ops::Range;

use regraft_diff::Step;
use regraft_rules::RuleIx;

pub(crate) type Name = usize;

#[derive(Clone)]
pub(crate) struct Recorder {
    steps: Vec<Step>,
    /// The numbers of the gates that the steps have made.
    made: Range<u32>,
    /// By name.
    numbers: Vec<u32>,
}

impl Recorder {
    /// For old gates whose numbers are below `count`.
    pub fn new(count: usize) -> Self {
        Self {
            steps: Vec::new(),
            made: count as u32..count as u32,
            numbers: Vec::new(),
        }
    }

    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    pub fn finish(self) -> Vec<Step> {
        self.steps
    }

    /// Adds a step whose left side starts with the gate `anchor`, and returns the numbers of the
    /// `count` gates that it makes.
    #[inline]
    pub fn record(&mut self, rule: RuleIx, anchor: u32, count: usize) -> Range<u32> {
        self.steps.push(Step { rule, anchor });
        self.made.end += count as u32;
        self.made.end - count as u32..self.made.end
    }

    /// A new name, for the gate with that number, or else for one that a step will make.
    pub fn name(&mut self, number: Option<u32>) -> Name {
        self.numbers.push(number.unwrap_or(u32::MAX));
        self.numbers.len() - 1
    }

    pub fn number(&self, gate: Name) -> u32 {
        self.numbers[gate]
    }

    /// Adds a step on named gates, and gives the names `made` to those that it makes.
    #[inline]
    pub fn apply<'a>(
        &mut self,
        rule: RuleIx,
        anchor: Name,
        made: impl IntoIterator<Item = &'a Name>,
    ) {
        self.record(rule, self.numbers[anchor], 0);
        for &gate in made {
            self.numbers[gate] = self.made.end;
            self.made.end += 1;
        }
    }

    /// Lets two equal gates take each other's names.
    pub fn exchange_names(&mut self, one: Name, other: Name) {
        self.numbers.swap(one, other);
    }

    /// The steps for the same gates in a circuit of `count`, where `place` says where each old one
    /// stands. `None` if it lacks an anchor.
    pub fn renumbered(
        mut self,
        count: usize,
        place: impl Fn(u32) -> Option<u32>,
    ) -> Option<Vec<Step>> {
        for Step { anchor, .. } in &mut self.steps {
            *anchor = match anchor.checked_sub(self.made.start) {
                Some(earlier) => count as u32 + earlier,
                None => place(*anchor)?,
            };
        }
        Some(self.steps)
    }
}
