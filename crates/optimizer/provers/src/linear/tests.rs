//! Each plan's steps are replayed, and must leave just the gates that it lists.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Gate;
use regraft_diff::fold_whole;

use super::*;
use crate::tests::{cnots, cx, op, rz};

/// The circuit that the steps leave, and their number.
fn proved(old: &Circuit, lines: &[Line]) -> Result<(Circuit, usize), Unproved> {
    let library = Library::builtin();
    let steps = prove(&ProverRules::new(&library), old, lines)?;
    let wins = fold_whole(&library, old, &steps)?;
    assert!(wins.len() < 2);
    let new = wins.first().map_or(old, |win| win.rewrite.after());
    Ok((new.clone(), steps.len()))
}

fn distinct<const N: usize>(wires: u32, rng: &mut SmallRng) -> [u32; N] {
    let picks = rand::seq::index::sample(rng, wires as usize, N);
    std::array::from_fn(|at| picks.index(at) as u32)
}

/// Kept CNOTs that connect all wires.
fn chain(wires: u32) -> (Vec<Gate>, Vec<Line>) {
    (1..wires)
        .map(|wire| (cx(wire - 1, wire), Line::Keep(wire as usize - 1)))
        .unzip()
}

/// The CNOTs that Gaussian elimination finds for the circuit's linear map.
fn eliminated(circuit: &Circuit) -> Vec<[u32; 2]> {
    let mut rows = Vec::from_iter((0..circuit.wires).map(|wire| 1u32 << wire));
    for gate in circuit.gates.iter().filter(|gate| gate.arity() == 2) {
        rows[gate.wires[1] as usize] ^= rows[gate.wires[0] as usize];
    }
    let mut cnots = Vec::new();
    for column in 0..rows.len() {
        let pivot = (column..rows.len())
            .find(|&row| rows[row] >> column & 1 == 1)
            .unwrap();
        let others = (0..rows.len())
            .filter(|&row| row != column)
            .map(|row| [column, row]);
        for [from, onto] in [[pivot, column]].into_iter().chain(others) {
            if (rows[onto] >> column & 1 == 1) != (onto == column) {
                rows[onto] ^= rows[from];
                cnots.insert(0, [from as u32, onto as u32]);
            }
        }
    }
    cnots
}

#[test]
fn a_linear_map_is_rebuilt_with_or_without_waypoints() {
    for seed in 0..200 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(2..9);
        let (mut gates, mut lines) = chain(wires);
        let mut map = Circuit {
            wires,
            gates: Vec::new(),
        };
        for _ in 0..rng.random_range(1..60) {
            let [a, b] = distinct(wires, &mut rng);
            map.gates.push(if rng.random_bool(0.1) {
                Gate::one(op("x"), a)
            } else {
                cx(a, b)
            });
        }
        gates.extend(map.gates.iter().cloned());
        if seed % 2 == 0 {
            lines.extend((lines.len()..gates.len()).map(Line::Drop));
        }
        let plan = eliminated(&map);
        lines.extend(plan.iter().copied().map(Line::Add));
        let (new, _) = proved(&Circuit::from_iter(gates), &lines).unwrap();
        assert_eq!(
            cnots(&new),
            i64::from(wires) - 1 + plan.len() as i64,
            "seed {seed}"
        );
    }
}

/// Local identities among gates of all kinds, on wires that are at most four apart, and the CNOTs saved.
fn identities(wires: u32, count: usize, rng: &mut SmallRng) -> (Circuit, Vec<Line>, i64) {
    let ((mut gates, mut lines), mut saved) = (chain(wires), 0);
    for _ in 0..count {
        let first = rng.random_range(0..=wires - 5);
        let [a, b, c] = distinct(5, rng).map(|wire| first + wire);
        let (keep, add) = (|at| Line::Keep(gates.len() + at), |a, b| Line::Add([a, b]));
        let [t, u, x] = [
            rz(rng.random(), c),
            rz(rng.random(), c),
            Gate::one(op("x"), c),
        ];
        let (old, new, gain) = match rng.random_range(0..6) {
            0 => (
                vec![cx(a, b), cx(b, c), cx(a, b), cx(b, c)],
                vec![add(a, c)],
                3,
            ),
            1 => (
                vec![cx(a, c), cx(b, c)],
                vec![add(a, b), keep(1), add(a, b)],
                -1,
            ),
            2 => (
                vec![
                    cx(a, c),
                    t,
                    cx(a, c),
                    cx(a, b),
                    cx(b, c),
                    u,
                    cx(b, c),
                    cx(a, b),
                ],
                vec![keep(0), keep(1), add(b, c), keep(5), add(a, c), add(b, c)],
                2,
            ),
            3 => (
                vec![x.clone(), t, cx(c, a), x, Gate::one(op("x"), a)],
                vec![keep(1), keep(2)],
                0,
            ),
            4 => (
                vec![Gate::one(op("h"), c), t, x],
                vec![keep(0), keep(1), keep(2)],
                0,
            ),
            _ => (
                vec![cx(a, b), t],
                vec![add(a, c), add(a, c), keep(1), keep(0)],
                -2,
            ),
        };
        gates.extend(old);
        lines.extend(new);
        saved += gain;
    }
    (Circuit::from_iter(gates), lines, saved)
}

#[test]
fn a_wide_circuit_takes_no_more_steps_for_each_gate_than_a_narrow_one() {
    let mut rng = SmallRng::seed_from_u64(1);
    for wires in [5, 8, 40, 600] {
        let (old, lines, saved) = identities(wires, 3000, &mut rng);
        let (new, steps) = proved(&old, &lines).unwrap();
        assert_eq!(cnots(&old) - cnots(&new), saved);
        assert!(steps < 3000 * 15, "{steps} steps on {wires} wires");
    }
}

#[test]
fn gadgets_are_reordered_and_reversed_and_rotations_merged() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(2..7);
        let (mut gates, mut lines) = chain(wires);
        let (mut groups, mut rotations) = (Vec::new(), vec![Vec::new(); wires as usize]);
        for _ in 0..rng.random_range(1..20) {
            let ([a, b], open) = (distinct(wires, &mut rng), gates.len());
            gates.extend([cx(a, b), rz(rng.random(), b), cx(a, b), rz(rng.random(), a)]);
            lines.extend(rng.random_bool(0.5).then_some(Line::Reverse(open)));
            groups.push(Vec::from_iter((open..open + 3).map(Line::Keep)));
            rotations[a as usize].push(open + 3);
        }
        let mut merged = 0;
        for (&last, earlier) in rotations.iter().filter_map(|all| all.split_last()) {
            let merges = earlier.iter().copied().map(Line::Merge);
            groups.push(merges.chain([Line::Keep(last)]).collect());
            merged += earlier.len();
        }
        groups.shuffle(&mut rng);
        lines.extend(groups.concat());
        let old = Circuit::from_iter(gates);
        let (new, _) = proved(&old, &lines).unwrap_or_else(|cause| panic!("seed {seed}: {cause}"));
        assert_eq!(new.gates.len(), old.gates.len() - merged, "seed {seed}");
    }
}

#[test]
fn a_circuit_is_proved_equal_to_itself_without_a_step() {
    let (old, ..) = identities(20, 200, &mut SmallRng::seed_from_u64(2));
    let lines = Vec::from_iter((0..old.gates.len()).map(Line::Keep));
    assert_eq!(proved(&old, &lines).unwrap().1, 0);
}

#[test]
fn a_plan_that_differs_is_refused() {
    use Line::{Add, Keep, Merge};
    for (old, lines) in [
        (vec![cx(0, 1), cx(1, 2)], vec![Keep(1), Keep(0)]),
        (vec![cx(0, 1), cx(1, 2)], vec![Add([1, 2]), Add([0, 1])]),
        (vec![cx(0, 1), rz(5, 1)], vec![Keep(1), Add([0, 1])]),
        (vec![cx(0, 1), rz(5, 1)], vec![Keep(0)]),
        (vec![cx(0, 1), rz(5, 1)], vec![Keep(0), Keep(1), Keep(1)]),
        (
            vec![rz(5, 0), cx(0, 1), rz(5, 1)],
            vec![Keep(1), Merge(0), Keep(2)],
        ),
    ] {
        assert_eq!(
            proved(&Circuit::from_iter(old), &lines),
            Err(Unproved::Differs),
            "{lines:?}"
        );
    }
}
