//! A copy of a region, on which lemmas are applied by hand and logged.
//!
//! A CNOT or a rotation stays the same gate here through all the steps that carry it on. Between
//! steps the graph may have cycles.

use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_tile::derivation::{Derivation, Handle, Outcome};
use regraft_tile::recorder::Recorder;
use regraft_tile::shape::Tokened;

use super::lemmas::{Lemma, NetworkRules, Origin, Script};
use super::sort::Axis;
use super::sort::Sort;
use crate::Unproved;

/// The most wires and the most gates on a side of a lemma.
const LEMMA_WIRES: usize = 6;
pub(super) const LEMMA_GATES: usize = 10;

/// A port of a gate. A CNOT's ends keep their wires when it is reversed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct End(u32);

impl End {
    /// The other end of a CNOT.
    #[inline]
    pub fn far(self) -> End {
        End(self.0 ^ 1)
    }

    /// A number that is less than [`Fabric::capacity`].
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }

    #[inline]
    fn gate(self) -> usize {
        self.index() >> 1
    }
}

#[derive(Clone, Copy)]
struct Gate {
    /// `Edge` also for a gate that is gone.
    sort: Sort,
    /// The end that is its first port.
    first: End,
    handle: Handle,
    /// Whether it lies beyond the part that is being rebuilt.
    is_ahead: bool,
}

#[derive(Clone, Copy, Default)]
struct Edge {
    /// Where it comes from and where it leads.
    ends: [End; 2],
    wire: u32,
}

pub struct Fabric<'a> {
    pub rules: &'a NetworkRules,
    cloth: &'a mut Cloth,
}

/// What a fabric keeps between two uses.
#[derive(Default)]
pub struct Cloth {
    gates: Vec<Gate>,
    /// For each end, the edges before and after it.
    sides: Vec<[u32; 2]>,
    edges: Vec<Edge>,
    spare_gates: Vec<End>,
    spare_edges: Vec<u32>,
    /// The start of each wire.
    starts: Vec<End>,
    /// The steps since the last [`Cloth::write`].
    recorder: Recorder,
    consumed: Vec<Node>,
    gain: i64,
}

/// What has been done since the last [`Cloth::write`].
#[derive(Clone, Copy, Debug)]
pub struct Unwritten {
    pub steps: usize,
    /// The gates of the tile that they consume.
    pub consumed: usize,
    /// The CNOTs that they remove.
    pub gain: i64,
}

impl Cloth {
    /// Also returns the first port of each gate. `gates` are in time order.
    pub fn new(
        wires: usize,
        gates: impl Iterator<Item = (Sort, [u32; 2], Node)>,
    ) -> (Self, Vec<End>) {
        let mut cloth = Self::default();
        cloth.starts = (0..wires).map(|_| cloth.make(Sort::Edge)).collect();
        let mut lasts = cloth.starts.clone();
        let mut append = |cloth: &mut Self, end: End, wire: u32| {
            let edge = cloth.mint(wire);
            cloth.attach(
                std::mem::replace(&mut lasts[wire as usize], end),
                true,
                edge,
            );
            cloth.attach(end, false, edge);
            cloth.gates[end.gate()].is_ahead = true;
        };
        let mut firsts = Vec::new();
        for (sort, wires, node) in gates {
            let first = cloth.make(sort);
            cloth.gates[first.gate()].handle = Handle::Standing(node);
            append(&mut cloth, first, wires[0]);
            if sort == Sort::Cnot {
                append(&mut cloth, first.far(), wires[1]);
            }
            firsts.push(first);
        }
        for wire in 0..wires as u32 {
            let end = cloth.make(Sort::Edge);
            append(&mut cloth, end, wire);
        }
        (cloth, firsts)
    }

    pub fn unwritten(&self) -> Unwritten {
        Unwritten {
            steps: self.recorder.step_count(),
            consumed: self.consumed.len(),
            gain: self.gain,
        }
    }

    /// The steps, where the gates stood at the nodes from 0 up to `count`.
    pub fn into_steps(self, count: u32) -> Result<Vec<Step>, Unproved> {
        self.recorder.renumbered(count as usize, Some)
    }

    /// Hands the steps over to a derivation that has none. [`Cloth::follow`] must come before any more.
    pub fn write(&mut self, proof: &mut Derivation<'_>) {
        proof.consume(self.consumed.drain(..));
        proof.recorder = std::mem::take(&mut self.recorder);
        self.gain = 0;
    }

    /// Learns where the gates that the steps made stand in the tile.
    pub fn follow(&mut self, tile: &Tokened, outcome: &Outcome) -> Option<()> {
        let mut lost = Vec::new();
        for gate in self.gates.iter_mut().filter(|gate| gate.sort != Sort::Edge) {
            match outcome.standing(gate.handle) {
                Some(node) => gate.handle = Handle::Standing(node),
                None => lost.push(gate.first),
            }
        }
        // Steps that changed nothing were not placed. Their gates are found from their neighbours.
        while !lost.is_empty() {
            let count = lost.len();
            lost.retain(|&first| {
                let node = [false, true].into_iter().find_map(|forwards| {
                    let next = self.next(first, forwards);
                    let gate = self.gates[next.gate()];
                    let Handle::Standing(node) = gate.handle else {
                        return None;
                    };
                    tile.beside(Port::new(node, usize::from(gate.first != next)), !forwards)
                });
                node.map(|port| self.gates[first.gate()].handle = Handle::Standing(port.node()))
                    .is_none()
            });
            (lost.len() < count).then_some(())?;
        }
        Some(())
    }

    #[inline]
    fn next(&self, end: End, forwards: bool) -> End {
        let edge = self.sides[end.index()][usize::from(forwards)];
        self.edges[edge as usize].ends[usize::from(forwards)]
    }

    #[inline]
    fn make(&mut self, sort: Sort) -> End {
        let gate = |first| Gate {
            sort,
            first,
            handle: Handle::Made(0),
            is_ahead: false,
        };
        if let Some(first) = self.spare_gates.pop() {
            self.gates[first.gate()] = gate(first);
            return first;
        }
        let first = End(self.sides.len() as u32);
        self.gates.push(gate(first));
        self.sides.extend([[0; 2]; 2]);
        first
    }

    #[inline]
    fn mint(&mut self, wire: u32) -> u32 {
        let edge = self.spare_edges.pop().unwrap_or_else(|| {
            self.edges.push(Edge::default());
            self.edges.len() as u32 - 1
        });
        self.edges[edge as usize].wire = wire;
        edge
    }

    /// Makes `edge` the one after `end`, or the one before it.
    #[inline]
    fn attach(&mut self, end: End, is_after: bool, edge: u32) {
        self.sides[end.index()][usize::from(is_after)] = edge;
        self.edges[edge as usize].ends[usize::from(!is_after)] = end;
    }
}

impl<'a> Fabric<'a> {
    pub fn new(rules: &'a NetworkRules, cloth: &'a mut Cloth) -> Self {
        Self { rules, cloth }
    }

    pub fn capacity(&self) -> usize {
        self.cloth.sides.len()
    }

    pub fn wires(&self) -> usize {
        self.cloth.starts.len()
    }

    pub fn steps(&self) -> usize {
        self.cloth.recorder.step_count()
    }

    pub fn start(&self, wire: usize) -> End {
        self.cloth.starts[wire]
    }

    #[inline]
    pub fn sort(&self, end: End) -> Sort {
        self.cloth.gates[end.gate()].sort
    }

    /// The first port of the end's gate.
    #[inline]
    pub fn first(&self, end: End) -> End {
        self.cloth.gates[end.gate()].first
    }

    /// The axis that the end of a CNOT or a rotation keeps.
    #[inline]
    pub fn axis(&self, end: End) -> Axis {
        if self.first(end) == end {
            Axis::Z
        } else {
            Axis::X
        }
    }

    #[inline]
    pub fn wire(&self, end: End) -> usize {
        let edge = self.cloth.sides[end.index()][0];
        self.cloth.edges[edge as usize].wire as usize
    }

    /// The end that a CNOT has on `wire`.
    #[inline]
    pub fn end_on(&self, cnot: End, wire: usize) -> Option<End> {
        [cnot, cnot.far()]
            .into_iter()
            .find(|&end| self.wire(end) == wire)
    }

    pub fn is_ahead(&self, end: End) -> bool {
        self.cloth.gates[end.gate()].is_ahead
    }

    pub fn set_ahead(&mut self, end: End, is_ahead: bool) {
        self.cloth.gates[end.gate()].is_ahead = is_ahead;
    }

    /// Does `work` that takes any local Cliffords among `ends` for rotations, and so leaves them alone.
    pub(super) fn sparing<const N: usize>(&mut self, ends: [End; N], work: impl FnOnce(&mut Self)) {
        let sorts = ends.map(|end| (end.gate(), self.sort(end)));
        for (gate, _) in sorts.into_iter().filter(|it| it.1.is_local()) {
            self.cloth.gates[gate].sort = Sort::Rotation;
        }
        work(self);
        (sorts.into_iter()).for_each(|(gate, sort)| self.cloth.gates[gate].sort = sort);
    }

    /// Whether a step since the last [`Cloth::write`] has made the end's gate.
    pub fn is_new(&self, end: End) -> bool {
        self.sort(end) != Sort::Edge
            && matches!(self.cloth.gates[end.gate()].handle, Handle::Made(_))
    }

    /// The next end along the wire, which must not end here.
    #[inline]
    pub fn next(&self, end: End, forwards: bool) -> End {
        self.cloth.next(end, forwards)
    }

    /// The next end that is no local Clifford's.
    #[inline]
    pub fn beside(&self, mut end: End, forwards: bool) -> End {
        loop {
            end = self.next(end, forwards);
            if !self.sort(end).is_local() {
                return end;
            }
        }
    }

    /// What the local Cliffords between two ends of a wire make of an axis at the first.
    #[inline]
    pub fn carried(&self, mut axis: Axis, [mut from, to]: [End; 2], forwards: bool) -> Axis {
        while from != to {
            from = self.next(from, forwards);
            axis = self.sort(from).carry(axis);
        }
        axis
    }

    /// Whether `to` keeps the same axis as `from`, from which it lies forwards or backwards.
    #[inline]
    pub fn agrees(&self, from: End, to: End, forwards: bool) -> bool {
        self.carried(self.axis(from), [from, to], forwards) == self.axis(to)
    }

    /// Applies a lemma whose left side is the gates of the ends `left`. Returns the first port of
    /// each gate of its right side.
    pub fn apply(&mut self, lemma: Lemma, left: &[End]) -> [End; LEMMA_GATES] {
        self.run(self.rules.script(lemma), left)
    }

    /// The same for any rule.
    pub fn run(&mut self, script: &Script, left: &[End]) -> [End; LEMMA_GATES] {
        let cloth = &mut *self.cloth;
        let anchor = cloth.gates[left[0].gate()].handle;
        let numbers = (cloth.recorder).record(script.rule, anchor.number(), script.right.len());
        cloth.gain += script.gain;
        let (mut bounds, mut sum) = ([[u32::MAX; 2]; LEMMA_WIRES], Sort::Quarters(0));
        for (end, (wires, is_kept)) in left.iter().zip(&script.left) {
            let gate = cloth.gates[end.gate()];
            for (end, &wire) in [gate.first, gate.first.far()].into_iter().zip(wires) {
                let [before, after] = cloth.sides[end.index()];
                match bounds[wire] {
                    [u32::MAX, _] => bounds[wire][0] = before,
                    [_, inner] => {
                        debug_assert_eq!(inner, before, "a rule needs neighbours");
                        cloth.spare_edges.push(inner);
                    }
                }
                bounds[wire][1] = after;
            }
            if let Handle::Standing(node) = gate.handle {
                cloth.consumed.push(node);
            }
            sum = match (sum, gate.sort) {
                (Sort::Quarters(sum), Sort::Quarters(more)) => Sort::Quarters((sum + more) % 4),
                (_, Sort::Rotation) => Sort::Rotation,
                _ => sum,
            };
            if !is_kept {
                cloth.gates[end.gate()].sort = Sort::Edge;
                cloth.spare_gates.push(gate.first);
            }
        }
        let mut made = [End::default(); LEMMA_GATES];
        for ((part, first), number) in script.right.iter().zip(&mut made).zip(numbers) {
            *first = match part.origin {
                Origin::New(sort) => cloth.make(sort),
                Origin::Sum => cloth.make(sum),
                Origin::Cnot(at, is_reversed) => {
                    let gate = &mut cloth.gates[left[at].gate()];
                    gate.first.0 ^= u32::from(is_reversed);
                    gate.first
                }
                Origin::Rz {
                    at,
                    is_opposite,
                    quarters,
                } => {
                    let gate = &mut cloth.gates[left[at].gate()];
                    if let Sort::Quarters(count) = gate.sort {
                        let count = if is_opposite { 4 - count } else { count };
                        gate.sort = Sort::Quarters((count + quarters) % 4);
                    }
                    gate.first
                }
            };
            cloth.gates[first.gate()].handle = Handle::of(number);
            for (end, &(wire, is_last)) in [*first, first.far()].into_iter().zip(&part.ports) {
                let [before, last] = bounds[wire];
                let after = match is_last {
                    true => last,
                    false => cloth.mint(cloth.edges[before as usize].wire),
                };
                cloth.attach(end, false, before);
                cloth.attach(end, true, after);
                bounds[wire][0] = after;
            }
        }
        for &wire in &script.emptied {
            let [before, after] = bounds[wire];
            cloth.attach(cloth.edges[after as usize].ends[1], false, before);
            cloth.spare_edges.push(after);
        }
        made
    }
}
