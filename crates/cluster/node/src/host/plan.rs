//! Decides what a node does next with its log of one group. It has no clock and no I/O.
//!
//! ```text
//!           ┌────────── close ──────────┐
//!           ▼                           │
//!        Closed ─────── open ───────▶ Open ──▶ Stopped ──(later)──▶ Closed
//!           ├── merge ──▶ Merged ── remove ──▶ Removed ──▶ forgotten, and released
//!           └──────────────────────── remove ──┘           only if nothing in it is wanted
//! ```

use regraft_store::Seat;

/// A seat in one generation. No replica outlives its post.
pub(super) type Post = (Seat, u32);

/// What control wants of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    /// A replica runs on it.
    Serve(Post),
    /// It is kept as it is, until it is needed.
    Rest,
    /// It goes once the group has saved all of it.
    Merge,
    /// It goes at once.
    Remove,
}

/// How the log stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Closed,
    Open(Post),
    /// Its replica has failed, and waits to be tried again.
    Stopped(Post),
    /// A step is under way, which has the log to itself.
    Busy,
    /// Three current holders have all that it has.
    Merged,
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Open(Post),
    Close,
    Merge,
    Remove,
    Forget,
}

/// The step that brings the log nearer to its `goal`, unless it is there or must wait.
pub(super) fn next_step(goal: Goal, phase: Phase) -> Option<Step> {
    match (goal, phase) {
        (Goal::Rest, _) | (_, Phase::Busy) => None,
        (Goal::Serve(post), Phase::Open(held) | Phase::Stopped(held)) if held == post => None,
        (_, Phase::Open(_)) => Some(Step::Close),
        (Goal::Serve(post), _) => Some(Step::Open(post)),
        (_, Phase::Removed) => Some(Step::Forget),
        (Goal::Merge, Phase::Merged) | (Goal::Remove, _) => Some(Step::Remove),
        (Goal::Merge, _) => Some(Step::Merge),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSTS: [Post; 3] = [(Seat(0), 0), (Seat(0), 1), (Seat(1), 1)];

    fn cases() -> impl Iterator<Item = (Goal, Phase)> {
        let goals = [Goal::Merge, Goal::Remove]
            .into_iter()
            .chain(POSTS.map(Goal::Serve));
        goals.flat_map(|goal| {
            let phases = [Phase::Closed, Phase::Merged, Phase::Removed].into_iter();
            let phases = phases
                .chain(POSTS.map(Phase::Open))
                .chain(POSTS.map(Phase::Stopped));
            phases.map(move |phase| (goal, phase))
        })
    }

    #[test]
    fn every_goal_is_reached_and_no_wanted_log_goes_before_it_is_merged() {
        for (goal, mut phase) in cases() {
            for _ in 0..3 {
                phase = match next_step(goal, phase) {
                    None | Some(Step::Forget) => break,
                    Some(Step::Close) => Phase::Closed,
                    Some(step) if matches!(phase, Phase::Open(_)) => {
                        panic!("{step:?} of an open log")
                    }
                    Some(Step::Open(post)) => Phase::Open(post),
                    Some(Step::Merge) => Phase::Merged,
                    Some(Step::Remove) => {
                        assert!(
                            goal == Goal::Remove || (goal, phase) == (Goal::Merge, Phase::Merged)
                        );
                        Phase::Removed
                    }
                };
            }
            let end = match goal {
                Goal::Serve(post) if phase == Phase::Stopped(post) => (phase, None),
                Goal::Serve(post) => (Phase::Open(post), None),
                _ => (Phase::Removed, Some(Step::Forget)),
            };
            assert_eq!((phase, next_step(goal, phase)), end);
            assert_eq!(next_step(goal, Phase::Busy), None);
        }
    }
}
