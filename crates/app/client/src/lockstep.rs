//! A job on a budget of tries. Each circuit's replica, steward, search and follower take turns on one
//! thread, with no clock, so the same inputs and seed give the same bytes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, bail};
use regraft_job::CheckedPage;
use regraft_job::pace::{TRIES_PER_MS, race_tries};
use regraft_job::protocol::{Experience, Grant, LeaseAsk, LeaseName, Offer, Progress, Tally};
use regraft_owner::carrying::{batches_of, experience_after, refused};
use regraft_owner::{Account, Counters};
use regraft_report::{CircuitReport, StopReason};
use regraft_search::{Budget, Memory, Searcher, TileSearch, repeats};
use regraft_steward::Steward;
use regraft_store::{Batch, Libraries, Output, Record, Replica, Request, Response, Token};
use tokio::task::{JoinSet, spawn_blocking};

use crate::checkpoints::Checkpoints;
use crate::inputs::InputFile;
use crate::intake::Outgrown;
use crate::memory::{Turn, Turns};
use crate::outcome::{Finished, Outcome};
use crate::readers::Readers;
use crate::resources::Resources;
use crate::session::Session;
use crate::subject::Subject;

/// A lease may publish one diff for each gate of the circuit, and this many more.
const SPARE_CREDITS: u32 = 64;

/// Inputs that are still unread a moment after an interruption fail.
pub(crate) async fn run(
    session: &Arc<Session>,
    inputs: Vec<InputFile>,
    tries: u64,
) -> Vec<Outcome> {
    let libraries = Arc::new(Libraries::default());
    // A circuit keeps its turn until it is written, so that only those under way are in memory.
    let turns = Arc::new(Readers::new(session.options.threads));
    let room = Arc::new(Turns::of_process());
    let (watched, mut watch) = (session.clone(), JoinSet::new());
    watch
        .spawn(async move { (watched.resources.headroom.watch(&watched.standing, || true)).await });
    let mut tasks = Vec::new();
    for input in inputs {
        turns.take_turn().await;
        // Those that wait for memory have stepped aside, and may hold their gates. No more may join them.
        drop(turns.step_aside_for(room.take(Some(0))).await);
        let (session, libraries, turns) = (session.clone(), libraries.clone(), turns.clone());
        let room = room.clone();
        tasks.push((
            input.name.clone(),
            tokio::spawn(async move {
                let (name, place) = (input.name.clone(), (&*turns, &*room));
                let finished = run_one(&session, libraries, input, place, tries).await;
                session.standing.finished.fetch_add(1, Relaxed);
                turns.end_turn();
                session.record(&name, finished)
            }),
        ));
    }
    let mut outcomes = Vec::new();
    for (name, task) in tasks {
        outcomes.push(
            task.await
                .unwrap_or_else(|panic| session.record(&name, Err(panic.into()))),
        );
    }
    outcomes
}

async fn run_one(
    session: &Arc<Session>,
    libraries: Arc<Libraries>,
    input: InputFile,
    place: (&Readers, &Turns),
    tries: u64,
) -> anyhow::Result<Finished> {
    let ((subject, _room), session) = (read_in_turn(session, input, place).await?, session.clone());
    session.carry_to(&subject).await;
    // On a thread of the pool, so that the job takes no more cores than it was given.
    let work = move || rayon::scope(|_| see_through(&session, &libraries, subject, tries));
    spawn_blocking(work).await?
}

/// Reads `input` in a turn for its guessed size, and gets one for its true size. A short
/// file may have many gates, and is then read again in ever larger turns. A pipe cannot be.
async fn read_in_turn(
    session: &Arc<Session>,
    input: InputFile,
    (turns, room): (&Readers, &Turns),
) -> anyhow::Result<(Subject, Turn)> {
    let mut held = None;
    // A pipe shows no size, and may stall at any point.
    if input.gates > 0 {
        session.knock(&input, turns).await?;
        held = Some(turns.step_aside_for(room.take(Some(input.gates))).await);
    }
    let mut gates = match held {
        Some(_) => room.readable(input.gates, session.options.threads),
        None => u64::MAX,
    };
    let subject = loop {
        match session.read(input.clone(), turns, gates as usize).await {
            Err(error) if error.is::<Outgrown>() => {}
            read => break read?.0,
        }
        gates *= 2;
        held = Some(turns.step_aside_for(room.correct(held, gates)).await);
    };
    let turn = turns.step_aside_for(room.correct(held, subject.size() as u64));
    Ok((subject, turn.await))
}

fn see_through(
    session: &Session,
    libraries: &Arc<Libraries>,
    subject: Subject,
    tries: u64,
) -> anyhow::Result<Finished> {
    let fault = match session.standing.fault.get() {
        Some(fault) => Some(fault.clone()),
        None => session.resources.headroom.lack_for_search(subject.size())?,
    };
    if fault.is_some() {
        let report = subject.publish(subject.stage()?, StopReason::Fault)?;
        let report = CircuitReport { fault, ..report };
        let (workers, earnings) = Default::default();
        return Ok(Finished {
            report,
            workers,
            earnings,
        });
    }
    let cold = || {
        let (group, batches) = subject.pack([0; 16]);
        let mut bench = Bench {
            replica: Replica::in_memory(group, libraries.clone()),
            steward: Steward::new(session.options.recipe.seed),
            spent: 0,
        };
        bench.save(batches).map(|()| bench)
    };
    let (mut bench, mut account, mut experience) = (cold()?, Account::default(), None);
    account.has_carried_layout = subject.original().has_carried_layout();
    if let Some(carried) = subject.take_start() {
        if let Err(cause) = bench.save(batches_of(&carried)) {
            tracing::warn!("{}", refused(&subject.name, cause));
            bench = cold()?;
        } else {
            experience = experience_after(&carried, tries);
            account.carried = carried.gain.two_qubit;
            session.standing.removed.fetch_add(account.carried, Relaxed);
        }
    }
    session.standing.workers.fetch_add(1, Relaxed);
    let stopped = bench.search(session, &subject, tries, experience);
    session.standing.workers.fetch_sub(1, Relaxed);
    bench.follow(&subject)?;
    let mut report = subject.publish(subject.stage()?, stopped?)?;
    if let (StopReason::Interrupted, Some(fault)) = (report.stopped, session.standing.fault.get()) {
        (report.stopped, report.fault) = (StopReason::Fault, Some(fault.clone()));
    }
    let mut tally = Tally::default();
    bench.steward.count(&mut tally);
    let (stats, tallies) = (bench.replica.stats(), vec![tally]);
    account.add(&subject.whole(), Counters { stats, tallies });
    account.settle(&subject.line(), &mut report);
    report.search_seconds = None;
    (report.stages.0.values_mut()).for_each(|work| work.seconds = 0.0);
    Ok(Finished {
        report,
        workers: Vec::new(),
        earnings: account.earnings(&subject),
    })
}

struct Bench {
    replica: Replica,
    steward: Steward,
    /// Tries so far.
    spent: u64,
}

impl Bench {
    /// The steward's clock is made of tries.
    fn now_ms(&self) -> u64 {
        self.spent / TRIES_PER_MS
    }

    fn request(&mut self, request: Request) -> anyhow::Result<Response> {
        self.replica.request(Token(0), request);
        self.replica.sync()?;
        match self.replica.take_outputs().pop() {
            Some(Output::Reply(_, Response::Refused(refusal))) => Err(refusal.into()),
            Some(Output::Reply(_, response)) => Ok(response),
            _ => bail!("the replica did not answer"),
        }
    }

    fn save(&mut self, batches: Vec<Batch>) -> anyhow::Result<()> {
        batches
            .into_iter()
            .try_for_each(|batch| self.request(Request::Save(batch)).map(drop))
    }

    /// Brings `subject` to the best selection.
    fn follow(&mut self, subject: &Subject) -> anyhow::Result<()> {
        let (whole, best) = (subject.whole(), self.replica.best());
        let mut next = whole.update(|follower| follower.aim(best));
        while let Some(follow) = next {
            let Response::Followed(page) = self.request(Request::Follow(follow))? else {
                bail!("the replica gave the wrong kind of answer");
            };
            next = subject.take(
                &whole,
                CheckedPage::new(&subject.original().checker, page, || true)?,
            )?;
        }
        Ok(())
    }

    /// Writes the best so far through a subject of its own, so that the clock changes no final byte.
    fn checkpoint(&mut self, subject: &Subject, resources: &Resources) -> anyhow::Result<()> {
        let early = Subject::at(subject.name.clone(), subject.destination.clone(), resources);
        self.follow(&early)?;
        early.destination.publish(early.stage()?).map(drop)
    }

    /// Lets the steward weigh every saved diff, and saves every selection that comes of it.
    fn extract(&mut self) -> anyhow::Result<()> {
        while let Some(news) = self.steward.reading(true).news(&mut self.replica)? {
            self.steward.absorb(news, self.now_ms());
        }
        while let Some(selection) = self.steward.select(self.now_ms()) {
            let id = selection.id();
            self.save(vec![Record::from(selection).into()])?;
            self.steward.settle(id, true);
        }
        Ok(())
    }

    fn search(
        &mut self,
        session: &Session,
        subject: &Subject,
        tries: u64,
        experience: Option<Experience>,
    ) -> anyhow::Result<StopReason> {
        let (original, standing) = (subject.original(), &session.standing);
        let library = session.libraries.get(original.checker.library());
        let compile = || Memory::new(original.checker.library().clone());
        let memory = Arc::new(library.memory.get_or_init(compile).fresh());
        library
            .rewrites()
            .iter()
            .for_each(|rewrite| memory.learn(rewrite.clone()));
        let mut searcher = Searcher::new(memory, session.options.recipe.seed);
        let (mut ask, mut open) = (LeaseAsk::default(), None::<(TileSearch, LeaseName, bool)>);
        ask.experience = experience;
        self.extract()?;
        let mut checkpoints = Checkpoints::new(
            &session.resources.checkpoints,
            subject.cost(),
            Instant::now(),
        );
        while self.spent < tries {
            let Offer { grant, quote, .. } = self
                .steward
                .lease(&ask, self.now_ms())
                .context("the circuit has no extractor")?;
            if quote.exhausted {
                return Ok(StopReason::Exhausted);
            } else if standing.interrupted.load(Relaxed) {
                return Ok(StopReason::Interrupted);
            }
            let search_ms = match grant {
                Grant::New {
                    lease,
                    tile,
                    terms,
                    effort,
                } => {
                    let is_opening =
                        terms.is_whole && self.spent == 0 && repeats(&tile.gates.circuit);
                    let mut search = searcher.open(tile, original.searched_pairs(), effort);
                    if is_opening {
                        search.allow_race(race_tries(tries));
                    }
                    open = Some((search, lease, terms.is_whole));
                    terms.search_ms
                }
                Grant::Extend { search_ms } => search_ms,
                _ => bail!("the only worker was given nothing to search"),
            };
            let budget = Budget {
                until: None,
                tries: Some((search_ms * TRIES_PER_MS).min(tries - self.spent)),
                credits: SPARE_CREDITS.saturating_add(quote.cost.gates as u32),
                stop: &standing.interrupted,
            };
            let (search, lease, is_whole) = open.as_mut().context("a lease came without a tile")?;
            search.expect_tries(tries - self.spent, quote.cost.gates);
            if *is_whole {
                // Laps, periods, treks and long proofs are sized by the stay.
                search.set_whole(true);
                search.allow_stay(tries - self.spent);
            }
            let harvest = search.run(&mut searcher, budget);
            self.spent += harvest.tries.max(1);
            let progress = Progress {
                lease: *lease,
                released: !*is_whole,
                ..Progress::of(&harvest, harvest.tries as f64 / (1e3 * TRIES_PER_MS as f64))
            };
            self.steward.progress(progress, self.now_ms());
            self.save(Batch::of_diffs(&harvest.diffs, |_| false))?;
            self.extract()?;
            let cost = quote.cost - harvest.gain;
            let now = self
                .steward
                .quote(self.now_ms())
                .map_or(cost, |quote| quote.cost);
            standing
                .removed
                .fetch_add((quote.cost - now).two_qubit, Relaxed);
            // An engaged tile stays, even if its instalments have not paid yet.
            let cost = if search.is_engaged() { now } else { cost };
            ask.held = is_whole.then_some((*lease, cost));
            if self.spent < tries && checkpoints.is_due(now, Instant::now(), None) {
                checkpoints.take(now, || self.checkpoint(subject, &session.resources));
            }
        }
        Ok(StopReason::Tries)
    }
}
