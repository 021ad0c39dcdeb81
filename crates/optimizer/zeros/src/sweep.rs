//! Carries the known values through a circuit, and takes the first rule that applies at each gate.

use regraft_check::Stretch;
use regraft_circuit::{Angle, Gate, NO_WIRE};
use regraft_qasm::{KnownZeros, Passage};
use regraft_rules::{Pattern, ZeroRule};

use crate::graph::Graph;
use crate::{Family, HELD, fits};

/// The circuit's wire for each of a rule's.
type Wires = [u32; 3];

/// A gate that has yet to be passed, and its position in the stretch unless a step has made it.
type Ahead = (Gate, Option<u32>);

pub(crate) struct Sweep<'a> {
    families: &'a [Family],
    values: Vec<Option<bool>>,
    is_spared: Vec<bool>,
    has_resets: bool,
    /// How many gates the reduced circuit has so far.
    size: u32,
    /// The positions of the held ones among them.
    pub held: Vec<u32>,
}

/// The wires on which the next gates are `left`, if they are.
fn bind(left: &[Pattern], ahead: &[Ahead]) -> Option<Wires> {
    let mut wires = [NO_WIRE; 3];
    (left.len() <= ahead.len()).then_some(())?;
    for (pattern, (gate, _)) in left.iter().zip(ahead.iter().rev()) {
        fits(pattern, &gate.op).then_some(())?;
        for (&own, &wire) in pattern.wires().iter().zip(gate.wires()) {
            if !wires.contains(&wire) && wires[usize::from(own)] == NO_WIRE {
                wires[usize::from(own)] = wire;
            }
            (wires[usize::from(own)] == wire).then_some(())?;
        }
    }
    Some(wires)
}

/// Whether `own` only respells a block on three wires that a later one may undo. The search brings such a pair down to
/// three `cx` each, but only while one is the mirror of the other.
fn spoils_a_mirror(own: &ZeroRule, wires: Wires, (graph, ahead): (&Graph, &[Ahead])) -> bool {
    let (rule, target) = (&own.rule, own.known[0].wire);
    let is_on = |gate: &Pattern, wire| gate.wires().contains(&wire);
    let may_be_undone = || {
        let rz = rule.left.iter().find(|it| it.angle.constant != 0)?.kind;
        let last = rule.left.iter().rposition(|it| is_on(it, target))?;
        let position = ahead[ahead.len() - 1 - last].1?;
        let [target, controls @ ..] = [0, 1, 2].map(|it| wires[(usize::from(target) + it) % 3]);
        Some(graph.may_be_undone(position, target, controls, rz))
    };
    (0..3).all(|wire| rule.right.iter().any(|it| is_on(it, wire))) && may_be_undone() == Some(true)
}

impl<'a> Sweep<'a> {
    pub fn new(families: &'a [Family], assumed: &KnownZeros, is_spared: Vec<bool>) -> Self {
        let mut sweep = Self {
            families,
            values: vec![None; is_spared.len()],
            is_spared,
            has_resets: assumed.has_resets(),
            size: 0,
            held: Vec::new(),
        };
        (assumed.qubits()).for_each(|it| sweep.learn(it, Some(false)));
        sweep
    }

    fn learn(&mut self, wire: u32, value: Option<bool>) {
        self.values[wire as usize] = value.filter(|_| !self.is_spared[wire as usize]);
    }

    fn pass(&mut self, gate: &Gate, passage: Passage) {
        let value = (passage == Passage::Resets && self.has_resets).then_some(false);
        if passage != Passage::Keeps {
            gate.wires().iter().for_each(|&it| self.learn(it, value));
        }
        self.held.extend((gate.op == HELD).then_some(self.size));
        self.size += 1;
    }

    fn choose(&self, graph: &Graph, ahead: &[Ahead]) -> Option<(&'a (u32, ZeroRule), Wires)> {
        self.families.iter().find_map(|family| {
            let wires = bind(&family.left, ahead)?;
            let value = |wire: u8| self.values[wires[usize::from(wire)] as usize];
            let applies = |(_, own): &&(u32, ZeroRule)| {
                own.known.iter().all(|it| value(it.wire) == Some(it.is_one))
                    && !spoils_a_mirror(own, wires, (graph, ahead))
            };
            Some((family.rules.iter().find(applies)?, wires))
        })
    }

    /// Goes on through the next stretch, whose gates have these `passages`.
    pub fn through(&mut self, graph: &Graph, passages: &[Passage]) -> Stretch {
        let (order, mut steps, mut kept) = (graph.order(self.families), Vec::new(), 0);
        let with_place = |&at: &u32| (graph.gates[at as usize].clone(), Some(at));
        let mut ahead = Vec::from_iter(order.iter().rev().map(with_place));
        while !ahead.is_empty() {
            let Some(((number, own), wires)) = self.choose(graph, &ahead) else {
                let (gate, at) = ahead.pop().expect("one is left");
                self.pass(
                    &gate,
                    at.map_or(Passage::Forgets, |it| passages[it as usize]),
                );
                kept += 1;
                continue;
            };
            steps.push([std::mem::take(&mut kept), *number]);
            let matched = ahead.split_off(ahead.len() - own.rule.left.len());
            let mut left = own.rule.left.iter().zip(matched.iter().rev());
            let bare = left.find(|it| it.0.angle.as_variable().is_some());
            let variable = [bare.map_or(Angle::ZERO, |(_, (gate, _))| gate.op.angle.clone())];
            let made = |it: &Pattern| it.gate(&variable).map_wires(|it| wires[it as usize]);
            let right = &own.rule.right;
            let (passed, rest) = right.split_at(own.then.map_or(right.len(), |it| it.0));
            (passed.iter()).for_each(|it| self.pass(&made(it), Passage::Forgets));
            if let Some((_, mark)) = own.then {
                self.learn(wires[usize::from(mark.wire)], Some(mark.is_one));
            }
            ahead.extend(rest.iter().rev().map(|it| (made(it), None)));
        }
        let runs = order.chunk_by(|&one, &next| one + 1 == next);
        let order = runs.map(|it| it[0]..it[0] + it.len() as u32).collect();
        Stretch { order, steps }
    }
}
