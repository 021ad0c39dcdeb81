//! A review is not owed again for the diffs that it has weighed.

use super::*;

/// Each component of the rivals holds the huge diff, and takes a turn's work. So most are solved after the review.
#[test]
fn one_review_is_enough_though_the_rivals_of_a_huge_diff_are_still_being_solved() {
    const PAIRS: usize = 30_000;
    const RIVALS: usize = 2_000;
    let gates = vec![[0, 1]; 2 + 2 * PAIRS];
    let mut row = Row::new(2, &gates);
    row.apply(1, 0, &gates[..2], &[]);
    work(&mut Steward::new(1), &mut row, 0);

    let [old, new] = [&gates[2..], &[]].map(|gates| circuit(&row.library, 2, gates));
    let step = |pair| Step {
        rule: RuleIx(1),
        anchor: 2 * pair as u32,
    };
    let rewrite = Rewrite::new(old, new, (0..PAIRS).map(step).collect()).unwrap();
    let huge = Placed::new(rewrite.into(), row.gates[2..].into(), Vec::new());
    save(&mut row.replica, Batch::of_diffs([&huge], |_| false));
    (1..=RIVALS).for_each(|pair| _ = row.apply(1, 2 * pair, &gates[..2], &[]));

    let mut successor = Steward::new(2);
    work(&mut successor, &mut row, 0);
    assert_eq!(successor.reviewed_diffs(), 0);
    for turn in 2..10 {
        work(&mut successor, &mut row, turn * QUIET_MS);
        assert_eq!(successor.reviewed_diffs(), 2 + RIVALS as u64, "turn {turn}");
    }
}
