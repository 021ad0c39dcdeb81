//! The leader's loop. It has one proposal under way at a time, so each choice is made on the latest state,
//! and all that is asked meanwhile shares the next sync.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use regraft_consensus::{Follower, MAX_COMMAND_BYTES, Peer, Role, Status, voter_count};
use regraft_control::{
    ClusterEpoch, Command, NewGroup, NodeId, Outcome, Proposal, Refusal, State,
    wanted_voters_avoiding,
};
use regraft_runtime::random::random;
use regraft_runtime::time::Instant;
use tokio::sync::watch::Ref;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout_at};

use crate::blackout::agreed_ms;
use crate::clock::Clock;
use crate::events::Events;
use crate::link::Link;
use crate::log::Log;
use crate::machine::{peer_of, split_contact};
use crate::pace::Pace;
use crate::promises::{is_promise, may_shrink};
use crate::term::Term;
use crate::timekeeping::{self, LEASH_MS, Timekeeper};

/// The pause before a leader whose proposal has failed tries again.
const RETRY: Duration = Duration::from_millis(500);
/// How often a leader looks whether its time runs again.
const STANDSTILL_GAP: Duration = Duration::from_millis(20);
/// A leader whose proposals take so long hands over, if its node has stalled or it misses a voter that runs.
const SLOW_PROPOSAL: Duration = Duration::from_secs(1);
/// A voter that has not answered for so long is missed.
const MISSED_AFTER: Duration = Duration::from_secs(5);
/// The time is logged this often while a job runs, so a new leader's clock is at most that late.
const TICK_MS: u64 = 1_000;
const IDLE_TICK_MS: u64 = 60_000;
/// One request, and all that share a proposal before it, may each have so much.
pub(crate) const MAX_REQUEST_BYTES: usize = MAX_COMMAND_BYTES / 4;
/// The rest of a longer plan is made again. None of its commands has over 100 bytes.
const MAX_PLAN: usize = 10_000;
/// Further requests wait in their connections.
const MAX_WAITING: usize = 4_096;

pub(crate) enum Work {
    Propose(Vec<Command>),
    Place(Vec<NewGroup>),
}

/// A request that waits for a proposal.
pub(crate) struct Waiting {
    pub work: Work,
    pub bytes: usize,
    pub outcomes: oneshot::Sender<Vec<Outcome>>,
}

/// Leads whenever the log says so, and shows that in `current`.
pub(crate) async fn run(log: Arc<Log>, link: Arc<Link>, current: watch::Sender<Option<Arc<Term>>>) {
    let (mut status, mut view) = (log.status(), log.local());
    loop {
        view.mark_unchanged();
        let is_leader = status.borrow_and_update().role == Role::Leader;
        if is_leader {
            lead(&log, &link, &current).await;
            current.send_replace(None);
        }
        tokio::select! {
            _ = status.changed() => {}
            _ = view.changed() => {}
            () = sleep(RETRY), if is_leader => {}
        }
    }
}

/// Logs the beginning of `epoch`, and returns the time from then on.
async fn begin(log: &Log, link: &Link, epoch: ClusterEpoch) -> Option<Timekeeper> {
    let logged_ms = || log.glance(|state, _| state.now_ms()).ok();
    let (known_ms, is_alone) = (logged_ms()?.max(link.told_ms()), log.consensus().is_none());
    let mut commands = vec![Command::BeginEpoch(epoch)];
    // Its own clock may bridge an election, and no more.
    let now_ms = match link.heard_ms().filter(|&it| it <= known_ms + LEASH_MS) {
        Some(counted_ms) => counted_ms.max(known_ms),
        None if is_alone => known_ms,
        None => {
            let voters = log.status().borrow().voters.clone();
            commands.push(Command::SkipTo(agreed_ms(link, &voters).await?));
            known_ms
        }
    };
    let began = Instant::now();
    log.propose(Proposal::V2 { now_ms, commands }).await?;
    let took_ms = LEASH_MS.min(began.elapsed().as_millis() as u64);
    let clock = Clock::at(logged_ms()?.saturating_add(took_ms));
    Some(match is_alone {
        true => Timekeeper::alone(clock),
        false => Timekeeper::new(clock),
    })
}

/// Returns once a proposal has failed, or another has led meanwhile.
async fn lead(log: &Log, link: &Link, current: &watch::Sender<Option<Arc<Term>>>) -> Option<()> {
    let (election, epoch) = (log.status().borrow().term, ClusterEpoch(random()));
    let time = begin(log, link, epoch).await?;
    let (queue, arrivals) = mpsc::channel(MAX_WAITING);
    let pace = log.glance(|state, _| Pace::of(state)).ok()?;
    let term = Arc::new(Term::new(epoch, time, pace, queue));
    current.send_replace(Some(term.clone()));
    tokio::select! {
        biased;
        ended = timekeeping::keep(&term.time, log, link), if log.consensus().is_some() => ended,
        ended = decide(log, &term, election, arrivals) => ended,
    }
}

/// Proposes what is asked and planned, for as long as the `term` that `election` has begun lasts.
async fn decide(
    log: &Log,
    term: &Term,
    election: u64,
    mut arrivals: mpsc::Receiver<Waiting>,
) -> Option<()> {
    let propose = async |now_ms, commands| {
        let proposal = Proposal::V2 { now_ms, commands };
        log.propose(proposal).await
    };
    let (status, view) = (log.status(), log.local());
    let still_leads = |it: &Ref<Status>| (&it.role, it.term) == (&Role::Leader, election);
    let mut events = log.glance(|state, _| Events::after(state)).ok()?;
    let mut wish = (Vec::new(), Instant::now());
    let (mut next_plan, mut urgent) = (Instant::now(), Vec::new());
    // What the last proposal has taken.
    let mut took = Duration::ZERO;
    loop {
        let waiting = gather(&mut arrivals, urgent.is_empty().then_some(next_plan)).await;
        // A job that began while the time stood still would lose all that is then skipped.
        while term.time.lock().running_ms().is_none() {
            Some(status.borrow()).filter(still_leads)?;
            sleep(STANDSTILL_GAP).await;
        }
        let mut successor = None;
        let (batch, is_tick_due) = {
            let voters = Some(status.borrow()).filter(still_leads)?.voters.clone();
            let view = view.borrow();
            let (state, now_ms) = (&view.as_ref()?.state.0, term.now_ms());
            let mut batch = Batch::of(state, term, &voters, waiting);
            let is_plan_due = next_plan <= Instant::now();
            if is_plan_due {
                next_plan = Instant::now() + term.pace().plan_gap();
            }
            if !is_plan_due || log.consensus().is_none() {
                batch.commands.append(&mut urgent);
            } else {
                let voting = members_among(state, &voters);
                term.planner.lock().spare(state, voting);
                batch.commands.extend(
                    term.planner
                        .lock()
                        .plan(state, now_ms)
                        .into_iter()
                        .take(MAX_PLAN),
                );
                let is_heard =
                    |name: &str| state.node_named(name).is_some_and(|it| !term.doubts(it));
                let progress = log.consensus()?.progress();
                term.stalls.lock().note(&progress, is_heard);
                let mut wanted = next_voters(state, &voters, term);
                // A node that has just died still counts as up.
                let answers = |it: &&Peer| is_heard(split_contact(&it.address).0);
                if wanted != wish.0 {
                    wish = (wanted.clone(), Instant::now());
                }
                let is_hasty =
                    wanted.len() < voters.len() && wish.1.elapsed() <= term.pace().doubt_after();
                if is_hasty || 2 * wanted.iter().filter(answers).count() <= wanted.len() {
                    wanted.clear();
                }
                log.consensus()?.want_voters(&wanted).ok()?;
                // One that loses its vote hands over anyway.
                let me = status.borrow().leader.clone()?;
                if wanted.is_empty() || wanted.contains(&me) {
                    let is_missed = |it: &Follower| {
                        (it.peer != me && voters.contains(&it.peer))
                            && it.silent_for.is_none_or(|it| it >= MISSED_AFTER)
                            && is_heard(split_contact(&it.peer.address).0)
                    };
                    let misses_voters = progress.iter().any(is_missed);
                    let is_hindered = |name: &str| {
                        let is_stalled = |it| term.planner.lock().progress.is_stalled(it);
                        state.node_named(name).is_some_and(is_stalled)
                            || misses_voters && name == split_contact(&me.address).0
                    };
                    // Neither a slow disk nor a cut does harm while enough voters answer at once.
                    let crawls = |name: &str| took >= SLOW_PROPOSAL && is_hindered(name);
                    successor = (term.stalls.lock()).successor(&me, &voters, &progress, crawls);
                }
            }
            events.expect(state, &batch.commands);
            let tick_ms = if state.has_running_circuit() {
                TICK_MS
            } else {
                IDLE_TICK_MS
            };
            (batch, now_ms.saturating_sub(state.now_ms()) >= tick_ms)
        };
        if let Some(successor) = successor {
            log.consensus()?.hand_over(successor).await.ok()?;
            return None;
        }
        let (began, is_idle) = (Instant::now(), batch.commands.is_empty() && !is_tick_due);
        let outcomes = match is_idle {
            true => Vec::new(),
            false if batch.has_promise => {
                let proposal = propose(term.now_ms(), batch.commands);
                term.promised.make(log, proposal).await?
            }
            false => propose(term.now_ms(), batch.commands).await?,
        };
        if !is_idle {
            took = began.elapsed();
        }
        let follow_up = |state: &State, _| {
            *term.pace.lock() = Pace::of(state);
            let rest = term.pace().rest(term.wake(state));
            (
                term.planner.lock().plan_first_owners(state, term.now_ms()),
                rest,
            )
        };
        let rest;
        (urgent, rest) = log.glance(follow_up).ok()?;
        urgent.truncate(MAX_PLAN);
        for line in log.glance(|state, _| events.lines(state, &outcomes)).ok()? {
            tracing::info!(target: "events", "{line}");
        }
        let mut outcomes = outcomes.into_iter();
        for (refusals, caller) in batch.callers {
            let own = refusals
                .into_iter()
                .filter_map(|refusal| refusal.map(Err).or_else(|| outcomes.next()));
            let _gone = caller.send(own.collect());
        }
        if !rest.is_zero() {
            sleep(rest).await;
        }
    }
}

/// The requests that fit one proposal. With a `deadline`, it waits for the first until then.
async fn gather(arrivals: &mut mpsc::Receiver<Waiting>, deadline: Option<Instant>) -> Vec<Waiting> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    let mut next = match deadline {
        Some(deadline) => timeout_at(deadline, arrivals.recv()).await.ok().flatten(),
        None => arrivals.try_recv().ok(),
    };
    while let Some(waiting) = next {
        bytes += waiting.bytes;
        all.push(waiting);
        next = (bytes < MAX_REQUEST_BYTES)
            .then(|| arrivals.try_recv().ok())
            .flatten();
    }
    all
}

/// For each item of one request, why it is not proposed, unless it is; and who waits for the outcomes.
type Caller = (Vec<Option<Refusal>>, oneshot::Sender<Vec<Outcome>>);

#[derive(Default)]
struct Batch {
    commands: Vec<Command>,
    callers: Vec<Caller>,
    /// Whether a caller has asked for a [promise](crate::promises).
    has_promise: bool,
}

impl Batch {
    fn of(state: &State, term: &Term, voters: &[Peer], waiting: Vec<Waiting>) -> Self {
        let (mut batch, mut placer) = (Self::default(), None);
        for Waiting { work, outcomes, .. } in waiting {
            let commands: Vec<_> = match work {
                Work::Propose(commands) => {
                    let voting = || members_among(state, voters);
                    let admit = |it| state.require_room_to_keep(&it, voting).map(|()| it);
                    commands.into_iter().map(admit).collect()
                }
                Work::Place(groups) => {
                    let placer = placer.get_or_insert_with(|| {
                        let planner = term.planner.lock();
                        let is_slow =
                            |it| planner.slow.contains(&it) || planner.progress.is_stalled(it);
                        (planner.placer(state)).doubting(|node| term.doubts(node) || is_slow(node))
                    });
                    let place = |group: NewGroup| match state.group(group.id) {
                        // A retry must not be refused for the room that it has taken itself.
                        Ok(placed) => Ok(Command::Place(group, placed.nodes().collect())),
                        Err(_) => placer.place(group),
                    };
                    groups.into_iter().map(place).collect()
                }
            };
            let refusals = commands
                .into_iter()
                .map(|it| it.map(|command| batch.commands.push(command)).err());
            batch.callers.push((refusals.collect(), outcomes));
        }
        batch.has_promise = batch.commands.iter().any(is_promise);
        batch
    }
}

fn members_among(state: &State, voters: &[Peer]) -> BTreeSet<NodeId> {
    let member = |it: &Peer| state.node_named(split_contact(&it.address).0);
    voters.iter().filter_map(member).collect()
}

/// The voters to work towards, or none while the `current` ones should stay.
pub(crate) fn next_voters(state: &State, current: &[Peer], term: &Term) -> Vec<Peer> {
    let (now_ms, stalls) = (term.now_ms(), term.stalls.lock());
    let peer = |id| {
        let profile = &state.nodes()[&id].profile;
        peer_of(&profile.name, &profile.address)
    };
    let members = members_among(state, current);
    // The founders vote before they have joined, and must not be dropped for that.
    if members.len() < current.len() && now_ms < state.settings().repair_after_ms {
        return Vec::new();
    }
    let wanted = wanted_voters_avoiding(state, &members, voter_count, now_ms, |it| {
        stalls.has_stalled(&it.profile.name)
    });
    match may_shrink(state, current.len(), wanted.len()) {
        true => wanted.into_iter().map(peer).collect(),
        false => current.to_vec(),
    }
}
