//! Short proofs whose steps all hold, and that would take hours or gigabytes.

use regraft_check::{
    Invalid, ProofError, Proved, Routing, TooMuchWork, pack_layout, place, verify_circuits,
};
use regraft_circuit::{Circuit, Gate, Op};
use regraft_diff::{Rewrite, Step};
use regraft_qasm::{Frame, Program, read_angle};

use super::Forgery;
use crate::setting::*;

/// So many rotations by one sum of `terms`.
fn rotations(count: usize, terms: usize) -> Circuit {
    let sum = Vec::from_iter((0..terms).map(|symbol| format!("sin(cos(s{symbol}))"))).join("+");
    let op = Op::new(gate_set().kind("rz").unwrap(), read_angle(&sum).unwrap());
    Circuit {
        wires: 1,
        gates: vec![Gate::one(op, 0); count],
    }
}

fn rotations_that_take(bytes: usize) -> Circuit {
    let each = rotations(1, 100).gates[0].op.angle.heap_bytes();
    rotations(bytes / each, 100)
}

/// A proof for `input` with an unplaced rewrite, which takes a long angle past so many `pairs` of `x`. Each
/// step negates all its terms.
fn negations(input: &Circuit, pairs: usize) -> Forgery {
    let mut before = circuit(1, &"x 0;".repeat(2 * pairs));
    before.gates.extend(rotations(1, 1500).gates);
    let mut after = before.clone();
    after.gates.rotate_right(1);
    let rule = step("x 0; rz(a) 0 -> rz(-a) 0; x 0", 0).rule;
    let steps = (0..2 * pairs as u32)
        .rev()
        .map(|anchor| Step { rule, anchor });
    let rewrite = Rewrite::new(before, after, steps.collect()).unwrap();
    Forgery::new(input, &[rewrite.into()], &[])
}

/// Why `forgery` does not lead back to its input, if it does not.
fn refusal(forgery: &Forgery) -> Option<ProofError> {
    let input = &forgery.input;
    verify_circuits(&CHECKER, input, input, &forgery.bytes(), None).err()
}

/// The same for a layout of no gates that has this `first` circuit.
fn refusal_of_a_layout(first: Proved) -> Option<ProofError> {
    let input = Program {
        circuit: circuit(1, ""),
        frame: Frame::plain(1),
    };
    let second = Proved {
        proof: Vec::new(),
        circuit: circuit(1, ""),
    };
    let routing = Routing {
        is_on_a_map: false,
        left_out: 0,
        initial: vec![0],
        moves: Vec::new(),
    };
    let block = pack_layout([first, second], &[0], &routing).unwrap();
    place(&CHECKER, &input, &block).err()
}

const OVERWORKED: ProofError = ProofError::Rewrite {
    number: 0,
    cause: Invalid::TooMuchWork(TooMuchWork),
};

#[test]
fn steps_on_long_angles_are_limited_unless_the_input_has_them() {
    let empty = circuit(1, "");
    assert_eq!(refusal(&negations(&empty, 10)), None);
    assert_eq!(refusal(&negations(&empty, 500)), Some(OVERWORKED));
    assert_eq!(refusal(&negations(&rotations(1, 1500), 500)), None);
}

#[test]
fn a_long_angle_cannot_be_placed_without_end() {
    let input = rotations(1, 100);
    let rewrites = [Rewrite::new(input.clone(), input.clone(), Vec::new())
        .unwrap()
        .into()];
    let placed = |times| {
        let diffs = Vec::from_iter((0..times).map(|anchor| (0, anchor)));
        refusal(&Forgery::new(&input, &rewrites, &diffs))
    };
    assert_eq!(placed(1000), None);
    assert_eq!(placed(50_000), Some(TooMuchWork.into()));
}

#[test]
fn padding_that_a_layout_packs_away_buys_its_proof_nothing() {
    let circuit = circuit(1, "");
    let nothing = zstd::bulk::compress(&[], 1).unwrap();
    let column = [&[nothing.len() as u8], &nothing[..]].concat();
    let padding = [&[2, 0], &column[..], &column].concat().repeat(10_000);
    let padded = |pairs| {
        let mut proof = negations(&circuit, pairs).bytes();
        let end = proof.len() - 1;
        proof.splice(end..end, padding.clone());
        refusal_of_a_layout(Proved {
            proof,
            circuit: circuit.clone(),
        })
    };
    assert_eq!(padded(10), None);
    assert_eq!(padded(500), Some(OVERWORKED));
}

#[test]
fn sides_are_refused_as_soon_as_their_angles_pass_the_limit() {
    let side = rotations_that_take(264 << 20);
    let mut forgery = Forgery::new(&circuit(1, ""), &[], &[]);
    forgery.counts[0] = 1;
    let sides = &mut forgery.columns[0];
    side.encode(sides);
    side.encode(sides);
    // Whoever reads on to the last angle finds it cut short.
    sides.pop();
    assert_eq!(refusal(&forgery), Some(ProofError::TooLarge));
}

#[test]
fn the_angles_of_a_layouts_circuit_count_against_the_limit() {
    let first = Proved {
        proof: Vec::new(),
        circuit: rotations_that_take(576 << 20),
    };
    assert_eq!(refusal_of_a_layout(first), Some(ProofError::TooLarge));
}

/// The time follows the number of steps, and these are refused for an input with no long angle.
#[test]
fn long_angles_in_the_input_lift_the_limit_on_work_only_for_their_own_symbols() {
    let sum = Vec::from_iter((0..5000).map(|symbol| format!("t{symbol}"))).join("+");
    let mut input = rotations(1, 1);
    input.gates[0].op.angle = read_angle(&sum).unwrap();
    assert_eq!(refusal(&negations(&input, 500)), Some(OVERWORKED));
}
