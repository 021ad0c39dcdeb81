//! A node tells control when it [lacks the room](Command::Short) for a deleted job, and when it has that again.

use std::collections::BTreeMap;
use std::time::Duration;

use regraft_control::{Command, JobFence, JobKey};
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_store::GroupId;
use tokio::time::sleep;

use crate::host::Host;
use crate::host::data::no_room;
use crate::host::plan::Goal;
use crate::host::slots::{Slot, Slots};

/// How often a node that has hidden jobs looks at the room on its disk.
const LOOK_GAP: Duration = Duration::from_millis(250);
/// How long it waits for one job's logs to go before it turns to the next job, or to that one again.
const FREEING: Duration = Duration::from_secs(10);
/// A quota does not show in the free room. So a node that has met one tries to hold the jobs again only after this.
const QUOTA_PATIENCE: Duration = Duration::from_secs(600);

/// What a node remembers between two looks.
#[derive(Default)]
struct Dealings {
    /// When it last said of each hidden job that it lacks the room.
    asked: BTreeMap<JobKey, Instant>,
    /// When it last did so though its disk showed room.
    met_quota: Option<Instant>,
    /// Since when its disk has shown room at every look.
    roomy_since: Option<Instant>,
    /// The jobs that it is copying back, each with its bytes.
    returning: BTreeMap<JobKey, u64>,
}

impl Slots {
    fn of_job(&self, job: JobKey) -> impl Iterator<Item = (&GroupId, &Slot)> {
        (self.groups.iter()).filter(move |it| it.1.tenure.job == job)
    }

    /// The jobs that users have deleted and of which it keeps a log, each with when it is to be purged.
    fn unwanted(&self) -> impl Iterator<Item = (u64, JobFence)> {
        let kept = self.groups.values().filter(|it| !it.tenure.is_dropped);
        kept.filter_map(|slot| {
            let job = slot.tenure.job;
            let deletion = self.hidden.get(&job).filter(|it| it.is_requested)?;
            let undeletions = deletion.undeletions;
            Some((deletion.purge_ms, JobFence { job, undeletions }))
        })
    }
}

impl Host {
    /// Whether it may free room on its disk by itself.
    pub(in crate::host) fn can_purge(&self) -> bool {
        self.0.slots.lock().unwanted().next().is_some()
    }

    /// Gives deleted jobs up while its disk is short of room, the oldest first, and takes them back when they fit.
    pub(in crate::host) async fn purge_for_room(self) -> Option<()> {
        let mut dealings = Dealings::default();
        loop {
            sleep(LOOK_GAP).await;
            let is_idle = self.0.slots.lock().hidden.is_empty();
            let Some(node) = self.reporter().filter(|_| !is_idle).map(|it| it.node()) else {
                dealings.roomy_since = None;
                continue;
            };
            let is_short = self.is_short_of_room(0).await?;
            dealings.roomy_since =
                (!is_short).then(|| dealings.roomy_since.unwrap_or_else(Instant::now));
            let command = if is_short || self.has_met_no_room(&dealings) {
                let Some(fence) = self.next_to_give_up(&mut dealings) else {
                    continue;
                };
                if !is_short {
                    dealings.met_quota = Some(Instant::now());
                }
                Command::Short(fence, node, self.bytes_of(fence.job).await?)
            } else {
                let Some((job, bytes)) = self.next_to_take_back(&mut dealings) else {
                    continue;
                };
                let coming = dealings.returning.values().sum::<u64>();
                if self.is_short_of_room(coming.saturating_add(bytes)).await? {
                    continue;
                }
                dealings.returning.insert(job, bytes);
                dealings.asked.remove(&job);
                Command::Room(job, node)
            };
            tracing::info!(?command, "it tells control of its room for a deleted job");
            let _or_repeated = self.client().control().propose(vec![command]).await;
        }
    }

    /// Whether its disk would be so with `more_bytes` on it.
    async fn is_short_of_room(&self, more_bytes: u64) -> Option<bool> {
        let host = self.clone();
        let is_short = move || (host.0.data.iter()).any(|it| it.would_be_short_of_room(more_bytes));
        spawn_blocking(is_short).await.ok()
    }

    async fn bytes_of(&self, job: JobKey) -> Option<u64> {
        let groups = Vec::from_iter(self.0.slots.lock().of_job(job).map(|it| *it.0));
        let host = self.clone();
        let measure = move || host.0.data.as_ref().map_or(0, |it| it.bytes_of(&groups));
        spawn_blocking(measure).await.ok()
    }

    /// Whether a replica has stopped for lack of room since the node last asked for some, though its disk showed room.
    /// One that stopped on a full disk, and has yet to be tried again, says nothing of a quota.
    fn has_met_no_room(&self, dealings: &Dealings) -> bool {
        let (slots, cause) = (self.0.slots.lock(), no_room().to_string());
        let last = dealings.asked.values().chain(&dealings.roomy_since).max();
        let mut stoppages = slots.groups.values().filter_map(Slot::stoppage);
        stoppages.any(|it| it.cause.contains(&cause) && last.is_none_or(|&last| it.since > last))
    }

    /// None while room is being freed.
    fn next_to_give_up(&self, dealings: &mut Dealings) -> Option<JobFence> {
        let (shortages, slots) = (self.shortages(), self.0.slots.lock());
        let asked = &mut dealings.asked;
        asked.retain(|job, _| slots.hidden.contains_key(job));
        let is_recent = |job: &JobKey| asked.get(job).is_some_and(|it| it.elapsed() < FREEING);
        let is_freeing = |slot: &Slot| {
            let job = &slot.tenure.job;
            slot.goal(self.name()) == Goal::Remove
                || is_recent(job) && (slot.tenure.is_dropped || !shortages.contains_key(job))
        };
        if slots.groups.values().any(is_freeing) {
            return None;
        }
        let unwanted = slots.unwanted().filter(|it| !is_recent(&it.1.job));
        let (_, fence) = unwanted.min_by_key(|it| (asked.get(&it.1.job), it.0, it.1.job))?;
        asked.insert(fence.job, Instant::now());
        Some(fence)
    }

    /// The smallest, with the bytes that would come back.
    fn next_to_take_back(&self, dealings: &mut Dealings) -> Option<(JobKey, u64)> {
        if (dealings.met_quota).is_some_and(|it| it.elapsed() < QUOTA_PATIENCE) {
            return None;
        }
        let (shortages, slots) = (self.shortages(), self.0.slots.lock());
        (dealings.returning).retain(|&job, _| slots.of_job(job).any(|it| it.1.tenure.is_behind));
        shortages.into_iter().min_by_key(|it| it.1)
    }
}
