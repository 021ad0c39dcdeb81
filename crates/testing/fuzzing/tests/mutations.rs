//! Every target, on its seeds and on seeded changes to them.

use std::panic::catch_unwind;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use regraft_fuzzing::{TARGETS, Target};

fn rounds(target: &Target) -> u64 {
    match target.name {
        // These run a whole node or job for each input.
        "rewrites" => 200,
        _ => 3_000,
    }
}

fn mutate(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let mut span = || {
        let start = rng.random_range(0..bytes.len());
        start..bytes.len().min(start + rng.random_range(1..12))
    };
    let (here, there) = (span(), span());
    match rng.random_range(0..8) {
        0 => bytes[here.start] ^= 1 << rng.random_range(0..8),
        1 => bytes[here.start] = rng.random(),
        2 => bytes[here.start] = bytes[here.start].wrapping_add(1),
        3 => bytes[here.start] = bytes[there.start],
        4 => bytes[here].fill(0xff),
        5 => drop(bytes.splice(here.start..here.start, bytes[there].to_vec())),
        6 => drop(bytes.splice(here, bytes[there].to_vec())),
        _ => drop(bytes.drain(here.start.max(1)..here.end)),
    }
}

fn exercise(target: &Target) {
    let (name, seeds) = (target.name, (target.seeds)());
    assert!(
        seeds.iter().all(|seed| (target.run)(seed)),
        "{name} refuses a seed"
    );
    let (rounds, mut accepted) = (rounds(target), 0);
    for round in 0..rounds {
        let rng = &mut StdRng::seed_from_u64(round);
        let mut bytes = seeds.choose(rng).unwrap().clone();
        (0..rng.random_range(1..4)).for_each(|_| mutate(&mut bytes, rng));
        let outcome = catch_unwind(|| (target.run)(&bytes));
        accepted += u64::from(
            outcome.unwrap_or_else(|_| panic!("{name} fails on b\"{}\"", bytes.escape_ascii())),
        );
    }
    assert!(
        0 < accepted && accepted < rounds,
        "{name} accepts {accepted} of {rounds}"
    );
}

#[test]
fn no_change_to_a_seed_breaks_a_target() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            scope.spawn(|| exercise(target));
        }
    });
}
