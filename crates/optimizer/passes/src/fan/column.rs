//! Sorting the columns of a ladder, and gathering their rotations.
//!
//! A *column* is the gadgets on one wire before its Hadamard. They commute, so a file may list
//! them in any order, but fans need them in the order in which their hubs changed frame.

use regraft_diff::graph::Port;
use regraft_tile::derivation::Derivation;
use regraft_tile::reuse::Placer;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Fan, MAX_PIECES, Spoke};
use crate::PassRules;
use crate::lanes::Lanes;
use crate::pieces::{Piece, Reader};

/// A column's rotations are gathered from this many pieces, so that a row's worth of gadgets is left.
const MAX_GATHERED: usize = 3 * MAX_PIECES;

/// By port, when its wire took the value that it has there. It holds until the tile changes.
#[derive(Default)]
struct Changes(FxHashMap<Port, u64>);

impl Changes {
    fn last_before(&mut self, reader: Reader<'_>, port: Port) -> u64 {
        let mut way = reader.tile.along(port, false).take(MAX_GATHERED);
        let time = way.find_map(|at| match reader.is_rz(&at) || reader.is_cnot(&at) {
            true => self.0.get(&at).copied(),
            false => Some(reader.tile.graph.label(at.node())),
        });
        *self.0.entry(port).or_insert(time.unwrap_or(0))
    }
}

/// Sorts each column that the row from `start` has a gadget in. Returns where that row now starts.
pub(super) fn sort_all(
    rules: &PassRules,
    placer: &mut Placer<'_, '_>,
    start: Port,
) -> Option<Port> {
    let mut changes = Changes::default();
    change_all(rules, placer, start, |rules, reader, port, tries| {
        sort(rules, reader, port, &mut changes, tries).inspect(|_| changes.0.clear())
    })
}

/// The wires whose columns end at a Hadamard, and that the fan is the first on.
fn due(rules: &PassRules, reader: Reader<'_>, fan: &Fan) -> impl Iterator<Item = u32> {
    let is_due = move |link: &&Spoke| {
        let column = reader.pieces(reader.port(link.closing.first(), link.wire));
        let end = || reader.after(column.take(MAX_GATHERED).last()?, link.wire);
        is_gadget(&link.closing)
            && rules
                .tuck
                .is_some_and(|tuck| tuck.is_hadamard(reader, end()))
    };
    fan.links.iter().filter(is_due).map(|link| link.wire)
}

pub(super) fn any_is_due(rules: &PassRules, reader: Reader<'_>, fan: &Fan) -> bool {
    due(rules, reader, fan).next().is_some()
}

/// Gathers the rotations of each of those columns. Returns where the fan's first row now starts.
pub(super) fn gather_all(
    rules: &PassRules,
    placer: &mut Placer<'_, '_>,
    fan: &Fan,
) -> Option<Port> {
    let reader = rules.reader(&placer.draft.tile)?;
    let start = reader.port(fan.rows[0][0].first(), fan.hubs[0]);
    let mut wires = FxHashSet::from_iter(due(rules, reader, fan));
    change_all(rules, placer, start, |rules, reader, port, _| {
        wires.remove(&reader.wire(port)).then_some(())?;
        let mut lanes = Lanes::new(rules.lanes?, Derivation::new(reader.tile));
        gather(rules, reader, &mut lanes, port)?;
        Some(lanes.steps)
    })
}

/// Gathers the rotations on a wire before the gadget that starts at `port`.
///
/// The wire may not hold its own value again until the end of the ladder, where a tuck needs it to
/// have a quarter turn and no other.
fn gather(rules: &PassRules, reader: Reader<'_>, lanes: &mut Lanes<'_>, port: Port) -> Option<()> {
    let wire = reader.wire(port);
    let port = first_gadget(reader, port);
    let row: Vec<Piece> = reader.pieces(port).take(MAX_GATHERED).collect();
    let mut lane = rules.tuck?.leave_quarter(reader, lanes, wire, &row)?;
    lanes.sweep(&mut lane, false)
}

/// Places what `derive` makes of each column that the row from `start` has a gadget in.
fn change_all(
    rules: &PassRules,
    placer: &mut Placer<'_, '_>,
    start: Port,
    mut derive: impl for<'a> FnMut(&PassRules, Reader<'a>, Port, &mut u64) -> Option<Derivation<'a>>,
) -> Option<Port> {
    let Some(anchor) = placer.draft.tile.beside(start, false) else {
        return Some(start);
    };
    let mut done = 0;
    loop {
        let reader = rules.reader(&placer.draft.tile)?;
        let start = reader.tile.beside(anchor, true)?;
        let found = reader
            .row(start)
            .enumerate()
            .skip(done)
            .find_map(|(at, piece)| {
                let Piece::Gadget([open, ..]) = piece else {
                    return None;
                };
                let port = reader.port(open, reader.across(open, reader.wire(start)));
                Some((at, derive(rules, reader, port, &mut placer.meter.tries)?))
            });
        let Some((at, proof)) = found else {
            return Some(start);
        };
        done = at + 1;
        let outcome = proof.fold(&placer.draft.library, placer.cache, placer.meter);
        outcome.and_then(|mut outcome| outcome.place_all(placer.draft, placer.meter));
    }
}

/// The steps that sort the column of the gadget that starts at `port`. `None` if it is in order.
fn sort<'a>(
    rules: &PassRules,
    reader: Reader<'a>,
    port: Port,
    changes: &mut Changes,
    tries: &mut u64,
) -> Option<Derivation<'a>> {
    let (tile, tuck, wire) = (reader.tile, rules.tuck?, reader.wire(port));
    let start = first_gadget(reader, port);
    let column: Vec<Piece> = reader.phases(Some(start), true).take(MAX_PIECES).collect();
    let end = reader.after(*column.last()?, wire);
    let mut after = tile.along(end?, true).take(MAX_PIECES);
    // A second Hadamard would make it a rotation about the other axis, and this a mere layer.
    let [is_framed, is_framed_again] =
        [end, after.find(|at| !reader.is_rz(at))].map(|at| tuck.is_hadamard(reader, at));
    (is_framed && !is_framed_again).then_some(())?;

    let since = |piece: &Piece| {
        let hub = reader.across(piece.first(), wire);
        changes.last_before(reader, reader.port(piece.first(), hub))
    };
    let gadgets = || column.iter().filter(|piece| is_gadget(piece));
    let times: Vec<u64> = gadgets().map(since).collect();
    *tries += times.len() as u64 / 4;
    (!times.is_sorted()).then_some(())?;

    let mut lanes = Lanes::new(rules.lanes?, Derivation::new(tile));
    let mut keys = FxHashMap::default();
    for (piece, time) in gadgets().zip(times) {
        if let Piece::Gadget(gadget) = *piece {
            lanes.pivot_on(gadget, wire);
            keys.insert(lanes.name(gadget[0]), time);
        }
    }
    let mut lane = lanes.lane(wire, &column);
    lanes.sweep(&mut lane, false)?;
    lanes.sort(&mut lane, |_, atom| keys.get(&atom.names()[0]))?;
    Some(lanes.steps)
}

/// Where the first gadget starts that has only phases between it and the one that starts at `port`.
fn first_gadget(reader: Reader<'_>, port: Port) -> Port {
    let before = reader.phases(reader.tile.beside(port, false), false);
    let first = before.take(MAX_PIECES).filter(is_gadget).last();
    first.map_or(port, |first| reader.port(first.first(), reader.wire(port)))
}

fn is_gadget(piece: &Piece) -> bool {
    matches!(piece, Piece::Gadget(_))
}
