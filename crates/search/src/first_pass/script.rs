//! Writing down steps on gates that keep their names while the steps number them anew.

use regraft_diff::Step;
use regraft_rules::RuleIx;

/// A gate keeps its name while steps move it about.
pub(crate) type Name = usize;

pub(crate) struct Script {
    /// By name, what the next step must call each gate.
    numbers: Vec<u32>,
    numbered: u32,
    pub steps: Vec<Step>,
}

impl Script {
    /// For a circuit of so many `gates`, none of which has a name yet.
    pub fn new(gates: usize) -> Self {
        Self {
            numbers: Vec::new(),
            numbered: gates as u32,
            steps: Vec::new(),
        }
    }

    /// The next name, for the gate at that `place` in the circuit, or else one that a step will make.
    pub fn name(&mut self, place: Option<u32>) -> Name {
        self.numbers.push(place.unwrap_or(u32::MAX));
        self.numbers.len() - 1
    }

    /// Lets two equal gates take each other's names.
    pub fn exchange_names(&mut self, one: Name, other: Name) {
        self.numbers.swap(one, other);
    }

    /// Adds a step whose left side starts with `anchor`, and names the gates that it makes.
    pub fn apply(&mut self, rule: RuleIx, anchor: Name, made: &[Name]) {
        let anchor = self.numbers[anchor];
        self.steps.push(Step { rule, anchor });
        for &gate in made {
            self.numbers[gate] = self.numbered;
            self.numbered += 1;
        }
    }
}
