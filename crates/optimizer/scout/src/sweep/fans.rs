//! Other ways to write a *fan*: the entanglers that share one factor, their *hub*.
//!
//! Their other factors, the *spokes*, add up. So any of them can give way to others of the same sum, at
//! any times at which the hub lies on one wire. This is what moves a fan-out onto another tree, or has it
//! ride on a swap that passes by.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};

use super::Heat;
use super::gate::{Device, Gate, Site, others};
use super::index::{Index, Port, Quest, SINGLES};
use super::jumps::sample;
use super::moves::{Moves, Rank, Sort};

/// The share of entanglers of which one factor is taken as a hub.
const HUBS: f32 = 0.2;
/// The share of fans in which one spoke may become two, for each unit of heat.
const SPLITS: f32 = 0.8;
/// The most sets of a fan's spokes that are tried, and the share of them that have three and not two.
const MOST_SETS: usize = 3;
const TRIPLES: f32 = 0.3;
const TABLE_BITS: u32 = 11;

pub(super) fn seek(index: &mut Index, gates: &[Gate], rng: &mut SmallRng) {
    for (gate, time, lots) in sample(gates, k!("HUBS", HUBS), rng).filter(|it| it.0.is_on_two_wires()) {
        let plane = index.ports(gate.wires[lots & 1], time)[0].plane;
        index.seek(plane.of(gate.axes[lots & 1]), time, Quest::Hub, SINGLES);
    }
}

/// An entangler with the hub first, after its spoke's fingerprint. That is taken modulo the hub's, since a
/// spoke may have the hub as a factor or not.
type Spoke = (u64, Site);

#[derive(Default)]
pub(super) struct Fans {
    /// The sites of all hubs, each as its key and then its place in the index.
    hubs: Vec<u64>,
    /// Of the fan in hand: the spokes that it has, and those that it could have.
    present: Vec<Spoke>,
    possible: Vec<Spoke>,
    /// The place of a possible spoke, by the top of its fingerprint. A later one overwrites it.
    table: Vec<u16>,
}

impl Fans {
    pub fn propose(
        &mut self,
        index: &Index,
        device: &Device,
        heat: Heat,
        moves: &mut Moves,
        rng: &mut SmallRng,
    ) {
        let mut hubs = std::mem::take(&mut self.hubs);
        let is_hub = |key: u32| index.keys[key as usize].quest == Quest::Hub;
        let sites = (0..).zip(&index.sites).filter(|(_, it)| is_hub(it.0));
        hubs.clear();
        hubs.extend(sites.map(|(at, it)| u64::from(it.0) << 32 | at));
        hubs.sort_unstable();
        self.table.resize(1 << TABLE_BITS, 0);
        for sites in hubs.chunk_by(|a, b| a >> 32 == b >> 32) {
            let (hub, may_split) = (
                index.keys[(sites[0] >> 32) as usize].print,
                rng.random::<f32>() < SPLITS * heat.0,
            );
            self.present.clear();
            self.possible.clear();
            for site in sites.iter().map(|&it| index.sites[it as u32 as usize].1) {
                let later = &index.ports(site.product.wires[0], site.time)[1..];
                let run = later
                    .iter()
                    .take_while(|it| it.axis == site.product.axes[0])
                    .count();
                if may_split || run > 1 || sites.len() > 1 {
                    let end = later.get(run).map_or(u32::MAX, |it| it.time);
                    self.gather(index, device, hub, site, end);
                }
            }
            if self.present.is_empty() {
                continue;
            }
            for (spoke, at) in self.possible.iter().zip(0..=u16::MAX) {
                self.table[(spoke.0 >> (64 - TABLE_BITS)) as usize] = at;
            }
            self.present.sort_unstable_by_key(|it| it.1.time);
            for _ in 0..MOST_SETS.min(self.present.len() - 1) {
                let count = 2 + usize::from(rng.random::<f32>() < TRIPLES);
                self.replace(count, index, hub, moves, rng);
            }
            if may_split {
                self.replace(1, index, hub, moves, rng);
            }
        }
        self.hubs = hubs;
    }

    /// Adds the spokes from a site of the hub, where it stays until the time `end`.
    #[inline]
    fn gather(&mut self, index: &Index, device: &Device, hub: u64, site: Site, end: u32) {
        let (wire, axis) = (site.product.wires[0], site.product.axes[0]);
        for &far in device.neighbours(wire) {
            let spoke = |port: &Port, far_axis| {
                let product = Gate {
                    wires: [wire, far],
                    axes: [axis, far_axis],
                };
                let time = port.time.max(site.time);
                (modulo(port.plane.of(far_axis), hub), Site { time, product })
            };
            let ports = index.ports(far, site.time);
            (self.possible).extend_from_slice(&[
                spoke(&ports[0], 1),
                spoke(&ports[0], 2),
                spoke(&ports[0], 3),
            ]);
            for port in ports[1..].iter().take_while(|it| it.time < end) {
                let [a, b] = others(port.axis);
                match port.far == wire {
                    true => self.present.push(spoke(port, port.axis)),
                    false => (self.possible).extend_from_slice(&[spoke(port, a), spoke(port, b)]),
                }
            }
        }
    }

    #[inline]
    fn place_of(&self, print: u64) -> Option<usize> {
        let at = usize::from(self.table[(print >> (64 - TABLE_BITS)) as usize]);
        Some(at.min(self.possible.len() - 1)).filter(|&at| self.possible[at].0 == print)
    }

    /// Proposes at most two spokes for up to `count` that are near each other in time.
    fn replace(
        &self,
        count: usize,
        index: &Index,
        hub: u64,
        moves: &mut Moves,
        rng: &mut SmallRng,
    ) -> Option<()> {
        let (present, possible) = (&self.present, &self.possible);
        let (mut old, mut sum) = (ArrayVec::<Site, 3>::new(), 0);
        let mut at = rng.random_range(0..present.len());
        while old.len() < count && old.iter().all(|it| it.time != present[at].1.time) {
            old.push(present[at].1);
            sum ^= present[at].0;
            let skipped = rng.next_u32().trailing_zeros() as usize % (present.len() - 1).max(1);
            at = (at + 1 + skipped) % present.len();
        }
        (old.len() >= count.min(2)).then_some(())?;
        // Two spokes to one wire, beside which their sum lies, only spell an entangler as two.
        let is_beside = |site: Site| {
            let plane = index.ports(site.product.wires[1], site.time)[0].plane;
            (1..4).any(|axis| modulo(plane.of(axis), hub) == sum)
        };
        let is_idle = |&[one, other]: &[Spoke; 2]| match count {
            1 => {
                one.1.product.wires == other.1.product.wires
                    && (is_beside(one.1) || is_beside(other.1))
            }
            _ => present.iter().any(|it| it.0 == one.0),
        };
        let new: &[Site] = match self.place_of(sum).filter(|_| count > 1) {
            _ if sum == 0 => &[],
            Some(only) => &[possible[only].1],
            None => {
                let pairs = possible.iter().enumerate().filter_map(|(at, one)| {
                    let other = self.place_of(sum ^ one.0).filter(|&other| at < other)?;
                    Some([*one, possible[other]])
                });
                &pairs.filter(|it| !is_idle(it)).choose(rng)?.map(|it| it.1)
            }
        };
        let rank = if new.len() < old.len() {
            Rank::Gain
        } else {
            Rank::Far
        };
        moves.propose(Sort::Spoke, rank, &old, new);
        Some(())
    }
}

/// The same for a fingerprint with and without the factor `hub`.
#[inline(always)]
fn modulo(print: u64, hub: u64) -> u64 {
    select_unpredictable(print & hub & hub.wrapping_neg() == 0, print, print ^ hub)
}
