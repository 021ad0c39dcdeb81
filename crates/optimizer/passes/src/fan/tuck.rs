//! Tucking away two of the three CNOTs that pass from one hub of a Fourier transform to the next.
//!
//! The last gadget on the next hub ends with a CNOT from the present one. After a Hadamard,
//! the joined fan makes the sum of the two hubs and undoes it. If a quarter turn stands before the
//! Hadamard, the first two of these CNOTs are one gate that commutes with the fan, and that
//! gate and the third are one CNOT.

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_rules::{Library, RuleIx};
use regraft_tile::derivation::Derivation;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;

use super::{Fan, MAX_PIECES};
use crate::PassRules;
use crate::lanes::{Atom, Lanes};
use crate::pieces::{Piece, Reader};
use crate::place::place_derived;
use crate::rules::{GadgetRules, QUARTER};

#[derive(Clone, Copy)]
pub(crate) struct TuckRules {
    hadamard: Kind,
    /// A CNOT gets a quarter turn before its control, and the opposite one after.
    twist: RuleIx,
    /// The first two CNOTs become one from the next hub, amid gates on the present one.
    fold: RuleIx,
    /// That and the third become one.
    close: RuleIx,
}

impl TuckRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let [twist, fold, close] = library.needs(["twist_control", "tuck_fold", "tuck_close"])?;
        Some(Self {
            hadamard: kinds.hadamard?,
            twist,
            fold,
            close,
        })
    }

    pub(super) fn is_hadamard(self, reader: Reader<'_>, port: Option<Port>) -> bool {
        port.is_some_and(|port| reader.tile.token(port.node()).kind() == self.hadamard)
    }

    /// Whether the fan's second hub has just changed frame, after a CNOT with the first.
    pub(super) fn suits(self, reader: Reader<'_>, fan: &Fan) -> bool {
        let [first, second] = fan.hubs;
        let start = reader.port(fan.rows[1][0].first(), second);
        let mut before = reader.tile.along(start, false).take(MAX_PIECES);
        self.is_hadamard(reader, before.next())
            && (before.find(|at| !reader.is_rz(at)))
                .is_some_and(|at| reader.is_cnot(&at) && reader.across(at.node(), second) == first)
    }

    /// Puts the quarter turn that a tuck needs after a row, and returns the lane that is left before it.
    pub(super) fn leave_quarter(
        self,
        reader: Reader<'_>,
        lanes: &mut Lanes<'_>,
        wire: u32,
        row: &[Piece],
    ) -> Option<Vec<Atom>> {
        let last = row.iter().rposition(|at| !matches!(at, Piece::Rz(_)))?;
        if let Piece::Gadget(gadget) = row[last] {
            lanes.pivot_on(gadget, reader.across(gadget[0], wire));
        }
        let mut lane = lanes.lane(wire, &row[..=last]);
        let (cnot, [forth, back]) = (lanes.name(row[last].last()), [lanes.fresh(), lanes.fresh()]);
        lanes.apply(self.twist, cnot, &[forth, cnot, back]);
        lane.insert(lane.len() - 1, Atom::Rz(forth));
        for rz in lanes.lane(wire, &row[last + 1..]) {
            lanes.exchange(Atom::Rz(back), rz)?;
            lane.push(rz);
        }
        Some(lane)
    }
}

/// Tucks at the fan that ends with `undo`, if it has the shape for it.
pub(super) fn place(rules: &PassRules, placer: &mut Placer<'_, '_>, undo: Node) -> Option<()> {
    let site = Site::at(rules.tuck?, rules.reader(&placer.draft.tile)?, undo)?;
    place_derived(placer, |tile| {
        site.derive(rules, tile).ok_or(Unproved::Stuck)
    })
    .map(drop)
}

struct Site {
    /// A rotation, the first CNOT, a quarter turn, a Hadamard, and the other two CNOTs.
    gates: [Node; 6],
    /// The wire that leads from each CNOT to the next, and what stands on it there.
    ways: [(u32, Vec<Piece>); 2],
}

impl Site {
    fn at(tuck: TuckRules, reader: Reader<'_>, undo: Node) -> Option<Self> {
        let tile = reader.tile;
        let make = tile.beside(Port::new(undo, 0), false)?.node();
        let mut before = tile.along(Port::new(make, 1), false);
        let hadamard = before
            .next()
            .filter(|&at| tuck.is_hadamard(reader, Some(at)))?;
        let is_quarter = |at: &Port| tile.graph.op(at.node()).angle.as_turns() == Some(3 * QUARTER);
        let quarter = before.next().filter(is_quarter)?;
        let closing = before
            .next()
            .filter(|at| reader.is_cnot(at) && at.side() == 1)?;
        let rz = before.next().filter(|at| reader.is_rz(at))?;
        let way = |start: Port, end: Node| {
            let (mut at, wire, mut pieces) =
                (tile.beside(start, true)?, reader.wire(start), Vec::new());
            while at.node() != end {
                let piece = reader
                    .piece(at, 0)
                    .filter(|_| pieces.len() < 2 * MAX_PIECES)?;
                pieces.push(piece);
                at = reader.after(piece, wire)?;
            }
            Some((wire, pieces))
        };
        Some(Self {
            gates: [
                rz.node(),
                closing.node(),
                quarter.node(),
                hadamard.node(),
                make,
                undo,
            ],
            ways: [
                way(Port::new(closing.node(), 0), make)?,
                way(Port::new(make, 1), undo)?,
            ],
        })
    }

    fn derive<'a>(&self, rules: &PassRules, tile: &'a Tokened) -> Option<Derivation<'a>> {
        let (tuck, mut lanes) = (rules.tuck?, Lanes::new(rules.lanes?, Derivation::new(tile)));
        let [rz, moving, ..] = self.gates.map(|node| lanes.name(node));
        let carry = |lanes: &mut Lanes<'_>, (wire, pieces): &(u32, Vec<Piece>)| {
            let mut passed = lanes.lane(*wire, pieces).into_iter();
            passed.try_for_each(|atom| lanes.exchange(Atom::Control(moving), atom))
        };
        carry(&mut lanes, &self.ways[0])?;
        let [first, spare] = [lanes.fresh(), lanes.fresh()];
        lanes.apply(tuck.fold, rz, &[spare, spare, first, spare, moving, spare]);
        carry(&mut lanes, &self.ways[1])?;
        lanes.apply(tuck.close, first, &[spare; 3]);
        Some(lanes.steps)
    }
}
