//! The disk of an output folder: what a sync takes there, and when to stop waiting for one.
//!
//! Only a disk that has stalled is given up. One that is merely slow still gets its results.
//! See `journal/bugs/slow-sync.md`.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Context;
use regraft_runtime::fs::sync_all;
use regraft_runtime::sync::{Mutex, Queue, SharedMutex};
use regraft_runtime::thread;
use regraft_runtime::time::Instant;

/// A disk on which no sync has ended for so long has stalled.
const PATIENCE: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(10);
/// How long a first trial sync is waited for, and what a slower one is taken to last until it ends.
const FIRST_PATIENCE: Duration = Duration::from_millis(300);
/// The quickest of so many trials counts, since one may have waited for another program's writes.
const TRIALS: usize = 3;
const STACK_BYTES: usize = 256 << 10;
const TRIAL_STRIDE_BYTES: u64 = 64 << 10;

/// Those of the jobs that have a deadline, by folder.
static WATCHED: SharedMutex<BTreeMap<PathBuf, Weak<Disk>>> = SharedMutex::new(BTreeMap::new());

/// Why a sync was not waited for.
#[derive(Debug)]
pub struct GivenUp;

impl std::fmt::Display for GivenUp {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("--time ran out while the disk was stalled")
    }
}

impl std::error::Error for GivenUp {}

/// See the module.
#[derive(Default)]
pub struct Disk {
    is_overdue: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    load: Mutex<Load>,
    /// What the latest trial syncs took.
    trials: Mutex<VecDeque<Duration>>,
    idle: Mutex<Vec<Helper>>,
}

type Chore = Box<dyn FnOnce() + Send>;

/// A thread that does what is queued, until this is dropped.
struct Helper(Arc<Queue<Option<Chore>>>);

impl Helper {
    fn start() -> Option<Self> {
        let helper = Self(Arc::default());
        let chores = helper.0.clone();
        let work = move || loop {
            match chores.pop_within(PATIENCE) {
                Some(Some(chore)) => chore(),
                Some(None) => return,
                None => {}
            }
        };
        thread::spawn_with_stack("sync", STACK_BYTES, work)
            .ok()
            .map(|()| helper)
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        self.0.push(None);
    }
}

#[derive(Default)]
struct Load {
    under_way: usize,
    /// Since when some sync has been under way, and none has ended.
    silent_since: Option<Instant>,
    is_given_up: bool,
}

impl Load {
    fn begin(&mut self, now: Instant) {
        self.under_way += 1;
        self.silent_since.get_or_insert(now);
    }

    fn end(&mut self, now: Instant) {
        self.under_way -= 1;
        self.silent_since = (self.under_way > 0).then_some(now);
    }

    fn has_stalled(&self, now: Instant) -> bool {
        self.silent_since.is_some_and(|it| now >= it + PATIENCE)
    }
}

/// Syncs `files` of `folder`. The error is [`GivenUp`] if its job waits for that no longer.
pub fn sync(folder: &Path, files: Vec<File>) -> io::Result<()> {
    let disk = folder
        .ancestors()
        .find_map(|it| WATCHED.lock().get(it)?.upgrade());
    match disk {
        Some(disk) => disk.wait_for(files.into_iter().map(|file| move || sync_all(&file))),
        None => files.iter().try_for_each(sync_all),
    }
}

impl Disk {
    /// Tries syncs on the empty file `probe`: a few now, and then one in each `gap`. A disk that other
    /// programs have stalled must not use up the time for searching, which does not need it.
    pub fn measure(self: &Arc<Self>, probe: File, gap: Option<Duration>) -> anyhow::Result<()> {
        let (disk, outcomes) = (Arc::downgrade(self), Arc::new(Queue::default()));
        let awaited = Arc::downgrade(&outcomes);
        let trial = move |turn: usize| {
            let (disk, began) = (disk.upgrade()?, Instant::now());
            if disk.load.lock().under_way == 0 {
                disk.load.lock().begin(began);
                let place = (turn % TRIALS) as u64 * TRIAL_STRIDE_BYTES;
                let synced = (probe.write_all_at(&[0], place)).and_then(|()| sync_all(&probe));
                disk.load.lock().end(Instant::now());
                disk.note_trial(began.elapsed());
                awaited.upgrade().inspect(|it| it.push(synced));
            }
            Some(())
        };
        let measure = move || {
            _ = (0..).try_for_each(|turn| {
                if turn >= TRIALS {
                    thread::sleep(gap?);
                }
                trial(turn)
            })
        };
        thread::spawn("disk", measure).context("cannot start a thread")?;
        let first = std::iter::from_fn(|| outcomes.pop_within(FIRST_PATIENCE));
        Ok(first.take(TRIALS).collect::<io::Result<()>>()?)
    }

    /// Takes note that a sync of a small file `took` so long.
    pub fn note_trial(&self, took: Duration) {
        let mut trials = self.trials.lock();
        trials.push_front(took);
        trials.truncate(TRIALS);
    }

    /// What a sync takes now. One slow trial shows little.
    pub fn sync_time(&self) -> Duration {
        let trials = self.trials.lock();
        let guess = (trials.len() < 2).then_some(FIRST_PATIENCE);
        trials
            .iter()
            .copied()
            .chain(guess)
            .min()
            .unwrap_or_default()
    }

    /// Has syncs in `folder` given up once the job `is_overdue`, if the disk has stalled.
    pub fn watch(
        self: &Arc<Self>,
        folder: &Path,
        is_overdue: impl Fn() -> bool + Send + Sync + 'static,
    ) {
        self.is_overdue.get_or_init(|| Box::new(is_overdue));
        let mut watched = WATCHED.lock();
        watched.retain(|_, disk| disk.strong_count() > 0);
        watched.insert(folder.into(), Arc::downgrade(self));
    }

    /// Fails once the disk has been given up.
    pub fn check(&self) -> io::Result<()> {
        match self.load.lock().is_given_up {
            true => Err(io::Error::other(GivenUp)),
            false => Ok(()),
        }
    }

    /// Does `syncs` side by side, each on a thread that can be left behind, if one can be had.
    pub fn wait_for(
        self: &Arc<Self>,
        syncs: impl IntoIterator<Item = impl FnOnce() -> io::Result<()> + Send + 'static>,
    ) -> io::Result<()> {
        self.check()?;
        let (outcomes, mut left) = (Arc::new(Queue::default()), 0);
        for sync in syncs {
            self.load.lock().begin(Instant::now());
            let (disk, outcomes) = (self.clone(), outcomes.clone());
            let helper = self.idle.lock().pop().or_else(Helper::start);
            let chores = helper.as_ref().map(|it| it.0.clone());
            let timed = move || {
                let outcome = sync();
                disk.load.lock().end(Instant::now());
                disk.idle.lock().extend(helper);
                outcomes.push(outcome);
            };
            match chores {
                Some(chores) => chores.push(Some(Box::new(timed))),
                None => timed(),
            }
            left += 1;
        }
        while left > 0 {
            if let Some(outcome) = outcomes.pop_within(GLANCE) {
                outcome?;
                left -= 1;
            } else {
                let is_overdue = self.is_overdue.get().is_some_and(|it| it());
                let mut load = self.load.lock();
                load.is_given_up |= is_overdue && load.has_stalled(Instant::now());
                drop(load);
                self.check()?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_has_stalled_only_while_no_sync_ends() {
        let (mut load, start) = (Load::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        (0..3).for_each(|_| load.begin(at(0)));
        load.end(at(4));
        load.end(at(8));
        assert!(!load.has_stalled(at(12)) && load.has_stalled(at(13)));
        load.end(at(14));
        load.begin(at(60));
        assert!(!load.has_stalled(at(61)));
    }

    #[test]
    fn the_time_of_a_sync_follows_the_disk_but_not_one_stall() {
        let disk = Disk::default();
        let after = |took_ms| {
            disk.note_trial(Duration::from_millis(took_ms));
            disk.sync_time().as_millis()
        };
        let times = [4_000, 2, 900, 800, 900, 3].map(after);
        assert_eq!(times, [300, 2, 2, 2, 800, 3]);
    }
}
