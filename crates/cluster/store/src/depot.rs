//! The blobs of rule libraries, which a node keeps once for all of its groups.
//!
//! Each is a file of one frame, named by the blob's ID. A replica takes a root only when its log or
//! this depot has the library on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use crate::frame::{self, Frame};
use crate::{BlobId, Disk, File, GroupId, MAX_BLOB_BYTES};

pub(crate) struct Depot {
    disk: Box<dyn Disk>,
    /// Those that have been used since the start. Each is synced.
    blobs: BTreeMap<BlobId, Arc<[u8]>>,
    /// Each blob with each group that has asked for it or brought it, or with `None` for the node itself.
    users: BTreeSet<(BlobId, Option<GroupId>)>,
}

impl Depot {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        let (blobs, users) = Default::default();
        Self { disk, blobs, users }
    }

    /// Forgets the blobs that only deleted groups have used. Returns the names of the others' files.
    pub fn forget_unused(&mut self, is_deleted: impl Fn(GroupId) -> bool) -> BTreeSet<String> {
        self.users
            .retain(|(_, user)| !user.is_some_and(&is_deleted));
        let used: BTreeSet<BlobId> = self.users.iter().map(|&(id, _)| id).collect();
        self.blobs.retain(|id, _| used.contains(id));
        used.into_iter().map(file_name).collect()
    }

    /// The names of the files that `group` has asked for or brought.
    pub fn files_of(&self, group: GroupId) -> Vec<String> {
        self.blobs_of(group).into_iter().map(file_name).collect()
    }

    /// It takes a step for each blob, of which there are far fewer than users.
    pub fn blobs_of(&self, group: GroupId) -> Vec<BlobId> {
        let next = |&id: &BlobId| {
            let last = (id, Some(GroupId([u8::MAX; 16])));
            Some(self.users.range((Excluded(last), Unbounded)).next()?.0)
        };
        let blobs = std::iter::successors(self.users.first().map(|it| it.0), next);
        Vec::from_iter(blobs.filter(|&id| self.users.contains(&(id, Some(group)))))
    }

    /// The blob `id`, if it is on disk and no more than one bit of it is damaged. It is kept
    /// for as long as `user` lives.
    pub fn get(&mut self, id: BlobId, user: Option<GroupId>) -> io::Result<Option<Arc<[u8]>>> {
        self.users.insert((id, user));
        if !self.blobs.contains_key(&id) {
            let mut file = self.file(id)?;
            file.reload()?;
            let mut found = Frame::read(&*file, &mut 0)?.map(|frame| (None, frame));
            if found.is_none() {
                let corrected = frame::correction(&*file, 0, MAX_BLOB_BYTES)?;
                found = corrected.map(|(flip, frame)| (Some(flip), frame));
            }
            if let Some((flip, frame)) = found.filter(|at| BlobId::of(at.1.payload()) == id) {
                // The process that wrote it may have died before it synced the file's name.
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
    pub fn put(&mut self, blob: &Arc<[u8]>, user: Option<GroupId>) -> io::Result<BlobId> {
        let id = BlobId::of(blob);
        if self.get(id, user)?.is_none() {
            write(&mut *self.file(id)?, blob)?;
            self.blobs.insert(id, blob.clone());
        }
        Ok(id)
    }

    /// The blobs that have been used since the start.
    pub fn in_use(&self) -> impl Iterator<Item = BlobId> {
        self.blobs.keys().copied()
    }

    /// Writes again each blob in use whose file is damaged or gone. `on_device` has it look past the cache too.
    pub fn scrub(&mut self, on_device: bool) -> io::Result<()> {
        for (id, blob) in self.blobs.clone() {
            let mut file = self.file(id)?;
            match Frame::read(&*file, &mut 0)?.filter(|it| it.payload() == &*blob) {
                Some(frame) if on_device => _ = file.mend(0, frame.bytes())?,
                Some(_) => {}
                None => write(&mut *file, &blob)?,
            }
        }
        Ok(())
    }

    fn file(&mut self, id: BlobId) -> io::Result<Box<dyn File>> {
        self.disk.open(&file_name(id))
    }
}

fn file_name(id: BlobId) -> String {
    format!("{:032x}", u128::from_be_bytes(id.0))
}

fn write(file: &mut dyn File, blob: &[u8]) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, 0, blob);
    frame::cut(file, 0)?;
    file.append(&bytes)?;
    file.sync()
}
