//! Erases the loops of a walk: groups of moves that together change nothing.
//!
//! Most of a walk is regions wandering among a few states, each in its own time. After each move,
//! the eraser gathers the moves that led to it. If the group makes the same gates as it consumes,
//! its wires are replayed without it; if they then come out the same, it is gone.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::mem::replace;

use regraft_circuit::Circuit;
use rustc_hash::FxBuildHasher;

use crate::history::{History, NONE};
use crate::lane::{Lane, Mover, are_equal, first_lanes};
use crate::log::Entry;
use crate::matcher::Matcher;

/// The most moves in one loop. Longer ones are too rare to pay for the search.
const MAX_LOOP: usize = 12;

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
    /// The sum of its moves' changes.
    change: u64,
    /// The moves outside it that made its inputs.
    parents: Vec<u32>,
    /// The gates that it takes from outside, once it looks like a loop.
    inputs: Vec<u32>,
    /// The gates that it leaves, likewise.
    outputs: Vec<u32>,
}

/// What the search for loops keeps for each move.
struct Note {
    /// A hash of the gates that it makes, minus one of those that it consumes.
    change: u64,
    /// The latest move whose group has it as a member.
    member_of: u32,
    /// The latest move whose group has it as a parent.
    parent_of: u32,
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
    notes: Vec<Note>,
    spare: Vec<Lane>,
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
        notes: Vec::new(),
        spare: Vec::new(),
        history,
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
        self.notes.push(Note {
            change: change.fold(0, u64::wrapping_add),
            member_of: NONE,
            parent_of: NONE,
        });
        for wire in self.history.wires_of(record) {
            let track = &mut self.tracks[usize::from(wire)];
            if track.past.len() == MEMORY {
                self.spare
                    .extend(track.past.pop_front().map(|(_, lane)| lane));
            }
            track
                .past
                .push_back((record, copy(&mut self.spare, &track.lane)));
            let applied = self.mover.apply(
                &self.history,
                &self.history.usage(record),
                (wire, &mut track.lane),
                |_, _| {},
            );
            applied.expect("the window made this move");
        }
        record
    }

    /// Grows a group back from `latest`, latest parent first, until it can be erased.
    fn look_for_loop(&mut self, latest: u32, group: &mut Group) {
        group.records.clear();
        group.parents.clear();
        group.change = 0;
        let mut next = Some(latest);
        while let Some(record) = next
            && self.take_in(record, latest, group)
        {
            if group.change == 0 && self.list_ends(latest, group) && self.erase(group).is_some() {
                return;
            }
            group
                .parents
                .retain(|&parent| self.notes[parent as usize].member_of != latest);
            next = group.parents.iter().copied().max();
        }
    }

    /// Adds a move and all that builds on it, unless the group gets too large.
    fn take_in(&mut self, record: u32, latest: u32, group: &mut Group) -> bool {
        let mut done = group.records.len();
        group.records.push(record);
        self.notes[record as usize].member_of = latest;
        while let Some(&record) = group.records.get(done) {
            done += 1;
            group.change = group
                .change
                .wrapping_add(self.notes[record as usize].change);
            for gate in self.history.made(record) {
                let consumer = self.consumers[gate as usize];
                if consumer != NONE
                    && replace(&mut self.notes[consumer as usize].member_of, latest) != latest
                {
                    group.records.push(consumer);
                }
            }
            if group.records.len() > MAX_LOOP {
                return false;
            }
            for &gate in self.history.consumed(record) {
                let maker = self.history.makers[gate as usize];
                if maker != NONE
                    && replace(&mut self.notes[maker as usize].parent_of, latest) != latest
                {
                    group.parents.push(maker);
                }
            }
        }
        true
    }

    /// Lists the group's inputs and outputs, and tells whether they are as many.
    fn list_ends(&self, latest: u32, group: &mut Group) -> bool {
        let maker = |gate: u32| self.notes.get(self.history.makers[gate as usize] as usize);
        let consumed = group
            .records
            .iter()
            .flat_map(|&record| self.history.consumed(record));
        group.inputs.clear();
        group.inputs.extend(
            consumed.filter(|&&gate| maker(gate).is_none_or(|note| note.member_of != latest)),
        );
        let made = group
            .records
            .iter()
            .flat_map(|&record| self.history.made(record));
        group.outputs.clear();
        group
            .outputs
            .extend(made.filter(|&gate| self.consumers[gate as usize] == NONE));
        group.inputs.len() == group.outputs.len()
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
            self.spare.push(replace(&mut track.lane, lane));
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
            self.mover.apply(
                &self.history,
                &self.history.usage(record),
                (wire, &mut replayed.lane),
                |_, _| {},
            )?;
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

#[cfg(test)]
pub(crate) mod tests {
    use regraft_qasm::read_qasm;
    use regraft_rules::{RuleIx, sample};

    use super::*;
    use crate::log::Log;

    const LIBRARY: &str = "\
        cx 0 1; rz(a) 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0
        cx 0 1; rz(a) 1; cx 0 1; cx 1 2 -> cx 1 2; cx 0 1; rz(a) 1; cx 0 1
        cx 1 2; cx 0 1; rz(a) 1; cx 0 1 -> cx 0 1; rz(a) 1; cx 0 1; cx 1 2
        h 0 -> x 0; h 0; rz(pi) 0
        x 0; h 0 -> h 0; rz(pi) 0
        rz(a) 0; rz(b) 0 -> rz(a+b) 0
        rz(0) 0 -> nothing
        x 0; x 0 -> nothing
        h 0; h 0 -> nothing";

    /// The moves that stand after `then`, given each as a rule and the gates that it matches.
    pub(crate) fn standing_after(
        library: &str,
        body: &str,
        moves: &[(u32, &[u32])],
        then: impl FnOnce(&mut History, &Matcher),
    ) -> Vec<u32> {
        let matcher = Matcher::new(sample::library(library));
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; {body}");
        let circuit = read_qasm(text.as_bytes(), matcher.library.gate_set())
            .unwrap()
            .circuit;
        let mut log = Log::default();
        for &(rule, matched) in moves {
            log.begin(RuleIx(rule), matched.iter().copied());
        }
        let mut history = erase_loops(&matcher, &circuit, log.entries(&matcher.library));
        then(&mut history, &matcher);
        history.standing()
    }

    fn standing(body: &str, moves: &[(u32, &[u32])]) -> Vec<u32> {
        standing_after(LIBRARY, body, moves, |_, _| {})
    }

    #[test]
    fn a_move_and_its_inverse_go_even_with_other_moves_between() {
        let body = "cx q[0],q[1]; t q[1]; cx q[0],q[1]; x q[0]; x q[0];";
        assert_eq!(
            standing(body, &[(0, &[0, 1, 2]), (7, &[3, 4]), (0, &[5, 6, 7])]),
            [1]
        );
    }

    #[test]
    fn a_longer_loop_goes_and_later_moves_use_the_old_gates() {
        let moves: [(u32, &[u32]); 5] = [
            (3, &[0]),
            (4, &[2, 3]),
            (5, &[6, 4]),
            (6, &[7]),
            (8, &[5, 1]),
        ];
        assert_eq!(standing("h q[0]; h q[0];", &moves), [4]);
    }

    #[test]
    fn the_same_gates_in_another_order_are_no_loop() {
        let body = "cx q[0],q[1]; t q[1]; cx q[0],q[1]; cx q[1],q[2];";
        assert_eq!(standing(body, &[(1, &[0, 1, 2, 3])]), [0]);
        assert!(standing(body, &[(1, &[0, 1, 2, 3]), (2, &[4, 5, 6, 7])]).is_empty());
    }
}
