//! The blobs of a group of files. Their bytes stay in the log alone, so a gigabyte takes about 60 kB here.

use std::io;

use super::{Fault, History, Outcome, check_size};
use crate::vector::EntryId;
use crate::{BlobId, RecordId};

impl History {
    /// See [`Config::holds_files`](crate::Config).
    pub fn holds_files(&self) -> bool {
        self.config.holds_files
    }

    /// Files the blob's length under its ID.
    pub(super) fn add_file_blob(&mut self, bytes: &[u8]) -> Result<Outcome, Fault> {
        check_size(bytes)?;
        let id = BlobId::of(bytes);
        if self.blobs.find(&id.0)?.is_some() {
            return Ok(Outcome::Duplicate);
        }
        self.blobs.push(id.0, &(bytes.len() as u32).to_le_bytes())?;
        Ok(Outcome::New(Some(RecordId::Blob(id))))
    }

    /// Says that the blobs since the last call are in `entry`, or later in its stream.
    pub fn blobs_are_in(&mut self, entry: EntryId) {
        if self.holds_files() {
            self.blob_entries.resize(self.blobs.count() as usize, entry);
        }
    }

    /// Where the blob `id` is, and its length.
    pub fn find_file_blob(&self, id: BlobId) -> io::Result<Option<(EntryId, usize)>> {
        let Some(number) = self.blobs.find(&id.0)? else {
            return Ok(None);
        };
        let length = (*self.blobs.entry(number)?.1).try_into();
        let length = u32::from_le_bytes(length.expect("only lengths are filed"));
        Ok(Some((self.blob_entries[number as usize], length as usize)))
    }
}
