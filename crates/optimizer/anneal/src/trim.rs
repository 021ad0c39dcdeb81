//! Finds the steps that a gain needs.

use regraft_circuit::Cost;

use crate::history::{History, NONE};
use crate::side::ports_on;

/// Goes through `steps` from the last, joining each to the groups that need it. Nothing outside a
/// group needs it, so a group that loses is dropped; so is one that gains nothing, unless `drift`.
pub(crate) fn gainful(history: &History, steps: &[u32], drift: bool) -> Vec<u32> {
    let mut needs = Vec::new();
    Rings::replay(history, steps, |step, parent| needs.push((parent, step)));
    needs.sort_unstable_by_key(|&(parent, _)| parent);
    let mut leaders: Vec<u32> = (0..history.records.len() as u32).collect();
    let mut gains = vec![Cost::ZERO; history.records.len()];
    let pays = |gain: Cost| gain > Cost::ZERO || (drift && gain == Cost::ZERO);
    for &step in steps.iter().rev() {
        let rule = history.rule(step);
        let mut gain = rule.gain(history.library.gate_set());
        while let Some((_, child)) = needs.pop_if(|(parent, _)| *parent == step) {
            let group = leader(&mut leaders, child);
            if group != step && pays(gains[group as usize]) {
                leaders[group as usize] = step;
                gain += gains[group as usize];
            }
        }
        gains[step as usize] = gain;
    }
    let kept = |&step: &u32| pays(gains[leader(&mut leaders, step) as usize]);
    steps.iter().copied().filter(kept).collect()
}

/// For each wire, the gates that stand on it after `steps`.
pub(crate) fn gates_after(history: &History, steps: &[u32]) -> Vec<Vec<u32>> {
    let links = Rings::replay(history, steps, |_, _| {});
    let follow =
        |&port: &u32| Some(links.ports[port as usize].next).filter(|&next| next < links.ends);
    let ends = (links.ends..).take(history.wires);
    ends.map(|end| {
        std::iter::successors(follow(&end), follow)
            .map(|port| port / 2)
            .collect()
    })
    .collect()
}

pub(crate) fn leader(leaders: &mut [u32], mut step: u32) -> u32 {
    while leaders[step as usize] != step {
        leaders[step as usize] = leaders[leaders[step as usize] as usize];
        step = leaders[step as usize];
    }
    step
}

/// A port's neighbours on its wire, as twice the gate's number plus the port.
#[derive(Clone, Copy, Default)]
struct Neighbours {
    prev: u32,
    next: u32,
    /// The last step that emptied a stretch of the edge into this port.
    gap: u32,
}

/// The wires of a circuit while steps are replayed on it. Each is a ring through one extra port.
struct Rings {
    ports: Vec<Neighbours>,
    /// The extra port of wire 0.
    ends: u32,
}

impl Rings {
    /// Tells `need` of each step and every step that it builds on: those that made its gates, and
    /// those that cleared the wires between them.
    fn replay(history: &History, steps: &[u32], mut need: impl FnMut(u32, u32)) -> Self {
        let mut links = Self::new(history);
        for &step in steps {
            let rule = history.rule(step);
            let (consumed, made) = (history.consumed(step), history.made(step).start);
            let mut need = |parent: u32| {
                if parent != NONE {
                    need(step, parent);
                }
            };
            consumed
                .iter()
                .for_each(|&gate| need(history.makers[gate as usize]));
            for wire in 0..rule.wires {
                let old = ports_on(&rule.left, wire)
                    .map(|(gate, port, _)| 2 * consumed[gate] + port as u32);
                let new = ports_on(&rule.right, wire)
                    .map(|(gate, port, _)| 2 * (made + gate as u32) + port as u32);
                links.replace(step, old, new, &mut need);
            }
        }
        links
    }

    fn new(history: &History) -> Self {
        let ends = 2 * history.gates.len() as u32;
        let mut links = Self {
            ports: vec![Neighbours::default(); ends as usize + history.wires],
            ends,
        };
        let mut tails: Vec<u32> = (ends..).take(history.wires).collect();
        for gate in 0..history.originals {
            for (port, &wire) in (2 * gate..).zip(history.gate(gate).wires()) {
                links.join(
                    std::mem::replace(&mut tails[usize::from(wire)], port),
                    port,
                    NONE,
                );
            }
        }
        for (end, tail) in (ends..).zip(tails) {
            links.join(tail, end, NONE);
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
        let mut gap_after = self.ports[next as usize].gap;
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
        self.ports[from as usize].next = to;
        (self.ports[to as usize].prev, self.ports[to as usize].gap) = (from, gap);
    }
}
