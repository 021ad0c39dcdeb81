//! Counts the cluster's time on through a blackout, in which no steady clock runs.
//!
//! Each voter stores when the cluster's time began by its own time of day, so still no two clocks are
//! compared. The first leader after a blackout asks them what time that makes it now, and
//! [skips](regraft_control::Command::SkipTo) as far as most of them agree. One that has run on answers by its
//! steady clock.

use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_consensus::{NodeId, Peer};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::{Instant, wall_clock};
use regraft_store::{Disk, File};
use tokio::time::{sleep, timeout_at};

use crate::link::Link;
use crate::log::Log;
use crate::message::{Answer, Request};

/// It has one frame: this, and the origin in eight bytes.
const FILE: &str = "clock";
const TITLE: &[u8] = b"regraft clock 1\n";
/// The origin is stored anew once it has moved by so much.
const DRIFT_MS: u64 = 1_000;
const LOOK_GAP: Duration = Duration::from_secs(1);
/// How long all voters have for an answer, and how long most of them have.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));

/// When the cluster's time was 0, in milliseconds since 1970 by this machine's clock.
pub(crate) struct Origin(Mutex<Option<i64>>);

fn wall_ms() -> Option<i64> {
    wall_clock()
        .duration_since(UNIX_EPOCH)
        .ok()?
        .as_millis()
        .try_into()
        .ok()
}

impl Origin {
    /// Reads it from `disk`. A damaged file holds none.
    pub fn read(disk: &mut dyn Disk) -> io::Result<(Arc<Self>, Box<dyn File>)> {
        let file = disk.open(FILE)?;
        let frame = file.read_frame(&mut 0)?.unwrap_or_default();
        let bytes = frame.strip_prefix(TITLE).and_then(|it| it.try_into().ok());
        Ok((Self(bytes.map(i64::from_le_bytes).into()).into(), file))
    }

    /// The cluster's time by it.
    pub fn now_ms(&self) -> Option<u64> {
        wall_ms()?.checked_sub((*self.0.lock())?)?.try_into().ok()
    }

    /// Keeps it and its `file` up to date while this node's log has a leader.
    pub async fn keep(&self, mut file: Box<dyn File>, log: &Log, link: &Link) -> Option<()> {
        let mut status = log.status();
        loop {
            sleep(LOOK_GAP).await;
            drop(status.wait_for(|it| it.leader.is_some()).await.ok()?);
            let Some((wall_ms, now_ms)) = wall_ms().zip(link.heard_ms()) else {
                continue;
            };
            let origin = wall_ms.saturating_sub_unsigned(now_ms);
            if self
                .0
                .lock()
                .is_none_or(|it| it.abs_diff(origin) >= DRIFT_MS)
            {
                *self.0.lock() = Some(origin);
                let store = move || {
                    let frame = [TITLE, &origin.to_le_bytes()].concat();
                    let _or_it_has_no_say = file
                        .clear()
                        .and_then(|()| file.append_frame(&frame))
                        .and_then(|()| file.sync());
                    file
                };
                file = spawn_blocking(store).await.ok()?;
            }
        }
    }
}

/// The answers of `voters` to `request`, each with when it came, if most of them answer.
pub(crate) async fn ask_voters(
    link: &Link,
    voters: &[Peer],
    request: &Request,
) -> Option<Vec<(NodeId, Answer, Instant)>> {
    let ask = async |voter: &Peer| {
        let answer = link.ask_once(&voter.address, request).await?;
        Some((voter.id, answer, Instant::now()))
    };
    let mut calls = FuturesUnordered::from_iter(Vec::from_iter(voters.iter().map(ask)));
    let (began, mut answers) = (Instant::now(), Vec::new());
    loop {
        let are_most = 2 * answers.len() > voters.len();
        let patience = if are_most { PATIENCE.0 } else { PATIENCE.1 };
        match timeout_at(began + patience, calls.next()).await {
            Ok(Some(answer)) => answers.extend(answer),
            _ => return are_most.then_some(answers),
        }
    }
}

/// The latest time that most of the `voters` say has come, unless too few answer. It is 0 if too few know.
pub(crate) async fn agreed_ms(link: &Link, voters: &[Peer]) -> Option<u64> {
    let answers = ask_voters(link, voters, &Request::Time).await?;
    let mut readings = Vec::from_iter(answers.into_iter().map(|it| match it {
        (_, Answer::Time(Some(now_ms)), came) => {
            now_ms.saturating_add(came.elapsed().min(PATIENCE.0).as_millis() as u64)
        }
        _ => 0,
    }));
    readings.sort_unstable();
    readings.into_iter().nth_back(voters.len() / 2)
}
