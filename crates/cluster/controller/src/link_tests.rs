//! Finds the nodes behind slow links, before groups are placed.
//!
//! A heartbeat passes an idle narrow link at once. So the leader has each node send some ballast to a peer,
//! and say whether that was quick. Its own link carries none of that. `journal/slow-links.md` has the options.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_control::{NodeId, State};
use regraft_runtime::random::{random, random_range};
use regraft_runtime::time::Instant;
use regraft_store::MAX_REPLICAS;
use tokio::time::{sleep, timeout, timeout_at};

use crate::link::Link;
use crate::machine::peer_of;
use crate::message::Request;
use crate::term::Term;

/// A link of 100 kB/s takes longer than [`QUICK`] for it.
const BALLAST_BYTES: usize = 24 << 10;
const QUICK: Duration = Duration::from_millis(200);
/// A peer may be the slow one, so up to so many are tried, this far apart.
const PEERS: usize = 3;
const STAGGER: Duration = Duration::from_millis(100);
/// A verdict stands for this long, or for so long for each node, if that is more.
const LIFE: (Duration, Duration) = (Duration::from_secs(15), Duration::from_millis(100));
/// New groups wait so long for the verdicts, which a slow link holds up too.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// But no longer than one part in so many of their job's time.
const TIME_PART: u64 = 12;
/// In a larger cluster they go by the last ones, since some node is always late.
const MOST_AWAITED: usize = 128;

/// The leader's latest round of tests.
#[derive(Default)]
pub(crate) struct LinkTests {
    began: Option<Instant>,
    /// Those to send to, shuffled.
    peers: Vec<(NodeId, String)>,
    /// The nodes whose next orders ask for a test.
    untold: BTreeSet<NodeId>,
    awaited: BTreeSet<NodeId>,
    slow: BTreeSet<NodeId>,
    nodes: usize,
}

impl Term {
    /// Begins a round, if one is due and there is any choice of nodes. `leader` is this node's contact.
    pub fn test_links(&self, state: &State, leader: &str) {
        let is_awaited = self.links.send_if_modified(|tests| {
            let life = LIFE.0.max(LIFE.1 * tests.nodes as u32);
            let up = || state.nodes().iter().filter(|it| it.1.is_up());
            if tests.began.is_some_and(|it| it.elapsed() < life)
                || up().filter(|it| it.1.profile.stores).count() <= MAX_REPLICAS
            {
                return false;
            }
            let heard = up().filter(|it| !self.doubts(*it.0));
            tests.peers = heard
                .map(|(&id, it)| (id, peer_of(&it.profile.name, &it.profile.address).address))
                .collect();
            tests.untold = up().map(|it| *it.0).collect();
            tests.slow.retain(|it| tests.untold.contains(it));
            (tests.began, tests.nodes) = (Some(Instant::now()), tests.untold.len());
            let is_awaited = |id: &NodeId| tests.nodes <= MOST_AWAITED && !tests.slow.contains(id);
            tests.awaited = tests
                .peers
                .iter()
                .map(|it| it.0)
                .filter(is_awaited)
                .collect();
            tests.peers.retain(|it| it.1 != leader);
            tests.peers.sort_by_cached_key(|_| random::<u64>());
            !tests.awaited.is_empty()
        });
        if is_awaited {
            self.wake_all();
        }
    }

    /// For the groups of a job that has `time_ms` in all.
    pub async fn await_link_tests(&self, time_ms: u64) {
        let patience = PATIENCE.min(Duration::from_millis(time_ms / TIME_PART));
        let mut tests = self.links.subscribe();
        let Some(began) = tests.borrow().began else {
            return;
        };
        let _or_late = timeout_at(began + patience, tests.wait_for(|it| it.awaited.is_empty()))
            .await
            .is_ok();
    }

    pub fn wants_link_test(&self, node: NodeId) -> bool {
        self.links.borrow().untold.contains(&node)
    }

    /// The contacts with which `node` is to test its link now, if any.
    pub fn take_link_test(&self, node: NodeId) -> Vec<String> {
        let mut contacts = Vec::new();
        self.links.send_if_modified(|tests| {
            if tests.untold.remove(&node) {
                let (last, first) = tests.peers.split_at(random_range(0..=tests.peers.len()));
                let others = first.iter().chain(last).filter(|it| it.0 != node);
                contacts.extend(others.take(PEERS).map(|it| it.1.clone()));
                // With no peer to test against, it will give no verdict.
                return contacts.is_empty() && tests.awaited.remove(&node);
            }
            false
        });
        contacts
    }

    pub fn note_link(&self, node: NodeId, is_slow: bool) {
        self.links.send_modify(|tests| {
            tests.awaited.remove(&node);
            tests.slow.remove(&node);
            tests.slow.extend(is_slow.then_some(node));
        });
        let mut planner = self.planner.lock();
        let tests = self.links.borrow();
        // Where many are slow, that is the network, and the few others must not get all the work.
        planner.slow = match 3 * tests.slow.len() <= tests.nodes {
            true => tests.slow.clone(),
            false => BTreeSet::new(),
        };
    }
}

/// Tests the link of `node` with these `contacts`, and tells the leader.
pub(crate) async fn test(link: Arc<Link>, node: NodeId, contacts: Vec<String>) {
    let link = &*link;
    let is_quick = |(turn, contact): (u32, String)| async move {
        sleep(STAGGER * turn).await;
        // The handshake is not timed.
        link.ask_once(&contact, &Request::Ballast(Vec::new()))
            .await?;
        let ballast = Request::Ballast(
            (0..BALLAST_BYTES / 8)
                .flat_map(|_| random::<u64>().to_le_bytes())
                .collect(),
        );
        match timeout(QUICK, link.ask_once(&contact, &ballast)).await {
            Ok(answer) => answer.map(|_| true),
            Err(_) => Some(false),
        }
    };
    let tell = |is_slow| async move { _ = link.ask(&Request::Link(node, is_slow)).await };
    let mut tries = FuturesUnordered::from_iter((0..).zip(contacts).map(is_quick));
    let judge = async {
        let mut is_first_miss = true;
        while let Some(outcome) = tries.next().await {
            if outcome == Some(true) {
                return tell(false).await;
            } else if outcome.is_some() && std::mem::take(&mut is_first_miss) {
                let another = tries
                    .by_ref()
                    .any(|it| std::future::ready(it == Some(true)));
                if timeout(QUICK, another).await == Ok(true) {
                    return tell(false).await;
                }
                tell(true).await;
            }
        }
    };
    let _or_no_verdict = timeout(LIFE.0, judge).await;
}
