//! Checkpoints: they let a start take the diffs' index as it is, and not check each diff again.
//!
//! The index is never synced, so it is verified and not trusted. A checkpoint is used only if every
//! frame before it is under the node's seal, and the log still begins with the very frames that the
//! index was made from. All else is built again from the log.

use std::io;

use serde::{Deserialize, Serialize};

use super::History;
use crate::Wire;
use crate::log::{Log, Position};

/// The index holds the checker's own entries, which another build may spell otherwise.
const FORMAT: &str = concat!("regraft index 3 ", env!("CARGO_PKG_VERSION"));

/// About the least that a diff takes in a log.
const LEAST_DIFF_BYTES: u64 = 32;

/// Says that the diffs before it in the index are exactly those of the log up to `log`.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    format: String,
    log: Position,
    diffs: u64,
    diff_sum: u128,
    merged: u64,
}

impl Wire for Checkpoint {}

impl History {
    fn checkpoint_gap_bytes(&self) -> u64 {
        self.config.limits.cache_bytes as u64 / 8
    }

    /// Takes all that it can of the last start's index. Returns the offset in `log` up to which the
    /// diffs are in place. Call it first.
    pub fn resume(&mut self, log: &Log) -> io::Result<u64> {
        if log.end().offset < self.checkpoint_gap_bytes() {
            return Ok(0);
        }
        let diffs = self.diffs.as_mut().expect("the root has not come yet");
        diffs.resume(&self.scratch, |bytes| {
            let checkpoint = Checkpoint::from_bytes(bytes)
                .ok()
                .filter(|at| at.format == FORMAT);
            let Some(Checkpoint {
                log: position,
                diffs,
                diff_sum,
                merged,
                ..
            }) = checkpoint
            else {
                return Ok(false);
            };
            let usable = log.reaches(position)?;
            if usable {
                (self.checkpoint_offset, self.checkpoint_diffs) = (position.offset, diffs);
                (self.mark.digest.diffs, self.mark.digest.diff_sum) = (diffs, diff_sum);
                (self.mark.records, self.mark.merged) = (diffs, merged);
            }
            Ok(usable)
        })?;
        Ok(self.checkpoint_offset)
    }

    /// Says that the history holds just what the log does up to `log`.
    pub fn reached(&mut self, log: Position) {
        // Entries that a repair has put back add their diffs, but hardly any bytes.
        let diff_bytes = (self.mark.digest.diffs - self.checkpoint_diffs) * LEAST_DIFF_BYTES;
        let bytes = diff_bytes.max(log.offset.saturating_sub(self.checkpoint_offset));
        let due = log.offset > self.checkpoint_offset && bytes > self.checkpoint_gap_bytes();
        if let Some(rooted) = self.rooted.as_ref().filter(|_| due) {
            let (format, digest, merged) = (FORMAT.to_owned(), self.mark.digest, self.mark.merged);
            let checkpoint = Checkpoint {
                format,
                log,
                diffs: digest.diffs,
                diff_sum: digest.diff_sum,
                merged,
            };
            rooted.ledger.shelf().bookmark(checkpoint.to_bytes());
            (self.checkpoint_offset, self.checkpoint_diffs) = (log.offset, digest.diffs);
        }
    }
}
