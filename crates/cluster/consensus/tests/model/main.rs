//! The gate and the tally, model-checked, and the rules without which the check fails.
//!
//! `cargo test -p regraft-consensus --test model -- --ignored --nocapture` runs the wide bounds.

mod bounds;
mod cluster;
mod symmetry;

use std::mem::discriminant;

use rand::prelude::*;
use rayon::prelude::*;
use regraft_consensus::NodeId;
use regraft_consensus::planted::Bug;
use stateright::{Checker, Model};

use bounds::Action::{Call, ChangeMembers, Probe, Restart, Stand, Survey, Write};
use bounds::{Bounds, Fate, Grain, SAFETY};

/// One of five restarts, and may leave out any other.
const ONE_OF_FIVE: Bounds = Bounds {
    voters: &[&[0, 1, 2, 3, 4]],
    restarts: &[1],
    fates: &[],
    lost_disks: 2,
    down: &[],
    candidates: &[2],
    elections: 1,
    writes: 1,
    late_answers: 0,
    grain: Grain::Gate,
    opening: &[],
    bug: None,
};
const TWO_OF_FIVE: Bounds = Bounds {
    restarts: &[1, 2],
    ..ONE_OF_FIVE
};
/// Two that have acknowledged an entry lose it, and one of them has passed without the leader.
const TWO_OF_SEVEN: Bounds = Bounds {
    voters: &[&[0, 1, 2, 3, 4, 5, 6]],
    opening: &[
        Write(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Call(NodeId(0), NodeId(2)),
        Restart(NodeId(1), Fate::RolledBack),
        Restart(NodeId(2), Fate::RolledBack),
        Survey(NodeId(1), 0b1111100),
    ],
    candidates: &[3],
    ..TWO_OF_FIVE
};
/// A third disk is lost as soon as one of two has caught up.
const THREE_IN_TURN: Bounds = Bounds {
    voters: &[&[0, 1, 2, 3]],
    restarts: &[1, 2, 0],
    candidates: &[3],
    ..ONE_OF_FIVE
};
/// Two of three voters are replaced, and the third restarts.
const CHANGE: Bounds = Bounds {
    voters: &[&[0, 1, 2], &[1, 3, 4]],
    lost_disks: 1,
    candidates: &[1],
    writes: 0,
    ..ONE_OF_FIVE
};
/// A cluster grows from one voter, and a newcomer restarts twice.
const GROWTH: Bounds = Bounds {
    voters: &[&[0], &[0, 1, 2, 3, 4]],
    restarts: &[1, 1],
    candidates: &[1],
    ..ONE_OF_FIVE
};

/// Node 1 has heard 2 while that lacked a committed entry. Then 2 gets it from 0, which loses it.
const SLIP: Bounds = Bounds {
    grain: Grain::Probe,
    candidates: &[2, 3],
    opening: &[
        Write(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Call(NodeId(0), NodeId(2)),
        Restart(NodeId(1), Fate::RolledBack),
        Restart(NodeId(2), Fate::RolledBack),
        Survey(NodeId(1), 0b1101),
        Probe(NodeId(1), NodeId(2)),
        Survey(NodeId(2), 0b1011),
        Survey(NodeId(2), 0b1011),
        Survey(NodeId(2), 0b1011),
        Restart(NodeId(0), Fate::RolledBack),
    ],
    ..THREE_IN_TURN
};

/// The leader still counts node 1's acknowledgement, and only 2, 3 and 4 know that it is void.
const WITNESS_WIPED: Bounds = Bounds {
    candidates: &[3],
    opening: &[
        Write(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Restart(NodeId(1), Fate::Wiped),
        Survey(NodeId(1), 0b11100),
    ],
    ..TWO_OF_FIVE
};
/// A new voter is elected in the middle of the change, so the old ones may never hear of its end.
const NEWCOMER_LEADS: Bounds = Bounds {
    candidates: &[1, 3],
    elections: 2,
    opening: &[
        ChangeMembers(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        ChangeMembers(NodeId(0)),
        Call(NodeId(0), NodeId(3)),
        Stand(NodeId(3), true),
        Call(NodeId(3), NodeId(0)),
        Call(NodeId(3), NodeId(1)),
    ],
    ..CHANGE
};
/// Node 1 last started when node 0 was the only voter, so no other knows of that start.
const GROWN: Bounds = Bounds {
    opening: &[
        Restart(NodeId(1), Fate::Wiped),
        Survey(NodeId(1), 0b1),
        ChangeMembers(NodeId(0)),
        ChangeMembers(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Call(NodeId(0), NodeId(2)),
        ChangeMembers(NodeId(0)),
    ],
    ..GROWTH
};

const MOVED: &[Fate] = &[Fate::Copied, Fate::Replaced];
const BACK: &[Fate] = &[Fate::Returned];
const KILLED: &[Fate] = &[Fate::Marked];
const LOST: &[Fate] = &[Fate::Wiped, Fate::RolledBack];

/// One process restarts, and another voter loses its disk.
const MARKED: Bounds = Bounds {
    fates: &[KILLED, LOST],
    ..TWO_OF_FIVE
};
/// Node 1 runs on another machine, and comes back to a disk that still matches its mark.
const THERE_AND_BACK: Bounds = Bounds {
    restarts: &[1, 1],
    fates: &[&[Fate::Copied], BACK],
    candidates: &[1],
    ..ONE_OF_FIVE
};
/// The same among four, where the only voter that it hears of those that knew has lost its disk.
const BACK_AMONG_FOUR: Bounds = Bounds {
    voters: &[&[0, 1, 2, 3]],
    restarts: &[1, 1, 2],
    fates: &[&[Fate::Copied], BACK, LOST],
    ..THERE_AND_BACK
};
/// It comes back to voters that were not told that it had gone.
const BACK_TO_NEW_VOTERS: Bounds = Bounds {
    fates: &[&[], BACK],
    opening: &[
        Restart(NodeId(1), Fate::Copied),
        Survey(NodeId(1), 0b1),
        ChangeMembers(NodeId(0)),
        ChangeMembers(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Call(NodeId(0), NodeId(2)),
        ChangeMembers(NodeId(0)),
    ],
    ..GROWTH
};

/// Nodes 0, 1 and 2 confirm an entry. Then all five restart at once, the first two with one fate and the rest with another.
macro_rules! all_restart {
    ($first:expr, $rest:expr) => {
        Bounds {
            restarts: &[0, 1, 2, 3, 4],
            candidates: &[3],
            opening: &[
                Write(NodeId(0)),
                Call(NodeId(0), NodeId(1)),
                Call(NodeId(0), NodeId(2)),
                Restart(NodeId(0), $first),
                Restart(NodeId(1), $first),
                Restart(NodeId(2), $rest),
                Restart(NodeId(3), $rest),
                Restart(NodeId(4), $rest),
            ],
            ..ONE_OF_FIVE
        }
    };
}
/// A blackout leaves that entry on node 2 alone.
const BLACKOUT: Bounds = all_restart!(Fate::RolledBack, Fate::Whole);
/// All processes are stopped, and that of node 2 does not come back.
const STOPPED: Bounds = Bounds {
    down: &[2],
    ..all_restart!(Fate::Marked, Fate::Marked)
};
/// Four of seven confirm an entry, and a zone with three of them is lost. Two of the four that are left restart.
const ZONE_LOST: Bounds = Bounds {
    restarts: &[3, 4],
    fates: &[KILLED, KILLED],
    down: &[0, 1, 2],
    candidates: &[4, 5],
    opening: &[
        Write(NodeId(0)),
        Call(NodeId(0), NodeId(1)),
        Call(NodeId(0), NodeId(2)),
        Call(NodeId(0), NodeId(3)),
    ],
    ..TWO_OF_SEVEN
};

macro_rules! holds {
    ($($(#[$attribute:meta])* $name:ident: $bounds:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let checker = $bounds.checker().threads(4).spawn_dfs().join();
            println!("{}: {} states", stringify!($name), checker.unique_state_count());
            checker.assert_properties();
        }
    )*};
}

holds! {
    one_of_five: Bounds { grain: Grain::Survey, ..ONE_OF_FIVE };
    a_change_of_voters: CHANGE;
    no_entry_slips_between_two_probes: SLIP;
    a_witness_of_a_start_is_wiped: WITNESS_WIPED;
    a_newcomer_ends_the_change: NEWCOMER_LEADS;
    new_voters_do_not_know_an_old_start: GROWN;
    a_voter_moves_and_comes_back: THERE_AND_BACK;
    a_voter_comes_back_to_new_voters: BACK_TO_NEW_VOTERS;
    a_blackout_loses_two_disks: BLACKOUT;
    four_of_five_processes_start_again: STOPPED;
    two_of_seven_restart_after_a_zone_is_lost: ZONE_LOST;

    #[ignore = "wide"] one_of_five_probe_by_probe: Bounds { grain: Grain::Probe, ..ONE_OF_FIVE };
    #[ignore = "wide"] one_of_five_twice_with_a_late_answer: Bounds { restarts: &[1, 1], late_answers: 1, ..ONE_OF_FIVE };
    #[ignore = "wide"] the_leader_and_the_candidate: Bounds { restarts: &[0, 2], elections: 2, ..ONE_OF_FIVE };
    #[ignore = "wide"] two_of_five: TWO_OF_FIVE;
    two_of_seven: TWO_OF_SEVEN;
    #[ignore = "wide"] three_in_turn: THREE_IN_TURN;
    #[ignore = "wide"] growth: GROWTH;
    #[ignore = "wide"] a_process_restarts_and_a_disk_is_lost: MARKED;
    #[ignore = "wide"] a_voter_of_four_moves_and_comes_back: BACK_AMONG_FOUR;
    #[ignore = "wide"] a_disk_is_lost_and_a_process_restarts: Bounds { fates: &[LOST, KILLED], ..MARKED };
    #[ignore = "wide"] a_resumed_start_loses_its_disk: Bounds { restarts: &[1, 1], late_answers: 1, ..MARKED };
    #[ignore = "wide"] a_voter_moves_and_comes_back_survey_by_survey: Bounds { grain: Grain::Survey, fates: &[MOVED, BACK], ..THERE_AND_BACK };
    #[ignore = "wide"] two_of_four_move_and_come_back: Bounds { restarts: &[1, 2, 1, 2], fates: &[MOVED, MOVED, BACK, BACK], ..BACK_AMONG_FOUR };
    #[ignore = "wide"] two_of_five_move_and_come_back: Bounds { restarts: &[1, 2, 1, 2], fates: &[&[Fate::Copied], &[Fate::Copied], BACK, BACK], ..THERE_AND_BACK };
    #[ignore = "wide"] a_voter_comes_back_during_a_change: Bounds { restarts: &[1, 1], fates: &[MOVED, BACK], ..CHANGE };
    #[ignore = "wide"] a_change_with_rival_candidates: Bounds { candidates: &[2, 3], elections: 2, ..CHANGE };
    #[ignore = "wide"] one_of_five_while_another_is_replaced: Bounds { voters: &[&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 5]], writes: 0, ..ONE_OF_FIVE };
}

/// If node 2 stays down after [`BLACKOUT`], the others have just what they have after a blackout that has lost nothing.
/// So no rule lets them go on in the one case alone, and going on loses the entry.
#[test]
fn four_of_five_cannot_tell_whether_a_blackout_has_lost_an_entry() {
    let lossy = Bounds {
        down: &[2],
        ..BLACKOUT
    };
    let harmless = Bounds {
        opening: &[
            Restart(NodeId(0), Fate::Whole),
            Restart(NodeId(1), Fate::Whole),
            Restart(NodeId(2), Fate::Whole),
            Restart(NodeId(3), Fate::Whole),
            Restart(NodeId(4), Fate::Whole),
        ],
        ..lossy
    };
    let [lost, whole] = [lossy, harmless].map(|it| it.init_states().remove(0).cluster);
    assert!(lost.commits.len() > whole.commits.len());
    for id in [0, 1, 3, 4].map(NodeId) {
        assert_eq!(lost.node(id).report(), whole.node(id).report());
    }
    let checker = lossy.checker().spawn_dfs().join();
    assert!(checker.discoveries().is_empty(), "they go on");
}

/// Random walks, where there are too many states for all.
#[test]
#[ignore = "wide"]
fn seven_become_nine() {
    let bounds = Bounds {
        voters: &[&[0, 1, 2, 3, 4, 5, 6], &[1, 2, 3, 4, 5, 6, 7, 8, 9]],
        restarts: &[1, 2, 7, 0],
        candidates: &[1, 3, 7],
        elections: 3,
        late_answers: 2,
        ..ONE_OF_FIVE
    };
    let losses = |bounds, walks: u64| {
        (0..walks)
            .into_par_iter()
            .filter(|&seed| loses_on_a_walk(bounds, seed))
            .count()
    };
    assert_eq!(losses(bounds, 20_000), 0);
    if cfg!(debug_assertions) {
        let caught = losses(
            Bounds {
                bug: Some(Bug::KeepOwnLog),
                ..bounds
            },
            20_000,
        );
        println!("{caught} walks catch a planted bug");
        assert!(caught > 0);
    }
}

/// Draws each kind of step equally often. stateright's own walks would be nearly all surveys.
fn loses_on_a_walk(bounds: Bounds, seed: u64) -> bool {
    let mut rng = SmallRng::seed_from_u64(seed);
    let step = |state: &_| {
        let mut actions = Vec::new();
        bounds.actions(state, &mut actions);
        let kinds = actions.chunk_by(|a, b| discriminant(a) == discriminant(b));
        let action = *kinds.choose(&mut rng)?.choose(&mut rng)?;
        bounds.next_state(state, action).or(Some(state.clone()))
    };
    let mut states = std::iter::successors(bounds.init_states().pop(), step).take(500);
    states.any(|state| state.cluster.has_lost_a_commit())
}

#[cfg(debug_assertions)]
#[test]
fn each_rule_is_needed() {
    for (bug, bounds) in [
        (Bug::LeaveOutOneMore, ONE_OF_FIVE),
        (
            Bug::LeaveOutOneMore,
            Bounds {
                down: &[2],
                ..BLACKOUT
            },
        ),
        (Bug::AskOnce, SLIP),
        (Bug::KeepOwnLog, ONE_OF_FIVE),
        (Bug::KeepOwnVote, ONE_OF_FIVE),
        (Bug::KeepOldVotes, ONE_OF_FIVE),
        (Bug::KeepOldAcknowledgements, ONE_OF_FIVE),
        (Bug::KeepOwnStarts, WITNESS_WIPED),
        (Bug::TrustOwnVoters, NEWCOMER_LEADS),
        (Bug::HearOldVotersOnly, NEWCOMER_LEADS),
        (Bug::HearNewVotersOnly, CHANGE),
        (Bug::OrderStartsByCount, GROWN),
        (Bug::TrustMarkAfterMove, THERE_AND_BACK),
        (Bug::TrustHalfIfIntact, BACK_AMONG_FOUR),
        (Bug::TrustMarkUnderNewVoters, BACK_TO_NEW_VOTERS),
    ] {
        let checker = Bounds {
            bug: Some(bug),
            ..bounds
        }
        .checker();
        let checker = checker
            .finish_when(stateright::HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let path = checker.discovery(SAFETY).map(|path| path.into_actions());
        println!("{bug:?}: {path:?}");
        assert!(path.is_some(), "{bug:?} does no harm");
    }
}
