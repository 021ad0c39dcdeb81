//! The steps that join a fan.

use rustc_hash::FxHashMap;

use super::{Fan, Spoke, column};
use crate::derivation::{Derivation, Handle};
use crate::first_pass::PassRules;
use crate::first_pass::lanes::{Lanes, Name};
use crate::first_pass::pieces::{Piece, Reader};

/// The steps, and the CNOT that gives the second hub its value back.
pub(super) fn prove<'a>(
    rules: &PassRules,
    reader: Reader<'a>,
    fan: &Fan,
    is_gathered: bool,
) -> Option<(Derivation<'a>, Handle)> {
    let mut lanes = Lanes::new(rules.lanes?, Derivation::new(reader.tile));
    let needs_clearing = |link: &&Spoke| !(is_gathered && link.turns.is_empty());
    for link in fan.links.iter().filter(needs_clearing) {
        clear(rules, reader, &mut lanes, link)?;
    }
    let cnots =
        |link: &Spoke| [link.closing.last(), link.opening.first()].map(|cnot| lanes.name(cnot));
    let links: Vec<[Name; 2]> = fan.links.iter().map(cnots).collect();
    // The links come last on the first hub, and first on the second.
    for (side, others) in [0, usize::MAX].into_iter().enumerate() {
        let (hub, row) = (fan.hubs[side], &fan.rows[side]);
        for piece in row {
            if let Piece::Gadget(gadget) = *piece {
                lanes.pivot_on(gadget, reader.across(gadget[0], hub));
            }
        }
        let places: FxHashMap<Name, usize> =
            links.iter().map(|cnots| cnots[side]).zip(1..).collect();
        let mut lane = lanes.lane(hub, row);
        lanes.sweep(&mut lane, true)?;
        lanes.sort(&mut lane, |_, atom| {
            places.get(&atom.names()[0]).copied().unwrap_or(others)
        })?;
    }
    let [_, undo] = lanes.join(rules, None, &links)?;
    let undo = lanes.handle(undo);
    Some((lanes.steps, undo))
}

/// Moves the rotations between a link's CNOTs out through one of its gadgets. A wire that is linked
/// for the first time has all the rotations of its column gathered before the link.
fn clear(rules: &PassRules, reader: Reader<'_>, lanes: &mut Lanes<'_>, link: &Spoke) -> Option<()> {
    if let Piece::Gadget([open, ..]) = link.closing {
        return column::gather(rules, reader, lanes, reader.port(open, link.wire));
    }
    let turns = link.turns.iter().map(|&rz| Piece::Rz(rz));
    let mut lane = lanes.lane(link.wire, &Vec::from_iter(turns.chain([link.opening])));
    lanes.sweep(&mut lane, true)
}
