//! A job with a deadline, on a cluster or in this process.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use parking_lot::Mutex;
use regraft_node::{Client, GroupSpec};
use regraft_store::{Libraries, Wire};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout, timeout_at};

use super::Session;
use super::faults::Inquest;
use super::inputs::InputFile;
use super::outcome::{Finished, Outcome, Subject, failure};
use super::timetable::Timetable;
use super::track::{Track, counters};
use crate::announcement::{Announcement, Entry, Part};
use crate::clock::reading_gap;
use crate::learned;
use crate::protocol::Tally;
use crate::report::{Report, Sample, StopReason};

/// How long a cluster has to show that it is there.
const GREETING: Duration = Duration::from_secs(15);
/// How many circuits are sent at once.
const UPLOADS: usize = 32;
/// How many groups get a copy of the rewrites to start from, to share the load of serving them.
const REWRITE_HOLDERS: usize = 8;
const MAX_PART_CIRCUITS: usize = 256;
/// So many file names of the greatest length fit into one note.
const MAX_NOTE_NAMES: usize = 1024;
const RETRY: Duration = Duration::from_millis(250);
/// What an interrupted job still spends on the latest selection, and any job on its last words.
const LAST_LOOK: Duration = Duration::from_secs(1);
const TIMELINE_SAMPLES: u32 = 400;

struct Job {
    session: Arc<Session>,
    client: Client,
    /// The cache of the replicas, if they are in this process.
    local: Option<Arc<Libraries>>,
    id: String,
    timetable: Timetable,
    /// Every field but `until_ms` and `circuits`.
    part: Part,
    inquest: Inquest,
    /// Why the last note could not be announced, until one is.
    unannounced: Mutex<Option<String>>,
    readers: Semaphore,
    uploads: Semaphore,
    /// Saved circuits, with the end of their search.
    saved: mpsc::UnboundedSender<(Entry, Instant)>,
}

/// Returns the report's job, time and timeline, and what became of each input.
pub(super) async fn run(
    session: &Arc<Session>,
    client: Client,
    local: Option<Arc<Libraries>>,
    inputs: Vec<InputFile>,
    time: Duration,
) -> anyhow::Result<(Report, Vec<Outcome>)> {
    let (standing, clustered) = (&session.standing, client.cluster().is_some());
    let id = format!(
        "{}-{:04x}",
        humantime::format_rfc3339_seconds(std::time::SystemTime::now()),
        rand::random::<u16>()
    )
    .replace([':', 'Z'], "");
    if clustered {
        name_inputs(&client.with_patience(GREETING.min(time)), &id, &inputs)
            .await
            .context("cannot reach the cluster")?;
        standing.job.get_or_init(|| id.clone());
    }
    let (saved, to_announce) = mpsc::unbounded_channel();
    let job = Arc::new(Job {
        session: session.clone(),
        client,
        local,
        id,
        timetable: Timetable::new(
            standing.started(),
            time,
            &inputs,
            session.options.threads,
            clustered,
            session.options.rewrites.is_some(),
        ),
        part: Part {
            submitted_ms: 0,
            until_ms: 0,
            seed: session.options.seed,
            job_circuits: inputs.len() as u32,
            job_gates: inputs.iter().map(|input| input.gates).sum(),
            circuits: Vec::new(),
        },
        inquest: Inquest::default(),
        unannounced: Mutex::default(),
        readers: Semaphore::new(session.options.threads),
        uploads: Semaphore::new(UPLOADS),
        saved,
    });
    let announcer = tokio::spawn(job.clone().announce(to_announce));
    let timekeeper = tokio::spawn(job.clone().keep_time(time));
    let mut timeline = Vec::new();
    let outcomes = tokio::select! {
        outcomes = job.run_all(inputs) => outcomes,
        () = job.record(&mut timeline, time / TIMELINE_SAMPLES) => unreachable!("recording goes on for ever"),
    };
    announcer.abort();
    timekeeper.abort();
    job.close().await;
    let seconds = standing.elapsed().as_secs_f64();
    let (before, _) = standing.two_qubit();
    timeline.push((seconds, standing.removed.load(Relaxed)));
    let timeline = timeline.into_iter().map(|(seconds, removed)| Sample {
        seconds,
        two_qubit: before - removed,
    });
    let job = standing.job().map(str::to_owned);
    Ok((
        Report {
            job,
            seconds: Some(seconds),
            timeline: timeline.collect(),
            ..Report::default()
        },
        outcomes,
    ))
}

/// Saves the names of the inputs, so that `fetch` can tell which never reached the store.
async fn name_inputs(client: &Client, job: &str, inputs: &[InputFile]) -> anyhow::Result<()> {
    for part in inputs.chunks(MAX_NOTE_NAMES) {
        let names = part.iter().map(|input| input.name.clone()).collect();
        let note = Announcement::Inputs(names).to_bytes();
        client.announce(job, note.into()).await?;
    }
    Ok(())
}

impl Job {
    async fn run_all(self: &Arc<Self>, inputs: Vec<InputFile>) -> Vec<Outcome> {
        let mut tasks = Vec::new();
        for (rank, input) in inputs.into_iter().enumerate() {
            let (job, name) = (self.clone(), input.name.clone());
            // Taken here, so that inputs are read in their order: the largest first.
            self.readers
                .acquire()
                .await
                .expect("it is never closed")
                .forget();
            let task = tokio::spawn(async move { job.run_one(input, rank).await });
            tasks.push(async move {
                let outcome = task.await.unwrap_or_else(|panic| Err(panic.into()));
                outcome.map_err(|error| failure(&name, &error))
            });
        }
        let all = join_all(tasks);
        tokio::pin!(all);
        tokio::select! {
            outcomes = &mut all => outcomes,
            () = self.session.standing.interruption() => tokio::join!(all, self.close()).0,
        }
    }

    async fn run_one(self: &Arc<Self>, input: InputFile, rank: usize) -> anyhow::Result<Finished> {
        let job = self.clone();
        let subject = spawn_blocking(move || job.read(&input)).await;
        self.readers.add_permits(1);
        let finished = async { self.see_through(subject??, rank).await }.await;
        self.session.standing.finished.fetch_add(1, Relaxed);
        finished
    }

    fn read(&self, input: &InputFile) -> anyhow::Result<Subject> {
        let (subject, took) = input.read(&self.session)?;
        let gates = subject.follower.ledger().root().gates.len();
        tracing::debug!(name = input.name, gates, ?took, "read");
        self.timetable.note_read(input, gates, took);
        Ok(subject)
    }

    async fn see_through(&self, mut subject: Subject, rank: usize) -> anyhow::Result<Finished> {
        let (standing, timetable) = (&*self.session.standing, &self.timetable);
        let (mut symptom, mut is_searched) = (None, false);
        let submitted = tokio::select! {
            biased;
            () = standing.interruption() => None,
            () = timetable.cutoff() => None,
            submitted = self.submit(&subject, rank, &mut symptom) => Some(submitted?),
        };
        let (mut stopped, mut stale) = (
            StopReason::Deadline,
            submitted.is_none() && standing.job().is_some(),
        );
        if let Some((spec, search_end)) = &submitted {
            self.session.desk.examine(&subject.destination);
            let mut track = Track::new(
                &self.client,
                spec,
                &mut subject,
                standing,
                &self.session.desk,
            );
            if self.local.is_some() {
                track.write_checkpoints();
            }
            let ended = tokio::select! {
                () = track.follow(*search_end, timetable.poll()) => *search_end,
                () = timetable.cutoff() => *search_end,
                () = standing.interruption() => {
                    let (now, cutoff) = (Instant::now(), timetable.moments().cutoff);
                    let _late = timeout_at(cutoff.min(now + LAST_LOOK).into(), track.look()).await;
                    now
                }
            };
            if track.exhausted {
                stopped = StopReason::Exhausted;
            }
            stale = !track.exhausted && !track.is_fresh(ended);
            (symptom, is_searched) = (track.symptom.take(), track.is_searched);
            track.finish();
        }
        if stopped == StopReason::Deadline && standing.interrupted.load(Relaxed) {
            stopped = StopReason::Interrupted;
        }
        let spec = submitted.map(|(spec, _)| spec);
        let (mut finished, tallies) = self.write(subject, spec.as_ref(), stopped, stale).await?;
        let report = &mut finished.report;
        is_searched |= tallies.iter().any(|tally| tally.experience.is_some());
        is_searched &= tallies.iter().all(|tally| tally.fault.is_none());
        is_searched |= report.diffs.chosen > 0;
        report.fault = match stopped {
            StopReason::Interrupted => standing.fault.get().cloned(),
            StopReason::Deadline if !is_searched => {
                let symptom = symptom.or_else(|| self.unannounced.lock().clone());
                let (inquest, circuit) = (&self.inquest, (spec.as_ref(), &tallies[..]));
                (inquest.cause(&self.client, self.spare_time(), circuit, symptom)).await
            }
            _ => None,
        };
        if report.fault.is_some() {
            report.stopped = StopReason::Fault;
        }
        Ok(finished)
    }

    async fn write(
        &self,
        mut subject: Subject,
        spec: Option<&GroupSpec>,
        stopped: StopReason,
        stale: bool,
    ) -> anyhow::Result<(Finished, Vec<Tally>)> {
        let writing = async {
            let desk = &self.session.desk;
            let core = desk.core().await;
            let (pair, subject) = spawn_blocking(move || (subject.stage(), subject)).await?;
            let _disk = desk.disk().await;
            drop(core);
            spawn_blocking(move || anyhow::Ok((subject.publish(pair?, stopped, stale)?, subject)))
                .await
        };
        let counting = async {
            match &spec {
                Some(spec) => counters(&self.client, spec, self.spare_time()).await,
                None => Default::default(),
            }
        };
        let (written, (stats, tallies)) = tokio::join!(writing, counting);
        let (mut finished, subject) = written??;
        finished.count(&subject.follower, stats, tallies.clone());
        spawn_blocking(move || drop(subject));
        Ok((finished, tallies))
    }

    /// How long something that the results do not need may take.
    fn spare_time(&self) -> Duration {
        let left = self
            .timetable
            .moments()
            .last_word
            .saturating_duration_since(Instant::now());
        left.min(3 * LAST_LOOK)
    }

    /// Saves the circuit in a group of its own, trying again for as long as that may help.
    /// `symptom` is left with the last error.
    async fn submit(
        &self,
        subject: &Subject,
        rank: usize,
        symptom: &mut Option<String>,
    ) -> anyhow::Result<(GroupSpec, Instant)> {
        let has_rewrites = rank < REWRITE_HOLDERS && !self.session.rewrites.is_empty();
        let spec = loop {
            let permit = self.uploads.acquire().await?;
            let (group, batches) = tokio::task::block_in_place(|| subject.pack(rand::random()));
            if let Some(local) = &self.local {
                local.lend(subject.follower.ledger().root(), &batches);
            }
            let saved = async {
                let spec = self.client.found(&self.id, &subject.name, group).await?;
                self.client.save_input(&spec, batches).await?;
                for note in learned::to_notes(if has_rewrites {
                    &self.session.rewrites
                } else {
                    &[]
                }) {
                    self.client.save_note(&spec, note).await?;
                }
                Ok::<_, regraft_node::Error>(spec)
            };
            match saved.await {
                Ok(spec) => break spec,
                Err(cause) if cause.is_permanent() => {
                    return Err(cause).context("the cluster refused the circuit");
                }
                Err(cause) => {
                    tracing::warn!(%cause, "cannot save {} yet", subject.name);
                    *symptom = Some(format!("it could not be saved: {cause}"));
                }
            }
            drop(permit);
            sleep(RETRY).await;
        };
        let search_end = self.timetable.moments().search_end(Instant::now());
        let cost = subject.follower.cost();
        let entry = Entry {
            name: subject.name.clone(),
            spec: spec.clone(),
            cost,
            has_rewrites,
        };
        self.saved.send((entry, search_end))?;
        Ok((spec, search_end))
    }

    /// Tells the nodes of saved circuits, as many in one note as are waiting.
    async fn announce(self: Arc<Self>, mut saved: mpsc::UnboundedReceiver<(Entry, Instant)>) {
        let mut waiting = Vec::new();
        while saved.recv_many(&mut waiting, MAX_PART_CIRCUITS).await > 0 {
            let (circuits, ends): (Vec<Entry>, Vec<Instant>) = waiting.drain(..).unzip();
            let (started, end) = (self.session.standing.started(), ends.into_iter().min());
            let until_ms = (end.unwrap_or(started) - started).as_millis() as u64;
            let note = Announcement::Open(Part {
                until_ms,
                circuits,
                ..self.part.clone()
            })
            .to_bytes();
            while let Err(cause) = self.client.announce(&self.id, note.clone().into()).await {
                tracing::warn!(%cause, "cannot announce the job yet");
                *self.unannounced.lock() = Some(format!("it could not be announced: {cause}"));
                sleep(RETRY).await;
            }
            *self.unannounced.lock() = None;
        }
    }

    /// Tells the nodes the [job's time](crate::clock), again and again.
    async fn keep_time(self: Arc<Self>, time: Duration) {
        loop {
            let note = Announcement::Elapsed(self.session.standing.elapsed().as_millis() as u64);
            let _next_may_do = self.client.announce(&self.id, note.to_bytes().into()).await;
            sleep(reading_gap(time.as_millis() as u64)).await;
        }
    }

    /// Stops the workers, if it can be done quickly. Otherwise they stop at the end of the search.
    async fn close(&self) {
        let closing = self
            .client
            .announce(&self.id, Announcement::Closed.to_bytes().into());
        if !matches!(timeout(self.spare_time(), closing).await, Ok(Ok(()))) {
            tracing::debug!("the job could not be closed");
        }
    }

    /// Notes the seconds and the two-qubit gates removed, whenever those have changed.
    async fn record(&self, timeline: &mut Vec<(f64, i64)>, longest_gap: Duration) {
        let standing = &self.session.standing;
        timeline.push((0.0, 0));
        loop {
            sleep(
                (standing.elapsed() / 20)
                    .min(longest_gap)
                    .max(Duration::from_millis(20)),
            )
            .await;
            let removed = standing.removed.load(Relaxed);
            if timeline.last().is_some_and(|&(_, last)| last != removed) {
                timeline.push((standing.elapsed().as_secs_f64(), removed));
            }
        }
    }
}
