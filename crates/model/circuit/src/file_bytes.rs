//! The bytes of a file that need not fit in memory.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Deref;
use std::sync::{Arc, PoisonError, RwLock, Weak};

use memmap2::{Mmap, UncheckedAdvice};

/// The system maps pages near those that are read, up to so far away.
const NEARBY_BYTES: usize = 2 << 20;

/// The files that are mapped. With this list, a reader can take plain bytes and still release them.
static MAPS: RwLock<Vec<Weak<Mmap>>> = RwLock::new(Vec::new());

/// A file's bytes. A large file is mapped, and takes memory only from where it is read until that is
/// [released](FileBytes::release). It may be replaced meanwhile, but must not be changed in place.
pub struct FileBytes(Contents);

enum Contents {
    Read(Vec<u8>),
    Mapped(Arc<Mmap>),
}

impl From<Vec<u8>> for FileBytes {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Contents::Read(bytes))
    }
}

impl FileBytes {
    /// A shorter file is simply read.
    pub const MIN_MAPPED_BYTES: u64 = 64 << 20;
    /// How much a reader should go over between two releases.
    pub const WINDOW_BYTES: usize = 16 << 20;

    /// Those of `file`, which must be at its start. It may be a pipe.
    pub fn of(mut file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        if !metadata.is_file() || metadata.len() < Self::MIN_MAPPED_BYTES {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            return Ok(Self(Contents::Read(bytes)));
        }
        // SAFETY: the file is not changed in place, as the type says.
        let map = Arc::new(unsafe { Mmap::map(&file) }?);
        let mut maps = MAPS.write().unwrap_or_else(PoisonError::into_inner);
        maps.retain(|it| it.strong_count() > 0);
        maps.push(Arc::downgrade(&map));
        Ok(Self(Contents::Mapped(map)))
    }

    /// The so many `bytes` that `reader` gives. If they are many, they wait in a temporary file.
    pub fn spooled(mut reader: impl Read, bytes: u64) -> io::Result<Self> {
        if bytes < Self::MIN_MAPPED_BYTES {
            let mut all = Vec::with_capacity(bytes as usize);
            return reader.read_to_end(&mut all).map(|_| all.into());
        }
        let mut file = tempfile::tempfile()?;
        io::copy(&mut reader, &mut file)?;
        file.rewind().and_then(|()| Self::of(file))
    }

    /// If `bytes` are of a mapped file, gives their memory back. They can still be read.
    pub fn release(bytes: &[u8]) {
        let maps = MAPS.read().unwrap_or_else(PoisonError::into_inner);
        let mut maps = maps.iter().filter_map(Weak::upgrade);
        if let Some(map) = maps.find(|it| it.as_ptr_range().contains(&bytes.as_ptr())) {
            let offset = bytes.as_ptr().addr() - map.as_ptr().addr();
            let start = offset.saturating_sub(NEARBY_BYTES);
            let end = map.len().min(offset + bytes.len() + NEARBY_BYTES);
            // SAFETY: the map is shared and read-only, so the same bytes come back from the file.
            let _only_advice = unsafe {
                map.unchecked_advise_range(UncheckedAdvice::DontNeed, start, end - start)
            };
        }
    }

    /// [`str::from_utf8`], a window at a time. The error is the offset of the first bad byte.
    pub fn text(bytes: &[u8]) -> Result<&str, usize> {
        let mut valid = 0;
        while valid < bytes.len() {
            let window = &bytes[valid..bytes.len().min(valid + Self::WINDOW_BYTES)];
            // A character that the window's end has split begins the next.
            match str::from_utf8(window).map_or_else(|error| error.valid_up_to(), str::len) {
                0 => return Err(valid),
                more => valid += more,
            }
            Self::release(window);
        }
        // SAFETY: they are a row of valid pieces.
        Ok(unsafe { str::from_utf8_unchecked(bytes) })
    }

    /// Windows of `bytes`, each released when the next is taken.
    pub fn windows(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut last = &bytes[..0];
        (bytes.chunks(Self::WINDOW_BYTES))
            .inspect(move |&it| Self::release(std::mem::replace(&mut last, it)))
    }
}

impl Deref for FileBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Contents::Read(bytes) => bytes,
            Contents::Mapped(map) => map,
        }
    }
}

/// [Releases](FileBytes::release) bytes behind a reader that goes through them.
pub struct Releaser<'a> {
    bytes: &'a [u8],
    released: usize,
}

impl<'a> Releaser<'a> {
    /// At the start of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, released: 0 }
    }

    /// Says that the reader has come to `offset`.
    #[inline]
    pub fn reach(&mut self, offset: usize) {
        if offset > self.released + FileBytes::WINDOW_BYTES {
            FileBytes::release(&self.bytes[std::mem::replace(&mut self.released, offset)..offset]);
        }
    }
}
