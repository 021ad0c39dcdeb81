//! The one place where steps are written down.
//!
//! A step calls a gate by its *number*: the old gates have the lowest, and each step gives the next
//! free ones to the gates that it makes. A prover may hold those itself, or let the recorder follow
//! each gate under a *name* that it keeps while steps move it about.
//!
//! Past the [`StepLimit`] steps are only counted, and the proof is lost.

use std::ops::Range;

use regraft_diff::Step;
use regraft_diff::spare::StepLimit;
use regraft_rules::RuleIx;

use crate::unproved::Unproved;

pub type Name = usize;

#[derive(Clone)]
pub struct Recorder {
    steps: Vec<Step>,
    limit: StepLimit,
    /// The steps that came after the limit was reached.
    lost: usize,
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
            limit: StepLimit::default(),
            lost: 0,
            made: count as u32..count as u32,
            numbers: Vec::new(),
        }
    }

    pub fn step_count(&self) -> usize {
        self.steps.len() + self.lost
    }

    /// Fails once the proof is lost. A prover that may run long looks at this as it goes.
    pub fn check(&self) -> Result<(), Unproved> {
        (self.lost == 0).then_some(()).ok_or(Unproved::TooLong)
    }

    pub fn finish(self) -> Result<Vec<Step>, Unproved> {
        self.check().map(|()| self.steps)
    }

    /// Adds a step whose left side starts with the gate `anchor`, and returns the numbers of the
    /// `count` gates that it makes.
    #[inline]
    pub fn record(&mut self, rule: RuleIx, anchor: u32, count: usize) -> Range<u32> {
        if self.lost == 0 && self.limit.allows(self.steps.len() + 1) {
            self.steps.push(Step { rule, anchor });
        } else {
            self.lost += 1;
        }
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
    /// stands. It must have every anchor.
    pub fn renumbered(
        mut self,
        count: usize,
        place: impl Fn(u32) -> Option<u32>,
    ) -> Result<Vec<Step>, Unproved> {
        for Step { anchor, .. } in &mut self.steps {
            *anchor = match anchor.checked_sub(self.made.start) {
                Some(earlier) => count as u32 + earlier,
                None => place(*anchor).ok_or(Unproved::Stuck)?,
            };
        }
        self.finish()
    }
}
