//! Recognises a short definition as a standard gate, and finds the global phase between the two.

use std::f64::consts::PI;
use std::sync::Arc;

use super::definition::Definition;
use super::lower::Template;
use crate::real::{Atom, Rational, Real};
use crate::simulate::{Complex64, phase_between};
use crate::{Angle, Circuit, GateSet};

const MAX_QUBITS: usize = 3;
const MAX_CALLS: u64 = 300;
/// The constants of a definition must be multiples of π over this. A simulation cannot see a tiny
/// rotation, so none may be there.
const GRID: u64 = 64;
/// Each parameter may add a multiple of itself over this to the phase.
const SLOPE_GRID: u64 = 4;

/// The φ, in terms of the parameters, for which `candidate` is e^{iφ} times `standard`.
pub(super) fn phase_over(candidate: &Arc<Definition>, standard: &Arc<Definition>) -> Option<Real> {
    let signature = |gate: &Definition| (gate.parameters, gate.qubits);
    if signature(candidate) != signature(standard)
        || candidate.qubits > MAX_QUBITS
        || candidate.calls > MAX_CALLS
    {
        return None;
    }
    let pair = Pair {
        candidate,
        standard,
        gate_set: GateSet::nam(),
    };
    if !pair.is_on_grid() {
        return None;
    }
    let phase = pair.fit_phase()?;
    let holds_at = |trial: i64| {
        let point =
            pair.point(|position| fraction((31 * position + 47) * (2 * trial - 3), 13).into());
        let error = pair.phase_at(&point)? - phase.substitute(&point).ok()?.approximate();
        (wrap(error).abs() < 1e-9).then_some(())
    };
    (0..4).try_for_each(holds_at)?;
    Some(phase)
}

struct Pair<'a> {
    candidate: &'a Arc<Definition>,
    standard: &'a Arc<Definition>,
    gate_set: GateSet,
}

impl Pair<'_> {
    fn point(&self, argument: impl Fn(i64) -> Real) -> Vec<Real> {
        (0..self.standard.parameters as i64).map(argument).collect()
    }

    fn lower(&self, gate: &Arc<Definition>, point: &[Real]) -> Option<(Circuit, f64)> {
        let mut template = Template::new(true);
        template.fill(&self.gate_set, gate, point).ok()?;
        let phase = template.phase?.approximate();
        let circuit = Circuit {
            wires: gate.qubits as u32,
            gates: template.gates,
        };
        template.fences.is_empty().then_some((circuit, phase))
    }

    fn is_on_grid(&self) -> bool {
        let point = self.point(|position| Real::pi_times((2 * position + 1).into()));
        let on_grid = |angle: &Angle| angle.times(2 * GRID as i64).is_zero();
        self.lower(self.candidate, &point)
            .is_some_and(|(circuit, _)| circuit.gates.iter().all(|gate| on_grid(&gate.op.angle)))
    }

    fn phase_at(&self, point: &[Real]) -> Option<f64> {
        let (ours, theirs) = (
            self.lower(self.candidate, point)?,
            self.lower(self.standard, point)?,
        );
        Some(phase_between(&self.gate_set, &ours.0, &theirs.0)? + ours.1 - theirs.1)
    }

    /// The phase as a linear function, from its values at zero and a small step along each axis.
    fn fit_phase(&self) -> Option<Real> {
        let nearest = |value: f64, grid: u64| fraction((value * grid as f64).round() as i64, grid);
        let origin = wrap(self.phase_at(&self.point(|_| Real::default()))?);
        let mut terms = vec![(Atom::Pi, nearest(origin / PI, 2 * GRID))];
        for axis in 0..self.standard.parameters as i64 {
            let step = self.point(|position| fraction((position == axis).into(), 8).into());
            let slope = wrap(self.phase_at(&step)? - origin) * 8.0;
            terms.push((Atom::Parameter(axis as u32), nearest(slope, SLOPE_GRID)));
        }
        Some(Real::from_parts(Rational::ZERO, terms))
    }
}

fn fraction(numerator: i64, denominator: u64) -> Rational {
    &Rational::from(numerator) * &Rational::from(denominator as i64).inverse()
}

fn wrap(radians: f64) -> f64 {
    Complex64::cis(radians).arg()
}
