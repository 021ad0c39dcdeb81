//! Steps that reorder commuting phases, one wire at a time.
//!
//! A *lane* lists what stands on a stretch of one wire. Sorting it changes no other wire, so the
//! steps may pass through graphs that have cycles.

use regraft_diff::graph::Node;
pub(super) use regraft_provers::lanes::{Atom, LaneRules};
use regraft_rules::RuleIx;
use regraft_tile::derivation::{Derivation, Handle};
pub(super) use regraft_tile::recorder::Name;
use rustc_hash::FxHashMap;

use super::pieces::Piece;

pub(super) struct Lanes<'a> {
    rules: LaneRules,
    pub steps: Derivation<'a>,
    names: FxHashMap<Node, Name>,
    /// The wire that each mirrored gadget now changes, by its first gate.
    pivots: FxHashMap<Node, u32>,
}

impl<'a> Lanes<'a> {
    pub fn new(rules: LaneRules, steps: Derivation<'a>) -> Self {
        Self {
            rules,
            steps,
            names: FxHashMap::default(),
            pivots: FxHashMap::default(),
        }
    }

    /// The name of a gate of the tile.
    pub fn name(&mut self, node: Node) -> Name {
        *self.names.entry(node).or_insert_with(|| {
            self.steps.consume([node]);
            self.steps.recorder.name(Some(node.0))
        })
    }

    pub fn handle(&self, name: Name) -> Handle {
        Handle::of(self.steps.recorder.number(name))
    }

    /// A name for a gate that a step is about to make.
    pub fn fresh(&mut self) -> Name {
        self.steps.recorder.name(None)
    }

    /// Adds a step whose left side starts with `anchor`, and names the gates that it makes.
    pub fn apply(&mut self, rule: RuleIx, anchor: Name, made: &[Name]) {
        self.steps.recorder.apply(rule, anchor, made);
    }

    fn pivot(&self, gadget: [Node; 3]) -> u32 {
        let mirrored = self.pivots.get(&gadget[0]).copied();
        mirrored.unwrap_or_else(|| self.steps.tile.graph.wires(gadget[0])[1])
    }

    /// Makes a gadget change `wire`.
    pub fn pivot_on(&mut self, gadget: [Node; 3], wire: u32) {
        if self.pivot(gadget) != wire {
            self.pivots.insert(gadget[0], wire);
            let names = gadget.map(|node| self.name(node));
            self.mirror(names);
        }
    }

    /// Makes a gadget change its other wire.
    pub fn mirror(&mut self, gadget: [Name; 3]) {
        self.apply(self.rules.mirror, gadget[0], &gadget);
    }

    /// The lane of `pieces`, which follow each other on `wire`.
    pub fn lane(&mut self, wire: u32, pieces: &[Piece]) -> Vec<Atom> {
        let mut lane = Vec::with_capacity(2 * pieces.len());
        for &piece in pieces {
            match piece {
                Piece::Rz(rz) => lane.push(Atom::Rz(self.name(rz))),
                Piece::Cnot(cnot) => lane.push(Atom::Control(self.name(cnot))),
                Piece::Gadget(gadget) => {
                    let names = gadget.map(|node| self.name(node));
                    match self.pivot(gadget) == wire {
                        true => lane.push(Atom::Gadget(names)),
                        false => lane.extend([names[0], names[2]].map(Atom::Control)),
                    }
                }
            }
        }
        lane
    }

    /// Puts `late` before `early`, which it follows directly.
    pub fn exchange(&mut self, early: Atom, late: Atom) -> Option<()> {
        let rule = self.rules.exchange(early, late).ok()?;
        let (early, late) = (early.names(), late.names());
        (self.steps.recorder).apply(rule, early[0], late.iter().chain(early));
        Some(())
    }

    /// Merges a lane's rotations into one at its end, or with `forwards` false, at its start.
    pub fn sweep(&mut self, lane: &mut Vec<Atom>, forwards: bool) -> Option<()> {
        let in_time = |first, second| {
            if forwards {
                [first, second]
            } else {
                [second, first]
            }
        };
        if !forwards {
            lane.reverse();
        }
        let mut carried = None;
        for atom in std::mem::take(lane) {
            match (carried, atom) {
                (None, Atom::Rz(_)) => carried = Some(atom),
                (None, _) => lane.push(atom),
                (Some(sum), Atom::Rz(_)) => {
                    self.apply(
                        self.rules.merge,
                        in_time(sum, atom)[0].names()[0],
                        sum.names(),
                    );
                }
                (Some(sum), _) => {
                    let [early, late] = in_time(sum, atom);
                    self.exchange(early, late)?;
                    lane.push(atom);
                }
            }
        }
        lane.extend(carried);
        if !forwards {
            lane.reverse();
        }
        Some(())
    }

    /// Sorts a lane by `key`, which is given each atom and its place. Equals keep their order.
    pub fn sort<K: Ord>(
        &mut self,
        lane: &mut [Atom],
        key: impl Fn(usize, Atom) -> K,
    ) -> Option<()> {
        let mut keys: Vec<K> = (lane.iter().enumerate())
            .map(|(at, &atom)| key(at, atom))
            .collect();
        for mut at in 1..lane.len() {
            while at > 0 && keys[at - 1] > keys[at] {
                self.exchange(lane[at - 1], lane[at])?;
                lane.swap(at - 1, at);
                keys.swap(at - 1, at);
                at -= 1;
            }
        }
        Some(())
    }
}
