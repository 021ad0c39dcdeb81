//! Where groups are: placing a new one, and following the seats that move.
//!
//! A client learns of a move only when it matters: from an answer with later generations, or when a call
//! is in trouble. It then asks the replicas that it knows, and control only if too few of those can tell.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use regraft_circuit::Cost;
use regraft_control::{Applied, Command, NewGroup, Purpose, Refusal, Seating, Submission};
use regraft_controller::{Error as ControlError, Recency};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Generations, GroupId, Receipt, Seat, quorum};
use tokio::time::{sleep, timeout};

use super::Client;
use super::retries::without_stragglers;
use crate::protocol::{Answer, Call};
use crate::spec::generations_of;
use crate::transport::Health;
use crate::{Error, GroupSpec, NodeName};

/// How often a request that has no answer looks whether its group's seats have moved.
const LOOK_GAP: Duration = Duration::from_millis(250);
/// How often one process asks others for one group's seats, and how long it then waits. Control never gets longer.
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// Past this many groups all are forgotten, and found again as they are needed.
const MAX_GROUPS: usize = 1 << 16;

/// The seats of the groups that are known to have moved.
#[derive(Default)]
pub(crate) struct KnownSeats {
    moved: Mutex<HashMap<GroupId, (GroupSpec, Generations)>>,
    sought: Mutex<HashMap<GroupId, Instant>>,
}

fn bounded<V>(map: &mut HashMap<GroupId, V>) -> &mut HashMap<GroupId, V> {
    if map.len() >= MAX_GROUPS {
        map.clear();
    }
    map
}

impl KnownSeats {
    /// All seatings of a group come from one log, so of any two, one covers the other.
    pub fn learn(&self, spec: &GroupSpec, generations: Generations) {
        let mut moved = self.moved.lock();
        if !moved
            .get(&spec.id)
            .map(|it| it.1)
            .unwrap_or_default()
            .covers(&generations)
        {
            bounded(&mut moved).insert(spec.id, (spec.clone(), generations));
        }
    }

    fn generations(&self, group: GroupId) -> Generations {
        self.moved
            .lock()
            .get(&group)
            .map(|it| it.1)
            .unwrap_or_default()
    }

    /// Whether the caller is the one to ask for the seats of `group` now.
    fn takes_turn(&self, group: GroupId) -> bool {
        let mut sought = self.sought.lock();
        let is_due = sought
            .get(&group)
            .is_none_or(|it| it.elapsed() >= SEARCH_GAP);
        if is_due {
            bounded(&mut sought).insert(group, Instant::now());
        }
        is_due
    }
}

impl Client {
    /// Has control place a new `group`, in which records can be saved at once. A lack of room
    /// comes back as [`Error::Control`] with no second try. It may be called again for the same group.
    pub async fn found(&self, group: NewGroup) -> Result<GroupSpec, Error> {
        self.shared.library_holders.lock().turn_to(group.job);
        let place = || async {
            match self.control().place(vec![group.clone()]).await?.remove(0) {
                Err(refusal @ (Refusal::NoRoom(_) | Refusal::NoSpace(_))) => Ok(Err(refusal)),
                outcome => Ok(Ok(outcome.map_err(ControlError::from)?)),
            }
        };
        let placed = self.persist(place).await.map_err(|error| match error {
            Error::TimedOut => ControlError::NoLeader.into(),
            other => other,
        });
        let seating = placed?.map_err(ControlError::from)?;
        let (id, alone) = (group.id, self.host.as_ref().filter(|_| !self.has_cluster()));
        let Some(host) = alone else {
            return match seating {
                Some(seating) => Ok(self.learn(&seating)),
                None => self.locate(id).await,
            };
        };
        host.hold_alone(group);
        Ok(GroupSpec {
            id,
            replicas: vec![host.name().clone()],
        })
    }

    /// Founds the group `id`, of so many `bytes`, in a `job` that has no circuits and is submitted if it is new.
    pub async fn found_unowned(
        &self,
        names: (&str, &str),
        id: GroupId,
        purpose: Purpose,
        bytes: u64,
    ) -> Result<GroupSpec, Error> {
        self.found_in_own_job(names, (id, purpose, bytes), 0).await
    }

    /// The same for a bare group, whose memory is given back unless it is [attested](Client::attest) within a minute.
    pub async fn found_bare(
        &self,
        names: (&str, &str),
        id: GroupId,
        bytes: u64,
    ) -> Result<GroupSpec, Error> {
        const SENDING_MS: u64 = 60_000;
        (self.found_in_own_job(names, (id, Purpose::Bare, bytes), SENDING_MS)).await
    }

    async fn found_in_own_job(
        &self,
        (job, name): (&str, &str),
        (id, purpose, bytes): (GroupId, Purpose, u64),
        time_ms: u64,
    ) -> Result<GroupSpec, Error> {
        let submission = Submission {
            id: job.into(),
            name: None,
            priority: 0,
            time_ms,
            keep_ms: None,
            gates: 0,
        };
        let submit = self
            .control()
            .propose(vec![Command::Submit(submission, Vec::new())]);
        let outcome = timeout(self.patience, submit)
            .await
            .unwrap_or(Err(ControlError::NoLeader))?
            .remove(0);
        let (Applied::Job(job), name) = (outcome.map_err(ControlError::from)?, name.into()) else {
            return Err(Error::wrong_answer());
        };
        self.found(NewGroup {
            id,
            job,
            name,
            purpose,
            bytes,
        })
        .await
    }

    /// Has control [record](Command::Attest) that `group` has its input, and a selection of this `cost`.
    pub async fn attest(&self, group: GroupId, cost: Option<Cost>) -> Result<(), Error> {
        let proposed = self.control().propose(vec![Command::Attest(group, cost)]);
        let outcomes = timeout(self.patience, proposed).await;
        let outcome = outcomes.unwrap_or(Err(ControlError::NoLeader))?.remove(0);
        Ok(outcome.map(drop).map_err(ControlError::from)?)
    }

    /// Asks control where `group` is. One of which that knows nothing is [`Error::Deleted`].
    pub async fn locate(&self, group: GroupId) -> Result<GroupSpec, Error> {
        Ok(self.learn(&self.seating_by_control(group).await?))
    }

    /// Where `group` is by all that control has decided before now, if it says so in time. Three former holders that are cut
    /// off know nothing of a successor, so no read is fresh without this.
    pub async fn confirmed_seats(&self, group: GroupId) -> Option<GroupSpec> {
        let (control, ids) = (self.control(), [group]);
        let found = timeout(self.patience, control.locate_with(&ids, Recency::Confirmed)).await;
        Some(self.learn(&found.ok()?.ok()?.pop()??))
    }

    async fn seating_by_control(&self, group: GroupId) -> Result<Seating, Error> {
        let found = timeout(self.patience, self.control().locate(&[group])).await;
        found
            .unwrap_or(Err(ControlError::NoLeader))?
            .remove(0)
            .ok_or(Error::Deleted)
    }

    /// Takes control's word on a group's seats and their addresses, and returns the latest that it knows.
    pub fn learn(&self, seating: &Seating) -> GroupSpec {
        seating
            .seats
            .iter()
            .for_each(|it| self.learn_address(&it.name, &it.address));
        self.learn_seats(seating)
    }

    /// The same for a node's word, whose addresses may be old.
    pub(super) fn learn_seats(&self, seating: &Seating) -> GroupSpec {
        let nowhere = GroupSpec {
            id: seating.group,
            replicas: Vec::new(),
        };
        let spec = GroupSpec::of(seating).unwrap_or(nowhere);
        for (node, seat) in spec.replicas.iter().zip(&seating.seats) {
            if let Some((network, address)) =
                self.shared.network.as_ref().zip(seat.address.parse().ok())
            {
                network.suggest(node, address);
            }
        }
        self.shared.seats.learn(&spec, generations_of(seating));
        self.current(&spec)
    }

    /// The seats of `group` as this process last learnt them.
    pub fn current(&self, group: &GroupSpec) -> GroupSpec {
        self.shared
            .seats
            .moved
            .lock()
            .get(&group.id)
            .map_or(group, |it| &it.0)
            .clone()
    }

    /// The latest that its replicas know of `group`, or else control. Any one of its nodes will do to name it.
    pub async fn seating(&self, group: &GroupSpec) -> Result<Seating, Error> {
        let (group, client) = (
            self.current(group),
            self.with_patience(self.patience.min(SEARCH_GAP)),
        );
        let calls = group
            .replicas
            .iter()
            .map(|node| self.seating_at(node, group.id));
        let (mut told, mut last) = (Vec::new(), Error::Deleted);
        for answer in without_stragglers(calls, 1).await {
            match answer {
                Ok(seating) => told.push(seating),
                Err(Error::Deleted) => return Err(Error::Deleted),
                Err(_) if last == Error::Hidden => {}
                Err(error) => last = error,
            }
        }
        let is_enough = told.len() >= quorum(group.replicas.len());
        let latest = told
            .into_iter()
            .max_by_key(|it| (generations_of(it).0, !it.may_lack_saved));
        let has_news = latest
            .as_ref()
            .is_some_and(|it| self.learn_seats(it) != group);
        match latest {
            Some(latest) if is_enough || has_news => Ok(latest),
            _ => match client.seating_by_control(group.id).await {
                Ok(seating) => Ok((self.learn(&seating), seating).1),
                Err(error) if error == Error::Deleted || group.replicas.is_empty() => {
                    latest.ok_or(error)
                }
                Err(_) => latest.ok_or_else(|| last.blaming(self.absent(&group))),
            },
        }
    }

    /// What `node` knows of a `group` in which it has a seat.
    pub async fn seating_at(&self, node: &NodeName, group: GroupId) -> Result<Seating, Error> {
        match self.call(node, Call::Seating(group)).await? {
            Answer::Seating(seating) if seating.group == group => Ok(seating),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// The seats of a group that a user has `named`. A list in another order would misname the holders of a
    /// record, and a shorter one would take a minority for a majority.
    pub async fn true_seats(&self, named: &GroupSpec) -> Result<GroupSpec, Error> {
        Ok(self.learn_seats(&self.persist(|| self.seek_seating(named)).await?))
    }

    /// [`Client::seating`] for a group that a user has `named`. If its nodes and control are all silent, every
    /// node is asked: its seats may have moved.
    pub async fn seek_seating(&self, named: &GroupSpec) -> Result<Seating, Error> {
        match self.seating(named).await {
            Err(error) if !error.is_permanent() && error != Error::Hidden => {
                let all = timeout(self.patience, self.census(None)).await;
                let found = all.into_iter().flatten().find(|it| it.group == named.id);
                found.ok_or(error)
            }
            told => told,
        }
    }

    /// The nodes that a `receipt` of `group` speaks of. One whose seat has moved since is left out.
    pub async fn holders(
        &self,
        group: &GroupSpec,
        receipt: &Receipt,
    ) -> Result<Vec<NodeName>, Error> {
        let is_known = || self.knows_seats(group.id, &receipt.generations);
        let learn = || async {
            if !is_known() {
                self.refresh(group).await?;
            }
            is_known().then_some(()).ok_or(Error::TimedOut)
        };
        self.persist(learn).await?;
        let (group, now) = (self.current(group), self.shared.seats.generations(group.id));
        let holds = |seat: Seat| {
            receipt.holders.contains(&seat) && !now.replaces(seat, &receipt.generations)
        };
        Ok(group
            .seats()
            .filter(|it| holds(it.0))
            .map(|it| it.1.clone())
            .collect())
    }

    /// Asks for the seats of `group`, unless this process has just done so, and returns the latest known.
    pub async fn refresh(&self, group: &GroupSpec) -> Result<GroupSpec, Error> {
        let is_due = self.has_cluster() && self.shared.seats.takes_turn(group.id);
        let hasty = self.with_patience(self.patience.min(SEARCH_GAP));
        match is_due && hasty.seating(group).await == Err(Error::Deleted) {
            true => Err(Error::Deleted),
            false => Ok(self.current(group)),
        }
    }

    /// Whether this process knows who holds the seats of `group` under these `generations`, or later ones.
    pub fn knows_seats(&self, group: GroupId, generations: &Generations) -> bool {
        self.shared.seats.generations(group).covers(generations)
    }

    /// Does `work` on the current seats of `group`, and anew whenever they are found to have moved. It looks
    /// only if the work `has_failed` once, or a node is silent: a busy group must get no further calls.
    pub(super) async fn following_moves<T, F>(
        &self,
        group: &GroupSpec,
        has_failed: &AtomicBool,
        work: impl Fn(GroupSpec) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let seats = self.current(group);
            let moved = async {
                loop {
                    sleep(LOOK_GAP).await;
                    let is_silent = seats
                        .replicas
                        .iter()
                        .any(|it| self.health(it) != Health::Up);
                    if (is_silent || has_failed.load(Relaxed))
                        && Box::pin(self.refresh(&seats)).await? != seats
                    {
                        return Ok::<(), Error>(());
                    }
                }
            };
            tokio::select! {
                biased;
                outcome = work(seats.clone()) => return outcome,
                moved = moved, if self.has_cluster() => moved?,
            }
        }
    }
}
