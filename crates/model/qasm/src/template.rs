//! What one gate call lowers to.

use regraft_circuit::limits::{LONG_ANGLE_BYTES, MAX_GATES, MAX_TERMS};
use regraft_circuit::real::{Rational, Real, RealError};
use regraft_circuit::{Angle, Gate, Kind, NO_WIRE, Op};

use crate::basis::Basis;
use crate::definition::Call;
use crate::dialect::Dialect;
use crate::kept_gates::KeptGates;
use crate::limits::{MAX_CALLS_IN_GATE, MAX_PHASES};

#[derive(Debug, thiserror::Error)]
pub(crate) enum LowerError {
    #[error("`{0}` expands to more than the limit of {MAX_CALLS_IN_GATE} gate calls")]
    TooManyCalls(String),
    #[error("the circuit is over the limit of {0} gates")]
    TooManyGates(usize),
    #[error("there is no memory for more gates")]
    NoRoom,
    #[error("once lowered, an angle is over the limit of 1e300, or of {MAX_TERMS} terms")]
    TooLargeAngle,
    #[error("the file is over the limit of {MAX_PHASES} kept statements on no qubit")]
    TooManyPhases,
    #[error(
        "once lowered, the long angles are over the limit of 32 MiB plus 16 times the file's size"
    )]
    TooManyLongAngles,
    #[error(transparent)]
    Real(#[from] RealError),
}

/// What one call lowers to, on wires that are positions among the qubits of the call.
#[derive(Debug, Clone)]
pub(crate) struct Template {
    pub gates: Vec<Gate>,
    /// What cannot be lowered, each with the number of gates before it.
    pub fences: Vec<(usize, Call)>,
    fence_wires: usize,
    /// What the angles count towards [their limit](super::limits::max_long_angle_bytes), and that limit.
    pub long_angle_bytes: usize,
    pub most_long_angle_bytes: usize,
    /// For how many gates and fences there is memory.
    pub room: usize,
    /// The φ for which the call is e^{iφ} times the template, if that is being tracked.
    pub phase: Option<Real>,
    /// That of the file which makes the call.
    pub dialect: Dialect,
    /// Whether a call such as `rzz` also stands as a fence before and after its gates.
    pub marks_natives: bool,
    pub kept_gates: KeptGates,
    /// Whether a call is lowered even with a huge angle, as up to 0.4.0.
    pub opens_huge_calls: bool,
    /// Whether it has such a call, lowered or not.
    pub has_a_huge_call: bool,
    /// The huge angles that the file itself has written in it, if they are lowered.
    pub huge_arguments: Vec<Angle>,
}

/// Checks that the text of an angle which lowering has made can be read.
fn check_limits(angle: &Real) -> Result<(), LowerError> {
    if !angle.fits() {
        return Err(RealError::TooManyBits.into());
    }
    match angle.is_finite() && angle.terms().len() <= MAX_TERMS {
        true => Ok(()),
        false => Err(LowerError::TooLargeAngle),
    }
}

impl Template {
    pub fn new(tracks_phase: bool) -> Template {
        Template {
            gates: Vec::new(),
            fences: Vec::new(),
            fence_wires: 0,
            long_angle_bytes: 0,
            most_long_angle_bytes: usize::MAX,
            room: usize::MAX,
            phase: tracks_phase.then(Real::default),
            dialect: Dialect::Standard,
            marks_natives: false,
            kept_gates: KeptGates::default(),
            opens_huge_calls: false,
            has_a_huge_call: false,
            huge_arguments: Vec::new(),
        }
    }

    pub fn clear(&mut self) {
        self.gates.clear();
        self.fences.clear();
        self.huge_arguments.clear();
        self.has_a_huge_call = false;
        (self.fence_wires, self.long_angle_bytes) = (0, 0);
        self.phase = self.phase.take().map(|_| Real::default());
    }

    fn check_room(&self) -> Result<(), LowerError> {
        match self.gates.len() + self.fences.len() > self.room {
            true => Err(LowerError::NoRoom),
            false => Ok(()),
        }
    }

    pub fn push_fence(&mut self, call: Call) -> Result<(), LowerError> {
        call.arguments.iter().try_for_each(check_limits)?;
        (call.arguments.iter()).try_for_each(|angle| self.count_angle(angle.heap_bytes()))?;
        self.fence_wires += call.qubits.len();
        if self.fence_wires > MAX_GATES {
            return Err(LowerError::TooManyGates(MAX_GATES));
        }
        self.check_room()?;
        self.fences.push((self.gates.len(), call));
        Ok(())
    }

    pub fn push_native(
        &mut self,
        gate_set: &Basis,
        kind: Kind,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        if self.gates.len() >= MAX_GATES {
            return Err(LowerError::TooManyGates(MAX_GATES));
        }
        self.check_room()?;
        let angle = arguments
            .first()
            .map_or(Angle::ZERO, |angle| Angle::new(0, angle.clone()));
        if !angle.is_within_limits() {
            check_limits(&angle.to_real())?;
        }
        self.count_angle(angle.heap_bytes())?;
        let second = wires.get(1).copied().unwrap_or(NO_WIRE);
        self.gates
            .push(Gate::two(Op::new(kind, angle), wires[0], second));
        match gate_set.is_rotation(kind) {
            true => self.add_rotation_phase(&arguments[0]),
            false => Ok(()),
        }
    }

    fn count_angle(&mut self, bytes: usize) -> Result<(), LowerError> {
        self.long_angle_bytes += bytes.saturating_sub(LONG_ANGLE_BYTES);
        match self.long_angle_bytes <= self.most_long_angle_bytes {
            true => Ok(()),
            false => Err(LowerError::TooManyLongAngles),
        }
    }

    pub fn add_rotation_phase(&mut self, angle: &Real) -> Result<(), LowerError> {
        self.add_phase(|| Ok(angle.scaled(&Rational::scaled(-1, -1, 0))))
    }

    pub fn add_phase(
        &mut self,
        more: impl FnOnce() -> Result<Real, RealError>,
    ) -> Result<(), LowerError> {
        if let Some(phase) = &mut self.phase {
            *phase = &*phase + &more()?;
        }
        Ok(())
    }

    pub fn drop_zero_rotations(&mut self, gate_set: &Basis) {
        let matters = |gate: &Gate| !(gate.op.angle.is_zero() && gate_set.has_angle(gate.op.kind));
        let (mut seen, mut kept) = (0, 0);
        for (before, _) in &mut self.fences {
            kept += self.gates[seen..*before]
                .iter()
                .filter(|gate| matters(gate))
                .count();
            seen = std::mem::replace(before, kept);
        }
        self.gates.retain(matters);
    }
}
