//! The checksummed frames that every file is made of.
//!
//! A frame is its payload's length and a CRC-32, each in four little-endian bytes, and then the
//! payload. The CRC covers the frame's offset too, so good bytes in the wrong place fail.

use std::io;

use regraft_diff::content_hash;

use crate::{File, MAX_BATCH_WEIGHT};

pub(crate) const HEADER_BYTES: usize = 8;

/// No payload comes near this. It bounds what a damaged length can make a reader allocate.
const MAX_PAYLOAD_BYTES: u64 = 2 * MAX_BATCH_WEIGHT as u64;

fn checksum(offset: u64, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

/// Appends the frame that will stand at `offset`.
pub(crate) fn put(out: &mut Vec<u8>, offset: u64, payload: &[u8]) {
    out.extend((payload.len() as u32).to_le_bytes());
    out.extend(checksum(offset, payload).to_le_bytes());
    out.extend_from_slice(payload);
}

/// The hash of a run of payloads, from that of all but the last. Unlike a checksum, it cannot be
/// made to fit other bytes.
pub(crate) fn chain(earlier: [u8; 16], payload: &[u8]) -> [u8; 16] {
    const TAG: u8 = b'f';
    content_hash(TAG, [earlier, content_hash(TAG, payload)].as_flattened())
}

/// The payload of the frame that was read at `offset`, unless it is damaged.
pub(crate) fn payload(offset: u64, frame: &[u8]) -> Option<&[u8]> {
    let (header, payload) = frame.split_at_checked(HEADER_BYTES)?;
    (header[4..] == checksum(offset, payload).to_le_bytes()).then_some(payload)
}

/// The payload's length, as `header` has it.
pub(crate) fn length(header: &[u8]) -> usize {
    u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize
}

/// One bit of a file.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Flip {
    offset: u64,
    /// Its byte as it was found, and with the bit flipped.
    found: u8,
    flipped: u8,
}

impl Flip {
    /// Flips the bit, and syncs.
    pub fn apply(self, file: &mut dyn File) -> io::Result<()> {
        file.overwrite(self.offset, &[self.flipped])?;
        file.sync()
    }

    /// Puts back what was found, and syncs.
    pub fn undo(self, file: &mut dyn File) -> io::Result<()> {
        file.overwrite(self.offset, &[self.found])?;
        file.sync()
    }
}

/// A bit whose flip gives the frame at `offset` the right checksum, and that frame. Payloads over
/// `most_bytes` are not tried.
pub(crate) fn correction(
    file: &dyn File,
    offset: u64,
    most_bytes: usize,
) -> io::Result<Option<(Flip, Frame)>> {
    const POLYNOMIAL: u32 = 0xedb8_8320;

    let room = file.size().saturating_sub(offset);
    let mut bytes = vec![0; room.min((HEADER_BYTES + most_bytes) as u64) as usize];
    if bytes.len() <= HEADER_BYTES {
        return Ok(None);
    }
    file.read(offset, &mut bytes)?;
    // The CRC is linear: a flipped bit changes it by a value that depends only on the bit's distance
    // from the end.
    let frame = bytes.get(..HEADER_BYTES + length(&bytes));
    let culprit = frame.and_then(|frame| {
        let syndrome = checksum(offset, &frame[HEADER_BYTES..]) ^ stored_checksum(frame);
        if syndrome.is_power_of_two() {
            return Some(32 + syndrome.ilog2() as usize);
        }
        let mut change = 1_u32;
        (8 * HEADER_BYTES..8 * frame.len()).rev().find(|_| {
            change = change >> 1 ^ ((change & 1) * POLYNOMIAL);
            change == syndrome
        })
    });
    Ok((0..32).chain(culprit).find_map(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let frame = bytes.get(..HEADER_BYTES + length(&bytes));
        let frame = frame.and_then(|frame| Frame::check(offset, frame.to_vec()));
        bytes[bit / 8] ^= 1 << (bit % 8);
        let flip = Flip {
            offset: offset + bit as u64 / 8,
            found: bytes[bit / 8],
            flipped: bytes[bit / 8] ^ 1 << (bit % 8),
        };
        Some((flip, frame?))
    }))
}

fn stored_checksum(header: &[u8]) -> u32 {
    u32::from_le_bytes([header[4], header[5], header[6], header[7]])
}

/// A whole frame that has passed its checksum.
pub(crate) struct Frame(Vec<u8>);

impl Frame {
    /// Takes the bytes that were read at `offset`, unless they are damaged.
    pub fn check(offset: u64, bytes: Vec<u8>) -> Option<Self> {
        payload(offset, &bytes).is_some().then_some(Self(bytes))
    }

    /// Reads the frame at `offset` and steps over it, unless it is cut short or damaged.
    pub fn read(file: &dyn File, offset: &mut u64) -> io::Result<Option<Self>> {
        let Some(room) = file.size().checked_sub(*offset + HEADER_BYTES as u64) else {
            return Ok(None);
        };
        let mut length = [0; 4];
        file.read(*offset, &mut length)?;
        let length = u64::from(u32::from_le_bytes(length));
        if !(1..=room.min(MAX_PAYLOAD_BYTES)).contains(&length) {
            return Ok(None);
        }
        let mut bytes = vec![0; HEADER_BYTES + length as usize];
        file.read(*offset, &mut bytes)?;
        Ok(Self::check(*offset, bytes).inspect(|frame| *offset += frame.0.len() as u64))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn payload(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }
}

pub(crate) fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Cuts `file` to `size`, and syncs if that changes it: otherwise a power loss could leave new
/// frames in front of old ones.
pub(crate) fn cut(file: &mut dyn File, size: u64) -> io::Result<()> {
    if file.size() > size {
        file.truncate(size)?;
        file.sync()?;
    }
    Ok(())
}

/// Frames for the logs of other crates.
impl dyn File + '_ {
    /// Adds a frame. Its `payload` must not be empty.
    pub fn append_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + payload.len());
        put(&mut bytes, self.size(), payload);
        self.append(&bytes)
    }

    /// Reads the payload of the frame at `offset` and steps over it, unless it is cut short or damaged.
    pub fn read_frame(&self, offset: &mut u64) -> io::Result<Option<Vec<u8>>> {
        Ok(Frame::read(self, offset)?.map(|frame| frame.payload().to_vec()))
    }

    /// Whether there is a good frame anywhere from `offset` on whose payload begins with `prefix`.
    pub fn has_frame_from(&self, offset: u64, prefix: &[u8]) -> io::Result<bool> {
        let mut rest = vec![0; self.size().saturating_sub(offset) as usize];
        self.read(offset, &mut rest)?;
        for (mut offset, bytes) in (offset..).zip(rest.windows(HEADER_BYTES + prefix.len())) {
            if bytes.ends_with(prefix) && Frame::read(self, &mut offset)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Drops all frames, for good.
    pub fn clear(&mut self) -> io::Result<()> {
        cut(self, 0)
    }
}
