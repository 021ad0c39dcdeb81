//! Keeps two processes from naming results in one folder at once.
//!
//! The lock is on a file that exists only while it is held. The folder's own lock is left to the
//! user, as in `flock out regraft optimize --out out`.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

/// The name of the file. It is that of a part, so that whatever clears up after a kill takes it too.
pub(crate) const LOCK_NAME: &str = ".regraft-lock.part";

/// Holds the lock until it is dropped.
pub(crate) struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    /// `None` while another process has it.
    pub fn try_take(folder: &Path) -> io::Result<Option<Self>> {
        let path = folder.join(LOCK_NAME);
        // Only for reading, so that another user's file will do.
        let flags = OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(&path, flags, Mode::from(0o666))?);
        // Any other error means that the file system has no such locks.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            return Ok(None);
        }
        // Its last holder may have removed it since it was opened.
        let inode = file.metadata()?.ino();
        let is_named = (path.symlink_metadata()).is_ok_and(|named| named.ino() == inode);
        Ok(is_named.then(|| Self { path, _file: file }))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _harmless_if_it_stays = std::fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_holds_it_at_a_time_and_it_leaves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let take = || Lock::try_take(folder.path()).unwrap();
        let held = take().unwrap();
        assert!(take().is_none());
        drop(held);
        assert!(take().is_some());
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
