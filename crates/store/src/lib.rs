//! The replica as a state machine without I/O, and its disk.
#![allow(dead_code)]

mod batch;
mod disk;
mod ids;
mod message;
mod read;
mod record;
mod replica;
mod request;
mod root;
mod vector;
mod wire;

pub use batch::{BATCH_WEIGHT, Batch, MAX_BATCH_WEIGHT};
pub use disk::{Disk, File, Folder, MemoryDisk};
pub use ids::{BlobId, GroupId, MAX_REPLICAS, Seat, StartId, quorum};
pub use message::Message;
pub use read::{Best, BestRead, better};
pub use record::{MAX_BLOB_BYTES, Record, RecordId};
pub use replica::{Config, Libraries, Limits, Origin, Output, Replica, Stats, Stop};
pub use request::{
    BestAnswer, Cursor, Digest, Follow, Followed, Listed, Merge, Merges, Page, Receipt, Refusal,
    Request, Response, Token,
};
pub use root::{Input, Root};
pub use wire::Wire;
