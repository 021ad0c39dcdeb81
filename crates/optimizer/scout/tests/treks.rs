//! Every trek must keep each rotation's product, their order where it matters, and the last frame.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_scout::{
    Course, Instalments, Part, Periods, Permuting, Region, Scout, Stretch, Sweeps, Trek,
};

/// A Pauli product on up to 32 wires, two bits for each.
type Product = u64;

fn commute(one: Product, other: Product) -> bool {
    const LOW: u64 = 0x5555_5555_5555_5555;
    let exchanged = (other & LOW) << 1 | other >> 1 & LOW;
    (one & exchanged).count_ones().is_multiple_of(2)
}

/// The rotations in layers of those that could come first, and the products that each wire ends with.
fn meaning(parts: &[Part], wires: usize) -> (Vec<(usize, Product)>, Vec<[Product; 4]>) {
    let mut frames = Vec::from_iter((0..wires).map(|wire| [0, 1, 2, 3].map(|it| it << (2 * wire))));
    let mut rotations: Vec<(usize, Product)> = Vec::new();
    for &part in parts {
        match part {
            Part::Rotation(wire, axis) => {
                let product = frames[wire as usize][usize::from(axis)];
                let clashing = rotations.iter().filter(|it| !commute(it.1, product));
                rotations.push((clashing.map(|it| it.0 + 1).max().unwrap_or(0), product));
            }
            Part::Entangler(wires, axes) => {
                let ends = [0, 1].map(|side| (wires[side] as usize, usize::from(axes[side])));
                let kept = ends.map(|(wire, axis)| frames[wire][axis]);
                for ((wire, axis), factor) in ends.into_iter().zip([kept[1], kept[0]]) {
                    (1..4)
                        .filter(|&it| it != axis)
                        .for_each(|it| frames[wire][it] ^= factor);
                }
            }
        }
    }
    rotations.sort_unstable();
    frames.iter_mut().for_each(|frame| frame.sort_unstable());
    (rotations, frames)
}

fn region(wires: usize, parts: &[Part]) -> Region {
    Region {
        wires: vec![Stretch::default(); wires],
        parts: (0..).step_by(2).zip(parts.iter().copied()).collect(),
        neighbours: None,
    }
}

/// Its entanglers join wires that are at most `reach` apart.
fn random(wires: u32, reach: u32, count: usize, rng: &mut SmallRng) -> Vec<Part> {
    let (rotations, axes) = (rng.random_range(0.0..0.5), rng.random_range(2..=3));
    let part = |_| {
        let (wire, [a, b]) = (
            rng.random_range(1..wires),
            [(); 2].map(|()| rng.random_range(1..=axes)),
        );
        match rng.random_bool(rotations) {
            true => Part::Rotation(wire, a),
            false => Part::Entangler([wire, wire - rng.random_range(1..=reach.min(wire))], [a, b]),
        }
    };
    (0..count).map(part).collect()
}

fn cost(parts: &[Part]) -> usize {
    parts
        .iter()
        .filter(|part| matches!(part, Part::Entangler(..)))
        .count()
}

fn trek(region: &Region, course: Course, scout: &mut Scout) -> Vec<Part> {
    let mut trek = Trek::new(region, course);
    while !trek.is_over() {
        trek.advance(scout);
    }
    trek.finish()
}

fn course(seed: u64) -> Course {
    Course {
        steps: 30_000,
        heat: 0.03,
        opening_heat: 1.0,
        permuting: [Permuting::Undone, Permuting::Never][seed as usize & 1],
        is_plain: seed & 2 == 0,
    }
}

#[test]
fn random_regions_keep_their_meaning_and_lose_a_fifth() {
    let (mut scout, mut costs) = (Scout::new(1), [0; 2]);
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(2..9);
        let old = random(wires, wires, rng.random_range(0..100), &mut rng);
        let new = trek(&region(wires as usize, &old), course(seed), &mut scout);
        assert_eq!(meaning(&old, 9), meaning(&new, 9), "seed {seed}");
        costs = [costs[0] + cost(&old), costs[1] + cost(&new)];
    }
    assert!(5 * costs[1] < 4 * costs[0], "{costs:?}");
}

#[test]
fn a_trek_that_is_cut_short_still_undoes_its_permutation() {
    let old = random(6, 6, 200, &mut SmallRng::seed_from_u64(1));
    let (mut trek, mut scout) = (Trek::new(&region(6, &old), course(0)), Scout::new(2));
    (0..10).for_each(|_| _ = trek.advance(&mut scout));
    assert!(!trek.is_over());
    assert_eq!(meaning(&old, 6), meaning(&trek.finish(), 6));
}

#[test]
fn entanglers_join_only_neighbours() {
    let mut scout = Scout::new(3);
    for seed in 0..12 {
        let old = random(6, 1, 120, &mut SmallRng::seed_from_u64(seed));
        let line = (0..6_u32).map(|wire| vec![wire.wrapping_sub(1), wire + 1]);
        let region = Region {
            neighbours: Some(line.collect()),
            ..region(6, &old)
        };
        let new = trek(&region, course(seed), &mut scout);
        assert_eq!(meaning(&old, 6), meaning(&new, 6));
        assert!(cost(&new) < cost(&old));
        let is_far = |part: &Part| matches!(part, Part::Entangler([a, b], _) if a.abs_diff(*b) > 1);
        assert!(!new.iter().any(is_far), "seed {seed}");
    }
}

#[test]
fn a_stretch_that_ends_stays_before_one_that_begins() {
    let mut scout = Scout::new(4);
    for seed in 0..12 {
        // The wire 3 becomes the wire 4 halfway, as if a measurement stood there.
        let mut old = random(4, 3, 80, &mut SmallRng::seed_from_u64(seed));
        for part in &mut old[40..] {
            let (Part::Rotation(wire, _) | Part::Entangler([wire, _], _)) = part;
            *wire += u32::from(*wire == 3);
        }
        let mut region = region(5, &old);
        (region.wires[3].before, region.wires[4].after) = (Some(79), Some(79));
        let whole = trek(&region, course(seed), &mut scout);
        for new in melted(&region, seed, &mut scout).into_iter().chain([whole]) {
            assert_eq!(meaning(&old, 5), meaning(&new, 5));
            let on = |wire| move |part: &Part| matches!(part, Part::Entangler(wires, _) if wires.contains(&wire));
            assert!(
                new.iter().rposition(on(3)) < new.iter().position(on(4)),
                "seed {seed}"
            );
        }
    }
}

/// On a device whose wires are joined to those at most `reach` away.
fn on_band(region: Region, reach: u32) -> Region {
    let wires = region.wires.len() as u32;
    let near = |wire: u32| {
        Vec::from_iter((0..wires).filter(|it| (1..=reach).contains(&it.abs_diff(wire))))
    };
    Region {
        neighbours: Some((0..wires).map(near).collect()),
        ..region
    }
}

fn sweep(region: &Region, steps: u64, warmth: f32, seed: u64) -> Vec<Part> {
    let mut sweeps = Sweeps::new(region, steps, warmth, SmallRng::seed_from_u64(seed)).unwrap();
    let mut scout = Scout::new(seed);
    while !sweeps.is_over() {
        sweeps.advance_with(&mut scout);
    }
    sweeps.finish()
}

#[test]
fn sweeps_keep_the_meaning_and_the_coupling_at_any_heat() {
    let mut costs = [0; 2];
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (wires, reach) = (rng.random_range(2..33), rng.random_range(1..4));
        // One in ten has several slices.
        let count = if seed % 10 == 0 {
            7_000
        } else {
            rng.random_range(0..300)
        };
        let old = random(wires, reach, count, &mut rng);
        let region = on_band(region(wires as usize, &old), reach);
        let new = sweep(&region, 20_000 + 15 * count as u64, (seed % 4) as f32, seed);
        assert_eq!(meaning(&old, 32), meaning(&new, 32), "seed {seed}");
        let is_far = |it: &Part| matches!(it, Part::Entangler([a, b], _) if a.abs_diff(*b) > reach);
        assert!(!new.iter().any(is_far), "seed {seed}");
        costs = [costs[0] + cost(&old), costs[1] + cost(&new)];
    }
    assert!(5 * costs[1] < 4 * costs[0], "{costs:?}");
}

#[test]
fn a_sweep_finds_twins_that_swaps_have_carried_across_the_device() {
    let cnot = |a, b| Part::Entangler([a, b], [2, 1]);
    let swap = |a| [cnot(a, a + 1), cnot(a + 1, a), cnot(a, a + 1)];
    let shift = (0..18)
        .flat_map(|wire| [swap(wire + 1), swap(wire)])
        .flatten();
    let around = |middle: &[Part]| {
        let (first, last) = ([cnot(0, 1)], [cnot(18, 19)]);
        [&first[..], &Vec::from_iter(shift.clone()), middle, &last].concat()
    };
    // The second rotation does not commute with them.
    for (middle, gain) in [(Part::Rotation(18, 2), 2), (Part::Rotation(19, 2), 0)] {
        let old = around(&[middle]);
        let new = sweep(&on_band(region(20, &old), 1), 1, 0.0, 1);
        assert_eq!(meaning(&old, 20), meaning(&new, 20));
        assert_eq!(cost(&old).saturating_sub(cost(&new)), gain);
    }
}

#[test]
fn sweeps_keep_a_stretch_that_ends_before_one_that_begins() {
    for seed in 0..12 {
        // The wire 3 becomes the wire 4 halfway, as if a measurement stood there.
        let mut old = random(4, 1, 80, &mut SmallRng::seed_from_u64(seed));
        for part in &mut old[40..] {
            let (Part::Rotation(wire, _) | Part::Entangler([wire, _], _)) = part;
            *wire += u32::from(*wire == 3);
        }
        let mut region = region(5, &old);
        region.neighbours = Some(vec![vec![1], vec![0, 2], vec![1, 3, 4], vec![2], vec![2]]);
        (region.wires[3].before, region.wires[4].after) = (Some(79), Some(79));
        let new = sweep(&region, 20_000, 1.0, seed);
        assert_eq!(meaning(&old, 5), meaning(&new, 5));
        assert!(cost(&new) < cost(&old));
        let on = |wire| move |part: &Part| part.wires().contains(&wire);
        let (last, first) = (new.iter().rposition(on(3)), new.iter().position(on(4)));
        assert!(first.is_none() || last < first, "seed {seed}");
    }
}

/// So many steps of evolution on a random graph. Each has a layer of gadgets about each of the `axes`, and
/// then a rotation about the axis 1 on every wire.
fn evolution(wires: u32, axes: &[u8], periods: usize, rng: &mut SmallRng) -> Vec<Part> {
    let pairs = (0..wires).flat_map(|one| (0..one).map(move |other| [one, other]));
    let edges = Vec::from_iter(pairs.filter(|_| rng.random_bool(0.4)));
    let gadget = |axis: u8, wires: [u32; 2]| {
        let entangler = Part::Entangler(wires, [axis, axis % 2 + 1]);
        [entangler, Part::Rotation(wires[1], axis), entangler]
    };
    let layers = (axes.iter()).flat_map(|&axis| edges.iter().flat_map(move |&it| gadget(axis, it)));
    let period = Vec::from_iter(layers.chain((0..wires).map(|wire| Part::Rotation(wire, 1))));
    period.repeat(periods)
}

/// Two calls of QAOA on different graphs, with mixers about one axis. Each wire then has its axes renamed, and
/// some have that again between the calls.
fn calls(wires: u32, mixer_axis: u8, rng: &mut SmallRng) -> Vec<Part> {
    let mut parts = Vec::new();
    let mut turns = Vec::from_iter((0..wires).map(|_| rng.random_range(0..3)));
    for _ in 0..2 {
        let call = evolution(wires, &[2], 3, rng).into_iter();
        let call = call.map(|part| match part {
            Part::Rotation(wire, 1) => Part::Rotation(wire, mixer_axis),
            _ => part,
        });
        let port = |wire: u32, axis: u8| (wire, (axis + turns[wire as usize]) % 3 + 1);
        parts.extend(call.map(|part| part.renamed(port)));
        turns[..3].fill(1);
    }
    parts
}

#[test]
fn an_opening_leaves_fewer_entanglers_of_qaoa_however_its_mixers_are_written() {
    let mut scout = Scout::new(7);
    for mixer_axis in [1, 3] {
        let old = calls(20, mixer_axis, &mut SmallRng::seed_from_u64(1));
        let [without, new] = [0.0, 1.0].map(|opening_heat| {
            let course = Course {
                opening_heat,
                ..Course::new(250 * cost(&old) as u64, cost(&old))
            };
            trek(&region(20, &old), course, &mut scout)
        });
        assert_eq!(meaning(&old, 20), meaning(&new, 20));
        assert!(
            100 * cost(&new) < 96 * cost(&without),
            "{} against {}",
            cost(&new),
            cost(&without)
        );
    }
}

#[test]
fn qaoa_keeps_its_meaning_and_its_bounds_among_other_gates_and_when_cut_short() {
    let mut scout = Scout::new(8);
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut old = calls(9, [1, 3][seed as usize >> 2 & 1], &mut rng);
        let at = rng.random_range(..old.len());
        old.splice(at..at, random(9, 9, seed as usize / 2, &mut rng));
        // The wire 8 becomes the wire 9 at some time, as if a measurement stood there.
        let cut = rng.random_range(1..old.len());
        for part in &mut old[cut..] {
            *part = part.renamed(|wire, axis| (wire + u32::from(wire == 8), axis));
        }
        let (mut region, time) = (region(10, &old), Some(2 * cut as u64 - 1));
        (region.wires[8].before, region.wires[9].after) = (time, time);
        let mut trek = Trek::new(&region, course(seed));
        for _ in 0..[3, 100, usize::MAX][seed as usize % 3] {
            if trek.is_over() {
                break;
            }
            trek.advance(&mut scout);
        }
        let new = trek.finish();
        assert_eq!(meaning(&old, 10), meaning(&new, 10), "seed {seed}");
        let on = |wire| move |part: &Part| part.is_entangler() && part.wires().contains(&wire);
        let (last, first) = (new.iter().rposition(on(8)), new.iter().position(on(9)));
        assert!(first.is_none() || last < first, "seed {seed}");
    }
}

fn search_periods(wires: usize, old: &[Part], steps: u64) -> Option<Vec<Part>> {
    let (mut periods, mut scout) = (
        Periods::new(wires, old.to_vec(), None, steps)?,
        Scout::new(5),
    );
    loop {
        periods.advance(&mut scout);
        if let Some(new) = periods.result() {
            return Some(new);
        }
    }
}

#[test]
fn periods_keep_their_meaning_and_lose_a_seventh() {
    // With a mirror alone, of an even and an odd number; with a ring too; and with a ring alone.
    let kinds: [(&[u8], usize); 4] = [(&[2], 4), (&[2], 7), (&[2], 17), (&[2, 3], 9)];
    for (seed, (axes, periods)) in (0..).zip(kinds) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut old = evolution(10, axes, periods, &mut rng);
        // It ends with gates that do not repeat, in another frame than it began in.
        old.extend(random(10, 10, 8, &mut rng));
        let new = search_periods(10, &old, 300_000).expect("it repeats");
        assert_eq!(meaning(&old, 10), meaning(&new, 10), "seed {seed}");
        assert!(
            7 * cost(&new) < 6 * cost(&old),
            "{} of {}",
            cost(&new),
            cost(&old)
        );
    }
}

#[test]
fn an_instalment_does_what_its_old_gates_do_and_the_rest_completes_the_result() {
    let mut scout = Scout::new(6);
    for seed in 0..20 {
        let old = random(8, 8, 300, &mut SmallRng::seed_from_u64(seed));
        let result = trek(&region(8, &old), course(seed), &mut scout);
        for end in (50..300).step_by(50) {
            let (step, later) = Instalments::new(8, result.clone()).next(&old[..end]);
            assert_eq!(
                meaning(&old[..end], 8),
                meaning(&step.concat(), 8),
                "seed {seed}"
            );
            let whole = [&step[0], later.rest()].concat();
            assert_eq!(meaning(&old, 8), meaning(&whole, 8), "seed {seed}");
            assert_eq!(cost(&whole), cost(&result));
        }
    }
}

#[test]
fn periods_with_no_time_still_keep_their_meaning() {
    let old = evolution(10, &[2], 20, &mut SmallRng::seed_from_u64(1));
    let new = search_periods(10, &old, 0).expect("it repeats");
    assert_eq!(meaning(&old, 10), meaning(&new, 10));
}

#[test]
fn calls_on_different_graphs_have_no_periods() {
    let mut rng = SmallRng::seed_from_u64(3);
    let old = Vec::from_iter((0..4).flat_map(|_| evolution(12, &[2], 5, &mut rng)));
    assert!(Periods::new(12, old, None, 1_000).is_none());
}

#[test]
fn a_region_that_does_not_repeat_has_no_periods() {
    let old = random(12, 12, 600, &mut SmallRng::seed_from_u64(2));
    assert!(search_periods(12, &old, 1_000).is_none());
}

/// Its result if it is stopped while it is hot, sifted and not.
fn melted(region: &Region, seed: u64, scout: &mut Scout) -> [Vec<Part>; 2] {
    let mut trek = Trek::new(
        region,
        Course {
            heat: 0.2,
            ..course(seed)
        },
    );
    (0..=seed % 4).for_each(|_| _ = trek.advance(scout));
    let result = trek.finish();
    [regraft_scout::sifted(region, result.clone()), result]
}

#[test]
fn a_sifted_result_keeps_the_meaning_and_is_no_worse_than_either_circuit() {
    let (mut scout, mut better) = (Scout::new(1), 0);
    for seed in 0..200 {
        let old = random(30, 2, 400, &mut SmallRng::seed_from_u64(seed));
        let [kept, result] = melted(&region(30, &old), seed, &mut scout);
        assert_eq!(meaning(&old, 30), meaning(&kept, 30), "seed {seed}");
        let best = cost(&old).min(cost(&result));
        assert!(cost(&kept) <= best, "seed {seed}");
        better += usize::from(cost(&kept) < best);
    }
    assert!(better > 20, "{better}");
}
