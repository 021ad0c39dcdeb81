//! Walks the trie from a batch of gates, and lists the moves that match there.
//!
//! Whether a partial match goes on cannot be foreseen, so a search that branches on it spends most of
//! its time on wrong guesses. Here the tries of a batch go down the trie together, through three
//! queues. Each loop writes its successor whatever the outcome, and the outcome only moves the
//! queue's end. Tests that seldom fail are left to [`Window::apply`].

use std::ops::Range;

use bytemuck::{Zeroable, zeroed_box};

use crate::kinds::Energy;
use crate::registers::Registers;
use crate::side::MAX_LEFT;
use crate::trie::{Leaf, Row, Trie};
use crate::window::{PortIx, Table, Window};

/// The most tries in a batch.
pub(crate) const MAX_BATCH: usize = 32;

/// The most gates of one run that a probe looks at. Thousands of gates may commute.
const MAX_SCAN: u16 = 24;

/// The most entries that a batch takes from one queue at a time. Each adds two at most to a table,
/// which then stays within 16 bits.
const MAX_PASS: usize = 1 << 14;

/// A batch ends when it has this many partial matches for each try.
const MAX_NODES: usize = 400;
const _: () = assert!(MAX_BATCH * MAX_NODES + 2 * MAX_PASS < 1 << 16);

/// Where to look for moves, and the greatest rise in energy that they may have.
#[derive(Clone, Copy, Default)]
pub(crate) struct Try {
    pub anchor: PortIx,
    pub allowance: Energy,
}

/// A move that a try has found. Its gates may have been taken since.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    /// The try's place in its batch.
    pub by: u16,
    pub leaf: Leaf,
    last: PartialIx,
}

type PartialIx = u16;

/// A partial match: an earlier one and one more gate. A batch starts with an empty one for each try.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Partial {
    node: u32,
    parent: PartialIx,
    /// The port by which the gate was found.
    port: PortIx,
}

/// A probe that a partial match has yet to make. Its later ones follow in turn.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Probing {
    probe: u32,
    from: PartialIx,
    allowance: i16,
}

/// A port that a probe has yet to look at. The rest of its run follows in turn.
#[derive(Clone, Copy, Zeroable)]
#[repr(C)]
struct Scan {
    row: Row,
    from: PartialIx,
    port: PortIx,
    /// How many more may follow.
    more: u32,
}

/// Finds moves.
#[derive(Zeroable)]
pub(crate) struct Finder {
    partials: Table<Partial>,
    /// Those of each partial match.
    registers: Table<Registers>,
    probings: Table<Probing>,
    scans: Table<Scan>,
    /// The partial matches that are whole left sides.
    whole: Table<PartialIx>,
}

/// Adds `entry` to a queue of length `len`, if it is wanted.
#[inline(always)]
fn push_if<T>(queue: &mut Table<T>, len: &mut usize, entry: T, is_wanted: bool) {
    queue[*len as u16] = entry;
    *len += usize::from(is_wanted);
}

impl Finder {
    pub fn new() -> Box<Self> {
        zeroed_box()
    }

    /// Lists the moves that `tries` allow, in the order of the tries.
    pub fn search(
        &mut self,
        trie: &Trie,
        window: &mut Window,
        tries: &[Try],
        found: &mut Vec<Sighting>,
    ) {
        self.begin(window, tries);
        let (mut scans, mut partials, mut whole) = (tries.len(), tries.len(), 0);
        while scans > 0 && partials < MAX_NODES * tries.len() {
            let first = partials;
            partials = self.scan(trie, window, scans, first);
            let probings = self.enter(trie, window, first..partials, &mut whole);
            scans = self.probe(trie, window, probings);
        }
        found.clear();
        for last in (0..whole as u16).map(|at| self.whole[at]) {
            let (by, allowance) = (
                self.registers[last].place(),
                self.registers[last].allowance(),
            );
            let leaves = trie.leaves(self.partials[last].node).iter();
            let allowed = leaves.take_while(|leaf| leaf.rise <= allowance.into());
            found.extend(allowed.map(|&leaf| Sighting { by, leaf, last }));
        }
        found.sort_by_key(|sighting| sighting.by);
    }

    /// The port by which each gate of a move from the last batch was found.
    #[inline]
    pub fn ports(&self, sighting: &Sighting, gates: usize) -> [PortIx; MAX_LEFT] {
        let (mut ports, mut at) = ([0; MAX_LEFT], sighting.last);
        for port in ports[..gates].iter_mut().rev() {
            let partial = self.partials[at];
            (*port, at) = (partial.port, partial.parent);
        }
        ports
    }

    /// Queues a scan of each anchor alone.
    fn begin(&mut self, window: &mut Window, tries: &[Try]) {
        for (from, &Try { anchor, allowance }) in (0..).zip(tries) {
            // Anchors go to the head of a long run, so that probes see a fresh sample of it.
            for port in [anchor, anchor ^ 1] {
                let run = window.ports[port].run;
                if window.runs[run].len > MAX_SCAN {
                    window.leave(port);
                    window.join(port, run);
                }
            }
            let allowance = allowance.min(i16::MAX.into()) as i16;
            self.registers[from].start(window, anchor, allowance, from);
            self.partials[from].port = 0;
            self.scans[from] = Scan {
                row: Row::ROOT,
                from,
                port: anchor,
                more: 0,
            };
        }
    }

    /// Looks at the ports of the queued runs, and adds a partial match for each that has a child's
    /// key. Returns the new count of `partials`.
    #[inline(never)]
    fn scan(
        &mut self,
        trie: &Trie,
        window: &Window,
        mut scans: usize,
        mut partials: usize,
    ) -> usize {
        let mut done = 0;
        while done < scans && done < MAX_PASS {
            let scan = self.scans[done as u16];
            done += 1;
            let (own, other) = (&window.ports[scan.port], &window.ports[scan.port ^ 1]);
            let next = Scan {
                port: own.next,
                more: scan.more.wrapping_sub(1),
                ..scan
            };
            push_if(
                &mut self.scans,
                &mut scans,
                next,
                scan.more.min(own.next.into()) != 0,
            );
            for key in [
                own.exact,
                own.code + self.registers[scan.from].detail(other),
            ] {
                let (node, is_child) = trie.child(scan.row, key);
                let partial = Partial {
                    node,
                    parent: scan.from,
                    port: scan.port,
                };
                push_if(&mut self.partials, &mut partials, partial, is_child);
            }
        }

        partials
    }

    /// Fills the registers of new partial matches, and queues the first probe of those that their
    /// try has use for. Returns the count of probings.
    #[inline(never)]
    fn enter(
        &mut self,
        trie: &Trie,
        window: &Window,
        new: Range<usize>,
        whole: &mut usize,
    ) -> usize {
        let (mut probings, mut wholes) = (0, *whole);

        for from in new.map(|at| at as PartialIx) {
            let Partial { node, parent, port } = self.partials[from];
            let node = &trie.nodes[node as usize];
            // A match that takes its latest gate again is given too little for any move.
            let is_other = port ^ self.partials[parent].port > 1;
            let allowance = self.registers[parent].allowance();
            let room = std::hint::select_unpredictable(is_other, allowance.into(), Energy::MIN);
            push_if(&mut self.whole, &mut wholes, from, node.least_rise <= room);
            let probing = Probing {
                probe: node.first_probe,
                from,
                allowance,
            };
            push_if(
                &mut self.probings,
                &mut probings,
                probing,
                node.floor_below <= room,
            );
            self.registers[from] = self.registers[parent];
            let registers = &mut self.registers[from];
            registers.extend(window, port, node.reach.own);
            registers.reach(
                window,
                port ^ u16::from(node.reach.is_pair),
                node.reach.other,
            );
        }
        *whole = wholes;
        probings
    }

    /// Queues the head of each probed run that may hold a child, and returns the count of scans.
    #[inline(never)]
    fn probe(&mut self, trie: &Trie, window: &Window, mut probings: usize) -> usize {
        let (mut done, mut scans) = (0, 0);
        while done < probings && done < MAX_PASS {
            let probing = self.probings[done as u16];
            done += 1;
            let (probe, from) = (&trie.probes[probing.probe as usize], probing.from);
            let next = Probing {
                probe: probing.probe + 1,
                ..probing
            };
            push_if(
                &mut self.probings,
                &mut probings,
                next,
                probe.next_floor <= probing.allowance.into(),
            );
            let run = |register| &window.runs[self.registers[from][register]];
            let is_filled = run(probe.filled.register).len <= probe.filled.len;
            let run = run(probe.register);
            let is_open = is_filled & run.census.offers(probe.matched, probe.wanted);
            let scan = Scan {
                row: probe.row,
                from,
                port: run.head,
                more: u32::from(MAX_SCAN) - 1,
            };
            push_if(&mut self.scans, &mut scans, scan, is_open);
        }

        scans
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use regraft_qasm::read_qasm;
    use regraft_rules::sample;

    use super::*;
    use crate::log::Log;
    use crate::matcher::Matcher;

    const LIBRARY: &str = "\
        cx 0 1; cx 0 1 -> nothing
        cx 0 1; rz(a) 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0
        rz(pi) 1; cx 0 1 -> cx 0 1; rz(pi) 0; rz(pi) 1
        cx 0 1; cx 1 2; cx 0 1 -> cx 0 2; cx 1 2
        cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
        cx 0 1; cx 2 1 -> cx 2 1; cx 0 1";

    /// A window, and what one batch finds from all of its gates.
    struct Batch {
        matcher: Matcher,
        window: Window,
        finder: Box<Finder>,
        found: Vec<Sighting>,
        numbered: u32,
    }

    impl Batch {
        fn new(body: &str, allowance: Energy) -> Self {
            let matcher = Matcher::new(sample::library(LIBRARY));
            let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {body}");
            let program = read_qasm(text.as_bytes(), matcher.library.gate_set()).unwrap();
            let (mut window, mut finder, mut found) = (Window::new(), Finder::new(), Vec::new());
            window.load(&matcher, &program.circuit, &mut Log::default());
            let anchors = (1..=window.slots.highest).map(|slot| 2 * slot);
            let tries: Vec<_> = anchors.map(|anchor| Try { anchor, allowance }).collect();
            finder.search(&matcher.trie, &mut window, &tries, &mut found);
            Self {
                numbered: window.numbered,
                matcher,
                window,
                finder,
                found,
            }
        }

        /// Attempts every use of a rule that was found, and counts those that could be made.
        fn apply_all(&mut self, rule: u32) -> usize {
            let (matcher, mut rng, mut log) = (&self.matcher, Rng::with_seed(1), Log::default());
            let applies = |sighting: &&Sighting| {
                let found = &matcher.moves[sighting.leaf.index as usize];
                let site = (found, self.finder.ports(sighting, found.left.len()));
                found.rule.0 == rule
                    && (self.window).apply(matcher, site, self.numbered, None, &mut rng, &mut log)
            };
            self.found.iter().filter(applies).count()
        }
    }

    #[test]
    fn a_try_finds_only_what_its_allowance_pays_for() {
        let body = "cx q[0],q[1]; t q[1]; cx q[0],q[1]; z q[3]; cx q[2],q[3];";
        for (allowance, uses) in [(-1, [0, 0]), (0, [1, 0]), (Energy::MAX, [1, 1])] {
            let mut batch = Batch::new(body, allowance);
            assert_eq!([1, 2].map(|rule| batch.apply_all(rule)), uses);
        }
    }

    #[test]
    fn a_pair_that_is_found_from_both_gates_cancels_once() {
        let mut batch = Batch::new(&"cx q[0],q[1];".repeat(3), -1);
        assert_eq!((batch.found.len(), batch.apply_all(0)), (6, 1));
    }

    #[test]
    fn a_gate_among_foreign_ones_does_not_cancel_with_itself() {
        let mut batch = Batch::new("cx q[0],q[1]; cx q[2],q[1]; cx q[0],q[3];", -1);
        assert_eq!(batch.apply_all(0), 0);
    }

    #[test]
    fn a_move_is_refused_once_a_gate_has_come_between_its_own() {
        let body = "cx q[0],q[1]; cx q[1],q[2]; cx q[0],q[1];";
        assert_eq!(Batch::new(body, Energy::MAX).apply_all(3), 1);
        let mut batch = Batch::new(body, Energy::MAX);
        let intruder = batch.window.new_gate(
            &batch.matcher,
            regraft_circuit::Kind(batch.window.gates[2].kind),
            0,
        );
        let (run, wire) = (batch.window.ports[4].run, batch.window.ports[4].wire);
        batch.window.append(&batch.matcher, run, 2 * intruder, wire);
        assert_eq!(batch.apply_all(3), 0);
    }
}
