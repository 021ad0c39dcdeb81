//! Bytes that stay in memory while the process has few of them, and else go to a temporary file.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// What the blobs of a process keep in memory: about 50 million packed gates.
const MEMORY_BYTES: usize = if cfg!(test) { 1 << 12 } else { 256 << 20 };
/// A file takes blobs until it is this long. It goes when the last of them does.
const FILE_BYTES: u64 = if cfg!(test) { 1 << 16 } else { 128 << 20 };

static BYTES_IN_MEMORY: AtomicUsize = AtomicUsize::new(0);
/// The file that takes the next blob, and its length.
static OPEN_FILE: Mutex<(Weak<File>, u64)> = Mutex::new((Weak::new(), 0));

pub(super) enum Blob {
    InMemory(Box<[u8]>),
    InFile {
        file: Arc<File>,
        offset: u64,
        length: usize,
        checksum: u32,
    },
}

impl Blob {
    /// Without a temporary folder, or with a full one, the bytes stay in memory.
    pub fn new(bytes: &[u8]) -> Self {
        if BYTES_IN_MEMORY.load(Relaxed) + bytes.len() > MEMORY_BYTES
            && let Ok(blob) = Self::in_file(bytes)
        {
            return blob;
        }
        BYTES_IN_MEMORY.fetch_add(bytes.len(), Relaxed);
        Self::InMemory(bytes.into())
    }

    fn in_file(bytes: &[u8]) -> io::Result<Self> {
        let mut open = OPEN_FILE.lock().unwrap_or_else(PoisonError::into_inner);
        let (file, offset) = match open.0.upgrade().filter(|_| open.1 < FILE_BYTES) {
            Some(file) => (file, open.1),
            None => (Arc::new(tempfile::tempfile()?), 0),
        };
        *open = (Arc::downgrade(&file), offset + bytes.len() as u64);
        drop(open);
        file.write_all_at(bytes, offset)?;
        Ok(Self::InFile {
            file,
            offset,
            length: bytes.len(),
            checksum: crc32fast::hash(bytes),
        })
    }

    /// The file stands for memory, so its failure is a panic.
    pub fn read(&self) -> Cow<'_, [u8]> {
        match self {
            Self::InMemory(bytes) => Cow::Borrowed(bytes),
            Self::InFile {
                file,
                offset,
                length,
                checksum,
            } => {
                let mut bytes = vec![0; *length];
                (file.read_exact_at(&mut bytes, *offset)).expect("cannot read a temporary file");
                assert!(
                    crc32fast::hash(&bytes) == *checksum,
                    "a temporary file is damaged"
                );
                Cow::Owned(bytes)
            }
        }
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        if let Self::InMemory(bytes) = self {
            BYTES_IN_MEMORY.fetch_sub(bytes.len(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blobs_past_the_bound_come_back_from_files_and_damage_is_noticed() {
        let contents = Vec::from_iter((0..100).map(|it| vec![it; 30 * usize::from(it)]));
        let blobs = Vec::from_iter(contents.iter().map(|it| Blob::new(it)));
        assert!(blobs.iter().map(Blob::read).eq(contents));
        let Blob::InFile { file, offset, .. } = &blobs[99] else {
            panic!("it is in memory");
        };
        file.write_all_at(&[0], *offset).unwrap();
        assert!(std::panic::catch_unwind(|| blobs[99].read()).is_err());
    }
}
