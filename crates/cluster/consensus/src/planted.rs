//! Deliberate bugs, by which the simulation and the model check prove that they can fail.
//!
//! A build without debug assertions ignores them, and compiles each away.

use std::cell::Cell;

/// A rule of the protocol that can be broken on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Acknowledge entries that are not yet synced.
    AcknowledgeBeforeSync,
    /// Pass the gate on one's own word, if the disk looks whole.
    SkipGate,
    /// Pass the gate with one voter too few.
    LeaveOutOneMore,
    /// Pass the gate on the answers to the announcement, without asking again.
    AskOnce,
    /// Keep one's own log at the gate, if it looks whole.
    KeepOwnLog,
    /// Keep one's own vote at the gate.
    KeepOwnVote,
    /// Do not learn the others' starts at the gate.
    KeepOwnStarts,
    /// Order a node's starts by their counts alone.
    OrderStartsByCount,
    /// Hear the voters that one's own disk names, and not those of the latest log.
    TrustOwnVoters,
    /// During a change of voters, hear only the old ones.
    HearOldVotersOnly,
    /// During a change of voters, hear only the new ones.
    HearNewVotersOnly,
    /// Count a vote after hearing that its voter has started again.
    KeepOldVotes,
    /// Count an acknowledgement after hearing that its voter has started again.
    KeepOldAcknowledgements,
    /// Take a folder from any history.
    AdmitAnyHistory,
    /// Take a disk that matches its mark to be intact, though its node is known to have started elsewhere.
    TrustMarkAfterMove,
    /// The same, though it has missed a change of the voters.
    TrustMarkUnderNewVoters,
    /// Pass the gate with half of the voters caught up or intact, as one may with half caught up.
    TrustHalfIfIntact,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Gives `bug`, or none, to every node that this thread runs.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    pub(crate) fn is_planted(self) -> bool {
        cfg!(debug_assertions) && PLANTED.get() == Some(self)
    }
}
