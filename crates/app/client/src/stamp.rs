//! Tells whether a file has been replaced or changed.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// One state of one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Stamp {
    changed: (i64, i64),
    inode: (u64, u64),
    pub bytes: u64,
}

impl Stamp {
    /// `None` unless `path` is a regular file, and no link to one.
    pub fn of(path: &Path) -> Option<Self> {
        Some(Self::from(
            &path.symlink_metadata().ok().filter(Metadata::is_file)?,
        ))
    }
}

impl From<&Metadata> for Stamp {
    fn from(file: &Metadata) -> Self {
        Self {
            changed: (file.ctime(), file.ctime_nsec()),
            inode: (file.dev(), file.ino()),
            bytes: file.len(),
        }
    }
}
