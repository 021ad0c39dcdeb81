//! What is computed and uncomputed, but never read, goes; and so do needless controls.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Gate, Op};
use regraft_qasm::{Basis, read_qasm};

use crate::circuits::{EIGHTH, circuit, cx, disturb, gadget, h, rz, spelt_anyhow, toffoli, x};
use crate::judge::Judge;

/// A standard gate, as it is lowered.
fn lowered(statement: &str, wires: &[u32]) -> Vec<Gate> {
    let operands = Vec::from_iter(wires.iter().map(|wire| format!("q[{wire}]"))).join(",");
    let source = format!("qreg q[16]; {statement} {operands};");
    read_qasm(source.as_bytes(), &Basis::nam())
        .unwrap()
        .circuit
        .gates
}

fn inverse(gates: &[Gate]) -> Vec<Gate> {
    let invert = |gate: &Gate| Gate {
        op: Op::new(gate.op.kind, -&gate.op.angle),
        ..gate.clone()
    };
    gates.iter().rev().map(invert).collect()
}

/// A flip of the last wire where all the others are 1.
type Flip = Vec<u32>;

/// The judge after the first pass, and the CNOTs that this leaves.
fn passed(gates: impl IntoIterator<Item = Gate>) -> (Judge, i64) {
    let mut judge = Judge::new(circuit(gates));
    judge.first_pass_alone();
    let cnots = judge.cost().two_qubit;
    (judge, cnots)
}

fn spelt(flip: &Flip) -> Vec<Gate> {
    match flip[..] {
        [_, _, _, _] => lowered("c3x", flip),
        [a, b, target] => toffoli(a, b, target),
        [control, target] => vec![cx(control, target)],
        _ => vec![x(flip[0])],
    }
}

/// `flips`, then `middle`, then `flips` backwards.
fn mirror(flips: &[Flip], middle: &[Gate], mut spell: impl FnMut(&Flip) -> Vec<Gate>) -> Vec<Gate> {
    let mut gates: Vec<Gate> = flips.iter().flat_map(&mut spell).collect();
    gates.extend_from_slice(middle);
    gates.extend(flips.iter().rev().flat_map(spell));
    gates
}

fn random_flips(wires: u32, count: usize, rng: &mut SmallRng) -> Vec<Flip> {
    let mut all = Vec::from_iter(0..wires);
    let flip = |_| {
        all.shuffle(rng);
        all[..[1, 2, 2, 3, 3, 3][rng.random_range(0..6)]].to_vec()
    };
    (0..count).map(flip).collect()
}

/// Cuccaro's adder. Bit `k` of the sum ends on wire `2k + 1`.
fn adder(bits: u32) -> Vec<Flip> {
    let bits = || (0..bits).map(|bit| [2 * bit, 2 * bit + 1, 2 * bit + 2]);
    let up = bits().flat_map(|[c, b, a]| [vec![a, b], vec![a, c], vec![c, b, a]]);
    let down = bits()
        .rev()
        .flat_map(|[c, b, a]| [vec![c, b, a], vec![a, c], vec![c, b]]);
    up.chain(down).collect()
}

#[test]
fn an_adder_that_is_undone_keeps_only_the_bits_that_are_read() {
    let around = |bits| mirror(&adder(bits), &[rz(12_345, 5)], spelt);
    let (narrow, needed) = passed(around(4));
    narrow.assert_equal_to_input();
    assert!(needed <= 26, "{needed}");
    assert_eq!(passed(around(300)).1, needed);
}

/// Unary iteration over address wires `1..=levels`, each followed by a spare one, into `columns`.
fn table(level: u32, levels: u32, columns: &[u32], rng: &mut SmallRng) -> Vec<Flip> {
    let [active, address, spare] = [0, 1, 2].map(|at| 2 * level + at);
    if level == levels {
        let ones = columns.iter().filter(|_| rng.random());
        return ones.map(|&column| vec![active, column]).collect();
    }
    let [low, high] = [(); 2].map(|()| table(level + 1, levels, columns, rng));
    let and = vec![vec![active, address, spare]];
    [
        and.clone(),
        low,
        vec![vec![active, spare]],
        high,
        vec![vec![active, spare]],
        and,
    ]
    .concat()
}

#[test]
fn columns_of_a_table_that_are_not_read_go() {
    // With 9 levels, the mirror is wider than a usual rewrite.
    for levels in [3, 9] {
        let columns = Vec::from_iter(2 * levels + 1..2 * levels + 5);
        let flips = table(0, levels, &columns, &mut SmallRng::seed_from_u64(1));
        let (judge, _) = passed(mirror(&flips, &[rz(12_345, columns[0])], spelt));
        let result = judge.chosen.circuit(&judge.ledger);
        let is_on_unread =
            |gate: &&Gate| gate.arity() == 2 && gate.wires().iter().any(|&wire| wire > columns[0]);
        assert_eq!(result.gates.iter().filter(is_on_unread).count(), 0);
        if levels == 3 {
            judge.assert_equal_to_input();
        }
    }
}

#[test]
fn each_toffoli_of_a_mirror_costs_three_gates_however_it_is_spelt() {
    let mut rng = SmallRng::seed_from_u64(2);
    let flips = Vec::from_iter((0..100).map(|at| vec![at % 7, (at + 2) % 7, (at + 3) % 7]));
    let middle: Vec<Gate> = (0..7).map(|wire| rz(12_345, wire)).collect();
    let spell = |flip: &Flip| {
        let mut gates = toffoli(flip[0], flip[1], flip[2]);
        match rng.random_range(0..3) {
            0 => gates = toffoli(flip[1], flip[0], flip[2]),
            1 => gates.reverse(),
            _ => {}
        }
        gates
    };
    let (judge, cnots) = passed(mirror(&flips, &middle, spell));
    assert!(cnots <= 2 * 3 * 100, "{cnots}");
    judge.assert_equal_to_input();
}

#[test]
fn random_mirrors_come_back_equal() {
    for seed in 0..150 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(4..9);
        let mut gates = vec![rz(rng.random(), 0), h(wires - 1)];
        gates.truncate(rng.random_range(1..3));
        for _ in 0..rng.random_range(1..4) {
            let flips = random_flips(wires, rng.random_range(3..20), &mut rng);
            let spell = |flip: &Flip| match flip[..] {
                [a, b, c] if rng.random_ratio(1, 8) => {
                    [vec![h(c)], spelt_anyhow([a, b, c], &mut rng), vec![h(c)]].concat()
                }
                _ => spelt(flip),
            };
            gates = mirror(&flips, &gates, spell);
            gates.extend(gadget(rng.random(), 1, 2));
        }
        disturb(&mut gates, wires, seed % 3, &mut rng);
        passed(gates).0.assert_equal_to_input();
    }
}

/// Gates with up to three controls, exact or not, each spelt forwards or backwards.
fn any_gates(wires: u32, count: usize, rng: &mut SmallRng) -> Vec<Vec<Gate>> {
    let kinds = [
        ("x", 1),
        ("x", 1),
        ("t", 1),
        ("cx", 2),
        ("cx", 2),
        ("cs", 2),
        ("ccx", 3),
        ("ccx", 3),
        ("rccx", 3),
        ("c3x", 4),
        ("rc3x", 4),
    ];
    let mut all = Vec::from_iter(0..wires);
    let gate = |_| {
        all.shuffle(rng);
        let (name, width) = kinds[rng.random_range(0..kinds.len())];
        let gates = lowered(name, &all[..width]);
        if rng.random() { inverse(&gates) } else { gates }
    };
    (0..count).map(gate).collect()
}

#[test]
fn random_programs_that_undo_their_parts_come_back_equal() {
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(5..9);
        let mut parts: Vec<Vec<Gate>> = any_gates(wires, 6, &mut rng);
        for _ in 0..8 {
            let [outer, inner] = [(); 2].map(|()| parts[rng.random_range(0..parts.len())].clone());
            let read = rz(rng.random(), rng.random_range(0..wires));
            let undone = if rng.random_ratio(3, 4) {
                inverse(&outer)
            } else {
                outer.clone()
            };
            let part = match rng.random_range(0..4) {
                0 => [outer, inner].concat(),
                1 => [outer, vec![read], undone].concat(),
                _ => [outer, inner, undone].concat(),
            };
            parts.extend((part.len() < 400).then_some(part));
        }
        let whole = parts[6..].concat();
        let middle = vec![rz(rng.random(), 0), rz(rng.random(), 1)];
        passed([whole.clone(), middle, inverse(&whole)].concat())
            .0
            .assert_equal_to_input();
    }
}

#[test]
fn a_table_that_is_run_again_loses_its_unread_columns_too() {
    for levels in [3, 8] {
        let columns = Vec::from_iter(2 * levels + 1..2 * levels + 5);
        let flips = table(0, levels, &columns, &mut SmallRng::seed_from_u64(1));
        // The first child of each node is taken where its address wire is 0.
        let mut writes = vec![0; columns[3] as usize + 1];
        let once = Vec::from_iter(flips.iter().flat_map(|flip| {
            let target = flip[flip.len() - 1];
            writes[target as usize] += u32::from(target < columns[0]);
            match writes[target as usize] % 4 {
                1 => [vec![x(flip[1])], spelt(flip), vec![x(flip[1])]].concat(),
                3 => Vec::new(),
                _ => spelt(flip),
            }
        }));
        let (judge, _) = passed([&once[..], &[rz(12_345, columns[0])], &once].concat());
        let result = judge.chosen.circuit(&judge.ledger);
        let is_on_unread = |gate: &&Gate| gate.wires().iter().any(|&wire| wire > columns[0]);
        assert_eq!(result.gates.iter().filter(is_on_unread).count(), 0);
        if levels == 3 {
            judge.assert_equal_to_input();
        }
    }
}

#[test]
fn gates_with_three_controls_are_dropped_or_cost_seven() {
    let flips = Vec::from_iter((0..40).map(|at| [0, 2, 3, 5].map(|by| (at + by) % 7).to_vec()));
    let middle: Vec<Gate> = (0..7).map(|wire| rz(12_345, wire)).collect();
    let dead: Vec<Flip> = (flips.iter())
        .flat_map(|flip| [flip.clone(), vec![flip[3], flip[0], flip[1], 7]])
        .collect();
    let (judge, cnots) = passed(mirror(&dead, &middle, spelt));
    assert!(cnots <= 2 * 7 * 40, "{cnots}");
    judge.assert_equal_to_input();
}

#[test]
fn gates_with_three_controls_cost_six_where_dead_toffolis_pay_for_the_t_gates() {
    let wide = (0..20).map(|at| [0, 2, 3, 5].map(|by| (at + by) % 7).to_vec());
    let flips = Vec::from_iter(
        wide.flat_map(|flip| [vec![flip[3], flip[0], 7], vec![flip[3], flip[1], 8], flip]),
    );
    let middle: Vec<Gate> = (0..7).map(|wire| rz(12_345, wire)).collect();
    let (judge, cnots) = passed(mirror(&flips, &middle, spelt));
    assert!(cnots <= 2 * 6 * 20, "{cnots}");
    judge.assert_equal_to_input();
}

#[test]
fn a_product_that_is_read_once_is_inlined() {
    let borrowing = |at: u32| {
        let [a, b, c, target] = [0, 2, 3, 5].map(|by| (at + by) % 7);
        [vec![a, b, 7], vec![7, c, target], vec![a, b, 7]]
    };
    let middle: Vec<Gate> = (0..8).map(|wire| rz(12_345, wire)).collect();
    let (judge, cnots) = passed(mirror(
        &Vec::from_iter((0..30).flat_map(borrowing)),
        &middle,
        spelt,
    ));
    assert!(cnots <= 2 * 7 * 30, "{cnots}");
    judge.assert_equal_to_input();
}

#[test]
fn toffolis_that_add_the_same_product_cost_four_whatever_their_targets() {
    // Phase folding does not see that wire 0 comes back to its value.
    let round = |at: u32| {
        let flips = [vec![at + 2, at + 3, 0]];
        let away = mirror(&flips, &[rz(12_345, 0)], spelt);
        [toffoli(0, 1, at + 4), away, vec![h(at + 4)]].concat()
    };
    let (judge, cnots) = passed((0..4).flat_map(round));
    assert!(cnots <= 4 * (4 + 2 * 3), "{cnots}");
    judge.assert_equal_to_input();
}

#[test]
fn an_adder_of_margolus_gates_of_either_sign_keeps_only_the_bits_that_are_read() {
    let spell = |flip: &Flip| match flip[..] {
        [_, _, _] => {
            let gates = lowered("rccx", flip);
            let is_negated = flip[0].is_multiple_of(4);
            let negated = gates
                .iter()
                .flat_map(|gate| inverse(std::slice::from_ref(gate)));
            if is_negated { negated.collect() } else { gates }
        }
        _ => spelt(flip),
    };
    let around = |bits| passed(mirror(&adder(bits), &[rz(12_345, 3)], spell));
    let (narrow, needed) = around(3);
    narrow.assert_equal_to_input();
    assert_eq!(around(7).1, needed);
}

#[test]
fn a_fourier_transform_that_is_undone_keeps_only_the_wires_that_are_read() {
    let around = |wires: u32| {
        let row = |wire: u32| {
            let phases =
                (0..wire).flat_map(move |other| gadget(EIGHTH >> (wire - other), other, wire));
            phases.chain([h(wire)])
        };
        let transform = Vec::from_iter((0..wires).flat_map(row));
        passed([transform.clone(), vec![rz(12_345, 2)], inverse(&transform)].concat())
    };
    let (narrow, needed) = around(6);
    narrow.assert_equal_to_input();
    assert_eq!(around(30).1, needed);
}

/// A rotation of `wire` about any axis, controlled by wire 0.
fn controlled_rotation(wire: u32, rng: &mut SmallRng) -> Vec<Gate> {
    let [axis, angle]: [u64; 2] = [rng.random_range(0..4) * 2 * EIGHTH, rng.random()];
    let halves = [
        rz(angle, wire),
        cx(0, wire),
        rz(angle.wrapping_neg(), wire),
        cx(0, wire),
    ];
    [
        &[rz(axis, wire), h(wire)],
        &halves[..],
        &[h(wire), rz(axis.wrapping_neg(), wire)],
    ]
    .concat()
}

#[test]
fn cnots_that_undo_each_other_need_no_control() {
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut gates = Vec::new();
        for _ in 0..10 {
            let mut wires = [1, 2, 3, 4];
            wires.shuffle(&mut rng);
            let flips = [vec![0, wires[0], wires[1]], vec![wires[1], 0, wires[2]]];
            let middle: Vec<Gate> = (0..3)
                .flat_map(|at| controlled_rotation(wires[at], &mut rng))
                .collect();
            gates.extend(mirror(&flips, &middle, spelt));
        }
        let (judge, cnots) = passed(gates.clone());
        assert!(cnots <= 10 * (4 + 3 * 2), "seed {seed}: {cnots}");
        judge.assert_equal_to_input();
        disturb(&mut gates, 5, 6, &mut rng);
        passed(gates).0.assert_equal_to_input();
    }
}
