//! Saves a region in a new group.

use std::sync::Arc;
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_control::{Command, Fence, NewGroup, Purpose};
use regraft_diff::DepthBound;
use regraft_job::patience::{Patience, has_other_nodes};
use regraft_node::{Error, GroupSpec, replica_bytes};
use regraft_runtime::random::{random, random_range};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Input, Libraries};
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY, Searched, commit};
use crate::blocking::{side_by_side, work_on};
use crate::following::Following;

/// What a first attempt has for each request. A group that takes longer has a slow replica, or the link is slow.
const FOUNDING: Duration = Duration::from_secs(10);
/// The pause between two attempts doubles up to this, since each packs the root anew.
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// How long some regions keep their room while others have none. It doubles from the first of these to the second.
const HOLDING: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(24));

/// What a group is to hold.
pub(super) struct NewRegion {
    pub name: String,
    pub content: Content,
    /// What is saved after its root.
    pub more: Vec<Batch>,
}

pub(super) enum Content {
    Root(Arc<Circuit>, Option<DepthBound>),
    /// Nothing: it only keeps so many bytes for a root that is yet to be cut.
    Room(u64),
}

/// A group that no round lists yet. Dropping it gives its room back.
pub(super) struct Unlisted {
    founder: Founder,
    group: Option<GroupId>,
}

impl Unlisted {
    /// Leaves it to a round.
    pub fn keep(mut self) {
        self.group = None;
    }

    /// The command that gives its room back, which is the caller's to commit.
    pub fn release(mut self) -> Option<Command> {
        Some(Command::Abandon(self.founder.fence, self.group.take()?))
    }
}

impl Drop for Unlisted {
    fn drop(&mut self) {
        if let Some((group, runtime)) = self.group.zip(Handle::try_current()) {
            let (client, command) = (
                self.founder.following.client.clone(),
                Command::Abandon(self.founder.fence, group),
            );
            // The room comes back when the circuit finishes, at the latest.
            runtime.spawn(async move { timeout(FOUNDING, commit(&client, command)).await });
        }
    }
}

/// One group that a region is being saved in.
struct Attempt {
    /// Decides its ID.
    salt: [u8; 16],
    unlisted: Option<Unlisted>,
    /// Its seats, once it is placed.
    spec: Option<GroupSpec>,
}

impl Attempt {
    fn new() -> Self {
        Self {
            salt: random(),
            unlisted: None,
            spec: None,
        }
    }
}

/// What the groups of one circuit have in common.
#[derive(Clone)]
pub(super) struct Founder {
    following: Following,
    fence: Fence,
    local: Option<Arc<Libraries>>,
    searched: Arc<Mutex<Searched>>,
}

impl Owner {
    pub(super) fn founder(&self) -> Founder {
        Founder {
            following: self.following.clone(),
            fence: self.mandate.fence,
            local: self.mandate.local.clone(),
            searched: self.searched.clone(),
        }
    }
}

impl Founder {
    /// Saves all `regions`, and waits for room for so much `time`.
    ///
    /// Circuits that each kept room for some of their regions could wait for each other to the end. So one that
    /// lacks room for some gives all of it back after a while, and pauses.
    pub async fn found_all(
        self,
        regions: Vec<NewRegion>,
        time: Duration,
    ) -> Result<Vec<(GroupSpec, Unlisted)>, Error> {
        let (began, mut turn) = (Instant::now(), HOLDING.0);
        let regions = Vec::from_iter(regions.into_iter().map(Arc::new));
        loop {
            let left = time.saturating_sub(began.elapsed());
            let waiting = if regions.len() > 1 {
                left.min(turn)
            } else {
                left
            };
            let each = regions
                .iter()
                .map(|it| self.clone().found(it.clone(), waiting));
            match Result::from_iter(side_by_side(Vec::from_iter(each)).await) {
                Err(cause) if Error::lacks_memory(&cause) && began.elapsed() < time => {}
                outcome => return outcome,
            }
            sleep(turn.mul_f64(random_range(0.1..1.0))).await;
            turn = HOLDING.1.min(2 * turn);
        }
    }

    /// Saves one for as long as trying again may help, or until it has been `waiting` so long for room.
    async fn found(
        self,
        region: Arc<NewRegion>,
        waiting: Duration,
    ) -> Result<(GroupSpec, Unlisted), Error> {
        let (name, began) = (&region.name, Instant::now());
        let (mut pause, mut patience) = (RETRY, Patience::new(FOUNDING));
        let mut attempt = Attempt::new();
        loop {
            let outcome = self.attempt(&region, &mut attempt, &mut patience);
            let cause = match outcome.await {
                Ok(spec) => return Ok((spec, attempt.unlisted.expect("it is placed"))),
                Err(cause) if cause.is_permanent() => return Err(cause),
                Err(cause) => cause,
            };
            let is_kept = match patience.fail().and(attempt.spec.as_ref()) {
                Some(slow) => !has_other_nodes(&self.following.client, slow).await,
                None => false,
            };
            if !is_kept {
                attempt = Attempt::new();
            }
            if pause == RETRY {
                tracing::warn!(%cause, "cannot save {name} yet");
            }
            self.searched.lock().symptom = Some(format!("it could not be saved: {cause}"));
            if cause.lacks_memory() && began.elapsed() >= waiting {
                return Err(cause);
            }
            sleep(pause).await;
            pause = LONGEST_RETRY.min(2 * pause);
        }
    }

    async fn attempt(
        &self,
        NewRegion {
            name,
            content,
            more,
        }: &NewRegion,
        attempt: &mut Attempt,
        patience: &mut Patience,
    ) -> Result<GroupSpec, Error> {
        let Following {
            capacity, checked, ..
        } = &self.following;
        let (original, _turn) = (checked.original(), capacity.uploads.acquire().await);
        let ((id, batches), bytes) = match content {
            &Content::Room(bytes) => ((GroupId(attempt.salt), Vec::new()), bytes),
            Content::Root(root, depth) => work_on(root.gates.len(), || {
                let pairs = original.searched_pairs();
                let input = Input {
                    library: original.checker.library(),
                    circuit: root,
                    frame: &[],
                    coupling: pairs.as_deref(),
                };
                let packed = input.pack_within(depth.as_ref(), attempt.salt);
                (packed, replica_bytes(root))
            }),
        };
        if let (Some(local), Content::Root(root, _)) = (&self.local, content) {
            local.lend(root, &batches);
        }
        attempt.unlisted.get_or_insert_with(|| Unlisted {
            founder: self.clone(),
            group: Some(id),
        });
        let group = NewGroup {
            id,
            job: self.fence.circuit.job,
            name: name.into(),
            purpose: Purpose::Region(self.fence),
            bytes,
        };
        patience.begin();
        let client = self.following.client_with(patience.time());
        let spec = attempt.spec.insert(client.found(group).await?);
        if let Content::Root(..) = content {
            client.save_input(spec, batches).await?;
        }
        let client = client.with_patience(patience.time().max(self.following.client.patience()));
        for batch in more {
            client.save(spec, batch.clone()).await?;
        }
        Ok(spec.clone())
    }
}
