//! Atoms: groups of gates that move as one, such as the fifteen of a Toffoli.

use std::ops::Range;

/// A gate keeps its name while steps move it about.
pub type Name = u32;
/// A gate, and one of its sides.
pub type End = (Name, usize);

pub(crate) const MAX_LEGS: usize = 4;

/// What an atom is. `needs.txt` spells the larger ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Rz,
    X,
    H,
    /// A fence, or a gate of another kind, on so many wires.
    Opaque(u8),
    Cx,
    /// `cx; rz; cx`
    Gadget,
    /// Its legs are the two controls and the target. The first control may be an open one.
    Toffoli,
    /// A Toffoli up to phases, in three CNOTs.
    Margolus,
    /// A Toffoli without the phase on its controls, or the inverse of that: four CNOTs.
    Square,
    /// Four CNOTs from two wires in turn onto a third, with opposite rotations between.
    Triad,
    /// A flip with three controls, in 14 CNOTs.
    WideToffoli,
    /// The same up to phases, in seven.
    WideMargolus,
    /// The same up to other phases, in six: `rc3x` with `true`, or else its inverse. It is a Margolus gate with a
    /// Toffoli's square for its middle CNOT.
    Maslov(bool),
}

/// Gates with consecutive names, that follow each other directly on each of their wires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Atom {
    pub shape: Shape,
    pub first: Name,
}

/// An atom's stretch of one wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub atom: Atom,
    pub index: usize,
}

/// The Pauli operator that a leg commutes with. Legs on the same axis can change places.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Axis {
    Z,
    X,
}

/// The least part of a leg that commutes as the leg does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Rz,
    Control,
    /// A gadget, on the wire of its rotation.
    Gadget,
    /// A triad, on its third wire.
    Triad,
    X,
    Target,
    /// The ten gates on the target of a Toffoli.
    Square,
    /// So many gates that commute with nothing, and their side.
    Rigid(u32, usize),
}

impl Part {
    pub fn gates(self) -> u32 {
        match self {
            Part::Rz | Part::Control | Part::X | Part::Target => 1,
            Part::Gadget => 3,
            Part::Triad => 7,
            Part::Square => 10,
            Part::Rigid(gates, _) => gates,
        }
    }

    /// The side of its first and last gates that is on the wire.
    fn side(self) -> usize {
        match self {
            Part::Gadget | Part::Triad | Part::Target => 1,
            Part::Rigid(_, side) => side,
            _ => 0,
        }
    }

    /// The lemmas that take it forwards past half a swap, and back.
    pub fn hops(self) -> Option<[&'static str; 2]> {
        Some(match self {
            Part::Rz => ["board_rz", "alight_rz"],
            Part::Control => ["board_control", "alight_control"],
            Part::Gadget => ["board_gadget", "alight_gadget"],
            Part::Triad => ["board_triad", "alight_triad"],
            _ => return None,
        })
    }

    /// The lemma that puts `late` before this part.
    pub fn exchange(self, late: Part) -> Option<&'static str> {
        Some(match (self, late) {
            (Part::Rz, Part::Rz) => "rz_past_rz",
            (Part::Rz, Part::Control) => "rz_past_control",
            (Part::Rz, Part::Gadget) => "rz_past_gadget",
            (Part::Control, Part::Rz) => "control_past_rz",
            (Part::Control, Part::Control) => "control_past_control",
            (Part::Control, Part::Gadget) => "control_past_gadget",
            (Part::Gadget, Part::Rz) => "gadget_past_rz",
            (Part::Gadget, Part::Control) => "gadget_past_control",
            (Part::Gadget, Part::Gadget) => "gadget_past_gadget",
            (Part::Rz, Part::Triad) => "rz_past_triad",
            (Part::Control, Part::Triad) => "control_past_triad",
            (Part::Gadget, Part::Triad) => "gadget_past_triad",
            (Part::Triad, Part::Triad) => "triad_past_triad",
            (Part::Triad, Part::Rz) => "triad_past_rz",
            (Part::Triad, Part::Control) => "triad_past_control",
            (Part::Triad, Part::Gadget) => "triad_past_gadget",
            (Part::X, Part::X) => "x_past_x",
            (Part::X, Part::Target) => "x_past_target",
            (Part::X, Part::Square) => "x_past_square",
            (Part::Target, Part::X) => "target_past_x",
            (Part::Target, Part::Target) => "target_past_target",
            (Part::Target, Part::Square) => "target_past_square",
            (Part::Square, Part::X) => "square_past_x",
            (Part::Square, Part::Target) => "square_past_target",
            (Part::Square, Part::Square) => "square_past_square",
            _ => return None,
        })
    }
}

impl Shape {
    pub fn gates(self) -> u32 {
        match self {
            Shape::Gadget => 3,
            Shape::Toffoli => 15,
            Shape::Margolus => 9,
            Shape::Square => 10,
            Shape::Triad => 7,
            Shape::WideToffoli => 31,
            Shape::WideMargolus => 17,
            Shape::Maslov(_) => 18,
            _ => 1,
        }
    }

    pub fn cnots(self) -> usize {
        match self {
            Shape::Cx => 1,
            Shape::Gadget => 2,
            Shape::Margolus => 3,
            Shape::Triad | Shape::Square => 4,
            Shape::Toffoli | Shape::Maslov(_) => 6,
            Shape::WideMargolus => 7,
            Shape::WideToffoli => 14,
            _ => 0,
        }
    }

    /// The classical gate that undoes this one.
    pub fn inverse(self) -> Shape {
        match self {
            Shape::Maslov(is_inverse) => Shape::Maslov(!is_inverse),
            _ => self,
        }
    }

    /// Its relative-phase form.
    pub fn relaxed(self) -> Shape {
        match self {
            Shape::Toffoli => Shape::Margolus,
            Shape::WideToffoli => Shape::WideMargolus,
            _ => self,
        }
    }

    /// The parts of each leg in time order, with the place of each one's first gate.
    fn legs(self) -> &'static [&'static [(Part, u32)]] {
        use Part::{Control, Gadget, Rigid, Rz, Square, Target, Triad, X};
        match self {
            Shape::Rz => &[&[(Rz, 0)]],
            Shape::X => &[&[(X, 0)]],
            Shape::H | Shape::Opaque(1) => &[&[(Rigid(1, 0), 0)]],
            Shape::Opaque(_) => &[&[(Rigid(1, 0), 0)], &[(Rigid(1, 1), 0)]],
            Shape::Cx => &[&[(Control, 0)], &[(Target, 0)]],
            Shape::Gadget => &[&[(Control, 0), (Control, 2)], &[(Gadget, 0)]],
            Shape::Toffoli => &[
                &[
                    (Control, 3),
                    (Control, 7),
                    (Control, 11),
                    (Control, 13),
                    (Rz, 14),
                ],
                &[(Control, 1), (Control, 5), (Rz, 10), (Gadget, 11)],
                &[(Square, 0)],
            ],
            Shape::Square => &[
                &[(Control, 3), (Control, 7)],
                &[(Control, 1), (Control, 5)],
                &[(Square, 0)],
            ],
            Shape::Margolus => &[
                &[(Control, 4)],
                &[(Control, 2), (Control, 6)],
                &[(Rigid(9, 0), 0)],
            ],
            Shape::Triad => &[
                &[(Control, 2), (Control, 6)],
                &[(Control, 0), (Control, 4)],
                &[(Triad, 0)],
            ],
            Shape::WideToffoli => &[
                &[
                    (Rz, 0),
                    (Control, 3),
                    (Control, 5),
                    (Control, 8),
                    (Control, 12),
                    (Control, 21),
                    (Control, 29),
                ],
                &[
                    (Rz, 1),
                    (Gadget, 3),
                    (Control, 6),
                    (Control, 10),
                    (Control, 17),
                    (Control, 25),
                ],
                &[
                    (Rz, 2),
                    (Triad, 6),
                    (Control, 15),
                    (Control, 19),
                    (Control, 23),
                    (Control, 27),
                ],
                &[(Rigid(18, 0), 13)],
            ],
            Shape::WideMargolus => &[
                &[(Control, 8)],
                &[(Control, 4), (Control, 12)],
                &[(Control, 2), (Control, 6), (Control, 10), (Control, 14)],
                &[(Rigid(17, 0), 0)],
            ],
            Shape::Maslov(_) => &[
                &[(Control, 2), (Control, 15)],
                &[(Control, 5), (Control, 9)],
                &[(Control, 7), (Control, 11)],
                &[(Rigid(18, 0), 0)],
            ],
        }
    }

    /// Whether it flips its last wire where all its others are 1, up to a phase.
    pub fn is_classical(self) -> bool {
        matches!(
            self.relaxed(),
            Shape::X | Shape::Cx | Shape::Margolus | Shape::WideMargolus | Shape::Maslov(_)
        )
    }
}

impl Atom {
    pub fn names(self) -> Range<Name> {
        self.first..self.first + self.shape.gates()
    }

    pub fn width(self) -> usize {
        self.shape.legs().len()
    }

    /// The rotation that gives its angle, if it is only a phase.
    pub fn rotation(self) -> Option<Name> {
        match self.shape {
            Shape::Rz => Some(self.first),
            Shape::Gadget | Shape::Triad => Some(self.first + 1),
            _ => None,
        }
    }

    pub fn leg(self, index: usize) -> Leg {
        Leg { atom: self, index }
    }

    pub fn legs(self) -> impl Iterator<Item = Leg> {
        (0..self.width()).map(move |index| self.leg(index))
    }

    pub fn target(self) -> Leg {
        self.leg(self.width() - 1)
    }

    pub fn controls(self) -> impl Iterator<Item = Leg> {
        self.legs().take(self.width() - 1)
    }
}

impl Leg {
    /// Each with its first gate, in time order.
    pub fn parts(self) -> impl DoubleEndedIterator<Item = (Part, Name)> {
        let parts = self.atom.shape.legs()[self.index].iter();
        parts.map(move |&(part, place)| (part, self.atom.first + place))
    }

    /// Its last port, or its first.
    pub fn end(self, is_last: bool) -> End {
        let parts = self.atom.shape.legs()[self.index];
        let (part, place) = parts[if is_last { parts.len() - 1 } else { 0 }];
        let within = if is_last { part.gates() - 1 } else { 0 };
        (self.atom.first + place + within, part.side())
    }

    pub fn axis(self) -> Option<Axis> {
        match self.atom.shape.legs()[self.index][0].0 {
            Part::Rz | Part::Control | Part::Gadget | Part::Triad => Some(Axis::Z),
            Part::X | Part::Target | Part::Square => Some(Axis::X),
            Part::Rigid(..) => None,
        }
    }

    /// Whether it leaves its wire's value as it is.
    pub fn is_read(self) -> bool {
        self.axis() == Some(Axis::Z)
    }

    pub fn commutes_with(self, other: Leg) -> bool {
        self.axis().is_some() && self.axis() == other.axis()
    }
}
