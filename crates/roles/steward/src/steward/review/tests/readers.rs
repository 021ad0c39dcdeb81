//! Reviews for a reader, while other diffs keep coming.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::*;

const CX: [u32; 2] = [0, 1];

#[test]
fn a_reader_gets_a_review_though_diffs_come_in_every_turn_and_workers_search() {
    const OTHERS: usize = 400;
    for has_workers in [false, true] {
        let mut row = Row::new(2, &[CX; 4 + 4 * OTHERS]);
        row.apply(1, 1, &[CX; 2], &[]);
        work(&mut Steward::new(1), &mut row, 0);
        row.apply(2, 0, &[CX; 4], &[]);
        let (mut steward, mut wanted) = (Steward::new(2), u64::MAX);
        let ask = LeaseAsk {
            left_ms: 3_600_000,
            job_ms: 3_600_000,
            ..LeaseAsk::default()
        };
        let mut reads = 0;
        for other in 0..OTHERS {
            let now_ms = 10 * other as u64;
            // Each has a rival, so that the doubts never end.
            row.apply(1, 4 + 4 * other, &[CX; 2], &[]);
            row.apply(2, 4 + 4 * other, &[CX; 4], &[]);
            if other % 100 == 50 {
                assert!(steward.reviewed_diffs() < 2 * other as u64);
                wanted = row.replica.saved_diffs().into();
                steward.want_review(wanted, now_ms);
            }
            work(&mut steward, &mut row, now_ms);
            if has_workers {
                steward.lease(&ask, now_ms);
            }
            if steward.reviewed_diffs() >= wanted {
                let left = row.replica.best().unwrap().cost.two_qubit as u64;
                assert!(
                    left <= 4 + 4 * OTHERS as u64 - 2 * wanted,
                    "{left} are left"
                );
                (reads, wanted) = (reads + 1, u64::MAX);
            }
        }
        assert_eq!(reads, 4);
    }
}

#[test]
fn a_steward_vouches_for_a_long_run_of_rivals_only_with_their_least_cost() {
    for seed in 0..8 {
        let mut row = Row::new(2, &[CX; 1_000]);
        let mut places = Vec::from_iter(0..999);
        places.shuffle(&mut SmallRng::seed_from_u64(seed));
        let mut steward = Steward::new(1);
        for (turn, some) in (0..).zip(places.chunks(100)) {
            some.iter()
                .for_each(|&at| _ = row.apply(1, at, &[CX; 2], &[]));
            work(&mut steward, &mut row, turn);
            if turn == 5 && seed % 2 == 0 {
                steward = Steward::new(2);
            }
        }
        match seed % 3 {
            0 => steward.halt(),
            1 => steward.want_review(999, 10),
            _ => {}
        }
        let mut now_ms = 10;
        while steward.reviewed_diffs() < 999 {
            now_ms = steward.due_ms().unwrap().max(now_ms + 1);
            assert!(now_ms < 2 * QUIET_MS, "case {seed}");
            work(&mut steward, &mut row, now_ms);
        }
        assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO, "case {seed}");
    }
}
