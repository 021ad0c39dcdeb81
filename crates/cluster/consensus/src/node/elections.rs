//! When to elect: at once if the leader's process is gone, and not while votes are still being synced.
//!
//! Both rules only start or withhold pre-votes, which promise nothing. So no safety rests on them.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::Instant as _;
use openraft::raft::TransferLeaderRequest;
use regraft_runtime::random::random_range;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::{Node, Running};
use crate::message::{Reply, Request};
use crate::protocol::{Standing, Vote};
use crate::raft::{HEARTBEAT, LEASE};

/// A follower that has heard nothing for so long looks whether its leader's process is there.
const SUSPECT_AFTER: Duration = HEARTBEAT.saturating_mul(2);
/// The range of its pauses between looks, in milliseconds. It keeps candidates apart.
const LOOK_GAPS_MS: std::ops::Range<u64> = 50..150;
/// An election waits for so many syncs in a row: the candidate's vote, the voters', and then both again as the
/// leader's.
const SYNCS_PER_ELECTION: u32 = 4;
/// The least truce. It doubles with each election that fails, so often.
const FIRST_TRUCE: Duration = Duration::from_millis(400);
const MAX_DOUBLINGS: u32 = 4;
/// A disk that was stalled for minutes must not hold elections up for minutes more.
const LONGEST_TRUCE: Duration = Duration::from_secs(16);

/// The time after a vote in which a node neither asks for pre-votes nor answers any.
#[derive(Default)]
pub struct Truce(Mutex<Option<Ballots>>);

/// The votes that a node has synced since it last knew of a leader.
struct Ballots {
    term: u64,
    failed_elections: u32,
    until: Instant,
}

impl Truce {
    /// Notes that `vote` has just been synced, which `took` so long.
    pub fn begin(&self, vote: Vote, took: Duration) {
        let (mut ballots, term) = (self.0.lock(), vote.epoch.term.number);
        let failed_elections =
            (ballots.as_ref()).map_or(0, |it| it.failed_elections + u32::from(it.term < term));
        let least = FIRST_TRUCE * (1 << failed_elections.min(MAX_DOUBLINGS));
        let until = Instant::now() + (SYNCS_PER_ELECTION * took).clamp(least, LONGEST_TRUCE);
        *ballots = Some(Ballots {
            term,
            failed_elections,
            until: ballots.as_ref().map_or(until, |it| it.until.max(until)),
        });
    }

    /// Notes that there is a leader.
    pub fn end(&self) {
        *self.0.lock() = None;
    }

    pub fn holds(&self) -> bool {
        (self.0.lock().as_ref()).is_some_and(|it| Instant::now() < it.until)
    }
}

impl Running {
    /// A leader that is merely silent may be busy, and has its [`LEASE`]. One that is gone needs none.
    pub(super) async fn replace_gone_leader(&self, node: &Node) -> Infallible {
        loop {
            sleep(Duration::from_millis(random_range(LOOK_GAPS_MS))).await;
            self.stand_if_leader_is_gone(node).await;
        }
    }

    async fn stand_if_leader_is_gone(&self, node: &Node) -> Option<()> {
        let metrics = self.metrics();
        // After that Raft's own timer has taken over.
        let is_suspect = |silence| (SUSPECT_AFTER..2 * LEASE).contains(&silence);
        (metrics.last_leader_contact).filter(|it| is_suspect(it.elapsed()))?;
        let id = metrics.current_leader.filter(|&it| it != metrics.id)?;
        let leader = node
            .storage
            .read(|log| log.membership()?.members.peer(id))?;
        let look = Request::Probe {
            from: node.config.me.clone(),
            has_log: false,
            start: None,
        };
        let is_gone = match node.try_call(&leader, look).await {
            Ok(Reply::Report(report)) => report.standing != Standing::CaughtUp,
            Ok(_) => false,
            Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
        };
        is_gone.then_some(())?;
        // openraft drops a lease only for a hand-over. This one names no successor but the leader itself.
        let release = TransferLeaderRequest::new(metrics.vote, id, None);
        self.raft.handle_transfer_leader(release).await.ok()?.ok()?;
        self.raft.trigger().elect(true).await.ok()
    }
}
