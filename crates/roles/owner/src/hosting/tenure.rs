//! One circuit on one node, for one epoch: it is read, searched and saved, and then finished.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use regraft_control::{Brief, Command, Conclusion, Ending, Fence, Ownership, Refusal, Seating};
use regraft_job::stored::{FileGroup, Note, Notes, OwnerAddress, SavedResult};
use regraft_node::Error;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{JoinSet, spawn};
use regraft_runtime::time::Instant;
use regraft_store::{Generations, GroupId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Node;
use super::crashes::{Deaths, Marks};
use super::intake::{Dossier, JobCache};
use super::postponing::Postponed;
use super::results::Work;
use super::schedule::{self, Load};
use super::splitting::Splitting;
use super::trials::round_trip_to;
pub(super) use super::troubles::NodeFault;
use super::troubles::is_trouble;
use crate::owner::drafts::reinstate_rounds;
use crate::owner::{Moments, RETRY, commit};

/// A circuit's epoch rises with its upload, and with its first owner.
pub(super) const FIRST_EPOCH: u32 = 2;
/// What a circuit whose deadline has passed still gets for its last diffs.
pub(super) const GRACE_MS: u64 = 1_500;
/// What one that is stopped gets at most, since its steward may have to be replaced. Without a fault it ends at once.
pub(super) const STOPPING_MS: u64 = 7_000;
/// How long the copy of an ending is tried for.
const COPYING: Duration = Duration::from_secs(600);
/// How long a deposed owner keeps its memory to save a copy. Its files may need a successor first.
const PARTING: Duration = Duration::from_secs(120);
/// The pause before an owner that another decision has overtaken gives its circuit up. It may get it again.
const RESIGNING: Duration = Duration::from_secs(1);
/// Control takes no longer reason for a failure.
const MAX_REASON_BYTES: usize = 1_000;
/// Moments that have moved by less are left as they are.
const LEAST_CHANGE: Duration = Duration::from_millis(50);

/// As much of `cause` as control takes.
fn reason(cause: &anyhow::Error) -> String {
    let reason = format!("{cause:#}");
    reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into()
}

/// See the module.
pub(super) struct Tenure {
    pub node: Arc<Node>,
    pub job: Arc<JobCache>,
    pub fence: Fence,
    /// Set once it is told to end at once, or is deposed.
    pub is_stopped: AtomicBool,
    /// Whether its deadline is that of a stopped job.
    pub is_interrupted: AtomicBool,
    /// Whether the last attempt that it has [insisted](Tenure::insist) on has failed.
    pub waits_for_store: AtomicBool,
    pub moments: watch::Sender<Moments>,
    /// From when each best that it reports must be stored, in the cluster's time.
    copy_ms: AtomicU64,
    /// When its search ends, likewise.
    search_end_ms: AtomicU64,
    load: Mutex<Load>,
    files: OnceLock<FileGroup>,
    /// Whether its address is saved there.
    is_noted: watch::Sender<bool>,
    /// From the lowering until the result is saved.
    work: Mutex<Option<Arc<Work>>>,
    /// The regions that its result has all diffs of, unless they go on as successors.
    halts: Mutex<Vec<(GroupId, Generations)>>,
    warnings: Mutex<Vec<String>>,
}

impl Tenure {
    pub fn new(
        node: Arc<Node>,
        job: Arc<JobCache>,
        Ownership {
            fence, deadline_ms, ..
        }: Ownership,
    ) -> Self {
        let due = node.client.control().instant_of(deadline_ms);
        Self {
            node,
            job,
            fence,
            is_stopped: AtomicBool::new(false),
            is_interrupted: AtomicBool::new(false),
            waits_for_store: AtomicBool::new(false),
            moments: watch::Sender::new(Moments {
                search_end: due,
                settled_by: due,
                cutoff: due,
            }),
            copy_ms: AtomicU64::new(deadline_ms),
            search_end_ms: AtomicU64::new(deadline_ms),
            load: Mutex::new(Load {
                due_ms: deadline_ms,
                ..Load::default()
            }),
            files: OnceLock::new(),
            is_noted: watch::Sender::new(false),
            work: Mutex::default(),
            halts: Mutex::default(),
            warnings: Mutex::default(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.node.client.control().now_ms()
    }

    pub fn due_ms(&self) -> u64 {
        self.load.lock().due_ms
    }

    pub fn time_left(&self) -> Duration {
        Duration::from_millis(self.due_ms().saturating_sub(self.now_ms()))
    }

    pub fn time_to_copy(&self) -> Duration {
        Duration::from_millis(self.copy_ms.load(Relaxed).saturating_sub(self.now_ms()))
    }

    /// By the cluster's time, which a jump of this machine's clock moves only until control next answers.
    pub fn time_to_search(&self) -> Duration {
        Duration::from_millis(
            self.search_end_ms
                .load(Relaxed)
                .saturating_sub(self.now_ms()),
        )
    }

    /// How long ago the search was to end, by the same time.
    pub fn time_since_search(&self) -> Duration {
        let end_ms = self.search_end_ms.load(Relaxed);
        Duration::from_millis(self.now_ms().saturating_sub(end_ms))
    }

    /// How far this machine's clock has counted on alone since a leader told the time.
    pub fn time_since_told(&self) -> Duration {
        let told_ms = self.node.client.control().told_ms();
        Duration::from_millis(self.now_ms().saturating_sub(told_ms))
    }

    /// A small save takes two, or one if this node holds the files.
    pub fn round_trip(&self) -> Duration {
        let load = self.load.lock();
        Duration::from_millis(load.round_trip_ms.max(load.save_ms / 2))
    }

    /// What a ping takes, or zero if saves are quick.
    pub fn distance(&self) -> Duration {
        Duration::from_millis(self.load.lock().round_trip_ms)
    }

    pub fn warn(&self, warning: String) {
        self.warnings.lock().push(warning);
    }

    pub fn warnings(&self) -> Vec<String> {
        self.warnings.lock().clone()
    }

    pub fn depose(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    /// What it gets for its last diffs once its deadline has come.
    fn grace_ms(&self) -> u64 {
        match self.is_interrupted.load(Relaxed) {
            true => STOPPING_MS,
            false => GRACE_MS,
        }
    }

    /// Tells whether the deadline has moved.
    pub fn set_deadline(&self, ownership: Ownership) -> bool {
        self.is_interrupted.store(ownership.is_interrupted, Relaxed);
        let (due_ms, load) = (ownership.deadline_ms, &mut *self.load.lock());
        if due_ms >= load.due_ms {
            return false;
        }
        let (now_ms, planned) = (self.now_ms(), self.moments.borrow().cutoff - Instant::now());
        let is_stop = due_ms <= now_ms + RETRY.as_millis() as u64;
        self.is_stopped.fetch_or(is_stop, Relaxed);
        let least_ms = if is_stop {
            self.grace_ms()
        } else {
            (due_ms - now_ms) / 3
        };
        (load.due_ms, load.since_ms) = (due_ms, now_ms);
        load.least_cutoff_ms = now_ms + least_ms.min(planned.as_millis() as u64);
        true
    }

    /// Notes that the search begins or goes on now. However short the time, half of it goes to that, and
    /// one that `is_resumed` gets a look at its regions.
    pub fn begin_search(&self, is_resumed: bool) {
        let (now_ms, half_ms) = (self.now_ms(), self.time_left().as_millis() as u64 / 2);
        let mut load = self.load.lock();
        load.since_ms = now_ms;
        load.opened_ms = if is_resumed { 0 } else { now_ms };
        load.least_cutoff_ms = now_ms
            + if is_resumed && half_ms == 0 {
                self.grace_ms()
            } else {
                half_ms
            };
        drop(load);
        self.load()
            .inspect(|&it| self.set_times(schedule::times(&[it], 1)[0]));
    }

    /// The group of its input and its result, once that is found.
    pub fn files(&self) -> Option<&FileGroup> {
        self.files.get()
    }

    pub fn work(&self) -> Option<Arc<Work>> {
        self.work.lock().clone()
    }

    /// What it needs, once its circuit is lowered.
    pub fn load(&self) -> Option<Load> {
        let (work, lag) = (self.work()?, self.node.capacity.lag());
        (self.load.lock()).note_lag(self.now_ms(), lag.as_millis() as u64);
        Some(Load {
            writing_ms: work.writing_ms(),
            cold_ms: regraft_job::link::cluster_grace_ms(&self.node.client),
            region_gates: work.region_gates(),
            ..*self.load.lock()
        })
    }

    pub fn set_times(&self, times: [u64; 3]) {
        let copy_ms = self.load().map_or(u64::MAX, |it| it.copy_ms(times[2]));
        self.copy_ms.store(copy_ms, Relaxed);
        self.search_end_ms.store(times[0], Relaxed);
        let (new, now) = (
            times.map(|it| self.node.client.control().instant_of(it)),
            Instant::now(),
        );
        self.moments.send_if_modified(|moments| {
            let old = [moments.search_end, moments.settled_by, moments.cutoff];
            let has_moved = |(old, new): (&Instant, &Instant)| {
                let (old, new) = (now.max(*old), now.max(*new));
                old.max(new) - old.min(new) > LEAST_CHANGE
            };
            let is_news = old.iter().zip(&new).any(has_moved);
            if is_news {
                [moments.search_end, moments.settled_by, moments.cutoff] = new;
            }
            is_news
        });
    }

    /// Repeats `attempt` for as long as the store may yet answer it, and the group of its files is not lost.
    pub async fn insist<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> anyhow::Result<T> {
        let mut has_failed = false;
        loop {
            let outcome = attempt().await;
            self.waits_for_store.store(outcome.is_err(), Relaxed);
            let cause = match outcome {
                Ok(value) => return Ok(value),
                Err(cause) => cause.into(),
            };
            if cause.downcast_ref().is_none_or(Error::is_permanent) {
                return Err(cause);
            }
            if !std::mem::replace(&mut has_failed, true) {
                tracing::warn!(circuit = ?self.fence.circuit, "an owner waits for the store: {cause:#}");
            }
            self.require_files().await?;
            sleep(RETRY).await;
        }
    }

    /// Sees the circuit through. A panic fails the circuit, and nothing else.
    pub async fn serve(self: Arc<Self>) {
        let mut task = JoinSet::from_iter([self.clone().see_through()]);
        let outcome = task.join_next().await.expect("there is one");
        if let Some(work) = self.work.lock().take() {
            work.discard();
        }
        let ending = match outcome
            .unwrap_or_else(|panic| Err(anyhow!("a bug in its owner: {panic}")))
        {
            Ok(ending) => ending,
            // The next orders say the same.
            Err(cause)
                if matches!(
                    cause.downcast_ref(),
                    Some(Refusal::Finished | Refusal::NoSuchJob)
                ) =>
            {
                return;
            }
            Err(ref cause) if let Some(Postponed(groups)) = cause.downcast_ref() => {
                tracing::warn!(circuit = ?self.fence.circuit, "a circuit is postponed: {cause:#}");
                let postpone = Command::Postpone(self.fence, groups.clone());
                return drop(commit(&self.node.client, postpone).await);
            }
            Err(ref cause) if let Some(&size) = cause.downcast_ref() => {
                let waiting = Command::AwaitRoom(self.fence, size);
                return drop(commit(&self.node.client, waiting).await);
            }
            Err(cause) if is_trouble(&cause) => {
                tracing::warn!(circuit = ?self.fence.circuit, "an owner gives up: {cause:#}");
                let decline = Command::Decline(self.fence, reason(&cause));
                return drop(commit(&self.node.client, decline).await);
            }
            Err(cause) if cause.downcast_ref() == Some(&Refusal::Superseded) => {
                tracing::warn!(circuit = ?self.fence.circuit, "an owner gives up: {cause:#}");
                sleep(RESIGNING).await;
                return drop(commit(&self.node.client, Command::Resign(self.fence)).await);
            }
            Err(cause) => Ending::Failed(reason(&cause)),
        };
        // The orders that follow `Finish` end this task, and the copy must be saved all the same.
        spawn(self.finish(ending));
    }

    async fn see_through(self: Arc<Self>) -> anyhow::Result<Ending> {
        let (client, Fence { circuit, epoch }) = (&self.node.client, self.fence);
        let (mut brief, seating) = self.brief().await?;
        self.load.lock().job_ms = brief.submission.time_ms;
        self.load.lock().job_end_ms = (brief.submitted_ms).saturating_add(brief.submission.time_ms);
        let stored = brief.circuit.input.context("it has no input")?.files;
        let files = FileGroup::new(client, client.learn(&seating.ok_or(Error::Deleted)?));
        self.files.get_or_init(|| files.clone());
        let _greeting = JoinSet::from_iter([self.clone().save_address(files.clone())]);
        if brief.recoveries > 0 {
            let notes = self.insist(|| files.saved_notes(client.patience()));
            let notes = self.unless_postponed(stored.group, notes).await?;
            if reinstate_rounds(client, self.fence, &brief, notes).await {
                brief = self.brief().await?.0;
            }
        }
        let is_successor = epoch > FIRST_EPOCH;
        let mut inherited = None;
        if is_successor {
            let notes = self.insist(|| files.notes());
            let notes = self.unless_postponed(stored.group, notes).await?;
            inherited = Notes::from_iter(notes.clone())
                .circuits
                .remove(&circuit.place)
                .and_then(|it| it.best);
            // An owner that is cut off ends on its side, while a successor of it or of a group takes diffs on the other.
            let is_rival = |it: &Note| matches!(it, Note::Owner(place, owner) if *place == circuit.place && owner.epoch != epoch);
            let has_weighed_all =
                brief.absences.is_empty() && notes.iter().filter(|it| is_rival(it)).count() <= 1;
            let will_do = |it: &SavedResult| {
                let is_as_promised = brief.circuit.promised().is_none_or(|cost| it.cost <= cost);
                it.is_last && has_weighed_all && is_as_promised
            };
            if let Some(saved) = inherited.filter(will_do) {
                // None of them has had a successor so far.
                let halts = (brief.circuit.regions.iter()).map(|&it| (it, Generations::default()));
                *self.halts.lock() = halts.collect();
                return Ok(Ending::Final(saved.cost, saved.files));
            }
            Deaths::of(&notes, circuit.place).wait_out(&self).await?;
        }
        let manifest = self.insist(|| files.input(stored.manifest));
        let manifest = self.unless_postponed(stored.group, manifest).await?;
        let (path, marks) = (
            manifest.path.clone(),
            Marks::new(is_successor.then(|| files.clone()), &self),
        );
        let dossier = Dossier {
            brief,
            files,
            manifest,
            manifest_id: stored.manifest,
            marks,
            inherited,
        };
        let recipe = self.unless_postponed(stored.group, self.recipe(&dossier));
        let (recipe, began) = (recipe.await.context(path.clone())?, Instant::now());
        let lowered = Box::pin(self.lower(&dossier, &recipe));
        let lowered = (self.unless_postponed(stored.group, lowered))
            .await
            .context(path.clone())?;
        if lowered.input.is_huge() {
            return Box::pin(Splitting::see_through(
                self,
                (dossier, recipe),
                (lowered, began),
            ))
            .await
            .context(path);
        }
        let work = Arc::new(
            Box::pin(Work::open(&self, (dossier, recipe), lowered))
                .await
                .context(path)?,
        );
        *self.work.lock() = Some(work.clone());
        let ending = Box::pin(work.see_through(&self)).await?;
        *self.halts.lock() = work.halts();
        Ok(ending)
    }

    async fn brief(&self) -> anyhow::Result<(Brief, Option<Seating>)> {
        loop {
            match self.node.client.control().start(self.fence).await {
                // An earlier one may lack what the last owner has committed.
                Ok((brief, seating)) if brief.circuit.epoch >= self.fence.epoch => {
                    ensure!(brief.circuit.epoch == self.fence.epoch, Refusal::Finished);
                    return Ok((brief, seating));
                }
                _ => sleep(RETRY).await,
            }
        }
    }

    /// Returns once no client without control can take an earlier owner for the latest.
    pub async fn until_known(&self) {
        if self.fence.epoch > FIRST_EPOCH {
            let mut is_noted = self.is_noted.subscribe();
            (is_noted.wait_for(|&it| it).await).expect("the sender is at hand");
        }
    }

    /// Says whom to ask for the best so far, and learns how long a save takes.
    async fn save_address(self: Arc<Self>, files: FileGroup) -> anyhow::Result<()> {
        let (profile, Fence { circuit, epoch }) = (&self.node.profile, self.fence);
        let address = OwnerAddress {
            epoch,
            node: profile.name.parse().map_err(anyhow::Error::msg)?,
            address: profile.address.clone(),
        };
        let (note, began) = (Note::Owner(circuit.place, address), Instant::now());
        self.insist(|| files.save_note(&note)).await?;
        self.is_noted.send_replace(true);
        let (mut least, mut least_trip) = (began.elapsed(), began.elapsed());
        // That may have had to connect, or met the rush of a job's start. Saving it again would take no trip at all.
        for turn in 0.. {
            self.load.lock().save_ms = least.as_millis() as u64;
            if least < LEAST_CHANGE || turn == 4 {
                break;
            }
            sleep(self.time_left() / 4 * turn.min(1)).await;
            if let Some(round_trip) = round_trip_to(&self.node.client, &files).await {
                (least, least_trip) = (least.min(2 * round_trip), least_trip.min(round_trip));
                self.load.lock().round_trip_ms = least_trip.as_millis() as u64;
            }
        }
        Ok(())
    }

    /// Commits `ending` once control is there, and copies it beside the result.
    async fn finish(self: Arc<Self>, ending: Ending) {
        let halts = std::mem::take(&mut *self.halts.lock());
        let finish = Command::Conclude(self.fence, halts, Conclusion::Ending(ending.clone()));
        match commit(&self.node.client, finish).await {
            Ok(()) => {
                let Some(files) = self.files.get() else {
                    return;
                };
                let note = Note::Finish(self.fence.circuit.place, ending);
                let _a_client_copies_it_too =
                    timeout(COPYING, self.insist(|| files.save_note(&note))).await;
            }
            // Unless it is deposed, a region has gone on and must be gathered again.
            Err(Refusal::Superseded) => {
                drop(commit(&self.node.client, Command::Resign(self.fence)).await);
            }
            Err(Refusal::Finished | Refusal::NoSuchJob) => {}
            Err(refusal) => {
                let failure = Ending::Failed(format!("control refused its result: {refusal}"));
                drop(commit(&self.node.client, Command::Finish(self.fence, failure)).await);
            }
        }
    }

    /// What to do on being deposed, if no successor may be able to follow the way to its best. A recovery
    /// deposes every owner, just when whole groups may have been lost.
    pub fn parting_copy(self: &Arc<Self>) -> Option<impl Future<Output = ()> + use<>> {
        let (work, this) = (
            self.work().filter(|it| it.may_be_sole_holder())?,
            self.clone(),
        );
        Some(async move {
            let _its_gain_is_lost_otherwise = timeout(PARTING, work.save_copy(&this)).await;
            work.discard();
        })
    }

    /// Saves the checked best as a result that is not final.
    pub async fn save_best_so_far(self: Arc<Self>) -> anyhow::Result<SavedResult> {
        let work = self
            .work()
            .context("its owner has nothing to save at present")?;
        spawn(async move { work.save_copy(&self).await }).await?
    }
}
