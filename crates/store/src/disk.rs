//! Where a replica keeps its files: a folder, or memory.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use crate::chores::{self, Chore};

/// The most zeros that a file may have gained at its end when it is opened again.
pub(crate) const MAX_PADDING_BYTES: u64 = 512 << 10;
/// Padding doubles what is written, which pays only while syncs have little to write.
const SMALL_SYNC_BYTES: u64 = 32 << 10;
/// A file that nobody syncs is written back in steps of this size, once it is too large to be
/// short-lived. Left to itself the system would write gigabytes at once, with the log's syncs behind.
const WRITE_BACK_BYTES: u64 = 2 << 20;
const SHORT_LIVED_BYTES: u64 = 16 << 20;

/// The files of one replica.
pub trait Disk: Send {
    /// Opens the file `name`, which is empty if it is new. Its name survives a power loss.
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

    /// Drops everything from `size` on.
    fn truncate(&mut self, size: u64) -> io::Result<()>;

    /// Returns once everything written so far would survive a power loss.
    fn sync(&mut self) -> io::Result<()>;

    /// Says that what has been written will not be synced, and may go to the disk in the background.
    /// A later [`File::sync`] may then miss a failure.
    fn write_back(&mut self) {}
}

/// A folder of the file system.
#[derive(Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Opens the folder at `path`, and makes it if need be.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        fs::create_dir_all(&path)?;
        if let Some(parent) = path.parent() {
            fs::File::open(parent)?.sync_all()?;
        }
        Ok(Self(path))
    }
}

impl Disk for Folder {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.0.join(name))?;
        fs::File::open(&self.0)?.sync_all()?;
        let size = file.metadata()?.len();
        Ok(FolderFile::boxed(file, size))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        let file = tempfile::tempfile_in(&self.0)?;
        Ok(FolderFile::boxed(file, 0))
    }
}

struct FolderFile {
    /// `None` only while it is dropped.
    file: Option<Arc<fs::File>>,
    size: u64,
    /// The size at the last sync or write-back.
    flushed: u64,
    /// Where the zeros after the contents end, if there are any.
    padded: u64,
    /// A moving mean of what each sync writes.
    sync_bytes: u64,
}

impl FolderFile {
    fn boxed(file: fs::File, size: u64) -> Box<dyn File> {
        Box::new(Self {
            file: Some(Arc::new(file)),
            size,
            flushed: size,
            padded: 0,
            sync_bytes: 0,
        })
    }

    fn file(&self) -> &Arc<fs::File> {
        self.file.as_ref().expect("the file is open")
    }

    /// Writes zeros ahead of the contents. A sync that only overwrites them changes no size and
    /// allocates no block, so it need not wait for the file system's journal.
    fn pad(&mut self) -> io::Result<()> {
        let zeros = vec![0; MAX_PADDING_BYTES.min(self.size / 8) as usize];
        self.padded = self.size + zeros.len() as u64;
        self.file().write_all_at(&zeros, self.size)
    }
}

impl Drop for FolderFile {
    fn drop(&mut self) {
        if let Some(file) = self.file.take_if(|_| self.size > WRITE_BACK_BYTES) {
            chores::hand_over(Chore::Close(file));
        }
    }
}

impl File for FolderFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file().read_exact_at(buffer, offset)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file().write_all_at(bytes, self.size)?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.file().set_len(size)?;
        (self.size, self.flushed, self.padded) = (size, size, 0);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let news = self.size - std::mem::replace(&mut self.flushed, self.size);
        self.sync_bytes = (7 * self.sync_bytes + news) / 8;
        if news > 0 && self.size > self.padded && self.sync_bytes < SMALL_SYNC_BYTES {
            self.pad()?;
        }
        self.file().sync_data()
    }

    fn write_back(&mut self) {
        if self.size >= SHORT_LIVED_BYTES.max(self.flushed + WRITE_BACK_BYTES) {
            self.flushed = self.size;
            chores::hand_over(Chore::WriteBack(self.file().clone()));
        }
    }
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

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        Vec::truncate(self, size as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
