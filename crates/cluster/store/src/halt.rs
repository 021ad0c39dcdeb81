//! The note that ends a group's diffs, so that all of them can be weighed.
//!
//! A diff is confirmed only if a majority held it before they held this note. So any majority that holds
//! the note holds every diff that was, or ever will be, confirmed.

use crate::{Batch, Record};

/// The last byte is the version of its format.
const NOTE: [u8; 3] = [0xff, b'H', 1];

/// Says that no further diff is wanted. Selections still count.
#[derive(Debug, Clone, Copy)]
pub struct Halt;

impl Halt {
    pub(crate) fn is_note(note: &[u8]) -> bool {
        note == NOTE
    }

    pub(crate) fn is_all_of(batch: &Batch) -> bool {
        matches!(&batch.records[..], [Record::Note(note)] if Self::is_note(note))
    }
}

impl From<Halt> for Record {
    fn from(_: Halt) -> Self {
        Self::Note(NOTE.into())
    }
}
