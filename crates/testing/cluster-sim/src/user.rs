//! A team that submits jobs with the real client, follows, stops, fetches and deletes them. Any command may
//! be cut short, as by a kill, and is then run again.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use regraft_client::remote::{self, Batch, CircuitState, JobStatus, JobTerms};
use regraft_client::{JobFiles, Options, Standing};
use regraft_node::Client;
use regraft_owner::{Limit, Recipe};
use regraft_runtime::random::{random, random_range};
use regraft_runtime::time::Instant;
use regraft_simulator::elapsed;
use tokio::time::{sleep, timeout};

use crate::Scenario;
use crate::shared::{RETRY, Shared, any_time};
use crate::workload::Subject;

pub(crate) const NAME: &str = "user";
const PATIENCE: Duration = Duration::from_secs(10);
/// The longest pause between two looks at a running job.
const LOOKING_GAP: Duration = Duration::from_secs(3);
/// The time of the job that shows that a cluster works after its faults, and by how much it may be late.
const LAST_JOB: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(3));

/// By how much `optimize` may overrun its time, if its own machine is never paused.
const OVERRUN: Duration = Duration::from_millis(500);

/// How a job ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Deadline,
    /// Likewise, under `optimize`.
    Optimized,
    Stopped,
    StoppedAndDeleted,
    /// While it runs.
    Deleted,
    /// No fault strikes it, so it must gain and be on time.
    Undisturbed,
}

/// A job that has finished and is kept, and its inputs.
type Kept = (String, Vec<Rc<Subject>>);

struct User {
    shared: Rc<Shared>,
    client: Client,
    disk: PathBuf,
    fetches: Cell<u32>,
    may_pause: bool,
}

fn standing() -> Arc<Standing> {
    Standing::new(Instant::now()).into()
}

fn file_name(place: usize) -> String {
    format!("{place}.qasm")
}

pub(crate) async fn run(shared: Rc<Shared>, scenario: Scenario, disk: PathBuf) -> Result<()> {
    use Ending::*;
    let client = Client::connect(&shared.cluster)?.with_patience(PATIENCE);
    let user = User {
        shared,
        client,
        disk,
        fetches: Cell::new(0),
        may_pause: scenario.faults.contains(&crate::Fault::Pause),
    };
    let stormy = (0..scenario.jobs).map(async |number| {
        sleep(any_time(scenario.stormy / 2) * number.min(1) as u32).await;
        let ending = [Deadline, Optimized, Stopped, StoppedAndDeleted, Deleted]
            [random_range(0..3 + 2 * number.min(1))];
        let time = scenario.stormy / 4 + any_time(scenario.stormy);
        let first = user
            .job(&format!("job{number}"), time, ending, None)
            .await?;
        let mut next = None;
        if first.is_some() && !user.shared.is_calm.get() {
            let (job, time) = (format!("next{number}"), scenario.stormy / 3);
            next = user.job(&job, time, ending, first.as_ref()).await?;
        }
        anyhow::Ok([first, next])
    });
    let jobs = try_join_all(stormy).await?.concat();
    while let Some(cause) = user.shared.unrest() {
        user.shared.wait(NAME, cause);
        sleep(RETRY).await;
    }
    user.shared.wait(NAME, "its last job");
    let again = jobs
        .iter()
        .flatten()
        .map(|(job, subjects)| user.fetch_finished(job, subjects, true));
    tokio::try_join!(
        user.job(
            "last",
            LAST_JOB.0,
            Undisturbed,
            jobs.iter().flatten().next().filter(|_| random())
        ),
        try_join_all(again)
    )?;
    user.shared.done(NAME);
    Ok(())
}

impl User {
    /// Returns the job and its inputs, unless it is deleted. Its first input is that of the job to start `from`.
    async fn job(
        &self,
        job: &str,
        time: Duration,
        ending: Ending,
        from: Option<&Kept>,
    ) -> Result<Option<Kept>> {
        tracing::info!(job, ?time, ?ending, "submitting");
        let (began, shared, client) = (elapsed(), &self.shared, &self.client);
        let runs_out = matches!(
            ending,
            Ending::Deadline | Ending::Optimized | Ending::Undisturbed
        );
        let limit = time * if runs_out { 1 } else { 3 };
        let subject = match ending {
            Ending::Undisturbed => Subject::easy,
            _ => Subject::random,
        };
        let mut subjects = (0..random_range(1..=3))
            .map(|_| subject().map(Rc::new))
            .collect::<Result<Vec<_>>>()?;
        if let Some((_, earlier)) = from {
            subjects.insert(0, earlier[0].clone());
            subjects.truncate(3);
        }
        let batch = self.batch(
            job,
            &subjects,
            (limit, ending),
            from.map(|it| it.0.clone().into()),
        )?;
        if ending == Ending::Optimized {
            let has_begun = self.optimize(job, batch(), &subjects).await?;
            if has_begun {
                self.fetch_finished(job, &subjects, false).await?;
            }
            shared.done(job);
            return Ok(has_begun.then(|| (job.into(), subjects)));
        }
        self.submit(job, batch, subjects.len()).await;

        shared.wait(job, "its search");
        if ending == Ending::Undisturbed {
            let status = remote::wait(client, job, &standing()).await?;
            ensure!(elapsed() < began + time + LAST_JOB.1, "{job} is late");
            ensure!(
                status.two_qubit < status.two_qubit_before,
                "{job} was never improved: {status:?}"
            );
            from.map_or(Ok(()), |it| self.check_carried(&status, &it.0))?;
        } else if random() {
            let left = (began + time).saturating_sub(elapsed());
            timeout(left, self.follow(job, &subjects))
                .await
                .ok()
                .transpose()?;
        } else {
            sleep((began + time).saturating_sub(elapsed())).await;
        }

        shared.history.borrow_mut().job(job).stopping = Some(elapsed());
        if ending != Ending::Deleted {
            if !runs_out {
                shared
                    .insist(job, "stopping", async || remote::stop(client, job).await)
                    .await;
            }
            self.fetch_finished(job, &subjects, false).await?;
        }
        let is_kept = runs_out || ending == Ending::Stopped;
        if !is_kept {
            delete(shared, client, job).await;
        }
        shared.done(job);
        Ok(is_kept.then(|| (job.into(), subjects)))
    }

    fn batch(
        &self,
        job: &str,
        subjects: &[Rc<Subject>],
        (time, ending): (Duration, Ending),
        from: Option<PathBuf>,
    ) -> Result<impl Fn() -> Batch + use<>> {
        let folder = self.disk.join(job);
        std::fs::create_dir(&folder)?;
        for (place, subject) in subjects.iter().enumerate() {
            std::fs::write(folder.join(file_name(place)), subject.text()?)?;
        }
        let recipe = Recipe {
            seed: random(),
            regions: Some(random_range(1..=3)).filter(|_| random()),
            // No client stands in for the owner of a circuit in pieces, so `optimize` may end without its result.
            max_whole: Some(300).filter(|_| {
                ending != Ending::Optimized && from.is_none() && random_range(0..3) == 0
            }),
            ..Recipe::default()
        };
        let terms = JobTerms {
            id: Some(job.into()),
            priority: random_range(0..2),
            ..JobTerms::default()
        };
        Ok(move || Batch {
            inputs: vec![folder.clone()],
            recipe: recipe.clone(),
            time,
            from: from.clone(),
            terms: terms.clone(),
        })
    }

    /// Whatever strikes, it must end on time, and write every circuit unless the job could not begin.
    async fn optimize(&self, job: &str, batch: Batch, subjects: &[Rc<Subject>]) -> Result<bool> {
        let (began, out) = (elapsed(), self.disk.join(format!("{job}-out")));
        let options = Options {
            inputs: batch.inputs,
            out: out.clone(),
            recipe: batch.recipe,
            limit: Limit::Time(batch.time),
            threads: 2,
            from: batch.from,
            rewrites: None,
            force: false,
        };
        self.shared.wait(job, "optimize");
        // A time too short to wait for the cluster's founding is blamed itself.
        let is_early = self.shared.control(|_| ()).is_none();
        let has_not_begun = |error: String| {
            error.contains("cannot reach the cluster")
                || is_early && error.contains("--time ran out as the job began")
        };
        let report = remote::optimize(&self.client, (options, batch.terms), standing()).await;
        self.shared.history.borrow_mut().job(job).stopping = Some(elapsed());
        ensure!(
            self.may_pause || elapsed() < began + batch.time + OVERRUN,
            "optimize of {job} is late"
        );
        let report = match report {
            Err(error) if has_not_begun(format!("{error:#}")) => {
                self.shared.count("runs of optimize that did not begin", 1);
                return Ok(false);
            }
            report => report?,
        };
        self.shared.count("runs of optimize", 1);
        for (place, subject) in subjects.iter().enumerate() {
            let result = report
                .circuits
                .iter()
                .find(|it| it.name == file_name(place));
            let result = result.with_context(|| format!("{job} has {:?}", report.failures))?;
            self.check_result(job, (&out, &result.name), subject, !result.stale)?;
        }
        let stale = report
            .circuits
            .into_iter()
            .filter(|it| it.diffs.chosen == 0 && (it.stale || it.fault.is_some()));
        self.shared.history.borrow_mut().job(job).unsent = stale.map(|it| it.name).collect();
        Ok(true)
    }

    async fn submit(&self, job: &str, batch: impl Fn() -> Batch, circuits: usize) {
        let attempt = async || remote::submit(&self.client, batch(), standing()).await;
        if !self.shared.is_calm.get() {
            let _killed = timeout(any_time(Duration::from_secs(1)), attempt()).await;
        }
        let unsent = self
            .shared
            .insist(job, "submitting", attempt)
            .await
            .failures;
        self.shared
            .count("circuits submitted", (circuits - unsent.len()) as u64);
        self.shared.count("circuits not sent", unsent.len() as u64);
        let mut history = self.shared.history.borrow_mut();
        history.job(job).submitted = Some(elapsed());
        history.job(job).unsent = unsent.into_iter().map(|it| it.name).collect();
    }

    /// Returns only when a promise is broken.
    async fn follow(&self, job: &str, subjects: &[Rc<Subject>]) -> Result<()> {
        loop {
            sleep(any_time(LOOKING_GAP)).await;
            if random_range(0..3) == 0 {
                self.fetch(job, subjects).await?;
            } else if let Ok(status) = remote::job(&self.client, job).await {
                self.check_status(job, &status)?;
            }
        }
    }

    /// The first circuit of a finished job has all the gain that it had in the `earlier` job, unless it was in pieces there.
    fn check_carried(&self, status: &JobStatus, earlier: &str) -> Result<()> {
        let name = file_name(0);
        let mut history = self.shared.history.borrow_mut();
        let is_whole = history
            .job(earlier)
            .decided
            .first()
            .is_none_or(|it| it.split.is_none());
        if let Some(owed) = history.job(earlier).final_count(&name).filter(|_| is_whole) {
            let mut circuits = status.details.iter().flatten();
            ensure!(
                circuits.any(|it| it.name == name && it.two_qubit.is_some_and(|it| it <= owed)),
                "it has not carried {earlier}'s count of {owed}: {status:?}"
            );
            self.shared.count("results carried", 1);
        }
        Ok(())
    }

    fn check_status(&self, job: &str, status: &JobStatus) -> Result<()> {
        let mut circuits = status.details.iter().flatten();
        let mut history = self.shared.history.borrow_mut();
        circuits.try_for_each(|it| {
            history
                .job(job)
                .check_status(it)
                .with_context(|| format!("{job}: {it:?}"))
        })
    }

    /// Waits for a job, and fetches until it has every result that the job is said to have.
    async fn fetch_finished(
        &self,
        job: &str,
        subjects: &[Rc<Subject>],
        is_calm: bool,
    ) -> Result<()> {
        let wait = async || {
            let status = remote::wait(&self.client, job, &standing()).await?;
            self.shared.count(
                "waits that ended in a postponement",
                status.circuits.postponed.min(1).into(),
            );
            ensure!(status.circuits.postponed == 0, "{status:?}");
            Ok(status)
        };
        let status = self.shared.insist(job, "its end", wait).await;
        self.check_status(job, &status)?;
        let finals = status
            .details
            .iter()
            .flatten()
            .filter(|it| it.state == CircuitState::Final)
            .count();
        self.shared
            .count("results that ended stale", status.circuits.stale.into());
        while self.fetch(job, subjects).await? < finals {
            ensure!(
                !is_calm,
                "a sound cluster has not given every final result of {job}: {:?}",
                self.shared.waits.borrow().get(job)
            );
            sleep(4 * RETRY).await;
        }
        self.shared.done(job);
        Ok(())
    }

    /// Checks all that one `fetch` writes, and returns how many of those results are final.
    async fn fetch(&self, job: &str, subjects: &[Rc<Subject>]) -> Result<usize> {
        let out = self.disk.join(format!(
            "out{}",
            self.fetches.replace(self.fetches.get() + 1)
        ));
        let report = match remote::fetch(
            &self.client,
            job,
            &JobFiles::default(),
            (&out, false),
            standing(),
        )
        .await
        {
            Ok(report) => report,
            Err(error) => {
                self.shared.wait(job, format!("fetching: {error:#}"));
                return Ok(0);
            }
        };
        self.shared
            .wait(job, format!("fetching: {:?}", report.failures));
        for (place, subject) in subjects.iter().enumerate() {
            if let Some(result) = report
                .circuits
                .iter()
                .find(|it| it.name == file_name(place))
            {
                (self.check_result(job, (&out, &result.name), subject, !result.stale))
                    .with_context(|| format!("{job}, {}", result.name))?;
            }
        }
        let finals = report.circuits.iter().filter(|it| !it.stale);
        if finals.clone().any(|it| it.incomplete) {
            self.shared.count("fetches of an incomplete result", 1);
            self.shared.history.borrow_mut().job(job).is_incomplete = true;
        }
        Ok(finals.count())
    }

    fn check_result(
        &self,
        job: &str,
        (out, name): (&Path, &str),
        subject: &Subject,
        is_final: bool,
    ) -> Result<()> {
        let text = std::fs::read(out.join(name))?;
        let two_qubit = subject.check_text(&text)?.two_qubit;
        self.shared.count(
            if is_final {
                "results, final"
            } else {
                "results, stale"
            },
            1,
        );
        if is_final {
            let bytes = [text, std::fs::read(out.join(name).with_extension("proof"))?].concat();
            self.shared.count(
                "two-qubit gates removed",
                (subject.cost().two_qubit - two_qubit) as u64,
            );
            (self.shared.history.borrow_mut().job(job)).check_final(name, two_qubit, &bytes)?;
        }
        Ok(())
    }
}

pub(crate) async fn delete(shared: &Shared, client: &Client, job: &str) {
    shared.history.borrow_mut().job(job).is_deleting = true;
    // After a lost answer, the job is unknown.
    let attempt = async || match remote::delete(client, job).await {
        Err(error) if remote::jobs(client).await?.iter().any(|it| it.id == job) => Err(error),
        _ => Ok(()),
    };
    shared.insist(job, "deleting", attempt).await;
    shared.history.borrow_mut().job(job).deleted = Some(elapsed());
    shared.count("jobs deleted", 1);
}
