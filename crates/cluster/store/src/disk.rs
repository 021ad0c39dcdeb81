//! Where a replica keeps its files: a folder, or memory.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use regraft_runtime::fs::{sync_all, sync_data};

use crate::chores::{self, Chore};
use crate::frame::invalid;

/// The most zeros that a file may have gained at its end when it is opened again.
pub(crate) const MAX_PADDING_BYTES: u64 = 512 << 10;
/// Padding doubles what is written, which pays only while syncs have little to write.
const SMALL_SYNC_BYTES: u64 = 32 << 10;
/// A file that nobody syncs is written back in steps of this size, once it is too large to be
/// short-lived. Left to itself the system would write gigabytes at once, with the log's syncs behind.
const WRITE_BACK_BYTES: u64 = 2 << 20;
const SHORT_LIVED_BYTES: u64 = 16 << 20;

/// What a disk loses at a time.
const SECTOR_BYTES: u64 = 4096;
/// How often a sector is read before it counts as lost.
const SECTOR_ATTEMPTS: usize = 3;

/// The files of one replica.
pub trait Disk: Send {
    /// Opens the file `name`, which is empty if it is new. Its name is safe from its first sync on.
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>>;

    /// Makes an empty file that need not outlive its handle.
    fn scratch(&mut self) -> io::Result<Box<dyn File>>;
}

/// An append-only file. When it is opened again, it may have gained zeros at its end.
pub trait File: Send + Sync {
    /// The length in bytes.
    fn size(&self) -> u64;

    /// Fills `buffer` from `offset`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Adds `bytes` at the end. They may be lost until [`File::sync`] returns.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Replaces bytes that were appended before, to correct them.
    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Drops everything from `size` on.
    fn truncate(&mut self, size: u64) -> io::Result<()>;

    /// Returns once everything written so far would survive a power loss.
    fn sync(&mut self) -> io::Result<()>;

    /// Returns once reads give only what would survive a power loss. Call it before relying on bytes
    /// that another handle wrote. A sync is not enough: after one has failed, the system keeps the
    /// pages that it could not write, marks them clean, and lets every later sync succeed.
    fn reload(&mut self) -> io::Result<()>;

    /// Says that what has been written will not be synced, and may go to the disk in the background.
    /// A later [`File::sync`] may then miss a failure.
    fn write_back(&mut self) {}

    /// Reads from the device itself, past any cache, and writes `bytes` at `offset` again unless it
    /// has them. Returns how many it lacked.
    fn mend(&mut self, _offset: u64, _bytes: &[u8]) -> io::Result<u64> {
        Ok(0)
    }

    /// Fails if the file has been removed, replaced or cut since it was opened. Tells whether
    /// something else has written to it since the last call.
    fn inspect(&mut self) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether a read has given zeros in place of a sector that the disk could not read.
    fn has_lost_sectors(&self) -> bool {
        false
    }

    /// Whether such a sector can be read by now.
    fn has_regained_sectors(&self) -> bool {
        false
    }

    /// Says that the file will not be used soon, so that it need not stay open.
    fn rest(&mut self) {}
}

/// A folder of the file system.
#[derive(Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Opens the folder at `path`, and makes it if need be.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        make_folder(&path)?;
        Ok(Self(path))
    }
}

/// Opens the file at `path`, if there is one. It makes neither that nor its folder.
pub fn open_existing(path: PathBuf) -> io::Result<Option<Box<dyn File>>> {
    match fs::File::options().read(true).write(true).open(&path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        file => FolderFile::boxed(file?, Some(path)).map(Some),
    }
}

/// Makes a folder that only its owner can enter.
fn make_folder(path: &Path) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(0o700).create(path)
}

/// The error of a write or a sync. Nobody knows what the disk holds after one, so it loses its kind:
/// none must pass for a [reason to try again](crate::Stop::calls_for_a_restart).
fn unwritten(cause: io::Error) -> io::Error {
    io::Error::other(cause)
}

/// Whether `error` says that a disk or a quota is full.
pub(crate) fn is_full(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};

    matches!(error.kind(), StorageFull | QuotaExceeded)
}

fn identity(file: &fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn write_time(file: &fs::Metadata) -> (i64, i64) {
    (file.mtime(), file.mtime_nsec())
}

/// Reads up to `length` bytes at `offset` from the device. `None` if the file system has no such reads.
#[cfg(target_os = "linux")]
fn read_direct(file: &fs::File, offset: u64, length: usize) -> io::Result<Option<Vec<u8>>> {
    use rustix::fs::{OFlags, fcntl_setfl};

    /// No device has larger sectors.
    const LARGEST_SECTOR: usize = 64 << 10;

    match fcntl_setfl(file, OFlags::DIRECT) {
        Err(rustix::io::Errno::INVAL) => return Ok(None),
        outcome => outcome?,
    }
    // The offset, the length and the buffer must all be aligned.
    let read_in = |sector: usize| {
        let lead = (offset % sector as u64) as usize;
        let span = (lead + length).next_multiple_of(sector);
        let mut buffer = vec![0; span + sector];
        let start = buffer.as_ptr().align_offset(sector);
        let sectors = &mut buffer[start..start + span];
        match file.read_at(sectors, offset - lead as u64) {
            Err(cause) if cause.kind() == io::ErrorKind::InvalidInput => None,
            read => Some(read.map(|it| sectors[lead..it.clamp(lead, lead + length)].to_vec())),
        }
    };
    let read = read_in(SECTOR_BYTES as usize).or_else(|| read_in(LARGEST_SECTOR));
    fcntl_setfl(file, OFlags::empty())?;
    read.transpose()
}

#[cfg(not(target_os = "linux"))]
fn read_direct(_: &fs::File, _: u64, _: usize) -> io::Result<Option<Vec<u8>>> {
    Ok(None)
}

impl Disk for Folder {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        // What the folder lies in may have been moved, and is not this one's to make anew.
        self.0.parent().map(fs::metadata).transpose()?;
        make_folder(&self.0)?;
        let path = self.0.join(name);
        let file = fs::File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path)?;
        FolderFile::boxed(file, Some(path))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        let file = tempfile::tempfile_in(&self.0)?;
        FolderFile::boxed(file, None)
    }
}

struct FolderFile {
    /// Empty while it rests.
    file: OnceLock<Arc<fs::File>>,
    /// `None` if it has no name, and so must stay open.
    path: Option<PathBuf>,
    /// Its device and inode.
    identity: (u64, u64),
    /// When it was last written, as far as this handle has seen.
    write_time: (i64, i64),
    /// Whether something else has written to it since it was last inspected.
    has_foreign_write: bool,
    /// The offsets of the sectors that were read as zeros.
    lost_sectors: Mutex<BTreeSet<u64>>,
    /// Whether its folder, and the folder's own name, have been synced.
    is_anchored: bool,
    size: u64,
    /// The size at the last sync or write-back.
    flushed: u64,
    /// Where the zeros after the contents end, if there are any.
    padded: u64,
    /// A moving mean of what each sync writes.
    sync_bytes: u64,
}

impl FolderFile {
    fn boxed(file: fs::File, path: Option<PathBuf>) -> io::Result<Box<dyn File>> {
        let found = file.metadata()?;
        let size = found.len();
        Ok(Box::new(Self {
            identity: identity(&found),
            write_time: write_time(&found),
            has_foreign_write: false,
            lost_sectors: Mutex::default(),
            file: Arc::new(file).into(),
            path,
            is_anchored: false,
            size,
            flushed: size,
            padded: 0,
            sync_bytes: 0,
        }))
    }

    fn lost_sectors(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.lost_sectors.lock().expect("no holder panics")
    }

    /// Fails unless `found` is this very file, at the length that it was left with.
    fn recognise(&self, found: &fs::Metadata) -> io::Result<()> {
        let is_same = identity(found) == self.identity && found.len() == self.size.max(self.padded);
        is_same
            .then_some(())
            .ok_or_else(|| invalid("a file has changed behind its replica's back"))
    }

    /// The same, and it notes if something else has written to the file.
    fn look_at(&mut self, found: &fs::Metadata) -> io::Result<()> {
        let known = std::mem::replace(&mut self.write_time, write_time(found));
        self.has_foreign_write |= known != self.write_time;
        self.recognise(found)
    }

    fn look_at_path(&mut self) -> io::Result<()> {
        let found = self.path.as_ref().map(fs::metadata).transpose()?;
        found.map_or(Ok(()), |found| self.look_at(&found))
    }

    fn note_own_write(&mut self) -> io::Result<()> {
        if self.path.is_some() {
            self.write_time = write_time(&self.file()?.metadata()?);
        }
        Ok(())
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        // It would hide another's write, or a cut.
        if self.path.is_some() {
            self.look_at(&self.file()?.metadata()?)?;
        }
        // A write that finds no room has only been cut short, as by a crash.
        let classify = |cause| {
            if is_full(&cause) {
                cause
            } else {
                unwritten(cause)
            }
        };
        self.file()?.write_all_at(bytes, offset).map_err(classify)?;
        self.note_own_write()
    }

    fn file(&self) -> io::Result<&Arc<fs::File>> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let path = self.path.as_ref().expect("a nameless file never rests");
        let file = fs::File::options().read(true).write(true).open(path)?;
        self.recognise(&file.metadata()?)?;
        Ok(self.file.get_or_init(|| Arc::new(file)))
    }

    /// Reads zeros for the sectors that the disk has lost. Their checksums then tell of the damage.
    fn read_sectors(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let length = buffer
                .len()
                .min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize);
            let (sector, rest) = buffer.split_at_mut(length);
            let file = self.file()?;
            let mut attempts = (0..SECTOR_ATTEMPTS).map(|_| file.read_exact_at(sector, offset));
            match attempts.find(|outcome| !outcome.as_ref().is_err_and(is_unreadable)) {
                Some(outcome) => outcome?,
                None => {
                    sector.fill(0);
                    self.lost_sectors().insert(offset - offset % SECTOR_BYTES);
                }
            }
            (offset, buffer) = (offset + length as u64, rest);
        }
        Ok(())
    }

    /// Writes zeros ahead of the contents. A sync that only overwrites them changes no size and
    /// allocates no block, so it need not wait for the file system's journal.
    fn pad(&mut self) -> io::Result<()> {
        // The last of a disk is kept for contents.
        let is_tight = |disk: rustix::fs::StatVfs| {
            disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < 2 * MAX_PADDING_BYTES
        };
        if rustix::fs::fstatvfs(self.file()?).is_ok_and(is_tight) {
            return Ok(());
        }
        let end = (self.size + self.size / 8).next_multiple_of(SECTOR_BYTES);
        let zeros = vec![0; MAX_PADDING_BYTES.min(end - self.size) as usize];
        self.write_at(&zeros, self.size)?;
        self.padded = self.size + zeros.len() as u64;
        Ok(())
    }
}

impl Drop for FolderFile {
    fn drop(&mut self) {
        if let Some(file) = self.file.take().filter(|_| self.size > WRITE_BACK_BYTES) {
            chores::hand_over(Chore::Close(file));
        }
    }
}

impl File for FolderFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.file()?.read_exact_at(buffer, offset) {
            Err(error) if is_unreadable(&error) => self.read_sectors(offset, buffer),
            outcome => outcome,
        }
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = self.write_at(bytes, self.size);
        if self.path.is_some() && written.as_ref().is_err_and(is_full) {
            // The part that did fit would keep its room, and look like damage.
            self.truncate(self.size)?;
            sync_data(self.file()?).map_err(unwritten)?;
        }
        written?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(bytes, offset)
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.file()?.set_len(size).map_err(unwritten)?;
        (self.size, self.flushed, self.padded) = (size, size, 0);
        self.note_own_write()
    }

    fn sync(&mut self) -> io::Result<()> {
        let news = self.size - std::mem::replace(&mut self.flushed, self.size);
        self.sync_bytes = (7 * self.sync_bytes + news) / 8;
        if news > 0 && self.size > self.padded && self.sync_bytes < SMALL_SYNC_BYTES {
            self.pad()?;
        }
        sync_data(self.file()?).map_err(unwritten)?;
        // A file that has been removed or replaced still takes writes, which no start will find.
        self.look_at_path()?;
        // After the file, so that one commit of the file system's journal serves all three.
        if let Some(path) = self.path.as_ref().filter(|_| !self.is_anchored) {
            for folder in path.ancestors().skip(1).take(2) {
                sync_all(&fs::File::open(folder)?).map_err(unwritten)?;
            }
            self.is_anchored = true;
        }
        Ok(())
    }

    fn reload(&mut self) -> io::Result<()> {
        if self.size > 0 {
            // Only clean pages can be dropped.
            sync_data(self.file()?).map_err(unwritten)?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(self.file()?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }

    fn write_back(&mut self) {
        if self.size >= SHORT_LIVED_BYTES.max(self.flushed + WRITE_BACK_BYTES) {
            self.flushed = self.size;
            if let Some(file) = self.file.get() {
                chores::hand_over(Chore::WriteBack(file.clone()));
            }
        }
    }

    fn mend(&mut self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        let found = match read_direct(self.file()?, offset, bytes.len()) {
            Err(error) if is_unreadable(&error) => Some(Vec::new()),
            outcome => outcome?,
        };
        let Some(found) = found.filter(|found| found != bytes) else {
            return Ok(0);
        };
        self.overwrite(offset, bytes)?;
        self.sync()?;
        let intact = bytes.iter().zip(&found).filter(|(a, b)| a == b).count();
        Ok((bytes.len() - intact) as u64)
    }

    fn inspect(&mut self) -> io::Result<bool> {
        self.look_at_path()?;
        Ok(std::mem::take(&mut self.has_foreign_write))
    }

    fn has_lost_sectors(&self) -> bool {
        !self.lost_sectors().is_empty()
    }

    fn has_regained_sectors(&self) -> bool {
        let is_readable =
            |&at: &u64| (self.file()).is_ok_and(|file| file.read_at(&mut [0], at).is_ok());
        self.lost_sectors().iter().any(is_readable)
    }

    /// Only the handle that made a write is sure to hear of its failure, so it stays until the sync.
    fn rest(&mut self) {
        if self.path.is_some() && self.flushed == self.size {
            self.file.take();
        }
    }
}

fn is_unreadable(error: &io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// A disk that keeps nothing once its files are dropped.
#[derive(Debug, Default)]
pub struct MemoryDisk;

impl Disk for MemoryDisk {
    fn open(&mut self, _name: &str) -> io::Result<Box<dyn File>> {
        self.scratch()
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Vec::new()))
    }
}

impl File for Vec<u8> {
    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self
            .get(offset as usize..offset as usize + buffer.len())
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.extend_from_slice(bytes);
        Ok(())
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.get_mut(offset as usize..offset as usize + bytes.len())
            .ok_or(io::ErrorKind::UnexpectedEof)?
            .copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        Vec::truncate(self, size as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn reload(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stop;

    #[test]
    fn only_a_failed_write_stops_the_node_whatever_the_error() {
        for errno in [
            rustix::io::Errno::ACCESS,
            rustix::io::Errno::PERM,
            rustix::io::Errno::NOENT,
            rustix::io::Errno::IO,
        ] {
            assert!(Stop::from(io::Error::from(errno)).calls_for_a_restart());
            assert!(!Stop::from(unwritten(errno.into())).calls_for_a_restart());
        }
    }

    #[test]
    fn a_file_that_is_removed_while_it_is_open_fails_its_next_sync() {
        let dir = tempfile::tempdir().unwrap();
        let mut file = Folder::open(dir.path()).unwrap().open("log").unwrap();
        file.append(b"first").and_then(|()| file.sync()).unwrap();
        fs::remove_file(dir.path().join("log")).unwrap();
        let error = file
            .append(b"second")
            .and_then(|()| file.sync())
            .unwrap_err();
        assert!(Stop::from(error).calls_for_a_restart());
    }
}
