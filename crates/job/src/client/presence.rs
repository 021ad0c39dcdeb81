//! Shows the nodes that the client is there, and follows what others say of its job.
//!
//! Nodes move a circuit to a new group themselves once its client has been silent for long.

use std::time::{Duration, Instant};

use regraft_node::Client;
use regraft_store::{GroupId, Wire};
use tokio::time::sleep;

use crate::announcement::Announcement;
use crate::clock::reading_gap;

const CATALOGUE_POLL: Duration = Duration::from_millis(50);

/// Tells the nodes the [job's time](crate::clock), again and again.
pub(super) async fn tell_time(client: &Client, job: &str, started: Instant, time: Duration) {
    loop {
        // Whole seconds are the nodes' readings.
        let note = Announcement::Elapsed(started.elapsed().as_millis() as u64 | 1).to_bytes();
        let _another_follows = client.announce(job, note.into()).await;
        sleep(reading_gap(time.as_millis() as u64)).await;
    }
}

/// Keeps the client's catalogue up to date for all of its circuits, and tells `moved` of the own
/// group of each that has had a round. Returns once the job has been deleted.
pub(super) async fn follow_job(client: &Client, job: &str, moved: impl Fn(GroupId)) {
    let (catalogue, mut read) = (client.catalogue(), 0);
    loop {
        let _tried_again = client.await_catalogue().await;
        if let Some(job) = catalogue.borrow().jobs().get(job) {
            if job.deleted {
                return;
            }
            for note in &job.announcements[std::mem::replace(&mut read, job.announcements.len())..]
            {
                if let Ok(Announcement::Round(round)) = Announcement::from_bytes(note) {
                    moved(round.home.spec.id);
                }
            }
        }
        sleep(CATALOGUE_POLL).await;
    }
}
