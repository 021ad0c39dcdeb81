//! Reads a batch's inputs within the client's memory, so that one which is too large fails alone.

use std::fmt;

use anyhow::{Context, ensure};
use regraft_qasm::{Basis, Program, Vocabulary, read_input_within};
use regraft_runtime::sync::Mutex;

use crate::headroom::Headroom;
use crate::inputs::InputFile;
use crate::memory::{Room, Turn};

/// What a list of gates takes for each while it grows.
const READING_BYTES_PER_GATE: u64 = 64;
/// A file that is no larger is always read.
const SMALL_FILE_BYTES: u64 = 16 << 20;
/// A smaller one takes no turn.
pub(crate) const TINY_FILE_BYTES: u64 = 1 << 20;
/// The texts that are read side by side share one part in so many of the circuits' memory.
const TEXTS_PART: u64 = 4;
/// A file that is read alone leaves one part in so many of the spare memory to those that take no turn.
const OTHERS_PART: u64 = 8;

/// An input has more gates than its reader had a turn for. It may fit in a larger turn.
#[derive(Debug)]
pub(crate) struct Outgrown;

impl fmt::Display for Outgrown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("it has more gates than its turn is for")
    }
}

/// See the module.
pub(crate) struct Intake {
    /// No circuit with more could be held.
    most_gates: usize,
    /// Every thread can read so many at once.
    shared_gates: usize,
    /// Held while more are read.
    alone: Mutex<()>,
    texts: Room,
}

impl Intake {
    /// For so many `threads`, and circuits that share some `bytes` and take `bytes_per_gate` once read.
    pub fn new(bytes: u64, bytes_per_gate: u64, threads: usize) -> Self {
        let most_gates = bytes / bytes_per_gate;
        let shared_gates = bytes / READING_BYTES_PER_GATE / threads.max(1) as u64;
        Self {
            most_gates: most_gates as usize,
            shared_gates: shared_gates.min(most_gates) as usize,
            alone: Mutex::default(),
            texts: Room::new(bytes / TEXTS_PART),
        }
    }

    /// Waits until the text of `input` fits beside those that are being read, and keeps room for it.
    /// Fails if it would end the job even alone. Also returns how many gates fit beside it.
    pub async fn admit_file(
        &self,
        input: &InputFile,
        headroom: &Headroom,
    ) -> anyhow::Result<(Turn, usize)> {
        let bytes = input.bytes();
        let gates = input.gates.min(self.most_gates as u64);
        let needed_bytes = bytes + gates * READING_BYTES_PER_GATE;
        let too_few = || share_if_short(headroom.spare_bytes()?, needed_bytes);
        let turn = self.texts.take(bytes).await;
        if bytes <= SMALL_FILE_BYTES || too_few().is_none() {
            return Ok((turn, usize::MAX));
        }
        drop(turn);
        let alone = self.texts.take(u64::MAX).await;
        let Some(share_bytes) = too_few() else {
            return Ok((alone, usize::MAX));
        };
        ensure!(
            bytes <= share_bytes,
            "{}: it would not fit in memory: the file has {} MiB, and this process has {} MiB left \
             for it; give it more memory, or a run of its own",
            input.path.display(),
            bytes >> 20,
            share_bytes >> 20
        );
        let gates = (share_bytes - bytes) / READING_BYTES_PER_GATE;
        Ok((alone, gates as usize))
    }

    /// Lowers `text` to `gates`, and fails as soon as it has too many: for the process, or for the `turn_gates`
    /// that the caller has room for.
    pub fn read(
        &self,
        text: &[u8],
        gates: &Basis,
        turn_gates: usize,
    ) -> anyhow::Result<(Program, Vocabulary)> {
        let room = self.most_gates.min(turn_gates);
        let mut program = read_input_within(text, gates, self.shared_gates.min(room))?;
        if program.is_none() && self.shared_gates < room {
            let _alone = self.alone.lock();
            program = read_input_within(text, gates, room)?;
        }
        ensure!(program.is_some() || room == self.most_gates, Outgrown);
        program.with_context(|| {
            format!(
                "it would not fit in memory: it lowers to more than the {} gates that this process \
                 has room for in a batch; give it more memory, or a run of its own",
                self.most_gates
            )
        })
    }
}

/// What one file may take of `spare_bytes`, if that is less than it needs.
fn share_if_short(spare_bytes: u64, needed_bytes: u64) -> Option<u64> {
    Some(spare_bytes - spare_bytes / OTHERS_PART).filter(|&share| share < needed_bytes)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::timetable::tests::input;

    #[test]
    fn a_file_that_would_leave_the_others_no_memory_is_refused() {
        for needed_bytes in [701, 790, 900] {
            assert_eq!(share_if_short(800, needed_bytes), Some(700));
        }
        assert_eq!(share_if_short(800, 700), None);
    }

    #[tokio::test]
    #[should_panic(expected = "the other file waits")]
    async fn known_issue_a_file_that_stalls_halfway_keeps_its_turn_for_memory() {
        let (intake, headroom) = (Intake::new(100 << 20, 100, 2), Headroom::new(2));
        let (large, other) = (input(2_000_000), input(100_000));
        let _stalled = intake.admit_file(&large, &headroom).await.unwrap();
        let turn = intake.admit_file(&other, &headroom).now_or_never();
        assert!(turn.is_some(), "the other file waits");
    }

    #[tokio::test]
    #[cfg(target_os = "linux")]
    #[should_panic(expected = "it takes what the others will grow into")]
    async fn known_issue_a_large_file_takes_the_memory_of_circuits_that_are_yet_to_grow() {
        let headroom = Headroom::new(2);
        let spare_bytes = headroom.spare_bytes().unwrap();
        let intake = Intake::new(spare_bytes / 4 * 3, 100, 2);
        let large = input(spare_bytes / 2 / input(1).bytes());
        let turn = intake.admit_file(&large, &headroom).now_or_never();
        assert!(
            !matches!(turn, Some(Ok(_))),
            "it takes what the others will grow into"
        );
    }
}
