//! When each result must be final, so that this client has checked them all in time.
//!
//! Results queue for a few cores. So the last seconds are planned backwards, and those circuits go last that
//! gain the most for the time that their check takes from the others:
//!
//! ```text
//! stopped gaining   ─────search─────┤check│
//! gains slowly      ────────search────────┤──check──│
//! gains fast        ─────────────search─────────────┤check│ --time
//! ```
//!
//! See `journal/thin-client.md`.

use regraft_owner::pace::slack_ms;

use super::{DOWNLOAD_TRIPS, Terms};

/// What a check takes on a fast core that is free: for any result, for each gate of its input, and for each
/// step of its proof.
const CHECK_S: f64 = 8e-3;
const CHECK_S_PER_GATE: f64 = 1.2e-6;
const CHECK_S_PER_STEP: f64 = 0.6e-6;
/// Those guesses weigh as much as the measurements of this share of all work, and of so many seconds of it
/// at least.
const GUESS_SHARE: f64 = 0.02;
const LEAST_GUESS_S: f64 = 0.5;
/// What is kept back, as a multiple of what is expected. One check may be further off than the sum of many,
/// and gets this much more.
const SAFETY: f64 = 1.2;
const LONE_SAFETY: f64 = 0.3;
/// So much more again until the pace is measured. That concerns only the first results, which measure it
/// while there is still time for the others to come sooner.
const DOUBT: f64 = 1.0;
/// What a stand-in takes beyond two checks, to find the replicas that answer.
const STAND_IN_LEAD_S: f64 = 1.5;
/// So many round trips come on top, to follow them.
const STAND_IN_TRIPS: f64 = 12.0;
/// How many cores share one check.
const CORES_PER_CHECK: f64 = 2.0;
/// An owner hears of its deadline this share of the time ahead, within these bounds. The second grows by
/// the time that a large result takes to be reviewed and written, in checks.
const NOTICE_SHARE: f64 = 0.1;
const NOTICE_S: (f64, f64) = (1.0, 10.0);
const NOTICE_CHECKS: f64 = 4.0;
/// So many round trips come on top: for the news to reach it and its workers, and for its last saves.
const NOTICE_TRIPS: f64 = 28.0;
/// However slow this client, each circuit has this share of the time.
const LEAST_SHARE: f64 = 1.0 / 3.0;
/// A deadline moves again only by more than this share of the time until it.
const LEAST_MOVE: f64 = 0.05;
/// Gain counts less by a factor of e for each such share of the time since it was found.
const MEMORY_SHARE: f64 = 0.15;

/// What the check of a result is expected to take, in seconds of a fast core.
pub(crate) fn check_s(gates: u64, steps: u64) -> f64 {
    CHECK_S + CHECK_S_PER_GATE * gates as f64 + CHECK_S_PER_STEP * steps as f64
}

/// How near a circuit's result is to being needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    #[default]
    Far,
    /// It is unlikely to come.
    Near,
    /// It should have come, and there is just the time to do without it.
    Late,
    /// There would be no time to check it.
    Overdue,
    /// There is just the time to write what is at hand.
    Over,
}

/// How this client's checks have gone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The sum of [`check_s`] over those that have ended.
    pub expected_s: f64,
    /// The core-seconds that they took, with their downloads and syncs.
    pub taken_s: f64,
}

#[derive(Clone, Default)]
struct Circuit {
    /// Its [`check_s`] so far, or 0 once it is written.
    work_s: f64,
    /// The part of that which is for its gates. Writing them takes about as long.
    writing_s: f64,
    is_finished: bool,
    /// The deadline that it has been given, and the one that it would get now.
    due_s: Option<f64>,
    planned_s: f64,
    /// Its last two-qubit count, when that was seen, and its gain with the older parts discounted.
    gain: Option<(i64, f64, f64)>,
}

impl Circuit {
    fn due_s(&self) -> f64 {
        self.due_s.unwrap_or(self.planned_s)
    }
}

/// See the module. Times are seconds since the command started.
pub(crate) struct Schedule {
    /// They change as the disk and the network are measured.
    pub terms: Terms,
    circuits: Vec<Circuit>,
}

impl Schedule {
    pub fn new(terms: Terms) -> Self {
        let unknown = Circuit {
            work_s: CHECK_S,
            ..Circuit::default()
        };
        Self {
            terms,
            circuits: vec![unknown; terms.circuits],
        }
    }

    fn recent_gain(&self, circuit: &Circuit, now_s: f64) -> f64 {
        let faded = |(_, seen_s, gain): (i64, f64, f64)| {
            gain * ((seen_s - now_s) / (MEMORY_SHARE * self.terms.time_s)).exp()
        };
        // One that has had no turn has all its gain before it.
        circuit
            .gain
            .filter(|it| it.2 > 0.0)
            .map_or(f64::INFINITY, faded)
    }

    /// Takes note of a circuit's size, and of its `two_qubit` count if that is known.
    pub fn note(
        &mut self,
        place: usize,
        now_s: f64,
        (gates, steps): (u64, u64),
        two_qubit: Option<i64>,
    ) {
        let old = &self.circuits[place];
        let before = Some(self.recent_gain(old, now_s)).filter(|it| it.is_finite());
        let gain = two_qubit.map(|count| {
            let new = old.gain.map_or(0, |it| it.0.saturating_sub(count).max(0));
            (count, now_s, before.unwrap_or(0.0) + new as f64)
        });
        let circuit = &mut self.circuits[place];
        if circuit.work_s > 0.0 {
            (circuit.work_s, circuit.writing_s) = (check_s(gates, steps), check_s(gates, 0));
            circuit.gain = gain;
        }
    }

    /// A circuit needs no deadline any more.
    pub fn note_finished(&mut self, place: usize) {
        self.circuits[place].is_finished = true;
    }

    /// Nor any time.
    pub fn note_written(&mut self, place: usize) {
        self.note_finished(place);
        self.circuits[place].work_s = 0.0;
    }

    /// How many still need time.
    pub fn unwritten(&self) -> usize {
        self.circuits.iter().filter(|it| it.work_s > 0.0).count()
    }

    fn guess_s(&self, pace: Pace) -> f64 {
        let left_s: f64 = self.circuits.iter().map(|it| it.work_s).sum();
        LEAST_GUESS_S.max(GUESS_SHARE * (left_s + pace.expected_s))
    }

    fn slowness(&self, pace: Pace) -> f64 {
        let guess_s = self.guess_s(pace);
        (pace.taken_s + guess_s) / (pace.expected_s + guess_s)
    }

    /// How long checks of `total_s` take, if they begin with one of `first_s`.
    fn span_s(&self, total_s: f64, first_s: f64) -> f64 {
        (total_s / self.terms.cores as f64).max(first_s / CORES_PER_CHECK)
    }

    /// How long it is expected to take to do some `work_s` for each circuit.
    fn time_for(&self, pace: Pace, work_s: impl Fn(&Circuit) -> f64) -> f64 {
        let works = self.circuits.iter().map(&work_s);
        self.slowness(pace) * self.span_s(works.clone().sum(), works.fold(0.0, f64::max))
    }

    fn stand_in_lead_s(&self) -> f64 {
        STAND_IN_LEAD_S + self.terms.trips_s(STAND_IN_TRIPS)
    }

    /// Whether a download that stalls from now on leaves too little time.
    pub fn is_short(&self, now_s: f64, pace: Pace) -> bool {
        let needed_s = self.time_for(pace, |it| it.work_s) + self.stand_in_lead_s();
        now_s + needed_s >= self.terms.latest_end_s()
    }

    /// That of each circuit. A late one may use up the time that the plan keeps back for all.
    pub fn urgencies(&self, now_s: f64, pace: Pace) -> impl Iterator<Item = Urgency> {
        let (end_s, lead_s) = (self.terms.latest_end_s(), self.stand_in_lead_s());
        let download_s = self.terms.trips_s(DOWNLOAD_TRIPS);
        let early_s = slack_ms((1e3 * self.terms.time_s) as u64) as f64 / 2e3;
        let is_late = move |it: &Circuit| now_s >= it.due_s() - early_s;
        let left_for = |work_s: &dyn Fn(&Circuit) -> f64| {
            end_s - now_s - self.time_for(pace, |it| if it.is_finished { 0.0 } else { work_s(it) })
        };
        let after_stand_ins_s = left_for(&|it| it.work_s * if is_late(it) { 2.0 } else { 1.0 });
        let after_checks_s = left_for(&|it| it.work_s);
        let after_writing_s = left_for(&|it| (SAFETY + LONE_SAFETY) * it.writing_s);
        self.circuits.iter().map(move |it| {
            // In a client that is behind, a stand-in still gets a part of the time.
            let has_had_time = 2.0 * (now_s - it.due_s()) >= (end_s - now_s).min(2.0 * lead_s);
            match is_late(it) {
                _ if now_s >= end_s
                    || has_had_time && after_writing_s.max(after_checks_s) <= 0.0 =>
                {
                    Urgency::Over
                }
                true if now_s >= it.due_s() && after_checks_s <= download_s => Urgency::Overdue,
                true if after_stand_ins_s <= lead_s => Urgency::Late,
                _ => Urgency::Far,
            }
        })
    }

    /// When a circuit is due, by the latest [plan](Schedule::deadlines).
    pub fn due_s(&self, place: usize) -> f64 {
        self.circuits[place].due_s()
    }

    /// The circuits that are to be given a deadline now.
    pub fn deadlines(&mut self, now_s: f64, pace: Pace) -> Vec<(usize, f64)> {
        let (end_s, trips_s) = (self.terms.planned_end_s(), self.terms.trips_s(NOTICE_TRIPS));
        let running = (self.circuits.iter().enumerate()).filter(|(_, it)| !it.is_finished);
        // Deadlines only come forward. If those that are given changed places, all would drift that way.
        let mut last_first = Vec::from_iter(running.map(|(place, it)| {
            let worth = self.recent_gain(it, now_s) / it.work_s;
            (it.due_s.unwrap_or(f64::INFINITY), worth, place)
        }));
        last_first.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.total_cmp(&a.1)));

        let (slowness, guess_s) = (self.slowness(pace), self.guess_s(pace));
        let all_s = pace.expected_s + self.circuits.iter().map(|it| it.work_s).sum::<f64>();
        let (mut behind_s, mut kept_s, mut deadlines) = (0.0, 0.0, Vec::new());
        for (given_s, _, place) in last_first {
            let Circuit {
                work_s, writing_s, ..
            } = self.circuits[place];
            behind_s += work_s;
            let doubt = DOUBT * guess_s / (guess_s + all_s - behind_s);
            let needed_s = (SAFETY + doubt) * self.span_s(behind_s, work_s)
                + LONE_SAFETY * self.span_s(work_s, work_s);
            // A large one must not overtake those that are to go before it.
            kept_s = needed_s.max(kept_s);
            let due_s = end_s - slowness * kept_s;
            let notice_s = (NOTICE_SHARE * self.terms.time_s)
                .clamp(NOTICE_S.0, NOTICE_S.1 + NOTICE_CHECKS * writing_s)
                + trips_s;
            self.circuits[place].planned_s = due_s.max(LEAST_SHARE * self.terms.time_s);
            let soonest_s = now_s + (end_s - now_s).min(notice_s) / 4.0;
            let due_s = self.circuits[place].planned_s.max(soonest_s);
            let moves = given_s.min(end_s) - due_s > LEAST_MOVE * (due_s - now_s);
            if due_s <= now_s + notice_s && (moves || given_s.is_infinite()) {
                self.circuits[place].due_s = Some(due_s);
                deadlines.push((place, due_s));
            }
        }
        deadlines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_S: f64 = 1_200.0;

    /// That of a result whose check takes `work_s`.
    fn size(work_s: f64) -> (u64, u64) {
        (0, ((work_s - CHECK_S) / CHECK_S_PER_STEP) as u64)
    }

    /// A night for two cores that are so many `times` slower than expected. The circuits at odd places go on
    /// gaining. Returns when each was due, and when the last was written.
    fn night(times: f64) -> (Vec<f64>, f64) {
        const TICK_S: f64 = 0.25;
        let works = Vec::from_iter((0..300).map(|it| 80.0 / (4.0 + f64::from(it))));
        let (mut schedule, mut pace) = (Schedule::new(Terms::new(TIME_S, 300, 2)), Pace::default());
        let (mut due_s, mut queue, mut done_s) = (vec![TIME_S; 300], Vec::new(), 0.0);
        for tick in 0.. {
            let now_s = f64::from(tick) * TICK_S;
            for place in 0..300 {
                if now_s < due_s[place] {
                    let count = -i64::from(if place % 2 == 1 { tick } else { tick.min(40) });
                    let grown = 0.5 + 0.5 * (now_s / 600.0).min(1.0);
                    schedule.note(place, now_s, size(works[place] * grown), Some(count));
                } else if !schedule.circuits[place].is_finished {
                    schedule.note_finished(place);
                    queue.insert(0, place);
                }
            }
            done_s = if queue.is_empty() {
                0.0
            } else {
                done_s + 2.0 * TICK_S / times
            };
            while let Some(place) = queue.pop_if(|&mut it| works[it] <= done_s) {
                done_s -= works[place];
                pace.expected_s += works[place];
                pace.taken_s += works[place] * times;
                schedule.note_written(place);
            }
            if schedule.circuits.iter().all(|it| it.work_s == 0.0) {
                return (due_s, now_s);
            }
            for (place, at_s) in schedule.deadlines(now_s, pace) {
                due_s[place] = at_s.min(due_s[place]);
            }
        }
        unreachable!()
    }

    #[test]
    fn a_night_is_checked_in_time_on_a_fast_or_a_slow_client() {
        for times in [0.5, 1.0, 2.0] {
            let (_, end_s) = night(times);
            assert!(
                (TIME_S - 10.0..=TIME_S).contains(&end_s),
                "{times}: {end_s}"
            );
        }
    }

    #[test]
    fn only_a_few_circuits_finish_much_sooner_than_their_checks_require() {
        for times in [0.7, 1.0] {
            let needed_s: f64 = (0..300)
                .map(|it| times * 40.0 / (4.0 + f64::from(it)))
                .sum();
            let early = night(times)
                .0
                .into_iter()
                .filter(|it| TIME_S - it > 1.5 * needed_s)
                .count();
            assert!(early <= 5, "{times}: {early}");
        }
    }

    #[test]
    fn a_result_that_does_not_come_is_given_up_in_time_to_write_another() {
        let (mut schedule, pace) = (Schedule::new(Terms::new(10.0, 1, 2)), Pace::default());
        schedule.note(0, 0.0, (60_000, 300_000), None);
        schedule.deadlines(8.5, pace);
        let urgency = |now_s| schedule.urgencies(now_s, pace).next().unwrap();
        use Urgency::*;
        assert_eq!(
            [8.9, 9.2, 9.74, 9.8].map(urgency),
            [Far, Late, Overdue, Over]
        );
    }

    #[test]
    fn circuits_that_still_gain_are_searched_longest() {
        let (due_s, _) = night(1.0);
        let idle_s = due_s.iter().step_by(2).copied().fold(0.0, f64::max);
        let gaining_s = due_s[1..].iter().step_by(2).copied().fold(TIME_S, f64::min);
        assert!(
            idle_s <= gaining_s && gaining_s > 0.85 * TIME_S,
            "{idle_s} {gaining_s}"
        );
    }

    #[test]
    fn a_client_that_cannot_keep_up_still_leaves_time_to_search() {
        let mut schedule = Schedule::new(Terms::new(30.0, 1, 1));
        schedule.note(0, 0.0, size(500.0), None);
        assert_eq!(schedule.deadlines(1.0, Pace::default()), []);
        assert_eq!(schedule.deadlines(8.0, Pace::default()), [(0, 10.0)]);
    }
}
