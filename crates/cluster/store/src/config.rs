//! What a replica is told when it starts.

use std::sync::Arc;

use crate::{Allowance, ClusterTag, Generations, GroupId, Libraries, Machines, Seat, StartId};

/// Who a replica is.
#[derive(Clone)]
pub struct Config {
    /// Its group.
    pub group: GroupId,
    /// Its place in the group.
    pub seat: Seat,
    /// What its node knows of the seats' generations. That of its own seat is the one that it was given.
    pub generations: Generations,
    /// Whether those were current at some moment after `start` was drawn. Until they are known to
    /// be, [now or later](crate::Replica::confirm_seats), it catches up only from caught-up peers.
    pub are_seats_confirmed: bool,
    /// Whether control counts this holder as caught up. Its disk is then an old one, though its log may
    /// not have its generation yet: a recovery raises that, and moves nothing.
    pub is_counted: bool,
    /// The machines of the group's replicas.
    pub machines: Machines,
    /// What tells this cluster's catalogue from another's, since they have one group ID.
    pub cluster: ClusterTag,
    /// What seals its index. It must not be kept on the replica's disk. With another than last
    /// time, a start makes the index anew.
    pub secret: [u8; 16],
    /// Whether its disk is empty, or was so and has yet to be filled from the peers. It then never
    /// goes on without one of them.
    pub is_disk_new: bool,
    /// Whether the group holds only blobs and notes, and never a root. Its blobs then take no memory,
    /// and a replica serves all that it holds, caught up or not.
    pub holds_files: bool,
    /// This start.
    pub start: StartId,
    /// The process's libraries.
    pub libraries: Arc<Libraries>,
    /// Its caps and timers.
    pub limits: Limits,
}

/// A replica's caps and timers. None of them changes what a saved set means.
#[derive(Debug, Clone)]
pub struct Limits {
    /// The weight of clients' records that may wait for their parents, and again of peers' entries.
    pub room_bytes: usize,
    /// How much may be held and not saved before writers are pushed back. Selections and notes are
    /// let in up to twice as much.
    pub unsaved_bytes: u64,
    /// How many requests may wait for an acknowledgement, with the same allowance.
    pub waiting_requests: usize,
    /// How much of the newest diffs' history stays in memory. Their index and all else get at most
    /// twice as much.
    pub cache_bytes: usize,
    /// The size of one page of a reply, and of one fetch from a peer.
    pub page_bytes: usize,
    /// How long a request waits for a parent, and then again for acknowledgements.
    pub wait_ms: u64,
    /// How long to wait for a peer before asking it. Each further wait is twice the last.
    pub retry_ms: u64,
    /// The longest wait between two questions to a peer that is behind or silent.
    pub max_retry_ms: u64,
    /// How long a start waits to catch up, before it goes on without one peer if it can.
    pub absence_ms: u64,
    /// How often a group in which all agree speaks, so that a wiped node learns of it.
    pub heartbeat_ms: u64,
    /// How long the history is unused before the replica [sleeps](crate::Replica::sleep), if ever.
    pub sleep_ms: Option<u64>,
    /// What it asks before it takes much more memory.
    pub memory: Allowance,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            room_bytes: 32 << 20,
            unsaved_bytes: 8 << 20,
            waiting_requests: 1 << 15,
            cache_bytes: 64 << 20,
            page_bytes: 1 << 20,
            wait_ms: 2_000,
            retry_ms: 40,
            max_retry_ms: 4_000,
            absence_ms: 3_000,
            heartbeat_ms: 120_000,
            sleep_ms: None,
            memory: Allowance::default(),
        }
    }
}
