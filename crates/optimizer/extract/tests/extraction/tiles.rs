//! Tiles and leases.

use std::collections::{HashMap, HashSet, VecDeque};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_diff::{GateId, Snapshot, Tile};

use crate::world::{View, World, circuit, lanes, library, random_circuit};

/// For each gate of `snapshot` that is in `places`, the places of its ancestors there.
fn ancestors(snapshot: &Snapshot, places: &HashMap<GateId, u32>) -> HashMap<GateId, u128> {
    let mut upstream = vec![0; snapshot.circuit.wires as usize];
    let mut found = HashMap::new();
    for (gate, id) in snapshot.circuit.gates.iter().zip(&snapshot.ids) {
        let mut all = gate
            .wires()
            .iter()
            .fold(0, |all, &wire| all | upstream[wire as usize]);
        if let Some(place) = places.get(id) {
            found.insert(*id, all);
            all |= 1 << place;
        }
        gate.wires()
            .iter()
            .for_each(|&wire| upstream[wire as usize] = all);
    }
    found
}

/// The IDs of a tile's gates, without the fences of its outline.
fn real_ids(tile: &Tile) -> impl Iterator<Item = &GateId> {
    tile.gates.ids.iter().filter(|&&id| id != GateId::default())
}

/// The tile's neighbours are exactly the circuit's, and it shows every path between its gates.
/// Returns whether it does so without fences, which means that it is convex.
fn assert_faithful(whole: &Snapshot, tile: &Tile) -> bool {
    let places: HashMap<GateId, u32> = real_ids(tile).copied().zip(0..).collect();
    let edges = |snapshot| {
        let lanes = lanes(snapshot);
        let pairs = lanes
            .iter()
            .enumerate()
            .flat_map(|(wire, lane)| lane.windows(2).map(move |pair| (wire, pair[0], pair[1])));
        pairs
            .filter(|(_, from, to)| places.contains_key(&from.0) && places.contains_key(&to.0))
            .collect::<Vec<_>>()
    };
    assert_eq!(edges(&tile.gates), edges(whole));
    let shown = ancestors(&tile.gates, &places);
    assert!(
        ancestors(whole, &places)
            .iter()
            .all(|(id, all)| all & !shown[id] == 0)
    );
    places.len() == tile.gates.ids.len()
}

#[test]
fn tiles_stay_faithful_and_disjoint_while_the_graph_changes() {
    for seed in 0..12 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (wires, reach) = [(5, 4), (60, 2), (60, 59)][seed as usize % 3];
        let mut world = World::new(random_circuit(rng, wires, reach, 1_500));
        let mut held: Vec<(_, Tile)> = Vec::new();
        for _ in 0..200 {
            let (lease, tile) = world.extractor.lease(100);
            assert_faithful(&world.extractor.snapshot(), &tile);
            assert!((1..=100).contains(&library().gate_set().cost_of(&tile.gates.circuit).gates));
            let leased: HashSet<&GateId> =
                held.iter().flat_map(|(_, tile)| real_ids(tile)).collect();
            assert!(
                real_ids(&tile).all(|id| !leased.contains(id)),
                "seed {seed}"
            );
            held.push((lease, tile));
            if held.len() > 8 {
                let (lease, tile) = held.swap_remove(rng.random_range(0..held.len()));
                let mut view = View::new(&tile.gates);
                (0..8)
                    .filter_map(|_| view.step(rng))
                    .for_each(|placed| world.offer(&placed));
                world.select();
                world.extractor.release(lease);
            }
        }
        world.assert_sound();
    }
}

#[test]
fn tiles_stay_faithful_when_diffs_lie_across_their_cuts() {
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(random_circuit(rng, 4, 3, 100));
        for _ in 0..50 {
            let whole = world.extractor.snapshot();
            let (lease, tile) = world.extractor.lease(rng.random_range(1..20));
            assert_faithful(&whole, &tile);
            let mut view = View::new(&whole);
            let diffs = (0..4).filter_map(|_| view.scramble(rng));
            diffs.for_each(|placed| world.extractor.offer(placed));
            if rng.random() {
                world.extractor.release(lease);
            }
        }
        assert!(world.extractor.stats().chosen > 0);
    }
}

#[test]
fn a_tile_that_is_taken_back_is_leased_next_with_what_was_done_in_it() {
    for seed in 0..30 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(random_circuit(rng, 12, 11, 500));
        let mut leases = Vec::new();
        while world.extractor.is_on_first_lap() {
            leases.push(world.extractor.lease(100));
        }
        let (lease, lost) = leases.swap_remove(rng.random_range(0..leases.len()));
        for tile in leases.iter().map(|(_, tile)| tile).chain([&lost]) {
            let mut view = View::new(&tile.gates);
            (0..4)
                .filter_map(|_| view.step(rng))
                .for_each(|placed| world.offer(&placed));
        }
        world.extractor.take_back(lease);
        assert!(world.extractor.is_on_first_lap());
        let (_, again) = world.extractor.lease(100);
        assert!(!world.extractor.is_on_first_lap());

        let whole = world.extractor.snapshot();
        assert_faithful(&whole, &again);
        let held: HashSet<&GateId> = real_ids(&again).collect();
        let mut untouched = real_ids(&lost).filter(|id| whole.ids.contains(id));
        assert!(untouched.all(|id| held.contains(id)), "seed {seed}");
        let mut others = leases.iter().flat_map(|(_, tile)| real_ids(tile));
        assert!(others.all(|id| !held.contains(id)), "seed {seed}");
    }
}

#[test]
fn a_sample_is_faithful_and_takes_no_room() {
    for seed in 0..30 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(random_circuit(rng, 12, 11, 500));
        let (_, tile) = world.extractor.lease(200);
        let mut view = View::new(&tile.gates);
        (0..20)
            .filter_map(|_| view.step(rng))
            .for_each(|placed| world.offer(&placed));
        for _ in 0..10 {
            let sample = world.extractor.sample(100);
            assert_faithful(&world.extractor.snapshot(), &sample);
            assert!((100..104).contains(&real_ids(&sample).count()));
        }
        assert!(world.extractor.has_room(150) && world.extractor.is_on_first_lap());
    }
}

#[test]
fn every_gate_is_leased_once_before_any_twice_and_cuts_move() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for (wires, reach) in [(4, 3), (200, 1)] {
        let mut world = World::new(random_circuit(rng, wires, reach, 20_000));
        let mut held = VecDeque::new();
        let laps = [(); 2].map(|()| {
            let mut tile_of = HashMap::new();
            while tile_of.len() < world.root.ids.len() {
                let (lease, tile) = world.extractor.lease(400);
                real_ids(&tile).for_each(|&id| assert_eq!(tile_of.insert(id, lease), None));
                held.push_back(lease);
                if held.len() > 10 {
                    world.extractor.release(held.pop_front().unwrap());
                }
            }
            tile_of
        });
        let lanes = lanes(&world.root);
        let edges = || lanes.iter().flat_map(|lane| lane.windows(2));
        let is_cut =
            |lap: usize, edge: &[(GateId, _)]| laps[lap][&edge[0].0] != laps[lap][&edge[1].0];
        let cut = edges().filter(|edge| is_cut(0, edge)).count();
        let cut_twice = edges()
            .filter(|edge| is_cut(0, edge) && is_cut(1, edge))
            .count();
        // Tiles of neighbouring lines would cut over half the edges of the wide circuit.
        assert!(cut * 8 < edges().count(), "{cut} edges cut");
        assert!(cut_twice * 2 < cut, "{cut_twice} of {cut} edges cut twice");
    }
}

#[test]
fn laps_cover_a_graph_that_is_rewritten_many_times_over() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let mut world = World::new(random_circuit(rng, 12, 3, 600));
    let mut made = 0;
    for _ in 0..40 {
        let whole = world.extractor.snapshot();
        let mut view = View::new(&whole);
        for placed in (0..60).filter_map(|_| view.step(rng)) {
            made += placed.made().count();
            world.offer(&placed);
        }
        // Two laps reach every gate but for scraps, wherever the front stands.
        let whole = world.extractor.snapshot();
        let (mut unseen, mut leased) = (HashSet::<_>::from_iter(whole.ids.clone()), 0);
        while leased < 2 * whole.ids.len() {
            let (lease, tile) = world.extractor.lease(60);
            assert_faithful(&whole, &tile);
            leased += real_ids(&tile).inspect(|id| _ = unseen.remove(id)).count();
            world.extractor.release(lease);
        }
        assert!(
            unseen.len() * 20 < whole.ids.len(),
            "{} gates",
            unseen.len()
        );
    }
    assert!(made > 3 * world.root.ids.len(), "{made} gates made");
    world.select();
    world.assert_sound();
}

#[test]
fn tiles_of_an_even_circuit_are_convex() {
    let mut world = World::new(random_circuit(&mut SmallRng::seed_from_u64(2), 6, 5, 3_000));
    for _ in 0..100 {
        let (lease, tile) = world.extractor.lease(100);
        assert!(assert_faithful(&world.root, &tile));
        world.extractor.release(lease);
    }
}

#[test]
fn a_gate_and_its_distant_mirror_image_share_a_tile() {
    // A ripple down 300 qubits and back, with a spare qubit beside each that idles in between.
    let stage = |bit| {
        format!(
            "cx {0} {1}; h {0}; x {0}; cx {0} {2}; h {2}; x {2};",
            bit,
            bit + 301,
            bit + 1
        )
    };
    let mut ripple = circuit(&(0..300).map(|bit| stage(bit).repeat(2)).collect::<String>());
    let half = ripple.gates.len();
    ripple.gates.extend(ripple.gates.clone().into_iter().rev());
    let mut world = World::new(ripple);
    let (mut leased, mut mirrored) = (HashSet::new(), 0);
    while leased.len() < 2 * half {
        let (_, tile) = world.extractor.lease(120);
        assert_faithful(&world.root, &tile);
        let inside: HashSet<usize> = real_ids(&tile).map(|id| id.index as usize).collect();
        mirrored += inside
            .iter()
            .filter(|&index| inside.contains(&(2 * half - 1 - index)))
            .count();
        leased.extend(inside);
    }
    assert!(
        mirrored > half,
        "{mirrored} of {} gates met their image",
        2 * half
    );
}

#[test]
fn room_follows_the_gates_that_leases_still_hold() {
    let mut world = World::new(circuit(&"h 0;".repeat(1_000)));
    let mut tiles = Vec::new();
    while world.extractor.has_room(200) {
        tiles.push(world.extractor.lease(200).1.gates);
    }
    let free = 1_000 - tiles.iter().map(|tile| tile.ids.len()).sum::<usize>();
    for tile in &tiles {
        let mut view = View::new(tile);
        tile.ids
            .chunks_exact(2)
            .for_each(|pair| world.offer(&view.apply("h 0; h 0", "", pair[0])));
    }
    assert!(world.extractor.has_room(free / 2) && !world.extractor.has_room(free));
    assert_eq!(world.extractor.stats().shared_tiles, 0);
}

#[test]
fn a_small_circuit_is_shared_whole() {
    for text in ["", "h 0", "h 0; cx 0 1; x 1"] {
        let mut world = World::new(circuit(text));
        for _ in 0..3 {
            assert_eq!(lanes(&world.extractor.lease(3).1.gates), lanes(&world.root));
        }
    }
}
