//! One circuit's search, from its first round to its last checked diff.
//!
//! ```text
//!            ┌─────────── CommitRound ◀── save the roots ◀── cut ◀── gather ◀──┐
//!            ▼                                                                 │
//! begin ─▶ follow the regions ─▶ their search pauses ─▶ they settle ─▶ time and room for a round?
//! ```
//!
//! The search is given up at the [cutoff](Moments::cutoff). A local run then writes what has been checked. On a node,
//! the last round is [gathered](gathering) first, however long that takes.

pub(crate) mod drafts;
mod founding;
mod gathering;
mod late;
mod returns;
mod rounds;
mod swaps;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_carry::Carried;
use regraft_control::{Command, EarlyEnd, Fence, Refusal, Terms, Timing};
use regraft_controller::Error as ControlError;
use regraft_diff::Rewrite;
use regraft_job::pace::first_turns;
use regraft_job::{Demand, Plan};
use regraft_node::Client;
use regraft_report::{CircuitReport, StopReason};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn;
use regraft_runtime::time::Instant;
use regraft_store::Libraries;
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

pub(crate) use self::gathering::Attendance;
use self::gathering::Gathered;
use self::late::{LateGain, Unsettled};
use self::returns::Returns;
pub(crate) use self::rounds::has_gathered_parent;
use self::swaps::has_many_swaps;
use crate::blocking::{in_background, work_on};
use crate::following::Following;
use crate::line::{Line, PickedDiffs};
use crate::track::{Period, Tracks};

pub(crate) const RETRY: Duration = Duration::from_millis(250);
/// How long after the cutoff an earlier job's gain may yet be saved and checked, since no search would find it again.
const SAVING_CARRIED: Duration = Duration::from_secs(30);
/// How long control is tried with new times.
const RETIMING: Duration = Duration::from_secs(15);
/// How long a round's last diffs are waited for, and a millisecond more for so many gates of a region.
const SETTLING: Duration = Duration::from_secs(3);
const SETTLED_GATES_A_MS: u64 = 100;
/// Workers hear that a moment has moved once that is by this much, and by one part in so many of the time
/// that is left.
const NOTICE: (Duration, u32) = (Duration::from_millis(20), 10);
/// A round is cut from what is checked. So while its owner is far behind, a pause is put off by this.
const POSTPONING: Duration = Duration::from_secs(3);
/// After a cut has failed, the next is tried so many pauses later, unless the regions are halted.
const PAUSES_AFTER_FAILURE: u64 = 10;
/// A cluster that is not overloaded searches every circuit of a job that has so long: at least, and
/// for its start besides the first turns.
const AMPLE_TIME: Duration = Duration::from_secs(2);
const AMPLE_START: Duration = Duration::from_secs(1);

/// When one circuit moves on. They are in this order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Moments {
    /// Workers stop.
    pub search_end: Instant,
    /// Their last diffs are no longer waited for.
    pub settled_by: Instant,
    /// The search is given up, and the result should be written.
    pub cutoff: Instant,
}

/// What an owner is given besides its circuit.
pub struct Mandate {
    /// For its commands.
    pub fence: Fence,
    /// Seeds the search and the cuts.
    pub seed: u64,
    /// What the circuit may expect of the job.
    pub demand: Demand,
    /// When the job began, in the cluster's time.
    pub submitted_ms: u64,
    /// The job's whole time.
    pub time: Duration,
    /// The [least gain](crate::Recipe::min_gain) that pays for a core-hour.
    pub min_gain: Option<u64>,
    /// They may move at any time.
    pub moments: watch::Receiver<Moments>,
    /// The cache of the replicas, if they are in this process.
    pub local: Option<Arc<Libraries>>,
}

/// What a search starts from.
pub enum Start {
    /// The circuit has had no round.
    New {
        /// The diffs to go on from.
        carried: Option<Box<Carried>>,
        /// The rewrites that the job starts from, if this circuit is to hold a copy.
        rewrites: Vec<Arc<Rewrite>>,
        /// For a successor, in the first round.
        note: Vec<u8>,
    },
    /// Its rounds have been [replayed](Following::replay), as far as the way through them is not lost.
    Resumed {
        /// How many it has had.
        rounds: u32,
        /// Those of the last.
        terms: Terms,
        /// The ended lines that may have late gain, each with what was picked of its regions.
        ended: Vec<(Arc<Line>, Vec<PickedDiffs>)>,
        /// Why the search of the last is over already, if it is.
        early_end: Option<EarlyEnd>,
    },
}

/// How a search has gone.
#[derive(Clone, Debug, Default)]
pub struct Searched {
    /// Why it has ended before its time, if of itself.
    pub early_end: Option<StopReason>,
    is_open: bool,
    /// Whether a steward has told of any search.
    is_searched: bool,
    /// Whether more two-qubit gates have gone than were carried.
    has_found_gain: bool,
    /// What last went wrong on the way to the store.
    symptom: Option<String>,
    /// The failure of a steward or a worker.
    failure: Option<String>,
    has_lost_first_pass: bool,
}

/// Whether lack of `time` cannot be why one of so many `circuits`, of so many `gates` in all, has no search.
pub fn is_ample(time: Duration, circuits: usize, gates: u64) -> bool {
    time >= AMPLE_TIME.max(AMPLE_START + first_turns(circuits, gates))
}

impl Searched {
    /// Says in `report` which fault has kept the circuit from being searched, if one has. In a job that
    /// [`had_time`](is_ample), it is a fault even if nothing shows which.
    pub fn explain(&self, report: &mut CircuitReport, had_time: bool) {
        let is_sound = self.is_searched && self.failure.is_none() && self.symptom.is_none();
        // Carried diffs show no search.
        let has_gained = self.has_found_gain || self.is_searched && report.diffs.chosen > 0;
        if report.stopped != StopReason::Deadline || has_gained || is_sound {
            return;
        }
        let unexplained = match (self.is_open, self.has_lost_first_pass) {
            (false, _) => {
                "it was never opened to workers, though the job had the time: the machines are too busy or too slow"
            }
            (_, true) => "the worker that had its first pass was lost, or got no processor time",
            _ => {
                "no worker reported on it, though the job had the time: the nodes are too busy, or cannot reach its replicas"
            }
        };
        let fault = self.failure.clone().or_else(|| self.symptom.clone());
        report.fault = fault.or_else(|| had_time.then(|| unexplained.into()));
        if report.fault.is_some() {
            report.stopped = StopReason::Fault;
        }
    }
}

/// Has `command` applied, however long control is away. It fails with control's [`Refusal`].
pub(crate) async fn commit(client: &Client, command: Command) -> Result<(), Refusal> {
    commit_all(client, vec![command]).await
}

/// The same for `commands` in one proposal.
pub(crate) async fn commit_all(client: &Client, commands: Vec<Command>) -> Result<(), Refusal> {
    loop {
        match client.control().propose(commands.clone()).await {
            Ok(outcomes) => return outcomes.into_iter().try_for_each(|it| it.map(drop)),
            Err(ControlError::Refused(refusal)) => return Err(refusal),
            Err(_) => sleep(RETRY).await,
        }
    }
}

/// Waits until the `moment` has come, wherever it moves meanwhile.
pub(crate) async fn wait_for(
    mut moments: watch::Receiver<Moments>,
    moment: impl Fn(&Moments) -> Instant,
) {
    loop {
        let due = moment(&moments.borrow_and_update());
        if due <= Instant::now() || timeout_at(due, change_of(&mut moments)).await.is_err() {
            return;
        }
    }
}

/// When workers that have been `told` one moment must hear of the `wanted` one, if they must.
fn notice(told: Instant, wanted: Instant, now: Instant) -> Option<Instant> {
    let (first, last) = (told.min(wanted).max(now), told.max(wanted));
    (last - first >= NOTICE.0)
        .then(|| now + (first - now).saturating_sub((last - first) * NOTICE.1 + RETRY))
}

async fn change_of(moments: &mut watch::Receiver<Moments>) {
    if moments.changed().await.is_err() {
        std::future::pending().await
    }
}

/// See the module.
pub struct Owner {
    following: Following,
    mandate: Mandate,
    searched: Arc<Mutex<Searched>>,
    /// How many [`Timing`]s it has sent.
    timings: AtomicU64,
    /// The rounds that it has committed.
    pub(crate) committed: Mutex<Vec<regraft_control::Round>>,
    /// How many rounds control has.
    rounds: AtomicU32,
    /// One that control may or may not have, with its line.
    proposed: Mutex<Option<(Line, regraft_control::Round)>>,
    /// The lines that it would [leave behind](late), each with what was picked of its regions.
    left: Mutex<Vec<(Arc<Line>, Vec<PickedDiffs>)>>,
    gathered: Gathered,
    unsettled: Unsettled,
    drafts: Option<drafts::Drafts>,
}

impl Owner {
    /// The owner of the circuit of `following`.
    pub fn new(following: Following, mandate: Mandate) -> Self {
        Self {
            following,
            mandate,
            searched: Arc::default(),
            timings: AtomicU64::new(0),
            committed: Mutex::default(),
            rounds: AtomicU32::new(0),
            proposed: Mutex::default(),
            left: Mutex::default(),
            gathered: Gathered::default(),
            unsettled: Unsettled::default(),
            drafts: None,
        }
    }

    /// Has the circuit searched, and returns by the cutoff, or once what it carries is saved. It fails if the store refuses the circuit for
    /// good, and with a [`Refusal`] if this is no longer its owner.
    pub async fn search(&self, mut start: Start) -> anyhow::Result<()> {
        let (mut tracks, mut late) = (None, LateGain::new(self.unsettled.clone()));
        if let Start::Resumed { rounds, ended, .. } = &mut start {
            // The cutoff may have passed, and its regions must be gathered all the same.
            self.searched.lock().is_open = self.following.checked.line().rounds == *rounds;
            self.rounds.store(*rounds, Relaxed);
            for (line, picked) in ended.drain(..) {
                late.collect(&self.following, line, &picked);
            }
        }
        let has_carried = matches!(
            start,
            Start::New {
                carried: Some(_),
                ..
            }
        );
        // A run with no cluster must end on time, and its folder keeps what it has not carried.
        let has_carried = has_carried && self.following.client.has_cluster();
        let cutoff = async {
            wait_for(self.mandate.moments.clone(), |it| it.cutoff).await;
            let opening = async {
                while has_carried && !self.searched.lock().is_open {
                    sleep(RETRY / 10).await;
                }
            };
            let _what_is_checked_stays = timeout(SAVING_CARRIED, opening).await;
        };
        let outcome = tokio::select! {
            biased;
            () = cutoff => Ok(()),
            outcome = self.run(start, &mut tracks, &mut late) => outcome,
        };
        late.stop().await;
        self.stop(&mut tracks).await;
        outcome
    }

    /// Why diffs may be saved whose gain it lacks, if so. An earlier owner may have left so many `rounds`.
    pub(crate) fn lack_of_gain(&self, rounds: usize) -> Option<&'static str> {
        if (self.following.checked.line().rounds as usize) < rounds {
            Some("the way to its last round is lost")
        } else if self.unsettled.has_left_gain() {
            Some("some diffs of a region that had no replica left fit no later round")
        } else {
            (!self.ungathered_groups().is_empty())
                .then_some("its replicas cannot vouch for all of its diffs")
        }
    }

    /// How it has gone so far.
    pub fn searched(&self) -> Searched {
        Searched {
            has_found_gain: self.following.has_found_gain(),
            ..self.searched.lock().clone()
        }
    }

    /// Takes the last counts for the report, as far as that can be done in `time`.
    pub async fn count(&self, time: Duration) {
        let line = self.following.checked.line();
        let tallies = self.following.count(&line.regions, time).await;
        let mut searched = self.searched.lock();
        for tally in tallies.into_iter().flatten() {
            searched.is_searched |= tally.experience.is_some();
            searched.has_lost_first_pass |= tally.has_lost_first_pass;
            searched.failure = searched.failure.take().or(tally.fault);
        }
    }

    /// The plan of its rounds, unless the circuit is best left whole.
    fn plan(&self, start: &Start) -> Option<Plan> {
        let began_ms = match start {
            Start::New { .. } => self.job_ms(Instant::now()),
            Start::Resumed { .. } => 0,
        };
        let (demand, end_ms) = (self.mandate.demand, self.job_ms(self.search_end()));
        let plan = Plan::new(demand, began_ms, end_ms)?;
        let original = self.following.checked.original();
        let gate_set = original.checker.library().gate_set();
        // Laps of routing plan for the time of their round, and each seam pins their layout. So rounds would cost
        // more than a crowd gains by them. See journal/whole-first-laps.md.
        let awaits_laps = matches!(start, Start::New { carried: None, .. })
            && original.coupling.is_some()
            && demand.may_stay_whole(end_ms)
            && work_on(demand.gates, || {
                has_many_swaps(&original.searched(), gate_set)
            });
        (!awaits_laps).then_some(plan)
    }

    async fn run(
        &self,
        start: Start,
        tracks: &mut Option<Tracks>,
        late: &mut LateGain,
    ) -> anyhow::Result<()> {
        let plan = self.plan(&start);
        let mut early_end = None;
        let terms = match start {
            Start::New {
                carried,
                rewrites,
                note,
            } => Box::pin(self.begin(plan.as_ref(), carried, &rewrites, note)).await?,
            Start::Resumed {
                rounds,
                terms,
                early_end: end,
                ..
            } => {
                early_end = end.filter(|_| self.following.checked.line().rounds == rounds);
                match Box::pin(self.leave_lost_rounds(plan.as_ref(), terms, late)).await? {
                    Some(terms) => terms,
                    None => return Ok(()),
                }
            }
        };
        *self.searched.lock() = Searched {
            is_open: true,
            ..Searched::default()
        };
        let checked = self.following.checked.clone();
        in_background(checked.size(), move || checked.prepare());
        let early_end = match early_end {
            None => self.follow(plan.as_ref(), terms, tracks, late).await?,
            recorded => recorded,
        };
        if let Some(end) = early_end {
            self.end_early(end).await;
        }
        Ok(())
    }

    /// Records that the search is over. That comes before any region is halted, since a successor would wait in vain
    /// for a halted one to gain or to be exhausted. Once the search's time is over too, none waits.
    async fn end_early(&self, end: EarlyEnd) {
        self.searched.lock().early_end = Some(match end {
            EarlyEnd::Exhausted => StopReason::Exhausted,
            EarlyEnd::MinGain => StopReason::MinGain,
        });
        let client = &self.following.client;
        if !client.has_cluster() {
            return;
        }
        tokio::select! {
            biased;
            () = wait_for(self.mandate.moments.clone(), |it| it.search_end) => {}
            // One that is refused waits to be deposed.
            Ok(()) = commit(client, Command::EndSearch(self.mandate.fence, end)) => {}
        }
    }

    fn has_time_for_a_round(&self, plan: &Plan) -> bool {
        Instant::now() + Duration::from_millis(2 * plan.pause_ms) < self.search_end()
    }

    /// Cuts a round from what is left, if the way to the last one is lost. Returns the terms of the round to follow,
    /// unless there has been no time for one.
    async fn leave_lost_rounds(
        &self,
        plan: Option<&Plan>,
        mut terms: Terms,
        late: &mut LateGain,
    ) -> anyhow::Result<Option<Terms>> {
        let uncut = Plan::uncut(self.mandate.demand);
        let plan = plan.unwrap_or(&uncut);
        while self.following.checked.line().rounds < self.rounds.load(Relaxed) {
            if !self.has_time_for_a_round(plan) {
                return Ok(None);
            }
            match self.try_to_replace(plan, (&terms, false), late).await? {
                Some(next) => terms = next,
                None => sleep(Duration::from_millis(plan.pause_ms)).await,
            }
        }
        Ok(Some(terms))
    }

    /// Makes a round and returns its terms, unless that fails in a way that may pass. It `awaits_holders` unless it is
    /// made for the lack of them.
    async fn try_to_replace(
        &self,
        plan: &Plan,
        (last, awaits_holders): (&Terms, bool),
        late: &mut LateGain,
    ) -> anyhow::Result<Option<Terms>> {
        match Box::pin(self.replace(plan, (last, awaits_holders), late)).await {
            Err(cause) if !cause.is::<Refusal>() => {
                let name = &self.following.checked.name;
                tracing::warn!("{name} goes on in the regions that it has: {cause:#}");
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Follows round after round from one with these `terms`, until the last has settled. A round ends early if it
    /// loses a whole group, even that of a circuit which is not cut. Tells why the
    /// search has ended, if of itself.
    async fn follow(
        &self,
        plan: Option<&Plan>,
        mut terms: Terms,
        tracks: &mut Option<Tracks>,
        late: &mut LateGain,
    ) -> anyhow::Result<Option<EarlyEnd>> {
        let (checked, control) = (&self.following.checked, self.following.client.control());
        let has_time = |plan: &&Plan| self.has_time_for_a_round(plan);
        let (mut told, mut retry, uncut) = (None, None, Plan::uncut(self.mandate.demand));
        let mut returns = Returns::default();
        loop {
            let line = checked.line();
            let told_now = told.get_or_insert_with(|| {
                [terms.until_ms, terms.end_ms].map(|it| control.instant_of(it))
            });
            let pause =
                retry.or((plan.is_some() && terms.until_ms < terms.end_ms).then_some(told_now[0]));
            let running = tracks.insert(Tracks::start(
                &self.following,
                self.period(pause, line.largest_root()),
                self.mandate.time,
            ));
            let (loss, any_plan) = (running.loss(), plan.unwrap_or(&uncut));
            let is_cut_short = async {
                loss.await;
                has_time(&any_plan)
            };
            let (is_exhausted, period) = tokio::select! {
                biased;
                settled = self.await_settling(&line, running, pause, told_now) => settled,
                () = self.await_low_gain(&mut returns) => {
                    self.retime(line.rounds, [Instant::now(); 2]);
                    return Ok(Some(EarlyEnd::MinGain));
                }
                true = is_cut_short => {
                    if let Some(next) = self.try_to_replace(any_plan, (&terms, false), late).await? {
                        (terms, told, retry) = (next, None, None);
                    }
                    self.stop(tracks).await;
                    continue;
                }
            };
            // Regions that have nothing left to try may have more once their seams have moved.
            let has_gained = line.rounds == 1 || line.regions.iter().any(|it| it.best().is_some());
            let may_gain = !is_exhausted || line.regions.len() > 1 && has_gained;
            let Some(plan) = plan
                .filter(has_time)
                .filter(|_| may_gain && !period.is_last)
            else {
                return Ok(is_exhausted.then_some(EarlyEnd::Exhausted));
            };
            match self.try_to_replace(plan, (&terms, true), late).await? {
                Some(next) => (terms, told, retry) = (next, None, None),
                None => {
                    let is_halted = self.ungathered_groups().is_empty();
                    let pauses = if is_halted { 1 } else { PAUSES_AFTER_FAILURE };
                    retry = Some(Instant::now() + Duration::from_millis(pauses * plan.pause_ms));
                }
            }
            self.stop(tracks).await;
        }
    }

    /// Waits until the regions of `line` have settled, after their `pause` or at the end. Tells whether they
    /// are exhausted. Meanwhile it keeps up to date what workers have been `told` of those two moments.
    async fn await_settling(
        &self,
        line: &Line,
        tracks: &mut Tracks,
        mut pause: Option<Instant>,
        told: &mut [Instant; 2],
    ) -> (bool, Period) {
        let mut moments = self.mandate.moments.clone();
        loop {
            let (now, end) = (Instant::now(), moments.borrow_and_update().search_end);
            if pause.is_some_and(|it| it <= now + RETRY) && tracks.is_far_behind() {
                pause = Some(now + POSTPONING);
            }
            let period = self.period(pause, line.largest_root());
            let wanted = [period.until, end];
            let mut notice = told
                .iter()
                .zip(wanted)
                .filter_map(|(&told, wanted)| notice(told, wanted, now))
                .min();
            if notice.take_if(|it| *it <= now).is_some() {
                self.retime(line.rounds, wanted);
                *told = wanted;
            }
            let check = pause
                .and_then(|it| it.checked_sub(RETRY))
                .filter(|&it| it > now);
            let wake = notice.into_iter().chain(check).min();
            tokio::select! {
                biased;
                () = change_of(&mut moments) => {}
                is_exhausted = tracks.settled(period) => return (is_exhausted, period),
                () = sleep_until(wake.unwrap_or(now)), if wake.is_some() => {}
            }
        }
    }

    /// That of regions with up to so many `gates`, which may have a `pause` for a round.
    fn period(&self, pause: Option<Instant>, gates: usize) -> Period {
        let (search_end, last_by) = (self.search_end(), self.mandate.moments.borrow().settled_by);
        let settling = SETTLING + Duration::from_millis(gates as u64 / SETTLED_GATES_A_MS);
        match pause.filter(|&it| it < search_end) {
            Some(until) => Period {
                until,
                settled_by: last_by.min(until + settling),
                is_last: false,
            },
            None => Period {
                until: search_end,
                settled_by: last_by,
                is_last: true,
            },
        }
    }

    async fn stop(&self, tracks: &mut Option<Tracks>) {
        let Some(tracks) = tracks.take() else { return };
        let findings = tracks.stop().await;
        let mut searched = self.searched.lock();
        searched.is_searched |= findings.iter().any(|it| it.is_searched);
        searched.symptom = findings.into_iter().find_map(|it| it.symptom);
    }

    /// Tells the workers of new times. If they do not hear of them, that costs only gain.
    fn retime(&self, rounds: u32, [until, end]: [Instant; 2]) {
        let (number, client) = (
            self.timings.fetch_add(1, Relaxed),
            self.following.client.clone(),
        );
        let timing = Timing {
            rounds,
            number,
            until_ms: self.cluster_ms(until),
            end_ms: self.cluster_ms(end),
        };
        let command = Command::Retime(self.mandate.fence, timing);
        spawn(async move { timeout(RETIMING, commit(&client, command)).await });
    }

    fn search_end(&self) -> Instant {
        self.mandate.moments.borrow().search_end
    }

    /// A `moment` that is yet to come, in the cluster's time.
    fn cluster_ms(&self, moment: Instant) -> u64 {
        self.following.client.control().now_ms()
            + moment.duration_since(Instant::now()).as_millis() as u64
    }

    fn job_ms(&self, moment: Instant) -> u64 {
        self.cluster_ms(moment)
            .saturating_sub(self.mandate.submitted_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_with_time_for_all_of_its_circuits_has_ample_time() {
        let is_ample =
            |seconds, circuits, gates| is_ample(Duration::from_secs(seconds), circuits, gates);
        assert!(is_ample(5, 1, 10) && is_ample(600, 300, 3_000_000));
        assert!(!is_ample(1, 1, 10) && !is_ample(15, 700, 21_000) && !is_ample(20, 1, 2_000_000));
    }

    #[test]
    fn time_is_not_ample_for_a_file_that_expands_a_far_cluster_or_lemmas() {
        let is_ample = |gates, round_trip_ms, is_spelt| {
            let overhead = crate::pace::overhead(Duration::from_millis(round_trip_ms), is_spelt);
            is_ample(Duration::from_secs(3).saturating_sub(overhead), 1, gates)
        };
        assert!(is_ample(10, 0, false) && !is_ample(2_000_000, 0, false));
        assert!(!is_ample(10, 150, false) && !is_ample(10, 0, true));
    }
}
