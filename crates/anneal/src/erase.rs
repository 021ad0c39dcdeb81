//! Erases the loops of a walk: groups of moves that together change nothing.
//!
//! Most of a walk is regions wandering among a few states, each in its own time. After each move,
//! the eraser gathers the moves that led to it. If the group makes the same gates as it consumes,
//! its wires are replayed without it; if they then come out the same, it is gone.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use regraft_circuit::Circuit;
use rustc_hash::FxBuildHasher;

use crate::history::{History, NONE};
use crate::lane::{Lane, Mover, are_equal, first_lanes};
use crate::log::Entry;
use crate::matcher::{Matcher, knob};

/// How many of a wire's latest moves can be replayed.
const MEMORY: usize = 64;

/// A wire now, and as it was before each of its latest moves.
struct Track {
    lane: Lane,
    past: VecDeque<(u32, Lane)>,
}

/// Moves that end in the latest, such that no other move consumes what they make.
#[derive(Default)]
struct Group {
    records: Vec<u32>,
    /// The gates that it takes from outside.
    inputs: Vec<u32>,
    /// The gates that it leaves.
    outputs: Vec<u32>,
    /// The sum of its moves' changes.
    change: u64,
    pending: Vec<u32>,
}

/// A wire as it would be without a group.
struct Replayed {
    wire: u16,
    /// How much of the wire's past is as it was.
    kept: usize,
    past: Vec<(u32, Lane)>,
    lane: Lane,
}

struct Eraser<'a> {
    history: History<'a>,
    mover: Mover<'a>,
    tracks: Vec<Track>,
    /// For each gate of the log, the gate that stands for it once loops are erased.
    aliases: Vec<u32>,
    /// For each live gate, the gate of the log that it stands for.
    names: Vec<u32>,
    /// The record that consumed each gate.
    consumers: Vec<u32>,
    /// For each record, a hash of the gates that it makes minus one of those that it consumes.
    changes: Vec<u64>,
    spare: Vec<Lane>,
    depth: usize,
}

/// The moves of a log, with those of its loops marked as erased.
pub(crate) fn erase_loops<'a, 'l>(
    matcher: &'a Matcher,
    circuit: &Circuit,
    entries: impl Iterator<Item = Entry<'l>>,
) -> History<'a> {
    let history = History::new(&matcher.library, circuit);
    let track = |lane| Track {
        lane,
        past: VecDeque::new(),
    };
    let mut eraser = Eraser {
        mover: Mover::new(&matcher.colours),
        tracks: first_lanes(&history, &matcher.colours)
            .into_iter()
            .map(track)
            .collect(),
        aliases: (0..history.originals).collect(),
        names: (0..history.originals).collect(),
        consumers: vec![NONE; circuit.gates.len()],
        changes: Vec::new(),
        spare: Vec::new(),
        history,
        depth: knob("DEPTH", 32.) as usize,
    };
    let mut group = Group::default();
    for entry in entries {
        let record = eraser.add(&entry);
        eraser.look_for_loop(record, &mut group);
    }
    eraser.history
}

impl Eraser<'_> {
    fn add(&mut self, entry: &Entry) -> u32 {
        let alias = |gate: u32| self.aliases[gate as usize];
        let placed = entry.placed().map(|(gate, after)| (alias(gate), after));
        let record =
            self.history
                .push(entry.rule, entry.matched.iter().copied().map(alias), placed);
        let (consumed, made) = (self.history.consumed(record), self.history.made(record));
        self.aliases.extend(made.clone());
        self.names.extend(made.clone());
        self.consumers.resize(self.aliases.len(), NONE);
        consumed
            .iter()
            .for_each(|&gate| self.consumers[gate as usize] = record);
        let hash =
            |gate: u32| FxBuildHasher.hash_one(FxBuildHasher.hash_one(self.history.gate(gate)));
        let change = made
            .map(hash)
            .chain(consumed.iter().map(|&gate| hash(gate).wrapping_neg()));
        self.changes.push(change.fold(0, u64::wrapping_add));
        for wire in self.history.wires_of(record) {
            let track = &mut self.tracks[usize::from(wire)];
            if track.past.len() == MEMORY {
                self.spare
                    .extend(track.past.pop_front().map(|(_, lane)| lane));
            }
            track
                .past
                .push_back((record, copy(&mut self.spare, &track.lane)));
            let applied =
                self.mover
                    .apply(&self.history, record, (wire, &mut track.lane), |_, _| {});
            applied.expect("the window made this move");
        }
        record
    }

    /// Grows a group back from `record`, latest parent first, until it can be erased.
    fn look_for_loop(&mut self, record: u32, group: &mut Group) {
        group.records.clear();
        group.inputs.clear();
        group.outputs.clear();
        group.change = 0;
        let mut next = Some(record);
        while let Some(record) = next
            && self.take_in(record, group)
        {
            if group.change == 0
                && group.inputs.len() == group.outputs.len()
                && self.erase(group).is_some()
            {
                return;
            }
            let parents = group
                .inputs
                .iter()
                .map(|&gate| self.history.makers[gate as usize]);
            next = parents.filter(|&parent| parent != NONE).max();
        }
    }

    /// Adds a move and all that builds on it, unless the group gets too large.
    fn take_in(&self, record: u32, group: &mut Group) -> bool {
        group.pending.clear();
        group.pending.push(record);
        while let Some(record) = group.pending.pop() {
            if group.records.contains(&record) {
                continue;
            } else if group.records.len() == self.depth {
                return false;
            }
            group.records.push(record);
            group.change = group.change.wrapping_add(self.changes[record as usize]);
            group.inputs.extend(self.history.consumed(record));
            for gate in self.history.made(record) {
                match self.consumers[gate as usize] {
                    NONE => group.outputs.push(gate),
                    consumer => group.pending.push(consumer),
                }
            }
        }
        group
            .inputs
            .retain(|&gate| !group.records.contains(&self.history.makers[gate as usize]));
        true
    }

    /// Erases the group if its wires come out the same without it.
    fn erase(&mut self, group: &Group) -> Option<()> {
        let mut wires: Vec<u16> = group
            .inputs
            .iter()
            .flat_map(|&gate| self.history.gate(gate).wires())
            .copied()
            .collect();
        wires.sort_unstable();
        wires.dedup();
        // For each output, the input that takes its place.
        let mut twins = vec![NONE; group.outputs.len()];
        let mut replays = Vec::with_capacity(wires.len());
        for wire in wires {
            let replayed = self.replay_without(group, wire)?;
            self.compare(group, &replayed, &mut twins)?;
            replays.push(replayed);
        }
        for Replayed {
            wire,
            kept,
            past,
            lane,
        } in replays
        {
            let track = &mut self.tracks[usize::from(wire)];
            self.spare.push(std::mem::replace(&mut track.lane, lane));
            self.spare
                .extend(track.past.drain(kept..).map(|(_, lane)| lane));
            track.past.extend(past);
        }
        for (&output, input) in group.outputs.iter().zip(twins) {
            let name = self.names[output as usize];
            (self.aliases[name as usize], self.names[input as usize]) = (input, name);
            self.consumers[input as usize] = NONE;
        }
        group
            .records
            .iter()
            .for_each(|&record| self.history.records[record as usize].erased = true);
        Some(())
    }

    fn replay_without(&mut self, group: &Group, wire: u16) -> Option<Replayed> {
        let past = &self.tracks[usize::from(wire)].past;
        let on_wire = |&&record: &&u32| {
            self.history
                .consumed(record)
                .iter()
                .any(|&gate| self.history.gate(gate).port_on(wire).is_some())
        };
        let first = group.records.iter().filter(on_wire).min()?;
        let kept = past.iter().rposition(|(record, _)| record == first)?;
        let mut replayed = Replayed {
            wire,
            kept,
            past: Vec::new(),
            lane: copy(&mut self.spare, &past[kept].1),
        };
        for &(record, _) in past
            .range(kept..)
            .filter(|(record, _)| !group.records.contains(record))
        {
            replayed
                .past
                .push((record, copy(&mut self.spare, &replayed.lane)));
            self.mover
                .apply(&self.history, record, (wire, &mut replayed.lane), |_, _| {})?;
        }
        Some(replayed)
    }

    /// Pairs each output on the wire with the first free input like it, and compares the lanes.
    fn compare(&mut self, group: &Group, replayed: &Replayed, twins: &mut [u32]) -> Option<()> {
        let mut now = copy(
            &mut self.spare,
            &self.tracks[usize::from(replayed.wire)].lane,
        );
        let mut then = copy(&mut self.spare, &replayed.lane);
        let same = now.iter().zip(&then).take_while(|(a, b)| a == b).count();
        for stop in &mut now[same..] {
            let Some(output) = group.outputs.iter().position(|&gate| gate == stop.gate) else {
                continue;
            };
            if twins[output] == NONE {
                let alike = |gate: &u32| self.history.gate(*gate) == self.history.gate(stop.gate);
                let free = |gate: &u32| group.inputs.contains(gate) && !twins.contains(gate);
                twins[output] = then[same..]
                    .iter()
                    .map(|stop| stop.gate)
                    .filter(alike)
                    .find(free)?;
            }
            stop.gate = twins[output];
        }
        let equal = are_equal(&mut now, &mut then);
        self.spare.extend([now, then]);
        equal.then_some(())
    }
}

/// A copy of `lane`, in spare memory if there is any.
fn copy(spare: &mut Vec<Lane>, lane: &Lane) -> Lane {
    let mut copy = spare.pop().unwrap_or_default();
    copy.clone_from(lane);
    copy
}
