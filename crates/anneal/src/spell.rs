//! Spells a log out as steps: before each move, the swaps that bring its gates together.

use arrayvec::ArrayVec;
use regraft_circuit::{Circuit, Kind};
use regraft_rules::{MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern, RuleIx};

use crate::colour::{Colour, contact};
use crate::log::{Entry, Log};
use crate::matcher::Matcher;
use crate::trim::{History, Shadow};

/// Where a gate goes when a move's gates are brought together. The order is that of time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    Before,
    /// The gate's place in the rule's left side.
    Matched(u8),
    After,
    Open,
}

/// What the gates looked at so far do on one wire.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wire {
    Untouched,
    /// They all have this colour. Mixed colours count as rigid.
    Holds(Colour),
}

/// The window as a list in time order, which changes only by listed rules.
struct Speller<'a> {
    matcher: &'a Matcher,
    history: History,
    /// The numbers in the log of the live gates.
    order: Vec<u32>,
    /// For each number in the log, the gate's number in the history.
    numbers: Vec<u32>,
    goals: Vec<Goal>,
    wires: Vec<Wire>,
}

/// The steps that lead from `circuit` through the moves of `log`.
pub(crate) fn spell(matcher: &Matcher, circuit: &Circuit, log: &Log) -> History {
    let count = circuit.gates.len() as u32;
    let mut speller = Speller {
        matcher,
        history: History::new(circuit),
        order: (0..count).collect(),
        numbers: (0..count).collect(),
        goals: Vec::new(),
        wires: vec![Wire::Untouched; circuit.wires as usize],
    };
    for entry in log.entries(&matcher.library) {
        let start = speller.gather(&entry);
        speller.apply(&entry, start);
    }
    speller.history
}

impl Speller<'_> {
    fn gate(&self, position: usize) -> Shadow {
        self.history
            .gate(self.numbers[self.order[position] as usize])
    }

    /// Makes the entry's gates neighbours in the list, and returns the position of the first.
    fn gather(&mut self, entry: &Entry) -> usize {
        let matched = (0..)
            .zip(entry.matched)
            .map(|(place, &gate)| (gate, Goal::Matched(place)));
        let side = |(gate, after)| (gate, if after { Goal::After } else { Goal::Before });
        let fixed: Vec<(usize, Goal)> = (matched.chain(entry.placed().map(side)))
            .map(|(gate, goal)| (position_of(&self.order, gate), goal))
            .collect();
        let positions = |skip| {
            fixed
                .iter()
                .filter(move |(_, goal)| *goal != skip)
                .map(|&(at, _)| at)
        };
        let start = positions(Goal::Before).min().unwrap_or(0);
        let end = positions(Goal::After).max().unwrap_or(0) + 1;
        self.goals.clear();
        self.goals.resize(end - start, Goal::Open);
        for &(position, goal) in fixed.iter().filter(|(at, _)| (start..end).contains(at)) {
            self.goals[position - start] = goal;
        }
        self.find_ancestors(start);
        self.settle_the_rest(start);
        for next in 1..self.goals.len() {
            let mut at = next;
            while at > 0 && self.goals[at - 1] > self.goals[at] {
                self.goals.swap(at - 1, at);
                self.swap(start + at - 1);
                at -= 1;
            }
        }
        start + self.goals.partition_point(|&goal| goal == Goal::Before)
    }

    /// Sends before the move every gate that cannot pass it, or cannot pass such a gate.
    fn find_ancestors(&mut self, start: usize) {
        self.wires.fill(Wire::Untouched);
        for at in (0..self.goals.len()).rev() {
            let gate = self.gate(start + at);
            let ports = || gate.wires().iter().zip(self.matcher.colours.of(gate.kind));
            let blocked =
                |wire: Wire, own: Colour| matches!(wire, Wire::Holds(c) if !c.mixes_with(own));
            if self.goals[at] == Goal::Open
                && ports().any(|(&w, own)| blocked(self.wires[usize::from(w)], own))
            {
                self.goals[at] = Goal::Before;
            }
            if self.goals[at] < Goal::After {
                for (&wire, own) in ports() {
                    let wire = &mut self.wires[usize::from(wire)];
                    *wire = Wire::Holds(if blocked(*wire, own) {
                        Colour::RIGID
                    } else {
                        own
                    });
                }
            }
        }
    }

    /// Leaves the other gates on the side of the move where they are, so far as wires tell.
    fn settle_the_rest(&mut self, start: usize) {
        self.wires.fill(Wire::Untouched);
        for at in 0..self.goals.len() {
            let gate = self.gate(start + at);
            if self.goals[at] == Goal::Open {
                let late = gate
                    .wires()
                    .iter()
                    .any(|&w| self.wires[usize::from(w)] != Wire::Untouched);
                self.goals[at] = if late { Goal::After } else { Goal::Before };
            }
            if self.goals[at] != Goal::Before {
                gate.wires()
                    .iter()
                    .for_each(|&w| self.wires[usize::from(w)] = Wire::Holds(Colour::RIGID));
            }
        }
    }

    /// Exchanges the gates at `position` and the next, by a step if they share a wire.
    fn swap(&mut self, position: usize) {
        let (earlier, later) = (self.gate(position), self.gate(position + 1));
        let [first, second] = [position, position + 1].map(|at| self.order[at] as usize);
        self.order.swap(position, position + 1);
        let contact = contact(earlier.wires(), later.wires());
        if contact == [None; 2] {
            return;
        }
        debug_assert!(
            self.matcher
                .colours
                .commute(earlier.kind, later.kind, contact)
        );
        match self.matcher.colours.swap(earlier.kind, later.kind, contact) {
            Some(rule) => {
                let consumed = [self.numbers[first], self.numbers[second]];
                let made = self.history.step(rule, &consumed, &[later, earlier]);
                (self.numbers[second], self.numbers[first]) = (made[0], made[1]);
            }
            None => self.numbers.swap(first, second),
        }
    }

    /// Applies the entry's rule to its gates, which stand from `start` on.
    fn apply(&mut self, entry: &Entry, start: usize) {
        let consumed: ArrayVec<u32, MAX_GATES> = entry
            .matched
            .iter()
            .map(|&gate| self.numbers[gate as usize])
            .collect();
        let right = self.right_side(entry.rule, &consumed);
        let first = self.numbers.len() as u32;
        self.numbers
            .extend(self.history.step(entry.rule, &consumed, &right));
        self.order.splice(
            start..start + consumed.len(),
            first..self.numbers.len() as u32,
        );
    }

    fn right_side(&self, rule: RuleIx, consumed: &[u32]) -> ArrayVec<Shadow, MAX_GATES> {
        let rule = &self.matcher.library.rules()[rule.0 as usize];
        let (mut wires, mut variables) = ([0; MAX_WIRES], [0; MAX_VARIABLES]);
        for (pattern, &number) in rule.left.iter().zip(consumed) {
            let gate = self.history.gate(number);
            for (&wire, &real) in pattern.wires().iter().zip(gate.wires()) {
                wires[usize::from(wire)] = real;
            }
            if let Some(variable) = pattern.angle.as_variable() {
                variables[variable] = gate.angle;
            }
        }
        let place = |pattern: &Pattern| {
            let real = |wire: u8| {
                wires
                    .get(usize::from(wire))
                    .copied()
                    .unwrap_or(Shadow::NO_WIRE)
            };
            let kind: Kind = pattern.kind;
            Shadow {
                kind,
                wires: pattern.wires.map(real),
                angle: pattern.angle.eval_turns(&variables),
            }
        };
        rule.right.iter().map(place).collect()
    }
}

/// Where a live gate stands. Whole blocks are compared at once.
fn position_of(order: &[u32], gate: u32) -> usize {
    const BLOCK: usize = 16;
    let (blocks, _) = order.as_chunks::<BLOCK>();
    let holds = |block: &[u32; BLOCK]| {
        block
            .iter()
            .fold(false, |any, &other| any | (other == gate))
    };
    let start = BLOCK * blocks.iter().position(holds).unwrap_or(blocks.len());
    start
        + order[start..]
            .iter()
            .position(|&other| other == gate)
            .expect("a log names live gates")
}
