//! Decides how a circuit's search comes to its result. It has no clock and no socket.
//!
//! ```text
//! search ─▶ gather every region ─┬─ all are gathered ──────────────────────▶ write the final result
//!                                ├─ holders are away, or it is due ─▶ store a copy, and go on
//!                                ├─ it is due, and control awaits holders ─▶ postpone
//!                                └─ it is due, and nothing moves ──────────▶ give it back
//! ```
//!
//! Time decides when a copy is stored, and when an owner gives its circuit up. It never makes a result final.

use std::time::Duration;

use regraft_circuit::Cost;
use regraft_store::GroupId;

use crate::owner::Attendance;

/// An overdue closing that checks nothing for this long is given back, and so many times the node's lag later.
const STANDSTILL: (Duration, u32) = (Duration::from_secs(30), 20);
/// A circuit is postponed with what the replicas have that are there, if they give that so soon after its search.
const SURVIVORS_MS: u64 = 5_000;

/// What an owner finds while it gathers.
#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    /// The ungathered groups for which control awaits holders.
    pub awaited: Vec<GroupId>,
    /// That of the ungathered groups, once the result should be written.
    pub attendance: Option<Attendance>,
    /// The checked cost, and the steps of its proof.
    pub checked: (Cost, u64),
    /// Whether that has all but what absent holders may have.
    pub is_level: bool,
    pub has_copy: bool,
    pub lag: Duration,
}

/// What it does next.
#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Gather,
    /// Stores a copy, which says whether holders are away, and goes on.
    Store {
        are_away: bool,
    },
    /// Stores a copy, and has control wait for these groups.
    Postpone(Vec<GroupId>),
    /// Stores a copy, and lets another owner try.
    GiveBack,
    /// Writes a result that is marked, since no replica can ever vouch for more.
    WriteUnvouched,
}

/// See the module. All times are the cluster's.
#[derive(Default)]
pub(super) struct Closing {
    /// What was checked when that last changed, and when.
    moved: Option<((Cost, u64), u64)>,
    began_ms: Option<u64>,
    /// Since when some replicas have been stale with none away. They catch up a moment after a holder's return.
    stale_ms: Option<u64>,
    most_lag: Duration,
}

impl Closing {
    /// For a circuit that is due at `due_ms`, and is not gathered at `now_ms`.
    pub fn step(&mut self, now_ms: u64, due_ms: u64, found: Findings) -> Step {
        self.moved.take_if(|it| it.0 != found.checked);
        let (_, moved_ms) = *self.moved.get_or_insert((found.checked, now_ms));
        self.most_lag = self.most_lag.max(found.lag);
        let patience_ms = (STANDSTILL.0 + STANDSTILL.1 * self.most_lag).as_millis() as u64;
        let (is_due, is_awaited) = (now_ms >= due_ms, !found.awaited.is_empty());
        let are_away = is_awaited || found.attendance == Some(Attendance::Away);
        let has_asked = now_ms >= *self.began_ms.get_or_insert(now_ms) + SURVIVORS_MS;
        let is_stale = !are_away && found.attendance == Some(Attendance::Stale);
        self.stale_ms = is_stale.then(|| self.stale_ms.unwrap_or(now_ms));
        if is_due && is_awaited && (found.is_level || has_asked) {
            Step::Postpone(found.awaited)
        } else if self.stale_ms.is_some_and(|it| now_ms >= it + patience_ms) {
            Step::WriteUnvouched
        } else if !is_stale && now_ms >= due_ms.max(moved_ms).saturating_add(patience_ms) {
            Step::GiveBack
        } else if are_away || is_due && !found.has_copy {
            Step::Store { are_away }
        } else {
            Step::Gather
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DUE_MS: u64 = 100_000;

    fn checked(steps: u64) -> Findings {
        Findings {
            checked: (Cost::ZERO, steps),
            is_level: true,
            has_copy: true,
            ..Findings::default()
        }
    }

    #[test]
    fn a_closing_that_moves_goes_on_however_late_it_is() {
        let mut closing = Closing::default();
        for turn in 0..1_000 {
            let step = closing.step(20_000 * turn, DUE_MS, checked(turn));
            assert_eq!(step, Step::Gather);
        }
    }

    #[test]
    fn one_that_stands_still_is_given_back_only_after_its_deadline_and_later_under_load() {
        for (lag_s, end_s) in [(0, 130), (2, 170)] {
            let (mut closing, lag) = (Closing::default(), Duration::from_secs(lag_s));
            let step = |s: u64| closing.step(1_000 * s, DUE_MS, Findings { lag, ..checked(1) });
            let end = (0..).map(step).position(|it| it == Step::GiveBack);
            assert_eq!(end, Some(end_s));
        }
    }

    #[test]
    fn the_deadline_gets_a_copy_and_absent_holders_are_awaited_beyond_it() {
        let step = |now_ms, found| Closing::default().step(now_ms, DUE_MS, found);
        assert_eq!(step(DUE_MS - 1, Findings::default()), Step::Gather);
        let store = |are_away| Step::Store { are_away };
        assert_eq!(step(DUE_MS, Findings::default()), store(false));
        let awaited = vec![GroupId([1; 16])];
        let absent = Findings {
            awaited: awaited.clone(),
            ..checked(1)
        };
        assert_eq!(step(DUE_MS - 1, absent.clone()), store(true));
        assert_eq!(step(DUE_MS, absent), Step::Postpone(awaited));
    }

    #[test]
    fn stale_replicas_end_a_circuit_only_if_they_stay_so_with_none_away() {
        let mut closing = Closing::default();
        let step = |s: u64| {
            let attendance = Some(if s < 120 {
                Attendance::Away
            } else {
                Attendance::Stale
            });
            closing.step(
                1_000 * s,
                DUE_MS,
                Findings {
                    attendance,
                    ..checked(1)
                },
            )
        };
        let mut steps = (0..).map(step);
        let end = steps.position(|it| matches!(it, Step::WriteUnvouched | Step::GiveBack));
        assert_eq!((end, steps.next()), (Some(150), Some(Step::WriteUnvouched)));
    }

    #[test]
    fn survivors_are_heard_before_a_circuit_is_postponed_but_not_for_ever() {
        let (mut closing, awaited) = (Closing::default(), vec![GroupId([1; 16])]);
        let absent = Findings {
            awaited: awaited.clone(),
            ..Findings::default()
        };
        let steps = [0, SURVIVORS_MS].map(|ms| closing.step(DUE_MS + ms, DUE_MS, absent.clone()));
        assert_eq!(
            steps,
            [Step::Store { are_away: true }, Step::Postpone(awaited)]
        );
    }
}
