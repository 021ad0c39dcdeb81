//! Memory that many shelves share, and the file that takes what does not fit in it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// Bounds the entries that some [`MemoryShelf`](super::MemoryShelf)s hold in memory together.
///
/// The oldest entries stay, since a circuit's first rewrites are the ones placed most often.
pub struct Spill {
    room_bytes: AtomicUsize,
    file: File,
    file_bytes: AtomicU64,
}

impl Spill {
    /// `file` must be empty, and open for reading and writing. It is never synced.
    pub fn new(room_bytes: usize, file: File) -> Self {
        Self {
            room_bytes: AtomicUsize::new(room_bytes),
            file,
            file_bytes: AtomicU64::new(0),
        }
    }

    /// Takes so much of the room, if it is there.
    pub(super) fn reserve(&self, bytes: usize) -> bool {
        let take = |room: usize| room.checked_sub(bytes);
        self.room_bytes.try_update(Relaxed, Relaxed, take).is_ok()
    }

    pub(super) fn release(&self, bytes: usize) {
        self.room_bytes.fetch_add(bytes, Relaxed);
    }

    /// Returns the offset at which `bytes` now stand.
    pub(super) fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let offset = self.file_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(bytes, offset).map(|()| offset)
    }

    pub(super) fn read(&self, offset: u64, length: usize, checksum: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        if crc32fast::hash(&bytes) != checksum {
            let cause = "a temporary file is damaged";
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok(bytes)
    }
}
