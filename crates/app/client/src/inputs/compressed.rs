//! Reads a file as the text that it holds, whether or not its ending says that it is compressed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use flate2::bufread::GzDecoder;
use lzma_rust2::XzReader;
use regraft_circuit::FileBytes;

/// No circuit within the limit on gates needs more. An endless pipe must not fill the disks.
pub(crate) const MAX_TEXT_BYTES: u64 = 16 << 30;
/// The most memory that an `.xz` or `.zst` file may ask for. `xz -9` takes a quarter of it.
const MAX_WINDOW_KIB: u32 = 256 << 10;
const PIECE_BYTES: usize = 256 << 10;

type Reader = Box<dyn Read + Send>;
type Decoder = fn(File) -> io::Result<Reader>;

const DECODERS: [(&str, Decoder); 3] = [
    ("gz", |file| {
        Ok(Box::new(Members(Some(GzDecoder::new(BufReader::new(
            file,
        ))))))
    }),
    ("xz", |file| {
        let file = BufReader::new(file);
        Ok(Box::new(XzReader::new_mem_limit(
            file,
            true,
            MAX_WINDOW_KIB,
        )))
    }),
    ("zst", |file| {
        let mut decoder = zstd::Decoder::new(file)?;
        decoder.window_log_max((MAX_WINDOW_KIB << 10).ilog2())?;
        Ok(Box::new(decoder))
    }),
];

/// The members of a `.gz` file, one after another. Zeros may follow each, as on a tape or in a padded block.
struct Members(Option<GzDecoder<BufReader<File>>>);

impl Read for Members {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let length = member.read(buffer)?;
            if length > 0 || buffer.is_empty() {
                return Ok(length);
            }
            let rest = member.get_mut();
            while let zeros @ 1.. = rest.fill_buf()?.iter().take_while(|&&it| it == 0).count() {
                rest.consume(zeros);
            }
            let has_more = !rest.fill_buf()?.is_empty();
            let next = self.0.take().filter(|_| has_more);
            self.0 = next.map(|it| GzDecoder::new(it.into_inner()));
        }
        Ok(0)
    }
}

fn decoder(path: &Path) -> Option<Decoder> {
    let own = path.extension()?;
    let found = DECODERS.iter().find(|it| own.eq_ignore_ascii_case(it.0));
    found.map(|it| it.1)
}

pub(crate) fn is_compressed(path: &Path) -> bool {
    decoder(path).is_some()
}

/// The name that the file at `path` had before it was compressed.
pub(super) fn plain_name(path: &Path) -> PathBuf {
    match is_compressed(path) {
        true => path.with_extension(""),
        false => path.into(),
    }
}

/// Gives its text from the start. It may stall.
pub(crate) fn open(path: &Path) -> io::Result<Reader> {
    let file = File::open(path)?;
    match decoder(path) {
        Some(decode) => Ok(Box::new(Limited(decode(file)?, MAX_TEXT_BYTES))),
        None => Ok(Box::new(file)),
    }
}

/// Fails once a reader has given more than so many bytes.
struct Limited(Reader, u64);

impl Read for Limited {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        self.1 = self.1.checked_sub(length as u64).ok_or_else(too_long)?;
        Ok(length)
    }
}

pub(super) fn too_long() -> io::Error {
    let cause = format!("its text is over the limit of {} GiB", MAX_TEXT_BYTES >> 30);
    io::Error::new(io::ErrorKind::FileTooLarge, cause)
}

/// The length of the text at `path`. It is 0 for a pipe and for a file that cannot be read, and past the limit for
/// a compressed file that is. A compressed file is read for it: its headers need not tell, and its start may
/// compress a thousand times worse than its rest.
pub fn text_bytes(path: &Path) -> u64 {
    if !(is_compressed(path) && path.is_file()) {
        return path.metadata().map_or(0, |it| it.len());
    }
    match open(path).and_then(|text| copy(text, &mut io::sink())) {
        Err(error) if error.kind() == io::ErrorKind::FileTooLarge => 2 * MAX_TEXT_BYTES,
        bytes => bytes.unwrap_or(0),
    }
}

/// [`io::copy`] in long pieces.
pub(crate) fn copy(text: Reader, to: &mut impl Write) -> io::Result<u64> {
    io::copy(&mut BufReader::with_capacity(PIECE_BYTES, text), to)
}

/// The text at `path`, of which little is in memory if it is long. The error names it.
pub fn bytes_of(path: &Path) -> anyhow::Result<FileBytes> {
    let read = || {
        if !is_compressed(path) {
            return FileBytes::of(File::open(path)?);
        }
        let (mut text, mut start) = (open(path)?, Vec::new());
        let most = FileBytes::MIN_MAPPED_BYTES;
        if text.by_ref().take(most).read_to_end(&mut start)? < most as usize {
            return Ok(start.into());
        }
        let mut file = tempfile::tempfile()?;
        copy(Box::new(io::Cursor::new(start).chain(text)), &mut file)?;
        file.rewind().and_then(|()| FileBytes::of(file))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_may_reach_its_limit_but_not_pass_it() {
        let read = |most| {
            let text = Limited(Box::new(io::repeat(b' ').take(1 << 20)), most);
            copy(Box::new(text), &mut io::sink()).map_err(|it| it.kind())
        };
        assert_eq!(read(1 << 20), Ok(1 << 20));
        assert_eq!(read((1 << 20) - 1), Err(io::ErrorKind::FileTooLarge));
    }
}
