//! Braiding the layers of an Ising evolution or of QAOA.
//!
//! Between two layers of gadgets, each wire has a *mixer*: a rotation about the axis that an xor's
//! target keeps. If a gadget ends one layer and another on the same wires starts the next, each can
//! take one mixer inside, and their xors meet in a *crossing*: two opposed xors, which are one xor
//! and a swap. Crossings are chosen in pairs, each around those chosen before, so that all their
//! swaps cancel once they are carried forward. That saves an xor for each crossing.

mod plan;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{AngleExpr, RuleIx};

use super::PassRules;
use super::lanes::Lanes;
use super::pieces::{Piece, Reader};
use super::rules::GadgetRules;
use super::runs::Runs;
use crate::derivation::Derivation;
use crate::draft::Draft;
use crate::forms::{Forms, one, two};
use crate::reuse::Placer;
use crate::unswap::Unswap;

/// The most gadgets in a run that is braided. Denser layers do better as webs.
const MAX_GADGETS: usize = 6;
/// The most pieces that a gadget is moved past on one wire.
const MAX_PASSED: usize = 4 * MAX_GADGETS;

#[derive(Clone, Copy)]
pub(crate) struct BraidRules {
    /// A mixer is a rotation between two of these.
    frame: Kind,
    /// A mixer passes back over an xor's target.
    backwards: RuleIx,
    forwards: RuleIx,
}

impl BraidRules {
    pub(super) fn find(forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let frame = kinds.frame?;
        let side = one(frame, AngleExpr::ZERO, 1);
        let mixer = [side, one(kinds.turn, AngleExpr::variable(0), 1), side];
        let xor = [two(kinds.xor, 0, 1)];
        let (late, early) = ([&xor[..], &mixer].concat(), [&mixer[..], &xor].concat());
        Some(Self {
            frame,
            backwards: forms.get(&late, &early)?,
            forwards: forms.get(&early, &late)?,
        })
    }
}

type Mixer = [Node; 3];

/// The mixers of the crossings that are yet to be made in a tile, last first.
pub(super) struct Braids(Vec<[Mixer; 2]>);

impl Braids {
    /// `None` if there are too few crossings for their swaps to be taken out.
    pub fn plan(rules: &PassRules, draft: &Draft, runs: &Runs) -> Option<Self> {
        rules.unswap.as_ref()?;
        let waiting = plan::crossings(rules.braid?, rules.reader(&draft.tile)?, runs);
        (waiting.len() >= Unswap::fewest_opposed(draft)).then_some(Self(waiting))
    }

    /// Makes one more crossing. `None` once all are made.
    pub fn cross(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Placer { draft, meter, .. } = placer;
        derive(rules, rules.reader(&draft.tile)?, self.0.pop()?)
            .and_then(|proof| proof.fold(&draft.library, placer.cache, meter))
            .and_then(|mut outcome| outcome.place_all(draft, meter));
        Some(())
    }
}

/// The steps that make a crossing at two mixers.
fn derive<'a>(rules: &PassRules, reader: Reader<'a>, mixers: [Mixer; 2]) -> Option<Derivation<'a>> {
    let (tile, braid) = (reader.tile, rules.braid?);
    let mut lanes = Lanes::new(rules.lanes?, Derivation::new(tile));
    let wires = mixers.map(|mixer| tile.graph.wires(mixer[0])[0]);
    // The earlier gadget takes in the first mixer, and the later one the second.
    for (way, forwards) in [false, true].into_iter().enumerate() {
        let [one, other] = [0, 1].map(|side| {
            let end = Port::new(mixers[side][2 * way], 0);
            let (mut pieces, partner) = (Vec::new(), &wires[1 - side]);
            for piece in reader
                .phases(tile.beside(end, forwards), forwards)
                .take(MAX_PASSED)
            {
                pieces.insert(if forwards { pieces.len() } else { 0 }, piece);
                match piece {
                    Piece::Gadget(gadget) if tile.graph.wires(gadget[0]).contains(partner) => {
                        return Some((gadget, pieces));
                    }
                    _ => {}
                }
            }
            None
        });
        let ((gadget, one), (same, other)) = (one?, other?);
        (gadget == same).then_some(())?;
        lanes.pivot_on(gadget, wires[way]);
        let own = gadget.map(|node| lanes.name(node));
        for (wire, pieces) in wires.into_iter().zip([one, other]) {
            let mut lane = lanes.lane(wire, &pieces);
            lanes.sort(&mut lane, |_, atom| {
                own.contains(&atom.names()[0]) != forwards
            })?;
        }
        let [a, b, c] = mixers[way].map(|node| lanes.name(node));
        match forwards {
            false => lanes.apply(braid.backwards, own[2], &[a, b, c, own[2]]),
            true => lanes.apply(braid.forwards, a, &[own[0], a, b, c]),
        }
    }
    Some(lanes.steps)
}
