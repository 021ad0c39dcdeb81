//! The order in which a result's gates are written.
//!
//! A graph orders only the gates that share a wire, but readers also go by the order of the lines:
//! PennyLane returns measurements in it, and some devices take no gate after the first of them.
//!
//! ```text
//! the input        the graph, in some order   as it is written
//! h a; h a;        measure b;                 x a;
//! x a;             x a;                       measure a;
//! measure a;       measure a;                 measure b;
//! measure b;
//! ```

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::{Ahead, Circuit, Cut, DenseWires, Effects, Gate, Gates, Skeleton, SlicedCircuit};

const NONE: u32 = u32::MAX;

/// What a gate of a result is known by in the input. Gates with one label share a wire, so the nth in
/// the one circuit stands for the nth in the other.
#[derive(PartialEq, Eq, Hash)]
enum Label {
    Statement(usize),
    Pair(u32, u32),
}

/// The graph of `result`, in the order of the `input` that it was made from, whose statements have
/// these `effects`.
///
/// The statements after the input's last gate come last, in their order. Each other measurement is the
/// earliest of the input that waits for no other. Where that allows it, the remaining statements keep
/// their order too, and so do the two-qubit gates if none has gone.
pub fn in_written_order(result: &Circuit, input: &Circuit, effects: &Effects) -> Circuit {
    let is_pair = |gate: &&Gate| gate.op.kind.is_gate() && gate.arity() == 2;
    let pairs = |circuit: &Circuit| circuit.gates.iter().filter(is_pair).count();
    let has_all_pairs = pairs(result) == pairs(input);
    let label = |gate: &Gate| match (effects.at(&gate.op), gate.wires) {
        (Some(effect), _) => Some(Label::Statement(effect.statement)),
        (None, [a, b]) => {
            (has_all_pairs && is_pair(&gate)).then(|| Label::Pair(a.min(b), a.max(b)))
        }
    };
    let mut places = places_in(input, result, label);
    let measures = |at: usize| (effects.at(&result.gates[at].op)).is_some_and(|it| it.measures);

    let mut order = sorted(result, &places);
    let measurements = order.iter().filter(|&&at| measures(at as usize));
    if !measurements.is_sorted_by_key(|&at| places[at as usize]) {
        // A measurement may have waited for something that only kept its own place.
        let last_gate = input.gates.iter().rposition(|it| it.op.kind.is_gate());
        for (at, place) in places.iter_mut().enumerate() {
            if Some(*place as usize) <= last_gate && !measures(at) {
                *place = NONE;
            }
        }
        order = sorted(result, &places);
    }
    let mut gates = Circuit::room_for(order.len());
    gates.extend(order.iter().map(|&at| result.gates[at as usize].clone()));
    let wires = result.wires;
    Circuit { wires, gates }
}

/// As [`in_written_order`], with only about `run_gates` gates listed at a time. It keeps the order of the
/// measurements and of the statements after the last gate, and of nothing else.
pub fn sliced_in_written_order(
    result: SlicedCircuit,
    input: &impl Gates,
    effects: &Effects,
    run_gates: usize,
) -> SlicedCircuit {
    let places = places_of_statements(input, effects);
    let mut left = Vec::from_iter(places.iter().map(|it| it.iter()));
    let skeleton = Skeleton::new(&result, DenseWires::of(&result), |gate, _| {
        let place = (effects.at(&gate.op)).and_then(|it| left[it.statement].next_back());
        [place.map_or(0, |it| it.wrapping_add(1)); 2]
    });
    let runs = runs_by_place(skeleton, run_gates).apply(result);
    let mut left = Vec::from_iter(places.iter().map(|it| it.iter()));
    let mut place = |gate: &Gate| left[effects.at(&gate.op)?.statement].next().copied();
    SlicedCircuit::joined(
        (runs.expect("it is a cut of that circuit").into_iter()).map(|run| {
            let run = run.whole();
            let places = Vec::from_iter(run.gates.iter().map(|it| place(it).unwrap_or(NONE)));
            let order = sorted(&run, &places).into_iter();
            let gates = order.map(|at| run.gates[at as usize].clone()).collect();
            SlicedCircuit::packed(&Circuit {
                wires: run.wires,
                gates,
            })
        }),
    )
}

/// For each use of each statement of `input`, its place among all of them, or [`NONE`] if it need not keep that.
fn places_of_statements(input: &impl Gates, effects: &Effects) -> Vec<Vec<u32>> {
    let (mut places, mut count) = (vec![Vec::new(); effects.statements()], 0);
    let mut since_a_gate = Vec::new();
    input.each_gate(|gate| {
        if let Some(effect) = effects.at(&gate.op) {
            let uses = &mut places[effect.statement];
            since_a_gate.extend((!effect.measures).then_some((effect.statement, uses.len())));
            uses.push(count);
            count += 1;
        } else if gate.op.kind.is_gate() {
            (since_a_gate.drain(..)).for_each(|(statement, nth)| places[statement][nth] = NONE);
        }
    });
    places
}

/// Cuts the order that [`sorted`] would give into runs of so many `gates`. A note is a place plus one.
fn runs_by_place(mut skeleton: Skeleton, gates: usize) -> Cut {
    let (mut cut, mut passed) = (Cut::default(), 0_usize);
    let (mut moving, mut ready) = (Vec::from_iter(0..skeleton.width()), BinaryHeap::new());
    let mut is_moving = vec![true; moving.len()];
    // A wire, and the note of the gate that it may pass.
    while let Some((due, wire)) =
        (moving.pop().map(|wire| (0, wire))).or_else(|| ready.pop().map(|Reverse(it)| it))
    {
        is_moving[wire as usize] = false;
        let ahead = skeleton.ahead(wire);
        let Some(Ahead { other, note }) = ahead.filter(|it| skeleton.is_ready(wire, it.other))
        else {
            continue;
        };
        if note == due {
            for &wire in &[wire, other][usize::from(wire == other)..] {
                skeleton.pass(wire);
                if !std::mem::replace(&mut is_moving[wire as usize], true) {
                    moving.push(wire);
                }
            }
            passed += 1;
            cut.regions
                .extend(passed.is_multiple_of(gates).then(|| skeleton.seam()));
        } else if due == 0 {
            ready.push(Reverse((note, wire)));
        }
    }
    cut
}

/// For each gate of `result`, the position in `input` of the gate that it stands for, or [`NONE`].
fn places_in(
    input: &Circuit,
    result: &Circuit,
    label: impl Fn(&Gate) -> Option<Label>,
) -> Vec<u32> {
    let mut latest_first = FxHashMap::<Label, Vec<u32>>::default();
    for (place, gate) in input.gates.iter().enumerate().rev() {
        if let Some(label) = label(gate) {
            latest_first.entry(label).or_default().push(place as u32);
        }
    }
    let mut place = |gate| latest_first.get_mut(&label(gate)?)?.pop();
    Vec::from_iter(result.gates.iter().map(|it| place(it).unwrap_or(NONE)))
}

/// The positions of the gates of `circuit`, in a topological order. Of the gates that are ready, one
/// with no place comes first, and else the one with the least.
fn sorted(circuit: &Circuit, places: &[u32]) -> Vec<u32> {
    let (wires, count) = (DenseWires::of(circuit), circuit.gates.len());
    let mut ahead = vec![NONE; wires.count() as usize];
    let (mut next, mut waits_for) = (vec![[NONE; 2]; count], vec![0_u8; count]);
    for (at, gate) in circuit.gates.iter().enumerate().rev() {
        for (next, &wire) in next[at].iter_mut().zip(gate.wires()) {
            let wire = wires.dense(wire).expect("the wire has a gate");
            *next = std::mem::replace(&mut ahead[wire as usize], at as u32);
            if *next != NONE {
                waits_for[*next as usize] += 1;
            }
        }
    }
    // Most gates wait for no gate that has a place, and need no heap.
    let key = |at: u32| Reverse((places[at as usize].wrapping_add(1), at));
    let (mut order, mut ready) = (Vec::with_capacity(count), BinaryHeap::new());
    for at in 0..count {
        if waits_for[at] == 0 && places[at] == NONE {
            order.push(at as u32);
            for &later in next[at].iter().filter(|&&it| it != NONE) {
                waits_for[later as usize] -= 1;
            }
        } else if waits_for[at] == 0 {
            ready.push(key(at as u32));
        }
    }
    while let Some(Reverse((_, at))) = ready.pop() {
        order.push(at);
        for &later in next[at as usize].iter().filter(|&&it| it != NONE) {
            waits_for[later as usize] -= 1;
            if waits_for[later as usize] == 0 {
                ready.push(key(later));
            }
        }
    }
    order
}
