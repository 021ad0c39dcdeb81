//! The two ways to begin a history without a majority's consent. Neither happens by itself.
//!
//! A founding first has each voter sync that it is *enlisted*, and then writes entry 0 on one of them. So
//! the gate can tell a founder's empty disk from a wiped one, and needs no rule of its own for a new cluster.
//! Until a leader commits an entry, nothing is promised: another founding may take the voters, and the log
//! is then [dropped](Obstacle::Stillborn).

use futures_util::future::try_join_all;
use openraft::vote::RaftTerm;
use tokio::time::{sleep, timeout};

use super::startup::Contacts;
use super::{CALL_TIMEOUT, Node};
use crate::message::{Reply, Request};
use crate::protocol::{Epoch, LogId, Members, Obstacle, Pass, Standing, Survey, Term, Vote};
use crate::raft::{HEARTBEAT, LEASE};
use crate::storage::{Condition, Entry, Payload, Record, Snapshot};
use crate::{Error, Peer};

impl Node {
    pub async fn found(&self, founders: Members, state: Vec<u8>) -> Result<(), Error> {
        if founders.peers().next().map(|first| first.id) != Some(self.id()) {
            return Err(Error::NotFirstFounder);
        }
        let (survey, vote) = (
            self.check_blank(&founders).await?,
            self.usurp(Term::default()),
        );
        let processes = |peer: Peer| (survey.reports[&peer.id].process, peer);
        let calls = founders.peers().map(processes);
        let calls = Vec::from_iter(
            calls.map(|(process, peer)| self.enlist_peer(peer, process, vote.epoch)),
        );
        try_join_all(calls).await?;
        let turn = self.blank_turn().await?;
        if self.storage.read(|log| log.founding) != Some((vote.epoch, self.process)) {
            return Err(Error::Unheard(self.config.me.clone()));
        }
        self.storage.write([Record::Vote(vote)])?;
        self.storage
            .install(Snapshot::first(vote.epoch, founders.clone(), state))?;
        self.has_caller.notify_one();
        self.storage.sync().await?;
        drop(turn);
        _ = timeout(LEASE, self.stand_once_all_run(&founders)).await;
        Ok(())
    }

    async fn enlist_peer(&self, peer: Peer, process: u64, epoch: Epoch) -> Result<(), Error> {
        if peer.id == self.id() {
            return self.enlist(Some(epoch)).await;
        }
        match self.call(&peer, Request::Enlist(epoch, process)).await {
            Some(Reply::Report(_)) => Ok(()),
            _ => Err(Error::Unheard(peer)),
        }
    }

    /// Has an empty disk be a founder's under `epoch`, and under no other.
    pub async fn enlist(&self, epoch: Option<Epoch>) -> Result<(), Error> {
        let _turn = self.blank_turn().await?;
        if epoch.is_some() || self.storage.read(|log| log.founding.is_some()) {
            self.storage
                .begin_anew(epoch.map(|it| (it, self.process)))?;
        }
        Ok(self.storage.sync().await?)
    }

    /// Waits for the gate to pause, and fails unless the disk is empty then.
    async fn blank_turn(&self) -> Result<tokio::sync::MutexGuard<'_, ()>, Error> {
        let (turn, me) = (
            timeout(CALL_TIMEOUT, self.turn.lock()).await,
            self.config.me.clone(),
        );
        match (self.storage).read(|log| log.condition == Condition::Blank && log.snapshot.is_none())
        {
            true => turn.map_err(|_| Error::Unheard(me)),
            false => Err(Error::Founded(me)),
        }
    }

    /// Spares a new cluster the wait for its first election timeout.
    async fn stand_once_all_run(&self, founders: &Members) -> Option<()> {
        loop {
            let reports = self
                .survey(founders.peers().collect(), None)
                .await
                .ok()?
                .reports;
            sleep(HEARTBEAT / 10).await;
            if reports.values().all(|it| it.standing == Standing::CaughtUp) {
                let running = self.running().filter(|it| it.leader().is_none())?;
                return running.raft.trigger().elect(false).await.ok();
            }
        }
    }

    async fn check_blank(&self, founders: &Members) -> Result<Survey, Error> {
        let survey = self.survey(founders.peers().collect(), None).await?;
        let reports = &survey.reports;
        let is_used = |peer: &Peer| {
            (reports.get(&peer.id))
                .is_some_and(|it| it.standing != Standing::Blank || it.membership.is_some())
        };
        let silent = founders
            .peers()
            .find(|peer| !reports.contains_key(&peer.id));
        let error = founders.peers().find(is_used).map(Error::Founded);
        error.or(silent.map(Error::Unheard)).map_or(Ok(survey), Err)
    }

    pub async fn recover(&self, first: Option<Vec<u8>>) -> Result<Vec<Peer>, Error> {
        let mut contacts = Contacts::new();
        self.find_survivors(&mut contacts).await?;
        let _turn = self.take_turn().await;
        let (survey, members) = self.find_survivors(&mut contacts).await?;
        let pass = Pass::from(&survey);
        if !self.catch_up(&pass, &contacts).await? {
            return Err(Error::Unheard(contacts[&pass.source].clone()));
        }
        let (term, index) = self
            .storage
            .read(|log| (log.vote.epoch.term, log.history.length()));
        let (vote, voters) = (self.usurp(term), members.peers().collect());
        let command = first.map(|it| Payload::Command(it.into()));
        let payloads = [Payload::Members(members.into())]
            .into_iter()
            .chain(command);
        let entries = (index..).zip(payloads).flat_map(|(index, payload)| {
            let id = LogId {
                epoch: vote.epoch,
                index,
            };
            [Record::Entry(Entry { id, payload }), Record::Commit(id)]
        });
        let records = [Record::Vote(vote)].into_iter().chain(entries);
        self.storage
            .write(records.chain([Record::Condition(Condition::Whole)]))?;
        self.state.lock().has_recovered = true;
        self.has_caller.notify_one();
        self.storage.sync().await?;
        Ok(voters)
    }

    /// The nodes in reach that share the latest history, and those of them that are to vote.
    async fn find_survivors(&self, contacts: &mut Contacts) -> Result<(Survey, Members), Error> {
        let (survey, awaited) = self.look_around(contacts).await?;
        let missing = match survey.sufficient_part() {
            Ok(_) if awaited.is_empty() => return Err(Error::HasMajority),
            Ok(part) => part.lacking_voters(),
            Err(Obstacle::Missing(missing)) => missing,
            Err(_) => return Err(Error::NothingToRecover),
        };
        let survey = survey.without_those_apart().agreeing_with(self.id());
        let survey = survey.agreeing_with(survey.latest().0);
        let old = &survey.membership().ok_or(Error::NothingToRecover)?.members;
        let survives = |it: &Peer| {
            old.is_voter(it.id) && survey.reports.contains_key(&it.id) && !missing.contains(it)
        };
        let members = Members::new(old.peers().filter(survives).chain([self.config.me.clone()]));
        Ok((survey, members))
    }

    /// A vote by which this node leads after `term`, though nobody has elected it.
    fn usurp(&self, term: Term) -> Vote {
        Vote {
            epoch: Epoch {
                term: term.next(),
                leader: self.id(),
            },
            is_elected: true,
        }
    }

    /// Waits for the gate to pause, and ends Raft if it runs or begins to.
    async fn take_turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let mut turn = std::pin::pin!(self.turn.lock());
        loop {
            tokio::select! {
                biased;
                turn = &mut turn => return turn,
                () = sleep(HEARTBEAT) => self.start_again(),
            }
        }
    }
}
