//! A job with a deadline, in this process. Each circuit has an [`Owner`], as on a cluster. But nothing is
//! uploaded, and results go straight into the output folder.

mod checkpointing;
mod chores;
pub(crate) mod turns;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use parking_lot::Mutex;
use regraft_control::{Applied, CircuitId, Command, Fence, JobKey, Submission};
use regraft_job::Demand;
use regraft_node::{Client, Host};
use regraft_owner::blocking::{in_background, work_on};
use regraft_owner::pace::Spelling;
use regraft_owner::{Following, Mandate, Moments, Observer, Owner, Start};
use regraft_report::StopReason;
use regraft_rules::LibraryId;
use regraft_store::Libraries;
use tokio::sync::{SetOnce, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::checkpointing::keep_writing;
use crate::early_finish::{EarlyFinish, STAYING, Ticket};
use crate::inputs::InputFile;
use crate::memory::{Crowded, weight};
use crate::outcome::{Finished, Outcome};
use crate::readers::Readers;
use crate::session::Session;
use crate::subject::Subject;
use crate::timetable::{Timetable, Writing};

/// How many groups get a copy of the rewrites to start from.
const REWRITE_HOLDERS: usize = 8;
/// What an interrupted job still spends on the latest selections.
const LAST_LOOK: Duration = Duration::from_secs(1);
/// The longest that counts for the report are waited for.
const COUNTING: Duration = Duration::from_secs(3);
/// Control ends a job that runs this much over its time. The timetable does so long before.
const OVERTIME: Duration = Duration::from_secs(365 * 86_400);

struct Job {
    session: Arc<Session>,
    client: Client,
    /// The cache of the replicas.
    libraries: Arc<Libraries>,
    /// How many circuits have used each library of that.
    stocked: tokio::sync::Mutex<BTreeMap<LibraryId, usize>>,
    /// What control calls it, and its beginning in control's time.
    submitted: SetOnce<(JobKey, u64)>,
    /// As guessed from the sizes of its files.
    gates: u64,
    turn: Turn,
    time: Duration,
    timetable: Timetable,
    closing: EarlyFinish,
    /// The first refusal of a thread. There may be room again by the end of the job.
    refusal: OnceLock<String>,
    readers: Readers,
    roll: Mutex<Roll>,
    /// What it gives up of its time, for inputs that are put off.
    ceded: SetOnce<Duration>,
}

#[derive(Default)]
struct Roll {
    unread: usize,
    running: usize,
    /// The weight of the circuits that have been read.
    held: u64,
    put_off: Vec<Waiting>,
}

/// Passes on what one circuit's owner finds.
struct Progress(Arc<Session>, Arc<Ticket>);

impl Observer for Progress {
    fn admit_diffs(&self) -> anyhow::Result<()> {
        self.0.resources.headroom.admit_diffs()
    }

    fn removed(&self, two_qubit: i64) {
        self.0.standing.removed.fetch_add(two_qubit, Relaxed);
    }

    fn searched(&self) {
        self.1.is_searched.store(true, Relaxed);
    }
}

/// An input that has yet to have its turn.
struct Waiting {
    file: InputFile,
    /// Its [`weight`], as far as that is known.
    weight: u64,
}

/// One of the [`turns`] of a batch. Most batches have only one.
#[derive(Clone, Copy)]
struct Turn {
    began: Instant,
    /// That of the whole batch.
    end: Instant,
    /// The weight of the inputs that wait for later turns.
    later: u64,
}

impl Turn {
    /// Its time, if its own circuits have this `weight`.
    fn time(self, weight: u64) -> Duration {
        let share = (weight + 1) as f64 / (weight + 1 + self.later) as f64;
        self.end
            .saturating_duration_since(self.began)
            .mul_f64(share)
    }
}

impl Job {
    /// Runs one `turn` on the replicas and workers of `host`. Returns what became of each of the `inputs`,
    /// but for those that turned out not to fit beside the others.
    async fn run(
        session: &Arc<Session>,
        host: &Host,
        inputs: Vec<Waiting>,
        turn: Turn,
    ) -> anyhow::Result<(Vec<Outcome>, Vec<Waiting>)> {
        let Session {
            standing,
            options,
            resources,
            ..
        } = &**session;
        let time = turn.time(inputs.iter().map(|it| it.weight).sum());
        let inputs = Vec::from_iter(inputs.into_iter().map(|it| it.file));
        let names = Vec::from_iter(inputs.iter().map(|input| input.name.clone()));
        let staying = inputs.len().min(STAYING);
        let timetable = Timetable::new(
            turn.began,
            time,
            &inputs,
            options.threads,
            options.rewrites.is_some(),
        );
        resources.capacity.set_running(inputs.len());
        *session.turn.lock() = Some((turn.began - standing.started(), time, inputs.len()));
        let job = Arc::new(Self {
            session: session.clone(),
            client: host.client(),
            libraries: host.libraries().clone(),
            stocked: Default::default(),
            submitted: SetOnce::new(),
            gates: inputs.iter().map(|input| input.gates).sum(),
            turn,
            time,
            timetable: timetable.with_results(staying, &resources.disk, resources.syncs_at_once),
            closing: EarlyFinish::new(inputs.len(), staying),
            refusal: OnceLock::new(),
            readers: Readers::new(options.threads),
            roll: Mutex::new(Roll {
                unread: inputs.len(),
                running: inputs.len(),
                ..Roll::default()
            }),
            ceded: SetOnce::new(),
        });
        let mut chores = JoinSet::new();
        chores.spawn(job.clone().watch_threads());
        chores.spawn(job.clone().end_some_early());
        chores.spawn(job.clone().watch_memory());
        let mut outcomes = tokio::select! {
            outcomes = job.run_all(inputs) => outcomes,
            Err(cause) = job.submit(names) => return Err(cause),
        };
        drop(chores);
        job.blame_refused_threads(&mut outcomes);
        Ok((outcomes, std::mem::take(&mut job.roll.lock().put_off)))
    }

    /// Notes that `file` has been `read`, and tells whether it must wait for a later turn.
    fn is_put_off(&self, file: InputFile, read: &anyhow::Result<(Subject, Duration)>) -> bool {
        let (mut roll, crowded) = (
            self.roll.lock(),
            read.as_ref().err().and_then(|it| it.downcast_ref()),
        );
        roll.held += read.as_ref().map_or(0, |(it, _)| weight(it.size() as u64));
        roll.put_off
            .extend(crowded.map(|&Crowded(weight)| Waiting { file, weight }));
        roll.unread -= 1;
        if roll.unread == 0 && (self.turn.later > 0 || !roll.put_off.is_empty()) {
            let later = self.turn.later + roll.put_off.iter().map(|it| it.weight).sum::<u64>();
            let _only_once = self.ceded.set(
                self.time
                    .saturating_sub(Turn { later, ..self.turn }.time(roll.held)),
            );
        }
        crowded.is_some()
    }

    /// Tells control of circuits with these `names`. They are being read meanwhile.
    async fn submit(&self, names: Vec<String>) -> anyhow::Result<()> {
        let submission = Submission {
            id: "local".into(),
            name: None,
            priority: 0,
            time_ms: (self.time + OVERTIME).as_millis() as u64,
            keep_ms: None,
            gates: self.gates,
        };
        let control = self.client.control();
        let Applied::Job(key) = control
            .propose(vec![Command::Submit(submission, names)])
            .await?
            .remove(0)?
        else {
            unreachable!("that is what a submission returns");
        };
        Ok(self.submitted.set((key, control.now_ms()))?)
    }

    async fn run_all(self: &Arc<Self>, inputs: Vec<InputFile>) -> Vec<Outcome> {
        let mut tasks = Vec::new();
        for (rank, input) in inputs.into_iter().enumerate() {
            let (job, name) = (self.clone(), input.name.clone());
            // Taken here, so that inputs are read in their order: the largest first.
            self.readers.take_turn().await;
            let (stall, (reading, is_read)) = (self.head_start(&input), oneshot::channel());
            let task = tokio::spawn(async move { job.run_one(input, rank, reading).await });
            tasks.push(async move {
                task.await
                    .unwrap_or_else(|panic| Some(self.session.record(&name, Err(panic.into()))))
            });
            if let Some(stall) = stall {
                tokio::select! {
                    _ = is_read => {}
                    () = stall => {}
                }
            }
        }
        join_all(tasks).await.into_iter().flatten().collect()
    }

    fn head_start(&self, input: &InputFile) -> Option<impl Future<Output = ()> + use<>> {
        self.session.intake.as_ref()?.head_start(input)
    }

    /// An `input` that the others wait for gets only half of the time that is left.
    async fn read(&self, input: InputFile) -> anyhow::Result<(Subject, Duration)> {
        let left = (self.timetable.moments().cutoff).saturating_duration_since(Instant::now());
        let patience = self.head_start(&input).map_or(Duration::MAX, |_| left / 2);
        let read = self.session.read(input, &self.readers, usize::MAX);
        timeout(patience, read).await.ok().context(
            "its share of --time ran out before it was read; give it more, or a run of its own",
        )?
    }

    /// It drops `reading` once the text of `input` is freed.
    async fn run_one(
        self: &Arc<Self>,
        input: InputFile,
        rank: usize,
        reading: oneshot::Sender<()>,
    ) -> Option<Outcome> {
        let (
            Session {
                standing,
                options,
                resources,
                ..
            },
            guessed,
        ) = (&*self.session, input.gates);
        let read = self.read(input.clone()).await;
        self.readers.end_turn();
        drop(reading);
        let (name, is_put_off) = (input.name.clone(), self.is_put_off(input, &read));
        let finished = async {
            let (subject, took) = read?;
            let (gates, others) = (subject.size(), self.gates.saturating_sub(guessed));
            tracing::debug!(name = subject.name, gates, ?took, "read");
            let demand = Demand::new(
                (gates, others),
                options.threads,
                None,
                options.recipe.regions,
            );
            let (is_cut, spelling) = (demand.pays(), Spelling::of(subject.original()));
            (self.timetable).note_read(guessed, gates, took, Writing { is_cut, spelling });
            self.session.carry_to(&subject).await;
            self.see_through(subject.into(), rank, demand).await
        };
        let finished = finished.await;
        standing.finished.fetch_add((!is_put_off).into(), Relaxed);
        let mut roll = self.roll.lock();
        roll.running -= 1;
        resources.capacity.set_running(roll.running);
        self.closing.finish(rank);
        (!is_put_off).then(|| self.session.record(&name, finished))
    }

    /// Searches and writes the circuit that has this `rank` by size.
    async fn see_through(
        &self,
        subject: Arc<Subject>,
        rank: usize,
        demand: Demand,
    ) -> anyhow::Result<Finished> {
        let (
            Session {
                standing,
                options,
                resources,
                ..
            },
            ticket,
        ) = (&*self.session, self.closing.ticket(rank));
        let &(job, submitted_ms) = self.submitted.wait().await;
        let (search_end, end) = (
            self.timetable.moments().search_end(Instant::now()),
            (self.turn.began + self.time).into(),
        );
        let moments = watch::Sender::new(Moments {
            search_end: search_end.into(),
            settled_by: end,
            cutoff: end,
        });
        let following = Following::new(
            self.client.clone(),
            resources.capacity.clone(),
            subject.checked.clone(),
        )
        .observed_by(Arc::new(Progress(self.session.clone(), ticket.clone())));
        let mandate = Mandate {
            fence: Fence {
                circuit: CircuitId {
                    job,
                    place: rank as u32,
                },
                epoch: 0,
            },
            seed: options.recipe.seed,
            demand,
            submitted_ms,
            time: self.time,
            min_gain: options.recipe.min_gain,
            moments: moments.subscribe(),
            local: Some(self.libraries.clone()),
        };
        let owner = Owner::new(following.clone(), mandate);
        ticket.is_read.store(true, Relaxed);
        resources.examine(&subject.destination);
        let mut checkpoints = JoinSet::new();
        checkpoints.spawn(keep_writing(subject.clone(), resources.clone(), search_end));
        let searched = tokio::select! {
            biased;
            never = self.hasten(&moments, ticket) => match never {},
            searched = async { owner.search(self.start_of(&subject).await?).await } => searched,
        };
        checkpoints.shutdown().await;
        searched?;
        let stopped = match owner.searched().early_end {
            Some(reason) => reason,
            None if standing.interrupted.load(Relaxed) => StopReason::Interrupted,
            None => StopReason::Deadline,
        };
        tracing::debug!(name = subject.name, "its writing begins");
        let writing = async {
            let pair = resources.stage(subject.clone()).await?;
            let own = pair.figures.clone();
            let earlier = resources.publish(subject.destination.clone(), pair).await?;
            anyhow::Ok(subject.report(own, earlier, stopped, false))
        };
        let spare = (self.timetable.moments().last_word).saturating_duration_since(Instant::now());
        let (report, ()) = tokio::join!(
            self.closing.time(ticket, writing),
            owner.count(spare.min(COUNTING))
        );
        let mut report = report?;
        let (workers, earnings) = work_on(subject.size(), || {
            (following.settle(&mut report), following.earnings())
        });
        owner.searched().explain(&mut report, false);
        if let (StopReason::Interrupted, Some(fault)) = (stopped, standing.fault.get()) {
            (report.stopped, report.fault) = (StopReason::Fault, Some(fault.clone()));
        }
        in_background(subject.size(), move || drop((owner, following, subject)));
        Ok(Finished {
            report,
            workers,
            earnings,
        })
    }

    async fn start_of(&self, subject: &Subject) -> anyhow::Result<Start> {
        let library = self
            .session
            .libraries
            .get(subject.original().checker.library());
        let mut stocked = self.stocked.lock().await;
        let circuits = stocked.entry(library.checker.library().id()).or_default();
        if *circuits == 0 {
            tokio::task::block_in_place(|| self.libraries.stock(&library.checker))?;
        }
        *circuits += 1;
        let holds_rewrites = *circuits <= REWRITE_HOLDERS;
        Ok(Start::New {
            carried: subject.take_start().map(Box::new),
            rewrites: if holds_rewrites {
                library.rewrites().into()
            } else {
                Vec::new()
            },
            note: Vec::new(),
        })
    }

    /// Brings the `moments` of the circuit with this `ticket` forward, whenever there is cause.
    async fn hasten(
        &self,
        moments: &watch::Sender<Moments>,
        ticket: &Ticket,
    ) -> std::convert::Infallible {
        let advance = |search_end: Instant, settled_by: Instant, cutoff: Instant| {
            moments.send_modify(|it| {
                it.search_end = it.search_end.min(search_end.into());
                it.settled_by = it.settled_by.min(settled_by.into());
                it.cutoff = it.cutoff.min(cutoff.into());
            });
        };
        let stop = |look: Duration| advance(Instant::now(), Instant::now(), Instant::now() + look);
        tokio::join!(
            async {
                self.timetable.cutoff().await;
                stop(Duration::ZERO);
            },
            async {
                self.session.standing.interruption().await;
                stop(LAST_LOOK);
            },
            async {
                let ceded = *self.ceded.wait().await;
                let (own, cutoff) = (
                    moments.borrow().search_end.into_std(),
                    self.timetable.moments().cutoff,
                );
                let ceded = ceded.min(own.saturating_duration_since(Instant::now()));
                advance(own - ceded, cutoff - ceded, cutoff - ceded);
            },
            async {
                let is_late = ticket.dismissal.initialized();
                match ticket.dismissal.wait().await {
                    _ if is_late => stop(Duration::ZERO),
                    it => advance(it.search_end, it.cutoff, it.cutoff),
                }
            }
        );
        std::future::pending().await
    }

    /// A refused thread may have held up any circuit that gained nothing in time: one that was written
    /// before the refusal was noticed, or one whose diffs were found and never checked.
    fn blame_refused_threads(&self, outcomes: &mut [Outcome]) {
        let Some(refusal) = self.refused_thread() else {
            return;
        };
        for Finished { report, .. } in outcomes.iter_mut().flatten() {
            if report.stopped == StopReason::Deadline && report.diffs.chosen == 0 {
                (report.stopped, report.fault) = (StopReason::Fault, Some(refusal.clone()));
            }
        }
    }
}
