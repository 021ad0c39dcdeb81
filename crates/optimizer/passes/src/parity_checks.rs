//! Holding a parity that is read again and again, on a device's pairs.
//!
//! A *check* adds the same *members* to an ancilla in round after round, with a measurement between.
//! If no other gate reads one member, and all that is added to the members meanwhile leaves their sum
//! as it was, that member can hold the sum throughout. Each round then takes one CNOT, and nothing need
//! be added to the holder. The sum is made and unmade across the ancilla, so no new pair is used.
//!
//! The other members are then read by one check fewer, and may hold a sum in their turn. All of this also
//! holds with controls and targets exchanged.

use std::hash::BuildHasher;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::PlaceLinear;
use regraft_provers::linear::Plan;
use regraft_tile::reuse::Placer;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::pieces::Reader;
use super::stage::{Setting, Stage, start_if};
use super::{PassRules, PortSet};

/// The fewest rounds that can pay for making and unmaking a sum, and the most in one rewrite.
const ROUNDS: [usize; 2] = [3, 64];
/// The most gates in a round on one wire.
const REACH: usize = 32;
/// The most gates that are looked at to tell where a sum can be made, or unmade.
const MAX_BEYOND: usize = 4096;

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let tile = &at.draft.tile;
    let is_fence = |node| tile.token(node).kind() == Kind::FENCE;
    let is_due = !at.is_free() && at.rules.linear.is_some() && tile.graph.nodes().any(is_fence);
    start_if(is_due, Checks::default)
}

#[derive(Default)]
struct Checks {
    /// The later reads of holders that have been tried.
    tried: PortSet,
}

impl Stage for Checks {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        waiting: &mut Vec<Node>,
    ) {
        for side in 0..2 {
            if placer.draft.tile.graph.is_live(node) {
                self.hold(rules, placer, Port::new(node, side), waiting);
            }
        }
    }
}

impl Checks {
    /// Lets the member with this `read` hold its check's sum, if it can.
    fn hold(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        read: Port,
        waiting: &mut Vec<Node>,
    ) {
        let Some(reader) = rules.reader(&placer.draft.tile) else {
            return;
        };
        if !reader.is_cnot(&read) || std::mem::take(self.tried.at(read)) {
            return;
        }
        let Some(check) = Check::held_by(reader, read) else {
            return;
        };
        placer.meter.tries += (check.rounds.len() * REACH) as u64;
        (check.holder_reads().skip(1)).for_each(|read| *self.tried.at(read) = true);
        let plan = check.plan(true).or_else(|| check.plan(false));
        if let Some(mut made) = plan.and_then(|plan| placer.place_gains(rules, &plan)) {
            // The other members' gates have been made anew, and may now be a holder's.
            placer.draft.tile.graph.sort(&mut made);
            for port in made.iter().flat_map(|&gate| placer.draft.tile.ports(gate)) {
                *self.tried.at(port) = false;
            }
            waiting.extend(made.into_iter().rev());
        }
    }
}

struct Check<'a> {
    reader: Reader<'a>,
    holder: u32,
    /// The side of its CNOTs that the members are on.
    side: usize,
    /// The CNOTs of each, in the ancilla's order.
    rounds: Vec<Vec<Node>>,
}

impl<'a> Check<'a> {
    /// The check whose first round has this read, for as long as nothing else reads that member.
    fn held_by(reader: Reader<'a>, first: Port) -> Option<Self> {
        let side = first.side();
        let (tile, ancilla) = (reader.tile, |read: &Port| {
            reader.wire(Port::new(read.node(), 1 - side))
        });
        let ports = std::iter::once(first).chain(tile.along(first, true));
        let reads = (ports
            .take(ROUNDS[1] * REACH)
            .take_while(|port| reader.is_cnot(port)))
        .filter(|port| port.side() == side)
        .take_while(|read| ancilla(read) == ancilla(&first));
        let members = |round: &[Node]| {
            let mut members =
                Vec::from_iter(round.iter().map(|&cnot| tile.graph.wires(cnot)[side]));
            members.sort_unstable();
            members
        };
        let mut rounds = reads.map(|read| run(reader, Port::new(read.node(), 1 - side)));
        let opening = rounds.next()?;
        let wanted = members(&opening);
        (wanted.len() > 1 && wanted.is_sorted_by(|a, b| a < b)).then_some(())?;
        let alike = rounds.take_while(|round| members(round) == wanted);
        let rounds = Vec::from_iter(std::iter::once(opening).chain(alike).take(ROUNDS[1]));
        (rounds.len() >= ROUNDS[0]).then(|| Self {
            reader,
            holder: reader.wire(first),
            side,
            rounds,
        })
    }

    fn holder_reads(&self) -> impl Iterator<Item = Port> {
        let reads = self
            .rounds
            .iter()
            .flatten()
            .map(|&cnot| Port::new(cnot, self.side));
        reads.filter(|&read| self.reader.wire(read) == self.holder)
    }

    /// The first round, or the last.
    fn end(&self, forwards: bool) -> &[Node] {
        &self.rounds[usize::from(forwards) * (self.rounds.len() - 1)]
    }

    /// The members' ports beyond that round, as far as a moment at which the ancilla is still in it.
    /// The farther that is, the more rounds later checks can hold a sum for.
    fn margin(&self, forwards: bool) -> Option<Vec<Port>> {
        let (reader, tile, round) = (self.reader, self.reader.tile, self.end(forwards));
        let outermost = Port::new(
            round[usize::from(forwards) * (round.len() - 1)],
            1 - self.side,
        );
        let mut stops = Vec::from_iter(tile.beside(outermost, forwards).map(Port::node));
        let mut margin = Vec::new();
        for read in round.iter().map(|&cnot| Port::new(cnot, self.side)) {
            for (count, port) in tile.along(read, forwards).enumerate() {
                let reads_holder = port.side() == self.side && reader.wire(port) == self.holder;
                if count == REACH || !reader.is_cnot(&port) || reads_holder {
                    stops.push(port.node());
                    break;
                }
                margin.push(port);
            }
        }
        let time = |node| i128::from(tile.graph.label(node)) * if forwards { 1 } else { -1 };
        let inner = margin
            .iter()
            .map(|port| port.node())
            .chain(round.iter().copied());
        let (horizon, mut beyond) = (inner.map(time).max()?, FxHashSet::default());
        while let Some(node) = stops.pop() {
            if time(node) <= horizon && beyond.insert(node) {
                (beyond.len() < MAX_BEYOND && !round.contains(&node)).then_some(())?;
                stops.extend(
                    tile.ports(node)
                        .filter_map(|port| tile.beside(port, forwards))
                        .map(Port::node),
                );
            }
        }
        margin.retain(|port| !beyond.contains(&port.node()));
        Some(margin)
    }

    /// All the members' ports while the sum is held. Margins may reach into the making of other sums.
    fn ports(&self, has_margins: bool) -> Option<Vec<Port>> {
        let margin = |forwards| {
            if has_margins {
                self.margin(forwards)
            } else {
                Some(Vec::new())
            }
        };
        let (mut ports, last) = ([margin(false)?, margin(true)?].concat(), self.end(true));
        for first in self
            .end(false)
            .iter()
            .map(|&cnot| Port::new(cnot, self.side))
        {
            let mut later = self
                .reader
                .tile
                .along(first, true)
                .take(self.rounds.len() * REACH);
            ports.push(first);
            while !last.contains(&ports.last()?.node()) {
                ports.push(later.next().filter(|port| self.reader.is_cnot(port))?);
            }
        }
        ports.sort_by_key(|port| self.reader.tile.graph.label(port.node()));
        Some(ports)
    }

    /// The gates that add to the members, with those that their controls have between them. `None`
    /// if they change what any round reads, or the sum in the end.
    fn additions(&self, ports: &[Port]) -> Option<Vec<Node>> {
        let reader = self.reader;
        let round_of: FxHashMap<Node, usize> = (self.rounds.iter().enumerate())
            .flat_map(|(at, round)| round.iter().map(move |&cnot| (cnot, at)))
            .collect();
        let members = FxHashSet::from_iter(ports.iter().map(|&port| reader.wire(port)));
        // Each value that is added stands for a random word.
        let (mut added, mut sums) = (FxHashMap::<u32, u64>::default(), vec![0; self.rounds.len()]);
        let (mut earlier, mut gates) = (FxHashMap::<Node, usize>::default(), Vec::new());
        for &port in ports {
            let (node, value) = (port.node(), added.entry(reader.wire(port)).or_default());
            if port.side() == self.side {
                (round_of.get(&node)).inspect(|&&round| sums[round] ^= *value);
                continue;
            }
            let source = Port::new(node, self.side);
            (!members.contains(&reader.wire(source))).then_some(())?;
            let run = run(reader, source);
            let place = run.iter().position(|&gate| gate == node)?;
            *value ^= FxBuildHasher.hash_one(run[0]);
            gates.extend(run.get(*earlier.entry(run[0]).or_insert(place)..place)?);
        }
        let is_kept = added.values().fold(0, |sum, value| sum ^ value) == 0;
        (is_kept && sums.iter().all(|&sum| sum == 0)).then_some(gates)
    }

    fn plan(&self, has_margins: bool) -> Option<Plan> {
        let (reader, ports) = (self.reader, self.ports(has_margins)?);
        let is_held = |port: Port| reader.wire(port) == self.holder;
        let reads = self
            .rounds
            .iter()
            .flatten()
            .map(|&cnot| Port::new(cnot, self.side));
        let writes = ports
            .iter()
            .copied()
            .filter(|&port| port.side() != self.side && is_held(port));
        let spare = reads.filter(|&read| !is_held(read)).chain(writes);
        let spare = FxHashSet::from_iter(spare.map(Port::node));
        (spare.len() > 4 * self.end(false).len()).then_some(())?;
        let mut region = self.additions(&ports)?;
        region.extend(ports.iter().map(|port| port.node()));
        let mut plan = Plan::new(reader.tile, region);
        let toggle = |plan: &mut Plan, round: &[Node]| {
            let mut reads = Vec::from_iter(round.iter().map(|&cnot| Port::new(cnot, self.side)));
            reads.sort_by_key(|&read| !is_held(read));
            let ancilla = Port::new(round[0], 1 - self.side);
            let mut add = |from, to| match self.side {
                0 => plan.add(from, to),
                _ => plan.add(to, from),
            };
            for _ in 0..2 {
                add(ancilla, reads[0]);
                reads[1..].iter().for_each(|&read| add(read, ancilla));
            }
        };
        toggle(&mut plan, self.end(false));
        for gate in plan.region().to_vec() {
            if !spare.contains(&gate) {
                plan.keep(gate);
            }
        }
        toggle(&mut plan, self.end(true));
        Some(plan)
    }
}

/// The CNOTs in a row around `port` that have its wire on the same side, in time order.
fn run(reader: Reader<'_>, port: Port) -> Vec<Node> {
    let is_alike = move |other: &Port| reader.is_cnot(other) && other.side() == port.side();
    let way = |forwards| {
        reader
            .tile
            .along(port, forwards)
            .take(REACH)
            .take_while(is_alike)
    };
    let mut run = Vec::from_iter(way(false));
    run.reverse();
    (run.into_iter().chain([port]).chain(way(true)))
        .map(Port::node)
        .collect()
}
