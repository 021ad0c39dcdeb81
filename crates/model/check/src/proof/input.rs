//! A proof's copy of its lowered input, by which a later job can tell what the diffs were placed on.

use std::io::{self, Write};

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Gates, encode_in_pieces};

use super::ProofError;
use super::format::{INPUT, ProofFile, pack};

/// The bytes of the input's encoding that each block holds.
const BLOCK_BYTES: usize = 16 << 20;

const FALSE_COPY: DecodeError = DecodeError::Invalid("a copy of the input that is not the input");

/// Writes the blocks that hold `input`.
pub(super) fn write_input(input: &impl Gates, out: &mut impl Write) -> io::Result<()> {
    let mut write = |bytes: &[u8]| {
        let mut pieces = bytes.chunks(BLOCK_BYTES);
        pieces.try_for_each(|piece| out.write_all(&pack(INPUT, piece.len(), &[piece.into()])?))
    };
    let (mut rest, mut written) = (Vec::new(), Ok(()));
    encode_in_pieces(input, &mut rest, |bytes| {
        let full = bytes.drain(..bytes.len() / BLOCK_BYTES * BLOCK_BYTES);
        if written.is_ok() {
            written = write(full.as_slice());
        }
    });
    written.and_then(|()| write(&rest))
}

impl ProofFile<'_> {
    /// Shows `take` each piece of the copy, if there is one, and checks it against the input ID.
    pub fn check_input(
        &self,
        mut take: impl FnMut(&[u8]) -> Result<(), ProofError>,
    ) -> Result<(), ProofError> {
        let mut hasher = regraft_diff::RootHasher::new(self.library);
        for block in &self.input {
            let [piece] = block.unpack()?;
            if piece.len() != block.count {
                return Err(FALSE_COPY.into());
            }
            hasher.update(&piece);
            take(&piece)?;
        }
        match self.input.is_empty() || hasher.finish() == self.root {
            true => Ok(()),
            false => Err(FALSE_COPY.into()),
        }
    }

    /// The copy, if there is one of at most `most_bytes`.
    pub fn copied_input(&self, most_bytes: usize) -> Result<Option<Circuit>, ProofError> {
        if self.input.is_empty() {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        self.check_input(|piece| {
            bytes.extend_from_slice(piece);
            let fits = bytes.len() <= most_bytes;
            fits.then_some(()).ok_or(ProofError::TooLarge)
        })?;
        let mut reader = Reader::new(&bytes);
        let input = Circuit::decode(&mut reader)?;
        reader.finish()?;
        Ok(Some(input))
    }
}
