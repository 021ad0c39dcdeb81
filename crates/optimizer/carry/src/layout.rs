//! Carries a free layout: the earlier route, and the two proofs that lead up to it.
//!
//! ```text
//! earlier input ─proof─▶ first ─swaps out─▶ · ─steps─▶ second ─routing─▶ placed
//!     new input ─carry─▶ first ─swaps out─▶ · ─again─▶ second ─the same─▶ placed, with new angles
//! ```
//!
//! A route names gates by their positions, so each new circuit must have the earlier one's gates, and is
//! put in their order.

use std::sync::Arc;

use regraft_check::{
    Checker, Chosen, Ledger, MemoryShelf, Move, Proved, Routing, given_input_of, layout_block,
    layout_stages, pack_layout, prove_steps, steps_on, without_swaps, write_proof_with_input,
};
use regraft_circuit::{Circuit, Gate, Held};
use regraft_qasm::Program;

use crate::labels::NONE;
use crate::{Carried, CarryError, Input, align, place_proof};

/// A block of layout that places `input` as `proof` has placed its own, for as long as that `is_wanted`.
/// `None` if the proof has no layout or is damaged, or if the two differ in more than their angles, the
/// numbers of their qubits and the order of independent gates. The block has not been checked. It fails only
/// with [`CarryError::NoMemory`].
pub fn carry_layout(
    proof: &[u8],
    checker: &Arc<Checker>,
    input: &Program,
    is_wanted: impl Fn() -> bool,
) -> Result<Option<Vec<u8>>, CarryError> {
    let mut lacks_memory = false;
    let block = carried_block(proof, checker, input, |proof, input| {
        let carried = place_proof(proof, input, is_wanted);
        lacks_memory = matches!(carried, Err(CarryError::NoMemory));
        carried.ok()
    });
    (!lacks_memory).then_some(block).ok_or(CarryError::NoMemory)
}

/// The same, where `place` places a proof's diffs.
fn carried_block(
    proof: &[u8],
    checker: &Arc<Checker>,
    input: &Program,
    place: impl FnOnce(&[u8], Input) -> Option<Carried>,
) -> Option<Vec<u8>> {
    let ([first, second], routing) = layout_stages(proof).ok()??;
    let earlier = given_input_of(proof).ok()??;
    if earlier == input.circuit {
        return layout_block(proof).ok()?;
    }
    let wires = Renumbering::between(&earlier, &input.circuit)?;
    let made = match first.proof.is_empty() {
        true => unproved(input.circuit.clone()),
        false => proved_again(&first.proof, checker, &input.circuit, place)?,
    };
    let program = Program {
        circuit: in_order_of(&wires.of_circuit(first.circuit)?, &made.circuit)?,
        frame: input.frame.clone(),
    };
    let (unrouted, wire_of) =
        without_swaps(&program, routing.is_on_a_map, checker.library().gate_set()).ok()?;
    let first = Proved {
        circuit: program.circuit,
        ..made
    };
    let mut made = unproved(unrouted.circuit);
    if !second.proof.is_empty() {
        let as_earlier = wires.inverse().of_circuit(made.circuit.clone())?;
        let (steps, result) = steps_on(checker, &as_earlier, &second.proof).ok()?;
        made.proof = prove_steps(checker, &made.circuit, &steps).ok()?;
        made.circuit = wires.of_circuit(result)?;
    }
    made.circuit = in_order_of(&wires.of_circuit(second.circuit)?, &made.circuit)?;
    let routing = wires.of_routing(routing, wire_of.len())?;
    pack_layout([first, made], &wire_of, &routing).ok()
}

/// Whether `proof` has a layout, and `input` differs from its own in no more than [`carry_layout`] allows.
pub fn may_take_layout(proof: &[u8], input: &Circuit) -> bool {
    let earlier = layout_stages(proof)
        .is_ok_and(|it| it.is_some())
        .then(|| given_input_of(proof).ok()?);
    earlier
        .flatten()
        .is_some_and(|it| Renumbering::between(&it, input).is_some())
}

fn unproved(circuit: Circuit) -> Proved {
    let proof = Vec::new();
    Proved { proof, circuit }
}

/// What the diffs of `proof` make of `circuit`.
fn proved_again(
    proof: &[u8],
    checker: &Arc<Checker>,
    circuit: &Circuit,
    place: impl FnOnce(&[u8], Input) -> Option<Carried>,
) -> Option<Proved> {
    let input = Input {
        depth: None,
        checker,
        circuit,
        held: &Held::default(),
        coupling: None,
    };
    let carried = place(proof, input)?;
    let root = Arc::new(circuit.clone());
    let mut ledger = Ledger::new(checker.clone(), root, None, MemoryShelf::default());
    let mut chosen = Chosen::new(&ledger);
    for diff in &carried.diffs {
        ledger.add_placed(diff).ok()?;
    }
    for selection in &carried.selections {
        chosen.apply(&ledger, selection).ok()?;
    }
    let mut proved = unproved(carried.result);
    write_proof_with_input(&ledger, &chosen, &mut proved.proof).ok()?;
    Some(proved)
}

/// `circuit` in the order of `model`, if only their angles differ.
fn in_order_of(model: &Circuit, circuit: &Circuit) -> Option<Circuit> {
    (model.gates.len() == circuit.gates.len()).then_some(())?;
    // For each wire, its gates that are still to come, last first.
    let mut ahead = vec![Vec::new(); circuit.wires as usize];
    for (at, gate) in circuit.gates.iter().enumerate().rev() {
        (gate.wires().iter()).for_each(|&wire| ahead[wire as usize].push(at));
    }
    let next = |like: &Gate| {
        let mut nexts = (like.wires().iter()).map(|&wire| ahead.get_mut(wire as usize)?.pop());
        let at = nexts.next()??;
        let gate = &circuit.gates[at];
        let is_like = (gate.op.kind, gate.wires) == (like.op.kind, like.wires);
        (is_like && nexts.all(|it| it == Some(at))).then(|| gate.clone())
    };
    Some(Circuit {
        wires: circuit.wires,
        gates: model.gates.iter().map(next).collect::<Option<_>>()?,
    })
}

/// For each wire of an earlier input, its number in a new one. It is a permutation.
struct Renumbering(Vec<u32>);

impl Renumbering {
    /// Wires without paired gates keep their order.
    fn between(earlier: &Circuit, new: &Circuit) -> Option<Self> {
        (earlier.wires == new.wires && earlier.gates.len() == new.gates.len()).then_some(())?;
        let mut numbers = vec![NONE; new.wires as usize];
        let mut is_taken = vec![false; numbers.len()];
        for (gate, partner) in earlier.gates.iter().zip(align::partners(earlier, new)) {
            let wires = new.gates.get(partner as usize).map_or(&[][..], Gate::wires);
            for (&old, &new) in gate.wires().iter().zip(wires) {
                if numbers[old as usize] == NONE && !is_taken[new as usize] {
                    (numbers[old as usize], is_taken[new as usize]) = (new, true);
                }
            }
        }
        let free = (0..new.wires).filter(|&it| !is_taken[it as usize]);
        let open = numbers.iter_mut().filter(|it| **it == NONE);
        open.zip(free).for_each(|(number, free)| *number = free);
        Some(Self(numbers))
    }

    fn inverse(&self) -> Self {
        let mut wires = Vec::from_iter(0..self.0.len() as u32);
        wires.sort_unstable_by_key(|&it| self.0[it as usize]);
        Self(wires)
    }

    fn of_circuit(&self, mut circuit: Circuit) -> Option<Circuit> {
        for gate in &mut circuit.gates {
            for side in 0..gate.arity() {
                gate.wires[side] = *self.0.get(gate.wires[side] as usize)?;
            }
        }
        Some(circuit)
    }

    /// `None` unless it has a site for each of so many `qubits`, and names no other sites than it has.
    fn of_routing(&self, mut routing: Routing, qubits: usize) -> Option<Routing> {
        let (starts, count) = (routing.initial.clone(), routing.initial.len());
        for (&qubit, &site) in self.0.iter().zip(starts.get(..qubits)?) {
            *routing.initial.get_mut(qubit as usize)? = site;
        }
        let moved = routing.moves.iter_mut().flat_map(|(_, it)| match it {
            Move::Swap(sites) => sites,
            Move::Bridge(site) => std::slice::from_mut(site),
        });
        for site in routing.initial.iter_mut().chain(moved) {
            // Without a map, the sites are the input's own qubits.
            if !routing.is_on_a_map {
                *site = *self.0.get(*site as usize)?;
            }
            ((*site as usize) < count).then_some(())?;
        }
        Some(routing)
    }
}
