//! A file that is saved while it is made, so that it is never whole in one place.

use regraft_store::BlobId;

use super::format::File;

/// Files of one group that, one after another, are a longer one.
#[derive(Default)]
pub struct Segments {
    hasher: Box<blake3::Hasher>,
    pieces: Vec<BlobId>,
}

impl Segments {
    /// Appends the `file` that has this `content`.
    pub fn push(&mut self, file: File, content: &[u8]) {
        self.hasher.update(content);
        self.pieces.extend(file.pieces);
    }

    /// All of them so far.
    pub fn file(&self) -> File {
        File {
            bytes: self.hasher.count(),
            hash: self.hasher.finalize().into(),
            pieces: self.pieces.clone(),
        }
    }
}
