//! Reading a group's best selection.

use std::sync::atomic::AtomicBool;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_store::{Best, BestRead, Refusal, Request, Response};
use tokio::time::timeout;

use super::Client;
use super::retries::Backoff;
use crate::{Error, GroupSpec, NodeName};

impl Client {
    /// Asks every replica once for the best selection. The result is never worse than `seen`, and
    /// is stale unless a majority vouched for it. Fails if none answers.
    ///
    /// A successor's majority vouches only for what that has, which is what an owner goes on from.
    pub async fn read_best(&self, group: &GroupSpec, seen: Option<Rank>) -> Result<Best, Error> {
        self.majority_best(group, seen).await.map(|it| it.best())
    }

    /// The same, but also stale if a better one may be on disks that a successor has gone on without.
    pub async fn read_best_ever(
        &self,
        group: &GroupSpec,
        seen: Option<Rank>,
    ) -> Result<Best, Error> {
        let first = self.majority_best(group, seen).await?;
        let (Best { rank, stale }, generations) = (first.best(), first.generations());
        // A succession raises every generation.
        if stale || generations.0[0] == 0 {
            return Ok(first.best());
        }
        let seating = self
            .seating(group)
            .await
            .ok()
            .filter(|it| !it.may_lack_saved);
        let Some(whole) = seating.as_ref().map(crate::spec::generations_of) else {
            return Ok(Best { rank, stale: true });
        };
        // The last merge may have come after the first read.
        Ok(match self.majority_best(group, rank).await {
            Ok(read)
                if whole.covers(&read.generations()) && read.generations().covers(&generations) =>
            {
                read.best()
            }
            _ => Best { rank, stale: true },
        })
    }

    async fn majority_best(
        &self,
        group: &GroupSpec,
        seen: Option<Rank>,
    ) -> Result<BestRead, Error> {
        let poll = |group: GroupSpec| async move { self.poll_best(&group, seen).await };
        let (asked, has_failed) = (self.current(group), AtomicBool::new(false));
        let mut read = self.following_moves(group, &has_failed, poll).await;
        let is_sound =
            |it: &BestRead| !it.best().stale && self.knows_seats(group.id, &it.generations());
        if !read.as_ref().is_ok_and(is_sound) && self.refresh(group).await? != asked {
            read = poll(self.current(group)).await.or(read);
        }
        read
    }

    /// Waits for its turn if `node` has too many calls, as when all regions of a circuit are read.
    async fn ask_best(&self, node: &NodeName, group: &GroupSpec) -> Result<Response, Error> {
        let mut backoff = Backoff::new();
        let attempts = async {
            loop {
                match self.ask(node, group.id, Request::Best).await {
                    Err(Error::Refused(Refusal::Busy)) => backoff.pause().await,
                    outcome => return outcome,
                }
            }
        };
        (timeout(self.patience, attempts).await).unwrap_or(Err(Error::TimedOut))
    }

    /// Asks every replica once, and takes answers until the read is fresh or no more will come.
    async fn poll_best(&self, group: &GroupSpec, seen: Option<Rank>) -> Result<BestRead, Error> {
        let mut read = BestRead::new(group.replicas.len(), seen);
        let (mut heard, mut shown) = (Err(Error::wrong_answer()), Vec::new());
        let ask = |(seat, node)| async move { (seat, self.ask_best(node, group).await) };
        let mut answers: FuturesUnordered<_> = group.seats().map(ask).collect();
        while read.best().stale
            && let Some((seat, response)) = answers.next().await
        {
            if let Ok(response) = &response {
                read.take(seat, response);
                if let Response::Best(answer) = response {
                    shown.push((seat.index(), answer.best));
                }
            }
            heard = heard.or(response.map(drop));
        }
        // The way to the best is asked for next, and a replica whose disk has stalled would sit on that.
        let has_best = |(seat, best)| (best == read.best().rank).then_some(seat);
        self.favour_one_of(
            group,
            &Vec::from_iter(shown.into_iter().filter_map(has_best)),
        );
        let heard = heard.map_err(|error| error.blaming(self.absent(group)));
        heard.map(|()| read)
    }
}
