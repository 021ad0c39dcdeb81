//! Routes a circuit in gates such as `rzz`, and leaves those whole.
//!
//! ```text
//! written       lowered                     the router sees     routed
//! rzz a,c       cx a,c; rz c; cx a,c        one gate on a,c     cx a,b; cx b,a; cx a,b; rzz b,c
//! ```
//!
//! The routed file lowers to just what the checker makes of the lowered input with the same swaps. So a
//! call is opened where the checker merges a swap with it, which is cheaper, or where it must be turned.

use std::ops::Range;

use anyhow::{Context, ensure};
use regraft_check::{Move, Proved, Routing, pack_layout};
use regraft_circuit::{Circuit, Directions, Gate, GateSet};
use regraft_qasm::{NativeCalls, Program, read_qasm};

use crate::chip::Chip;
use crate::itinerary::Itinerary;
use crate::pace::{Allowance, Pace};
use crate::rivals::put_off_last_fences;
use crate::{Request, race};

type Call = (Range<usize>, Gate);

/// A route that has yet to be checked.
pub struct NativeRoute {
    /// A proof's block of layout, for the input in the gates that the library declares.
    pub block: Vec<u8>,
    /// The routed file. Its library gates have yet to be turned to the directions.
    pub text: Vec<u8>,
}

impl Request<'_> {
    /// A route for the input, whose file has this `text`, with its gates in their written order.
    pub fn route_natives(&self, text: &[u8], allowance: Allowance) -> anyhow::Result<NativeRoute> {
        let gates = self.checker.library().result_gates();
        let chip = Chip::new(self.grid.context("it has no pairs")?, self)?;
        let mut input = read_qasm(text, gates)?;
        let mut natives = NativeCalls::read(text, &input.frame, gates)?;
        let length = natives.program.circuit.gates.len();
        ensure!(length == input.circuit.gates.len(), "it reads otherwise");
        let is_reordered = put_off_measurements(&mut input, &mut natives);
        let routing = self.route_calls(&input, &natives.calls, &chip, allowance)?;
        let block = if is_reordered {
            let (proof, circuit) = (Vec::new(), input.circuit);
            let same = Proved { proof, circuit };
            pack_layout([same.clone(), same], &[], &routing)?
        } else {
            routing.pack_alone()?
        };
        let is_whole = whole_calls(&natives, &routing, chip.grid.pairs.directions(), gates);
        let NativeCalls { mut program, calls } = natives;
        let whole = calls.into_iter().zip(is_whole).filter(|it| it.1);
        let whole = Vec::from_iter(whole.map(|it| it.0));
        let of_whole = among_folded(&routing, &whole);
        program.circuit = folded(&program.circuit, whole.into_iter());
        Ok(NativeRoute {
            text: of_whole.text_of(&program, gates)?,
            block,
        })
    }

    /// A routing of `input` with no swap inside any of its `calls`.
    fn route_calls(
        &self,
        Program { circuit, frame }: &Program,
        calls: &[Call],
        chip: &Chip,
        allowance: Allowance,
    ) -> anyhow::Result<Routing> {
        let stand_ins = calls.iter().filter_map(|(span, _)| {
            let first = circuit.gates[span.clone()]
                .iter()
                .find(|it| it.arity() == 2);
            Some((span.clone(), first?.clone()))
        });
        let program = Program {
            circuit: folded(circuit, stand_ins),
            frame: frame.clone(),
        };
        let itineraries = [Itinerary::new(&program, None, chip)?];
        let chips = std::slice::from_ref(chip);
        let (_, trip) = race::run(chips, &itineraries, &Pace::new(allowance), self.seed)?;
        let (_, mut moves) = itineraries[0].along(&trip, self, chip)?;
        let (mut calls, mut more) = (calls.iter().peekable(), 0);
        for (position, _) in &mut moves {
            while let Some((span, _)) = calls.next_if(|it| it.0.start < (*position + more) as usize)
            {
                more += span.len() as u32 - 1;
            }
            *position += more;
        }
        Ok(Routing {
            is_on_a_map: self.is_on_a_map,
            left_out: chip.left_out,
            initial: chip.layout(&itineraries[0], &trip.start)?,
            moves,
        })
    }
}

/// `circuit` with the one gate of each of `calls` in the place of its many.
fn folded(circuit: &Circuit, calls: impl Iterator<Item = Call>) -> Circuit {
    let (mut folded, mut done) = (Circuit::new(circuit.wires), 0);
    for (span, gate) in calls {
        folded
            .gates
            .extend_from_slice(&circuit.gates[done..span.start]);
        folded.gates.push(gate);
        done = span.end;
    }
    folded.gates.extend_from_slice(&circuit.gates[done..]);
    folded
}

/// The same `routing` once these `calls` are [`folded`].
fn among_folded(routing: &Routing, calls: &[Call]) -> Routing {
    let (mut routing, mut calls, mut gone) = (routing.clone(), calls.iter().peekable(), 0);
    for (position, _) in &mut routing.moves {
        while let Some((span, _)) = calls.next_if(|it| it.0.end <= *position as usize) {
            gone += span.len() as u32 - 1;
        }
        *position -= gone;
    }
    routing
}

/// Does [`put_off_last_fences`] in both readings, if any such fence comes before a two-qubit gate.
fn put_off_measurements(input: &mut Program, natives: &mut NativeCalls) -> bool {
    let (old, mut new) = (&input.circuit.gates, input.circuit.clone());
    put_off_last_fences(&mut new, &input.frame.effects());
    let last = old
        .iter()
        .rposition(|it| it.op.kind.is_gate() && it.arity() == 2);
    if last.is_none_or(|last| old[..last] == new.gates[..last]) {
        return false;
    }
    let [before, after] = [old, &new.gates]
        .map(|gates| Vec::from_iter((0..gates.len()).filter(|&at| gates[at].op.kind.is_gate())));
    for (span, _) in &mut natives.calls {
        let start = after[before.partition_point(|&it| it < span.start)];
        *span = start..start + span.len();
    }
    put_off_last_fences(
        &mut natives.program.circuit,
        &natives.program.frame.effects(),
    );
    input.circuit = new;
    true
}

/// Where the qubits are, as a routing goes on.
struct Sites<'a> {
    due: &'a [(u32, Move)],
    site_of: Vec<u32>,
    qubit_at: Vec<usize>,
}

impl<'a> Sites<'a> {
    fn new(routing: &'a Routing) -> Self {
        Self {
            due: &routing.moves,
            site_of: routing.initial.clone(),
            qubit_at: routing.starters(),
        }
    }

    /// Makes the next swap, if that comes before the gate at `position`, and returns its qubits.
    fn swap_before(&mut self, position: usize) -> Option<[usize; 2]> {
        let (&(at, Move::Swap(sites)), rest) = self.due.split_first()? else {
            return None;
        };
        (at as usize <= position).then_some(())?;
        let [a, b] = sites.map(|it| self.qubit_at[it as usize]);
        self.qubit_at.swap(sites[0] as usize, sites[1] as usize);
        self.site_of.swap(a, b);
        self.due = rest;
        Some([a, b])
    }
}

/// For each call, whether its gates come through `routing` as they are, and keep to `directions`.
fn whole_calls(
    NativeCalls { program, calls }: &NativeCalls,
    routing: &Routing,
    directions: &Directions,
    gates: &GateSet,
) -> Vec<bool> {
    let (mut is_whole, mut sites) = (vec![true; calls.len()], Sites::new(routing));
    // For each qubit, the call of its last gate, if that is a `cx`.
    let (mut last, cx) = (vec![None::<usize>; routing.initial.len()], gates.kind("cx"));
    for (position, gate) in program.circuit.gates.iter().enumerate() {
        while let Some([a, b]) = sites.swap_before(position) {
            if let Some(call) = last[a].filter(|_| last[a] == last[b]) {
                is_whole[call] = false;
            }
            (last[a], last[b]) = (None, None);
        }
        let next = calls.partition_point(|it| it.0.end <= position);
        let call = calls
            .get(next)
            .filter(|it| it.0.start <= position)
            .map(|_| next);
        for &qubit in gate
            .wires()
            .iter()
            .filter(|&&it| it < program.frame.qubits())
        {
            last[qubit as usize] = call.filter(|_| Some(gate.op.kind) == cx);
        }
        if let Some(call) = call.filter(|_| gate.arity() == 2) {
            is_whole[call] &= !directions.lacks(gate.wires.map(|it| sites.site_of[it as usize]));
        }
    }
    is_whole
}
