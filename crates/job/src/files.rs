//! Writes a file so that a reader finds the old one or the whole new one, never a part.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::TempPath;

/// A file that does not have its name yet. It is removed if it is dropped.
pub(crate) struct Staged {
    /// Made at the first write, and closed between writes: a job can have thousands.
    part: Option<TempPath>,
    path: PathBuf,
}

impl Staged {
    /// An empty file that will be `path`.
    pub fn new(path: &Path) -> Self {
        Self {
            part: None,
            path: path.into(),
        }
    }

    fn open(&mut self) -> std::io::Result<File> {
        if let Some(part) = &self.part {
            return File::options().append(true).open(part);
        }
        let folder = self.path.parent().unwrap_or(Path::new("."));
        // Made with `File::create_new`, so that it has the user's usual permissions.
        let (file, part) = tempfile::Builder::new()
            .prefix(".regraft-")
            .suffix(".part")
            .make_in(folder, |name| File::create_new(name))?
            .into_parts();
        self.part = Some(part);
        Ok(file)
    }

    /// Runs `write` on the end of the file.
    pub fn append<T>(
        &mut self,
        write: impl FnOnce(&mut dyn Write) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let append = || {
            let mut out = BufWriter::new(self.open()?);
            let value = write(&mut out)?;
            out.flush()?;
            anyhow::Ok(value)
        };
        append().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Gives the file its name. It must have been appended to.
    pub fn commit(self) -> anyhow::Result<()> {
        let moved = self.part.expect("it was written").persist(&self.path);
        moved.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Replaces the file at `path` with `bytes`.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let mut file = Staged::new(path);
    file.append(|out| Ok(out.write_all(bytes)?))?;
    file.commit()
}
