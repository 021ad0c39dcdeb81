//! Reads large files quickly, and writes files so that a reader never finds a part of one.

use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rayon::prelude::*;
use rustix::fs::{Advice, CWD, RenameFlags, fadvise, renameat_with};
use tempfile::TempPath;

/// How much of a file one thread reads at a time.
const PIECE_BYTES: usize = 4 << 20;
/// Past this, a lack of memory must be an error and not an abort.
const MOST_PIECED_BYTES: usize = 1 << 30;

/// A file's bytes. A large one is read on all cores, which share the cost of fresh memory.
pub(crate) fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    let (metadata, mut bytes) = (file.metadata()?, Vec::new());
    if metadata.is_file() && (PIECE_BYTES..=MOST_PIECED_BYTES).contains(&(metadata.len() as usize))
    {
        // The spare byte lets the end of the file be found without a copy.
        bytes = vec![0; metadata.len() as usize + 1];
        bytes.pop();
        let pieces = bytes.par_chunks_mut(PIECE_BYTES).enumerate();
        pieces.try_for_each(|(number, piece)| {
            file.read_exact_at(piece, (number * PIECE_BYTES) as u64)
        })?;
        file.seek(SeekFrom::Start(metadata.len()))?;
    }
    file.read_to_end(&mut bytes).map(|_| bytes)
}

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

    fn open(&mut self) -> io::Result<File> {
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

/// Gives files that belong together their names, within microseconds of each other. Earlier files of
/// those names are removed only afterwards, so a process that is killed in between has lost neither set.
pub(crate) fn commit_together(files: [Staged; 2]) -> anyhow::Result<()> {
    let replaces = files.each_ref().map(|file| {
        let replaces = (file.path.symlink_metadata()).is_ok_and(|old| old.is_file());
        if replaces && let Some(Ok(part)) = file.part.as_ref().map(File::open) {
            // Starts it on its way to the disk, as a rename over the old file would, but an exchange not.
            let _only_advice = fadvise(part, 0, None, Advice::DontNeed);
        }
        replaces
    });
    let mut earlier = Vec::new();
    for (file, replaces) in files.into_iter().zip(replaces) {
        let exchange = |part: &TempPath| {
            renameat_with(CWD, &**part, CWD, &file.path, RenameFlags::EXCHANGE).is_ok()
        };
        // Some file systems cannot exchange.
        match replaces && file.part.as_ref().is_some_and(exchange) {
            true => earlier.push(file),
            false => file.commit()?,
        }
    }
    Ok(())
}

/// Replaces the file at `path` with `bytes`.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let mut file = Staged::new(path);
    file.append(|out| Ok(out.write_all(bytes)?))?;
    file.commit()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_replaces_files_but_no_folder_and_leaves_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let commit = |names: [&str; 2], text: &str| {
            commit_together(names.map(|name| {
                let mut file = Staged::new(&folder.path().join(name));
                file.append(|out| Ok(write!(out, "{text} {name}")?))
                    .unwrap();
                file
            }))
        };
        let text = |name| std::fs::read_to_string(folder.path().join(name)).unwrap();
        commit(["a", "b"], "old").unwrap();
        commit(["b", "c"], "new").unwrap();
        assert_eq!(["a", "b", "c"].map(text), ["old a", "new b", "new c"]);
        std::fs::create_dir(folder.path().join("d")).unwrap();
        assert!(commit(["d", "a"], "newer").is_err());
        assert!(folder.path().join("d").is_dir() && text("a") == "old a");
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 4);
    }

    #[test]
    fn files_of_any_number_of_pieces_come_back_as_they_were_written() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        for length in [0, 5, PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let mut file = Staged::new(&path);
            for half in <[_; 2]>::from(bytes.split_at(length / 2)) {
                file.append(|out| Ok(out.write_all(half)?)).unwrap();
            }
            file.commit().unwrap();
            assert!(read(&path).unwrap() == bytes);
        }
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
