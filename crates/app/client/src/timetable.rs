//! Puts the [plan](crate::planner) of a local run on the clock, and keeps it up with the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_files::Disk;
use tokio::sync::OnceCell;

use crate::inputs::InputFile;
use crate::planner::Terms;
pub(crate) use crate::planner::writing::Writing;
use crate::planner::writing::{Forecast, Moments};

/// A disk that has become slower moves the cutoff only from here on. The slack covers less.
const SLOW_SYNC_S: f64 = 0.05;
/// How often a wait for the cutoff looks whether that has moved.
const RECHECK: Duration = Duration::from_millis(250);

impl Moments<Instant> {
    /// When the search of a circuit that is ready at `now` ends. However short the time, half of
    /// what is left goes to it.
    pub fn search_end(&self, now: Instant) -> Instant {
        self.search_end
            .max(now + self.cutoff.saturating_duration_since(now) / 2)
    }
}

/// Works out the [`Moments`]. They move while inputs are being read.
pub(crate) struct Timetable {
    started: Instant,
    /// With what a sync took at the start.
    terms: Terms,
    /// That of the output folder.
    disk: Option<Arc<Disk>>,
    forecast: Mutex<Forecast>,
    is_cut_off: OnceCell<()>,
}

impl Timetable {
    pub fn new(
        started: Instant,
        time: Duration,
        inputs: &[InputFile],
        cores: usize,
        learns: bool,
    ) -> Self {
        Self {
            started,
            terms: Terms::new(time.as_secs_f64(), inputs.len(), cores),
            disk: None,
            forecast: Mutex::new(Forecast::new(inputs.iter().map(|it| it.gates), learns)),
            is_cut_off: OnceCell::new(),
        }
    }

    /// Keeps time back for so many results that are `staying` to the end, on a `disk` for which
    /// so many wait `at_once`.
    pub fn with_results(mut self, staying: usize, disk: &Arc<Disk>, at_once: usize) -> Self {
        (self.terms.last_results, self.terms.syncs_at_once) = (staying, at_once);
        self.terms.sync_s = disk.sync_time().as_secs_f64();
        self.disk = Some(disk.clone());
        self
    }

    /// See [`Forecast::note_read`].
    pub fn note_read(&self, guessed: u64, gates: usize, took: Duration, writing: Writing) {
        (self.forecast.lock()).note_read(guessed, gates, took.as_secs_f64(), writing);
    }

    /// The moments, by all that is known now.
    pub fn moments(&self) -> Moments<Instant> {
        let sync_s = match self.disk.as_ref().map(|it| it.sync_time().as_secs_f64()) {
            Some(now_s) if now_s >= SLOW_SYNC_S => now_s,
            now_s => self.terms.sync_s.min(now_s.unwrap_or(0.0)),
        };
        let terms = Terms {
            sync_s,
            ..self.terms
        };
        let moments = self.forecast.lock().moments(&terms);
        let at = |seconds| self.started + Duration::from_secs_f64(seconds);
        Moments {
            search_end: at(moments.search_end),
            cutoff: at(moments.cutoff),
            last_word: at(moments.last_word),
        }
    }

    /// Waits for [`Moments::cutoff`]. One waiter watches the clock for all.
    pub async fn cutoff(&self) {
        let watch = async || {
            while let Some(left) = self.moments().cutoff.checked_duration_since(Instant::now()) {
                tokio::time::sleep(left.min(RECHECK)).await;
            }
        };
        self.is_cut_off.get_or_init(watch).await;
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use regraft_owner::pace::Spelling;

    use super::*;

    pub fn input(gates: u64) -> InputFile {
        let (path, name) = ("a".into(), "a".into());
        InputFile {
            gates,
            ..InputFile::new(path, name, 0)
        }
    }

    #[test]
    fn the_stages_stay_in_order_however_short_the_time() {
        let started = Instant::now();
        for millis in [0, 20, 100, 5_000, 1_200_000] {
            let time = Duration::from_millis(millis);
            let table = Timetable::new(started, time, &[input(2_000_000)], 1, true).moments();
            assert!(table.search_end(started) <= table.cutoff && table.cutoff <= table.last_word);
            assert_eq!(table.search_end(started) > started, millis >= 100);
        }
    }

    #[test]
    fn a_disk_that_becomes_slow_brings_the_cutoff_forward() {
        let (started, time, disk) = (
            Instant::now(),
            Duration::from_secs(10),
            Arc::<Disk>::default(),
        );
        let take = |ms| (0..3).for_each(|_| disk.note_trial(Duration::from_millis(ms)));
        take(1);
        let table = Timetable::new(started, time, &[input(100)], 1, false);
        let table = table.with_results(1, &disk, 32);
        let [quick, uneven, slow, stalled] = [1, 30, 1_000, 60_000].map(|ms| {
            take(ms);
            (started + time - table.moments().cutoff).as_secs_f64()
        });
        assert!(quick < 0.5 && uneven == quick && slow > 6.0 && stalled < 7.0);
    }

    #[test]
    fn an_input_in_rzz_keeps_time_back_to_be_written_as_it_is() {
        use regraft_owner::{JobLibraries, Recipe, lower, read_whole};

        let text = &b"OPENQASM 2.0; qreg q[2]; rzz(0.3) q[0],q[1]; cx q[0],q[1];"[..];
        let lowered = lower(
            text,
            &Recipe::default(),
            &JobLibraries::default(),
            read_whole,
        );
        let (started, time) = (Instant::now(), Duration::from_secs(60));
        let table = Timetable::new(started, time, &[input(1_000_000)], 4, false);
        let (is_cut, spelling) = (false, Spelling::of(&lowered.unwrap().input));
        let took = Duration::from_millis(700);
        table.note_read(1_000_000, 3_000_000, took, Writing { is_cut, spelling });
        assert!(started + time - table.moments().cutoff > Duration::from_secs(8));
    }
}
