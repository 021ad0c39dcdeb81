//! The log: the one file of a replica that must survive.
//!
//! The first frame names the format and the group; each later one holds an [`Event`]. Entries stand
//! after all that they need, so any prefix of a log is a good log.
//!
//! Damage leaves a *gap* that readers step over. Later entries that need a lost one are *stranded*:
//! they stay in a gap too. Once a peer has supplied what they lack, a later event points back to each.

mod catalogue;
mod damage;
mod former;
mod resting;
mod scrub;
mod stranded;
mod title;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::closure::CeilingRepair;
use crate::disk::MAX_PADDING_BYTES;
use crate::frame::{self, Flip, Frame, invalid};
use crate::message::Entry;
use crate::vector::{EntryId, Stream, Vector};
use crate::{Batch, ClusterTag, File, Generations, GroupId, Wire};
pub use catalogue::CatalogueLog;
use damage::Correction;
pub use former::{Adoption, FormerLog};
pub use resting::check_frames;
use stranded::Stranded;
use title::Titles;
pub use title::{catalogue_owner, first_seat};

/// The most log that a search for one entry reads in vain.
const SIGNPOST_GAP_BYTES: u64 = 256 << 10;

/// How much is copied within the log before it is written.
const MAX_PENDING_BYTES: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    /// A replica, this one or a peer, has started.
    Start(Stream),
    /// An entry, all of whose records have passed their checks.
    Entry(Arc<Entry>),
    /// The entry `id` belongs here. Its frame is at `offset`, where it was stranded.
    Again { id: EntryId, offset: u64 },
    /// Only read. Since format 4.
    Ceiling(CeilingRepair),
    /// Seats have moved. Since format 4; before the first, all are in generation 0.
    Generations(Generations),
}

impl Wire for Event {}

impl Event {
    /// What it adds to the log's vector.
    fn head(&self) -> Option<EntryId> {
        match self {
            &Self::Start(stream) => Some(EntryId { stream, number: 0 }),
            Self::Entry(entry) => Some(entry.id),
            Self::Again { id, .. } => Some(*id),
            Self::Ceiling(_) | Self::Generations(_) => None,
        }
    }
}

/// A place between two frames, with a fingerprint of all that comes before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub offset: u64,
    fingerprint: [u8; 16],
}

impl Position {
    fn at(offset: u64) -> Self {
        Self {
            offset,
            ..Self::default()
        }
    }

    fn pass(&mut self, payload: &[u8]) {
        self.offset += (frame::HEADER_BYTES + payload.len()) as u64;
        self.fingerprint = frame::chain(self.fingerprint, payload);
    }
}

/// What has been wrong with a log since this start.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Harm {
    /// Cut from the end, as torn or damaged.
    pub dropped_bytes: u64,
    /// Stepped over or written again, as damaged or unreadable.
    pub damaged_bytes: u64,
    pub corrected_bits: u64,
}

impl Harm {
    /// Whether a frame may have been lost.
    pub fn is_loss(&self) -> bool {
        self.dropped_bytes + self.damaged_bytes > 0
    }
}

pub(crate) struct Log {
    file: Box<dyn File>,
    titles: Titles,
    /// Frames that are not in the file yet.
    pending: Vec<u8>,
    end: Position,
    /// All that the events outside the gaps hold.
    held: Vector,
    /// The places of some events, the first among them, each with what the log holds before it.
    signposts: Vec<(Position, Vector)>,
    /// The end of each gap, by its start.
    gaps: BTreeMap<u64, Position>,
    stranded: Stranded,
    /// Where the intact frames are of entries that were stranded and are not held yet.
    originals: BTreeMap<EntryId, u64>,
    /// For the stranded entries that an earlier repair has put back, by their frames' offsets: where.
    moved: BTreeMap<u64, u64>,
    /// The corrections of this start, by their frames' offsets.
    corrections: BTreeMap<u64, Flip>,
    /// [Guessed](Correction::Guess) entries by their offsets. They are stranded, and stay damaged on disk.
    guesses: BTreeMap<u64, Arc<Entry>>,
    /// The offsets of intact entries that cannot be replayed.
    unusable: Vec<u64>,
    /// Where the scrub goes on.
    scrubbed: Position,
    after_title: Position,
    /// The file's size at this start, without its padding.
    found_bytes: u64,
    /// The start and the end of each frame that is too large for its checksum to vouch for a correction.
    large_frames: Vec<(Position, Position)>,
    /// The offset and the header of the last event that this start has added, and of the last that it has synced.
    last_added: Option<(u64, [u8; frame::HEADER_BYTES])>,
    last_synced: Option<(u64, [u8; frame::HEADER_BYTES])>,
    generations: Generations,
    /// Whether there is an event that the format in the title may not have.
    may_outgrow_title: bool,
    pub harm: Harm,
}

impl Log {
    /// Reads the file through. It corrects flipped bits, and cuts what follows the last good frame.
    pub fn open(mut file: Box<dyn File>, group: GroupId, cluster: ClusterTag) -> io::Result<Self> {
        file.reload()?;
        let mut log = Self::empty(file, Titles::new(group, cluster));
        log.mend_title()?;
        log.scan(damage::LIKELY_BYTES)
    }

    /// Refuses another's log, and writes a damaged title again.
    fn mend_title(&mut self) -> io::Result<()> {
        let title = title::read(&*self.file)?;
        if (title.as_ref()).is_some_and(|title| !self.titles.include(title.payload())) {
            return Err(foreign());
        }
        if self.frame(&mut Position::default())?.is_some() || self.file.has_lost_sectors() {
            return Ok(());
        }
        match frame::correction(&*self.file, 0, damage::SURE_BYTES)? {
            Some((flip, _)) => {
                flip.apply(&mut *self.file)?;
                self.harm.corrected_bits += 1;
            }
            None if self.titles.rewrite(&mut *self.file)? => {
                self.harm.damaged_bytes += self.titles.written().len() as u64;
            }
            None => {}
        }
        Ok(())
    }

    /// The log that is left if the entry at `offset` cannot be replayed. A correction may be to
    /// blame, so those are taken back first.
    pub fn without(mut self, offset: u64) -> io::Result<Self> {
        let doubtful = std::mem::take(&mut self.corrections);
        for flip in doubtful.values() {
            flip.undo(&mut *self.file)?;
        }
        self.unusable.extend(doubtful.is_empty().then_some(offset));
        let harm = Harm {
            dropped_bytes: self.harm.dropped_bytes,
            ..Harm::default()
        };
        let log = Self {
            unusable: self.unusable,
            harm,
            ..Self::empty(self.file, self.titles)
        };
        log.scan(damage::SURE_BYTES)
    }

    fn empty(file: Box<dyn File>, titles: Titles) -> Self {
        Self {
            file,
            titles,
            pending: Vec::new(),
            end: Position::default(),
            held: Vector::default(),
            signposts: Vec::new(),
            gaps: BTreeMap::new(),
            stranded: Stranded::default(),
            originals: BTreeMap::new(),
            moved: BTreeMap::new(),
            corrections: BTreeMap::new(),
            guesses: BTreeMap::new(),
            unusable: Vec::new(),
            scrubbed: Position::default(),
            after_title: Position::default(),
            found_bytes: 0,
            large_frames: Vec::new(),
            last_added: None,
            last_synced: None,
            generations: Generations::default(),
            may_outgrow_title: false,
            harm: Harm::default(),
        }
    }

    /// Indexes the file, correcting frames of up to `correctable_bytes`.
    fn scan(mut self, correctable_bytes: usize) -> io::Result<Self> {
        loop {
            let (offset, mut after) = (self.end.offset, self.end);
            if let Some(frame) = self.frame(&mut after)? {
                self.take_up(&frame, after)?;
            } else if self.correct(offset, correctable_bytes)? {
                continue;
            } else if let Some(next) = damage::next_frame(&*self.file, offset, correctable_bytes)? {
                self.harm.damaged_bytes += next - offset;
                self.step_over(next);
            } else {
                break;
            }
        }
        self.stranded.prune(&self.held);
        self.originals.retain(|&id, _| !self.held.holds(id));
        if self.file.has_lost_sectors() && self.end.offset < self.file.size() {
            // What could not be read may be whole, and readable at the next start.
            self.harm.damaged_bytes += self.file.size() - self.end.offset;
            self.step_over(self.file.size());
        }
        let end = self.end.offset;
        self.found_bytes = unpadded_size(&*self.file, end)?;
        self.harm.dropped_bytes += self.found_bytes - end;
        frame::cut(&mut *self.file, end)?;
        if end == 0 {
            let title = self.titles.written().to_vec();
            self.put(&title);
        }
        Ok(self)
    }

    /// Notes the intact `frame`, which stands between the end and `after`.
    fn take_up(&mut self, frame: &Frame, after: Position) -> io::Result<()> {
        let offset = self.end.offset;
        self.note_frame(self.end, after);
        if offset == 0 {
            self.end = after;
            let is_own = self.titles.include(frame.payload());
            return is_own.then_some(()).ok_or_else(foreign);
        }
        let event = event(frame)?;
        let (entry, place) = match &event {
            Event::Start(_) | Event::Ceiling(_) | Event::Generations(_) => (None, offset),
            Event::Entry(entry) => (Some(entry.clone()), offset),
            &Event::Again { id, offset } => (self.original(id, offset)?, offset),
        };
        let is_usable = !self.unusable.contains(&place);
        match entry {
            None if place != offset => self.set_aside(after),
            Some(entry) if self.held.holds(entry.id) => self.set_aside(after),
            Some(entry) if !is_usable || entry.lacks(&self.held).is_some() => {
                self.harm.damaged_bytes += u64::from(!is_usable) * (after.offset - offset);
                self.stranded.add(&entry, place, is_usable);
                self.moved
                    .extend((place != offset).then_some((place, offset)));
                self.originals
                    .extend(is_usable.then_some((entry.id, place)));
                self.set_aside(after);
            }
            _ => {
                self.index(&event);
                self.end = after;
            }
        }
        Ok(())
    }

    /// The entry that an [`Event::Again`] points to, unless it has been damaged.
    fn original(&self, id: EntryId, offset: u64) -> io::Result<Option<Arc<Entry>>> {
        let frame = self.corrected_frame(&mut Position::at(offset))?;
        Ok(match frame.as_ref().map(event) {
            Some(Ok(Event::Entry(entry))) if entry.id == id => Some(entry),
            _ => None,
        })
    }

    /// Makes a gap of the intact frame between the end and `after`. The fingerprint covers it, since
    /// a later event may point back to it, and also that it was set aside.
    fn set_aside(&mut self, after: Position) {
        self.end.fingerprint = frame::chain(after.fingerprint, &[]);
        self.step_over(after.offset);
    }

    /// Makes a gap from the end to `offset`.
    fn step_over(&mut self, offset: u64) {
        let start = std::mem::replace(&mut self.end.offset, offset);
        match self.gaps.last_entry() {
            Some(mut last) if last.get().offset == start => *last.get_mut() = self.end,
            _ => _ = self.gaps.insert(start, self.end),
        }
    }

    /// Tells whether a flipped bit was found in the frame at `offset`, and flipped back. A guess
    /// is stepped over.
    fn correct(&mut self, offset: u64, most_bytes: usize) -> io::Result<bool> {
        let flip = match damage::correction(&*self.file, offset, most_bytes)? {
            Some(Correction::Apply(flip)) => flip,
            Some(Correction::Guess(entry, bytes)) => {
                self.harm.damaged_bytes += bytes;
                self.stranded.add(&entry, offset, false);
                self.guesses.insert(offset, entry);
                self.step_over(offset + bytes);
                return Ok(true);
            }
            None => return Ok(false),
        };
        flip.apply(&mut *self.file)?;
        if self.frame(&mut Position::at(offset))?.is_none() {
            return Err(invalid("the log does not keep a correction"));
        }
        self.harm.corrected_bits += 1;
        // Only a scan with doubtful corrections may have to take them back.
        if most_bytes > damage::SURE_BYTES {
            self.corrections.insert(offset, flip);
        }
        Ok(true)
    }

    pub fn has_stranded(&self) -> bool {
        !self.stranded.is_empty()
    }

    /// Whether it was found damaged, and still of `size`. One that was cut, or is an older copy, is
    /// shorter by more than the few zeros in which a frame may end.
    pub fn is_damaged_within(&self, size: u64) -> bool {
        self.harm.is_loss() && self.found_bytes + frame::HEADER_BYTES as u64 >= size
    }

    /// Whether some of the file could not be read at this start.
    pub fn is_partly_unreadable(&self) -> bool {
        self.file.has_lost_sectors()
    }

    /// Lets the guessed entries be released, since no peer has supplied them.
    pub fn trust_guesses(&mut self) {
        for (&offset, entry) in &self.guesses {
            self.stranded.add(entry, offset, true);
        }
    }

    /// Takes back the entry that was released from `offset`.
    pub fn strand(&mut self, entry: &Entry, offset: u64, is_usable: bool) {
        self.stranded.add(entry, offset, is_usable);
    }

    /// A stranded entry whose needs the log now holds, and its offset. The caller appends it again.
    pub fn release(&mut self) -> io::Result<Option<(Arc<Entry>, u64)>> {
        if self.pending.len() > MAX_PENDING_BYTES && self.has_stranded() {
            self.write()?;
        }
        while let Some(offset) = self.stranded.release(&self.held) {
            let entry = self.entry_at(offset)?;
            if Batch::decode(&entry.batch).is_ok() {
                return Ok(Some((entry, offset)));
            }
            self.stranded.add(&entry, offset, false);
        }
        Ok(None)
    }

    /// Ends the wait of the stranded entries, and returns their offsets, parents first.
    pub fn abandon_stranded(&mut self) -> Vec<u64> {
        self.originals.clear();
        let mut offsets = std::mem::take(&mut self.stranded).offsets();
        offsets.sort_by_key(|offset| *self.moved.get(offset).unwrap_or(offset));
        offsets
    }

    pub fn entry_at(&mut self, offset: u64) -> io::Result<Arc<Entry>> {
        if let Some(entry) = self.guesses.get(&offset) {
            return Ok(entry.clone());
        }
        let frame = self.mended_frame(&mut Position::at(offset))?;
        match event(&frame)? {
            Event::Entry(entry) => Ok(entry),
            _ => Err(damaged()),
        }
    }

    /// Lets go of the file's handle until it is next needed.
    pub fn rest(&mut self) {
        self.file.rest();
    }

    pub fn held(&self) -> &Vector {
        &self.held
    }

    pub fn generations(&self) -> Generations {
        self.generations
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Every entry of a log that is all in its file, each with its offset and the position after it.
    pub fn entries(&self) -> impl Iterator<Item = io::Result<(Arc<Entry>, u64, Position)>> {
        let mut at = self.signposts.first().map_or(self.end, |first| first.0);
        let mut next = move || loop {
            self.skip_gap(&mut at);
            let offset = at.offset;
            if offset >= self.end.offset {
                return Ok(None);
            }
            let frame = self.corrected_frame(&mut at)?.ok_or_else(damaged)?;
            match event(&frame)? {
                Event::Start(_) | Event::Ceiling(_) | Event::Generations(_) => {}
                Event::Entry(entry) => return Ok(Some((entry, offset, at))),
                Event::Again { id, offset } => {
                    let entry = self.original(id, offset)?.ok_or_else(damaged)?;
                    return Ok(Some((entry, offset, at)));
                }
            }
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// Whether the file begins with the very frames that came before `position`.
    pub fn reaches(&self, position: Position) -> io::Result<bool> {
        let passed = self
            .signposts
            .partition_point(|(at, _)| at.offset <= position.offset);
        let Some(&(mut at, _)) = self.signposts[..passed].last() else {
            return Ok(false);
        };
        while at.offset < position.offset
            && (self.skip_gap(&mut at) || self.frame(&mut at)?.is_some())
        {}
        Ok(at == position)
    }

    pub fn append(&mut self, event: &Event) {
        self.index(event);
        let bytes = event.to_bytes();
        let is_there = |log: &Self, offset| {
            let frame = log.frame(&mut Position::at(offset)).ok().flatten();
            frame.is_some_and(|frame| frame.payload() == bytes)
        };
        match event.head().and_then(|id| self.originals.remove_entry(&id)) {
            Some((id, offset)) if is_there(self, offset) => {
                self.put(&Event::Again { id, offset }.to_bytes())
            }
            _ => self.put(&bytes),
        }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.write()?;
        if std::mem::take(&mut self.may_outgrow_title) {
            self.titles.upgrade(&mut *self.file)?;
        }
        self.file.sync()?;
        self.inspect_after_sync()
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
            self.skip_gap(&mut at);
            let entry = match event(&self.mended_frame(&mut at)?)? {
                Event::Entry(entry) if !held.holds(entry.id) => entry,
                Event::Again { id, offset } if !held.holds(id) => self.entry_at(offset)?,
                _ => continue,
            };
            held.raise(entry.id);
            total += entry.weight();
            entries.push(entry);
        }
        Ok(entries)
    }

    fn put(&mut self, payload: &[u8]) {
        let (start, place) = (self.end, self.pending.len());
        frame::put(&mut self.pending, start.offset, payload);
        self.end.pass(payload);
        self.note_frame(start, self.end);
        let header = self.pending[place..].first_chunk().copied();
        self.last_added = (start.offset > 0).then_some(start.offset).zip(header);
    }

    /// Keeps what the scrub must know of the frame between `start` and `end`.
    fn note_frame(&mut self, start: Position, end: Position) {
        if start.offset == 0 {
            self.after_title = end;
        } else if end.offset - start.offset > damage::SURE_BYTES as u64 {
            self.large_frames.push((start, end));
        }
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
        event
            .head()
            .into_iter()
            .for_each(|head| self.held.raise(head));
        match event {
            Event::Ceiling(_) => {}
            Event::Generations(generations) => self.generations.join(generations),
            _ => return,
        }
        self.may_outgrow_title = true;
    }

    fn frame(&self, at: &mut Position) -> io::Result<Option<Frame>> {
        let frame = Frame::read(&*self.file, &mut at.offset.clone())?;
        Ok(frame.inspect(|frame| at.pass(frame.payload())))
    }

    /// Moves `at` over a gap that begins there, and tells whether one does.
    fn skip_gap(&self, at: &mut Position) -> bool {
        let end = self.gaps.get(&at.offset);
        end.map(|&end| *at = end).is_some()
    }
}

fn event(frame: &Frame) -> io::Result<Event> {
    Event::from_bytes(frame.payload()).map_err(invalid)
}

fn foreign() -> io::Error {
    invalid("the log is of another group or cluster, or in an unknown format")
}

fn damaged() -> io::Error {
    invalid("the log is damaged")
}

/// The size of `file` without the zeros that pad it, and `least` if that is more.
fn unpadded_size(file: &dyn File, least: u64) -> io::Result<u64> {
    let start = least.max(file.size().saturating_sub(MAX_PADDING_BYTES));
    let mut tail = vec![0; (file.size() - start) as usize];
    file.read(start, &mut tail)?;
    let last = tail.iter().rposition(|&byte| byte != 0);
    Ok(start + last.map_or(0, |last| last as u64 + 1))
}
