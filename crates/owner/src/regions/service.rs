//! What a node does for regions: it tells what its replicas' circuits have become, and coordinates
//! the circuits whose own groups it holds.

use std::sync::{Arc, Weak};
use std::time::Duration;

use regraft_circuit::Kind;
use regraft_job::Round;
use regraft_job::announcement::Announcement;
use regraft_node::{GroupHandle, Host};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{JoinSet, block_in_place, spawn, spawn_blocking};
use regraft_store::{GroupId, Root, Wire};

use super::calls::{ASK_LATE_GAIN, ASK_OUTCOME, Pick, Reply};
use super::late::LateGain;
use super::{JobFeed, Site, coordinate};

const RETRY: Duration = Duration::from_secs(1);

/// See the module.
#[derive(Default)]
pub struct RegionService(Mutex<HashMap<GroupId, GroupHandle>>);

impl RegionService {
    /// Starts to coordinate, until the host stops. Must be called within a runtime.
    pub fn start(host: &Host) -> Self {
        spawn(watch_for_rounds(host.clone()));
        Self::default()
    }

    /// Answers for `group` from now on.
    pub fn add(&self, group: &GroupHandle) {
        self.0.lock().insert(group.id(), group.clone());
    }

    /// Forgets `group`.
    pub fn remove(&self, group: GroupId) {
        self.0.lock().remove(&group);
    }

    /// The answer to `request`, if it is one of this service's. It is empty if there is none to give.
    pub async fn answer(&self, group: GroupId, request: &[u8]) -> Option<Vec<u8>> {
        let pick = (request.strip_prefix(ASK_LATE_GAIN)).and_then(|it| Pick::from_bytes(it).ok());
        let is_own = pick.is_some() || request == ASK_OUTCOME;
        let group = is_own.then(|| self.0.lock().get(&group).cloned())?;
        let reply = move || match pick {
            Some(pick) => Some(LateGain::read(&group?, pick)?.to_bytes()),
            None => reply(&group?),
        };
        let reply = spawn_blocking(reply).await;
        Some(reply.ok().flatten().unwrap_or_default())
    }
}

fn reply(group: &GroupHandle) -> Option<Vec<u8>> {
    let (pick, sketch) = group
        .with(|replica| Ok((replica.best(), replica.sketch()?)))
        .ok()?;
    let (mut circuit, mut bytes) = (sketch?.into_circuit(), Vec::new());
    (circuit.gates).retain(|gate| gate.op.kind != Kind::PLACEHOLDER);
    circuit.encode(&mut bytes);
    Some(Reply(pick, bytes.into()).to_bytes())
}

async fn watch_for_rounds(host: Host) {
    let (mut catalogue, mut coordinators) = (host.client().catalogue(), JoinSet::new());
    let (mut read, mut started) = (HashMap::<String, usize>::default(), HashSet::default());
    let mut feeds = HashMap::<String, Weak<JobFeed>>::default();
    loop {
        for (id, job) in catalogue.borrow_and_update().jobs() {
            let unread = read.insert(id.clone(), job.announcements.len());
            for bytes in job.announcements.iter().skip(unread.unwrap_or(0)) {
                if let Ok(Announcement::Round(round)) = Announcement::from_bytes(bytes)
                    && let Some(seat) = round.home.spec.seat_of(host.name())
                    && (!round.is_last() || round.may_leave_gain())
                    && started.insert(round.home.spec.id)
                {
                    let kept = feeds.entry(id.clone()).or_default();
                    let feed = (kept.upgrade()).unwrap_or_else(|| JobFeed::new(&host.client(), id));
                    *kept = Arc::downgrade(&feed);
                    let job = (id.as_str().into(), feed);
                    coordinators.spawn(take_part(host.clone(), job, *round, seat.0.into()));
                }
            }
        }
        tokio::select! {
            _ = catalogue.changed() => {}
            Some(_) = coordinators.join_next() => {}
            _ = host.stopped() => return,
        }
    }
}

async fn take_part(
    host: Host,
    (job, feed): (Arc<str>, Arc<JobFeed>),
    round: Round,
    seniors: usize,
) {
    let (client, home) = (host.client(), round.home.spec);
    let (checker, coupling) = loop {
        // A node that starts hears of every job that is stored.
        if feed.course(home.id).has_ended || feed.clock.now_ms() >= round.plan.end_ms() {
            return;
        }
        let setting = async {
            let root = client.root(&home).await?;
            let text = client.blobs(&home, &root.library_text).await?;
            let checker = block_in_place(|| host.libraries().checker(&text));
            let coupling = Root::decode_coupling(&client.blobs(&home, &root.coupling).await?)?;
            anyhow::Ok((checker.map_err(anyhow::Error::msg)?, coupling.map(Arc::new)))
        };
        match setting.await {
            Ok(setting) => break setting,
            Err(cause) => tracing::debug!("cannot coordinate {} yet: {cause:#}", home.id),
        }
        tokio::time::sleep(RETRY).await;
    };
    let site = Site {
        local: client.cluster().is_none().then(|| host.libraries().clone()),
        shortage: Arc::default(),
        client,
        job,
        feed,
        library: checker.library().clone(),
        coupling,
    };
    tokio::join!(
        coordinate(site.clone(), home.clone(), seniors),
        site.keep_provable(&home, seniors)
    );
}
