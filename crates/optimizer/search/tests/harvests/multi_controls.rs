//! Runs of multi-controlled gates are built anew, whichever way they were built before.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Gate, Op};

use crate::circuits::{EIGHTH, circuit, cx, disturb, h, rz, toffoli, x};
use crate::judge::Judge;

/// The CNOTs that the first pass leaves, once its result is checked.
fn passed(gates: &[Gate]) -> i64 {
    let mut judge = Judge::new(circuit(gates.to_vec()));
    judge.first_pass_alone();
    judge.assert_equal_to_input();
    judge.cost().two_qubit
}

fn inverse(gates: &[Gate]) -> Vec<Gate> {
    let inverse = |gate: &Gate| Gate {
        op: Op::new(gate.op.kind, -&gate.op.angle),
        ..*gate
    };
    gates.iter().rev().map(inverse).collect()
}

/// Barenco's ladder of Toffolis, on borrowed wires.
fn ladder(controls: &[u32], target: u32, spare: &[u32]) -> Vec<Gate> {
    fn toggle(controls: &[u32], target: u32, spare: &[u32]) -> [Vec<Gate>; 2] {
        match controls {
            [a] => [vec![cx(*a, target)], Vec::new()],
            [a, b] => [toffoli(*a, *b, target), Vec::new()],
            [rest @ .., top] => {
                let (rung, [inner, _]) = (
                    toffoli(*top, spare[0], target),
                    toggle(rest, spare[0], &spare[1..]),
                );
                [[&rung[..], &inner, &rung].concat(), inner]
            }
            [] => [vec![x(target)], Vec::new()],
        }
    }
    toggle(controls, target, spare).concat()
}

/// The same gate with no spare wire: a rotation on each parity.
fn gray_code(controls: &[u32], target: u32) -> Vec<Gate> {
    let (wires, mut gates) = ([controls, &[target]].concat(), vec![h(target)]);
    let turns = (4 * EIGHTH) >> controls.len();
    for (count, &host) in wires.iter().enumerate() {
        for step in 0..1usize << count {
            gates.push(rz(
                if step % 2 == 0 {
                    turns
                } else {
                    turns.wrapping_neg()
                },
                host,
            ));
            let bit = ((step + 1).trailing_zeros() as usize).min(count.max(1) - 1);
            gates.extend((count > 0).then(|| cx(wires[bit], host)));
        }
    }
    gates.push(h(target));
    gates
}

/// `gates`, with the controls `0..count` that are 0 in `state` negated.
fn on_state(state: u32, count: u32, gates: &[Gate]) -> Vec<Gate> {
    let flips = Vec::from_iter((0..count).filter(|bit| state >> bit & 1 == 0).map(x));
    [&flips, gates, &flips].concat()
}

/// A rotation of wire 6 for some states of the six before it, each built from its two halves.
fn multiplexer(states: u32, axis: &[Gate], rng: &mut SmallRng) -> Vec<Gate> {
    let mut order = Vec::from_iter(0..6);
    order.shuffle(rng);
    let (low, high) = order.split_at(3);
    let halves = [ladder(low, 6, high), ladder(high, 6, low)];
    let rotation = |state| {
        let turns: u64 = rng.random();
        let step = |at: usize| {
            let turn = rz([turns, turns.wrapping_neg()][at % 2], 6);
            [&halves[at % 2][..], axis, &[turn], &inverse(axis)].concat()
        };
        on_state(state, 6, &Vec::from_iter((0..4).flat_map(step)))
    };
    (0..states).flat_map(rotation).collect()
}

#[test]
fn a_table_of_rotations_takes_a_short_step_for_each() {
    let rng = &mut SmallRng::seed_from_u64(1);
    // About Y, no region can start before the first rotation, which is within a mirror.
    for (axis, most) in [(vec![], 150), (vec![rz(6 * EIGHTH, 6), h(6)], 200)] {
        let left = passed(&multiplexer(12, &axis, rng));
        assert!(left <= most, "{left} of {}", 12 * 96);
    }
}

#[test]
fn the_rows_of_a_table_of_bits_merge() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let mut row = |state| {
        let targets = (4..7).filter(|_| rng.random());
        let flip = |target| {
            ladder(
                &[0, 1, 2, 3],
                target,
                &[4 + (target + 1) % 3, 4 + (target + 3) % 3],
            )
        };
        on_state(state, 4, &Vec::from_iter(targets.flat_map(flip)))
    };
    let left = passed(&Vec::from_iter((0..16).flat_map(&mut row)));
    assert!(left <= 170, "{left}");
}

#[test]
fn gates_that_were_built_with_fine_angles_meet_those_that_were_not() {
    let (controls, spare) = ([0, 1, 2, 3], [5, 6]);
    let fine = gray_code(&controls, 4);
    let gates = [
        fine.clone(),
        ladder(&[3, 1, 0, 2], 4, &spare),
        ladder(&[2, 0, 3, 1], 4, &spare),
        inverse(&fine),
    ];
    assert_eq!(passed(&gates.concat()), 0);
}

#[test]
fn an_oracle_that_was_built_with_fine_angles_takes_one_gray_code() {
    let marked = [3, 6, 9, 12, 16, 21, 26, 31];
    let term = |state| on_state(state, 5, &gray_code(&[0, 1, 2, 3, 4], 5));
    let left = passed(&marked.map(term).concat());
    assert!(left <= 62, "{left} of {}", 8 * 62);
}

#[test]
fn the_terms_of_an_oracle_share_their_prefixes_in_any_order() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let term = |[a, b, c, d]: [u32; 4]| {
        let rungs = [toffoli(a, b, 6), toffoli(c, 6, 7), toffoli(d, 7, 8)];
        let undone = rungs.iter().rev().flatten().cloned();
        [rungs.concat(), vec![rz(rng.random(), 8)], undone.collect()].concat()
    };
    // No two neighbours start alike. In a trie they take 3 + 6 + 12 rungs of six CNOTs.
    let ends = [[3, 4], [3, 5], [4, 5], [4, 3]];
    let terms = ends.map(|[c, d]| [[0, 1, c, d], [0, 2, c, d], [1, 2, c, d]]);
    let left = passed(&Vec::from_iter(terms.concat().into_iter().flat_map(term)));
    assert!(left <= 21 * 6, "{left} of {}", 12 * 36);
}

#[test]
fn any_run_of_wide_gates_stays_what_it_was() {
    for seed in 0..12 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut controls, mut gates) = (Vec::from_iter(0..4), Vec::new());
        for _ in 0..8 {
            controls.shuffle(rng);
            let (controls, target) = (&controls[..rng.random_range(3..5)], rng.random_range(4..6));
            let flip = match rng.random_range(0..4) {
                0 => gray_code(controls, target),
                _ => ladder(controls, target, &[9 - target, 6]),
            };
            let turn = [rz(
                [rng.random(), EIGHTH, 2 * EIGHTH][seed as usize % 3],
                target,
            )];
            let term = match seed / 3 % 2 {
                0 => [&flip[..], &turn, &inverse(&flip)].concat(),
                _ => flip,
            };
            gates.extend(on_state(rng.random(), 4, &term));
        }
        disturb(&mut gates, 7, seed / 6, rng);
        passed(&gates);
    }
}
