//! The calls to the file system that a simulation must see.
//!
//! A simulated node has a real folder, and uses `std::fs` for all else. The simulation notes what each
//! sync has made safe, and takes away the rest when it cuts the power.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::simulator;

/// The [`memory_folder`] loses its older half once it has more entries.
const MAX_IN_MEMORY: usize = 1 << 14;

/// [`File::sync_data`].
pub fn sync_data(file: &File) -> io::Result<()> {
    simulator::current().map_or_else(|| file.sync_data(), |it| it.sync(file))
}

/// [`File::sync_all`], of a file or a folder.
pub fn sync_all(file: &File) -> io::Result<()> {
    simulator::current().map_or_else(|| file.sync_all(), |it| it.sync(file))
}

/// The entries of a folder, in the order of their names.
pub fn read_dir(path: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_cached_key(DirEntry::file_name);
    Ok(entries)
}

/// When a file was last written.
pub fn modified(path: &Path) -> io::Result<SystemTime> {
    simulator::current().map_or_else(|| fs::metadata(path)?.modified(), |it| it.modified(path))
}

/// A number that stays the same while a file is left alone, and that no copy of it has: its inode, and when
/// that last changed. Those would differ from run to run, so in a simulation all files have the same.
pub fn identity(path: &Path) -> io::Result<u128> {
    let found = fs::metadata(path)?;
    let changed_ns = (found.ctime().wrapping_mul(1_000_000_000)).wrapping_add(found.ctime_nsec());
    let real = u128::from(found.ino()) << 64 | u128::from(changed_ns as u64);
    Ok(simulator::current().map_or(real, |_| 0))
}

/// Whether a file says that it was last written before it was made, as one does that `rsync -a` or `cp -a` has put
/// back. It is false in a simulation, and where the file system does not tell.
pub fn is_put_back(path: &Path) -> bool {
    let times = fs::metadata(path).and_then(|it| Ok((it.modified()?, it.created()?)));
    simulator::current().is_none() && times.is_ok_and(|(written, made)| written < made)
}

/// Whether a file [has been put back](is_put_back) since `other` was last written.
pub fn is_put_back_since(path: &Path, other: &Path) -> bool {
    let is_later = || {
        let found = fs::metadata(path).ok()?;
        let (made, written) = (found.created().ok()?, modified(other).ok()?);
        let made_s = made.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs();
        // A clock that is set back also has a file written before it was made, but then changed before that too.
        Some(written < made && made_s <= u64::try_from(found.ctime()).ok()?)
    };
    is_put_back(path) && is_later() == Some(true)
}

/// Whether two [identities](identity) differ at most in their time, as after `chown`.
pub fn is_same_inode(one: u128, other: u128) -> bool {
    one >> 64 == other >> 64
}

/// A folder of this user's alone that is in the machine's memory, if there can be one. It outlasts the
/// process, but no restart of the machine, and no snapshot of a disk has it. Its entries may go at any time.
pub fn memory_folder() -> Option<PathBuf> {
    if let Some(simulator) = simulator::current() {
        return simulator.memory_folder();
    }
    let user = rustix::process::geteuid().as_raw();
    let folder = PathBuf::from(format!("/dev/shm/regraft-{user}"));
    let _or_it_is_there = fs::DirBuilder::new().mode(0o700).create(&folder);
    let found = fs::symlink_metadata(&folder).ok()?;
    let is_private = found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0;
    (is_private && is_in_memory(&folder)).then(|| {
        let _or_next_time = keep_newest(&folder, MAX_IN_MEMORY);
        folder
    })
}

#[cfg(target_os = "linux")]
fn is_in_memory(folder: &Path) -> bool {
    use nix::sys::statfs::{TMPFS_MAGIC, statfs};
    statfs(folder).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> bool {
    false
}

fn keep_newest(folder: &Path, most: usize) -> io::Result<()> {
    let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    if entries.len() > most {
        entries.sort_by_cached_key(|it| it.metadata().and_then(|it| it.modified()).ok());
        for old in &entries[..entries.len() - most / 2] {
            let _or_another_has = fs::remove_file(old.path());
        }
    }
    Ok(())
}
