//! Finds the steps that qubits known to be 0 allow, before any search. The checker makes the reduced circuit of them.
//!
//! ```text
//! q1 and q2 are 0            reduced
//! x 1; ccx 0 1 2; ccx 0 2 3  x 1; cx 0 2; ccx 0 2 3
//! ```
//!
//! `graph` brings the gates of each Toffoli or other block together, and `sweep` then carries the known values through
//! them. The same input always gives the same steps, so an owner's successor only repeats this. See `journal/zeros.md`.

mod graph;
mod sweep;

use std::io;

use regraft_check::{Stretch, pack_zeros};
use regraft_circuit::{Gate, Gates, Held, Kind, Op};
use regraft_qasm::{KnownZeros, Program};
use regraft_rules::{Library, Pattern, ZeroRule};

use crate::graph::Graph;
use crate::sweep::Sweep;

/// Steps that have yet to be checked.
pub struct Found {
    /// What [`regraft_check::reduce`] takes.
    pub block: Vec<u8>,
    /// Where the reduced circuit has the held gates.
    pub held: Held,
}

/// The rules that have one left side, each with its number.
struct Family {
    left: Vec<Pattern>,
    rules: Vec<(u32, ZeroRule)>,
}

/// In the order of the list, which has the larger blocks first.
fn families(library: &Library) -> Vec<Family> {
    let mut families = Vec::<Family>::new();
    for (number, own) in (0..).zip(library.zero_rules()) {
        let Some(own) = own else { continue };
        match families.iter_mut().find(|it| it.left == own.rule.left) {
            Some(family) => family.rules.push((number, own)),
            None => families.push(Family {
                left: own.rule.left.clone(),
                rules: vec![(number, own)],
            }),
        }
    }
    families
}

/// The steps for an `input` in the gates of `library`, unless there are none.
///
/// Nothing is taken to be known of a qubit that has a `held` gate. A code's checks are constant when there is no
/// fault, so they would all go.
pub fn find(
    (library, input): (&Library, &Program<impl Gates>),
    assumed: &KnownZeros,
    held: &Held,
) -> io::Result<Option<Found>> {
    let (families, mut passage) = (families(library), input.frame.passages());
    let mut is_spared = vec![false; input.circuit.width() as usize];
    for (_, gate) in each_gate(&input.circuit, held).filter(|it| it.0) {
        (gate.wires().iter()).for_each(|&it| is_spared[it as usize] = true);
    }
    let mut sweep = Sweep::new(&families, assumed, is_spared);
    let mut gates = each_gate(&input.circuit, held)
        .map(|(is_held, gate)| match is_held {
            true => (passage(&gate), Gate { op: HELD, ..gate }),
            false => (passage(&gate), gate),
        })
        .peekable();
    let (mut stretches, mut has_steps) = (Vec::new(), false);
    while gates.peek().is_some() {
        let (passages, listed): (Vec<_>, _) = gates.by_ref().take(Stretch::MAX_GATES).unzip();
        let graph = Graph::new(listed, input.circuit.width(), gates.peek().is_none());
        let stretch = sweep.through(&graph, &passages);
        has_steps |= !stretch.steps.is_empty();
        stretches.extend(stretch.pack()?);
    }
    Ok(has_steps.then(|| Found {
        block: pack_zeros(&input.circuit, assumed, &stretches),
        held: Held::at(sweep.held),
    }))
}

/// The gates of `circuit`, each after whether it is `held`.
fn each_gate(circuit: &impl Gates, held: &Held) -> impl Iterator<Item = (bool, Gate)> {
    let mut positions = held.positions().iter().peekable();
    let gates = (circuit.slices()).flat_map(|it| (0..it.len()).map(move |at| it[at].clone()));
    (gates.zip(0..)).map(move |(gate, at)| (positions.next_if_eq(&&at).is_some(), gate))
}

/// Stands for a held gate, so that no rule matches it.
const HELD: Op = Op::plain(Kind::PLACEHOLDER);

/// Whether `op` is what `pattern` asks for. A variable is in only one gate of a left side.
fn fits(pattern: &Pattern, op: &Op) -> bool {
    let turns = pattern.angle.as_constant();
    pattern.kind == op.kind && (turns.is_none() || turns == op.angle.as_turns())
}
