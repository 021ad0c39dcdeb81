//! The calls and copies that take a node through the [`Gate`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;

use super::Node;
use crate::message::{Reply, Request};
use crate::protocol::{Gate, LogId, NodeId, Obstacle, Pass, Start, Step, Survey};
use crate::storage::{Assembly, Condition, Record};
use crate::{Peer, Role};

/// The wait between looks doubles from the first of these to the second.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const MOST_PAUSE: Duration = Duration::from_secs(1);
/// How long voters that could go on wait for [witnesses](Survey::unheard_witnesses).
const WITNESS_PATIENCE: Duration = Duration::from_secs(15);

/// Whom to ask, and where.
pub type Contacts = BTreeMap<NodeId, Peer>;

impl Node {
    /// Returns once the disk holds all that the node has ever promised, with the turn to run Raft.
    pub(super) async fn pass_gate(self: &Arc<Self>) -> io::Result<(Start, OwnedMutexGuard<()>)> {
        let (mut gate, mut contacts, mut pause) = (Gate::default(), Contacts::new(), LEAST_PAUSE);
        let (mut held_since, began) = (None, Instant::now());
        let mut next_step = |gate: &mut Gate, survey: Survey| {
            let (step, unheard) = (gate.step(&survey), survey.unheard_witnesses());
            let is_held = !matches!(step, Step::Wait(_))
                && !unheard.is_empty()
                && held_since.get_or_insert_with(Instant::now).elapsed() < WITNESS_PATIENCE;
            match is_held {
                true => Step::Wait(Obstacle::Missing(unheard)),
                false => step,
            }
        };
        loop {
            let turn = self.turn.clone().lock_owned().await;
            // What it has announced may have gone with a stillborn log.
            if self.storage.read(|log| log.starts.of(self.id()).is_none()) {
                gate = Gate::default();
            }
            let (survey, awaited) = self.look_around(&mut contacts).await?;
            let (was_small, is_restore) = (survey.may_be_outgrown(), survey.is_after_restore());
            let may_all_be_old =
                was_small && !survey.reports.keys().any(|&it| survey.is_intact(it));
            let listens = may_all_be_old && began.elapsed() < self.config.listening;
            let mut step = match awaited.is_empty() && !listens {
                true => next_step(&mut gate, survey),
                false => Step::Wait(Obstacle::Missing(awaited)),
            };
            while let Step::Announce(start, processes) = step {
                let peers = contacts
                    .values()
                    .filter(|it| processes.contains_key(&it.id))
                    .cloned()
                    .collect();
                let survey = self.survey(peers, Some((start, &processes))).await?;
                step = match survey.may_be_outgrown() && !was_small {
                    // Those who knew better have fallen silent.
                    true => Step::Wait(Obstacle::Missing(survey.lacking_voters())),
                    false => next_step(&mut gate, survey),
                };
            }
            match &step {
                Step::Pass(start, pass) if self.catch_up(pass, &contacts).await? => {
                    (self.storage).write([
                        Record::Condition(Condition::Whole),
                        Record::Passed(start.origin),
                    ])?;
                    self.storage.sync().await?;
                    self.state.lock().has_begun_a_restore |= is_restore;
                    self.state.lock().has_caught_up = true;
                    self.apply_committed().await?;
                    return Ok((*start, turn));
                }
                Step::Wait(obstacle) => self.show(obstacle).await?,
                _ => {}
            }
            drop(turn);
            if step == Step::Wait(Obstacle::NoCluster) {
                self.await_caller().await;
            } else {
                sleep(pause).await;
                pause = MOST_PAUSE.min(2 * pause);
            }
        }
    }

    /// Waits with no log. Voters that have this node at another address would never call, so it shows itself to them.
    async fn await_caller(&self) {
        let show_itself = async {
            loop {
                sleep(MOST_PAUSE).await;
                let (voters, me) = (self.transport.voters(), &self.config.me);
                if voters.iter().any(|it| it.id == me.id && it != me) {
                    let others = voters.iter().filter(|it| it.id != me.id);
                    join_all(others.map(|it| self.peek(it))).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.has_caller.notified() => {}
            never = show_itself => never,
        }
    }

    /// Says why the node waits, and shows the state on its disk unless that has been found foreign.
    async fn show(self: &Arc<Self>, obstacle: &Obstacle) -> io::Result<()> {
        match obstacle {
            Obstacle::Stillborn => {
                self.storage.begin_anew(None)?;
                self.state.lock().has_caught_up = false;
                self.machine.clear();
                self.publish(Role::Empty, None, Vec::new());
            }
            _ if self.status.borrow().role == Role::Foreign => {}
            Obstacle::NoCluster => self.publish(Role::Empty, None, Vec::new()),
            Obstacle::Missing(missing) => {
                self.apply_committed().await?;
                self.publish(Role::Waiting, None, missing.clone());
            }
            Obstacle::Foreign => {
                self.machine.clear();
                self.publish(Role::Foreign, None, Vec::new());
            }
        }
        Ok(())
    }

    /// Surveys `contacts`, after adding the callers and the members of every log that is met.
    pub(super) async fn look(&self, contacts: &mut Contacts) -> io::Result<Survey> {
        // With no log it has not run apart, and would be handed one before its folder is recognised.
        let has_log = self.storage.read(|log| log.snapshot.is_some());
        if has_log && self.config.is_copy && !self.state.lock().has_caught_up {
            for peer in &self.config.acquaintances {
                contacts.entry(peer.id).or_insert_with(|| peer.clone());
            }
        }
        let callers = std::mem::take(&mut self.state.lock().callers);
        let (mut survey, mut asked) = (self.survey(Vec::new(), None).await?, Vec::new());
        loop {
            let mut memberships =
                Vec::from_iter(survey.reports.values().flat_map(|it| &it.membership));
            memberships.sort_by_key(|it| it.since);
            // The latest address comes last, and stays.
            let members = memberships.iter().flat_map(|it| it.members.peers());
            contacts.extend(members.map(|peer| (peer.id, peer)).chain(callers.clone()));
            let is_new = |it: &&Peer| !survey.reports.contains_key(&it.id) && !asked.contains(*it);
            let new = Vec::from_iter(contacts.values().filter(is_new).cloned());
            if new.is_empty() {
                let mut moved = self.state.lock().replacements.clone();
                moved.retain(|id, _| !survey.reports.contains_key(id));
                if !moved.is_empty() {
                    let peers = moved.values().cloned().collect();
                    survey
                        .reports
                        .extend(self.survey(peers, None).await?.reports);
                    contacts.extend(moved);
                }
                return Ok(survey);
            }
            asked.extend(new.clone());
            survey.reports.extend(self.survey(new, None).await?.reports);
        }
    }

    /// Asks `peers` and this node for their reports, after any [announcement](Step::Announce).
    pub(super) async fn survey(
        &self,
        peers: Vec<Peer>,
        announcement: Option<(Start, &BTreeMap<NodeId, u64>)>,
    ) -> io::Result<Survey> {
        let (me, has_log) = (self.id(), self.storage.read(|log| log.snapshot.is_some()));
        let ask = |peer: Peer| async move {
            let start = announcement.map(|(start, processes)| (start, processes[&peer.id]));
            let probe = Request::Probe {
                from: self.config.me.clone(),
                has_log,
                start,
            };
            match self.call(&peer, probe).await? {
                Reply::Report(report) if report.is_valid() => Some((peer.id, report)),
                _ => None,
            }
        };
        // Its own disk comes first, so that only a rollback lets others know of a start that it lacks.
        let own = self.report(me, announcement.map(|it| it.0)).await?;
        let others = join_all(peers.into_iter().filter(|peer| peer.id != me).map(ask)).await;
        let reports = others.into_iter().flatten().chain([(me, own)]).collect();
        Ok(Survey { me, reports })
    }

    /// Copies what `pass` names, and tells whether its source still had it.
    pub(super) async fn catch_up(&self, pass: &Pass, contacts: &Contacts) -> io::Result<bool> {
        let starts = pass
            .starts
            .iter()
            .map(|(node, start)| Record::Start(node, start));
        self.storage
            .write(starts.chain([Record::Vote(pass.vote)]))?;
        let mut arriving = Assembly::default();
        loop {
            let index = self
                .storage
                .read(|log| log.history.shared_length(&pass.history));
            let Some(target) = pass.history.last().filter(|last| last.index >= index) else {
                self.storage
                    .write(pass.history.committed().map(Record::Commit))?;
                return Ok(true);
            };
            let fetch = Request::Fetch {
                target,
                index,
                offset: arriving.offset(),
            };
            match self.call(&contacts[&pass.source], fetch).await {
                Some(Reply::Entries(entries)) => {
                    self.storage.write([Record::Truncate(index)])?;
                    self.storage.write(entries.into_iter().map(Record::Entry))?;
                }
                Some(Reply::Chunk(vote, chunk)) => {
                    if let Some(snapshot) = arriving.add(chunk)? {
                        self.storage.write([Record::Vote(vote)])?;
                        self.storage.install(snapshot)?;
                    }
                }
                _ => return Ok(false),
            }
            self.state.lock().fetched += 1;
        }
    }

    /// Brings the state up to what the log knows to be committed.
    async fn apply_committed(self: &Arc<Self>) -> io::Result<()> {
        let node = self.clone();
        let apply = move || {
            let Self {
                storage, machine, ..
            } = &*node;
            let snapshot = storage.read(|log| log.snapshot.clone());
            if let Some(snapshot) = snapshot.filter(|it| Some(it.last()) > machine.applied()) {
                machine.restore(&snapshot)?;
            }
            let indices = LogId::length(machine.applied())
                ..LogId::length(storage.read(|log| log.committed()));
            let entries = storage.read(|log| Vec::from_iter(log.entries(indices).cloned()));
            entries
                .iter()
                .try_for_each(|entry| machine.apply(entry).map(drop))
        };
        spawn_blocking(apply).await?
    }
}
