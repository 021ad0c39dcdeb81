//! Puts commuting gates in an order of less two-qubit depth, and gives the steps. See `journal/depth.md`.
//!
//! ```text
//! cz 0 1; cz 1 2; cz 2 3; cz 3 4     becomes     cz 0 1; cz 2 3; cz 1 2; cz 3 4
//! ```
//!
//! Each wire's gates fall into *runs*, in which the library lets every interaction pass all earlier gates.
//! An *interaction* is a two-qubit gate, or a rotation between two equal `cx`. List scheduling orders the
//! interactions, and each run is then sorted by exchanging neighbours. Every gate stays as it is.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use regraft_circuit::{Circuit, DenseWires, Extent, Kind, NO_WIRE};
use rustc_hash::FxHashMap;

use crate::{Library, Pattern, Rule, RuleIx, Step};

/// Sorting a run takes steps by the square of its length. So a run has at most so many interactions, and
/// fewer in a large circuit: as many as keep their product with its gates within the second number.
const RUN: (usize, usize) = (128, 1 << 20);
const SHORTEST_RUN: usize = 4;

/// A kind of gate, and one of its ports.
type Face = (Kind, usize);

/// The rules that reorder gates.
struct Exchanges {
    /// By the earlier and the later face, the rule by which they change places.
    rules: FxHashMap<[Face; 2], RuleIx>,
    /// `cx 0 1; rz 1; cx 0 1 -> cx 1 0; rz 0; cx 1 0`, and the kinds of `cx` and `rz`.
    turn: Option<(RuleIx, [Kind; 2])>,
}

impl Exchanges {
    fn of(library: &Library) -> Self {
        let is_general = |gate: &Pattern| {
            !library.gate_set().has_angle(gate.kind) || gate.angle.as_variable().is_some()
        };
        let faces = |rule: &Rule| {
            let ([a, b], [c, d]) = (&rule.left[..], &rule.right[..]) else {
                return None;
            };
            let is_tied = a.angle.as_variable().is_some() && a.angle == b.angle;
            (a == d && b == c && is_general(a) && is_general(b) && !is_tied).then_some(())?;
            let port = |(own, wire)| Some((own, b.wires().iter().position(|it| it == wire)?));
            let mut shared = a.wires().iter().enumerate().filter_map(port);
            let (first, second) = shared.next().filter(|_| shared.next().is_none())?;
            Some([(a.kind, first), (b.kind, second)])
        };
        let rules = library.unfused_rules().iter().enumerate().rev();
        let rules = rules.filter_map(|(at, rule)| Some((faces(rule)?, RuleIx(at as u32))));
        let kinds = |rule: RuleIx| [0, 1].map(|at| library.rules()[rule.0 as usize].left[at].kind);
        Self {
            rules: rules.collect(),
            turn: library.need("turn_gadget").map(|it| (it, kinds(it))),
        }
    }
}

/// One gate, or the three of a rotation between two `cx`.
struct Item {
    /// Their positions in the circuit, and later their numbers in the steps.
    gates: [u32; 3],
    is_gadget: bool,
    kind: Kind,
    wires: [u32; 2],
}

impl Item {
    fn gates(&self) -> &[u32] {
        &self.gates[..if self.is_gadget { 3 } else { 1 }]
    }

    fn is_wide(&self) -> bool {
        self.wires[1] != NO_WIRE
    }

    fn layers(&self) -> u32 {
        u32::from(self.kind.is_gate()) + u32::from(self.is_gadget)
    }

    /// A gadget is turned so that its controls are on `wire`.
    fn face(&self, wire: u32) -> Face {
        let is_second = !self.is_gadget && self.wires[1] == wire;
        (self.kind, is_second.into())
    }

    /// The places in `gates` of those that have that face.
    fn faces(&self) -> &'static [usize] {
        if self.is_gadget { &[0, 2] } else { &[0] }
    }
}

/// The items of `circuit` in time order, given the kinds of a `gadget`'s gates.
fn items_of(circuit: &Circuit, gadget: Option<[Kind; 2]>) -> Vec<Item> {
    let (gates, mut later) = (&circuit.gates, vec![None; circuit.wires as usize]);
    let mut next = vec![[None; 2]; gates.len()];
    for (at, gate) in gates.iter().enumerate().rev() {
        for (port, &wire) in gate.wires().iter().enumerate() {
            next[at][port] = later[wire as usize].replace(at as u32);
        }
    }
    let (mut items, mut is_taken) = (Vec::new(), vec![false; gates.len()]);
    for (at, gate) in gates.iter().enumerate() {
        let rest = || {
            let ([cx, rz], [last, middle]) = (gadget?, [next[at][0]?, next[at][1]?]);
            let fits = gate.op.kind == cx && gates[middle as usize].op.kind == rz;
            (fits && next[middle as usize][0] == Some(last) && gates[last as usize] == *gate)
                .then_some([middle, last])
        };
        if !is_taken[at] {
            let [middle, last] = rest().unwrap_or([at as u32; 2]);
            (is_taken[middle as usize], is_taken[last as usize]) = (true, true);
            items.push(Item {
                gates: [at as u32, middle, last],
                is_gadget: middle != last,
                kind: gate.op.kind,
                wires: gate.wires,
            });
        }
    }
    items
}

/// The wide items of one wire.
#[derive(Clone, Default)]
struct Runs {
    items: Vec<usize>,
    /// The places of each run's items, the last run first.
    runs: Vec<Range<usize>>,
    /// How many items of the present run have yet to be scheduled.
    left: usize,
}

/// The runs of each wire, none with more than `longest` interactions.
fn runs_of(items: &[Item], lines: &[Vec<usize>], rules: &Exchanges, longest: usize) -> Vec<Runs> {
    let of_wire = |(line, wire): (&Vec<usize>, u32)| {
        let (mut all, mut faces) = (Runs::default(), Vec::new());
        for &at in line {
            let face = items[at].face(wire);
            if items[at].is_wide() {
                let passes = (faces.iter()).all(|&it| rules.rules.contains_key(&[it, face]));
                match all.runs.last_mut() {
                    Some(run) if passes && run.len() < longest => run.end += 1,
                    _ => {
                        faces.clear();
                        all.runs.push(all.items.len()..all.items.len() + 1);
                    }
                }
                all.items.push(at);
            }
            if !faces.contains(&face) {
                faces.push(face);
            }
        }
        all.runs.reverse();
        all
    };
    lines.iter().zip(0..).map(of_wire).collect()
}

/// A rank for each item. The wide one that can begin first comes next, and of several, that with the longest
/// path after it. Any other follows all that it followed.
fn ranks(items: &[Item], mut wires: Vec<Runs>) -> Vec<u32> {
    let (mut tails, mut reach) = (vec![0; items.len()], vec![0; wires.len()]);
    for (at, item) in items.iter().enumerate().rev().filter(|it| it.1.is_wide()) {
        let [a, b] = item.wires.map(|it| it as usize);
        tails[at] = reach[a].max(reach[b]) + item.layers();
        (reach[a], reach[b]) = (tails[at], tails[at]);
    }
    let (mut awaited, mut ready) = (vec![2_u8; items.len()], BinaryHeap::new());
    let mut open = |wire: &mut Runs, ready: &mut BinaryHeap<_>| {
        let run = wire.runs.pop().unwrap_or_default();
        wire.left = run.len();
        for &at in &wire.items[run] {
            awaited[at] -= 1;
            ready.extend((awaited[at] == 0).then_some((Reverse(0), tails[at], Reverse(at))));
        }
    };
    wires.iter_mut().for_each(|wire| open(wire, &mut ready));
    let (mut ranks, mut rank, mut free) = (vec![0; items.len()], 0, vec![0; wires.len()]);
    while let Some((Reverse(hoped), tail, Reverse(at))) = ready.pop() {
        let ends = items[at].wires.map(|it| it as usize);
        let start = free[ends[0]].max(free[ends[1]]);
        if start > hoped {
            ready.push((Reverse(start), tail, Reverse(at)));
            continue;
        }
        rank += 1;
        ranks[at] = rank;
        for wire in ends {
            free[wire] = start + items[at].layers();
            wires[wire].left -= 1;
            if wires[wire].left == 0 {
                open(&mut wires[wire], &mut ready);
            }
        }
    }
    reach.fill(0);
    for (item, rank) in items.iter().zip(&mut ranks) {
        match item.wires.map(|it| it as usize) {
            [a, b] if item.is_wide() => [a, b]
                .iter()
                .for_each(|&it| reach[it] = reach[it].max(*rank)),
            [wire, _] => *rank = reach[wire],
        }
    }
    ranks
}

/// Writes the steps that exchange items.
struct Sorter<'a> {
    rules: &'a Exchanges,
    steps: Vec<Step>,
    numbered: u32,
}

impl Sorter<'_> {
    /// Adds a step, and returns the numbers of the gates that it makes.
    fn step<const N: usize>(&mut self, rule: RuleIx, anchor: u32) -> [u32; N] {
        self.steps.push(Step { rule, anchor });
        self.numbered += N as u32;
        std::array::from_fn(|at| self.numbered - (N - at) as u32)
    }

    /// Brings the controls of a gadget onto `wire`.
    fn turn(&mut self, item: &mut Item, wire: u32) {
        if let Some((rule, _)) = self
            .rules
            .turn
            .filter(|_| item.is_gadget && item.wires[0] != wire)
        {
            item.gates = self.step(rule, item.gates[0]);
            item.wires.reverse();
        }
    }

    fn exchange(&mut self, [earlier, later]: [&mut Item; 2], wire: u32) {
        self.turn(earlier, wire);
        self.turn(later, wire);
        let rule = self.rules.rules[&[earlier.face(wire), later.face(wire)]];
        for &second in later.faces() {
            for &first in earlier.faces().iter().rev() {
                [later.gates[second], earlier.gates[first]] = self.step(rule, earlier.gates[first]);
            }
        }
    }
}

impl Library {
    /// The gates of `circuit` in an order of less two-qubit depth and no more depth, if one is found, and the
    /// steps that lead there.
    pub fn shallower(&self, circuit: &Circuit) -> Option<(Circuit, Vec<Step>)> {
        let (rules, narrow) = (Exchanges::of(self), DenseWires::of(circuit).narrow(circuit));
        let mut items = items_of(&narrow, rules.turn.map(|it| it.1));
        let mut lines = vec![Vec::new(); narrow.wires as usize];
        for (at, item) in items.iter().enumerate() {
            let wires = item.wires.into_iter().filter(|&it| it != NO_WIRE);
            wires.for_each(|wire| lines[wire as usize].push(at));
        }
        let longest = (RUN.1 / items.len().max(1)).clamp(SHORTEST_RUN, RUN.0);
        let ranks = ranks(&items, runs_of(&items, &lines, &rules, longest));
        let mut order = Vec::from_iter(0..items.len());
        order.sort_by_key(|&at| ranks[at]);
        let gates = order.iter().flat_map(|&at| items[at].gates());
        let sorted = Circuit {
            wires: circuit.wires,
            gates: Vec::from_iter(gates.map(|&at| circuit.gates[at as usize].clone())),
        };
        let [old, new] = [circuit, &sorted].map(Extent::of);
        (new.multi_qubit_depth < old.multi_qubit_depth && !new.exceeds(&old)).then_some(())?;

        let mut sorter = Sorter {
            rules: &rules,
            steps: Vec::new(),
            numbered: circuit.gates.len() as u32,
        };
        let controls = Vec::from_iter(items.iter().map(|it| it.wires[0]));
        for (mut line, wire) in lines.into_iter().zip(0..) {
            for mut at in 1..line.len() {
                while at > 0 && ranks[line[at - 1]] > ranks[line[at]] {
                    sorter.exchange(items.get_disjoint_mut([line[at - 1], line[at]]).ok()?, wire);
                    line.swap(at - 1, at);
                    at -= 1;
                }
            }
        }
        (items.iter_mut().zip(controls)).for_each(|(item, wire)| sorter.turn(item, wire));
        Some((sorted, sorter.steps))
    }
}
