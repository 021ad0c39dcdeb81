//! A fast walk that proves nothing, to find out where a proved walk should go.
//!
//! The scout keeps only a window's skeleton, so all circuits that differ by how their one-qubit
//! gates permute axes are one state to it. Its one move draws new links for a block of three wires
//! from a table of all that there are. It keeps no log: a [`Guide`](crate::guide::Guide) draws the
//! proved walk to where it ended. So a mistake here could cost gain, but never correctness.

mod block;
mod frame;
mod reroute;
mod skeleton;

use fastrand::Rng;
use regraft_circuit::{Coupling, Kind};
use regraft_rules::{Axis, Role};

use self::block::Block;
use self::frame::{ATLAS, MAX_PATH};
use self::skeleton::{NO_WIRE, Skeleton, WALL};
use crate::annealer::knob;
use crate::guide::{Guide, Mark, quarters};
use crate::matcher::Matcher;
use crate::window::Window;

/// How many tries share one temperature and one look at the stop signal.
const TRIES_A_ROUND: u64 = 256;

pub(crate) struct Scout {
    pub skeleton: Skeleton,
}

impl Scout {
    pub fn new() -> Self {
        Self { skeleton: Skeleton::new() }
    }

    /// How many links there are now.
    pub fn links(&self) -> usize {
        self.skeleton.links
    }

    /// Starts again from `window`.
    pub fn load(&mut self, matcher: &Matcher, window: &Window) {
        const PLAIN: [Axis; 4] = [0, 1, 2, 3];
        self.skeleton.clear(window.wires);
        // For each wire, the skeleton's name for each of the window's axes.
        let mut names = vec![PLAIN; usize::from(window.wires) + 1];
        for slot in window.in_order() {
            let gate = window.gates[slot];
            let facts = &matcher.kinds[Kind(gate.kind)];
            let wires = [0, 1].map(|port| window.ports[2 * slot + port].wire);
            let ports = [0, 1].map(|port| (wires[port], names[usize::from(wires[port])][usize::from(facts.axes[port])]));
            let quarter = match facts.role {
                Some(Role::Half(_)) => Some(false),
                Some(Role::Quarter(_)) => Some(true),
                Some(Role::Rotation(_)) if facts.is_rotation => quarters(gate.angle),
                _ => None,
            };
            if let Some(is_quarter) = quarter {
                let (axis, names) = (usize::from(facts.axes[0]), &mut names[usize::from(wires[0])]);
                if is_quarter {
                    names.swap(axis % 3 + 1, (axis + 1) % 3 + 1);
                }
                continue;
            }
            if facts.role.is_none() {
                wires.iter().for_each(|&wire| names[usize::from(wire)] = PLAIN);
            }
            let node = self.skeleton.push(ports);
            (0..2).for_each(|port| self.skeleton.operators[2 * node + port] = (2 * slot + port).into());
        }
        self.skeleton.spread();
    }

    /// Walks for about `tries` tries, or until `stop` says so.
    pub fn roam(&mut self, tries: u64, mut guide: Option<&mut Guide>, pairs: Option<&Coupling>, rng: &mut Rng, stop: &dyn Fn() -> bool) {
        let (atlas, skeleton) = (&*ATLAS, &mut self.skeleton);
        let rounds = tries / TRIES_A_ROUND;
        let (hot, cold, sl, lead, same) = (knob("HOT", 0.01), knob("COLD", 0.002), knob("SL", 1.0) as usize, knob("LEAD", 2.0) as usize, (knob("SAME", 0.5) * 255.0) as u8);
        let short = knob("SHORT", 0.0) as f32;
        let (rh, rc) = (knob("RH", 0.6), knob("RC", 0.2));
        if skeleton.links < 2 { return; }
        for round in 0..rounds {
            if stop() { break; }
            let done = round as f64 / rounds as f64;
            let odds = if done > 0.95 || guide.is_some() { 0.0 } else { hot * (cold / hot).powf(done) } as f32;
            for _ in 0..TRIES_A_ROUND {
                let nodes = skeleton.wires + 1..=skeleton.slots.highest;
                for _ in 0..sl {
                let slot = rng.u16(nodes.clone());
                if skeleton.is_live(slot) {
                    skeleton.slide(slot, rng);
                }
                }
                let slot = rng.u16(nodes);
                if !(skeleton.is_live(slot) && skeleton.is_link(slot)) {
                    continue;
                }
                let uphill = rng.f32() < odds;
                let margins = [0; 2].map(|_| rng.usize(..=lead));
                if let Some(mut block) = Block::around(skeleton, slot, MAX_PATH - usize::from(uphill || rng.f32() < short), margins, rng) {
                    block.same = same;
                    let guide = guide.as_deref_mut().map(|guide| (guide, (-rng.f64().ln() * 700.0 * (rh + (rc - rh) * done)) as i32));
                    match block.has_room(skeleton) {
                        true => block.reroute(atlas, skeleton, uphill, guide, pairs, rng),
                        false => skeleton.spread(),
                    }
                }
            }
        }
    }

    pub fn probe(&mut self, tries: u64, m: usize, rng: &mut Rng) -> bool {
        let (atlas, sk) = (&*ATLAS, &mut self.skeleton);
        let links = sk.links;
        let save: Vec<_> = (0..2 * sk.slots.highest + 2).map(|p| sk.ports[p]).collect();
        let mut used = 0;
        while used < tries {
            let mut hot = vec![rng.u16(sk.wires + 1..=sk.slots.highest)];
            let (mut i, mut mv) = (0, 0);
            while mv < m && i < 8 + mv * 12 {
                i += 1; used += 1;
                let mut g = hot[rng.usize(..hot.len())];
                for _ in 0..rng.usize(..4) { let two = u16::from(sk.is_link(g)); let q = sk.ports[2 * g + (rng.u16(..2) & two)].beside[usize::from(rng.u8(..4) == 0)]; if sk.ports[q].axis != WALL { g = q / 2; sk.slide(g, rng); } }
                if !sk.is_link(g) { continue; }
                let margins = [0; 2].map(|_| rng.usize(..=2));
                if let Some(mut block) = Block::around(sk, g, MAX_PATH, margins, rng) && block.has_room(sk) {
                    block.same = 128;
                    let old: Vec<_> = block.slots.iter().map(|&s| sk.ports[2 * s].time).collect();
                    block.reroute(atlas, sk, false, None, None, rng);
                    if sk.links < links { return true; }
                    if block.slots.iter().zip(old).any(|(&s, t)| sk.ports[2 * s].time != t) { mv += 1; hot.extend(block.slots.iter().copied()); }
                }
            }
            for (p, &port) in (0..).zip(&save) { sk.ports[p] = port; }
        }
        false
    }
    pub fn marks(&mut self) -> Vec<Mark> { self.skeleton.marks() }
}
