//! The model check at its quick bounds, and the rules without which it fails.

use regraft_sim::model::Bounds;
use stateright::{Checker, Model};

const TWO_DISKS_LOST: Bounds = Bounds {
    restarts: 2,
    blackout: false,
    late_statuses: 0,
    quick: true,
    impatient: false,
    no_read: false,
    #[cfg(debug_assertions)]
    bug: None,
};

#[test]
fn two_disks_may_be_lost_at_any_moments() {
    TWO_DISKS_LOST
        .checker()
        .threads(4)
        .spawn_dfs()
        .join()
        .assert_properties();
}

#[test]
fn all_five_may_restart_with_two_disks_lost() {
    let bounds = Bounds {
        restarts: 0,
        blackout: true,
        ..TWO_DISKS_LOST
    };
    bounds
        .checker()
        .threads(4)
        .spawn_dfs()
        .join()
        .assert_properties();
}

#[test]
fn four_may_go_on_without_the_fifth() {
    let bounds = Bounds {
        impatient: true,
        ..TWO_DISKS_LOST
    };
    let checker = bounds.checker().threads(4).spawn_dfs();
    checker.join().assert_properties();
}

#[cfg(debug_assertions)]
#[test]
fn each_rule_is_needed() {
    use regraft_store::planted::Bug;

    for bug in [
        Bug::SaveAtTwo,
        Bug::SkipCatchUp,
        Bug::KeepOldAcknowledgements,
        Bug::CopyFromAnyThree,
        Bug::TrustFourOfFive,
    ] {
        let checker = Bounds {
            bug: Some(bug),
            impatient: bug == Bug::TrustFourOfFive,
            ..TWO_DISKS_LOST
        }
        .checker();
        let checker = checker
            .finish_when(stateright::HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let path = checker
            .assert_any_discovery("a saved record is on three disks, less those that are lost");
        println!("{bug:?}: {:?}", path.into_actions());
    }
}

/// The full search that finds this takes an hour.
#[cfg(debug_assertions)]
#[test]
fn a_record_cannot_slip_past_a_replica_that_copies_from_all() {
    use regraft_sim::model::Action::{Acknowledge, Ask, Restart};
    use regraft_sim::model::Fate::Wiped;
    use regraft_store::planted::Bug;

    let keeps_three_copies = |bug| {
        let bounds = Bounds {
            restarts: 3,
            bug,
            ..Bounds::default()
        };
        let saved = [1, 2, 3].map(Acknowledge);
        let lost = [1, 2].map(|seat| Restart(seat, Wiped));
        let asked =
            [(1, 4), (1, 2), (1, 4), (1, 0), (2, 4), (2, 3), (2, 0)].map(|(a, b)| Ask(a, b));
        let actions = [&saved[..], &lost, &asked, &[Restart(3, Wiped), Ask(1, 3)]].concat();
        let step = |state, action| bounds.next_state(&state, action).unwrap_or(state);
        let last = actions
            .into_iter()
            .fold(bounds.init_states().remove(0), step);
        (bounds.properties()[0].condition)(&bounds, &last)
    };
    assert!(keeps_three_copies(None));
    assert!(!keeps_three_copies(Some(Bug::MixCopiesOfAnyAge)));
}

#[test]
fn all_five_may_restart_and_go_on_stale_in_any_order() {
    let checker = regraft_sim::model::Straggler::default().checker();
    checker.threads(4).spawn_dfs().join().assert_properties();
}

#[cfg(debug_assertions)]
#[test]
fn following_one_replica_through_a_blackout_finds_the_bugs_in_catching_up() {
    use regraft_store::planted::Bug;

    for bug in [
        Bug::SkipCatchUp,
        Bug::CopyFromAnyThree,
        Bug::TrustFourOfFive,
    ] {
        let checker = regraft_sim::model::Straggler { bug: Some(bug) }.checker();
        let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures);
        (checker.spawn_dfs().join()).assert_any_discovery("it never catches up without the record");
    }
}
