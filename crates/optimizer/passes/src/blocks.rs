//! Three or more CNOTs on one pair of qubits that are one CNOT, or none.
//!
//! A compiler that synthesises every two-qubit gate by one general formula spells a CNOT as three,
//! with Clifford gates between them. Walks find that too, but one place at a time and after the
//! stages that needed the plain circuit.

use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::{Node, Port};
use regraft_provers::STEPS_A_TRY;
use regraft_provers::clifford::{Outline, prove};
use regraft_tile::budget::Meter;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::{Token, Tokened};
use regraft_tile::window::cut_out;

use super::rules::{GadgetRules, QUARTER};
use super::stage::{AtEachGate, Setting, Stage, start_if};
use super::{PassRules, place};

const MIN_CNOTS: usize = 3;
const MAX_CNOTS: usize = 8;
/// The most one-qubit gates in a row between two CNOTs of a block.
const MAX_WORD: usize = 24;

/// A Pauli product up to its sign: for each of two wires, whether it has an X and whether a Z.
type Pauli = [[bool; 2]; 2];
const LETTERS: [[bool; 2]; 3] = [[true, false], [false, true], [true, true]];

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.network.is_some(), || {
        AtEachGate(|rules, node, placer| _ = collapse(rules, node, placer))
    })
}

fn collapse(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) -> Option<()> {
    let kinds = rules.gadgets?;
    let gates = block(kinds, &placer.draft.tile, node)?;
    // A swap has no plain form. Its failure must not be cached, or it would never be aligned.
    let plain = plain(kinds, &cut_out(&placer.draft.tile, &gates).circuit)?;
    let steps = |old: &Circuit, meter: &mut Meter<'_>| {
        let rules = rules.network.as_ref()?;
        let outline = meter.proved(Outline::of(rules.cast, &plain))?;
        let steps = meter.proved(prove(rules, old, &outline, MAX_REWRITE_STEPS, true))?;
        meter.tries += (steps.len() / STEPS_A_TRY) as u64;
        Some(steps)
    };
    let made = place::place_costly(rules, &gates, steps, placer);
    // Where the words on either side start.
    let tile = &placer.draft.tile;
    let is_single = |at: &Port| tile.graph.wires(at.node()).len() == 1;
    let start = |&gate: &Node| {
        let earlier = tile.along(Port::new(gate, 0), false).take(MAX_WORD);
        earlier
            .take_while(is_single)
            .last()
            .map_or(gate, Port::node)
    };
    for gate in Vec::from_iter(made.iter().map(start)) {
        if placer.draft.tile.graph.is_live(gate) {
            place::shorten(rules, gate, placer);
        }
    }
    Some(())
}

/// The one-qubit Clifford gates from `port` on, and the port after them.
fn cliffords(
    kinds: GadgetRules,
    tile: &Tokened,
    port: Port,
    forwards: bool,
) -> (impl Iterator<Item = Node>, Option<Port>) {
    let is_clifford = move |port: &Port| {
        let token = tile.token(port.node());
        let known = [
            Some(kinds.rz),
            kinds.hadamard,
            kinds.flip.map(|(flip, _)| flip),
        ];
        known.contains(&Some(token.kind())) && token.is_quarter_turns()
    };
    let word = || tile.along(port, forwards).take(MAX_WORD);
    (
        word().take_while(is_clifford).map(Port::node),
        word().find(|port| !is_clifford(port)),
    )
}

/// The CNOTs on one pair that follow `first` with only Clifford gates between, and those gates. The
/// formula also leaves rotations on either side that the block commutes with, and those join it.
fn block(kinds: GadgetRules, tile: &Tokened, first: Node) -> Option<Vec<Node>> {
    let is = |kind, node| tile.token(node).kind() == kind;
    let next = |&cnot: &Node| {
        let stop = |side| {
            cliffords(kinds, tile, Port::new(cnot, side), true)
                .1
                .map(Port::node)
        };
        stop(1).filter(|&node| is(kinds.cnot, node) && stop(0) == Some(node))
    };
    let cnots =
        || std::iter::successors(is(kinds.cnot, first).then_some(first), next).take(MAX_CNOTS);
    cnots().nth(MIN_CNOTS - 1)?;
    let mut core = Vec::from_iter(cnots());
    let last = *core.last()?;
    for port in cnots().skip(1).flat_map(|cnot| tile.ports(cnot)) {
        core.extend(cliffords(kinds, tile, port, false).0);
    }
    // CNOTs with no rotation among them are a classical circuit's, which later stages want as it is.
    core.iter().find(|&&gate| is(kinds.rz, gate))?;
    let around = |start: Port| {
        let wire = |port: Port| tile.graph.wires(port.node())[port.side()];
        let end = tile.ports(last).find(|&end| wire(end) == wire(start))?;
        let mut gates = Vec::new();
        for (port, forwards) in [(start, false), (end, true)] {
            let (word, rotation) = cliffords(kinds, tile, port, forwards);
            gates.extend(
                word.chain([rotation
                    .map(Port::node)
                    .filter(|&node| is(kinds.rz, node))?]),
            );
        }
        let mut all = [&core[..], &gates].concat();
        tile.graph.sort(&mut all);
        // The earliest gate is on the circuit's first wire.
        let z = [[false, true], [false; 2]];
        (conjugated(kinds, &cut_out(tile, &all).circuit, z) == z).then_some(gates)
    };
    let around = Vec::from_iter(tile.ports(first).filter_map(around).flatten());
    core.extend(around);
    tile.graph.sort(&mut core);
    Some(core)
}

fn is_rotation(gate: &Gate) -> bool {
    !Token::of(&gate.op).is_quarter_turns()
}

/// What the circuit's Clifford gates make of `pauli`.
fn conjugated(kinds: GadgetRules, circuit: &Circuit, mut pauli: Pauli) -> Pauli {
    for Gate { op, wires } in circuit.gates.iter().filter(|gate| !is_rotation(gate)) {
        let [first, second] = wires.map(|wire| wire as usize);
        if op.kind == kinds.cnot {
            pauli[second][0] ^= pauli[first][0];
            pauli[first][1] ^= pauli[second][1];
        } else if Some(op.kind) == kinds.hadamard {
            pauli[first].reverse();
        } else if op.angle.shadow() % (2 * QUARTER) != 0 {
            pauli[first][1] ^= pauli[first][0];
        }
    }
    pauli
}

/// The block up to local Cliffords after it, if that takes at most one CNOT. Its rotations come first.
fn plain(kinds: GadgetRules, block: &Circuit) -> Option<Circuit> {
    let kept = |wire: usize| {
        let stays = move |&letter: &[bool; 2]| {
            let pauli = std::array::from_fn(|at| if at == wire { letter } else { [false; 2] });
            conjugated(kinds, block, pauli)[1 - wire] == [false; 2]
        };
        Vec::from_iter(LETTERS.into_iter().filter(stays))
    };
    let h = |wire| Some(Gate::one(Op::plain(kinds.hadamard?), wire));
    let s = |wire| Gate::one(Op::new(kinds.rz, Angle::from_turns(QUARTER)), wire);
    let mut gates = Vec::from_iter(block.gates.iter().filter(|gate| is_rotation(gate)).cloned());
    match (&kept(0)[..], &kept(1)[..]) {
        (&[control], &[target]) => {
            for (wire, [has_x, has_z]) in (0..).zip([control, target]) {
                gates.extend((has_x && has_z).then(|| s(wire)));
                gates.extend((has_x == (wire == 0)).then(|| h(wire)).flatten());
            }
            gates.push(Gate::two(Op::plain(kinds.cnot), 0, 1));
        }
        (letters, _) => (letters.len() == LETTERS.len()).then_some(())?,
    }
    Some(Circuit { wires: 2, gates })
}
