//! Files that have no name yet. None outlives its job, even if the thread that writes it does.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use tempfile::TempPath;

/// This process's parts, as they were named.
static PARTS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// The folders whose job has ended.
static SWEPT: RwLock<BTreeSet<PathBuf>> = RwLock::new(BTreeSet::new());

/// A hidden file, which is removed if it is dropped.
pub(super) struct Part {
    pub path: TempPath,
    _entry: Entry,
}

struct Entry(PathBuf);

impl Drop for Entry {
    fn drop(&mut self) {
        PARTS.lock().remove(&self.0);
    }
}

impl Part {
    pub fn create(folder: &Path, options: &OpenOptions) -> io::Result<(File, Self)> {
        let swept = SWEPT.read();
        if swept.contains(folder) {
            return Err(io::Error::other("the job has ended"));
        }
        let (file, path) = tempfile::Builder::new()
            .prefix(".regraft-")
            .suffix(".part")
            .make_in(folder, |name| options.open(name))?
            .into_parts();
        let name = folder.join(path.file_name().expect("it has a name"));
        PARTS.lock().insert(name.clone());
        let _entry = Entry(name);
        Ok((file, Self { path, _entry }))
    }
}

/// Lets parts be made in `folder`, even if it was swept.
pub(super) fn open(folder: &Path) {
    SWEPT.write().remove(folder);
}

/// Removes this process's parts from `folder`, and lets it make no more there.
pub(super) fn sweep(folder: &Path) {
    SWEPT.write().insert(folder.into());
    for part in PARTS.lock().iter() {
        if part.parent() == Some(folder) {
            let _may_be_gone = std::fs::remove_file(part);
        }
    }
}
