//! A small set of diffs gives its least cost, in whatever order it arrives.

use std::collections::HashSet;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Cost, NonClifford};
use regraft_diff::{GateId, Placed, Rewrite, Snapshot, root_id};
use regraft_extract::Extractor;

use crate::choice::{SWAP, contested_circuit, made};
use crate::rotations::{T, rotations};
use crate::world::{View, World, circuit, library};

/// The left side of a swap that drops a zero rotation.
const GAIN: &str = "cx 0 1; rz 0; cx 0 2";

/// Every order of `diffs` that has parents first, as places in it.
fn orders(diffs: &[Placed]) -> Vec<Vec<usize>> {
    let mut orders = vec![Vec::new()];
    for _ in diffs {
        let may_follow = |order: &[usize], next: usize| {
            let is_parent = |at: usize| diffs[next].diff.spent().any(|it| it.diff == diffs[at].id);
            !order.contains(&next)
                && (0..diffs.len()).all(|at| order.contains(&at) || !is_parent(at))
        };
        let longer = orders.iter().flat_map(|order| {
            let nexts = (0..diffs.len()).filter(|&next| may_follow(order, next));
            nexts.map(|next| [&order[..], &[next]].concat())
        });
        orders = longer.collect();
    }
    orders
}

/// With a selection after every so many diffs.
fn cost_of(root: &Snapshot, diffs: &[Placed], at_once: usize) -> Cost {
    let mut extractor = Extractor::new(library().clone(), root.clone(), None, 0);
    for some in diffs.chunks(at_once) {
        extractor.offer_all(some.into());
        extractor.select();
    }
    extractor.cost()
}

/// Both with a selection after each diff, and with one after the last.
fn assert_every_order_gives(least: Cost, root: &Snapshot, diffs: &[Placed], case: u64) {
    for order in orders(diffs) {
        let diffs = Vec::from_iter(order.iter().map(|&at| diffs[at].clone()));
        for at_once in [1, diffs.len().max(1)] {
            let cost = cost_of(root, &diffs, at_once);
            assert_eq!(cost, least, "case {case}, order {order:?}");
        }
    }
}

/// The least cost that any subset of `diffs` leaves on one wire, where there are no cycles.
pub fn brute_force(root: &Snapshot, diffs: &[Placed]) -> Cost {
    let gate_set = library().gate_set();
    let t_count = |circuit| NonClifford::of(circuit, gate_set).t;
    let cost_of = |subset: u32| {
        let mut live: HashSet<GateId> = root.ids.iter().copied().collect();
        let (mut cost, mut spare) = (gate_set.cost_of(&root.circuit), 0);
        for (_, placed) in (0..).zip(diffs).filter(|(at, _)| subset >> at & 1 == 1) {
            placed
                .diff
                .spent()
                .all(|it| live.remove(it))
                .then_some(())?;
            live.extend(placed.made());
            cost -= placed.rewrite.gain(gate_set);
            spare += t_count(placed.rewrite.before()) - t_count(placed.rewrite.after());
        }
        (spare >= 0).then_some(cost)
    };
    (0..1 << diffs.len()).filter_map(cost_of).min().unwrap()
}

/// Replaces a run of rotations by any other, since an extractor reads no proof.
pub fn replace(ids: &[GateId], before: &[u64], after: &[u64]) -> Placed {
    let rewrite = Rewrite::new(rotations(before), rotations(after), Vec::new());
    Placed::new(Arc::new(rewrite.unwrap()), ids.into(), Vec::new())
}

/// One wire of rotations by these `turns` and then the `rest`, and a family of diffs on the former.
fn draw_family(rng: &mut SmallRng, turns: &[u64], rest: &[u64]) -> (Snapshot, Vec<Placed>) {
    let draw =
        |rng: &mut SmallRng, count| Vec::from_iter((0..count).map(|_| *turns.choose(rng).unwrap()));
    let first = draw(rng, 12);
    let all = rotations(&[&first, rest].concat());
    let root = Snapshot::of_root(all.clone(), root_id(&all, library().id()));
    let ids = root.ids[..first.len()].to_vec();
    let (mut views, mut diffs) = (vec![(first, ids)], Vec::<Placed>::new());
    while diffs.len() < 5 {
        let (mut turns, mut ids) = views.choose(rng).unwrap().clone();
        let start = rng.random_range(0..ids.len());
        let run = start..ids.len().min(start + rng.random_range(1..6));
        let count = rng.random_range(1..=run.len() + 1);
        let after = draw(rng, count);
        let placed = replace(&ids[run.clone()], &turns[run.clone()], &after);
        if diffs.iter().all(|it| it.id != placed.id) {
            turns.splice(run.clone(), after);
            ids.splice(run, placed.made());
            views.push((turns, ids));
            diffs.push(placed);
        }
    }
    (root, diffs)
}

fn check_families(turns: &[u64]) {
    for seed in 0..1_000 {
        let (root, diffs) = draw_family(&mut SmallRng::seed_from_u64(seed), turns, &[]);
        assert_every_order_gives(brute_force(&root, &diffs), &root, &diffs, seed);
    }
}

#[test]
fn families_with_losses_match_brute_force_in_every_order() {
    check_families(&[2 * T, 4 * T]);
}

#[test]
fn rivals_for_spare_t_gates_match_brute_force_in_every_order() {
    check_families(&[T, 2 * T, 4 * T]);
}

/// Rivals for T gates, in random orders among 30 pairs of diffs that merge other rotations.
#[test]
fn unrelated_merges_do_not_decide_who_gets_spare_t_gates() {
    const PAIRS: usize = 30;
    const ODD: u64 = T / 64;
    // The better of a pair gains two gates. The worse saves fewer rotations, or more.
    const BLOCKS: [[u64; 4]; 2] = [[ODD; 4], [ODD, ODD, 2 * T, 2 * T]];
    for seed in 0..1_000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let rest = Vec::from_iter((0..PAIRS).flat_map(|_| *BLOCKS.choose(rng).unwrap()));
        let (root, family) = draw_family(rng, &[T, 2 * T, 4 * T], &rest);
        let ids = &root.ids[root.ids.len() - rest.len()..];
        let runs = (0..PAIRS).flat_map(|at| [4 * at..4 * at + 2, 4 * at + 1..4 * at + 4]);
        let mut merges = Vec::from_iter(runs.map(|run| {
            let turns = &rest[run.clone()];
            replace(&ids[run], turns, &[turns.iter().sum()])
        }));
        let least = brute_force(&root, &family) - Cost::new(0, 2 * PAIRS as i64);
        let orders = orders(&family);
        for at_once in [1, 1, 7, 100] {
            merges.shuffle(rng);
            let (mut diffs, mut place) = (merges.clone(), 0);
            for &member in orders.choose(rng).unwrap() {
                place = rng.random_range(place..=diffs.len());
                diffs.insert(place, family[member].clone());
                place += 1;
            }
            assert_eq!(cost_of(&root, &diffs, at_once), least, "case {seed}");
        }
    }
}

#[test]
fn proved_diffs_match_brute_force_in_every_order() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(contested_circuit(rng));
        let mut views = vec![View::new(&world.root)];
        for _ in 0..5 {
            let mut view = views.choose(rng).unwrap().clone();
            view.step(rng).inspect(|placed| world.offer(placed));
            views.push(view);
        }
        assert_every_order_gives(world.brute_force(), &world.root, &world.saved, seed);
    }
}

/// Gates that lead from wire `from` to wire `to`: so many on each wire, and a cx from each to the next.
fn path(from: u32, to: u32, gates_a_wire: usize) -> String {
    let step =
        |wire| format!("h {wire};").repeat(gates_a_wire) + &format!("cx {wire} {};", wire + 1);
    (from..to).map(step).collect()
}

#[test]
fn the_better_of_two_diffs_that_close_a_long_cycle_is_kept() {
    for (case, (wires, gates_a_wire)) in (0..).zip([(1, 400), (400, 0)]) {
        let ([a, b], [c, d]) = ([2, 2 + wires], [3 + wires, 3 + 2 * wires]);
        let paths = path(a, b, gates_a_wire) + &path(c, d, gates_a_wire);
        let mut world = World::new(circuit(&format!(
            "cx 0 {a}; cx 1 {c}; rz 0; rz 1; x {c}; {paths} cx 0 {d}; cx 1 {b}; x 1"
        )));
        let root = &world.root.clone();
        world.offer(&View::new(root).apply(GAIN, SWAP[1], root.ids[0]));
        // The other swap gains as much, and lets a child gain too.
        let mut view = View::new(root);
        let swap = view.apply(GAIN, SWAP[1], root.ids[1]);
        world.offer(&swap);
        world.offer(&view.apply("cx 0 1; x 0; x 1", "x 0; cx 0 1", made(&swap, 1)));
        let least = world.brute_force();
        assert_eq!(least.gates as usize, root.ids.len() - 2);
        assert_every_order_gives(least, root, &world.saved, case);
    }
}

#[test]
fn a_diff_in_the_middle_of_a_long_cycle_breaks_it() {
    let (early, late) = (path(1, 300, 0), path(301, 600, 0));
    let mut world = World::new(circuit(&format!(
        "cx 0 1; rz 0; {early} cx 300 301; cx 300 301; {late} cx 0 600"
    )));
    let root = &world.root.clone();
    world.offer(&View::new(root).apply(GAIN, SWAP[1], root.ids[0]));
    world.offer(&View::new(root).apply("cx 0 1; cx 0 1", "", root.ids[301]));
    let least = world.brute_force();
    assert_eq!(least.gates as usize, root.ids.len() - 3);
    assert_every_order_gives(least, root, &world.saved, 0);
}
