//! A diff that a cycle keeps out, and that the extractor no longer has when another breaks the cycle.

use super::*;

/// Two gates that lead from wire 1 to wire 2 until they cancel, and two until they change places.
const PATHS: [[[u32; 2]; 2]; 2] = [[[1, 2]; 2], [[3, 1], [3, 2]]];
const ODD: [[u32; 2]; 5] = [[0, 2]; 5];

fn row_with(path: [[u32; 2]; 2]) -> Row {
    Row::new(4, &[&[[0, 1]][..], &path, &ODD].concat())
}

/// Saves a diff that removes four gates, and leads from wire 2 back to wire 1.
fn close_cycle(row: &mut Row) {
    let (gates, before) = (
        [&row.gates[..1], &row.gates[3..]].concat(),
        [&[[0, 1]][..], &ODD].concat(),
    );
    let placed = row.place(4, &gates, &before, &[[0, 2], [0, 1]]);
    save(&mut row.replica, Batch::of_diffs([&placed], |_| false));
}

/// Saves a diff that breaks `path`, and returns how many gates all diffs together leave.
fn break_cycle(row: &mut Row, path: [[u32; 2]; 2]) -> i64 {
    if path[0] == path[1] {
        row.apply(1, 1, &[[0, 1]; 2], &[]);
        return 2;
    }
    row.swap(1);
    4
}

/// The two-qubit gates of the best, once `steward` vouches for all diffs.
fn vouched(steward: &mut Steward, row: &mut Row, now_ms: &mut u64) -> i64 {
    let is_vouched_for = (0..100).any(|_| {
        *now_ms += 100;
        work(steward, row, *now_ms);
        steward.reviewed_diffs() == u64::from(row.replica.saved_diffs())
    });
    assert!(is_vouched_for);
    (row.replica.best()).map_or(row.gates.len() as i64, |best| best.cost.two_qubit)
}

#[test]
fn a_diff_that_a_cycle_kept_out_before_a_rest_is_chosen_when_it_fits() {
    for path in PATHS {
        let (row, steward, now_ms) = (&mut row_with(path), &mut Steward::new(1), &mut 0);
        close_cycle(row);
        assert_eq!(vouched(steward, row, now_ms), 8);
        *now_ms += IDLE_MS;
        work(steward, row, *now_ms);
        assert!(!steward.is_working());

        // A worker's request wakes it, and that alone calls for no review.
        let news = steward.reading(true).news(&mut row.replica).unwrap();
        steward.absorb(news.unwrap(), *now_ms);
        assert_eq!(steward.reviewed_diffs(), 1);
        let left = break_cycle(row, path);
        assert_eq!(vouched(steward, row, now_ms), left, "{path:?}");
    }
}

#[test]
fn a_diff_that_a_cycle_kept_out_of_a_review_is_chosen_when_it_fits() {
    for path in PATHS {
        let (row, now_ms) = (&mut row_with(path), &mut 0);
        row.apply(1, 3, &[[0, 1]; 2], &[]);
        assert_eq!(vouched(&mut Steward::new(1), row, now_ms), 6);
        close_cycle(row);
        let successor = &mut Steward::new(2);
        assert_eq!(vouched(successor, row, now_ms), 6);
        let left = break_cycle(row, path);
        assert_eq!(vouched(successor, row, now_ms), left, "{path:?}");
    }
}

#[test]
fn a_diff_that_a_cycle_kept_out_until_it_was_forgotten_is_chosen_when_it_fits() {
    for path in PATHS {
        let (row, steward, now_ms) = (&mut row_with(path), &mut Steward::new(1), &mut 0);
        let news = steward.reading(true).news(&mut row.replica).unwrap();
        steward.absorb(news.unwrap(), *now_ms);
        steward.extraction = steward.extraction.take().map(|mut it| {
            it.extractor = it.extractor.with_pool_bytes(0);
            it
        });
        close_cycle(row);
        assert_eq!(vouched(steward, row, now_ms), 8);
        let left = break_cycle(row, path);
        assert_eq!(vouched(steward, row, now_ms), left, "{path:?}");
    }
}
