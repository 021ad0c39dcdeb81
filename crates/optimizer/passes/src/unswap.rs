//! Carrying swaps forward until they cancel.
//!
//! Routing leaves a circuit with several swaps for each useful gate. Where no coupling has to be
//! kept, every gate can pass back through the swaps before it, which leaves one permutation at the
//! end: at most one swap for each qubit. The pass is rehearsed first, and is made only as far as it
//! pays for its proof.

mod permutation;
mod rules;

use std::collections::VecDeque;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::RuleIx;
use regraft_tile::budget::Meter;
use regraft_tile::derivation::{Derivation, Handle, Outcome};
use regraft_tile::draft::Draft;
use regraft_tile::instances::Instances;
use regraft_tile::shape::Tokened;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::permutation::{Permutation, Stepper};
pub use self::rules::SwapRules;

/// The gates of the tile that one derivation may consume: a quarter of what a rewrite holds.
const BATCH_GATES: usize = regraft_diff::USUAL_REWRITE_GATES / 4;
/// The most steps that removing one two-qubit gate is worth.
const STEPS_A_GAIN: i64 = 200;
/// The rehearsal is worth its time if one gate in this many stands before an opposed CNOT.
const GATES_AN_OPPOSED: usize = 64;
/// The same for a thorough pass.
const THOROUGH_GATES_AN_OPPOSED: usize = 1024;

/// What the pass takes at once.
#[derive(Clone, Copy)]
enum Piece {
    Gate(Node),
    /// Two opposed CNOTs, which are one CNOT and a swap.
    Pair(Node),
    /// Three alternating CNOTs.
    Swap(Node),
}

/// How far the pass has come in one tile.
pub(crate) struct Unswap {
    /// The pieces yet to take, last first.
    waiting: Vec<Piece>,
    carried: Permutation<Handle>,
    /// The latest batch, while there is no credit to place the rest of it.
    unplaced: Option<Outcome>,
}

impl Unswap {
    /// `None` if the pass would not pay.
    pub fn plan(rules: &SwapRules, draft: &Draft, meter: &mut Meter<'_>) -> Option<Self> {
        let tile = &draft.tile;
        let rarest = match draft.is_thorough {
            true => THOROUGH_GATES_AN_OPPOSED,
            false => GATES_AN_OPPOSED,
        };
        meter.tries += tile.graph.len() as u64 / 32;
        let is_opposed = |node: &Node| opposed(rules, tile, *node).is_some();
        tile.graph
            .nodes()
            .filter(is_opposed)
            .nth(1 + tile.graph.len() / rarest)?;
        meter.tries += tile.graph.len() as u64 / 2;
        let order = deep_order(tile);
        let (_, pieces) = [true, false]
            .map(|takes_pairs| rehearse(rules, tile, pieces(rules, tile, &order, takes_pairs)))
            .into_iter()
            .max_by_key(|(worth, _)| *worth)?;
        Self::of(tile, pieces)
    }

    /// The same for only the opposed pairs that start with `pairs`, which are in time order, and the
    /// gates between them on their wires. Their swaps must cancel.
    pub fn among(rules: &SwapRules, tile: &Tokened, pairs: &[Node]) -> Option<Self> {
        let (mut latest, mut gates) = (FxHashMap::default(), pairs.to_vec());
        for &pair in pairs {
            let second = opposed(rules, tile, pair)?;
            for (port, &wire) in tile.ports(second).zip(tile.graph.wires(second)) {
                let between = latest.insert(wire, port).map(|from| tile.along(from, true));
                let between = between.into_iter().flatten().map(Port::node);
                gates.extend(between.take_while(|&gate| gate != pair));
            }
        }
        tile.graph.sort(&mut gates);
        gates.dedup();
        let pairs: FxHashSet<&Node> = pairs.iter().collect();
        let piece = |gate: &Node| match pairs.contains(gate) {
            true => Piece::Pair(*gate),
            false => Piece::Gate(*gate),
        };
        Self::of(tile, gates.iter().map(piece).collect())
    }

    fn of(tile: &Tokened, mut waiting: Vec<Piece>) -> Option<Self> {
        waiting.reverse();
        (!waiting.is_empty()).then(|| Self {
            waiting,
            carried: Permutation::new(tile.graph.wire_count()),
            unplaced: None,
        })
    }

    /// Takes one more batch, and gives the pass back unless it is over.
    pub fn advance(
        mut self,
        rules: &SwapRules,
        draft: &mut Draft,
        meter: &mut Meter<'_>,
    ) -> Option<Self> {
        let mut outcome = match self.unplaced.take() {
            Some(outcome) => outcome,
            None => self.derive(rules, draft, meter)?,
        };
        outcome.place(draft, meter)?;
        if outcome.is_placed() {
            self.carried
                .rename(|gate| outcome.standing(gate).map(Handle::Standing))?;
        } else {
            self.unplaced = Some(outcome);
        }
        Some(self)
    }

    fn derive(
        &mut self,
        rules: &SwapRules,
        draft: &Draft,
        meter: &mut Meter<'_>,
    ) -> Option<Outcome> {
        self.waiting.last()?;
        let mut proof = Derivation::new(&draft.tile);
        while let Some(piece) = self.waiting.pop_if(|_| proof.consumed() < BATCH_GATES) {
            self.carried.take(rules, piece, &mut proof);
        }
        proof.fold(&draft.library, &mut Instances::default(), meter)
    }
}

impl Permutation<Handle> {
    /// Takes what comes next after the swaps, and returns the number of CNOTs that this removes.
    fn take(&mut self, rules: &SwapRules, piece: Piece, proof: &mut Derivation<'_>) -> i64 {
        let (Piece::Gate(node) | Piece::Pair(node) | Piece::Swap(node)) = piece;
        let graph = &proof.tile.graph;
        let (kind, wires) = (graph.op(node).kind, graph.wires(node));
        match piece {
            Piece::Gate(_) if (0..wires.len()).all(|side| rules.pass(kind, side).is_some()) => {
                let mut passed = 0;
                for (side, &wire) in wires.iter().enumerate() {
                    passed += self.pass(rules.pass(kind, side), wire, proof);
                }
                proof.consume((passed > 0).then_some(node));
                0
            }
            Piece::Gate(_) => {
                wires.iter().for_each(|&wire| self.strand(wire));
                0
            }
            Piece::Pair(_) => {
                let pair = proof.run(Handle::Standing(node), 2);
                let [_, swap, _, _] = proof.apply(rules.complete, pair);
                self.pass(rules.pass(kind, 0), wires[1], proof);
                self.pass(rules.pass(kind, 1), wires[0], proof);
                self.absorb(rules, swap, [wires[0], wires[1]], proof) - 2
            }
            Piece::Swap(_) => {
                self.absorb(rules, Handle::Standing(node), [wires[0], wires[1]], proof)
            }
        }
    }
}

impl Stepper<Handle> for Derivation<'_> {
    fn step<const N: usize>(&mut self, rule: RuleIx, anchor: Handle) -> [Handle; N] {
        self.apply(rule, anchor)
    }

    fn run(&mut self, first: Handle, cnots: usize) -> Handle {
        if let Handle::Standing(node) = first {
            let rest = self.tile.along(Port::new(node, 0), true).map(Port::node);
            self.consume(std::iter::once(node).chain(rest).take(cnots));
        }
        first
    }
}

/// The start of `pieces` that is worth most, and that worth in steps.
fn rehearse(rules: &SwapRules, tile: &Tokened, mut pieces: Vec<Piece>) -> (i64, Vec<Piece>) {
    let mut carried = Permutation::new(tile.graph.wire_count());
    let (mut worth, mut best) = (0, (0, 0));
    let mut proof = Derivation::new(tile);
    for (taken, &piece) in (1..).zip(&pieces) {
        worth += STEPS_A_GAIN * carried.take(rules, piece, &mut proof) - proof.discard() as i64;
        if worth > best.0 {
            best = (worth, taken);
        }
    }
    pieces.truncate(best.1);
    (best.0, pieces)
}

/// The CNOT that follows the CNOT `node` on both wires, the other way round.
fn opposed(rules: &SwapRules, tile: &Tokened, node: Node) -> Option<Node> {
    let is_cnot = |node| tile.graph.op(node).kind == rules.cnot;
    let next = is_cnot(node).then(|| tile.beside(Port::new(node, 0), true))??;
    let crosses = next.side() == 1
        && tile.beside(Port::new(node, 1), true) == Some(Port::new(next.node(), 0));
    (crosses && is_cnot(next.node())).then(|| next.node())
}

/// Groups the gates of `order`, in which opposed CNOTs follow each other.
fn pieces(rules: &SwapRules, tile: &Tokened, order: &[Node], takes_pairs: bool) -> Vec<Piece> {
    let mut pieces = Vec::new();
    let mut at = 0;
    while let Some(&node) = order.get(at) {
        let run = std::iter::successors(Some(node), |&cnot| opposed(rules, tile, cnot));
        let run = run
            .zip(&order[at..])
            .take_while(|(cnot, next)| cnot == *next);
        let (piece, gates) = match run.take(3).count() {
            3 => (Piece::Swap(node), 3),
            2 if takes_pairs => (Piece::Pair(node), 2),
            _ => (Piece::Gate(node), 1),
        };
        pieces.push(piece);
        at += gates;
    }
    pieces
}

/// Every gate in a time order that stays with the same wires as long as it can, so that a batch
/// touches few of the carried swaps. Fences, which strand swaps, come as late as they can.
fn deep_order(tile: &Tokened) -> Vec<Node> {
    let graph = &tile.graph;
    let mut unmet = vec![0; graph.capacity()];
    for node in graph.nodes() {
        unmet[node.index()] = graph.predecessors(node).count() as u8;
    }
    let mut ready: VecDeque<Node> = graph.nodes().filter(|at| unmet[at.index()] == 0).collect();
    let mut order = Vec::with_capacity(graph.len());
    while let Some(node) = ready.pop_back() {
        order.extend((!graph.is_placeholder(node)).then_some(node));
        for next in graph.successors(node) {
            unmet[next.index()] -= 1;
            match unmet[next.index()] {
                0 if graph.op(next).kind == Kind::FENCE => ready.push_front(next),
                0 => ready.push_back(next),
                _ => {}
            }
        }
    }
    order
}
