//! The client's work on the catalogue: founding groups, and announcing, reading and deleting jobs.

use std::iter::zip;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_circuit::Circuit;
use regraft_runtime::collections::HashMap;
use regraft_runtime::task::spawn;
use regraft_runtime::time::Instant;
use regraft_store::{
    Batch, GroupId, MAX_REPLICAS, Record, Refusal, SAVED_COPIES, StartId, Wire, quorum,
};
use tokio::sync::watch;
use tokio::time::{timeout, timeout_at};

use super::Client;
use super::claims::Claims;
use super::failover::Backoff;
use crate::catalogue::Entry;
use crate::cluster::Fitness;
use crate::host::room::{plain_replica_bytes, replica_bytes};
use crate::protocol::{Answer, Call};
use crate::{Catalogue, Cluster, Error, GroupSpec, Listing, NodeName};

/// How many of a new group's nodes may fail and be swapped for the next in line, before it asks all
/// nodes which of them run.
const MOST_SWAPS: usize = MAX_REPLICAS - SAVED_COPIES;
/// The least time for which a new group waits for a node that is slower than its majority.
const LEAST_GRACE: Duration = Duration::from_millis(150);
/// How much longer it waits for one that is making room.
const CLAIM_PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// Places the new group `id` on live storing nodes, lists it in the catalogue as the circuit
    /// `name` of `job`, and starts its replicas.
    ///
    /// Call it once for an ID, before anything is saved in the group. After an error, pack the
    /// input again with a fresh salt.
    pub async fn found(&self, job: &str, name: &str, id: GroupId) -> Result<GroupSpec, Error> {
        self.found_with(job, name, id, plain_replica_bytes(0), None)
            .await
    }

    /// The same for an input that may be large. It fails if the nodes lack the memory for `root`.
    pub async fn found_for(
        &self,
        job: &str,
        name: &str,
        id: GroupId,
        root: &Circuit,
    ) -> Result<GroupSpec, Error> {
        self.found_with(job, name, id, replica_bytes(root), None)
            .await
    }

    /// Makes a new `job` of one group, whose input is `batches`. The catalogue then tells a group that has
    /// lost its input from one whose creation has failed.
    pub async fn create(
        &self,
        job: &str,
        name: &str,
        root: &Circuit,
        (id, batches): (GroupId, Vec<Batch>),
    ) -> Result<GroupSpec, Error> {
        let note = |is_done| Entry::Creation {
            job: job.into(),
            is_done,
        };
        let spec = (self.found_with(job, name, id, replica_bytes(root), Some(note(false)))).await?;
        self.save_input(&spec, batches).await?;
        self.save_entry(note(true)).await.map(|()| spec)
    }

    /// The same client, which `waits` for nodes that may soon have the memory for a new group, as by
    /// default, or else fails at once.
    pub fn waiting_for_room(&self, waits: bool) -> Self {
        Self {
            waits_for_room: waits,
            ..self.clone()
        }
    }

    /// It saves any `preface` before it lists the group.
    pub(crate) async fn found_with(
        &self,
        job: &str,
        name: &str,
        id: GroupId,
        bytes: u64,
        preface: Option<Entry>,
    ) -> Result<GroupSpec, Error> {
        let berth = self.berth.as_ref().and_then(|it| it.lock().clone());
        let mut claims = Claims::new(self, id, berth);
        let place = || async {
            match self.place_or_yield(&claims, bytes).await {
                Err(refusal @ Error::NoRoom { .. }) if !self.waits_for_room => Ok(Err(refusal)),
                placed => placed.map(Ok),
            }
        };
        let (spec, starts) = self.persist(place).await??;
        claims.keep_only(&spec.replicas);
        if self.shared.catalogue.borrow().is_deleted(job) {
            return Err(Error::Deleted);
        }
        let listing = Listing {
            job: job.into(),
            name: name.into(),
            spec: spec.clone(),
        };
        if let Some(entry) = preface {
            self.save_entry(entry).await?;
        }
        self.save_entry(Entry::Circuit(listing.clone())).await?;
        self.berth.iter().for_each(|it| *it.lock() = None);
        let call = Call::Found(listing, starts);
        let found = || async {
            // Each is a task, so that a node which is not waited for is told all the same.
            let tell = |node: &NodeName| {
                let (client, node, call) = (self.clone(), node.clone(), call.clone());
                let task = spawn(async move { client.call(&node, call).await });
                async { task.await.unwrap_or(Err(Error::TimedOut)) }
            };
            let needed = quorum(spec.replicas.len());
            majority(without_stragglers(spec.replicas.iter().map(tell), needed).await)
        };
        let outcome = self.persist(found).await;
        outcome.map_err(|error| error.blaming(self.absent(&spec)))?;
        claims.hand_over();
        Ok(spec)
    }

    /// Lets the new `job` be [read fresh](Client::read_job) while the catalogue as a whole is stale. Call
    /// it before any note of the job is sent.
    pub async fn begin_job(&self, job: &str) -> Result<(), Error> {
        let (spec, began) = (self.catalogue_spec(), Instant::now());
        let starts = self.persist(|| self.starts_unless_fresh(&spec)).await;
        let Some(starts) = starts.map_err(|error| error.blaming(self.absent(&spec)))? else {
            return Ok(());
        };
        let client = self.with_patience(self.patience.saturating_sub(began.elapsed()));
        let job = job.into();
        client.save_entry(Entry::Beginning { job, starts }).await
    }

    /// The starts of the `catalogue`'s replicas, unless the first majority to answer has caught up.
    async fn starts_unless_fresh(
        &self,
        catalogue: &GroupSpec,
    ) -> Result<Option<Vec<StartId>>, Error> {
        let ask = |node| async move {
            match self.call(node, Call::CatalogueStart).await? {
                Answer::CatalogueStart(starts, is_caught_up) => Ok((starts, is_caught_up)),
                _ => Err(Error::wrong_answer()),
            }
        };
        let (nodes, needed) = (&catalogue.replicas, quorum(catalogue.replicas.len()));
        let mut answers: FuturesUnordered<_> = nodes.iter().map(ask).collect();
        let mut caught_up = 0;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((_, true)) if caught_up + 1 == needed => return Ok(None),
                Ok((_, true)) => caught_up += 1,
                Ok((_, false)) => break,
                Err(_) => {}
            }
        }
        let replicas = majority(without_stragglers(nodes.iter().map(ask), needed).await)?;
        let mut starts = Vec::from_iter(replicas.into_iter().flat_map(|(starts, _)| starts));
        starts.sort_unstable();
        starts.dedup();
        Ok(Some(starts))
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

    async fn save_entry(&self, entry: Entry) -> Result<(), Error> {
        self.save_entries(vec![entry.to_bytes()]).await
    }

    pub(crate) async fn save_entries(&self, entries: Vec<Vec<u8>>) -> Result<(), Error> {
        for batch in Batch::split(entries.iter().cloned().map(Record::Note)) {
            self.save(&self.catalogue_spec(), batch).await?;
        }
        self.learn(entries);
        Ok(())
    }

    pub(super) fn learn(&self, notes: impl IntoIterator<Item = impl AsRef<[u8]>>) {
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

    /// Does [`Client::place`], and keeps no room while it waits for more.
    async fn place_or_yield(
        &self,
        claims: &Claims,
        bytes: u64,
    ) -> Result<(GroupSpec, Vec<StartId>), Error> {
        let placed = self.place(claims, bytes).await;
        if let Err(Error::NoRoom { may_pass: true, .. }) = placed {
            claims.yield_room().await;
        }
        placed
    }

    /// Chooses a new group's nodes, claims `bytes` on each, and collects the start IDs of those that answer.
    pub(super) async fn place(
        &self,
        claims: &Claims,
        bytes: u64,
    ) -> Result<(GroupSpec, Vec<StartId>), Error> {
        let id = claims.group;
        let mut starts: HashMap<NodeName, Result<StartId, Error>> = HashMap::default();
        let mut replicas = vec![NodeName::local()];
        let mut roll = HashMap::default();
        // Each turn asks a node that has not been asked, so they end.
        loop {
            if let Some(cluster) = self.cluster() {
                let failed = starts.values().filter(|start| start.is_err()).count();
                if roll.is_empty() && failed > MOST_SWAPS {
                    roll = self.call_roll(&cluster).await;
                }
                replicas = cluster.replicas(&claims.key().0, |node| {
                    let found = starts.get(node).map(fitness).or(roll.get(node).copied());
                    let narrow = (self.is_narrow(node) == Some(true)).then_some(Fitness::Slow);
                    found.max(narrow).unwrap_or(Fitness::Prompt)
                });
            }
            let (asked, unasked): (Vec<_>, Vec<_>) =
                replicas.iter().partition(|node| starts.contains_key(*node));
            if unasked.is_empty() {
                break;
            }
            let live = asked.iter().filter(|node| starts[**node].is_ok()).count();
            let needed = quorum(replicas.len()).saturating_sub(live);
            let answers = self.enlist(&unasked, needed, claims, bytes).await;
            for (node, answer) in unasked.into_iter().zip(answers) {
                self.judge(node, &answer);
                starts.insert(node.clone(), answer);
            }
        }
        let spec = GroupSpec { id, replicas };
        let answer = |node| starts.get(node).cloned().unwrap_or(Err(Error::TimedOut));
        let answers = Vec::from_iter(spec.replicas.iter().map(answer));
        // A node opens every group that is listed for it, so a majority with room will not do.
        if let Some(Err(error)) = answers.iter().find(|it| fitness(it) == Fitness::Full) {
            return Err(error.clone());
        }
        let live = majority(answers);
        let live = live.map_err(|error| error.blaming(self.absent(&spec)))?;
        Ok((spec, live))
    }

    /// The start IDs of `nodes`, of which so many are `needed`, unless they refuse a claim of `bytes`.
    async fn enlist(
        &self,
        nodes: &[&NodeName],
        needed: usize,
        claims: &Claims,
        bytes: u64,
    ) -> Vec<Result<StartId, Error>> {
        let greeted = Vec::from_iter(nodes.iter().map(|_| OnceLock::new()));
        let questions = zip(nodes, &greeted).map(async |(node, greeted)| {
            let start = async {
                self.start_of(node)
                    .await
                    .map(|it| *greeted.get_or_init(|| it))
            };
            let (start, claim) = tokio::join!(start, claims.make(node, bytes));
            claim.and(start)
        });
        let answers = without_stragglers(questions, needed).await;
        // A node that is late with the claim alone is trying to make room, and may well refuse.
        let outcomes = zip(nodes, zip(answers, &greeted)).map(async |(node, (answer, greeted))| {
            let (Err(Error::TimedOut), Some(&start)) = (&answer, greeted.get()) else {
                return answer;
            };
            let claim = timeout(CLAIM_PATIENCE, claims.make(node, bytes)).await;
            claim.map_or(answer, |claim| claim.map(|()| start))
        });
        join_all(outcomes).await
    }

    /// Whether a new group could have a node that answers promptly, and that `group` has not.
    pub async fn has_prompt_store_besides(&self, group: &GroupSpec) -> bool {
        let Some(cluster) = self.cluster() else {
            return false;
        };
        self.call_roll(&cluster).await.iter().any(|(node, found)| {
            let is_prompt = *found == Fitness::Prompt && self.is_narrow(node) != Some(true);
            is_prompt && !group.replicas.contains(node)
        })
    }

    /// How each storing node answers.
    async fn call_roll(&self, cluster: &Cluster) -> HashMap<NodeName, Fitness> {
        let stores = cluster.members().iter().filter(|member| member.store);
        let names = stores.map(|member| &member.name);
        let calls = names.clone().map(|node| self.call(node, Call::Start));
        let answers = without_stragglers(calls, SAVED_COPIES).await;
        names.cloned().zip(answers.iter().map(fitness)).collect()
    }

    /// Repeats `attempt` until it succeeds, fails for good, or the client's patience ends.
    pub(super) async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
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

fn fitness<T>(answer: &Result<T, Error>) -> Fitness {
    match answer {
        Ok(_) => Fitness::Prompt,
        Err(Error::TimedOut) => Fitness::Slow,
        Err(Error::NoRoom { .. }) => Fitness::Full,
        Err(_) => Fitness::Down,
    }
}

/// The outcomes of `calls`, in order. Once `needed` have succeeded, the others get a few times as
/// long again, and then count as timed out.
pub(super) async fn without_stragglers<T>(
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
