//! What the catalogue says of one job, sorted by circuit. Each note is read once, and wakes only
//! those who follow its circuit.

use std::sync::Arc;

use regraft_job::Rounds;
use regraft_job::announcement::{Announcement, Spare};
use regraft_job::clock::JobClock;
use regraft_node::{Catalogue, Client, GroupSpec};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn;
use regraft_store::{GroupId, Wire};
use tokio::sync::watch;

use super::Sources;

/// What has been heard of one circuit.
#[derive(Clone, Default)]
pub struct Course {
    /// Those that have been announced.
    pub rounds: Rounds,
    /// The groups of rounds that were about to be announced.
    pub founded: Vec<GroupSpec>,
    /// Whether it has ended, or its job is closed or deleted.
    pub has_ended: bool,
}

#[derive(Default)]
struct Heard {
    /// How many of the job's announcements.
    read: usize,
    is_closed: bool,
    spares: Vec<Spare>,
    courses: HashMap<GroupId, watch::Sender<Course>>,
}

impl Heard {
    fn course(&mut self, home: GroupId) -> &watch::Sender<Course> {
        let has_ended = self.is_closed;
        let first = || {
            watch::Sender::new(Course {
                has_ended,
                ..Course::default()
            })
        };
        self.courses.entry(home).or_insert_with(first)
    }

    fn close(&mut self) {
        if !std::mem::replace(&mut self.is_closed, true) {
            (self.courses.values()).for_each(|course| course.send_modify(|it| it.has_ended = true));
        }
    }
}

/// See the module. Something else must keep the client's catalogue up to date.
pub struct JobFeed {
    job: String,
    catalogue: watch::Receiver<Catalogue>,
    heard: Mutex<Heard>,
    /// The job's time.
    pub clock: JobClock,
}

impl JobFeed {
    /// Must be called within a runtime.
    pub fn new(client: &Client, job: &str) -> Arc<Self> {
        let feed = Arc::new(Self {
            job: job.into(),
            catalogue: client.catalogue(),
            heard: Mutex::default(),
            clock: JobClock::start(),
        });
        let (mut catalogue, kept) = (client.catalogue(), Arc::downgrade(&feed));
        spawn(async move {
            while catalogue.changed().await.is_ok()
                && let Some(feed) = kept.upgrade()
            {
                feed.read();
            }
        });
        feed
    }

    /// A watch on the circuit whose own group is `home`. It begins with all that the client knows.
    pub fn watch(&self, home: GroupId) -> watch::Receiver<Course> {
        self.read();
        self.heard.lock().course(home).subscribe()
    }

    /// All that the client knows of that circuit.
    pub fn course(&self, home: GroupId) -> Course {
        self.watch(home).borrow().clone()
    }

    /// The spares of all the job's circuits.
    pub fn sources(&self) -> Sources {
        self.read();
        self.heard.lock().spares.iter().cloned().collect()
    }

    /// Whether the job's notes are gone.
    pub fn is_deleted(&self) -> bool {
        self.catalogue.borrow().is_deleted(&self.job)
    }

    fn read(&self) {
        let mut heard = self.heard.lock();
        let notes = match self.catalogue.borrow().jobs().get(&self.job) {
            None => return,
            Some(job) if job.deleted => return heard.close(),
            Some(job) => job
                .announcements
                .iter()
                .skip(heard.read)
                .cloned()
                .collect::<Vec<_>>(),
        };
        heard.read += notes.len();
        for note in notes.iter().flat_map(|note| Announcement::from_bytes(note)) {
            match note {
                Announcement::Round(round) => {
                    self.clock.hear(round.made_ms);
                    let course = heard.course(round.home.spec.id);
                    course.send_modify(|it| it.rounds.learn(*round));
                }
                Announcement::Founded(home, groups) => {
                    heard
                        .course(home)
                        .send_modify(|it| it.founded.extend(groups));
                }
                Announcement::Ended(homes) => {
                    for home in homes {
                        heard.course(home).send_modify(|it| it.has_ended = true);
                    }
                }
                Announcement::Elapsed(reading_ms) => self.clock.hear(reading_ms),
                Announcement::Closed => heard.close(),
                Announcement::Spare(spare) => heard.spares.push(spare),
                Announcement::Open(_)
                | Announcement::Inputs(_)
                | Announcement::Reached(_)
                | Announcement::Final(_)
                | Announcement::Read(_)
                | Announcement::Staged(_)
                | Announcement::Unsaved(_)
                | Announcement::Carrying(_)
                | Announcement::Carried(..)
                | Announcement::Written(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_node::Host;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_note_wakes_only_those_who_follow_its_circuit() {
        let client = Host::in_process().client();
        let feed = JobFeed::new(&client, "night");
        let [mut ended, mut other] = [1, 2].map(|id| feed.watch(GroupId([id; 16])));
        let note = Announcement::Ended(vec![GroupId([1; 16])]).to_bytes();
        client.announce("night", note.into()).await.unwrap();
        ended.wait_for(|it| it.has_ended).await.unwrap();
        assert!(!other.has_changed().unwrap());
        client.delete_job("night").await.unwrap();
        other.wait_for(|it| it.has_ended).await.unwrap();
    }
}
