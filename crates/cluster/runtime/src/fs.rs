//! The calls to the file system that a simulation must see.
//!
//! A simulated node has a real folder, and uses `std::fs` for all else. The simulation notes what each
//! sync has made safe, and takes away the rest when it cuts the power.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use crate::simulator;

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
