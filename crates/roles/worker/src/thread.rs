//! A search thread. It takes the steps that its tile's [`Cycle`] orders.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use regraft_diff::spare::SURE_BYTES;
use regraft_job::cpu::CoreShare;
use regraft_job::panics::{AFTER_PANIC, survive};
use regraft_job::protocol::{Grant, LeaseTerms, Quote};
use regraft_runtime::sync::Queue;
use regraft_runtime::thread;
use regraft_runtime::time::Instant;
use regraft_search::{Effort, Memory, Searcher, TileSearch, repeats, room_for_wins};

use crate::cycle::{Cycle, Step};
use crate::extra_worker::{ExtraWorker, Purpose};
use crate::holding::Holding;
use crate::job::OpenJob;
use crate::outbox::{Delivery, Outbox};
use crate::pool::{Post, WorkerPool};
use crate::reserve::RESERVE_AFTER;
use crate::run::TileRun;
use crate::scheduler::{Asker, Asks, Held, Leased, Standpoint};

/// How long a worker has had nothing to search when it frees what it keeps from job to job.
const REST_AFTER: Duration = Duration::from_secs(120);
/// The rewrites that a resting node keeps for its next job.
const RESTING_MEMORY_BYTES: usize = 24 << 20;
/// A smaller circuit's first pass takes a small part of its lease. It is published at once, since a
/// starved worker may never get through the next step.
const QUICK_PASS_GATES: i64 = 2_000;

struct Worker {
    pool: Arc<WorkerPool>,
    name: String,
    /// A hash of the name.
    id: u64,
    post: Arc<Post>,
    epoch: Instant,
    /// For the library of the latest tile.
    searcher: Option<(Arc<Memory>, Searcher)>,
    outbox: Outbox,
    core_share: CoreShare,
    extra_worker: Option<ExtraWorker>,
    asks: Arc<tokio::sync::Mutex<Asks>>,
}

impl WorkerPool {
    /// Starts an extra worker for `job`, perhaps `beside` a worker, if it gets a seat. A new job that
    /// gets none shares the others.
    pub(crate) fn start_extra_worker(
        self: &Arc<Self>,
        job: Arc<OpenJob>,
        beside: Option<Arc<Post>>,
    ) {
        let purpose = Purpose { job, beside };
        let seat = self.seat_extra_worker(purpose.clone(), self.host.spare_bytes());
        let Some(extra_worker) = seat else {
            if purpose.beside.is_none() {
                self.share_extra_workers(&purpose.job);
            }
            return;
        };
        let name = format!("{}/{}", self.node, self.threads + extra_worker.seat);
        if let Err(cause) = spawn(self, name, Some(extra_worker)) {
            tracing::debug!(%cause, "cannot start an extra search thread");
        }
    }
}

/// Starts a worker, which works until the node stops, or for as long as it is needed as an `extra_worker`.
pub(crate) fn spawn(
    pool: &Arc<WorkerPool>,
    name: String,
    extra_worker: Option<ExtraWorker>,
) -> std::io::Result<()> {
    let pool = pool.clone();
    let work = move || work(&pool, &name, extra_worker);
    thread::spawn("search", work)
}

fn work(pool: &Arc<WorkerPool>, name: &str, extra_worker: Option<ExtraWorker>) {
    let id = u128::from_le_bytes(regraft_diff::content_hash(b'W', name.as_bytes())) as u64;
    let mut worker = Worker {
        pool: pool.clone(),
        name: name.into(),
        id,
        post: pool.enlist(extra_worker.as_ref().map(|it| &it.purpose)),
        epoch: Instant::now(),
        searcher: None,
        outbox: Outbox::new(pool.clone(), id),
        core_share: CoreShare::default(),
        extra_worker,
        asks: Arc::default(),
    };
    while let Err(cause) = survive(|| worker.run()) {
        worker.searcher = None;
        if let Some(circuit) = worker.post.circuit.lock().take() {
            pool.report_fault(&circuit, &cause);
        }
        thread::sleep(AFTER_PANIC);
    }
    pool.discharge(&worker.post);
}

/// Tells the search which of its methods a lease allows. A trek on a first pass's tile could keep
/// the circuit's other workers waiting for most of the job.
fn set_methods(search: &mut TileSearch, terms: Option<LeaseTerms>, is_frugal: bool, quote: Quote) {
    search.set_frugal(is_frugal);
    if terms.is_some_and(|it| it.is_fresh) && quote.crowd > 1 {
        search.forgo_treks();
    }
}

impl Worker {
    fn run(&mut self) {
        if self.extra_worker.is_some() {
            return self.serve_all();
        }
        while self.pool.clone().runtime.block_on(self.idle()) {
            self.serve_all();
        }
    }

    fn asker(&self) -> Asker {
        Asker {
            worker: self.id,
            only: self.extra_worker.as_ref().map(|it| it.purpose.clone()),
            priority: self.pool.priority_of(&self.post),
            core_share: self.core_share.measured(),
            has_peers: self.pool.client.has_cluster(),
            is_downloading: regraft_node::Client::is_downloading,
            asks: self.asks.clone(),
        }
    }

    /// Takes tile after tile, until no circuit is left.
    fn serve_all(&mut self) {
        // Not on this thread, which on a busy machine may wait long for each turn on a core.
        let (pool, asker) = (self.pool.clone(), self.asker());
        let first = async move { pool.next_lease(asker, Standpoint::Idle).await };
        let runtime = &self.pool.runtime;
        let mut next = runtime.block_on(runtime.spawn(first)).ok().flatten();
        while let Some((run, cycle)) = next.and_then(|leased| self.begin(leased)) {
            next = self.serve(run, cycle);
        }
        *self.post.circuit.lock() = None;
        self.post.gates.store(0, Relaxed);
    }

    /// Does chores, and in time rests, until some circuit is open. False once the node has stopped.
    async fn idle(&mut self) -> bool {
        let mut chore = self.pool.chore.subscribe();
        let rest_at = Instant::now() + REST_AFTER;
        loop {
            tokio::select! {
                biased;
                is_running = self.pool.wait_for_work() => return is_running,
                Ok(()) = chore.changed() => (*chore.borrow())(),
                () = tokio::time::sleep_until(rest_at), if self.searcher.is_some() => {
                    if let Some((memory, _)) = self.searcher.take() {
                        memory.shrink_to(RESTING_MEMORY_BYTES);
                    }
                }
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.epoch.elapsed().as_millis() as u64
    }

    /// Opens the tile of a grant, if it has one.
    fn begin(&mut self, leased: Leased) -> Option<(TileRun, Cycle)> {
        let Leased {
            circuit, setting, ..
        } = leased;
        let (tile, lease, effort) = match leased.grant {
            Grant::New {
                lease,
                tile,
                terms,
                effort,
            } => (tile, Some((lease, terms)), effort),
            Grant::Standby { tile } => (tile, None, Effort::default()),
            Grant::Extend { .. } | Grant::Recall | Grant::Wait => return None,
        };
        *self.post.circuit.lock() = Some(circuit.clone());
        self.post.gates.store(tile.gates.ids.len(), Relaxed);
        let holding = lease.map(|lease| {
            let worker = (self.id, self.post.interrupt.clone());
            Holding::start(
                &self.pool.runtime,
                worker,
                circuit.clone(),
                lease,
                tile.gates.ids.clone(),
            )
        });
        if self.pool.host.is_short_of_memory() {
            setting.memory.shrink_to(RESTING_MEMORY_BYTES);
        }
        self.searcher
            .take_if(|(memory, _)| !Arc::ptr_eq(memory, &setting.memory));
        let (_, searcher) = self.searcher.get_or_insert_with(|| {
            let seed = circuit.job.seed ^ self.id ^ leased.quote.steward;
            let searcher = Searcher::new(setting.memory.clone(), seed);
            (setting.memory.clone(), searcher)
        });
        let terms = lease.map(|(_, terms)| terms);
        let is_opening =
            terms.is_some_and(|it| it.is_whole && it.is_fresh) && repeats(&tile.gates.circuit);
        let cost = setting
            .checker
            .library()
            .gate_set()
            .unheld_cost_of(&tile.gates.circuit);
        if terms.is_some_and(|it| it.is_fresh) {
            let (name, ms) = (&circuit.name, circuit.job.now_ms());
            let is_brief = leased.is_brief;
            tracing::debug!(
                name,
                ms,
                cost.gates,
                is_opening,
                is_brief,
                "a first pass begins"
            );
        }
        let mut search = searcher.open(tile, setting.coupling, effort);
        search.pause_when_full();
        search.set_whole(terms.is_some_and(|terms| terms.is_whole));
        set_methods(&mut search, terms, leased.is_frugal, leased.quote);
        if leased.is_brief {
            search.forgo_laps();
            search.forgo_treks();
        } else if terms.is_some_and(|it| it.is_whole && it.is_fresh)
            && cost.gates < QUICK_PASS_GATES
        {
            search.pause_after_first_pass();
        }
        let mut cycle = Cycle::new(terms, self.now_ms());
        if is_opening {
            search.allow_race(leased.race_tries);
            cycle.begin_opening(cost.two_qubit);
        }
        let run = TileRun {
            holding,
            lease: Duration::from_millis(terms.map_or(0, |terms| terms.search_ms)),
            stay_end: Instant::now() + leased.stay,
            core_share: self.core_share.get(),
            ..TileRun::unleased(circuit, search, cost)
        };
        Some((run, cycle))
    }

    /// Works on a tile until another is granted, or no circuit is open.
    fn serve(&mut self, mut run: TileRun, mut cycle: Cycle) -> Option<Leased> {
        let (answers, interrupt) = (Arc::new(Queue::default()), self.post.interrupt.clone());
        let (mut published, mut pause) = (None, Duration::ZERO);
        let (mut searched, mut reserve) = (Instant::now(), None);
        loop {
            interrupt.store(false, SeqCst);
            let answer = answers.pop_within(std::mem::take(&mut pause));
            if run
                .holding
                .take_if(|holding| holding.is_revoked())
                .is_some()
            {
                cycle.revoke();
            }
            if let Some(end) = self.post.summons.lock().take() {
                run.stay_end = run.stay_end.min(end);
                cycle.end_by(end.duration_since(self.epoch).as_millis() as u64);
            }
            match answer {
                Some(Some(Leased {
                    grant: Grant::Extend { search_ms },
                    quote,
                    stay,
                    is_frugal,
                    ..
                })) => {
                    (run.lease, run.stay_end) =
                        (Duration::from_millis(search_ms), Instant::now() + stay);
                    run.core_share = self.core_share.get();
                    run.search.renew();
                    let terms = run.holding.as_ref().map(|holding| holding.terms);
                    set_methods(&mut run.search, terms, is_frugal, quote);
                    let is_exhausted = run.search.is_exhausted();
                    cycle.extend(search_ms, quote.backlog_ms > 0, is_exhausted, self.now_ms());
                }
                Some(Some(Leased {
                    grant: Grant::Recall,
                    ..
                })) => cycle.recall(),
                Some(next) => {
                    let stays = next
                        .as_ref()
                        .is_some_and(|it| Arc::ptr_eq(&it.circuit, &run.circuit));
                    if cycle.must_release(stays) {
                        self.publish(&mut run, true);
                    }
                    return next;
                }
                None => {}
            }
            let is_overgrown = run.is_overgrown(self.id);
            if is_overgrown {
                cycle.give_back();
            }
            let mut facts = run.facts(self.id);
            facts.is_full = is_overgrown || !facts.is_clear && self.is_full(&run);
            let is_in_first_pass = cycle.is_leased() && !facts.has_had_first_pass;
            self.post.is_in_first_pass.store(is_in_first_pass, Relaxed);
            (self.post.is_in_opening).store(cycle.is_opening(), Relaxed);
            let step = cycle.next(facts, self.now_ms());
            run.search.set_overdue(cycle.is_overdue());
            tracing::trace!(circuit = run.circuit.name, ?step, gates = run.cost.gates);
            match step {
                Step::Rest(ms) => {
                    self.search(&mut run, Duration::ZERO, &interrupt);
                    pause = Duration::from_millis(ms);
                }
                Step::Search(ms) => {
                    self.search(&mut run, Duration::from_millis(ms), &interrupt);
                    searched = Instant::now();
                }
                Step::Wait(ms) if run.is_spent() && searched.elapsed() >= RESERVE_AFTER => {
                    pause = self.search_reserve(&mut reserve, Duration::from_millis(ms));
                }
                Step::Wait(ms) => pause = Duration::from_millis(ms),
                Step::Publish => published = self.publish(&mut run, false),
                Step::Release => {
                    self.publish(&mut run, true);
                    run.holding = None;
                }
                Step::Ask
                    if self
                        .extra_worker
                        .as_ref()
                        .is_some_and(ExtraWorker::is_needless) =>
                {
                    self.publish(&mut run, true);
                    return None;
                }
                Step::Ask => {
                    (self.pool.choices).fetch_add(self.extra_worker.is_none().into(), Relaxed);
                    self.ask(&run, published.take(), answers.clone());
                }
            }
        }
    }

    /// Whether wins that have yet to be saved take all their room.
    fn is_full(&self, run: &TileRun) -> bool {
        let sent_bytes = self.pool.outbox_bytes.load(Relaxed) / self.pool.threads.max(1);
        let bytes = run.search.withheld_bytes() + sent_bytes as u64;
        bytes > SURE_BYTES && bytes > room_for_wins()
    }

    fn search(&mut self, run: &mut TileRun, time: Duration, stop: &AtomicBool) {
        if let Some((_, searcher)) = &mut self.searcher {
            let began = Instant::now();
            let search_s = run.search(searcher, time, stop, &self.pool.searched);
            self.core_share.note(search_s, began.elapsed());
        }
    }

    /// Spends `time` on the node's [reserve](crate::reserve), or returns it if there is none to search.
    fn search_reserve(&self, open: &mut Option<(TileRun, Searcher)>, time: Duration) -> Duration {
        open.take_if(|(run, _)| run.is_spent() || run.is_overgrown(self.id));
        *open = open.take().or_else(|| self.pool.reserve.open());
        let Some((run, searcher)) = open else {
            return time;
        };
        run.search(searcher, time, &self.post.interrupt, &self.pool.searched);
        Duration::ZERO
    }

    /// Asks for the next lease, whose arrival interrupts the search.
    fn ask(&self, run: &TileRun, published: Option<Delivery>, answers: Arc<Queue<Option<Leased>>>) {
        let held = run.holding.clone().map(|holding| Held {
            published: published.filter(|_| holding.terms.is_whole),
            holding,
            cost: run.cost,
        });
        let from = held.map_or_else(
            || Standpoint::Waiting(run.circuit.clone()),
            Standpoint::Holding,
        );
        let (pool, asker, interrupt) =
            (self.pool.clone(), self.asker(), self.post.interrupt.clone());
        self.pool.runtime.spawn(async move {
            answers.push(pool.next_lease(asker, from).await);
            interrupt.store(true, SeqCst);
        });
    }

    fn publish(&mut self, run: &mut TileRun, released: bool) -> Option<Delivery> {
        let mut parcel = run.harvest(&mut self.searcher.as_mut()?.1)?;
        self.pool
            .diffs
            .fetch_add(parcel.diffs.len() as u64, Relaxed);
        (parcel.progress.released, parcel.progress.worker) = (released, self.name.clone());
        // The tile is exhausted only together with the harvests that are still on their way.
        parcel.progress.exhausted &= run.circuit.is_clear(self.id);
        Some(self.outbox.send(parcel))
    }
}

#[cfg(test)]
mod tiles;
