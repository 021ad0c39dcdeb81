//! The reviews of one node's circuits.

use super::*;
use crate::line::Line;

/// A halted steward that has taken over, and owes a review of several turns.
fn deep_in_debt(line: &Line) -> (Steward, Row) {
    const PAIRS: usize = 2 * DIFFS_A_TURN as usize;
    let mut row = Row::new(2, &vec![[0, 1]; 4 + 2 * PAIRS]);
    row.apply(1, 0, &[[0, 1]; 2], &[]);
    (0..PAIRS).for_each(|pair| _ = row.apply(1, 4 + 2 * pair, &[[0, 1]; 2], &[]));
    let mut first = Steward::new(1);
    (0..100).for_each(|now_ms| work(&mut first, &mut row, now_ms));
    row.apply(2, 0, &[[0, 1]; 4], &[]);
    let mut successor = Steward::new(2);
    successor.stand_in(line, 0);
    (0..100).for_each(|now_ms| work(&mut successor, &mut row, now_ms));
    successor.halt();
    (successor, row)
}

#[test]
fn a_node_finishes_the_long_reviews_that_it_has_begun_before_it_begins_more() {
    let line = Line::new(2);
    let mut stewards = Vec::from_iter((0..5).map(|_| deep_in_debt(&line)));
    let mut most_at_once = 0;
    for now_ms in 100..1_000 {
        for (steward, row) in &mut stewards {
            if steward.due_ms().is_some_and(|it| it <= now_ms) {
                work(steward, row, now_ms);
            }
        }
        let open = stewards.iter().filter(|it| it.0.review.is_some());
        most_at_once = most_at_once.max(open.count());
    }
    assert_eq!(most_at_once, 2);
    for (steward, row) in &stewards {
        assert_eq!(
            steward.reviewed_diffs(),
            u64::from(row.replica.saved_diffs())
        );
        assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO);
    }
}
