//! Expands one gate call into library gates.

use std::sync::Arc;

use smallvec::SmallVec;

use super::definition::{Body, Call, Definition, Origin};
use super::dialect::Dialect;
use super::limits::{LONG_ANGLE_BYTES, MAX_CALLS_IN_GATE, MAX_GATES, MAX_PHASES, MAX_TERMS};
use super::modifier::Modified;
use super::outline;
use super::routes::{Route, as_eighths};
use super::vocabulary::is_native_entangler;
use crate::matrix::Shape;
use crate::real::{Rational, Real, RealError};
use crate::{Angle, Gate, GateSet, Kind, NO_WIRE, Op};

#[derive(Debug, thiserror::Error)]
pub(super) enum LowerError {
    #[error("`{0}` expands to more than the limit of {MAX_CALLS_IN_GATE} gate calls")]
    TooManyCalls(String),
    #[error("the circuit is over the limit of {MAX_GATES} gates")]
    TooManyGates,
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

pub(super) type Wires = SmallVec<[u32; 8]>;

/// What one call lowers to, on wires that are positions among the qubits of the call.
#[derive(Debug, Clone)]
pub(super) struct Template {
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
        }
    }

    /// Replaces the contents with the lowering of `gate` at `arguments`.
    pub fn fill(
        &mut self,
        gate_set: &GateSet,
        gate: &Arc<Definition>,
        arguments: &[Real],
    ) -> Result<(), LowerError> {
        if gate.calls > MAX_CALLS_IN_GATE {
            return Err(LowerError::TooManyCalls(gate.name.clone()));
        }
        self.gates.clear();
        self.fences.clear();
        (self.fence_wires, self.long_angle_bytes) = (0, 0);
        self.phase = self.phase.take().map(|_| Real::default());
        self.expand_written(
            gate_set,
            gate,
            arguments,
            &(0..gate.qubits as u32).collect::<Wires>(),
        )?;
        // A library gate stays as written, so that every circuit reads back as itself.
        if !gate_set.gives_outline
            && !matches!(
                gate_set
                    .routes()
                    .of(gate.synonym().unwrap_or(gate.resolved())),
                Some(Route::Native(_))
            )
        {
            self.drop_zero_rotations(gate_set);
        }
        Ok(())
    }

    /// Expands a call that the file itself has. It is kept if its readers differ on what it means.
    fn expand_written(
        &mut self,
        gate_set: &GateSet,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        if self.marks_natives && gate.qubits == 2 && is_native_entangler(&gate.name) {
            return self.expand_between_marks(gate_set, gate, arguments, wires);
        }
        match self.dialect.misreads(&gate.name) && matches!(gate.origin, Origin::Standard(_)) {
            true => self.keep(gate, arguments, wires),
            false => self.expand(gate_set, gate, arguments, wires),
        }
    }

    /// A call that has a fence inside gets no marks.
    fn expand_between_marks(
        &mut self,
        gate_set: &GateSet,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        let mark = self.fences.len();
        self.keep(gate, arguments, wires)?;
        self.marks_natives = false;
        let expanded = self.expand(gate_set, gate, arguments, wires);
        self.marks_natives = true;
        expanded?;
        if self.fences.len() > mark + 1 {
            self.fences.remove(mark);
            return Ok(());
        }
        self.keep(gate, arguments, wires)
    }

    pub fn expand(
        &mut self,
        gate_set: &GateSet,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        if gate_set.gives_outline && outline::mark(gate, wires, gate_set, &mut self.gates) {
            return Ok(());
        }
        match gate_set.routes().of(gate) {
            Some(&Route::Native(kind)) => {
                return self.push_native(gate_set, kind, arguments, wires);
            }
            Some(Route::Defined { definition, phase }) => {
                self.add_phase(|| phase.substitute_freely(arguments))?;
                return self.expand(gate_set, definition, arguments, wires);
            }
            Some(Route::Eighths(table)) => {
                let eighths = as_eighths(&Angle::new(0, arguments[0].clone()));
                if let Some(kinds) = eighths.and_then(|eighths| table[eighths].as_ref()) {
                    self.gates.extend(
                        kinds
                            .iter()
                            .map(|&kind| Gate::one(Op::plain(kind), wires[0])),
                    );
                    return self.add_rotation_phase(&arguments[0]);
                }
            }
            None => {}
        }
        match &gate.body {
            Body::Calls(calls) => calls.iter().try_for_each(|call| {
                // A file is within the limits or not, whether or not its phase is tracked.
                if gate.origin != Origin::File && matches!(call.target.body, Body::GlobalPhase) {
                    return self.add_phase(|| call.arguments[0].substitute_freely(arguments));
                }
                let wires: Wires = call.bound_qubits(wires);
                let arguments = &call.bound_arguments(arguments)?;
                match gate.origin {
                    Origin::File => self.expand_written(gate_set, &call.target, arguments, &wires),
                    _ => self.expand(gate_set, &call.target, arguments, &wires),
                }
            }),
            Body::Alias { written, .. } if gate_set.gives_outline && written.is_for_a_device => {
                self.expand(gate_set, written, arguments, wires)
            }
            Body::Alias { target, phase, .. } => {
                self.add_phase(|| phase.substitute_freely(arguments))?;
                self.expand(gate_set, target, arguments, wires)
            }
            Body::GlobalPhase => self.add_phase(|| Ok(arguments[0].clone())),
            Body::Modified { .. } => Modified {
                gate,
                arguments,
                wires,
                controls: &[],
                is_inverted: false,
            }
            .expand(self, gate_set),
            Body::Opaque | Body::Copied(..) | Body::Barrier => self.keep(gate, arguments, wires),
        }
    }

    /// Makes a call a fence.
    pub fn keep(
        &mut self,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        self.push_fence(Call {
            target: gate.clone(),
            arguments: arguments.to_vec(),
            spelling: Default::default(),
            qubits: wires.to_vec(),
        })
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
            return Err(LowerError::TooManyGates);
        }
        self.check_room()?;
        self.fences.push((self.gates.len(), call));
        Ok(())
    }

    fn push_native(
        &mut self,
        gate_set: &GateSet,
        kind: Kind,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        if self.gates.len() >= MAX_GATES {
            return Err(LowerError::TooManyGates);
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
        match gate_set.shape(kind) {
            Shape::Rotation(_) => self.add_rotation_phase(&arguments[0]),
            _ => Ok(()),
        }
    }

    fn count_angle(&mut self, bytes: usize) -> Result<(), LowerError> {
        self.long_angle_bytes += bytes.saturating_sub(LONG_ANGLE_BYTES);
        match self.long_angle_bytes <= self.most_long_angle_bytes {
            true => Ok(()),
            false => Err(LowerError::TooManyLongAngles),
        }
    }

    fn add_rotation_phase(&mut self, angle: &Real) -> Result<(), LowerError> {
        self.add_phase(|| Ok(angle.scaled(&Rational::scaled(-1, -1, 0))))
    }

    fn add_phase(
        &mut self,
        more: impl FnOnce() -> Result<Real, RealError>,
    ) -> Result<(), LowerError> {
        if let Some(phase) = &mut self.phase {
            *phase = &*phase + &more()?;
        }
        Ok(())
    }

    fn drop_zero_rotations(&mut self, gate_set: &GateSet) {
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
