//! Does what a [`Coordinator`] asks for, on a node or in a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use regraft_circuit::{Circuit, Coupling};
use regraft_job::Round;
use regraft_job::announcement::Announcement;
use regraft_node::{Bytes, Client, Error, GroupSpec, GroupStatus, NodeName};
use regraft_rules::Library;
use regraft_store::{Input, Libraries, Root, Wire};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::JobFeed;
use super::coordinator::{Action, Coordinator, Report};
use super::gather::Berths;
use super::recut::next_sizes;
use crate::blocking::work_on;

/// How long a node has to show that it is there, or to tell something that is only a hint.
pub(super) const PROBE: Duration = Duration::from_secs(1);
/// A new group that takes longer has a slow replica, and another is tried.
const FOUNDING: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(250);
/// The pause after a round that was refused doubles up to this, since each leaves some groups behind.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// How many regions are moved at once.
pub(super) static TRANSFERS: Semaphore = Semaphore::const_new(32);
/// How many groups that were refused ask the nodes for memory again and again. These turns are their own,
/// so that they hold up no group that fits.
pub static WAITS: Semaphore = Semaphore::const_new(32);

/// The latest lack of memory on the nodes that one of a circuit's groups has waited for.
pub type Shortage = Arc<Mutex<Option<Error>>>;

/// Where the groups of one circuit are saved, and what they have in common.
#[derive(Clone)]
pub struct Site {
    /// Reaches the store.
    pub client: Client,
    /// The job's ID.
    pub job: Arc<str>,
    /// What the catalogue says of the job.
    pub feed: Arc<JobFeed>,
    /// The circuit's rules.
    pub library: Arc<Library>,
    /// The pairs that its result may use.
    pub coupling: Option<Arc<Coupling>>,
    /// The cache of the replicas, if they are in this process.
    pub local: Option<Arc<Libraries>>,
    /// Whether the nodes lack the memory for a group.
    pub shortage: Shortage,
}

/// New groups that no round lists yet. Dropping this closes them, so that they give way on a node that
/// is short of memory.
pub(super) struct Unlisted<'a>(pub &'a Client, pub Vec<GroupSpec>);

impl Unlisted<'_> {
    fn abandon(&mut self) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            return;
        };
        for spec in self.1.drain(..) {
            let client = self.0.clone();
            runtime.spawn(async move { client.begin_closing(&spec).await });
        }
    }

    /// Leaves them open, for a round that is about to list them.
    pub fn keep(&mut self) {
        self.1.clear();
    }
}

impl Drop for Unlisted<'_> {
    fn drop(&mut self) {
        self.abandon();
    }
}

impl Site {
    /// Saves `root` in a new group. After an error, the group is not used again.
    pub async fn found(
        &self,
        name: &str,
        root: &Arc<Circuit>,
        frame: &[u8],
    ) -> Result<GroupSpec, Error> {
        let input = Input {
            library: &self.library,
            circuit: root,
            frame,
            coupling: self.coupling.as_deref(),
        };
        let (group, batches) = work_on(root.gates.len(), || input.pack(rand::random()));
        if let Some(local) = &self.local {
            local.lend(root, &batches);
        }
        let spec = self.client.found_for(&self.job, name, group, root).await?;
        let mut founded = Unlisted(&self.client, vec![spec.clone()]);
        self.client.save_input(&spec, batches).await?;
        founded.keep();
        Ok(spec)
    }

    /// Notes the `cause` of a refusal if it is a lack of memory that may pass, and tells whether it is.
    pub fn note_shortage(&self, cause: &Error) -> bool {
        let may_pass = matches!(cause, Error::NoRoom { may_pass: true, .. });
        if may_pass {
            *self.shortage.lock() = Some(cause.clone());
        }
        may_pass
    }

    /// Saves a region, for as long as trying again may help. One that `holds_room` for the rest of its round
    /// waits for more only so long, since whoever has that may be waiting too.
    pub async fn found_region(
        self,
        name: String,
        root: Arc<Circuit>,
        holds_room: bool,
    ) -> Result<GroupSpec, Error> {
        let is_refused = AtomicBool::new(false);
        let found = || async {
            let (mut site, waits) = (self.clone(), is_refused.load(Relaxed));
            site.client =
                (site.client.with_patience(FOUNDING)).waiting_for_room(waits || holds_room);
            let _turn = if waits { &WAITS } else { &TRANSFERS }.acquire().await;
            let mut founded = site.found(&name, &root, &[]).await;
            match &mut founded {
                Err(Error::NoRoom { may_pass, .. }) if holds_room => *may_pass = false,
                Err(cause) => is_refused.store(site.note_shortage(cause), Relaxed),
                Ok(_) => {}
            }
            founded
        };
        insist(&format!("save {name}"), found).await
    }

    /// Saves a circuit's first round, likewise. Only its client may, before it follows the circuit.
    pub async fn announce(&self, round: Round) -> Result<(), Error> {
        let (name, number) = (round.home.name.clone(), round.number);
        let (regions, ms) = (round.part.circuits.len(), round.made_ms);
        self.save_note(&name, Announcement::Round(Box::new(round)))
            .await?;
        tracing::debug!(name, number, regions, ms, "a round is announced");
        Ok(())
    }

    /// Saves any other round, unless the circuit has ended or has such a round already. Its groups
    /// are named first, so that a client which [ends the circuit](super::finale) meanwhile closes them.
    pub async fn propose(&self, round: Round) -> Result<(), Error> {
        let (name, home) = (&round.home.name, round.home.spec.id);
        let groups = round.regions().map(|(spec, _)| spec.clone()).collect();
        self.save_note(name, Announcement::Founded(home, groups))
            .await?;
        let read = || self.client.read_catalogue_even_if_stale();
        let is_stale = insist("read the catalogue", read).await?;
        let course = self.feed.course(home);
        let is_late = (course.rounds.current()).is_some_and(|it| it.number >= round.number);
        // A stale catalogue may have lost the circuit's end, which its groups then show.
        let searched: Vec<_> = match course.rounds.current() {
            Some(current) => current.regions().map(|(spec, _)| spec).collect(),
            None => vec![&round.home.spec],
        };
        let is_closing = async || {
            let statuses = join_all(Vec::from_iter(searched.iter().map(|it| self.statuses(it))));
            (statuses.await.iter().flatten()).any(|status| status.stats.is_closing)
        };
        if !(course.has_ended || is_late || (is_stale && is_closing().await)) {
            let made_ms = round.made_ms.max(self.feed.clock.now_ms());
            return self.announce(Round { made_ms, ..round }).await;
        }
        let listed = course.rounds.groups(&round.home.spec);
        let new = round.regions().filter(|(spec, _)| !listed.contains(spec));
        Unlisted(&self.client, new.map(|(spec, _)| spec.clone()).collect()).abandon();
        Ok(())
    }

    /// Those of the replicas of `group` that answer at once.
    pub(super) async fn statuses(&self, group: &GroupSpec) -> Vec<GroupStatus> {
        let client = self.client.with_patience(PROBE);
        let calls = (group.replicas.iter()).map(|node| client.group_status(node, group.id));
        join_all(calls).await.into_iter().flatten().collect()
    }

    async fn save_note(&self, name: &str, note: Announcement) -> Result<(), Error> {
        let note = Bytes::from(note.to_bytes());
        let save = || self.client.announce(&self.job, note.clone());
        insist(&format!("announce a round of {name}"), save).await
    }

    /// Does `action`.
    pub async fn run(self, action: Action) -> Option<Report> {
        match action {
            Action::Gather(place, region) => Some(self.gather(place, &region).await),
            Action::Found(place, name, root) => {
                let founded = self.found_region(name, root, true).await;
                Some(founded.map_or(Report::Failed, |spec| Report::Founded(place, spec)))
            }
            Action::Announce(round) => self.propose(*round).await.err().map(|_| Report::Failed),
        }
    }

    /// One that is slow to answer may well be busy cutting.
    pub(super) async fn count_alive(&self, nodes: &[NodeName], home: &GroupSpec) -> usize {
        let client = self.client.with_patience(PROBE);
        let answers = join_all(nodes.iter().map(|node| client.group_status(node, home.id))).await;
        let is_dead = |answer: &&Result<_, _>| matches!(answer, Err(Error::Unreachable { .. }));
        nodes.len() - answers.iter().filter(is_dead).count()
    }
}

/// The root of a group.
pub async fn fetch_root(client: Client, spec: GroupSpec) -> anyhow::Result<Arc<Circuit>> {
    let bytes = client
        .blobs(&spec, &client.root(&spec).await?.circuit)
        .await?;
    Ok(Arc::new(
        spawn_blocking(move || Root::decode_circuit(&bytes)).await??,
    ))
}

/// Repeats `attempt` until it succeeds or fails for good. `what` it does goes into the log.
pub async fn insist<T, F>(what: &str, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match attempt().await {
            Err(cause) if !cause.is_permanent() => tracing::warn!(%cause, "cannot {what} yet"),
            outcome => return outcome.inspect_err(|cause| tracing::warn!(%cause, "cannot {what}")),
        }
        sleep(RETRY).await;
    }
}

/// Coordinates the circuit whose own group is `home` until its last round, after the coordinators of
/// that group's first `seniors` nodes. Something else must keep the client's catalogue up to date.
pub async fn coordinate(site: Site, home: GroupSpec, seniors: usize) {
    let (feed, mut actions) = (&site.feed, JoinSet::new());
    let mut news = feed.watch(home.id);
    let (mut coordinator, mut room) = (Coordinator::new(site.library.clone()), None);
    let (mut founded, mut berths) = (Unlisted(&site.client, Vec::new()), Berths::default());
    let (mut next_try, mut rest) = (Instant::now(), PROBE);
    loop {
        let course = news.borrow_and_update().clone();
        if coordinator.hear(&course.rounds) {
            (actions, next_try, rest) = (JoinSet::new(), Instant::now(), PROBE);
            founded.abandon();
            if let Some(round) = course.rounds.current().filter(|it| it.may_leave_gain()) {
                tokio::spawn(site.clone().carry_late_gain(Round::clone(round), seniors));
            }
        }
        let is_over =
            |round: &Arc<Round>| round.is_last() || feed.clock.now_ms() >= round.plan.end_ms();
        if course.has_ended || course.rounds.current().is_some_and(is_over) {
            return;
        }
        let alive = match coordinator.due_ms(0) {
            Some(due_ms) if due_ms <= feed.clock.now_ms() => {
                site.count_alive(&home.replicas[..seniors], &home).await
            }
            _ => seniors,
        };
        let now_ms = feed.clock.now_ms();
        let mut is_ready = coordinator.due_ms(0).is_none();
        if let Some(round) = course.rounds.current()
            && coordinator.due_ms(alive).is_some_and(|it| it <= now_ms)
            && next_try <= Instant::now()
        {
            let successors =
                |sizes: Vec<u64>| next_sizes(round, sizes.iter().sum::<u64>() as usize);
            // One that lacks the memory for the whole circuit leaves it to the next.
            match site.prepare_cut(&round.part.circuits, successors).await {
                Ok(secured) => {
                    (room, berths) = (Some(secured.0), secured.1);
                    is_ready = !news.has_changed().unwrap_or(false);
                }
                Err(cause) => {
                    tracing::debug!("cannot cut {} yet: {cause:#}", home.id);
                    // Circuits that have each got a part of the room must not meet again.
                    next_try = Instant::now() + PROBE.mul_f64(0.5 + rand::random::<f64>());
                }
            }
        }
        let due = match is_ready {
            true => block_in_place(|| coordinator.poll(feed.clock.now_ms(), alive)),
            false => Vec::new(),
        };
        // What the cut has left in memory is measured.
        room.take_if(|_| !coordinator.is_gathering());
        for action in due {
            if let Action::Announce(_) = &action {
                founded.keep();
            }
            actions.spawn(match action {
                Action::Found(..) => berths.next(&site).run(action),
                _ => site.clone().run(action),
            });
        }
        if !coordinator.is_gathering() {
            berths = Berths::default();
        }
        if actions.is_empty() {
            founded.abandon();
        }
        let due_ms = coordinator.due_ms(0).unwrap_or(0);
        let wait = (due_ms
            .checked_sub(feed.clock.now_ms())
            .map(Duration::from_millis))
        .or(next_try.checked_duration_since(Instant::now()));
        tokio::select! {
            _ = news.changed() => {}
            // A reading may bring the clock forward.
            () = sleep(wait.unwrap_or(PROBE).min(PROBE)) => {}
            Some(done) = actions.join_next() => match done {
                Ok(report) => {
                    match &report {
                        Some(Report::Founded(_, spec)) => founded.1.push(spec.clone()),
                        Some(Report::Failed) => {
                            while let Some(done) = actions.try_join_next() {
                                if let Ok(Some(Report::Founded(_, spec))) = done {
                                    founded.1.push(spec);
                                }
                            }
                            actions = JoinSet::new();
                            next_try = Instant::now() + rest;
                            rest = LONGEST_REST.min(2 * rest);
                        }
                        _ => {}
                    }
                    report.into_iter().for_each(|it| coordinator.report(it));
                }
                Err(cause) => return tracing::error!(%cause, "a coordinator gives up"),
            }
        }
    }
}
