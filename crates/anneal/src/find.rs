//! One try: walks the trie from a gate, and picks one of the moves that match there.

use fastrand::Rng;
use regraft_circuit::Coupling;

use crate::matcher::Matcher;
use crate::moves::{Energy, Move};
use crate::splice::Site;
use crate::trie::{Filled, Key, Node};
use crate::window::{MAX_LIVE_GATES, PortIx, RunIx, Slot, TAKEN, Table, Window};

/// What a finder keeps between tries.
pub(crate) struct Scratch {
    pub site: Site,
    registers: [RunIx; 256],
    /// 1 for each wire of the partial match.
    wires: Table<u8>,
    /// Counts down the chances of the moves passed over; the move that ends it is taken.
    clock: i32,
    /// How many trie nodes have been entered.
    pub work: u64,
    pub stats: [u64; 4],
}

impl Default for Scratch {
    fn default() -> Self {
        Self {
            site: Site::default(),
            registers: [0; 256],
            wires: Table::default(),
            clock: 0,
            work: 0,
            stats: [0; 4],
        }
    }
}

/// The search for one move.
pub(crate) struct Finder<'a> {
    pub matcher: &'a Matcher,
    pub window: &'a mut Window,
    pub scratch: &'a mut Scratch,
    pub rng: &'a mut Rng,
    pub pairs: Option<&'a Coupling>,
    /// The greatest rise that this try accepts.
    pub allowance: Energy,
 pub chances: [i32; 3],
}

impl<'a> Finder<'a> {
    /// A move whose match starts at `slot` and can be applied. It is left in the scratch's site.
    #[inline]
    pub fn find(&mut self, slot: Slot) -> Option<&'a Move> {
        let trie = &self.matcher.trie;
        let (port, root) = (self.window.ports[2 * slot], trie.probes.first()?);
        if port.code == TAKEN {
            return None;
        }
        self.scratch.registers[1] = port.run;
        self.window.runs[port.run].register = 1;
        self.scratch.wires[port.wire] = 1;
        let mut from = |key| self.enter(trie.child(root, key)?, 2 * slot, 0);
        let found = from(port.exact).or_else(|| from(port.code));
        self.scratch.wires[port.wire] = 0;
        self.window.runs[port.run].register = 0;
        found
    }

    #[inline]
    fn holds(&self, filled: Filled) -> bool {
        let run = self.scratch.registers[usize::from(filled.register)];
        self.window.runs[run].len == u16::from(filled.len)
    }

    /// Adds the gate of `port` to the match, looks at what follows, and takes it out again.
    #[inline]
    fn enter(&mut self, node: &Node, port: PortIx, depth: usize) -> Option<&'a Move> {
        if (node.floor > self.allowance) | !self.holds(node.filled) {
            return None;
        }
        self.visit(node, port, depth)
    }

    fn visit(&mut self, node: &Node, port: PortIx, depth: usize) -> Option<&'a Move> {
        let (window, scratch) = (&mut *self.window, &mut *self.scratch);
        scratch.work += 1;
        scratch.site.slots[depth] = port / 2;
        let codes =
            [port, port ^ 1].map(|port| std::mem::replace(&mut window.ports[port].code, TAKEN));
        let other = window.ports[port ^ 1];
        if node.opens != 0 {
            scratch.registers[usize::from(node.opens)] = other.run;
            window.runs[other.run].register = node.opens;
            scratch.wires[other.wire] = 1;
        }
        for load in &node.loads {
            let run = window.runs[scratch.registers[usize::from(load.from)]].beside
                [usize::from(load.side & 1)];
            scratch.registers[usize::from(load.into)] = run;
            window.runs[run].register = load.into;
        }
        let found = self.pick(node).or_else(|| self.probe(node, depth + 1));
        let (window, scratch) = (&mut *self.window, &mut *self.scratch);
        for load in &node.loads {
            window.runs[scratch.registers[usize::from(load.into)]].register = 0;
        }
        if node.opens != 0 {
            window.runs[other.run].register = 0;
            scratch.wires[other.wire] = 0;
        }
        [window.ports[port].code, window.ports[port ^ 1].code] = codes;
        found
    }

    /// Tries every gate that could extend the match.
    #[inline]
    fn probe(&mut self, node: &Node, depth: usize) -> Option<&'a Move> {
        let trie = &self.matcher.trie;
        for probe in &trie.probes[node.probes.start as usize..node.probes.end as usize] {
            if probe.floor > self.allowance {
                break;
            } else if !self.holds(probe.filled) {
                continue;
            }
            let mut port =
                self.window.runs[self.scratch.registers[usize::from(probe.register)]].head;
            while port != 0 {
                let (own, other) = (self.window.ports[port], self.window.ports[port ^ 1]);
                let detail = self.window.runs[other.run].register + self.scratch.wires[other.wire];
                if let Some(child) = trie.child(probe, own.code + Key::from(detail))
                    && let Some(found) = self.enter(child, port, depth)
                {
                    return Some(found);
                }
                if (own.exact != 0) & (own.code != TAKEN)
                    && let Some(child) = trie.child(probe, own.exact)
                    && let Some(found) = self.enter(child, port, depth)
                {
                    return Some(found);
                }
                port = own.next;
            }
        }
        None
    }

    /// Gives each move that ends at `node` its chance.
    #[inline]
    fn pick(&mut self, node: &Node) -> Option<&'a Move> {
        let matcher = self.matcher;
        for at in node.leaves.start as usize..node.leaves.end as usize {
            let leaf = matcher.trie.leaves[at];
            if leaf.rise > self.allowance {
                break;
            }
            self.scratch.stats[0] += 1;
            {
                self.scratch.clock -= self.chances[(leaf.rise.signum() + 1) as usize];
                if self.scratch.clock >= 0 {
                    continue;
                }
                self.scratch.clock = self.rng.i32(0..2000);
            }
            let found = &matcher.moves[leaf.index as usize];
            self.scratch.stats[1] += 1;
            if self.fits(found) {
                self.scratch.stats[2] += 1;
                return Some(found);
            }
        }
        None
    }

    #[inline(never)]
    fn fits(&mut self, found: &Move) -> bool {
        let (window, site) = (&mut *self.window, &mut self.scratch.site);
        if !window.bind(site, found) || window.slots.in_use() + found.right.len() > MAX_LIVE_GATES {
            return false;
        }
        window.cut(site, found, self.rng);
        let wire = |wire: u8| u32::from(site.cuts[usize::from(wire)].wire) - 1;
        let routed = self.pairs.is_none_or(|pairs| {
            let mut gates = found.right.iter().filter(|gate| gate.arity() == 2);
            gates.all(|gate| pairs.allows(wire(gate.wires[0]), wire(gate.wires[1])))
        });
        routed && window.is_convex(site)
    }
}
