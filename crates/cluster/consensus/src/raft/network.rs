//! Raft's calls to other nodes. Each answer passes the [`Tally`] before openraft sees it.

use std::sync::Arc;

use openraft::alias::{SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use regraft_runtime::sync::Mutex;

use super::Types;
use crate::message::{Answer, Call, RaftRequest, Reply, Request};
use crate::node::Node;
use crate::protocol::{LogId, NodeId, Tally, Verdict, Vote};
use crate::storage::{CHUNK_BYTES, Entry, Payload, Snapshot};

#[derive(Clone)]
pub struct Network {
    node: Arc<Node>,
    tally: Arc<Mutex<Tally>>,
}

/// The way to one member.
pub struct Link {
    network: Network,
    to: NodeId,
}

impl Network {
    pub fn new(node: Arc<Node>) -> Self {
        Self {
            node,
            tally: Arc::default(),
        }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: NodeId, _: &BasicNode) -> Link {
        Link {
            network: self.clone(),
            to,
        }
    }
}

fn unanswered() -> RPCError<Types> {
    Unreachable::new(&AnyError::error("no answer that counts")).into()
}

impl Link {
    async fn call(&self, vote: Vote, call: Call) -> Option<Answer> {
        let Network { node, tally } = &self.network;
        let peer = node
            .storage
            .read(|log| log.membership()?.members.peer(self.to))?;
        let introduction = || {
            (
                node.config.me.clone(),
                node.storage.read(|log| log.history.clone()),
            )
        };
        let send = |introduces: bool| {
            let request = RaftRequest {
                vote,
                introduction: introduces.then(introduction),
                expected: tally.lock().known.of(self.to),
                call: call.clone(),
            };
            node.call(&peer, Request::Raft(request.into()))
        };
        let mut reply = send(!vote.is_elected).await?;
        if reply == Reply::Introduce {
            reply = send(true).await?;
            // The last part that it has fetched at the gate has yet to count.
            if matches!(reply, Reply::Raft { .. }) {
                self.note_copied(u64::MAX);
            }
        }
        if let Reply::Copying(parts) = reply {
            self.note_copied(parts);
        }
        let Reply::Raft {
            start,
            starts,
            answer,
        } = reply
        else {
            return None;
        };
        // It promises nothing, and its vote is never cast.
        if matches!(call, Call::PreVote { .. }) {
            return Some(answer);
        }
        let committed = node.storage.read(|log| LogId::length(log.committed()));
        match tally
            .lock()
            .judge(vote, (self.to, start), &starts, answer.length(), committed)
        {
            Verdict::Count => return Some(answer),
            Verdict::Ignore => {}
            Verdict::StandAgain => node.start_again(),
        }
        None
    }

    fn note_copied(&self, progress: u64) {
        if let Some(running) = self.network.node.running() {
            running.note_copied(self.to, progress);
        }
    }

    async fn ask_for_vote(
        &self,
        vote: Vote,
        call: Call,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let Some(Answer::Vote {
            vote,
            is_granted,
            last,
        }) = self.call(vote, call).await
        else {
            return Err(unanswered());
        };
        Ok(VoteResponse {
            vote: vote.into(),
            vote_granted: is_granted,
            last_log_id: last.map(Into::into),
        })
    }

    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> Option<Vote> {
        let mut offset = 0;
        loop {
            match self
                .call(vote, Call::Snapshot(snapshot.chunk(offset)))
                .await?
            {
                Answer::Continue(next) => {
                    self.note_copied(next as u64);
                    offset = next;
                }
                Answer::Installed(vote, _) => return Some(vote),
                _ => return None,
            }
        }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let entries = Vec::<Entry>::from_iter(request.entries.into_iter().map(Into::into));
        let (vote, committed) = (request.vote.into(), request.leader_commit.map(Into::into));
        let append = |previous, entries| Call::Append {
            previous,
            entries,
            committed,
        };
        // A member may be at the gate, or have fetched these there. On a slow link nothing else would reach it for long.
        let is_large =
            |it: &Entry| matches!(&it.payload, Payload::Command(it) if it.len() > CHUNK_BYTES);
        if entries.iter().any(is_large) {
            let last = entries.last().map(|it| it.id);
            let answer = self.call(vote, append(last, Vec::new())).await;
            if let Answer::Appended(_) = answer.ok_or_else(unanswered)? {
                return Ok(Ok(last.map(Into::into)));
            }
        }
        let call = append(request.prev_log_id.map(Into::into), entries);
        Ok(match self.call(vote, call).await {
            Some(Answer::Appended(last)) => Ok(last.map(Into::into)),
            Some(Answer::HigherVote(vote)) => Err(AppendError::HigherVote(vote.into())),
            Some(Answer::Conflict(lacked, held)) => Err(AppendError::Conflict {
                log_id: lacked.into(),
                hint: held
                    .map(|held| ConflictHint::new(held.into_iter().map(Into::into).collect())),
            }),
            _ => return Err(unanswered()),
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let call = Call::Vote {
            last: request.last_log_id.map(Into::into),
            handed_over_by: request.leadership_transfer_from.map(Into::into),
        };
        self.ask_for_vote(request.vote.into(), call).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.network.node.truce.holds() {
            return Err(unanswered());
        }
        let last = request.last_log_id.map(Into::into);
        self.ask_for_vote(request.vote.into(), Call::PreVote { last })
            .await
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            vote = self.send_snapshot(vote.into(), snapshot.snapshot) => {
                Ok(SnapshotResponse::new(vote.ok_or_else(unanswered)?.into()))
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let call = Call::HandOver {
            to: *request.to_node_id(),
            last: request.last_log_id().map(|&last| last.into()),
        };
        let answer = self.call((*request.from_leader()).into(), call).await;
        answer.map(|_| Ok(())).ok_or_else(unanswered)
    }
}
