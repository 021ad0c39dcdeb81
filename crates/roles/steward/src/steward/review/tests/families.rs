//! Random families of rivals, children and sequels, against an extractor that holds all at once.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const CX: [u32; 2] = [0, 1];
/// The gates of one family, which has two wires to itself.
const FAMILY_GATES: usize = 9;

/// Diffs on these `gates`, parents first. Each builds on any earlier outcome.
fn family(rng: &mut SmallRng, row: &Row, gates: &[GateId]) -> Vec<Placed> {
    // Each outcome is a list of unbroken runs of gates.
    let (mut outcomes, mut diffs) = (vec![vec![gates.to_vec()]], Vec::<Placed>::new());
    for _ in 0..rng.random_range(2..30) {
        let mut runs = outcomes.choose(rng).unwrap().clone();
        let mut run = runs.swap_remove(rng.random_range(0..runs.len()));
        let (rule, old, new) = *[(1, 2, 0), (2, 4, 0), (3, 3, 1), (3, 3, 1)]
            .choose(rng)
            .unwrap();
        let Some(last) = run.len().checked_sub(old) else {
            continue;
        };
        let at = rng.random_range(0..=last);
        let placed = row.place(rule, &run[at..][..old], &vec![CX; old], &vec![CX; new]);
        run.splice(at..at + old, placed.made().take(new));
        let rest = (new == 0).then(|| run.split_off(at));
        runs.extend([run].into_iter().chain(rest));
        outcomes.push(runs);
        if diffs.iter().all(|it| it.id != placed.id) {
            diffs.push(placed);
        }
    }
    diffs
}

/// A circuit and the diffs of so many `families` on it, shuffled together.
fn history(rng: &mut SmallRng, families: u32) -> (Row, Vec<Placed>) {
    let gates = (0..families).flat_map(|it| [[2 * it, 2 * it + 1]; FAMILY_GATES]);
    let row = Row::new(2 * families, &Vec::from_iter(gates));
    let mut timed = Vec::new();
    for gates in row.gates.chunks(FAMILY_GATES) {
        let mut time = 0;
        for placed in family(rng, &row, gates) {
            let longest_gap = *[10, 100, 1_000].choose(rng).unwrap();
            time += rng.random_range(1..longest_gap);
            timed.push((time, placed));
        }
    }
    timed.sort_by_key(|&(time, _)| time);
    (row, timed.into_iter().map(|(_, placed)| placed).collect())
}

fn cost_of_all_at_once(row: &Row, diffs: &[Placed]) -> Cost {
    let Origin {
        library,
        circuit,
        id,
        ..
    } = row.replica.origin().unwrap().clone();
    let mut whole = Extractor::of_root(library, &circuit, id, 0).with_pool_bytes(usize::MAX);
    for placed in diffs {
        whole.offer(placed.clone());
        whole.solve();
    }
    whole.cost()
}

/// One turn, with so many `bytes` for the recent diffs of each extractor.
fn cramped_turn(steward: &mut Steward, row: &mut Row, bytes: usize, now_ms: u64) {
    if let Some(news) = steward.reading(true).news(&mut row.replica).unwrap() {
        steward.absorb(news, now_ms);
    }
    steward.extraction = steward.extraction.take().map(|mut it| {
        it.extractor = it.extractor.with_pool_bytes(bytes);
        it
    });
    let begin = || Review::begin(&mut row.replica, 0).unwrap();
    steward.review = steward.review.take().or_else(begin).map(|mut it| {
        it.extractor = it.extractor.with_pool_bytes(bytes);
        it
    });
    work(steward, row, now_ms);
}

#[test]
fn what_a_steward_vouches_for_is_as_cheap_as_if_it_held_all_diffs_at_once() {
    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let families = *[1, 2, 5, 30].choose(rng).unwrap();
        let bytes = *[0, 1_500, 4_000, 20_000].choose(rng).unwrap();
        let (mut row, diffs) = history(rng, families);
        let (mut steward, mut now_ms, mut saved) = (Steward::new(0), 0, 0);
        cramped_turn(&mut steward, &mut row, bytes, now_ms);
        while saved < diffs.len() {
            let batch = &diffs[saved..diffs.len().min(saved + rng.random_range(1..12))];
            save(&mut row.replica, Batch::of_diffs(batch, |_| false));
            saved += batch.len();
            match rng.random_range(0..10) {
                0 => steward = Steward::new(now_ms),
                1 => steward.rest(),
                // A worker says that the search is about to end, so that a review keeps up.
                2 => _ = steward.lease(&LeaseAsk::default(), now_ms),
                _ => {}
            }
            let awaits_verdict = saved == diffs.len() || rng.random_ratio(1, 5);
            let is_vouched_for = (0..if awaits_verdict { 1_000 } else { 1 }).any(|_| {
                now_ms += 100;
                cramped_turn(&mut steward, &mut row, bytes, now_ms);
                steward.reviewed_diffs() == saved as u64
            });
            assert!(is_vouched_for || !awaits_verdict, "seed {seed}");
            if is_vouched_for {
                let expected = cost_of_all_at_once(&row, &diffs[..saved]);
                let cost = row.replica.best().unwrap().cost;
                assert!(cost <= expected, "seed {seed}: {cost:?} for {expected:?}");
            }
        }
    }
}

#[test]
fn a_flood_of_conflicts_is_solved_before_a_steward_vouches() {
    let (mut row, diffs) = history(&mut SmallRng::seed_from_u64(0), 6_000);
    for batch in diffs.chunks(1_000) {
        save(&mut row.replica, Batch::of_diffs(batch, |_| false));
    }
    let mut steward = Steward::new(0);
    let is_vouched_for = |turn: u64| {
        work(&mut steward, &mut row, 100 * turn);
        steward.reviewed_diffs() == diffs.len() as u64
    };
    assert!((0..1_000).any(is_vouched_for));
    let expected = cost_of_all_at_once(&row, &diffs);
    assert_eq!(row.replica.best().unwrap().cost, expected);
}
