//! Slows down a circuit that may be killing one node after another.
//!
//! Each successor saves a note before and after each step that takes much memory. One whose last note began a
//! step has died in it. But a machine that is taken away leaves the same notes as one that the circuit has killed,
//! so they prove nothing against the input. They only make the next owner wait, which bounds the harm either way.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use regraft_control::Fence;
use regraft_job::stored::{FileGroup, Note};
use regraft_node::Client;
use regraft_runtime::task::{JoinHandle, spawn};
use tokio::time::{sleep, timeout};

use super::tenure::Tenure;
use crate::owner::RETRY;

/// After so many deaths in a row there is a pause this long, and each further one makes that so many times longer.
const FIRST_PAUSE: (usize, u64) = (3, 1_000);
const PAUSE_FACTOR: u64 = 4;
/// The deadline ends any pause, and starts the count anew. The circuit is given up after so many more.
const MOST_LATE_DEATHS: usize = 8;
/// How long a step waits for its note.
const NOTE_PATIENCE: Duration = Duration::from_secs(1);

/// When each of a circuit's latest owners began the step in which it died, back to one that died in none.
pub(super) struct Deaths(Vec<u64>);

impl Deaths {
    /// By `notes`, for the circuit at `place`.
    pub fn of(notes: &[Note], place: u32) -> Self {
        let mut last_marks = BTreeMap::<u32, (u32, u64)>::new();
        for note in notes {
            if let &Note::Working {
                place: of,
                epoch,
                mark,
                at_ms,
            } = note
                && of == place
            {
                let last = last_marks.entry(epoch).or_default();
                *last = (mark, at_ms).max(*last);
            }
        }
        let latest = last_marks.into_values().rev();
        Self(Vec::from_iter(
            latest.map_while(|(mark, at_ms)| (mark % 2 == 1).then_some(at_ms)),
        ))
    }

    /// Whether the next owner must still wait at `now_ms`. It fails if none is to try again.
    fn hold_back(&self, now_ms: u64, due_ms: u64) -> anyhow::Result<bool> {
        let counts = |at_ms: &&u64| now_ms < due_ms || due_ms <= **at_ms;
        let count = self.0.iter().take_while(counts).count();
        ensure!(
            now_ms < due_ms || count < MOST_LATE_DEATHS,
            "after its deadline, {count} nodes in a row were lost while they read or wrote it: \
             their machines were taken away, or it crashes them"
        );
        Ok(count.checked_sub(FIRST_PAUSE.0).is_some_and(|more| {
            let factor = PAUSE_FACTOR.saturating_pow(more as u32);
            now_ms.saturating_sub(self.0[0]) < FIRST_PAUSE.1.saturating_mul(factor)
        }))
    }

    /// Returns once the owner of `tenure` may begin.
    pub async fn wait_out(&self, tenure: &Tenure) -> anyhow::Result<()> {
        let must_wait = || self.hold_back(tenure.now_ms(), tenure.due_ms());
        if must_wait()? {
            let (circuit, count) = (tenure.fence.circuit, self.0.len());
            tracing::warn!(
                ?circuit,
                "an owner waits, since the last {count} were lost while they read or wrote"
            );
        }
        while must_wait()? {
            sleep(RETRY).await;
        }
        Ok(())
    }
}

/// Saves one owner's notes.
pub(super) struct Marks {
    /// `None` for a first owner, so that a job without faults saves none.
    files: Option<FileGroup>,
    client: Client,
    fence: Fence,
    count: AtomicU32,
}

impl Marks {
    pub fn new(files: Option<FileGroup>, tenure: &Tenure) -> Self {
        Self {
            files,
            client: tenure.node.client.clone(),
            fence: tenure.fence,
            count: AtomicU32::new(0),
        }
    }

    fn mark(&self) -> Option<JoinHandle<()>> {
        let files = self.files.clone()?;
        let note = Note::Working {
            place: self.fence.circuit.place,
            epoch: self.fence.epoch,
            mark: self.count.fetch_add(1, Relaxed) + 1,
            at_ms: self.client.control().now_ms(),
        };
        Some(spawn(async move { drop(files.save_note(&note).await) }))
    }

    /// Begins one such step. It ends when the value is dropped, or this call is.
    pub async fn begin(&self) -> impl Drop {
        struct End<'a>(&'a Marks);

        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.mark();
            }
        }

        let (begun, end) = (self.mark(), End(self));
        if let Some(saving) = begun {
            let _goes_on_anyhow = timeout(NOTE_PATIENCE, saving).await;
        }
        end
    }

    /// Does one such `step`.
    pub async fn around<T>(&self, step: impl FnOnce() -> T) -> T {
        let _step = self.begin().await;
        step()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_owners_that_died_within_a_step_count() {
        let count = |place, last_marks: &[u32]| {
            let of_owner = |(epoch, &last)| {
                (1..=last).rev().map(move |mark| Note::Working {
                    place: 7,
                    epoch,
                    mark,
                    at_ms: 0,
                })
            };
            let notes = Vec::from_iter((3..).zip(last_marks).flat_map(of_owner));
            Deaths::of(&notes, place).0.len()
        };
        assert_eq!(count(7, &[2, 2, 1, 4, 2, 3, 2, 2]), 0);
        assert_eq!(count(7, &[1, 2, 3, 1]), 2);
        assert_eq!(count(8, &[1, 2, 3, 1]), 0);
    }

    #[test]
    fn no_number_of_deaths_fails_a_circuit_in_time_or_holds_it_past_its_deadline() {
        for count in 0..100 {
            let deaths = Deaths(vec![1_000; count]);
            assert_eq!(deaths.hold_back(1_500, 60_000).unwrap(), count >= 3);
            assert!(!deaths.hold_back(60_000, 60_000).unwrap());
        }
    }

    #[test]
    fn a_circuit_that_kills_every_owner_kills_ever_more_seldom_and_ends() {
        const TAKEOVER_MS: u64 = 5_000;
        const DUE_MS: u64 = 20 * 60_000;
        let (mut deaths, mut now_ms) = (Deaths(Vec::new()), 0);
        while let Ok(must_wait) = deaths.hold_back(now_ms, DUE_MS) {
            if !must_wait {
                deaths.0.insert(0, now_ms);
            }
            now_ms += if must_wait { 250 } else { TAKEOVER_MS };
            assert!(now_ms < DUE_MS + 10 * 60_000, "it never ends");
        }
        assert!(now_ms > DUE_MS && deaths.0.len() <= 16, "{:?}", deaths.0);
    }
}
