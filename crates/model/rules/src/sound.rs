//! Decides exactly whether two small circuits are equal for all values of their variables.
//!
//! An amplitude is a sum of terms `n * exp(i * (c + k.v))`, with `n` and `k` whole, `v` the
//! variables and `c` a dyadic multiple of pi in `[0, pi)`. Distinct terms of this form are linearly
//! independent over the rationals, so two amplitudes are equal just when their terms are. We push
//! each basis state through one circuit and back through the other, and must get it back times one
//! and the same term. No floating point, tolerance or sampling is involved.

use crate::expr::PI;
use crate::meaning::{Action, Meaning, mask};
use crate::{AngleExpr, MAX_VARIABLES, Pattern, Phase};

/// The most terms that one state may have.
const MAX_TERMS: usize = 1 << 14;

const EIGHTH: AngleExpr = AngleExpr::from_turns(PI / 4);

/// The room for one variable's multiple. No two sides within the limits can fill it.
const DIGIT_BITS: u32 = i16::BITS;
const _: () = assert!(DIGIT_BITS as usize * MAX_VARIABLES <= i128::BITS as usize);

/// Why two circuits were not shown equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    /// They differ for some values of the variables.
    #[error("is false: its two sides differ by more than a global phase")]
    Differ,
    /// The check outgrew its limit.
    #[error("is too intricate to check: the limit is {MAX_TERMS} terms in a state")]
    TooIntricate,
}

/// `exp(i * (turns + multiples . variables))` on one basis state.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Monomial {
    basis: usize,
    /// The multiple of variable `v`, times `2^(v * DIGIT_BITS)`, summed: one addition adds them all.
    multiples: i128,
    /// Below pi: a half turn goes into the sign of the weight.
    turns: u64,
}

#[derive(Clone, Copy)]
struct Term {
    monomial: Monomial,
    weight: i64,
}

/// What multiplies a term by `exp(i * sign * angle)`.
fn rotation(angle: &AngleExpr, sign: i8) -> impl Fn(&mut Term) + use<> {
    let digits = angle.coefficients.iter().rev();
    let multiples =
        digits.fold(0, |sum, &digit| (sum << DIGIT_BITS) + i128::from(digit)) * i128::from(sign);
    let constant = angle.constant.wrapping_mul(sign as u64);
    move |term| {
        let turns = term.monomial.turns.wrapping_add(constant);
        term.monomial.turns = turns % PI;
        term.monomial.multiples += multiples;
        if turns >= PI {
            term.weight = -term.weight;
        }
    }
}

/// A state vector, scaled by sqrt(2) for each action so far that splits a basis state.
#[derive(Default)]
struct State {
    terms: Vec<Term>,
    scalings: usize,
    /// The terms that all actions so far have met.
    work: u64,
}

impl State {
    fn reset(&mut self, basis: usize) {
        let monomial = Monomial {
            basis,
            multiples: 0,
            turns: 0,
        };
        self.terms.clear();
        self.terms.push(Term {
            monomial,
            weight: 1,
        });
        self.scalings = 0;
    }

    /// Becomes what `side` makes of a basis state.
    fn run(&mut self, basis: usize, (gates, meanings): Side) -> Result<(), Unsound> {
        self.reset(basis);
        for gate in gates {
            for &action in meanings[usize::from(gate.kind.0)].actions {
                self.apply(action, gate, 1)?;
            }
        }
        Ok(())
    }

    /// Applies `action` of `gate` if `sign` is 1, and its inverse if it is -1.
    fn apply(&mut self, action: Action, gate: &Pattern, sign: i8) -> Result<(), Unsound> {
        self.work += self.terms.len() as u64;
        let bit = |port: usize| mask(&[port], gate.wires);
        match action {
            Action::Hadamard(port) => return self.hadamard(bit(port)),
            Action::RootOfFlip(port) => return self.root_of_flip(bit(port), sign),
            Action::Flip(port) => self.where_set(0, |term| term.monomial.basis ^= bit(port)),
            Action::ControlledFlip(control, target) => {
                self.where_set(bit(control), |term| term.monomial.basis ^= bit(target));
            }
            Action::Phase(ports, amount) => {
                self.where_set(mask(ports, gate.wires), rotation(&amount.of(gate), sign));
            }
        }
        Ok(())
    }

    fn where_set(&mut self, bits: usize, change: impl FnMut(&mut Term)) {
        self.terms
            .iter_mut()
            .filter(|term| term.monomial.basis & bits == bits)
            .for_each(change);
    }

    fn hadamard(&mut self, bit: usize) -> Result<(), Unsound> {
        self.scalings += 1;
        self.branch(|stays, other| {
            other.monomial.basis ^= bit;
            if stays.monomial.basis & bit != 0 {
                stays.weight = -stays.weight;
            }
        })
    }

    fn root_of_flip(&mut self, bit: usize, sign: i8) -> Result<(), Unsound> {
        self.scalings += 1;
        let [forward, back] = [sign, -sign].map(|sign| rotation(&EIGHTH, sign));
        self.branch(|stays, other| {
            other.monomial.basis ^= bit;
            forward(stays);
            back(other);
        })
    }

    /// Turns each term into two, which `split` adjusts, and collects like terms.
    fn branch(&mut self, split: impl Fn(&mut Term, &mut Term)) -> Result<(), Unsound> {
        let count = self.terms.len();
        if count > MAX_TERMS {
            return Err(Unsound::TooIntricate);
        }
        self.terms.extend_from_within(..);
        let (first, second) = self.terms.split_at_mut(count);
        first
            .iter_mut()
            .zip(second)
            .for_each(|(one, other)| split(one, other));
        self.terms.sort_unstable_by_key(|term| term.monomial);
        self.terms.dedup_by(|later, kept| {
            let alike = later.monomial == kept.monomial;
            kept.weight += if alike { later.weight } else { 0 };
            alike
        });
        self.terms.retain(|term| term.weight != 0);
        // The next branch adds at most two weights together.
        let fits = self
            .terms
            .iter()
            .all(|term| term.weight.abs() < i64::MAX / 2);
        if fits {
            Ok(())
        } else {
            Err(Unsound::TooIntricate)
        }
    }

    /// The phase `p`, if the state is `exp(i * p)` times this basis state.
    fn phase_on(&mut self, basis: usize) -> Result<Phase, Unsound> {
        if self.scalings % 2 == 1 {
            // sqrt(2) = exp(i * pi/4) + exp(-i * pi/4) makes the scale a whole number.
            self.branch(|one, other| {
                rotation(&EIGHTH, 1)(one);
                rotation(&EIGHTH, -1)(other);
            })?;
        }
        let [Term { monomial, weight }] = self.terms[..] else {
            return Err(Unsound::Differ);
        };
        if monomial.basis != basis {
            return Err(Unsound::Differ);
        }
        let mut phase = Phase {
            constant: monomial.turns + if weight < 0 { PI } else { 0 },
            ..Phase::default()
        };
        let mut rest = monomial.multiples;
        for coefficient in &mut phase.coefficients {
            *coefficient = rest as i16;
            rest = (rest - i128::from(*coefficient)) >> DIGIT_BITS;
        }
        Ok(phase)
    }
}

/// One side of an equation: its gates, and the meaning of each kind in it.
pub(crate) type Side<'a> = (&'a [Pattern], &'a [&'static Meaning]);

/// The phase `p` with `matrix(left) = exp(i * p) * matrix(right)`.
///
/// Each side may have [`MAX_GATES`](crate::MAX_GATES) gates on [`MAX_WIRES`](crate::MAX_WIRES).
pub(crate) fn phase_between(wires: u8, left: Side, right: Side) -> Result<Phase, Unsound> {
    phase_counting(wires, [left, right], &mut 0)
}

/// The same, and adds the terms that were worked on to `work`.
pub(crate) fn phase_counting(
    wires: u8,
    [left, right]: [Side; 2],
    work: &mut u64,
) -> Result<Phase, Unsound> {
    let mut state = State::default();
    // A rule that can be checked must stay so when it is read backwards.
    let phase = match phase_one_way(&mut state, 0..1 << wires, left, right) {
        Err(Unsound::TooIntricate) => {
            phase_one_way(&mut state, 0..1 << wires, right, left).map(|phase| Phase {
                constant: phase.constant.wrapping_neg(),
                coefficients: phase.coefficients.map(|times| -times),
            })
        }
        phase => phase,
    };
    *work += state.work;
    phase
}

/// The phase between two sides on just these basis `states`.
pub(crate) fn phase_from(states: &[usize], left: Side, right: Side) -> Result<Phase, Unsound> {
    phase_one_way(&mut State::default(), states.iter().copied(), left, right)
}

/// Whether `side` takes each of these basis `states` to a sum of some that are `wanted`.
pub(crate) fn leads_to(states: &[usize], side: Side, wanted: impl Fn(usize) -> bool) -> bool {
    let mut state = State::default();
    states.iter().all(|&basis| {
        state.run(basis, side).is_ok() && state.terms.iter().all(|it| wanted(it.monomial.basis))
    })
}

fn phase_one_way(
    state: &mut State,
    mut states: impl Iterator<Item = usize>,
    left: Side,
    right: Side,
) -> Result<Phase, Unsound> {
    let mut column_phase = |basis: usize| {
        state.run(basis, left)?;
        for gate in right.0.iter().rev() {
            for &action in right.1[usize::from(gate.kind.0)].actions.iter().rev() {
                state.apply(action, gate, -1)?;
            }
        }
        state.phase_on(basis)
    };
    let phase = column_phase(states.next().ok_or(Unsound::Differ)?)?;
    for basis in states {
        if column_phase(basis)? != phase {
            return Err(Unsound::Differ);
        }
    }
    Ok(phase)
}
