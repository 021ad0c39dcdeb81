//! The threads that drive replicas. A dormant replica has none.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use parking_lot::Mutex;
use regraft_store::{Config, Limits, Replica, Stop};

use super::group::{Driver, Pause};
use super::{GroupHandle, Host};

/// How long a replica is unused before it sleeps.
const SLEEP_AFTER: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 300_000 });

/// Whether a replica keeps its history once it has read its log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Opening {
    Awake,
    /// For old groups, which may be more than memory holds.
    Asleep,
}

impl Host {
    /// Runs `driver` on a new thread, and again on another whenever it has been dormant.
    pub(super) fn drive(&self, mut driver: Driver, opening: Option<Opening>) {
        let (host, id) = (self.clone(), driver.group().id());
        let work = move || {
            let run = || {
                if let Some(opening) = opening {
                    driver.install(host.open_replica(driver.group(), opening)?);
                }
                driver.run()
            };
            match catch_unwind(AssertUnwindSafe(run)) {
                Ok(Ok(Pause::Dormant)) => return host.drive_when_stirred(driver),
                Ok(Ok(Pause::Closed)) => {}
                Ok(Err(stop)) => host.fail(id, &stop),
                Err(_) => host.stop(format!("replica of {id} panicked")),
            }
            drop(driver);
            if host.0.groups.lock().deleted.contains(&id) {
                host.remove_folder(id);
            }
        };
        let thread = std::thread::Builder::new().name("replica".into());
        if let Err(cause) = thread.spawn(work) {
            self.stop(format!("cannot start a thread: {cause}"));
        }
    }

    fn drive_when_stirred(&self, driver: Driver) {
        let host = self.clone();
        self.spawn(async move {
            driver.group().inbox().stirred().await;
            host.drive(driver, None);
        });
    }

    fn open_replica(&self, group: &GroupHandle, opening: Opening) -> Result<Replica, Stop> {
        /// Only so many old groups are in memory at once.
        static TURNS: [Mutex<()>; 4] = [const { Mutex::new(()) }; 4];

        let libraries = self.0.libraries.clone();
        let Some(data) = &self.0.data else {
            return Ok(Replica::in_memory(group.id(), libraries));
        };
        let config = Config {
            group: group.id(),
            seat: group.seat(),
            machines: self.client().machines_of(&group.spec().replicas),
            start: self.0.start,
            libraries,
            limits: Limits {
                sleep_ms: Some(SLEEP_AFTER.as_millis() as u64),
                ..Limits::default()
            },
        };
        let turn = &TURNS[usize::from(group.id().0[0]) % TURNS.len()];
        let turn = (opening == Opening::Asleep).then(|| turn.lock());
        let mut replica = Replica::open(config, Box::new(data.folder(group.listing())?))?;
        if turn.is_some() {
            replica.sleep();
        }
        Ok(replica)
    }
}
