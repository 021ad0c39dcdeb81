//! Reading a group of files.
//!
//! A blob is named by its hash, and a note there states something that stays true. So one survivor can
//! serve both, though it may never catch up. What it lacks is "unknown", and never "absent".

use serde_bytes::ByteBuf;

use super::{Replica, Stop, decode};
use crate::frame::invalid;
use crate::vector::{EntryId, Vector};
use crate::{BlobId, Record};

impl Replica {
    /// The blob `id` from the log, saved or not.
    pub(super) fn file_blob(&mut self, id: BlobId) -> Result<Option<ByteBuf>, Stop> {
        let Some((first, length)) = self.history.find_file_blob(id)? else {
            return Ok(None);
        };
        self.seal();
        let log = self.log.as_mut().expect("a group of files has a log");
        let mut passed = Vector::default();
        for head in log.held().heads() {
            let number = match head.stream == first.stream {
                true => first.number - 1,
                false => head.number,
            };
            passed.raise(EntryId { number, ..head });
        }
        while let Some(entry) = log.entries_after(passed.clone(), 1)?.pop() {
            for record in decode(&entry)?.records {
                if let Record::Blob(bytes) = record
                    && bytes.len() == length
                    && BlobId::of(&bytes) == id
                {
                    return Ok(Some(bytes.into()));
                }
            }
            passed.raise(entry.id);
        }
        Err(invalid("the log has lost a blob").into())
    }
}
