//! When the client gives up on what no timetable can foresee: an input that stalls, a lock that is
//! held, a long proof of an earlier result, a machine that has become busy.
//!
//! Work that is given up goes on in its thread, with no effect, until the process ends.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::bail;
use tokio::sync::OnceCell;

use super::Standing;

/// How often a wait looks whether it is over.
pub(super) const GLANCE: Duration = Duration::from_millis(10);
/// However short the job's time, nothing is given up in less.
const LEAST_TIME: Duration = Duration::from_secs(1);
/// How much longer than the job's time it may take to save a gain, or to finish something small.
const LEAST_GRACE: Duration = Duration::from_secs(2);
const GRACES_PER_TIME: u32 = 100;
/// How long reading and waiting go on after an interruption.
const AFTER_INTERRUPTION: Duration = Duration::from_secs(1);
/// What is kept back to name the results and write the reports: a share of the time, up to a bound.
const RESERVES_PER_TIME: u32 = 8;
const MOST_RESERVE: Duration = Duration::from_millis(500);
/// Work on fewer gates takes milliseconds, unless it waits for a core.
const SMALL_GATES: u64 = 5_000;

/// What may be given up.
#[derive(Clone, Copy)]
pub(super) enum Task {
    /// A read or a wait. It ends in time for the reports, and soon after an interruption.
    Wait,
    /// The same for something small, which is given the grace.
    SmallWait,
    /// Writing a large result that has gained nothing.
    BareResult,
    /// Writing any other result, which is given the grace.
    Result,
}

impl Task {
    /// Reading a file of so many gates. A pipe shows none.
    pub fn reading(gates: u64) -> Self {
        match (1..SMALL_GATES).contains(&gates) {
            true => Self::SmallWait,
            false => Self::Wait,
        }
    }

    /// Writing a result of so many gates.
    pub fn writing(gates: usize, has_gained: bool) -> Self {
        match has_gained || (gates as u64) < SMALL_GATES {
            true => Self::Result,
            false => Self::BareResult,
        }
    }
}

/// See the module. The default never passes.
#[derive(Default)]
pub(super) struct Deadline {
    standing: Option<Arc<Standing>>,
    time: Option<Duration>,
    /// When an interruption was first seen.
    interrupted: OnceLock<Instant>,
    passed: [OnceCell<()>; 4],
}

impl Deadline {
    /// For a job that may be interrupted, and may have a `time`.
    pub fn new(standing: Arc<Standing>, time: Option<Duration>) -> Self {
        Self {
            standing: Some(standing),
            time: time.map(|time| time.max(LEAST_TIME)),
            ..Self::default()
        }
    }

    /// Why `task` is to be given up, once it is.
    pub fn cause(&self, task: Task) -> Option<&'static str> {
        let standing = self.standing.as_ref()?;
        let patience = match task {
            Task::Wait => Some(AFTER_INTERRUPTION),
            Task::SmallWait => Some(AFTER_INTERRUPTION + LEAST_GRACE),
            Task::BareResult | Task::Result => None,
        };
        if let Some(patience) = patience.filter(|_| standing.interrupted.load(Relaxed))
            && self.interrupted.get_or_init(Instant::now).elapsed() >= patience
        {
            return Some("the job was interrupted");
        }
        let time = self.time?;
        let reserve = (time / RESERVES_PER_TIME).min(MOST_RESERVE);
        let end = match task {
            Task::Wait => time - reserve,
            Task::BareResult => time,
            Task::SmallWait | Task::Result => time + LEAST_GRACE.max(time / GRACES_PER_TIME),
        };
        (standing.elapsed() >= end).then_some("--time ran out")
    }

    /// Waits until `task` is to be given up. One waiter watches the clock for all.
    pub async fn passed(&self, task: Task) -> &'static str {
        let watch = async || {
            while self.cause(task).is_none() {
                tokio::time::sleep(GLANCE).await;
            }
        };
        self.passed[task as usize].get_or_init(watch).await;
        self.cause(task).expect("it has passed for good")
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
            outcome = work => outcome,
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
        let work = async { tokio::task::spawn_blocking(work).await? };
        self.within(task, what, work).await
    }
}

#[cfg(test)]
impl Deadline {
    /// That of a job of 10 s which began so long `ago`.
    pub fn of_ten_seconds(ago: Duration) -> Self {
        let standing = Standing::new(Instant::now() - ago);
        Self::new(Arc::new(standing), Some(Duration::from_secs(10)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_never_ends_is_given_up_with_the_cause() {
        let deadline = Deadline::of_ten_seconds(Duration::from_millis(11_900));
        for task in [Task::Wait, Task::BareResult, Task::SmallWait, Task::Result] {
            let endless = std::future::pending::<anyhow::Result<()>>();
            let error = deadline.within(task, "it ended", endless).await;
            let error = error.unwrap_err().to_string();
            assert_eq!(error, "--time ran out before it ended");
        }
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
