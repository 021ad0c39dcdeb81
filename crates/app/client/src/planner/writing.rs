//! When a local run ends its search, and begins to write.
//!
//! How long the end takes depends on the machine and on what else runs there. Reading the inputs
//! is much the same work as writing the results, so its pace sets what is kept back.

use regraft_owner::pace::{MOST_READ_S_PER_GATE, Spelling, WRITE_PER_READ, WRITE_S_PER_GATE};

use super::{MOST_MEASURED_SHARE, Terms};

/// How many cores share the writing of a circuit that is cut into regions, and its last diffs.
const CUT_WRITE_PIECES: f64 = 2.0;
const CUT_DRAIN_PIECES: f64 = 16.0;
/// Files that have been read speak for at most so many times their size of others.
const MOST_ALIKE: f64 = 16.0;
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
/// Counts are waited for during this share of the writing and the closing.
const COUNTING_SHARE: f64 = 0.4;
/// The last look at one group, and its counts.
const DRAIN_S_PER_CIRCUIT: f64 = 500e-6;
/// The last diffs get this long at least, up to this share of the time. Being late for them costs no result.
const LEAST_DRAIN: (f64, f64) = (0.03, 0.08);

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

/// The moments at which a local run moves on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moments<T> {
    /// The earliest that any circuit is due to end.
    pub search_end: T,
    /// What has not been checked by now stays out of the results.
    pub cutoff: T,
    /// After this, nothing waits for counts.
    pub last_word: T,
}

/// What the results of a batch will take. It changes while inputs are being read.
#[derive(Clone, Copy)]
pub(crate) struct Forecast {
    write_share: f64,
    guessed: Load,
    /// As it bears on writing, and on the last diffs.
    read: [Read; 2],
}

impl Forecast {
    /// For inputs that are guessed to have so many `gates`, in a run that `learns` rewrites or not.
    pub fn new(gates: impl IntoIterator<Item = u64>, learns: bool) -> Self {
        let mut guessed = Load::default();
        gates.into_iter().for_each(|it| guessed.add(it as f64, 1.0));
        Self {
            write_share: WRITE_SHARE + if learns { LEARN_SHARE } else { 0.0 },
            guessed,
            read: Default::default(),
        }
    }

    /// Takes note that an input with so many `guessed` gates was lowered to so many `gates` in `took_s`.
    pub fn note_read(&mut self, guessed: u64, gates: usize, took_s: f64, writing: Writing) {
        let seconds = took_s.min(MOST_READ_S_PER_GATE * gates as f64);
        let pieces = if writing.is_cut {
            [CUT_WRITE_PIECES, CUT_DRAIN_PIECES]
        } else {
            [1.0; 2]
        };
        let spelling = writing.spelling.factors();
        let stages = pieces.into_iter().zip([spelling, (1.0, 1.0)]);
        for (read, (pieces, (per_gate, per_second))) in self.read.iter_mut().zip(stages) {
            read.guessed += guessed as f64;
            read.gates.add(per_gate * gates as f64, pieces);
            // Reading has been shared among cores as well as writing will be.
            (read.seconds).add(per_second * seconds, 1f64.max(pieces / CUT_WRITE_PIECES));
        }
    }

    /// How long writing all results on `cores` may take, apart from what grows with the job's time, if
    /// each takes so many `times` as long as is expected.
    fn writing_s(&self, time_s: f64, read: Read, cores: usize, times: f64) -> f64 {
        let most_s = MOST_MEASURED_SHARE * time_s;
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

    /// The moments, by all that is known now.
    pub fn moments(&self, terms: &Terms) -> Moments<f64> {
        let ([for_writing, for_drain], time_s, cores) = (self.read, terms.time_s, terms.cores);
        let write_s = self.write_share * time_s + self.writing_s(time_s, for_writing, cores, 1.0);
        let cutoff_s = terms.planned_end_s() - write_s;
        let diffs_s = self.writing_s(time_s, for_drain, DRAIN_SPREAD * cores, DRAIN_PER_WRITE);
        let looks_s = DRAIN_S_PER_CIRCUIT * terms.last_results as f64;
        let drain_s = LEAST_DRAIN.0.min(LEAST_DRAIN.1 * time_s)
            + DRAIN_SHARE * time_s
            + (LAST_REWRITE_SHARE * time_s).min(LAST_REWRITE_S)
            + looks_s.min(MOST_MEASURED_SHARE * time_s)
            + diffs_s;
        Moments {
            search_end: (cutoff_s - drain_s).max(0.0),
            cutoff: cutoff_s.max(0.0),
            last_word: (cutoff_s + COUNTING_SHARE * (write_s + terms.closing_s())).max(0.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file that has been read: its guessed gates, its true ones, how long that took, and how it is spelt.
    type Lowered = (u64, usize, f64, Spelling);

    /// What is kept back after the search and after the cutoff, for inputs with these `guessed` gates.
    fn kept_s(time_s: f64, cores: usize, guessed: &[u64], read: &[Lowered]) -> [f64; 2] {
        let mut forecast = Forecast::new(guessed.iter().copied(), false);
        for &(guessed, gates, took_s, spelling) in read {
            let is_cut = false;
            forecast.note_read(guessed, gates, took_s, Writing { is_cut, spelling });
        }
        let moments = forecast.moments(&Terms::new(time_s, guessed.len(), cores));
        assert!(moments.search_end <= moments.cutoff && moments.cutoff <= moments.last_word);
        [moments.search_end, moments.cutoff].map(|it| time_s - it)
    }

    #[test]
    fn the_cutoff_follows_what_has_been_read_within_bounds() {
        const M: u64 = 1_000_000;
        use Spelling::{None as Plain, OrAsWritten};
        let nine = &[M; 9][..];
        // The time, the cores, the guesses, the one file that is read, and what is kept back after the cutoff.
        for (case, time_s, cores, guessed, read, kept) in [
            ("quick", 100.0, 4, nine, (M, M, 0.1, Plain), 1.0..3.6),
            ("slow", 100.0, 4, nine, (M, M, 1.0, Plain), 10.0..11.5),
            ("stalled", 100.0, 4, nine, (M, M, 60.0, Plain), 11.5..27.0),
            (
                "expands",
                100.0,
                4,
                nine,
                (M, 15 * M, 0.1, Plain),
                24.0..30.0,
            ),
            (
                "in rzz",
                60.0,
                4,
                &[M],
                (M, 3 * M, 0.7, OrAsWritten),
                8.0..15.0,
            ),
            (
                "no sample",
                1e3,
                1,
                &[2 * M, 80],
                (80, M, 0.0, Plain),
                8.0..28.0,
            ),
            (
                "wild guess",
                1e3,
                1,
                &[1 << 40, 80],
                (80, 80, 0.0, Plain),
                8.0..265.0,
            ),
            (
                "a file",
                1e3,
                1,
                &[4 * M],
                (4 * M, 4 * M, 0.0, Plain),
                10.2..10.3,
            ),
            ("a pipe", 1e3, 1, &[0], (0, 4 * M, 0.0, Plain), 10.2..10.3),
        ] {
            let read = (read.0, read.1 as usize, read.2, read.3);
            let [_, kept_s] = kept_s(time_s, cores, guessed, &[read]);
            assert!(kept.contains(&kept_s), "{case}: {kept_s}");
        }
    }

    #[test]
    fn only_a_result_in_other_gates_than_its_input_has_much_more_time_to_be_written() {
        let kept_s = |[large, small]: [Spelling; 2]| {
            let read = [(2_000_000, 2_000_000, 0.8, large), (100, 100, 4e-5, small)];
            kept_s(60.0, 1, &[2_000_000, 100], &read)[0]
        };
        let plain_s = kept_s([Spelling::None; 2]);
        assert!(kept_s([Spelling::Back; 2]) < 1.1 * plain_s);
        assert!(kept_s([Spelling::None, Spelling::Anew]) < 1.1 * plain_s);
        assert!(kept_s([Spelling::Anew, Spelling::None]) > 1.5 * plain_s);
    }
}
