//! Which diffs are chosen.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Cost, Gate};
use regraft_diff::{GateId, MAX_SELECTION_DIFFS, Placed, Rewrite, Snapshot, Step, root_id};
use regraft_extract::Extractor;
use regraft_rules::RuleIx;

use crate::world::{View, World, circuit, library, random_circuit};

pub const SWAP: [&str; 2] = ["cx 0 1; cx 0 2", "cx 0 2; cx 0 1"];

pub fn made(placed: &Placed, index: u32) -> GateId {
    GateId {
        diff: placed.id,
        index,
    }
}

/// A small circuit. Half have a zero rotation after each cx, which makes swaps gain, and swaps
/// close cycles.
pub fn contested_circuit(rng: &mut SmallRng) -> Circuit {
    let wires = rng.random_range(3..7);
    let mut circuit = random_circuit(rng, wires, wires - 1, 20);
    if rng.random() {
        let cx = circuit.gates.iter().filter(|gate| gate.arity() == 2);
        let text = cx.map(|Gate { wires: [a, b], .. }| format!("cx {a} {b}; rz {a}; rz {b};"));
        circuit = self::circuit(&text.collect::<String>());
    }
    circuit
}

#[test]
fn small_random_stores_match_brute_force() {
    let (mut evicted, mut refused, mut from_components) = (0, 0, 0);
    for seed in 0..1_500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(contested_circuit(rng));
        let mut views = vec![View::new(&world.root)];
        for _ in 0..300 {
            let mut view = views.choose(rng).unwrap().clone();
            if let Some(other) = world.saved.choose(rng) {
                view.merge(other);
            }
            let Some(placed) = view.step(rng).filter(|_| world.saved.len() < 12) else {
                continue;
            };
            // Most random steps gain nothing; keep few of those.
            if placed.rewrite.gain(library().gate_set()) > Cost::ZERO || rng.random_ratio(1, 20) {
                world.offer(&placed);
                views.push(view);
            }
            if seed % 2 == 0 && rng.random() {
                world.select();
            }
        }
        world.select();
        world.assert_sound();
        assert_eq!(world.extractor.cost(), world.brute_force(), "seed {seed}");
        let stats = world.extractor.stats();
        evicted += stats.evicted;
        refused += stats.refused;
        from_components += u64::from(stats.gain_from_components > Cost::ZERO);
    }
    assert!(
        evicted > 100 && refused > 10 && from_components > 10,
        "{evicted} {refused} {from_components}"
    );
}

#[test]
fn two_disjoint_diffs_that_close_a_cycle_are_never_both_chosen() {
    // Each swap brings a cx up to two x gates, where a child gains, so both are wanted.
    let mut world = World::new(circuit(
        "cx 0 1; cx 2 3; x 1; x 3; h 1; h 3; cx 2 1; cx 0 3; x 0; x 2",
    ));
    let [first, second] = [0, 1].map(|place| {
        let mut view = View::new(&world.root);
        let swap = view.apply(SWAP[0], SWAP[1], world.root.ids[place]);
        world.offer(&swap);
        world.offer(&view.apply("cx 0 1; x 0; x 1", "x 0; cx 0 1", made(&swap, 1)));
        world.select();
        swap
    });
    assert!(world.holds(&first) && !world.holds(&second));
    assert_eq!(world.extractor.stats().refused, 1);
    world.assert_sound();
}

#[test]
fn a_refused_diff_is_taken_when_a_sibling_breaks_the_cycle() {
    // The swap is cyclic by itself, through the cancelling pair, until the pair is gone.
    let mut world = World::new(circuit("cx 0 1; x 1; cx 1 2; cx 1 2; cx 0 2; x 0"));
    let mut view = View::new(&world.root);
    let swap = view.apply(SWAP[0], SWAP[1], world.root.ids[0]);
    world.offer(&swap);
    world.offer(&view.apply("cx 0 1; x 0; x 1", "x 0; cx 0 1", made(&swap, 1)));
    assert_eq!(world.select(), 0);
    world.offer(&view.apply("cx 0 1; cx 0 1", "", world.root.ids[2]));
    world.select();
    assert!(world.holds(&swap));
    assert_eq!(world.extractor.stats().refused, 0);
    world.assert_sound();
}

#[test]
fn a_chain_through_a_loss_is_taken_whole() {
    let mut world = World::new(circuit("x 0; cx 0 1; x 0; x 1"));
    let mut view = View::new(&world.root);
    let loss = view.apply("x 0; cx 0 1", "cx 0 1; x 0; x 1", world.root.ids[0]);
    let even = view.apply("x 0; x 0", "", made(&loss, 1));
    let win = view.apply("x 0; x 0", "h 0; h 0", made(&loss, 2));
    let last = view.apply("h 0; h 0", "", made(&win, 0));
    world.offer(&loss);
    assert_eq!(world.select(), 0);
    world.offer(&win);
    assert_eq!(world.select(), 0);
    world.offer(&last);
    world.offer(&even);
    assert_eq!(world.select(), 1);
    assert_eq!(world.extractor.cost(), Cost::new(1, 1));
    world.assert_sound();
}

#[test]
fn two_diffs_together_evict_one_that_each_only_equals() {
    let mut world = World::new(circuit("h 0; h 0; h 0; h 0"));
    let [middle, left, right] =
        [1, 0, 2].map(|place| View::new(&world.root).apply("h 0; h 0", "", world.root.ids[place]));
    for placed in [&middle, &left] {
        world.offer(placed);
        world.select();
        assert!(world.holds(&middle));
    }
    world.offer(&right);
    world.select();
    assert!(world.holds(&left) && world.holds(&right) && !world.holds(&middle));
    assert_eq!(world.extractor.stats().gain_undone, Cost::new(0, 2));
}

#[test]
fn duplicates_and_orphans_change_nothing() {
    let mut world = World::new(circuit("x 0; x 0"));
    let mut view = View::new(&world.root);
    let parent = view.apply("x 0; x 0", "h 0; h 0", world.root.ids[0]);
    let child = view.apply("h 0; h 0", "", made(&parent, 0));
    world.extractor.offer(child.clone());
    assert_eq!(world.select(), 0);
    for placed in [&parent, &child, &parent, &child] {
        world.offer(placed);
    }
    assert_eq!(world.select(), 1);
    assert_eq!(
        (
            world.extractor.gate_count(),
            world.extractor.stats().duplicates
        ),
        (0, 2)
    );
}

/// Workers on overlapping, outdated tiles, with a pool too small for their diffs and a change of
/// extractor half way.
#[test]
fn every_selection_of_a_long_contended_run_is_valid() {
    for seed in 0..40 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(random_circuit(rng, 6, 3, 400));
        let pool_bytes = [0, 20_000, 200_000, 20_000_000][seed as usize % 4];
        let mut held = Vec::new();
        for round in 0..200 {
            if round % 100 == 0 {
                world.select();
                let snapshot = world.chosen.snapshot(&world.ledger).unwrap();
                world.extractor =
                    Extractor::new(Arc::clone(library()), snapshot, world.chosen.head(), seed)
                        .with_pool_bytes(pool_bytes);
                world
                    .saved
                    .iter()
                    .for_each(|placed| world.extractor.offer(placed.clone()));
            }
            held.push(world.extractor.lease(rng.random_range(10..100)));
            if held.len() > 8 {
                let (lease, tile) = held.swap_remove(rng.random_range(0..held.len()));
                let mut view = View::new(&tile.gates);
                (0..20)
                    .filter_map(|_| view.step(rng))
                    .for_each(|placed| world.offer(&placed));
                world.extractor.release(lease);
            }
            if rng.random() {
                world.select();
            }
        }
        world.select();
        world.assert_sound();
        assert!(world.extractor.cost() < library().gate_set().cost_of(&world.root.circuit));
    }
}

/// A diff that claims, without proof, to turn `length` gates on a wire into `gain` fewer.
fn shrink(gates: &[GateId], gain: usize) -> Placed {
    let run = |length: usize| Circuit {
        wires: 1,
        ..circuit(&"h 0;".repeat(length))
    };
    let rewrite = Rewrite::new(run(gates.len()), run(gates.len() - gain), Vec::new()).unwrap();
    Placed::new(Arc::new(rewrite), gates.to_vec(), Vec::new())
}

fn one_wire(gates: usize) -> (Vec<GateId>, Extractor) {
    let circuit = circuit(&"h 0;".repeat(gates));
    let root = root_id(&circuit, library().id());
    let snapshot = Snapshot::of_root(circuit, root);
    (
        snapshot.ids.clone(),
        Extractor::new(Arc::clone(library()), snapshot, None, 0),
    )
}

/// One worker's result on the whole wire: big diffs side by side, then more on top of those.
fn line(rng: &mut SmallRng, root: &[GateId]) -> (Vec<Placed>, usize) {
    let (mut gates, mut diffs) = (root.to_vec(), Vec::new());
    for _ in 0..rng.random_range(1..4) {
        let (mut rest, mut next) = (&gates[..], Vec::new());
        while !rest.is_empty() {
            let piece = rest
                .split_off(..rng.random_range(30..120).min(rest.len()))
                .unwrap();
            let placed = shrink(piece, rng.random_range(0..=piece.len() / 10));
            next.extend(placed.made());
            diffs.push(placed);
        }
        gates = next;
    }
    (diffs, gates.len())
}

#[test]
fn the_best_of_many_overlapping_lines_wins() {
    for seed in 0..30 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (root, mut extractor) = one_wire(600);
        let mut lines: Vec<_> = (0..64).map(|_| line(rng, &root)).collect();
        lines.shuffle(rng);
        let mut shortest = root.len();
        for batch in lines.chunks(1 + seed as usize % 3 * 10) {
            for (diffs, length) in batch {
                diffs
                    .iter()
                    .for_each(|placed| extractor.offer(placed.clone()));
                shortest = shortest.min(*length);
            }
            while extractor.select().is_some() {}
            assert!(
                extractor.gate_count() <= shortest,
                "seed {seed}: {} > {shortest}",
                extractor.gate_count()
            );
        }
    }
}

#[test]
fn instalments_of_a_long_proof_are_kept_until_they_pay_though_they_outgrow_the_pool() {
    let gates_left = |steps: usize| {
        let (mut gates, extractor) = one_wire(1_000);
        let mut extractor = extractor.with_pool_bytes(300_000);
        for length in (1_001..1_020).chain([900]) {
            let run = |length: usize| Circuit {
                wires: 1,
                ..circuit(&"h 0;".repeat(length))
            };
            let (rule, anchor) = (RuleIx(0), 0);
            let rewrite = Rewrite::new(
                run(gates.len()),
                run(length),
                vec![Step { rule, anchor }; steps],
            );
            let placed = Placed::new(Arc::new(rewrite.unwrap()), gates, Vec::new());
            gates = placed.made().collect();
            extractor.offer(placed);
        }
        extractor.gate_count()
    };
    assert_eq!([1 << 16, 10].map(gates_left), [900, 1_000]);
}

#[test]
fn a_very_large_change_comes_as_a_chain_of_selections() {
    let (root, mut extractor) = one_wire(2 * MAX_SELECTION_DIFFS + 2);
    let pair = shrink(&root[..2], 1).rewrite;
    root.chunks(2).for_each(|gates| {
        extractor.offer(Placed::new(Arc::clone(&pair), gates.to_vec(), Vec::new()))
    });
    let selections: Vec<_> = std::iter::from_fn(|| extractor.select()).collect();
    let (mut parent, mut added) = (None, 0);
    for (selection, number) in selections.iter().zip(1..) {
        assert!(selection.added.len() <= MAX_SELECTION_DIFFS);
        assert_eq!((selection.parent, selection.number), (parent, number));
        added += selection.added.len();
        assert_eq!(selection.cost.gates as usize, root.len() - added);
        parent = Some(selection.id());
    }
    assert_eq!(added, MAX_SELECTION_DIFFS + 1);
    assert_eq!(extractor.snapshot().ids.len(), MAX_SELECTION_DIFFS + 1);
}

#[test]
fn a_gain_at_the_end_of_a_long_chain_without_gain_is_taken() {
    let mut world = World::new(circuit("cx 0 1; cx 0 2; cx 0 2"));
    let mut view = View::new(&world.root);
    let mut pair = [0, 1].map(|place| world.root.ids[place]);
    for _ in 0..4_000 {
        let swap = view.apply(SWAP[0], SWAP[1], pair[0]);
        pair = [0, 1].map(|index| made(&swap, index));
        world.extractor.offer(swap);
    }
    let cancel = view.apply("cx 0 1; cx 0 1", "", pair[1]);
    world.extractor.offer(cancel);
    assert_eq!(world.extractor.cost(), Cost::new(1, 1));
}
