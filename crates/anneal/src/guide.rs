//! Draws a walk towards the circuit that a scout has found.
//!
//! Carried back to the start of the window through the gates that only permute Pauli operators, the
//! axis of any port becomes a product of such operators. That product is the same in every circuit
//! that a walk can reach, so the two operators of a link are a *mark* by which it is known in any
//! of them. A guide lowers the energy of links that bear the marks of the scout's circuit.

use std::hash::BuildHasher;

use arrayvec::ArrayVec;
use regraft_circuit::Kind;
use regraft_rules::{Axis, MAX_GATES, MAX_WIRES, Pattern, Role};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::annealer::knob;
use crate::kinds::Energy;
use crate::matcher::Matcher;
use crate::moves::{MAX_LEFT, Move};
use crate::order::Cut;
use crate::window::{PortIx, RunIx, Slot, TAKEN, Window};

/// A hash of a product of Pauli operators. The hash of a product is the xor of its factors' hashes.
pub(crate) type Operator = u64;

/// The operators of a link, the lesser first.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Mark([Operator; 2]);

impl Mark {
    pub fn new([a, b]: [Operator; 2]) -> Self {
        Self([a.min(b), a.max(b)])
    }
}

/// The operator of each axis at one place on a wire.
#[derive(Clone, Copy)]
pub(crate) struct Operators([Operator; 4]);

impl Operators {
    /// Operators that are unrelated to all others: those at the start of a wire.
    pub fn at_start(wire: u16) -> Self {
        Self::fresh(wire.into())
    }

    /// Likewise after a port that keeps no axis.
    pub fn after_wall(port: PortIx) -> Self {
        Self::fresh(1 << 16 | u32::from(port))
    }

    /// The operators that give these to two different axes.
    #[inline]
    pub fn with([(a, first), (b, second)]: [(Axis, Operator); 2]) -> Self {
        let mut all = [0, first ^ second, first ^ second, first ^ second];
        (all[usize::from(a & 3)], all[usize::from(b & 3)]) = (first, second);
        Self(all)
    }

    fn fresh(place: u32) -> Self {
        let [z, x] = [1_u8, 2].map(|axis| {
            fastrand::Rng::with_seed(FxBuildHasher.hash_one((place, axis))).u64(..)
        });
        Self([0, z, x, z ^ x])
    }

    #[inline]
    pub fn of(&self, axis: Axis) -> Operator {
        self.0[usize::from(axis & 3)]
    }

    /// Passes a port that keeps `axis` and multiplies the other two by `factor`.
    #[inline]
    pub fn pass(&mut self, axis: Axis, factor: Operator) {
        for other in (1..4).filter(|&other| other != usize::from(axis)) {
            self.0[other] ^= factor;
        }
    }
}

/// What a move would do to a guided window.
#[derive(Default)]
pub(crate) struct Outcome {
    pub lost: ArrayVec<Mark, MAX_LEFT>,
    pub won: ArrayVec<Mark, MAX_GATES>,
    /// For each gate made, its operators and whether it counts as a quarter turn.
    pub made: ArrayVec<([Operator; 2], bool), MAX_GATES>,
}

impl Outcome {
    #[inline]
    pub fn win(&mut self, mark: Mark) {
        match self.lost.iter().position(|&lost| lost == mark) {
            Some(kept) => _ = self.lost.swap_remove(kept),
            None => self.won.push(mark),
        }
    }
}

/// The marks that a walk is drawn to.
pub(crate) struct Guide {
    /// For each mark of the scout's circuit, how many more links bear it there than in the window.
    wanted: FxHashMap<Mark, i32>,
    known: rustc_hash::FxHashSet<Operator>,
    reward: Energy,
    part: Energy,
    reach: Energy,
    odds: u64,
}

impl Guide {
    /// A guide from a circuit with the marks `from` to one with the marks `to`.
    pub fn new(from: &[Mark], to: &[Mark]) -> Self {
        let mut wanted = FxHashMap::default();
        let known = to.iter().flat_map(|mark| mark.0).collect();
        for &mark in to {
            *wanted.entry(mark).or_default() += 1;
        }
        for mark in from {
            wanted.entry(*mark).and_modify(|count| *count -= 1);
        }
        Self { wanted, known, reward: knob("RW", 700.0) as Energy, part: knob("PART", 0.0) as Energy, reach: knob("REACH", 1000.0) as Energy, odds: (knob("ODDS", 0.25) * 256.0) as u64 }
    }

    pub fn missing(&self) -> i32 {
        self.wanted.values().map(|&count| count.max(0)).sum()
    }

    /// How far above its allowance a try looks for moves, from some random bits.
    #[inline]
    pub fn reach(&self, bits: u64) -> Energy {
        if bits % 256 < self.odds { self.reach } else { 0 }
    }

    /// What the guide adds to the rise of a move.
    pub fn rise(&self, outcome: &Outcome) -> Energy {
        let wanted = |mark| self.wanted.get(mark).copied();
        let lost = outcome.lost.iter().filter(|mark| wanted(mark).is_some_and(|count| count >= 0));
        let won = outcome.won.iter().filter(|mark| wanted(mark).is_some_and(|count| count > 0));
        let strange = |marks: &[Mark]| if self.part == 0 { 0 } else { marks.iter().flat_map(|mark| mark.0).filter(|o| !self.known.contains(o)).count() as Energy };
        self.reward * (lost.count() as Energy - won.count() as Energy) + self.part * (strange(&outcome.won) - strange(&outcome.lost))
    }

    /// Notes that a move has been made.
    pub fn follow(&mut self, outcome: &Outcome) {
        for (marks, change) in [(&outcome.lost[..], 1), (&outcome.won[..], -1)] {
            for mark in marks {
                if let Some(count) = self.wanted.get_mut(mark) {
                    *count += change;
                }
            }
        }
    }
}

/// Whether a rotation by so many turns only permutes the axes, and if so whether it exchanges two.
#[inline]
pub(crate) fn quarters(turns: u64) -> Option<bool> {
    (turns << 2 == 0).then_some(turns << 1 != 0)
}

/// Passes one gate on `wires`, and returns its operators.
#[inline]
pub(crate) fn pass(wires: &mut [Operators], at: [usize; 2], axes: [Axis; 2], is_quarter: bool) -> [Operator; 2] {
    let own = wires[at[0]].of(axes[0]);
    if axes[1] == 0 {
        wires[at[0]].pass(axes[0], own * Operator::from(is_quarter));
        return [own, 0];
    }
    let other = wires[at[1]].of(axes[1]);
    wires[at[0]].pass(axes[0], other);
    wires[at[1]].pass(axes[1], own);
    [own, other]
}

impl Window {
    /// The live gates, in time order.
    pub fn in_order(&self) -> Vec<Slot> {
        let is_live = |&slot: &Slot| self.ports[2 * slot].code != TAKEN;
        let mut slots: Vec<Slot> = (1..=self.slots.highest).filter(is_live).collect();
        slots.sort_by_key(|&slot| self.gates[slot].label);
        slots
    }

    pub fn marks(&self, matcher: &Matcher) -> Vec<Mark> {
        self.in_order().into_iter().filter_map(|slot| self.mark_of(matcher, slot)).collect()
    }

    pub fn find_operators(&mut self, matcher: &Matcher) {
        let mut wires: Vec<_> = (0..=self.wires).map(Operators::at_start).collect();
        for slot in self.in_order() {
            let (gate, ports) = (&mut self.gates[slot], [2 * slot, 2 * slot + 1]);
            let facts = &matcher.kinds[Kind(gate.kind)];
            let at = ports.map(|port| usize::from(self.ports[port].wire));
            if facts.role.is_none() {
                [wires[at[0]], wires[at[1]]] = ports.map(Operators::after_wall);
                continue;
            }
            gate.is_quarter = matches!(facts.role, Some(Role::Quarter(_))) || quarters(gate.angle) == Some(true);
            [self.operators[ports[0]], self.operators[ports[1]]] = pass(&mut wires, at, facts.axes, gate.is_quarter);
        }
    }

    #[inline]
    pub fn mark_of(&self, matcher: &Matcher, slot: Slot) -> Option<Mark> {
        let is_link = matcher.kinds[Kind(self.gates[slot].kind)].axes[1] != 0;
        is_link.then(|| Mark::new([0, 1].map(|port| self.operators[2 * slot + port])))
    }

    /// Works out what `found` would do to the gates of the ports `matched`.
    pub fn foresee(&self, matcher: &Matcher, found: &Move, matched: &[PortIx], cuts: &[Cut], outcome: &mut Outcome) {
        let marks = matched.iter().filter_map(|&port| self.mark_of(matcher, port / 2));
        outcome.lost.extend(marks);
        let mut wires: ArrayVec<_, MAX_WIRES> = cuts.iter().map(|cut| self.operators_before(matcher, cut)).collect();
        let variables = found.binders.map(|place| u64::from(self.gates[matched[usize::from(place)] / 2].is_quarter) << 62);
        for Pattern { kind, wires: at, angle } in &found.right {
            let facts = &matcher.kinds[*kind];
            let is_quarter = match facts.role {
                Some(Role::Rotation(_)) => angle.eval_turns(&variables) >> 62 & 1 == 1,
                role => matches!(role, Some(Role::Quarter(_))),
            };
            let operators = pass(&mut wires, at.map(usize::from), facts.axes, is_quarter);
            outcome.made.push((operators, is_quarter));
            if facts.axes[1] != 0 {
outcome.win(Mark::new(operators));            }
        }
    }

    /// Gives the gates that a move has made their operators, if it was guided.
    #[inline]
    pub fn note_outcome(&mut self, made: &[Slot], outcome: &Outcome) {
        for (&slot, &(operators, is_quarter)) in made.iter().zip(&outcome.made) {
            [self.operators[2 * slot], self.operators[2 * slot + 1]] = operators;
            self.gates[slot].is_quarter = is_quarter;
        }
    }

    /// The operators where a move begins on one wire. Two runs that keep different axes settle them.
    fn operators_before(&self, matcher: &Matcher, cut: &Cut) -> Operators {
        let axis_of = |port: PortIx| matcher.kinds[Kind(self.gates[port / 2].kind)].axes[usize::from(port % 2)];
        let head = self.runs[cut.runs[0]].head;
        let (axis, own) = (axis_of(head), self.operators[head]);
        let is_before = |&port: &PortIx| self.ports[port].code != TAKEN && cut.pivot.is_none_or(|pivot| self.gates[port / 2].label < pivot);
        let factor_of = |port: PortIx| self.operators[port ^ 1] ^ (own * Operator::from(self.gates[port / 2].is_quarter));
        let mut factor = self.members(cut.runs[0]).filter(is_before).fold(0, |all, port| all ^ factor_of(port));
        let mut run: RunIx = cut.runs[0];
        let mut operators = loop {
            run = self.runs[run].beside[0];
            let port = self.runs[run].head;
            match axis_of(port) {
                _ if port == 0 => break Operators::at_start(cut.wire),
                0 => break Operators::after_wall(port),
                same if same == axis => factor = self.members(run).fold(factor, |all, port| all ^ factor_of(port)),
other => break Operators::with([(axis, own), (other, self.operators[port])]),
            }
        };
        operators.pass(axis, factor);
        operators
    }
}
