//! Finding a tile's gadgets, and which of them commute.
//!
//! A *run* is a longest stretch of one wire that holds only gadgets and rotations. Each gadget also
//! has a *level*, such that no path between two gadgets of one level meets any other kind of gate.

use regraft_diff::graph::Node;
use regraft_tile::reuse::Placer;

use super::PassRules;
use super::lanes::LaneRules;
use super::pieces::{Piece, Reader};
use super::stage::{Setting, Stage, start_if};

/// A run's place in [`Runs::runs`].
pub(super) type RunIx = usize;

#[derive(Clone, Copy)]
pub(super) struct Gadget {
    pub gates: [Node; 3],
    /// The runs of its two wires.
    pub runs: [RunIx; 2],
    pub level: u32,
}

pub(super) struct Run {
    pub wire: u32,
    /// The run before it on that wire.
    pub earlier: Option<RunIx>,
    /// Its first and last CNOT.
    pub ends: [Node; 2],
    pub gadgets: usize,
}

/// What has been read of one wire.
#[derive(Clone, Copy, Default)]
struct Wire {
    /// Odd while the wire's latest run goes on.
    level: u32,
    run: Option<RunIx>,
    /// Whether the wire's next CNOT closes a gadget.
    is_in_gadget: bool,
}

#[derive(Default)]
pub(super) struct Runs {
    wires: Vec<Wire>,
    /// In time order.
    pub gadgets: Vec<Gadget>,
    pub runs: Vec<Run>,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let has_rules = at.rules.lanes.is_some_and(LaneRules::is_complete);
    start_if(
        has_rules && at.is_free() && at.notes.runs.is_none(),
        Runs::default,
    )
}

impl Stage for Runs {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        if let Some(reader) = rules.reader(&placer.draft.tile) {
            self.read(reader, node);
        }
    }

    fn finish(self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        at.notes.runs = Some(*self);
        None
    }
}

impl Runs {
    /// Takes the next gate in time order.
    pub fn read(&mut self, reader: Reader<'_>, node: Node) {
        let (graph, kind) = (&reader.tile.graph, reader.tile.token(node).kind());
        if kind == reader.rules.rz || graph.is_placeholder(node) {
            return;
        }
        (self.wires).resize(graph.wire_count() as usize, Wire::default());
        let wires = graph.wires(node);
        let levels = wires.iter().map(|&wire| self.wires[wire as usize].level);
        let level = levels.max().unwrap_or(0);
        if std::mem::take(&mut self.wires[wires[0] as usize].is_in_gadget) {
            return;
        }
        if kind == reader.rules.cnot
            && let Some(Piece::Gadget(gates)) = reader.gadget(node)
        {
            let level = level | 1;
            let runs = [0, 1].map(|side| self.extend(wires[side], gates, level));
            self.wires[wires[0] as usize].is_in_gadget = true;
            self.gadgets.push(Gadget { gates, runs, level });
        } else {
            for &wire in wires {
                self.wires[wire as usize].level = level.next_multiple_of(2);
            }
        }
    }

    /// Adds a gadget to the wire's run, or starts a run with it.
    fn extend(&mut self, wire: u32, [open, _, close]: [Node; 3], level: u32) -> RunIx {
        let state = &mut self.wires[wire as usize];
        let run = state.run.filter(|_| state.level % 2 == 1);
        let run = run.unwrap_or_else(|| {
            self.runs.push(Run {
                wire,
                earlier: state.run,
                ends: [open; 2],
                gadgets: 0,
            });
            self.runs.len() - 1
        });
        (state.run, state.level) = (Some(run), level);
        self.runs[run].ends[1] = close;
        self.runs[run].gadgets += 1;
        run
    }
}
