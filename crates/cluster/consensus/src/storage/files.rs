//! A [`Log`] on a disk: format 1.
//!
//! Two files take turns, since a [`Disk`] cannot rename. One holds the log and the other is empty, except
//! while the log is being written anew into it. Each is a run of the store's frames:
//!
//! ```text
//! header   TITLE, then the node's ID and the file's generation
//! base     b"base", then records: all that was kept when the file was begun, in any number of frames
//! batch    b"\xffsync", then records. The first has none, and makes the file the current one.
//! ```
//!
//! A batch is written only when all before it is synced. So a bad frame with a batch behind it is damage,
//! and one with none is a torn tail, or at worst a rollback. Values are encoded by postcard.

use std::io;

use regraft_store::{Disk, File};

use super::mark::{Digest, Mark};
use super::{CHUNK_BYTES, Condition, Log, Record, decode, encode, invalid};
use crate::NodeId;

const NAMES: [&str; 2] = ["log-a", "log-b"];
const TITLE: &[u8] = b"regraft control log 1\n";
const BASE: &[u8] = b"base";
const BATCH: &[u8] = b"\xffsync";
/// A frame takes no more records once it is this long.
const FRAME_BYTES: usize = 8 * CHUNK_BYTES;

/// The two files.
pub struct Files {
    node: NodeId,
    disk: Box<dyn Disk>,
    /// The current one first.
    files: [Box<dyn File>; 2],
    generation: u64,
    /// Of the current one.
    digest: Digest,
    mark: Mark,
    /// Where the scrub goes on in the current one.
    scrubbed: u64,
}

/// What a look at the current file has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    /// The part that it covered is sound, and more is left.
    More,
    /// So was the last part.
    Sound,
    /// The file no longer holds what was written, and must be written anew.
    Spoilt,
}

/// What one file was found to hold.
#[derive(Default)]
pub struct Contents {
    /// `None` unless its base is complete.
    generation: Option<u64>,
    pub log: Log,
    digest: Digest,
    is_damaged: bool,
}

impl Files {
    /// Reads what can be read, and writes nothing. The first write must be [`Files::rewrite`].
    pub fn open(mut disk: Box<dyn Disk>, node: NodeId, mark: Mark) -> io::Result<(Self, Log)> {
        let mut files = [disk.open(NAMES[0])?, disk.open(NAMES[1])?];
        files.iter_mut().try_for_each(|file| file.reload())?;
        let mut found = [read(&*files[0], node)?, read(&*files[1], node)?];
        let rank = |it: &Contents| (it.generation, it.is_damaged);
        if rank(&found[1]) > rank(&found[0]) {
            files.reverse();
            found.reverse();
        }
        let [mut current, other] = found;
        if current.is_damaged || other.is_damaged {
            current.log.condition = Condition::Damaged;
        } else if current.generation.is_none() {
            current.log = Log::default();
        }
        if current.log.condition != Condition::Whole || !mark.allows(current.digest) {
            current.log.intact_since = None;
        }
        let generation = current.generation.unwrap_or_default();
        Ok((
            Self {
                node,
                disk,
                files,
                generation,
                digest: current.digest,
                mark,
                scrubbed: 0,
            },
            current.log,
        ))
    }

    /// Replaces all by `records`, in one step.
    pub fn rewrite(&mut self, records: &[Record]) -> io::Result<()> {
        self.files.reverse();
        (self.generation, self.scrubbed) = (self.generation.saturating_add(1), 0);
        let new = &mut self.files[0];
        new.clear()?;
        let _is_gone_now = new.inspect()?;
        let mut digest = Digest::default();
        for frame in
            std::iter::once(header(self.node, self.generation)).chain(payloads(BASE, records))
        {
            new.append_frame(&frame)?;
            digest = digest.and(&frame);
        }
        new.sync()?;
        self.add_batch(digest, BATCH)?;
        self.files[1].clear()
    }

    /// Adds `records`, and syncs.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        batches(records).try_for_each(|frame| self.add_batch(self.digest, &frame))
    }

    /// Adds `frame` to a file that has this `digest`, and syncs. The mark never allows less than was synced.
    fn add_batch(&mut self, digest: Digest, frame: &[u8]) -> io::Result<()> {
        let next = digest.and(frame);
        match self.mark.allows(self.digest) {
            true => self.mark.set(&[self.digest, next])?,
            false => self.mark.set(&[next])?,
        }
        self.files[0].append_frame(frame)?;
        self.files[0].sync()?;
        self.digest = next;
        self.mark.set(&[next])
    }

    /// See [`Mark::renew`]. The current file must have been written by this process.
    pub fn renew_mark(&self) {
        self.mark.renew(self.digest);
    }

    /// Whether something else has written to the current file. It fails if that is gone.
    pub fn is_overwritten(&mut self) -> io::Result<bool> {
        self.files[0].inspect()
    }

    /// Whether the current file has changed behind its back, so that it must be [written anew](Files::rewrite).
    /// One that has been replaced, cut or removed is opened again for that. It fails if the disk refuses, as when its
    /// folder has been moved away. That may come back.
    pub fn is_spoilt(&mut self) -> io::Result<bool> {
        if let (Ok(is_overwritten), Ok(_)) = (self.is_overwritten(), self.files[1].inspect()) {
            return Ok(is_overwritten);
        }
        let mut files = [self.disk.open(NAMES[0])?, self.disk.open(NAMES[1])?];
        // The one that may still be a log is the last to go.
        files.sort_by_key(|it| std::cmp::Reverse(it.size()));
        self.files = files;
        Ok(true)
    }

    /// Checks about `bytes` more of the current file, and mends the device if that differs from the cache.
    pub fn scrub(&mut self, bytes: u64) -> io::Result<Finding> {
        let start = std::mem::take(&mut self.scrubbed);
        // A folder that has been moved away is missed only by the next write.
        match self.is_spoilt() {
            Ok(true) => return Ok(Finding::Spoilt),
            Ok(false) => {}
            Err(_) => return Ok(Finding::Sound),
        }
        let (file, mut end) = (&mut *self.files[0], start);
        while end < file.size().min(start + bytes) {
            if file.read_frame(&mut end)?.is_none() {
                return Ok(Finding::Spoilt);
            }
        }
        let mut frames = vec![0; (end - start) as usize];
        file.read(start, &mut frames)?;
        file.mend(start, &frames)?;
        if end == file.size() {
            return Ok(Finding::Sound);
        }
        self.scrubbed = end;
        Ok(Finding::More)
    }
}

pub fn header(node: NodeId, generation: u64) -> Vec<u8> {
    [TITLE, &encode(&(node, generation))].concat()
}

pub fn batches(records: &[Record]) -> impl Iterator<Item = Vec<u8>> {
    payloads(BATCH, records)
}

fn payloads(kind: &[u8], records: &[Record]) -> impl Iterator<Item = Vec<u8>> {
    let mut records = records.iter().peekable();
    std::iter::from_fn(move || {
        let mut payload = records.peek().map(|_| kind.to_vec())?;
        while let Some(record) = records.next_if(|_| payload.len() < FRAME_BYTES) {
            postcard::to_io(record, &mut payload).expect("a vector never fills");
        }
        Some(payload)
    })
}

pub fn read(file: &dyn File, node: NodeId) -> io::Result<Contents> {
    let (mut contents, mut offset) = (Contents::default(), 0);
    if let Some(header) = file.read_frame(&mut offset)? {
        let generation = read_header(&header, node)?;
        contents.digest = contents.digest.and(&header);
        while let Some(frame) = file.read_frame(&mut offset)? {
            contents.digest = contents.digest.and(&frame);
            let batch = frame.strip_prefix(BATCH);
            contents.generation = contents.generation.or(batch.map(|_| generation));
            let records = batch.or(frame.strip_prefix(BASE));
            let mut records = records.ok_or_else(|| invalid("a frame of no known kind"))?;
            while !records.is_empty() {
                let (record, rest) = postcard::take_from_bytes(records).map_err(invalid)?;
                contents.log.apply(record)?;
                records = rest;
            }
        }
    }
    contents.is_damaged = file.has_frame_from(offset, BATCH)? || file.has_lost_sectors();
    Ok(contents)
}

/// Returns the file's generation.
fn read_header(payload: &[u8], node: NodeId) -> io::Result<u64> {
    let unknown = || invalid("the control log is in a format that this release cannot read");
    let (owner, generation): (NodeId, u64) =
        decode(payload.strip_prefix(TITLE).ok_or_else(unknown)?)?;
    match owner == node {
        true => Ok(generation),
        false => Err(invalid("the control log belongs to another node")),
    }
}
