//! The things that a group saves.

use std::sync::Arc;

use regraft_diff::{Diff, DiffId, GateId, Rewrite, RewriteId, Selection, SelectionId};
use serde::{Deserialize, Serialize};

use crate::{BlobId, Root};

/// The most bytes in one blob or note.
pub const MAX_BLOB_BYTES: usize = 1 << 20;

/// One member of a group's grow-only set. Saving a record twice is the same as saving it once.
#[derive(Debug, Clone)]
pub enum Record {
    /// A chunk of the input, of at most [`MAX_BLOB_BYTES`].
    Blob(Vec<u8>),
    /// The input circuit. It needs its blobs.
    Root(Box<Root>),
    /// A rewrite with its proof. It needs the root.
    Rewrite(Arc<Rewrite>),
    /// A diff. It needs its rewrite and its parents.
    Diff(Diff),
    /// A selection. It needs its parent and its diffs.
    Selection(Box<Selection>),
    /// At most [`MAX_BLOB_BYTES`] that mean nothing to the store.
    Note(Vec<u8>),
    /// A blob of a rule library, to be sent along with a root. The replica's node keeps it once for
    /// all groups, and it is no member of this one: a peer that lacks it asks for it with the root.
    Library(Arc<[u8]>),
}

impl Record {
    /// Whether it is a diff or a rewrite, of which search makes ever more.
    pub fn is_search(&self) -> bool {
        matches!(self, Self::Diff(_) | Self::Rewrite(_))
    }

    /// The diff, if the record is one.
    pub fn as_diff(&self) -> Option<&Diff> {
        match self {
            Self::Diff(diff) => Some(diff),
            _ => None,
        }
    }

    /// About how many bytes of memory the record takes. Every cap counts these.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Blob(bytes) | Self::Note(bytes) => bytes.len(),
                Self::Library(bytes) => bytes.len(),
                Self::Root(root) => size_of::<Root>() + size_of::<BlobId>() * root.blobs().count(),
                Self::Rewrite(rewrite) => rewrite.memory_bytes(),
                Self::Diff(diff) => {
                    size_of::<GateId>() * (diff.consumed.len() + diff.placeholders.len())
                }
                Self::Selection(selection) => {
                    size_of::<Selection>()
                        + size_of::<DiffId>() * (selection.added.len() + selection.removed.len())
                }
            }
    }
}

impl From<Selection> for Record {
    fn from(selection: Selection) -> Self {
        Self::Selection(Box::new(selection))
    }
}

/// Names a record that another one needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordId {
    /// A blob.
    Blob(BlobId),
    /// The group's root.
    Root,
    /// A rewrite.
    Rewrite(RewriteId),
    /// A diff.
    Diff(DiffId),
    /// A selection.
    Selection(SelectionId),
}
