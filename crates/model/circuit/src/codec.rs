//! The byte encoding that every stored or hashed value is built from.
//!
//! Each value has exactly one encoding, so equal bytes mean equal values and the reverse.

/// Why some bytes are not the encoding of a value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes end in the middle of a value.
    #[error("the data ends too soon")]
    Truncated,
    /// Bytes are left after the last value.
    #[error("there is data after the end")]
    Trailing,
    /// The bytes break the named rule of the format.
    #[error("invalid data: {0}")]
    Invalid(&'static str),
}

/// Appends `value`, seven bits to a byte, lowest first.
#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends `value` so that numbers near zero are short.
#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_varint(out, ((value << 1) ^ (value >> 63)) as u64);
}

/// Appends `bytes` after their length.
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// A cursor over encoded bytes. No method panics, whatever the bytes are.
#[derive(Debug, Clone)]
pub struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts at the first of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    /// The bytes not read yet.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// Whether every byte has been read.
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Reads one byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, DecodeError> {
        let (&first, rest) = self.rest.split_first().ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(first)
    }

    /// Reads what [`put_varint`] wrote.
    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, DecodeError> {
        match *self.rest {
            [low @ ..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(low.into())
            }
            [low, high @ 1..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(u64::from(low & 0x7f) | u64::from(high) << 7)
            }
            [low, middle @ 0x80..=0xff, high @ 1..0x80, ref rest @ ..] => {
                self.rest = rest;
                Ok(u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14)
            }
            [
                a,
                b @ 0x80..=0xff,
                c @ 0x80..=0xff,
                high @ 1..0x80,
                ref rest @ ..,
            ] => {
                self.rest = rest;
                let [a, b, c] = [a, b, c].map(|byte| u64::from(byte & 0x7f));
                Ok(a | b << 7 | c << 14 | u64::from(high) << 21)
            }
            _ => {
                // On a copy, so that the caller's reader can stay in registers.
                let mut copy = self.clone();
                let value = copy.long_varint();
                self.rest = copy.rest;
                value
            }
        }
    }

    fn long_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            if (shift > 0 && byte == 0) || (shift == 63 && byte > 1) {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError::Invalid("a padded or oversized number"))
    }

    /// Steps over `count` varints without checking their form.
    #[inline]
    pub fn skip_varints(&mut self, mut count: usize) -> Result<(), DecodeError> {
        while let Some((word, rest)) = self.rest.split_first_chunk() {
            let ends = !u64::from_le_bytes(*word) >> 7 & 0x0101_0101_0101_0101;
            let ends = (ends.wrapping_mul(0x0101_0101_0101_0101) >> 56) as usize;
            if ends >= count {
                break;
            }
            (self.rest, count) = (rest, count - ends);
        }
        while count > 0 {
            count -= usize::from(self.byte()? < 0x80);
        }
        Ok(())
    }

    /// Reads what [`put_signed`] wrote.
    #[inline(always)]
    pub fn signed(&mut self) -> Result<i64, DecodeError> {
        let value = self.varint()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads a varint that must fit in 32 bits.
    #[inline(always)]
    pub fn u32(&mut self) -> Result<u32, DecodeError> {
        u32::try_from(self.varint()?).map_err(|_| DecodeError::Invalid("a number over 32 bits"))
    }

    /// Reads the length of a list whose items take a byte or more each. The result is at most
    /// `max` and at most the bytes left, so it is safe to allocate for.
    pub fn count(&mut self, max: usize) -> Result<usize, DecodeError> {
        let count = self.varint()?;
        if count > max as u64 {
            return Err(DecodeError::Invalid("a list over its limit"));
        }
        if count > self.rest.len() as u64 {
            return Err(DecodeError::Truncated);
        }
        Ok(count as usize)
    }

    /// Reads what [`put_bytes`] wrote.
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.count(usize::MAX)?;
        self.take(length)
    }

    /// Reads exactly `length` bytes.
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        let (bytes, rest) = self
            .rest
            .split_at_checked(length)
            .ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(bytes)
    }

    /// Reads what [`put_bytes`] wrote, which must be UTF-8.
    pub fn text(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.bytes()?).map_err(|_| DecodeError::Invalid("text that is not UTF-8"))
    }

    /// Reads exactly `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, rest) = self
            .rest
            .split_first_chunk()
            .ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(*array)
    }

    /// Fails if any byte is left.
    pub fn finish(&self) -> Result<(), DecodeError> {
        if self.is_empty() {
            Ok(())
        } else {
            Err(DecodeError::Trailing)
        }
    }
}
