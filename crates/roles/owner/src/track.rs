//! Keeps each region's follower up with the store, and tells when its last diffs are in.

mod grace_period;

use std::sync::Arc;
use std::time::Duration;

use regraft_job::Follower;
use regraft_job::link::{Need, StewardLink, cluster_grace_ms};
use regraft_job::protocol::{Answer, Ask, Quote};
use regraft_node::Vouched;
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout_at};

use self::grace_period::GracePeriod;
use crate::blocking::work_on;
use crate::following::Following;
use crate::line::Region;
use crate::weighing::appoint_deputy;

/// The first pause between looks, and the least once search has ended.
const SHORTEST_POLL: Duration = Duration::from_millis(10);
/// A short job gives it at most one part in so many of its time, or its last diffs would get no second look.
const TIME_PER_SHORTEST_POLL: u32 = 100;
/// The longest pause is one part in so many of the time, within these bounds.
const TIME_PER_LONGEST_POLL: u32 = 60;
const LONGEST_POLL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));
/// In a cluster, a region that has no news gets so many times the [least pause](crate::Capacity::least_pause).
const QUIET_PAUSES: u32 = 4;
/// How long a steward has to answer once search has ended: the first of these, and twice what the last
/// question took, up to the second.
const QUOTE_PATIENCE: (Duration, Duration) = (Duration::from_millis(80), Duration::from_secs(1));
/// Before that it has this long, and then the replicas are asked without it.
const EARLY_QUOTE_PATIENCE: Duration = Duration::from_secs(3);
/// A larger graph's steward is replaced later.
const TAKEOVER_GATES_A_MS: u64 = 500;
/// Everyone waits for a cut. So after this long, one tile in so many of a crowd's is not waited for.
const STRAGGLING: Duration = Duration::from_millis(500);
const STRAGGLER_PART: u32 = 4;
/// A look that has taken longer shows a follower which is far behind, so another must follow.
const LONGEST_LAST_LOOK: Duration = Duration::from_secs(4);
/// A group none of whose replicas has served for this long is given up. A restart takes less.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// When the search of some regions pauses or ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Period {
    pub until: Instant,
    /// Workers are not waited for after this, unless their steward has [kept them waiting](grace_period).
    pub settled_by: Instant,
    /// Whether no round follows.
    pub is_last: bool,
}

/// What the latest look at one region has found.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Finding {
    /// Whether nothing is left to try.
    pub is_exhausted: bool,
    /// The end of the period, once the last diffs of that have had their time.
    settled: Option<Instant>,
    /// When the look that is under way began, or the one before if that was too long to be the last.
    behind_since: Option<Instant>,
    /// Whether a steward has told of any search.
    pub is_searched: bool,
    /// What has gone wrong.
    pub symptom: Option<String>,
}

/// A task for each region of the line that is followed.
pub(crate) struct Tracks {
    following: Following,
    regions: Vec<Arc<Region>>,
    period: watch::Sender<Period>,
    findings: Vec<watch::Receiver<Finding>>,
    lost: Arc<Notify>,
    tasks: JoinSet<()>,
}

impl Tracks {
    /// In a job of so much `time`.
    pub fn start(following: &Following, period: Period, time: Duration) -> Self {
        let mut tracks = Self {
            following: following.clone(),
            regions: following.checked.line().regions.clone(),
            period: watch::Sender::new(period),
            findings: Vec::new(),
            lost: Arc::default(),
            tasks: JoinSet::new(),
        };
        for region in &tracks.regions {
            let track = Track {
                link: StewardLink::new(&following.client, region.spec()),
                following: following.clone(),
                region: region.clone(),
                finding: watch::Sender::default(),
                lost: tracks.lost.clone(),
            };
            tracks.findings.push(track.finding.subscribe());
            tracks
                .tasks
                .spawn(track.run(tracks.period.subscribe(), time));
        }
        tracks
    }

    /// Returns once each region is exhausted, or has settled after `period`. Tells whether all are exhausted.
    pub async fn settled(&mut self, period: Period) -> bool {
        self.period
            .send_if_modified(|it| std::mem::replace(it, period) != period);
        for finding in &mut self.findings {
            let is_over = |it: &Finding| it.is_exhausted || it.settled >= Some(period.until);
            let _stop_passes_on_a_panic = finding.wait_for(is_over).await.is_ok();
        }
        self.findings.iter().all(|it| it.borrow().is_exhausted)
    }

    /// Returns once some region has lost all its replicas, so that control has none to copy from.
    pub fn loss(&self) -> impl Future<Output = ()> + use<> {
        let lost = self.lost.clone();
        async move { lost.notified().await }
    }

    /// Whether the store gains faster than some region is checked.
    pub fn is_far_behind(&self) -> bool {
        let mut behind = self
            .findings
            .iter()
            .filter_map(|it| it.borrow().behind_since);
        behind.any(|since| since.elapsed() >= LONGEST_LAST_LOOK)
    }

    /// Ends the tasks, and takes in what their last looks had already checked.
    pub async fn stop(mut self) -> Vec<Finding> {
        self.tasks.abort_all();
        while let Some(ended) = self.tasks.join_next().await {
            if let Err(Ok(panic)) = ended.map_err(|it| it.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        }
        for region in self.regions.iter().filter(|it| it.has_pages_ahead()) {
            let move_up = || region.update(Follower::move_up);
            if let Err(cause) = work_on(self.following.checked.size(), move_up) {
                tracing::warn!(group = %region.spec().id, "a selection was refused: {cause:#}");
            }
        }
        self.following.show_cost();
        self.findings.iter().map(|it| it.borrow().clone()).collect()
    }
}

struct Track {
    following: Following,
    region: Arc<Region>,
    link: StewardLink,
    finding: watch::Sender<Finding>,
    lost: Arc<Notify>,
}

/// Waits for `moment`, or for the end of the period if that is sooner.
async fn sleep_within(period: &mut watch::Receiver<Period>, moment: Instant) {
    loop {
        let until = period.borrow_and_update().until.min(moment);
        if !matches!(timeout_at(until, period.changed()).await, Ok(Ok(()))) {
            return;
        }
    }
}

/// Whether a steward that says `quote` at `now` has nothing more to come that is worth the wait.
fn is_idle(quote: Quote, period: Period, now: Instant) -> bool {
    let may_leave_some =
        !period.is_last && now >= period.until + STRAGGLING && quote.backlog_ms == 0;
    quote.workers + quote.handovers <= u32::from(may_leave_some) * quote.crowd / STRAGGLER_PART
}

impl Track {
    /// Follows until nothing is left to try.
    async fn run(self, mut periods: watch::Receiver<Period>, time: Duration) {
        let shortest_poll =
            (time / TIME_PER_SHORTEST_POLL).clamp(Duration::from_millis(1), SHORTEST_POLL);
        let longest_poll = (time / TIME_PER_LONGEST_POLL).clamp(LONGEST_POLL.0, LONGEST_POLL.1);
        let (capacity, region) = (&self.following.capacity, &self.region);
        // No diff can come for a while, so a spare core builds the graph that they will change.
        if let Some(_core) = capacity.spare_core() {
            work_on(self.following.checked.size(), || {
                _ = region.follower.read().chosen()
            });
        }
        let grace_ms = 2 * cluster_grace_ms(&self.following.client)
            + region.cost().gates as u64 / TAKEOVER_GATES_A_MS;
        let mut grace_period = GracePeriod::new(Duration::from_millis(grace_ms));
        let (mut poll, mut patience, mut finding) =
            (shortest_poll, QUOTE_PATIENCE.0, Finding::default());
        // In a large batch, others are still being saved, and this one has had no search yet.
        sleep_within(&mut periods, Instant::now() + capacity.least_pause()).await;
        let (mut sound_at, mut is_wanted, mut has_deputy) = (Instant::now(), false, false);
        loop {
            let asked = Instant::now();
            let quote = self.quote(&mut periods, patience, grace_period.is_stalled(asked));
            let (answer, took) = capacity.ask(quote).await;
            patience = QUOTE_PATIENCE.0 + QUOTE_PATIENCE.1.min(2 * took);
            let (quote, began, period) = (answer.flatten(), Instant::now(), *periods.borrow());
            grace_period.hear(answer, period, began);
            if !has_deputy && grace_period.needs_deputy(period, began) {
                appoint_deputy(&self.following.client, region.spec());
                has_deputy = true;
            }
            if !finding.is_searched && quote.is_some_and(|it| it.is_searched) {
                finding.is_searched = true;
                self.following.observer.searched();
            }
            // A look asks every replica, so it waits for the steward to have news.
            let is_known = |it: Quote| !it.exhausted && !it.is_cut_off && it.cost == region.cost();
            let is_quiet =
                answer.is_some_and(|it| it.is_none_or(is_known)) && finding.symptom.is_none();
            if is_wanted || !is_quiet || began >= period.until {
                finding.behind_since.get_or_insert(began);
                self.finding.send_replace(finding.clone());
                finding.symptom = self.look().await.err();
                let is_level =
                    finding.symptom.is_none() && quote.is_none_or(|it| region.cost() <= it.cost);
                finding.is_exhausted = is_level && quote.is_some_and(|it| it.exhausted);
                let is_idle = is_level
                    && answer.is_some()
                    && quote.is_none_or(|it| is_idle(it, period, began));
                let is_recent = finding.symptom.is_some() || began.elapsed() < LONGEST_LAST_LOOK;
                finding.behind_since.take_if(|_| is_recent);
                let is_over = grace_period.is_over(is_idle.then_some(asked), period, began);
                finding.settled = (is_over && is_recent).then_some(period.until);
            }
            self.finding
                .send_if_modified(|it| std::mem::replace(it, finding.clone()) != finding);
            if finding.is_exhausted {
                return;
            }
            if finding.symptom.is_none() {
                sound_at = Instant::now();
            } else if sound_at.elapsed() >= LOST_AFTER
                && began < period.until
                && self.is_lost().await
            {
                self.lost.notify_one();
            }
            // A look that took long found a flood, and the next one will too.
            let (now, least) = (Instant::now(), capacity.least_pause());
            let is_resting = is_quiet && self.following.client.has_cluster();
            let pause = least * if is_resting { QUIET_PAUSES } else { 1 };
            poll = match now - began > poll {
                true => shortest_poll,
                false => (poll + poll / 4).min(longest_poll),
            };
            match now < period.until {
                true => tokio::select! {
                    biased;
                    () = self.following.wanted.notified() => is_wanted = true,
                    () = sleep_within(&mut periods, now + poll.max(pause)) => is_wanted = false,
                },
                false => {
                    let gap = if period.is_last {
                        longest_poll / 20
                    } else {
                        3 * SHORTEST_POLL
                    };
                    sleep_until(
                        now + shortest_poll
                            .max(gap)
                            .max(least / 16 + self.following.client.lag().get()),
                    )
                    .await;
                }
            }
        }
    }

    async fn is_lost(&self) -> bool {
        let group = [self.region.spec().id];
        self.following.has_lost_any(&group, QUOTE_PATIENCE.1).await == Some(true)
    }

    async fn look(&self) -> Result<(), String> {
        match self.following.look(&self.region).await {
            Ok(Vouched::ByAll | Vouched::BySurvivors) => Ok(()),
            Ok(Vouched::ByMinority) => {
                let nodes = self.following.client.current(self.region.spec()).replicas;
                let nodes = Vec::from_iter(nodes.iter().map(|it| it.as_str())).join(", ");
                Err(format!("too few of its replicas on {nodes} answered"))
            }
            Err(cause) => {
                tracing::debug!(group = %self.region.spec().id, "cannot follow: {cause:#}");
                Err(format!("{cause:#}"))
            }
        }
    }

    /// What the steward says, if it answers, and how long that took. It has no quote before a worker has
    /// come. One that `is_needed` is replaced if it is gone. Once the period is over it has only so much
    /// `patience`, since the last look can do without it.
    async fn quote(
        &self,
        periods: &mut watch::Receiver<Period>,
        patience: Duration,
        is_needed: bool,
    ) -> (Option<Option<Quote>>, Duration) {
        let need = match is_needed {
            true => Need::Work {
                hold_ms: 0,
                crowd: 1,
            },
            false => Need::Curiosity,
        };
        let sent = Instant::now();
        let late = async {
            sleep_until(sent + patience).await;
            sleep_within(periods, sent + EARLY_QUOTE_PATIENCE).await;
        };
        let answer = tokio::select! {
            biased;
            answer = self.link.ask_for(&Ask::Quote, need) => answer,
            () = late => None,
        };
        match answer {
            Some(Answer::Quote(quote)) => (Some(quote), sent.elapsed()),
            _ => (None, sent.elapsed()),
        }
    }
}
