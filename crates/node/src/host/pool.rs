//! The threads that all replicas of a process share, and their alarms.
//!
//! Threads start as they are needed and end when they are not. If the system refuses one, the work
//! waits for those that there are.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// More than there are cores, since most of a replica's time goes in waiting for syncs.
static MAX_THREADS: LazyLock<usize> = LazyLock::new(|| {
    thread::available_parallelism()
        .map_or(1, usize::from)
        .max(32)
});
/// How many threads may be busy with work that can wait.
const MAX_BACKGROUND: usize = 4;
/// How long a thread with nothing to do stays, unless it is the last.
const IDLE: Duration = Duration::from_secs(5);

type Work = Box<dyn FnOnce() + Send>;

struct Queue {
    urgent: VecDeque<Work>,
    background: VecDeque<Work>,
    threads: usize,
    busy: usize,
    busy_in_background: usize,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    urgent: VecDeque::new(),
    background: VecDeque::new(),
    threads: 0,
    busy: 0,
    busy_in_background: 0,
});
static QUEUED: Condvar = Condvar::new();

static ALARMS: Mutex<(BTreeMap<Alarm, Work>, u64)> = Mutex::new((BTreeMap::new(), 0));
static ALARM_SET: Condvar = Condvar::new();

/// Names work that is due later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Alarm(Instant, u64);

/// Starts the two threads without which nothing would run, unless they are there.
pub(super) fn start() -> io::Result<()> {
    let mut queue = QUEUE.lock();
    if queue.threads == 0 {
        thread::Builder::new().name("alarms".into()).spawn(ring)?;
        queue.add_thread()?;
    }
    Ok(())
}

/// Runs `work` soon.
pub(super) fn run(work: impl FnOnce() + Send + 'static) {
    let mut queue = QUEUE.lock();
    queue.urgent.push_back(Box::new(work));
    queue.find_a_thread();
}

/// Runs `work` on one of a few threads.
pub(super) fn run_in_background(work: impl FnOnce() + Send + 'static) {
    let mut queue = QUEUE.lock();
    queue.background.push_back(Box::new(work));
    queue.find_a_thread();
}

/// Does `work`, which must be brief, at `due`.
pub(super) fn set_alarm(due: Instant, work: impl FnOnce() + Send + 'static) -> Alarm {
    let (alarms, serial) = &mut *ALARMS.lock();
    *serial += 1;
    let alarm = Alarm(due, *serial);
    if alarms
        .first_key_value()
        .is_none_or(|first| alarm < *first.0)
    {
        ALARM_SET.notify_one();
    }
    alarms.insert(alarm, Box::new(work));
    alarm
}

pub(super) fn cancel(alarm: Alarm) {
    let _dropped_unlocked = ALARMS.lock().0.remove(&alarm);
}

/// Whether a thread may wait for a moment, with no other work held up by that.
pub(super) fn has_room() -> bool {
    let queue = QUEUE.lock();
    queue.urgent.is_empty() && queue.busy <= *MAX_THREADS / 4
}

/// Whether work waits for a thread.
pub(super) fn has_waiting() -> bool {
    let queue = QUEUE.lock();
    queue.busy + queue.urgent.len() > queue.threads
}

impl Queue {
    fn background_ready(&self) -> usize {
        (MAX_BACKGROUND - self.busy_in_background).min(self.background.len())
    }

    fn find_a_thread(&mut self) {
        let wanted = self.busy + self.urgent.len() + self.background_ready();
        if !QUEUED.notify_one()
            && self.threads < wanted.min(*MAX_THREADS)
            && let Err(cause) = self.add_thread()
        {
            tracing::debug!(%cause, "replicas go on with the threads that they have");
        }
    }

    fn add_thread(&mut self) -> io::Result<()> {
        thread::Builder::new().name("replica".into()).spawn(serve)?;
        self.threads += 1;
        Ok(())
    }
}

fn serve() {
    let mut queue = QUEUE.lock();
    let mut has_waited = false;
    loop {
        let in_background = usize::from(queue.background_ready() > 0 && queue.urgent.is_empty());
        let work = match in_background {
            0 => queue.urgent.pop_front(),
            _ => queue.background.pop_front(),
        };
        if let Some(work) = work {
            queue.busy += 1;
            queue.busy_in_background += in_background;
            MutexGuard::unlocked(&mut queue, work);
            queue.busy -= 1;
            queue.busy_in_background -= in_background;
            has_waited = false;
        } else if queue.threads == 1 {
            QUEUED.wait(&mut queue);
        } else if has_waited {
            queue.threads -= 1;
            return;
        } else {
            has_waited = QUEUED.wait_for(&mut queue, IDLE).timed_out();
        }
    }
}

fn ring() {
    let mut alarms = ALARMS.lock();
    loop {
        match alarms.0.first_entry() {
            None => ALARM_SET.wait(&mut alarms),
            Some(first) if first.key().0 <= Instant::now() => {
                let work = first.remove();
                MutexGuard::unlocked(&mut alarms, work);
            }
            Some(first) => {
                let due = first.key().0;
                ALARM_SET.wait_until(&mut alarms, due);
            }
        }
    }
}
