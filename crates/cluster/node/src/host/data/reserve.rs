//! Room that is kept back, so that a node with a full disk can start and have jobs deleted.
//!
//! A start that finds the disk full gives the room to control's log, and no replica is
//! opened until it can be set aside again.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use regraft_runtime::fs::read_dir;
use regraft_runtime::random::random;
use regraft_store::GroupId;

use super::DataFolder;

pub(super) const FILE: &str = "reserve";
const BYTES: u64 = 1 << 20;
/// Enough for the files of the replicas that a node opens at once.
const LEAST_INODES: nix::libc::fsfilcnt_t = 256;
/// Deleted jobs are kept only while so much is free, or a quarter of a small disk.
const SPARE_BYTES: u64 = 1 << 30;
/// What even an empty file counts for.
const LEAST_FILE_BYTES: u64 = 4 << 10;
/// Few jobs have more files on one node.
const MOST_FILES: u64 = 1 << 10;

/// The bytes that may still be written in `folder`, if its file system tells.
pub(super) fn free_bytes(folder: &Path) -> Option<u64> {
    let found = nix::sys::statvfs::statvfs(folder).ok()?;
    let bytes = u128::from(found.blocks_available()) * u128::from(found.fragment_size());
    u64::try_from(bytes).ok().filter(|_| found.blocks() > 0)
}

/// How much is kept back in `folder`. Each start writes control's log anew beside the old one.
fn wanted_bytes(folder: &Path) -> u64 {
    let files = read_dir(&folder.join(super::CONTROL_FOLDER)).unwrap_or_default();
    let log_bytes: u64 = files
        .iter()
        .flat_map(|it| it.metadata())
        .map(|it| it.len())
        .sum();
    BYTES + log_bytes - log_bytes % (BYTES / 4)
}

/// Gives up the room in `folder` if its disk is full.
pub(super) fn release_if_full(folder: &Path, free_bytes: Option<u64>) -> io::Result<()> {
    match free_bytes {
        Some(free) if free < wanted_bytes(folder) && folder.join(FILE).exists() => {
            fs::remove_file(folder.join(FILE))
        }
        _ => Ok(()),
    }
}

/// Sets the room aside, unless it is. The error for a full disk stops one replica and not its node.
pub(super) fn keep(folder: &Path, free_bytes: Option<u64>) -> io::Result<()> {
    let (path, wanted) = (folder.join(FILE), wanted_bytes(folder));
    let kept = path.metadata().map_or(0, |it| it.len());
    if kept >= wanted {
        return Ok(());
    }
    if !is_ample(folder, free_bytes.map(|it| it + kept)) {
        return if kept > 0 { Ok(()) } else { Err(no_room()) };
    }
    // Zeros would take no room on a disk that compresses.
    let mut bytes = vec![0; (wanted - kept) as usize];
    SmallRng::seed_from_u64(random()).fill_bytes(&mut bytes);
    let file = fs::File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(&path)?;
    let written = file.write_all_at(&bytes, kept);
    written.inspect_err(|_| _ = fs::remove_file(&path))
}

/// Fails likewise if the disk of `folder` has hardly an inode left, whatever its free bytes.
pub(super) fn check_inodes(folder: &Path) -> io::Result<()> {
    match nix::sys::statvfs::statvfs(folder) {
        Ok(found) if found.files() > 0 && found.files_available() < LEAST_INODES => Err(no_room()),
        _ => Ok(()),
    }
}

/// Fails likewise if it is so full that a start would give the room up.
pub(super) fn check_bytes(folder: &Path) -> io::Result<()> {
    match free_bytes(folder) {
        Some(..BYTES) => Err(no_room()),
        _ => Ok(()),
    }
}

/// Whether the room could be set aside with so much free, and the next start would not give it up at once.
pub(super) fn is_ample(folder: &Path, free_bytes: Option<u64>) -> bool {
    free_bytes.is_none_or(|bytes| bytes >= 2 * wanted_bytes(folder) + BYTES)
}

impl DataFolder {
    /// Whether its disk would have too little room to keep deleted jobs, with `more_bytes` on it.
    pub fn would_be_short_of_room(&self, more_bytes: u64) -> bool {
        let is_short = || would_be_short(&self.path, more_bytes);
        !self.stopwatch.has_stalled() && self.stopwatch.time(is_short)
    }

    /// What the folders of `groups` take.
    pub fn bytes_of(&self, groups: &[GroupId]) -> u64 {
        let files = groups.iter().flat_map(|&it| read_dir(&self.path_of(it)));
        let sizes = files.flatten().flat_map(|it| it.metadata());
        sizes.map(|it| it.len().max(LEAST_FILE_BYTES)).sum()
    }
}

fn would_be_short(folder: &Path, more_bytes: u64) -> bool {
    let Ok(disk) = nix::sys::statvfs::statvfs(folder) else {
        return false;
    };
    let free = free_bytes(folder).map(|it| it.saturating_sub(more_bytes));
    let quarter = u128::from(disk.blocks() / 4) * u128::from(disk.fragment_size());
    // What comes back brings its files too.
    let more_files = (more_bytes / LEAST_FILE_BYTES).min(MOST_FILES);
    let inodes = u128::from(LEAST_INODES) + u128::from(more_files);
    free.is_some_and(|it| it < SPARE_BYTES && u128::from(it) < quarter)
        || !is_ample(folder, free)
        || disk.files() > 0 && u128::from(disk.files_available()) < inodes
}

/// The cause of a replica's stop on a full disk.
pub(in crate::host) fn no_room() -> io::Error {
    let cause = "no space is left on it; delete a job, or make room";
    io::Error::new(io::ErrorKind::WouldBlock, cause)
}

#[cfg(test)]
mod tests {
    use regraft_store::Stop;

    use super::*;

    #[test]
    fn the_room_grows_with_controls_log() {
        let dir = tempfile::tempdir().unwrap();
        let control = dir.path().join(super::super::CONTROL_FOLDER);
        keep(dir.path(), Some(100 * BYTES)).unwrap();
        fs::create_dir(&control).unwrap();
        fs::write(control.join("log-a"), vec![0; 3 * BYTES as usize]).unwrap();
        keep(dir.path(), Some(100 * BYTES)).unwrap();
        assert_eq!(dir.path().join(FILE).metadata().unwrap().len(), 4 * BYTES);
        release_if_full(dir.path(), Some(2 * BYTES)).unwrap();
        assert!(!dir.path().join(FILE).exists());
    }

    #[test]
    fn a_full_disk_gives_up_the_room_and_opens_no_circuit_until_there_is_more() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, size) = (dir.path(), || {
            Some(dir.path().join(FILE).metadata().ok()?.len())
        });
        keep(folder, Some(100 * BYTES)).unwrap();
        release_if_full(folder, Some(2 * BYTES)).unwrap();
        assert_eq!(size(), Some(BYTES));
        release_if_full(folder, Some(4096)).unwrap();
        assert_eq!(size(), None);
        let refusal = keep(folder, Some(BYTES + 4096)).unwrap_err();
        assert!(Stop::from(refusal).calls_for_a_restart());
        keep(folder, Some(100 * BYTES)).unwrap();
        assert_eq!(size(), Some(BYTES));
    }
}
