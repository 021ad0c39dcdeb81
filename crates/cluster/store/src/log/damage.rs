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
/// How far into an event the search looks for a flipped bit that hides its length.
const USUAL_HEAD_BYTES: usize = 256;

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

/// The offset of the first frame after the byte at `offset` that is intact, or has up to
/// `correctable_bytes` and one flipped bit.
pub(super) fn next_frame(
    file: &dyn File,
    offset: u64,
    correctable_bytes: usize,
) -> io::Result<Option<u64>> {
    for start in (offset + 1..file.size()).step_by(WINDOW_BYTES) {
        let length = (file.size() - start).min((WINDOW_BYTES + HEAD_BYTES) as u64);
        let mut window = vec![0; length as usize];
        file.read(start, &mut window)?;
        for place in 0..WINDOW_BYTES.min(window.len()) {
            let offset = start + place as u64;
            if let Some(length) = likely_length(&mut window[place..], correctable_bytes)
                && (Frame::read(file, &mut offset.clone())?.is_some()
                    || (length <= correctable_bytes && correction(file, offset, length)?.is_some()))
            {
                return Ok(Some(offset));
            }
        }
    }
    Ok(None)
}

/// The payload's length, if `bytes` begin with a length and an event that agree but for one bit. It
/// spares nearly every checksum.
fn likely_length(bytes: &mut [u8], correctable_bytes: usize) -> Option<usize> {
    let (header, payload) = bytes.split_at_mut_checked(HEADER_BYTES)?;
    if *header == [0; HEADER_BYTES] {
        return None;
    }
    let stated = frame::length(header);
    let agreed = event_length(payload).filter(|length| (length ^ stated).count_ones() <= 1);
    if agreed.is_some() || stated > correctable_bytes {
        return agreed;
    }
    (0..8 * payload.len().min(stated).min(USUAL_HEAD_BYTES)).find_map(|bit| {
        payload[bit / 8] ^= 1 << (bit % 8);
        let length = event_length(payload);
        payload[bit / 8] ^= 1 << (bit % 8);
        length.filter(|&length| length == stated)
    })
}

/// The length of the event with which `bytes` begin.
fn event_length(bytes: &[u8]) -> Option<usize> {
    type EntryHead = (EntryId, Vec<EntryId>, u32, u32);

    let (tag, fields) = bytes.split_first()?;
    let rest = match tag {
        1 => postcard::take_from_bytes::<EntryHead>(fields)
            .ok()
            .map(|(head, rest)| (rest, head.3 as usize)),
        // All other events are short.
        _ => postcard::take_from_bytes::<Event>(bytes)
            .ok()
            .map(|(_, rest)| (rest, 0)),
    };
    rest.map(|(rest, batch)| bytes.len() - rest.len() + batch)
}
