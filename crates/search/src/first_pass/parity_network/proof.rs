//! The steps that rebuild a parity network.
//!
//! Each gadget is made to change its later wire, so its CNOTs are that wire's *arrival* at a hub and
//! its *departure*. Then each hub, from the last to the first, joins the departures and arrivals of
//! the wires that hop to it. Joining makes the hub's own detours.

use std::collections::BTreeMap;

use regraft_diff::graph::Node;
use rustc_hash::FxHashMap;

use super::{ParityNetwork, Plan};
use crate::derivation::Derivation;
use crate::first_pass::PassRules;
use crate::first_pass::lanes::{Atom, Lanes, Name};
use crate::first_pass::pieces::{Piece, Reader};
use crate::shape::Tokened;

/// A hub and a wire that visits it, by their ranks.
type Visit = [usize; 2];

struct ParityNetworkProof<'a> {
    rules: &'a PassRules,
    steps: Lanes<'a>,
    /// By rank.
    lanes: Vec<Vec<Atom>>,
    /// The arrival and the departure of each visit.
    cnots: FxHashMap<Visit, [Name; 2]>,
    /// The visit of each of those CNOTs.
    visits: FxHashMap<Name, Visit>,
}

pub(super) fn derive<'a>(
    rules: &'a PassRules,
    tile: &'a Tokened,
    parity_network: &ParityNetwork,
    plan: &Plan,
) -> Option<Derivation<'a>> {
    let mut proof = ParityNetworkProof {
        rules,
        steps: Lanes::new(rules.lanes?, Derivation::new(tile)),
        lanes: vec![Vec::new(); parity_network.vertices.len()],
        cnots: FxHashMap::default(),
        visits: FxHashMap::default(),
    };
    let mut rows = vec![Vec::new(); parity_network.vertices.len()];
    for (&gadget, &edge) in parity_network.gadgets.iter().zip(&parity_network.edges) {
        let mut ends = edge;
        ends.sort_unstable_by_key(|&vertex| plan.ranks[vertex]);
        proof
            .steps
            .pivot_on(gadget, parity_network.vertices[ends[1]].0);
        let cnots = [gadget[0], gadget[2]].map(|cnot| proof.steps.name(cnot));
        proof.note(ends.map(|vertex| plan.ranks[vertex]), cnots);
        edge.iter().for_each(|&vertex| rows[vertex].push(gadget));
    }
    let reader = rules.reader(tile)?;
    for ((row, &(wire, _)), &rank) in rows.iter().zip(&parity_network.vertices).zip(&plan.ranks) {
        let lane = proof.steps.lane(wire, &with_turns(reader, wire, row)?);
        proof.lanes[rank] = proof.tidy(lane)?;
    }
    for hub in (0..parity_network.vertices.len()).rev() {
        proof.receive(plan, hub)?;
    }
    Some(proof.steps.steps)
}

/// A wire's gadgets and the rotations between them. `None` if anything else stands there.
fn with_turns(reader: Reader<'_>, wire: u32, row: &[[Node; 3]]) -> Option<Vec<Piece>> {
    let mut along = reader.phases(row.first().map(|first| reader.port(first[0], wire)), true);
    let mut pieces = Vec::new();
    for &gadget in row {
        while pieces.last() != Some(&Piece::Gadget(gadget)) {
            let is_own = |at: &Piece| matches!(at, Piece::Rz(_)) || *at == Piece::Gadget(gadget);
            pieces.push(along.next().filter(is_own)?);
        }
    }
    Some(pieces)
}

impl ParityNetworkProof<'_> {
    fn note(&mut self, visit: Visit, cnots: [Name; 2]) {
        self.cnots.insert(visit, cnots);
        self.visits.extend(cnots.map(|cnot| (cnot, visit)));
    }

    /// Merges a lane's rotations into one after its end, and returns the rest of it.
    fn tidy(&mut self, mut lane: Vec<Atom>) -> Option<Vec<Atom>> {
        // Neighbours are exchanged there and back, so that the whole parity network is one rewrite.
        // A part of it alone might close a cycle, or gain nothing and so not be selected.
        for pair in lane.windows(2) {
            self.steps.exchange(pair[0], pair[1])?;
            self.steps.exchange(pair[1], pair[0])?;
        }
        self.steps.sweep(&mut lane, true)?;
        lane.pop_if(|atom| matches!(atom, Atom::Rz(_)));
        Some(lane)
    }

    /// Puts a hub's wire in its final order, and makes every hop to it one CNOT.
    fn receive(&mut self, plan: &Plan, hub: usize) -> Option<()> {
        let mut lane = std::mem::take(&mut self.lanes[hub]);
        let mut parties: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for wire in lane.iter().filter_map(|&atom| self.arriver(atom)) {
            if let Some(source) = plan.source(wire, hub) {
                parties.entry(source).or_default().push(wire);
            }
        }
        let mut places = FxHashMap::default();
        for (&source, party) in &mut parties {
            *party = self.gather([source, hub], party)?;
            places.extend((party.iter().zip(1..)).map(|(&wire, at)| (wire, (source, at))));
        }
        let keys: Vec<(usize, usize)> = (lane.iter())
            .map(|&atom| match (atom, self.arriver(atom)) {
                (Atom::Gadget([open, ..]), _) => (self.visits[&open][0], 0),
                (_, Some(wire)) => places.get(&wire).copied().unwrap_or((hub, 0)),
                (_, None) => (hub, 1),
            })
            .collect();
        self.steps.sort(&mut lane, |at, _| keys[at])?;
        (parties.into_iter()).try_for_each(|(source, party)| self.join([source, hub], &party))
    }

    /// The wire that arrives by this atom of its hub's lane.
    fn arriver(&self, atom: Atom) -> Option<usize> {
        let Atom::Control(cnot) = atom else {
            return None;
        };
        let visit = self.visits[&cnot];
        (self.cnots[&visit][0] == cnot).then_some(visit[1])
    }

    /// Brings the departures of a party together, straight after that of the wire that it follows if
    /// there is one. Returns the party in their order.
    fn gather(&mut self, visit @ [source, _]: Visit, party: &[usize]) -> Option<Vec<usize>> {
        let departure = |&wire: &usize| (self.cnots[&[source, wire]][1], wire);
        let members: FxHashMap<Name, usize> = party.iter().map(departure).collect();
        let member = |atom: &Atom| members.get(&atom.names()[0]).copied();
        let lane = &mut self.lanes[source];
        let mut places = (0..lane.len()).filter(|&at| member(&lane[at]).is_some());
        let anchor = match self.cnots.get(&visit) {
            Some(&[_, leader]) => lane.iter().position(|&at| at == Atom::Control(leader)),
            None => places.nth(party.len() / 2),
        }?;
        self.steps.sort(lane, |at, atom| match member(&atom) {
            Some(_) => 1,
            None => 2 * u8::from(at > anchor),
        })?;
        Some(lane.iter().filter_map(member).collect())
    }

    /// Lets a party follow `hub` away from `source`.
    fn join(&mut self, visit @ [source, hub]: Visit, party: &[usize]) -> Option<()> {
        let first = Atom::Control(self.cnots[&[source, party[0]]][1]);
        let start = self.lanes[source].iter().position(|&atom| atom == first)?;
        let own = self.cnots.get(&visit).copied();
        let link = |&wire: &usize| [self.cnots[&[source, wire]][1], self.cnots[&[hub, wire]][0]];
        let links: Vec<[Name; 2]> = party.iter().map(link).collect();
        let cnots = self.steps.join(self.rules, own, &links)?;
        self.note(visit, cnots);
        let (from, kept) = match own {
            Some(_) => (start - 1, &cnots[1..]),
            None => (start, &cnots[..]),
        };
        let kept = kept.iter().map(|&cnot| Atom::Control(cnot));
        self.lanes[source].splice(from..start + party.len(), kept);
        Some(())
    }
}
