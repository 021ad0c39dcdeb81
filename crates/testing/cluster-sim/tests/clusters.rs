//! A simulated cluster keeps every promise, and shows it when its code is wrong.

use std::time::Duration;

use regraft_cluster_sim::{Scenario, Tally, simulate, simulate_many};
use regraft_runtime::sync::Mutex;

/// How often each event must happen, so that the runs have had something to get wrong.
const LEAST_EVENTS: [(&str, u64); 16] = [
    ("diffs saved", 1_000),
    ("receipts", 200),
    ("records found on disks", 100),
    ("circuits of several rounds", 1),
    ("results carried", 1),
    ("results, final", 30),
    ("seats moved", 5),
    ("owners replaced", 3),
    ("jobs deleted", 2),
    ("takeovers", 5),
    ("faults: PowerLoss", 10),
    ("faults: RollBack", 1),
    ("faults: Wipe", 1),
    ("listings, fresh", 500),
    ("merge results", 1_000),
    ("reads of the best, fresh", 200),
];

#[test]
fn a_dozen_seeds_keep_every_promise() {
    let total = Mutex::new(Tally::new());
    // Any change to a node draws the events anew, so more seeds follow if some are too few.
    let has_enough = [0..12, 12..18, 18..30, 30..60].into_iter().any(|seeds| {
        simulate_many(seeds, |seed| {
            let outcome = simulate(&Scenario::of(seed)).unwrap();
            outcome.verdict.unwrap();
            for (event, times) in outcome.tally {
                *total.lock().entry(event).or_default() += times;
            }
        });
        (LEAST_EVENTS.iter()).all(|(event, least)| total.lock().get(*event) >= Some(least))
    });
    assert!(has_enough, "{:#?}", total.into_inner());
}

#[test]
fn disks_that_fail_at_the_moment_of_founding_leave_a_leader() {
    simulate_many(0..40, |seed| {
        let scenario = Scenario {
            storing_nodes: 5,
            faults: vec![regraft_cluster_sim::Fault::FailingDisk],
            stormy: Duration::from_secs(4),
            fault_gap: Duration::from_millis(300),
            longest_fault: Duration::from_secs(3),
            ..Scenario::of(seed)
        };
        simulate(&scenario).unwrap().verdict.unwrap();
    });
}

#[test]
fn a_cluster_is_founded_once_whatever_strikes_meanwhile() {
    use regraft_cluster_sim::Fault::*;

    let seeds = std::env::var("SEEDS").map_or(6, |it| it.parse().unwrap());
    simulate_many(0..seeds, |seed| {
        let mixed = vec![
            FailingDisk,
            StalledDisk,
            PowerLoss,
            Pause,
            Isolation,
            Partition,
        ];
        let (faults, gap_ms, longest_s) = match seed % 3 {
            0 => (vec![FailingDisk], 300, 3),
            1 => (mixed, 1_500, 15),
            _ => (mixed, 200, 1),
        };
        let scenario = Scenario {
            storing_nodes: if seed % 3 == 1 { 8 } else { 5 },
            jobs: 1,
            faults,
            stormy: Duration::from_secs(longest_s.max(4)),
            fault_gap: Duration::from_millis(gap_ms),
            longest_fault: Duration::from_secs(longest_s),
            ..Scenario::of(seed)
        };
        simulate(&scenario).unwrap().verdict.unwrap();
    });
}

#[test]
fn workers_that_come_and_go_break_no_promise_and_leave_no_trace() {
    let total = Mutex::new(Tally::new());
    simulate_many(0..4, |seed| {
        let scenario = Scenario {
            storing_nodes: 5,
            rented_workers: 3,
            faults: regraft_cluster_sim::Fault::OF_RENTING.into(),
            stormy: Duration::from_secs(20),
            fault_gap: Duration::from_secs(2),
            longest_fault: Duration::from_secs(3),
            ..Scenario::of(seed)
        };
        let outcome = simulate(&scenario).unwrap();
        outcome.verdict.unwrap();
        total.lock().extend(outcome.tally);
    });
    let total = total.into_inner();
    for event in ["workers gone with notice", "workers gone without notice"] {
        assert!(total.contains_key(event), "{total:#?}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use std::time::Duration;

    use regraft_cluster_sim::{Fault, Scenario, simulate};
    use regraft_store::planted::{Bug, plant};

    /// A scenario that has only these `faults`, each for up to `longest_s`.
    fn with_only(seed: u64, faults: &[Fault], longest_s: u64) -> Scenario {
        Scenario {
            faults: faults.to_vec(),
            longest_fault: Duration::from_secs(longest_s),
            fault_gap: Duration::from_secs(1 + longest_s / 50),
            longest_latency: Duration::from_millis(100),
            longest_sync: Duration::from_millis(80),
            rented_workers: 0,
            ..Scenario::of(seed)
        }
    }

    /// Runs seeds until one says what is `broken`.
    fn breaks(broken: &str, scenario: impl Fn(u64) -> Scenario) {
        let run = |seed| {
            let error = format!("{:#}", simulate(&scenario(seed)).unwrap().verdict.err()?);
            println!(
                "{}: {error}",
                std::thread::current().name().unwrap_or_default()
            );
            Some(error)
        };
        assert!((0..40).filter_map(run).any(|error| error.contains(broken)));
    }

    fn is_caught(bug: Bug, faults: &[Fault], longest_s: u64, broken: &str) {
        plant(Some(bug));
        breaks(broken, |seed| with_only(seed, faults, longest_s));
    }

    #[test]
    fn acknowledging_before_the_sync_is_caught() {
        is_caught(
            Bug::AcknowledgeBeforeSync,
            &[Fault::StalledDisk],
            8,
            "too few disks",
        );
    }

    #[test]
    fn saving_at_two_is_caught() {
        is_caught(Bug::SaveAtTwo, &[Fault::Partition], 8, "too few disks");
    }

    #[test]
    fn a_second_finish_that_wins_is_caught() {
        plant(Some(Bug::FinishAgain));
        breaks("control has gone back", |seed| Scenario {
            jobs: 3,
            stormy: Duration::from_secs(30),
            ..with_only(seed, &[Fault::LateCommands], 0)
        });
    }

    #[test]
    fn obeying_a_deposed_owner_is_caught() {
        is_caught(
            Bug::AcceptOldEpoch,
            &[Fault::LateCommands],
            0,
            "a deposed owner",
        );
    }

    #[test]
    fn a_deleted_job_that_comes_back_is_caught() {
        plant(Some(Bug::ReviveDeletedJob));
        breaks("is back", |seed| Scenario {
            jobs: 3,
            stormy: Duration::from_secs(5),
            ..with_only(seed, &[], 0)
        });
    }

    #[test]
    fn taking_a_former_holders_word_for_the_new_ones_is_caught() {
        plant(Some(Bug::InheritCatchUp));
        breaks("counts as caught up", |seed| Scenario {
            storing_nodes: 7,
            repair_after: Duration::from_secs(4),
            stormy: Duration::from_secs(30),
            fault_gap: Duration::from_secs(5),
            ..with_only(seed, &[Fault::Drain, Fault::Isolation], 15)
        });
    }

    #[test]
    fn a_repair_that_discards_a_last_copy_is_caught() {
        plant(Some(Bug::DiscardFormerLog));
        breaks("promise 1", |seed| Scenario {
            storing_nodes: 9,
            jobs: 0,
            repair_after: Duration::from_secs(4),
            stormy: Duration::from_secs(25),
            ..with_only(seed, &[Fault::Outage], 0)
        });
    }

    #[test]
    fn a_result_that_is_final_before_it_is_synced_is_caught() {
        is_caught(Bug::FinishBeforeSave, &[], 0, "promise 1: a result");
    }

    #[test]
    fn skipping_the_gate_is_caught() {
        use regraft_consensus::planted::{Bug, plant};

        plant(Some(Bug::SkipGate));
        breaks("it votes with an old disk", |seed| Scenario {
            stormy: Duration::from_secs(30),
            ..with_only(
                seed,
                &[Fault::RollBack, Fault::RollBack, Fault::Isolation],
                3,
            )
        });
    }

    #[test]
    fn skipping_catch_up_is_caught() {
        plant(Some(Bug::SkipCatchUp));
        breaks("promise 1", |seed| Scenario {
            storing_nodes: 5,
            jobs: 1,
            stormy: Duration::from_secs(30),
            ..with_only(seed, &[Fault::RollBack], 1)
        });
    }

    #[test]
    fn exposing_an_orphan_is_caught() {
        is_caught(Bug::ExposeOrphan, &[], 0, "promise 3");
    }

    #[test]
    fn reading_from_one_replica_is_caught() {
        plant(Some(Bug::TrustOneReplica));
        breaks("promise 4", |seed| Scenario {
            storing_nodes: 5,
            stormy: Duration::from_secs(20),
            ..with_only(seed, &[Fault::StalledDisk], 4)
        });
    }

    #[test]
    fn a_worker_that_idles_when_cut_off_is_caught() {
        plant(Some(Bug::IdleWithoutLease));
        breaks("promise 5", |seed| Scenario {
            storing_nodes: 9,
            jobs: 1,
            stormy: Duration::from_secs(50),
            ..with_only(seed, &[Fault::Isolation], 200)
        });
    }

    #[test]
    fn a_steward_that_drops_its_selections_is_caught() {
        // No result is final before its diffs are weighed, so the job waits.
        is_caught(Bug::DropSelections, &[], 0, r#""job0": "its end""#);
    }

    #[test]
    fn a_host_that_keeps_deleted_groups_is_caught() {
        is_caught(Bug::KeepDeletedGroups, &[], 0, "still has the deleted");
    }
}
