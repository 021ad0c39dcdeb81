//! The jobs that a node has read from the catalogue, and those of their circuits that are open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use regraft_job::Rounds;
use regraft_job::announcement::{Announcement, Part};
use regraft_job::clock::{JobClock, is_clients, overdue_reading};
use regraft_job::protocol::Experience;
use regraft_node::{Catalogue, Client};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_store::{GroupId, Wire};

use crate::circuit::{CircuitHandle, OpenJob};
use crate::starts::Times;

/// A job that has opened no circuit after so long may have lost its client while that saved them.
const OPENING_MS: u64 = 60_000;

/// What has been read of one job.
struct Posting {
    id: Arc<str>,
    /// How many of its announcements.
    read: usize,
    clock: Arc<JobClock>,
    /// The highest reading of its time that is saved, and when its last search ends.
    saved_ms: u64,
    end_ms: u64,
    /// The highest reading that its client has saved.
    client_ms: u64,
    is_closed: bool,
    /// Its time by the [node's own clock](super::starts), from a restart until its client is heard.
    recalled: Option<JobClock>,
    /// The groups that have ended early. Notes come in any order, so one may be opened after that.
    ended: HashSet<GroupId>,
    open: Option<Arc<OpenJob>>,
    /// Those of each circuit that has any.
    rounds: HashMap<GroupId, Rounds>,
}

type Circuits = BTreeMap<GroupId, Arc<CircuitHandle>>;

impl Posting {
    /// Opens the circuits of `part`, or keeps them open until its end.
    fn open(
        &mut self,
        client: &Client,
        mut part: Part,
        experience: Option<Experience>,
        circuits: &mut Circuits,
    ) {
        let (id, clock, end_ms) = (self.id.clone(), self.clock.clone(), part.end_ms());
        let job = (self.open).get_or_insert_with(|| OpenJob::new(id, &part, clock).into());
        self.end_ms = self.end_ms.max(end_ms);
        job.end_ms.store(self.end_ms, Relaxed);
        let mut entries = std::mem::take(&mut part.circuits);
        entries.retain(|entry| !self.ended.contains(&entry.spec.id));
        for entry in entries {
            let circuit = circuits.entry(entry.spec.id).or_insert_with(|| {
                CircuitHandle::new(client, job.clone(), (&part, entry), experience.clone()).into()
            });
            circuit.search_period.lock().extend(end_ms);
        }
    }

    /// Leaves open just the current round of each circuit that has rounds.
    fn open_rounds(&mut self, client: &Client, circuits: &mut Circuits) {
        let mut current = Vec::new();
        for (home, rounds) in &self.rounds {
            let (going, ended) = match self.ended.contains(home) {
                true => (None, rounds.current()),
                false => (rounds.current(), None),
            };
            let ended = ended.into_iter().flat_map(|round| round.regions());
            let over = rounds.superseded().chain(ended.map(|(spec, _)| spec.id));
            for circuit in over.filter_map(|group| circuits.get(&group)) {
                circuit.end();
            }
            current.extend(going.cloned());
        }
        for round in current {
            let experience = Experience::from_bytes(&round.experience).ok();
            self.open(client, round.part.clone(), experience, circuits);
            for region in (round.regions()).filter_map(|(spec, _)| circuits.get(&spec.id)) {
                (region.search_period.lock())
                    .expect_round(round.plan.pause_ms, round.plan.end_ms());
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Board {
    jobs: HashMap<String, Posting>,
    pub circuits: Circuits,
    /// The clocks of the jobs from before a restart that have yet to be read.
    recalled: HashMap<String, JobClock>,
}

impl Board {
    /// For a node that remembers jobs of these `ages`.
    pub fn recalling(ages: Times) -> Self {
        let clock = |(job, age_ms)| {
            let clock = JobClock::start();
            clock.hear(age_ms);
            (job, clock)
        };
        Self {
            recalled: ages.into_iter().map(clock).collect(),
            ..Self::default()
        }
    }

    /// What to remember over a restart.
    pub fn ages(&self) -> Times {
        let is_running = |job: &Posting| !job.is_closed && job.clock.now_ms() < job.end_ms;
        let running = self.jobs.iter().filter(|(_, job)| is_running(job));
        let clocks = running.map(|(id, job)| (id, job.recalled.as_ref().unwrap_or(&job.clock)));
        let clocks = clocks.chain(&self.recalled);
        clocks
            .map(|(id, clock)| (id.clone(), clock.now_ms()))
            .collect()
    }

    /// The jobs that are not searched any more, whether or not a client has closed their groups.
    pub fn ended_jobs(&self) -> HashSet<Arc<str>> {
        let has_ended = |job: &&Posting| {
            let end_ms = job.open.as_ref().map_or(OPENING_MS, |_| job.end_ms);
            let clock = job.recalled.as_ref().unwrap_or(&job.clock);
            // One with no announcement is not for search, and has no end.
            job.read > 0 && (job.is_closed || clock.now_ms() >= end_ms)
        };
        let ended = self.jobs.values().filter(has_ended);
        ended.map(|job| job.id.clone()).collect()
    }

    pub fn read(&mut self, client: &Client, catalogue: &Catalogue) {
        for (id, job) in catalogue.jobs() {
            let unread = self.jobs.get(id).map_or(0, |posting| posting.read);
            let notes = job.announcements.iter().skip(unread);
            let notes = notes.filter_map(|bytes| Announcement::from_bytes(bytes).ok());
            let notes = notes.chain(job.deleted.then_some(Announcement::Closed));
            self.take(client, id, notes).read = job.announcements.len();
        }
        // One that only the node's own clock has closed may open again.
        let is_closed = |job: &str| self.jobs.get(job).is_none_or(|it| it.is_closed);
        (self.circuits).retain(|_, it| !it.life_left().is_zero() && !is_closed(&it.job.id));
    }

    /// Whether `catalogue` says more of some job. Most of its entries only list a group.
    pub fn is_behind(&self, catalogue: &Catalogue) -> bool {
        catalogue.jobs().iter().any(|(id, job)| {
            self.jobs.get(id).is_none_or(|posting| {
                posting.read < job.announcements.len() || (job.deleted && !posting.is_closed)
            })
        })
    }

    fn take(
        &mut self,
        client: &Client,
        id: &str,
        notes: impl Iterator<Item = Announcement>,
    ) -> &mut Posting {
        let posting = self.jobs.entry(id.to_owned()).or_insert_with(|| Posting {
            id: id.into(),
            client_ms: 0,
            read: 0,
            clock: Arc::new(JobClock::start()),
            saved_ms: 0,
            end_ms: 0,
            is_closed: false,
            recalled: self.recalled.remove(id),
            ended: HashSet::default(),
            open: None,
            rounds: HashMap::default(),
        });
        let (mut has_news, client_ms) = (false, posting.client_ms);
        for note in notes {
            has_news |= matches!(
                note,
                Announcement::Open(_) | Announcement::Round(_) | Announcement::Ended(_)
            );
            match note {
                Announcement::Open(part) => posting.open(client, part, None, &mut self.circuits),
                Announcement::Elapsed(reading_ms) => {
                    posting.clock.hear(reading_ms);
                    if is_clients(reading_ms) {
                        posting.client_ms = posting.client_ms.max(reading_ms);
                    }
                    posting.saved_ms = posting.saved_ms.max(reading_ms);
                }
                Announcement::Round(round) => {
                    posting.clock.hear(round.made_ms);
                    posting.end_ms = posting.end_ms.max(round.plan.end_ms());
                    (posting.rounds.entry(round.home.spec.id).or_default()).learn(*round);
                }
                Announcement::Closed => posting.is_closed = true,
                Announcement::Ended(groups) => {
                    for circuit in groups.iter().filter_map(|id| self.circuits.get(id)) {
                        circuit.end();
                    }
                    posting.ended.extend(groups);
                }
                Announcement::Inputs(_)
                | Announcement::Founded(..)
                | Announcement::Spare(_)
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
        if has_news {
            posting.open_rounds(client, &mut self.circuits);
        }
        // A live client knows better than a clock that may have been set.
        (posting.recalled).take_if(|_| (1..posting.client_ms).contains(&client_ms));
        let is_overdue =
            (posting.recalled.as_ref()).is_some_and(|it| it.now_ms() >= posting.end_ms);
        if let Some(job) = &posting.open {
            job.closed.store(posting.is_closed || is_overdue, Relaxed);
            job.client_ms.store(posting.client_ms, Relaxed);
        }
        posting
    }

    /// The jobs whose clients have stopped saving readings of their time, each with the one to save.
    pub fn overdue_readings(&self) -> impl Iterator<Item = (String, u64)> {
        let running = self.jobs.iter().filter(|(_, job)| !job.is_closed);
        running.filter_map(|(id, job)| {
            let reading_ms = overdue_reading(job.saved_ms, job.clock.now_ms(), job.end_ms)?;
            Some((id.clone(), reading_ms))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::{SystemTime, UNIX_EPOCH};

    use regraft_job::announcement::Entry;
    use regraft_node::{GroupSpec, Host, NodeName};

    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// The minutes that a node which has just started gives a job of 20.
    fn minutes_left(submitted_ms: u64, readings_ms: &[u64]) -> u64 {
        let entry = Entry {
            name: "a".into(),
            spec: GroupSpec {
                id: GroupId([1; 16]),
                replicas: vec![NodeName::local()],
            },
            cost: Default::default(),
            has_rewrites: false,
        };
        let open = Announcement::Open(Part {
            submitted_ms,
            until_ms: submitted_ms + HOUR_MS / 3,
            seed: 0,
            job_circuits: 1,
            job_gates: 1,
            circuits: vec![entry],
        });
        let readings = readings_ms.iter().copied().map(Announcement::Elapsed);
        let mut board = Board::default();
        board.take(
            &Host::in_process().client(),
            "night",
            readings.chain([open]),
        );
        let circuit = board.circuits.values().next().unwrap();
        circuit.time_left().as_secs().div_ceil(60)
    }

    #[test]
    fn a_circuit_that_has_ended_early_is_closed_whichever_note_comes_first() {
        let open = Announcement::Open(Part {
            until_ms: HOUR_MS,
            circuits: vec![entry(1), entry(2)],
            ..Part::default()
        });
        let mut notes = [open, Announcement::Ended(vec![GroupId([1; 16])])];
        for _ in 0..2 {
            let (mut board, client) = (Board::default(), Host::in_process().client());
            board.take(&client, "night", notes.clone().into_iter());
            let open = board.circuits.iter().filter(|(_, it)| it.is_open());
            assert!(open.map(|(id, _)| *id).eq([GroupId([2; 16])]));
            notes.reverse();
        }
    }

    fn entry(id: u8) -> Entry {
        let mut entry = Entry::unsaved("a".into(), Default::default());
        entry.spec.id = GroupId([id; 16]);
        entry
    }

    #[test]
    fn a_job_whose_deadline_passed_in_a_power_cut_stays_closed_unless_its_client_speaks() {
        let open = Announcement::Open(Part {
            until_ms: HOUR_MS,
            circuits: vec![entry(1)],
            ..Part::default()
        });
        let client = Host::in_process().client();
        let is_open = |board: &Board| board.circuits.values().any(|it| it.is_open());
        for (age_ms, has_time) in [(HOUR_MS / 2, true), (2 * HOUR_MS, false)] {
            let mut board = Board::recalling(Times::from([("night".into(), age_ms)]));
            let notes = [open.clone(), Announcement::Elapsed(1_001)];
            board.take(&client, "night", notes.into_iter());
            assert_eq!(is_open(&board), has_time);
            assert!(board.ages()["night"] >= age_ms);
            board.take(&client, "night", [Announcement::Elapsed(2_001)].into_iter());
            assert!(is_open(&board));
        }
    }

    #[test]
    fn the_time_left_depends_on_no_wall_clock_and_outlasts_a_restart() {
        let unix_ms = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_millis() as u64;
        for submitted_ms in [0, unix_ms - HOUR_MS, unix_ms, unix_ms + HOUR_MS] {
            assert_eq!(minutes_left(submitted_ms, &[]), 20);
            assert_eq!(minutes_left(submitted_ms, &[HOUR_MS / 4, 9]), 5);
            assert_eq!(minutes_left(submitted_ms, &[HOUR_MS / 3]), 0);
        }
    }
}
