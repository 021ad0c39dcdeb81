//! Reading a group's notes.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::sync::Mutex;
use regraft_store::{Cursor, Generations, GroupId, Refusal, Request, Response, Seat};

use super::retries::without_stragglers;
use super::{Client, have_seats_moved};
use crate::{Error, GroupSpec, NodeName};

type Notes = Mutex<BTreeSet<Vec<u8>>>;

/// What a replica says of itself with its last page.
struct Standing {
    generations: Generations,
    is_stale: bool,
}

/// How many replicas a read waits for.
#[derive(Clone, Copy)]
enum Hearing {
    Majority,
    Everyone,
}

impl Client {
    /// The notes of a majority of `group`, in byte order. They are all that were saved before now,
    /// unless the group has gone on without one of its replicas.
    pub async fn notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        let all = &Notes::default();
        let attempt = |group: GroupSpec| async move {
            let heard = self.notes_of(Hearing::Majority, &group, all).await;
            heard.map(drop)
        };
        self.read_notes(group, all, attempt).await
    }

    /// The same, but it fails while a former holder may alone have a saved note. Only control can tell that the
    /// seats of `group` have not moved on.
    pub async fn whole_notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        self.whole_notes_of(Hearing::Majority, group).await
    }

    /// The same without control. Every replica must answer, since the group may have gone on from any one.
    pub async fn unanimous_notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        self.whole_notes_of(Hearing::Everyone, group).await
    }

    async fn whole_notes_of(
        &self,
        hearing: Hearing,
        group: &GroupSpec,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let all = &Notes::default();
        let attempt = |group: GroupSpec| async move {
            if !have_seats_moved(&self.notes_of(hearing, &group, all).await?) {
                return Ok(());
            }
            let whole = (self.whole_generations(&group).await).ok_or(Refusal::NoQuorum)?;
            // The last merge may have come after the first read.
            let heard = self.notes_of(hearing, &group, all).await?;
            (whole.covers(&heard).then_some(())).ok_or(Refusal::NoQuorum.into())
        };
        self.read_notes(group, all, attempt).await
    }

    /// The notes that the replicas of a group of files hold, saved or not, in byte order. One survivor will do,
    /// though it has not caught up. So saved notes may be missing.
    pub async fn held_notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        let all = &Notes::default();
        let attempt = |group: GroupSpec| async move {
            let read = |node| self.notes_at((node, group.id), Request::SavedNotes, all);
            let reads = Vec::from_iter(group.replicas.iter().map(read));
            let outcomes = without_stragglers(reads.into_iter(), 1).await.into_iter();
            outcomes
                .reduce(Result::or)
                .ok_or(Refusal::Unknown)?
                .map(drop)
        };
        self.read_notes(group, all, attempt).await
    }

    async fn read_notes<F>(
        &self,
        group: &GroupSpec,
        all: &Notes,
        attempt: impl Fn(GroupSpec) -> F,
    ) -> Result<Vec<Vec<u8>>, Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let (attempt, has_failed) = (&attempt, &AtomicBool::new(false));
        let attempt = || async move {
            let outcome = self.following_moves(group, has_failed, attempt).await;
            if outcome.is_err() {
                self.refresh(group).await?;
            }
            outcome
        };
        match self.persist(attempt).await {
            Ok(()) => Ok(std::mem::take(&mut *all.lock()).into_iter().collect()),
            Err(error) => Err(error.blaming(self.absent(&self.current(group)))),
        }
    }

    /// Former holders do not count. Stale replicas do, if there are no others.
    async fn notes_of(
        &self,
        hearing: Hearing,
        group: &GroupSpec,
        all: &Notes,
    ) -> Result<Generations, Error> {
        let read = |(seat, node)| async move {
            (
                seat,
                self.notes_at((node, group.id), Request::Notes, all).await,
            )
        };
        let mut reads: FuturesUnordered<_> = group.seats().map(read).collect();
        let (mut heard, mut generations) = (Vec::<(Seat, Standing)>::new(), Generations::default());
        let (size, mut last) = (group.replicas.len(), Refusal::NoQuorum.into());
        let needed = |generations: &Generations| match hearing {
            Hearing::Majority => generations.quorum(size),
            Hearing::Everyone => generations.quorum(size).max(size),
        };
        while heard.iter().filter(|it| !it.1.is_stale).count() < needed(&generations)
            && let Some((seat, outcome)) = reads.next().await
        {
            match outcome {
                Ok(standing) => {
                    generations.join(&standing.generations);
                    heard.push((seat, standing));
                    heard.retain(|(seat, it)| !generations.replaces(*seat, &it.generations));
                }
                Err(error) => last = error,
            }
        }
        (heard.len() >= needed(&generations))
            .then_some(generations)
            .ok_or(last)
    }

    async fn notes_at(
        &self,
        (node, group): (&NodeName, GroupId),
        ask: fn(Option<Cursor>) -> Request,
        all: &Notes,
    ) -> Result<Standing, Error> {
        let mut cursor = None;
        loop {
            let Response::Notes(page) = self.ask(node, group, ask(cursor)).await? else {
                return Err(Error::wrong_answer());
            };
            all.lock()
                .extend(page.items.into_iter().map(|note| note.into_vec()));
            cursor = Some(page.next);
            if !page.more {
                return Ok(Standing {
                    generations: page.generations,
                    is_stale: page.stale,
                });
            }
        }
    }
}
