//! The log: the one file of a replica that must survive.
//!
//! It is a run of frames. A frame is its payload's length and a CRC-32, each in four little-endian
//! bytes, and then the payload. The first payload names the format and the group; each later one is
//! a [`Frame`]. Entries stand after all that they need, so any prefix of a log is a good log.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::message::Entry;
use crate::vector::{EntryId, Stream, Vector};
use crate::{File, GroupId, Stop, Wire};

const FORMAT: &[u8] = b"regraft log 1\n";
const HEADER_BYTES: u64 = 8;

/// The most log that a search for one entry reads in vain.
const SIGNPOST_GAP_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    /// A replica, this one or a peer, has started.
    Start(Stream),
    /// An entry, all of whose records have passed their checks.
    Entry(Arc<Entry>),
}

impl Wire for Frame {}

impl Frame {
    fn head(&self) -> EntryId {
        match self {
            Self::Start(stream) => EntryId {
                stream: *stream,
                number: 0,
            },
            Self::Entry(entry) => entry.id,
        }
    }
}

pub(crate) struct Log {
    file: Box<dyn File>,
    /// Frames that are not in the file yet.
    pending: Vec<u8>,
    /// All that the frames hold.
    held: Vector,
    /// Offsets of frames, each with what the log holds before it.
    signposts: Vec<(u64, Vector)>,
    /// How much was cut from the end at this start, as torn or damaged.
    pub dropped_bytes: u64,
}

impl Log {
    /// Gives each frame to `replay`, and cuts the log at the first one that fails its checksum.
    pub fn open(
        file: Box<dyn File>,
        group: GroupId,
        mut replay: impl FnMut(&Frame) -> Result<(), Stop>,
    ) -> Result<Self, Stop> {
        let mut log = Self {
            file,
            pending: Vec::new(),
            held: Vector::default(),
            signposts: Vec::new(),
            dropped_bytes: 0,
        };
        let title = [FORMAT, &group.0].concat();
        let mut offset = 0;
        match log.payload(&mut offset)? {
            Some(found) if found != title => {
                return Err(invalid("the log is of another group, or in an unknown format").into());
            }
            Some(_) => {
                let mut start = offset;
                while let Some(frame) = log.frame(&mut offset)? {
                    replay(&frame)?;
                    log.index(start, &frame);
                    start = offset;
                }
            }
            None => put_frame(&mut log.pending, 0, &title),
        }
        log.dropped_bytes = log.file.size() - offset;
        if log.dropped_bytes > 0 {
            log.file.truncate(offset)?;
            // Otherwise a power loss could put new frames in front of old ones.
            log.file.sync()?;
        }
        Ok(log)
    }

    pub fn held(&self) -> &Vector {
        &self.held
    }

    pub fn size(&self) -> u64 {
        self.file.size() + self.pending.len() as u64
    }

    pub fn append(&mut self, frame: &Frame) {
        let offset = self.size();
        self.index(offset, frame);
        put_frame(&mut self.pending, offset, &frame.to_bytes());
    }

    /// Hands the pending frames to the file.
    pub fn write(&mut self) -> io::Result<()> {
        let pending = std::mem::take(&mut self.pending);
        if pending.is_empty() {
            Ok(())
        } else {
            self.file.append(&pending)
        }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.write()?;
        self.file.sync()
    }

    /// The first entries that `held` lacks, in order, until they weigh `weight`.
    pub fn entries_after(
        &mut self,
        mut held: Vector,
        weight: usize,
    ) -> io::Result<Vec<Arc<Entry>>> {
        self.write()?;
        let passed = self
            .signposts
            .partition_point(|(_, before)| held.holds_all(before));
        let Some(&(mut offset, _)) = self.signposts[..passed].last() else {
            return Ok(Vec::new());
        };
        let (mut entries, mut total) = (Vec::new(), 0);
        while total < weight && !held.holds_all(&self.held) {
            let frame = self
                .frame(&mut offset)?
                .ok_or_else(|| invalid("the log is damaged"))?;
            if let Frame::Entry(entry) = frame
                && !held.holds(entry.id)
            {
                held.raise(entry.id);
                total += entry.weight();
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    fn index(&mut self, offset: u64, frame: &Frame) {
        if self
            .signposts
            .last()
            .is_none_or(|(last, _)| offset - last >= SIGNPOST_GAP_BYTES)
        {
            self.signposts.push((offset, self.held.clone()));
        }
        self.held.raise(frame.head());
    }

    fn frame(&self, offset: &mut u64) -> io::Result<Option<Frame>> {
        let payload = self.payload(offset)?;
        payload
            .map(|bytes| Frame::from_bytes(&bytes).map_err(invalid))
            .transpose()
    }

    /// Reads the frame at `offset` and steps over it, unless it is cut short or damaged.
    fn payload(&self, offset: &mut u64) -> io::Result<Option<Vec<u8>>> {
        let Some(room) = self.file.size().checked_sub(*offset + HEADER_BYTES) else {
            return Ok(None);
        };
        let mut header = [[0; 4]; 2];
        self.file.read(*offset, header.as_flattened_mut())?;
        let [length, expected] = header.map(u32::from_le_bytes);
        if length == 0 || u64::from(length) > room || length as usize > 2 * crate::MAX_BATCH_WEIGHT
        {
            return Ok(None);
        }
        let mut payload = vec![0; length as usize];
        self.file.read(*offset + HEADER_BYTES, &mut payload)?;
        if checksum(*offset, &payload) != expected {
            return Ok(None);
        }
        *offset += HEADER_BYTES + u64::from(length);
        Ok(Some(payload))
    }
}

fn put_frame(out: &mut Vec<u8>, offset: u64, payload: &[u8]) {
    out.extend((payload.len() as u32).to_le_bytes());
    out.extend(checksum(offset, payload).to_le_bytes());
    out.extend_from_slice(payload);
}

/// Covers the offset too, so that good bytes in the wrong place fail.
pub(crate) fn checksum(offset: u64, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize()
}

pub(crate) fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
