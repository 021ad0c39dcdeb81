//! A window's circuit, up to the order of commuting gates.
//!
//! Each wire is a list of *runs*, and a run is an unordered set of ports of one colour. A gate must
//! come after the gates in the runs before its own, and labels that rise along those dependencies
//! keep searches for a path short.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Index, IndexMut};

use bytemuck::{Zeroable, zeroed_box};
use regraft_circuit::{Circuit, Cost, Kind};

use crate::census::{Census, Sort};
use crate::colour::Colour;
use crate::key::Key;
use crate::log::Log;
use crate::matcher::Matcher;

/// The most gates in a window, and the most wires.
pub const MAX_WINDOW_GATES: usize = 10_000;

/// A walk may grow its window to this many gates, which keeps every index within 16 bits.
pub(crate) const MAX_LIVE_GATES: usize = 20_000;

/// Where a gate is kept. Slot 0 stays empty.
pub(crate) type Slot = u16;
/// Twice a gate's slot, plus the port's number. 0 ends a list.
pub(crate) type PortIx = u16;
/// Where a run is kept. Run 0 stays empty, and stands at the missing port of one-qubit gates.
pub(crate) type RunIx = u16;
/// A place in a topological order.
pub(crate) type Label = i64;

/// The usual distance between the labels of neighbours.
pub(crate) const SPACING: Label = 1 << 20;

/// The code of a port that no match may take, because it is free or already matched.
pub(crate) const TAKEN: Key = 0;

/// An array that any 16-bit index fits, so that no access needs a check.
#[derive(Zeroable)]
pub(crate) struct Table<T>([T; 1 << 16]);

impl<T> Index<u16> for Table<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: u16) -> &T {
        &self.0[usize::from(index)]
    }
}

impl<T> IndexMut<u16> for Table<T> {
    #[inline]
    fn index_mut(&mut self, index: u16) -> &mut T {
        &mut self.0[usize::from(index)]
    }
}

#[derive(Clone, Copy, Zeroable)]
pub(crate) struct Gate {
    /// The angle's shadow.
    pub angle: u64,
    pub label: Label,
    /// The gate's number in the log.
    pub number: u32,
    /// The last path search that met the gate.
    pub seen: u64,
    pub kind: u8,
}

#[derive(Clone, Copy, Default, Zeroable)]
#[repr(align(16))]
pub(crate) struct Port {
    pub code: Key,
    /// For a rotation by one of the library's constants, the key that says so; otherwise 0.
    pub exact: Key,
    pub run: RunIx,
    /// One more than the wire's number, or 0 for a missing port.
    pub wire: u16,
    /// The other members of the run.
    pub next: PortIx,
    pub prev: PortIx,
    sort: Sort,
}

#[derive(Clone, Copy, Default, Zeroable)]
pub(crate) struct Run {
    /// The runs before and after. Each wire starts and ends with an empty, rigid run.
    pub beside: [RunIx; 2],
    pub head: PortIx,
    pub len: u16,
    pub census: Census,
    pub colour: Colour,
}

/// A gate outside a window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Placed {
    pub kind: Kind,
    /// The angle's shadow.
    pub angle: u64,
    /// As in [`Port::wire`].
    pub wires: [u16; 2],
    /// The gate's number in the log.
    pub number: u32,
}

impl Placed {
    /// The wires in use, by port.
    pub fn wires(self) -> impl Iterator<Item = usize> {
        self.wires
            .into_iter()
            .filter(|&wire| wire != 0)
            .map(usize::from)
    }
}

/// Hands out indices from 1, and takes them back.
#[derive(Default)]
pub(crate) struct Pool {
    pub highest: u16,
    free: Vec<u16>,
}

impl Pool {
    #[inline]
    fn take(&mut self) -> u16 {
        self.free.pop().unwrap_or_else(|| {
            self.highest += 1;
            self.highest
        })
    }

    pub fn in_use(&self) -> usize {
        usize::from(self.highest) - self.free.len()
    }

    fn clear(&mut self) {
        self.highest = 0;
        self.free.clear();
    }
}

/// The state of a walk.
pub(crate) struct Window {
    pub gates: Box<Table<Gate>>,
    pub ports: Box<Table<Port>>,
    pub runs: Box<Table<Run>>,
    pub wires: u16,
    pub slots: Pool,
    run_pool: Pool,
    /// How many gates have been numbered.
    pub numbered: u32,
    /// How much cheaper the window is than it was when loaded.
    pub gain: Cost,
    /// The mark of the latest path search.
    pub search: u64,
    /// The gates that a path search has yet to visit.
    pub stack: Vec<Slot>,
    /// The gates whose labels have been raised, by their old labels.
    pub raised: BinaryHeap<Reverse<(Label, Slot)>>,
}

impl Window {
    pub fn new() -> Self {
        Self {
            gates: zeroed_box(),
            ports: zeroed_box(),
            runs: zeroed_box(),
            wires: 0,
            slots: Pool::default(),
            run_pool: Pool::default(),
            numbered: 0,
            gain: Cost::ZERO,
            search: 0,
            stack: Vec::new(),
            raised: BinaryHeap::new(),
        }
    }

    /// Starts again from `circuit`, whose gates keep their numbers, and merges its rotations.
    pub fn load(&mut self, matcher: &Matcher, circuit: &Circuit, log: &mut Log) {
        let placed = |(gate, number): (&regraft_circuit::Gate, u32)| Placed {
            kind: gate.op.kind,
            angle: gate.op.angle.shadow(),
            wires: [0, 1].map(|port| gate.wires().get(port).map_or(0, |&wire| wire as u16 + 1)),
            number,
        };
        self.wires = circuit.wires as u16;
        (self.numbered, self.gain) = (circuit.gates.len() as u32, Cost::ZERO);
        self.fill(matcher, circuit.gates.iter().zip(0..).map(placed), log);
    }

    /// Replaces all gates with `gates`, which are in time order, and merges their rotations.
    pub fn fill(&mut self, matcher: &Matcher, gates: impl Iterator<Item = Placed>, log: &mut Log) {
        self.slots.clear();
        self.run_pool.clear();
        self.search = 0;
        let mut tails: Vec<(RunIx, Label)> = vec![(0, 0); usize::from(self.wires) + 1];
        for tail in &mut tails[1..] {
            let [start, end] = [(); 2].map(|()| self.new_run(Colour::RIGID));
            self.link(start, end);
            tail.0 = start;
        }
        let numbered = self.numbered;
        for gate in gates {
            let slot = self.new_gate(matcher, gate.kind, gate.angle);
            let label = gate.wires().map(|wire| tails[wire].1).fold(0, Label::max) + SPACING;
            (self.gates[slot].label, self.gates[slot].number) = (label, gate.number);
            for (port, wire) in (2 * slot..).zip(gate.wires()) {
                tails[wire] = (
                    self.append(matcher, tails[wire].0, port, wire as u16),
                    label,
                );
            }
        }
        self.numbered = numbered;
        (1..=self.slots.highest).for_each(|slot| self.tidy(matcher, slot, log));
    }

    /// The gate in a slot.
    pub fn placed(&self, slot: Slot) -> Placed {
        let Gate {
            angle,
            number,
            kind,
            ..
        } = self.gates[slot];
        let wires = [0, 1].map(|port| self.ports[2 * slot + port].wire);
        Placed {
            kind: Kind(kind),
            angle,
            wires,
            number,
        }
    }

    /// Lists the live gates in time order.
    pub fn list_in_order(&self, slots: &mut Vec<Slot>) {
        slots.clear();
        slots.extend((1..=self.slots.highest).filter(|&slot| self.ports[2 * slot].code != TAKEN));
        slots.sort_unstable_by_key(|&slot| self.gates[slot].label);
    }

    /// A gate that is on no wire yet.
    #[inline]
    pub fn new_gate(&mut self, matcher: &Matcher, kind: Kind, angle: u64) -> Slot {
        let slot = self.slots.take();
        self.gates[slot] = Gate {
            angle,
            label: Label::MAX,
            number: self.numbered,
            seen: 0,
            kind: kind.0,
        };
        self.numbered += 1;
        for port in 0..2 {
            let code = matcher.kinds[kind].codes[port];
            self.ports[2 * slot + port as u16] = Port {
                code,
                sort: Sort::of(code),
                ..Port::default()
            };
        }
        self.note_angle(matcher, slot);
        slot
    }

    /// Brings a gate's key up to date with its angle.
    #[inline]
    pub fn note_angle(&mut self, matcher: &Matcher, slot: Slot) {
        let Gate { angle, kind, .. } = self.gates[slot];
        let detail = if matcher.kinds[Kind(kind)].is_rotation {
            matcher.kinds.detail(angle)
        } else {
            0
        };
        let port = &mut self.ports[2 * slot];
        port.exact = if detail == 0 { 0 } else { port.code + detail };
    }

    /// Takes a gate out of its runs, which may be left empty.
    #[inline]
    pub fn remove_gate(&mut self, slot: Slot) {
        for port in [2 * slot, 2 * slot + 1] {
            self.ports[port].code = TAKEN;
            if self.ports[port].run != 0 {
                self.leave(port);
            }
        }
        self.slots.free.push(slot);
    }

    /// Puts `port` into the run `tail` if it fits there, or else into a new run after it.
    #[inline]
    pub fn append(&mut self, matcher: &Matcher, mut tail: RunIx, port: PortIx, wire: u16) -> RunIx {
        let colour = matcher.colours.of(Kind(self.gates[port / 2].kind))[usize::from(port % 2)];
        if !colour.mixes_with(self.runs[tail].colour) {
            tail = self.insert_run(tail, colour);
        }
        self.ports[port].wire = wire;
        self.join(port, tail);
        tail
    }

    /// A new, empty run after `before`.
    #[inline]
    pub fn insert_run(&mut self, before: RunIx, colour: Colour) -> RunIx {
        let (run, after) = (self.new_run(colour), self.runs[before].beside[1]);
        self.link(before, run);
        self.link(run, after);
        run
    }

    /// Unlinks an empty run, and returns the run before it.
    #[inline]
    pub fn remove_run(&mut self, run: RunIx) -> RunIx {
        let [before, after] = self.runs[run].beside;
        self.link(before, after);
        self.run_pool.free.push(run);
        before
    }

    /// Moves the members of the next run into `run`, if they have its colour.
    #[inline]
    pub fn absorb_next(&mut self, run: RunIx) {
        let next = self.runs[run].beside[1];
        if self.runs[run].colour.mixes_with(self.runs[next].colour) {
            let mut port = self.runs[next].head;
            while port != 0 {
                let following = self.ports[port].next;
                self.join(port, run);
                port = following;
            }
            self.remove_run(next);
        }
    }

    #[inline]
    pub fn join(&mut self, port: PortIx, run: RunIx) {
        let head = std::mem::replace(&mut self.runs[run].head, port);
        self.runs[run].len += 1;
        self.runs[run].census = self.runs[run].census.with(self.ports[port].sort);
        self.ports[head].prev = port;
        let entry = &mut self.ports[port];
        (entry.run, entry.next, entry.prev) = (run, head, 0);
    }

    #[inline]
    pub fn leave(&mut self, port: PortIx) {
        let Port {
            run,
            next,
            prev,
            sort,
            ..
        } = self.ports[port];
        let run = &mut self.runs[run];
        (run.len, run.census) = (run.len - 1, run.census.without(sort));
        run.head = if prev == 0 { next } else { run.head };
        self.ports[prev].next = next;
        self.ports[next].prev = prev;
    }

    /// The ports in a run.
    #[inline]
    pub fn members(&self, run: RunIx) -> impl Iterator<Item = PortIx> {
        members(&self.ports, self.runs[run].head)
    }

    /// The run just before (side 0) or after (side 1) the run of `port`.
    #[inline]
    pub fn beside(&self, port: PortIx, side: usize) -> RunIx {
        self.runs[self.ports[port].run].beside[side]
    }

    #[inline]
    fn new_run(&mut self, colour: Colour) -> RunIx {
        let run = self.run_pool.take();
        self.runs[run] = Run {
            colour,
            ..Run::default()
        };
        run
    }

    #[inline]
    fn link(&mut self, before: RunIx, after: RunIx) {
        self.runs[before].beside[1] = after;
        self.runs[after].beside[0] = before;
    }
}

/// The ports of a run, from `head` on.
#[inline]
pub(crate) fn members(ports: &Table<Port>, mut head: PortIx) -> impl Iterator<Item = PortIx> {
    std::iter::from_fn(move || {
        let port = head;
        head = ports[port].next;
        (port != 0).then_some(port)
    })
}
