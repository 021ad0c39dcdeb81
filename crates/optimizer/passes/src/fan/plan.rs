//! The circuit in which a fan is joined.

use regraft_diff::graph::Node;
use regraft_provers::linear::Plan;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Fan;
use crate::pieces::{Piece, Reader};

/// The first row, then the fan-out of the hubs' sum, then the second row. `None` if the rows cannot
/// come in that order.
pub(super) fn of(reader: Reader<'_>, fan: &Fan) -> Option<Plan> {
    let tile = reader.tile;
    let [early, late] = (fan.rows.each_ref()).map(|row| row.iter().flat_map(Piece::gates).copied());
    let late = FxHashSet::from_iter(late);
    let mut earlier = (early.clone().flat_map(|gate| tile.ports(gate)))
        .filter_map(|port| tile.beside(port, false));
    earlier
        .all(|port| !late.contains(&port.node()))
        .then_some(())?;

    let turns = fan.links.iter().flat_map(|link| &link.turns).copied();
    let mut plan = Plan::new(tile, early.chain(late).chain(turns).collect());
    let links = fan
        .links
        .iter()
        .flat_map(|link| [link.closing, link.opening].map(|it| (it.first(), link)));
    let links = FxHashMap::from_iter(links);
    let hubs = [0, 1].map(|side| reader.port(fan.rows[side][0].first(), fan.hubs[side]));
    for (side, row) in fan.rows.iter().enumerate() {
        if side == 1 {
            plan.add(hubs[0], hubs[1]);
            (fan.links.iter()).for_each(|link| plan.keep(link.opening.first()));
            plan.add(hubs[0], hubs[1]);
        }
        let mut rotations: Vec<Node> = Vec::new();
        for &piece in row {
            if let Piece::Gadget(gadget) = piece
                && reader.port(gadget[0], fan.hubs[side]).side() == 1
            {
                plan.reverse(gadget);
            }
            // The rotations within a link leave it through one of its gadgets, the first if it can.
            match (piece, links.get(&piece.first())) {
                (Piece::Rz(rz), _) => rotations.push(rz),
                (_, None) => piece.gates().iter().for_each(|&gate| plan.keep(gate)),
                (Piece::Cnot(_), Some(_)) => {}
                (Piece::Gadget([open, rz, _]), Some(link)) if side == 0 => {
                    plan.keep_merged(&link.turns);
                    plan.keep(open);
                    plan.keep(rz);
                }
                (Piece::Gadget([_, rz, close]), Some(link)) => {
                    plan.keep(rz);
                    plan.keep(close);
                    if let Piece::Cnot(_) = link.closing {
                        plan.keep_merged(&link.turns);
                    }
                }
            }
        }
        plan.keep_merged(&rotations);
    }
    Some(plan)
}
