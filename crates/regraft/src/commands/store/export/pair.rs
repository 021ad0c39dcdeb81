//! Takes a fetched result to the two new files of `store export`, if it verifies.

use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, ensure};
use regraft_client::CouplingChoice;
use regraft_rules::{Library, RulesChoice};
use tempfile::{NamedTempFile, TempDir};

use super::Files;
use crate::commands::verify::verdict;

/// A folder beside the output, to fetch into. It is removed when it is dropped.
pub struct Scratch<'a> {
    files: &'a Files,
    folder: TempDir,
    litter: Litter,
}

/// What an interruption must remove. Whoever makes or names a file holds its lock.
#[derive(Clone, Default)]
pub struct Litter(Arc<Mutex<Vec<PathBuf>>>);

impl Litter {
    fn lock(&self) -> MutexGuard<'_, Vec<PathBuf>> {
        self.0.lock().expect("no holder panics")
    }

    fn make<T: AsRef<Path>>(
        &self,
        make: impl FnOnce() -> std::io::Result<T>,
    ) -> std::io::Result<T> {
        let mut paths = self.lock();
        make().inspect(|made| paths.push(made.as_ref().into()))
    }

    /// Ends the process, with both new files or neither.
    pub fn clear_and_exit(&self, code: u8) -> ! {
        // The fetch may add a file to a folder while that is being emptied.
        const ATTEMPTS: usize = 10;

        let paths = self.lock();
        for path in paths.iter() {
            let remove = || std::fs::remove_file(path).or_else(|_| std::fs::remove_dir_all(path));
            (0..ATTEMPTS).any(|_| remove().is_ok());
        }
        std::process::exit(code.into())
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn folder_of(path: &Path) -> std::io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name(""))
}

/// A synced copy of `from` that has yet to be named `to`.
fn stage(from: &Path, to: &Path, litter: &Litter) -> std::io::Result<NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".regraft-").suffix(".part");
    let builder = builder.permissions(PermissionsExt::from_mode(0o666));
    let mut file = litter.make(|| builder.tempfile_in(folder_of(to)?))?;
    std::io::copy(&mut File::open(from)?, file.as_file_mut())?;
    file.as_file().sync_all().map(|()| file)
}

fn name(file: NamedTempFile, path: &Path) -> std::io::Result<()> {
    file.persist_noclobber(path)?;
    File::open(folder_of(path)?)?.sync_all()
}

impl<'a> Scratch<'a> {
    /// Fails if either new file exists.
    pub fn new(files: &'a Files, litter: Litter) -> anyhow::Result<Self> {
        for path in [&files.output, &files.proof] {
            let is_free = path.symlink_metadata().is_err();
            ensure!(is_free, "{} exists already", path.display());
        }
        let mut builder = tempfile::Builder::new();
        let folder = folder_of(&files.output)
            .and_then(|beside| litter.make(|| builder.prefix(".regraft-").tempdir_in(beside)))
            .with_context(|| cannot_write(&files.output))?;
        Ok(Self {
            files,
            folder,
            litter,
        })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    /// Verifies the fetched `circuit` if a `library` is given, and writes both files or neither.
    pub fn deliver(self, circuit: &Path, library: Option<Arc<Library>>) -> anyhow::Result<()> {
        let (files, proof) = (self.files, circuit.with_extension("proof"));
        if let Some(library) = library {
            verdict(
                &RulesChoice::Named(library),
                [&files.input, circuit, &proof],
                (
                    &CouplingChoice::All,
                    regraft_client::LayoutChoice::Free,
                    &Default::default(),
                ),
            )?
            .context("the best selection does not follow from this input and library")?;
        }
        let circuit =
            stage(circuit, &files.output, &self.litter).context(cannot_write(&files.output))?;
        let proof =
            stage(&proof, &files.proof, &self.litter).context(cannot_write(&files.proof))?;
        let _both_or_neither = self.litter.lock();
        // The proof comes first, so that no circuit is ever there without one.
        name(proof, &files.proof).context(cannot_write(&files.proof))?;
        let named = name(circuit, &files.output).context(cannot_write(&files.output));
        named.inspect_err(|_| _ = std::fs::remove_file(&files.proof))
    }
}
