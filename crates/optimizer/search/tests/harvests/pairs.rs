//! Toffolis that undo each other lose their relative phases, and CZs merge.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::{Memory, Searcher};

use crate::circuits::{EIGHTH, circuit, cx, disturb, gadget, h, rz, spelt_anyhow, toffoli, x};
use crate::judge::{Judge, tries};

/// The judge after the first pass, and the CNOTs that this leaves.
fn passed(gates: impl IntoIterator<Item = Gate>) -> (Judge, i64) {
    let mut judge = Judge::new(circuit(gates));
    judge.first_pass_alone();
    let cnots = judge.cost().two_qubit;
    (judge, cnots)
}

/// Adds the product of `controls` wires to the last of twice as many, through the spare ones between.
fn ladder(controls: u32, rng: &mut SmallRng) -> Vec<Gate> {
    let mut rung = |at: u32| {
        let (mut wires, spare) = ([2 * at, 2 * at + 1], 2 * at + 2);
        wires.rotate_left(rng.random_range(0..2));
        toffoli(wires[0], wires[1], spare)
    };
    let up: Vec<Gate> = (0..controls - 1).flat_map(&mut rung).collect();
    let down = (0..controls - 1).rev().flat_map(&mut rung);
    let middle = cx(2 * controls - 2, 2 * controls - 1);
    up.into_iter().chain([middle]).chain(down).collect()
}

#[test]
fn a_toffoli_that_is_undone_costs_three_gates() {
    for seed in 0..8 {
        let mut rng = SmallRng::seed_from_u64(seed);
        assert_eq!(passed(ladder(200, &mut rng)).1, 2 * 3 * 199 + 1);
        passed(ladder(5, &mut rng)).0.assert_equal_to_input();
    }
}

/// Adds the product of `rungs + 1` wires to another, through spare ones that may hold anything.
fn dirty_ladder(rungs: u32) -> Vec<Gate> {
    let rung = |at: u32| toffoli(2 * at, 2 * at + 1, 2 * at + 2);
    let down_and_up = |top: u32| (1..top).rev().chain(0..top).flat_map(rung);
    down_and_up(rungs).chain(down_and_up(rungs - 1)).collect()
}

#[test]
fn a_ladder_on_dirty_wires_costs_ten_gates_for_each_control() {
    let cnots = passed(dirty_ladder(100)).1;
    assert!(cnots <= 10 * 100, "{cnots}");
    passed(dirty_ladder(4)).0.assert_equal_to_input();
}

#[test]
fn a_ripple_carry_adder_costs_ten_gates_for_each_bit() {
    let bits = || (0..100).map(|bit| [2 * bit, 2 * bit + 1, 2 * bit + 2]);
    let up = bits().flat_map(|[c, b, a]| [vec![cx(a, b), cx(a, c)], toffoli(c, b, a)].concat());
    let down =
        (bits().rev()).flat_map(|[c, b, a]| [toffoli(c, b, a), vec![cx(a, c), cx(c, b)]].concat());
    let cnots = passed(up.chain(down)).1;
    assert!(cnots <= 10 * 100, "{cnots}");
}

/// Visits each address under the wire `active`, and adds whether it is that one to a wire of its own.
fn visit(active: u32, levels: u32, leaves: &mut std::ops::RangeFrom<u32>) -> Vec<Gate> {
    if levels == 0 {
        return Vec::from_iter(leaves.next().map(|leaf| cx(active, leaf)));
    }
    let (bit, spare) = (active + 1, active + 2);
    let and = toffoli(active, bit, spare);
    let [left, right] = [(); 2].map(|()| visit(spare, levels - 1, leaves));
    let between = vec![cx(active, spare)];
    [
        vec![x(bit)],
        and.clone(),
        vec![x(bit)],
        left,
        between,
        right,
        and,
    ]
    .concat()
}

#[test]
fn visiting_every_address_costs_five_gates_for_each() {
    let cnots = passed(visit(0, 6, &mut (13..))).1;
    assert!(cnots <= 64 + 5 * 63 + 2 * 6, "{cnots}");
    passed(visit(0, 2, &mut (5..))).0.assert_equal_to_input();
}

#[test]
fn networks_of_toffolis_come_back_equal_however_they_are_spelt() {
    for seed in 0..150 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(3..7);
        let mut pieces = Vec::new();
        for _ in 0..8 {
            let three = rand::seq::index::sample(&mut rng, wires as usize, 3);
            let wires = [0, 1, 2].map(|at| three.index(at) as u32);
            pieces.push((wires, rng.random_range(0..5)));
        }
        let mut gates = Vec::new();
        for &([a, b, c], kind) in pieces.iter().chain(pieces.iter().rev()) {
            gates.extend(match kind {
                0 => vec![cx(a, b), x(c)],
                1 => [vec![h(c)], spelt_anyhow([a, b, c], &mut rng), vec![h(c)]].concat(),
                2 => toffoli(a, b, c).into_iter().rev().collect(),
                _ => toffoli(a, b, c),
            });
        }
        disturb(&mut gates, wires, 2 + seed % 6, &mut rng);
        passed(gates).0.assert_equal_to_input();
    }
}

/// Gates that keep the values of wires 0 and 1, or flip them.
fn passable(rng: &mut SmallRng) -> Vec<Gate> {
    let piece = |at: u32| {
        let (wire, other) = (rng.random_range(0..2), 2 + at);
        match rng.random_range(0..4) {
            0 => vec![x(wire)],
            1 => vec![rz(rng.random(), wire)],
            2 => vec![cx(wire, other)],
            _ => gadget(rng.random(), other, wire).to_vec(),
        }
    };
    (0..7).flat_map(piece).chain([cx(1, 2)]).collect()
}

#[test]
fn a_cz_meets_its_partner_in_either_direction() {
    for seed in 0..120 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let between = passable(&mut rng);
        let others = between.iter().filter(|gate| gate.arity() == 2).count() as i64;
        let (from, onto) = if rng.random() { (0, 1) } else { (1, 0) };
        let is_cz: bool = rng.random();
        let partner = is_cz.then(|| h(onto)).into_iter().chain([cx(from, onto)]);
        let cz = [cx(0, 1), h(1)].into_iter();
        let mut gates: Vec<Gate> = cz.chain(between).chain(partner).collect();
        if rng.random() {
            gates.reverse();
        }
        let (judge, cnots) = passed(gates);
        assert!(cnots <= others + i64::from(!is_cz), "seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_cnot_is_carried_past_half_turns() {
    let gates = [cx(0, 1), x(0), rz(4 * EIGHTH, 1), x(1), rz(1, 0), cx(0, 1)];
    let (judge, cnots) = passed(gates);
    assert_eq!(cnots, 0);
    judge.assert_equal_to_input();
}

#[test]
fn pairs_keep_a_coupling_and_stop_at_a_fence() {
    let input = circuit(ladder(5, &mut SmallRng::seed_from_u64(1)));
    let pairs = input.gates.iter().filter(|gate| gate.arity() == 2);
    let coupling: Coupling = pairs.map(|gate| (gate.wires[0], gate.wires[1])).collect();
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    judge.first_pass_alone();
    assert_eq!(judge.cost().two_qubit, 2 * 3 * 4 + 1);

    let fences = (0..3).map(|wire| Gate::one(Op::plain(Kind::FENCE), wire));
    let fenced = [toffoli(0, 1, 2), fences.collect(), toffoli(0, 1, 2)].concat();
    assert_eq!(passed(fenced).1, 12);
}

/// A Toffoli with seven CNOTs, whose rotations are only three deep.
fn shallow_toffoli([a, b, c]: [u32; 3]) -> Vec<Gate> {
    let (plus, minus) = (EIGHTH, EIGHTH.wrapping_neg());
    let mut gates = vec![h(c), rz(plus, a), rz(plus, b), rz(plus, c)];
    gates.extend([cx(b, a), cx(c, b), cx(a, c), rz(minus, b), cx(a, b)]);
    gates.extend([rz(minus, a), rz(minus, b), rz(plus, c)]);
    gates.extend([cx(c, b), cx(a, c), cx(b, a), h(c)]);
    gates
}

#[test]
fn shallow_toffolis_are_paired_forwards_and_backwards() {
    for seed in 0..16 {
        let spelt = |at: u32| {
            let mut gates = shallow_toffoli([0, 1, 2].map(|wire| wire + 2 * (at % 2)));
            if seed >> at & 1 == 1 {
                gates.reverse();
            }
            gates
        };
        let (judge, cnots) =
            passed([spelt(0), spelt(1), vec![cx(4, 5)], spelt(3), spelt(2)].concat());
        assert_eq!(cnots, 4 * 3 + 1, "seed {seed}");
        judge.assert_equal_to_input();
    }
}

/// With the rotations on its controls before its pair, as in OpenQASM's `ccx`.
fn standard_toffoli(a: u32, b: u32, target: u32) -> Vec<Gate> {
    let mut gates = toffoli(a, b, target);
    gates[9..14].rotate_right(2);
    gates
}

#[test]
fn a_network_of_toffolis_and_its_inverse_vanish() {
    for seed in 0..24 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(3..12);
        let piece = |_| {
            let three = rand::seq::index::sample(&mut rng, wires, 3);
            let wires = [0, 1, 2].map(|at| three.index(at) as u32);
            (wires, rng.random_range(0..6))
        };
        let pieces: Vec<([u32; 3], u8)> = (0..300).map(piece).collect();
        let mut spelt = |&([a, b, c], kind): &([u32; 3], u8)| match (kind, rng.random()) {
            (0, _) => vec![cx(a, b)],
            (1, _) => vec![x(a)],
            (_, true) => standard_toffoli(a, b, c),
            (_, false) => standard_toffoli(b, a, c),
        };
        let mut gates: Vec<Gate> = pieces.iter().flat_map(&mut spelt).collect();
        let mirrored: Vec<Gate> = pieces.iter().flat_map(&mut spelt).collect();
        match seed % 2 {
            0 => gates.extend(pieces.iter().rev().flat_map(&mut spelt)),
            _ => gates.extend(mirrored.into_iter().rev()),
        }
        assert_eq!(passed(gates).1, 0, "seed {seed}");
    }
}

#[test]
fn twins_cancel_across_what_their_controls_do() {
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let between = [cx(0, 4), rz(rng.random(), 1), cx(1, 4)].into_iter();
        let between = between.chain(gadget(rng.random(), 4, rng.random_range(0..2)));
        let ladder = || [toffoli(2, 3, 5), toffoli(0, 1, 2)];
        let (down, up) = (ladder().concat(), ladder().into_iter().rev().flatten());
        let (judge, cnots) = passed(down.into_iter().chain(between).chain(up));
        assert!(cnots <= 4, "{cnots} with seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn twins_cancel_across_cnots_and_flips_on_their_target() {
    for seed in 0..24 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut between = vec![x(2), cx(3, 2), cx(4, 2)];
        between.retain(|_| rng.random());
        between.shuffle(&mut rng);
        let others = between.iter().filter(|gate| gate.arity() == 2).count() as i64;
        let mut twin = || {
            let mut gates = toffoli(0, 1, 2);
            if rng.random() {
                gates.reverse();
            }
            gates
        };
        let outer = toffoli(5, 6, 0);
        let (judge, cnots) = passed([outer.clone(), twin(), between, twin(), outer].concat());
        assert_eq!(cnots, others, "seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn no_cz_is_planned_with_rules_that_a_stored_library_lacks() {
    // A job keeps the library that it began with, which may have no lemmas.
    let library = Library::named("h-x-rz-cx").unwrap();
    let memory = Arc::new(Memory::new(library.clone()));
    let mut searcher = Searcher::new(memory, 1);
    for seed in 0..120 {
        let between = passable(&mut SmallRng::seed_from_u64(seed));
        let gates = [&[cx(0, 1), h(1)][..], &between, &[cx(0, 1)]].concat();
        let mut judge = Judge::with(library.clone(), circuit(gates), None);
        // A plan that has no proof panics in a test.
        judge.lease(&mut searcher, tries(2_000));
        judge.assert_equal_to_input();
    }
}

#[test]
fn toffolis_with_no_rotation_on_the_third_wire_are_not_negated() {
    let mut bare = toffoli(0, 1, 3);
    bare.remove(8);
    let gaps = [
        vec![],
        vec![cx(3, 4)],
        vec![cx(4, 3)],
        vec![cx(0, 4)],
        vec![x(0)],
        vec![cx(4, 1)],
    ];
    for (gap, count) in gaps.iter().flat_map(|gap| [(gap, 2), (gap, 4)]) {
        // A plan that has no proof panics in a test.
        let (judge, _) = passed(
            [&bare[..], gap]
                .concat()
                .into_iter()
                .cycle()
                .take(count * (bare.len() + gap.len())),
        );
        judge.assert_equal_to_input();
    }
}
