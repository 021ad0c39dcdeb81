//! Spells a circuit of the search's gates in those that the library declares, and gives the steps.
//!
//! One pass unfolds each defined gate. The one-qubit gates since a wire's last other gate wait on a
//! stack, whose top is shortened while any rule fits. What commutes is carried on past the next
//! two-qubit gate, where it may merge again. A gate in a direction that the device may lack is first
//! turned round, and an angle that is out of range is folded into it. Where `rx` may have any angle, a
//! second pass makes one of each two quarter turns.

use std::borrow::Cow;

use regraft_circuit::{
    Angle, Circuit, Cost, DenseWires, Directions, Gate, GateSet, Gates, Kind, NO_WIRE, NonClifford,
    Op, OutOfRange, SlicedCircuit,
};

use crate::needs::NEEDS;
use crate::{Library, Pattern, Rule, RuleIx, Step};

/// The most gates that wait on a wire. No rule looks so far back.
const MAX_WAITING: usize = 16;
/// The gates that go through one pass before the next takes them.
const BATCH_GATES: usize = 1024;
/// A gate whose angle has a longer encoding stays where it is. Each merge copies the whole sum, so
/// merges without a bound take quadratic time.
const MAX_MOVED_ANGLE_BYTES: usize = 256;

/// A gate, and the number by which steps name it.
type Numbered = (Gate, u32);

/// A rule on one or two wires, in the form that is quickest to apply.
#[derive(Clone)]
struct Known {
    index: RuleIx,
    /// Each gate's kind, and its angle if that is a constant.
    left: Vec<(Kind, Option<u64>)>,
    right: Vec<Made>,
    /// The port that the last gate of the left side has on the wire of the first.
    port: usize,
}

/// A gate of a right side.
#[derive(Clone)]
struct Made {
    kind: Kind,
    /// For each of its ports, the port that the last gate of the left side has on that wire.
    ports: [Option<usize>; 2],
    turns: u64,
    /// The places on the left of the angles that are added to `turns`, and how often.
    terms: Vec<(usize, i64)>,
}

impl Known {
    fn new(index: RuleIx, rule: &Rule) -> Self {
        let last = rule.left[rule.left.len() - 1];
        let port = |wire| last.wires().iter().position(|&own| own == wire);
        let made = |gate: &Pattern| {
            let term = |(place, bound): (usize, &Pattern)| {
                let times = gate.angle.coefficients[bound.angle.as_variable()?];
                (times != 0).then_some((place, times.into()))
            };
            Made {
                kind: gate.kind,
                ports: gate.wires.map(port),
                turns: gate.angle.constant,
                terms: rule.left.iter().enumerate().filter_map(term).collect(),
            }
        };
        Self {
            index,
            left: rule
                .left
                .iter()
                .map(|gate| (gate.kind, gate.angle.as_constant()))
                .collect(),
            right: rule.right.iter().map(made).collect(),
            port: port(rule.left[0].wires[0]).unwrap_or(0),
        }
    }
}

/// The steps so far.
struct Trail<F> {
    /// The gates that steps have made and that are yet to be taken, last first.
    due: Vec<Numbered>,
    numbered: u32,
    record: F,
}

/// One pass of shortening.
struct Pass {
    /// By the kind of their last gate.
    rules: Vec<Vec<Known>>,
    /// By wire.
    waiting: Vec<Vec<Numbered>>,
}

struct Speller<'a, F> {
    gates: &'a GateSet,
    /// For each kind that has a range and each way to miss it, the rule that folds the angle.
    folds: Vec<(OutOfRange, Known)>,
    directions: &'a Directions,
    /// The gates are on its dense numbers, and `directions` on the original ones.
    wires: &'a DenseWires,
    /// By kind, the rule that turns a gate round.
    reversals: Vec<Option<Known>>,
    /// By kind, whether a gate's definition has a gate that goes the other way.
    is_defined_reversed: Vec<bool>,
    /// By kind, for the gates that are only defined.
    unfoldings: Vec<Option<Known>>,
    /// Room to encode an angle in.
    scratch: Vec<u8>,
    trail: Trail<F>,
    /// The gates that are through the present pass.
    released: Vec<Numbered>,
}

impl Library {
    /// The same circuit in declared gates only, with those that go against `directions` turned round
    /// where a rule does that. `record` gets each step that leads there, with the number of gates so far.
    pub fn spell(
        &self,
        circuit: &Circuit,
        directions: &Directions,
        record: impl FnMut(Step, u32),
    ) -> Circuit {
        let spelt = Vec::with_capacity(2 * circuit.gates.len());
        self.spell_into(spelt, (circuit, directions), record, |_| {})
    }

    /// What [`Library::spell`] would make of `circuit` costs.
    pub fn cost_once_spelt(&self, circuit: &impl Gates, directions: &Directions) -> Cost {
        let mut cost = Cost::ZERO;
        let mut count = |gates: &mut Vec<Gate>| {
            let (wires, gates) = (circuit.width(), std::mem::take(gates));
            cost += self.gate_set().cost_of(&Circuit { wires, gates });
        };
        let mut rest = self.spell_into(Vec::new(), (circuit, directions), |_, _| {}, &mut count);
        count(&mut rest.gates);
        cost
    }

    /// Appends to `spelt`, which `drain` may empty after each slice.
    fn spell_into(
        &self,
        mut spelt: Vec<Gate>,
        (circuit, directions): (&impl Gates, &Directions),
        record: impl FnMut(Step, u32),
        mut drain: impl FnMut(&mut Vec<Gate>),
    ) -> Circuit {
        let wires = DenseWires::of(circuit);
        let kinds = || self.gate_set().kinds();
        let known = |index: RuleIx| Known::new(index, &self.rules()[index.0 as usize]);
        let mut speller = Speller {
            gates: self.gate_set(),
            folds: self.folds().map(|(how, rule)| (how, known(rule))).collect(),
            directions,
            wires: &wires,
            reversals: kinds().map(|_| None).collect(),
            is_defined_reversed: kinds().map(|_| false).collect(),
            unfoldings: kinds().map(|_| None).collect(),
            scratch: Vec::new(),
            trail: Trail {
                due: Vec::new(),
                numbered: circuit.size() as u32,
                record,
            },
            released: Vec::new(),
        };
        for rule in self.header.unfoldings() {
            // A proof's library has only the lemmas that it uses, and its spelling needs no steps.
            let index = self.place_of(&rule).unwrap_or(RuleIx(u32::MAX));
            let (defined, kind) = (&rule.left[0], usize::from(rule.left[0].kind.0));
            speller.unfoldings[kind] = Some(Known::new(index, &rule));
            speller.is_defined_reversed[kind] = rule.right.iter().any(|gate| {
                gate.wires == [defined.wires[1], defined.wires[0]] && gate.arity() == 2
            });
        }
        for index in self.reversals().filter(|_| !directions.is_empty()) {
            let rule = &self.rules()[index.0 as usize];
            speller.reversals[usize::from(rule.left[0].kind.0)] = Some(Known::new(index, rule));
        }
        let pass = |needs| {
            let mut rules = Vec::from_iter(kinds().map(|_| Vec::new()));
            for rule in self.shortenings(needs).map(known) {
                rules[usize::from(rule.left[rule.left.len() - 1].0.0)].push(rule);
            }
            let waiting = vec![Vec::new(); wires.count() as usize];
            Pass { rules, waiting }
        };
        let mut passes = vec![pass(&NEEDS.spelling)];
        passes.extend(
            Some(self.second_pass())
                .filter(|it| !it.is_empty())
                .map(pass),
        );
        let dense = |wire| wires.dense(wire).expect("a wire with a gate has a number");
        let mut numbers = 0..;
        for slice in circuit.slices() {
            for gates in slice.chunks(BATCH_GATES) {
                let gates = (gates.iter().map(|it| it.map_wires(dense))).zip(&mut numbers);
                spelt.extend(speller.run(&mut passes, gates.collect(), false));
            }
            drain(&mut spelt);
        }
        spelt.extend(speller.run(&mut passes, Vec::new(), true));
        wires.widen(Circuit {
            wires: wires.count(),
            gates: spelt,
        })
    }

    /// For each kind of gate, the shortest rule or lemma that turns it round with one-qubit
    /// Clifford gates.
    pub fn reversals(&self) -> impl Iterator<Item = RuleIx> {
        let found = self
            .reversals
            .get_or_init(|| self.find_reversals().collect());
        found.iter().copied()
    }

    fn find_reversals(&self) -> impl Iterator<Item = RuleIx> {
        let is_clifford = move |gate: &Pattern| {
            gate.angle.as_constant().is_some_and(|turns| {
                let op = Op::new(gate.kind, Angle::from_turns(turns));
                NonClifford::of_op(&op, self.gate_set()) == NonClifford::default()
            })
        };
        let turns = move |rule: &Rule, kind: Kind| {
            let mut wide = rule.right.iter().filter(|gate| gate.arity() == 2);
            matches!((&rule.left[..], wide.next(), wide.next()), ([old], Some(new), None)
                if old.kind == kind && new.kind == kind && new.wires == [old.wires[1], old.wires[0]])
                && (!self.gate_set().has_angle(kind) || rule.left[0].angle.as_variable().is_some())
                && rule.right.iter().all(|gate| self.may_hold(gate.kind))
        };
        let adds_rotations = move |rule: &Rule| {
            (rule.right.iter()).any(|gate| gate.arity() == 1 && !is_clifford(gate))
        };
        let gates = self.gate_set();
        let kinds = gates.kinds().filter(|&it| gates.arity(it) == 2);
        kinds.filter_map(move |kind| {
            let rules = self.unfused_rules().iter().zip(0..);
            let fitting = rules.filter(|(rule, _)| turns(rule, kind) && !adds_rotations(rule));
            let (_, index) = fitting.min_by_key(|(rule, _)| rule.right.len())?;
            Some(RuleIx(index))
        })
    }

    /// The kinds of gate that the spelling cannot turn to the device's direction, or only at a cost.
    pub fn irreversible_kinds(&self) -> Vec<Kind> {
        let gates = self.gate_set();
        let cost = |side: &[Pattern]| {
            side.iter()
                .map(|it| gates.cost(it.kind).two_qubit)
                .sum::<i64>()
        };
        let turned_freely = |index: RuleIx| {
            let Rule { left, right, .. } = &self.rules()[index.0 as usize];
            (cost(right) <= cost(left)).then_some(left[0].kind)
        };
        let reversible = Vec::from_iter(self.reversals().filter_map(turned_freely));
        let mut kinds = Vec::from_iter(gates.kinds());
        kinds.retain(|&it| gates.arity(it) == 2 && !reversible.contains(&it));
        // A gate that is only defined is turned round once it is unfolded.
        if !kinds.iter().any(|&it| self.header.is_declared(it)) {
            kinds.clear();
        }
        kinds
    }

    /// A lowered circuit as a result would be written, with no steps.
    pub fn spelt<'a>(&self, circuit: &'a Circuit) -> Cow<'a, Circuit> {
        let unturned = &Directions::default();
        match self.is_lowered_for_search() {
            true => Cow::Owned(self.spell(circuit, unturned, |_, _| {})),
            false => Cow::Borrowed(circuit),
        }
    }

    /// The same, turned to `directions`. A lowered swap may go against those.
    pub fn written<'a>(&self, circuit: &'a Circuit, directions: &Directions) -> Cow<'a, Circuit> {
        match directions.first_against(circuit) {
            Some(_) => Cow::Owned(self.spell(circuit, directions, |_, _| {})),
            None => self.spelt(circuit),
        }
    }

    /// The same for a circuit that may be huge.
    pub fn written_in_slices(
        &self,
        circuit: SlicedCircuit,
        directions: &Directions,
    ) -> SlicedCircuit {
        let directions = match directions.first_against(&circuit) {
            Some(_) => directions,
            None if self.is_lowered_for_search() => &Directions::default(),
            None => return circuit,
        };
        if let Some(listed) = circuit.as_listed() {
            return self.spell(listed, directions, |_, _| {}).into();
        }
        let mut parts = Vec::new();
        let mut pack = |gates: &mut Vec<Gate>| {
            let (wires, gates) = (circuit.width(), std::mem::take(gates));
            parts.push(SlicedCircuit::packed(&Circuit { wires, gates }));
        };
        let mut rest = self.spell_into(Vec::new(), (&circuit, directions), |_, _| {}, &mut pack);
        pack(&mut rest.gates);
        SlicedCircuit::joined(parts)
    }

    /// The rules and lemmas that [`Library::spell`] may use. With fewer it would leave more gates.
    pub fn spelling_rules(&self) -> impl Iterator<Item = RuleIx> {
        let unfoldings = self.header.unfoldings();
        (unfoldings.filter_map(|rule| self.place_of(&rule)))
            .chain(self.shortenings(&NEEDS.spelling))
            .chain(self.shortenings(self.second_pass()))
            .chain(self.folds().map(|(_, rule)| rule))
    }

    /// The rules and lemmas that fold angles, each with the way in which those miss their range.
    fn folds(&self) -> impl Iterator<Item = (OutOfRange, RuleIx)> {
        let needs = [
            (OutOfRange::Negative, "negate_rzz"),
            (OutOfRange::Negative, "negate_rxx"),
            (OutOfRange::Obtuse, "shift_rzz"),
            (OutOfRange::Obtuse, "shift_rxx"),
        ];
        (needs.into_iter()).filter_map(|(how, name)| Some((how, self.need(name)?)))
    }

    /// The needs of the second pass, if there is one.
    fn second_pass(&self) -> &'static [usize] {
        let join = self.need("join_sx").or(self.need("join_rx"));
        join.map_or(&[], |_| &NEEDS.rx_spelling)
    }

    /// The rules and lemmas for `needs` that merge or move declared gates.
    fn shortenings(&self, needs: &[usize]) -> impl Iterator<Item = RuleIx> {
        let helps = (needs.iter()).filter_map(|&need| self.met_needs()[need]);
        helps.filter(|index| self.header.is_native(&self.rules()[index.0 as usize]))
    }

    /// The lemma that is `rule`, or else the listed rule.
    fn place_of(&self, rule: &Rule) -> Option<RuleIx> {
        let listed = self.listed_rules().len();
        let place = |rules: &[Rule]| rules.iter().position(|other| other == rule);
        let lemma = place(&self.rules()[listed..]).map(|place| listed + place);
        Some(RuleIx(lemma.or_else(|| place(self.listed_rules()))? as u32))
    }
}

impl<F: FnMut(Step, u32)> Speller<'_, F> {
    /// Takes `gates` through each pass, and gives those that wait no longer. After the last, none does.
    fn run(
        &mut self,
        passes: &mut [Pass],
        mut gates: Vec<Numbered>,
        is_last: bool,
    ) -> impl Iterator<Item = Gate> {
        for pass in passes {
            for gate in gates.drain(..) {
                self.take(pass, gate);
                while let Some(made) = self.trail.due.pop() {
                    self.take(pass, made);
                }
            }
            if is_last {
                self.released.extend(pass.waiting.drain(..).flatten());
            }
            std::mem::swap(&mut gates, &mut self.released);
        }
        gates.into_iter().map(|(gate, _)| gate)
    }

    fn is_movable(&mut self, angle: &Angle) -> bool {
        angle.as_turns().is_some() || {
            self.scratch.clear();
            angle.encode(&mut self.scratch);
            self.scratch.len() <= MAX_MOVED_ANGLE_BYTES
        }
    }

    /// Whether a two-qubit gate, once it is spelt, has a direction that the device may lack. On a pair that lacks
    /// both it is left, or it would be turned for ever.
    fn would_go_against(&self, gate: &Gate) -> bool {
        let [a, b] = gate.wires.map(|wire| self.wires.original(wire));
        let (forth, back) = (self.directions.lacks([a, b]), self.directions.lacks([b, a]));
        match self.is_defined_reversed[usize::from(gate.op.kind.0)] {
            true => back && !forth,
            false => forth && !back,
        }
    }

    fn take(&mut self, pass: &mut Pass, taken: Numbered) {
        if let Some(Some(reversal)) = self.reversals.get(usize::from(taken.0.op.kind.0))
            && self.would_go_against(&taken.0)
            && self.trail.apply(reversal, &[], &taken)
        {
            return;
        }
        let (gate, kind) = (&taken.0, usize::from(taken.0.op.kind.0));
        if let Some(Some(unfolding)) = self.unfoldings.get(kind) {
            let is_unfolded = self.trail.apply(unfolding, &[], &taken);
            return assert!(is_unfolded, "a definition fits its gate");
        }
        if let Some(miss) = self.gates.out_of_range(&gate.op)
            && (self.folds.iter())
                .any(|(how, rule)| *how == miss && self.trail.apply(rule, &[], &taken))
        {
            return;
        }
        let is_movable = self.is_movable(&gate.op.angle);
        let rules = pass.rules.get(kind).filter(|_| is_movable);
        for rule in rules.into_iter().flatten() {
            let word = &mut pass.waiting[gate.wires[rule.port] as usize];
            if let Some(first) = (word.len() + 1).checked_sub(rule.left.len())
                && self.trail.apply(rule, &word[first..], &taken)
            {
                return word.truncate(first);
            }
        }
        if is_movable && gate.op.kind.is_gate() && gate.arity() == 1 {
            let word = &mut pass.waiting[gate.wires[0] as usize];
            word.push(taken);
            if word.len() > MAX_WAITING {
                self.released.push(word.remove(0));
            }
        } else {
            for &wire in gate.wires() {
                self.released.append(&mut pass.waiting[wire as usize]);
            }
            self.released.push(taken);
        }
    }
}

/// Whether `angle` is an odd multiple of π/4.
fn is_t(angle: &Angle) -> bool {
    angle.as_turns().is_some_and(|it| it.trailing_zeros() == 61)
}

impl<F: FnMut(Step, u32)> Trail<F> {
    /// Applies `rule` to a word and the gate after it. False if a kind or an angle does not fit, if a merged
    /// angle would pass its limits, or if it would make a T gate out of other rotations.
    #[inline]
    fn apply(&mut self, rule: &Known, word: &[Numbered], last: &Numbered) -> bool {
        let at = |place: usize| word.get(place).unwrap_or(last);
        let fits = |(place, &(kind, turns)): (usize, &(Kind, Option<u64>))| {
            let op = &at(place).0.op;
            op.kind == kind && (turns.is_none() || op.angle.as_turns() == turns)
        };
        if !rule.left.iter().enumerate().all(fits) {
            return false;
        }
        let (due, first) = (self.due.len(), self.numbered);
        for (place, made) in rule.right.iter().enumerate().rev() {
            let mut angle = Angle::from_turns(made.turns);
            for &(place, times) in &made.terms {
                angle = &angle + &at(place).0.op.angle.times(times);
            }
            // A gate that is only defined cannot stay, whatever its angle.
            let is_exempt = rule.left.len() == 1 || made.turns == 0 && made.terms.len() == 1;
            let has_t = |&(place, _): &(usize, i64)| is_t(&at(place).0.op.angle);
            let terms = made.terms.iter().map(|&(place, _)| &at(place).0.op.angle);
            if !is_exempt && (!angle.is_within_limits() || angle.is_a_large_sum_of(terms))
                || made.terms.len() > 1 && is_t(&angle) && !made.terms.iter().any(has_t)
            {
                self.due.truncate(due);
                return false;
            }
            let wire = |port: Option<usize>| port.map_or(NO_WIRE, |port| last.0.wires[port]);
            let gate = Gate::two(
                Op::new(made.kind, angle),
                wire(made.ports[0]),
                wire(made.ports[1]),
            );
            self.due.push((gate, first + place as u32));
        }
        let (rule, anchor, made) = (rule.index, at(0).1, rule.right.len());
        (self.record)(Step { rule, anchor }, first);
        self.numbered += made as u32;
        true
    }
}

#[cfg(test)]
mod tests {
    use regraft_qasm::read_qasm;

    use super::*;

    #[test]
    fn a_defined_gate_is_spelt_even_if_no_lemma_repeats_its_definition() {
        let listed = Library::named("rz-sx-x-cz").unwrap();
        let library = listed
            .with_appendix("lemmas 1\ninputs h x rz cx\n")
            .unwrap();
        let source = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; h q[0]; cx q[0],q[1];";
        let lowered = read_qasm(source, library.gate_set()).unwrap().circuit;
        let declared = read_qasm(source, library.result_gates()).unwrap().circuit;
        let cost = |circuit: &Circuit| library.gate_set().cost_of(circuit);
        assert_eq!(cost(&library.spelt(&lowered)), cost(&declared));
    }
}
