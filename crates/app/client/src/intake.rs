//! Reads a batch's inputs within the client's memory, so that one which is too large fails alone.

mod text;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use regraft_qasm::{Basis, Program, Vocabulary, read_input_within};
use regraft_runtime::collections::HashSet;
use regraft_runtime::sync::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::deadline::Task;
use crate::headroom::Headroom;
use crate::inputs::InputFile;
use crate::memory::{Room, Turn};
use crate::readers::Readers;
use crate::resources::Resources;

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
/// One that has lost its head start leaves so much to their search.
const SEARCH_PART: u64 = 2;
/// A file that gives nothing for so long has stalled. It doubles each time, so that any file is read in the end.
const FIRST_STALL: Duration = Duration::from_secs(1);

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
    /// A larger text may leave too little memory for the search of other circuits.
    filling_bytes: u64,
    /// The files of that size which have stalled.
    stalled: watch::Sender<HashSet<PathBuf>>,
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
            filling_bytes: bytes.max(SMALL_FILE_BYTES),
            stalled: watch::Sender::default(),
        }
    }

    /// The rest of a batch waits for `input` to be read, if they might not fit beside its text. This ends
    /// if it stalls.
    pub fn head_start(&self, input: &InputFile) -> Option<impl Future<Output = ()> + use<>> {
        let (mut stalled, path) = (self.stalled.subscribe(), input.path.clone());
        let stall = async move { drop(stalled.wait_for(|it| it.contains(&path)).await) };
        self.is_filling(input).then_some(stall)
    }

    fn is_filling(&self, input: &InputFile) -> bool {
        input.bytes() > self.filling_bytes
    }

    fn note_stall(&self, input: &InputFile) {
        (self.stalled)
            .send_if_modified(|it| self.is_filling(input) && it.insert(input.path.clone()));
    }

    /// Waits for the `first_byte` of `input`, and notes if that stalls.
    pub async fn watch<T>(&self, input: &InputFile, first_byte: impl Future<Output = T>) -> T {
        let mut first_byte = std::pin::pin!(first_byte);
        if let Ok(given) = timeout(FIRST_STALL, &mut first_byte).await {
            return given;
        }
        self.note_stall(input);
        first_byte.await
    }

    /// Reads `input` in a turn of `readers`. Returns its text, the room for that, and how many gates fit beside it.
    pub async fn text(
        &self,
        input: &InputFile,
        readers: &Readers,
        Resources {
            deadline, headroom, ..
        }: &Resources,
    ) -> anyhow::Result<(Vec<u8>, Turn, usize)> {
        let (task, mut patience) = (Task::reading(input.gates), FIRST_STALL);
        loop {
            let admitted = deadline.within(task, "it was read", self.admit_file(input, headroom));
            let (turn, gates) = readers.step_aside_for(admitted).await?;
            let read = text::read_unless_stalled(input, turn, patience, || self.note_stall(input));
            if let Some((text, turn)) = readers
                .wait_for(deadline.within(task, "it was read", read))
                .await?
            {
                return Ok((text, turn, gates));
            }
            patience *= 2;
        }
    }

    /// Waits until the text of `input` fits beside those that are being read, and keeps room for it.
    /// Fails if it would end the job even alone. Also returns how many gates fit beside it.
    async fn admit_file(
        &self,
        input: &InputFile,
        headroom: &Headroom,
    ) -> anyhow::Result<(Turn, usize)> {
        let bytes = input.bytes();
        let gates = input.gates.min(self.most_gates as u64);
        let needed_bytes = bytes + gates * READING_BYTES_PER_GATE;
        let others_part = match self.stalled.borrow().contains(&input.path) {
            true => SEARCH_PART,
            false => OTHERS_PART,
        };
        let too_few = || share_if_short(headroom.spare_bytes()?, others_part, needed_bytes);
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
fn share_if_short(spare_bytes: u64, others_part: u64, needed_bytes: u64) -> Option<u64> {
    Some(spare_bytes - spare_bytes / others_part).filter(|&share| share < needed_bytes)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures_util::FutureExt;
    use rustix::fs::{CWD, Mode, mkfifoat};
    use tokio::io::AsyncWriteExt;
    use tokio::time::advance;

    use super::*;
    use crate::timetable::tests::input;

    #[test]
    fn a_file_that_would_leave_the_others_no_memory_is_refused() {
        for needed_bytes in [701, 790, 900] {
            assert_eq!(share_if_short(800, OTHERS_PART, needed_bytes), Some(700));
        }
        assert_eq!(share_if_short(800, OTHERS_PART, 700), None);
    }

    #[tokio::test]
    async fn a_file_that_stalls_halfway_gives_up_its_memory_and_is_read_again() {
        let folder = tempfile::tempdir().unwrap();
        let resources = Resources::new(folder.path(), 2, 2, false, false).unwrap();
        let (intake, readers) = (Intake::new(100 << 20, 100, 2), Readers::new(0));
        let file = |name, gates| InputFile {
            path: folder.path().join(name),
            ..input(gates)
        };
        let (large, other) = (file("large", 2_000_000), file("other", 100_000));
        std::fs::write(&other.path, "all").unwrap();
        mkfifoat(CWD, &large.path, Mode::RWXU).unwrap();
        let mut pipe = std::fs::File::options()
            .read(true)
            .write(true)
            .open(&large.path)
            .unwrap();
        pipe.write_all(b"a").unwrap();
        let read = async |file| intake.text(file, &readers, &resources).await.unwrap().0;
        let meanwhile = async {
            let text = tokio::time::timeout(Duration::from_secs(60), read(&other)).await;
            std::fs::rename(&other.path, &large.path).unwrap();
            drop(pipe);
            text.expect("the other file waits")
        };
        assert_eq!(
            tokio::join!(read(&large), meanwhile),
            (b"all".into(), b"all".into())
        );
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    async fn a_file_keeps_its_head_start_however_slowly_it_is_read_until_it_stalls() {
        let folder = tempfile::tempdir().unwrap();
        let resources = Resources::new(folder.path(), 2, 2, false, false).unwrap();
        let (intake, readers) = (Intake::new(SMALL_FILE_BYTES, 100, 2), Readers::new(0));
        let large = InputFile {
            path: folder.path().join("large"),
            ..input(2_000_000)
        };
        mkfifoat(CWD, &large.path, Mode::RWXU).unwrap();
        let mut options = tokio::net::unix::pipe::OpenOptions::new();
        let mut pipe = options.read_write(true).open_sender(&large.path).unwrap();
        let mut head_start = Box::pin(intake.head_start(&large).unwrap());
        let trickle = async {
            for _ in 0..20 {
                pipe.write_all(&vec![0; 1 << 20]).await.unwrap();
                advance(FIRST_STALL / 2).await;
                assert!(head_start.as_mut().now_or_never().is_none());
            }
            while head_start.as_mut().now_or_never().is_none() {
                advance(FIRST_STALL).await;
            }
        };
        tokio::select! {
            _ = intake.text(&large, &readers, &resources) => panic!("the file has no end"),
            ended = timeout(1_000 * FIRST_STALL, trickle) => ended.expect("the others wait for ever"),
        }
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
