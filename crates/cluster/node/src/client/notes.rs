//! Reading a group's notes.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::sync::Mutex;
use regraft_store::{Cursor, Generations, GroupId, Refusal, Request, Response, Seat};

use super::Client;
use super::retries::without_stragglers;
use crate::{Error, GroupSpec, NodeName};

type Notes = Mutex<BTreeSet<Vec<u8>>>;

/// What a replica says of itself with its last page.
struct Standing {
    generations: Generations,
    is_stale: bool,
}

impl Client {
    /// The notes of a majority of `group`, in byte order. They are all that were saved before now,
    /// unless the group has gone on without one of its replicas.
    pub async fn notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        let all = &Notes::default();
        let attempt = |group: GroupSpec| async move { self.notes_of_majority(&group, all).await };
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
    async fn notes_of_majority(&self, group: &GroupSpec, all: &Notes) -> Result<(), Error> {
        let read = |(seat, node)| async move {
            (
                seat,
                self.notes_at((node, group.id), Request::Notes, all).await,
            )
        };
        let mut reads: FuturesUnordered<_> = group.seats().map(read).collect();
        let (mut heard, mut generations) = (Vec::<(Seat, Standing)>::new(), Generations::default());
        let (size, mut last) = (group.replicas.len(), Refusal::NoQuorum.into());
        while heard.iter().filter(|it| !it.1.is_stale).count() < generations.quorum(size)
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
        (heard.len() >= generations.quorum(size))
            .then_some(())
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
