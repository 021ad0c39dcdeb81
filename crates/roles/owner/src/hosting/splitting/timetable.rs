//! When each piece of a huge circuit is due. It has no clock.
//!
//! One core takes their results in turn, so they are due in turn:
//!
//! ```text
//! place 0   first ───┤ last ─────────┤
//! place 1   first ────┤ last ─────────┤
//! place 2   first ─────┤ last ─────────┤ write ┤ time for a successor │ deadline
//! ```
//!
//! If the cluster cannot hold them all, they take turns, and there are only first pieces.

/// Taking one piece's result takes this long, and a millisecond more for so many of its gates.
const TAKING: (u64, u64) = (50, 1_000);
/// Control has given a dead node's circuits to others after this, even if a large cluster has lost its leader too.
const HANDOVER_MS: u64 = 25_000;
/// At most one part in so many of the job's time is kept for a successor.
const SUCCESSOR_PART: u64 = 4;
/// A piece is worth making if it has this long, and a millisecond more for so many gates, for its first pass.
const FIRST_PASS: (u64, u64) = (3_000, 30);
/// The first pieces have this share of the search, if their seams are to move.
const FIRST_PERCENT: u64 = 35;

/// What a circuit needs. All times are the cluster's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Needs {
    pub submitted_ms: u64,
    pub gates: u64,
    /// How many first pieces it has.
    pub count: u64,
    /// How many of them its share of the cluster's memory holds.
    pub at_once: u64,
    /// Its share of the search threads.
    pub cores: f64,
    /// What it took to read and cut it, and what it will take to write and save it.
    pub reading_ms: u64,
    pub writing_ms: u64,
}

/// See the module.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timetable {
    pub needs: Needs,
    /// The deadline that it is for.
    pub due_ms: u64,
    /// When the first and the last piece at place 0 are due, and how much later those at each next place.
    first_ms: u64,
    last_ms: u64,
    step_ms: u64,
    /// How much later those of each next turn are due.
    turn_ms: u64,
    /// The least time for which a piece is made from two results.
    least_ms: u64,
}

impl Timetable {
    /// For a result that is due at `due_ms`. However short the time from `now_ms`, half of it goes to the search.
    pub fn new(needs: Needs, now_ms: u64, due_ms: u64) -> Self {
        let (count, piece_gates) = (needs.count, needs.gates / needs.count);
        let taking_ms = TAKING.0 + piece_gates / TAKING.1;
        let successor_ms =
            HANDOVER_MS + needs.reading_ms + 2 * count * taking_ms + needs.writing_ms;
        let spare_ms = successor_ms.min(due_ms.saturating_sub(needs.submitted_ms) / SUCCESSOR_PART);
        let left_ms = due_ms.saturating_sub(now_ms);
        let search_ms = left_ms
            .saturating_sub(taking_ms + needs.writing_ms + spare_ms)
            .max(left_ms / 2);
        let turns = count.div_ceil(needs.at_once);
        let needs = Needs {
            at_once: count.div_ceil(turns),
            ..needs
        };
        let step_ms = taking_ms.min(search_ms / 2 / count);
        let search_ms = (search_ms - (needs.at_once - 1) * step_ms) / turns;
        let own_gates = piece_gates.max((needs.gates as f64 / needs.cores.max(0.01)) as u64);
        let least_ms = FIRST_PASS.0 + own_gates / FIRST_PASS.1;
        let first_ms =
            Some(search_ms / 100 * FIRST_PERCENT).filter(|&it| it >= least_ms && turns == 1);
        Self {
            needs,
            due_ms,
            first_ms: now_ms + first_ms.unwrap_or(search_ms),
            last_ms: now_ms + search_ms,
            step_ms,
            turn_ms: search_ms,
            least_ms,
        }
    }

    /// When the piece with this `number` is due.
    pub fn due_ms(&self, number: usize) -> u64 {
        let (number, Needs { count, at_once, .. }) = (number as u64, self.needs);
        match number.checked_sub(count) {
            None => {
                self.first_ms + number / at_once * self.turn_ms + number % at_once * self.step_ms
            }
            Some(place) => self.last_ms + place * self.step_ms,
        }
    }

    /// Whether it is worth making at `now_ms`.
    pub fn has_time_for(&self, number: usize, now_ms: u64) -> bool {
        match (number as u64) < self.needs.count {
            true => now_ms < self.due_ms(self.needs.count as usize - 1),
            false => now_ms + self.least_ms < self.due_ms(number),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timetable(cores: f64, now_s: u64, due_s: u64) -> Timetable {
        let needs = Needs {
            submitted_ms: 0,
            gates: 60_000_000,
            count: 60,
            at_once: 60,
            cores,
            reading_ms: 60_000,
            writing_ms: 70_000,
        };
        Timetable::new(needs, 1_000 * now_s, 1_000 * due_s)
    }

    #[test]
    fn pieces_that_do_not_fit_together_have_equal_turns() {
        let all = timetable(200.0, 100, 1_200);
        let some = Timetable::new(
            Needs {
                at_once: 25,
                ..all.needs
            },
            100_000,
            all.due_ms,
        );
        let turn_ms = some.due_ms(0) - 100_000;
        assert!((20..60).all(|it| some.due_ms(it) - some.due_ms(it - 20) == turn_ms));
        assert!(some.due_ms(59).abs_diff(all.due_ms(119)) < 10);
    }

    #[test]
    fn a_successor_that_starts_as_the_result_is_saved_is_still_in_time() {
        let saved_ms = timetable(200.0, 100, 1_200).due_ms(118) + 70_000;
        assert!(
            (900_000..=1_200_000 - 256_000).contains(&saved_ms),
            "{saved_ms}"
        );
    }

    #[test]
    fn seams_move_only_if_both_pieces_get_their_first_pass() {
        let moves = |it: Timetable| it.has_time_for(60, it.due_ms(1));
        assert!(moves(timetable(200.0, 100, 1_200)));
        assert!(!moves(timetable(200.0, 100, 240)) && !moves(timetable(4.0, 100, 1_200)));
    }

    #[test]
    fn a_short_job_still_has_a_search_and_a_late_one_has_none() {
        let short = timetable(200.0, 100, 120);
        assert!((0..60).all(|it| (105_000..=110_000).contains(&short.due_ms(it))));
        assert!(!timetable(200.0, 130, 120).has_time_for(0, 130_000));
    }
}
