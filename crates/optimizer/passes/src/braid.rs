//! Braiding the layers of an Ising evolution or of QAOA.
//!
//! Between two layers of gadgets, each wire has a *mixer*: a rotation about the axis that a CNOT's
//! target keeps. If a gadget ends one layer and another on the same wires starts the next, each can
//! take one mixer inside, and their CNOTs meet in a *crossing*: two opposed CNOTs, which are one CNOT
//! and a swap. Crossings are chosen in pairs, each around those chosen before, so that all their
//! swaps cancel once they are carried forward. That saves a CNOT for each crossing.

mod plan;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_rules::{Library, RuleIx};
use regraft_tile::derivation::{Derivation, Handle};
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;

use super::PassRules;
use super::lanes::Lanes;
use super::pieces::{Piece, Reader};
use super::rules::GadgetRules;
use super::runs::Runs;
use super::stage::{Setting, Stage};
use crate::unswap::Unswap;

/// The most gadgets in a run that is braided. Denser layers do better as parity networks.
const MAX_GADGETS: usize = 6;
/// The most pieces that a gadget is moved past on one wire.
const MAX_PASSED: usize = 4 * MAX_GADGETS;

/// A tile is braided if it has a crossing for this many gates.
const GATES_A_CROSSING: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) struct BraidRules {
    /// A mixer is a rotation between two of these.
    hadamard: Kind,
    /// A mixer passes back over a CNOT's target.
    backwards: RuleIx,
    forwards: RuleIx,
}

impl BraidRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            hadamard: kinds.hadamard?,
            backwards: library.need("target_past_rx")?,
            forwards: library.need("rx_past_target")?,
        })
    }
}

type Mixer = [Node; 3];

/// The mixers of some crossings, in time order, whose swaps cancel among themselves.
type Braid = Vec<[Mixer; 2]>;

/// How far the braiding has come in one tile.
pub(super) struct Braids {
    /// Last first.
    waiting: Vec<Braid>,
    /// What takes out the swaps of the latest.
    unswap: Option<Box<Unswap>>,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    Some(Box::new(Braids::plan(
        at.rules,
        &at.draft.tile,
        at.notes.runs.as_ref()?,
    )?))
}

impl Stage for Braids {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.braid(rules, placer)
    }
}

impl Braids {
    /// `None` if there are too few crossings to be worth reading the tile again.
    pub fn plan(rules: &PassRules, tile: &Tokened, runs: &Runs) -> Option<Self> {
        rules.unswap.as_ref()?;
        let waiting = plan::braids(rules.braid?, rules.reader(tile)?, runs);
        let crossings: usize = waiting.iter().map(Vec::len).sum();
        (crossings * GATES_A_CROSSING > tile.graph.len()).then_some(Self {
            waiting,
            unswap: None,
        })
    }

    /// Makes one more braid's crossings, or takes out some of their swaps. `None` once all is done.
    fn braid(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let swaps = rules.unswap.as_ref()?;
        let unswap = match self.unswap.take() {
            Some(unswap) => unswap.advance(swaps, placer.draft, placer.meter),
            None => (self.waiting.pop()?.into_iter())
                .map(|mixers| cross(rules, placer, mixers))
                .collect::<Option<Vec<Node>>>()
                .and_then(|pairs| Unswap::among(swaps, &placer.draft.tile, &pairs)),
        };
        self.unswap = unswap.map(Box::new);
        Some(())
    }
}

/// Makes a crossing, and returns its first CNOT.
fn cross(rules: &PassRules, placer: &mut Placer<'_, '_>, mixers: [Mixer; 2]) -> Option<Node> {
    let Placer { draft, meter, .. } = placer;
    let reader = rules.reader(&draft.tile)?;
    let ways = [way(reader, mixers, false)?, way(reader, mixers, true)?];
    let (proof, first) =
        meter.proved(derive(rules, reader, mixers, ways).ok_or(Unproved::Stuck))?;
    let mut outcome = proof.fold(&draft.library, placer.cache, meter)?;
    outcome.place_all(draft, meter)?;
    outcome.standing(first)
}

/// A gadget on the wires of two mixers, and what stands on each from its mixer up to that gadget.
type Way = ([Node; 3], [Vec<Piece>; 2]);

/// The way to the nearest such gadget.
fn way(reader: Reader<'_>, mixers: [Mixer; 2], forwards: bool) -> Option<Way> {
    let tile = reader.tile;
    let [one, other] = [0, 1].map(|side| {
        let end = Port::new(mixers[side][2 * usize::from(forwards)], 0);
        let (mut pieces, partner) = (Vec::new(), &tile.graph.wires(mixers[1 - side][0])[0]);
        for piece in (reader.phases(tile.beside(end, forwards), forwards)).take(MAX_PASSED) {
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
    (gadget == same).then_some((gadget, [one, other]))
}

/// The steps that make a crossing at two mixers, and its first CNOT.
fn derive<'a>(
    rules: &PassRules,
    reader: Reader<'a>,
    mixers: [Mixer; 2],
    ways: [Way; 2],
) -> Option<(Derivation<'a>, Handle)> {
    let (tile, braid) = (reader.tile, rules.braid?);
    let mut lanes = Lanes::new(rules.lanes?, Derivation::new(tile));
    let wires = mixers.map(|mixer| tile.graph.wires(mixer[0])[0]);
    let mut first = None;
    // The earlier gadget takes in the first mixer, and the later one the second.
    for (way, (gadget, passed)) in ways.into_iter().enumerate() {
        let forwards = way == 1;
        lanes.pivot_on(gadget, wires[way]);
        let own = gadget.map(|node| lanes.name(node));
        for (wire, pieces) in wires.into_iter().zip(passed) {
            let mut lane = lanes.lane(wire, &pieces);
            lanes.sort(&mut lane, |_, atom| {
                own.contains(&atom.names()[0]) != forwards
            })?;
        }
        first.get_or_insert(own[2]);
        let [a, b, c] = mixers[way].map(|node| lanes.name(node));
        match forwards {
            false => lanes.apply(braid.backwards, own[2], &[a, b, c, own[2]]),
            true => lanes.apply(braid.forwards, a, &[own[0], a, b, c]),
        }
    }
    let first = lanes.handle(first?);
    Some((lanes.steps, first))
}
