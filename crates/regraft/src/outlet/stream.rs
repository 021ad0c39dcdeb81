//! Standard output and standard error, whatever kind of file each is.

use std::fs::{File, FileType};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;

use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// A pipe takes so much at once, so each piece shows that the reader is reading.
pub(super) const PIECE_BYTES: usize = 4096;
/// A socket shows reads only once they have taken a whole piece.
const SOCKET_PIECE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(super) enum Stream {
    Errors,
    Output,
}

impl Stream {
    /// Waits for room, also if another program has made the file non-blocking. A terminal that has
    /// hung up fails as a closed pipe does.
    pub fn write(self, mut bytes: &[u8]) -> io::Result<()> {
        let _turn = matches!(self, Self::Output).then(|| io::stdout().lock());
        while !bytes.is_empty() {
            match self.with_file(|file| nix::unistd::write(file, bytes)) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => bytes = &bytes[count..],
                Err(Errno::EINTR | Errno::EAGAIN) => _ = self.stays_full(PollTimeout::NONE),
                Err(Errno::EIO) if self.is(FileType::is_char_device) => {
                    return Err(io::ErrorKind::BrokenPipe.into());
                }
                Err(cause) => return Err(cause.into()),
            }
        }
        Ok(())
    }

    fn is(self, kind: fn(&FileType) -> bool) -> bool {
        let about = self.with_file(|file| File::from(file.try_clone_to_owned()?).metadata());
        about.is_ok_and(|it| kind(&it.file_type()))
    }

    fn stays_full(self, within: PollTimeout) -> bool {
        self.with_file(|file| poll(&mut [PollFd::new(file, PollFlags::POLLOUT)], within) == Ok(0))
    }

    pub fn with_file<T>(self, look: impl FnOnce(BorrowedFd<'_>) -> T) -> T {
        match self {
            Self::Errors => look(io::stderr().as_fd()),
            Self::Output => look(io::stdout().as_fd()),
        }
    }

    /// Lines of standard error stay whole, since other programs may write between two pieces.
    pub fn piece_bytes(self) -> usize {
        match self {
            Self::Output if self.is(FileType::is_socket) => SOCKET_PIECE_BYTES,
            _ => PIECE_BYTES,
        }
    }

    /// Tells a reader that is behind from a writer that waits for a core.
    pub fn is_full(self) -> bool {
        self.stays_full(PollTimeout::ZERO)
    }

    /// The bytes that wait in it, if it is a pipe or a socket. They show reads too small to make room for a piece.
    pub fn unread(self) -> usize {
        let mut bytes: libc::c_int = 0;
        // A pipe refuses the first. On anything else the second would count what comes in.
        for request in [libc::TIOCOUTQ, libc::FIONREAD] {
            // SAFETY: the file is open, and these requests write one `int` at most.
            if self.with_file(|file| unsafe { libc::ioctl(file.as_raw_fd(), request, &mut bytes) })
                == 0
            {
                break;
            }
        }
        usize::try_from(bytes).unwrap_or(0)
    }
}

/// Standard output, for a command that has no deadline to keep.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Stream::Output.write(bytes).map(|()| bytes.len())
    }

    /// In one piece, so that lines stay whole.
    fn write_fmt(&mut self, text: std::fmt::Arguments<'_>) -> io::Result<()> {
        self.write_all(text.to_string().as_bytes())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
