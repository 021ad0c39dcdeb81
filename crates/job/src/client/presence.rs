//! Shows the nodes that the client is there, and finds out what they did if it was not.
//!
//! Nodes move a circuit to a new group themselves once its client has been silent for long.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use regraft_node::Client;
use regraft_store::{GroupId, Wire};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::announcement::Announcement;
use crate::clock::{is_client_gone, reading_gap};
use crate::regions::ROLL_CALL_GAP;

const CATALOGUE_POLL: Duration = Duration::from_millis(250);
/// A node calls a group's roll for longer than this before it moves the circuit.
const LEAST_RESCUE: Duration = ROLL_CALL_GAP.saturating_mul(3);

/// See the module.
pub(super) struct Presence {
    started: Instant,
    time_ms: u64,
    /// The last reading of the job's time that was saved, with all that went before it known.
    known_ms: AtomicU64,
    was_absent: SetOnce<()>,
}

impl Presence {
    /// For a job of this `time`.
    pub fn new(started: Instant, time: Duration) -> Self {
        Self {
            started,
            time_ms: time.as_millis() as u64,
            known_ms: AtomicU64::new(0),
            was_absent: SetOnce::new(),
        }
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// Whether nodes may have moved a circuit, and the client has not been able to look.
    pub fn is_in_doubt(&self) -> bool {
        let then_ms = self
            .now_ms()
            .saturating_sub(LEAST_RESCUE.as_millis() as u64);
        is_client_gone(self.known_ms.load(Relaxed), then_ms, self.time_ms)
    }

    /// Tells the nodes the [job's time](crate::clock), again and again. After an absence it also
    /// tells `moved` of the own group of each circuit that has had a round.
    pub async fn keep(&self, client: &Client, job: &str, moved: impl Fn(GroupId)) {
        let read = AtomicU64::new(0);
        let look = || {
            let catalogue = client.catalogue();
            let catalogue = catalogue.borrow();
            let notes = (catalogue.jobs().get(job)).map_or(&[][..], |job| &job.announcements);
            for note in &notes[notes
                .len()
                .min(read.swap(notes.len() as u64, Relaxed) as usize)..]
            {
                if let Ok(Announcement::Round(round)) = Announcement::from_bytes(note) {
                    moved(round.home.spec.id);
                }
            }
        };
        let tell = async {
            loop {
                // Whole seconds are the nodes' readings.
                let reading_ms = self.now_ms() | 1;
                let note = Announcement::Elapsed(reading_ms).to_bytes();
                let mut is_known = client.announce(job, note.into()).await.is_ok();
                if is_known && self.is_in_doubt() {
                    let _perhaps_again = self.was_absent.set(());
                    is_known = client.read_catalogue().await.is_ok();
                    look();
                }
                if is_known {
                    self.known_ms.store(reading_ms, Relaxed);
                }
                sleep(reading_gap(self.time_ms)).await;
            }
        };
        // A move that was under way may still be saved.
        let watch = async {
            self.was_absent.wait().await;
            loop {
                let _tried_again = client.await_catalogue().await;
                look();
                sleep(CATALOGUE_POLL).await;
            }
        };
        tokio::join!(tell, watch);
    }
}
