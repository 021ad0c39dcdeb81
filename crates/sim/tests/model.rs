//! The model check at its quick bounds, and the rules without which it fails.

use regraft_sim::model::Bounds;
use stateright::{Checker, Model};

const TWO_DISKS_LOST: Bounds = Bounds {
    restarts: 2,
    blackout: false,
    late_statuses: 0,
    quick: true,
    impatient: false,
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
