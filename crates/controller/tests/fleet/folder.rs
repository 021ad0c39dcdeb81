//! A folder whose syncs the simulation sees.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{fs, io};

use regraft_store::{Disk, File};

pub struct Folder(PathBuf);

/// With its folder, until that has been synced.
struct FolderFile(fs::File, Option<fs::File>);

impl Folder {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self(path))
    }
}

impl Disk for Folder {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(self.0.join(name))?;
        Ok(Box::new(FolderFile(file, Some(fs::File::open(&self.0)?))))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl File for FolderFile {
    fn size(&self) -> u64 {
        self.0.metadata().unwrap().len()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(&mut self.0, bytes)
    }

    fn overwrite(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    fn reload(&mut self) -> io::Result<()> {
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        regraft_runtime::fs::sync_data(&self.0)?;
        self.1
            .take()
            .iter()
            .try_for_each(regraft_runtime::fs::sync_all)
    }
}
