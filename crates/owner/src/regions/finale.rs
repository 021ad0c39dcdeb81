//! Makes a circuit's best final: afterwards no worker, extractor or coordinator can beat it.
//!
//! The job's client saves the circuit's end in the catalogue, and then reads a majority. Whoever
//! makes a round [names its groups and then reads likewise](super::Site::propose). So either the
//! round is never announced, or the client knows its groups. It then halts every group,
//! and closes those whose diffs have been [weighed](super::weighing).

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_diff::Rank;
use regraft_job::Rounds;
use regraft_job::announcement::Announcement;
use regraft_node::{Client, GroupSpec};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_store::{GroupId, Wire};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::{CircuitBest, Course, Freshness, JobFeed, Sources, drain};

/// The most circuits that one note ends.
const MAX_ENDS: usize = 8_192;
const RETRY: Duration = Duration::from_millis(100);

/// Evidence that a circuit will never be searched in other groups than these.
pub struct End(Course);

impl End {
    /// The rounds that came before it.
    pub fn rounds(&self) -> &Rounds {
        &self.0.rounds
    }
}

struct Wish {
    home: GroupId,
    is_announced: bool,
    reply: oneshot::Sender<End>,
}

/// Ends the circuits of one job, as many in one note as are waiting.
pub struct Ender(mpsc::UnboundedSender<Wish>);

impl Ender {
    /// Also returns the work, which must be run. It takes a `pause` after each note.
    pub fn new(
        client: Client,
        (job, feed): (String, Arc<JobFeed>),
        pause: impl Fn() -> Duration,
    ) -> (Self, impl Future<Output = ()>) {
        let (sender, mut wishes) = mpsc::unbounded_channel::<Wish>();
        let reader = client.clone();
        let ending = async move {
            let mut waiting = Vec::new();
            while wishes.recv_many(&mut waiting, MAX_ENDS).await > 0 {
                let unannounced = waiting.iter().filter(|wish| !wish.is_announced);
                let homes = Vec::from_iter(unannounced.map(|wish| wish.home));
                let note = (!homes.is_empty()).then(|| Announcement::Ended(homes).to_bytes());
                let fence = async {
                    if let Some(note) = note {
                        client.announce(&job, note.into()).await?;
                    }
                    client.read_job(Some(&job)).await
                };
                let is_fenced = fence.await.is_ok();
                for Wish { home, reply, .. } in waiting.drain(..) {
                    let course = feed.course(home);
                    if is_fenced && !feed.is_deleted() {
                        let _too_late = reply.send(End(course));
                    }
                }
                sleep(pause()).await;
            }
        };
        // The job's last moments are too short for the catalogue's whole history.
        let work = async move {
            tokio::select! {
                () = ending => {}
                () = reader.keep_catalogue_read(), if reader.cluster().is_some() => {}
            }
        };
        (Self(sender), work)
    }

    /// Ends the circuit whose own group is `home`, however many attempts that takes. Its end
    /// `is_announced` if that has been saved already.
    pub async fn end(&self, home: GroupId, is_announced: bool) -> End {
        loop {
            let (reply, end) = oneshot::channel();
            let _job_is_over = self.0.send(Wish {
                home,
                is_announced,
                reply,
            });
            match end.await {
                Ok(end) => return end,
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}

/// The final bests of one circuit's groups. A circuit has one of these, in its job's client.
#[derive(Default)]
pub struct Finale(Mutex<HashMap<GroupId, Option<Option<Rank>>>>);

impl Finale {
    /// Closes `group` once its diffs are weighed, which may be never. It then stays open, so that
    /// their gain can be fetched later.
    async fn close(&self, client: &Client, group: &GroupSpec) {
        if !self.0.lock().contains_key(&group.id) {
            drain(client, group).await;
            self.close_weighed(client, group).await;
        }
    }

    /// Closes `group`, which is [drained](drain), and returns its final best. Only the first call
    /// for a group tries.
    pub async fn close_weighed(&self, client: &Client, group: &GroupSpec) -> Option<Option<Rank>> {
        if let Some(&known) = self.0.lock().get(&group.id) {
            return known;
        }
        self.0.lock().insert(group.id, None);
        let closed = client.close(group).await;
        let closed = closed.inspect_err(|cause| tracing::debug!(%cause, "{} stays open", group.id));
        self.0.lock().insert(group.id, closed.clone().ok());
        closed.ok()
    }

    /// Closes each of `groups`.
    pub async fn close_all(&self, client: &Client, groups: Vec<&GroupSpec>) {
        join_all(Vec::from_iter(
            groups.into_iter().map(|it| self.close(client, it)),
        ))
        .await;
    }

    /// Closes all groups that are still open, and returns the circuit's best. Like a reader's, that counts spares.
    pub async fn best(
        &self,
        client: &Client,
        (home, sources): (&GroupSpec, &Sources),
        End(end): &End,
    ) -> CircuitBest {
        let listed = end.rounds.groups(home);
        self.close_all(client, listed.iter().copied().chain(&end.founded).collect())
            .await;
        let mut finals = self.0.lock().clone();
        let mut raising = Vec::new();
        for (&id, best) in &mut finals {
            raising.extend(best.as_mut().map(async move |best| {
                let raised = sources.raise(client, id, *best).await;
                *best = raised.rank;
                raised.stale
            }));
        }
        let is_in_doubt = join_all(raising).await.contains(&true);
        // Gain in a round that is unknown here cannot be weighed.
        let is_weighed = |(id, best): (&GroupId, &Option<Option<Rank>>)| {
            best.is_some_and(|best| best.is_none() || listed.iter().any(|it| it.id == *id))
        };
        let freshness = Freshness::of(!is_in_doubt && finals.iter().all(is_weighed));
        let ranks = finals.iter().filter_map(|(&id, &best)| Some((id, best??)));
        CircuitBest::new((home.id, &end.rounds), ranks.collect(), freshness)
    }
}
