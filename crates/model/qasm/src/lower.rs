//! Expands one gate call into library gates.
//!
//! A modified gate is lowered where that is exact and leaves no doubt. The rest stays, as a fence.

use std::sync::Arc;

use regraft_circuit::real::Real;
use regraft_circuit::{Angle, Gate, Op};
use smallvec::SmallVec;

use crate::basis::Basis;
use crate::definition::{Body, Call, Definition, Modifier, Origin};
use crate::limits::MAX_CALLS_IN_GATE;
use crate::makeup::is_native_entangler;
use crate::outline::{is_like_a_swap, mark};
use crate::routes::{Route, as_eighths};
use crate::standard::STANDARD;
use crate::template::{LowerError, Template};

type Wires = SmallVec<[u32; 8]>;

impl Template {
    /// Replaces the contents with the lowering of `gate` at `arguments`.
    pub fn fill(
        &mut self,
        gate_set: &Basis,
        gate: &Arc<Definition>,
        arguments: &[Real],
    ) -> Result<(), LowerError> {
        if gate.calls > MAX_CALLS_IN_GATE {
            return Err(LowerError::TooManyCalls(gate.name.clone()));
        }
        self.clear();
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

    /// Replaces the lowering of `gate` with the call itself, unless it is one of `gate_set`.
    pub fn keep_as_written(
        &mut self,
        gate_set: &Basis,
        gate: &Arc<Definition>,
        arguments: &[Real],
    ) -> Result<(), LowerError> {
        let route = gate_set.routes().of(gate.synonym().unwrap_or(gate));
        if gate.qubits == 0 || matches!(route, Some(Route::Native(_))) {
            return Ok(());
        }
        self.gates.clear();
        self.fences.clear();
        self.keep(gate, arguments, &Vec::from_iter(0..gate.qubits as u32))
    }

    /// Makes a call a fence.
    fn keep(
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

    /// Expands a call that the file itself has. It is kept if its readers differ on what it means.
    fn expand_written(
        &mut self,
        gate_set: &Basis,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        if self.opens_huge_calls {
            let huge = arguments.iter().filter(|it| it.is_huge());
            (self.huge_arguments).extend(huge.map(|it| Angle::new(0, it.clone())));
        }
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
        gate_set: &Basis,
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
        gate_set: &Basis,
        gate: &Arc<Definition>,
        arguments: &[Real],
        wires: &[u32],
    ) -> Result<(), LowerError> {
        // Readers take such a sum for another angle than its exact value.
        let has_huge_parts = arguments.iter().any(Real::has_huge_parts);
        let is_rounded =
            !wires.is_empty() && (has_huge_parts || self.keeps_for_a_huge_angle(gate, arguments));
        if self.kept_gates.has(gate) || is_rounded {
            return self.keep(gate, arguments, wires);
        }
        if gate_set.gives_outline && mark(gate, wires, gate_set, &mut self.gates) {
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

    /// Whether a call on some qubits is kept for its `arguments`. Readers take a huge one for the nearest float, which
    /// is another angle, so nothing may be done with its exact value.
    fn keeps_for_a_huge_angle(&mut self, gate: &Definition, arguments: &[Real]) -> bool {
        // Those of a file's own gate need be no angles, such as a frequency. The calls in its body are judged.
        if gate.origin == Origin::File && matches!(gate.body, Body::Calls(_)) {
            return false;
        }
        // A large multiple of a symbol need not be large, and no step adds to it. But a definition with several may.
        let is_huge = |it: &Real| it.is_huge() && (it.is_constant() || arguments.len() > 1);
        let has_one = arguments.iter().any(is_huge);
        self.has_a_huge_call |= has_one;
        has_one && !self.opens_huge_calls
    }
}

/// A call, under the modifiers of the calls that enclose it.
#[derive(Clone)]
struct Modified<'a> {
    gate: &'a Arc<Definition>,
    arguments: &'a [Real],
    wires: &'a [u32],
    controls: &'a [u32],
    is_inverted: bool,
}

type Lowered = Result<(), LowerError>;

impl Modified<'_> {
    /// Appends the lowering of the call to `template`.
    fn expand(&self, template: &mut Template, gate_set: &Basis) -> Lowered {
        let (gate, controls) = (self.gate, self.controls.len());
        if let Body::Modified { modifier, target } = &gate.body {
            return self.unwrap(modifier, target, template, gate_set);
        }
        // An inverse runs the same pairs the same way round.
        let is_as_its_inverse = gate_set.gives_outline || template.kept_gates.has(gate);
        if controls == 0 && (!self.is_inverted || is_as_its_inverse) {
            return template.expand(gate_set, gate, self.arguments, self.wires);
        }
        if gate_set.gives_outline && is_like_a_swap(gate) {
            return Ok(());
        }
        if let Some(gate) = gate.twin.as_ref().filter(|_| controls > 0) {
            return Modified { gate, ..*self }.expand(template, gate_set);
        }
        if let Some(gate) = with_controls(gate, controls) {
            let wires = &self.all_wires();
            let plain = Modified {
                gate,
                wires,
                controls: &[],
                ..*self
            };
            return plain.expand(template, gate_set);
        }
        if controls + self.wires.len() > 0 && template.keeps_for_a_huge_angle(gate, self.arguments)
        {
            return self.keep(template);
        }
        let may_open = match gate.origin {
            Origin::File => true,
            _ => controls == 0 || controls == 1 && !gate.has_disputed_phase,
        };
        match &gate.body {
            Body::Alias {
                target, written, ..
            } => Modified {
                gate: if gate.hides_a_phase { written } else { target },
                ..*self
            }
            .expand(template, gate_set),
            Body::Calls(calls) if may_open => self.expand_calls(calls, template, gate_set),
            Body::Barrier => template.expand(gate_set, gate, &[], self.wires),
            // `h`, `x`, `cx`, `rz` and `gphase` are undone by themselves, with any angle negated.
            _ if controls == 0 && gate.origin != Origin::File => {
                let negated: Vec<Real> =
                    self.arguments.iter().cloned().map(Real::negated).collect();
                template.expand(gate_set, gate, &negated, self.wires)
            }
            _ => self.keep(template),
        }
    }

    fn unwrap(
        &self,
        modifier: &Modifier,
        gate: &Arc<Definition>,
        template: &mut Template,
        gate_set: &Basis,
    ) -> Lowered {
        let mut inner = Modified { gate, ..*self };
        match *modifier {
            Modifier::Root(_) => self.keep(template),
            Modifier::Control { count, on_zero } => {
                let (more, wires) = self.wires.split_at(count);
                let flip = |template: &mut Template| {
                    let x = STANDARD.get("x").expect("it is standard");
                    let mut flipped = more.iter().filter(|_| on_zero);
                    flipped.try_for_each(|&wire| template.expand(gate_set, x, &[], &[wire]))
                };
                let controls = &[self.controls, more].concat();
                flip(template)?;
                Modified {
                    wires,
                    controls,
                    ..inner
                }
                .expand(template, gate_set)?;
                flip(template)
            }
            Modifier::Inverse | Modifier::Power(_) => {
                inner.is_inverted ^= !matches!(modifier, Modifier::Power(0..));
                (0..modifier.repeats()).try_for_each(|_| inner.expand(template, gate_set))
            }
        }
    }

    fn expand_calls(&self, calls: &[Call], template: &mut Template, gate_set: &Basis) -> Lowered {
        let mut expand = |call: &Call| {
            let inner = Modified {
                gate: &call.target,
                arguments: &call.bound_arguments(self.arguments)?,
                wires: &call.bound_qubits::<Wires>(self.wires),
                ..*self
            };
            inner.expand(template, gate_set)
        };
        match self.is_inverted {
            true => calls.iter().rev().try_for_each(&mut expand),
            false => calls.iter().try_for_each(&mut expand),
        }
    }

    fn keep(&self, template: &mut Template) -> Lowered {
        let mut target = self.gate.clone();
        if self.is_inverted {
            target = Modifier::Inverse.apply(target);
        }
        if let count @ 1.. = self.controls.len() {
            let on_zero = false;
            target = Modifier::Control { count, on_zero }.apply(target);
        }
        template.push_fence(Call {
            target,
            arguments: self.arguments.to_vec(),
            spelling: Default::default(),
            qubits: self.all_wires(),
        })
    }

    fn all_wires(&self) -> Vec<u32> {
        [self.controls, self.wires].concat()
    }
}

/// Each row is one gate with no control, one control, and so on.
const CONTROLLED: [&[&str]; 14] = [
    &["x", "cx", "ccx", "c3x", "c4x"],
    &["z", "cz", "ccz"],
    &["gphase", "p", "cp"],
    &["sx", "csx", "", "c3sqrtx"],
    &["u1", "cu1"],
    &["phase", "cphase"],
    &["y", "cy"],
    &["h", "ch"],
    &["s", "cs"],
    &["sdg", "csdg"],
    &["rx", "crx"],
    &["ry", "cry"],
    &["rz", "crz"],
    &["swap", "cswap"],
];

/// The standard gate that is `gate` with one or more `controls`, if there is one.
fn with_controls(gate: &Definition, controls: usize) -> Option<&'static Arc<Definition>> {
    let name = gate.synonym().unwrap_or(gate).name.as_str();
    if controls == 0 || gate.origin == Origin::File {
        return None;
    }
    CONTROLLED.iter().find_map(|row| {
        let own = row.iter().position(|&listed| listed == name)?;
        STANDARD.get(row.get(own + controls)?)
    })
}
