//! The client's last steps with one circuit: it makes the best [final](Finale), and checks the way there.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use regraft_job::Rounds;
use regraft_node::GroupSpec;
use regraft_owner::regions::{CircuitBest, End, Finale, Freshness, Site, drain};
use tokio::time::{sleep, timeout};

use super::KnownRoots;
use crate::track::{Following, Track};

/// A group that a round has left is closed after one or two of these. Its workers may save for so long.
const LEAVING: Duration = Duration::from_secs(30);

impl Following {
    /// Checks the way to `best`, as far as that can be done.
    pub async fn attain(
        &self,
        (home, rounds): (&GroupSpec, &Rounds),
        best: &CircuitBest,
        known: &KnownRoots,
    ) -> anyhow::Result<()> {
        let path = (best.round.as_ref()).map_or(Some(Vec::new()), |round| rounds.path(round.id()));
        let mut trouble = match path.context("a round's parent is unknown") {
            Ok(path) => self.advance(home, &path, known).await,
            Err(cause) => Err(cause),
        };
        let mut reaching = tokio::task::JoinSet::new();
        for region in &self.subject.line().regions {
            let target = best.regions.get(&region.spec().id).copied();
            reaching.spawn(Track::new(self.clone(), region.clone()).end_at(target));
        }
        while let Some(reached) = reaching.join_next().await {
            trouble = trouble.and(reached?);
        }
        trouble
    }

    /// Tells the account what each group has gained, whether or not that is followed.
    pub fn note_bests(&self, (home, rounds): (&GroupSpec, &Rounds), best: &CircuitBest) {
        let is_whole = rounds.iter().all(|round| round.plan.is_whole());
        let own = is_whole.then_some((home, self.subject.input_cost));
        let mut account = self.subject.account.lock();
        for (group, root) in rounds.iter().flat_map(|it| it.regions()).chain(own) {
            if let Some(rank) = best.regions.get(&group.id) {
                account.note_best(group, root - rank.cost);
            }
        }
    }

    /// Closes every group of the circuit, and tells whether the subject has its final best. `rounds`
    /// are those known so far. Another round than the last is turned to only before `turn_by`.
    pub async fn conclude(
        &self,
        (home, rounds): (&GroupSpec, &Rounds),
        end: impl Future<Output = End>,
        turn_by: Instant,
    ) -> Freshness {
        let (client, finale, line) = (&self.client, Finale::default(), self.subject.line());
        // Neither the catalogue nor a group that is away may hold up the gain of the others.
        let mut followed = Vec::new();
        for region in &line.regions {
            followed.push(async {
                let mut track = Track::new(self.clone(), region.clone());
                tokio::select! {
                    () = self.resources.ask(drain(client, region.spec())) => {}
                    () = track.keep_up() => {}
                }
                let closing = finale.close_weighed(client, region.spec());
                if let Some(best) = self.resources.ask(closing).await {
                    let mut task = tokio::task::JoinSet::new();
                    task.spawn(track.end_at(best));
                    task.join_all().await;
                }
            });
        }
        let mut left = rounds.groups(home);
        left.retain(|group| line.regions.iter().all(|it| it.spec().id != group.id));
        let (end, ..) = tokio::join!(end, join_all(followed), finale.close_all(client, left));
        let best = finale.best(client, (home, &self.sources), &end).await;
        if !best.is_met_by(self.subject.cost())
            && Instant::now() < turn_by
            && let Err(cause) = (self.attain((home, end.rounds()), &best, &KnownRoots::new())).await
        {
            tracing::warn!("cannot follow {}: {cause:#}", self.subject.name);
        }
        self.note_bests((home, end.rounds()), &best);
        best.checked(self.subject.cost()).freshness()
    }
}

/// Closes the groups that rounds have left, before they sleep: waking one takes too long for a
/// job's last moments.
pub(super) async fn close_left_groups(Site { client, feed, .. }: Site, home: GroupSpec) {
    let mut left = Vec::new();
    loop {
        sleep(LEAVING).await;
        let rounds = feed.course(home.id).rounds;
        let before = std::mem::replace(&mut left, rounds.superseded().collect());
        let mut groups = rounds.groups(&home);
        groups.retain(|group| before.contains(&group.id) && left.contains(&group.id));
        let close = async |group| {
            timeout(LEAVING, drain(&client, group)).await.ok()?;
            client.begin_closing(group).await.ok()
        };
        join_all(Vec::from_iter(groups.into_iter().map(close))).await;
    }
}
