//! The circuit in which the wires of a parity network make their visits.

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::Plan;
use rustc_hash::FxHashMap;

use super::ParityNetwork;
use crate::pieces::{Piece, Reader};

/// Wires go by their ranks.
struct Visits<'a> {
    tours: &'a super::Plan,
    /// By hub and visitor.
    gadgets: FxHashMap<[usize; 2], [Node; 3]>,
    /// One on each wire.
    ports: Vec<Port>,
    plan: Plan,
}

pub(super) fn of(reader: Reader<'_>, network: &ParityNetwork, tours: &super::Plan) -> Option<Plan> {
    let count = network.vertices.len();
    let (mut wires, mut rows) = (vec![0; count], vec![Vec::new(); count]);
    for (&(wire, _), &rank) in network.vertices.iter().zip(&tours.ranks) {
        wires[rank] = wire;
    }
    let (mut gadgets, mut visitors) = (FxHashMap::default(), vec![Vec::new(); count]);
    for (&gadget, edge) in network.gadgets.iter().zip(&network.edges) {
        let [one, other] = edge.map(|vertex| tours.ranks[vertex]);
        gadgets.insert([one.min(other), one.max(other)], gadget);
        visitors[one.min(other)].push(one.max(other));
        rows[one].push(gadget);
        rows[other].push(gadget);
    }
    for (wire, hubs) in tours.visits.iter().enumerate() {
        let detours = hubs
            .iter()
            .filter(|&&hub| !gadgets.contains_key(&[hub, wire]));
        detours.for_each(|&hub| visitors[hub].push(wire));
    }
    let lanes = || wires.iter().copied().zip(&rows);
    let rotations = lanes().map(|(wire, row)| rotations(reader, wire, row));
    let rotations: Vec<Vec<Node>> = rotations.collect::<Option<_>>()?;
    let region = [network.gadgets.concat(), rotations.concat()].concat();
    let mut visits = Visits {
        tours,
        gadgets,
        ports: lanes()
            .map(|(wire, row)| reader.port(row[0][0], wire))
            .collect(),
        plan: Plan::new(reader.tile, region),
    };
    for (hub, visitors) in visitors.iter().enumerate() {
        for &wire in visitors {
            let gadget = visits.gadgets.get(&[hub, wire]);
            if let Some(&gadget) = gadget.filter(|it| reader.port(it[0], wires[wire]).side() == 0) {
                visits.plan.reverse(gadget);
            }
        }
        visits.receive(hub, visitors);
    }
    (rotations.iter()).for_each(|rotations| visits.plan.keep_merged(rotations));
    Some(visits.plan)
}

/// The rotations between a wire's gadgets. `None` if anything else stands there.
fn rotations(reader: Reader<'_>, wire: u32, row: &[[Node; 3]]) -> Option<Vec<Node>> {
    let mut along = reader.phases(row.first().map(|first| reader.port(first[0], wire)), true);
    let mut rotations = Vec::new();
    for &gadget in row {
        loop {
            match along.next()? {
                Piece::Rz(rz) => rotations.push(rz),
                piece if piece == Piece::Gadget(gadget) => break,
                _ => return None,
            }
        }
    }
    Some(rotations)
}

impl Visits<'_> {
    /// The hub's turn: the visitors that have not hopped there arrive, and then all leave.
    fn receive(&mut self, hub: usize, visitors: &[usize]) {
        let mut parties: FxHashMap<usize, Vec<usize>> = FxHashMap::default();
        let mut leaving = Vec::new();
        for &wire in visitors {
            if self.tours.source(wire, hub).is_none() {
                self.visit([hub, wire], 0..2);
            }
            let next = self.tours.visits[wire].range(hub + 1..).next();
            match next.filter(|&&next| self.tours.source(wire, next) == Some(hub)) {
                Some(&next) => parties.entry(next).or_default().push(wire),
                None => leaving.push((wire, hub)),
            }
        }
        // A party hops to the wire that it follows before that one leaves.
        leaving.reverse();
        while let Some(&(wire, next)) = leaving.last() {
            if let Some(party) = parties.remove(&wire) {
                leaving.extend(party.into_iter().rev().map(|follower| (follower, wire)));
            } else {
                leaving.pop();
                self.visit([next, wire], if next == hub { 2..3 } else { 0..2 });
            }
        }
    }

    /// Those gates of the visit's gadget. A detour has none, and gets a new CNOT.
    fn visit(&mut self, visit @ [hub, wire]: [usize; 2], gates: std::ops::Range<usize>) {
        match self.gadgets.get(&visit) {
            Some(gadget) => gadget[gates].iter().for_each(|&gate| self.plan.keep(gate)),
            None => self.plan.add(self.ports[hub], self.ports[wire]),
        }
    }
}
