//! Chooses the order in which the trie matches the gates of a left side.
//!
//! A try spends its time on partial matches that lead nowhere. So each side is added where it adds
//! the least expected work: it follows nodes that are there already, and then asks first for what
//! is rarely found, such as a gate between two wires that the match has both met.

use arrayvec::ArrayVec;
use regraft_rules::{MAX_WIRES, Pattern};

use crate::moves::MAX_LEFT;
use crate::trace::{GateMask, Trace, bits};
use crate::trie::{DETAILS, Draft, Filled, Growth, Key, Load, Register};

/// The work of looking through one run, where entering a node is 1.
const PROBE_WORK: f32 = 0.45;
/// The chance that a gate between two wires of a match, not one and any other, is there.
const CLOSING_ODDS: f32 = 0.12;
/// The chance that a run holds nothing but the gates of a match.
const FILLED_ODDS: f32 = 0.55;

/// What a planner needs to know about one gate of a side.
#[derive(Clone, Copy)]
pub(crate) struct Traits {
    /// The key of each port, before any detail about another wire.
    pub keys: [Key; 2],
    /// For each port, about how many gates like it a run holds.
    pub odds: [f32; 2],
}

/// The runs of one wire that a partial match has touched.
#[derive(Clone, Copy)]
struct Reach {
    /// The first and last run, by their number in the trace.
    runs: [u8; 2],
    /// Their registers.
    inner: [Register; 2],
    /// The registers of the runs beyond them.
    outer: [Register; 2],
}

/// Part of a left side, in an order in which it can be matched.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    /// The gates so far, each with the port by which it is found.
    pub order: ArrayVec<(u8, u8), MAX_LEFT>,
    /// The rule's wires, as they were met.
    pub wires: ArrayVec<u8, MAX_WIRES>,
    taken: GateMask,
    reaches: [Option<Reach>; MAX_WIRES],
    registers: Register,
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
    /// How to add `left` to `draft`, unless it needs more registers than keys can tell apart.
    pub fn plan(
        left: &'a Trace<'a>,
        traits: impl Fn(&Pattern) -> Traits,
        draft: &Draft,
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
        (Key::from(plan.registers) + 1 < DETAILS).then_some((plan, growths))
    }

    /// Explores the nodes below `node` that the side can use, and the ways of leaving them.
    fn follow(&mut self, plan: &Plan, node: &Draft) {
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
                    .is_some_and(|&wire| plan.reaches[usize::from(wire)].is_some())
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
        plan.taken |= 1 << gate;
        let (gate, port) = (usize::from(gate), usize::from(port));
        let mut loads = ArrayVec::new();
        let (probe, first) = self.touch(plan, gate, port, &mut loads);
        let (mut second, mut opens, mut key) = (Filled::default(), 0, self.traits[gate].keys[port]);
        if let Some(&wire) = self.left.gates[gate].wires().get(1 - port) {
            let known = plan.reaches[usize::from(wire)].is_some();
            let register;
            (register, second) = self.touch(plan, gate, 1 - port, &mut loads);
            match known {
                true => key += Key::from(register) + 1,
                false => opens = register,
            }
        }
        Growth {
            probe,
            key,
            filled: [first, second],
            opens,
            loads,
        }
    }

    /// Extends the match to the run of one port, and returns that run's register.
    fn touch(
        &self,
        plan: &mut Plan,
        gate: usize,
        port: usize,
        loads: &mut ArrayVec<Load, 4>,
    ) -> (Register, Filled) {
        let (wire, run) = (
            self.left.gates[gate].wires[port],
            self.left.runs[gate][port],
        );
        let mut load = |registers: &mut Register, from, side: usize| {
            *registers += 1;
            loads.push(Load {
                into: *registers,
                from,
                side: side as u8,
            });
            *registers
        };
        let Some(reach) = &mut plan.reaches[usize::from(wire)] else {
            plan.registers += 1;
            let own = plan.registers;
            let outer = [0, 1].map(|side| load(&mut plan.registers, own, side));
            plan.reaches[usize::from(wire)] = Some(Reach {
                runs: [run; 2],
                inner: [own; 2],
                outer,
            });
            plan.wires.push(wire);
            return (own, Filled::default());
        };
        if let Some(side) = reach.runs.iter().position(|&end| end == run) {
            return (reach.inner[side], Filled::default());
        }
        let side = usize::from(run > reach.runs[1]);
        let mut filled = Filled::default();
        if reach.runs[0] != reach.runs[1] {
            let len = self.left.run_len(wire, reach.runs[side]) as u8;
            filled = Filled {
                register: reach.inner[side],
                len,
            };
        }
        (reach.runs[side], reach.inner[side]) = (run, reach.outer[side]);
        reach.outer[side] = load(&mut plan.registers, reach.inner[side], side);
        (reach.inner[side], filled)
    }
}
