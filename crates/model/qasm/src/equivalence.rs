//! Recognises a short definition as a standard gate, and finds the global phase between the two.
//!
//! The decision is exact. Both gates are lowered with their parameters left as symbols, and each basis
//! state goes through one and back through the other. An amplitude is a formal sum of terms n·e^{ia},
//! with n whole and a an exact angle. Equal sums are equal numbers for all values of the parameters.
//! Where that shows nothing, the answer is no, and the file's own definition stands.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_circuit::real::{Atom, Rational, Real};
use regraft_circuit::{Angle, Gate};

use crate::basis::Basis;
use crate::definition::Definition;
use crate::template::Template;

// These limits decide how a file is lowered, so proofs depend on them.
const MAX_QUBITS: usize = 3;
const MAX_CALLS: u64 = 300;
/// The constants of a definition must be multiples of π over this.
const GRID: i64 = 64;
/// Each parameter may add a multiple of itself over this to the phase.
const SLOPE_GRID: i64 = 4;
const MAX_TERMS: usize = 1 << 12;

const HALF_TURN: Angle = Angle::from_turns(1 << 63);
const EIGHTH_TURN: Angle = Angle::from_turns(1 << 61);

/// The φ, in terms of the parameters, for which a file's `candidate` is e^{iφ} times `standard`.
pub(crate) fn phase_over(candidate: &Arc<Definition>, standard: &Arc<Definition>) -> Option<Real> {
    if !is_comparable(candidate, standard) {
        return None;
    }
    let odd_half_turns = |position: u32| Real::pi_times(i64::from(2 * position + 1).into());
    let is_on_grid = |gate: &Gate| gate.op.angle.times(2 * GRID).is_zero();
    if !(lower(candidate, odd_half_turns)?.gates.iter()).all(is_on_grid) {
        return None;
    }
    let phase = any_phase_over(candidate, standard)?;
    let is_simple = |(atom, factor): &(Atom, Rational)| match atom {
        Atom::Pi => (factor * &Rational::from(2 * GRID)).is_whole(),
        Atom::Parameter(_) => (factor * &Rational::from(SLOPE_GRID)).is_whole(),
        Atom::Symbol(_) | Atom::Formula(_) => false,
    };
    (phase.rational_part().is_zero() && phase.terms().iter().all(is_simple)).then_some(phase)
}

/// The same for a library's definition, whose angles may be as fine as those of its rules.
pub(crate) fn any_phase_over(
    candidate: &Arc<Definition>,
    standard: &Arc<Definition>,
) -> Option<Real> {
    if !is_comparable(candidate, standard) {
        return None;
    }
    let symbol = |position| Atom::Parameter(position).into();
    let (ours, theirs) = (lower(candidate, symbol)?, lower(standard, symbol)?);
    let between = phase_between(&Basis::nam(), candidate.qubits, &ours.gates, &theirs.gates)?;
    Some(&(&between.to_real() + &ours.phase?) + &theirs.phase?.negated())
}

fn is_comparable(candidate: &Definition, standard: &Definition) -> bool {
    (candidate.parameters, candidate.qubits) == (standard.parameters, standard.qubits)
        && candidate.qubits <= MAX_QUBITS
        && candidate.calls <= MAX_CALLS
}

/// `gate` in `h`, `x`, `rz` and `cx`, with `argument` for each parameter.
fn lower(gate: &Arc<Definition>, argument: impl Fn(u32) -> Real) -> Option<Template> {
    let arguments: Vec<Real> = (0..gate.parameters as u32).map(argument).collect();
    let mut template = Template::new(true);
    template.fill(&Basis::nam(), gate, &arguments).ok()?;
    template.fences.is_empty().then_some(template)
}

/// The φ for which the gates `ours` are e^{iφ} times `theirs`, if there is one.
fn phase_between(gate_set: &Basis, qubits: usize, ours: &[Gate], theirs: &[Gate]) -> Option<Angle> {
    let column_phase = |basis: u32| {
        let mut state = State::basis(basis);
        let forward = ours.iter().map(|gate| (gate, 1));
        for (gate, sign) in forward.chain(theirs.iter().rev().map(|gate| (gate, -1))) {
            state = state.after(gate_set.name(gate.op.kind), gate, sign)?;
        }
        state.phase_on(basis)
    };
    let phase = column_phase(0)?;
    (1..1 << qubits)
        .all(|basis| column_phase(basis).as_ref() == Some(&phase))
        .then_some(phase)
}

/// A state vector, up to a positive factor: the weight of each e^{ia} on each basis state.
#[derive(Default)]
struct State(BTreeMap<(u32, Angle), i64>);

impl State {
    fn basis(basis: u32) -> State {
        let mut state = State::default();
        state.add(basis, Angle::ZERO, 1);
        state
    }

    /// Of two angles half a turn apart, only the lesser is kept, with the sign in its weight.
    fn add(&mut self, basis: u32, angle: Angle, weight: i64) {
        let opposite = &angle + &HALF_TURN;
        let (angle, weight) = (angle, weight).min((opposite, -weight));
        *self.0.entry((basis, angle)).or_default() += weight;
    }

    /// The sum of what `image` makes of each term. `None` if that outgrows the limits.
    fn map(&self, image: impl Fn(&mut State, u32, Angle, i64)) -> Option<State> {
        let mut next = State::default();
        for ((basis, angle), &weight) in &self.0 {
            image(&mut next, *basis, angle.clone(), weight);
        }
        next.0.retain(|_, weight| *weight != 0);
        let twos = next
            .0
            .values()
            .map(|weight| weight.trailing_zeros())
            .min()?;
        next.0.values_mut().for_each(|weight| *weight >>= twos);
        // A gate adds two weights together at the most.
        let fits = next.0.values().all(|weight| weight.abs() < i64::MAX / 2);
        (fits && next.0.len() <= MAX_TERMS).then_some(next)
    }

    /// The state after `gate`, which is called `name`, or after its inverse if `sign` is -1.
    fn after(&self, name: &str, gate: &Gate, sign: i64) -> Option<State> {
        let bit = 1 << gate.wires[0];
        let turn = gate.op.angle.times(sign);
        self.map(
            |next, basis, angle, weight| match (name, basis & bit != 0) {
                ("h", is_set) => {
                    next.add(basis & !bit, angle.clone(), weight);
                    next.add(basis | bit, angle, if is_set { -weight } else { weight });
                }
                ("x", _) => next.add(basis ^ bit, angle, weight),
                ("rz", true) => next.add(basis, &angle + &turn, weight),
                ("cx", true) => next.add(basis ^ 1 << gate.wires[1], angle, weight),
                ("rz" | "cx", false) => next.add(basis, angle, weight),
                _ => unreachable!("the gate set has only these four"),
            },
        )
    }

    /// The φ for which the state is e^{iφ} on `basis` alone, if there is one.
    fn phase_on(&self, basis: u32) -> Option<Angle> {
        let single = |state: &State| match Vec::from_iter(&state.0)[..] {
            [((on, angle), &weight)] if *on == basis && weight > 0 => Some(angle.clone()),
            [((on, angle), _)] if *on == basis => Some(angle + &HALF_TURN),
            _ => None,
        };
        // The positive factor may be √2, which is two terms: e^{iπ/4} + e^{-iπ/4}.
        single(self).or_else(|| {
            single(&self.map(|next, basis, angle, weight| {
                next.add(basis, &angle + &EIGHTH_TURN, weight);
                next.add(basis, &angle - &EIGHTH_TURN, weight);
            })?)
        })
    }
}
