//! Tucking away two of the three CNOTs that pass from one hub of a Fourier transform to the next.
//!
//! The last gadget on the next hub ends with a CNOT from the present one. After a Hadamard,
//! the joined fan makes the sum of the two hubs and undoes it. If a quarter turn stands before the
//! Hadamard, the first two of these CNOTs are one gate that commutes with the fan, and that
//! gate and the third are one CNOT.

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, RuleIx};

use super::{Fan, MAX_PIECES};
use crate::derivation::Derivation;
use crate::first_pass::PassRules;
use crate::first_pass::lanes::{Atom, Lanes};
use crate::first_pass::pieces::{Piece, Reader};
use crate::first_pass::place::place_derived;
use crate::first_pass::rules::{GadgetRules, QUARTER};
use crate::reuse::Placer;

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
    pub(in crate::first_pass) fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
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
    place_derived(placer, |tile| derive(rules, rules.reader(tile)?, undo)).map(drop)
}

fn derive<'a>(rules: &PassRules, reader: Reader<'a>, undo: Node) -> Option<Derivation<'a>> {
    let (tile, tuck) = (reader.tile, rules.tuck?);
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

    let mut lanes = Lanes::new(rules.lanes?, Derivation::new(tile));
    // Takes a gate along its first wire, from `start` to just before `end`.
    let carry = |lanes: &mut Lanes<'_>, gate, start: Port, end: Node| {
        let (mut at, wire) = (tile.beside(start, true)?, reader.wire(start));
        for _ in 0..2 * MAX_PIECES {
            if at.node() == end {
                return Some(());
            }
            let piece: Piece = reader.piece(at, 0)?;
            for atom in lanes.lane(wire, &[piece]) {
                lanes.exchange(Atom::Control(gate), atom)?;
            }
            at = reader.after(piece, wire)?;
        }
        None
    };
    let gates = [rz, closing, quarter, hadamard].map(Port::node);
    let [rz, moving, ..] = gates.map(|node| lanes.name(node));
    for cnot in [make, undo] {
        lanes.name(cnot);
    }
    carry(&mut lanes, moving, Port::new(closing.node(), 0), make)?;
    let [first, spare] = [lanes.fresh(), lanes.fresh()];
    lanes.apply(tuck.fold, rz, &[spare, spare, first, spare, moving, spare]);
    carry(&mut lanes, moving, Port::new(make, 1), undo)?;
    lanes.apply(tuck.close, first, &[spare; 3]);
    Some(lanes.steps)
}
