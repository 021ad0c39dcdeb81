//! Reading a group's best selection.

use std::sync::atomic::AtomicBool;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_store::{Best, BestRead, Generations, Refusal, Request, Response};
use tokio::time::timeout;

use super::Client;
use super::retries::Backoff;
use crate::{Error, GroupSpec, NodeName};

/// Whether a group with these `generations` may have gone on without a holder.
pub fn have_seats_moved(generations: &Generations) -> bool {
    *generations != Generations::default()
}

/// Who has spoken for a group, from the weakest on.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Vouched {
    /// Too few replicas that have caught up.
    ByMinority,
    /// A majority that has gone on without holders which may alone have a saved record. It is enough to search on.
    BySurvivors,
    /// A majority that has every saved record.
    ByAll,
}

/// One read of a group's best.
#[derive(Clone, Copy, Debug)]
pub struct VouchedBest {
    /// A saved selection, or `None` for the bare root.
    pub rank: Option<Rank>,
    /// Unless that is [all](Vouched::ByAll), a better one may have been saved before the read began.
    pub vouched: Vouched,
}

impl Client {
    /// Asks every replica for the best selection. The result is never worse than `seen`. Fails if none answers.
    pub async fn read_best(
        &self,
        group: &GroupSpec,
        seen: Option<Rank>,
    ) -> Result<VouchedBest, Error> {
        let first = self.majority_best(group, seen).await?;
        let (Best { rank, stale }, generations) = (first.best(), first.generations());
        let by = |vouched, rank| Ok(VouchedBest { rank, vouched });
        if stale {
            return by(Vouched::ByMinority, rank);
        } else if !have_seats_moved(&generations) {
            return by(Vouched::ByAll, rank);
        }
        let Some(whole) = self.whole_generations(group).await else {
            return by(Vouched::BySurvivors, rank);
        };
        // The last merge may have come after the first read.
        match self.majority_best(group, rank).await {
            Ok(read) if read.best().stale => by(Vouched::ByMinority, read.best().rank),
            Ok(read)
                if whole.covers(&read.generations()) && read.generations().covers(&generations) =>
            {
                by(Vouched::ByAll, read.best().rank)
            }
            _ => by(Vouched::BySurvivors, rank),
        }
    }

    /// The same as a user is shown it: stale, unless all have vouched for it.
    pub async fn read_best_ever(
        &self,
        group: &GroupSpec,
        seen: Option<Rank>,
    ) -> Result<Best, Error> {
        let VouchedBest { rank, vouched } = self.read_best(group, seen).await?;
        let stale = vouched != Vouched::ByAll;
        Ok(Best { rank, stale })
    }

    /// The generations of the seats of `group`, if it is known to wait for no former holder. What a majority of those
    /// says from now on is [vouched by all](Vouched::ByAll).
    pub async fn whole_generations(&self, group: &GroupSpec) -> Option<Generations> {
        let seating = self.seating(group).await.ok()?;
        (!seating.may_lack_saved).then(|| crate::spec::generations_of(&seating))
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
