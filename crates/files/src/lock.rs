//! Keeps two processes from naming the files of one result at once.
//!
//! The lock is on a file that exists only while it is held. The folder's own lock is left to the
//! user, as in `flock out regraft optimize --out out`.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

const PREFIX: &str = ".regraft-lock-";

/// Holds the lock until it is dropped.
pub struct Lock {
    path: PathBuf,
    _file: File,
}

impl Lock {
    /// The file of the lock on `result`. Its name is short, and that of a part.
    pub fn path_for(result: &Path) -> PathBuf {
        // Some file systems do not tell upper case from lower.
        let name = result.file_name().unwrap_or_default().to_string_lossy();
        let hash = blake3::hash(name.to_lowercase().as_bytes()).to_hex();
        result.with_file_name(format!("{PREFIX}{}.part", &hash[..16]))
    }

    /// `None` while another process has it.
    pub fn try_take(path: &Path) -> io::Result<Option<Self>> {
        let path = path.to_owned();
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

/// Removes the locks' files that killed processes have left in `folder`.
pub fn remove_unheld(folder: &Path) {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name();
        if (name.to_str()).is_some_and(|it| it.starts_with(PREFIX) && it.ends_with(".part")) {
            drop(Lock::try_take(&entry.path()));
        }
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
        let path = |name| Lock::path_for(&folder.path().join(name));
        let take = || Lock::try_take(&path("a")).unwrap();
        let held = take().unwrap();
        File::create(path("killed")).unwrap();
        remove_unheld(folder.path());
        assert!(take().is_none());
        drop(held);
        assert!(take().is_some());
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
