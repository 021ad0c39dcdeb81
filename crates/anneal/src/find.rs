//! Walks the trie from one gate, and draws among the moves that match there.

use arrayvec::ArrayVec;
use fastrand::Rng;

use crate::kinds::Energy;
use crate::moves::MAX_LEFT;
use crate::trie::{Filled, Key, Node, Trie};
use crate::window::{Port, PortIx, Run, RunIx, TAKEN, Table, Window};

/// The most moves that one try draws.
const MAX_DRAWN: usize = 4;

/// The most gates of one run that a probe looks at. Thousands of gates may commute.
const MAX_SCAN: u16 = 24;

/// The most nodes that one try goes on from.
const MAX_NODES: u32 = 400;

/// A move, and the port by which each of its gates was found.
#[derive(Clone, Copy)]
pub(crate) struct Match {
    pub index: u32,
    pub uphill: bool,
    pub ports: [PortIx; MAX_LEFT],
}

/// Finds moves, one gate at a time.
pub(crate) struct Finder {
    /// The greatest rise in energy that this search accepts.
    allowance: Energy,
    /// The moves that the last search drew.
    pub drawn: ArrayVec<Match, MAX_DRAWN>,
    path: [PortIx; MAX_LEFT],
    registers: [RunIx; 256],
    rng: Rng,
}

/// One search.
struct Search<'a> {
    finder: &'a mut Finder,
    trie: &'a Trie,
    ports: &'a mut Table<Port>,
    runs: &'a mut Table<Run>,
    /// 1 for each wire of the partial match.
    wires: &'a mut Table<u8>,
    /// How many nodes have been entered.
    entered: u32,
}

impl Finder {
    pub fn new(rng: Rng) -> Self {
        Self {
            allowance: 0,
            drawn: ArrayVec::new(),
            path: [0; MAX_LEFT],
            registers: [0; 256],
            rng,
        }
    }

    /// Draws among the matches that start at `anchor`.
    #[inline]
    pub fn search(&mut self, trie: &Trie, window: &mut Window, anchor: PortIx, allowance: Energy) {
        self.allowance = allowance;
        self.drawn.clear();
        let Some(root) = trie.probes.first() else {
            return;
        };
        // Anchors go to the head of a long run, so that probes see a fresh sample of it.
        for port in [anchor, anchor ^ 1] {
            let run = window.ports[port].run;
            if window.runs[run].len > MAX_SCAN {
                window.leave(port);
                window.join(port, run);
            }
        }
        let mut search = Search {
            entered: 0,
            finder: self,
            trie,
            ports: &mut window.ports,
            runs: &mut window.runs,
            wires: &mut window.in_match,
        };
        let port = search.ports[anchor];
        search.open(1, port);
        for key in [port.code, port.exact] {
            search.enter(trie.child(root, key), anchor, 0);
        }
        search.close(port);
    }
}

impl Search<'_> {
    /// Adds the wire of `port` to the match.
    #[inline]
    fn open(&mut self, register: u8, port: Port) {
        self.finder.registers[usize::from(register)] = port.run;
        (self.runs[port.run].register, self.wires[port.wire]) = (register, 1);
    }

    #[inline]
    fn close(&mut self, port: Port) {
        (self.runs[port.run].register, self.wires[port.wire]) = (0, 0);
    }

    #[inline]
    fn run(&mut self, register: u8) -> &mut Run {
        &mut self.runs[self.finder.registers[usize::from(register)]]
    }

    #[inline]
    fn holds(&mut self, filled: Filled) -> bool {
        self.run(filled.register).len == u16::from(filled.len)
    }

    /// Adds the gate of `port` to the match, if it leads to a node that this try has use for.
    #[inline(always)]
    fn enter(&mut self, node: Option<&Node>, port: PortIx, depth: usize) {
        if let Some(node) = node
            && (node.floor <= self.finder.allowance) & self.holds(node.filled)
        {
            self.entered += 1;
            self.finder.path[depth] = port;
            if !node.leaves.is_empty() {
                self.draw(node);
            }
            if node.floor_below <= self.finder.allowance {
                self.descend(node, port, depth + 1);
            }
        }
    }

    /// Marks the latest gate and its runs, looks at what follows, and takes the marks off again.
    fn descend(&mut self, node: &Node, port: PortIx, depth: usize) {
        let (own, other) = (self.ports[port], self.ports[port ^ 1]);
        (self.ports[port].code, self.ports[port ^ 1].code) = (TAKEN, TAKEN);
        if node.opens != 0 {
            self.open(node.opens, other);
        }
        for load in &node.loads {
            let run = self.run(load.from).beside[usize::from(load.side & 1)];
            self.finder.registers[usize::from(load.into)] = run;
            self.runs[run].register = load.into;
        }
        if self.entered < MAX_NODES {
            self.probe(node, depth);
        }
        for load in &node.loads {
            self.run(load.into).register = 0;
        }
        if node.opens != 0 {
            self.close(other);
        }
        (self.ports[port].code, self.ports[port ^ 1].code) = (own.code, other.code);
    }

    /// Tries every gate that could extend the match.
    #[inline(always)]
    fn probe(&mut self, node: &Node, depth: usize) {
        let trie = self.trie;
        for probe in &trie.probes[node.probes.start as usize..node.probes.end as usize] {
            if probe.floor > self.finder.allowance {
                break;
            }
            let mut port = self.run(probe.register).head * u16::from(self.holds(probe.filled));
            let mut scanned = 0;
            while (port != 0) & (scanned < MAX_SCAN) {
                scanned += 1;
                let (own, other) = (self.ports[port], self.ports[port ^ 1]);
                let detail = self.runs[other.run].register + self.wires[other.wire];
                self.enter(trie.child(probe, own.code + Key::from(detail)), port, depth);
                if (own.exact != 0) & (own.code != TAKEN) {
                    self.enter(trie.child(probe, own.exact), port, depth);
                }
                port = own.next;
            }
        }
    }

    /// Draws the moves that end at `node`.
    fn draw(&mut self, node: &Node) {
        let finder = &mut *self.finder;
        let leaves = &self.trie.leaves[node.leaves.start as usize..node.leaves.end as usize];
        for leaf in leaves
            .iter()
            .take_while(|leaf| leaf.rise <= finder.allowance)
        {
            let found = Match {
                index: leaf.index,
                uphill: leaf.rise > 0,
                ports: finder.path,
            };
            if finder.drawn.try_push(found).is_err() {
                finder.drawn[finder.rng.usize(..MAX_DRAWN)] = found;
            }
        }
    }
}
