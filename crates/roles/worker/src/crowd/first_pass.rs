//! A first pass has large tiles, whatever becomes of its steward and its worker.

use super::*;

/// The first passes that begin after the steward has died at `at_ms`, if the first worker dies at `first_dies_ms`.
fn later_passes(at_ms: u64, first_dies_ms: u64) -> Vec<usize> {
    let scenario = Scenario {
        first_dies_ms,
        ..with_faults(&[(at_ms, 0, Health::Dead)])
    };
    let outcome = simulate(0, &scenario);
    assert_eq!(outcome.takeovers, 1);
    assert_eq!(outcome.first_passes[0].1, GATES, "{outcome:?}");
    let later = outcome.first_passes.into_iter().skip(1);
    later.map(|(_, gates)| gates).collect()
}

#[test]
fn a_first_pass_that_is_lost_halfway_with_its_steward_is_begun_again_on_large_tiles() {
    for at_ms in [300, 600] {
        let passes = later_passes(at_ms, at_ms);
        assert!(passes.iter().any(|&it| it > GATES / 2), "{passes:?}");
    }
}

#[test]
fn a_successor_repeats_no_first_pass_that_is_under_way_or_over() {
    for at_ms in [300, 5_000] {
        let passes = later_passes(at_ms, u64::MAX);
        assert!(passes.is_empty(), "{passes:?}");
    }
}
