//! Takes results through their turns at the cores and the disk, until they have their names.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_files::Synced;
use regraft_owner::blocking::SPARES_THREADS;
use regraft_owner::{Figures, Pair};
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::thread::catch_panic;
use tokio::sync::oneshot;

use crate::deadline::Task;
use crate::destination::{Destination, Prepared};
use crate::resources::Resources;
use crate::subject::Subject;

/// A shorter wait for further results to name is not worth it.
const LEAST_GATHERING: Duration = Duration::from_millis(40);
/// Each takes threads, so a process that spares those has fewer.
const SPARING_SYNCS: usize = 4;

impl Resources {
    /// Has `destination` examined in the background, unless its result is written first.
    pub fn examine(&self, destination: &Arc<Destination>) {
        if !destination.proof.exists() {
            return;
        }
        let (destination, examiner) = (Arc::downgrade(destination), self.examiner.clone());
        regraft_runtime::task::spawn(async move {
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

    /// Does [`Destination::publish`] for the last time, together with other circuits that are ready.
    pub async fn publish(
        &self,
        destination: Arc<Destination>,
        pair: Pair,
    ) -> anyhow::Result<Option<Figures>> {
        let (stem, gain) = (destination.stem.clone(), pair.figures.gain);
        let published = self.name_in_turn(destination, pair).await;
        published.inspect(|_| self.uncarried.note_result(&stem, gain))
    }

    /// Does `work` that may wait for the disk. The runtime's idle threads take work in turns, and each keeps a heap
    /// of its own. So a process that spares threads uses the few that it has for computing, if no search needs them.
    async fn at_the_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let Some(pool) = self
            .idle_pool
            .get()
            .filter(|_| SPARES_THREADS.load(Relaxed))
        else {
            return Ok(spawn_blocking(work).await?);
        };
        let (done, outcome) = oneshot::channel();
        pool.spawn(|| _ = done.send(catch_panic(work)));
        outcome
            .await?
            .map_err(|_| anyhow::anyhow!("writing it has panicked"))
    }

    async fn name_in_turn(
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
        let (files, _lock) = match self
            .at_the_disk(move || destination.prepare(pair))
            .await??
        {
            Prepared::Kept(earlier) => return Ok(Some(*earlier)),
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
        let outcomes = self.at_the_disk(|| Synced::name_all(lists)).await?;
        for (caller, outcome) in callers.into_iter().zip(outcomes) {
            let _gone = caller.send(outcome);
        }
        outcome.await?.map(|()| None)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use regraft_check::Checker;
    use regraft_qasm::read_qasm;
    use regraft_report::Report;
    use regraft_rules::Library;

    use super::*;
    use crate::deadline::Deadline;
    use crate::outcome::{conclude, failure};
    use crate::standing::Standing;

    fn subject(resources: &Resources, gates: &str) -> Arc<Subject> {
        let (library, text) = (
            Library::builtin(),
            format!("OPENQASM 2.0; qreg q[1]; {gates}"),
        );
        let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let checker = Arc::new(Checker::new(library));
        Arc::new(Subject::new("a.qasm".into(), input, checker, None, resources).unwrap())
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_result_is_written_however_late_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let mut resources = Resources::new(folder.path(), 1, 1, false, false).unwrap();
        resources.deadline = Arc::new(Deadline::of_ten_seconds(Duration::from_secs(20)));
        let subject = subject(&resources, "");
        let destination = subject.destination.clone();
        let pair = resources.stage(subject).await.unwrap();
        resources.publish(destination.clone(), pair).await.unwrap();
        assert!(destination.holds_pair().unwrap());
        assert!(Task::writing(usize::MAX, true).is_none());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_stalled_sync_fails_the_late_results_and_leaves_the_old_pair_and_a_report() {
        let folder = tempfile::tempdir().unwrap();
        let (out, read) = (folder.path(), |name| {
            std::fs::read(folder.path().join(name)).unwrap()
        });
        let earlier = Resources::new(out, 1, 1, false, false).unwrap();
        subject(&earlier, "").checkpoint().unwrap();
        let old = ["a.qasm", "a.proof"].map(read);

        let deadline = Arc::new(Deadline::of_ten_seconds(Duration::from_secs(20)));
        let resources = Resources::within(deadline, out, 1, 1, false, true).unwrap();
        let subject = subject(&resources, "x q[0];");
        let pair = resources.stage(subject.clone()).await.unwrap();
        let stalled = || {
            regraft_runtime::thread::sleep(Duration::from_secs(60));
            Ok(())
        };
        assert!(resources.disk.wait_for([stalled]).is_err());
        let published = resources.publish(subject.destination.clone(), pair).await;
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
        let resources = Resources::within(deadline, folder.path(), 1, 1, false, false).unwrap();
        let _taken_by_another_result = resources.core().await;
        let has_ended = tokio::select! {
            biased;
            _ = resources.stage(subject(&resources, "")) => true,
            _ = resources.deadline.passed(Task::SmallWait) => false,
        };
        assert!(has_ended, "a result waits for a core after --time");
    }
}
