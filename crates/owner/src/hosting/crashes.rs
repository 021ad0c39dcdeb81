//! Keeps a circuit that kills its owner's node from killing one node after another.
//!
//! Nodes also die for other reasons, so a count of owners shows nothing. Instead each successor saves a
//! note before and after each step that takes much memory. One whose last note began a step has died in it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use regraft_control::Fence;
use regraft_job::stored::{FileGroup, Note};
use regraft_runtime::task::{JoinHandle, spawn};
use tokio::time::timeout;

/// A circuit fails once so many successors have died in such a step.
const MOST_DEATHS: usize = 3;
/// How long a step waits for its note.
const NOTE_PATIENCE: Duration = Duration::from_secs(1);

/// Fails if `notes` show that the circuit at `place` kills its owners.
pub(super) fn check(notes: &[Note], place: u32) -> anyhow::Result<()> {
    let mut marks = BTreeMap::<u32, u32>::new();
    for note in notes {
        if let &Note::Working {
            place: of,
            epoch,
            mark,
        } = note
            && of == place
        {
            let latest = marks.entry(epoch).or_default();
            *latest = mark.max(*latest);
        }
    }
    let deaths = marks.values().filter(|&mark| mark % 2 == 1).count();
    ensure!(
        deaths < MOST_DEATHS,
        "{deaths} nodes have died while they read or wrote it; it may need nodes with more memory"
    );
    Ok(())
}

/// Saves one owner's notes.
pub(super) struct Marks {
    /// `None` for a first owner, so that a job without faults saves none.
    files: Option<FileGroup>,
    fence: Fence,
    count: AtomicU32,
}

impl Marks {
    pub fn new(files: Option<FileGroup>, fence: Fence) -> Self {
        Self {
            files,
            fence,
            count: AtomicU32::new(0),
        }
    }

    fn mark(&self) -> Option<JoinHandle<()>> {
        let (files, Fence { circuit, epoch }) = (self.files.clone()?, self.fence);
        let note = Note::Working {
            place: circuit.place,
            epoch,
            mark: self.count.fetch_add(1, Relaxed) + 1,
        };
        Some(spawn(async move { drop(files.save_note(&note).await) }))
    }

    /// Does one such `step`. The second note is saved even if this is dropped.
    pub async fn around<T>(&self, step: impl FnOnce() -> T) -> T {
        struct End<'a>(&'a Marks);

        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.mark();
            }
        }

        let (begun, _end) = (self.mark(), End(self));
        if let Some(saving) = begun {
            let _goes_on_anyhow = timeout(NOTE_PATIENCE, saving).await;
        }
        step()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_owners_that_die_within_a_step_count_against_their_circuit() {
        let notes = |place, last_marks: &[u32]| {
            let of_owner = |(epoch, &last)| {
                (1..=last)
                    .rev()
                    .map(move |mark| Note::Working { place, epoch, mark })
            };
            Vec::from_iter((3..).zip(last_marks).flat_map(of_owner))
        };
        assert!(check(&notes(7, &[2, 2, 1, 4, 2, 3, 2, 2]), 7).is_ok());
        assert!(check(&notes(7, &[1, 2, 3, 1]), 7).is_err());
        assert!(check(&notes(7, &[1, 2, 3, 1]), 8).is_ok());
    }
}
