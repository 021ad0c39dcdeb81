//! The steps that bring a CZ to its partner.
//!
//! It goes along its control as it is. Then it is *framed*: turned round, between two Hadamards
//! on what was its control. So it goes along its other wire as a control too.

use regraft_provers::rules::FlipRules;
use regraft_rules::{Library, RuleIx};
use regraft_tile::derivation::Derivation;
use regraft_tile::shape::Tokened;

use super::{Passed, Way};
use crate::PassRules;
use crate::lanes::{Atom, Lanes, Name};
use crate::pieces::Piece;
use crate::rules::GadgetRules;

/// Each pair of rules is for a CZ that goes backwards, and one that goes forwards.
#[derive(Clone, Copy)]
pub(crate) struct CzRules {
    /// It passes its Hadamard, and is framed.
    hadamard: [RuleIx; 2],
    /// A CNOT passes a flip of its control, which leaves one after its target.
    pass_flip: [RuleIx; 2],
    /// That flip leaves the frame as a half turn.
    unframe_flip: [RuleIx; 2],
    /// A framed CZ turns round.
    rz: RuleIx,
    /// It merges with a CNOT in the same direction.
    merge: [RuleIx; 2],
}

impl CzRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            hadamard: library.needs(["h_past_target", "target_past_h"])?,
            pass_flip: FlipRules::find(library, kinds)?.pass,
            unframe_flip: library.needs(["x_past_h", "h_past_x"])?,
            rz: library.need("reverse_cz")?,
            merge: library.needs(["merge_cx", "merge_cz_cx"])?,
        })
    }

    /// Moves the CNOT past its Hadamard, and returns it between its two new ones.
    pub(crate) fn hadamard(
        self,
        lanes: &mut Lanes<'_>,
        cnot: Name,
        hadamard: Name,
        forwards: bool,
    ) -> [Name; 3] {
        let [open, close] = [lanes.fresh(), lanes.fresh()];
        let (anchor, made) = match forwards {
            true => (cnot, [open, hadamard, cnot, close]),
            false => (hadamard, [open, cnot, close, hadamard]),
        };
        lanes.apply(self.hadamard[usize::from(forwards)], anchor, &made);
        [open, cnot, close]
    }

    /// Turns a framed CNOT round, with its Hadamards going to its other wire.
    pub(crate) fn rz(self, lanes: &mut Lanes<'_>, framed: [Name; 3]) {
        lanes.apply(self.rz, framed[0], &framed);
    }

    /// Takes a Hadamard past the flip after it, which becomes a half turn.
    pub(crate) fn unframe(self, lanes: &mut Lanes<'_>, hadamard: Name, flip: Name) {
        lanes.apply(self.unframe_flip[1], hadamard, &[flip, hadamard]);
    }
}

struct CzProof<'r, 'a> {
    rules: &'r PassRules,
    kinds: GadgetRules,
    moves: CzRules,
    lanes: Lanes<'a>,
}

pub(super) fn derive<'a>(
    rules: &PassRules,
    tile: &'a Tokened,
    way: &Way,
) -> Option<Derivation<'a>> {
    let mut proof = CzProof {
        rules,
        kinds: rules.gadgets?,
        moves: rules.cz?,
        lanes: Lanes::new(rules.lanes?, Derivation::new(tile)),
    };
    let [cnot, hadamard, partner] =
        [way.cnot, way.hadamard, way.partner].map(|node| proof.lanes.name(node));
    for &passed in &way.passed[0] {
        proof.pass(cnot, None, passed, way.forwards)?;
    }
    let framed = proof
        .moves
        .hadamard(&mut proof.lanes, cnot, hadamard, way.forwards);
    for &passed in &way.passed[1] {
        proof.pass(cnot, Some(framed), passed, way.forwards)?;
    }
    // Now it points as an opposed CNOT does, and as a CZ that is not opposed will once it is framed.
    if way.is_opposed == way.far_hadamard.is_some() {
        proof.moves.rz(&mut proof.lanes, framed);
    }
    match way.far_hadamard {
        Some(hadamard) => {
            let hadamard = proof.lanes.name(hadamard);
            let other = proof
                .moves
                .hadamard(&mut proof.lanes, partner, hadamard, !way.forwards);
            let early = if way.forwards { framed } else { other };
            early
                .into_iter()
                .rev()
                .zip([
                    proof.kinds.hadamard?,
                    proof.kinds.cnot,
                    proof.kinds.hadamard?,
                ])
                .try_for_each(|(gate, kind)| proof.cancel(gate, kind))?;
        }
        None => proof.merge(framed, partner, way.forwards)?,
    }
    Some(proof.lanes.steps)
}

impl CzProof<'_, '_> {
    /// Cancels a gate with the next.
    fn cancel(&mut self, gate: Name, kind: regraft_circuit::Kind) -> Option<()> {
        self.lanes
            .apply(self.rules.merge((kind, 0), (kind, 0))?, gate, &[]);
        Some(())
    }

    /// Moves the CNOT past what is next on its control.
    fn pass(
        &mut self,
        cnot: Name,
        framed: Option<[Name; 3]>,
        passed: Passed,
        forwards: bool,
    ) -> Option<()> {
        let mut name = |node| self.lanes.name(node);
        let atom = match passed {
            Passed::Piece(Piece::Rz(rz)) => Atom::Rz(name(rz)),
            Passed::Piece(Piece::Cnot(other)) => Atom::Control(name(other)),
            Passed::Piece(Piece::Gadget(gadget)) => Atom::Gadget(gadget.map(name)),
            Passed::Flip(flip) => {
                let flip = name(flip);
                return self.pass_flip(cnot, framed, flip, forwards);
            }
        };
        match forwards {
            true => self.lanes.exchange(Atom::Control(cnot), atom),
            false => self.lanes.exchange(atom, Atom::Control(cnot)),
        }
    }

    /// The copy of the flip stays behind the CZ.
    fn pass_flip(
        &mut self,
        cnot: Name,
        framed: Option<[Name; 3]>,
        flip: Name,
        forwards: bool,
    ) -> Option<()> {
        let (way, copy) = (usize::from(forwards), self.lanes.fresh());
        if forwards {
            self.lanes
                .apply(self.moves.pass_flip[way], cnot, &[flip, cnot, copy]);
            let swap = self
                .rules
                .swap((self.kinds.cnot, 1), (self.kinds.flip?.0, 0))?;
            self.lanes.apply(swap, cnot, &[copy, cnot]);
        } else {
            self.lanes
                .apply(self.moves.pass_flip[way], flip, &[cnot, flip, copy]);
        }
        if let Some([open, _, close]) = framed {
            let (anchor, made) = [(copy, [close, copy]), (open, [copy, open])][way];
            self.lanes
                .apply(self.moves.unframe_flip[way], anchor, &made);
        }
        Some(())
    }

    /// Merges a framed CZ with the CNOT beside it.
    fn merge(&mut self, [open, ..]: [Name; 3], cnot: Name, forwards: bool) -> Option<()> {
        let made = [(); 5].map(|()| self.lanes.fresh());
        if forwards {
            self.lanes.apply(self.moves.merge[1], open, &made[..4]);
            return Some(());
        }
        self.lanes.apply(self.moves.merge[0], cnot, &made);
        self.cancel(made[4], self.kinds.hadamard?)
    }
}
