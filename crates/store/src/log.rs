//! The log: the one file of a replica that must survive.
//!
//! The first frame names the format and the group; each later one holds an [`Event`]. Entries stand
//! after all that they need, so any prefix of a log is a good log.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::disk::MAX_PADDING_BYTES;
use crate::frame::{self, Frame, invalid};
use crate::message::Entry;
use crate::vector::{EntryId, Stream, Vector};
use crate::{File, GroupId, Wire};

const FORMAT: &[u8] = b"regraft log 1\n";

/// The most log that a search for one entry reads in vain.
const SIGNPOST_GAP_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    /// A replica, this one or a peer, has started.
    Start(Stream),
    /// An entry, all of whose records have passed their checks.
    Entry(Arc<Entry>),
}

impl Wire for Event {}

impl Event {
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

/// A place between two frames, with a fingerprint of all that comes before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub offset: u64,
    fingerprint: u64,
}

impl Position {
    fn pass(&mut self, payload_bytes: usize, checksum: u32) {
        self.offset += (frame::HEADER_BYTES + payload_bytes) as u64;
        let mixed = self.fingerprint.rotate_left(29) ^ u64::from(checksum);
        self.fingerprint = mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}

pub(crate) struct Log {
    file: Box<dyn File>,
    /// Frames that are not in the file yet.
    pending: Vec<u8>,
    end: Position,
    /// All that the events hold.
    held: Vector,
    /// The places of some events, the first among them, each with what the log holds before it.
    signposts: Vec<(Position, Vector)>,
    /// How much was cut from the end at this start, as torn or damaged.
    pub dropped_bytes: u64,
}

impl Log {
    /// Reads the file through, and cuts it at the first frame that fails its checksum.
    pub fn open(file: Box<dyn File>, group: GroupId) -> io::Result<Self> {
        let (end, held, signposts) = Default::default();
        let mut log = Self {
            file,
            pending: Vec::new(),
            end,
            held,
            signposts,
            dropped_bytes: 0,
        };
        let title = [FORMAT, &group.0].concat();
        let mut at = Position::default();
        if let Some(found) = log.frame(&mut at)? {
            if found.payload() != title {
                return Err(invalid(
                    "the log is of another group, or in an unknown format",
                ));
            }
            log.end = at;
            while let Some(event) = log.event(&mut at)? {
                log.index(&event);
                log.end = at;
            }
        }
        log.dropped_bytes = unpadded_size(&*log.file, at.offset)? - at.offset;
        frame::cut(&mut *log.file, at.offset)?;
        if at.offset == 0 {
            log.put(&title);
        }
        Ok(log)
    }

    pub fn held(&self) -> &Vector {
        &self.held
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Every entry of a log that is all in its file, each with the position after it.
    pub fn entries(&self) -> impl Iterator<Item = io::Result<(Arc<Entry>, Position)>> {
        let mut at = self.signposts.first().map_or(self.end, |first| first.0);
        std::iter::from_fn(move || {
            while at != self.end {
                match self.known_event(&mut at) {
                    Ok(Event::Start(_)) => {}
                    Ok(Event::Entry(entry)) => return Some(Ok((entry, at))),
                    Err(error) => return Some(Err(error)),
                }
            }
            None
        })
    }

    /// Whether the file begins with the very frames that came before `position`.
    pub fn reaches(&self, position: Position) -> io::Result<bool> {
        let passed = self
            .signposts
            .partition_point(|(at, _)| at.offset <= position.offset);
        let Some(&(mut at, _)) = self.signposts[..passed].last() else {
            return Ok(false);
        };
        while at.offset < position.offset && self.frame(&mut at)?.is_some() {}
        Ok(at == position)
    }

    pub fn append(&mut self, event: &Event) {
        self.index(event);
        self.put(&event.to_bytes());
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
        let mut at = self.signposts[..passed]
            .last()
            .map_or(self.end, |last| last.0);
        let (mut entries, mut total) = (Vec::new(), 0);
        while total < weight && !held.holds_all(&self.held) {
            if let Event::Entry(entry) = self.known_event(&mut at)?
                && !held.holds(entry.id)
            {
                held.raise(entry.id);
                total += entry.weight();
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    fn put(&mut self, payload: &[u8]) {
        let checksum = frame::put(&mut self.pending, self.end.offset, payload);
        self.end.pass(payload.len(), checksum);
    }

    /// Puts all events in the file, without a sync.
    pub fn write(&mut self) -> io::Result<()> {
        let pending = std::mem::take(&mut self.pending);
        if pending.is_empty() {
            Ok(())
        } else {
            self.file.append(&pending)
        }
    }

    /// Notes an event that stands at the end.
    fn index(&mut self, event: &Event) {
        let far = |(last, _): &(Position, _)| self.end.offset - last.offset >= SIGNPOST_GAP_BYTES;
        if self.signposts.last().is_none_or(far) {
            self.signposts.push((self.end, self.held.clone()));
        }
        self.held.raise(event.head());
    }

    fn frame(&self, at: &mut Position) -> io::Result<Option<Frame>> {
        let frame = Frame::read(&*self.file, &mut at.offset.clone())?;
        Ok(frame.inspect(|frame| at.pass(frame.payload().len(), frame.checksum())))
    }

    fn event(&self, at: &mut Position) -> io::Result<Option<Event>> {
        self.frame(at)?
            .map(|frame| Event::from_bytes(frame.payload()).map_err(invalid))
            .transpose()
    }

    fn known_event(&self, at: &mut Position) -> io::Result<Event> {
        self.event(at)?.ok_or_else(|| invalid("the log is damaged"))
    }
}

/// The size of `file` without the zeros that pad it, and `least` if that is more.
fn unpadded_size(file: &dyn File, least: u64) -> io::Result<u64> {
    let start = least.max(file.size().saturating_sub(MAX_PADDING_BYTES));
    let mut tail = vec![0; (file.size() - start) as usize];
    file.read(start, &mut tail)?;
    let last = tail.iter().rposition(|&byte| byte != 0);
    Ok(start + last.map_or(0, |last| last as u64 + 1))
}
