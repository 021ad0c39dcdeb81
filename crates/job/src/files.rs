//! Writes a file so that a reader finds the old one or the whole new one, never a part.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::NamedTempFile;

/// A complete file that does not have its name yet.
pub(crate) struct Staged {
    file: NamedTempFile,
    path: PathBuf,
}

impl Staged {
    /// Runs `write` on a hidden file beside `path`.
    pub fn new<T>(
        path: &Path,
        write: impl FnOnce(&mut dyn Write) -> anyhow::Result<T>,
    ) -> anyhow::Result<(Self, T)> {
        let stage = || {
            let folder = path.parent().unwrap_or(Path::new("."));
            // Made with `File::create_new`, so that it has the user's usual permissions.
            let mut file =
                tempfile::Builder::new().make_in(folder, |name| File::create_new(name))?;
            let mut out = BufWriter::with_capacity(1 << 18, file.as_file_mut());
            let value = write(&mut out)?;
            out.flush()?;
            drop(out);
            anyhow::Ok((
                Self {
                    file,
                    path: path.into(),
                },
                value,
            ))
        };
        stage().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Gives the file its name.
    pub fn commit(self) -> anyhow::Result<()> {
        let moved = self.file.persist(&self.path);
        moved
            .map(drop)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Replaces the file at `path` with `bytes`.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    Staged::new(path, |out| Ok(out.write_all(bytes)?))?
        .0
        .commit()
}
