//! Reviews of huge diffs, such as the laps of a routed circuit.

use super::*;

impl Row {
    /// Saves one diff that cancels so many `pairs`, from the gate `at` on.
    fn cancel_at_once(&mut self, at: usize, pairs: usize) {
        let [old, new] =
            [2 * pairs, 0].map(|gates| circuit(&self.library, 2, &vec![[0, 1]; gates]));
        let step = |pair| Step {
            rule: RuleIx(1),
            anchor: 2 * pair as u32,
        };
        let rewrite = Rewrite::new(old, new, (0..pairs).map(step).collect()).unwrap();
        let huge = Placed::new(
            rewrite.into(),
            self.gates[at..][..2 * pairs].into(),
            Vec::new(),
        );
        save(&mut self.replica, Batch::of_diffs([&huge], |_| false));
    }
}

/// Each component of the rivals holds the huge diff, and takes a turn's work. So most still wait after the review.
#[test]
fn one_review_is_enough_though_the_rivals_of_a_huge_diff_still_wait_to_be_solved() {
    const PAIRS: usize = 30_000;
    const RIVALS: usize = 2_000;
    let gates = vec![[0, 1]; 2 + 2 * PAIRS];
    let mut row = Row::new(2, &gates);
    row.apply(1, 0, &gates[..2], &[]);
    work(&mut Steward::new(1), &mut row, 0);

    row.cancel_at_once(2, PAIRS);
    (1..=RIVALS).for_each(|pair| _ = row.apply(1, 2 * pair, &gates[..2], &[]));

    let mut successor = Steward::new(2);
    work(&mut successor, &mut row, 0);
    assert_eq!(successor.reviewed_diffs(), 0);
    for turn in 2..10 {
        work(&mut successor, &mut row, turn * QUIET_MS);
        assert_eq!(successor.reviewed_diffs(), 2 + RIVALS as u64, "turn {turn}");
    }
}

#[test]
fn a_review_of_a_few_huge_diffs_takes_short_turns_and_is_ready_for_an_interruption() {
    const PAIRS: usize = 5_000;
    const DIFFS: usize = 400;
    let mut row = Row::new(2, &vec![[0, 1]; 2 * PAIRS + DIFFS]);
    row.cancel_at_once(0, PAIRS);
    work(&mut Steward::new(1), &mut row, 0);
    (1..DIFFS).for_each(|at| row.cancel_at_once(at, PAIRS));
    let (mut successor, mut read) = (Steward::new(2), 0);
    let ask = LeaseAsk {
        left_ms: 3_600_000,
        job_ms: 3_600_000,
        ..LeaseAsk::default()
    };
    for now_ms in 0..50 {
        work(&mut successor, &mut row, now_ms);
        successor.lease(&ask, now_ms);
        let before = std::mem::replace(
            &mut read,
            successor.review.as_ref().map_or(0, |it| it.ids.len()),
        );
        assert!(
            read - before < DIFFS / 4,
            "one turn read from {before} to {read}"
        );
    }
    assert_eq!(read, DIFFS, "the review has not kept up");
    successor.halt();
    work(&mut successor, &mut row, 50);
    assert_eq!(successor.reviewed_diffs(), DIFFS as u64);
}
