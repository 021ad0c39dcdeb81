//! Getting past a frame that fails its checksum: correcting one bit, or finding the next frame.

use std::io;
use std::sync::Arc;

use super::Event;
use crate::frame::{self, Flip, Frame, HEADER_BYTES};
use crate::message::Entry;
use crate::vector::EntryId;
use crate::{Batch, File, Record, Wire};

/// Up to this size CRC-32 never takes two flipped bits for one, and takes worse damage for one in
/// at most one case of 40,000. Such a correction needs no other check than that the frame decodes.
pub(super) const SURE_BYTES: usize = 11 << 10;
/// Up to this size, which only a single huge record passes, it errs in at most one case of 250. The
/// records of such a frame must be checked again, and notes cannot be.
pub(super) const LIKELY_BYTES: usize = 2 << 20;

/// How much is searched at a time, and how far an event's batch may begin from its frame.
const WINDOW_BYTES: usize = 1 << 20;
const HEAD_BYTES: usize = 1 << 20;

/// What one flipped bit would make of a frame.
pub(super) enum Correction {
    /// A whole event, which is sure to be right or can be checked.
    Apply(Flip),
    /// A large entry with notes, in a frame of so many bytes. A peer's copy is to be preferred.
    Guess(Arc<Entry>, u64),
}

/// The correction of the frame at `offset`, which is not the title.
pub(super) fn correction(
    file: &dyn File,
    offset: u64,
    most_bytes: usize,
) -> io::Result<Option<Correction>> {
    let Some((flip, frame)) = frame::correction(file, offset, most_bytes)? else {
        return Ok(None);
    };
    let (length, is_note) = (frame.payload().len(), |at: &Record| {
        matches!(at, Record::Note(_))
    });
    Ok(match Event::from_bytes(frame.payload()) {
        Ok(Event::Entry(entry)) => Batch::decode(&entry.batch).ok().map(|batch| {
            if length > SURE_BYTES && batch.records.iter().any(is_note) {
                Correction::Guess(entry, (HEADER_BYTES + length) as u64)
            } else {
                Correction::Apply(flip)
            }
        }),
        Ok(_) => Some(Correction::Apply(flip)),
        Err(_) => None,
    })
}

/// The offset of the first intact frame after the byte at `offset`.
pub(super) fn next_frame(file: &dyn File, offset: u64) -> io::Result<Option<u64>> {
    for start in (offset + 1..file.size()).step_by(WINDOW_BYTES) {
        let length = (file.size() - start).min((WINDOW_BYTES + HEAD_BYTES) as u64);
        let mut window = vec![0; length as usize];
        file.read(start, &mut window)?;
        for place in 0..WINDOW_BYTES.min(window.len()) {
            let offset = start + place as u64;
            if is_shaped_like_a_frame(&window[place..])
                && Frame::read(file, &mut offset.clone())?.is_some()
            {
                return Ok(Some(offset));
            }
        }
    }
    Ok(None)
}

/// Whether `bytes` begin with a length and an event that agree. It spares nearly every checksum.
fn is_shaped_like_a_frame(bytes: &[u8]) -> bool {
    type EntryHead = (EntryId, Vec<EntryId>, u32, u32);

    let Some((header, [tag, fields @ ..])) = bytes.split_at_checked(HEADER_BYTES) else {
        return false;
    };
    let length = frame::length(header);
    let rest = match tag {
        _ if length == 0 => None,
        1 => postcard::take_from_bytes::<EntryHead>(fields)
            .ok()
            .map(|(head, rest)| (rest, head.3 as usize)),
        // All other events are short.
        _ => postcard::take_from_bytes::<Event>(&bytes[HEADER_BYTES..])
            .ok()
            .map(|(_, rest)| (rest, 0)),
    };
    rest.is_some_and(|(rest, batch)| 1 + fields.len() - rest.len() + batch == length)
}
