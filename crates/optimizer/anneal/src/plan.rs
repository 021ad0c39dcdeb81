//! Chooses the order in which the trie matches the gates of a left side.
//!
//! A try spends its time on partial matches that lead nowhere. So each side is added where it adds
//! the least expected work: it follows nodes that are there already, and then asks first for what
//! is rarely found, such as a gate between two wires that the match has both met.

use arrayvec::ArrayVec;
use regraft_rules::{MAX_WIRES, Pattern};

use crate::census::{Census, Sort};
use crate::kinds::Traits;
use crate::register::{End, Register, detail_of};
use crate::side::MAX_LEFT;
use crate::trace::{GateMask, Trace, bits};
use crate::trie::{Filled, Growth, Reach, TrieBuilder};

/// The work of looking through one run, where entering a node is 1.
const PROBE_WORK: f32 = 0.45;
/// The chance that a gate between two wires of a match, not one and any other, is there.
const CLOSING_ODDS: f32 = 0.12;
/// The chance that a run holds nothing but the gates of a match.
const FILLED_ODDS: f32 = 0.8;

/// The runs of one wire that a partial match has touched.
#[derive(Clone, Copy)]
struct Span {
    /// The first and last run, by their number in the trace.
    runs: [u8; 2],
    /// The wire's place among those of the match.
    place: u8,
}

/// Part of a left side, in an order in which it can be matched.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    /// The gates so far, each with the port by which it is found.
    pub order: ArrayVec<(u8, u8), MAX_LEFT>,
    /// The rule's wires, as they were met.
    pub wires: ArrayVec<u8, MAX_WIRES>,
    taken: GateMask,
    spans: [Option<Span>; MAX_WIRES],
}

/// Plans one left side.
pub(crate) struct Planner<'a> {
    left: &'a Trace<'a>,
    traits: ArrayVec<Traits, MAX_LEFT>,
    /// For each set of gates, the least work to enter it and match the rest with new nodes.
    work: Vec<f32>,
    /// The cheapest way found: its added work, and its plan up to the first new node.
    best: (f32, Plan),
}

impl<'a> Planner<'a> {
    /// How to add `left` to `draft`, unless its gates cannot be matched one by one.
    pub fn plan(
        left: &'a Trace<'a>,
        traits: impl Fn(&Pattern) -> Traits,
        draft: &TrieBuilder,
    ) -> Option<(Plan, Vec<Growth>)> {
        let mut planner = Self {
            left,
            traits: left.gates.iter().map(traits).collect(),
            work: vec![f32::NAN; 1 << left.gates.len()],
            best: (f32::INFINITY, Plan::default()),
        };
        planner.follow(&Plan::default(), draft);
        let mut order = planner.best.1.order.clone();
        let (mut plan, mut growths) = (Plan::default(), Vec::new());
        while plan.taken != left.all() {
            if order.len() == growths.len() {
                let ways: Vec<_> = planner.ways(&plan).collect();
                let mut work = |(gate, _): (u8, u8)| planner.work(plan.taken | 1 << gate).to_bits();
                order.push(ways.into_iter().min_by_key(|&way| work(way))?);
            }
            growths.push(planner.grow(&mut plan, order[growths.len()]));
        }
        Some((plan, growths))
    }

    /// Explores the nodes below `node` that the side can use, and the ways of leaving them.
    fn follow(&mut self, plan: &Plan, node: &TrieBuilder) {
        if plan.taken == self.left.all() {
            self.best = (0.0, plan.clone());
        }
        let ways: ArrayVec<_, { 2 * MAX_LEFT }> = self.ways(plan).collect();
        for way in ways {
            if self.best.0 == 0.0 {
                return;
            }
            let mut grown = plan.clone();
            let growth = self.grow(&mut grown, way);
            if let Some(child) = node.child(&growth) {
                self.follow(&grown, child);
                continue;
            }
            let probing = if node.probes(growth.probe) {
                0.0
            } else {
                PROBE_WORK * self.odds(plan.taken)
            };
            let work = probing + self.work(grown.taken);
            if work < self.best.0 {
                self.best = (work, grown);
            }
        }
    }

    /// The gates that can come next, with each port by which they can be found.
    fn ways(&self, plan: &Plan) -> impl Iterator<Item = (u8, u8)> {
        self.left.fringe(plan.taken).flat_map(move |gate| {
            let Traits { keys, odds } = self.traits[gate];
            let wires = self.left.gates[gate].wires();
            let known = move |port: usize| {
                wires
                    .get(port)
                    .is_some_and(|&wire| plan.spans[usize::from(wire)].is_some())
            };
            // A gate between two known wires is looked for where runs are shorter.
            let usable = move |&port: &usize| match plan.taken {
                0 => port == 0 || keys[0] == keys[1],
                _ => known(port) && !(known(1 - port) && odds[1 - port] < odds[port]),
            };
            (0..wires.len())
                .filter(usable)
                .map(move |port| (gate as u8, port as u8))
        })
    }

    fn work(&mut self, set: GateMask) -> f32 {
        if self.work[set as usize].is_nan() {
            let rest = self
                .left
                .fringe(set)
                .map(|gate| self.work(set | 1 << gate))
                .reduce(f32::min);
            let odds = self.odds(set);
            self.work[set as usize] = odds + rest.map_or(0.0, |rest| PROBE_WORK * odds + rest);
        }
        self.work[set as usize]
    }

    /// A guess at how often a set of gates is matched, for each gate of a circuit.
    fn odds(&self, set: GateMask) -> f32 {
        let (mut odds, mut pairs) = (1.0, 0);
        let mut runs = [0_u32; MAX_WIRES];
        let mut commonest = [0.0_f32; MAX_WIRES];
        for gate in bits(set) {
            pairs += self.left.gates[gate].arity() as i32 - 1;
            for (port, &wire) in self.left.gates[gate].wires().iter().enumerate() {
                let (wire, own) = (usize::from(wire), self.traits[gate].odds[port]);
                runs[wire] |= 1 << self.left.runs[gate][port];
                commonest[wire] = commonest[wire].max(own);
                odds *= own;
            }
        }
        // A wire is reached through one of its gates, which then need not be looked for.
        for (runs, commonest) in runs
            .into_iter()
            .zip(commonest)
            .filter(|(runs, _)| *runs != 0)
        {
            odds *=
                FILLED_ODDS.powi(runs.count_ones().saturating_sub(2) as i32) / commonest.max(0.5);
            pairs -= 1;
        }
        odds * CLOSING_ODDS.powi(pairs + 1)
    }

    /// Adds a gate, to be found through one port.
    fn grow(&self, plan: &mut Plan, (gate, port): (u8, u8)) -> Growth {
        plan.order.push((gate, port));
        let (gate, port) = (usize::from(gate), usize::from(port));
        let (wire, run) = (
            self.left.gates[gate].wires[port],
            self.left.runs[gate][port],
        );
        let matched = (self.left.run(wire, run))
            .filter(|(other, _)| plan.taken >> other & 1 == 1)
            .map(|(other, port)| Sort::of(self.traits[other].keys[port]))
            .fold(Census::default(), Census::with);
        plan.taken |= 1 << gate;
        let (probe, filled, [own, _]) = self.touch(plan, gate, port);
        let is_pair = self.left.gates[gate].arity() == 2;
        let (register, _, other) = match is_pair {
            true => self.touch(plan, gate, 1 - port),
            false => (None, Filled::ANY, [own; 2]),
        };
        Growth {
            probe: probe.unwrap_or_default(),
            matched,
            filled,
            key: self.traits[gate].keys[port] + register.map_or(0, detail_of),
            reach: Reach {
                own,
                is_pair,
                other,
            },
        }
    }

    /// Extends the match to the run of one port. Returns the register that the run was in, unless
    /// its wire is new, what must hold to get there, and the ends that it is now.
    fn touch(
        &self,
        plan: &mut Plan,
        gate: usize,
        port: usize,
    ) -> (Option<Register>, Filled, [End; 2]) {
        let (wire, run) = (
            self.left.gates[gate].wires[port],
            self.left.runs[gate][port],
        );
        let Some(Span { runs, place }) = &mut plan.spans[usize::from(wire)] else {
            let place = plan.wires.len() as u8;
            plan.spans[usize::from(wire)] = Some(Span {
                runs: [run; 2],
                place,
            });
            plan.wires.push(wire);
            return (None, Filled::ANY, [0, 1].map(|side| End::new(place, side)));
        };
        if let Some(side) = runs.iter().position(|&end| end == run) {
            let end = End::new(*place, side);
            return (Some(end.inner()), Filled::ANY, [end; 2]);
        }
        let side = usize::from(run > runs[1]);
        let (end, mut filled) = (End::new(*place, side), Filled::ANY);
        if runs[0] != runs[1] {
            filled = Filled {
                register: end.inner(),
                len: self.left.run(wire, runs[side]).count() as u16,
            };
        }
        runs[side] = run;
        (Some(end.outer()), filled, [end; 2])
    }
}
