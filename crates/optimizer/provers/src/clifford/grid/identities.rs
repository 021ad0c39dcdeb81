//! The lemmas by which a grid moves. Each takes a traveller past a few pieces in one step.
//!
//! They are written here in the order of travel, and the library has each for both directions of time.
//! `K`, `A` and `B` are spokes, and `p` is a phase on the control of `K`.

use regraft_rules::Library;
use strum::{EnumCount, EnumString};

use crate::clifford::fabric::{End, Fabric, LEMMA_GATES};
use crate::clifford::lemmas::{Cast, Origin, Script};

/// A Pauli operator, as an `X` in the low bit and a `Z` in the high one. A product is their `^`.
pub(super) type Pauli = u8;
pub(super) const I: Pauli = 0;
pub(super) const X: Pauli = 1;
pub(super) const Z: Pauli = 2;
pub(super) const Y: Pauli = 3;
/// As the shape of a piece: any one gate, and one that a lemma may or may not make.
pub(super) const ONE: Pauli = X;
pub(super) const MAYBE: Pauli = 4;

#[inline]
pub(super) fn clash(one: Pauli, other: Pauli) -> bool {
    one != I && other != I && one != other
}

/// A *spoke*, which is a controlled Pauli, by its control: a CNOT, with a local Clifford on either side of
/// its target for `Z` and `Y`. Or else any one gate, or nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Piece {
    pub end: End,
    pub pauli: Pauli,
}

impl Piece {
    #[inline]
    pub fn of(end: End) -> Self {
        Self { end, pauli: ONE }
    }

    #[inline]
    pub fn exists(self) -> bool {
        self.pauli != I
    }

    /// The last of its gates on its target's wire, in that direction.
    #[inline]
    pub fn rim(self, fabric: &Fabric<'_>, forwards: bool) -> End {
        match self.pauli {
            X => self.end.far(),
            _ => fabric.next(self.end.far(), forwards),
        }
    }
}

/// A family of lemmas. Up to three Paulis, or numbers below four, tell its members apart.
#[derive(Clone, Copy, PartialEq, Eq, EnumCount, EnumString)]
#[strum(serialize_all = "lowercase")]
pub(super) enum Family {
    /// `p K A B -> B A' p' K'`, where `A` and `B` lead from the wires of `K` to a third. There is no `p` unless
    /// `K` is an `X` or a `Y`.
    Exchange,
    /// `p K A B -> A' B p' K`
    Enter,
    /// `p K B A -> B A' p' K`
    Leave,
    /// `K -> p K`, or `K -> Z p K'`
    Launch,
    /// `p K` passes a turn on its target.
    Slot,
    /// `p K Z -> p' K'`
    Join,
    /// A CNOT passes a turn on its control, and takes some of that along as its `p`.
    Borrow,
    /// A CNOT passes a Hadamard on each wire.
    Middle,
    /// The wires of a `Z` spoke change parts.
    Turn,
    /// `Z Z -> nothing`
    Cancel,
    /// `K A -> A' p`, on the same wires.
    Merge,
    /// `K A B -> A' B' sign K`, where `A` and `B` lead from a third wire to those of `K`.
    Pass,
    /// A Hadamard or a quarter turn, by the axis that it keeps, passes a target and may leave a sign.
    Local,
    /// A turn or a control passes one to four controls.
    Slide,
    /// A turn, control, target or Hadamard passes a swap.
    Swap,
    /// A turn, a Hadamard and a turn give off a Hadamard ahead, and if need be one behind.
    Tilt,
    /// A turn gives off a quarter turn.
    Shed,
    /// Two CNOTs that cancel become two equal spokes. This and the rest are for travel forwards.
    Twins,
    /// A CNOT with a local Clifford before its target becomes a spoke, with that after it.
    Dress,
    /// A Hadamard, a turn by zero and a Hadamard appear after a rotation.
    Renew,
    /// Twice a turn by zero and a Hadamard appear before any gate.
    Open,
}

pub(super) struct Identities(Vec<Option<Script>>);

#[inline]
fn place(family: Family, paulis: impl Iterator<Item = Pauli>, forwards: bool) -> usize {
    let member = paulis.fold(0, |all, pauli| 4 * all + usize::from(pauli));
    (family as usize * 64 + member) * 2 + usize::from(forwards)
}

impl Identities {
    pub fn find(library: &Library, cast: Cast) -> Option<Self> {
        let mut scripts = Vec::from_iter((0..Family::COUNT * 128).map(|_| None));
        for name in Library::need_names() {
            if let ["grid", family, letters, direction] = Vec::from_iter(name.split('_'))[..] {
                let paulis = letters.chars().filter_map(|it| "ixzy".find(it));
                let paulis = paulis.map(|pauli| pauli as Pauli);
                scripts[place(family.parse().ok()?, paulis, direction == "on")] =
                    Some(cast.named(library, name)?);
            }
        }
        Some(Self(scripts))
    }

    #[inline]
    fn script(&self, (family, paulis): (Family, &[Pauli]), forwards: bool) -> &Script {
        let script = &self.0[place(family, paulis.iter().copied(), forwards)];
        script.as_ref().expect("the family has that member")
    }

    /// The quarter turns that a lemma adds to its phase.
    #[inline]
    pub fn turn(&self, lemma: (Family, &[Pauli]), forwards: bool) -> u8 {
        let mut parts = self.script(lemma, forwards).right.iter();
        let turn = parts.find_map(|part| match part.origin {
            Origin::Rz { quarters, .. } => Some(quarters),
            _ => None,
        });
        turn.unwrap_or(0)
    }

    /// Applies a lemma to the pieces `left`, and returns pieces of the shapes `right`.
    #[inline]
    pub fn apply<const N: usize>(
        &self,
        fabric: &mut Fabric<'_>,
        lemma: (Family, &[Pauli]),
        forwards: bool,
        left: &[Piece],
        right: [Pauli; N],
    ) -> [Piece; N] {
        let script = self.script(lemma, forwards);
        let (mut gates, mut count) = ([End::default(); LEMMA_GATES], 0);
        for piece in left.iter().filter(|piece| piece.exists()) {
            let rim = |forwards| piece.rim(fabric, forwards);
            let own = [rim(!forwards), piece.end, rim(forwards)];
            let own = if piece.pauli == X { &own[1..2] } else { &own };
            gates[count..count + own.len()].copy_from_slice(own);
            count += own.len();
        }
        if !forwards {
            gates[..count].reverse();
        }
        let made = &mut fabric.run(script, &gates[..count])[..script.right.len()];
        if !forwards {
            made.reverse();
        }
        let size = |shape: Pauli| [0, 1, 3, 3, 0][usize::from(shape)];
        let (spare, mut at) = (made.len() - right.map(size).iter().sum::<usize>(), 0);
        right.map(|shape| {
            let pauli = if shape == MAYBE {
                spare as Pauli
            } else {
                shape
            };
            let end = made.get(at + size(pauli) / 2).copied().unwrap_or_default();
            at += size(pauli);
            Piece { end, pauli }
        })
    }
}
