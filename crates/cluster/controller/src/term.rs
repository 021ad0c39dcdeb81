//! What a leader keeps in memory, and forgets when it is deposed.

use std::collections::BTreeMap;
use std::time::Duration;

use regraft_control::{Board, ClusterEpoch, JobKey, JobSummary, NodeId, Planner, State, Version};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::SAVED_COPIES;
use tokio::sync::{mpsc, oneshot, watch};

use crate::leader::Waiting;
use crate::link_tests::LinkTests;
use crate::message::Activity;
use crate::pace::Pace;
use crate::promises::Promised;
use crate::stalls::Stalls;
use crate::timekeeping::Timekeeper;

/// What a node has said of its workers counts until it is so late.
const ACTIVITY_GRACE: Duration = Duration::from_secs(2);

/// One node's time as the leader.
pub(crate) struct Term {
    pub epoch: ClusterEpoch,
    began: Instant,
    pub time: Mutex<Timekeeper>,
    pub planner: Mutex<Planner>,
    pub board: Mutex<Board>,
    pub pace: Mutex<Pace>,
    pub links: watch::Sender<LinkTests>,
    pub stalls: Mutex<Stalls>,
    pub promised: Promised,
    pub queue: mpsc::Sender<Waiting>,
    /// With the time from which each node is late.
    activity: Mutex<BTreeMap<NodeId, (Instant, Activity)>>,
    /// The heartbeats that wait for news. Dropping a sender wakes one.
    held: Mutex<BTreeMap<NodeId, (Version, oneshot::Sender<()>)>>,
}

impl Term {
    pub fn new(
        epoch: ClusterEpoch,
        mut time: Timekeeper,
        pace: Pace,
        queue: mpsc::Sender<Waiting>,
    ) -> Self {
        Self {
            epoch,
            began: Instant::now(),
            planner: Mutex::new(Planner::new(time.now_ms())),
            time: Mutex::new(time),
            board: Mutex::default(),
            pace: Mutex::new(pace),
            links: watch::Sender::default(),
            stalls: Mutex::default(),
            promised: Promised::default(),
            queue,
            activity: Mutex::default(),
            held: Mutex::default(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.time.lock().now_ms()
    }

    pub fn pace(&self) -> Pace {
        *self.pace.lock()
    }

    pub fn note_activity(&self, node: NodeId, mut activity: Activity) {
        let (hindrances, now_ms) = (std::mem::take(&mut activity.hindrances), self.now_ms());
        let mut planner = self.planner.lock();
        planner.progress.hear(node, hindrances, now_ms);
        planner.progress.hear_load(node, activity.load);
        drop(planner);
        self.activity
            .lock()
            .insert(node, (Instant::now() + self.pace().doubt_after(), activity));
    }

    /// Whether `node` is late with its heartbeat or has hung up. It takes far longer to count as down.
    pub fn doubts(&self, node: NodeId) -> bool {
        let activity = self.activity.lock();
        activity
            .get(&node)
            .is_none_or(|(late_from, _)| *late_from < Instant::now())
    }

    /// Whether it is new, and has yet to hear enough storing nodes for a save. One that finds a group in the
    /// first orders of its start cannot know that it never held that before, so the group would read stale.
    pub fn awaits_holders(&self, state: &State) -> bool {
        let nodes = state.nodes().iter();
        let holders = nodes.filter(|it| it.1.takes_seats()).map(|it| *it.0);
        let heard = holders.clone().filter(|&it| !self.doubts(it));
        self.began.elapsed() < self.pace().doubt_after()
            && heard.take(SAVED_COPIES).count() < holders.take(SAVED_COPIES).count()
    }

    /// Does `work` for `node`, which has hung up if that is dropped midway.
    pub async fn attending<T>(&self, node: NodeId, work: impl Future<Output = T>) -> T {
        struct Line<'a>(&'a Term, Option<(NodeId, u64)>);

        impl Drop for Line<'_> {
            fn drop(&mut self) {
                if let Some((node, came_ms)) = self.1 {
                    self.0.activity.lock().remove(&node);
                    let now_ms = self.0.now_ms();
                    (self.0.planner.lock()).hear_hang_up(node, came_ms, now_ms);
                }
            }
        }

        let mut line = Line(self, Some((node, self.now_ms())));
        let outcome = work.await;
        line.1.take();
        outcome
    }

    /// How many search threads work for each job.
    pub fn threads(&self) -> BTreeMap<JobKey, u64> {
        let (mut activity, mut threads) = (self.activity.lock(), BTreeMap::new());
        activity.retain(|_, (late_from, _)| Instant::now() < *late_from + ACTIVITY_GRACE);
        for &(job, count) in activity.values().flat_map(|(_, it)| &it.threads) {
            *threads.entry(job).or_default() += u64::from(count);
        }
        threads
    }

    /// Adds what holds a job up to its `summary`.
    pub fn explain(&self, state: &State, summary: &mut JobSummary) {
        let now_ms = self.now_ms();
        (self.planner.lock().progress).explain(state, summary, now_ms);
    }

    /// Ends when `node` has been [woken](Term::wake) by something that it lacks `since`.
    pub fn hold(&self, node: NodeId, since: Version) -> oneshot::Receiver<()> {
        let (waker, woken) = oneshot::channel();
        self.held.lock().insert(node, (since, waker));
        woken
    }

    pub fn wake_all(&self) {
        self.held.lock().clear();
    }

    /// Wakes the nodes for which `state` has news, and counts them.
    pub fn wake(&self, state: &State) -> usize {
        let mut held = self.held.lock();
        let before = held.len();
        held.retain(|&node, (since, waker)| {
            !waker.is_closed() && !state.has_news_for(node, *since)
        });
        before - held.len()
    }
}
