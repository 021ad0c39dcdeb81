//! An input that gives its bytes only once, and a copy of them on the disk.
//!
//! The pipe is read no sooner than its bytes are wanted. The copy has no name, so it goes with the process.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use regraft_runtime::sync::Mutex;

const PIECE_BYTES: usize = 64 << 10;

/// A pipe that can be read again and again. If it outgrows its copy, only the reader that is ahead can go on.
pub(crate) struct Pipe {
    path: PathBuf,
    /// Where the copy lies, and about how long it may get.
    folder: PathBuf,
    most_bytes: u64,
    /// Its length, once it has ended.
    bytes: OnceLock<u64>,
    /// It is locked for as long as the pipe is waited for.
    taken: Mutex<Taken>,
}

/// What has come out of a pipe.
struct Taken {
    pipe: Option<Box<dyn Read + Send>>,
    bytes: u64,
    /// All of those bytes, if there are any, or why they are not kept.
    copy: io::Result<Option<File>>,
}

impl Taken {
    fn copy(&self) -> io::Result<Option<&File>> {
        let lost = |cause| io::Error::other(format!("a pipe cannot be read again: {cause}"));
        self.copy.as_ref().map(Option::as_ref).map_err(lost)
    }
}

impl Pipe {
    pub fn new(path: &Path, folder: &Path, most_bytes: u64) -> Self {
        Self {
            path: path.into(),
            folder: folder.into(),
            most_bytes,
            bytes: OnceLock::new(),
            taken: Mutex::new(Taken {
                pipe: None,
                bytes: 0,
                copy: Ok(None),
            }),
        }
    }

    /// Reads it from its start.
    pub fn reader(self: &Arc<Self>) -> impl Read + Send + use<> {
        let pipe = self.clone();
        Reader { pipe, offset: 0 }
    }

    /// Its length, if it has ended.
    pub fn bytes(&self) -> Option<u64> {
        self.bytes.get().copied()
    }

    /// Copies the rest, and returns its length. One that is too long is left as it is for the other readers.
    pub fn drain(&self) -> io::Result<u64> {
        let mut piece = vec![0; PIECE_BYTES];
        loop {
            let mut taken = self.taken.lock();
            taken.copy()?;
            self.check_length(taken.bytes)?;
            if self.take(&mut taken, &mut piece)? == 0 {
                return Ok(taken.bytes);
            }
        }
    }

    fn check_length(&self, bytes: u64) -> io::Result<()> {
        let most_mib = self.most_bytes >> 20;
        match bytes <= self.most_bytes {
            true => Ok(()),
            false => Err(io::Error::other(format!(
                "no copy is kept of over {most_mib} MiB"
            ))),
        }
    }

    /// Fills some of `buffer`, which is not empty, with bytes that nobody has had yet.
    fn take(&self, taken: &mut Taken, buffer: &mut [u8]) -> io::Result<usize> {
        if self.bytes().is_some() {
            return Ok(0);
        }
        let pipe = match &mut taken.pipe {
            Some(pipe) => pipe,
            none => none.insert(super::compressed::open(&self.path)?),
        };
        let length = loop {
            match pipe.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                length => break length?,
            }
        };
        if length == 0 {
            self.bytes.get_or_init(|| taken.bytes);
            taken.pipe = None;
            return Ok(0);
        }
        taken.copy = std::mem::replace(&mut taken.copy, Ok(None)).and_then(|copy| {
            self.check_length(taken.bytes)?;
            let mut copy = copy.map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
            copy.write_all(&buffer[..length]).map(|()| Some(copy))
        });
        taken.bytes += length as u64;
        Ok(length)
    }
}

struct Reader {
    pipe: Arc<Pipe>,
    offset: u64,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut taken = self.pipe.taken.lock();
        let length = if buffer.is_empty() {
            0
        } else if self.offset < taken.bytes {
            let copy = taken.copy()?.expect("the first byte has made it");
            copy.read_at(buffer, self.offset)?
        } else {
            self.pipe.take(&mut taken, buffer)?
        };
        self.offset += length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, Mode, mkfifoat};
    use tempfile::TempDir;

    use super::*;

    /// A pipe that gets a text of 1 MiB once, and whose copy lies in a `subfolder`.
    fn fed(subfolder: &str, most_bytes: u64) -> (Arc<Pipe>, Vec<u8>, TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a.qasm");
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let pipe = Pipe::new(&path, &folder.path().join(subfolder), most_bytes);
        let text = Vec::from_iter((0..1u32 << 18).flat_map(u32::to_le_bytes));
        let written = text.clone();
        std::thread::spawn(|| std::fs::write(path, written));
        (Arc::new(pipe), text, folder)
    }

    fn rest(mut reader: impl Read) -> io::Result<Vec<u8>> {
        let mut text = Vec::new();
        reader.read_to_end(&mut text).map(|_| text)
    }

    #[test]
    fn every_reader_of_a_pipe_gets_all_of_it() {
        let (pipe, text, folder) = fed("", 1 << 20);
        let mut first = pipe.reader();
        first.read_exact(&mut [0; 1000]).unwrap();
        assert!(rest(pipe.reader().take(300_000)).unwrap() == text[..300_000]);
        assert_eq!(pipe.bytes(), None);
        assert_eq!(pipe.drain().unwrap(), 1 << 20);
        assert!(rest(first).unwrap() == text[1000..]);
        assert!(rest(pipe.reader()).unwrap() == text);
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn a_pipe_that_outgrows_its_copy_is_read_whole_once() {
        let (pipe, text, _folder) = fed("", 100_000);
        pipe.drain().unwrap_err();
        assert!(rest(pipe.reader()).unwrap() == text);
        rest(pipe.reader()).unwrap_err();
    }

    #[test]
    fn a_pipe_that_cannot_be_copied_is_read_whole_once() {
        let (pipe, text, _folder) = fed("missing", 1 << 20);
        assert!(rest(pipe.reader()).unwrap() == text);
        rest(pipe.reader()).unwrap_err();
        pipe.drain().unwrap_err();
    }
}
