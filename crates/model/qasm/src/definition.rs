//! Gate definitions, and what is known of each.

mod pairs;
mod text;

use std::sync::{Arc, OnceLock};

use regraft_circuit::real::{Real, RealError};

use crate::makeup::{ANY_CONTROLLED, Makeup};
use crate::pairs::Pairs;
use crate::spelling::Spelling;
use crate::version::{Version, is_included};

/// Ends the name of a file's own gate in a result that also has the standard gate of that name.
pub(crate) const OWN_SUFFIX: &str = "_custom";

/// What a gate name stands for.
#[derive(Debug)]
pub(crate) struct Definition {
    /// The name in an output file.
    pub name: String,
    pub parameters: usize,
    pub qubits: usize,
    pub body: Body,
    pub origin: Origin,
    /// Whether it uses `U`, `u2` or `u3`, to which editions of the language give different phases.
    pub has_disputed_phase: bool,
    /// Whether its text in a result may have another global phase, because of an alias in it.
    pub hides_a_phase: bool,
    /// How many calls one use expands to, at any depth. Saturates.
    pub calls: u64,
    /// The same under a modifier, which opens an alias as it was written.
    calls_if_modified: u64,
    /// The longest chain of definitions that starts here.
    pub depth: u32,
    /// Whether it is, or calls, a standard gate on three qubits or more.
    pub has_wide_gate: bool,
    pub makeup: Makeup,
    /// Whether its file has it just as [`Definition::text`] would write it. It then stays so.
    pub is_plain: bool,
    /// Whether it is copied, or calls a gate that is.
    pub has_copied_part: bool,
    /// Whether another gate has the name by which a result would be seen to hold a standard gate.
    pub is_displaced: bool,
    /// Whether it equals a standard gate, and avoids a pair or a direction which that one runs. It is
    /// lowered as the standard gate, but kept statements keep it, and results keep to its directions.
    pub is_for_a_device: bool,
    /// If it is a modifier on such a gate, the same modifier on the file's own definition.
    pub own_wording: Option<Arc<Definition>>,
    /// The standard gate that it spells exactly on other pairs, and that stands for it under a control.
    pub twin: Option<Arc<Definition>>,
    /// The positions of the qubits on which a file's own gate runs no gate, in order.
    idle: Vec<u32>,
    /// Whether it is or calls a `gphase` with no control, which Braket's simulator runs on all operands.
    pub has_gphase: bool,
    /// The lines that its file has before it.
    pub annotations: String,
    /// By [`Wording`].
    pairs: [OnceLock<Pairs>; 2],
}

/// Which of two gates that are equal up to a phase a text names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wording {
    /// The file's own, as a result must to keep the phase.
    Own,
    /// The standard one, as the comparison of two files does.
    Standard,
}

/// Who defined a gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It is the standard gate at this position.
    Standard(usize),
    /// The maker whose dialect the file is in.
    Maker,
    File,
}

#[derive(Debug)]
pub(crate) enum Body {
    Calls(Vec<Call>),
    /// The same as another gate with the same signature, times e^{i·phase}.
    Alias {
        target: Arc<Definition>,
        phase: Real,
        /// The definition that was found to be so.
        written: Arc<Definition>,
    },
    Modified {
        modifier: Modifier,
        target: Arc<Definition>,
    },
    Opaque,
    /// A definition that cannot be lowered, as it was written from its parameters on, and the gates
    /// that it names.
    Copied(String, Vec<Arc<Definition>>),
    /// A barrier, on any number of qubits.
    Barrier,
    /// The factor e^{ia}, on no qubits.
    GlobalPhase,
}

#[derive(Debug, Clone)]
pub(crate) enum Modifier {
    Control {
        count: usize,
        on_zero: bool,
    },
    Inverse,
    Power(i64),
    /// A power that is not a whole number.
    Root(Real),
}

impl Modifier {
    /// How many times the target is applied.
    pub fn repeats(&self) -> u64 {
        match self {
            Modifier::Power(times) => times.unsigned_abs(),
            _ => 1,
        }
    }
}

/// A use of a gate within a definition.
#[derive(Debug, Clone)]
pub(crate) struct Call {
    pub target: Arc<Definition>,
    /// In terms of the parameters of the enclosing definition.
    pub arguments: Vec<Real>,
    /// The same as an OpenQASM 3 file wrote them.
    pub spelling: Spelling,
    /// Positions among the qubits of the enclosing definition.
    pub qubits: Vec<u32>,
}

impl Call {
    /// The arguments of this call when the enclosing definition is given `outer`.
    pub fn bound_arguments(&self, outer: &[Real]) -> Result<Vec<Real>, RealError> {
        self.arguments
            .iter()
            .map(|argument| argument.substitute(outer))
            .collect()
    }

    /// The qubits of this call when the enclosing definition is given `outer`.
    pub fn bound_qubits<C: FromIterator<u32>>(&self, outer: &[u32]) -> C {
        self.qubits
            .iter()
            .map(|&position| outer[position as usize])
            .collect()
    }
}

impl Body {
    /// That of the gate `name`, on so many `qubits`.
    fn makeup(&self, name: &str, qubits: usize) -> Makeup {
        let mut whole = Makeup::default();
        match self {
            Body::Calls(calls) => calls.iter().for_each(|it| whole.add(it.target.makeup, 1)),
            Body::Alias { target, .. } => whole = target.makeup,
            Body::Modified { modifier, target } => match modifier {
                Modifier::Control { .. } => whole.standard = ANY_CONTROLLED,
                _ => whole.add(target.makeup, modifier.repeats()),
            },
            _ => whole.cx = u64::from(name == "cx"),
        }
        whole.named(name, qubits)
    }

    /// See [`Definition::idle`].
    fn idle(&self, qubits: usize) -> Vec<u32> {
        match self {
            Body::Calls(calls) => {
                let mut is_idle = vec![true; qubits];
                for call in calls {
                    (call.target.busy(&call.qubits)).for_each(|it| is_idle[it as usize] = false);
                }
                Vec::from_iter((0..qubits as u32).filter(|&it| is_idle[it as usize]))
            }
            Body::Alias { written: inner, .. } | Body::Modified { target: inner, .. } => {
                let controls = (qubits - inner.qubits) as u32;
                let is_empty = inner.idle.len() == inner.qubits && !inner.has_gphase;
                let rest = inner.idle.iter().map(|it| it + controls);
                (0..controls).filter(|_| is_empty).chain(rest).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Definition {
    pub fn new(name: &str, parameters: usize, qubits: usize, body: Body) -> Definition {
        let size = |target: &Arc<Definition>| (target.calls, target.depth);
        let join = |a: (u64, u32), b: (u64, u32)| (a.0.saturating_add(b.0), a.1.max(b.1));
        let (calls, depth) = match &body {
            Body::Calls(calls) => calls
                .iter()
                .map(|call| size(&call.target))
                .fold((0, 0), join),
            Body::Alias { target, .. } => size(target),
            Body::Copied(_, gates) => (0, gates.iter().map(size).fold((0, 0), join).1),
            Body::Modified { modifier, target } => (
                target.calls_if_modified.saturating_mul(modifier.repeats()),
                target.depth,
            ),
            _ => (0, 0),
        };
        let (calls, depth) = join((calls, depth + 1), (1, 0));
        let any_part = |has: fn(&Definition) -> bool| match &body {
            Body::Calls(calls) => calls.iter().any(|call| has(&call.target)),
            Body::Copied(_, gates) => gates.iter().any(|gate| has(gate)),
            Body::Modified { target, .. }
            | Body::Alias {
                written: target, ..
            } => has(target),
            _ => false,
        };
        let has_disputed_phase =
            matches!(name, "U" | "u2" | "u3") || any_part(|part| part.has_disputed_phase);
        let hides_a_phase = match &body {
            Body::Alias { target, phase, .. } => {
                !phase.is_zero() || has_disputed_phase != target.has_disputed_phase
            }
            _ => any_part(|part| part.hides_a_phase),
        };
        let has_wide_gate = match &body {
            Body::Alias { target, .. } => target.has_wide_gate,
            Body::Modified {
                modifier: Modifier::Control { .. },
                ..
            } => qubits > 2,
            _ => any_part(|part| part.has_wide_gate),
        };
        let calls_if_modified = match &body {
            Body::Calls(calls) => (calls.iter()).fold(1, |sum, call| {
                call.target.calls_if_modified.saturating_add(sum)
            }),
            Body::Alias { written, .. } => written.calls_if_modified.max(calls),
            _ => calls,
        };
        let has_copied_part =
            matches!(body, Body::Copied(..)) || any_part(|part| part.has_copied_part);
        let has_gphase = match &body {
            Body::GlobalPhase => true,
            Body::Modified { target, .. } if target.without_modifiers().origin != Origin::File => {
                qubits == 0
            }
            _ => any_part(|part| part.has_gphase),
        };
        Definition {
            idle: body.idle(qubits),
            makeup: body.makeup(name, qubits),
            has_gphase,
            name: name.to_owned(),
            parameters,
            qubits,
            body,
            origin: Origin::File,
            has_disputed_phase,
            hides_a_phase,
            calls_if_modified,
            calls,
            depth,
            has_wide_gate,
            is_plain: false,
            has_copied_part,
            is_displaced: false,
            is_for_a_device: false,
            own_wording: None,
            twin: None,
            annotations: String::new(),
            pairs: Default::default(),
        }
    }

    pub fn with_origin(self, origin: Origin) -> Definition {
        let has_wide_gate = self.qubits > 2 && matches!(self.body, Body::Calls(_));
        Definition {
            origin,
            makeup: match origin {
                Origin::Standard(position) => self.makeup.at(position),
                _ => self.makeup,
            },
            has_wide_gate,
            idle: Vec::new(),
            has_gphase: matches!(self.body, Body::GlobalPhase),
            ..self
        }
    }

    /// The pairs of its qubits that it runs two-qubit gates on.
    pub fn pairs(&self) -> &Pairs {
        self.pairs_in(Wording::Own)
    }

    /// The same in a `wording`. The standard one has the pairs that it is lowered to.
    pub fn pairs_in(&self, wording: Wording) -> &Pairs {
        self.pairs[wording as usize].get_or_init(|| self.find_pairs(wording))
    }

    /// Those `operands` of a call that are not [idle](Definition::idle).
    pub fn busy(&self, operands: &[u32]) -> impl Iterator<Item = u32> {
        let is_busy = |(_, position): &(_, u32)| {
            !matches!(self.body, Body::Barrier) && self.idle.binary_search(position).is_err()
        };
        operands.iter().zip(0..).filter(is_busy).map(|(&it, _)| it)
    }

    /// The position among the standard gates, if it is one.
    #[inline]
    pub fn standard(&self) -> Option<usize> {
        match self.origin {
            Origin::Standard(position) => Some(position),
            _ => None,
        }
    }

    /// The standard gate for which this is a maker's name, if it is one.
    pub fn synonym(&self) -> Option<&Definition> {
        match (&self.body, self.origin) {
            (Body::Calls(calls), Origin::Maker) => match &calls[..] {
                [call] if call.arguments.len() == self.parameters => Some(&call.target),
                _ => None,
            },
            _ => None,
        }
    }

    /// The gate `written`, which is e^{i·phase} times `target`.
    pub fn alias(target: &Arc<Definition>, phase: Real, written: &Arc<Definition>) -> Definition {
        let body = Body::Alias {
            target: target.clone(),
            phase,
            written: written.clone(),
        };
        Definition::new(&target.name, target.parameters, target.qubits, body)
    }

    /// The gate that an output file names for this one.
    pub fn resolved(self: &Arc<Self>) -> &Arc<Definition> {
        match &self.body {
            Body::Alias { target, .. } => target,
            _ => self,
        }
    }

    /// The gate under any modifiers.
    pub fn without_modifiers(self: &Arc<Self>) -> &Arc<Definition> {
        match &self.body {
            Body::Modified { target, .. } => target.without_modifiers(),
            _ => self,
        }
    }

    /// As [`Definition::resolved`], but in its own wording an alias with a name of its own is that.
    /// A displaced one is so in either wording, as it is when its result is read.
    pub fn worded(self: &Arc<Self>, wording: Wording) -> &Arc<Definition> {
        match (&self.body, wording) {
            (Body::Alias { written, .. }, Wording::Own) if written.name != self.name => written,
            (Body::Alias { written, .. }, _) if written.is_displaced => written,
            (Body::Modified { .. }, Wording::Own) => self.own_wording.as_ref().unwrap_or(self),
            _ => self.resolved(),
        }
    }

    /// Whether an output file may use the gate without defining it.
    pub fn is_included(&self, version: Version) -> bool {
        matches!(self.body, Body::Barrier | Body::GlobalPhase)
            || (self.standard().is_some() && is_included(&self.name, version))
    }

    /// The gates that [`Definition::text`] uses and that may need definitions of their own.
    pub fn dependencies(&self) -> Vec<&Arc<Definition>> {
        match &self.body {
            Body::Calls(calls) if self.standard().is_none() => {
                calls.iter().map(|call| &call.target).collect()
            }
            Body::Copied(_, gates) => gates.iter().collect(),
            _ => Vec::new(),
        }
    }
}
