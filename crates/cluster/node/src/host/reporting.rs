//! What a node tells control of its replicas, and what it asks beyond its orders.

use std::time::Duration;

use regraft_control::{Command, Seating};
use regraft_runtime::time::Instant;
use regraft_store::{GroupId, Standing};
use tokio::time::{sleep, timeout};

use super::plan::Post;
use super::slots::{Slot, Source, State};
use super::tenure::Tenure;
use super::{GroupHandle, Host};
use crate::spec::generations_of;

/// How often all replicas are looked at, if none has news.
const LOOK_GAP: Duration = Duration::from_secs(2);
/// What happens within this time shares one call.
const GATHERING: Duration = Duration::from_millis(20);
const MOST_AT_ONCE: usize = 1_000;
/// A replica that lacks records for less than this is not worth a decision.
const LACK_PATIENCE: Duration = Duration::from_secs(10);

/// What control is told of a replica.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    /// It holds all that is saved.
    Whole,
    Behind,
    /// It is behind for want of peers that have caught up, and [volunteers](Command::Volunteer) its log.
    Waiting,
    /// It has only restarted, and [waits](Command::Wait) likewise.
    Restarted {
        is_stale: bool,
    },
}

impl Slot {
    /// How the replica stands, if that is known.
    ///
    /// One that has only restarted is not called behind. After a blackout that would be all of them, and
    /// control would have none left to give the dead holders' seats away by. Only control knows whether
    /// its peers are down.
    fn word(&self) -> Option<Word> {
        match &self.state {
            // Control takes it for word that a successor has all of this log, too.
            State::Open(group) if group.status().is_caught_up() => {
                (!self.tenure.may_lack_saved || group.has_been_settled()).then_some(Word::Whole)
            }
            State::Open(group) if self.tenure.is_behind || group.is_known_to_lack() => {
                Some(match group.may_volunteer() {
                    true => Word::Waiting,
                    false => Word::Behind,
                })
            }
            State::Open(group) if group.may_volunteer() => Some(Word::Restarted {
                is_stale: group.standing() == Standing::Stale,
            }),
            State::Stopped(_) => Some(Word::Behind),
            State::Closed if self.rest.is_some() && self.bookmark.is_some() => Some(Word::Whole),
            _ => None,
        }
    }

    /// What control has yet to be told of it.
    fn news(&mut self) -> Option<Word> {
        let word = self
            .word()
            .filter(|_| matches!(self.source, Source::Orders(_)))?;
        self.lacking_since =
            (word != Word::Whole).then(|| self.lacking_since.unwrap_or_else(Instant::now));
        if (self.lacking_since).is_some_and(|it| it.elapsed() < LACK_PATIENCE) {
            return None;
        }
        match word {
            Word::Whole => (self.tenure.is_behind || self.owes_word).then_some(word),
            Word::Behind => (!self.tenure.is_behind).then_some(word),
            // The orders do not show it, and the holders that serve may go at any time.
            Word::Waiting | Word::Restarted { .. } => {
                self.lacking_since = Some(Instant::now());
                Some(word)
            }
        }
    }
}

impl Host {
    /// Tells control which replicas have caught up or fallen behind, and which logs are gone. A report
    /// is repeated until the orders show it.
    pub(super) async fn report(self) {
        let mut told: Vec<(GroupId, Post, Word)> = Vec::new();
        loop {
            if timeout(LOOK_GAP, self.0.has_reports.notified())
                .await
                .is_err()
            {
                told.clear();
            }
            sleep(GATHERING).await;
            let Some(reporter) = self.reporter() else {
                continue;
            };
            let forfeits = self.0.slots.lock().forfeits.clone();
            let forfeit = |&id| Command::Forfeit(id, reporter.node());
            let mut commands = Vec::from_iter(forfeits.iter().map(forfeit));
            {
                let (slots, earlier) = (&mut *self.0.slots.lock(), std::mem::take(&mut told));
                for (&id, slot) in &mut slots.groups {
                    if let Some((word, post)) = slot.news().zip(slot.tenure.post_of(self.name())) {
                        told.push((id, post, word));
                    }
                }
                told.sort_unstable();
                let news = told.iter().filter(|it| earlier.binary_search(it).is_err());
                commands.extend(news.map(|&(id, (seat, generation), word)| match word {
                    Word::Waiting => reporter.volunteer(id, seat, generation),
                    Word::Restarted { is_stale } => reporter.wait(id, (seat, generation), is_stale),
                    _ => reporter.report(id, seat, generation, word == Word::Whole),
                }));
                let release = |(id, left)| Command::Release(id, reporter.node(), left);
                commands.extend(slots.releases.drain(..).map(release));
            }
            let mut is_told = true;
            for commands in commands.chunks(MOST_AT_ONCE) {
                is_told &= (self.client().control().propose(commands.into()).await).is_ok();
            }
            if is_told {
                self.0.slots.lock().forfeits.drain(..forfeits.len());
            }
        }
    }

    /// Confirms the seats of the waiting replicas whose group has every storing node that is known here. No seat can
    /// have moved then, and control needs all of five machines after a blackout, where a group needs four.
    fn confirm_fixed_seats(&self) {
        let Some(network) = self.network() else {
            return;
        };
        let (cluster, voters) = (network.cluster(), self.client().control().learnt().len());
        let stores = |name: &_| {
            cluster
                .members()
                .iter()
                .all(|it| it.name != *name || it.store)
        };
        let mut nodes = Vec::from_iter(
            cluster
                .members()
                .iter()
                .filter(|it| it.store)
                .map(|it| it.name.clone()),
        );
        if nodes.len().max(voters) > regraft_store::MAX_REPLICAS {
            return;
        }
        nodes.extend(network.learnt().into_keys().filter(stores));
        let waiting = Vec::from_iter(
            self.0
                .slots
                .lock()
                .open()
                .filter(|it| !it.is_confirmed() && !it.status().is_caught_up())
                .cloned(),
        );
        for group in waiting {
            let tenure = group.tenure();
            let seats = &tenure.spec.replicas;
            if voters <= seats.len() && nodes.iter().all(|it| seats.contains(it)) {
                group.confirm(tenure.generations);
            }
        }
    }

    /// Takes its peers' word for the seats that it was given while it was down, for want of control's. Such a
    /// replica is like one whose disk has gone back. A folder that has never had orders may be another's replacement.
    async fn take_missed_seats(&self) {
        if self.has_joined() || self.position().is_none() {
            return;
        }
        let Some(network) = self.network() else {
            return;
        };
        let mut nodes = std::collections::BTreeSet::from_iter(network.learnt().into_keys());
        nodes.extend(
            network
                .cluster()
                .members()
                .iter()
                .filter(|it| it.store)
                .map(|it| it.name.clone()),
        );
        let census = self.client().census_of(&Vec::from_iter(nodes), None).await;
        let slots = &mut *self.0.slots.lock();
        for tenure in census.into_iter().filter_map(|it| Tenure::new(it.job, it)) {
            let is_founder = tenure.post_of(self.name()).is_some_and(|post| post.1 == 0);
            if is_founder && !self.has_joined() && !slots.groups.contains_key(&tenure.spec.id) {
                let is_behind = true;
                self.take_tenure(
                    slots,
                    Tenure {
                        is_behind,
                        ..tenure
                    },
                    Source::Disk,
                    None,
                );
            }
        }
    }

    /// Runs for as long as the node does.
    pub(super) async fn inquire(self) {
        // Control may have had its time already, while the folder was sealed.
        let first_gap = LOOK_GAP.min((2 * LOOK_GAP).saturating_sub(self.0.started.elapsed()));
        let without_control = async {
            sleep(first_gap).await;
            loop {
                self.confirm_fixed_seats();
                sleep(LOOK_GAP / if self.has_joined() { 1 } else { 10 }).await;
            }
        };
        // In a large cluster control outlasts any group, and all would ask all.
        let missed = async {
            sleep(first_gap).await;
            for turn in 0..6 {
                if self.client().control().learnt().len() <= regraft_store::MAX_REPLICAS {
                    self.take_missed_seats().await;
                }
                sleep(LOOK_GAP * (1 << turn)).await;
            }
        };
        tokio::join!(self.ask_control(), without_control, missed);
    }

    /// Asks control for the seats of the replicas that wait for its word to catch up from all their peers,
    /// and for the groups whose logs the orders do not mention.
    async fn ask_control(&self) {
        loop {
            let _no_news = timeout(LOOK_GAP, self.0.has_inquiries.notified()).await;
            sleep(GATHERING).await;
            let waits =
                |group: &&GroupHandle| !group.is_confirmed() && !group.status().is_caught_up();
            let question = |(&id, slot): (&GroupId, &Slot)| {
                let waiting = slot.handle().filter(waits).cloned();
                let is_due = match slot.source {
                    Source::Disk => self.has_joined(),
                    Source::Orders(_) => waiting.is_some(),
                    Source::Inquiry => false,
                };
                is_due.then_some((id, waiting))
            };
            let questions = Vec::from_iter(self.0.slots.lock().groups.iter().filter_map(question));
            for questions in questions.chunks(MOST_AT_ONCE) {
                let (client, ids) = (
                    self.client(),
                    Vec::from_iter(questions.iter().map(|it| it.0)),
                );
                let answers = client.control().seats(&ids).await;
                for ((id, waiting), seating) in questions.iter().zip(answers.unwrap_or_default()) {
                    // Control cannot move the seats of a group that a recovery has made it forget.
                    if let Some(group) = waiting {
                        group.confirm(
                            seating
                                .as_ref()
                                .map_or(group.tenure().generations, generations_of),
                        );
                    }
                    self.place_unmentioned(*id, seating);
                }
            }
        }
    }

    /// A node that was removed, or whose disk has gone back, has logs that control does not wait for.
    fn place_unmentioned(&self, id: GroupId, seating: Option<Seating>) {
        seating.iter().for_each(|it| _ = self.client().learn(it));
        let slots = &mut *self.0.slots.lock();
        let Some(slot) = slots
            .groups
            .get_mut(&id)
            .filter(|it| it.source == Source::Disk)
        else {
            return;
        };
        slot.source = Source::Inquiry;
        let tenure = seating.and_then(|it| Tenure::new(slot.tenure.job, it));
        // A seat that it has been given meanwhile is in its next orders.
        if let Some(tenure) = tenure.filter(|it| it.post_of(self.name()).is_none()) {
            self.take_tenure(slots, tenure, Source::Inquiry, None);
        }
    }
}
