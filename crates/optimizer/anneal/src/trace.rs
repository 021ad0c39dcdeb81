//! One side of a rule, up to the order of its commuting gates.

use arrayvec::ArrayVec;
use regraft_rules::{MAX_GATES, MAX_WIRES, Pattern};

use crate::colour::{Colour, Colours, contact};
use crate::side::ports_on;

/// A set of a side's gates, one bit each.
pub(crate) type GateMask = u32;

/// The gates of a side, with the order that commutation cannot change.
pub(crate) struct Trace<'a> {
    pub gates: &'a [Pattern],
    /// For each gate, all the gates that must come before it.
    earlier: ArrayVec<GateMask, MAX_GATES>,
    later: ArrayVec<GateMask, MAX_GATES>,
    /// For each gate, the gates that share a wire with it.
    neighbours: ArrayVec<GateMask, MAX_GATES>,
    /// For each gate and port, the number of its run along the wire.
    pub runs: ArrayVec<[u8; 2], MAX_GATES>,
}

impl<'a> Trace<'a> {
    pub fn new(gates: &'a [Pattern], colours: &Colours) -> Self {
        let mut trace = Self {
            gates,
            earlier: ArrayVec::new(),
            later: gates.iter().map(|_| 0).collect(),
            neighbours: gates
                .iter()
                .map(|gate| {
                    gate.wires()
                        .iter()
                        .flat_map(|&wire| ports_on(gates, wire))
                        .fold(0, |all, (other, ..)| all | 1 << other)
                })
                .collect(),
            runs: ArrayVec::new(),
        };
        let mut last_run = [(0, Colour::RIGID); MAX_WIRES];
        for (index, gate) in gates.iter().enumerate() {
            let blocks = |&other: &usize| {
                let contact = contact(gates[other].wires(), gate.wires());
                !colours.commute(gates[other].kind, gate.kind, contact)
            };
            let earlier = (0..index)
                .filter(blocks)
                .map(|other| trace.earlier[other] | 1 << other);
            trace.earlier.push(earlier.fold(0, |all, some| all | some));
            bits(trace.earlier[index]).for_each(|other| trace.later[other] |= 1 << index);
            let mut runs = [0; 2];
            for (port, &wire) in gate.wires().iter().enumerate() {
                let (number, colour) = &mut last_run[usize::from(wire)];
                let own = colours.of(gate.kind)[port];
                *number += u8::from(!own.mixes_with(*colour));
                (*colour, runs[port]) = (own, *number);
            }
            trace.runs.push(runs);
        }
        trace
    }

    /// The gates that can come first, once those of `taken` are gone.
    pub fn firsts(&self, taken: GateMask) -> impl Iterator<Item = usize> {
        (0..self.gates.len()).filter(move |&g| taken >> g & 1 == 0 && self.earlier[g] & !taken == 0)
    }

    /// The gates that can come last.
    pub fn lasts(&self) -> impl Iterator<Item = usize> {
        (0..self.gates.len()).filter(|&gate| self.later[gate] == 0)
    }

    /// The gates of one run, with their ports.
    pub fn run(&self, wire: u8, run: u8) -> impl Iterator<Item = (usize, usize)> {
        ports_on(self.gates, wire)
            .filter(move |&(gate, port, _)| self.runs[gate][port] == run)
            .map(|(gate, port, _)| (gate, port))
    }

    /// The gates that share a wire with `set` and can join it with no other gate coming between.
    pub fn fringe(&self, set: GateMask) -> impl Iterator<Item = usize> {
        let around = |masks: &[GateMask]| bits(set).fold(0, |all, gate| all | masks[gate]) & !set;
        let (before, after) = (around(&self.earlier), around(&self.later));
        let near = if set == 0 {
            self.all()
        } else {
            around(&self.neighbours)
        };
        bits(near)
            .filter(move |&gate| self.earlier[gate] & after == 0 && self.later[gate] & before == 0)
    }

    pub fn all(&self) -> GateMask {
        ((1_u64 << self.gates.len()) - 1) as GateMask
    }

    /// The gates after `rename`, in the one order that all equal traces share.
    pub fn sorted(&self, rename: impl Fn(&Pattern) -> Pattern) -> Vec<Pattern> {
        let renamed: ArrayVec<Pattern, MAX_GATES> = self.gates.iter().map(rename).collect();
        let (mut taken, mut sorted) = (0, Vec::with_capacity(renamed.len()));
        while let Some(next) = self.firsts(taken).min_by_key(|&gate| renamed[gate]) {
            taken |= 1 << next;
            sorted.push(renamed[next]);
        }
        sorted
    }
}

/// The gates in a set.
pub(crate) fn bits(mut set: GateMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let gate = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        gate
    })
}
