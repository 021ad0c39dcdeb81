//! Reading notes: a group's all at once, and the catalogue's as they come.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_store::{
    Cursor, GroupId, MAX_REPLICAS, Refusal, Request, Response, StartId, Wire, quorum,
};
use tokio::time::sleep;

use super::Client;
use crate::catalogue::Entry;
use crate::protocol::Call;
use crate::{Error, GroupSpec, NodeName};

/// How often one who waits for the catalogue asks whether another replica has more. A large cluster
/// adds this much for each node.
const DOUBT_GAP: Duration = Duration::from_secs(1);
const DOUBT_GAP_PER_NODE: Duration = Duration::from_millis(10);
const KEEPING_UP_GAP: Duration = Duration::from_secs(1);

type Ask = fn(Option<Cursor>) -> Request;
/// The start of the replica that was read, if it may lack notes that were saved before that.
type StaleStart = Option<StartId>;

impl Client {
    /// Reads from a majority, so that [`Client::catalogue`] holds every entry saved before now.
    /// After an error it holds those that the replicas within reach know to be saved.
    pub async fn read_catalogue(&self) -> Result<(), Error> {
        self.read_job(None).await
    }

    /// The same, but it vouches only for the entries of `job`, if one is given. For those, a stale replica
    /// will do that has run since the job [began](Client::begin_job).
    pub async fn read_job(&self, job: Option<&str>) -> Result<(), Error> {
        let stale = self.read_job_even_if_stale(job).await?;
        let nodes = self.absent(&self.catalogue_spec());
        let cause = "what was read of it may be stale".into();
        match stale {
            true if nodes.is_empty() => Err(Refusal::Unknown.into()),
            true => Err(Error::Absent { nodes, cause }),
            false => Ok(()),
        }
    }

    /// The same, but replicas that have gone on without one of their peers will do. Tells whether it
    /// took such, which lack an entry only if two of its holders' disks have gone back.
    pub async fn read_catalogue_even_if_stale(&self) -> Result<bool, Error> {
        self.read_job_even_if_stale(None).await
    }

    async fn read_job_even_if_stale(&self, job: Option<&str>) -> Result<bool, Error> {
        let spec = &self.catalogue_spec();
        let will_do =
            |start| job.is_some_and(|job| self.shared.catalogue.borrow().began_after(job, start));
        let gleaning = async {
            sleep(self.patience / 2).await;
            let glean = |node| self.catalogue_at(node, Request::SavedNotes);
            join_all(spec.replicas.iter().map(glean)).await;
            std::future::pending().await
        };
        let read = |node| async move {
            let stale = self.catalogue_at(node, Request::Notes).await?;
            self.check_seats(node, spec).await.map(|()| stale)
        };
        tokio::select! {
            stale = self.read_majority(spec, read, will_do) => stale,
            never = gleaning => never,
        }
    }

    /// Reads from each replica of the catalogue now and then, for ever, so that a read of a majority
    /// has only the latest entries to fetch.
    pub async fn keep_catalogue_read(&self) {
        let keep_up = async |node: NodeName| loop {
            sleep(KEEPING_UP_GAP).await;
            let _tried_again = self.catalogue_at(&node, Request::SavedNotes).await;
        };
        join_all(self.catalogue_spec().replicas.into_iter().map(keep_up)).await;
    }

    /// A majority of too few seats may miss what a majority of all has saved.
    async fn check_seats(&self, node: &NodeName, catalogue: &GroupSpec) -> Result<(), Error> {
        let seats = catalogue.replicas.len();
        let may_have_grown = seats < MAX_REPLICAS && self.cluster().is_some();
        if may_have_grown && self.status(node).await?.catalogue_seats as usize > seats {
            return Err(Error::Protocol(
                "the cluster file is out of date: its catalogue has gained replicas; copy the current one here".into(),
            ));
        }
        Ok(())
    }

    /// The catalogue's replicas, by the cluster file as it is now.
    pub(crate) fn catalogue_spec(&self) -> GroupSpec {
        let replicas = self.cluster().map(|it| it.catalogue_replicas().to_vec());
        GroupSpec {
            id: GroupId::CATALOGUE,
            replicas: replicas.unwrap_or_else(|| vec![NodeName::local()]),
        }
    }

    /// How far [`Client::await_catalogue`] has read, and in which replica.
    pub(crate) fn catalogue_cursor(&self) -> Option<Cursor> {
        *self.shared.catalogue_cursor.lock()
    }

    /// Has [`Client::await_catalogue`] begin at the first note. No call of it may be under way.
    pub(crate) fn rewind_catalogue(&self) {
        *self.shared.catalogue_cursor.lock() = None;
    }

    /// Drops what it has read of `job`, and does `meanwhile` before any of that can be read again.
    pub(crate) fn forget_job(&self, job: &str, meanwhile: impl FnOnce()) {
        self.shared.catalogue.send_modify(|catalogue| {
            catalogue.forget(job);
            meanwhile();
        });
        self.shared.replica_cursors.lock().clear();
    }

    /// Reads what is new in the catalogue from any one replica, which waits a while for there to be
    /// something. It turns to another if that has more.
    pub async fn await_catalogue(&self) -> Result<(), Error> {
        let spec = &self.catalogue_spec();
        loop {
            let cursor = self.catalogue_cursor();
            let response = tokio::select! {
                biased;
                response = self.call_any(spec, Call::AwaitCatalogue(spec.replicas.len(), cursor)) => response?,
                seat = self.replica_ahead() => {
                    self.set_favourite(spec, seat);
                    return self.catalogue_at(&spec.replicas[seat], Request::SavedNotes).await.map(drop);
                }
            };
            let Response::Notes(page) = response else {
                return Err(Error::wrong_answer());
            };
            let notes = page.items.into_iter().map(|note| note.into_vec());
            self.learn_page(None, notes.collect(), page.more);
            *self.shared.catalogue_cursor.lock() = Some(page.next);
            if !page.more {
                return Ok(());
            }
        }
    }

    /// Waits for a replica of the catalogue that has long had more notes than this client knows. The
    /// one that is being followed may answer, and yet be cut off from its peers or
    /// wait for its disk.
    async fn replica_ahead(&self) -> usize {
        let Some(nodes) = self.cluster().map(|cluster| cluster.members().len()) else {
            return std::future::pending().await;
        };
        let (spec, gap) = (
            &self.catalogue_spec(),
            DOUBT_GAP + DOUBT_GAP_PER_NODE * nodes as u32,
        );
        let (client, mut most) = (self.with_patience(gap / 2), (0, 0));
        loop {
            sleep(gap / 2).await;
            if most.0 > self.shared.catalogue.borrow().entries() as u64 {
                return most.1;
            }
            sleep(gap / 2).await;
            let statuses = join_all(
                spec.replicas
                    .iter()
                    .map(|node| client.group_status(node, spec.id)),
            )
            .await;
            let held = statuses
                .iter()
                .map(|status| status.as_ref().map_or(0, |it| it.stats.notes));
            // Those who turn away spread over the others.
            let best = held
                .zip(0..)
                .max_by_key(|&(notes, _)| (notes, random::<u32>()));
            most = best.unwrap_or_default();
        }
    }

    /// The notes of a majority of `group`, in byte order. They are all that were saved before now,
    /// unless the group has gone on without one of its replicas.
    pub async fn notes(&self, group: &GroupSpec) -> Result<Vec<Vec<u8>>, Error> {
        let all = Mutex::new(BTreeSet::new());
        let take = |notes: Vec<Vec<u8>>, _, _| all.lock().extend(notes);
        let read = |node| self.notes_at((node, group.id), Request::Notes, None, &take);
        self.read_majority(group, read, |_| false).await?;
        Ok(all.into_inner().into_iter().collect())
    }

    /// Has a majority of `group` `read`, and tells whether too many of them were stale, other than in a
    /// start that `will_do`.
    async fn read_majority<'a, F>(
        &self,
        group: &'a GroupSpec,
        read: impl Fn(&'a NodeName) -> F,
        will_do: impl Fn(StartId) -> bool,
    ) -> Result<bool, Error>
    where
        F: Future<Output = Result<StaleStart, Error>>,
    {
        let attempt = || async {
            let mut reads: FuturesUnordered<_> = group.replicas.iter().map(&read).collect();
            let needed = quorum(group.replicas.len());
            let (mut answers, mut fresh, mut last) = (Vec::new(), 0, Refusal::NoQuorum.into());
            while fresh < needed
                && let Some(outcome) = reads.next().await
            {
                match outcome {
                    Ok(stale) => answers.push(stale),
                    Err(error) => last = error,
                }
                fresh = answers.iter().filter(|it| it.is_none_or(&will_do)).count();
            }
            (answers.len() >= needed)
                .then_some(fresh < needed)
                .ok_or(last)
        };
        let outcome = self.persist(attempt).await;
        outcome.map_err(|error| error.blaming(self.absent(group)))
    }

    /// Learns what one replica of the catalogue has added since it was last read.
    async fn catalogue_at(&self, node: &NodeName, ask: Ask) -> Result<StaleStart, Error> {
        let cursors = &self.shared.replica_cursors;
        let cursor = cursors.lock().get(node).copied();
        let take = |notes, next, more| {
            self.learn_page(Some(node), notes, more);
            cursors.lock().insert(node.clone(), next);
        };
        self.notes_at((node, GroupId::CATALOGUE), ask, cursor, &take)
            .await
    }

    /// Learns a page of the catalogue, read with the cursor of `replica` or else that of [`Client::await_catalogue`].
    ///
    /// A node opens each group that it learns of, so it holds the listings back while there are `more`
    /// pages, which may have their tombstones.
    fn learn_page(&self, replica: Option<&NodeName>, mut notes: Vec<Vec<u8>>, more: bool) {
        // Locked until they are learnt, or another read could end without them.
        let mut held = self.shared.held_listings.lock();
        if more && self.host.is_some() {
            let is_listing =
                |note: &mut Vec<u8>| matches!(Entry::from_bytes(note), Ok(Entry::Circuit(_)));
            let listings = held.entry(replica.cloned()).or_default();
            listings.extend(notes.extract_if(.., is_listing));
            self.learn(notes);
        } else {
            let listings = held.remove(&replica.cloned()).unwrap_or_default();
            self.learn(listings.into_iter().chain(notes));
        }
    }

    /// Passes each page after `cursor` to `take`, and whether more follow.
    async fn notes_at(
        &self,
        (node, group): (&NodeName, GroupId),
        ask: Ask,
        mut cursor: Option<Cursor>,
        take: &impl Fn(Vec<Vec<u8>>, Cursor, bool),
    ) -> Result<StaleStart, Error> {
        loop {
            let Response::Notes(page) = self.ask(node, group, ask(cursor)).await? else {
                return Err(Error::wrong_answer());
            };
            take(
                page.items.into_iter().map(|note| note.into_vec()).collect(),
                page.next,
                page.more,
            );
            cursor = Some(page.next);
            if !page.more {
                return Ok(page.stale.then_some(page.next.start));
            }
        }
    }
}
