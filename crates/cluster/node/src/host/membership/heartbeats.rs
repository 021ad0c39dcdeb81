//! A node joins, and then asks control for orders until it stops.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_control::Refusal;
use regraft_controller::{Error, Member, Orders, Position, Recency};
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::network::Network;

pub(super) const NO_LEADER: &str = "it has not reached control's leader";
pub(super) const FOREIGN: &str = "its data folder is from another history of the cluster: a restore or a \
    recovery has left it behind, or it has run apart. Nothing in it was changed. It may be the only \
    copy of some jobs, so do not delete it: move it away, and restore a copy that matches the other nodes, \
    or start with an empty folder. To keep its replicas all the same, run \
    `cluster recover --readmit`, and remove its folder `control`";

/// How long a node waits for control to notice that the last holder of its name is gone.
const NAME_PATIENCE: Duration = Duration::from_secs(12);
const NAME_RETRY: Duration = Duration::from_millis(200);
/// A node that was removed during so long a silence was given up for dead, and not retired.
const LONG_ABSENCE: Duration = Duration::from_secs(3_600);
/// How often a node looks at its cluster file and at the room on its disk.
pub(super) const UPKEEP_GAP: Duration = Duration::from_millis(500);

impl Host {
    pub(super) async fn follow_control(self) {
        let Err(error) = tokio::select! {
            biased;
            () = self.0.membership.is_leaving.notified() => return,
            ended = self.be_member() => ended,
        };
        self.stop(match error {
            Error::Foreign => return self.stop_as_refused(FOREIGN).await,
            Error::Refused(Refusal::NoSuchNode) => Self::REMOVED.into(),
            other => format!("it cannot join the cluster: {other}"),
        });
    }

    /// Ends its heartbeats for good, and has control forget it if it stores nothing. The caller sets the timeout.
    pub async fn leave(&self) {
        self.0.membership.is_leaving.notify_one();
        if let Some(farewell) = self.reporter().map(|it| it.farewell()) {
            let _or_its_silence_tells = self.client().control().propose(vec![farewell]).await;
        }
    }

    async fn be_member(&self) -> Result<Infallible, Error> {
        self.check_history().await?;
        self.store_record().await;
        self.open_stored();
        self.spawn(self.clone().keep_up());
        let (mut profiles, mut was_member) = (self.0.membership.profile.subscribe(), false);
        loop {
            profiles.mark_unchanged();
            let mut member = self.join_control(was_member).await?;
            *self.0.membership.reporter.lock() = Some(member.reporter());
            was_member = tokio::select! {
                biased;
                _ = profiles.changed() => false,
                ended = self.beat(&mut member) => ended?,
            };
        }
    }

    pub(in crate::host) fn position(&self) -> Option<Position> {
        self.0.membership.keeper.as_ref()?.position()
    }

    async fn join_control(&self, was_member: bool) -> Result<Member, Error> {
        let mut first_refused = None;
        loop {
            let link = self.client().control().clone();
            match Member::join(link, self.profile(), self.position(), was_member).await {
                Err(Error::Refused(refusal @ Refusal::NameInUse(_)))
                    if first_refused.get_or_insert_with(Instant::now).elapsed() < NAME_PATIENCE =>
                {
                    *self.0.membership.obstacle.lock() = Some(refusal.to_string());
                    sleep(NAME_RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns when the node must join again, and tells whether a removal forbids that.
    async fn beat(&self, member: &mut Member) -> Result<bool, Error> {
        let membership = &self.0.membership;
        loop {
            let (began, is_full) = (Instant::now(), membership.is_full.load(Relaxed));
            let activity = self.service().map(|it| it.activity()).unwrap_or_default();
            let answer = tokio::select! {
                biased;
                () = membership.wants_whole_orders.notified() => None,
                answer = member.next_orders(is_full, activity, Recency::Usual) => Some(answer),
            };
            match answer {
                None => member.want_whole_orders(),
                Some(Ok(orders)) if self.has_objected(&orders, member.joins().start).await? => {
                    member.want_whole_orders()
                }
                Some(Ok(orders)) => self.take_orders(&orders, member.joins().end).await,
                Some(Err(Error::Refused(Refusal::Superseded | Refusal::Restarted(_)))) => {
                    return Ok(false);
                }
                Some(Err(Error::Refused(Refusal::NoSuchNode))) => {
                    return Ok(began.elapsed() <= LONG_ABSENCE);
                }
                Some(Err(error)) => return Err(error),
            }
        }
    }

    /// Whether `orders` would have it follow deletions that may be another history's. Control has then
    /// been told of those.
    async fn has_objected(&self, orders: &Orders, earlier_joins: u64) -> Result<bool, Error> {
        let membership = &self.0.membership;
        let Some((keeper, jobs)) = membership
            .keeper
            .as_ref()
            .zip(orders.assignment.jobs.as_ref())
        else {
            return Ok(false);
        };
        // The first to go on may be one whose own folder shows no sign of the restore.
        let has_begun = (self.controller()).is_some_and(|it| it.has_begun_a_restore());
        if has_begun && !self.has_joined() && self.doubt_all_deletions(jobs).await? {
            return Ok(true);
        }
        if !keeper.doubts(orders, earlier_joins) {
            // While one leader lasts, no other history can have come in between.
            return Ok(orders.is_whole && self.retain_unseen_purges(jobs).await?);
        }
        let is_first = keeper.is_copy() || keeper.position().is_none();
        if self.has_led_a_restore() && is_first && self.doubt_all_deletions(jobs).await? {
            return Ok(true);
        }
        let groups = self.with_import(|it| it.groups()).await.unwrap_or_default();
        let earlier = groups.into_iter().map(|it| it.1).collect();
        self.doubt_deletions(jobs, earlier).await
    }

    async fn take_orders(&self, orders: &Orders, joins: u64) {
        if !self.has_joined() && self.may_be_earlier() {
            self.take_folder_over(orders.assignment.jobs.clone()).await;
        }
        if let (Some(network), Some(keeper)) = (self.network(), &self.0.membership.keeper) {
            network.learn_size(orders.members as usize);
            for peer in orders.assignment.peers.values() {
                network.learn_text(&peer.name, &peer.address);
            }
            // Two histories may give one generation to two nodes. A new group can wait for no sync, and
            // need not, since no other history has its ID.
            let mut seats = orders.assignment.groups.values().flat_map(|it| &it.seats);
            let has_moved_seats = seats.any(|it| it.generation > 0);
            drop(seats);
            let (has_moved, is_first) = (keeper.note(orders), keeper.note_joins(joins));
            if is_first || has_moved && has_moved_seats {
                self.store_record().await;
            }
        }
        self.follow_orders(orders);
        (self.0.membership.shortages.lock()).clone_from(&orders.assignment.shortages);
        if let Some(jobs) = &orders.assignment.jobs {
            self.0.membership.importing.note(jobs);
        }
        *self.0.membership.obstacle.lock() = None;
        let service = {
            let mut plug = self.0.plug.lock();
            plug.has_orders |= orders.is_whole && plug.service.is_some();
            plug.service.clone().filter(|_| plug.has_orders)
        };
        if let Some(service) = service {
            service.orders(orders);
        }
    }

    /// Does what may wait for the disk, and so must not hold up a heartbeat.
    async fn keep_up(self) -> Option<()> {
        let keeper = self.0.membership.keeper.as_ref()?;
        loop {
            let host = self.clone();
            let is_full = spawn_blocking(move || host.disk_fault(false).is_some())
                .await
                .ok()?;
            self.0.membership.is_full.store(is_full, Relaxed);
            let _no_news = timeout(UPKEEP_GAP, keeper.has_news.notified()).await;
            self.store_record().await;
        }
    }

    /// Whether it takes seats.
    pub fn stores(&self) -> bool {
        self.0.membership.profile.borrow().stores
    }

    /// Takes what is edited in its own entry of the cluster file. No edit carries it to another host.
    pub(super) async fn follow_own_entry(self, network: Arc<Network>) {
        let entry = || network.cluster().member(self.name()).cloned();
        let Some(mut known) = entry() else {
            return;
        };
        loop {
            sleep(UPKEEP_GAP).await;
            let Some(new) = entry().filter(|it| it.host == known.host && *it != known) else {
                continue;
            };
            self.0.membership.profile.send_if_modified(|profile| {
                let old = profile.clone();
                if new.store != known.store {
                    profile.stores = new.store;
                }
                if new.zone != known.zone {
                    profile.zone.clone_from(&new.zone);
                }
                if new.machine != known.machine {
                    profile.machine = new.machine();
                }
                *profile != old
            });
            known = new;
        }
    }
}
