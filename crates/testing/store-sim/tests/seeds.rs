//! The simulation keeps every promise, and notices when the store does not.

use rayon::prelude::*;
use regraft_store_sim::simulation::{Tally, simulate};

#[test]
fn four_hundred_seeds_keep_every_promise() {
    let run = |seed| simulate(seed, false).unwrap_or_else(|error| panic!("{error:#}"));
    let tallies: Vec<Tally> = (0..400).into_par_iter().map(run).collect();
    let mean = |count: fn(&Tally) -> u64| tallies.iter().map(count).sum::<u64>() / 400;
    // The runs must have had something to get wrong.
    assert!(mean(|run| run.diffs) >= 50 && mean(|run| run.selections) >= 5);
    assert!(mean(|run| run.resumed) >= 10);
    assert!(tallies.iter().filter(|run| run.stale_listings > 0).count() >= 20);
    assert!(mean(|run| run.lost_disks) >= 3 && mean(|run| run.stale_reads) >= 1);
    assert!(mean(|run| run.forgeries_refused) >= 3 && mean(|run| run.merge_results) >= 10);
}

#[test]
fn seeds_with_read_errors_and_lost_libraries_keep_every_promise() {
    let run = |seed| simulate(seed, false).unwrap_or_else(|error| panic!("{error:#}"));
    let diffs: u64 = (400..600).into_par_iter().map(|seed| run(seed).diffs).sum();
    assert!(diffs >= 200 * 50);
}

#[test]
fn seeds_whose_seats_move_keep_every_promise() {
    let run = |half: u64| simulate(2 * half, false).unwrap_or_else(|error| panic!("{error:#}"));
    let tallies: Vec<Tally> = (300..500).into_par_iter().map(run).collect();
    let mean = |count: fn(&Tally) -> u64| tallies.iter().map(count).sum::<u64>() / 200;
    assert!(mean(|run| run.moves) >= 2 && mean(|run| run.diffs) >= 50);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in (0..20).chain(600..610) {
        assert_eq!(
            simulate(seed, false).unwrap(),
            simulate(seed, false).unwrap()
        );
    }
}

#[cfg(debug_assertions)]
mod planted {
    use regraft_store::planted::{Bug, plant};

    fn is_caught(bug: Bug, broken: &str) {
        plant(Some(bug));
        let error = (0..400).find_map(|seed| super::simulate(seed, false).err());
        let error = format!("{:#}", error.expect("no seed caught the bug"));
        println!("{bug:?}: {error}");
        assert!(error.contains(broken), "{error}");
    }

    #[test]
    fn acknowledging_before_the_sync_is_caught() {
        is_caught(Bug::AcknowledgeBeforeSync, "promise 1");
    }

    #[test]
    fn saving_at_two_is_caught() {
        is_caught(Bug::SaveAtTwo, "promise 1");
    }

    #[test]
    fn skipping_catch_up_is_caught() {
        is_caught(Bug::SkipCatchUp, "promise 1");
    }

    #[test]
    fn trusting_four_of_five_is_caught() {
        is_caught(Bug::TrustFourOfFive, "promise 1");
    }

    #[test]
    fn counting_a_former_holder_is_caught() {
        plant(Some(Bug::CountFormerHolders));
        // Two holders of one seat also keep some runs from converging, which would show less.
        let seeds = (600..1_000).step_by(2);
        let mut errors = seeds.filter_map(|seed| super::simulate(seed, false).err());
        let error = errors.find(|error| format!("{error:#}").contains("promise 1"));
        println!("{:#}", error.expect("no seed lost a record"));
    }

    #[test]
    fn exposing_an_orphan_is_caught() {
        is_caught(Bug::ExposeOrphan, "promise 3");
    }

    #[test]
    fn skipping_the_cycle_check_is_caught() {
        is_caught(Bug::SkipCycleCheck, "promise 4");
    }
}
