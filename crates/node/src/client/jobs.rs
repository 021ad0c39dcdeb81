//! The client's work on the catalogue: founding groups, and announcing, reading and deleting jobs.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_store::{Cursor, GroupId, Machines, Refusal, Request, Response, StartId, Wire, quorum};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Client;
use super::failover::Backoff;
use crate::catalogue::Entry;
use crate::protocol::{Answer, Call};
use crate::{Catalogue, Error, GroupSpec, Listing, NodeName};

/// How often a new group's dead nodes are swapped for the next in line.
const PLACEMENT_ROUNDS: usize = 6;

impl Client {
    /// Places the new group `id` on live storing nodes, lists it in the catalogue as the circuit
    /// `name` of `job`, and starts its replicas.
    ///
    /// Call it once for an ID, before anything is saved in the group. After an error, pack the
    /// input again with a fresh salt.
    pub async fn found(&self, job: &str, name: &str, id: GroupId) -> Result<GroupSpec, Error> {
        let (spec, starts) = self.persist(|| self.place(id)).await?;
        let listing = Listing {
            job: job.into(),
            name: name.into(),
            spec: spec.clone(),
        };
        self.save_entry(Entry::Circuit(listing.clone())).await?;
        let call = Call::Found(listing, starts);
        let found = || async {
            let calls = spec
                .replicas
                .iter()
                .map(|node| self.call(node, call.clone()));
            majority(join_all(calls).await)
        };
        self.persist(found).await?;
        Ok(spec)
    }

    /// Saves `bytes` in the catalogue, for every node to read. They must be under 1 MiB.
    pub async fn announce(&self, job: &str, bytes: Bytes) -> Result<(), Error> {
        self.save_entry(Entry::Announcement {
            job: job.into(),
            bytes,
        })
        .await
    }

    /// Saves a tombstone. Each node drops the job's replicas when it next reads the catalogue.
    pub async fn delete_job(&self, job: &str) -> Result<(), Error> {
        self.save_entry(Entry::Tombstone { job: job.into() }).await
    }

    /// A watch on all that this client has read of the catalogue or written to it. Hold a borrow
    /// of it only briefly.
    pub fn catalogue(&self) -> watch::Receiver<Catalogue> {
        self.shared.catalogue.subscribe()
    }

    /// Reads from a majority, so that [`Client::catalogue`] holds every entry saved before now.
    /// After an error it holds those that the replicas within reach know to be saved.
    pub async fn read_catalogue(&self) -> Result<(), Error> {
        let spec = &self.shared.catalogue_spec;
        let glean = |node| async move {
            let notes = self.notes_at(node, spec.id, Request::SavedNotes).await;
            self.learn(notes.unwrap_or_default());
        };
        let gleaning = async {
            sleep(self.patience / 2).await;
            join_all(spec.replicas.iter().map(glean)).await;
            std::future::pending().await
        };
        tokio::select! {
            notes = self.notes(spec) => notes.map(|notes| self.learn(notes)),
            never = gleaning => never,
        }
    }

    /// Reads what is new in the catalogue from any one replica, which waits a while for there to be
    /// something.
    pub async fn await_catalogue(&self) -> Result<(), Error> {
        loop {
            let call = Call::AwaitCatalogue(*self.shared.catalogue_cursor.lock());
            let Response::Notes(page) = self.call_any(&self.shared.catalogue_spec, call).await?
            else {
                return Err(Error::wrong_answer());
            };
            self.learn(page.items);
            *self.shared.catalogue_cursor.lock() = Some(page.next);
            if !page.more {
                return Ok(());
            }
        }
    }

    /// Every note that was saved in `group` before now, read from a majority, in byte order.
    pub async fn notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        let read = || async {
            let mut lists: FuturesUnordered<_> = group
                .replicas
                .iter()
                .map(|node| self.notes_at(node, group.id, Request::Notes))
                .collect();
            let (mut notes, mut needed) = (BTreeSet::new(), quorum(group.replicas.len()));
            let mut last = Refusal::NoQuorum.into();
            while needed > 0 {
                match lists.next().await.ok_or_else(|| Error::clone(&last))? {
                    Ok(list) => {
                        notes.extend(list);
                        needed -= 1;
                    }
                    Err(error) => last = error,
                }
            }
            Ok(notes.into_iter().collect())
        };
        self.persist(read).await
    }

    async fn notes_at(
        &self,
        node: &NodeName,
        group: GroupId,
        request: fn(Option<Cursor>) -> Request,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let (mut notes, mut cursor) = (Vec::new(), None);
        loop {
            let Response::Notes(page) = self.ask(node, group, request(cursor)).await? else {
                return Err(Error::wrong_answer());
            };
            notes.extend(page.items.into_iter().map(|note| note.into_vec()));
            cursor = Some(page.next);
            if !page.more {
                return Ok(notes);
            }
        }
    }

    async fn save_entry(&self, entry: Entry) -> Result<(), Error> {
        let note = entry.to_bytes();
        self.save_note(&self.shared.catalogue_spec, note.clone())
            .await?;
        self.learn([note]);
        Ok(())
    }

    fn learn(&self, notes: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        let learn_all = |catalogue: &mut Catalogue| {
            notes
                .into_iter()
                .filter(|note| catalogue.learn(note.as_ref()))
                .count()
                > 0
        };
        if self.shared.catalogue.send_if_modified(learn_all)
            && let Some(host) = &self.host
        {
            host.follow_catalogue(&self.catalogue());
        }
    }

    /// Chooses a new group's nodes, and collects the start IDs of those that answer.
    async fn place(&self, id: GroupId) -> Result<(GroupSpec, Vec<StartId>), Error> {
        let mut starts: HashMap<NodeName, Result<StartId, Error>> = HashMap::new();
        let mut replicas = vec![NodeName::local()];
        for _ in 0..PLACEMENT_ROUNDS {
            if let Some(cluster) = self.cluster() {
                replicas =
                    cluster.replicas(&id.0, |node| starts.get(node).is_none_or(Result::is_ok));
            }
            let unasked = replicas.iter().filter(|node| !starts.contains_key(*node));
            let answers =
                join_all(unasked.map(|node| async { (node.clone(), self.start_of(node).await) }))
                    .await;
            if answers.is_empty() {
                break;
            }
            starts.extend(answers);
        }
        let live = majority(replicas.iter().map(|node| starts[node].clone()).collect())?;
        Ok((GroupSpec { id, replicas }, live))
    }

    /// The machines that these nodes are on.
    pub(crate) fn machines_of(&self, nodes: &[NodeName]) -> Machines {
        (self.cluster()).map_or(Machines::apart(nodes.len()), |all| all.machines_of(nodes))
    }

    async fn start_of(&self, node: &NodeName) -> Result<StartId, Error> {
        match self.call(node, Call::Start).await? {
            Answer::Start(start) => Ok(start),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// Repeats `attempt` until it succeeds, fails for good, or the client's patience ends.
    async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut backoff, mut last) = (Backoff::new(), Error::TimedOut);
        let attempts = async {
            loop {
                match attempt().await {
                    Err(error) if !error.is_permanent() => last = error,
                    outcome => return outcome,
                }
                backoff.pause().await;
            }
        };
        let outcome = timeout(self.patience, attempts).await;
        outcome.unwrap_or(Err(last))
    }
}

/// The successes among a group's `outcomes` if they are a majority, or else one of the errors.
fn majority<T>(outcomes: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    let needed = quorum(outcomes.len());
    let mut last = Refusal::NoQuorum.into();
    let successes: Vec<T> = outcomes
        .into_iter()
        .filter_map(|outcome| outcome.map_err(|error| last = error).ok())
        .collect();
    if successes.len() >= needed {
        Ok(successes)
    } else {
        Err(last)
    }
}
