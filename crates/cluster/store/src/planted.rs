//! Deliberate bugs, by which the simulation and the model check prove that they can fail.
//!
//! A build without debug assertions has no way to turn one on, and compiles each away.

/// A rule of the protocol that can be broken on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Acknowledge entries that are written but not synced.
    AcknowledgeBeforeSync,
    /// Count a record as saved with one acknowledgement too few.
    SaveAtTwo,
    /// Trust the disk after a start.
    SkipCatchUp,
    /// List diffs that wait for a parent.
    ExposeOrphan,
    /// Accept a selection whose graph has a cycle.
    SkipCycleCheck,
    /// Count a peer's acknowledgement after hearing that it has started again.
    KeepOldAcknowledgements,
    /// Catch up from any three peers, caught up or not.
    CopyFromAnyThree,
    /// Count as caught up on going on without one peer.
    TrustFourOfFive,
    /// Catch up from all peers on copies that were made before some of them started.
    MixCopiesOfAnyAge,
    /// Count the acknowledgements and answers of a replica whose seat is known to have moved.
    CountFormerHolders,
    /// Go on without three caught-up peers, though control has not said who holds the seats.
    SkipSeatConfirmation,
    /// A former holder removes its log without merging it.
    DiscardFormerLog,
    /// Control takes a former holder's word that it has caught up for that of the new one.
    InheritCatchUp,
    /// Control obeys an owner that it has deposed.
    AcceptOldEpoch,
    /// Control lets a later `Finish` replace the first.
    FinishAgain,
    /// Control submits a job again as it deletes it.
    ReviveDeletedJob,
    /// An owner does not wait for its result to be saved.
    FinishBeforeSave,
    /// A client takes one replica's best for fresh.
    TrustOneReplica,
    /// A host keeps the replicas of a deleted job.
    KeepDeletedGroups,
    /// A steward does not save its selections.
    DropSelections,
    /// A worker does not search while it waits for a lease.
    IdleWithoutLease,
    /// An owner panics.
    PanicInOwner,
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Gives `bug`, or none, to all that this thread runs.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    /// Whether this thread has it.
    #[cfg(debug_assertions)]
    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    /// Whether this thread has it.
    #[cfg(not(debug_assertions))]
    #[inline]
    pub fn is_planted(self) -> bool {
        false
    }
}
