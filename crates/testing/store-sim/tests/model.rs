//! The model check at its quick bounds, and the rules without which it fails.

use regraft_store_sim::model::Bounds;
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
    use regraft_store::planted::Bug;
    use regraft_store_sim::model::Action::{Acknowledge, Ask, Restart};
    use regraft_store_sim::model::Fate::Wiped;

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
    let checker = regraft_store_sim::model::Straggler::default().checker();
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
        let checker = regraft_store_sim::model::Straggler { bug: Some(bug) }.checker();
        let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures);
        (checker.spawn_dfs().join()).assert_any_discovery("it never catches up without the record");
    }
}

mod reseating {
    use regraft_store::Seat;
    use regraft_store_sim::model::Reseating;
    use regraft_store_sim::model::reseating::Action::{self, Acknowledge, CatchUp, Move};
    use stateright::{Checker, HasDiscoveries, Model};

    fn bounds(moves: u8, restarts: u8, impatient: bool) -> Reseating {
        let mut bounds = Reseating::default();
        (bounds.moves, bounds.restarts) = (moves, restarts);
        (bounds.quick, bounds.impatient) = (true, impatient);
        bounds
    }

    fn holds(bounds: Reseating) {
        let checker = bounds.checker().threads(4).spawn_dfs();
        checker.join().assert_properties();
    }

    fn finds(bounds: Reseating, property: &'static str) {
        let checker = (bounds.checker()).finish_when(HasDiscoveries::AnyOf([property].into()));
        let path = checker.spawn_dfs().join().assert_any_discovery(property);
        println!("{bounds:?}: {:?}", path.into_actions());
    }

    /// Whether `property` is true after those of `actions` that are possible. A search would take long.
    fn after(bounds: Reseating, actions: &[Action], property: &'static str) -> bool {
        let step = |state, action: &Action| {
            let mut possible = Vec::new();
            bounds.actions(&state, &mut possible);
            let action = possible.into_iter().find(|it| it == action);
            action
                .and_then(|it| bounds.next_state(&state, it))
                .unwrap_or(state)
        };
        let last = actions.iter().fold(bounds.init_states().remove(0), step);
        (bounds.property(property).condition)(&bounds, &last)
    }

    #[test]
    fn two_seats_may_move_at_any_moments() {
        holds(bounds(2, 0, false));
    }

    #[test]
    fn any_holder_may_go_back_to_an_old_disk_and_go_on_stale_while_a_seat_moves() {
        holds(bounds(1, 1, true));
    }

    #[test]
    fn replicas_carry_on_after_a_recovery_in_any_order() {
        let mut bounds = bounds(0, 1, true);
        bounds.recovers = true;
        holds(bounds);
    }

    #[test]
    fn a_stale_replica_must_stay_so_after_a_recovery() {
        use Action::{Follow, Recover, Restart};

        let restore = |at| Restart(at, regraft_store_sim::model::Fate::RolledBack, true);
        let actions = [
            Acknowledge(0, 0),
            Acknowledge(1, 0),
            Acknowledge(2, 0),
            restore(0),
            restore(1),
            CatchUp(0, vec![1, 3, 4]),
            Recover,
            Follow(0),
        ];
        let mut bounds = bounds(0, 2, true);
        bounds.recovers = true;
        assert!(after(bounds, &actions, Reseating::THREE_COPIES));
        bounds.promotes_stale = true;
        assert!(!after(bounds, &actions, Reseating::THREE_COPIES));
    }

    #[test]
    fn control_must_not_move_a_third_seat() {
        let mut bounds = bounds(3, 0, false);
        let moves = [0, 1, 2].map(|seat| Move(Seat(seat)));
        let actions = [moves, [0, 1, 2].map(|former| Acknowledge(former, 0))].concat();
        assert!(after(bounds, &actions, Reseating::ONE_COPY));
        bounds.moves_a_third = true;
        assert!(!after(bounds, &actions, Reseating::ONE_COPY));
    }

    #[test]
    fn a_new_holder_must_not_count_before_it_has_caught_up() {
        use Action::Answer;

        let mut bounds = bounds(2, 0, true);
        let actions = [
            Move(Seat(0)),
            Move(Seat(1)),
            CatchUp(5, vec![2, 3, 6]),
            Acknowledge(2, 5),
            Acknowledge(3, 5),
            Acknowledge(5, 5),
            Answer(0),
            Answer(1),
            Answer(4),
        ];
        assert!(after(bounds, &actions, Reseating::FRESH_READ));
        bounds.rushes_new_holders = true;
        assert!(!after(bounds, &actions, Reseating::FRESH_READ));
        finds(bounds, Reseating::THREE_COPIES);
    }

    #[cfg(debug_assertions)]
    #[test]
    fn a_former_holders_word_must_be_void() {
        let mut bounds = bounds(1, 0, false);
        bounds.bug = Some(regraft_store::planted::Bug::CountFormerHolders);
        finds(bounds, Reseating::THREE_COPIES);
        finds(bounds, Reseating::FRESH_READ);
    }

    #[cfg(debug_assertions)]
    #[test]
    fn going_on_stale_must_wait_for_control() {
        let restore = |at| Action::Restart(at, regraft_store_sim::model::Fate::RolledBack, false);
        let actions = [
            Move(Seat(0)),
            CatchUp(5, vec![1, 2, 3]),
            restore(1),
            restore(2),
            CatchUp(1, vec![0, 2, 4]),
            CatchUp(2, vec![0, 1, 4]),
            Acknowledge(0, 0),
            Acknowledge(1, 0),
            Acknowledge(2, 0),
        ];
        let mut bounds = bounds(1, 2, true);
        assert!(after(bounds, &actions, Reseating::THREE_COPIES));
        bounds.bug = Some(regraft_store::planted::Bug::SkipSeatConfirmation);
        assert!(!after(bounds, &actions, Reseating::THREE_COPIES));
    }

    #[cfg(debug_assertions)]
    #[test]
    fn catching_up_from_all_peers_must_wait_for_control() {
        let restore = |at| Action::Restart(at, regraft_store_sim::model::Fate::RolledBack, false);
        let actions = [
            Move(Seat(0)),
            CatchUp(5, vec![1, 2, 3]),
            Move(Seat(1)),
            CatchUp(6, vec![2, 3, 5]),
            restore(1),
            restore(2),
            restore(3),
            CatchUp(1, vec![0, 2, 3, 4]),
            CatchUp(2, vec![0, 1, 4]),
            Acknowledge(0, 0),
            Acknowledge(1, 0),
            Acknowledge(2, 0),
        ];
        let mut bounds = bounds(2, 3, false);
        assert!(after(bounds, &actions, Reseating::THREE_COPIES));
        bounds.bug = Some(regraft_store::planted::Bug::SkipSeatConfirmation);
        assert!(!after(bounds, &actions, Reseating::THREE_COPIES));
    }
}

mod volunteering {
    use regraft_store_sim::model::Volunteering;
    use regraft_store_sim::model::volunteering::Mistake;
    use stateright::{Checker, HasDiscoveries, Model};

    #[test]
    fn five_new_disks_always_catch_up_with_what_any_holder_has() {
        let checker = Volunteering::default()
            .checker()
            .threads(4)
            .spawn_dfs()
            .join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    #[test]
    fn each_rule_is_needed() {
        for (mistake, property) in [
            (Mistake::NoVolunteer, Volunteering::NO_DEAD_END),
            (Mistake::EmptyVolunteer, Volunteering::NOT_EMPTY),
            (Mistake::FormerIgnored, Volunteering::FRESH_READ),
            (Mistake::HeardUnsaved, Volunteering::FRESH_READ),
        ] {
            let checker = Volunteering {
                restarts: false,
                mistake: Some(mistake),
            }
            .checker();
            let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into()));
            checker.spawn_dfs().join().assert_any_discovery(property);
        }
    }
}

mod succession {
    use regraft_store_sim::model::Succession;
    use stateright::{Checker, Model};

    fn rules(survivors: usize) -> Succession {
        Succession {
            survivors,
            ..Succession::default()
        }
    }

    fn fails(rules: Succession) {
        rules
            .checker()
            .spawn_dfs()
            .join()
            .assert_any_discovery(Succession::FRESH_READ);
    }

    #[test]
    fn a_successor_is_fresh_only_with_all_that_was_saved() {
        for survivors in [1, 2] {
            let checker = rules(survivors).checker().threads(4).spawn_dfs().join();
            println!(
                "{survivors} survivors: {} states",
                checker.unique_state_count()
            );
            checker.assert_properties();
        }
    }

    #[test]
    fn every_former_holder_must_be_heard() {
        fails(Succession {
            ignored: 1,
            ..rules(2)
        });
    }

    #[test]
    fn every_survivor_must_be_copied() {
        fails(Succession {
            awaits_one: true,
            ..rules(2)
        });
    }
}
