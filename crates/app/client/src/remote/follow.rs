//! Follows a job for `optimize`: shows its progress, sets each circuit's deadline, and tells the work on
//! each circuit when that has finished or can be waited for no longer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use regraft_control::{Circuit, Command, Holdup, JobNews, Kind, Seated, Seating};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::GroupId;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::collector::Collector;
use super::control::is_gone;
use super::submit::Upload;
use crate::deadline::GRACE;
use crate::planner::Terms;
use crate::planner::queue::Schedule;
pub(super) use crate::planner::queue::Urgency;
use crate::standing::Standing;

/// Control has news at least once a second. After this long without, it is taken to be out of reach.
const SILENCE: Duration = Duration::from_secs(3);
const MOST_VOTERS: usize = 9;
/// After this long it is no mere election. The nodes are then asked for their groups as often.
const ABSENCE: Duration = Duration::from_secs(10);
/// However near the end, downloads may stand still for this long, and for so many round trips.
const LEAST_PATIENCE: (Duration, u32) = (Duration::from_millis(120), 4);
/// A cluster that is still finishing many circuits is merely busy, and its late results are worth more than
/// bare inputs on time. It may pause for this long for each that is missing.
const PAUSE_PER_RESULT: Duration = Duration::from_millis(20);
/// After an interruption, a circuit is late once none has finished for the first of these, and over after
/// the second.
const STOPPING: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(8));
/// That is a millisecond more for so many gates of the largest input, which must be written, up to a bound.
const WRITING: (u64, Duration) = (1_000, Duration::from_secs(1));
/// Without control, groups may lack their majorities too, and are then slow to follow. So a stand-in begins
/// this long before its circuit is due, but at most one part in so many of the time.
const SILENT_LEAD: (Duration, u32) = (Duration::from_secs(6), 3);
/// How often news is asked for and the plan made anew: so many times in a job, within these bounds.
const TICKS: u32 = 400;
const LEAST_TICK: Duration = Duration::from_millis(10);
const MOST_TICK: Duration = Duration::from_millis(100);

/// What is known of one circuit.
#[derive(Clone, Default)]
pub(super) struct Progress {
    /// Control's last word.
    pub circuit: Circuit,
    /// Likewise, on why it does not go on.
    pub holdup: Option<Holdup>,
    /// Whether it has ever said that no node has room for its owner.
    pub has_lacked_room: bool,
    /// Whether the user has been told that no node can see it through.
    has_warned: bool,
    pub urgency: Urgency,
    /// When control first told of its input.
    pub uploaded_at: Option<Instant>,
    /// When it first told of an owner.
    pub owned_at: Option<Instant>,
    /// When it last told of a better best.
    pub gained_at: Option<Instant>,
}

impl Progress {
    pub fn is_uploaded(&self) -> bool {
        self.circuit.input.is_some()
    }

    /// Whether it has been open to workers.
    pub fn is_open(&self) -> bool {
        self.circuit.first_cost().is_some()
    }

    pub fn has_gained(&self) -> bool {
        self.circuit.cost() < self.circuit.first_cost()
    }
}

struct Heard {
    at: Instant,
    /// When a circuit last finished, or the job was interrupted.
    finish_at: Instant,
    round_trip: Option<Duration>,
    /// When a circuit was last sent, opened or found better, in the command's time.
    advanced: Duration,
    /// Whether the job is over, but for circuits that cannot go on.
    is_postponed: bool,
}

impl Heard {
    fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |it| it.min(took)));
    }
}

/// See the module.
pub(super) struct Following<'a> {
    upload: &'a Upload,
    collector: &'a Collector,
    standing: &'a Standing,
    pub time: Duration,
    pub circuits: Vec<watch::Sender<Progress>>,
    pub schedule: Mutex<Schedule>,
    heard: Mutex<Heard>,
    /// Where each circuit's regions are, since control may be gone when that is needed.
    groups: Mutex<Vec<BTreeMap<GroupId, Seating>>>,
    /// Those that control has yet to be asked for.
    unlocated: Mutex<BTreeSet<GroupId>>,
    is_stopping: AtomicBool,
}

/// How long an interrupted job whose largest input has so many `gates` waits for any circuit to finish.
fn stopping_time(gates: u64) -> Duration {
    STOPPING.1 + WRITING.1.min(Duration::from_millis(gates / WRITING.0))
}

impl<'a> Following<'a> {
    pub fn new(
        upload: &'a Upload,
        collector: &'a Collector,
        standing: &'a Standing,
        time: Duration,
    ) -> Self {
        let (count, now) = (upload.inputs.len(), Instant::now());
        Self {
            upload,
            collector,
            standing,
            time,
            circuits: (0..count).map(|_| watch::Sender::default()).collect(),
            schedule: Mutex::new(Schedule::new(Terms::new(
                time.as_secs_f64(),
                count,
                collector.meter.cores,
            ))),
            heard: Mutex::new(Heard {
                at: now,
                finish_at: now,
                round_trip: None,
                advanced: standing.elapsed(),
                is_postponed: false,
            }),
            groups: Mutex::new(vec![BTreeMap::new(); count]),
            unlocated: Mutex::default(),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Whether control is out of reach.
    pub fn is_silent(&self) -> bool {
        self.heard.lock().at.elapsed() >= SILENCE
    }

    /// Whether it has been so for most of the job's time, and for longer than a few elections take.
    pub fn is_long_gone(&self) -> bool {
        self.heard.lock().at.elapsed() >= (self.time / 2).max(2 * ABSENCE)
    }

    /// The groups that are known of the circuit at `place`.
    pub fn groups_of(&self, place: usize) -> Vec<Seating> {
        self.groups.lock()[place].values().cloned().collect()
    }

    /// The seats of the regions that the circuit at `place` was last in.
    pub fn last_seats(&self, place: usize) -> Vec<Vec<Seated>> {
        let regions = self.circuits[place].borrow().circuit.regions.clone();
        let groups = &self.groups.lock()[place];
        let seats = regions.iter().filter_map(|it| groups.get(it));
        seats.map(|it| it.seats.clone()).collect()
    }

    /// Asks control anew where the regions of the running circuits are, since their seats may have moved.
    pub fn relocate(&self) {
        let all = self.circuits.iter().map(|it| it.borrow());
        let running = all.filter(|it| it.circuit.ending.is_none());
        let regions = Vec::from_iter(running.flat_map(|it| it.circuit.regions.clone()));
        self.unlocated.lock().extend(regions);
    }

    /// When a circuit was last sent, opened or found better, in the command's time.
    pub fn advanced(&self) -> Duration {
        self.heard.lock().advanced
    }

    /// The least that a question to control has taken.
    pub fn round_trip(&self) -> Duration {
        self.heard.lock().round_trip.unwrap_or_default()
    }

    fn note_groups(&self, seatings: impl IntoIterator<Item = Seating>) {
        let mut groups = self.groups.lock();
        for seating in seatings {
            if let Kind::Region(place) = seating.kind
                && let Some(own) = groups.get_mut(place as usize)
            {
                own.insert(seating.group, seating);
            }
        }
    }

    /// Asks control for new regions, and while that is silent, the nodes.
    async fn locate(&self) {
        let (client, mut counted) = (&self.upload.client, None::<Instant>);
        loop {
            sleep(self.tick()).await;
            let new = Vec::from_iter(std::mem::take(&mut *self.unlocated.lock()));
            if !new.is_empty() {
                match timeout(SILENCE, client.control().locate(&new)).await {
                    Ok(Ok(found)) => {
                        self.note_groups(
                            found
                                .into_iter()
                                .flatten()
                                .inspect(|it| _ = client.learn(it)),
                        );
                    }
                    _ => self.unlocated.lock().extend(new),
                }
            }
            if self.is_silent() && counted.is_none_or(|it| it.elapsed() >= ABSENCE) {
                self.note_groups(client.census(Some(&self.upload.id)).await);
                counted = Some(Instant::now());
            }
        }
    }

    fn tick(&self) -> Duration {
        (self.time / TICKS).clamp(LEAST_TICK, MOST_TICK)
    }

    /// Goes on until it is dropped.
    pub async fn run(&self) {
        let (commands, mut waiting) = mpsc::unbounded_channel();
        let propose = async {
            loop {
                let mut some = Vec::new();
                waiting.recv_many(&mut some, 1024).await;
                let _too_late = self.upload.client.control().propose(some).await;
            }
        };
        let stop = async {
            self.standing.interruption().await;
            self.heard.lock().finish_at = Instant::now();
            self.is_stopping.store(true, Relaxed);
            let _is_open = commands.send(Command::Stop(self.upload.key));
        };
        let plan = async {
            loop {
                let asleep = Instant::now();
                sleep(self.tick()).await;
                if asleep.elapsed() > SILENCE / 2 {
                    // It was this process that stood still. What control has to say comes first.
                    self.heard.lock().at = Instant::now();
                    sleep(GRACE).await;
                }
                self.plan().for_each(|it| _ = commands.send(it));
            }
        };
        // A watch takes the leader a round among the voters too, and this question does not.
        let measure = async {
            let asked = Instant::now();
            if self.upload.client.control().find(Vec::new()).await.is_ok() {
                self.heard.lock().note_round_trip(asked.elapsed());
            }
        };
        tokio::join!(measure, self.listen(), self.locate(), propose, stop, plan);
    }

    async fn listen(&self) {
        let (control, mut since) = (self.upload.client.control(), None);
        loop {
            let asked = Instant::now();
            match control.watch(self.upload.key, since).await {
                Ok(news) => {
                    since = Some(news.version);
                    self.take(news, asked.elapsed());
                }
                Err(error) if is_gone(&error) => {
                    return self.standing.halt(regraft_node::Error::Deleted.to_string());
                }
                Err(_) => since = None,
            }
            sleep(self.tick()).await;
        }
    }

    fn take(&self, news: JobNews, took: Duration) {
        let (mut heard, mut schedule) = (self.heard.lock(), self.schedule.lock());
        (heard.at, heard.is_postponed) = (Instant::now(), news.summary.is_postponed);
        heard.note_round_trip(took);
        self.standing.show(&news.summary);
        let now_s = self.standing.elapsed().as_secs_f64();
        for (place, progress) in (0..).zip(&self.circuits) {
            progress.send_if_modified(|it| {
                it.holdup = news.summary.holdups.get(&place).cloned();
                if let Some(holdup @ (Holdup::TooLarge(_) | Holdup::Declined(..))) = &it.holdup
                    && !std::mem::replace(&mut it.has_warned, true)
                {
                    tracing::warn!("{}: {holdup}", self.upload.inputs[place as usize].name);
                }
                it.has_lacked_room |= (it.holdup.as_ref())
                    .is_some_and(|it| it.is_lack_of_room() || matches!(it, Holdup::TooLarge(_)));
                false
            });
        }
        for (place, circuit) in news.circuits {
            let place = place as usize;
            let Some(progress) = self.circuits.get(place) else {
                continue;
            };
            let (first, cost) = (circuit.first_cost(), circuit.cost());
            let gates = first.map_or(self.upload.inputs[place].gates, |it| it.gates.max(0) as u64);
            let steps = circuit.best.as_ref().map_or(0, |it| it.steps);
            schedule.note(place, now_s, (gates, steps), cost.map(|it| it.two_qubit));
            if let (Some(round), []) = (
                circuit.rounds.first(),
                &progress.borrow().circuit.rounds[..],
            ) {
                (self.upload.earlier).note_claims(&self.upload.inputs[place], &round.note);
            }
            let rounds = circuit
                .rounds
                .iter()
                .skip(progress.borrow().circuit.rounds.len());
            (self.unlocated.lock()).extend(rounds.flat_map(|it| &it.new).map(|it| it.group));
            progress.send_if_modified(|it| {
                let has_ended = it.circuit.ending.is_none() && circuit.ending.is_some();
                it.uploaded_at = it.uploaded_at.or(circuit.input.map(|_| heard.at));
                it.owned_at = it.owned_at.or((circuit.epoch > 1).then_some(heard.at));
                let has_gained = circuit.best != it.circuit.best;
                it.gained_at = has_gained.then_some(heard.at).or(it.gained_at);
                let stage = |it: &Circuit| (it.input.is_some(), it.first_cost().is_some());
                if has_gained || stage(&circuit) != stage(&it.circuit) {
                    heard.advanced = self.standing.elapsed();
                }
                it.circuit = circuit;
                if has_ended {
                    heard.finish_at = heard.at;
                    schedule.note_finished(place);
                }
                has_ended
            });
        }
    }

    /// Whether so many nodes are down that control's silence may be no mere election.
    fn lacks_majority(&self) -> bool {
        let client = &self.upload.client;
        2 * client.unreached().len() >= client.cluster_size().min(MOST_VOTERS)
    }

    /// Gives each circuit its urgency, and returns the commands for new deadlines.
    fn plan(&self) -> impl Iterator<Item = Command> {
        let (now_s, now_ms) = (
            self.standing.elapsed().as_secs_f64(),
            self.upload.client.control().now_ms(),
        );
        let is_stopping = self.is_stopping.load(Relaxed);
        let (heard, mut schedule, pace) = (
            self.heard.lock(),
            self.schedule.lock(),
            self.collector.meter.pace(),
        );
        let (sync, round_trip) = (
            self.collector.resources.disk.sync_time(),
            heard.round_trip.unwrap_or_default(),
        );
        schedule.terms.sync_s = sync.as_secs_f64();
        schedule.terms.round_trip_s = round_trip.as_secs_f64();
        let latest_s = schedule.terms.latest_end_s();

        let deadlines = schedule.deadlines(now_s, pace).into_iter();

        let silence = heard.at.elapsed();
        let least = match is_stopping.then(|| heard.finish_at.elapsed()) {
            _ if self.standing.fault.get().is_some() || heard.is_postponed => Urgency::Over,
            Some(waited)
                if waited >= stopping_time(self.upload.inputs.first().map_or(0, |it| it.gates)) =>
            {
                Urgency::Over
            }
            Some(_) if silence >= 2 * SILENCE || silence >= SILENCE && self.lacks_majority() => {
                Urgency::Overdue
            }
            Some(waited) if waited >= STOPPING.0 => Urgency::Late,
            _ => Urgency::Far,
        };
        let pause = GRACE.min(PAUSE_PER_RESULT * schedule.unwritten() as u32);
        let is_busy = heard.finish_at.elapsed() < pause;
        let most = if is_busy {
            Urgency::Overdue
        } else {
            Urgency::Over
        };
        let is_short = least >= Urgency::Overdue || schedule.is_short(now_s, pace);
        // A client that is late by its own slowness has the less to lose by waiting, the later it is.
        let patience = GRACE.min(Duration::from_secs_f64((latest_s - now_s).abs() / 2.0));
        *self.collector.patience.lock() = (is_short && !is_busy)
            .then(|| patience.max(LEAST_PATIENCE.0 + LEAST_PATIENCE.1 * round_trip));
        let lead_s = SILENT_LEAD.0.min(self.time / SILENT_LEAD.1).as_secs_f64();
        let urgencies = schedule.urgencies(now_s, pace);
        for (place, (progress, urgency)) in self.circuits.iter().zip(urgencies).enumerate() {
            let without_control = match schedule.due_s(place) - now_s {
                ..=0.0 if silence >= ABSENCE => Urgency::Overdue,
                left_s if left_s <= lead_s && silence >= SILENCE => Urgency::Near,
                _ => Urgency::Far,
            };
            let mut urgency = urgency.min(most).max(without_control).max(least);
            // Its last owner has left a copy.
            if matches!(progress.borrow().holdup, Some(Holdup::Absent(_))) {
                urgency = urgency.max(Urgency::Late);
            }
            progress.send_if_modified(|it| {
                let has_risen = urgency > it.urgency;
                it.urgency = it.urgency.max(urgency);
                has_risen
            });
        }
        deadlines.map(move |(place, due_s)| {
            Command::Due(
                self.upload.circuit(place),
                now_ms + ((due_s - now_s) * 1e3) as u64,
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ctrl_c_waits_longer_for_a_huge_circuit_but_not_for_ever() {
        for (gates, limits_s) in [(1_000, 7.0..=8.6), (50_000_000, 9.0..=9.5)] {
            let waited_s = (stopping_time(gates) + MOST_TICK).as_secs_f64();
            assert!(limits_s.contains(&waited_s), "{gates} gates: {waited_s} s");
        }
    }
}
