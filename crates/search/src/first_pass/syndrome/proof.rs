//! The steps from one sum of values to another.
//!
//! A *tap* is a CNOT from some value onto the column. At a change, a tap on any one of its three
//! values can be exchanged for taps on the other two, and two taps on one value cancel. The old and
//! new sums differ by a set of changes, each of which is crossed once, from wherever a tap reaches it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use rustc_hash::FxHashMap;

use super::Column;
use super::values::{Change, ValueIx, Values};
use crate::first_pass::PassRules;
use crate::first_pass::cnots::{CnotProof, Name};
use crate::shape::Tokened;

/// The changes by which two sums differ.
pub(super) struct Flow<'a> {
    terms: &'a [(Node, ValueIx)],
    /// In time order.
    changes: Vec<Change>,
}

/// What stands at one value while the steps are written.
#[derive(Default)]
struct Site {
    taps: Vec<Name>,
    /// Its changes that are yet to be crossed.
    pending: Vec<usize>,
}

struct Prover<'a> {
    rules: &'a PassRules,
    proof: CnotProof<'a>,
    /// The column's wire.
    wire: u32,
    /// By name. The circuit's gates have the odd ones.
    times: Vec<usize>,
    changes: &'a [Change],
    sites: FxHashMap<ValueIx, Site>,
}

impl<'a> Flow<'a> {
    pub fn new(values: &'a Values, chosen: &[ValueIx]) -> Self {
        let mut differs = vec![false; values.all.len()];
        let terms = values.terms.iter().map(|(_, value)| value);
        terms
            .chain(chosen)
            .for_each(|&value| differs[value] ^= true);
        let is_crossed = |change: &Change| {
            let is_crossed = differs[change.before];
            change
                .values()
                .iter()
                .for_each(|&value| differs[value] ^= is_crossed);
            is_crossed
        };
        Self {
            terms: &values.terms,
            changes: values.changes.iter().copied().filter(is_crossed).collect(),
        }
    }

    /// Every gate that a tap may pass, in time order.
    pub fn gates(&self, tile: &Tokened, column: &Column) -> Vec<Node> {
        let graph = &tile.graph;
        let terms = self
            .terms
            .iter()
            .map(|&(node, value)| (value, Port::new(node, 0)));
        let changes = self.changes.iter().flat_map(|change| {
            let ports = [1, 1, 0].map(|side| Port::new(change.node, side));
            change.values().into_iter().zip(ports)
        });
        let mut stops: Vec<(ValueIx, Port)> = terms.chain(changes).collect();
        stops.sort_unstable_by_key(|&(value, port)| (value, graph.label(port.node())));
        let mut gates = column.gates.clone();
        gates.extend(self.changes.iter().map(|change| change.node));
        for pair in stops.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            let between = tile
                .along(pair[0].1, true)
                .take_while(|&at| at != pair[1].1);
            gates.extend(between.map(Port::node));
        }
        graph.sort(&mut gates);
        gates.dedup();
        gates
    }

    /// The steps for `circuit`, which is the cut of `nodes`.
    pub fn prove(&self, rules: &PassRules, circuit: &Circuit, nodes: &[Node]) -> Option<Vec<Step>> {
        let names: FxHashMap<Node, Name> = nodes.iter().copied().zip(0..).collect();
        let mut prover = Prover {
            rules,
            proof: CnotProof::new(rules, circuit)?,
            wire: circuit.gates[names[&self.terms.first()?.0]].wires[1],
            times: (0..nodes.len()).map(|name| 2 * name + 1).collect(),
            changes: &self.changes,
            sites: FxHashMap::default(),
        };
        for (at, change) in self.changes.iter().enumerate() {
            for value in change.values() {
                prover.site(value).pending.push(at);
            }
        }
        let mut reached = BinaryHeap::new();
        for &(node, value) in self.terms {
            prover.site(value).taps.push(names[&node]);
            prover.cancel_taps(value)?;
            reached.extend(prover.site(value).pending.iter().copied().map(Reverse));
        }
        while let Some(Reverse(at)) = reached.pop() {
            let change = self.changes[at];
            if prover.site(change.before).pending.contains(&at) {
                prover.cross(at, names[&change.node])?;
                for value in change.values() {
                    prover.cancel_taps(value)?;
                    reached.extend(prover.site(value).pending.iter().copied().map(Reverse));
                }
            }
        }
        prover.sort()?;
        Some(prover.proof.script.steps)
    }
}

impl Prover<'_> {
    fn site(&mut self, value: ValueIx) -> &mut Site {
        self.sites.entry(value).or_default()
    }

    fn has_tap(&self, value: ValueIx) -> bool {
        !self.sites[&value].taps.is_empty()
    }

    /// Names a tap on the wire `from` that the next step makes.
    fn new_tap(&mut self, from: u32, time: usize) -> Name {
        self.times.push(time);
        self.proof.new_cnot([from, self.wire])
    }

    /// Puts the column's gates in time order.
    fn sort(&mut self) -> Option<()> {
        for place in 1..self.proof.row(self.wire).len() {
            let row = self.proof.row(self.wire);
            let gate = row[place];
            let gap = row[..place].partition_point(|&other| self.times[other] <= self.times[gate]);
            self.proof.bring(gate, self.wire, gap)?;
        }
        Some(())
    }

    /// Takes a tap from the value. If some change could not be reached without it, two stay behind.
    fn take_tap(&mut self, value: ValueIx) -> Option<Name> {
        let tap = self.site(value).taps.pop()?;
        let is_reached = |&at: &usize| {
            self.changes[at]
                .values()
                .iter()
                .any(|&value| self.has_tap(value))
        };
        if !self.sites[&value].pending.iter().all(is_reached) {
            let [from, _] = self.proof.wires(tap);
            let spares = [(); 2].map(|()| self.new_tap(from, self.times[tap]));
            self.proof.step(
                self.rules.reroute?.triple,
                &[tap],
                &[spares[0], spares[1], tap],
            )?;
            self.site(value).taps.extend(spares);
        }
        Some(tap)
    }

    /// Exchanges a tap on one of the change's values for taps on the other two.
    fn cross(&mut self, at: usize, cnot: Name) -> Option<()> {
        let (values, moves) = (self.changes[at].values(), self.rules.shuttle?);
        for value in values {
            self.site(value).pending.retain(|&other| other != at);
        }
        let role = values.iter().position(|&value| self.has_tap(value))?;
        let tap = self.take_tap(values[role])?;
        let ([control, target], [from, _]) = (self.proof.wires(cnot), self.proof.wires(tap));
        let (early, late) = (self.times[cnot] - 1, self.times[cnot] + 1);
        let gap = self.proof.place(cnot, from)? + usize::from(role > 0);
        self.proof.bring(tap, from, gap)?;
        let mut new = |from, time| self.new_tap(from, time);
        let (rule, old, made) = match role {
            0 => (
                moves.copy[1],
                [tap, cnot],
                [(2, new(control, late)), (1, new(target, late))],
            ),
            1 => (
                moves.copy[0],
                [cnot, tap],
                [(2, new(control, early)), (0, new(target, early))],
            ),
            _ => (
                moves.launch[1],
                [cnot, tap],
                [(0, new(target, early)), (1, new(target, late))],
            ),
        };
        let mut gates = made.map(|(_, tap)| tap).to_vec();
        gates.insert([0, 2, 1][role], cnot);
        self.proof.step(rule, &old, &gates)?;
        for (role, tap) in made {
            self.site(values[role]).taps.push(tap);
        }
        Some(())
    }

    /// Cancels the value's taps in pairs, but leaves one or two for its pending changes.
    fn cancel_taps(&mut self, value: ValueIx) -> Option<()> {
        loop {
            let site = self.site(value);
            if site.taps.len() < 2 + usize::from(!site.pending.is_empty()) {
                return Some(());
            }
            let (tap, twin) = (site.taps.pop()?, site.taps.pop()?);
            self.proof.cancel(tap, twin)?;
        }
    }
}
