//! A node's answers to its peers.

use std::io;

use openraft::raft::{
    AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest, VoteResponse,
};

use super::{Node, Running};
use crate::message::{Answer, Call, Envelope, RaftRequest, Reply, Request};
use crate::protocol::{LogId, NodeId, Report, Standing, Start, Vote};
use crate::raft::Types;
use crate::storage::{Chunk, Log, Record, decode};
use crate::{Peer, Role};

impl Node {
    /// `None` refuses the request.
    pub async fn serve(&self, request: &[u8]) -> Option<Reply> {
        let (to, request): Envelope = decode(request).ok()?;
        if to != self.id() || matches!(self.status.borrow().role, Role::Stopped(_)) {
            return None;
        }
        match request {
            Request::Probe {
                from,
                has_log,
                start,
            } => {
                if has_log {
                    self.note_caller(from.clone());
                } else {
                    self.note_replacement(&from);
                }
                let start =
                    start.and_then(|(start, process)| (process == self.process).then_some(start));
                self.report(from.id, start).await.ok().map(Reply::Report)
            }
            Request::Fetch {
                target,
                index,
                offset,
            } => self.storage.read(|log| fetch(log, target, index, offset)),
            Request::Raft(request) => self.serve_raft(*request).await,
            Request::Enlist(epoch, process) if process == self.process => {
                self.enlist(Some(epoch)).await.ok()?;
                self.report(to, None).await.ok().map(Reply::Report)
            }
            Request::Enlist(..) => None,
            Request::Candidates => Some(Reply::Candidates(self.transport.candidates())),
        }
    }

    fn note_caller(&self, caller: Peer) {
        self.state.lock().callers.insert(caller.id, caller);
        self.has_caller.notify_one();
    }

    /// Notes a `caller` with no log, if it is a member at another address.
    fn note_replacement(&self, caller: &Peer) {
        let known = self
            .storage
            .read(|log| log.membership()?.members.peer(caller.id));
        if known.is_some_and(|it| it != *caller) {
            (self.state.lock().replacements).insert(caller.id, caller.clone());
        }
    }

    /// Syncs any `start` of the node that asks, and then describes the disk.
    pub(super) async fn report(&self, asker: NodeId, start: Option<Start>) -> io::Result<Report> {
        if let Some(start) = start {
            self.storage.write([Record::Start(asker, start)])?;
            self.storage.sync().await?;
        }
        // In this order, so that no log from before the gate is said to be caught up.
        let has_caught_up = self.state.lock().has_caught_up;
        let mut report = self.storage.read(|log| log.report(self.process));
        let is_only_touched = self.config.is_in_place && report.intact_since.is_some();
        report.is_copy = self.config.is_copy && !is_only_touched && !has_caught_up;
        if has_caught_up {
            (report.standing, report.intact_since) = (Standing::CaughtUp, None);
        }
        Ok(report)
    }

    async fn serve_raft(&self, request: RaftRequest) -> Option<Reply> {
        let (
            RaftRequest {
                vote,
                introduction,
                expected,
                call,
            },
            running,
        ) = (request, self.running());
        if let Some((caller, history)) = introduction {
            self.note_caller(caller);
            if self.storage.read(|log| log.history.is_foreign_to(&history)) {
                return None;
            }
            match &running {
                Some(running) => running.admit(vote),
                None => return Some(Reply::Copying(self.state.lock().fetched)),
            }
        } else if !running.as_ref().is_some_and(|it| it.has_admitted(vote)) {
            return Some(Reply::Introduce);
        }
        let running = running?;
        if matches!(call, Call::PreVote { .. }) && self.truce.holds() {
            return None;
        }
        // An earlier start was cut short after it had announced itself to a few.
        if let Some(later) = expected.filter(|&it| it > running.start) {
            self.storage.write([Record::Start(self.id(), later)]).ok()?;
            running.end();
            return None;
        }
        let answer = running.answer(vote, call).await?;
        let starts = self
            .storage
            .read(|log| Some(log.starts.for_answer(vote, &log.membership()?.members)))?;
        Some(Reply::Raft {
            start: running.start,
            starts,
            answer,
        })
    }
}

fn fetch(log: &Log, target: LogId, index: u64, offset: usize) -> Option<Reply> {
    let snapshot = log
        .snapshot
        .as_ref()
        .filter(|_| log.history.contains(target))?;
    Some(match index < log.first_index() {
        true => Reply::Chunk(log.vote, snapshot.chunk(offset)),
        false => Reply::Entries(log.page(index..target.index + 1)),
    })
}

impl Running {
    async fn answer(&self, vote: Vote, call: Call) -> Option<Answer> {
        let candidacy = |last: Option<LogId>, handed_over_by: Option<Vote>| VoteRequest {
            vote: vote.into(),
            last_log_id: last.map(Into::into),
            leadership_transfer_from: handed_over_by.map(Into::into),
        };
        Some(match call {
            Call::PreVote { last } => self.raft.pre_vote(candidacy(last, None)).await.ok()?.into(),
            Call::Vote {
                last,
                handed_over_by,
            } => self
                .raft
                .vote(candidacy(last, handed_over_by))
                .await
                .ok()?
                .into(),
            Call::Append {
                previous,
                entries,
                committed,
            } => {
                let request = AppendEntriesRequest {
                    vote: vote.into(),
                    prev_log_id: previous.map(Into::into),
                    entries: entries.into_iter().map(Into::into).collect(),
                    leader_commit: committed.map(Into::into),
                };
                match self.raft.append_entries(request).await.ok()? {
                    Ok(last) => Answer::Appended(last.map(Into::into)),
                    Err(AppendError::HigherVote(vote)) => Answer::HigherVote(vote.into()),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        let held = hint.map(|it| it.log_ids.into_iter().map(Into::into).collect());
                        Answer::Conflict(log_id.into(), held)
                    }
                }
            }
            Call::Snapshot(chunk) => self.receive(vote, chunk).await?,
            Call::HandOver { to, last } => {
                let request = TransferLeaderRequest::new(vote.into(), to, last.map(Into::into));
                self.raft.handle_transfer_leader(request).await.ok()?.ok()?;
                Answer::HandedOver
            }
        })
    }

    async fn receive(&self, vote: Vote, chunk: Chunk) -> Option<Answer> {
        let snapshot = {
            let mut arriving = self.arriving.lock();
            match arriving.add(chunk).ok()? {
                Some(snapshot) => snapshot,
                None => return Some(Answer::Continue(arriving.offset())),
            }
        };
        let last = snapshot.last();
        let response = self
            .raft
            .install_full_snapshot(vote.into(), snapshot.into())
            .await
            .ok()?;
        Some(Answer::Installed(response.vote.into(), last))
    }
}

impl From<VoteResponse<Types>> for Answer {
    fn from(response: VoteResponse<Types>) -> Self {
        Self::Vote {
            vote: response.vote.into(),
            is_granted: response.vote_granted,
            last: response.last_log_id.map(Into::into),
        }
    }
}
