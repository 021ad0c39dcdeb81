//! Divides a job's time between searching, checking and writing, so that it ends when it should.
//!
//! How long the end takes depends on the machine and on what else runs there. Reading the inputs
//! is much the same work as writing the results, so its pace sets what is kept back.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use regraft_files::Disk;
use regraft_job::pace::review_lap;
use regraft_owner::Original;
use tokio::sync::OnceCell;
use tokio::time::sleep_until;

use crate::early_finish::Ticket;
use crate::faults::is_ample;
use crate::inputs::InputFile;
use crate::standing::Standing;

/// Writing one gate of a result and reading it back, with its share of the proof, on a fast core that
/// is free.
const WRITE_S_PER_GATE: f64 = 0.55e-6;
/// What is kept back for writing a circuit, as a multiple of the time that reading it took.
const WRITE_PER_READ: f64 = 3.0;
/// How many times as long writing takes if a result must be spelt in other gates than its input has.
const SPELLING: f64 = 4.0;
/// The same for each lowered gate of an input in a device's gates. Its text is as long as its result's,
/// so the time that it took to read needs no such factor.
const RESPELLING: f64 = 1.5;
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
/// Reading that takes longer than this has been waiting for a core, which says little about writing.
const MOST_READ_S_PER_GATE: f64 = 5e-6;
const LEAST_S: f64 = 0.03;
/// The last diffs get that only up to this share of the time. Being late for them costs no result.
const MOST_LEAST_DRAIN_SHARE: f64 = 0.08;
/// What is left over when all goes as planned, for a stall of the disk or the machine.
const SLACK_SHARE: f64 = 0.025;
const MOST_SLACK_S: f64 = 1.0;
/// A cluster's last steps also wait for disks and the network.
const CLUSTER_S: f64 = 0.3;
/// So many round trips to a cluster see the last diffs in, close a group and check its best, and then
/// get the counts and end the job. However far it is, they get only this share of the time.
const SETTLING_TRIPS: f64 = 3.0;
const CLOSING_TRIPS: f64 = 10.0;
const REPORT_TRIPS: f64 = 3.0;
const MOST_TRIPS_SHARE: f64 = 0.4;
/// A job's last diffs may call for one more lap of a review, which takes twice as long on a busy node.
const REVIEW_LAPS: u32 = 2;
/// That gets only this share of the time.
const MOST_REVIEW_SHARE: f64 = 0.1;
/// Halting and closing one of many groups on busy nodes, which takes two saves, and the share that all get.
const CLOSING_A_GROUP: Duration = Duration::from_millis(6);
const MOST_CLOSING_SHARE: f64 = 0.15;
/// The most of the time between a circuit's search and its cutoff that is kept for both.
const MOST_OF_DRAIN: f64 = 0.7;
/// What an interrupted job spends on making a result final,
const INTERRUPTED_CLOSING: Duration = Duration::from_millis(1_500);
/// and the most that it waits longer for reviews and for many groups.
const MOST_INTERRUPTED: Duration = Duration::from_secs(8);
/// How long it waits for a cluster that answers. That leaves some of the sum of those two for its record and its report.
const INTERRUPTED_PATIENCE: Duration = Duration::from_secs(7);
/// The round trips of a job's start, first turn and end.
const JOB_TRIPS: u32 = 40;
/// What a node takes to load the lemmas of a library whose results are spelt.
const LEMMAS_TIME: Duration = Duration::from_secs(2);
/// The share of the other time after the search that the last diffs have, before their groups are closed.
const SETTLING_SHARE: f64 = 0.5;
/// The shortest search removes a two-qubit gate for so many gates, unless it finds next to nothing.
const GATES_A_SURE_GAIN: usize = 1_000;
/// How often a wait for the cutoff looks whether that has moved.
const RECHECK: Duration = Duration::from_millis(250);

/// How a result gets into its library's gates.
#[derive(Clone, Copy, Default)]
pub(crate) enum Spelling {
    /// It is searched in them.
    #[default]
    None,
    /// It goes back into the gates of its input.
    Back,
    /// Its input was in other gates.
    Anew,
    /// It is searched in them, but its input has a device's own gates and may well be written instead. That
    /// is then read twice more.
    OrAsWritten,
}

impl Spelling {
    pub fn of(input: &Original) -> Self {
        let may_stay = input.surplus() as usize * GATES_A_SURE_GAIN > input.size;
        match input.checker.library().is_lowered_for_search() {
            false if may_stay => Self::OrAsWritten,
            false => Self::None,
            true if input.baseline.is_lowered() || may_stay => Self::Anew,
            true => Self::Back,
        }
    }
}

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
    /// After this, nothing waits for another machine.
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
    cluster_s: f64,
    round_trip: OnceLock<Duration>,
    /// When a step first saw an interruption.
    interrupted: OnceLock<tokio::time::Instant>,
    /// The longest that a circuit has waited for what it carries.
    carrying: Mutex<Duration>,
    /// The output folder's disk, and what a sync took there at the start.
    disk: Option<(Arc<Disk>, f64)>,
    /// How many syncs follow each other at the end.
    syncs: f64,
    circuits: f64,
    /// Those that are searched to the end, and so have all their work in the last moments.
    staying: f64,
    is_cut_off: OnceCell<()>,
    write_share: f64,
    is_spelt: OnceCell<()>,
    guessed: Load,
    /// Those of the largest input, as guessed or as read.
    most_gates: AtomicU64,
    /// As it bears on writing, and on the last diffs.
    read: Mutex<[Read; 2]>,
}

impl Timetable {
    pub fn new(
        started: Instant,
        time: Duration,
        inputs: &[InputFile],
        cores: usize,
        clustered: bool,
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
            interrupted: OnceLock::new(),
            cluster_s: if clustered { CLUSTER_S } else { 0.0 },
            round_trip: OnceLock::new(),
            carrying: Mutex::default(),
            disk: None,
            syncs: 0.0,
            circuits: inputs.len() as f64,
            staying: inputs.len() as f64,
            is_cut_off: OnceCell::new(),
            write_share: WRITE_SHARE + if learns { LEARN_SHARE } else { 0.0 },
            is_spelt: OnceCell::new(),
            guessed,
            most_gates: AtomicU64::new(guessed.largest as u64),
            read: Mutex::default(),
        }
    }

    /// Takes note that an input with so many `guessed` gates was lowered to so many `gates`, and how long that `took`.
    pub fn note_read(&self, guessed: u64, gates: usize, took: Duration, writing: Writing) {
        let seconds = took.as_secs_f64().min(MOST_READ_S_PER_GATE * gates as f64);
        self.most_gates.fetch_max(gates as u64, Relaxed);
        let pieces = if writing.is_cut {
            [CUT_WRITE_PIECES, CUT_DRAIN_PIECES]
        } else {
            [1.0; 2]
        };
        let spelling = match writing.spelling {
            Spelling::None => (1.0, 1.0),
            Spelling::Back => (RESPELLING, 1.0),
            Spelling::Anew | Spelling::OrAsWritten => (SPELLING, SPELLING),
        };
        if matches!(writing.spelling, Spelling::Back | Spelling::Anew) {
            let _known_already = self.is_spelt.set(());
        }
        let stages = pieces.into_iter().zip([spelling, (1.0, 1.0)]);
        for (read, (pieces, (per_gate, per_second))) in self.read.lock().iter_mut().zip(stages) {
            read.guessed += guessed as f64;
            read.gates.add(per_gate * gates as f64, pieces);
            // Reading has been shared among cores as well as writing will be.
            (read.seconds).add(per_second * seconds, 1f64.max(pieces / CUT_WRITE_PIECES));
        }
    }

    /// Takes note that carrying `took` so much of a circuit's time.
    pub fn note_carrying(&self, took: Duration) {
        let mut longest = self.carrying.lock();
        *longest = took.max(*longest);
    }

    /// Takes note of how far away the cluster is.
    pub fn note_round_trip(&self, took: Duration) {
        self.round_trip.get_or_init(|| took);
    }

    /// Whether lack of time cannot be why a circuit has no search, by all that is known of the job now.
    pub fn is_ample(&self) -> bool {
        let [_, read] = *self.read.lock();
        let gates = read.gates.total + (self.guessed.total - read.guessed).max(0.0);
        let time = (self.time).saturating_sub(self.overhead() + *self.carrying.lock());
        is_ample(time, self.circuits as usize, gates as u64)
    }

    /// Whether a job in which no circuit has advanced `since` then has stood still for most of its time, and for
    /// longer than any one circuit's turn. Those that still wait have then not lacked time either.
    pub fn is_standstill(&self, since: Instant) -> bool {
        let still =
            (self.moments().search_end.min(Instant::now())).saturating_duration_since(since);
        let gates = self.most_gates.load(Relaxed);
        still >= self.time / 2 && is_ample(still.saturating_sub(self.overhead()), 1, gates)
    }

    /// What a job takes besides its circuits' turns.
    fn overhead(&self) -> Duration {
        let trips = (self.round_trip.get()).map_or(Duration::ZERO, |&trip| trip * JOB_TRIPS);
        trips + LEMMAS_TIME * u32::from(self.is_spelt.get().is_some())
    }

    /// What is kept back for each round trip.
    fn trip_s(&self) -> f64 {
        let trips = SETTLING_TRIPS + CLOSING_TRIPS + REPORT_TRIPS;
        let most_s = MOST_TRIPS_SHARE * self.time.as_secs_f64() / trips;
        (self.round_trip.get()).map_or(0.0, |trip| trip.as_secs_f64().min(most_s))
    }

    /// What is kept back for the nodes' work on closing all groups, of which the largest has so many `gates`.
    fn closing(&self, gates: usize) -> Duration {
        let review = (REVIEW_LAPS * review_lap(gates)).min(self.time.mul_f64(MOST_REVIEW_SHARE));
        let saves = CLOSING_A_GROUP.mul_f64(self.staying);
        let saves = saves.min(self.time.mul_f64(MOST_CLOSING_SHARE));
        (review + saves) * u32::from(self.cluster_s > 0.0)
    }

    /// The same for a job that is interrupted, and so has begun no review and ended no circuit.
    fn interrupted_closing(&self, gates: usize) -> Duration {
        MOST_INTERRUPTED.min(2 * review_lap(gates) + CLOSING_A_GROUP.mul_f64(self.circuits))
    }

    /// Waits for an interruption, and then for as long as a step towards a final result may take. Busy nodes and
    /// takeovers outlast any estimate, so all steps share one longer wait, while they `can_succeed`.
    pub async fn interruption_and_grace(
        &self,
        standing: &Standing,
        gates: usize,
        can_succeed: impl Fn() -> bool,
    ) {
        standing.interruption().await;
        if self.cluster_s > 0.0 {
            let now = tokio::time::Instant::now;
            let seen = *self.interrupted.get_or_init(now);
            let latest = seen + INTERRUPTED_CLOSING + MOST_INTERRUPTED;
            let estimate = INTERRUPTED_CLOSING + self.interrupted_closing(gates);
            tokio::time::sleep_until(latest.min(now() + estimate)).await;
            while now() + RECHECK <= seen + INTERRUPTED_PATIENCE
                && !standing.is_deleted()
                && can_succeed()
            {
                tokio::time::sleep(RECHECK).await;
            }
        }
    }

    /// Until when the last diffs are waited for, between a circuit's `search_end` and its `cutoff`, if
    /// its largest group has so many `gates`.
    pub fn settled_by(&self, search_end: Instant, cutoff: Instant, gates: usize) -> Instant {
        let drain = cutoff.saturating_duration_since(search_end);
        let closing = Duration::from_secs_f64(CLOSING_TRIPS * self.trip_s())
            + self.closing(gates).min(drain.mul_f64(MOST_OF_DRAIN));
        match self.cluster_s > 0.0 {
            true => search_end + drain.saturating_sub(closing).mul_f64(SETTLING_SHARE),
            false => search_end + drain,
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
        let write_s = LEAST_S + self.cluster_s / 2.0 + self.write_share * seconds + writing_s;
        let sync_s = self.sync_s();
        let files_s = sync_s * self.syncs
            + WRITE_S_PER_CIRCUIT * self.staying / self.cores.min(MOST_WRITERS) as f64
            + REPORT_S_PER_CIRCUIT * self.circuits;
        let one_result_s = ((SYNCS_PER_RESULT + 1.0) * sync_s).min(MOST_SYNCS_SHARE * seconds);
        let files_s = files_s.min(MOST_MEASURED_SHARE * seconds).max(one_result_s);
        let write_s = write_s + files_s + REPORT_TRIPS * self.trip_s();
        let drain_s = LEAST_S.min(MOST_LEAST_DRAIN_SHARE * seconds)
            + self.cluster_s
            + (SETTLING_TRIPS + CLOSING_TRIPS) * self.trip_s()
            + DRAIN_SHARE * seconds
            + self.closing(for_drain.gates.largest as usize).as_secs_f64()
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

    /// Waits for the cutoff of the circuit that has this `ticket`.
    pub async fn cutoff_of(&self, ticket: &Ticket) {
        let own = async { sleep_until(ticket.dismissal.wait().await.cutoff.into()).await };
        tokio::select! {
            biased;
            () = self.cutoff() => {}
            () = own => {}
        }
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

    /// How often to look for a better selection.
    pub fn poll(&self) -> Duration {
        (self.time / 60).clamp(Duration::from_millis(50), Duration::from_secs(5))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn input(gates: u64) -> InputFile {
        let (path, name) = ("a".into(), "a".into());
        InputFile { path, name, gates }
    }

    #[test]
    fn one_rzz_among_many_gates_keeps_no_time_back() {
        let checker = std::sync::Arc::new(regraft_check::Checker::new(
            regraft_rules::Library::builtin(),
        ));
        for (count, may_stay) in [(1, false), (100, true)] {
            let gates = "cx q[0],q[1];".repeat(2_000) + &"rzz(0.3) q[0],q[1];".repeat(count);
            let text = format!("OPENQASM 2.0; qreg q[2]; {gates}").into_bytes();
            let read = regraft_circuit::read_with_vocabulary(&text, checker.library().gate_set());
            let (program, gates) = read.unwrap();
            let mut input = Original::new(program, checker.clone(), None);
            input.baseline = regraft_owner::Baseline::new(&input, (&text, &gates), false).unwrap();
            assert_eq!(
                matches!(Spelling::of(&input), Spelling::OrAsWritten),
                may_stay
            );
        }
    }

    #[test]
    fn time_is_not_ample_for_a_file_that_expands_a_far_cluster_or_lemmas() {
        let time = Duration::from_secs(3);
        let table = || Timetable::new(Instant::now(), time, &[input(10)], 1, true, false);
        assert!(table().is_ample());
        let (expands, far) = (table(), table());
        expands.note_read(10, 2_000_000, Duration::ZERO, Writing::default());
        far.note_round_trip(Duration::from_millis(150));
        let spelt = table();
        let (is_cut, spelling) = (false, Spelling::Anew);
        spelt.note_read(10, 10, Duration::ZERO, Writing { is_cut, spelling });
        assert!(!expands.is_ample() && !far.is_ample() && !spelt.is_ample());
    }

    #[test]
    fn a_late_advance_or_the_turn_of_a_large_circuit_is_no_standstill() {
        let time = Duration::from_secs(20);
        let started = Instant::now() - time;
        let is_standstill = |gates, advanced| {
            let inputs = [vec![input(100); 500], vec![input(gates)]].concat();
            Timetable::new(started, time, &inputs, 64, true, false)
                .is_standstill(started + advanced)
        };
        assert!(is_standstill(100, time / 20));
        assert!(!is_standstill(100, time / 2) && !is_standstill(500_000, Duration::ZERO));
    }

    #[test]
    fn a_large_group_has_time_for_a_lap_of_its_review_after_its_last_diffs() {
        let (gates, time) = (2_000_000, Duration::from_secs(60));
        let table = Timetable::new(Instant::now(), time, &[input(gates)], 16, true, false);
        table.note_read(gates, gates as usize, Duration::ZERO, Writing::default());
        let Moments {
            search_end, cutoff, ..
        } = table.moments();
        let settled_by = table.settled_by(search_end, cutoff, gates as usize);
        assert!(cutoff - settled_by >= review_lap(gates as usize));
        assert!(settled_by - search_end >= Duration::from_secs(1));
    }

    #[test]
    fn a_last_review_has_time_at_half_its_speed() {
        let (gates, time) = (500_000, Duration::from_secs(30));
        let table = Timetable::new(Instant::now(), time, &[input(gates)], 16, true, false);
        table.note_read(gates, gates as usize, Duration::ZERO, Writing::default());
        let moments = table.moments();
        let settled_by = table.settled_by(moments.search_end, moments.cutoff, gates as usize);
        assert!(moments.cutoff - settled_by >= 2 * review_lap(gates as usize));
    }

    #[tokio::test(start_paused = true)]
    async fn ctrl_c_waits_for_the_review_of_a_large_group_but_not_for_ever() {
        let (time, ctrl_c) = (Duration::from_secs(1_200), Duration::from_secs(60));
        for (gates, is_clustered, least_s, most_s) in [
            (2_000_000, true, 5.0, 9.5),
            (50_000_000, true, 5.0, 9.5),
            (1_000, true, 1.0, 2.0),
            (2_000_000, false, 0.0, 0.0),
        ] {
            let table = Timetable::new(
                Instant::now(),
                time,
                &[input(gates)],
                16,
                is_clustered,
                false,
            );
            let standing = Arc::new(Standing::new(Instant::now()));
            let wait = table.interruption_and_grace(&standing, gates as usize, || false);
            let (_, pressed) = tokio::join!(wait, async {
                tokio::time::sleep(ctrl_c).await;
                standing.interrupt();
                tokio::time::Instant::now()
            });
            let waited_s = pressed.elapsed().as_secs_f64();
            assert!(
                (least_s..=most_s).contains(&waited_s),
                "{gates} gates: {waited_s} s"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_steps_after_ctrl_c_share_one_limit() {
        for (gates, limits_s) in [(1_000, 7.0..=8.6), (50_000_000, 9.0..=9.5)] {
            let (started, time) = (Instant::now(), Duration::from_secs(1_200));
            let table = Timetable::new(started, time, &[input(gates)], 16, true, false);
            let standing = Standing::new(started);
            standing.interrupt();
            let pressed = tokio::time::Instant::now();
            for gates in [gates as usize, 0] {
                (table.interruption_and_grace(&standing, gates, || true)).await;
            }
            let waited_s = pressed.elapsed().as_secs_f64();
            assert!(limits_s.contains(&waited_s), "{gates} gates: {waited_s} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_does_not_wait_to_close_a_job_that_is_deleted() {
        let (started, time) = (Instant::now(), Duration::from_secs(1_200));
        let table = Timetable::new(started, time, &[input(1_000)], 16, true, false);
        let standing = Standing::new(started);
        standing.halt(regraft_node::Error::Deleted.to_string());
        let deleted = tokio::time::Instant::now();
        (table.interruption_and_grace(&standing, 1_000, || true)).await;
        assert!(deleted.elapsed() < Duration::from_secs(2));
    }

    #[test]
    fn an_input_in_rzz_keeps_time_back_to_be_written_as_it_is() {
        let text = b"OPENQASM 2.0; qreg q[2]; rzz(0.3) q[0],q[1];";
        let checker = Arc::new(regraft_check::Checker::new(
            regraft_rules::Library::builtin(),
        ));
        let (program, gates) =
            regraft_circuit::read_with_vocabulary(text, checker.library().gate_set()).unwrap();
        let mut input = Original::new(program, checker, None);
        input.baseline = regraft_owner::Baseline::new(&input, (text, &gates), false).unwrap();
        let (started, time) = (Instant::now(), Duration::from_secs(60));
        let table = Timetable::new(started, time, &[self::input(1_000_000)], 4, false, false);
        let (is_cut, spelling) = (false, Spelling::of(&input));
        table.note_read(
            1_000_000,
            3_000_000,
            Duration::from_millis(700),
            Writing { is_cut, spelling },
        );
        assert!(started + time - table.moments().cutoff > Duration::from_secs(8));
    }

    #[test]
    fn many_groups_have_time_to_be_closed() {
        let (inputs, time) = (vec![input(100); 400], Duration::from_secs(20));
        let table = Timetable::new(Instant::now(), time, &inputs, 16, true, false);
        let Moments {
            search_end, cutoff, ..
        } = table.moments();
        let needed = 400 * CLOSING_A_GROUP;
        assert!(cutoff - table.settled_by(search_end, cutoff, 100) >= needed);
        assert!(table.interrupted_closing(100) >= needed);
    }

    #[test]
    fn the_stages_stay_in_order_however_short_the_time() {
        let started = Instant::now();
        for millis in [0, 100, 5_000, 1_200_000] {
            let time = Duration::from_millis(millis);
            let table = Timetable::new(started, time, &[input(2_000_000)], 1, true, true).moments();
            assert!(table.search_end(started) <= table.cutoff && table.cutoff <= table.last_word);
            assert_eq!(table.search_end(started) > started, millis >= 5_000);
        }
    }

    #[test]
    fn slow_reading_or_a_file_that_expands_brings_the_cutoff_forward_within_bounds() {
        let (started, time) = (Instant::now(), Duration::from_secs(100));
        let inputs = vec![input(1_000_000); 9];
        let kept_s = |gates, read_ms| {
            let table = Timetable::new(started, time, &inputs, 4, false, false);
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
        let table = Timetable::new(started, time, &[input(100)], 1, false, false);
        let table = table.with_results(1, &disk, 32);
        let [quick, uneven, slow, stalled] = [1, 30, 1_000, 60_000].map(|ms| {
            take(ms);
            (started + time - table.moments().cutoff).as_secs_f64()
        });
        assert!(quick < 0.5 && uneven == quick && slow > 6.0 && stalled < 7.0);
    }

    #[test]
    fn only_a_result_in_other_gates_than_its_input_has_much_more_time_to_be_written() {
        let (started, time) = (Instant::now(), Duration::from_secs(60));
        let kept_s = |spellings: [Spelling; 2]| {
            let gates = [2_000_000, 100];
            let table = Timetable::new(started, time, &gates.map(input), 1, false, false);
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
        let table = Timetable::new(started, time, inputs, 1, false, false);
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
