//! A node's replicas: opening them, routing requests to them, and dropping them.

mod assistants;
mod claimant;
mod copying;
mod data;
mod deleting;
mod full;
mod group;
mod health;
mod holding;
mod inbox;
mod outdated;
mod owner;
mod pool;
mod replicas;
pub(crate) mod room;
mod running;
mod scrub;
mod serve;
mod siting;
mod stall;
#[cfg(test)]
mod tests;
mod vetting;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::planted::Bug;
use regraft_store::protocol::Stream;
use regraft_store::protocol::Vector;
use regraft_store::{
    BestAnswer, Digest, GroupId, Libraries, Refusal, Request, Response, StartId, quorum,
};
use tokio::sync::{Semaphore, watch};

pub use group::GroupHandle;
pub use serve::StartError;

use crate::client::Connections;
use crate::network::Network;
use crate::protocol::{Answer, Call};
use crate::testimony::Testimony;
use crate::{Catalogue, Client, Error, GroupStatus, Listing, Member, NodeName, Reading};
use assistants::Assistants;
use data::DataFolder;
use pool::Pool;
use room::Room;
use running::{AWAKE_AT_START, Opening};
use siting::Siting;

/// What runs on top of a node's replicas. No method may block.
pub trait Service: Send + Sync + 'static {
    /// Says, once, that a circuit's replica has caught up and holds the saved input. Of a
    /// replica that began asleep, it is said only when the replica or the service is first needed.
    fn group_ready(&self, group: GroupHandle);

    /// Says that a group's job was deleted, or its replica has stopped, so that its handle answers
    /// [`Error::Deleted`] from now on. Or its job has ended and its memory is wanted: it is then ready
    /// again when it is next needed.
    fn group_deleted(&self, group: GroupId);

    /// Answers [`Client::call_service`]. The node may not hold the group.
    fn call(self: Arc<Self>, group: GroupId, request: Bytes) -> BoxFuture<'static, Bytes>;

    /// Numbers for the node's status and metrics.
    fn readings(&self) -> Vec<Reading>;
}

/// One node's replicas, which share a few threads.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    name: NodeName,
    /// Its entry in the cluster file when it started.
    home: Option<Member>,
    start: StartId,
    started: Instant,
    libraries: Arc<Libraries>,
    connections: Arc<Connections>,
    /// `None` if the replicas live in memory.
    data: Option<DataFolder>,
    groups: Mutex<Groups>,
    plug: Mutex<Plug>,
    pool: Pool,
    assistants: Assistants,
    copying_turns: Arc<Semaphore>,
    room: Room,
    /// Whether all of its replicas have been caught up at once, with room to spare on its disk.
    has_had_room: AtomicBool,
    peers_room: Mutex<full::PeersRoom>,
    /// What the catalogue's log held when it was vetted, until its replica has caught up.
    testimony: Mutex<Option<Testimony>>,
    /// The starts of its peers that have asked to copy from the catalogue's log, and whether they may yet.
    vetted_peers: Mutex<HashMap<Stream, bool>>,
    /// Whether it has read the catalogue.
    joined: watch::Sender<bool>,
    /// Why the node has stopped, once it has.
    stopped: watch::Sender<Option<String>>,
}

#[derive(Default)]
struct Groups {
    open: HashMap<GroupId, GroupHandle>,
    deleted: HashSet<GroupId>,
    /// Those of them that are yet to be set aside, and whose logs may be behind.
    behind: HashSet<GroupId>,
    /// Those whose deletion it has forgotten. They may have run under the node's start ID.
    undeleted: HashSet<GroupId>,
    lineage: deleting::Lineage,
    /// The replicas that have stopped, and why.
    stopped: HashMap<GroupId, String>,
    /// Those of them that wait for memory, and since when.
    held_back: HashMap<GroupId, Instant>,
    /// What those that have ever stopped had known to be saved by then, and the size of that log.
    saved: HashMap<GroupId, (Vector, u64)>,
    /// For each job of the catalogue: how many of its circuits have been seen, and if deleted.
    followed: HashMap<String, (usize, bool)>,
    /// The peers whose return is being watched for.
    watched: HashSet<NodeName>,
}

/// The service, and the groups that are ready for it.
#[derive(Default)]
struct Plug {
    service: Option<Arc<dyn Service>>,
    ready: HashMap<GroupId, GroupHandle>,
}

impl Host {
    /// A node that is a cluster of its own: one replica for each group, in memory, with no socket.
    pub fn in_process() -> Self {
        let host = Self::new(NodeName::local(), None, None);
        host.joined();
        host
    }

    fn new(name: NodeName, network: Option<Arc<Network>>, data: Option<DataFolder>) -> Self {
        let cluster = network.as_ref().map(|network| network.cluster());
        let ceiling = cluster.and_then(|it| Some(room::ceiling_bytes(&it, it.member(&name)?)));
        let host = Self(Arc::new(Shared {
            room: Room::new(ceiling.unwrap_or(u64::MAX)),
            home: (network.as_ref()).and_then(|network| network.cluster().member(&name).cloned()),
            name,
            start: StartId(random()),
            started: Instant::now(),
            libraries: data
                .as_ref()
                .map_or_else(Arc::default, |data| data.libraries.clone()),
            connections: Connections::new(network),
            data,
            groups: Mutex::default(),
            plug: Mutex::default(),
            pool: Pool::new(),
            assistants: Assistants::new(),
            copying_turns: Arc::new(Semaphore::new(copying::AT_ONCE)),
            has_had_room: AtomicBool::new(false),
            peers_room: Mutex::default(),
            testimony: Mutex::default(),
            vetted_peers: Mutex::default(),
            joined: watch::Sender::new(false),
            stopped: watch::Sender::new(None),
        }));
        if let Err(cause) = host.pool().start() {
            host.stop(format!("cannot start a thread: {cause}"));
        }
        host.open_catalogue(Opening::Awake);
        host
    }

    fn open_catalogue(&self, opening: Opening) {
        let listing = Listing {
            job: String::new(),
            name: "catalogue".into(),
            spec: self.client().catalogue_spec(),
        };
        self.open(&listing, opening);
    }

    /// This node's name.
    pub fn name(&self) -> &NodeName {
        &self.0.name
    }

    /// The node's data folder, in which a service may keep a small file. `None` without a cluster.
    pub fn data_path(&self) -> Option<&std::path::Path> {
        self.0.data.as_ref().map(DataFolder::path)
    }

    /// The rule libraries that this node's replicas share.
    pub fn libraries(&self) -> &Arc<Libraries> {
        &self.0.libraries
    }

    /// A client that reaches this node's replicas directly and shares its connections. Its
    /// [catalogue](Client::catalogue) keeps itself up to date.
    pub fn client(&self) -> Client {
        Client::new(self.0.connections.clone(), Some(self.clone()))
    }

    /// Plugs in `service`, and tells it of the groups that are ready already.
    pub fn set_service(&self, service: Arc<dyn Service>) {
        let ready: Vec<_> = {
            let mut plug = self.0.plug.lock();
            plug.service = Some(service.clone());
            plug.ready.values().cloned().collect()
        };
        ready
            .into_iter()
            .for_each(|group| service.group_ready(group));
    }

    /// Waits until the node stops, as it does when its disk fails, and tells why.
    pub async fn stopped(&self) -> String {
        let mut stopped = self.0.stopped.subscribe();
        let cause = stopped
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|cause| cause.clone());
        cause.unwrap_or_default()
    }

    /// Stops listening, closes every replica and lets go of the service. If it has a data folder, it
    /// blocks until no replica is using that.
    pub fn shut_down(&self) {
        self.stop("it was shut down".into());
        if self.0.data.is_some() {
            self.pool().wait_until_idle();
        }
    }

    /// Shuts down a host whose threads will never run again, and frees the work that waits for them.
    pub fn dismantle(&self) {
        self.stop("it was shut down".into());
        self.pool().clear();
    }

    fn stop(&self, cause: String) {
        self.0
            .stopped
            .send_modify(|stopped| _ = stopped.get_or_insert(cause));
        let open = std::mem::take(&mut self.0.groups.lock().open);
        open.values().for_each(|group| group.inbox().close());
        let _plug = std::mem::take(&mut *self.0.plug.lock());
    }

    fn is_stopped(&self) -> bool {
        self.0.stopped.borrow().is_some()
    }

    fn joined(&self) {
        self.0.joined.send_replace(true);
    }

    fn has_joined(&self) -> bool {
        *self.0.joined.borrow()
    }

    /// This start's ID, for the founder of a group. It is not told until the node knows which groups
    /// are older than its start, since those must catch up whatever a founder says.
    async fn start_for_founder(&self) -> Result<StartId, Error> {
        let _ = self.0.joined.subscribe().wait_for(|&joined| joined).await;
        // The founder then passes over this node, as over one that is down.
        if let Some(Err(cause)) = self.0.data.as_ref().map(DataFolder::check_room) {
            return Err(Error::Stopped {
                node: self.name().clone(),
                cause: cause.to_string(),
            });
        }
        // Likewise if it can be called and cannot call, which a node learns by following the catalogue.
        let catalogue = self.client().catalogue_spec();
        let (seats, absent) = (catalogue.replicas.len(), self.client().absent(&catalogue));
        if seats - absent.len() < quorum(seats) {
            return Err(Refusal::NoQuorum.into());
        }
        Ok(self.0.start)
    }

    fn pool(&self) -> &Pool {
        &self.0.pool
    }

    fn network(&self) -> Option<&Arc<Network>> {
        self.0.connections.network.as_ref()
    }

    fn service(&self) -> Option<Arc<dyn Service>> {
        self.0.plug.lock().service.clone()
    }

    /// Carries out a client's call, from this process or another.
    pub(crate) async fn carry_out(&self, call: Call) -> Result<Answer, Error> {
        let fits = |outcome: Result<(), Error>| match outcome {
            Ok(()) => Ok(Answer::Fits),
            Err(refusal) => Err(self.excuse(refusal)),
        };
        let outcome = match call {
            Call::Start => Ok(Answer::Start(self.start_for_founder().await?)),
            Call::Greet(_) => {
                let start = self.start_for_founder().await?;
                Ok(Answer::Greeting(start, self.0.libraries.at_hand()))
            }
            Call::Claim(group, bytes) => fits(self.claim(group, bytes).await),
            Call::ClaimOwed(group, bytes) => fits(self.claim_owed(group, bytes).await),
            Call::Assign(berth, group, bytes) => {
                self.assign(berth, group, bytes);
                Ok(Answer::Fits)
            }
            Call::Afford(bytes) => fits(self.afford(bytes).await),
            Call::Found(..) if !self.has_joined() => Err(Refusal::Unknown.into()),
            Call::Found(listing, starts) => {
                self.open(&listing, Opening::Awake);
                self.request(listing.spec.id, Request::Found(starts)).await
            }
            Call::Store(group, request) => self.request(group, request).await,
            Call::Catalogue(seats, request) => match self.check_seats(seats) {
                Ok(()) => self.request(GroupId::CATALOGUE, request).await,
                Err(error) => Err(error),
            },
            Call::AwaitCatalogue(seats, cursor) => {
                self.check_seats(seats)?;
                self.catalogue_passes(cursor).await?;
                self.request(GroupId::CATALOGUE, Request::Notes(cursor))
                    .await
            }
            Call::Service(group, request) => {
                let service = self.service().ok_or(Refusal::Unknown)?;
                let serving = self.group(group).ok().filter(|at| at.status().is_serving());
                if let Some(group) = &serving {
                    group.note_call();
                    self.introduce(group);
                }
                Ok(Answer::Service(service.call(group, request).await))
            }
            Call::GroupStatus(group) => Ok(Answer::GroupStatus(self.group(group)?.inspect())),
            Call::Listing(group) => Ok(Answer::Listing(self.group(group)?.listing().clone())),
            Call::Misplaced(members) => Ok(Answer::Misplaced(self.misplaced(&members).await)),
            Call::CatalogueRoom => self.check_last_room().map(|()| Answer::Fits),
            Call::CatalogueStart => {
                let group = self.group(GroupId::CATALOGUE)?;
                let is_caught_up = group.status().is_caught_up();
                let held = group.holdings().held;
                let starts = held
                    .heads()
                    .map(|it| it.stream.start)
                    .chain([group.start()]);
                Ok(Answer::CatalogueStart(starts.collect(), is_caught_up))
            }
            Call::Testimony => self.testimony().await.map(Answer::Testimony),
            Call::Census(job) => Ok(Answer::Census(self.census(job.as_deref()))),
            Call::TryLinks => {
                self.try_links().await;
                Ok(Answer::Fits)
            }
            Call::Status => Ok(Answer::Status(self.status())),
        };
        outcome.map_err(|error| match self.0.stopped.borrow().clone() {
            Some(cause) => Error::Unreachable {
                node: self.name().clone(),
                cause,
            },
            None => error,
        })
    }

    async fn request(&self, id: GroupId, mut request: Request) -> Result<Answer, Error> {
        // It would log entries under any replica's name, and no seat of a node moves.
        if let Request::Adopt(_) = request {
            return Err(Error::Protocol("a node adopts no log".into()));
        }
        let group = self.group(id)?;
        group.note_call();
        if let Request::Found(starts) = &mut request
            && !group.may_be_founded()
        {
            starts.clear();
        }
        let may_help = match request {
            Request::Found(_) => true,
            Request::Save(_) => group.status().stats.lacking_blobs > 0,
            _ => false,
        };
        if self.0.data.is_some() && !group.status().ready && !may_help {
            // Reading a long log takes a while, and other replicas can answer meanwhile.
            return Err(Refusal::Unknown.into());
        }
        if group.may_have_lost_input() {
            match request {
                Request::Best => {
                    return Ok(Answer::Store(Response::Best(BestAnswer::default())));
                }
                Request::Digest => {
                    return Ok(Answer::Store(Response::StaleDigest(Digest::default())));
                }
                Request::Contents(_) => return Err(Refusal::Unknown.into()),
                _ => {}
            }
        }
        if let (GroupId::CATALOGUE, Request::Save(batch)) = (id, &request) {
            self.spare_last_room(group.spec(), batch)?;
        }
        if matches!(&request, Request::Save(batch) if self.must_refuse(batch)) {
            return Err(Refusal::Busy.into());
        }
        let status = Some(group.status()).filter(|status| !status.stats.is_closing);
        // Diffs that were saved just before a stop may still wait for a selection.
        let may_improve = |status: GroupStatus| status.is_serving() && status.stats.saved > 0;
        if matches!(request, Request::Best) && status.is_some_and(may_improve) {
            self.introduce(&group);
        }
        if let (Request::Best, Some(answer)) = (&request, status.and_then(|it| it.settled_best())) {
            return Ok(Answer::Store(Response::Best(answer)));
        }
        match group.request(request).await {
            // The replica has closed, and only a tombstone makes that final.
            Err(Error::Deleted) => self.group(id).and(Err(Refusal::Unknown.into())),
            Err(error @ Error::Refused(Refusal::NoQuorum)) => {
                let siting = Siting::new(self, group.spec());
                Err(siting
                    .and_then(|at| at.shortage(group.spec()))
                    .unwrap_or(error))
            }
            response => response.map(Answer::Store),
        }
    }

    fn group(&self, id: GroupId) -> Result<GroupHandle, Error> {
        let groups = self.0.groups.lock();
        let absent = || {
            if groups.deleted.contains(&id) {
                Error::Deleted
            } else if let Some(cause) = groups.stopped.get(&id) {
                Error::Stopped {
                    node: self.name().clone(),
                    cause: cause.clone(),
                }
            } else {
                Refusal::Unknown.into()
            }
        };
        groups.open.get(&id).cloned().ok_or_else(absent)
    }

    /// Opens the replicas that the catalogue gives this node, and drops those of deleted jobs.
    pub(crate) fn follow_catalogue(&self, catalogue: &watch::Receiver<Catalogue>) {
        let mut changes = Vec::new();
        for (id, job) in catalogue.borrow().jobs() {
            let (followed, now) = (
                &mut self.0.groups.lock().followed,
                (job.circuits.len(), job.deleted),
            );
            if followed.get(id) == Some(&now) {
                continue;
            }
            let last = followed.insert(id.clone(), now);
            let seen = last
                .filter(|last| last.1 == job.deleted)
                .map_or(0, |last| last.0);
            let news = job.circuits[seen..].iter();
            let news = news.filter(|listing| listing.spec.replicas.contains(self.name()));
            changes.extend(news.map(|listing| (listing.clone(), job.deleted)));
        }
        let data = self.0.data.as_ref().filter(|_| !self.has_joined());
        // The newest first, since those may be of a running job.
        for (place, (listing, deleted)) in changes.into_iter().rev().enumerate() {
            if deleted && !Bug::KeepDeletedGroups.is_planted() {
                self.delete(listing.spec.id)
            } else if place >= AWAKE_AT_START && data.is_some_and(|at| !at.has_log(listing.spec.id))
            {
                self.open(&listing, Opening::Copying)
            } else {
                self.open(&listing, Opening::Listed)
            }
        }
    }

    /// Starts this node's replica of a group, unless it has none, runs it already or deleted it.
    fn open(&self, listing: &Listing, opening: Opening) {
        let id = listing.spec.id;
        let Some(seat) = listing
            .spec
            .seat_of(self.name())
            .filter(|_| listing.spec.is_valid())
        else {
            return;
        };
        let mut groups = self.0.groups.lock();
        if groups.open.contains_key(&id) || groups.deleted.contains(&id) || self.is_stopped() {
            return;
        }
        let opening = match groups.undeleted.remove(&id) {
            true => Opening::Again(Duration::ZERO),
            false => opening,
        };
        if matches!(opening, Opening::Again(_)) {
            groups.stopped.remove(&id);
        } else if groups.stopped.contains_key(&id) {
            return;
        }
        let (group, mut driver) = GroupHandle::new(self.clone(), listing.clone(), seat, opening);
        driver.is_to_sleep |= groups.held_back.remove(&id).is_some();
        groups.open.insert(id, group);
        self.watch_peers(&mut groups, &listing.spec.replicas);
        drop(groups);
        self.launch(driver);
    }

    fn watch_peers(&self, groups: &mut Groups, peers: &[NodeName]) {
        for peer in peers {
            if groups.watched.insert(peer.clone()) {
                self.nudge_on_return(peer);
            }
        }
    }

    /// Hands a group that has begun to serve to the service, unless that has been done.
    fn introduce(&self, group: &GroupHandle) {
        // The service is told under the lock, so that it hears of a withdrawal in the right order.
        let mut plug = self.0.plug.lock();
        let is_open = |open: GroupHandle| open.start() == group.start();
        if !self.group(group.id()).is_ok_and(is_open) || plug.ready.contains_key(&group.id()) {
            return;
        }
        plug.ready.insert(group.id(), group.clone());
        if let Some(service) = &plug.service {
            service.group_ready(group.clone());
        }
    }

    /// Takes a group back from the service.
    fn withdraw(&self, id: GroupId) {
        let mut plug = self.0.plug.lock();
        let was_ready = plug.ready.remove(&id).is_some();
        if was_ready && let Some(service) = &plug.service {
            service.group_deleted(id);
        }
    }
}
