//! When the client gives up on what no timetable can foresee: an input that stalls, a lock that is
//! held, a long proof of an earlier result, a machine that has become busy.
//!
//! A result that has gained is given up only for a stalled disk, and nothing is just after the process has
//! been paused.
//!
//! Work that is given up goes on in its thread, with no effect, until the process ends.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::bail;
use regraft_node::memory_limit::Refusal;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;

use crate::standing::Standing;

/// How often a wait looks whether it is over.
pub(crate) const GLANCE: Duration = Duration::from_millis(10);
/// However short the job's time, nothing is given up in less.
const LEAST_TIME: Duration = Duration::from_secs(1);
/// How long work goes on after the process wakes, and small work after the last progress.
pub(crate) const GRACE: Duration = Duration::from_secs(2);
/// How often the process shows that it runs, and the silence that counts as a pause.
const BEAT: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_secs(1);
/// How long reading and waiting go on after an interruption.
const AFTER_INTERRUPTION: Duration = Duration::from_secs(1);
/// How long a lone input that has gained nothing waits for memory. No other circuit can free any.
const STARVING: Duration = Duration::from_secs(3);
const NO_MEMORY: &str = "this process ran out of memory";
/// What is kept back to name the results and write the reports: a share of the time, up to a bound.
const RESERVES_PER_TIME: u32 = 8;
const MOST_RESERVE: Duration = Duration::from_millis(500);
/// Work on fewer gates takes milliseconds, unless it waits for a core.
const SMALL_GATES: u64 = 5_000;
/// A result of fewer gates is written in a fraction of a second.
const BRIEF_GATES: usize = 100_000;

/// What may be given up.
#[derive(Clone, Copy)]
pub(crate) enum Task {
    /// A read or a wait. It ends in time for the reports, and soon after an interruption.
    Wait,
    /// The same for something small, which goes on while any work makes progress.
    SmallWait,
    /// Writing a large result that has gained nothing.
    BareResult,
    /// Waiting for a disk that has stalled. It ends in time for the reports.
    StalledSync,
}

impl Task {
    /// Reading a file of so many gates. A pipe shows none.
    pub fn reading(gates: u64) -> Self {
        match (1..SMALL_GATES).contains(&gates) {
            true => Self::SmallWait,
            false => Self::Wait,
        }
    }

    /// Writing a result of so many gates, if that may be given up.
    pub fn writing(gates: usize, has_gained: bool) -> Option<Self> {
        (!has_gained && gates >= BRIEF_GATES).then_some(Self::BareResult)
    }
}

/// When things last happened, in the job's time.
#[derive(Clone, Copy, Default)]
struct Pulse {
    ran: Duration,
    woke: Option<Duration>,
    progressed: Duration,
}

impl Pulse {
    /// Notes that the process runs.
    fn beat(&mut self, standing: &Standing) -> Self {
        let now = standing.elapsed();
        if now.saturating_sub(std::mem::replace(&mut self.ran, now)) > PAUSE {
            self.woke = Some(now);
        }
        *self
    }
}

/// See the module. The default never passes.
#[derive(Default)]
pub(crate) struct Deadline {
    standing: Option<Arc<Standing>>,
    time: Option<Duration>,
    /// When an interruption was first seen.
    interrupted: OnceLock<Instant>,
    /// Since when a thread has been seen to wait for memory.
    starved: Mutex<Option<Instant>>,
    pulse: Arc<Mutex<Pulse>>,
}

impl Deadline {
    /// For a job that may be interrupted, and may have a `time`.
    pub fn new(standing: Arc<Standing>, time: Option<Duration>) -> Self {
        let pulse = Arc::new(Mutex::new(Pulse {
            ran: standing.elapsed(),
            woke: None,
            progressed: standing.elapsed(),
        }));
        let (watched, clock) = (Arc::downgrade(&pulse), standing.clone());
        let _costs_at_most_a_grace = regraft_runtime::thread::spawn("pulse", move || {
            while let Some(pulse) = watched.upgrade() {
                pulse.lock().beat(&clock);
                regraft_runtime::thread::sleep(BEAT);
            }
        });
        Self {
            standing: Some(standing),
            time: time.map(|time| time.max(LEAST_TIME)),
            interrupted: OnceLock::new(),
            starved: Mutex::default(),
            pulse,
        }
    }

    /// The job's time, if it has one.
    pub fn time(&self) -> Option<Duration> {
        self.time
    }

    /// Notes that a piece of work has ended.
    pub fn note_progress(&self) {
        if let Some(standing) = &self.standing {
            self.pulse.lock().progressed = standing.elapsed();
        }
    }

    fn is_starved(&self) -> bool {
        let mut since = self.starved.lock();
        *since = Refusal::is_pending().then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|it| it.elapsed() >= STARVING)
    }

    /// Why `task` is to be given up, while it is.
    pub fn cause(&self, task: Task) -> Option<&'static str> {
        let standing = self.standing.as_ref()?;
        if matches!(task, Task::BareResult) && standing.circuits().1 == 1 && self.is_starved() {
            return Some(NO_MEMORY);
        }
        let patience = match task {
            Task::Wait => Some(AFTER_INTERRUPTION),
            Task::SmallWait => Some(AFTER_INTERRUPTION + GRACE),
            Task::BareResult | Task::StalledSync => None,
        };
        if let Some(patience) = patience.filter(|_| standing.interrupted.load(Relaxed))
            && self.interrupted.get_or_init(Instant::now).elapsed() >= patience
        {
            return Some(match Refusal::is_pending() {
                true => NO_MEMORY,
                false => "the job was interrupted",
            });
        }
        let (time, pulse) = (self.time?, self.pulse.lock().beat(standing));
        let end = match task {
            Task::Wait | Task::StalledSync => time - (time / RESERVES_PER_TIME).min(MOST_RESERVE),
            Task::BareResult => time,
            Task::SmallWait => time.max(pulse.progressed).saturating_add(GRACE),
        };
        let end = pulse.woke.map_or(end, |woke| end.max(woke + GRACE));
        (pulse.ran >= end).then_some("--time ran out")
    }

    /// Waits until `task` is to be given up.
    pub async fn passed(&self, task: Task) -> &'static str {
        loop {
            match self.cause(task) {
                Some(cause) => return cause,
                None => tokio::time::sleep(GLANCE).await,
            }
        }
    }

    /// The outcome of `work`, or an error that says what came first: "... before `what`".
    pub async fn within<T>(
        &self,
        task: Task,
        what: &str,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        if let Some(cause) = self.cause(task) {
            bail!("{cause} before {what}");
        }
        tokio::select! {
            biased;
            outcome = work => {
                self.note_progress();
                outcome
            }
            cause = self.passed(task) => bail!("{cause} before {what}"),
        }
    }

    /// Does [`Deadline::within`] for `work` that blocks.
    pub async fn run<T: Send + 'static>(
        &self,
        task: Task,
        what: &str,
        work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let work = async { regraft_runtime::task::spawn_blocking(work).await? };
        self.within(task, what, work).await
    }
}

#[cfg(test)]
impl Deadline {
    /// That of a job of 10 s which began so long `ago`.
    pub fn of_ten_seconds(ago: Duration) -> Self {
        let standing = Standing::new(Instant::now() - ago);
        let deadline = Self::new(Arc::new(standing), Some(Duration::from_secs(10)));
        // Its loading ended then too.
        deadline.pulse.lock().progressed = Duration::ZERO;
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_never_ends_is_given_up_with_the_cause() {
        let deadline = Deadline::of_ten_seconds(Duration::from_millis(11_900));
        for task in [Task::Wait, Task::BareResult, Task::SmallWait] {
            let endless = std::future::pending::<anyhow::Result<()>>();
            let error = deadline.within(task, "it ended", endless).await;
            let error = error.unwrap_err().to_string();
            assert_eq!(error, "--time ran out before it ended");
        }
    }

    #[test]
    fn time_in_which_the_process_did_not_run_is_no_stall() {
        let deadline = Deadline::of_ten_seconds(Duration::from_secs(20));
        deadline.pulse.lock().ran = Duration::from_secs(9);
        for task in [Task::Wait, Task::BareResult, Task::SmallWait] {
            assert_eq!(deadline.cause(task), None);
        }
    }

    #[test]
    fn small_work_goes_on_while_there_is_progress() {
        let deadline = Deadline::of_ten_seconds(Duration::from_secs(20));
        deadline.note_progress();
        assert_eq!(deadline.cause(Task::SmallWait), None);
    }

    #[tokio::test]
    async fn an_interruption_ends_waits_but_not_the_writing() {
        let standing = Arc::new(Standing::new(Instant::now()));
        let deadline = Deadline::new(standing.clone(), None);
        standing.interrupt();
        assert_eq!(deadline.passed(Task::Wait).await, "the job was interrupted");
        assert_eq!(deadline.cause(Task::BareResult), None);
    }
}
