//! Trims a walk's steps to those that its gain needs.

use std::ops::Range;

use arrayvec::ArrayVec;
use regraft_circuit::{Circuit, Cost, Kind};
use regraft_diff::Step;
use regraft_rules::{Library, MAX_GATES, RuleIx};

use crate::moves::ports_on;

const NONE: u32 = u32::MAX;

/// A gate with the shadow of its angle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shadow {
    pub kind: Kind,
    pub wires: [u16; 2],
    pub angle: u64,
}

impl Shadow {
    pub const NO_WIRE: u16 = u16::MAX;

    #[inline]
    pub fn wires(&self) -> &[u16] {
        &self.wires[..1 + usize::from(self.wires[1] != Self::NO_WIRE)]
    }

    fn meets(&self, other: &Shadow) -> bool {
        self.wires().iter().any(|wire| other.wires.contains(wire))
    }
}

struct Record {
    rule: RuleIx,
    /// A range of [`History::consumed`].
    consumed: Range<u32>,
    made: Range<u32>,
    erased: bool,
}

/// Steps, with every gate that they consume and make.
pub(crate) struct History {
    originals: usize,
    gates: Vec<Shadow>,
    /// The step that made each gate.
    makers: Vec<u32>,
    records: Vec<Record>,
    consumed: Vec<u32>,
}

type Numbers = ArrayVec<u32, MAX_GATES>;

impl History {
    pub fn new(circuit: &Circuit) -> Self {
        let shadow = |gate: &regraft_circuit::Gate| Shadow {
            kind: gate.op.kind,
            wires: gate.wires.map(|wire| wire as u16),
            angle: gate.op.angle.shadow(),
        };
        Self {
            originals: circuit.gates.len(),
            gates: circuit.gates.iter().map(shadow).collect(),
            makers: vec![NONE; circuit.gates.len()],
            records: Vec::new(),
            consumed: Vec::new(),
        }
    }

    #[inline]
    pub fn gate(&self, number: u32) -> Shadow {
        self.gates[number as usize]
    }

    /// Adds a step and returns the numbers of the gates that it makes. A step that undoes its
    /// parent erases the parent instead, and brings the old gates back.
    pub fn step(&mut self, rule: RuleIx, consumed: &[u32], made: &[Shadow]) -> Numbers {
        if let Some(restored) = self.undone(consumed, made) {
            self.records[self.makers[consumed[0] as usize] as usize].erased = true;
            return restored;
        }
        let (first, start) = (self.gates.len() as u32, self.consumed.len() as u32);
        self.gates.extend(made);
        self.makers
            .resize(self.gates.len(), self.records.len() as u32);
        self.consumed.extend(consumed);
        let made = first..self.gates.len() as u32;
        let consumed = start..self.consumed.len() as u32;
        self.records.push(Record {
            rule,
            consumed,
            made: made.clone(),
            erased: false,
        });
        made.collect()
    }

    /// If one step made exactly `consumed` out of gates equal to `made`: those gates.
    fn undone(&self, consumed: &[u32], made: &[Shadow]) -> Option<Numbers> {
        let parent = self
            .records
            .get(self.makers[consumed[0] as usize] as usize)?;
        let fits = parent.made.len() == consumed.len() && parent.consumed.len() == made.len();
        if !fits || !consumed.iter().all(|gate| parent.made.contains(gate)) {
            return None;
        }
        let mut old: Numbers = self.consumed_by(parent).iter().copied().collect();
        let mut take = |gate: &Shadow| {
            let first = old
                .iter()
                .position(|&number| self.gate(number).meets(gate))?;
            (self.gate(old[first]) == *gate).then(|| old.remove(first))
        };
        made.iter().map(&mut take).collect()
    }

    fn consumed_by(&self, record: &Record) -> &[u32] {
        &self.consumed[record.consumed.start as usize..record.consumed.end as usize]
    }

    /// The steps that the gain needs. With `drift`, also those that neither gain nor lose.
    pub fn trim(&self, library: &Library, circuit: &Circuit, drift: bool) -> Vec<Step> {
        let all: Vec<u32> = (0..)
            .zip(&self.records)
            .filter(|(_, r)| !r.erased)
            .map(|(at, _)| at)
            .collect();
        let mut needs = Vec::new();
        Links::replay(self, library, circuit, &all, |step, parent| {
            needs.push((parent, step))
        });
        let kept = self.gainful(library, &all, needs, drift);
        let safe = kept.len() == all.len()
            || Links::replay(self, library, circuit, &kept, |_, _| {}).is_acyclic();
        self.renumber(if safe { &kept } else { &all })
    }

    /// Goes through the steps from the last, joining each to the groups that need it. Nothing
    /// outside a group needs it, so a group that gains nothing is dropped.
    fn gainful(
        &self,
        library: &Library,
        steps: &[u32],
        mut needs: Vec<(u32, u32)>,
        drift: bool,
    ) -> Vec<u32> {
        needs.sort_unstable_by_key(|&(parent, _)| parent);
        let mut leaders: Vec<u32> = (0..self.records.len() as u32).collect();
        let mut gains = vec![Cost::ZERO; self.records.len()];
        let pays = |gain: Cost| gain > Cost::ZERO || (drift && gain == Cost::ZERO);
        for &step in steps.iter().rev() {
            let rule = &library.rules()[self.records[step as usize].rule.0 as usize];
            let mut gain = rule.gain(library.gate_set());
            while let Some((_, child)) = needs.pop_if(|(parent, _)| *parent == step) {
                let group = leader(&mut leaders, child);
                if group != step && pays(gains[group as usize]) {
                    leaders[group as usize] = step;
                    gain = gain + gains[group as usize];
                }
            }
            gains[step as usize] = gain;
        }
        steps
            .iter()
            .copied()
            .filter(|&step| pays(gains[leader(&mut leaders, step) as usize]))
            .collect()
    }

    fn renumber(&self, steps: &[u32]) -> Vec<Step> {
        let records = || steps.iter().map(|&step| &self.records[step as usize]);
        let mut numbers = vec![NONE; self.gates.len()];
        let made = records().flat_map(|record| record.made.clone());
        for (new, old) in (0..).zip((0..self.originals as u32).chain(made)) {
            numbers[old as usize] = new;
        }
        let anchor = |record| numbers[self.consumed_by(record)[0] as usize];
        records()
            .map(|record| Step {
                rule: record.rule,
                anchor: anchor(record),
            })
            .collect()
    }
}

fn leader(leaders: &mut [u32], mut step: u32) -> u32 {
    while leaders[step as usize] != step {
        leaders[step as usize] = leaders[leaders[step as usize] as usize];
        step = leaders[step as usize];
    }
    step
}

/// A port's neighbours on its wire, as twice the gate's number plus the port.
#[derive(Clone, Copy)]
struct Link {
    prev: u32,
    next: u32,
    /// The last step that emptied a stretch of the edge into this port.
    gap: u32,
}

/// The wires of a circuit while steps are replayed on it.
struct Links {
    ports: Vec<Link>,
    live: Vec<bool>,
}

impl Links {
    /// Tells `need` of each step and every step that it builds on: those that made its gates, and
    /// those that cleared the wires between them.
    fn replay(
        history: &History,
        library: &Library,
        circuit: &Circuit,
        steps: &[u32],
        mut need: impl FnMut(u32, u32),
    ) -> Self {
        let mut links = Self::new(history, circuit);
        for &step in steps {
            let record = &history.records[step as usize];
            let (rule, consumed) = (
                &library.rules()[record.rule.0 as usize],
                history.consumed_by(record),
            );
            let mut need = |parent: u32| {
                if parent != NONE {
                    need(step, parent);
                }
            };
            for &gate in consumed {
                links.live[gate as usize] = false;
                need(history.makers[gate as usize]);
            }
            record
                .made
                .clone()
                .for_each(|gate| links.live[gate as usize] = true);
            for wire in 0..rule.wires {
                let old = ports_on(&rule.left, wire)
                    .map(|(gate, port, _)| 2 * consumed[gate] + port as u32);
                let new = ports_on(&rule.right, wire)
                    .map(|(gate, port, _)| 2 * (record.made.start + gate as u32) + port as u32);
                links.replace(step, old, new, &mut need);
            }
        }
        links
    }

    fn new(history: &History, circuit: &Circuit) -> Self {
        let loose = Link {
            prev: NONE,
            next: NONE,
            gap: NONE,
        };
        let mut links = Self {
            ports: vec![loose; 2 * history.gates.len()],
            live: vec![false; history.gates.len()],
        };
        links.live[..history.originals].fill(true);
        let mut tails = vec![NONE; circuit.wires as usize];
        for (number, gate) in (0..).zip(&circuit.gates) {
            for (port, &wire) in (2 * number..).zip(gate.wires()) {
                links.join(
                    std::mem::replace(&mut tails[wire as usize], port),
                    port,
                    NONE,
                );
            }
        }
        links
    }

    /// Replaces one wire's stretch of ports.
    fn replace(
        &mut self,
        step: u32,
        mut old: impl Iterator<Item = u32>,
        new: impl Iterator<Item = u32>,
        need: &mut impl FnMut(u32),
    ) {
        let first = self.ports[old.next().expect("a left side uses every wire") as usize];
        let mut next = first.next;
        for port in old {
            need(self.ports[port as usize].gap);
            next = self.ports[port as usize].next;
        }
        let (mut prev, mut gap) = (first.prev, first.gap);
        let mut gap_after = self.ports.get(next as usize).map_or(NONE, |link| link.gap);
        for port in new {
            self.join(prev, port, gap);
            (prev, gap) = (port, NONE);
        }
        if prev == first.prev {
            need(gap);
            need(std::mem::replace(&mut gap_after, step));
        }
        self.join(prev, next, gap_after);
    }

    fn join(&mut self, from: u32, to: u32, gap: u32) {
        if let Some(link) = self.ports.get_mut(from as usize) {
            link.next = to;
        }
        if let Some(link) = self.ports.get_mut(to as usize) {
            (link.prev, link.gap) = (from, gap);
        }
    }

    /// Steps that are fine together can leave a cycle when some are dropped.
    fn is_acyclic(mut self) -> bool {
        let is_first = |ports: &[Link], gate: usize| {
            ports[2 * gate].prev == NONE && ports[2 * gate + 1].prev == NONE
        };
        let live = || (0..self.live.len()).filter(|&gate| self.live[gate]);
        let mut waiting = live().count();
        let mut ready: Vec<usize> = live().filter(|&gate| is_first(&self.ports, gate)).collect();
        while let Some(gate) = ready.pop() {
            waiting -= 1;
            for port in [2 * gate, 2 * gate + 1] {
                let next = self.ports[port].next as usize;
                if let Some(link) = self.ports.get_mut(next) {
                    link.prev = NONE;
                    ready.extend(Some(next / 2).filter(|&gate| is_first(&self.ports, gate)));
                }
            }
        }
        waiting == 0
    }
}
