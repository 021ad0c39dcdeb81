//! The gates that a rule library works in.

use crate::fence::held_op;
use crate::matrix::Shape;
use crate::{Angle, Cost, Gate, Gates, Kind, Op};

/// Why a gate set cannot be built.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GateSetError {
    /// The name is not that of a gate that a library may use.
    #[error(
        "`{0}` cannot be a library gate: use h, x, y, z, s, sdg, t, tdg, sx, sxdg, p, u1, rx, ry, \
         rz, cx, cy, cz, ch, swap, iswap, ecr, cp, cu1, rxx, ryy or rzz"
    )]
    Unsuitable(String),
    /// A gate is listed twice.
    #[error("the gate `{0}` is listed twice")]
    Repeated(String),
}

/// One gate of those that another is spelt in, without its wires.
#[derive(Debug, Clone, Copy)]
pub struct Part {
    /// What it is.
    pub kind: Kind,
    /// The constant in its angle.
    pub turns: u64,
    /// How often the other gate's angle is added to that.
    pub times: i64,
}

impl Part {
    pub(crate) fn in_spelling_of(&self, op: &Op) -> Op {
        let angle = &Angle::from_turns(self.turns) + &op.angle.times(self.times);
        Op::new(self.kind, angle)
    }
}

#[derive(Debug, Clone)]
struct Member {
    name: String,
    arity: usize,
    has_angle: bool,
    /// See [`GateSet::has_range`].
    has_range: bool,
    cost: i64,
    shape: Shape,
    /// See [`GateSet::spell`].
    spelling: Option<Vec<Part>>,
}

/// The gates of a rule library, with their costs. A [`Kind`] is a position in this list.
#[derive(Debug, Clone)]
pub struct GateSet {
    members: Vec<Member>,
}

impl GateSet {
    /// Builds a set from standard gates, each with its cost.
    pub fn new(gates: &[(&str, u32)]) -> Result<GateSet, GateSetError> {
        let names: Vec<&str> = gates.iter().map(|&(name, _)| name).collect();
        let members = gates.iter().enumerate().map(|(position, &(name, cost))| {
            if names[..position].contains(&name) {
                return Err(GateSetError::Repeated(name.to_owned()));
            }
            let (shape, arity) =
                Shape::of(name).ok_or_else(|| GateSetError::Unsuitable(name.to_owned()))?;
            Ok(Member {
                name: name.to_owned(),
                arity,
                has_angle: !matches!(shape, Shape::Fixed(_)),
                has_range: false,
                cost: cost.into(),
                shape,
                spelling: None,
            })
        });
        Ok(GateSet {
            members: members.collect::<Result<_, _>>()?,
        })
    }

    pub(crate) fn set_spelling(&mut self, kind: Kind, parts: Vec<Part>) {
        self.members[usize::from(kind.0)].spelling = Some(parts);
    }

    /// Gives `kind` [a range](GateSet::has_range).
    pub fn set_range(&mut self, kind: Kind) {
        self.members[usize::from(kind.0)].has_range = true;
    }

    /// Whether a result may have gates of `kind` only with angles from 0 to π/2.
    #[inline]
    pub fn has_range(&self, kind: Kind) -> bool {
        self.member(kind).is_some_and(|member| member.has_range)
    }

    /// If a gate of `kind` is spelt in others, those that may not be Clifford gates.
    pub(crate) fn spelling(&self, kind: Kind) -> Option<&[Part]> {
        self.member(kind)?.spelling.as_deref()
    }

    /// The set `h`, `x`, `rz`, `cx`, in that order, in which only `cx` has a cost.
    pub fn nam() -> GateSet {
        GateSet::new(&[("h", 0), ("x", 0), ("rz", 0), ("cx", 1)]).expect("the set is valid")
    }

    /// The number of kinds.
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Whether there are no kinds.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Every kind, in order.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> + use<> {
        (0..self.members.len() as u8).map(Kind)
    }

    /// The kind called `name`.
    pub fn kind(&self, name: &str) -> Option<Kind> {
        self.kinds().find(|&kind| self.name(kind) == name)
    }

    #[inline]
    fn member(&self, kind: Kind) -> Option<&Member> {
        self.members.get(usize::from(kind.0))
    }

    /// Whether `kind` is a rotation such as `rz`, whose usual matrix is e^{-ia/2} times [ours](crate::simulate).
    #[inline]
    pub fn is_rotation(&self, kind: Kind) -> bool {
        matches!(self.shape(kind), Shape::Rotation(_))
    }

    #[inline]
    pub(crate) fn shape(&self, kind: Kind) -> Shape {
        self.members[usize::from(kind.0)].shape
    }

    /// The standard name of `kind`.
    #[inline]
    pub fn name(&self, kind: Kind) -> &str {
        match kind {
            Kind::PLACEHOLDER => "placeholder",
            Kind::FENCE => "fence",
            _ => self.member(kind).map_or("unknown", |member| &member.name),
        }
    }

    /// The number of qubits of a library gate; 1 for any other kind.
    #[inline]
    pub fn arity(&self, kind: Kind) -> usize {
        self.member(kind).map_or(1, |member| member.arity)
    }

    /// Whether `kind` is a library gate that takes an angle.
    #[inline]
    pub fn has_angle(&self, kind: Kind) -> bool {
        self.member(kind).is_some_and(|member| member.has_angle)
    }

    /// Whether a gate of this kind would be another gate if its qubits changed places.
    pub fn is_asymmetric(&self, kind: Kind) -> bool {
        matches!(self.name(kind), "cx" | "cy" | "ch" | "ecr")
    }

    /// What one gate of `kind` costs. Fences and placeholders cost nothing.
    #[inline]
    pub fn cost(&self, kind: Kind) -> Cost {
        self.member(kind)
            .map_or(Cost::ZERO, |member| Cost::new(member.cost, 1))
    }

    /// What all the gates of `circuit` cost, with the [held](crate::Held) ones that are fences for now.
    pub fn cost_of(&self, circuit: &impl Gates) -> Cost {
        let kind = |gate: &Gate| held_op(&gate.op).map_or(gate.op.kind, |op| op.kind);
        let cost = |gates: &[Gate]| gates.iter().map(|it| self.cost(kind(it))).sum::<Cost>();
        circuit.slices().map(|slice| cost(&slice)).sum()
    }

    /// Whether `gate` is a library gate with the wires and the angle that its kind takes.
    #[inline]
    pub fn admits(&self, gate: &Gate) -> bool {
        self.member(gate.op.kind).is_some_and(|member| {
            member.arity == gate.arity() && (member.has_angle || gate.op.angle.is_zero())
        })
    }
}
