//! An extractor with a shelf against one whose pool has no bound.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use regraft_diff::{GateId, Placed, Rewrite};
use regraft_extract::Extractor;

use crate::world::{View, World, circuit, library, random_circuit};

/// The diffs of workers that each go on from what any of them once saw, so that late rivals and
/// sequels, placeholders and cycles all occur.
fn history(rng: &mut SmallRng, world: &World) -> Vec<Placed> {
    let (mut views, mut diffs) = (vec![View::new(&world.root)], Vec::<Placed>::new());
    for _ in 0..60 {
        let mut view = views.choose(rng).unwrap().clone();
        for placed in (0..8).filter_map(|_| view.step(rng)) {
            if diffs.iter().all(|it| it.id != placed.id) {
                diffs.push(placed);
            }
        }
        views.push(view);
    }
    diffs
}

fn extractor(world: &World, pool_bytes: usize) -> Extractor {
    Extractor::new(Arc::clone(library()), world.root.clone(), None, 0).with_pool_bytes(pool_bytes)
}

#[test]
fn a_shelf_gives_the_choices_of_a_pool_without_bound() {
    let mut read_again = 0;
    for seed in 0..60 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let world = World::new(random_circuit(rng, 5, 2, 120));
        let diffs = history(rng, &world);
        let mut whole = extractor(&world, usize::MAX);
        let mut cramped = extractor(&world, rng.random_range(0..8_000)).with_shelf();
        for batch in diffs.chunks(rng.random_range(1..40)) {
            whole.offer_all(batch.to_vec());
            whole.solve();
            cramped.offer_from(batch.to_vec(), &mut |number| {
                read_again += 1;
                Some(diffs[number as usize].clone())
            });
            assert_eq!(cramped.stats(), whole.stats(), "seed {seed}");
        }
        assert_eq!(cramped.chosen(), whole.chosen(), "seed {seed}");
    }
    assert!(read_again > 0);
}

#[test]
fn an_extractor_stays_sound_once_its_shelf_is_closed() {
    for seed in 0..60 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(random_circuit(rng, 5, 2, 120));
        let diffs = history(rng, &world);
        let (early, late) = diffs.split_at(diffs.len() / 2);
        world.extractor = extractor(&world, rng.random_range(0..40_000)).with_shelf();
        for placed in early {
            world.ledger.add_placed(placed).unwrap();
        }
        let archive = &mut |number: u32| Some(diffs[number as usize].clone());
        world.extractor.offer_from(early.to_vec(), archive);
        world.extractor.close_shelf();
        for placed in late {
            world.offer(placed);
            world.select();
        }
        world.assert_sound();
    }
}

#[test]
fn a_large_ancestor_that_has_lost_is_seldom_read_again_and_its_line_still_wins() {
    let shorten = |gates: Vec<GateId>, length: usize| {
        let [before, after] = [gates.len(), length].map(|count| circuit(&"x 0;".repeat(count)));
        let rewrite = Rewrite::new(before, after, Vec::new()).unwrap();
        Placed::new(Arc::new(rewrite), gates, Vec::new())
    };
    let world = World::new(circuit(&"x 0;".repeat(20_000)));
    let mut diffs = Vec::from([10_000, 14_000].map(|it| shorten(world.root.ids.clone(), it)));
    let made = Vec::from_iter(diffs[1].made());
    for pair in made[1..].chunks(2).take(2_100) {
        let top = diffs.last().unwrap().made().next().unwrap();
        diffs.push(shorten(vec![top, pair[0], pair[1]], 1));
    }
    let (mut extractor, mut reads) = (extractor(&world, 0).with_shelf(), 0);
    extractor.offer_from(diffs.clone(), &mut |number| {
        reads += u32::from(number == 1);
        Some(diffs[number as usize].clone())
    });
    assert_eq!(extractor.cost().gates, 9_800);
    assert!(reads < 300, "it was read {reads} times");
}
