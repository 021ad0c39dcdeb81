//! The client's work on the catalogue: founding groups, and announcing, reading and deleting jobs.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_store::{Cursor, GroupId, Machines, Refusal, Request, Response, StartId, Wire, quorum};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Client;
use super::failover::Backoff;
use crate::catalogue::Entry;
use crate::protocol::Call;
use crate::{Catalogue, Error, GroupSpec, Listing, NodeName};

/// How often a new group's dead nodes are swapped for the next in line.
const PLACEMENT_ROUNDS: usize = 6;
/// The least time for which a new group waits for a node that is slower than its majority.
const LEAST_GRACE: Duration = Duration::from_millis(150);

/// The notes of some replicas, and whether saved ones may be missing.
type Notes = (Vec<Vec<u8>>, bool);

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
            // Each is a task, so that a node which is not waited for is told all the same.
            let tell = |node: &NodeName| {
                let (client, node, call) = (self.clone(), node.clone(), call.clone());
                let task = tokio::spawn(async move { client.call(&node, call).await });
                async { task.await.unwrap_or(Err(Error::TimedOut)) }
            };
            let needed = quorum(spec.replicas.len());
            majority(without_stragglers(spec.replicas.iter().map(tell), needed).await)
        };
        let outcome = self.persist(found).await;
        outcome.map_err(|error| error.blaming(self.absent(&spec)))?;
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
            self.learn(notes.unwrap_or_default().0);
        };
        let gleaning = async {
            sleep(self.patience / 2).await;
            join_all(spec.replicas.iter().map(glean)).await;
            std::future::pending().await
        };
        let (notes, stale) = tokio::select! {
            notes = self.read_notes(spec) => notes?,
            never = gleaning => never,
        };
        self.learn(notes);
        let (nodes, cause) = (self.absent(spec), "what was read of it may be stale".into());
        match stale {
            true if nodes.is_empty() => Err(Refusal::Unknown.into()),
            true => Err(Error::Absent { nodes, cause }),
            false => Ok(()),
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

    /// The notes of a majority of `group`, in byte order. They are all that were saved before now,
    /// unless the group has gone on without one of its replicas.
    pub async fn notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        self.read_notes(group).await.map(|(notes, _)| notes)
    }

    async fn read_notes(&self, group: &GroupSpec) -> Result<Notes, Error> {
        let read = || async {
            let mut lists: FuturesUnordered<_> = group
                .replicas
                .iter()
                .map(|node| self.notes_at(node, group.id, Request::Notes))
                .collect();
            let (mut notes, needed) = (BTreeSet::new(), quorum(group.replicas.len()));
            let (mut answers, mut fresh, mut last) = (0, 0, Refusal::NoQuorum.into());
            while fresh < needed
                && let Some(outcome) = lists.next().await
            {
                match outcome {
                    Ok((list, stale)) => {
                        notes.extend(list);
                        (answers, fresh) = (answers + 1, fresh + usize::from(!stale));
                    }
                    Err(error) => last = error,
                }
            }
            let notes = (notes.into_iter().collect(), fresh < needed);
            (answers >= needed).then_some(notes).ok_or(last)
        };
        let outcome = self.persist(read).await;
        outcome.map_err(|error| error.blaming(self.absent(group)))
    }

    async fn notes_at(
        &self,
        node: &NodeName,
        group: GroupId,
        request: fn(Option<Cursor>) -> Request,
    ) -> Result<Notes, Error> {
        let (mut notes, mut cursor) = (Vec::new(), None);
        loop {
            let Response::Notes(page) = self.ask(node, group, request(cursor)).await? else {
                return Err(Error::wrong_answer());
            };
            notes.extend(page.items.into_iter().map(|note| note.into_vec()));
            cursor = Some(page.next);
            if !page.more {
                return Ok((notes, page.stale));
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
                replicas = cluster.replicas(&id.0, |node| {
                    starts.get(node).is_none_or(Result::is_ok) && self.is_narrow(node) != Some(true)
                });
            }
            let (asked, unasked): (Vec<_>, Vec<_>) =
                replicas.iter().partition(|node| starts.contains_key(*node));
            if unasked.is_empty() {
                break;
            }
            let live = asked.iter().filter(|node| starts[**node].is_ok()).count();
            let needed = quorum(replicas.len()).saturating_sub(live);
            let questions = unasked.iter().map(|node| self.start_of(node));
            let answers = without_stragglers(questions, needed).await;
            for (node, answer) in unasked.into_iter().zip(answers) {
                self.judge(node, &answer);
                starts.insert(node.clone(), answer);
            }
        }
        let spec = GroupSpec { id, replicas };
        let answer = |node| starts.get(node).cloned().unwrap_or(Err(Error::TimedOut));
        let live = majority(spec.replicas.iter().map(answer).collect());
        let live = live.map_err(|error| error.blaming(self.absent(&spec)))?;
        Ok((spec, live))
    }

    /// The machines that these nodes are on.
    pub(crate) fn machines_of(&self, nodes: &[NodeName]) -> Machines {
        (self.cluster()).map_or(Machines::apart(nodes.len()), |all| all.machines_of(nodes))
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

/// The outcomes of `calls`, in order. Once `needed` have succeeded, the others get a few times as
/// long again, and then count as timed out.
async fn without_stragglers<T>(
    calls: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
    mut needed: usize,
) -> Vec<Result<T, Error>> {
    let (began, mut deadline) = (Instant::now(), None);
    let numbered = (calls.enumerate()).map(|(place, call)| async move { (place, call.await) });
    let mut calls: FuturesUnordered<_> = numbered.collect();
    let mut outcomes: Vec<_> = (0..calls.len()).map(|_| Err(Error::TimedOut)).collect();
    loop {
        if needed == 0 && deadline.is_none() {
            deadline = Some(Instant::now() + LEAST_GRACE.max(3 * began.elapsed()));
        }
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, calls.next()).await.ok().flatten(),
            None => calls.next().await,
        };
        let Some((place, outcome)) = next else {
            return outcomes;
        };
        needed = needed.saturating_sub(outcome.is_ok().into());
        outcomes[place] = outcome;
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
