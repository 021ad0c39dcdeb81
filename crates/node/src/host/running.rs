//! A replica's life on its node: opened, driven whenever it has input, and opened again after damage.

use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::random::random;
use regraft_runtime::thread::catch_panic;
use regraft_runtime::time::Instant;
use regraft_store::{Allowance, Config, GroupId, Limits, Machines, Replica, StartId, Stop};

use super::data::no_room;
use super::group::{Driver, Pause};
use super::{GroupHandle, Host};

/// How many of its newest groups a node that starts keeps in memory.
pub(super) const AWAKE_AT_START: usize = if cfg!(test) { 1 } else { 16 };
/// How long a replica is unused before it sleeps.
const SLEEP_AFTER: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 300_000 });

/// A replica that has stopped is opened again after twice the last wait, within these.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_secs(60);

/// How a replica begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Opening {
    Awake,
    /// For a group that the catalogue has just listed. Its founder is most likely about to call.
    Listed,
    /// For old groups, which may be more than memory holds.
    Asleep,
    /// For those that the node has no log of. Each waits its turn, and sleeps once it has caught up.
    Copying,
    /// After it has stopped, and then waited for so long.
    Again(Duration),
}

impl Host {
    /// Opens the replica of `driver`, and runs it.
    pub(super) fn launch(&self, driver: Driver) {
        let (opening, status) = (driver.opening(), driver.group().watch());
        if driver.group().id() == GroupId::CATALOGUE && self.0.data.is_some() {
            let (host, group) = (self.clone(), driver.group().clone());
            return self.spawn(async move {
                let vetted = host.vet_catalogue(&group).await;
                group.host().pool().run(move || match vetted {
                    Ok(()) => drive(driver),
                    Err(cause) => host.fail(driver, Some(cause.into())),
                });
            });
        }
        match opening {
            Opening::Asleep => self.pool().run_in_background(|| drive(driver)),
            Opening::Copying => self.start_in_turn(status, || drive_soon(driver)),
            _ => drive_soon(driver),
        }
    }

    pub(super) fn open_replica(
        &self,
        group: &GroupHandle,
        opening: Opening,
        machines: Option<Machines>,
    ) -> Result<Replica, Stop> {
        let libraries = self.0.libraries.clone();
        let (Some(data), Some(network), Some(machines)) = (&self.0.data, self.network(), machines)
        else {
            return Ok(Replica::in_memory(group.id(), libraries));
        };
        let folder = group.stopwatch().time(|| data.folder(group.listing()))?;
        let has_missed = (group.stopwatch()).time(|| data.has_missed(group.id()))?;
        let is_circuit = group.id() != GroupId::CATALOGUE;
        let config = Config {
            group: group.id(),
            seat: group.seat(),
            machines,
            cluster: data.cluster,
            secret: network.keys.secret,
            // No seat of a node moves.
            generations: Default::default(),
            are_seats_confirmed: true,
            is_disk_new: data.is_new_to(group.id()),
            start: group.start(),
            libraries,
            limits: Limits {
                sleep_ms: Some(SLEEP_AFTER.as_millis() as u64),
                memory: Allowance(is_circuit.then(|| Arc::new(self.clone()) as _)),
                ..Limits::default()
            },
        };
        let mut replica = Replica::open(config, group.stopwatch().watch(folder))?;
        if has_missed {
            replica.doubt_disk();
        }
        if let Some((saved, log_size)) = self.0.groups.lock().saved.get(&group.id()) {
            replica.require(saved.clone(), *log_size);
        }
        let stats = replica.stats();
        // Damage to the last frame looks like a torn end, but a node that has kept running tears none.
        let has_kept_running = matches!(opening, Opening::Again(_));
        let bytes = stats.damaged_bytes + u64::from(has_kept_running) * stats.dropped_bytes;
        let corrected_bits = stats.corrected_bits;
        if bytes + corrected_bits > 0 {
            tracing::warn!(group = %group.id(), bytes, corrected_bits, "a log has been damaged");
        }
        if opening == Opening::Asleep {
            replica.sleep();
        }
        Ok(replica)
    }

    /// The start ID for a replica. One that has stopped needs a new one, which no founder has seen.
    pub(super) fn start_for(&self, opening: Opening) -> StartId {
        match opening {
            Opening::Awake | Opening::Listed | Opening::Asleep | Opening::Copying => self.0.start,
            Opening::Again(_) => StartId(random()),
        }
    }

    /// Deals with a replica that has stopped, or panicked if there is no `stop`. Only a failed write
    /// can stop the node: all else is one group's trouble, and is tried again.
    fn fail(&self, driver: Driver, stop: Option<Stop>) {
        let (listing, id) = (driver.group().listing().clone(), driver.group().id());
        let waited = match driver.opening() {
            Opening::Again(waited) if driver.age() < LAST_RETRY => waited,
            _ => Duration::ZERO,
        };
        let lacks_room = stop.as_ref().is_some_and(Stop::lacks_room);
        if lacks_room {
            self.purge_deleted();
        }
        if let Some(stop) = stop.as_ref().filter(|stop| self.is_fatal(stop)) {
            return self.stop(format!("replica of {id}: {stop}"));
        }
        let stop = stop.map(|stop| if lacks_room { no_room().into() } else { stop });
        let lack = stop.as_ref().and_then(Stop::lacks_memory);
        let cause = match lack {
            Some(lack) => lack.to_string(),
            None => stop.as_ref().map_or("it panicked".into(), Stop::to_string),
        };
        let saved = driver.group().saved_entries();
        let mut groups = self.0.groups.lock();
        // The lines could fill the very disk that is short of room.
        let is_news =
            waited.is_zero() && !(lacks_room && groups.stopped.values().any(|it| *it == cause));
        if groups.open.remove(&id).is_some() {
            groups.saved.extend(saved.map(|saved| (id, saved)));
            groups.stopped.insert(id, cause.clone());
            groups.held_back.extend(lack.map(|_| (id, Instant::now())));
        }
        drop((groups, driver));
        self.withdraw(id);
        if lacks_room && id == GroupId::CATALOGUE {
            self.make_room_for_catalogue();
        }
        if self.0.data.is_some() {
            let (host, wait) = (self.clone(), (2 * waited).clamp(FIRST_RETRY, LAST_RETRY));
            let bytes = lack.map_or(0, |lack| lack.0);
            self.pool().set_alarm(Instant::now() + wait, move || {
                host.open_with_room(listing, Opening::Again(wait), bytes);
            });
        }
        // Last, so that a log that cannot be written keeps nothing from being done.
        match is_news {
            true if lack.is_some() => tracing::warn!(group = %id, %cause, "a replica must wait"),
            true => tracing::error!(group = %id, %cause, "a replica has stopped"),
            false => tracing::debug!(group = %id, %cause, "a replica has stopped"),
        }
    }

    fn sweep_up(&self, id: GroupId) {
        if self.0.groups.lock().deleted.contains(&id) {
            self.remove_folder(id);
        }
    }
}

fn drive_soon(driver: Driver) {
    let host = driver.group().host().clone();
    host.pool().run(|| drive(driver));
}

/// Runs `driver` on this thread for as long as it has work, and then leaves it with its inbox.
pub(super) fn drive(mut driver: Driver) {
    let group = driver.group().clone();
    let outcome = catch_panic(|| driver.run());
    match outcome {
        Ok(Ok(Pause::Idle)) => return group.inbox().when_stirred(|| drive_soon(driver)),
        Ok(Ok(Pause::Closed)) => drop(driver),
        Ok(Err(stop)) => group.host().fail(driver, Some(stop)),
        Err(_) => group.host().fail(driver, None),
    }
    group.host().sweep_up(group.id());
}
