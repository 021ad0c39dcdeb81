//! Divides a local run's time between searching, checking and writing, so that it ends when it should.
//!
//! How long the end takes depends on the machine and on what else runs there. Reading the inputs
//! is much the same work as writing the results, so its pace sets what is kept back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_files::Disk;
use regraft_owner::pace::{MOST_READ_S_PER_GATE, Spelling, WRITE_PER_READ, WRITE_S_PER_GATE};
use tokio::sync::OnceCell;

use crate::inputs::InputFile;

/// How many cores share the writing of a circuit that is cut into regions, and its last diffs.
const CUT_WRITE_PIECES: f64 = 2.0;
const CUT_DRAIN_PIECES: f64 = 16.0;
/// Files that have been read speak for at most so many times their size of others.
const MOST_ALIKE: f64 = 16.0;
/// The most of a job's time that slow reading or a guess can claim for writing: one stall proves little.
const MOST_MEASURED_SHARE: f64 = 0.25;
/// Saving, selecting and checking the last leases' diffs is given the time of writing on so many
/// times the cores. A circuit that has settled is written meanwhile.
const DRAIN_SPREAD: usize = 4;
/// That is without the reading back.
const DRAIN_PER_WRITE: f64 = 0.65;
/// The list of diffs and the leases grow with the time spent, so each stage also gets a share of it.
const WRITE_SHARE: f64 = 0.007;
const DRAIN_SHARE: f64 = 0.006;
/// One long rewrite from the last lease is checked by the replicas and then by the client, each on one
/// core. A short job gives that only a share of its time.
const LAST_REWRITE_S: f64 = 1.0;
const LAST_REWRITE_SHARE: f64 = 0.015;
/// Ranking and reading back rewrites for the next run.
const LEARN_SHARE: f64 = 0.007;
/// Making and naming the files of one result on one core. Few cores can do so in one folder at once.
const WRITE_S_PER_CIRCUIT: f64 = 2e-3;
const MOST_WRITERS: usize = 4;
/// The last look at one group, and its counts.
const DRAIN_S_PER_CIRCUIT: f64 = 500e-6;
/// The syncs that one result waits for, and that the reports do.
const SYNCS_PER_RESULT: f64 = 6.0;
const SYNCS_FOR_REPORTS: f64 = 4.0;
/// The most of a job's time that the syncs of a single result can claim. Without them nothing is written.
const MOST_SYNCS_SHARE: f64 = 0.65;
/// A disk that has become slower moves the cutoff only from here on. The slack covers less.
const SLOW_SYNC_S: f64 = 0.05;
/// One circuit's part in the reports.
const REPORT_S_PER_CIRCUIT: f64 = 100e-6;
const LEAST_S: f64 = 0.03;
/// That is about twice what a small result, the reports and the exit take. A job for which it is over
/// this share of the time keeps less, down to so many seconds.
const SHORT_WRITE: (f64, f64) = (0.15, 0.014);
/// The last diffs get that only up to this share of the time. Being late for them costs no result.
const MOST_LEAST_DRAIN_SHARE: f64 = 0.08;
/// What is left over when all goes as planned, for a stall of the disk or the machine.
const SLACK_SHARE: f64 = 0.025;
const MOST_SLACK_S: f64 = 1.0;
/// How often a wait for the cutoff looks whether that has moved.
const RECHECK: Duration = Duration::from_millis(250);

/// What the time to write one result depends on, beside its size.
#[derive(Clone, Copy, Default)]
pub(crate) struct Writing {
    /// Whether its circuit is cut into regions.
    pub is_cut: bool,
    pub spelling: Spelling,
}

/// Some amount of work on each circuit.
#[derive(Clone, Copy, Default)]
struct Load {
    largest: f64,
    total: f64,
}

impl Load {
    /// Adds work that comes in so many equal `pieces`.
    fn add(&mut self, amount: f64, pieces: f64) {
        self.largest = self.largest.max(amount / pieces);
        self.total += amount;
    }

    /// The most that falls to one core, in whatever order the circuits come.
    fn on(self, cores: usize) -> f64 {
        self.largest + (self.total - self.largest) / cores as f64
    }
}

/// What is known of the inputs that have been read.
#[derive(Clone, Copy, Default)]
struct Read {
    /// Their gates as guessed beforehand.
    guessed: f64,
    gates: Load,
    seconds: Load,
}

/// The moments at which a job moves on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moments {
    /// The earliest that any circuit is due to end.
    pub search_end: Instant,
    /// What has not been checked by now stays out of the results.
    pub cutoff: Instant,
    /// After this, nothing waits for counts.
    pub last_word: Instant,
}

impl Moments {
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
    time: Duration,
    cores: usize,
    /// The output folder's disk, and what a sync took there at the start.
    disk: Option<(Arc<Disk>, f64)>,
    /// How many syncs follow each other at the end.
    syncs: f64,
    circuits: f64,
    /// Those that are searched to the end, and so have all their work in the last moments.
    staying: f64,
    is_cut_off: OnceCell<()>,
    write_share: f64,
    guessed: Load,
    /// As it bears on writing, and on the last diffs.
    read: Mutex<[Read; 2]>,
}

impl Timetable {
    pub fn new(
        started: Instant,
        time: Duration,
        inputs: &[InputFile],
        cores: usize,
        learns: bool,
    ) -> Self {
        let mut guessed = Load::default();
        inputs
            .iter()
            .for_each(|input| guessed.add(input.gates as f64, 1.0));
        Self {
            started,
            time,
            cores,
            disk: None,
            syncs: 0.0,
            circuits: inputs.len() as f64,
            staying: inputs.len() as f64,
            is_cut_off: OnceCell::new(),
            write_share: WRITE_SHARE + if learns { LEARN_SHARE } else { 0.0 },
            guessed,
            read: Mutex::default(),
        }
    }

    /// Takes note that an input with so many `guessed` gates was lowered to so many `gates`, and how long that `took`.
    pub fn note_read(&self, guessed: u64, gates: usize, took: Duration, writing: Writing) {
        let seconds = took.as_secs_f64().min(MOST_READ_S_PER_GATE * gates as f64);
        let pieces = if writing.is_cut {
            [CUT_WRITE_PIECES, CUT_DRAIN_PIECES]
        } else {
            [1.0; 2]
        };
        let spelling = writing.spelling.factors();
        let stages = pieces.into_iter().zip([spelling, (1.0, 1.0)]);
        for (read, (pieces, (per_gate, per_second))) in self.read.lock().iter_mut().zip(stages) {
            read.guessed += guessed as f64;
            read.gates.add(per_gate * gates as f64, pieces);
            // Reading has been shared among cores as well as writing will be.
            (read.seconds).add(per_second * seconds, 1f64.max(pieces / CUT_WRITE_PIECES));
        }
    }

    /// How long writing all results on `cores` may take, apart from what grows with the job's time, if
    /// each takes so many `times` as long as is expected.
    fn writing_s(&self, read: Read, cores: usize, times: f64) -> f64 {
        let most_s = MOST_MEASURED_SHARE * self.time.as_secs_f64();
        let seconds = |gates: Load| times * WRITE_S_PER_GATE * gates.on(cores);
        if read.gates.total == 0.0 {
            return seconds(self.guessed).min(most_s);
        }
        // Unread files are taken to be like those that were read, as far as those are a fair sample.
        let unread = (self.guessed.total - read.guessed).max(0.0);
        let alike = unread.min(MOST_ALIKE * read.guessed);
        let unread = unread - alike + alike * read.gates.total / read.guessed.max(1.0);
        let whole = |load: Load| {
            let total = load.total * (1.0 + unread / read.gates.total);
            Load { total, ..load }
        };
        let measured = times * WRITE_PER_READ * whole(read.seconds).on(cores);
        // A cutoff that has passed stays so. Only gates that are known to be there may claim more.
        let expected = measured.max(seconds(whole(read.gates))).min(most_s);
        expected.max(seconds(read.gates))
    }

    fn sync_s(&self) -> f64 {
        self.disk.as_ref().map_or(0.0, |(disk, first_s)| {
            let now_s = disk.sync_time().as_secs_f64();
            if now_s < SLOW_SYNC_S {
                now_s.min(*first_s)
            } else {
                now_s
            }
        })
    }

    /// The moments, by all that is known now.
    pub fn moments(&self) -> Moments {
        let [for_writing, for_drain] = *self.read.lock();
        let (seconds, writing_s) = (
            self.time.as_secs_f64(),
            self.writing_s(for_writing, self.cores, 1.0),
        );
        let least_s = (SHORT_WRITE.0 * seconds).clamp(SHORT_WRITE.1, LEAST_S);
        let write_s = least_s + self.write_share * seconds + writing_s;
        let sync_s = self.sync_s();
        let files_s = sync_s * self.syncs
            + WRITE_S_PER_CIRCUIT * self.staying / self.cores.min(MOST_WRITERS) as f64
            + REPORT_S_PER_CIRCUIT * self.circuits;
        let one_result_s = ((SYNCS_PER_RESULT + 1.0) * sync_s).min(MOST_SYNCS_SHARE * seconds);
        let files_s = files_s.min(MOST_MEASURED_SHARE * seconds).max(one_result_s);
        let write_s = write_s + files_s;
        let drain_s = LEAST_S.min(MOST_LEAST_DRAIN_SHARE * seconds)
            + DRAIN_SHARE * seconds
            + (LAST_REWRITE_SHARE * seconds).min(LAST_REWRITE_S)
            + (DRAIN_S_PER_CIRCUIT * self.staying).min(MOST_MEASURED_SHARE * seconds)
            + self.writing_s(for_drain, DRAIN_SPREAD * self.cores, DRAIN_PER_WRITE);
        let seconds = seconds - MOST_SLACK_S.min(SLACK_SHARE * seconds);
        let at = |seconds: f64| self.started + Duration::from_secs_f64(seconds.max(0.0));
        Moments {
            search_end: at(seconds - write_s - drain_s),
            cutoff: at(seconds - write_s),
            last_word: at(seconds - write_s * 0.6),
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

    /// Keeps time back for so many results that are `staying` to the end, on a `disk` for which
    /// so many wait `at_once`.
    pub fn with_results(mut self, staying: usize, disk: &Arc<Disk>, at_once: usize) -> Self {
        self.staying = staying as f64;
        let turns = (self.staying / at_once as f64).ceil();
        self.syncs = SYNCS_PER_RESULT * turns + SYNCS_FOR_REPORTS;
        self.disk = Some((disk.clone(), disk.sync_time().as_secs_f64()));
        self
    }
}

#[cfg(test)]
pub(crate) mod tests {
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
    fn slow_reading_or_a_file_that_expands_brings_the_cutoff_forward_within_bounds() {
        let (started, time) = (Instant::now(), Duration::from_secs(100));
        let inputs = vec![input(1_000_000); 9];
        let kept_s = |gates, read_ms| {
            let table = Timetable::new(started, time, &inputs, 4, false);
            table.note_read(
                inputs[0].gates,
                gates,
                Duration::from_millis(read_ms),
                Writing::default(),
            );
            (started + time - table.moments().cutoff).as_secs_f64()
        };
        assert!(kept_s(1_000_000, 100) < 3.6);
        assert!((10.0..11.5).contains(&kept_s(1_000_000, 1_000)));
        assert!(kept_s(1_000_000, 60_000) < 27.0);
        assert!(kept_s(15_000_000, 100) > 24.0);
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

    #[test]
    fn only_a_result_in_other_gates_than_its_input_has_much_more_time_to_be_written() {
        let (started, time) = (Instant::now(), Duration::from_secs(60));
        let kept_s = |spellings: [Spelling; 2]| {
            let gates = [2_000_000, 100];
            let table = Timetable::new(started, time, &gates.map(input), 1, false);
            for (gates, spelling) in gates.into_iter().zip(spellings) {
                let (took, is_cut) = (Duration::from_nanos(400 * gates), false);
                table.note_read(gates, gates as usize, took, Writing { is_cut, spelling });
            }
            (started + time - table.moments().search_end).as_secs_f64()
        };
        let plain_s = kept_s([Spelling::None; 2]);
        assert!(kept_s([Spelling::Back; 2]) < 1.1 * plain_s);
        assert!(kept_s([Spelling::None, Spelling::Anew]) < 1.1 * plain_s);
        assert!(kept_s([Spelling::Anew, Spelling::None]) > 1.5 * plain_s);
    }

    /// What is kept back for writing `inputs` on one core, once one of them has been read.
    fn kept_s(inputs: &[InputFile], guessed: u64, gates: usize) -> f64 {
        let (started, time) = (Instant::now(), Duration::from_secs(1_200));
        let table = Timetable::new(started, time, inputs, 1, false);
        table.note_read(guessed, gates, Duration::ZERO, Writing::default());
        (started + time - table.moments().cutoff).as_secs_f64()
    }

    #[test]
    fn a_small_file_that_expands_says_little_of_a_large_one() {
        assert!(kept_s(&[input(2_000_000), input(80)], 80, 1_000_000) < 30.0);
        assert!(kept_s(&[input(1 << 40), input(80)], 80, 80) < 320.0);
    }

    #[test]
    fn time_is_kept_back_for_an_input_from_a_pipe() {
        let named = kept_s(&[input(4_000_000)], 4_000_000, 4_000_000);
        assert_eq!(kept_s(&[input(0)], 0, 4_000_000), named);
    }
}
