//! A job with a deadline, on a cluster or in this process.

mod checkpointing;
mod chores;
mod recording;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use regraft_circuit::Cost;
use regraft_job::announcement::{Announcement, Entry, Part};
use regraft_job::protocol::Tally;
use regraft_job::{Demand, Plan};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::blocking::{in_background, work_on};
use regraft_owner::regions::{Base, Ender, Freshness, JobFeed, Shortage, Site, note_costs};
use regraft_report::{Report, Sample, StopReason};
use regraft_store::{GroupId, Libraries, Wire};
use tokio::sync::{OnceCell, Semaphore, SetOnce, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::checkpointing::keep_writing;
use crate::counters::last_counts;
use crate::deadline::Task;
use crate::early_finish::{EarlyFinish, STAYING, Ticket};
use crate::faults::{Inquest, excuse_lost_first_passes, lost_gain, overload, stuck_group};
use crate::inputs::InputFile;
use crate::outcome::{Finished, Outcome, failure};
use crate::readers::Readers;
use crate::reported::Reported;
use crate::round_follower::{Ending, KnownRoots, LAST_LOOK, RoundFollower};
use crate::session::Session;
use crate::start::{Start, StartLine};
use crate::subject::Subject;
use crate::submit::{Submission, count_workers, unsaved};
use crate::timetable::{Spelling, Timetable, Writing};
use crate::track::Following;

/// How long a cluster has to show that it is there.
const GREETING: Duration = Duration::from_secs(15);
/// The share of a short job's time that it may have, which leaves enough to say that it did not.
const GREETING_SHARE: f64 = 0.9;
/// A sound cluster may take so long.
const LEAST_GREETING: Duration = Duration::from_secs(1);
const NO_TIME_TO_BEGIN: &str =
    "--time ran out as the job began; give more, or use a machine that is less busy";
/// How long it has for each answer that shows how far away it is.
const SOUNDING: Duration = Duration::from_secs(2);
/// How many circuits are sent at once.
const UPLOADS: usize = 32;
/// How many groups get a copy of the rewrites to start from, to share the load of serving them.
const REWRITE_HOLDERS: usize = 8;
/// A job of so many gates may have groups on most nodes.
const LARGE_JOB_GATES: u64 = 500_000;
/// So many file names of the greatest length fit into one note.
const MAX_NOTE_NAMES: usize = 1024;
/// Each note makes every node go over all open circuits, so a huge batch has few.
const NOTE_GAP_PER_CIRCUIT: Duration = Duration::from_micros(20);
/// Results wait for the notes that end their circuits.
const MAX_END_GAP: Duration = Duration::from_millis(50);
const TIMELINE_SAMPLES: u32 = 400;

struct Job {
    session: Arc<Session>,
    client: Client,
    /// The cache of the replicas, if they are in this process.
    local: Option<Arc<Libraries>>,
    id: String,
    timetable: Timetable,
    closing: EarlyFinish,
    feed: Arc<JobFeed>,
    ender: Ender,
    reported: Reported,
    /// Every field but `until_ms` and `circuits`.
    part: Part,
    /// Set once the catalogue knows the job.
    is_open: SetOnce<()>,
    inquest: Inquest,
    /// How many search threads there are.
    workers: OnceCell<usize>,
    /// Why the last note could not be announced, until one is.
    unannounced: Mutex<Option<String>>,
    /// The own group and the saved cost of each circuit that has gained, and has no final result.
    reached: Mutex<Vec<(GroupId, Cost)>>,
    /// Likewise the written cost of each whose carried gain the nodes have not taken.
    unsaved: Mutex<Vec<(GroupId, Cost)>>,
    records: mpsc::UnboundedSender<recording::Unsaved>,
    readers: Readers,
    uploads: Semaphore,
    /// Saved circuits, with the end of their search.
    saved: mpsc::UnboundedSender<(Entry, Instant)>,
}

/// The second, so that jobs sort by age, and so many random bits that no two jobs share an ID.
fn job_id(now: SystemTime) -> String {
    let (second, random) = (
        humantime::format_rfc3339_seconds(now),
        rand::random::<[u8; 12]>(),
    );
    let random = String::from_iter(random.map(|byte| format!("{byte:02x}")));
    format!("{second}-{random}").replace([':', 'Z'], "")
}

/// Returns the report's job, time and timeline, and what became of each input.
pub(crate) async fn run(
    session: &Arc<Session>,
    client: Client,
    local: Option<Arc<Libraries>>,
    inputs: Vec<InputFile>,
    time: Duration,
) -> anyhow::Result<(Report, Vec<Outcome>)> {
    let (standing, clustered) = (&session.standing, client.cluster().is_some());
    let id = job_id(SystemTime::now());
    let names = Vec::from_iter(inputs.iter().map(|input| input.name.clone()));
    let (saved, to_announce) = mpsc::unbounded_channel();
    let (records, to_record) = mpsc::unbounded_channel();
    // A coordinator would not hear of an early end.
    let staying = match session.options.regions {
        Some(2..) => inputs.len(),
        _ => inputs.len().min(STAYING),
    };
    let counted = standing.clone();
    let gap = move || MAX_END_GAP.min(NOTE_GAP_PER_CIRCUIT * counted.circuits().1 as u32);
    let feed = JobFeed::new(&client, &id);
    let (ender, ending) = Ender::new(client.clone(), (id.clone(), feed.clone()), gap);
    let job = Arc::new(Job {
        reported: Reported::of_own(&client, &id),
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
        )
        .with_results(
            staying,
            &session.resources.disk,
            session.resources.syncs_at_once,
        ),
        feed,
        ender,
        closing: EarlyFinish::new(inputs.len(), staying),
        part: Part {
            submitted_ms: 0,
            until_ms: 0,
            seed: session.options.seed,
            job_circuits: inputs.len() as u32,
            job_gates: inputs.iter().map(|input| input.gates).sum(),
            circuits: Vec::new(),
        },
        is_open: SetOnce::new(),
        inquest: Inquest::default(),
        workers: OnceCell::new(),
        unannounced: Mutex::default(),
        reached: Mutex::default(),
        unsaved: Mutex::default(),
        records,
        readers: Readers::new(session.options.threads),
        uploads: Semaphore::new(UPLOADS),
        saved,
    });
    let mut chores = JoinSet::new();
    chores.spawn(job.clone().announce(to_announce));
    chores.spawn(job.clone().keep_in_touch(time));
    chores.spawn(ending);
    chores.spawn(job.clone().save_records(to_record));
    chores.spawn(job.clone().look_around());
    chores.spawn(job.clone().prepare_inquest(time));
    chores.spawn(job.clone().end_some_early());
    chores.spawn(job.clone().watch_memory());
    let mut timeline = Vec::new();
    let mut outcomes = tokio::select! {
        outcomes = job.run_all(inputs) => outcomes,
        Err(cause) = job.open(&names, time) => return Err(cause),
        () = job.record(&mut timeline, time / TIMELINE_SAMPLES) => unreachable!("recording goes on for ever"),
    };
    drop(chores);
    let reports = outcomes.iter_mut().flatten().map(|it| &mut it.report);
    excuse_lost_first_passes(reports.collect());
    job.blame_refused_threads(&mut outcomes);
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

impl Job {
    /// Saves the `names` of the inputs, so that `fetch` can tell which never reached the store. They
    /// are being read meanwhile.
    async fn open(&self, names: &[String], time: Duration) -> anyhow::Result<()> {
        let standing = &self.session.standing;
        let greet = async {
            self.greet(time, async |it| it.begin_job(&self.id).await)
                .await?;
            for part in names.chunks(MAX_NOTE_NAMES) {
                let note = Announcement::Inputs(part.into()).to_bytes().into();
                self.greet(time, async |it| it.announce(&self.id, note).await)
                    .await?;
            }
            standing.job.get_or_init(|| self.id.clone());
            anyhow::Ok(())
        };
        if self.client.cluster().is_some() {
            standing.list(&self.id)?;
            // The end of the search depends on it, so no circuit is sent before it is known.
            let sound = async {
                let patient = self.client.with_patience(SOUNDING.min(time / 4));
                if let Ok(took) = patient.round_trip().await {
                    self.timetable.note_round_trip(took);
                }
                Ok(())
            };
            tokio::select! {
                greeted = async { tokio::try_join!(greet, sound) } => greeted.map(drop)?,
                () = standing.interruption() => {}
            }
        }
        Ok(self.is_open.set(())?)
    }

    /// Takes one `step` towards opening a job of this `time`. Silence is the cluster's fault only if it had the
    /// time to answer.
    async fn greet(
        &self,
        time: Duration,
        step: impl AsyncFnOnce(Client) -> Result<(), Error>,
    ) -> anyhow::Result<()> {
        let left = (time.mul_f64(GREETING_SHARE)).saturating_sub(self.session.standing.elapsed());
        ensure!(!left.is_zero(), NO_TIME_TO_BEGIN);
        let outcome = step(self.client.with_patience(GREETING.min(left))).await;
        let is_hasty = left < LEAST_GREETING && outcome == Err(Error::TimedOut);
        outcome.context(match is_hasty || left < time / 4 {
            true => NO_TIME_TO_BEGIN,
            false => "cannot reach the cluster",
        })
    }

    /// Does what a large job will need of the network while its first input is being read.
    async fn look_around(self: Arc<Self>) {
        if self.part.job_gates >= LARGE_JOB_GATES {
            tokio::join!(self.workers(), self.client.connect_to_stores());
        }
    }

    async fn workers(&self) -> usize {
        let threads = self.session.options.threads;
        let count = async || count_workers(&self.client).await.unwrap_or(threads);
        *self.workers.get_or_init(count).await
    }

    async fn run_all(self: &Arc<Self>, inputs: Vec<InputFile>) -> Vec<Outcome> {
        let mut tasks = Vec::new();
        for (rank, input) in inputs.into_iter().enumerate() {
            let (job, name) = (self.clone(), input.name.clone());
            // Taken here, so that inputs are read in their order: the largest first.
            self.readers.take_turn().await;
            let stall = self.head_start(&input);
            let (reading, is_read) = oneshot::channel();
            let task = tokio::spawn(async move {
                let finished = job.run_one(input.clone(), rank, reading).await;
                job.session.note_outcome(&input.name, finished)
            });
            tasks.push(async move { task.await.map_err(|panic| failure(&name, &panic.into()))? });
            if let Some(stall) = stall {
                tokio::select! {
                    _ = is_read => {}
                    () = stall => {}
                }
            }
        }
        let all = join_all(tasks);
        tokio::pin!(all);
        tokio::select! {
            outcomes = &mut all => outcomes,
            () = self.session.standing.interruption() => tokio::join!(all, self.close()).0,
        }
    }

    fn head_start(&self, input: &InputFile) -> Option<impl Future<Output = ()> + use<>> {
        self.session.intake.as_ref()?.head_start(input)
    }

    /// An `input` that the others wait for gets only half of the time that is left.
    async fn read(&self, input: InputFile) -> anyhow::Result<(Subject, Duration)> {
        let left = (self.timetable.moments().cutoff).saturating_duration_since(Instant::now());
        let head_start = self.head_start(&input);
        let read = self.session.read(input, &self.readers, usize::MAX);
        (timeout(head_start.map_or(Duration::MAX, |_| left / 2), read)
            .await
            .ok())
        .context(
            "its share of --time ran out before it was read; give it more, or a run of its own",
        )?
    }

    /// It drops `reading` once the text of `input` is freed.
    async fn run_one(
        self: &Arc<Self>,
        input: InputFile,
        rank: usize,
        reading: oneshot::Sender<()>,
    ) -> anyhow::Result<Finished> {
        let guessed = input.gates;
        let read = self.read(input).await;
        self.readers.end_turn();
        drop(reading);
        let finished = async {
            let (subject, took) = read?;
            let gates = subject.size();
            tracing::debug!(name = subject.name, gates, ?took, "read");
            let carrying = async {
                let began = self
                    .session
                    .sources
                    .may_serve(&subject.destination)
                    .then(Instant::now)?;
                let start = self.session.carry_to(subject.destination.clone()).await;
                self.timetable.note_carrying(began.elapsed());
                start
            };
            let sizing = async {
                self.is_open.wait().await;
                let demand = self.demand(gates, guessed).await;
                let (is_cut, spelling) = (demand.pays(), Spelling::of(subject.original()));
                (self.timetable).note_read(guessed, gates, took, Writing { is_cut, spelling });
                demand
            };
            let (start, demand) = tokio::join!(carrying, sizing);
            self.session.standing.note_advance();
            self.see_through((subject, start), (rank, demand)).await
        };
        let finished = finished.await;
        self.is_open.wait().await;
        self.session.standing.finished.fetch_add(1, Relaxed);
        self.closing.finish(rank);
        finished
    }

    async fn see_through(
        &self,
        (subject, start): (Subject, Option<Start>),
        input: (usize, Demand),
    ) -> anyhow::Result<Finished> {
        let (standing, subject) = (&*self.session.standing, Arc::new(subject));
        let (ticket, mut symptom) = (self.closing.ticket(input.0), None);
        let shortage = Shortage::default();
        let resources = &self.session.resources;
        let start = start.filter(|_| Instant::now() < self.timetable.moments().cutoff);
        let begin =
            |it| StartLine::begin(it, subject.clone(), resources.clone(), self.local.is_none());
        let mut own_start = start.as_ref().map(begin);
        let submitted = tokio::select! {
            biased;
            () = standing.interruption() => None,
            () = self.timetable.cutoff() => None,
            _ = ticket.dismissal.wait() => None,
            submitted = self.submit((&subject, start), input, &mut symptom, &shortage) => match submitted {
                Err(cause) if cause.downcast_ref() == Some(&Error::Deleted) => {
                    standing.halt(Error::Deleted.to_string());
                    None
                }
                submitted => Some(submitted?),
            },
        };
        let home = subject.whole().spec.get().cloned();
        // A whole circuit goes on from the client's copy, which saves fetching it back.
        if let (Some(own), Some(home)) = (&mut own_start, &home)
            && subject
                .carried
                .get()
                .is_some_and(|it| it.0 == Some(home.id))
        {
            self.finish_check(own, ticket).await;
            own.line.regions[0].spec.get_or_init(|| home.clone());
            subject.adopt(own.line.clone());
        }
        let Ending {
            exhausted,
            mut freshness,
            mut is_searched,
            symptom,
            mut groups,
        } = match submitted {
            Some(round_follower) => {
                let mut checkpoints = JoinSet::new();
                resources.examine(&subject.destination);
                let prepared = subject.clone();
                in_background(subject.size(), move || prepared.prepare());
                if self.local.is_some() {
                    checkpoints.spawn(keep_writing(
                        subject.clone(),
                        resources.clone(),
                        round_follower.search_end,
                    ));
                }
                let ending = round_follower.run().await;
                checkpoints.shutdown().await;
                ending
            }
            None => {
                // A first round may be on its way to the catalogue, and then leaves a symptom.
                let is_dropped = ticket.dismissal.initialized() && !input.1.pays()
                    || standing.interrupted.load(Relaxed) && symptom.is_none();
                Ending {
                    freshness: match standing.job().is_none() || is_dropped {
                        true => Freshness::UNSHARED,
                        false => Freshness::default(),
                    },
                    symptom: symptom.or_else(|| shortage.lock().as_ref().map(unsaved)),
                    ..Ending::default()
                }
            }
        };
        let (is_unsettled, saved_cost) = (freshness.is_stale(), subject.cost());
        if let Some(own) = &mut own_start {
            if own.cost < subject.cost() {
                self.finish_check(own, ticket).await;
            }
            own.stop().await;
            if own.line.cost() < subject.cost() {
                subject.offer(own.line.clone());
                (subject.carried).get_or_init(|| (None, (subject.input_cost - own.cost).two_qubit));
                if let (Some(_), Some(home)) = (standing.job(), &home) {
                    // No reader of the store would get this result.
                    self.unsaved.lock().push((home.id, subject.cost()));
                    freshness = Freshness::default();
                }
            }
            standing.removed.fetch_add(subject.newly_removed(), Relaxed);
        }
        let mut stopped = match exhausted {
            true => StopReason::Exhausted,
            false => StopReason::Deadline,
        };
        if stopped == StopReason::Deadline && standing.interrupted.load(Relaxed) {
            stopped = StopReason::Interrupted;
        }
        let line = subject.line();
        let last_groups =
            Vec::from_iter(line.regions.iter().filter_map(|it| it.spec.get().cloned()));
        groups.extend(last_groups.iter().cloned());
        let groups = Vec::from_iter(groups);
        let stuck = stuck_group(&line).filter(|_| freshness.is_stale());
        drop(line);
        let home = home.map(|spec| spec.id);
        let gained = Some(subject.cost()).filter(|&cost| cost < subject.input_cost);
        let reached = home.zip(Some(saved_cost).filter(|&cost| cost < subject.input_cost));
        let is_final = self.local.is_none() && !freshness.is_stale();
        let receipt = (home.filter(|_| is_final)).map(|home| self.begin_record(&subject, home));
        self.reached.lock().extend(reached.filter(|_| !is_final));
        // What was carried shows no search.
        let has_found_gain = subject.cost() < own_start.map_or(subject.input_cost, |it| it.cost);
        let written = self.write(subject, ticket, stopped, freshness).await;
        let symptom = symptom.or_else(|| self.unannounced.lock().clone());
        let (mut finished, tallies) = match written {
            Err(error) if stopped == StopReason::Deadline && !is_searched && !has_found_gain => {
                return Err(match self.fault_of(&groups, &[], symptom).await {
                    Some(fault) => anyhow::anyhow!("{error:#}; its fault: {fault}"),
                    None => error,
                });
            }
            written => written?,
        };
        if let Some(receipt) = receipt
            && !self.is_recorded(receipt).await
        {
            finished.report.stale = true;
            self.reached.lock().extend(reached);
        }
        let lost_gain = lost_gain(&finished).filter(|_| gained.is_none());
        let report = &mut finished.report;
        self.reported.hold_against(report);
        // Whatever was searched, nothing shows that there was nothing to gain.
        let is_fruitless = self.local.is_none() && is_unsettled && !has_found_gain;
        is_searched |= tallies.iter().any(|tally| tally.experience.is_some());
        is_searched &= tallies.iter().all(|tally| tally.fault.is_none());
        is_searched |= has_found_gain;
        let lasting = || {
            let is_idle = !ticket.has_gained.load(Relaxed);
            let lack = || {
                self.inquest
                    .lasting_lack_of_workers(&self.client, &last_groups)
                    .filter(|_| is_idle)
            };
            (self
                .inquest
                .lasting_loss(&last_groups)
                .filter(|_| freshness.is_stale()))
            .or_else(lack)
        };
        report.fault = match stopped {
            StopReason::Interrupted => standing.fault.get().cloned(),
            StopReason::Deadline if !is_searched || is_fruitless => {
                let cause = self.fault_of(&groups, &tallies, symptom);
                let is_sent = !groups.is_empty();
                let had_time = self.client.cluster().is_some()
                    && (self.timetable.is_ample()
                        || self.timetable.is_standstill(standing.last_advance()));
                let unexplained = || match is_searched {
                    true => lost_gain,
                    false => Some(overload(is_sent, shortage.lock().as_ref())),
                };
                (cause.await.or(stuck).or_else(lasting))
                    .or_else(|| unexplained().filter(|_| had_time))
            }
            StopReason::Deadline => stuck.or_else(lasting),
            _ => None,
        };
        if report.fault.is_some() {
            report.stopped = StopReason::Fault;
        }
        Ok(finished)
    }

    /// See [`Inquest::cause`].
    async fn fault_of(
        &self,
        groups: &[GroupSpec],
        tallies: &[Tally],
        symptom: Option<String>,
    ) -> Option<String> {
        let (inquest, patience) = (&self.inquest, self.spare_time());
        (inquest.cause(&self.client, patience, (groups, tallies), symptom)).await
    }

    /// Lets the check of what is carried go on, for as long as there is time.
    async fn finish_check(&self, start: &mut StartLine, ticket: &Ticket) {
        tokio::select! {
            biased;
            () = start.checked() => {}
            () = self.timetable.cutoff_of(ticket) => {}
            _ = self.session.resources.deadline.passed(Task::Wait) => {}
        }
        start.stop().await;
    }

    /// A refused thread may have held up any circuit that gained nothing in time: one that was written
    /// before the refusal was noticed, or one whose diffs were found and never checked.
    fn blame_refused_threads(&self, outcomes: &mut [Outcome]) {
        let Some(refusal) = self.inquest.refused_thread() else {
            return;
        };
        for Finished { report, .. } in outcomes.iter_mut().flatten() {
            if report.stopped == StopReason::Deadline && report.diffs.chosen == 0 {
                (report.stopped, report.fault) = (StopReason::Fault, Some(refusal.clone()));
            }
        }
    }

    async fn write(
        &self,
        subject: Arc<Subject>,
        ticket: &Ticket,
        stopped: StopReason,
        freshness: Freshness,
    ) -> anyhow::Result<(Finished, Vec<Tally>)> {
        let resources = self.session.resources.clone();
        tracing::debug!(name = subject.name, "its writing begins");
        let writing = async {
            let pair = resources.stage(subject.clone()).await?;
            let patience = self.spare_time() / 2;
            let pair = self
                .reported
                .cheapest(&subject, pair, &resources, patience)
                .await;
            let own = pair.figures.clone();
            let earlier = resources.publish(subject.destination.clone(), pair).await?;
            anyhow::Ok(subject.report(own, earlier, stopped, freshness))
        };
        let writing = self.closing.time(ticket, writing);
        let counting = last_counts(&self.client, &subject, &resources, self.spare_time());
        let (report, counters) = tokio::join!(writing, counting);
        let tallies = counters.iter().flat_map(|it| it.tallies.clone()).collect();
        let finished = work_on(subject.size(), || {
            Finished::new(report?, &subject, counters, &resources)
        })?;
        in_background(subject.size(), move || drop(subject));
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

    /// What a circuit of `gates`, which were `guessed` before it was read, may expect of the job.
    async fn demand(&self, gates: usize, guessed: u64) -> Demand {
        let others = self.part.job_gates.saturating_sub(guessed) as f64;
        let share = (gates as f64 + 1.0) / (gates as f64 + 1.0 + others);
        let options = &self.session.options;
        let workers = match Demand::may_pay(gates) {
            true => self.workers().await,
            false => 0,
        };
        Demand {
            gates,
            share,
            workers: (share * workers as f64).round() as usize,
            nodes: self.client.cluster().map(|it| it.members().len()),
            regions: options.regions,
        }
    }

    /// Saves the circuit that has this `rank` by size, and opens its search. `symptom` is left with
    /// the last error, and `shortage` with the last lack of memory that was waited for.
    async fn submit(
        &self,
        (subject, start): (&Arc<Subject>, Option<Start>),
        (rank, demand): (usize, Demand),
        symptom: &mut Option<String>,
        shortage: &Shortage,
    ) -> anyhow::Result<RoundFollower<'_>> {
        let (session, original) = (&self.session, subject.original());
        let site = Site {
            client: self.client.clone(),
            job: self.id.as_str().into(),
            feed: self.feed.clone(),
            library: original.checker.library().clone(),
            coupling: original.coupling.clone(),
            local: self.local.clone(),
            shortage: shortage.clone(),
        };
        let library = session.libraries.get(&site.library);
        if let Some(local) = &self.local {
            let stock = async || tokio::task::block_in_place(|| local.stock(&library.checker));
            library.is_stocked.get_or_try_init(stock).await?;
        }
        let rewrites = if library.submitted.fetch_add(1, Relaxed) < REWRITE_HOLDERS {
            library.rewrites()
        } else {
            &[]
        };
        let mut submission = Submission {
            site: &site,
            subject,
            rewrites,
            uploads: &self.uploads,
            symptom,
            start,
        };
        let mut entry = Entry::unsaved(subject.name.clone(), subject.cost());
        entry.has_rewrites = !rewrites.is_empty();
        let end_of_search = || self.timetable.moments().search_end(Instant::now());
        let job_ms = |moment: Instant| (moment - session.standing.started()).as_millis() as u64;
        let (mut search_end, now_ms) = (end_of_search(), job_ms(Instant::now()));
        let (plan, mut known) = (
            Plan::new(demand, now_ms, job_ms(search_end)),
            KnownRoots::new(),
        );
        if let Some(plan) = plan {
            let home = Base::Home(entry.clone(), self.part.clone(), plan);
            entry.spec = submission.cut(home, now_ms, &mut known).await?;
        } else {
            entry.spec = submission.whole().await?;
            search_end = end_of_search();
            self.saved.send((entry.clone(), search_end))?;
        }
        subject.whole().spec.get_or_init(|| entry.spec.clone());
        let ticket = self.closing.ticket(rank).clone();
        ticket.group.get_or_init(|| entry.spec.id);
        session.standing.note_advance();
        let plan = Plan::whole(demand.share, job_ms(search_end));
        Ok(RoundFollower {
            following: Following {
                client: self.client.clone(),
                subject: subject.clone(),
                standing: session.standing.clone(),
                resources: session.resources.clone(),
                ticket,
                sources: Arc::default(),
            },
            site,
            timetable: &self.timetable,
            ender: &self.ender,
            home: Base::Home(entry, self.part.clone(), plan),
            search_end,
            known,
        })
    }

    /// Whether the job was interrupted before its cluster had answered.
    fn is_unknown(&self) -> bool {
        self.local.is_none() && self.session.standing.job().is_none()
    }

    /// Stops the workers and saves the stale results' costs, if it can be done quickly. Otherwise they stop at
    /// the end of the search.
    async fn close(&self) {
        self.is_open.wait().await;
        if self.is_unknown() {
            return;
        }
        let reached = std::mem::take(&mut *self.reached.lock());
        let costs = note_costs(&self.client, &self.id, Announcement::Reached, &reached);
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        let unsaved = note_costs(&self.client, &self.id, Announcement::Unsaved, &unsaved);
        let end = Announcement::Closed.to_bytes().into();
        let closing =
            async { tokio::try_join!(costs, unsaved, self.client.announce(&self.id, end)) };
        if !matches!(timeout(self.spare_time(), closing).await, Ok(Ok(_))) {
            tracing::debug!("the job could not be closed");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn jobs_of_one_second_have_different_ids() {
        let ids: HashSet<_> = (0..100_000)
            .map(|_| job_id(SystemTime::UNIX_EPOCH))
            .collect();
        assert_eq!(ids.len(), 100_000);
        assert!(ids.iter().all(|id| id.starts_with("1970-01-01T000000-")));
    }
}
