//! The blobs of rule libraries, which a node keeps once for all of its groups.
//!
//! Each is a file of one frame, named by the blob's ID. A replica takes a root only when its log or
//! this depot has the library on disk.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use crate::frame::{self, Frame};
use crate::{BlobId, Disk, File, MAX_BLOB_BYTES};

pub(crate) struct Depot {
    disk: Box<dyn Disk>,
    /// Those that have been used since the start. Each is synced.
    blobs: HashMap<BlobId, Arc<[u8]>>,
}

impl Depot {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        let blobs = HashMap::new();
        Self { disk, blobs }
    }

    /// The blob `id`, if it is on disk and no more than one bit of it is damaged.
    pub fn get(&mut self, id: BlobId) -> io::Result<Option<Arc<[u8]>>> {
        if !self.blobs.contains_key(&id) {
            let mut file = self.file(id)?;
            let mut found = Frame::read(&*file, &mut 0)?.map(|frame| (None, frame));
            if found.is_none() {
                let corrected = frame::correction(&*file, 0, MAX_BLOB_BYTES)?;
                found = corrected.map(|(flip, frame)| (Some(flip), frame));
            }
            if let Some((flip, frame)) = found.filter(|at| BlobId::of(at.1.payload()) == id) {
                // The process that wrote it may have died before its sync.
                match flip {
                    Some(flip) => flip.apply(&mut *file)?,
                    None => file.sync()?,
                }
                self.blobs.insert(id, frame.payload().into());
            }
        }
        Ok(self.blobs.get(&id).cloned())
    }

    /// Returns once `blob` is on disk.
    pub fn put(&mut self, blob: &Arc<[u8]>) -> io::Result<BlobId> {
        let id = BlobId::of(blob);
        if self.get(id)?.is_none() {
            write(&mut *self.file(id)?, blob)?;
            self.blobs.insert(id, blob.clone());
        }
        Ok(id)
    }

    /// The blobs that have been used since the start.
    pub fn in_use(&self) -> impl Iterator<Item = BlobId> {
        self.blobs.keys().copied()
    }

    /// Writes again each blob in use whose file is damaged or gone.
    pub fn scrub(&mut self) -> io::Result<()> {
        for (id, blob) in self.blobs.clone() {
            let mut file = self.file(id)?;
            file.refresh(0..file.size());
            if Frame::read(&*file, &mut 0)?.is_none_or(|frame| frame.payload() != &*blob) {
                write(&mut *file, &blob)?;
            }
        }
        Ok(())
    }

    /// Likewise for those that are gone or cut, without reading any.
    pub fn restore(&mut self) -> io::Result<()> {
        for (id, blob) in self.blobs.clone() {
            let mut file = self.file(id)?;
            if file.size() < (frame::HEADER_BYTES + blob.len()) as u64 {
                write(&mut *file, &blob)?;
            }
        }
        Ok(())
    }

    fn file(&mut self, id: BlobId) -> io::Result<Box<dyn File>> {
        let name = format!("{:032x}", u128::from_be_bytes(id.0));
        self.disk.open(&name)
    }
}

fn write(file: &mut dyn File, blob: &[u8]) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, 0, blob);
    frame::cut(file, 0)?;
    file.append(&bytes)?;
    file.sync()
}
