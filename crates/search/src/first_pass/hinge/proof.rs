//! The steps that bring a hinge to its partner.
//!
//! It goes along its control as it is. Then it is *framed*: turned round, between two changes of
//! frame on what was its control. So it goes along its other wire as a control too.

use regraft_rules::{AngleExpr, RuleIx};

use super::{Passed, Way};
use crate::derivation::Derivation;
use crate::first_pass::PassRules;
use crate::first_pass::carry::FlipRules;
use crate::first_pass::lanes::{Atom, Lanes, Name};
use crate::first_pass::pieces::Piece;
use crate::first_pass::rules::{GadgetRules, QUARTER};
use crate::forms::{Forms, one, two};
use crate::shape::Tokened;

/// Each pair of rules is for a hinge that goes backwards, and one that goes forwards.
#[derive(Clone, Copy)]
pub(crate) struct HingeRules {
    /// It passes its change of frame, and is framed.
    frame: [RuleIx; 2],
    /// An xor passes a flip of its control, which leaves one after its target.
    pass_flip: [RuleIx; 2],
    /// That flip leaves the frame as a half turn.
    unframe_flip: [RuleIx; 2],
    /// A framed hinge turns round.
    turn: RuleIx,
    /// It merges with an xor in the same direction.
    merge: [RuleIx; 2],
}

impl HingeRules {
    pub(in crate::first_pass) fn find(forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let (xor, back) = (two(kinds.xor, 0, 1), two(kinds.xor, 1, 0));
        let on_both = |kind| [0, 1].map(|wire| one(kind, AngleExpr::ZERO, wire));
        let ([h0, h1], [x0, _]) = (on_both(kinds.frame?), on_both(kinds.flip?.0));
        let q = |count: u64, wire| one(kinds.turn, AngleExpr::from_turns(count * QUARTER), wire);
        Some(Self {
            frame: [
                forms.get(&[h1, xor], &[h0, back, h0, h1])?,
                forms.get(&[xor, h1], &[h0, h1, back, h0])?,
            ],
            pass_flip: FlipRules::find(forms, kinds)?.pass,
            unframe_flip: [
                forms.get(&[x0, h0], &[h0, q(2, 0)])?,
                forms.get(&[h0, x0], &[q(2, 0), h0])?,
            ],
            turn: forms.get(&[h1, xor, h1], &[h0, back, h0])?,
            merge: [
                forms.get(&[xor, h1, xor], &[q(3, 1), xor, q(1, 0), q(1, 1), h1])?,
                forms.get(&[h1, xor, h1, xor], &[q(1, 0), q(1, 1), xor, q(3, 1)])?,
            ],
        })
    }

    /// Moves the xor past its change of frame, and returns it between its two new ones.
    pub(in crate::first_pass) fn frame(
        self,
        lanes: &mut Lanes<'_>,
        xor: Name,
        frame: Name,
        forwards: bool,
    ) -> [Name; 3] {
        let [open, close] = [lanes.fresh(), lanes.fresh()];
        let (anchor, made) = match forwards {
            true => (xor, [open, frame, xor, close]),
            false => (frame, [open, xor, close, frame]),
        };
        lanes.apply(self.frame[usize::from(forwards)], anchor, &made);
        [open, xor, close]
    }

    /// Turns a framed xor round, with its changes of frame going to its other wire.
    pub(in crate::first_pass) fn turn(self, lanes: &mut Lanes<'_>, framed: [Name; 3]) {
        lanes.apply(self.turn, framed[0], &framed);
    }

    /// Takes a change of frame past the flip after it, which becomes a half turn.
    pub(in crate::first_pass) fn unframe(self, lanes: &mut Lanes<'_>, frame: Name, flip: Name) {
        lanes.apply(self.unframe_flip[1], frame, &[flip, frame]);
    }
}

struct Proof<'r, 'a> {
    rules: &'r PassRules,
    kinds: GadgetRules,
    moves: HingeRules,
    lanes: Lanes<'a>,
}

pub(super) fn derive<'a>(
    rules: &PassRules,
    tile: &'a Tokened,
    way: &Way,
) -> Option<Derivation<'a>> {
    let mut proof = Proof {
        rules,
        kinds: rules.gadgets?,
        moves: rules.hinge?,
        lanes: Lanes::new(rules.lanes?, Derivation::new(tile)),
    };
    let [xor, frame, partner] =
        [way.xor, way.frame, way.partner].map(|node| proof.lanes.name(node));
    for &passed in &way.passed[0] {
        proof.pass(xor, None, passed, way.forwards)?;
    }
    let framed = proof
        .moves
        .frame(&mut proof.lanes, xor, frame, way.forwards);
    for &passed in &way.passed[1] {
        proof.pass(xor, Some(framed), passed, way.forwards)?;
    }
    // Now it points as an opposed xor does, and as a hinge that is not opposed will once it is framed.
    if way.is_opposed == way.far_frame.is_some() {
        proof.moves.turn(&mut proof.lanes, framed);
    }
    match way.far_frame {
        Some(frame) => {
            let frame = proof.lanes.name(frame);
            let other = proof
                .moves
                .frame(&mut proof.lanes, partner, frame, !way.forwards);
            let early = if way.forwards { framed } else { other };
            early
                .into_iter()
                .rev()
                .zip([proof.kinds.frame?, proof.kinds.xor, proof.kinds.frame?])
                .try_for_each(|(gate, kind)| proof.cancel(gate, kind))?;
        }
        None => proof.merge(framed, partner, way.forwards)?,
    }
    Some(proof.lanes.steps)
}

impl Proof<'_, '_> {
    /// Cancels a gate with the next.
    fn cancel(&mut self, gate: Name, kind: regraft_circuit::Kind) -> Option<()> {
        self.lanes
            .apply(self.rules.merge((kind, 0), (kind, 0))?, gate, &[]);
        Some(())
    }

    /// Moves the xor past what is next on its control.
    fn pass(
        &mut self,
        xor: Name,
        framed: Option<[Name; 3]>,
        passed: Passed,
        forwards: bool,
    ) -> Option<()> {
        let mut name = |node| self.lanes.name(node);
        let atom = match passed {
            Passed::Piece(Piece::Turn(turn)) => Atom::Turn(name(turn)),
            Passed::Piece(Piece::Xor(other)) => Atom::Control(name(other)),
            Passed::Piece(Piece::Gadget(gadget)) => Atom::Gadget(gadget.map(name)),
            Passed::Flip(flip) => {
                let flip = name(flip);
                return self.pass_flip(xor, framed, flip, forwards);
            }
        };
        match forwards {
            true => self.lanes.exchange(Atom::Control(xor), atom),
            false => self.lanes.exchange(atom, Atom::Control(xor)),
        }
    }

    /// The copy of the flip stays behind the hinge.
    fn pass_flip(
        &mut self,
        xor: Name,
        framed: Option<[Name; 3]>,
        flip: Name,
        forwards: bool,
    ) -> Option<()> {
        let (way, copy) = (usize::from(forwards), self.lanes.fresh());
        if forwards {
            self.lanes
                .apply(self.moves.pass_flip[way], xor, &[flip, xor, copy]);
            let swap = self
                .rules
                .swap((self.kinds.xor, 1), (self.kinds.flip?.0, 0))?;
            self.lanes.apply(swap, xor, &[copy, xor]);
        } else {
            self.lanes
                .apply(self.moves.pass_flip[way], flip, &[xor, flip, copy]);
        }
        if let Some([open, _, close]) = framed {
            let (anchor, made) = [(copy, [close, copy]), (open, [copy, open])][way];
            self.lanes
                .apply(self.moves.unframe_flip[way], anchor, &made);
        }
        Some(())
    }

    /// Merges a framed hinge with the xor beside it.
    fn merge(&mut self, [open, ..]: [Name; 3], xor: Name, forwards: bool) -> Option<()> {
        let made = [(); 5].map(|()| self.lanes.fresh());
        if forwards {
            self.lanes.apply(self.moves.merge[1], open, &made[..4]);
            return Some(());
        }
        self.lanes.apply(self.moves.merge[0], xor, &made);
        self.cancel(made[4], self.kinds.frame?)
    }
}
