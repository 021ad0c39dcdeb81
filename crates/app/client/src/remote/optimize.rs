//! Submits a job, and has its checked results on disk by its time.

mod arrival;
mod blame;
mod unfinished;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::bail;
use futures_util::future::join_all;
use regraft_control::Refusal;
use regraft_controller::Error;
use regraft_job::learned::Learned;
use regraft_node::Client;
use regraft_owner::Limit;
use regraft_report::{Report, StopReason};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{block_in_place, spawn_blocking};
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::collector::Collector;
use super::control::explained;
use super::follow::Following;
use super::inquest::Inquest;
use super::submit::{Batch, JobTerms, Upload};
use crate::deadline::{Deadline, Task};
use crate::destination::Verdict;
use crate::inputs;
use crate::options::Options;
use crate::outcome::failure;
use crate::planner::Terms;
use crate::resources::Resources;
use crate::sources::{Marks, Sources, is_folder};
use crate::standing::Standing;

/// How long a cluster has to show that it is there, and the share of a short job's time that it may have.
const GREETING: Duration = Duration::from_secs(15);
const GREETING_SHARE: f64 = 0.9;
const LEAST_GREETING: Duration = Duration::from_millis(900);
const RETRY: Duration = Duration::from_millis(250);
/// Rewrites to start from are checked until this part of the time has passed.
const REWRITE_CHECKS_PER_TIME: u32 = 3;

/// Does [`optimize`](crate::optimize) on the cluster of `client`.
///
/// A circuit whose result does not come in time gets a stale one, which at worst is its input.
pub async fn optimize(
    client: &Client,
    (options, terms): (Options, JobTerms),
    standing: Arc<Standing>,
) -> anyhow::Result<Report> {
    let Limit::Time(time) = options.limit else {
        bail!("a budget of tries needs a run on one machine");
    };
    let deadline = Arc::new(Deadline::new(standing.clone(), Some(time)));
    let within = deadline.clone();
    let open = move || {
        let (out, rules) = (&options.out, &options.recipe.rules);
        let mut inputs = inputs::list(&options.inputs, out)?;
        inputs::keep_pipes(&mut inputs, out);
        let marks = Marks::begin(out, options.from.as_deref().filter(|it| is_folder(it)));
        let learned = (options.rewrites.as_deref()).map(|path| Learned::load(path, rules));
        let learned = learned.transpose()?.map(|it| (it.encoded(), it));
        let resources = Resources::within(
            within,
            out,
            inputs.len(),
            options.threads,
            false,
            options.force,
        )?;
        let resources = Arc::new(resources);
        let mut sources = Sources::open(&options, &inputs, marks, resources.clone());
        // A stand-in need not: a cheaper result of the same input stays.
        sources.resumes = false;
        Ok((
            options,
            inputs,
            learned.unzip(),
            resources,
            Arc::new(sources),
        ))
    };
    let (options, inputs, (rewrites, learned), resources, sources) =
        deadline.run(Task::SmallWait, "the job began", open).await?;
    let time = time
        - learned
            .as_ref()
            .map_or(Duration::ZERO, Learned::saving_time)
            .min(time / 4);

    let mut collector = Collector::new(client, resources.clone(), inputs.len(), options.threads);
    collector.earnings = learned.as_ref().map(|_| Default::default());
    collector.sources = Some(sources.clone());
    let collector = Arc::new(collector);
    for library in inputs::attached_libraries(&inputs, &options.recipe) {
        collector.know(&library).await;
    }
    let plan = Terms {
        sync_s: resources.disk.sync_time().as_secs_f64(),
        ..Terms::new(time.as_secs_f64(), inputs.len(), collector.meter.cores)
    };
    let is_from_out = options
        .from
        .as_ref()
        .is_some_and(|it| it.canonicalize().ok() == options.out.canonicalize().ok());
    let batch = Batch {
        inputs: options.inputs,
        recipe: options.recipe,
        time: Duration::from_secs_f64(plan.planned_end_s()),
        from: options.from,
        terms,
    };
    let left = time
        .mul_f64(GREETING_SHARE)
        .saturating_sub(standing.elapsed());
    let hasty = client.with_patience(left.clamp(LEAST_GREETING, GREETING));
    let begin = Upload::begin(&hasty, batch, inputs, &standing);
    let mut upload = deadline
        .within(Task::SmallWait, "the job began", begin)
        .await
        // It has waited for nothing but the cluster.
        .map_err(|it| match deadline.cause(Task::SmallWait) {
            Some(_) if !standing.interrupted.load(Relaxed) => explained(Error::NoLeader, ""),
            _ => it,
        })
        .map_err(|it| blame::for_greeting(client, it, (left, time)))?;
    standing.expect(upload.inputs.len());
    let submitted_s = standing.elapsed().as_secs_f64();
    standing.job.get_or_init(|| upload.id.clone());
    (upload.client, upload.rewrites) = (client.clone(), rewrites);
    upload.earlier.sources = Some(sources.clone());
    upload.earlier.resumes = (!options.force && !is_from_out).then_some(options.out);

    let checking = learned.map(|it| check_rewrites(it, &upload, (&collector, &standing), time));
    let run = Run {
        following: Following::new(&upload, &collector, &standing, time),
        verdicts: upload.inputs.iter().map(|_| OnceLock::new()).collect(),
        troubles: upload.inputs.iter().map(|_| Mutex::default()).collect(),
        inquest: Inquest::default(),
        middle: OnceLock::new(),
        submitted_s,
        upload: &upload,
        collector: &collector,
        standing: &standing,
    };
    let each = upload.order().into_iter().map(async |place| {
        let part = Box::pin(run.circuit(place)).await;
        standing.finished.fetch_add(1, Relaxed);
        run.following.schedule.lock().note_written(place);
        let part = part.inspect_err(|_| resources.note_failed(&upload.inputs[place]));
        let name = &upload.inputs[place].name;
        let part = part.map_err(|error| failure(name, &error));
        let entry = part.as_ref().map(|it| (&it.circuit, &it.workers[..]));
        standing.record(name, &collector.libraries, entry);
        let mut part = part?;
        run.blame_lasting_fault(place, &mut part);
        run.blame_late_owner(place, &mut part);
        part.timeline
            .iter_mut()
            .for_each(|it| it.seconds += submitted_s);
        Ok(part)
    });
    let mut outcomes = tokio::select! {
        outcomes = join_all(each) => outcomes,
        _ = async { tokio::join!(run.following.run(), run.look_ahead(), run.watch_nodes()) } => unreachable!("following goes on for ever"),
    };
    run.blame_standstill(&mut outcomes);
    let concluded = async {
        let report = collector
            .report(&upload.id, outcomes, Some(standing.elapsed().as_secs_f64()))
            .await?;
        if let Some((checking, earnings)) = checking.zip(collector.earnings.as_ref()) {
            let (learned, has_time) = (checking.await?, || deadline.cause(Task::Wait).is_none());
            learned.save(std::mem::take(&mut earnings.lock()), has_time)?;
        }
        Ok(report)
    };
    let report = concluded.await;
    block_in_place(|| sources.close());
    resources.out.sweep();
    report
}

/// Owners check what they use. This finds the rewrites that must not stay in the file, for the job's usual library.
/// Only owners know which others it has, and decoding all of them would take more memory than the rest of the client.
fn check_rewrites(
    mut learned: Learned,
    upload: &Upload,
    (collector, standing): (&Arc<Collector>, &Arc<Standing>),
    time: Duration,
) -> regraft_runtime::task::JoinHandle<Learned> {
    let (collector, standing) = (collector.clone(), standing.clone());
    let rules = upload.batch.recipe.rules.clone();
    spawn_blocking(move || {
        let goes_on = || {
            standing.elapsed() < time / REWRITE_CHECKS_PER_TIME
                && !standing.interrupted.load(Relaxed)
        };
        let library = rules.for_circuit(&Default::default());
        learned.check(&collector.libraries.get(&library).checker, goes_on);
        learned
    })
}

struct Run<'a> {
    upload: &'a Upload,
    collector: &'a Arc<Collector>,
    standing: &'a Standing,
    following: Following<'a>,
    /// On the pairs that results will replace.
    verdicts: Vec<OnceLock<Verdict>>,
    /// The last error that the cluster has given for each circuit.
    troubles: Vec<Mutex<Option<anyhow::Error>>>,
    inquest: Inquest,
    /// When that began.
    middle: OnceLock<Instant>,
    /// When control accepted the job, in seconds of the command.
    submitted_s: f64,
}

impl Run<'_> {
    async fn look_ahead(&self) {
        for (input, verdict) in self.upload.inputs.iter().zip(&self.verdicts) {
            if let Some(found) = self
                .collector
                .look_ahead(input, &self.upload.batch.recipe)
                .await
            {
                verdict.get_or_init(|| found);
            }
        }
    }

    fn note_trouble(&self, place: usize, trouble: Option<anyhow::Error>) {
        *self.troubles[place].lock() = trouble;
    }

    /// Tries for as long as that may help.
    async fn send(&self, place: usize) -> anyhow::Result<()> {
        let is_too_late = |error: &anyhow::Error| {
            matches!(
                error.downcast_ref(),
                Some(Error::Refused(Refusal::Finished | Refusal::NoSuchJob))
            ) || error.downcast_ref() == Some(&regraft_node::Error::Deleted)
        };
        let mut attempt = self.upload.first_attempt();
        for failures in 0.. {
            match self.upload.send(place, &mut attempt).await {
                Err(error) if self.upload.may_retry(place, &error) => {
                    tracing::warn!(
                        "{}: {error:#}; trying again",
                        self.upload.inputs[place].name
                    );
                    self.note_trouble(place, Some(error));
                    self.upload.try_again(&mut attempt).await;
                }
                Err(error) if !is_too_late(&error) => return Err(error),
                _ => break,
            }
            sleep(RETRY * (1 << failures.min(5))).await;
        }
        self.note_trouble(place, None);
        Ok(())
    }

    fn stop_reason(&self) -> StopReason {
        match self.standing.interrupted.load(Relaxed) {
            true => StopReason::Interrupted,
            false => StopReason::Deadline,
        }
    }
}
