//! A replica's life on its node: opened, driven whenever it has input, and opened again after damage.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use regraft_control::{Kind, Stage};
use regraft_runtime::random::random;
use regraft_runtime::thread::catch_panic;
use regraft_runtime::time::Instant;
use regraft_store::{
    Allowance, Bookmark, Config, Limits, Machines, Replica, Request, StartId, Stop, Token,
};

use super::data::{SeatsFile, no_room};
use super::driver::{Driver, Pause};
use super::group::Occasion;
use super::head_start::HeadStart;
use super::packed::Packed;
use super::plan::Post;
use super::slots::{Saved, Slot, State, Stoppage};
use super::tenure::Tenure;
use super::{GroupHandle, Host};

/// How long a replica is unused before it sleeps.
const SLEEP_AFTER: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 300_000 });

/// A replica that has stopped is opened again after twice the last wait, within these.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_secs(60);

/// How soon a log is read. Those of old groups may be more than memory holds.
#[derive(Clone, Copy)]
pub(super) enum Urgency {
    Now,
    /// On one of a few threads.
    InBackground,
    /// Likewise, once few others are copying.
    InTurn,
}

/// What a replica begins with.
pub(super) struct Opening {
    head_start: Option<HeadStart>,
    /// What an earlier one in this process knew, if there was one.
    saved: Option<Saved>,
    bookmark: Option<Bookmark>,
}

impl Host {
    /// Opens a replica for `slot`, and runs it. An `urgency` is given if its log has rested until now.
    pub(super) fn launch(
        &self,
        slot: &mut Slot,
        post: Post,
        urgency: Option<Urgency>,
    ) -> GroupHandle {
        let opening = Opening {
            head_start: slot.head_start.take().map(|it| *it),
            saved: slot.saved.as_ref().map(Packed::get),
            bookmark: slot.bookmark().filter(|it| it.post() == post),
        };
        let resumes = opening.bookmark.is_some();
        let urgency = urgency.or(resumes.then_some(Urgency::InBackground));
        let occasion = match opening.head_start {
            Some(HeadStart::Founder) => Occasion::Founding,
            _ if self.0.data.is_none() => Occasion::Founding,
            _ if urgency.is_some() => Occasion::Demand,
            _ => Occasion::Other,
        };
        let may_wait = slot.tenure.stage == Stage::Retired
            && opening.head_start.is_none()
            && self.0.data.is_some();
        let (group, status) = GroupHandle::new(self.clone(), slot.tenure.clone(), post, occasion);
        let driver = Driver::new(group.clone(), status, opening);
        let in_background = |driver: Driver| {
            driver
                .group()
                .host()
                .clone()
                .pool()
                .run_in_background(|| drive(driver))
        };
        match urgency.or(may_wait.then_some(Urgency::InTurn)) {
            None | Some(Urgency::Now) => drive_soon(driver),
            Some(Urgency::InBackground) => in_background(driver),
            Some(Urgency::InTurn) => {
                self.start_in_turn(group.watch(), move || in_background(driver))
            }
        }
        if !group.is_confirmed() && !resumes {
            self.0.has_inquiries.notify_one();
        }
        group
    }

    pub(super) fn machines(&self, tenure: &Tenure) -> Machines {
        let may_be_few = self
            .network()
            .is_none_or(|it| it.cluster().allows_few_hosts());
        tenure.machines().allowing_few(may_be_few)
    }

    pub(super) fn open_replica(
        &self,
        group: &GroupHandle,
        tenure: &Arc<Tenure>,
        Opening {
            head_start,
            saved,
            bookmark,
        }: Opening,
    ) -> Result<(Replica, Option<SeatsFile>), Stop> {
        let (id, libraries) = (group.id(), self.0.libraries.clone());
        let (Some(data), Some(network)) = (&self.0.data, self.network()) else {
            return Ok((Replica::in_memory(id, libraries), None));
        };
        let (folder, stored) =
            (group.stopwatch()).time(|| data.folder(tenure, bookmark.is_some()))?;
        if let Some(slot) = self.0.slots.lock().groups.get_mut(&id) {
            // It would miss what is written from now on.
            slot.reader = None;
        }
        let is_empty = !data.has_log(id);
        group.0.was_empty.store(is_empty, SeqCst);
        let config = Config {
            group: id,
            seat: group.seat(),
            machines: self.machines(tenure),
            cluster: data.cluster,
            secret: network.keys.secret,
            generations: tenure.generations,
            are_seats_confirmed: false,
            is_counted: !tenure.is_behind && !is_empty,
            // An empty data folder has a new generation, which tells its replicas as much.
            is_disk_new: false,
            holds_files: tenure.kind == Kind::Files,
            start: match head_start {
                Some(HeadStart::Founder) => self.0.start,
                _ => StartId(random()),
            },
            libraries,
            limits: Limits {
                sleep_ms: Some(SLEEP_AFTER.as_millis() as u64),
                memory: Allowance(Some(Arc::new(self.clone()))),
                ..Limits::default()
            },
        };
        let disk = group.stopwatch().watch(folder);
        let mut replica = match &bookmark {
            Some(bookmark) => Replica::resume(config, disk, bookmark)?,
            None => Replica::open(config, disk)?,
        };
        (self.0.slots.lock().groups.entry(id)).and_modify(|it| it.bookmark = None);
        let stats = replica.stats();
        // Damage to the last frame looks like a torn end, but a node that has kept running tears none.
        let bytes = stats.damaged_bytes + u64::from(saved.is_some()) * stats.dropped_bytes;
        let corrected_bits = stats.corrected_bits;
        if bytes + corrected_bits > 0 {
            tracing::warn!(group = %id, bytes, corrected_bits, "a log has been damaged");
        }
        if let Some(Saved(saved, log_size)) = saved {
            replica.require(saved, log_size);
        }
        match head_start {
            Some(HeadStart::Founder) => {
                replica.request(Token(0), Request::Found(self.founders(tenure)))
            }
            Some(HeadStart::Successor(survivors)) => replica.succeed(&survivors),
            Some(HeadStart::Own(standing, held)) => replica.carry_on(standing, &held),
            None if group.is_retired() && group.last_use().is_none() => replica.sleep(),
            None => {}
        }
        Ok((replica, Some(stored)))
    }

    /// The start IDs of a new group's replicas if all can be guessed, which saves a sync for each. A wrong
    /// guess lists a start that never speaks.
    fn founders(&self, tenure: &Tenure) -> Vec<StartId> {
        let known = self.0.peer_starts.lock();
        let start = |node| {
            if node == self.name() {
                Some(self.0.start)
            } else {
                known.get(node).copied()
            }
        };
        Option::from_iter(tenure.spec.replicas.iter().map(start))
            .unwrap_or_else(|| vec![self.0.start])
    }

    /// Deals with a replica that has stopped, or panicked if there is no `stop`. Only a failed write
    /// can stop the node: all else is one group's trouble, and is tried again.
    fn fail(&self, driver: Driver, stop: Option<Stop>) {
        let (id, post, has_run_well) = (
            driver.group().id(),
            driver.group().post(),
            driver.age() >= LAST_RETRY,
        );
        if let Some(stop) = stop.as_ref().filter(|stop| self.is_fatal(stop)) {
            return self.stop(format!("replica of {id}: {stop}"));
        }
        let lacks_room = stop.as_ref().is_some_and(Stop::lacks_room);
        let stop = stop.map(|stop| if lacks_room { no_room().into() } else { stop });
        let lack = stop.as_ref().and_then(Stop::lacks_memory);
        let cause = match lack {
            Some(lack) => lack.to_string(),
            None => stop.as_ref().map_or("it panicked".into(), Stop::to_string),
        };
        let (since, lacks_memory) = (Instant::now(), lack.is_some());
        let (waited, is_known) = {
            let slots = self.0.slots.lock();
            let waited = slots
                .groups
                .get(&id)
                .filter(|_| !has_run_well)
                .map(|it| it.waited);
            let mut others = slots.groups.values().filter_map(Slot::stoppage);
            // The lines could fill the very disk that is short of room.
            (
                waited.unwrap_or_default(),
                lacks_room && others.any(|it| it.cause == cause),
            )
        };
        let wait = (2 * waited).clamp(FIRST_RETRY, LAST_RETRY);
        let is_replaced = matches!(stop, Some(Stop::Replaced));
        let bequest = is_replaced.then(|| driver.group()).and_then(|group| {
            let generations = group.0.replica.lock().as_ref()?.stats().generations;
            Some(((post.0, generations.of(post.0)), HeadStart::after(group)?))
        });
        let stoppage = Stoppage {
            post,
            cause: cause.clone(),
            since,
            lacks_memory,
            is_replaced,
            bequest,
        };
        self.end(driver, |slot| {
            (slot.state, slot.waited) = (State::Stopped(stoppage.into()), wait)
        });
        // One that has been replaced waits for its orders.
        if self.0.data.is_some() && !is_replaced {
            let (host, bytes) = (self.clone(), lack.map(|lack| lack.0));
            self.pool()
                .set_alarm(since + wait, move || host.retry(id, since, bytes));
        }
        // Last, so that a log that cannot be written keeps nothing from being done.
        match waited.is_zero() && !is_known && !is_replaced {
            true if lacks_memory => tracing::warn!(group = %id, %cause, "a replica must wait"),
            true => tracing::error!(group = %id, %cause, "a replica has stopped"),
            false => tracing::debug!(group = %id, %cause, "a replica has stopped"),
        }
    }

    /// Closes the replica of `driver`, and only then lets its slot go on.
    fn end(&self, driver: Driver, edit: impl FnOnce(&mut Slot)) {
        let (id, saved) = (driver.group().id(), driver.group().saved_entries());
        drop(driver);
        self.withdraw(id);
        self.edit_slot(id, |slot| {
            let saved = saved.map(|(entries, bytes)| Packed::new(&Saved(entries, bytes)));
            slot.saved = saved.or(slot.saved.take());
            edit(slot);
        });
    }
}

fn drive_soon(driver: Driver) {
    let host = driver.group().host().clone();
    host.pool().run(|| drive(driver));
}

/// Runs `driver` on this thread for as long as it has work, and then leaves it with its inbox.
fn drive(mut driver: Driver) {
    let group = driver.group().clone();
    let outcome = catch_panic(|| driver.run());
    match outcome {
        Ok(Ok(Pause::Idle)) => group.inbox().when_stirred(|| drive_soon(driver)),
        Ok(Ok(Pause::Closed)) => group.host().end(driver, |slot| slot.state = State::Closed),
        Ok(Ok(Pause::Resting(left))) => {
            let (rest, bookmark, tenure) = *left;
            (group.host()).end(driver, |slot| slot.lay_to_rest(rest, bookmark, &tenure));
        }
        Ok(Err(stop)) => group.host().fail(driver, Some(stop)),
        Err(_) => group.host().fail(driver, None),
    }
}
