//! Where a replica keeps its files: a folder, or memory.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// The files of one replica.
pub trait Disk: Send {
    /// Opens the file `name`, which is empty if it is new. Its name survives a power loss.
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>>;

    /// Makes an empty file that need not outlive its handle.
    fn scratch(&mut self) -> io::Result<Box<dyn File>>;
}

/// An append-only file.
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
        Ok(Box::new(FolderFile { file, size }))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        let file = tempfile::tempfile_in(&self.0)?;
        Ok(Box::new(FolderFile { file, size: 0 }))
    }
}

struct FolderFile {
    file: fs::File,
    size: u64,
}

impl File for FolderFile {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.size)?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.file.set_len(size)?;
        self.size = size;
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()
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
