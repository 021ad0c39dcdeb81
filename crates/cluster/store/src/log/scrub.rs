//! Checking an open log against what its replica has written: on the device, and after a stranger's write.

use std::io;

use super::{Event, Log, Position, damage, damaged, event};
use crate::frame::{self, Flip, Frame, HEADER_BYTES, invalid};

/// How much is compared with the device at a time, when the whole log is checked at once.
const SLICE_BYTES: u64 = 1 << 20;

impl Log {
    /// Checks about `bytes` more, and tells whether more is left of this pass.
    pub fn scrub(&mut self, bytes: u64) -> io::Result<bool> {
        let from = std::mem::take(&mut self.scrubbed);
        if from.offset == 0 && self.file.has_regained_sectors() {
            return Err(invalid("a part of the log that was unreadable can be read"));
        }
        let next = self.check(from, bytes)?;
        self.scrubbed = next.unwrap_or_default();
        Ok(next.is_some())
    }

    /// Fails if the file has been removed, replaced, cut or overwritten.
    pub fn inspect(&mut self) -> io::Result<()> {
        match self.file.inspect()? {
            true => self.check_all(),
            false => Ok(()),
        }
    }

    /// The same. The file's time misses a write that coincides with one of the log's own, but no
    /// other log has the frame with which the sync before this one ended.
    pub(super) fn inspect_after_sync(&mut self) -> io::Result<()> {
        if let Some((offset, header)) = std::mem::replace(&mut self.last_synced, self.last_added) {
            let mut found = [0; HEADER_BYTES];
            self.file.read(offset, &mut found)?;
            if found != header {
                self.check_all()?;
            }
        }
        self.inspect()
    }

    fn check_all(&mut self) -> io::Result<()> {
        let mut next = Some(Position::default());
        while let Some(from) = next {
            next = self.check(from, SLICE_BYTES)?;
        }
        Ok(())
    }

    /// Checks the frames in about `bytes` from `at`, and then that the device has them too. Returns
    /// where to go on, unless that was all.
    fn check(&mut self, mut at: Position, bytes: u64) -> io::Result<Option<Position>> {
        let written = self.end.offset - self.pending.len() as u64;
        // Adjacent frames are joined, so that they cost one read of the device.
        let mut runs: Vec<(u64, Vec<u8>)> = Vec::new();
        let mut add = |offset, frame: &Frame| {
            match runs.last_mut() {
                Some((start, run)) if *start + run.len() as u64 == offset => {
                    run.extend_from_slice(frame.bytes());
                }
                _ => runs.push((offset, frame.bytes().to_vec())),
            }
            frame.bytes().len() as u64
        };
        let mut checked = 0;
        self.skip_gap(&mut at);
        while at.offset < written && checked < bytes {
            let offset = at.offset;
            let frame = self.mended_frame(&mut at)?;
            checked += add(offset, &frame);
            if offset == 0 {
                // The title may have been upgraded since it entered the fingerprint.
                self.mend_title()?;
                at = self.after_title;
            } else if let Event::Again { offset, .. } = event(&frame)? {
                checked += add(offset, &self.mended_frame(&mut Position::at(offset))?);
            }
            self.skip_gap(&mut at);
        }
        if at.offset >= self.end.offset && at != self.end {
            return Err(invalid("the log has been overwritten with another"));
        }
        for (offset, run) in runs {
            self.harm.damaged_bytes += self.file.mend(offset, &run)?;
        }
        Ok((at.offset < written).then_some(at))
    }

    /// The frame that must be at `at`. A flipped bit is corrected in the file too.
    pub(super) fn mended_frame(&mut self, at: &mut Position) -> io::Result<Frame> {
        if let Some(frame) = self.frame(at)? {
            return Ok(frame);
        }
        if at.offset == 0 {
            self.mend_title()?;
        } else if let Some((flip, _)) = self.sure_correction(at.offset)? {
            flip.apply(&mut *self.file)?;
            self.harm.corrected_bits += 1;
        }
        self.frame(at)?.ok_or_else(damaged)
    }

    /// The frame at `at`, with any flipped bit put right. The file is left to the scrub.
    pub(super) fn corrected_frame(&self, at: &mut Position) -> io::Result<Option<Frame>> {
        if let Some(frame) = self.frame(at)? {
            return Ok(Some(frame));
        }
        let frame = self.sure_correction(at.offset)?.map(|(_, frame)| frame);
        Ok(frame.inspect(|frame| at.pass(frame.payload())))
    }

    /// A small frame's checksum vouches for its correction, and a large one's fingerprint.
    fn sure_correction(&self, offset: u64) -> io::Result<Option<(Flip, Frame)>> {
        let large = (self.large_frames).binary_search_by_key(&offset, |(start, _)| start.offset);
        let Ok((mut at, end)) = large.map(|place| self.large_frames[place]) else {
            let found = frame::correction(&*self.file, offset, damage::SURE_BYTES)?;
            return Ok(found.filter(|(_, frame)| event(frame).is_ok()));
        };
        let found = frame::correction(&*self.file, offset, (end.offset - offset) as usize)?;
        Ok(found.filter(|(_, frame)| {
            at.pass(frame.payload());
            at == end
        }))
    }
}
