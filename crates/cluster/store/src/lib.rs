//! The replica as a state machine without I/O, and its disk.
//!
//! A *group* holds one circuit's [`Record`]s, or a job's files, as a grow-only set on up to five
//! [`Replica`]s. There is no master: a [`Batch`] may enter at any replica, and is *saved* once a
//! majority has checked it and synced it. The caller supplies the clock, the network and a [`Disk`].

mod abridging;
mod batch;
mod chores;
mod closure;
mod config;
mod depot;
mod disk;
mod frame;
mod generations;
mod halt;
mod history;
mod ids;
mod libraries;
mod log;
mod machines;
mod memory;
mod message;
pub mod planted;
mod prover;
mod read;
mod record;
mod replica;
mod request;
mod room;
mod root;
mod roster;
mod shelf;
mod vector;
mod wire;

pub use batch::{BATCH_WEIGHT, Batch, MAX_BATCH_WEIGHT};
pub use closure::Closure;
pub use config::{Config, Limits};
pub use disk::{Disk, File, Folder, MemoryDisk, open_existing};
pub use generations::Generations;
pub use halt::Halt;
pub use history::Origin;
pub use ids::{BlobId, ClusterTag, GroupId, MAX_REPLICAS, Seat, StartId, quorum};
pub use libraries::{Libraries, library_bytes};
pub use log::{Adoption, CatalogueLog, FormerLog, catalogue_owner, check_frames, first_seat};
pub use machines::{Machines, Neighbours, SAVED_COPIES};
pub use memory::{Allowance, Memory, NoMemory, Reservation};
pub use message::Message;
pub use prover::{Proofs, Prover};
pub use read::{Best, BestRead, better};
pub use record::{MAX_BLOB_BYTES, Record, RecordId};
pub use replica::{Bookmark, Output, Replica, Stats, Stop};
pub use request::{
    BestAnswer, Cursor, Digest, Follow, Followed, Listed, Merge, Merges, Page, Receipt, Refusal,
    Request, Response, Token,
};
pub use root::{Input, Root};
pub use roster::Standing;

pub use wire::Wire;

/// The core of the protocol, for the model check.
pub mod protocol {
    pub use crate::message::Status;
    pub use crate::roster::{Heard, Roster};
    pub use crate::vector::{EntryId, Stream, Vector};
}
