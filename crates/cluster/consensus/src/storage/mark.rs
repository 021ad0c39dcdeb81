//! What the machine's memory says that the log's file holds. See [`Survey::is_intact`](crate::protocol::Survey::is_intact).

use std::fs;
use std::io;
use std::path::PathBuf;

use regraft_runtime::fs::memory_folder;
use regraft_store::BlobId;

/// A hash of a file's frames.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Digest([u8; 16]);

impl Digest {
    /// That of the file with one more `frame`.
    pub fn and(self, frame: &[u8]) -> Self {
        Self(BlobId::of(&[self.0, BlobId::of(frame).0].concat()).0)
    }

    fn text(self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.0))
    }
}

/// The digests that a file can have if it has lost nothing: one, or two while it is being written.
///
/// They are the target of a symbolic link, which is replaced in one step and needs neither an open file nor
/// a page of memory.
#[derive(Default)]
pub struct Mark(pub Option<PathBuf>);

impl Mark {
    pub fn allows(&self, digest: Digest) -> bool {
        let target = self.0.as_ref().and_then(|it| fs::read_link(it).ok());
        target.is_some_and(|it| it.iter().any(|part| *part == *digest.text()))
    }

    /// Allows `digest` again, if the mark has been taken away.
    pub fn renew(&self, digest: Digest) {
        if self.0.as_ref().is_some_and(|it| !it.is_symlink()) {
            let _or_there_is_still_none = self.set(&[digest]);
        }
    }

    /// Allows only `digests`, or else nothing. It fails if an earlier mark may have stayed.
    pub fn set(&self, digests: &[Digest]) -> io::Result<()> {
        let Some(path) = &self.0 else {
            return Ok(());
        };
        let (target, draft) = (
            PathBuf::from_iter(digests.iter().map(|it| it.text())),
            path.with_extension("new"),
        );
        let _left_by_a_crash = fs::remove_file(&draft);
        let link = || std::os::unix::fs::symlink(&target, &draft);
        let linked = link().or_else(|cause| match cause.kind() {
            // Whoever empties the machine's memory takes the folder too.
            io::ErrorKind::NotFound => memory_folder().map_or(Err(cause), |_| link()),
            _ => Err(cause),
        });
        let written = linked.and_then(|()| fs::rename(&draft, path));
        (written.or_else(|_| fs::remove_file(path)))
            .or_else(|error| fs::read_link(path).map_or(Ok(()), |_| Err(error)))
    }
}
