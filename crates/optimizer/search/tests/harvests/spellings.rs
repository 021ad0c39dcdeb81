//! A circuit loses as much in another gate set as in `cx`.

use regraft_circuit::{Circuit, Gate};

use crate::circuits::{circuit, cx, gadget, h, rz, toffoli, x};
use crate::judge::Judge;

const QUARTER: u64 = 1 << 62;

fn rx(turns: u64, wire: u32) -> [Gate; 3] {
    [h(wire), rz(turns, wire), h(wire)]
}

/// Toffolis that undo each other around a dense layer of phases.
fn plain() -> Circuit {
    let ladder = |wire: u32| toffoli(2 * wire, 2 * wire + 1, 2 * wire + 2);
    let pairs = (0..13).flat_map(|b| (0..b).map(move |a| (a, b)));
    let layer = pairs.flat_map(|(a, b)| gadget(u64::from(1 + a + 13 * b) << 50, a, b));
    let (compute, uncompute) = ((0..6).flat_map(ladder), (0..6).rev().flat_map(ladder));
    circuit(
        compute
            .chain([rz(1 << 55, 12)])
            .chain(uncompute)
            .chain(layer),
    )
}

fn respelt(plain: &Circuit, spell: impl Fn(u32, u32) -> Vec<Gate>) -> Circuit {
    circuit(plain.gates.iter().flat_map(|gate| match *gate.wires() {
        [control, target] => spell(control, target),
        _ => vec![gate.clone()],
    }))
}

fn left_by_first_pass(circuit: Circuit) -> i64 {
    let mut judge = Judge::new(circuit);
    judge.first_pass_alone();
    judge.assert_equal_to_input();
    judge.cost().two_qubit
}

#[test]
fn rxx_and_rzz_are_taken_as_one_cnot() {
    let back = QUARTER.wrapping_neg();
    let in_rxx = |c, t| {
        let rxx = [&[cx(c, t)][..], &rx(QUARTER, c), &[cx(c, t)]].concat();
        [&[h(c)][..], &rxx, &rx(back, c), &rx(back, t), &[h(c)]].concat()
    };
    let in_rzz = |c, t| {
        [
            &[h(t)][..],
            &gadget(back, c, t),
            &[rz(QUARTER, c), rz(QUARTER, t), h(t)],
        ]
        .concat()
    };
    let usual = left_by_first_pass(plain());
    assert!(usual < 180, "{usual}");
    assert!(left_by_first_pass(respelt(&plain(), in_rxx)) <= usual);
    assert!(left_by_first_pass(respelt(&plain(), in_rzz)) <= usual);
}

#[test]
fn reversed_and_twisted_cnots_are_put_right() {
    let framed = |c: u32, t: u32| {
        let [p, q] = [c + 2 * t, 3 * c + t].map(|count| u64::from(count % 4) * QUARTER);
        let twist = |p, q| [&[rz(p, c)][..], &rx(q, t)].concat();
        let core = match c < t {
            true => vec![h(c), h(t), cx(t, c), h(c), h(t)],
            false => vec![cx(c, t)],
        };
        [twist(p, q), core, twist(p.wrapping_neg(), q.wrapping_neg())].concat()
    };
    assert!(left_by_first_pass(respelt(&plain(), framed)) <= left_by_first_pass(plain()));
}

#[test]
fn pauli_gates_that_went_through_cnots_are_mostly_taken_back() {
    let (count, half) = (std::cell::Cell::new(0), 2 * QUARTER);
    let in_cz = |c: u32, t: u32| {
        count.set(count.get() + 1);
        let reversed = [h(c), h(t), cx(t, c), h(c), h(t)];
        let (before, after) = match count.get() % 5 {
            0 => (vec![x(c)], vec![x(c), x(t)]),
            2 => (vec![rz(half, t)], vec![rz(half, t), rz(half, c)]),
            _ => Default::default(),
        };
        [&before[..], &reversed, &after].concat()
    };
    let [left, usual] = [respelt(&plain(), in_cz), plain()].map(left_by_first_pass);
    // The choice is a heuristic, and two in five are more than compilers move. Frames alone leave 212.
    assert!(5 * left < 6 * usual, "{left} against {usual}");
}
