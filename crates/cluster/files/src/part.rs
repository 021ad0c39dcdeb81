//! Files that have no name yet. None outlives its job, even if the thread that writes it does, and
//! those of a process that was killed are removed by the next process that writes in their folder.
//!
//! While a process has parts in a folder, it holds the lock on `.regraft-OWNER.owner.part` there, and
//! names each `.regraft-OWNER-RANDOM.part`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use regraft_runtime::fs::read_dir;
use regraft_runtime::sync::SharedMutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use tempfile::{NamedTempFile, TempDir, TempPath};

const PREFIX: &str = ".regraft-";
const SUFFIX: &str = ".part";
const OWNER_SUFFIX: &str = ".owner.part";

/// This process's parts and its owners' files, as they were named.
static PARTS: SharedMutex<BTreeSet<PathBuf>> = SharedMutex::new(BTreeSet::new());
/// By folder, for each that has been rid of orphans.
static OWNERS: SharedMutex<BTreeMap<PathBuf, Weak<Owner>>> = SharedMutex::new(BTreeMap::new());
/// The output folders of this process. Each also holds the parts of its subfolders on the same mount.
static OPENED: SharedMutex<BTreeSet<PathBuf>> = SharedMutex::new(BTreeSet::new());
/// The folders whose job has ended.
#[expect(clippy::disallowed_types, reason = "no holder waits for anything")]
static SWEPT: parking_lot::RwLock<BTreeSet<PathBuf>> = parking_lot::RwLock::new(BTreeSet::new());

/// A hidden file, which is removed if it is dropped.
pub struct Part {
    pub path: TempPath,
    _entry: Entry,
    _owner: Arc<Owner>,
}

struct Entry(PathBuf);

impl Entry {
    fn new(folder: &Path, file: &Path) -> Self {
        let name = folder.join(file.file_name().expect("it has a name"));
        PARTS.lock().insert(name.clone());
        Self(name)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        PARTS.lock().remove(&self.0);
    }
}

/// Shows that the process which made some parts is alive.
struct Owner {
    /// How the names of its parts begin.
    prefix: String,
    _locked: NamedTempFile,
    _entry: Entry,
}

/// How the names of an owner's parts begin, if `file` is an owner's.
fn parts_prefix(file: &Path) -> Option<String> {
    let stem = file.file_name()?.to_str()?.strip_suffix(OWNER_SUFFIX)?;
    stem.starts_with(PREFIX).then(|| format!("{stem}-"))
}

impl Owner {
    fn of(folder: &Path) -> io::Result<Arc<Self>> {
        let mut owners = OWNERS.lock();
        if let Some(owner) = owners.get(folder).and_then(Weak::upgrade) {
            return Ok(owner);
        }
        if !owners.contains_key(folder) {
            remove_orphans(folder);
        }
        let mut builder = tempfile::Builder::new();
        builder.prefix(PREFIX).rand_bytes(12).suffix(OWNER_SUFFIX);
        let file = builder.tempfile_in(folder)?;
        // Without the lock, the parts take names that no other job removes.
        let prefix = (file.as_file().try_lock().ok()).and_then(|()| parts_prefix(file.path()));
        let owner = Arc::new(Self {
            prefix: prefix.unwrap_or(PREFIX.into()),
            _entry: Entry::new(folder, file.path()),
            _locked: file,
        });
        owners.insert(folder.into(), Arc::downgrade(&owner));
        Ok(owner)
    }
}

fn mount_of(folder: &Path) -> Option<(u64, u32, u32)> {
    let found = statx(CWD, folder, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    Some((found.stx_mnt_id, found.stx_dev_major, found.stx_dev_minor))
}

impl Part {
    pub fn create(folder: &Path, options: &OpenOptions) -> io::Result<(File, Self)> {
        let opened = folder.ancestors().find(|it| OPENED.lock().contains(*it));
        let (top, swept) = (opened.unwrap_or(folder), SWEPT.read());
        if swept.contains(top) {
            return Err(io::Error::other("the job has ended"));
        }
        // No file can be renamed from one mount to another.
        let is_elsewhere =
            top != folder && mount_of(folder).is_some_and(|it| Some(it) != mount_of(top));
        let folder = if is_elsewhere { folder } else { top };
        let owner = Owner::of(folder)?;
        let (file, path) = tempfile::Builder::new()
            .prefix(&owner.prefix)
            .suffix(SUFFIX)
            .make_in(folder, |name| options.open(name))?
            .into_parts();
        let part = Self {
            _entry: Entry::new(folder, &path),
            path,
            _owner: owner,
        };
        Ok((file, part))
    }
}

/// A hidden folder. It is removed with all that it holds if it is dropped, or by the next job if its process dies.
pub struct HiddenFolder {
    folder: TempDir,
    _owner: Arc<Owner>,
}

impl HiddenFolder {
    /// A new one in `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let owner = Owner::of(folder)?;
        Ok(Self {
            folder: tempfile::Builder::new()
                .prefix(&owner.prefix)
                .suffix(SUFFIX)
                .tempdir_in(folder)?,
            _owner: owner,
        })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

/// Lets parts be made in `folder`, even if it was swept, and removes those of dead processes.
pub fn open(folder: &Path) {
    SWEPT.write().remove(folder);
    OPENED.lock().insert(folder.into());
    OWNERS.lock().entry(folder.into()).or_default();
    remove_orphans(folder);
}

fn remove_orphans(folder: &Path) {
    let files = read_dir(folder).into_iter().flatten();
    let is_part = |file: &PathBuf| file.to_string_lossy().ends_with(SUFFIX);
    let parts = Vec::from_iter(files.map(|entry| entry.path()).filter(is_part));
    for owner in &parts {
        let _they_only_take_room = remove_if_orphaned(owner, &parts);
    }
}

/// If `owner` is the file of a dead process, removes those of `parts` that are its own, and then it.
fn remove_if_orphaned(owner: &Path, parts: &[PathBuf]) -> io::Result<()> {
    let Some(prefix) = parts_prefix(owner) else {
        return Ok(());
    };
    let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(owner, flags, Mode::empty())?);
    file.try_lock()?;
    let is_own = |name: &std::ffi::OsStr| name.to_string_lossy().starts_with(&prefix);
    let own = (parts.iter()).filter(|part| part.file_name().is_some_and(is_own));
    let remove = |part: &Path| match part.symlink_metadata()?.is_dir() {
        true => fs::remove_dir_all(part),
        false => fs::remove_file(part),
    };
    (own.map(PathBuf::as_path).chain([owner])).try_for_each(remove)
}

/// Removes this process's parts from `folder`, and lets it make no more there.
pub fn sweep(folder: &Path) {
    SWEPT.write().insert(folder.into());
    OWNERS.lock().retain(|it, _| !it.starts_with(folder));
    for part in PARTS.lock().iter() {
        if part.starts_with(folder) {
            let _may_be_gone = fs::remove_file(part);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_job_removes_the_parts_of_the_dead_and_no_others() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let names = || {
            let entries = fs::read_dir(folder).unwrap();
            BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name()))
        };
        let part = Part::create(folder, File::options().write(true).create_new(true));
        let others = [".regraft-old123.part", ".regraft-lock.part", "mine.part"];
        (others.iter()).for_each(|name| fs::write(folder.join(name), "").unwrap());
        let kept = names();
        // What a kill leaves: the same files, and no lock.
        let stem = part.as_ref().unwrap().1._owner.prefix.trim_end_matches('-');
        for name in kept
            .iter()
            .filter_map(|name| name.to_str()?.strip_prefix(stem))
        {
            fs::write(folder.join(format!("{PREFIX}dead{name}")), "").unwrap();
        }
        fs::create_dir_all(folder.join(format!("{PREFIX}dead-pieces{SUFFIX}/out"))).unwrap();
        assert_eq!(names().len(), kept.len() + 3);
        open(folder);
        assert_eq!(names(), kept);
        drop(part);
        assert_eq!(names().len(), others.len());
    }
}
