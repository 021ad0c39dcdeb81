//! Room that is kept back, so that a node with a full disk can start and have jobs deleted.
//!
//! A start that finds the disk full gives the room to the catalogue, and no circuit's replica is
//! opened until it can be set aside again.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use regraft_runtime::random::random;

pub(super) const FILE: &str = "reserve";
const BYTES: u64 = 1 << 20;
/// What must be free to set it aside: enough that the next start does not give it up at once.
const LEAST_FREE_BYTES: u64 = 3 * BYTES;
/// So much of it is for tombstones alone.
const LAST_BYTES: u64 = BYTES / 4;
/// Enough for the files of the replicas that a node opens at once.
const LEAST_INODES: nix::libc::fsfilcnt_t = 256;
/// Deleted groups are kept only while so much is free, or a quarter of a small disk.
const SPARE_BYTES: u64 = 1 << 30;

/// The bytes that may still be written in `folder`, if its file system tells.
pub(super) fn free_bytes(folder: &Path) -> Option<u64> {
    let found = nix::sys::statvfs::statvfs(folder).ok()?;
    let bytes = u128::from(found.blocks_available()) * u128::from(found.fragment_size());
    u64::try_from(bytes).ok().filter(|_| found.blocks() > 0)
}

/// Gives up the room in `folder` if its disk is full.
pub(super) fn release_if_full(folder: &Path, free_bytes: Option<u64>) -> io::Result<()> {
    match free_bytes {
        Some(..BYTES) if folder.join(FILE).exists() => fs::remove_file(folder.join(FILE)),
        _ => Ok(()),
    }
}

/// Sets the room aside, unless it is. The error for a full disk stops one replica and not its node.
pub(super) fn keep(folder: &Path, free_bytes: Option<u64>) -> io::Result<()> {
    let path = folder.join(FILE);
    if path.exists() {
        return Ok(());
    }
    if !is_ample(free_bytes) {
        return Err(no_room());
    }
    // Zeros would take no room on a disk that compresses.
    let mut bytes = vec![0; BYTES as usize];
    SmallRng::seed_from_u64(random()).fill_bytes(&mut bytes);
    let written = super::private_file(&path)?.write_all(&bytes);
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

/// Whether the disk of `folder` has too little room to keep deleted groups.
pub(super) fn is_short(folder: &Path) -> bool {
    let disk = nix::sys::statvfs::statvfs(folder);
    let is_mostly_used = disk.is_ok_and(|it| it.blocks_available() < it.blocks() / 4);
    let least_bytes = match is_mostly_used {
        true => SPARE_BYTES,
        false => LEAST_FREE_BYTES,
    };
    free_bytes(folder).is_some_and(|bytes| bytes < least_bytes) || check_inodes(folder).is_err()
}

/// Whether the room could be set aside with so much free.
pub(super) fn is_ample(free_bytes: Option<u64>) -> bool {
    free_bytes.is_none_or(|bytes| bytes >= LEAST_FREE_BYTES)
}

/// Whether the room in `folder` has been given up, and little is left of it.
pub(super) fn is_nearly_spent(folder: &Path) -> bool {
    !folder.join(FILE).exists() && free_bytes(folder).is_some_and(|bytes| bytes < LAST_BYTES)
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
