//! Reaches control's leader, whichever node that is.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_consensus::Transport;
use regraft_control::{
    Brief, CircuitId, Command, Fate, Fence, Job, JobKey, JobNews, JobSummary, NewGroup, Opening,
    Outcome, Refusal, Seating, Version,
};
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{GroupId, SAVED_COPIES, Wire};
use tokio::time::sleep;

use crate::clock::Clock;
use crate::machine::{peer_of, split_contact};
use crate::message::{Answer, Error, Overview, Recency, Reply, Request};
use crate::pace::Pace;
use crate::search::{Poll, Search};

/// How many addresses are kept besides the first ones. A change of nine voters for nine others has 18.
const MAX_LEARNT: usize = 20;
/// A larger request is sent only where it can be served. Copies for the other voters would crowd it off a slow link.
const MAX_HEDGED_BYTES: usize = 16 << 10;
/// Among so many nodes, any may lead.
const MAX_GREETED: usize = 12;

/// What one call of a request carries.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Carriage {
    Plain,
    /// For the callee to pass on, since a call to the leader has failed.
    Relayed,
    /// Nothing. The reply only says who leads.
    Empty,
}

/// See the module. It learns the voters from each answer, so it outlives all that it was first given.
pub struct Link {
    transport: Box<dyn Transport>,
    /// Shuffled, so that processes ask different nodes, and none works through a dead rack.
    first: Vec<String>,
    /// The likeliest leader comes first.
    learnt: Mutex<Vec<String>>,
    clock: Mutex<Option<Clock>>,
    /// The time in a leader's last answer.
    told_ms: AtomicU64,
    /// About how many nodes the cluster has.
    nodes: AtomicUsize,
    /// See [`Link::expecting`].
    least_machines: usize,
}

pub(crate) fn unexpected() -> Error {
    Refusal::Invalid("control has answered another question".into()).into()
}

fn distinct(addresses: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut seen = std::collections::BTreeSet::new();
    addresses
        .into_iter()
        .filter(|it| seen.insert(it.clone()))
        .collect()
}

impl Link {
    /// From the [contacts](peer_of) of any nodes. The `transport` leads to [`Controller::answer`](crate::Controller::answer).
    pub fn new(transport: impl Transport, mut addresses: Vec<String>) -> Self {
        addresses.sort_by_cached_key(|_| random::<u64>());
        Self {
            transport: Box::new(transport),
            nodes: addresses.len().into(),
            first: addresses,
            learnt: Mutex::new(Vec::new()),
            clock: Mutex::new(None),
            told_ms: 0.into(),
            least_machines: 0,
        }
    }

    /// The same, for a client that knows the cluster to store on so many `machines`. It takes no word on jobs
    /// from a leader that has heard of fewer than those, or than three: that may be one node's old disk, from
    /// when it was the whole cluster.
    pub fn expecting(mut self, machines: usize) -> Self {
        self.least_machines = machines.min(SAVED_COPIES);
        self
    }

    /// The contacts of the voters that it has heard of. A node keeps them for its next start.
    pub fn learnt(&self) -> Vec<String> {
        self.learnt.lock().clone()
    }

    /// Takes the contacts of voters, the likeliest leader's first.
    pub fn learn(&self, addresses: Vec<String>) {
        let mut learnt = self.learnt.lock();
        *learnt = distinct(addresses.into_iter().chain(learnt.drain(..)));
        learnt.truncate(MAX_LEARNT);
    }

    /// The cluster's time, counted on from a leader's last answer. Before the first it is 0.
    pub fn now_ms(&self) -> u64 {
        self.heard_ms().unwrap_or(0)
    }

    pub(crate) fn heard_ms(&self) -> Option<u64> {
        self.clock.lock().map(Clock::now_ms)
    }

    /// The last time that a leader has told it, which owes nothing to this machine's clock.
    pub fn told_ms(&self) -> u64 {
        self.told_ms.load(Relaxed)
    }

    /// Asks one node what any can answer. The caller sets the timeout.
    pub(crate) async fn ask_once(&self, contact: &str, request: &Request) -> Option<Answer> {
        let reply = self.send(contact, request.to_bytes()).await?;
        Reply::from_bytes(&reply).ok()?.answer.ok()
    }

    /// One call, which ends with its reply or with the node's silence.
    pub(crate) async fn send(&self, contact: &str, request: Vec<u8>) -> Option<Vec<u8>> {
        let (name, address) = split_contact(contact);
        let peer = peer_of(name, address);
        self.transport.call(&peer, request).await.ok()
    }

    /// When the cluster's time reaches `at_ms` by this machine's clock, or now if it has.
    pub fn instant_of(&self, at_ms: u64) -> Instant {
        const CENTURY_MS: u64 = 100 * 365 * 86_400_000;
        Instant::now() + Duration::from_millis(at_ms.saturating_sub(self.now_ms()).min(CENTURY_MS))
    }

    /// Takes a reading that may be as `old` as its call. Only one that cannot be just late sets the count back.
    fn hear_time(&self, reading_ms: u64, old: Duration) {
        let latest_ms = reading_ms.saturating_add((old + Pace::LEAST_HEDGE).as_millis() as u64);
        self.told_ms.store(reading_ms, Relaxed);
        match self.clock.lock().get_or_insert(Clock::at(reading_ms)) {
            clock if clock.now_ms() > latest_ms => *clock = Clock::at(reading_ms),
            clock => clock.advance(reading_ms),
        }
    }

    /// Asks until a leader answers. The caller sets the timeout.
    pub async fn ask(&self, request: &Request) -> Result<Answer, Error> {
        let bytes = &|| request.to_bytes();
        let pace = Pace(self.nodes.load(Relaxed));
        // Only a command begins so, and there are too few of those to flood anyone.
        let is_command = matches!(request, Request::Overview | Request::Job(_) | Request::Jobs);
        let hedge = match is_command && self.clock.lock().is_none() {
            true => Pace::LEAST_HEDGE,
            false => pace.hedge(),
        };
        let call = |address: String, carriage| async move {
            let body = match carriage {
                Carriage::Plain => bytes(),
                Carriage::Relayed => Request::Relay(bytes()).to_bytes(),
                Carriage::Empty => Request::Time.to_bytes(),
            };
            let (began, reply) = (Instant::now(), self.send(&address, body).await);
            let reply = reply.and_then(|it| Reply::from_bytes(&it).ok());
            if let Some(now_ms) = reply.as_ref().and_then(|it| it.now_ms) {
                self.hear_time(now_ms, began.elapsed());
            }
            (address, carriage, reply)
        };
        let is_large = matches!(request, Request::Propose(_) | Request::Place(_))
            && bytes().len() > MAX_HEDGED_BYTES;
        // The likeliest leader, if the last call to it has failed; and whether a voter is passing the request on.
        let (mut unreached, mut is_relaying) = (None, false);
        // A silent node stays in `open`, and so is left out of later laps.
        let (mut calls, mut open, mut tried) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        let (mut search, mut poll) = (Search::new(&self.first), Poll::new(pace.0));
        loop {
            let (mut patience, learnt) = (hedge, self.learnt());
            let is_free = |it: &&String| !open.contains(*it) && !tried.contains(*it);
            let next = poll.next(&learnt, is_free).or_else(|| search.next(is_free));
            match next {
                Some(address) => {
                    if request.may_be_held()
                        && learnt.first().map_or(open.is_empty(), |it| it == address)
                    {
                        patience += pace.hold();
                    }
                    let carriage = match learnt.first() {
                        Some(first) if first == address => Carriage::Plain,
                        first if !is_relaying && first.is_some() && first == unreached.as_ref() => {
                            Carriage::Relayed
                        }
                        // In a run with no cluster there is one contact, which names no voters.
                        first if is_large && (first.is_some() || self.first.len() > 1) => {
                            Carriage::Empty
                        }
                        _ => Carriage::Plain,
                    };
                    is_relaying |= carriage == Carriage::Relayed;
                    open.push(address.clone());
                    calls.push(call(address.clone(), carriage));
                }
                None => {
                    tried.clear();
                    poll.begin_lap();
                }
            }
            let ended = tokio::select! {
                biased;
                Some(ended) = calls.next() => Some(ended),
                () = sleep(patience) => None,
            };
            let Some((address, carriage, reply)) = ended else {
                search.note_silence();
                continue;
            };
            open.retain(|it| *it != address);
            is_relaying &= carriage != Carriage::Relayed;
            if learnt.first() == Some(&address) {
                unreached = reply.is_none().then(|| address.clone());
            }
            if let Some(Reply {
                answer,
                addresses,
                machines,
                now_ms,
            }) = reply
            {
                search.note_reply(&address, !addresses.is_empty());
                poll.note_reply(learnt.first() == Some(&address));
                self.learn(addresses);
                if let Ok(Answer::Orders(orders)) = &answer {
                    self.nodes.store(orders.members as usize, Relaxed);
                }
                let is_on_members = matches!(request, Request::Overview | Request::Find(_));
                let is_outgrown = machines < self.least_machines && !is_on_members;
                match carriage {
                    // It leads, and is now the likeliest, so it gets the request at once.
                    Carriage::Empty
                        if now_ms.is_some() && self.learnt().first() == Some(&address) =>
                    {
                        continue;
                    }
                    Carriage::Empty => {}
                    _ if is_outgrown || matches!(answer, Err(Error::NoLeader)) => {}
                    _ => return answer,
                }
            }
            tried.push(address);
        }
    }

    /// Connects to the nodes that it was given, if those are few, so that the way to the leader takes no further
    /// handshake.
    pub async fn greet_all(&self) {
        let few = (self.first.iter()).filter(|_| self.first.len() <= MAX_GREETED);
        join_all(few.map(|it| self.ask_once(it, &Request::Time))).await;
    }

    /// Has `commands` applied, and returns what came of each.
    pub async fn propose(&self, commands: Vec<Command>) -> Result<Vec<Outcome>, Error> {
        let count = commands.len();
        match self.ask(&Request::Propose(commands)).await? {
            Answer::Outcomes(outcomes) if outcomes.len() == count => Ok(outcomes),
            _ => Err(unexpected()),
        }
    }

    /// Has `groups` placed, and returns the seats of each, unless it has been given up since.
    pub async fn place(
        &self,
        groups: Vec<NewGroup>,
    ) -> Result<Vec<Result<Option<Seating>, Refusal>>, Error> {
        let count = groups.len();
        match self.ask(&Request::Place(groups)).await? {
            Answer::Placed(all) if all.len() == count => Ok(all),
            _ => Err(unexpected()),
        }
    }

    /// How the cluster stands.
    pub async fn overview(&self) -> Result<Overview, Error> {
        match self.ask(&Request::Overview).await? {
            Answer::Overview(overview) => Ok(*overview),
            _ => Err(unexpected()),
        }
    }

    /// The name and address of each member among `names`.
    pub async fn find(&self, names: Vec<String>) -> Result<Vec<(String, String)>, Error> {
        match self.ask(&Request::Find(names)).await? {
            Answer::Addresses(found) => Ok(found),
            _ => Err(unexpected()),
        }
    }

    /// The job that its client calls `id`.
    pub async fn job(&self, id: &str) -> Result<(JobKey, Job), Error> {
        match self.ask(&Request::Job(id.into())).await? {
            Answer::Job(key, job) => Ok((key, *job)),
            _ => Err(unexpected()),
        }
    }

    /// The circuits of `job`, even if it is hidden.
    pub async fn circuits(&self, job: JobKey) -> Result<Vec<regraft_control::Circuit>, Error> {
        match self.ask(&Request::Circuits(job)).await? {
            Answer::Circuits(circuits) => Ok(circuits),
            _ => Err(unexpected()),
        }
    }

    /// All jobs, in no order.
    pub async fn jobs(&self) -> Result<Vec<JobSummary>, Error> {
        match self.ask(&Request::Jobs).await? {
            Answer::Jobs(jobs) => Ok(jobs),
            _ => Err(unexpected()),
        }
    }

    /// What has become of the job with this `id`.
    pub async fn fate(&self, id: &str) -> Result<Fate, Error> {
        match self.ask(&Request::Fate(id.into())).await? {
            Answer::Fate(fate) => Ok(fate),
            _ => Err(unexpected()),
        }
    }

    /// What has changed in `job` `since`, or all of it. It waits a while for a change.
    pub async fn watch(&self, job: JobKey, since: Option<Version>) -> Result<JobNews, Error> {
        match self.ask(&Request::Watch(job, since)).await? {
            Answer::News(news) => Ok(*news),
            _ => Err(unexpected()),
        }
    }

    /// What the owner that has this `fence` starts from, and the seats of its input's group.
    pub async fn start(&self, fence: Fence) -> Result<(Brief, Option<Seating>), Error> {
        match self.ask(&Request::Start(fence)).await? {
            Answer::Start(start) => Ok(*start),
            _ => Err(unexpected()),
        }
    }

    /// How a circuit stands, by all that is decided so far.
    pub async fn circuit(&self, id: CircuitId) -> Result<Brief, Error> {
        match self.ask(&Request::Circuit(id)).await? {
            Answer::Brief(brief) => Ok(*brief),
            _ => Err(unexpected()),
        }
    }

    /// The groups of `job`.
    pub async fn groups(&self, job: JobKey) -> Result<Vec<Seating>, Error> {
        match self.ask(&Request::Groups(job)).await? {
            Answer::Groups(groups) => Ok(groups),
            _ => Err(unexpected()),
        }
    }

    /// Where each of `groups` has its records, unless it is deleted, abandoned or unknown.
    pub async fn locate(&self, groups: &[GroupId]) -> Result<Vec<Option<Seating>>, Error> {
        self.locate_with(groups, Recency::Usual).await
    }

    /// The same, with this `recency`.
    pub async fn locate_with(
        &self,
        groups: &[GroupId],
        recency: Recency,
    ) -> Result<Vec<Option<Seating>>, Error> {
        self.seatings(groups, Request::Locate(groups.into(), recency))
            .await
    }

    /// The same for their holders: with all that is decided so far, and even if their jobs are hidden.
    pub async fn seats(&self, groups: &[GroupId]) -> Result<Vec<Option<Seating>>, Error> {
        self.seatings(groups, Request::Seats(groups.into())).await
    }

    async fn seatings(
        &self,
        groups: &[GroupId],
        request: Request,
    ) -> Result<Vec<Option<Seating>>, Error> {
        match self.ask(&request).await? {
            Answer::Seatings(all) if all.len() == groups.len() => Ok(all),
            _ => Err(unexpected()),
        }
    }

    /// Those of `regions` that are open.
    pub async fn openings(&self, regions: Vec<GroupId>) -> Result<Vec<Opening>, Error> {
        match self.ask(&Request::Openings(regions)).await? {
            Answer::Openings(open) => Ok(open),
            _ => Err(unexpected()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::{BoxFuture, pending};
    use regraft_consensus::Peer;
    use tokio::time::timeout;

    use super::*;

    /// Counts calls, and answers none.
    struct Silence(Arc<AtomicUsize>);

    impl Transport for Silence {
        fn call<'a>(&'a self, _: &'a Peer, _: Vec<u8>) -> BoxFuture<'a, std::io::Result<Vec<u8>>> {
            self.0.fetch_add(1, Relaxed);
            Box::pin(pending())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_nodes_of_a_large_cluster_ask_no_other_voter_when_the_leader_is_a_second_late()
    {
        let propose = || Request::Propose(Vec::new());
        for (nodes, request, expected) in [
            (12, propose(), 5),
            (1_000, propose(), 1),
            (1_000, Request::Jobs, 5),
        ] {
            let (calls, contacts) = (
                Arc::default(),
                Vec::from_iter((0..nodes).map(|it| it.to_string())),
            );
            let link = Link::new(Silence(Arc::clone(&calls)), contacts.clone());
            link.learn(contacts[..9].into());
            assert!(
                timeout(Duration::from_millis(1_100), link.ask(&request))
                    .await
                    .is_err()
            );
            assert_eq!(calls.load(Relaxed), expected);
        }
    }
}
