//! Spells a circuit of the search's gates in those that the library declares, and gives the steps.
//!
//! One pass unfolds each defined gate. The one-qubit gates since a wire's last other gate wait on a
//! stack, whose top is shortened while any rule fits. What commutes is carried on past the next
//! two-qubit gate, where it may merge again.

use std::borrow::Cow;

use regraft_circuit::{Angle, Circuit, Gate, Kind};

use crate::needs::NEEDS;
use crate::{Library, MAX_VARIABLES, Pattern, Rule, RuleIx, Step};

/// The most gates that wait on a wire. No rule looks so far back.
const MAX_WAITING: usize = 16;

/// A gate, and the number by which steps name it.
type Numbered = (Gate, u32);

/// A rule with its number.
type Known<'a> = (RuleIx, &'a Rule);

struct Speller<'a, F> {
    /// By kind.
    unfoldings: Vec<Option<Known<'a>>>,
    /// By the kind of their last gate: rules on one wire.
    shortenings: Vec<Vec<Known<'a>>>,
    /// Rules that take a gate past one on two wires.
    passes: Vec<Known<'a>>,
    waiting: Vec<Vec<Numbered>>,
    /// The gates that steps have made and that are yet to be taken, last first.
    due: Vec<Numbered>,
    numbered: u32,
    spelt: Vec<Gate>,
    record: F,
}

impl Library {
    /// The same circuit in declared gates only. `record` gets each step that leads there, with the
    /// number of gates so far. Only for a library that [is lowered for the search](Self::is_lowered_for_search).
    pub fn spell(&self, circuit: &Circuit, record: impl FnMut(Step, u32)) -> Circuit {
        let kinds = self.gate_set().len();
        let mut speller = Speller {
            unfoldings: vec![None; kinds],
            shortenings: vec![Vec::new(); kinds],
            passes: Vec::new(),
            waiting: vec![Vec::new(); circuit.wires as usize],
            due: Vec::new(),
            numbered: circuit.gates.len() as u32,
            spelt: Vec::with_capacity(2 * circuit.gates.len()),
            record,
        };
        let known = |index: RuleIx| (index, &self.rules()[index.0 as usize]);
        let kind = |gate: &Pattern| usize::from(gate.kind.0);
        for (index, rule) in self.unfoldings().map(known) {
            speller.unfoldings[kind(&rule.left[0])] = Some((index, rule));
        }
        let helps = NEEDS
            .spelling
            .iter()
            .filter_map(|&need| self.met_needs()[need]);
        for (index, rule) in helps
            .map(known)
            .filter(|(_, rule)| self.header.is_native(rule))
        {
            match rule.wires {
                1 => speller.shortenings[kind(&rule.left[rule.left.len() - 1])].push((index, rule)),
                _ => speller.passes.push((index, rule)),
            }
        }
        for gate in circuit.gates.iter().cloned().zip(0..) {
            speller.take(gate);
            while let Some(made) = speller.due.pop() {
                speller.take(made);
            }
        }
        (0..circuit.wires).for_each(|wire| speller.release(wire));
        Circuit {
            wires: circuit.wires,
            gates: speller.spelt,
        }
    }

    /// A lowered circuit as a result would be written, with no steps.
    pub fn spelt<'a>(&self, circuit: &'a Circuit) -> Cow<'a, Circuit> {
        match self.is_lowered_for_search() {
            true => Cow::Owned(self.spell(circuit, |_, _| {})),
            false => Cow::Borrowed(circuit),
        }
    }

    /// The rules and lemmas that replace a defined gate by its body.
    fn unfoldings(&self) -> impl Iterator<Item = RuleIx> {
        let listed = self.listed_rules().len();
        self.header.unfoldings().filter_map(move |unfolding| {
            let place = |rules: &[Rule]| rules.iter().position(|rule| *rule == unfolding);
            let lemma = place(&self.rules()[listed..]).map(|place| listed + place);
            Some(RuleIx(lemma.or_else(|| place(self.listed_rules()))? as u32))
        })
    }
}

impl<F: FnMut(Step, u32)> Speller<'_, F> {
    fn take(&mut self, (gate, number): Numbered) {
        if let Some(&Some(unfolding)) = self.unfoldings.get(usize::from(gate.op.kind.0)) {
            let made = instance(unfolding.1, [&gate].into_iter());
            return self.apply(
                unfolding.0,
                number,
                made.expect("a definition fits its gate"),
            );
        }
        if gate.op.kind.is_gate() && gate.arity() == 1 {
            let wire = gate.wires[0];
            self.waiting[wire as usize].push((gate, number));
            return self.shorten(wire);
        }
        if !self.pass(&gate) {
            gate.wires().iter().for_each(|&wire| self.release(wire));
            self.spelt.push(gate);
        }
    }

    fn shorten(&mut self, wire: u32) {
        let word = &mut self.waiting[wire as usize];
        let last: Kind = word[word.len() - 1].0.op.kind;
        let fits = |&(index, rule): &Known| {
            let first = word.len().checked_sub(rule.left.len())?;
            Some((
                index,
                first,
                instance(rule, word[first..].iter().map(|(gate, _)| gate))?,
            ))
        };
        if let Some((index, first, made)) =
            self.shortenings[usize::from(last.0)].iter().find_map(fits)
        {
            let anchor = word[first].1;
            word.truncate(first);
            self.apply(index, anchor, made);
        } else if word.len() > MAX_WAITING {
            self.spelt.push(word.remove(0).0);
        }
    }

    /// Takes the last gate on one of the wires of `gate` past it, if a rule does.
    fn pass(&mut self, gate: &Gate) -> bool {
        let found = self.passes.iter().find_map(|&(index, rule)| {
            let port = rule.left[1]
                .wires
                .iter()
                .position(|&wire| wire == rule.left[0].wires[0])?;
            let wire = *gate.wires().get(port)? as usize;
            let (last, anchor) = self.waiting[wire].last()?;
            Some((
                index,
                wire,
                *anchor,
                instance(rule, [last, gate].into_iter())?,
            ))
        });
        found.is_some_and(|(index, wire, anchor, made)| {
            self.waiting[wire].pop();
            self.apply(index, anchor, made);
            true
        })
    }

    fn apply(&mut self, rule: RuleIx, anchor: u32, made: Vec<Gate>) {
        (self.record)(Step { rule, anchor }, self.numbered);
        let numbers = self.numbered..self.numbered + made.len() as u32;
        self.numbered = numbers.end;
        self.due.extend(made.into_iter().zip(numbers).rev());
    }

    fn release(&mut self, wire: u32) {
        let word = self.waiting[wire as usize].drain(..);
        self.spelt.extend(word.map(|(gate, _)| gate));
    }
}

/// What a rule on at most two wires makes of `gates`, which are wired as its left side is. `None` if
/// a kind or an angle does not fit, or if an angle would pass its limits.
#[inline]
fn instance<'a>(rule: &Rule, gates: impl Iterator<Item = &'a Gate> + Clone) -> Option<Vec<Gate>> {
    let pairs = rule.left.iter().zip(gates);
    let fits = |(pattern, gate): (&Pattern, &Gate)| {
        let constant = pattern.angle.as_constant();
        pattern.kind == gate.op.kind
            && constant.is_none_or(|turns| gate.op.angle.as_turns() == Some(turns))
    };
    pairs.clone().all(fits).then_some(())?;
    let (mut wires, mut values) = ([0; 2], [Angle::ZERO; MAX_VARIABLES]);
    for (pattern, gate) in pairs {
        (pattern.wires().iter().zip(gate.wires))
            .for_each(|(&own, wire)| wires[usize::from(own)] = wire);
        if let Some(variable) = pattern.angle.as_variable() {
            values[variable] = gate.op.angle.clone();
        }
    }
    let place = |pattern: &Pattern| {
        let gate = pattern.gate(&values).map_wires(|own| wires[own as usize]);
        gate.op.angle.is_within_limits().then_some(gate)
    };
    rule.right.iter().map(place).collect()
}
