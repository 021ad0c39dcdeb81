//! Leaves out the moves of a walk that its gain can do without.
//!
//! What is left of a walk when its loops are erased is mostly drift beside the gain. Drift that
//! nothing builds on is dropped. So is drift that only renames the gates of later moves, which can
//! take the old gates instead. Each cut is tried out, since a move may have cleared another's way.

mod branch;
mod groups;
mod lane_arena;
mod move_trace;
mod recast;

use regraft_circuit::Cost;

use self::branch::Branch;
use self::groups::drop_losers;
use self::move_trace::MoveTrace;
use crate::colour::Colours;
use crate::history::History;

/// The steps that the removal of any gate is worth.
const STEPS_A_GATE: i64 = 25;
/// The same for a unit of cost, which no proof is too long for.
const STEPS_A_GAIN: i64 = 1 << 24;

/// The most moves in a branch.
const MAX_BRANCH: usize = 48;
/// How many more moves a trial may lose than its branch foresaw.
const MAX_UNFORESEEN: usize = 4;

/// Marks needless records as erased, until it has played about `budget` moves on a wire. Returns
/// how many it has played.
pub(crate) fn prune(history: &mut History, colours: &Colours, budget: u64) -> u64 {
    let price = |gain: Cost| STEPS_A_GAIN * gain.two_qubit + STEPS_A_GATE * gain.gates;
    let Some(mut move_trace) = MoveTrace::new(history, colours, price, budget) else {
        return 0;
    };
    let mut branch = Branch::new(&move_trace);
    drop_losers(&mut move_trace);
    // From the last, so that a trial plays only moves that have been found to be needed.
    for take in (0..move_trace.len()).rev() {
        let is_suspect =
            move_trace.stands(take) && move_trace.worth(take) < 0 && !move_trace.is_spent();
        if is_suspect && let Some((roots, members)) = branch.grow(&move_trace, take, MAX_BRANCH) {
            move_trace.try_without(roots, members + MAX_UNFORESEEN);
        }
    }
    drop_losers(&mut move_trace);
    move_trace.work
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::erase::tests::standing_after;

    const LIBRARY: &str = "\
        rz(a) 0 -> rz(a-pi/2) 0; rz(pi/2) 0
        x 0; x 0 -> nothing
        cx 0 1; cx 0 1 -> nothing
        cx 0 1; rz(a) 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0
        rz(a) 0; rz(b) 0 -> rz(a+b) 0";

    fn standing(body: &str, moves: &[(u32, &[u32])], budget: u64) -> Vec<u32> {
        standing_after(LIBRARY, body, moves, |history, matcher| {
            prune(history, &matcher.colours, budget);
        })
    }

    #[test]
    fn drift_beside_the_gain_goes_if_there_is_time() {
        let body = "cx q[0],q[1]; t q[1]; cx q[0],q[1]; cx q[1],q[2]; cx q[1],q[2];";
        let moves: [(u32, &[u32]); 2] = [(3, &[0, 1, 2]), (2, &[3, 4])];
        assert_eq!(standing(body, &moves, 1000), [1]);
        assert_eq!(standing(body, &moves, 0), [0, 1]);
    }

    #[test]
    fn a_move_takes_the_old_gate_where_drift_had_made_one_like_it() {
        // The first rotation is split, and its parts are merged into the second one by one.
        let moves: [(u32, &[u32]); 3] = [(0, &[0]), (4, &[3, 1]), (4, &[2, 4])];
        assert_eq!(standing("t q[0]; t q[0];", &moves, 1000), [1]);
    }

    #[test]
    fn a_move_that_only_clears_the_way_stays() {
        let blocked = "cx q[0],q[1]; x q[0]; x q[0]; cx q[0],q[1];";
        let dear = |history: &mut History, matcher: &crate::Matcher| {
            let mut move_trace =
                MoveTrace::new(history, &matcher.colours, |gain| 9 * gain.two_qubit, 1000).unwrap();
            assert!(move_trace.worth(0) < 0 && !move_trace.try_without(&[0], 2));
        };
        assert_eq!(
            standing_after(LIBRARY, blocked, &[(1, &[1, 2]), (2, &[0, 3])], dear),
            [0, 1]
        );
    }
}
