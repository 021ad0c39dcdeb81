//! What the circuits of one client share: the output folder, the cores and the memory.

use std::collections::HashMap;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use rayon::{ThreadPool, ThreadPoolBuilder};
use regraft_check::Spill;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, SemaphorePermit, oneshot};
use tokio::task::spawn_blocking;

use super::checkpoints::Budget;
use super::deadline::{Deadline, Task};
use super::destination::{Destination, Figures, Pair, Prepared};
use super::headroom::Headroom;
use super::own_reports;
use super::subject::Subject;
use crate::blocking::SPARES_THREADS;
use crate::files::{Disk, Folder, Synced};

/// How much of all ledgers' entries stays in memory.
const LEDGER_BYTES: usize = 256 << 20;
/// How much memory all rewrites that are not yet in a proof file may take, and the bounds on one
/// circuit's share. A small share makes short blocks, which pack badly.
const WAITING_BYTES: usize = 256 << 20;
const LEAST_SHARE_BYTES: usize = 1 << 20;
const MOST_SHARE_BYTES: usize = 24 << 20;
/// Written at the start, so that a full disk stops a job before its search and not after.
const PROBE_BYTES: usize = 64 << 10;
/// How often a sync is tried in the course of a job, and the least gap between two.
const TRIALS_PER_JOB: u32 = 50;
const LEAST_TRIAL_GAP: Duration = Duration::from_millis(250);
/// A shorter wait for further results to name is not worth it.
const LEAST_GATHERING: Duration = Duration::from_millis(40);
/// How many results wait for the disk at once. A file system syncs them together.
const SYNCS: u64 = 32;
/// Each takes threads, so a process that spares those has fewer.
const SPARING_SYNCS: usize = 4;
/// Each has up to three files open, and together they take a small part of what the process may open.
const FILE_LIMIT_PER_SYNC: u64 = 16;
/// How many results may hold their locks, each an open file, for each that may wait for the disk.
const LOCKS_PER_SYNC: usize = 4;
/// How many groups are asked something at once, and how long a silent one keeps its turn.
const QUESTIONS: usize = 256;
/// How many pages may be on their way from a replica to a follower. Decoded, one takes several MiB.
const PAGES: usize = 48;
const QUESTION_TURN: Duration = Duration::from_millis(250);

/// Is held until a page has been taken.
pub(super) type PageRoom = OwnedSemaphorePermit;

type Unnamed = (Synced, oneshot::Sender<anyhow::Result<()>>);

/// See the module.
pub(super) struct Desk {
    /// The folder for results and proofs.
    pub out: Arc<Folder>,
    /// Whether to replace whatever is there.
    pub force: bool,
    pub deadline: Arc<Deadline>,
    /// The input file of each result, by name, if the inputs are files.
    pub sources: HashMap<String, PathBuf>,
    pub checkpoints: Arc<Budget>,
    pub headroom: Arc<Headroom>,
    /// A file in `out` that has no name. The usual folder for such files is often in memory.
    pub spill: Arc<Spill>,
    /// How much of one circuit's rewrites may wait to be written.
    pub waiting_bytes: usize,
    /// Whether rewrites will be wanted again once they are in their proofs.
    pub keeps_steps: bool,
    /// The disk of `out`, and how many results wait for it at once.
    pub disk: Arc<Disk>,
    pub syncs_at_once: usize,
    cores: Semaphore,
    syncs: Semaphore,
    locks: Semaphore,
    /// The results that wait for their names, and the turn at giving those.
    unnamed: parking_lot::Mutex<Vec<Unnamed>>,
    naming: Mutex<()>,
    questions: Semaphore,
    pages: Arc<Semaphore>,
    pub examiner: Arc<Examiner>,
}

/// Verifies earlier results, on threads that new results do not wait for.
pub(super) struct Examiner {
    cores: usize,
    pool: OnceLock<Option<ThreadPool>>,
    /// Ahead of time, one is verified at once.
    turn: Mutex<()>,
}

impl Examiner {
    fn pool(&self) -> Option<&ThreadPool> {
        let builder = || ThreadPoolBuilder::new().num_threads(self.cores);
        self.pool.get_or_init(|| builder().build().ok()).as_ref()
    }

    /// Starts `work`, or does it here if no thread can be had.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        match self.pool() {
            Some(pool) => pool.spawn(work),
            None => work(),
        }
    }
}

impl Desk {
    /// Like [`Desk::within`], with no deadline.
    pub fn new(
        out: &Path,
        circuits: usize,
        cores: usize,
        keeps_steps: bool,
        force: bool,
    ) -> anyhow::Result<Self> {
        Self::within(Arc::default(), out, circuits, cores, keeps_steps, force)
    }

    /// For so many `circuits` at once. `out` must exist.
    pub fn within(
        deadline: Arc<Deadline>,
        out: &Path,
        circuits: usize,
        cores: usize,
        keeps_steps: bool,
        force: bool,
    ) -> anyhow::Result<Self> {
        if !force {
            own_reports::refuse_others(out)?;
        }
        let file = tempfile::tempfile_in(out).and_then(|file| {
            file.write_all_at(&[0; PROBE_BYTES], 0)?;
            file.set_len(0)?;
            Ok((file, tempfile::tempfile_in(out)?))
        });
        let cannot_write = || format!("cannot write in {}", out.display());
        let (file, probe) = file.with_context(cannot_write)?;
        let disk = Arc::new(Disk::default());
        let gap = deadline
            .time()
            .map(|time| LEAST_TRIAL_GAP.max(time / TRIALS_PER_JOB));
        disk.measure(probe, gap).with_context(cannot_write)?;
        if deadline.time().is_some() {
            let deadline = deadline.clone();
            disk.watch(out, move || deadline.cause(Task::StalledSync).is_some());
        }
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let syncs_at_once = (files / FILE_LIMIT_PER_SYNC).clamp(1, SYNCS) as usize;
        let headroom = Headroom::new(cores);
        let share = (WAITING_BYTES / circuits.max(1)).clamp(LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
        // It shapes the proofs, and those of a budget of tries must not depend on the machine.
        let waiting_bytes = deadline.time().map_or(share, |_| headroom.fitted(share));
        Ok(Self {
            out: Folder::new(out),
            force,
            checkpoints: Budget::new(cores),
            deadline,
            sources: HashMap::new(),
            examiner: Arc::new(Examiner {
                cores,
                pool: OnceLock::new(),
                turn: Mutex::default(),
            }),
            syncs: Semaphore::new(syncs_at_once),
            locks: Semaphore::new(LOCKS_PER_SYNC * syncs_at_once),
            unnamed: Default::default(),
            naming: Mutex::default(),
            questions: Semaphore::new(QUESTIONS),
            pages: Arc::new(Semaphore::new(headroom.fitted(PAGES))),
            disk,
            syncs_at_once,
            spill: Arc::new(Spill::new(headroom.fitted(LEDGER_BYTES), file)),
            waiting_bytes,
            keeps_steps,
            cores: Semaphore::new(cores),
            headroom,
        })
    }

    /// Has `destination` examined in the background, unless its result is written first.
    pub fn examine(&self, destination: &Arc<Destination>) {
        if !destination.proof.exists() {
            return;
        }
        let (destination, examiner) = (Arc::downgrade(destination), self.examiner.clone());
        tokio::spawn(async move {
            let _turn = examiner.turn.lock().await;
            let (done, ended) = oneshot::channel::<()>();
            if let Some(pool) = examiner.pool() {
                pool.spawn(move || {
                    destination.upgrade().inspect(|it| it.examine());
                    drop(done);
                });
                let _dropped = ended.await;
            }
        });
    }

    /// Asks a group in its turn. Thousands at once, as at a deadline, would be refused as too many.
    pub async fn ask<T>(&self, question: impl Future<Output = T>) -> T {
        let turn = self.questions.acquire().await;
        let mut question = std::pin::pin!(question);
        let answer = tokio::time::timeout(QUESTION_TURN, &mut question).await;
        drop(turn);
        match answer {
            Ok(answer) => answer,
            Err(_) => question.await,
        }
    }

    /// Fetches a page once there is room for it, and returns that room too. A silent group gives
    /// its room up, and waits for it again when the page comes.
    pub async fn fetch_page<T>(&self, fetch: impl Future<Output = T>) -> (T, Option<PageRoom>) {
        let room = self.pages.clone().acquire_owned().await.ok();
        let mut fetch = std::pin::pin!(fetch);
        if let Ok(page) = tokio::time::timeout(QUESTION_TURN, &mut fetch).await {
            return (page, room);
        }
        drop(room);
        (fetch.await, self.pages.clone().acquire_owned().await.ok())
    }

    /// Stages the result of `subject` in its turn, unless it is large, has gained nothing, and
    /// the time runs out.
    pub async fn stage(&self, subject: Arc<Subject>) -> anyhow::Result<Pair> {
        let task = Task::writing(subject.size(), subject.cost() < subject.input_cost);
        let staging = async {
            let _core = self.core().await;
            self.disk.check()?;
            let must_wait = self.has_queue();
            let stage = move || {
                let pair = subject.stage()?;
                if must_wait {
                    pair.circuit.start_sync();
                    pair.proof.start_sync();
                }
                Ok(pair)
            };
            spawn_blocking(stage).await?
        };
        let pair = match task {
            Some(task) => self.deadline.within(task, "it was written", staging).await,
            None => staging.await,
        };
        pair.inspect(|_| self.deadline.note_progress())
    }

    /// Whether results wait for their turn at the disk.
    pub fn has_queue(&self) -> bool {
        self.syncs.available_permits() == 0
    }

    /// Does [`Destination::publish`] for the last time, together with other circuits that are ready.
    pub async fn publish(
        &self,
        destination: Arc<Destination>,
        pair: Pair,
    ) -> anyhow::Result<Option<Figures>> {
        let _room = self.locks.acquire().await?;
        let turns = match SPARES_THREADS.load(Relaxed) {
            true => self.syncs_at_once.div_ceil(SPARING_SYNCS),
            false => 1,
        };
        let turn = self.syncs.acquire_many(turns as u32).await?;
        let (files, _lock) = match spawn_blocking(move || destination.prepare(pair)).await?? {
            Prepared::Kept(earlier) => return Ok(Some(earlier)),
            Prepared::New(files, lock) => (files, lock),
        };
        drop(turn);
        self.deadline.note_progress();
        let (named, mut outcome) = oneshot::channel();
        self.unnamed.lock().push((files, named));
        let _turn = tokio::select! {
            biased;
            outcome = &mut outcome => return outcome?.map(|()| None),
            turn = self.naming.lock() => turn,
        };
        // On a slow disk, one that came a moment later would wait for all of this turn's syncs.
        let gathering = self.disk.sync_time() / 4;
        if gathering >= LEAST_GATHERING {
            tokio::time::sleep(gathering).await;
        }
        let (lists, callers): (Vec<_>, Vec<_>) = self.unnamed.lock().drain(..).unzip();
        let outcomes = spawn_blocking(|| Synced::name_all(lists)).await?;
        for (caller, outcome) in callers.into_iter().zip(outcomes) {
            let _gone = caller.send(outcome);
        }
        outcome.await?.map(|()| None)
    }

    /// A turn that leaves another core free, if there is one now.
    pub fn spare_core(&self) -> Option<SemaphorePermit<'_>> {
        self.cores
            .try_acquire()
            .ok()
            .filter(|_| self.cores.available_permits() > 0)
    }

    /// Waits for a turn at checking or writing. More threads than cores would only take memory.
    pub async fn core(&self) -> SemaphorePermit<'_> {
        self.cores.acquire().await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use regraft_check::Checker;
    use regraft_circuit::read_qasm;
    use regraft_rules::Library;

    use super::*;
    use crate::client::Standing;
    use crate::client::outcome::{conclude, failure};
    use crate::report::Report;

    fn subject(desk: &Desk, gates: &str) -> Arc<Subject> {
        let (library, text) = (
            Library::builtin(),
            format!("OPENQASM 2.0; qreg q[1]; {gates}"),
        );
        let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let checker = Arc::new(Checker::new(library));
        Arc::new(Subject::new("a.qasm".into(), input, checker, None, desk).unwrap())
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_result_is_written_however_late_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let mut desk = Desk::new(folder.path(), 1, 1, false, false).unwrap();
        desk.deadline = Arc::new(Deadline::of_ten_seconds(Duration::from_secs(20)));
        let subject = subject(&desk, "");
        let destination = subject.destination.clone();
        let pair = desk.stage(subject).await.unwrap();
        desk.publish(destination.clone(), pair).await.unwrap();
        assert!(destination.holds_pair().unwrap());
        assert!(Task::writing(usize::MAX, true).is_none());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_stalled_sync_fails_the_late_results_and_leaves_the_old_pair_and_a_report() {
        let folder = tempfile::tempdir().unwrap();
        let (out, read) = (folder.path(), |name| {
            std::fs::read(folder.path().join(name)).unwrap()
        });
        let earlier = Desk::new(out, 1, 1, false, false).unwrap();
        subject(&earlier, "").checkpoint().unwrap();
        let old = ["a.qasm", "a.proof"].map(read);

        let deadline = Arc::new(Deadline::of_ten_seconds(Duration::from_secs(20)));
        let desk = Desk::within(deadline, out, 1, 1, false, true).unwrap();
        let subject = subject(&desk, "x q[0];");
        let pair = desk.stage(subject.clone()).await.unwrap();
        let stalled = || {
            std::thread::sleep(Duration::from_secs(60));
            Ok(())
        };
        assert!(desk.disk.wait_for([stalled]).is_err());
        let published = desk.publish(subject.destination.clone(), pair).await;
        let failed = failure("a.qasm", &published.err().unwrap());
        assert!(
            failed
                .error
                .contains("--time ran out while the disk was stalled")
        );
        assert_eq!(["a.qasm", "a.proof"].map(read), old);
        conclude(&mut Report::default(), vec![Err(failed)], out).unwrap();
        assert!(
            String::from_utf8(read("report.json"))
                .unwrap()
                .contains("--time ran out")
        );
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(expected = "a result waits for a core after --time")]
    async fn known_issue_a_busy_machine_overruns_the_time() {
        let folder = tempfile::tempdir().unwrap();
        let standing = Arc::new(Standing::new(Instant::now()));
        let deadline = Arc::new(Deadline::new(standing, Some(Duration::from_secs(1))));
        let desk = Desk::within(deadline, folder.path(), 1, 1, false, false).unwrap();
        let _taken_by_another_result = desk.core().await;
        let has_ended = tokio::select! {
            biased;
            _ = desk.stage(subject(&desk, "")) => true,
            _ = desk.deadline.passed(Task::SmallWait) => false,
        };
        assert!(has_ended, "a result waits for a core after --time");
    }
}
