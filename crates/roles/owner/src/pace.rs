//! How long a result takes to write. Reading its input is much the same work, so that sets the pace.

use std::time::Duration;

use crate::original::Original;

/// Writing one gate of a result and reading it back, with its share of the proof, on a fast core that
/// is free.
pub const WRITE_S_PER_GATE: f64 = 0.55e-6;
/// What is kept back for writing a circuit, as a multiple of the time that reading it took.
pub const WRITE_PER_READ: f64 = 3.0;
/// Reading that takes longer than this has been waiting for a core, which says little about writing.
pub const MOST_READ_S_PER_GATE: f64 = 5e-6;
/// A node reads in the rush of a job's start, and writes while only workers run, which give way.
const MOST_READ_S_ON_A_NODE: f64 = 1.5e-6;
/// How many times as long writing takes if a result must be spelt in other gates than its input has.
const SPELLING: f64 = 4.0;
/// The same for each lowered gate of an input in a device's gates. Its text is as long as its result's,
/// so the time that it took to read needs no such factor.
const RESPELLING: f64 = 1.5;
/// The shortest search removes a two-qubit gate for so many gates, unless it finds next to nothing.
const GATES_A_SURE_GAIN: usize = 1_000;

/// How long before its deadline a node has a result final when all goes as planned, in a job of `job_ms`.
pub fn slack_ms(job_ms: u64) -> u64 {
    200 + (job_ms / 25).min(1_500)
}

/// What a job takes besides its circuits' turns: the `round_trip`s of its start, its first turn and its end, and
/// the loading of lemmas if its results are spelt.
pub fn overhead(round_trip: Duration, is_spelt: bool) -> Duration {
    const JOB_TRIPS: u32 = 40;
    const LEMMAS_TIME: Duration = Duration::from_secs(2);

    JOB_TRIPS * round_trip + LEMMAS_TIME * u32::from(is_spelt)
}

/// How a result gets into its library's gates.
#[derive(Clone, Copy, Default)]
pub enum Spelling {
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

/// Whether `input` has so many of a device's own gates that it may well be written instead of its result.
pub(crate) fn may_well_stay(input: &Original) -> bool {
    input.surplus() as usize * GATES_A_SURE_GAIN > input.size
}

impl Spelling {
    /// That of the results of `input`.
    pub fn of(input: &Original) -> Self {
        let may_stay = may_well_stay(input);
        match input.checker.library().is_lowered_for_search() {
            false if may_stay => Self::OrAsWritten,
            false => Self::None,
            true if input.baseline.is_lowered() || may_stay => Self::Anew,
            true => Self::Back,
        }
    }

    /// How many times as long writing takes, by the gates and by the time of reading.
    pub fn factors(self) -> (f64, f64) {
        match self {
            Self::None => (1.0, 1.0),
            Self::Back => (RESPELLING, 1.0),
            Self::Anew | Self::OrAsWritten => (SPELLING, SPELLING),
        }
    }
}

/// The seconds that a node's core takes to write a result of `input`, whose reading `took` so long.
pub(crate) fn writing_s(input: &Original, took: Duration) -> f64 {
    let (gates, (per_gate, per_second)) = (input.size as f64, Spelling::of(input).factors());
    let read_s = took.as_secs_f64().min(MOST_READ_S_ON_A_NODE * gates);
    (per_gate * WRITE_S_PER_GATE * gates).max(per_second * WRITE_PER_READ * read_s)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{JobLibraries, Recipe, lower, read_whole};

    fn lowered(gates: &str) -> Original {
        let text = format!("OPENQASM 2.0; qreg q[2]; {gates}").into_bytes();
        let lowered = lower(
            text,
            &Recipe::default(),
            &JobLibraries::default(),
            read_whole,
        );
        lowered.unwrap().input
    }

    #[test]
    fn one_rzz_among_many_gates_keeps_no_time_back() {
        for (count, may_stay) in [(1, false), (100, true)] {
            let gates = "cx q[0],q[1];".repeat(2_000) + &"rzz(0.3) q[0],q[1];".repeat(count);
            let spelling = Spelling::of(&lowered(&gates));
            assert_eq!(matches!(spelling, Spelling::OrAsWritten), may_stay);
        }
    }

    #[test]
    fn a_node_keeps_time_back_to_write_an_input_as_it_is() {
        let [own, plain] = ["rzz(0.3) q[0],q[1];", "cx q[0],q[1]; t q[1]; cx q[0],q[1];"]
            .map(|it| writing_s(&lowered(&format!("{it} cx q[1],q[0];")), Duration::ZERO));
        assert!(own > 3.9 * plain);
    }
}
