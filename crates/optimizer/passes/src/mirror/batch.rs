//! Sorting goals into batches, each of which is one sweep and at most one rewrite's worth of gates.
//!
//! Goals whose proofs go over a common stretch of wire share a batch, and so the work.

use std::collections::BTreeMap;

use regraft_provers::toffoli::atom::Shape;
use regraft_provers::toffoli::sweep::Goal;
use regraft_provers::toffoli::values::{Id, NONE, Term, Values};
use rustc_hash::FxHashMap;

/// The proofs may be followed past so many writes for each event of the tile.
const PATIENCE: usize = 8;

#[derive(Default)]
pub(super) struct Batch {
    /// Each with its place in the planner's order.
    goals: Vec<(usize, Goal)>,
    /// About how many gates its proof consumes.
    pub gates: usize,
    /// The CNOTs that it removes.
    pub gain: usize,
    /// Whether it stands for goals that must wait.
    is_full: bool,
}

struct Sorter<'a> {
    values: &'a Values,
    batches: Vec<Batch>,
    /// Leads from a batch to the one that it has joined.
    joined: Vec<usize>,
    /// By wire and first place, the last place of a stretch that a batch goes over, and that batch.
    stretches: BTreeMap<(u32, u32), (u32, usize)>,
    /// Leads from a version back past those that are already proved equal to their previous ones.
    proved: Vec<Id>,
    is_counted: Vec<bool>,
    /// What the goal at hand has met, and the gates that it adds.
    met: Vec<usize>,
    gates: usize,
    /// The versions, later and earlier, that it has yet to prove equal.
    due: Vec<[Id; 2]>,
    patience: usize,
}

impl Batch {
    pub fn into_goals(mut self) -> Vec<Goal> {
        self.goals.sort_unstable_by_key(|&(place, _)| place);
        self.goals.into_iter().map(|(_, goal)| goal).collect()
    }
}

/// The batches that gain, and whether any goal has been left out.
pub(super) fn sort(values: &Values, goals: Vec<Goal>, max_gates: usize) -> (Vec<Batch>, bool) {
    let mut sorter = Sorter {
        values,
        batches: Vec::new(),
        joined: Vec::new(),
        stretches: BTreeMap::new(),
        proved: (0..values.versions.len() as Id).collect(),
        is_counted: vec![false; values.events.len()],
        met: Vec::new(),
        gates: 0,
        due: Vec::new(),
        patience: PATIENCE * values.events.len(),
    };
    (goals.into_iter()).for_each(|goal| sorter.add(goal, max_gates));
    let is_partial = sorter.batches.iter().any(|batch| batch.is_full);
    sorter.batches.retain(|batch| batch.gain > 0);
    (sorter.batches, is_partial)
}

fn gain(values: &Values, goal: &Goal) -> usize {
    let shape = values.event(goal.events()[0]).atom.shape;
    match goal {
        Goal::Relax(..) => 2 * (shape.cnots() - shape.relaxed().cnots()),
        Goal::Shorten(_) => 2 * (shape.cnots() - Shape::Maslov(true).cnots()),
        Goal::Inline(_) | Goal::Split(_) => 4,
        _ => goal.events().len() * shape.cnots(),
    }
}

impl Sorter<'_> {
    fn add(&mut self, goal: Goal, max_gates: usize) {
        let number = self.batches.len();
        let is_followed = self.follow(&goal).is_some();
        let mut met = std::mem::take(&mut self.met);
        met.retain(|&batch| batch != number);
        met.iter_mut().for_each(|batch| *batch = self.root(*batch));
        met.sort_unstable();
        met.dedup();
        let sizes = met.iter().map(|&batch| self.batches[batch].gates);
        let mut batch = Batch {
            // A full batch joins no other, so it is counted again by each that meets it.
            gates: sizes.fold(std::mem::take(&mut self.gates), usize::saturating_add),
            ..Batch::default()
        };
        batch.is_full = !is_followed
            || batch.gates > max_gates
            || met.iter().any(|&batch| self.batches[batch].is_full);
        if !batch.is_full {
            batch.gain = gain(self.values, &goal);
            batch.goals.push((number, goal));
            for other in met {
                self.joined[other] = number;
                let mut other = std::mem::take(&mut self.batches[other]);
                if other.goals.len() > batch.goals.len() {
                    std::mem::swap(&mut other.goals, &mut batch.goals);
                }
                batch.goals.append(&mut other.goals);
                batch.gain += other.gain;
            }
        }
        self.batches.push(batch);
        self.joined.push(number);
    }

    fn root(&mut self, mut batch: usize) -> usize {
        while self.joined[batch] != batch {
            self.joined[batch] = self.joined[self.joined[batch]];
            batch = self.joined[batch];
        }
        batch
    }

    /// Goes over all that the sweep will for this goal. `None` if patience runs out.
    fn follow(&mut self, goal: &Goal) -> Option<()> {
        for pair in goal.events().windows(2) {
            let (early, late) = (self.values.event(pair[0]), self.values.event(pair[1]));
            for leg in late.atom.legs() {
                match goal {
                    _ if leg.is_read() => self.carry(pair[0], pair[1], late.versions[leg.index]),
                    Goal::Relax(..) | Goal::Shorten(_) => {
                        self.due.push([late.before(), early.after])
                    }
                    Goal::Inline(_) | Goal::Split(_) => {
                        (pair.iter())
                            .for_each(|&id| self.cover(id, id, self.values.event(id).after));
                        continue;
                    }
                    _ => {}
                }
                self.cover(pair[0], pair[1], late.versions[leg.index]);
            }
        }
        for &id in goal
            .events()
            .iter()
            .filter(|_| matches!(goal, Goal::Inline(_)))
        {
            let [read, undo] = [self.values.ahead(id, 1)?.0, self.values.ahead(id, 2)?.0];
            self.cover(id, undo, self.values.event(id).after);
            self.cover(read, read, self.values.event(read).after);
        }
        while let Some([late, early]) = self.due.pop() {
            let version = self.unproved(late);
            if version > early {
                self.proved[version as usize] = self.values.version(version).previous;
                self.due.push([version, early]);
                self.cross(version).or_else(|| {
                    self.due.clear();
                    None
                })?;
            }
        }
        Some(())
    }

    fn unproved(&mut self, mut version: Id) -> Id {
        while self.proved[version as usize] != version {
            self.proved[version as usize] = self.proved[self.proved[version as usize] as usize];
            version = self.proved[version as usize];
        }
        version
    }

    /// Follows a leg on the wire of `version` from one event back to another.
    fn carry(&mut self, early: Id, late: Id, version: Id) {
        let values = self.values;
        let read = |id| values.event(id).versions[values.leg_on(values.event(id), version)];
        self.due.push([read(late), read(early)]);
        self.cover(early, late, version);
    }

    /// Follows a carrier from a version back to the previous one of its family.
    fn cross(&mut self, mut version: Id) -> Option<()> {
        let values = self.values;
        let (bound, mut open) = (values.version(version).previous, FxHashMap::default());
        while version != bound {
            self.patience = self.patience.checked_sub(1)?;
            let id = values.version(version).maker;
            let event = values.event(id);
            if event.atom.shape != Shape::X
                && let Some(late) = self.pair(&mut open, values.term(event), id, event.controls())
                && let [a, b] = *event.controls()
            {
                let late = values.event(late);
                for (own, other) in [(a, b), (b, a)] {
                    if values.value(own) != values.value(late.versions[values.leg_on(late, own)]) {
                        self.pair(&mut open, [values.value(other).0, NONE, NONE], id, &[other]);
                    }
                }
            }
            version = values.earliest_after(event.before(), bound);
            self.due.push([event.before(), version]);
        }
        Some(())
    }

    /// Pairs a term with the later one that is open, and returns that one's event.
    fn pair(
        &mut self,
        open: &mut FxHashMap<Term, Id>,
        term: Term,
        id: Id,
        reads: &[Id],
    ) -> Option<Id> {
        let Some(late) = open.remove(&term) else {
            open.insert(term, id);
            return None;
        };
        (reads.iter()).for_each(|&version| self.carry(id, late, version));
        Some(late)
    }

    /// Gives the goal at hand the stretch between two events on the wire of `version`.
    fn cover(&mut self, early: Id, late: Id, version: Id) {
        let (values, wire) = (self.values, self.values.version(version).wire);
        let place = |id| values.event(id).places[values.leg_on(values.event(id), version)];
        let ([from, to], mut new) = ([place(early), place(late)], Vec::new());
        let ([mut first, mut last], mut end) = ([from, to], to + 1);
        while let Some((&key, &(until, batch))) =
            self.stretches.range((wire, 0)..=(wire, to)).next_back()
            && until >= from
        {
            self.stretches.remove(&key);
            self.met.push(batch);
            new.push(until + 1..end);
            (first, last, end) = (first.min(key.1), last.max(until), key.1);
        }
        (self.stretches).insert((wire, first), (last, self.batches.len()));
        for place in new.into_iter().flatten().chain(from..end) {
            let id = values.wires[wire as usize][place as usize].0;
            if !std::mem::replace(&mut self.is_counted[id as usize], true) {
                self.gates += values.event(id).atom.shape.gates() as usize;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_diff::graph::Node;
    use regraft_provers::toffoli::net::Net;
    use regraft_qasm::read_qasm;
    use regraft_rules::Library;
    use regraft_tile::fixture::Fixture;

    use super::*;

    /// Each pair of the mirror meets the two before it, so their sizes grow as Fibonacci's numbers.
    #[test]
    fn a_deep_mirror_of_full_batches_is_left_for_later() {
        const DEPTH: u32 = 200;
        let gate = |at| format!("CX q[{}],q[2];", at % 2);
        let gates = String::from_iter((0..DEPTH).chain((0..DEPTH).rev()).map(gate));
        let (library, text) = (Library::builtin(), format!("qreg q[3]; {gates}"));
        let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let nodes = Vec::from_iter((0..2 * DEPTH).map(Node));
        let fixture = Fixture::new(&input.circuit, &nodes, None);
        let mut net = Net::new(library, 3).unwrap();
        (nodes.iter()).for_each(|&node| net.push(&fixture.draft.tile, node));

        let goals = (0..DEPTH).map(|at| Goal::Drop([DEPTH - 1 - at, DEPTH + at]));
        let (batches, is_partial) = sort(&Values::new(&net), goals.collect(), 10);
        let sizes = Vec::from_iter(batches.iter().map(|it| (it.goals.len(), it.gates)));
        assert_eq!((sizes, is_partial), (vec![(5, 10)], true));
    }
}
