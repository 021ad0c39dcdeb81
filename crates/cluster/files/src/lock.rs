//! Keeps two processes from naming the files of one result at once.
//!
//! The lock is on a file that exists only while it is held. The folder's own lock is left to the
//! user, as in `flock out regraft optimize --out out`.
//!
//! A file system that cannot lock gives an error: nothing is named without the lock.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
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
        let taken = Self::take_named(path);
        taken.map_err(|cause| {
            let words = format!("cannot lock {}: {cause}", path.display());
            io::Error::new(cause.kind(), words)
        })
    }

    fn take_named(path: &Path) -> io::Result<Option<Self>> {
        let Some(file) = open_or_create(path)? else {
            return Ok(None);
        };
        let is_held = match file.try_lock() {
            // Its last holder may have removed it since it was opened. NFS may answer `stat` from its
            // cache, but not `open`.
            Ok(()) => open(path, OFlags::RDONLY)
                .and_then(|named| Ok(named.metadata()?.ino() == file.metadata()?.ino())),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(cause)) => Err(cause),
        };
        let path = path.to_owned();
        Ok((unless_gone(is_held)? == Some(true)).then(|| Self { path, _file: file }))
    }

    /// Fails if files in `folder` cannot be locked, so that a job can be refused before it searches.
    pub fn check_support(folder: &Path) -> io::Result<()> {
        // Whatever is wrong with a folder that takes no file, writing there will say.
        let Ok(file) = tempfile::tempfile_in(folder) else {
            return Ok(());
        };
        (file.try_lock()).map_err(|cause| {
            let cause = io::Error::from(cause);
            io::Error::other(format!("its file system cannot lock files: {cause}"))
        })
    }
}

fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::from(0o666))?.into())
}

/// Opens a lock's file for writing, without which NFS gives no exclusive lock. `None` if its holder
/// has just removed it.
fn open_or_create(path: &Path) -> io::Result<Option<File>> {
    match open(path, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL) {
        Ok(file) => {
            // Whoever may write in the folder must be able to lock it.
            let writers = super::folder_of(path).metadata()?.mode() & 0o022;
            let _some_have_no_modes = rustix::fs::fchmod(&file, Mode::from(0o644 | writers));
            Ok(Some(file))
        }
        Err(cause) if cause.kind() == ErrorKind::AlreadyExists => {
            unless_gone(
                open(path, OFlags::RDWR).or_else(|cause| match cause.kind() {
                    // Another user's file will still do on a local disk.
                    ErrorKind::PermissionDenied => open(path, OFlags::RDONLY),
                    _ => Err(cause),
                }),
            )
        }
        Err(cause) => Err(cause),
    }
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|cause| match cause.kind() {
        ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle => Ok(None),
        _ => Err(cause),
    })
}

/// Removes the locks' files that killed processes have left in `folder`.
pub fn remove_unheld(folder: &Path) {
    for entry in regraft_runtime::fs::read_dir(folder).unwrap_or_default() {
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
    fn its_file_is_open_for_writing_and_open_to_the_folders_writers() {
        let folder = tempfile::tempdir().unwrap();
        rustix::fs::chmod(folder.path(), Mode::from(0o770)).unwrap();
        let path = Lock::path_for(&folder.path().join("a"));
        let take = || {
            let lock = Lock::try_take(&path).unwrap().unwrap();
            let flags = rustix::fs::fcntl_getfl(&lock._file).unwrap();
            assert!(flags.contains(OFlags::RDWR), "NFS would refuse the lock");
            path.metadata().unwrap().mode() & 0o777
        };
        assert_eq!(take(), 0o664);
        File::create(&path).unwrap();
        take();
    }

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
