//! How many of the small circuits of a huge batch must end ahead of the others.
//!
//! Writing thousands of results takes seconds, and how many depends on the disk and on what else
//! runs. So it is not guessed: some are written early, and their pace says when the rest must follow.

/// What a circuit's end is taken to cost until that is measured: far more than is usual.
const FEARED_S: f64 = 4e-3;
/// However short the time, this share of it passes before that is measured.
const LEAST_SHARE: f64 = 0.125;
/// What is kept back for a circuit: this multiple of what writing one has taken, and its last look.
const SAFETY: f64 = 2.0;
const LOOK_S: f64 = 300e-6;
/// The fewest circuits that end together, and the most that may be ending.
const BATCH: usize = 128;
const MOST_ENDING: usize = 4_096;

/// How the writing of dismissed circuits has gone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    pub written: usize,
    /// The time in which any was being written.
    pub busy_s: f64,
}

impl Pace {
    fn seconds_each(self) -> f64 {
        self.busy_s / self.written.max(1) as f64
    }

    /// How many to dismiss now, of so many that are `open` and with so many `ending` already.
    pub fn due(self, (open, ending): (usize, usize), elapsed_s: f64, left_s: f64) -> usize {
        let is_known = self.written >= BATCH;
        let each_s = match is_known {
            true => SAFETY * self.seconds_each() + LOOK_S,
            false if elapsed_s < LEAST_SHARE * (elapsed_s + left_s) => return 0,
            false => FEARED_S,
        };
        let excess = (open + ending).saturating_sub((left_s / each_s) as usize);
        // A few circuits show the disk's delay rather than its rate, so the batches grow step by step.
        let room = (2 * (BATCH + self.written)).min(MOST_ENDING);
        let wanted = (excess.saturating_sub(ending)).next_multiple_of(BATCH);
        let room = room.saturating_sub(ending) / BATCH * BATCH;
        wanted.min(room).min(open)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the first and the last of `circuits` are written, by a disk that takes `each_s` for one.
    fn span_s(circuits: usize, each_s: f64, time_s: f64) -> (f64, f64) {
        const STEP_S: f64 = 0.05;
        let (mut open, mut ending, mut pace) = (circuits, 0, Pace::default());
        let (mut now_s, mut first_s) = (0.0, None);
        while open + ending > 0 {
            let due = pace.due((open, ending), now_s, (time_s - now_s).max(0.0));
            (open, ending, now_s) = (open - due, ending + due, now_s + STEP_S);
            let written = ending.min((STEP_S / each_s) as usize);
            pace.busy_s += written as f64 * each_s;
            (pace.written, ending) = (pace.written + written, ending - written);
            first_s = first_s.or((pace.written > 2 * BATCH).then_some(now_s));
        }
        (first_s.unwrap(), now_s)
    }

    #[test]
    fn a_slow_disk_brings_the_closing_forward_and_a_quick_one_leaves_the_time_to_search() {
        for each_s in [1e-4, 5e-4, 2e-3, 3.5e-3] {
            let (first_s, last_s) = span_s(30_000, each_s, 300.0);
            assert!(last_s < 300.5, "{each_s}: {last_s}");
            let least_s = 300.0 - 30_000.0 * (SAFETY * each_s + LOOK_S) - 1.0;
            assert!(first_s > least_s, "{each_s}: {first_s}");
        }
    }
}
